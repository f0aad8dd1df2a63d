//! One ffmpeg process of a studio, which reads raw media from pipes.

use std::io::{self, PipeWriter};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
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

/// The raw media of an encoder: its kind, and its size unless it is sound.
pub(super) type RawInput = (MediaKind, Option<PictureSize>);

/// An encoder that is killed when it is dropped.
pub(super) struct Encoder(ChildProcess);

impl Encoder {
    /// Starts one encoder for `inputs`, which in MPEG-TS must have one destination, and returns the
    /// pipe of each by `MediaKind`.
    pub fn spawn(
        group: &ProcessGroup,
        config: StudioConfig,
        inputs: &[RawInput],
    ) -> Result<(Self, [Option<PipeWriter>; MediaKind::ALL.len()])> {
        let mut arguments = "-v error -nostdin ".to_owned();
        let mut outputs = String::new();
        let mut pipes: [_; MediaKind::ALL.len()] = Default::default();
        let mut command = Command::new("ffmpeg");
        command.stdin(Stdio::null());
        for (index, &(kind, size)) in inputs.iter().enumerate() {
            let (reader, writer) = io::pipe()?;
            // A pipe of the default size works too.
            _ = fcntl(&writer, FcntlArg::F_SETPIPE_SZ(PIPE_BYTES));
            pipes[kind as usize] = Some(writer);
            // ffmpeg writes nothing to its standard output, so that can carry an input.
            match index {
                0 => command.stdout(reader),
                _ => command.stdin(reader),
            };
            let format = match size {
                Some(size) => {
                    let frame_rate = get_frame_rate(config.input, kind);
                    format!("rawvideo -threads 1 -video_size {size} -framerate {frame_rate}")
                }
                None => format!("f32le -ar {SAMPLE_RATE} -ac 1"),
            };
            arguments += &format!("-probesize 32 -f {format} -i pipe:{} ", 1 - index);
            let url = config.get_url(kind);
            outputs += &format!("-map {index} {} ", get_codec_options(config.input, kind));
            match config.input {
                OutsideInput::Rtp => outputs += &format!("-sdp_file /dev/null -f rtp {url} "),
                OutsideInput::Mpegts if index + 1 < inputs.len() => {}
                OutsideInput::Mpegts => {
                    outputs += &format!("-muxdelay 0 -f mpegts {url}?pkt_size=1316")
                }
            }
        }
        command.args((arguments + &outputs).split_whitespace());
        let process = group.spawn_with_input(&mut command);
        Ok((
            Self(process.context("the scenario's `input` needs ffmpeg")?),
            pipes,
        ))
    }

    pub fn check_process(&mut self) -> Result<()> {
        match self.0.poll_exit_status() {
            Some(status) => bail!("a studio's encoder ended with {status}"),
            None => Ok(()),
        }
    }
}
