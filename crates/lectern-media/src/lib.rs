//! Media transport for one grant: framing, repair scheduling, clock tracking and playout.
//!
//! A [`MediaSender`] turns encoded frames into packet bodies and fills the rest of its slot with
//! repair. A [`MediaReceiver`] turns those bodies back into whole frames, each at its output time.
//! Neither performs I/O or reads a clock. `docs/protocol-media.md` specifies their behaviour.

mod config;
mod deck;
mod error;
mod link;
mod log;
mod loss_model;
mod object;
mod receiver;
mod sender;
mod uplink;

pub use config::{MediaConfig, get_media_rates};
pub use deck::{Deck, MAX_PAGE_CACHE_BYTES};
pub use error::{FrameError, MAX_FRAME_BYTES};
pub use link::{LinkEstimate, LinkState};
pub use log::{LogEntry, LogWriter};
pub use receiver::MediaReceiver;
pub use sender::{MediaCounters, MediaSender, reduce_rates_for_lesson};
pub use uplink::{Pacer, UplinkController};
