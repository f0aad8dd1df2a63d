//! A station's HTTP API with its embedded pages for the operator and for students.

mod access;
pub mod api;
mod assets;
mod body;
mod classroom;
mod context;
mod deck_work;
mod download;
mod download_pacer;
mod error;
mod fanout;
mod lease;
mod limits;
mod listener;
mod live;
mod local_users;
mod peer;
mod pool;
mod rate_limit;
mod router;
mod routes;
mod runtime;
mod server;
mod shared_values;
mod upload;

pub use access::AccessGuard;
pub use classroom::{
    CertificateSource, Classroom, ClassroomConfig, list_student_paths, start_classroom,
};
pub use error::{ClassroomError, ConsoleError};
pub use server::{Console, ConsoleConfig, list_operator_paths, start_console};
