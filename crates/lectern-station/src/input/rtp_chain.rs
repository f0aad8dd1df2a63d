//! Encodes the current picture of an RTP screen again, if its reference chain has pictures that must
//! not go on air. The frames that follow refer to that chain too, so they are encoded again as well.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;
use std::{io, thread};

use lectern_codec::{
    ChromaLayout, CodecError, ColorMatrix, EncoderConfig, H264Encoder, Picture, VideoDecoder,
};
use lectern_picture::h264::read_sps;
use lectern_types::{InputFrame, LocalTime};

const QUANTIZER: u8 = 26;
const NOMINAL_FRAME_RATE: u32 = 30;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The driver's end of a thread, which ends when this is dropped.
pub(super) struct ChainEncoder {
    input: Sender<InputFrame>,
    output: Receiver<Result<InputFrame, CodecError>>,
    pending_count: usize,
    has_output: bool,
    poll_time: LocalTime,
    /// Why no more frames are returned.
    pub failure: Option<CodecError>,
}

impl ChainEncoder {
    /// Starts with the last picture of `chain`, which begins with a keyframe.
    pub fn spawn(now: LocalTime, chain: &[InputFrame]) -> io::Result<Self> {
        let ((input, frames), (results, output)) = (mpsc::channel(), mpsc::channel());
        let mut hidden_frames = chain.to_vec();
        let current_frame = hidden_frames.pop();
        thread::Builder::new()
            .name("rtp-chain".into())
            .spawn(move || {
                let frames = current_frame.into_iter().chain(frames);
                let deliver_frame = |frame| _ = results.send(Ok(frame));
                if let Err(error) = encode_frames(hidden_frames, frames, deliver_frame) {
                    _ = results.send(Err(error));
                }
            })?;
        Ok(Self {
            input,
            output,
            pending_count: 1,
            has_output: false,
            poll_time: now,
            failure: None,
        })
    }

    /// Takes the next `frames` of the chain, and returns those that have been encoded.
    pub fn exchange_frames(&mut self, now: LocalTime, frames: Vec<InputFrame>) -> Vec<InputFrame> {
        if self.failure.is_some() {
            self.pending_count = 0;
            return Vec::new();
        }
        for frame in frames {
            self.pending_count += usize::from(self.input.send(frame).is_ok());
        }
        self.poll_time = now;
        let results = self.output.try_iter();
        let frames =
            results.filter_map(|result| result.map_err(|error| self.failure = Some(error)).ok());
        let frames = Vec::from_iter(frames);
        self.pending_count -= frames.len();
        self.has_output |= !frames.is_empty();
        frames
    }

    pub fn has_failed_at_start(&self) -> bool {
        self.failure.is_some() && !self.has_output
    }

    /// The call that learns of a failure is followed by one more, which can act on it.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        (self.pending_count > 0).then(|| self.poll_time + POLL_INTERVAL)
    }
}

fn encode_frames(
    hidden_frames: Vec<InputFrame>,
    frames: impl Iterator<Item = InputFrame>,
    deliver_frame: impl Fn(InputFrame),
) -> Result<(), CodecError> {
    let mut decoder = VideoDecoder::new()?;
    let format = (hidden_frames.first()).and_then(|keyframe| read_color_format(&keyframe.data));
    for frame in hidden_frames {
        decoder.decode(&frame.data)?;
    }
    let mut encoder = None::<H264Encoder>;
    for frame in frames {
        let picture = decoder.decode(&frame.data)?;
        let picture =
            (format.and_then(|format| convert_colors(&picture, format))).unwrap_or(picture);
        let config = EncoderConfig::new(picture.get_size(), NOMINAL_FRAME_RATE);
        let encoder = match encoder.take().filter(|old| old.get_config() == config) {
            Some(old) => encoder.insert(old),
            None => encoder.insert(H264Encoder::new(config)?),
        };
        let unit = encoder.encode(&picture, QUANTIZER, false)?;
        deliver_frame(InputFrame {
            reference_distance: (!unit.is_keyframe).into(),
            is_discardable: false,
            data: unit.data.into(),
            ..frame
        });
    }
    Ok(())
}

/// How the samples of a stream differ from the limited-range BT.709 that the encoder declares.
#[derive(Clone, Copy)]
struct ColorFormat {
    is_full_range: bool,
    matrix: ColorMatrix,
}

fn read_color_format(keyframe: &[u8]) -> Option<ColorFormat> {
    let signal_type = read_sps(keyframe)?.vui_parameters?.video_signal_type?;
    let description = signal_type.colour_description;
    Some(ColorFormat {
        is_full_range: signal_type.video_full_range_flag,
        // H.264, table E-5.
        matrix: match description.map(|description| description.matrix_coefficients) {
            Some(4..=6) => ColorMatrix::Bt601,
            _ => ColorMatrix::Bt709,
        },
    })
}

/// Returns `None` for a size that cannot be encoded.
fn convert_colors(picture: &Picture, format: ColorFormat) -> Option<Picture> {
    let planes = picture.get_planes().into_iter().zip([219, 224, 224]);
    let samples = Vec::from_iter(planes.flat_map(|(samples, limited_range)| {
        samples
            .iter()
            .map(move |&sample| match format.is_full_range {
                true => (16 + (u32::from(sample) * limited_range + 127) / 255) as u8,
                false => sample,
            })
    }));
    Picture::try_from_yuv(
        picture.get_size(),
        &samples,
        ChromaLayout::Planar,
        format.matrix,
    )
    .ok()
}
