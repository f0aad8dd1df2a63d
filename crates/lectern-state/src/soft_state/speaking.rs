//! The own sources, and the countdown that this station runs as a speaker.

use lectern_types::{
    CommandError, CountdownId, LocalTime, MediaKind, MediaSet, Slot, SpeakerAction,
};
use lectern_wire::state::SpeakerReport;

use super::SoftState;
use crate::speaker::SpeakerContext;

impl SoftState {
    /// Replaces the own source list. It is `None` unless the user has requested the floor.
    pub fn set_sources(&mut self, now: LocalTime, sources: Option<MediaSet>) {
        self.has_used_channel |= sources.is_some();
        self.announcer
            .update_summary(|summary| summary.sources = sources.unwrap_or_default());
        self.update_derived_state(now);
    }

    /// Announces whether the own request or grant serves only files. Its holder is then no speaker.
    pub fn set_file_only(&mut self, now: LocalTime, is_file_only: bool) {
        self.is_file_only = is_file_only;
        self.has_used_channel |= is_file_only;
        self.update_derived_state(now);
    }

    /// Notes that an own source delivered a frame, so that this speaker is not idle.
    pub fn record_frame(&mut self, now: LocalTime) {
        let was_idle = self.speaker.is_idle();
        self.speaker.record_frame(now);
        if was_idle {
            self.update_derived_state(now);
        }
    }

    /// Announces whether the input of the own source of `kind` has stopped delivering frames.
    pub fn set_source_stalled(&mut self, now: LocalTime, kind: MediaKind, is_stalled: bool) {
        self.announcer.update_summary(|summary| {
            let others = summary
                .stalled_sources
                .iter()
                .filter(|&other| other != kind);
            summary.stalled_sources = others.chain(is_stalled.then_some(kind)).collect();
        });
        self.update_derived_state(now);
    }

    /// Starts the own countdown, or keeps it running, because a console shows it.
    pub fn confirm_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        self.handle_timeout(now);
        self.speaker.confirm_countdown(now, id)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Declines the own countdown.
    pub fn decline_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        self.speaker.decline_countdown(now, id)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Returns the action of a countdown that ran out, once.
    pub fn poll_expired_action(&mut self) -> Option<SpeakerAction> {
        self.speaker.poll_expired_action()
    }

    pub(super) fn update_speaker(&mut self, now: LocalTime) {
        let grant = self
            .floor
            .floor_status
            .grant()
            .filter(|_| !self.is_file_only);
        let summary = self.announcer.announcement().summary;
        let directives = self.directives;
        let context = SpeakerContext {
            grant,
            has_audio: summary.sources.contains(MediaKind::Audio),
            has_live_screen: summary.sources.contains(MediaKind::Screen)
                && !summary.stalled_sources.contains(MediaKind::Screen),
            are_all_slots_held: Slot::ALL
                .iter()
                .all(|&slot| self.get_slot_grant(slot).is_some()),
            request: grant.and_then(|grant| {
                directives.requests[grant.slot.index()]
                    .filter(|request| request.nonce == grant.nonce)
            }),
        };
        self.speaker.update_countdown(now, context);
        let is_accepted = grant.is_some() && self.is_called();
        let is_former_presenter = grant.is_some() && !self.is_presenter();
        let report = SpeakerReport {
            is_idle: self.speaker.is_idle(),
            is_file_only: self.is_file_only,
            is_role_released: is_former_presenter && grant == self.released_role_grant,
            has_ended_seminar: is_former_presenter && grant == self.own_end.map(|(grant, _)| grant),
            accepted_call_id: directives.called_id.filter(|_| is_accepted),
            countdown: self.speaker.get_reported_countdown(),
        };
        self.announcer
            .update_summary(|summary| summary.report = report);
    }
}
