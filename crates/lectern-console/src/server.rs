//! The console's socket and thread.

use std::net::SocketAddr;
use std::sync::Arc;

use lectern_export::Archive;
use lectern_station::StationHandle;
use serde_json::json;

use crate::access::AccessGuard;
use crate::api::StateResponse;
use crate::assets::build_asset_router;
use crate::body::MAX_BODY_BYTES;
use crate::classroom::Classroom;
use crate::context::Context;
use crate::download::Downloads;
use crate::error::ConsoleError;
use crate::fanout::Fanout;
use crate::lease::FloorLease;
use crate::limits::ConnectionLimits;
use crate::listener::Listener;
use crate::local_users::LocalUsers;
use crate::router::build_router;
use crate::routes::list_routes;

/// The settings of a station's console.
pub struct ConsoleConfig {
    /// The address to listen on. Port 0 selects a free port.
    pub address: SocketAddr,
    /// The secret that every request must carry. It is required unless `address` is loopback.
    pub token: Option<String>,
    /// The origin of a page that may embed the console in a frame.
    pub frame_ancestor: Option<String>,
    /// The classroom that this console's operator moderates.
    pub classroom: Option<Arc<Classroom>>,
    /// The recordings of the station, if it records.
    pub archive: Option<Archive>,
}

/// A running console. Dropping it closes the socket and every connection.
pub struct Console(Listener);

impl Console {
    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.0.local_address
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
    let mut listener = Listener::bind("console", config.address, 0).map_err(to_listen_error)?;
    if config
        .classroom
        .as_ref()
        .is_some_and(|classroom| Some(&classroom.links.token) == config.token.as_ref())
    {
        return Err(ConsoleError::SharedToken);
    }
    let limits = ConnectionLimits::for_console(config.classroom.is_some());
    let read_state = Box::new(|station: &_| json!(StateResponse::read(station)));
    let context = Context {
        fanout: Fanout::start("console", &station, limits, read_state, true)
            .map_err(to_listen_error)?,
        station,
        lease: FloorLease::default(),
        deck_work: Default::default(),
        allows_host_paths: config.token.is_none(),
        classroom: config.classroom,
        archive: config.archive.map(|archive| Arc::new(archive.into())),
        downloads: Downloads::new(limits.download_count, None),
    };
    let router = build_router(list_routes(), context, MAX_BODY_BYTES).merge(build_asset_router(
        "index.html",
        config.frame_ancestor.as_deref(),
    )?);
    let router = match config.token {
        Some(_) => router,
        None => LocalUsers::for_this_process().protect(router),
    };
    let router = AccessGuard::new(listener.local_address, config.token)?.protect(router);
    listener.serve_router(router, limits.http_count, None);
    Ok(Console(listener))
}

/// Lists the path patterns of the operator's API.
pub fn list_operator_paths() -> Vec<&'static str> {
    list_routes().into_iter().map(|(path, _)| path).collect()
}
