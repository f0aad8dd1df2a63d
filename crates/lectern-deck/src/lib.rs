//! Decks: PDF files and sets of images, whose pages are encoded before they are shown.
//!
//! A [`Document`] parses a deck in the calling process and has poppler draw a PDF's pages, and
//! [`encode_page`] makes keyframes of one.
//! A [`Renderer`] has both done by a child process with limits on memory and time, so that no file
//! can disturb a station.

mod document;
mod encoding;
mod error;
mod limits;
mod pdf;
mod placeholder;
mod quotas;
mod renderer;
mod source;
mod worker;

pub use document::{DeckSummary, Document, RenderedPage};
pub use encoding::encode_page;
pub use error::DeckError;
pub use pdf::is_document_file;
pub use placeholder::PLACEHOLDER_SIZE;
pub use quotas::{MAX_DECK_BYTES, MAX_PAGE_COUNT};
pub use renderer::{Canceller, Isolation, Priority, Renderer};
pub use source::DeckSource;
pub use worker::{WORKER_SUBCOMMAND, run_worker};
