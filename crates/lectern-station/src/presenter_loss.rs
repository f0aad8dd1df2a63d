//! Remembers a presenter whose grant ended in silence, and not by a release.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{FloorView, Holder, LocalTime, SlotState};

/// A holder whose grant ends after this much silence was lost. A release follows packets closely.
pub(crate) const LOST_SILENCE_MS: u32 = 3000;
/// A seminar ends after this long without a presenter.
pub(crate) const RETURN_TIMEOUT: Duration = Duration::from_secs(15 * 60);

#[derive(Default)]
pub(crate) struct PresenterLoss {
    /// The presenter that was silent when it last had the role, and that time.
    silent_presenter: Option<(Holder, LocalTime)>,
}

impl PresenterLoss {
    /// Follows `floor`, whose silences must be current, at least once a second.
    pub fn record_floor(&mut self, now: LocalTime, floor: &FloorView) {
        if let Some(presenter) = &floor.presenter {
            let is_silent = floor.silence_ms[presenter.grant.slot.index()] >= LOST_SILENCE_MS
                && floor.floor_status.grant() != Some(presenter.grant);
            self.silent_presenter = is_silent.then(|| (presenter.clone(), now));
            return;
        }
        self.silent_presenter.take_if(|(presenter, time)| {
            let has_returned =
                floor
                    .slots
                    .iter()
                    .zip(floor.silence_ms)
                    .any(|(slot, silence_ms)| {
                        matches!(slot, SlotState::Held(holder) if holder.name == presenter.name)
                            && silence_ms < LOST_SILENCE_MS
                    });
            has_returned || now - *time > RETURN_TIMEOUT
        });
    }

    /// Returns the name of the lost presenter, unless `floor` has a presenter.
    pub fn get_name(&self, floor: &FloorView) -> Option<Arc<str>> {
        let (presenter, _) = self.silent_presenter.as_ref()?;
        floor.presenter.is_none().then(|| presenter.name.clone())
    }
}
