//! Replays a clip as one sender's source.

use std::sync::Arc;
use std::time::Duration;

use lectern_codec::AUDIO_FRAME_DURATION;
use lectern_trace::Psnr;
use lectern_types::{InputFrame, LocalTime, MediaKind};

use crate::clip::{Clip, is_keyframe};

/// Returns the modelled time from a capture until its encoded frame reaches the protocol.
pub(crate) fn get_encoding_delay(kind: MediaKind) -> Duration {
    match kind {
        MediaKind::Audio => AUDIO_FRAME_DURATION + Duration::from_micros(300),
        MediaKind::Video => Duration::from_millis(10),
        MediaKind::Screen => Duration::from_millis(25),
    }
}

/// One capture, restamped for the sender that replays it.
pub(crate) struct ReplayedCapture {
    pub time: LocalTime,
    pub frame: Option<InputFrame>,
    pub change: Option<String>,
    pub psnr: Option<Psnr>,
}

pub(crate) struct ClipPlayer {
    kind: MediaKind,
    clip: Arc<Clip>,
    index: usize,
    /// The capture time of offset 0 in the current repetition of the clip.
    origin: LocalTime,
    media_seed: u64,
    reported_content: Option<String>,
}

impl ClipPlayer {
    /// Starts at `now`, from a keyframe that `media_seed` selects.
    pub fn new(kind: MediaKind, clip: Arc<Clip>, now: LocalTime, media_seed: u64) -> Self {
        let index =
            (media_seed.wrapping_add(now.as_micros() as u64) % clip.entries.len() as u64) as usize;
        let mut player = Self {
            kind,
            clip,
            index,
            origin: now,
            media_seed,
            reported_content: None,
        };
        player.seek_keyframe(now);
        player
    }

    /// Returns when the next capture has been encoded.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        Some(self.get_capture_time()? + get_encoding_delay(self.kind))
    }

    pub fn poll_capture(&mut self, now: LocalTime) -> Option<ReplayedCapture> {
        self.poll_timeout().filter(|&time| time <= now)?;
        let (entry, time) = (&self.clip.entries[self.index], self.get_capture_time()?);
        let capture = ReplayedCapture {
            time,
            frame: entry
                .frame
                .as_ref()
                .map(|frame| self.restamp_frame(frame, time)),
            change: entry
                .change
                .clone()
                .filter(|_| entry.change != self.reported_content),
            psnr: entry.get_psnr(),
        };
        self.reported_content.clone_from(&entry.change);
        self.index += 1;
        if let Some(period) = self
            .clip
            .period
            .filter(|_| self.index == self.clip.entries.len())
        {
            self.index = 0;
            self.origin += period;
        }
        Some(capture)
    }

    /// Makes the next capture a keyframe. A resting screen emits one within its capture interval.
    pub fn request_keyframe(&mut self, now: LocalTime) {
        let latest_time = now + Duration::from_millis(100);
        self.seek_keyframe(
            self.get_capture_time()
                .map_or(latest_time, |time| time.min(latest_time)),
        );
    }

    /// Continues at the same position of `clip`, which has the same content at another rate.
    pub fn replace_clip(&mut self, clip: Arc<Clip>) {
        let Some(capture_time) = self
            .get_capture_time()
            .filter(|_| !Arc::ptr_eq(&clip, &self.clip))
        else {
            return;
        };
        let offset = self.clip.entries[self.index].offset;
        self.index = clip.entries.partition_point(|entry| entry.offset < offset);
        self.clip = clip;
        self.seek_keyframe(capture_time);
    }

    /// Leaves out the captures before `now`, as an encoder does after a pause.
    pub fn skip_until(&mut self, now: LocalTime) {
        self.origin += now - self.get_capture_time().unwrap_or(now);
    }

    fn get_capture_time(&self) -> Option<LocalTime> {
        Some(self.origin + self.clip.entries.get(self.index)?.offset)
    }

    fn seek_keyframe(&mut self, capture_time: LocalTime) {
        let entries = &self.clip.entries;
        self.index = (self.index..entries.len())
            .find(|&index| is_keyframe(&entries[index]))
            .unwrap_or(0);
        self.origin = capture_time - entries[self.index].offset;
    }

    /// Also overwrites the last bytes, so that the checker can tell any two frames of a run apart.
    fn restamp_frame(&self, frame: &InputFrame, capture_time: LocalTime) -> InputFrame {
        let mut data = frame.data.to_vec();
        if let Some(suffix) = data.last_chunk_mut() {
            *suffix = (self.media_seed ^ capture_time.as_micros() as u64).to_le_bytes();
        }
        let clock_rate_khz = if self.kind == MediaKind::Audio {
            48
        } else {
            90
        };
        let is_first_screen = self.kind == MediaKind::Screen && self.reported_content.is_none();
        InputFrame {
            capture_time,
            rtp_timestamp: (capture_time.as_micros() * clock_rate_khz).div_euclid(1000) as u32,
            is_scene_change: frame.is_scene_change || is_first_screen,
            data: data.into(),
            ..*frame
        }
    }
}
