//! One ffmpeg process of a studio, which reads one raw medium from a pipe.
//!
//! A process that multiplexed the camera with its sound would hold each picture for about 75 ms,
//! which would count as the station's delay.

use std::io::{self, PipeWriter, Write};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use lectern_codec::{PictureSize, SAMPLE_RATE, VIDEO_FRAME_RATE};
use lectern_trace::scenario::OutsideInput;
use lectern_types::MediaKind;
use nix::fcntl::{FcntlArg, fcntl};

use super::StudioConfig;
use crate::{ChildProcess, ProcessGroup};

const X264_OPTIONS: &str = "-c:v libx264 -preset veryfast -tune zerolatency -threads 2";
const PIPE_BYTES: i32 = 1 << 20;

/// Returns the pictures per second of `kind`.
pub(super) fn get_frame_rate(input: OutsideInput, kind: MediaKind) -> u32 {
    match (input, kind) {
        (OutsideInput::Rtp, MediaKind::Screen) => 10,
        _ => VIDEO_FRAME_RATE,
    }
}

/// RTP is sent as it is, so it has the rates of a slot. MPEG-TS has those of a local network.
fn get_codec_options(input: OutsideInput, kind: MediaKind) -> String {
    let options = match (input, kind) {
        (OutsideInput::Rtp, MediaKind::Audio) => {
            return "-c:a libopus -b:a 64k -frame_duration 10".into();
        }
        (OutsideInput::Mpegts, MediaKind::Audio) => return "-c:a aac -b:a 160k".into(),
        (OutsideInput::Rtp, MediaKind::Video) => "-g 30 -b:v 1500k -maxrate 1500k -bufsize 750k",
        (OutsideInput::Rtp, MediaKind::Screen) => "-g 10 -crf 30 -maxrate 2000k -bufsize 1500k",
        (OutsideInput::Mpegts, _) => "-g 60 -crf 16",
    };
    format!("{X264_OPTIONS} {options}")
}

/// An encoder that is killed when it is dropped.
pub(super) struct Encoder {
    _process: ChildProcess,
    pipe: PipeWriter,
}

impl Encoder {
    /// Starts an encoder of pictures of `size`, or of sound without it.
    pub fn spawn(
        group: &ProcessGroup,
        config: StudioConfig,
        kind: MediaKind,
        size: Option<PictureSize>,
    ) -> Result<Self> {
        let (reader, writer) = io::pipe()?;
        // A pipe of the default size works too.
        _ = fcntl(&writer, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES));
        let raw_format = match size {
            Some(size) => {
                let frame_rate = get_frame_rate(config.input, kind);
                format!("rawvideo -threads 1 -video_size {size} -framerate {frame_rate}")
            }
            None => format!("f32le -ar {SAMPLE_RATE} -ac 1"),
        };
        let (codec, url) = (get_codec_options(config.input, kind), config.get_url(kind));
        let output = match config.input {
            OutsideInput::Rtp => format!("rtp {url}"),
            OutsideInput::Mpegts => format!("mpegts -muxdelay 0 {url}?pkt_size=1316"),
        };
        let arguments = format!(
            "-v error -nostdin -probesize 32 -f {raw_format} -i pipe:0 {codec} -f {output}"
        );
        let mut command = Command::new("ffmpeg");
        command
            .args(arguments.split_whitespace())
            .stdin(reader)
            .stdout(Stdio::null());
        let process = group.spawn_with_input(&mut command);
        Ok(Self {
            _process: process.context("the scenario's `input` needs ffmpeg")?,
            pipe: writer,
        })
    }

    pub fn write_parts(&mut self, parts: &[&[u8]]) -> Result<()> {
        let result = parts.iter().try_for_each(|part| self.pipe.write_all(part));
        result.context("an encoder has ended")
    }
}
