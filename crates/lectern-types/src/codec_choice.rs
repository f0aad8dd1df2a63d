//! A station's setting for the codec of its camera and its moving screen.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{InvalidValue, PictureCodec};

/// What a station encodes cameras and moving screens as.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CodecChoice {
    /// AV1 while the host is fast enough, and otherwise H.264.
    #[default]
    Auto,
    /// Always AV1.
    Av1,
    /// Always H.264.
    H264,
}

impl CodecChoice {
    /// Returns the codec of a host that is fast enough for either.
    pub fn get_preferred_codec(self) -> PictureCodec {
        match self {
            Self::Auto | Self::Av1 => PictureCodec::Av1,
            Self::H264 => PictureCodec::H264,
        }
    }
}

impl fmt::Display for CodecChoice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Auto => "auto",
            Self::Av1 => "av1",
            Self::H264 => "h264",
        })
    }
}

impl FromStr for CodecChoice {
    type Err = InvalidValue;

    fn from_str(text: &str) -> Result<Self, InvalidValue> {
        [Self::Auto, Self::Av1, Self::H264]
            .into_iter()
            .find(|choice| choice.to_string() == text)
            .ok_or_else(|| InvalidValue::new("codec", text, "auto, av1 or h264"))
    }
}
