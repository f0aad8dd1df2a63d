//! The presenter's pointer and focus areas.

use std::hash::{DefaultHasher, Hasher};

use lectern_types::{CommandError, FocusArea, LocalTime, Pointer, SceneId};
use lectern_wire::state::Item;

use super::SoftState;
use crate::validation::{check_focus_areas, check_point};

impl SoftState {
    /// Moves or hides the pointer.
    pub fn set_pointer(&mut self, pointer: Option<Pointer>) -> Result<(), CommandError> {
        pointer.map_or(Ok(()), |pointer| check_point(pointer.position))?;
        self.check_presenter()?;
        self.announcer
            .update_summary(|summary| summary.pointer = pointer);
        self.update_pointer_view();
        Ok(())
    }

    /// Replaces the focus areas.
    pub fn set_focus(
        &mut self,
        now: LocalTime,
        areas: Vec<FocusArea>,
        scene: SceneId,
    ) -> Result<(), CommandError> {
        check_focus_areas(&areas)?;
        self.check_presenter()?;
        self.announce_focus(now, build_focus_items(areas, scene));
        self.update_derived_state(now);
        Ok(())
    }

    pub(super) fn clear_pointer_and_focus(&mut self, now: LocalTime) {
        self.announcer
            .update_summary(|summary| summary.pointer = None);
        self.announce_focus(now, build_focus_items(Vec::new(), SceneId::default()));
    }

    pub(super) fn announce_focus(&mut self, now: LocalTime, items: [Item; 2]) {
        self.focus_hash = Some(hash_focus_items(&items));
        self.announcer.set_items(now, items);
    }
}

/// Returns a hash that is equal in all processes of one build.
pub(super) fn hash_focus_items(items: &[Item; 2]) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.iter().for_each(|item| hasher.write(&item.to_bytes()));
    hasher.finish()
}

fn build_focus_items(areas: Vec<FocusArea>, scene: SceneId) -> [Item; 2] {
    let rectangles = areas.iter().map(|area| area.rectangle).collect();
    [
        Item::Rectangles(scene, rectangles),
        Item::Labels(areas.into_iter().map(|area| area.label).collect()),
    ]
}
