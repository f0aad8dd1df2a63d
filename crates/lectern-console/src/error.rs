//! Start-up errors and HTTP error responses.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use lectern_station::StationError;
use lectern_types::CommandError;

use crate::api::ErrorResponse;

pub(crate) const MIN_TOKEN_LENGTH: usize = 16;

/// The reason why the console did not start.
#[derive(Debug, thiserror::Error)]
pub enum ConsoleError {
    /// Other hosts can reach the address and no token is configured.
    #[error(
        "the console address {0} is not a loopback address, so it requires a token (--console-token-file)"
    )]
    TokenRequired(SocketAddr),
    /// The token is too short or cannot be sent in a header.
    #[error(
        "the console token must have at least {MIN_TOKEN_LENGTH} characters, each an ASCII letter, a digit or one of -._~+/="
    )]
    InvalidToken,
    /// Students would have the operator's rights.
    #[error("the console token must differ from the classroom token, which every student knows")]
    SharedToken,
    /// The frame ancestor is not an origin.
    #[error("the console frame ancestor {0:?} is not an origin such as http://127.0.0.1:8000")]
    InvalidFrameAncestor(String),
    /// The socket or the thread could not be created.
    #[error("cannot start the console on {address}: {cause}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The error of the operating system.
        cause: io::Error,
    },
}

/// The reason why the classroom did not start.
#[derive(Debug, thiserror::Error)]
pub enum ClassroomError {
    /// The token is too short or cannot be sent in a header.
    #[error(
        "the classroom token must have at least {MIN_TOKEN_LENGTH} characters, each an ASCII letter, a digit or one of -._~+/="
    )]
    InvalidToken,
    /// The certificate could not be loaded or generated.
    #[error("{0}")]
    Certificate(String),
    /// The socket or a thread could not be created.
    #[error("cannot start the classroom on {address}: {cause}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The error of the operating system.
        cause: io::Error,
    },
}

/// A refused request, sent as `{"error": message}`.
#[derive(Debug)]
pub(crate) struct ApiError {
    pub status: StatusCode,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self {
            status,
            message: message.to_string(),
        }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// `activity` completes "the station is", and names the value of the limit.
    pub fn from_limit(activity: impl Display) -> Self {
        let message = format!("the station is {activity}, which is the limit; try again");
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

impl From<io::Error> for ApiError {
    fn from(error: io::Error) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, error)
    }
}

impl From<StationError> for ApiError {
    fn from(error: StationError) -> Self {
        let status = match &error {
            StationError::Command(
                CommandError::NoSuchQuestion
                | CommandError::NoSuchPoll
                | CommandError::NoSuchSeminar
                | CommandError::NoSuchCountdown,
            )
            | StationError::NotFound(_) => StatusCode::NOT_FOUND,
            StationError::Command(
                CommandError::InvalidValue(_)
                | CommandError::InvertedRectangle(_)
                | CommandError::InvalidPlayoutDelay(_)
                | CommandError::TextTooLong { .. }
                | CommandError::LimitExceeded { .. },
            )
            | StationError::InvalidInput(_) => StatusCode::BAD_REQUEST,
            StationError::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            StationError::Stopping => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::CONFLICT,
        };
        Self::new(status, error)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        (
            self.status,
            Json(ErrorResponse {
                error: self.message,
            }),
        )
            .into_response()
    }
}
