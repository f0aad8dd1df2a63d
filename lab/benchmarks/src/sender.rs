//! One GStreamer sender pipeline, fed in real time from a studio.

use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use gst::prelude::*;
use gst_app::AppSrc;
use lectern_codec::{AUDIO_FRAME_DURATION, Pipeline as _};
use lectern_generator::create_audio_pipeline;
use lectern_harness::studio::read_stamp;
use lectern_types::{LocalTime, MediaKind};

use crate::configuration::{StreamSettings, describe_decoder};
use crate::pipeline::{Pipeline, copy_buffer};

/// Selects every third picture of a screen that arrives at 30 a second.
const SCREEN_INTERVAL: Duration = Duration::from_millis(85);
/// Keeps the RTP timestamps of pictures that are decoded together distinct.
const MIN_INTERVAL: Duration = Duration::from_millis(1);

/// The `offset` and the `number` of each [`SentFrame`].
type Captures = Vec<(Duration, usize)>;

/// An RTP packet from a sender pipeline.
pub struct Packet {
    /// The slot index times three, plus the media kind.
    pub stream_index: u8,
    pub flow: u8,
    pub priority: u8,
    pub data: Vec<u8>,
}

/// A frame as it left the encoder.
pub struct SentFrame {
    pub data: Vec<u8>,
    pub is_keyframe: bool,
    /// Its timestamp.
    pub offset: Duration,
    /// The index of the audio frame, or the number of the studio's picture.
    pub number: usize,
}

/// The sender of one stream.
pub struct StreamSender {
    pub settings: StreamSettings,
    media_seed: u64,
    pipeline: Pipeline,
    frames: mpsc::Receiver<(Vec<u8>, bool)>,
}

impl StreamSender {
    /// Starts a pipeline that passes its packets to `packets`.
    pub fn new(
        settings: StreamSettings,
        media_seed: u64,
        stream_index: u8,
        packets: &mpsc::Sender<Packet>,
    ) -> Result<Self> {
        let pipeline = Pipeline::launch_description(&settings.describe_sender())?;
        // A send fails only after the run has ended.
        for flow in 0..settings.count_flows() {
            let (packets, priority) = (packets.clone(), settings.priorities[usize::from(flow > 0)]);
            pipeline.consume_buffers(&format!("flow{flow}"), move |data| {
                let _ = packets.send(Packet {
                    stream_index,
                    flow,
                    priority,
                    data,
                });
            })?;
        }
        let (frame_sender, frames) = mpsc::channel();
        pipeline.probe_input("payloader", move |buffer| {
            let is_keyframe = !buffer.flags().contains(gst::BufferFlags::DELTA_UNIT);
            let _ = frame_sender.send((copy_buffer(buffer), is_keyframe));
        })?;
        Ok(Self {
            settings,
            media_seed,
            pipeline,
            frames,
        })
    }

    /// Feeds the stream from `start` for `duration`. Pictures come from a studio that sends to `address`.
    pub fn feed_stream(
        self,
        address: SocketAddr,
        start: Instant,
        duration: Duration,
    ) -> Result<Vec<SentFrame>> {
        let input: AppSrc = self.pipeline.get_element("input")?;
        // Repair packets are scheduled from the base time, which must therefore be that of offset 0.
        let base_time =
            gst::SystemClock::obtain().time() + gst::ClockTime::try_from(start - Instant::now())?;
        self.pipeline
            .get_element::<gst::Element>("repair")?
            .set_base_time(base_time);
        let captures = match self.settings.kind {
            MediaKind::Audio => self.feed_sound(&input, start, duration)?,
            _ => self.feed_pictures(&input, address, start, duration)?,
        };
        self.pipeline.check_errors()?;
        let frames = self.frames.try_iter().zip(captures);
        Ok(frames
            .map(|((data, is_keyframe), (offset, number))| SentFrame {
                data,
                is_keyframe,
                offset,
                number,
            })
            .collect())
    }

    /// Lectern's sound is timed from after its decoding, so GStreamer gets Opus frames at that point.
    fn feed_sound(&self, input: &AppSrc, start: Instant, duration: Duration) -> Result<Captures> {
        let mut source = create_audio_pipeline(LocalTime::default(), self.media_seed)?;
        let offsets = (0..).map(|index| AUDIO_FRAME_DURATION * index);
        let captures: Captures = offsets
            .take_while(|&offset| offset < duration)
            .zip(0..)
            .collect();
        for &(offset, _) in &captures {
            let frame = source.encode()?.frame.context("speech has no gaps")?;
            std::thread::sleep(start + offset + AUDIO_FRAME_DURATION - Instant::now());
            push_buffer(input, offset, frame.data.into())?;
        }
        Ok(captures)
    }

    /// A new slide is encoded at once as a keyframe, and an unchanged one at the screen's frame rate.
    fn feed_pictures(
        &self,
        input: &AppSrc,
        address: SocketAddr,
        start: Instant,
        duration: Duration,
    ) -> Result<Captures> {
        let decoder = Pipeline::launch_description(&describe_decoder(address))?;
        let (picture_sender, pictures) = mpsc::channel();
        decoder.consume_buffers("output", move |data| _ = picture_sender.send(data))?;

        let mut captures = Captures::new();
        while let Ok(data) = pictures.recv_timeout(start + duration - Instant::now()) {
            let Some(offset) = Instant::now().checked_duration_since(start) else {
                continue;
            };
            let number =
                read_stamp(self.settings.get_size(), &data).context("a stamp is illegible")?;
            let (previous_offset, previous_number) = captures.last().copied().unzip();
            let is_change = previous_number != Some(number);
            if !is_change && previous_offset.is_some_and(|time| offset < time + SCREEN_INTERVAL) {
                continue;
            }
            if is_change && self.settings.has_slides {
                let request = gst::Structure::builder("GstForceKeyUnit")
                    .field("all-headers", true)
                    .build();
                ensure!(
                    input.send_event(gst::event::CustomDownstream::new(request)),
                    "appsrc refused the keyframe request"
                );
            }
            let offset = previous_offset.map_or(offset, |time| offset.max(time + MIN_INTERVAL));
            captures.push((offset, number));
            push_buffer(input, offset, data)?;
        }
        decoder.check_errors()?;
        Ok(captures)
    }
}

fn push_buffer(input: &AppSrc, offset: Duration, data: Vec<u8>) -> Result<()> {
    let mut buffer = gst::Buffer::from_mut_slice(data);
    buffer.make_mut().set_pts(gst::ClockTime::try_from(offset)?);
    input.push_buffer(buffer)?;
    Ok(())
}
