//! One GStreamer receiver pipeline, which records the frames that it outputs.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use gst_app::AppSrc;
use lectern_picture::h264::split_nal_units;
use lectern_trace::Digest;
use lectern_types::MediaKind;

use crate::configuration::StreamSettings;
use crate::pipeline::Pipeline;

/// A frame as it left the depayloader, whole or not.
pub struct ReceivedFrame {
    pub time: Instant,
    /// Its timestamp.
    pub offset: Duration,
    pub digest: Digest,
}

/// Returns the digest of an Opus packet, or of the slices of an H.264 access unit.
pub fn compute_digest(kind: MediaKind, data: &[u8]) -> Digest {
    match kind {
        MediaKind::Audio => Digest::from_parts([data]),
        _ => Digest::from_parts(split_nal_units(data).filter(|unit| {
            unit.first()
                .is_some_and(|header| matches!(header & 0x1f, 1 | 5))
        })),
    }
}

/// The receiver of one stream at one station.
pub struct StreamReceiver {
    pipeline: Pipeline,
    flows: Vec<AppSrc>,
    frames: mpsc::Receiver<ReceivedFrame>,
}

impl StreamReceiver {
    pub fn new(settings: StreamSettings) -> Result<Self> {
        let pipeline = Pipeline::launch_description(&settings.describe_receiver())?;
        // The depayloader outputs a whole frame while it handles that frame's last packet.
        let rtp_timestamp = Arc::new(AtomicU32::new(0));
        let probed_timestamp = rtp_timestamp.clone();
        pipeline.probe_input("depayloader", move |packet| {
            let mut field = [0; 4];
            if packet.copy_to_slice(4, &mut field).is_ok() {
                probed_timestamp.store(u32::from_be_bytes(field), Ordering::Relaxed);
            }
        })?;
        let (frame_sender, frames) = mpsc::channel();
        pipeline.consume_buffers("output", move |data| {
            let ticks = rtp_timestamp.load(Ordering::Relaxed);
            // A send fails only after the run has ended.
            let _ = frame_sender.send(ReceivedFrame {
                time: Instant::now(),
                offset: Duration::from_secs(ticks.into()) / settings.get_clock_rate(),
                digest: compute_digest(settings.kind, &data),
            });
        })?;
        let flows = (0..settings.count_flows())
            .map(|flow| pipeline.get_element(&format!("flow{flow}")))
            .collect::<Result<_>>()?;
        Ok(Self {
            pipeline,
            flows,
            frames,
        })
    }

    pub fn push_packet(&self, flow: u8, data: Vec<u8>) -> Result<()> {
        self.flows[usize::from(flow)].push_buffer(gst::Buffer::from_mut_slice(data))?;
        Ok(())
    }

    /// Returns the frames output since the last call.
    pub fn take_frames(&self) -> Result<Vec<ReceivedFrame>> {
        self.pipeline.check_errors()?;
        Ok(self.frames.try_iter().collect())
    }
}
