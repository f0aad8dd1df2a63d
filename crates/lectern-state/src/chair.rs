//! The presenter's call and its requests to speakers, which end with its role.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Countdown, CountdownCause, CountdownId, CountdownStatus, GrantId, Slot, SpeakerAction,
    SpeakerState,
};
use lectern_wire::state::{Directives, SpeakerReport, SpeakerRequest};

/// Each slot's grant and what its holder reports.
pub(crate) type Reports = [Option<(GrantId, SpeakerReport)>; SLOT_COUNT];

/// The newest request to each slot's holder, with the status that the holder reported.
pub(crate) type Countdowns = [Option<(GrantId, Countdown)>; SLOT_COUNT];

/// What this station decides as the presenter.
#[derive(Debug, Default)]
pub(crate) struct Chair {
    pub directives: Directives,
    next_id: u32,
    pub countdowns: Countdowns,
}

impl Chair {
    pub(crate) fn new(seed: u32) -> Self {
        Self {
            next_id: seed,
            ..Default::default()
        }
    }

    pub(crate) fn handle_role_loss(&mut self) {
        self.countdowns = Default::default();
        self.directives = Directives::default();
    }

    /// Replaces the request to the holder of `grant`. Repeating an open request changes nothing.
    pub(crate) fn ask_speaker(&mut self, grant: GrantId, action: Option<SpeakerAction>) {
        let index = grant.slot.index();
        if self.directives.requests[index].map(|request| request.action) == action
            && action.is_some()
        {
            return;
        }
        self.next_id = self.next_id.wrapping_add(1);
        self.countdowns[index] = action.map(|action| {
            let countdown = Countdown {
                id: CountdownId(self.next_id),
                action,
                cause: CountdownCause::Presenter,
                status: CountdownStatus::Pending,
            };
            (grant, countdown)
        });
    }

    /// Takes the status of each request from `reports`, and announces those that are still open.
    pub(crate) fn update_requests(&mut self, reports: &Reports) {
        for (index, report) in reports.iter().enumerate() {
            let entry = &mut self.countdowns[index];
            // A slot has no report until a presenter that resumes has heard its holder.
            entry.take_if(|(grant, _)| report.is_some_and(|(holder, _)| holder != *grant));
            if let Some((_, countdown)) = entry
                && let Some(reported) = report.and_then(|(_, report)| report.countdown)
                && reported.id == countdown.id
            {
                countdown.status = reported.status;
            }
            self.directives.requests[index] = entry
                .filter(|(_, countdown)| report.is_some() && !countdown.status.is_final())
                .map(|(grant, countdown)| SpeakerRequest {
                    nonce: grant.nonce,
                    id: countdown.id,
                    action: countdown.action,
                });
        }
    }

    /// An open request precedes the holder's own countdown, which precedes an earlier outcome.
    pub(crate) fn build_speaker_states(
        &self,
        reports: &Reports,
    ) -> [Option<SpeakerState>; SLOT_COUNT] {
        Slot::ALL.map(|slot| {
            let (grant, report) = reports[slot.index()]?;
            let requested = self.countdowns[slot.index()].map(|(_, countdown)| countdown);
            let open = requested.filter(|countdown| !countdown.status.is_final());
            Some(SpeakerState {
                grant,
                is_idle: report.is_idle,
                is_file_only: report.is_file_only,
                countdown: open.or(report.countdown).or(requested),
            })
        })
    }
}
