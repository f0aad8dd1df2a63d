//! Sends and stores files. Each direction has a thread that moves packet bodies between the protocol
//! and the disk, and that exists only once it is needed.

mod copies;
mod outgoing;
mod receiving;
mod resuming;
mod sending;
mod service;
mod upload;
mod view;

pub use outgoing::{OutgoingFile, OutgoingState};
pub(crate) use receiving::start_receiving;
pub(crate) use service::FileService;
pub use upload::FileUpload;
pub use view::FilesView;
