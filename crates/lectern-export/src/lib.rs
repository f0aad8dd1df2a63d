//! Lists recorded seminars and makes one MP4 video of each.
//!
//! A [`Catalog`] groups the files of a directory into [`Seminar`]s, and an [`ExportJob`] renders one
//! in the background. The job plans the layout and mixes the voices; ffmpeg decodes, draws and encodes.
//! An [`Archive`] keeps a station's videos beside its recordings, and makes them in a worker process.
//! A [`Quota`] deletes the oldest seminars.

mod alignment;
mod archive;
mod audio;
mod catalog;
mod chapters;
mod error;
mod ffmpeg;
mod grouping;
mod job;
mod labels;
mod layout;
mod overlay;
mod pins;
mod plan;
mod quota;
mod render;
mod seminar;
mod turn;
mod video;
mod worker;

pub use archive::{Archive, VideoState, compute_revision};
pub use catalog::{Catalog, Listing};
pub use chapters::Chapter;
pub use error::ExportError;
pub use job::{ExportJob, ExportOptions, ExportReport};
pub use quota::Quota;
pub use seminar::{Outage, Seminar, SeminarFile, format_duration};
pub use worker::{WORKER_SUBCOMMAND, run_worker};
