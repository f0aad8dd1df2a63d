//! Continues a grant in a later process, as if both links had been cut in between.
//!
//! `docs/protocol-resumption.md` specifies the rules and explains why they are safe.

use lectern_types::{GrantId, LocalTime, Slot};
use serde::{Deserialize, Serialize};

use super::{Floor, SlotRole};
use crate::lease::{Channel, DelayFilter, HolderState};
use crate::presenter::Presenter;
use crate::timer::Timer;

/// Everything that a holder knows about the channel, its lease and its role.
///
/// It has no random state, so a later process never draws a nonce again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FloorCheckpoint {
    channel: Channel,
    delay_filter: DelayFilter,
    holder: HolderState,
    presenter: Presenter,
}

impl FloorCheckpoint {
    /// Returns the grant to resume.
    pub fn get_grant(&self) -> GrantId {
        self.holder.grant
    }

    /// Returns the time from which the grant cannot be resumed, 5 s after its last echo.
    pub fn get_deadline(&self) -> LocalTime {
        self.holder.get_silence_deadline()
    }
}

/// The holder of an earlier process. It receives every packet and sends none.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct SuspendedHolder {
    floor: Floor,
    deadline: LocalTime,
}

impl Floor {
    /// Returns the state from which a later process may resume the held grant, if it may.
    ///
    /// The caller must replace or delete the stored checkpoint before it sends each packet.
    pub fn build_checkpoint(&self, now: LocalTime) -> Option<FloorCheckpoint> {
        let holder = self.get_resumable_holder(now)?.clone();
        Some(FloorCheckpoint {
            channel: self.channel.clone(),
            delay_filter: self.delay_filter.clone(),
            holder,
            presenter: self.presenter.clone(),
        })
    }

    /// Prepares a new station for [`Self::resume_grant`]. Its clock must continue that of the
    /// process that built `checkpoint`, and that process must have ended.
    pub fn restore_checkpoint(&mut self, mut checkpoint: FloorCheckpoint) {
        // The wait for the user's request starts again with the resumption.
        checkpoint.presenter.request_deadline = None;
        let (own_grant, deadline) = (checkpoint.get_grant(), checkpoint.get_deadline());
        for slot in Slot::ALL {
            if let Some(record) = &mut checkpoint.channel.get_slot_mut(slot).grant {
                record.is_inherited = slot != own_grant.slot;
            }
        }
        let floor = Self {
            last_claim_grant: Some(own_grant),
            channel: checkpoint.channel,
            delay_filter: checkpoint.delay_filter,
            slot_role: SlotRole::Holding(checkpoint.holder),
            presenter: checkpoint.presenter,
            ..self.clone()
        };
        self.suspended_holder = Some(Box::new(SuspendedHolder { floor, deadline }));
    }

    /// Gives up the restored checkpoint. Its grant ends by silence.
    pub fn discard_checkpoint(&mut self) {
        self.suspended_holder = None;
    }

    /// Returns whether the restored grant waits for the user's request. Nothing is sent under it meanwhile.
    pub fn has_suspended_grant(&self, now: LocalTime) -> bool {
        (self.suspended_holder.as_ref()).is_some_and(|suspended| now < suspended.deadline)
    }

    /// Returns whether a later process may resume the grant that is held or suspended.
    pub fn has_resumable_grant(&self, now: LocalTime) -> bool {
        self.has_suspended_grant(now) || self.get_resumable_holder(now).is_some()
    }

    /// Takes over the restored grant if that is still possible, because the user has asked for the floor.
    pub fn resume_grant(&mut self, now: LocalTime) {
        self.update_suspended_holder(now, |floor| floor.handle_timeout(now));
        let Some(suspended) = self.suspended_holder.take() else {
            return;
        };
        let mut floor = suspended.floor;
        floor.presenter.resume_role(now, &self.presenter);
        self.channel = floor.channel;
        self.delay_filter = floor.delay_filter;
        self.last_claim_grant = floor.last_claim_grant;
        self.slot_role = floor.slot_role;
        self.presenter = floor.presenter;
        self.set_needs_full_rate(self.needs_full_rate);
        self.handle_timeout(now);
    }

    /// Applies `update` to the suspended holder, and discards that if it can no longer resume.
    pub(super) fn update_suspended_holder(
        &mut self,
        now: LocalTime,
        update: impl FnOnce(&mut Self),
    ) {
        self.suspended_holder.take_if(|suspended| {
            let floor = &mut suspended.floor;
            floor.channel.policy = self.channel.policy;
            floor.channel.is_lossy = self.channel.is_lossy;
            update(floor);
            now >= suspended.deadline || floor.get_resumable_holder(now).is_none()
        });
    }

    fn get_resumable_holder(&self, now: LocalTime) -> Option<&HolderState> {
        self.get_holder().filter(|holder| {
            let slot = holder.grant.slot;
            !holder.was_silent_at(now)
                && !self.presenter.has_offer()
                && !self.channel.get_slot(slot).has_rival(&Timer::new(now))
                && self.get_valid_grant(slot) == Some(holder.grant)
        })
    }
}
