//! Times the frames of one pass through a file. Each track is decoded ahead at its own pace.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use lectern_types::{MediaKind, MediaSet};

use crate::ffmpeg::frames::Frame;
use crate::output::Output;
use crate::shared::{Shared, lock_mutex};
use crate::timing::FileSteps;
use crate::track::Track;

/// The time by which decoding is ahead at the start, and after it fell behind.
const START_LEAD: Duration = Duration::from_millis(150);
/// The longest wait of the first frame of one track for that of the other.
const START_TIMEOUT: Duration = Duration::from_secs(1);
const START_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_SOUND_LEAD: Duration = Duration::from_secs(3);
/// Pictures without sound that are later than this, as after a pause of the station, continue from there.
const MAX_PICTURE_DELAY: Duration = Duration::from_millis(600);

/// One pass through a file. Its times continue those of the pass before.
#[derive(Clone)]
pub(super) struct Pass(Arc<Mutex<PassState>>);

struct PassState {
    first_timestamps: [Option<i64>; MediaKind::ALL.len()],
    /// What is added to the file's timestamps.
    shift_micros: Option<i64>,
    /// The end of the latest frame so far.
    end_micros: i64,
    steps: FileSteps,
}

impl Pass {
    pub fn starting_at(start_micros: i64, media: MediaSet) -> Self {
        Self(Arc::new(Mutex::new(PassState {
            first_timestamps: Default::default(),
            shift_micros: None,
            end_micros: start_micros,
            steps: FileSteps::new(media),
        })))
    }

    pub fn get_end_micros(&self) -> i64 {
        lock_mutex(&self.0).end_micros
    }

    pub fn has_frames(&self, kind: MediaKind) -> bool {
        lock_mutex(&self.0).first_timestamps[kind as usize].is_some()
    }

    pub fn finish_medium(&self, kind: MediaKind) {
        lock_mutex(&self.0).steps.finish_medium(kind);
    }

    /// Removes the steps before `frame`. After a gap it blocks until the other media show whether it is one.
    pub fn remove_steps(&self, output: &Output, frame: &mut Frame) {
        while output.shared.is_running() {
            let (timestamp, duration) = (frame.time_micros, frame.duration_micros);
            let time =
                (lock_mutex(&self.0).steps).convert_timestamp(output.kind, timestamp, duration);
            match time {
                Some(time) => return frame.time_micros = time,
                None => std::thread::sleep(START_POLL_INTERVAL),
            }
        }
    }

    /// Blocks until `frame` is close enough to its capture time.
    pub fn play_frame(&self, output: &Output, mut frame: Frame) {
        let (shared, track) = (&output.shared, output.get_track());
        frame.time_micros += self.wait_for_shift(output, frame.time_micros);
        let mut state = lock_mutex(&self.0);
        state.end_micros = state
            .end_micros
            .max(frame.time_micros + frame.duration_micros);
        drop(state);
        delay_for_frame(shared, track, frame.time_micros);
        if track == Track::Sound {
            shared.wait_until(shared.get_capture_time(track, frame.time_micros) - MAX_SOUND_LEAD);
        }
        if shared.is_running() {
            output.deliver_frame(frame);
        }
    }

    /// The pass starts with the earliest frame of any track, which is not played late.
    fn wait_for_shift(&self, output: &Output, timestamp: i64) -> i64 {
        let shared = &output.shared;
        let deadline = shared.sink.read_time() + START_TIMEOUT;
        loop {
            let mut state = lock_mutex(&self.0);
            state.first_timestamps[output.kind as usize].get_or_insert(timestamp);
            let is_ready = |kind: MediaKind| {
                state.first_timestamps[kind as usize].is_some() || shared.lacks_track(kind.into())
            };
            if let Some(shift) = state.shift_micros {
                return shift;
            }
            if shared.media.iter().all(is_ready) || shared.sink.read_time() > deadline {
                let origin = state
                    .first_timestamps
                    .into_iter()
                    .flatten()
                    .fold(timestamp, i64::min);
                let shift = state.end_micros - origin;
                delay_for_frame(shared, Track::Sound, state.end_micros);
                return *state.shift_micros.insert(shift);
            }
            drop(state);
            std::thread::sleep(START_POLL_INTERVAL);
        }
    }
}

/// Delays both tracks if a frame is too late. Slow pictures never interrupt the sound.
fn delay_for_frame(shared: &Shared, track: Track, time_micros: i64) {
    let now = shared.sink.read_time();
    let earliest_time = match track {
        Track::Sound => now,
        Track::Picture if shared.get_frame_time(MediaKind::Audio) > Some(now) => return,
        Track::Picture => now - MAX_PICTURE_DELAY,
    };
    let mut timeline = shared.lock_timeline();
    if timeline.get_offset(track) < Some(earliest_time.as_micros() - time_micros) {
        timeline.set_offset((now + START_LEAD).as_micros() - time_micros);
    }
}
