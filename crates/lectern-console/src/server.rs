//! The console's socket and thread.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::thread;

use axum::Router;
use axum::serve::ListenerExt;
use lectern_station::StationHandle;
use tokio::sync::oneshot;

use crate::access::AccessGuard;
use crate::assets::build_asset_router;
use crate::context::Context;
use crate::error::ConsoleError;
use crate::lease::FloorLease;
use crate::routes::{build_router, list_routes};

/// The settings of a station's console.
#[derive(Clone)]
pub struct ConsoleConfig {
    /// The address to listen on. Port 0 selects a free port.
    pub address: SocketAddr,
    /// The secret that every request must carry. It is required unless `address` is loopback.
    pub token: Option<String>,
    /// The origin of a page that may embed the console in a frame.
    pub frame_ancestor: Option<String>,
}

/// A running console. Dropping it closes the socket and every connection.
pub struct Console {
    local_address: SocketAddr,
    _stop_sender: oneshot::Sender<()>,
}

impl Console {
    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Serves the HTTP API and the browser client on one new thread, which sleeps while no client is connected.
pub fn start_console(
    station: StationHandle,
    config: ConsoleConfig,
) -> Result<Console, ConsoleError> {
    let to_listen_error = |cause| ConsoleError::Listen {
        address: config.address,
        cause,
    };
    let listener = TcpListener::bind(config.address).map_err(to_listen_error)?;
    let local_address = listener.local_addr().map_err(to_listen_error)?;
    let context = Context {
        station,
        lease: FloorLease::default(),
        allows_host_paths: config.token.is_none(),
    };
    let router = build_router(list_routes(), context)
        .merge(build_asset_router(config.frame_ancestor.as_deref())?);
    let router = AccessGuard::new(local_address, config.token)?.protect(router);
    Ok(Console {
        local_address,
        _stop_sender: spawn_server(listener, router).map_err(to_listen_error)?,
    })
}

/// Starts the server thread, which ends when the returned sender is dropped.
fn spawn_server(listener: TcpListener, router: Router) -> io::Result<oneshot::Sender<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _context = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let listener = listener.tap_io(|stream| {
        if let Err(error) = stream.set_nodelay(true) {
            tracing::warn!(%error, "cannot set TCP_NODELAY on a console connection");
        }
    });
    let (stop_sender, stop_receiver) = oneshot::channel();
    thread::Builder::new()
        .name("console".into())
        .spawn(move || {
            runtime.spawn(axum::serve(listener, router).into_future());
            runtime.block_on(stop_receiver).ok();
        })?;
    Ok(stop_sender)
}
