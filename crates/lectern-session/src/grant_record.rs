//! A station's copy of one grant's announced state, on the local clock.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::{GrantId, Holder, LocalTime};
use lectern_wire::control::{GrantDescription, PresenterState, RelayedGrant};

use crate::timing::{
    DISTANT_PAST, GRANT_TIMEOUT, MEDIUM_GAP, MEDIUM_RUN, NAMING_TIMEOUT, SHORT_GAP, SILENCE_TIMEOUT,
};

/// What a station knows about a grant that was described to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GrantRecord {
    pub holder: Holder,
    pub channel_delay: Duration,
    /// Of two grants in one slot, the one with the later time is valid.
    pub verified_time: LocalTime,
    pub presenter_version: u16,
    pub presenter_state: PresenterState,
    /// No announcement of `presenter_version` was broadcast before this time.
    pub earliest_version_time: LocalTime,
    /// Of two presenters, the one with the later time is valid. `None` unless presenting.
    pub presenter_verified_time: Option<LocalTime>,
    /// When the last packet arrived, here or at a relaying holder.
    pub last_packet_time: LocalTime,
    /// `last_packet_time`, or the end of a reception gap that directly followed it.
    pub silence_start_time: LocalTime,
    /// When the holder's own last announcement arrived.
    pub last_announcement_time: LocalTime,
    /// When the last table that relayed the grant arrived.
    pub last_relay_time: LocalTime,
    /// Whether a long reception gap followed the last news of the grant. It is then not relayed.
    pub is_stale: bool,
    /// The total length of the reception gaps since `last_packet_time`, or an upper bound of it.
    pub gap_duration: Duration,
}

impl GrantRecord {
    /// Creates a record from a `description` that was sent at `send_time`.
    pub fn new(grant: GrantId, description: &GrantDescription<'_>, send_time: LocalTime) -> Self {
        let mut record = Self {
            holder: Holder {
                grant,
                name: Arc::from(description.name),
            },
            channel_delay: Duration::ZERO,
            verified_time: DISTANT_PAST,
            presenter_version: 0,
            presenter_state: PresenterState::Idle,
            earliest_version_time: DISTANT_PAST,
            presenter_verified_time: None,
            last_packet_time: DISTANT_PAST,
            silence_start_time: DISTANT_PAST,
            last_announcement_time: DISTANT_PAST,
            last_relay_time: DISTANT_PAST,
            is_stale: false,
            gap_duration: Duration::ZERO,
        };
        record.set_description(description, send_time);
        record
    }

    pub fn set_description(&mut self, description: &GrantDescription<'_>, send_time: LocalTime) {
        self.channel_delay = description.channel_delay;
        self.verified_time = send_time - description.verified_age;
        self.presenter_version = description.presenter_version;
        self.presenter_state = description.presenter_state;
        self.presenter_verified_time = match description.presenter_state {
            PresenterState::Presenting { verified_age, .. } => Some(send_time - verified_age),
            PresenterState::Idle | PresenterState::Requesting { .. } => None,
        };
    }

    /// Records that another station received a packet of the grant at `packet_time`.
    pub fn merge_packet_time(&mut self, now: LocalTime, packet_time: LocalTime) {
        self.last_packet_time = self.last_packet_time.max(packet_time);
        self.silence_start_time = self.silence_start_time.max(packet_time);
        self.gap_duration = self.gap_duration.min(now - self.last_packet_time);
    }

    pub fn has_nonce(&self, nonce: u64) -> bool {
        self.holder.grant.nonce == nonce
    }

    /// Returns whether a station still follows and relays the grant.
    pub fn is_live(&self, now: LocalTime) -> bool {
        now - self.last_packet_time < GRANT_TIMEOUT
    }

    /// Returns whether the grant still outranks one that was verified earlier and is transmitting.
    pub fn has_precedence(&self, now: LocalTime) -> bool {
        now - self.last_packet_time < SILENCE_TIMEOUT
    }

    /// Returns whether the station received for [`SILENCE_TIMEOUT`] in all without hearing the holder.
    pub fn has_observed_silence(&self, now: LocalTime) -> bool {
        now - self.last_packet_time >= self.gap_duration + SILENCE_TIMEOUT
    }

    /// Returns the time after which the holder may have been silent for too long to be named.
    pub fn get_naming_deadline(&self) -> LocalTime {
        self.last_packet_time - self.channel_delay + NAMING_TIMEOUT
    }

    /// Returns whether the holder must still be named because reception gaps may have hidden its
    /// last packets. The current gap began at `last_arrival_time`.
    pub fn may_have_hidden_packets(&self, now: LocalTime, last_arrival_time: LocalTime) -> bool {
        now < self.get_naming_deadline() && !self.has_observed_silence(last_arrival_time)
    }

    /// Returns when the slot and the presenter role may be taken from the holder.
    pub fn get_takeover_time(&self) -> LocalTime {
        self.silence_start_time + SILENCE_TIMEOUT
    }

    /// Returns `presenter_state`, without a request that fell silent too early to have won.
    pub fn get_effective_presenter_state(&self, now: LocalTime) -> PresenterState {
        let is_abandoned = now - self.silence_start_time >= MEDIUM_GAP
            && self.silence_start_time - self.earliest_version_time < MEDIUM_RUN - SHORT_GAP;
        match self.presenter_state {
            PresenterState::Requesting { .. } if is_abandoned => PresenterState::Idle,
            state => state,
        }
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
            },
        }
    }
}
