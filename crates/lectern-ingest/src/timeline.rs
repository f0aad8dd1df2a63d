//! Maps a source's timestamps to capture times, with one offset for its sound and its pictures.

use std::collections::VecDeque;

use lectern_types::{LocalTime, MediaKind};

const MILLISECOND: i64 = 1000;
const BUCKET_DURATION: i64 = 500 * MILLISECOND;
/// Jitter is remembered for 20 s, because a muxer's bursts grow during a pause in speech.
const BUCKET_COUNT: usize = 40;
const MAX_JITTER: i64 = 600 * MILLISECOND;
/// Covers sound that is slightly later than any before.
const SOUND_MARGIN: i64 = 5 * MILLISECOND;
/// A picture can be encoded this long after its capture time, so such jitter needs no delay.
pub(crate) const MAX_PICTURE_LATENESS: i64 = 50 * MILLISECOND;
/// The offset falls only by more than this, so that the sound is not adjusted continually.
const HYSTERESIS: i64 = 20 * MILLISECOND;
/// The time that decoding a file runs ahead at its start.
const FILE_START_DELAY: i64 = 250 * MILLISECOND;

/// Arrival time minus timestamp during [`BUCKET_DURATION`].
struct Bucket {
    start: i64,
    min_offset: i64,
    /// The most by which an offset exceeded an earlier one. A backlog that drains adds nothing to it.
    max_rise: i64,
}

/// The recent arrivals of one medium, newest first.
#[derive(Default)]
struct Arrivals(VecDeque<Bucket>);

impl Arrivals {
    fn record_arrival(&mut self, now: i64, offset: i64) {
        match self.0.front_mut() {
            Some(bucket) if now - bucket.start < BUCKET_DURATION => {
                bucket.min_offset = bucket.min_offset.min(offset);
                bucket.max_rise = bucket.max_rise.max(offset - bucket.min_offset);
            }
            previous => {
                let max_rise = previous.map_or(0, |bucket| (offset - bucket.min_offset).max(0));
                self.0.truncate(BUCKET_COUNT - 1);
                self.0.push_front(Bucket {
                    start: now,
                    min_offset: offset,
                    max_rise,
                });
            }
        }
    }

    /// Returns the lowest offset of the last second, which follows drift and stalls.
    fn find_min_offset(&self, now: i64) -> Option<i64> {
        let is_recent = |bucket: &&Bucket| now - bucket.start < 2 * BUCKET_DURATION;
        let recent_buckets = self.0.iter().take_while(is_recent);
        recent_buckets.map(|bucket| bucket.min_offset).min()
    }

    /// Returns the third largest rise, so that a single stall leaves no delay.
    fn get_jitter(&self) -> i64 {
        let mut rises: Vec<_> = self.0.iter().map(|bucket| bucket.max_rise).collect();
        rises.sort_unstable();
        let index = rises.len().saturating_sub(3);
        rises.get(index).map_or(0, |&rise| rise.min(MAX_JITTER))
    }
}

/// The schedule of one ffmpeg process's output.
pub(crate) struct Timeline {
    is_live: bool,
    arrivals: [Arrivals; MediaKind::ALL.len()],
    /// Capture time minus timestamp.
    offset: Option<i64>,
}

impl Timeline {
    /// A live source is delayed as little as its later medium allows. A file plays at its own rate.
    pub fn new(is_live: bool) -> Self {
        Self {
            is_live,
            arrivals: Default::default(),
            offset: None,
        }
    }

    /// Returns the capture time of a frame that arrived at `now`.
    pub fn schedule_frame(&mut self, now: LocalTime, kind: MediaKind, timestamp: i64) -> LocalTime {
        let now = now.as_micros();
        let offset = if self.is_live {
            self.arrivals[kind as usize].record_arrival(now, now - timestamp);
            let required_offset = self.get_required_offset(now);
            let offset = self.offset.unwrap_or(required_offset);
            let has_sound = !self.arrivals[MediaKind::Audio as usize].0.is_empty();
            let is_adequate = has_sound && (0..=HYSTERESIS).contains(&(offset - required_offset));
            if is_adequate { offset } else { required_offset }
        } else {
            // A file that fell behind, as during a pause of the station, continues from here.
            self.offset
                .filter(|offset| now - (timestamp + offset) < MAX_JITTER)
                .unwrap_or(now + FILE_START_DELAY - timestamp)
        };
        self.offset = Some(offset);
        LocalTime::from_micros(timestamp + offset)
    }

    fn get_required_offset(&self, now: i64) -> i64 {
        let offsets = MediaKind::ALL.into_iter().filter_map(|kind| {
            let arrivals = &self.arrivals[kind as usize];
            let delay = match kind {
                MediaKind::Audio => arrivals.get_jitter() + SOUND_MARGIN,
                _ => (arrivals.get_jitter() - MAX_PICTURE_LATENESS).max(0),
            };
            Some(arrivals.find_min_offset(now)? + delay)
        });
        offsets.max().expect("a frame has just arrived")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 20 ms sound frames and pictures for 60 s, and returns each sound frame's timestamp,
    /// arrival and capture time. Pictures with the same timestamp must get the same capture time.
    fn play_source(get_sound_arrival: impl Fn(i64) -> i64) -> Vec<[i64; 3]> {
        let mut timeline = Timeline::new(true);
        let frames = (0..3000).map(|index| {
            let timestamp = index * 20 * MILLISECOND;
            let now = LocalTime::from_micros(get_sound_arrival(timestamp));
            timeline.schedule_frame(now, MediaKind::Video, timestamp);
            let time = timeline.schedule_frame(now, MediaKind::Audio, timestamp);
            assert_eq!(
                timeline.schedule_frame(now, MediaKind::Video, timestamp),
                time
            );
            [timestamp, now.as_micros(), time.as_micros()]
        });
        frames.collect()
    }

    #[test]
    fn bursts_are_played_evenly_and_in_time() {
        let period = 340 * MILLISECOND;
        let frames = play_source(|timestamp| (timestamp / period + 1) * period);
        for [timestamp, arrival, time] in &frames[150..] {
            assert!(time >= arrival);
            assert_eq!(time - timestamp, period + SOUND_MARGIN);
        }
    }

    #[test]
    fn drift_and_stalls_leave_no_lasting_delay() {
        let stall = 20_000 * MILLISECOND..23_000 * MILLISECOND;
        let cases: [&dyn Fn(i64) -> i64; 4] = [
            &|timestamp| timestamp + timestamp / 1000,
            &|timestamp| timestamp - timestamp / 1000,
            &|timestamp| match stall.contains(&timestamp) {
                true => stall.end,
                false => timestamp,
            },
            &|timestamp| timestamp + i64::from(timestamp > stall.start) * 3000 * MILLISECOND,
        ];
        for get_arrival in cases {
            for [_, arrival, time] in &play_source(get_arrival)[1250..] {
                assert!((0..30 * MILLISECOND).contains(&(time - arrival)));
            }
        }
    }
}
