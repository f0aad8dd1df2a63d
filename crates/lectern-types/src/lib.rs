//! Plain data types shared by every Lectern crate.

mod chair;
mod codec_choice;
mod command;
mod encoded_page;
mod event;
mod floor;
mod id;
mod lesson;
pub mod limits;
mod media;
mod parse_error;
mod picture_size;
mod poll;
mod screen;
mod seminar;
mod state;
mod stats;
mod time;

pub use chair::*;
pub use codec_choice::CodecChoice;
pub use command::*;
pub use encoded_page::EncodedPage;
pub use event::*;
pub use floor::*;
pub use id::*;
pub use lesson::*;
pub use media::*;
pub use parse_error::*;
pub use picture_size::*;
pub use poll::*;
pub use screen::*;
pub use seminar::*;
pub use state::*;
pub use stats::*;
pub use time::*;
