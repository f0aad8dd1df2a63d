//! The console's socket and thread.

use std::net::SocketAddr;

use lectern_station::StationHandle;
use serde_json::json;

use crate::access::AccessGuard;
use crate::api::StateResponse;
use crate::assets::build_asset_router;
use crate::context::Context;
use crate::error::ConsoleError;
use crate::fanout::Fanout;
use crate::lease::FloorLease;
use crate::limits::{ConnectionLimits, acquire_descriptor_budget};
use crate::listener::{accept_connections, bind_listener};
use crate::router::build_router;
use crate::routes::list_routes;
use crate::runtime::RuntimeThread;

/// The console shows the screen and four cameras.
const PICTURES_PER_VIEWER: usize = 5;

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
    _thread: RuntimeThread,
}

impl Console {
    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// Serves the HTTP API and the browser client on new threads, which sleep while no client is connected.
pub fn start_console(
    station: StationHandle,
    config: ConsoleConfig,
) -> Result<Console, ConsoleError> {
    let to_listen_error = |cause| ConsoleError::Listen {
        address: config.address,
        cause,
    };
    let thread = RuntimeThread::spawn("console".into(), 0).map_err(to_listen_error)?;
    let _runtime = thread.handle.enter();
    let listener = bind_listener(config.address).map_err(to_listen_error)?;
    let local_address = listener.local_addr().map_err(to_listen_error)?;
    let limits = ConnectionLimits::new(acquire_descriptor_budget(), PICTURES_PER_VIEWER);
    let read_state = Box::new(|station: &_| json!(StateResponse::read(station)));
    let context = Context {
        fanout: Fanout::start("console", &station, limits, read_state).map_err(to_listen_error)?,
        station,
        lease: FloorLease::default(),
        allows_host_paths: config.token.is_none(),
    };
    let router = build_router(list_routes(), context)
        .merge(build_asset_router(config.frame_ancestor.as_deref())?);
    let router = AccessGuard::new(local_address, config.token)?.protect(router);
    tokio::spawn(accept_connections(listener, router, limits.http_count));
    Ok(Console {
        local_address,
        _thread: thread,
    })
}
