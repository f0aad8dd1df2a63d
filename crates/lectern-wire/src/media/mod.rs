//! Bodies of audio, video and screen packets. `docs/protocol-media.md` specifies them.

mod audio;
mod codec;
mod frame;
mod object;
mod page;
mod symbol;
#[cfg(test)]
mod tests;

pub use audio::{AudioEntry, AudioHeader, EchoReport, MAX_AUDIO_FRAME_BYTES};
pub use codec::Codec;
pub use frame::{Fragment, FrameHeader};
pub use object::{MAX_OBJECT_BYTES, ObjectHeader, ObjectId};
pub use page::{MAX_PAGE_COUNT, PageKey, PageTurn, Rendition};
pub(crate) use page::{read_page_position, write_page_position};
pub use symbol::{
    MAX_OBJECT_RANGE_COUNT, MAX_RANGE_COUNT, MAX_SOURCE_PACKET_BYTES, SMALL_SYMBOL_BYTES,
    SYMBOL_BYTES, SYMBOL_STREAMS, SymbolBody, Window, WindowRange,
};
