//! A thread that measures the PSNR of encoded frames for the trace file, off the critical path.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::{io, thread};

use lectern_codec::{CodecError, Picture, QualityMeter};
use lectern_types::{InputFrame, MediaKind};

const QUEUE_LENGTH: usize = 32;
/// One video reference chain in this many is measured. Every screen frame is.
const VIDEO_SAMPLING_PERIOD: u64 = 3;

/// The thread ends when this value is dropped.
pub(super) struct MeterThread {
    queue: SyncSender<(InputFrame, Arc<Picture>)>,
    results: Receiver<(u32, f32)>,
    kind: MediaKind,
    keyframe_count: u64,
    is_chain_measured: bool,
}

impl MeterThread {
    pub fn spawn(kind: MediaKind) -> io::Result<Self> {
        let (queue, frames) = mpsc::sync_channel(QUEUE_LENGTH);
        let (result_sender, results) = mpsc::channel();
        thread::Builder::new().spawn(move || {
            while let Err(error) = measure_frames(&frames, &result_sender) {
                tracing::error!("cannot measure the PSNR of the {}: {error}", kind.as_str());
            }
        })?;
        Ok(Self {
            queue,
            results,
            kind,
            keyframe_count: 0,
            is_chain_measured: false,
        })
    }

    /// Returns the RTP timestamp and the PSNR of each frame measured since the last call.
    pub fn iter_results(&self) -> impl Iterator<Item = (u32, f32)> {
        self.results.try_iter()
    }

    /// Queues `frame`, the encoding of `picture`. A full queue skips the rest of the reference chain.
    pub fn submit_frame(&mut self, frame: InputFrame, picture: Arc<Picture>) {
        if frame.reference_distance == 0 {
            self.is_chain_measured = self.kind == MediaKind::Screen
                || self.keyframe_count.is_multiple_of(VIDEO_SAMPLING_PERIOD);
            self.keyframe_count += 1;
        }
        self.is_chain_measured =
            self.is_chain_measured && self.queue.try_send((frame, picture)).is_ok();
    }
}

/// Measures `frames` from the next keyframe until the queue closes.
fn measure_frames(
    frames: &Receiver<(InputFrame, Arc<Picture>)>,
    results: &Sender<(u32, f32)>,
) -> Result<(), CodecError> {
    let mut meter = None;
    for (frame, picture) in frames
        .iter()
        .skip_while(|(frame, _)| frame.reference_distance != 0)
    {
        let meter = match &mut meter {
            Some(meter) => meter,
            None => meter.insert(QualityMeter::new()?),
        };
        _ = results.send((
            frame.rtp_timestamp,
            meter.measure(&frame.data, &picture)? as f32,
        ));
    }
    Ok(())
}
