//! The AV1 bitstream: open bitstream units (OBUs) and the sequence header.

pub(crate) mod decoder;
mod obu;
mod sequence_header;

pub use obu::{Obu, TEMPORAL_DELIMITER, obu_type, read_leb128, split_obus, write_leb128};
pub use sequence_header::{SequenceHeader, is_keyframe, read_sequence_header};
