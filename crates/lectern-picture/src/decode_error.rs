//! The error that the decoders of both codecs return.

/// An encoded frame did not decode to a picture.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// OpenH264 refused an access unit.
    #[error("H.264 decoding failed: {0}")]
    H264(String),
    /// libaom refused a temporal unit, or its format is not supported.
    #[error("AV1 decoding failed: {0}")]
    Av1(String),
}
