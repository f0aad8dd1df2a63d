//! The slot that requesters leave to a presenter that has fallen silent without a release.
//!
//! This only delays claims, so no lease depends on it. A station that may have missed the end of the
//! role forgets the slot, and learns it again from the holders' tables.

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::control::{SilentPresenter, TableEntry};
use serde::{Deserialize, Serialize};

use crate::timer::Timer;
use crate::timing::{DELIVERY_SKEW, KEPT_SLOT_RELAY_SILENCE, KEPT_SLOT_TIMEOUT};

/// The last presenter, until its role is known to have ended. All times are arrival times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeptSlot {
    /// Its grant, and the last announcement in which it presented, here or at a relaying holder.
    presenter: Option<(GrantId, LocalTime)>,
    /// When a role was last seen to end. A table that is still in flight does not restore it.
    end_time: Option<LocalTime>,
}

impl KeptSlot {
    /// Returns the slot of the last presenter, whether or not that is silent.
    pub fn get_slot(&self, now: &Timer) -> Option<Slot> {
        let (grant, time) = self.presenter?;
        now.is_within(KEPT_SLOT_TIMEOUT, time).then_some(grant.slot)
    }

    /// Records an announcement of the valid presenter.
    pub fn handle_presenter(&mut self, arrival_time: LocalTime, grant: GrantId) {
        self.presenter = Some((grant, arrival_time));
    }

    /// Records that the valid holder of `slot` does not present.
    pub fn handle_other_holder(&mut self, arrival_time: LocalTime, slot: Slot) {
        self.end_role_if(arrival_time, |grant| grant.slot == slot);
    }

    pub fn handle_release(&mut self, arrival_time: LocalTime, released_grant: GrantId) {
        self.end_role_if(arrival_time, |grant| grant == released_grant);
    }

    /// Accounts for a gap that may have hidden a release, or a whole term of another presenter.
    pub fn handle_long_gap(&mut self) {
        self.presenter = None;
    }

    /// Merges another holder's `entry`, which was sent at `send_time`.
    pub fn merge_table_entry(&mut self, send_time: LocalTime, entry: &TableEntry<'_>) {
        let (slot, known_time) = (entry.slot, self.presenter.map(|(_, time)| time));
        if let Some(SilentPresenter { nonce, age }) = entry.silent_presenter {
            // The skew makes each relay older, so that a relay loop never extends the time.
            let time = send_time - age - DELIVERY_SKEW;
            if Some(time) > known_time.max(self.end_time) {
                self.presenter = Some((GrantId { slot, nonce }, time));
            }
        } else if entry.is_certain && entry.grant.is_none() && Some(send_time) > known_time {
            // That holder has seen the role end, in packets that this station lost.
            self.end_role_if(send_time, |grant| grant.slot == slot);
        }
    }

    /// Returns what a table says about `slot`. That matters only once the slot can be claimed.
    pub fn to_silent_presenter(&self, now: &Timer, slot: Slot) -> Option<SilentPresenter> {
        let (grant, time) = self
            .presenter
            .filter(|_| self.get_slot(now) == Some(slot))?;
        (!now.is_within(KEPT_SLOT_RELAY_SILENCE, time)).then(|| SilentPresenter {
            nonce: grant.nonce,
            age: now.time - time,
        })
    }

    fn end_role_if(&mut self, time: LocalTime, has_ended: impl FnOnce(GrantId) -> bool) {
        if (self.presenter.take_if(|(grant, _)| has_ended(*grant))).is_some() {
            self.end_time = Some(time);
        }
    }
}
