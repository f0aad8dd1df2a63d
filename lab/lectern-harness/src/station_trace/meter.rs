//! A thread that measures the PSNR of encoded frames for the trace file, off the critical path.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::{io, thread};

use lectern_codec::{CodecError, Picture};
use lectern_generator::PsnrMeter;
use lectern_trace::Psnr;
use lectern_types::{InputFrame, MediaKind};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::scheduling::list_cores;

/// The runner leaves the threads of this name out of a station's CPU time.
pub const METER_THREAD_NAME: &str = "psnr-meter";
const QUEUE_LENGTH: usize = 32;
/// On the station's own cores, one video reference chain in this many is measured. Every screen frame is.
const VIDEO_SAMPLING_PERIOD: u64 = 3;

/// The thread ends when this value is dropped.
pub(super) struct MeterThread {
    queue: SyncSender<(InputFrame, Arc<Picture>)>,
    results: Receiver<(u32, Psnr)>,
    /// One reference chain in this many is measured.
    sampling_period: u64,
    keyframe_count: u64,
    is_chain_measured: bool,
}

impl MeterThread {
    pub fn spawn(kind: MediaKind) -> io::Result<Self> {
        let (queue, frames) = mpsc::sync_channel(QUEUE_LENGTH);
        let (result_sender, results) = mpsc::channel();
        let spare_cores = find_spare_cores();
        thread::Builder::new()
            .name(METER_THREAD_NAME.into())
            .spawn(move || {
                if let Some(cores) = spare_cores {
                    _ = sched_setaffinity(Pid::from_raw(0), &cores);
                }
                while let Err(error) = measure_frames(&frames, &result_sender) {
                    tracing::error!("cannot measure the PSNR of the {}: {error}", kind.as_str());
                }
            })?;
        Ok(Self {
            queue,
            results,
            sampling_period: match (kind, spare_cores) {
                (MediaKind::Video, None) => VIDEO_SAMPLING_PERIOD,
                _ => 1,
            },
            keyframe_count: 0,
            is_chain_measured: false,
        })
    }

    /// Returns the RTP timestamp and the PSNR of each frame measured since the last call.
    pub fn iter_results(&self) -> impl Iterator<Item = (u32, Psnr)> {
        self.results.try_iter()
    }

    /// Queues `frame`, the encoding of `picture`. A full queue skips the rest of the reference chain.
    pub fn submit_frame(&mut self, frame: InputFrame, picture: Arc<Picture>) {
        if frame.reference_distance == 0 {
            self.is_chain_measured = self.keyframe_count.is_multiple_of(self.sampling_period);
            self.keyframe_count += 1;
        }
        self.is_chain_measured =
            self.is_chain_measured && self.queue.try_send((frame, picture)).is_ok();
    }
}

/// Returns the runner's other cores, if it has confined this station.
fn find_spare_cores() -> Option<CpuSet> {
    let mut cores = sched_getaffinity(Pid::parent()).ok()?;
    for core in list_cores(sched_getaffinity(Pid::this()).ok()?) {
        cores.unset(core).ok()?;
    }
    (!list_cores(cores).is_empty()).then_some(cores)
}

/// Measures `frames` from the next keyframe until the queue closes.
fn measure_frames(
    frames: &Receiver<(InputFrame, Arc<Picture>)>,
    results: &Sender<(u32, Psnr)>,
) -> Result<(), CodecError> {
    let mut meter = None;
    for (frame, picture) in frames
        .iter()
        .skip_while(|(frame, _)| frame.reference_distance != 0)
    {
        let meter = match &mut meter {
            Some(meter) => meter,
            None => meter.insert(PsnrMeter::new()?),
        };
        _ = results.send((
            frame.rtp_timestamp,
            meter.measure_frame(&frame.data, &picture)?,
        ));
    }
    Ok(())
}
