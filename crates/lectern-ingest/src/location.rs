//! Where media comes from.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use lectern_net::ReceiveAddress;
use lectern_types::MediaKind;

use crate::error::IngestError;

/// A source that ffmpeg decodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// `udp://IP:PORT`: an MPEG transport stream that arrives at this address or multicast group.
    Udp(ReceiveAddress),
    /// `srt://IP:PORT`: an SRT listener.
    Srt(SocketAddr),
    /// `rtmp://IP:PORT/PATH`: an RTMP listener.
    Rtmp(SocketAddr, String),
    /// `/dev/video0` or `v4l2:PATH`: a Video4Linux device.
    Camera(String),
    /// `alsa:DEVICE`: an ALSA capture device.
    Alsa(String),
    /// `pulse:SOURCE`: a PulseAudio or PipeWire source.
    Pulse(String),
    /// `x11:DISPLAY`: an X11 screen.
    X11(String),
    /// A media file.
    File(PathBuf),
}

impl Location {
    /// Parses a stream or a device. Returns `None` for other text, which may be a path.
    pub fn parse(text: &str) -> Result<Option<Self>, IngestError> {
        if text.starts_with("/dev/video") || text.starts_with("/dev/v4l/") {
            return Ok(Some(Self::Camera(text.into())));
        }
        let (scheme, rest) = text.split_once(':').unwrap_or_default();
        let parse_device = || match rest {
            "" => Err(IngestError::Syntax("a device name after the colon")),
            name => Ok(name.to_owned()),
        };
        Ok(Some(match (scheme, rest.strip_prefix("//")) {
            ("udp", Some(address)) => Self::Udp(address.trim_end_matches('/').parse()?),
            ("srt", Some(address)) if address.contains("passphrase=") => {
                return Err(IngestError::Syntax(
                    "srt://IP:PORT with no passphrase, because this input has no encryption",
                ));
            }
            ("srt", Some(address)) => {
                Self::Srt(parse_address(address.trim_end_matches("?mode=listener"))?)
            }
            ("rtmp", Some(rest)) => {
                let (address, path) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte);
                if !path.bytes().all(is_plain) {
                    return Err(IngestError::Syntax(
                        "an RTMP path of letters, digits and the characters / - _ .",
                    ));
                }
                Self::Rtmp(parse_address(address)?, path.into())
            }
            (_, Some(_)) => {
                return Err(IngestError::Syntax("rtp://, udp://, srt:// or rtmp://"));
            }
            ("v4l2", _) => Self::Camera(parse_device()?),
            ("alsa", _) => Self::Alsa(parse_device()?),
            ("pulse", _) => Self::Pulse(parse_device()?),
            ("x11", _) => Self::X11(parse_device()?),
            _ => return Ok(None),
        }))
    }

    /// Returns whether an encoder sends to this location, which must then be open at all times.
    pub fn is_listener(&self) -> bool {
        matches!(self, Self::Udp(_) | Self::Srt(_) | Self::Rtmp(..))
    }

    /// Returns whether this is a media file.
    pub fn is_file(&self) -> bool {
        matches!(self, Self::File(_))
    }

    pub(crate) fn can_supply(&self, kind: MediaKind) -> bool {
        match self {
            Self::Camera(_) | Self::X11(_) => kind != MediaKind::Audio,
            Self::Alsa(_) | Self::Pulse(_) => kind == MediaKind::Audio,
            _ => true,
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Udp(address) => write!(formatter, "udp://{address}"),
            Self::Srt(address) => write!(formatter, "srt://{address}"),
            Self::Rtmp(address, _) => write!(formatter, "rtmp://{address}"),
            Self::Camera(path) => formatter.write_str(path),
            Self::Alsa(name) => write!(formatter, "alsa:{name}"),
            Self::Pulse(name) => write!(formatter, "pulse:{name}"),
            Self::X11(name) => write!(formatter, "x11:{name}"),
            Self::File(path) => write!(formatter, "{path:?}"),
        }
    }
}

fn parse_address(text: &str) -> Result<SocketAddr, IngestError> {
    let address = text.trim_end_matches('/').parse::<SocketAddr>().ok();
    address
        .filter(|address| address.port() != 0)
        .ok_or(IngestError::Syntax(
            "IP:PORT with no options, such as 127.0.0.1:5000",
        ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_and_devices_are_told_from_paths() {
        let address: SocketAddr = "127.0.0.1:5000".parse().unwrap();
        for (text, expected) in [
            ("udp://@127.0.0.1:5000", Some(Location::Udp(address.into()))),
            ("srt://127.0.0.1:5000", Some(Location::Srt(address))),
            (
                "rtmp://127.0.0.1:5000/live/a",
                Some(Location::Rtmp(address, "live/a".into())),
            ),
            ("/dev/video2", Some(Location::Camera("/dev/video2".into()))),
            ("alsa:hw:1,0", Some(Location::Alsa("hw:1,0".into()))),
            ("x11::0", Some(Location::X11(":0".into()))),
            ("concat:a.mp4|b.mp4", None),
            ("-i", None),
        ] {
            assert_eq!(Location::parse(text).unwrap(), expected, "{text}");
        }
        for text in [
            "http://127.0.0.1:5000/a.mp4",
            "udp://127.0.0.1:0",
            "srt://127.0.0.1:5000?mode=caller",
            "rtmp://127.0.0.1:5000/a listen=0",
            "alsa:",
        ] {
            assert!(Location::parse(text).is_err(), "{text}");
        }
    }
}
