//! Passes received pictures to the transcoders, and their results to the consumers of H.264.

use lectern_types::{LocalTime, MediaKind, Slot};

use super::Driver;
use crate::{MediaUpdate, ProblemKind};

impl Driver {
    pub(super) fn update_transcoders(&mut self, now: LocalTime) {
        for slot in Slot::ALL {
            for kind in [MediaKind::Video, MediaKind::Screen] {
                self.update_transcoder(now, slot, kind);
            }
        }
    }

    /// Must follow each received picture, so that no transcoded frame is output after a newer one.
    pub(super) fn update_transcoder(&mut self, now: LocalTime, slot: Slot, kind: MediaKind) {
        let was_transcoding = self.transcoders.is_transcoding(slot, kind);
        let chain = self.views.get_received_chain(slot, kind);
        for output in self.transcoders.update_stream(now, slot, kind, chain) {
            match output {
                Ok(frame) => {
                    if let Some(rtp_output) = &mut self.rtp_output {
                        rtp_output.queue_transcoded_frame(now, &frame);
                    }
                    self.views
                        .publish_update(MediaUpdate::TranscodedFrame(frame));
                }
                Err(reason) => {
                    let message = format!("converting AV1 pictures to H.264: {reason}");
                    self.diagnosis
                        .report_incident(now, ProblemKind::Transcoding, message);
                }
            }
        }
        if was_transcoding && !self.transcoders.is_transcoding(slot, kind) {
            self.views
                .publish_update(MediaUpdate::TranscodingEnd(slot, kind));
        }
    }
}
