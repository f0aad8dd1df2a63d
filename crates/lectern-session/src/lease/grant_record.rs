//! A station's copy of one grant's announced state, on the local clock.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{GrantId, Holder, LocalTime, SeminarId};
use lectern_wire::control::{GrantDescription, PresenterState, RelayedGrant};
use serde::{Deserialize, Serialize};

use super::DelayFilter;
use crate::timer::Timer;
use crate::timing::{GRANT_TIMEOUT, LONG_WAIT};

/// What a station knows about a grant that was described to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GrantRecord {
    pub holder: Holder,
    pub seminar_id: Option<SeminarId>,
    pub channel_delay: Duration,
    /// Of two grants in one slot, the one with the later time is valid.
    pub verified_time: LocalTime,
    pub presenter_version: u16,
    pub presenter_state: PresenterState,
    /// Of two presenters, the one with the later time is valid. `None` unless presenting.
    pub presenter_verified_time: Option<LocalTime>,
    /// No announcement of `presenter_version` was broadcast before this time.
    pub earliest_version_time: Option<LocalTime>,
    /// The same, by the request age of the last announcement.
    pub request_start_time: Option<LocalTime>,
    /// When the last packet arrived, here or at a relaying holder.
    pub last_packet_time: LocalTime,
    /// `last_packet_time`, or the end of a reception gap that directly followed it.
    pub silence_start_time: LocalTime,
    /// When the last packet arrived here.
    pub last_direct_time: Option<LocalTime>,
    pub last_announcement_time: Option<LocalTime>,
    /// When the last announcement of the phase "on air" arrived.
    pub last_on_air_time: Option<LocalTime>,
    /// The grant's media is not output until this time, because other stations may follow a rival.
    pub hold_down_end_time: Option<LocalTime>,
    pub delay_filter: DelayFilter,
    /// Whether only an earlier process of this station has heard of the grant.
    pub is_inherited: bool,
}

impl GrantRecord {
    /// Creates a record from a `description` that was sent at `send_time`.
    pub fn new(
        grant: GrantId,
        description: &GrantDescription<'_>,
        send_time: LocalTime,
        last_packet_time: LocalTime,
    ) -> Self {
        let mut record = Self {
            holder: Holder {
                grant,
                name: Arc::from(description.name),
            },
            seminar_id: None,
            channel_delay: Duration::ZERO,
            verified_time: send_time,
            presenter_version: 0,
            presenter_state: PresenterState::Idle,
            presenter_verified_time: None,
            earliest_version_time: None,
            request_start_time: None,
            last_packet_time,
            silence_start_time: last_packet_time,
            last_direct_time: None,
            last_announcement_time: None,
            last_on_air_time: None,
            hold_down_end_time: None,
            delay_filter: DelayFilter::default(),
            is_inherited: false,
        };
        record.set_description(description, send_time);
        record
    }

    pub fn set_description(&mut self, description: &GrantDescription<'_>, send_time: LocalTime) {
        self.seminar_id = description.seminar_id;
        self.channel_delay = description.channel_delay;
        self.verified_time = send_time - description.verified_age;
        self.presenter_version = description.presenter_version;
        self.presenter_state = description.presenter_state;
        self.presenter_verified_time = match description.presenter_state {
            PresenterState::Presenting { verified_age, .. } => Some(send_time - verified_age),
            PresenterState::Idle | PresenterState::Requesting { .. } => None,
        };
    }

    /// Returns how many changes the presenter version of `description` is ahead of the record's.
    pub fn compare_version(&self, description: &GrantDescription<'_>) -> i16 {
        let version = description.presenter_version;
        version.wrapping_sub(self.presenter_version) as i16
    }

    pub fn has_nonce(&self, nonce: u64) -> bool {
        self.holder.grant.nonce == nonce
    }

    /// Returns whether a station still names, follows and relays the grant.
    pub fn is_current(&self, now: &Timer) -> bool {
        now.is_within(GRANT_TIMEOUT, self.last_packet_time)
    }

    /// Returns whether the grant still outranks one that was verified earlier and is transmitting.
    pub fn is_protected(&self, now: &Timer) -> bool {
        now.is_within(LONG_WAIT, self.last_packet_time)
    }

    /// Returns when the slot and the presenter role may be taken from the holder.
    pub fn get_takeover_time(&self) -> LocalTime {
        self.silence_start_time + LONG_WAIT
    }

    pub fn to_relayed_grant(&self, now: LocalTime) -> RelayedGrant<'_> {
        let presenting_state =
            self.presenter_verified_time
                .map(|time| PresenterState::Presenting {
                    verified_age: now - time,
                    offered_slot: None,
                });
        RelayedGrant {
            nonce: self.holder.grant.nonce,
            last_packet_age: now - self.last_packet_time,
            verified_silence: now - self.silence_start_time,
            description: GrantDescription {
                verified_age: now - self.verified_time,
                channel_delay: self.channel_delay,
                presenter_version: self.presenter_version,
                presenter_state: presenting_state.unwrap_or(self.presenter_state),
                name: &self.holder.name,
                seminar_id: self.seminar_id,
            },
        }
    }
}
