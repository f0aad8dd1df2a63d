//! The students' listener. It has its own token, threads, routes and page, and shares none with the console.

mod answers;
mod certificate;
mod links;
mod questions;
mod records;
mod routes;
mod self_signed;
mod state;
mod student;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::middleware;
use lectern_station::StationHandle;

pub use self::certificate::CertificateSource;
use self::links::Links;
pub(crate) use self::questions::parse_question_id;
use self::records::ClassroomRecords;
use self::routes::{MAX_BODY_BYTES, StudentContext};
pub(crate) use self::student::read_cookie;
use crate::access::AccessGuard;
use crate::api::StateResponse;
use crate::assets::build_asset_router;
use crate::error::ClassroomError;
use crate::fanout::Fanout;
use crate::limits::ConnectionLimits;
use crate::listener::Listener;
use crate::router::build_router;

/// Handshakes, page loads and floods of requests yield the processor to the station and to the media.
const HTTP_NICE_INCREMENT: i32 = 10;
const MISSING_TOKEN_MESSAGE: &str =
    "the token is missing or wrong: scan the classroom's QR code, or open its whole link";

/// The settings of a station's classroom.
#[derive(Clone)]
pub struct ClassroomConfig {
    /// The address to listen on. Port 0 selects a free port.
    pub address: SocketAddr,
    /// The secret that every request must carry.
    pub token: String,
    /// The host in the students' link. `None` selects the station's IP addresses.
    pub host_name: Option<String>,
    /// The certificate for HTTPS.
    pub certificate: CertificateSource,
}

/// A running classroom. Dropping its last reference closes the socket and every connection.
pub struct Classroom {
    pub(crate) context: StudentContext,
    pub(crate) links: Links,
    /// Whether browsers warn about the certificate.
    pub(crate) is_self_signed: bool,
    listener: Listener,
}

impl Classroom {
    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.listener.local_address
    }

    /// Lists the origins of the students' links, which do not include the token.
    pub fn list_origins(&self) -> Vec<String> {
        self.links.list_origins()
    }
}

/// Serves the students' page on new threads, which sleep while no student is connected.
pub fn start_classroom(
    station: StationHandle,
    config: ClassroomConfig,
) -> Result<Arc<Classroom>, ClassroomError> {
    let to_listen_error = |cause| ClassroomError::Listen {
        address: config.address,
        cause,
    };
    let mut listener =
        Listener::bind("class", config.address, HTTP_NICE_INCREMENT).map_err(to_listen_error)?;
    let guard = AccessGuard::new(listener.local_address, Some(config.token.clone()))
        .map_err(|_| ClassroomError::InvalidToken)?
        .with_missing_token_message(MISSING_TOKEN_MESSAGE);
    let links = Links {
        address: listener.local_address,
        host_name: config.host_name,
        token: config.token,
    };
    let acceptor = config
        .certificate
        .create_acceptor(&station, links.list_hosts());
    let acceptor = acceptor.map_err(|error| ClassroomError::Certificate(format!("{error:#}")))?;

    let records = Arc::new(ClassroomRecords::open(station.clone()));
    let reader_records = records.clone();
    let read_state = Box::new(move |station: &StationHandle| {
        reader_records.follow_station();
        state::select_public_state(&StateResponse::read(station))
    });
    let limits = ConnectionLimits::for_classroom();
    let fanout =
        Fanout::start("class", &station, limits, read_state, false).map_err(to_listen_error)?;
    fanout.spawn_task(ClassroomRecords::follow_periodically(Arc::downgrade(
        &records,
    )));
    let context = StudentContext::new(station, fanout, records, limits.download_count);
    let assets =
        build_asset_router("classroom.html", None).expect("only a frame ancestor can be invalid");
    let router = build_router(routes::list_routes(), context.clone(), MAX_BODY_BYTES)
        .merge(assets)
        .layer(middleware::from_fn(student::assign_student_id));
    listener.serve_router(guard.protect(router), limits.http_count, Some(acceptor));
    Ok(Arc::new(Classroom {
        context,
        links,
        is_self_signed: matches!(config.certificate, CertificateSource::Generated(_)),
        listener,
    }))
}

/// Lists the path patterns of the students' API.
pub fn list_student_paths() -> Vec<&'static str> {
    routes::list_routes()
        .into_iter()
        .map(|(path, _)| path)
        .collect()
}
