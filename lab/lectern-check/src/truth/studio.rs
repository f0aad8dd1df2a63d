//! Times the frames of a station with an outside encoder by the runner's clock.

use std::collections::BTreeMap;

use lectern_trace::Micros;
use lectern_types::MediaKind;

use super::Frame;
use crate::time_set::FOREVER;

/// The handover time and the PSNR of the picture that a frame shows, by the number of earlier
/// frames that its process accepted.
pub type FrameSources = BTreeMap<u32, (Micros, Option<f32>)>;

/// What the runner handed to the outside encoder of one medium.
#[derive(Clone, Debug, Default)]
pub struct StudioStream {
    /// The time of each camera picture or screen change, in order.
    pub handover_times: Vec<Micros>,
    pub frame_sources: FrameSources,
    /// The number of frames that have been retimed.
    pub frame_count: u32,
}

impl StudioStream {
    /// Replaces what the station logged about its next accepted frame by what the runner measured.
    /// A frame that shows no known picture counts as a repetition of the previous one.
    pub fn retime_frame(&mut self, kind: MediaKind, frame: &mut Frame) {
        let index = self.frame_count;
        self.frame_count += 1;
        let source = self.frame_sources.range(..=index).next_back();
        let first_time = self.handover_times.first().map_or(0, |time| time - 1);
        let handover_time = source.map_or(first_time, |(_, source)| source.0);
        frame.psnr_db = self.frame_sources.get(&index).and_then(|source| source.1);
        frame.capture_time = match kind {
            // A screen shows its picture until the next change.
            MediaKind::Screen => {
                let next_index = self
                    .handover_times
                    .partition_point(|&time| time <= handover_time);
                let end_time = self
                    .handover_times
                    .get(next_index)
                    .map_or(FOREVER, |time| time - 1);
                frame.capture_time.clamp(handover_time, end_time)
            }
            _ => handover_time,
        };
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::FrameIndex;

    use super::*;

    #[test]
    fn a_frame_is_no_newer_than_its_picture_whatever_its_station_logged() {
        for (kind, expected) in [
            (MediaKind::Video, [99, 100, 100, 200]),
            (MediaKind::Screen, [99, 199, 199, 500]),
        ] {
            let mut stream = StudioStream {
                handover_times: vec![100, 200],
                frame_sources: [(1, (100, Some(40.0))), (3, (200, None))].into(),
                frame_count: 0,
            };
            let frames = [(); 4].map(|()| {
                let mut frame = Frame {
                    capture_time: 500,
                    input_time: 500,
                    index: FrameIndex(0),
                    rtp_timestamp: 0,
                    hash: 0,
                    byte_count: 0,
                    reference_distance: 0,
                    psnr_db: Some(99.0),
                    chroma_psnr_db: None,
                    is_av1: false,
                };
                stream.retime_frame(kind, &mut frame);
                frame
            });
            assert_eq!(frames.map(|frame| frame.capture_time), expected);
            assert_eq!(
                frames.map(|frame| frame.psnr_db),
                [None, Some(40.0), None, None]
            );
        }
    }
}
