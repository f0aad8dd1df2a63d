//! One GStreamer sender pipeline, fed in real time with Lectern's generated media.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gst::prelude::*;
use gst_app::AppSrc;
use lectern_codec::{AUDIO_FRAME_DURATION, Picture, ScreenSettings, Pipeline as _};
use lectern_generator::{CameraScene, ContentDescriptor, create_audio_pipeline, create_screen_pipeline};
use lectern_types::{LocalTime, MediaKind, MediaRates};

use crate::configuration::StreamSettings;
use crate::pipeline::{Pipeline, copy_buffer};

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
}

/// An endless sequence of captures, with `None` for each one that equals its predecessor.
type Captures<T> = Box<dyn Iterator<Item = Result<Option<T>>>>;

/// Returns the video or screen of the station with `media_seed`.
pub fn generate_pictures(settings: StreamSettings, media_seed: u64) -> Result<Captures<Picture>> {
    if settings.kind == MediaKind::Video {
        let scene = CameraScene::new(media_seed);
        return Ok(Box::new((0..).map(move |index| {
            Ok(Some(scene.render(
                Duration::from_secs(index) / settings.get_frame_rate(),
            )))
        })));
    }
    // The source only reports changes here, so its rates have no effect.
    let rates = MediaRates {
        video_kbps: 0,
        screen_kbps: 0,
    };
    let mut source = create_screen_pipeline(
        LocalTime::default(),
        media_seed,
        rates,
        ScreenSettings::default(),
    )?;
    Ok(Box::new(std::iter::repeat_with(move || {
        Ok(source
            .skip()
            .change
            .map(|id| id.parse::<ContentDescriptor>()?.render())
            .transpose()?)
    })))
}

/// Returns the input buffers of a stream: Opus frames, or raw pictures for GStreamer to encode.
fn generate_buffers(settings: StreamSettings, media_seed: u64) -> Result<Captures<gst::Buffer>> {
    if settings.kind == MediaKind::Audio {
        let mut source = create_audio_pipeline(LocalTime::default(), media_seed)?;
        return Ok(Box::new(std::iter::repeat_with(move || {
            Ok(source
                .encode()?
                .frame
                .map(|frame| gst::Buffer::from_slice(frame.data)))
        })));
    }
    Ok(Box::new(generate_pictures(settings, media_seed)?.map(
        |picture| {
            Ok(picture?.map(|picture| gst::Buffer::from_slice(picture.get_planes().concat())))
        },
    )))
}

/// The sender of one stream.
pub struct StreamSender {
    pub settings: StreamSettings,
    pub media_seed: u64,
    pipeline: Pipeline,
    frames: mpsc::Receiver<SentFrame>,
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
            let _ = frame_sender.send(SentFrame {
                data: copy_buffer(buffer),
                is_keyframe: !buffer.flags().contains(gst::BufferFlags::DELTA_UNIT),
            });
        })?;
        Ok(Self {
            settings,
            media_seed,
            pipeline,
            frames,
        })
    }

    /// Feeds the captures from `start` for `duration`, each rendered before its capture time.
    pub fn feed_captures(self, start: Instant, duration: Duration) -> Result<Vec<SentFrame>> {
        let input: AppSrc = self.pipeline.get_element("input")?;
        // Repair packets are scheduled from the base time, which must therefore be that of capture 0.
        let base_time =
            gst::SystemClock::obtain().time() + gst::ClockTime::try_from(start - Instant::now())?;
        self.pipeline
            .get_element::<gst::Element>("repair")?
            .set_base_time(base_time);
        let frame_rate = self.settings.get_frame_rate();
        let capture_length = if self.settings.kind == MediaKind::Audio {
            AUDIO_FRAME_DURATION
        } else {
            Duration::ZERO
        };
        let offsets = (0..)
            .map(|index| Duration::from_secs(index) / frame_rate)
            .take_while(|&offset| offset < duration);
        let mut buffer = gst::Buffer::new();
        for (offset, capture) in offsets.zip(generate_buffers(self.settings, self.media_seed)?) {
            if let Some(changed_buffer) = capture? {
                buffer = changed_buffer;
                if self.settings.kind == MediaKind::Screen {
                    let request = gst::Structure::builder("GstForceKeyUnit")
                        .field("all-headers", true)
                        .build();
                    ensure!(
                        input.send_event(gst::event::CustomDownstream::new(request)),
                        "appsrc refused the keyframe request"
                    );
                }
            }
            buffer.make_mut().set_pts(gst::ClockTime::try_from(offset)?);
            std::thread::sleep(start + offset + capture_length - Instant::now());
            input.push_buffer(buffer.clone())?;
        }
        self.pipeline.check_errors()?;
        Ok(self.frames.try_iter().collect())
    }
}
