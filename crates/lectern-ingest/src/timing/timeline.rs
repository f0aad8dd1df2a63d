//! Chooses the offset from a live source's times to capture times.
//!
//! The offset is the least with which the packets of both tracks are in time. It follows the arrivals
//! of packets, not of decoded frames, so a decoder that starts or fails does not move the other track.

use std::collections::VecDeque;

use lectern_types::LocalTime;

use super::step_filter::MAX_SKEW;
use crate::track::Track;

const MILLISECOND: i64 = 1000;
const BUCKET_DURATION: i64 = 500 * MILLISECOND;
/// Jitter is remembered for this long, because a multiplexer's bursts grow during a pause in speech.
const JITTER_WINDOW: i64 = 20_000 * MILLISECOND;
/// The lowest lateness of this period follows drift and stalls.
const BASE_WINDOW: i64 = 1000 * MILLISECOND;
/// It covers at least this many packets, by track. An encoder releases a few old ones after a pause.
const MIN_BASE_PACKET_COUNTS: [usize; 2] = [2, 4];
const MAX_BASE_PACKET_COUNT: usize = 512;
/// The most jitter that is buffered once it has occurred three times.
const MAX_JITTER: i64 = 3000 * MILLISECOND;
/// The most jitter of sound that is buffered at its first occurrence, and for how long.
const MAX_SINGLE_JITTER: i64 = 1200 * MILLISECOND;
/// A device sends no bursts, so its larger ones are the backlog of a pause.
const MAX_SINGLE_DEVICE_JITTER: i64 = 100 * MILLISECOND;
const SINGLE_JITTER_WINDOW: i64 = 3000 * MILLISECOND;
/// ffmpeg's parser holds the last frame of a packet, which is up to 24 ms of AAC or MP2 at 48 kHz.
const SOUND_DECODING_TIME: i64 = 32 * MILLISECOND;
/// Decoded sound must precede its capture time by this much.
const SOUND_MARGIN: i64 = 5 * MILLISECOND;
/// Decoded sound that is later than this was held over a pause, and is no sign of a slow decoder.
const MAX_SOUND_SHORTFALL: i64 = 150 * MILLISECOND;
const PICTURE_DECODING_TIME: i64 = 10 * MILLISECOND;
/// The least time by which a picture's capture precedes its packets. x264 takes 12 to 16 ms at 1280x720.
const MIN_ENCODING_TIME: i64 = 10 * MILLISECOND;
/// A picture can be encoded this long after its capture time, so such jitter needs no delay.
pub(crate) const MAX_PICTURE_LATENESS: i64 = 50 * MILLISECOND;
/// Needless delay up to this is removed by resampling the sound. More is skipped at once.
const MAX_SLEW: i64 = 250 * MILLISECOND;
/// An encoder that ends sends its lookahead at once. So an offset that has been right for this long
/// is cut only if packets still arrive early after [`BUCKET_DURATION`].
const STEADY_DURATION: i64 = 1000 * MILLISECOND;
/// Resampling removes one part in this many.
const SLEW_DIVISOR: i64 = 500;
/// Needless delay that is kept, so that the sound is not resampled continually.
const HYSTERESIS: i64 = 10 * MILLISECOND;

/// The packets of [`BUCKET_DURATION`]. A packet's lateness is its arrival time minus its own time.
struct Bucket {
    start: i64,
    max_lateness: i64,
    /// The most by which a lateness exceeded the base. A backlog that drains adds nothing to it.
    max_jitter: i64,
}

/// The recent arrivals of one track, oldest first.
#[derive(Default)]
struct Arrivals {
    /// The arrival time and the lateness of each packet.
    packets: VecDeque<(i64, i64)>,
    /// The lowest lateness in `packets`.
    base: i64,
    buckets: VecDeque<Bucket>,
}

impl Arrivals {
    fn record_packet(&mut self, track: Track, now: i64, lateness: i64) {
        self.packets.push_back((now, lateness));
        while self.packets.len() > MIN_BASE_PACKET_COUNTS[track as usize]
            && (now - self.packets[0].0 > BASE_WINDOW || self.packets.len() > MAX_BASE_PACKET_COUNT)
        {
            self.packets.pop_front();
        }
        self.base = self
            .packets
            .iter()
            .fold(lateness, |base, packet| base.min(packet.1));
        let jitter = lateness - self.base;
        match self.buckets.back_mut() {
            Some(bucket) if now - bucket.start < BUCKET_DURATION => {
                bucket.max_lateness = bucket.max_lateness.max(lateness);
                bucket.max_jitter = bucket.max_jitter.max(jitter);
            }
            _ => self.buckets.push_back(Bucket {
                start: now,
                max_lateness: lateness,
                max_jitter: jitter,
            }),
        }
    }

    /// Returns the offset that the jitter of `bucket` needs now.
    fn get_bucket_offset(&self, bucket: &Bucket) -> i64 {
        let offset = self.base + bucket.max_jitter.min(MAX_JITTER);
        offset.min(bucket.max_lateness).max(self.base)
    }

    /// Returns the third largest offset that a bucket needs, so that a stall leaves no lasting delay.
    /// Returns `None` if the track has had no packet for [`JITTER_WINDOW`].
    fn find_recurring_offset(&self) -> Option<i64> {
        let mut offsets = Vec::from_iter(
            self.buckets
                .iter()
                .map(|bucket| self.get_bucket_offset(bucket)),
        );
        offsets.sort_unstable();
        offsets.get(offsets.len().saturating_sub(3)).copied()
    }

    fn get_single_jitter_offset(&self, now: i64, max_jitter: i64) -> i64 {
        let buckets = self.buckets.iter().filter(|bucket| {
            now - bucket.start < SINGLE_JITTER_WINDOW && bucket.max_jitter <= max_jitter
        });
        buckets.fold(self.base, |offset, bucket| {
            offset.max(self.get_bucket_offset(bucket))
        })
    }
}

/// The schedule of one sender's stream.
#[derive(Default)]
pub(crate) struct Timeline {
    arrivals: [Arrivals; 2],
    /// Capture time minus the source's time, by track.
    offsets: [Option<i64>; 2],
    /// Whether the packets are frames that are already decoded.
    is_decoded: bool,
    update_time: i64,
    /// Until then the sound's offset is not slewed, because its decoder needed it.
    hold_time: Option<i64>,
    /// Until then any needless delay is skipped, because it is the rest of a backlog.
    skip_time: Option<i64>,
    /// When the sound's offset last had to jump, or was first set.
    jump_time: i64,
    /// Since when it has been too large for resampling.
    excess_time: Option<i64>,
}

impl Timeline {
    /// A device's frames are timed after decoding.
    pub fn for_device() -> Self {
        Self {
            is_decoded: true,
            ..Self::default()
        }
    }

    pub fn get_offset(&self, track: Track) -> Option<i64> {
        self.offsets[track as usize]
    }

    /// Sets the offset of a source that has no arrival times, which is a file.
    pub fn set_offset(&mut self, offset: i64) {
        self.offsets = [Some(offset); 2];
    }

    /// Records that the packet with the decoding time `time` arrived at `arrival_time`.
    pub fn record_packet(&mut self, track: Track, time: i64, arrival_time: LocalTime) {
        let arrival = arrival_time.as_micros();
        self.arrivals[track as usize].record_packet(track, arrival, arrival - time);
        for arrivals in &mut self.arrivals {
            arrivals
                .buckets
                .retain(|bucket| arrival - bucket.start < JITTER_WINDOW);
        }
        self.update_offsets(arrival);
    }

    /// Delays the source if the sound of `time`, which was decoded at `now`, is slightly too late.
    pub fn record_decoded_sound(&mut self, time: i64, now: LocalTime) {
        let Some(offset) = self.get_offset(Track::Sound) else {
            return;
        };
        let shortfall = now.as_micros() + SOUND_MARGIN - (time + offset);
        if (1..MAX_SOUND_SHORTFALL).contains(&shortfall) {
            self.offsets = self.offsets.map(|offset| Some(offset? + shortfall));
        }
        if (-HYSTERESIS..MAX_SOUND_SHORTFALL).contains(&shortfall) {
            self.hold_time = Some(now.as_micros() + JITTER_WINDOW);
        }
    }

    fn update_offsets(&mut self, now: i64) {
        let (sound_delay, max_single_jitter) = if self.is_decoded {
            (SOUND_MARGIN, MAX_SINGLE_DEVICE_JITTER)
        } else {
            (SOUND_DECODING_TIME, MAX_SINGLE_JITTER)
        };
        let [sound, pictures] = &self.arrivals;
        let picture_offset = pictures.find_recurring_offset();
        let picture_offset =
            picture_offset.map(|offset| (offset - MAX_PICTURE_LATENESS).max(pictures.base));
        let sound_offset = sound.find_recurring_offset();
        let sound_offset = sound_offset.map(|offset| {
            offset.max(sound.get_single_jitter_offset(now, max_single_jitter)) + sound_delay
        });
        self.offsets = match (sound_offset, picture_offset) {
            (Some(sound), Some(picture)) if (sound - picture).abs() < MAX_SKEW => {
                [Some(self.approach_offset(now, sound.max(picture + PICTURE_DECODING_TIME))); 2]
            }
            // A camera's deadline counts from its capture time, which is then as true as possible.
            _ => [
                sound_offset.map(|offset| self.approach_offset(now, offset)),
                picture_offset.map(|offset| offset - MIN_ENCODING_TIME),
            ],
        };
        self.update_time = now;
    }

    /// Returns the sound's next offset, which is at least `required_offset`.
    fn approach_offset(&mut self, now: i64, required_offset: i64) -> i64 {
        let offset = self.get_offset(Track::Sound).unwrap_or(required_offset);
        if self.get_offset(Track::Sound).is_none() || required_offset - offset >= MAX_SLEW {
            self.jump_time = now;
        }
        let has_excess = offset - required_offset >= MAX_SLEW;
        self.excess_time = has_excess.then(|| self.excess_time.unwrap_or(now));
        if let Some(excess_time) = self.excess_time {
            if excess_time - self.jump_time > STEADY_DURATION && now - excess_time < BUCKET_DURATION
            {
                return offset;
            }
            (self.skip_time, self.jump_time) = (Some(now + BUCKET_DURATION), now);
        }
        match offset - required_offset {
            _ if self.skip_time > Some(now) => required_offset,
            0..HYSTERESIS => offset,
            HYSTERESIS..MAX_SLEW if self.hold_time > Some(now) => offset,
            excess @ HYSTERESIS..MAX_SLEW => {
                offset - ((now - self.update_time) / SLEW_DIVISOR).clamp(0, excess)
            }
            _ => required_offset,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds 20 ms packets of sound, each with a picture, for 60 s. Returns the lateness of each
    /// packet of sound and the offset after it, in milliseconds.
    fn play_source(get_arrival_ms: impl Fn(i64) -> i64) -> Vec<(i64, i64)> {
        let mut timeline = Timeline::default();
        let packets = (0..60_000).step_by(20).map(|time_ms| {
            let arrival_ms = get_arrival_ms(time_ms);
            let arrival_time = LocalTime::from_micros(arrival_ms * MILLISECOND);
            let offsets = [Track::Picture, Track::Sound].map(|track| {
                timeline.record_packet(track, time_ms * MILLISECOND, arrival_time);
                timeline.get_offset(track).unwrap()
            });
            let is_backlog = arrival_ms - time_ms > 2900;
            assert!(is_backlog || timeline.get_offset(Track::Picture) == Some(offsets[1]));
            (arrival_ms - time_ms, offsets[1] / MILLISECOND)
        });
        packets.collect()
    }

    #[test]
    fn bursts_are_played_evenly_and_in_time() {
        for period_ms in [200, 340, 1000] {
            let packets = play_source(|time_ms| (time_ms / period_ms + 1) * period_ms);
            assert!(packets.iter().all(|(lateness, offset)| offset > lateness));
            let expected = period_ms + SOUND_DECODING_TIME / MILLISECOND;
            assert!(
                packets[50..].iter().all(|packet| packet.1 == expected),
                "{period_ms}"
            );
        }
    }

    #[test]
    fn drift_and_stalls_leave_no_lasting_delay() {
        let cases: [fn(i64) -> i64; _] = [
            |time| time + time / 1000,
            |time| time - time / 1000,
            |time| {
                if (20_000..23_000).contains(&time) {
                    23_000
                } else {
                    time
                }
            },
            |time| {
                if (20_000..20_800).contains(&time) {
                    20_800
                } else {
                    time
                }
            },
            |time| time + i64::from(time > 20_000) * 2500,
            |time| time + i64::from(time > 20_000) * 400,
        ];
        for (index, get_arrival_ms) in cases.into_iter().enumerate() {
            for (lateness, offset) in &play_source(get_arrival_ms)[1250..] {
                assert!(
                    (25..50).contains(&(offset - lateness)),
                    "{index}: {lateness} {offset}"
                );
            }
        }
    }

    #[test]
    fn the_lookahead_of_an_encoder_that_ends_is_played() {
        let packets = play_source(|time_ms| time_ms.min(58_600 + (time_ms - 58_600) / 10));
        assert!(packets.iter().all(|packet| packet.1 >= 25));
    }

    #[test]
    fn the_backlog_of_a_paused_device_is_not_buffered() {
        let mut timeline = Timeline::for_device();
        for time_ms in (0..10_000).step_by(20) {
            let arrival_ms = if (5000..5500).contains(&time_ms) {
                5500
            } else {
                time_ms
            };
            let arrival_time = LocalTime::from_micros(arrival_ms * MILLISECOND);
            timeline.record_packet(Track::Sound, time_ms * MILLISECOND, arrival_time);
            assert_eq!(timeline.get_offset(Track::Sound), Some(SOUND_MARGIN));
        }
    }

    #[test]
    fn an_old_packet_after_a_pause_does_not_move_the_other_track() {
        for (paused_track, other_track) in [
            (Track::Sound, Track::Picture),
            (Track::Picture, Track::Sound),
        ] {
            let mut timeline = Timeline::default();
            for now_ms in (0..10_000).step_by(20) {
                let now = LocalTime::from_micros(now_ms * MILLISECOND);
                timeline.record_packet(other_track, now.as_micros(), now);
                match now_ms {
                    4000..6000 => {}
                    6000 => timeline.record_packet(paused_track, 4000 * MILLISECOND, now),
                    _ => timeline.record_packet(paused_track, now.as_micros(), now),
                }
                assert_eq!(timeline.get_offset(other_track), Some(SOUND_DECODING_TIME));
            }
        }
    }
}
