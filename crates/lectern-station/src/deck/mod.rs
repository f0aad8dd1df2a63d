//! The station's own deck: its position, the threads that prepare its pages, and its storage.
//!
//! A turn to a page that the protocol already has runs on the caller's thread. Everything that
//! renders, encodes or touches a disk runs without the driver's lock.

mod commands;
mod fingerprint;
mod handout;
mod loading;
mod open_deck;
mod restoring;
mod revision;
mod service;
mod store;
mod threads;
mod upload;

pub use open_deck::DeckView;
pub(crate) use open_deck::{DeckOrigin, OpenDeck, PageRecord, Placeholder, PreparedPage};
pub(crate) use revision::DeckRevision;
pub(crate) use service::DeckService;
pub use upload::DeckUpload;
