//! A systematic, rateless erasure code over GF(256).
//!
//! Source symbols are numbered in [`STREAM_COUNT`] independent sequences. A repair symbol is a
//! linear combination of any set of them, its *window*, with coefficients derived from a seed.
//! [`encode_repair`] and [`WindowDecoder`] serve live streams; [`encode_block_symbol`] and
//! [`BlockDecoder`] apply the same code to one byte object.

mod block;
mod decoder;
mod equations;
mod store;
mod symbol;

pub use block::{BlockDecoder, encode_block_symbol, get_source_symbol_count};
pub use decoder::WindowDecoder;
pub use symbol::{MAX_WINDOW_SPAN, STREAM_COUNT, SymbolId, SymbolRange, encode_repair};
