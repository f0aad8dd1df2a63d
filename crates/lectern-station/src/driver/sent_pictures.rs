//! Takes the picture of a replaced source off the air if its successor supplies none.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, MediaKind, MediaSet};

use super::Driver;
use crate::input::ProducerId;

/// How long a picture outlasts its source, so that a change of source has no gap. The interval of
/// the health check and the channel's delay add to it, within the 2 s of a screen's freshness.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(600);

/// The origin of the newest picture of one medium that went on air.
#[derive(Clone, Copy)]
pub(crate) struct SentPicture {
    grant: Option<GrantId>,
    producer: ProducerId,
    /// When `producer` was found to be replaced.
    replacement_time: Option<LocalTime>,
}

impl Driver {
    /// Must precede each frame or page of the current producer, because it announces a withheld `kind`.
    pub(super) fn record_sent_picture(&mut self, kind: MediaKind) {
        if kind == MediaKind::Audio || !self.inputs.lifecycle.is_running(kind) {
            return;
        }
        self.inputs.sent_pictures[kind as usize] = Some(SentPicture {
            grant: self.get_capture_grant(),
            producer: self.inputs.get_producer(kind),
            replacement_time: None,
        });
        if self.inputs.lifecycle.withheld_media.contains(kind) {
            self.reconcile_inputs();
        }
    }

    /// Returns whether the picture of `kind` that is on air comes from the current producer.
    pub fn is_sent_picture_current(&self, kind: MediaKind) -> bool {
        self.inputs.sent_pictures[kind as usize]
            .is_some_and(|picture| self.inputs.is_current(picture.producer))
    }

    /// Forgets the pictures that left the air with their grant, or with their source's announcement.
    pub(super) fn forget_stopped_pictures(&mut self, grant: Option<GrantId>) {
        let requested_media = self.inputs.lifecycle.get_requested_media();
        let available_media = self.inputs.get_available_media();
        for (kind, picture) in MediaKind::ALL
            .into_iter()
            .zip(&mut self.inputs.sent_pictures)
        {
            let is_offered = available_media.contains(kind)
                && requested_media.is_some_and(|media| media.contains(kind));
            picture.take_if(|picture| picture.grant != grant || !is_offered);
        }
    }

    /// Returns the media whose picture on air has outlasted its producer by [`REPLACEMENT_TIMEOUT`].
    pub(super) fn find_outdated_media(&mut self) -> MediaSet {
        let now = self.clock.read_time();
        let is_outdated = |&kind: &MediaKind| {
            // A deck replaces the picture with a placeholder.
            let is_deck = self.inputs.find_deck(kind).is_some()
                && !self.inputs.by_kind[kind as usize].is_captured;
            let is_current = self.is_sent_picture_current(kind);
            let is_withheld = self.inputs.lifecycle.withheld_media.contains(kind);
            let picture = self.inputs.sent_pictures[kind as usize].as_mut();
            picture.filter(|_| !is_current).is_some_and(|picture| {
                let replacement_time = *picture.replacement_time.get_or_insert(now);
                is_withheld || !is_deck && now - replacement_time >= REPLACEMENT_TIMEOUT
            })
        };
        MediaKind::ALL.into_iter().filter(is_outdated).collect()
    }
}
