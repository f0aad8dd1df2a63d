//! Gives a static screen a steady frame rate.
//!
//! A frame-threaded decoder, such as VLC's, outputs a frame only after it has received one more
//! for each thread. With one frame per slide it would lag by several slides.

use std::time::Duration;

use lectern_picture::h264::renumber_keyframe;
use lectern_types::{FrameIndex, LocalTime, OutputFrame, PictureCodec};

use crate::skip_frame::SkipFrameBuilder;

/// A keyframe that no frame follows within this time is a static screen.
const STATIC_SCREEN_TIMEOUT: Duration = Duration::from_millis(600);
const FRAME_INTERVAL: Duration = Duration::from_millis(100);
/// One repetition in this many is the keyframe itself, because players seek to keyframes.
const KEYFRAME_PERIOD: u32 = 50;
/// Bounds the size of one write. The rest of a longer time without any media remains a gap.
const MAX_FILL_DURATION: Duration = Duration::from_secs(60);
/// The resolution of the file's timestamps.
const MIN_FRAME_INTERVAL: Duration = Duration::from_millis(1);

/// Inserts repetitions between the frames of one screen stream.
#[derive(Default)]
pub(crate) struct ScreenRepeater {
    /// Present while the last received frame is a keyframe.
    repetition: Option<Repetition>,
    /// The lowest capture time that follows all repetitions.
    min_capture_time: Option<LocalTime>,
}

impl ScreenRepeater {
    /// Appends to `output` the repetitions that precede a frame captured at `end_time`.
    pub(crate) fn repeat_until(&mut self, end_time: LocalTime, output: &mut Vec<OutputFrame>) {
        let Some(repetition) = &mut self.repetition else {
            return;
        };
        if end_time < repetition.keyframe.capture_time + STATIC_SCREEN_TIMEOUT {
            return;
        }
        let fill_end_time = end_time.min(repetition.next_time + MAX_FILL_DURATION);
        while repetition.next_time + FRAME_INTERVAL <= fill_end_time {
            output.extend(repetition.build_next_frame());
            self.min_capture_time = Some(repetition.next_time);
        }
        if fill_end_time < end_time {
            repetition.next_time = end_time;
            self.min_capture_time = Some(end_time);
        }
    }

    /// Leaves the time until `end_time` without repetitions, because the screen is unknown there.
    pub(crate) fn skip_until(&mut self, end_time: LocalTime) {
        if let Some(repetition) = &mut self.repetition {
            repetition.next_time = repetition.next_time.max(end_time);
        }
    }

    /// Appends to `output` the repetitions that precede the received `frame`, and then `frame`.
    pub(crate) fn append_frame(&mut self, mut frame: OutputFrame, output: &mut Vec<OutputFrame>) {
        self.repeat_until(frame.capture_time, output);
        if let Some(repetition) = self.repetition.take()
            && repetition.keyframe_distance > 0
            && frame.reference_distance > 0
        {
            // Skip frames advance `frame_num`. The keyframe restores the state that `frame` expects.
            output.push(OutputFrame {
                capture_time: repetition.next_time - FRAME_INTERVAL / 2,
                ..repetition.keyframe
            });
        }
        if let Some(min_time) = &mut self.min_capture_time
            && frame.capture_time <= *min_time
        {
            frame.capture_time = std::mem::replace(min_time, *min_time + MIN_FRAME_INTERVAL);
        }
        if frame.reference_distance == 0 && frame.codec == PictureCodec::H264 {
            self.repetition = Repetition::new(&frame);
        }
        output.push(frame);
    }
}

/// The sequence of frames that repeat one keyframe.
struct Repetition {
    keyframe: OutputFrame,
    skip_frame_builder: SkipFrameBuilder,
    /// The number of skip frames since the last copy of the keyframe.
    keyframe_distance: u32,
    next_time: LocalTime,
}

impl Repetition {
    fn new(keyframe: &OutputFrame) -> Option<Self> {
        Some(Self {
            // The next received keyframe may follow a copy, and must have another `idr_pic_id`.
            keyframe: OutputFrame {
                data: renumber_keyframe(&keyframe.data, 0)?,
                ..keyframe.clone()
            },
            skip_frame_builder: SkipFrameBuilder::new(&keyframe.data)?,
            keyframe_distance: 0,
            next_time: keyframe.capture_time + FRAME_INTERVAL,
        })
    }

    /// Returns `None` if the SPS has a value that a skip frame cannot represent.
    fn build_next_frame(&mut self) -> Option<OutputFrame> {
        let mut frame = self.keyframe.clone();
        frame.capture_time = self.next_time;
        self.next_time = frame.capture_time + FRAME_INTERVAL;
        self.keyframe_distance = (self.keyframe_distance + 1) % KEYFRAME_PERIOD;
        if self.keyframe_distance > 0 {
            let data = self.skip_frame_builder.build_frame(self.keyframe_distance);
            frame.data = data.ok()?.into();
            frame.index = FrameIndex(frame.index.0.wrapping_add(self.keyframe_distance));
            frame.reference_distance = 1;
        }
        Some(frame)
    }
}
