//! A thread that measures the PSNR of encoded frames for the trace file, off the critical path.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use lectern_codec::{CodecError, Picture, QualityMeter};
use lectern_trace::read_observer_clock;
use lectern_types::{InputFrame, MediaKind};

use crate::shared::Shared;

const QUEUE_LENGTH: usize = 32;
/// One video reference chain in this many is measured. Every screen frame is.
const VIDEO_SAMPLING_PERIOD: u64 = 3;

/// The thread ends when this value is dropped.
pub(super) struct MeterThread {
    queue: SyncSender<(InputFrame, Arc<Picture>)>,
    kind: MediaKind,
    keyframe_count: u64,
    is_chain_measured: bool,
}

impl MeterThread {
    pub fn spawn(shared: Arc<Shared>, kind: MediaKind) -> Self {
        let (queue, frames) = mpsc::sync_channel(QUEUE_LENGTH);
        thread::spawn(move || {
            if let Err(error) = measure_frames(&shared, kind, frames) {
                tracing::error!("cannot measure the PSNR of the {}: {error}", kind.as_str());
            }
        });
        Self {
            queue,
            kind,
            keyframe_count: 0,
            is_chain_measured: false,
        }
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

fn measure_frames(
    shared: &Shared,
    kind: MediaKind,
    frames: Receiver<(InputFrame, Arc<Picture>)>,
) -> Result<(), CodecError> {
    let mut meter = QualityMeter::new()?;
    for (frame, picture) in frames {
        let psnr_db = meter.measure(&frame.data, &picture)?;
        if let Some(trace) = &mut shared.lock_driver().trace {
            trace.record_psnr(
                read_observer_clock(),
                kind,
                frame.rtp_timestamp,
                psnr_db as f32,
            );
        }
    }
    Ok(())
}
