//! The choice of codec that the RTP output and the frame sockets offer.

/// The codec in which a consumer gets pictures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutputCodec {
    /// Always H.264: the station transcodes AV1
    #[default]
    H264,
    /// H.264 or AV1, exactly as the speaker sent it
    Received,
}
