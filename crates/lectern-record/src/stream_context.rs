//! What a second writer needs in order to continue from the messages that the first has not stored.

use std::sync::Arc;

use lectern_types::{FloorView, GrantId, LocalTime, MediaKind, OutputFrame, SlotState, StateView};

use crate::queue::Payload;
use crate::seminar_end::SeminarEndDetector;
use crate::wall_clock::WallClock;

/// It exceeds the reference chains of four screens and four cameras.
const MAX_FRAME_COUNT: usize = 8192;

/// The newest views and the holders' reference chains. The station outputs each only once.
#[derive(Clone, Default)]
pub(crate) struct StreamContext {
    pub views: Option<Arc<(FloorView, StateView)>>,
    /// The pictures, with their speakers' names.
    pub frames: Vec<(Arc<str>, OutputFrame)>,
    /// The first writer's dates, which a step of the system clock has not changed.
    pub wall_clock: WallClock,
    /// Who had stayed on air after the end of a seminar, as of `views`.
    pub end_detector: SeminarEndDetector,
    /// The turns that the first writer has found an earlier process to have recorded after an end.
    pub later_grants: Vec<GrantId>,
}

impl StreamContext {
    pub(crate) fn handle_payload(&mut self, output_time: LocalTime, payload: &Payload) {
        match payload {
            Payload::Views(views) => {
                self.frames.retain(|(_, frame)| {
                    let slot_state = &views.0.slots[frame.grant.slot.index()];
                    matches!(slot_state, SlotState::Held(holder) if holder.grant == frame.grant)
                });
                (self.end_detector).replay_views(output_time, views, &self.later_grants);
                self.views = Some(views.clone());
            }
            Payload::Frame {
                speaker_name,
                frame,
            } if frame.kind != MediaKind::Audio => {
                if frame.reference_distance == 0 {
                    (self.frames)
                        .retain(|(_, old)| (old.grant, old.kind) != (frame.grant, frame.kind));
                }
                if self.frames.len() < MAX_FRAME_COUNT {
                    self.frames.push((speaker_name.clone(), frame.clone()));
                }
            }
            _ => {}
        }
    }
}
