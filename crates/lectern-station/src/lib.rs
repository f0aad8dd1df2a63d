//! The station daemon: sockets, clock, media inputs and outputs around `lectern-proto`.
//!
//! All state is in one `Driver` behind a mutex. The protocol thread waits for the sockets and the
//! next timeout, and then runs the driver. Encoder threads and clients lock it and run it themselves,
//! so a frame or a command reaches the uplink with no thread switch. A receive-only station
//! therefore has one busy thread.

mod audio_loss;
mod capture;
mod checkpoint;
mod clock;
mod config;
mod daemon;
mod deck;
mod diagnosis;
mod disk;
mod driver;
mod error;
mod extensions;
mod file_name;
mod files;
mod handle;
mod input;
mod lesson;
mod link;
mod metrics;
mod mounts;
mod net;
mod persistence;
mod presenter_loss;
mod priority;
mod rtp_output;
mod shared;
mod shown_pages;
mod status;
mod students;
mod supervisor;
mod transcoding;
mod views;
mod watchdog;

pub use audio_loss::AudioLoss;
pub use capture::CaptureInput;
pub use clock::{Clock, Micros};
pub use config::{
    InputSpec, OptionSources, OutputCodec, RecordedContent, StationOptions, generate_key_file,
    read_config_file,
};
pub use daemon::Daemon;
pub use deck::{DeckUpload, DeckView};
pub use disk::{DatedContent, DatedFile, RestoreResult, WriteId, WriteStatus};
pub use error::StationError;
pub use extensions::{EventSink, Extensions, Generator};
pub use file_name::build_file_name;
pub use files::{FileUpload, FilesView, OutgoingFile, OutgoingState};
pub use handle::StationHandle;
pub use input::{ScreenUpdate, SourceAction, SourceChoices, SourceLifecycle};
pub use lectern_files::{IncomingFile, IncomingState, ReceivedFile};
pub use lectern_net::{Interface, ReceiveAddress};
pub use lectern_wire::file::check_file_name;
pub use lesson::{LessonProgress, MissingBytes};
pub use net::DatagramReceiver;
pub use persistence::wait_for_write;
pub use shown_pages::ShownDeckView;
pub use status::{Problem, ProblemKind, RecordingStats, SentScreen, StationInfo, StationStatus};
pub use supervisor::{SUPERVISOR_SUBCOMMAND, run_supervisor};
pub use transcoding::H264Request;
pub use views::{MediaUpdate, ReferenceChains, Subscription};
pub use watchdog::FloorClient;

fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    (mutex.lock()).unwrap_or_else(std::sync::PoisonError::into_inner)
}

/// Draws bytes from the operating system, so that cloned disk images differ.
fn draw_random_bytes<const LENGTH: usize>() -> anyhow::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    rand::TryRngCore::try_fill_bytes(&mut rand::rngs::OsRng, &mut bytes)?;
    Ok(bytes)
}
