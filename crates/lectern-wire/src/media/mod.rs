//! Bodies of audio, video and screen packets. `docs/protocol-media.md` specifies them.

mod audio;
mod codec;
mod frame;
mod symbol;
#[cfg(test)]
mod tests;

pub use audio::{AudioEntry, AudioHeader, MAX_AUDIO_FRAME_BYTES};
pub use codec::Codec;
pub use frame::{Fragment, FrameHeader};
pub use symbol::{
    MAX_RANGE_COUNT, MAX_SOURCE_PACKET_BYTES, SMALL_SYMBOL_BYTES, SYMBOL_BYTES, SYMBOL_STREAMS,
    SymbolBody, Window, WindowRange,
};
