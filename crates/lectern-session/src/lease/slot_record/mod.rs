//! What a station knows about one slot.

mod table;

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::Header;
use lectern_wire::control::{Announcement, GrantDescription, HolderPhase};
use serde::{Deserialize, Serialize};

use super::GrantRecord;
use super::foreign::ForeignSender;
use super::reservers::Reservers;
use super::uncertainty::Uncertainty;
use crate::timer::Timer;
use crate::timing::*;

/// The number of released grants that no table or reordered packet can restore.
const RELEASED_NONCE_COUNT: usize = 16;

/// The grant, the releases and the uncertainty of one slot. All times are arrival times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotRecord {
    /// The valid grant, until its release. It stays after it has timed out.
    pub grant: Option<GrantRecord>,
    pub uncertainty: Uncertainty,
    pub reservers: Reservers,
    pub foreign_sender: ForeignSender,
    /// The last packet of any unreleased grant.
    pub last_holder_packet_time: Option<LocalTime>,
    /// The last packet of an unreleased grant other than `grant`.
    last_rival_time: Option<LocalTime>,
    /// The nonce of that grant. `None` if `last_rival_time` is a `contested_release_time`.
    last_rival_nonce: Option<u64>,
    /// When the recorded grant was released while both it and a rival were sending. Its last packets may be in flight.
    contested_release_time: Option<LocalTime>,
    /// The nonce and the arrival of the last reservation. That grant announced nothing earlier.
    pub last_reservation: Option<(u64, LocalTime)>,
    /// Released grants, newest first.
    released_nonces: VecDeque<u64>,
    last_release_time: Option<LocalTime>,
    /// The last time at which this station could have missed a win that a table reports as possible.
    relayed_win_time: Option<LocalTime>,
    /// The last table with a silent reserver that this station could have missed.
    relayed_reserver_time: Option<LocalTime>,
    /// The last table whose sender was certain of the slot.
    #[serde(skip)]
    certain_table_time: Option<LocalTime>,
}

impl SlotRecord {
    pub fn get_current_grant(&self, now: &Timer) -> Option<&GrantRecord> {
        self.grant.as_ref().filter(|grant| grant.is_current(now))
    }

    pub fn get_protected_grant(&self, now: &Timer) -> Option<&GrantRecord> {
        self.grant.as_ref().filter(|grant| grant.is_protected(now))
    }

    /// Returns whether the station can exclude a grant or lease that it has no record of.
    pub fn is_certain(&self, now: &Timer) -> bool {
        !now.is_before(self.uncertainty.get_end_time())
    }

    /// Returns whether the slot has no current grant, recorded or not.
    pub fn is_free(&self, now: &Timer) -> bool {
        self.get_current_grant(now).is_none()
            && !now.is_before(self.get_available_time())
            && !self.has_possible_winner(now)
            && !self.foreign_sender.is_present(now)
    }

    /// Returns when every lease on the slot has expired, if it may have had one.
    pub fn get_available_time(&self) -> Option<LocalTime> {
        let takeover_time = self.grant.as_ref().map(GrantRecord::get_takeover_time);
        takeover_time.max(self.uncertainty.get_end_time())
    }

    /// Returns whether the slot may be available by `time`. The next table of a relay that was
    /// certain before a storm fade ends the uncertainty from that fade.
    pub fn may_be_available_by(&self, now: &Timer, time: LocalTime) -> bool {
        let available_time = match now.is_within(MEDIUM_WAIT, self.certain_table_time) {
            true => self.grant.as_ref().map(GrantRecord::get_takeover_time),
            false => self.get_available_time(),
        };
        available_time <= Some(time)
    }

    /// Returns the earliest time at which a claimant may win the slot, if anything delays that.
    pub fn get_win_time(&self, now: LocalTime) -> Option<LocalTime> {
        self.get_available_time()
            .max(self.get_reserver_wait_end_time(now))
            .max(
                self.relayed_reserver_time
                    .map(|time| time + RELAYED_RESERVER_WAIT),
            )
    }

    fn get_reserver_wait_end_time(&self, silence_time: LocalTime) -> Option<LocalTime> {
        self.reservers
            .get_wait_end_time(self.get_silence_deadline(), silence_time)
    }

    /// Returns when the recorded grant has been silent for [`SILENCE_LIMIT`].
    fn get_silence_deadline(&self) -> Option<LocalTime> {
        Some(self.grant.as_ref()?.last_packet_time + SILENCE_LIMIT)
    }

    /// Returns whether other stations may be following another grant than the recorded one.
    pub fn has_rival(&self, now: &Timer) -> bool {
        now.is_within(RIVAL_TIMEOUT, self.last_rival_time)
    }

    /// Returns whether another station reserved so recently that collisions may still hide its win.
    pub fn is_contested(&self, now: &Timer) -> bool {
        now.is_within(CONTEST_DURATION, self.uncertainty.last_reservation_time)
    }

    pub fn is_released(&self, nonce: u64) -> bool {
        self.released_nonces.contains(&nonce)
    }

    /// Only a release removes a recorded grant.
    pub fn was_grant_released(&self) -> bool {
        self.grant.is_none() && self.last_release_time.is_some()
    }

    /// Returns whether this station or a relaying holder has reason to expect an unrecorded grant.
    fn has_possible_winner(&self, now: &Timer) -> bool {
        self.has_heard_possible_winner(now) || now.is_within(LONG_WAIT, self.relayed_win_time)
    }

    /// Returns whether a reservation or an unrecorded grant fell silent recently, without a release.
    /// Random loss may have hidden the only announcement of that grant.
    fn has_heard_possible_winner(&self, now: &Timer) -> bool {
        let reservation_time = self.uncertainty.last_reservation_time;
        let packet_time = reservation_time.max(self.last_holder_packet_time);
        // A released grant may have destroyed every packet of the one that it superseded.
        let rival = self
            .last_rival_nonce
            .filter(|&nonce| !self.is_released(nonce));
        let has_predecessor = self.grant.is_some() || rival.is_some();
        (has_predecessor || packet_time > self.last_release_time)
            && now.is_within(LONG_WAIT, packet_time.max(self.last_release_time))
    }

    /// Returns the arrival of the slot's last reservation, if `grant` sent it.
    fn get_reservation_time(&self, grant: GrantId) -> Option<LocalTime> {
        let (nonce, time) = self.last_reservation?;
        (nonce == grant.nonce).then_some(time)
    }

    /// Accounts for an interval of at least [`SHORT_GAP`] with no packet in any slot.
    /// `delay` is the channel delay, if it is known and random loss is too low to hide a reserver.
    pub fn handle_gap(
        &mut self,
        start: &Timer,
        end_time: LocalTime,
        echo_timeout: Duration,
        delay: Option<Duration>,
    ) {
        if delay.is_some_and(|delay| {
            self.uncertainty
                .is_gap_before_any_win(start, end_time, delay)
        }) {
            self.uncertainty.add_hidden_reservation(end_time);
            self.reservers
                .add_hidden_reservation(start, end_time + echo_timeout);
        } else {
            self.uncertainty.handle_gap(start, end_time, echo_timeout);
        }
        if let Some(grant) = &mut self.grant {
            // Short gaps may recur without end, so only medium ones add up.
            let activity_time = if end_time - start.time >= MEDIUM_GAP {
                grant.silence_start_time
            } else {
                grant.last_packet_time
            };
            if start.is_within(MEDIUM_GAP, activity_time) {
                grant.silence_start_time = end_time.min(start.time + LONG_GAP);
            }
        }
    }

    /// Records any packet of an unreleased grant other than a claim.
    pub fn handle_holder_packet(&mut self, arrival: &Timer, nonce: u64) {
        self.last_holder_packet_time = Some(arrival.time);
        self.reservers = Reservers::default();
        let has_rival = self.has_rival(arrival);
        let Some(grant) = self.grant.as_mut().filter(|grant| grant.has_nonce(nonce)) else {
            self.last_rival_time = Some(arrival.time);
            self.last_rival_nonce = Some(nonce);
            return self
                .uncertainty
                .add_rival(arrival.time, nonce, arrival.time);
        };
        let previous_time = grant.last_direct_time.replace(arrival.time);
        if !arrival.is_within(MEDIUM_GAP, previous_time) {
            let may_have_successor = !arrival.is_within(SILENCE_LIMIT, previous_time);
            let was_held_down = previous_time < grant.hold_down_end_time;
            if may_have_successor || was_held_down || has_rival {
                // A reserver may win as this packet reaches it, and is heard one channel delay later.
                let is_contested = self.last_reservation.is_some_and(|(other, time)| {
                    other != nonce && arrival.is_within(RIVAL_TIMEOUT, time)
                });
                let win_delay = grant.channel_delay * u32::from(is_contested);
                grant.hold_down_end_time = Some(arrival.time + win_delay + HOLD_DOWN);
            }
        }
        grant.last_packet_time = arrival.time;
        grant.is_inherited = false;
        grant.silence_start_time = arrival.time;
    }

    /// Records what the holder of an unreleased grant says about itself. If that grant is the valid
    /// one, returns when the announcement was sent.
    pub fn handle_announcement(
        &mut self,
        arrival: &Timer,
        header: &Header,
        announcement: &Announcement<'_>,
    ) -> Option<LocalTime> {
        let description = &announcement.description;
        let nonce = header.grant.nonce;
        let earliest_missed_time = (self.is_certain(arrival).then(|| arrival.time - MEDIUM_GAP))
            .max(self.get_reservation_time(header.grant));
        let send_time = arrival.time - description.channel_delay;
        let is_new_grant =
            self.adopt_grant(arrival, header.grant, description, send_time, arrival.time);
        self.handle_holder_packet(arrival, nonce);
        let has_rival = self.has_rival(arrival);
        let grant = self.grant.as_mut().filter(|grant| grant.has_nonce(nonce))?;
        let nominal_time = grant
            .delay_filter
            .add_packet(header.send_time, arrival.time);
        let send_time = nominal_time - description.channel_delay;
        let version_lead = grant.compare_version(description);
        let is_reordered =
            version_lead < 0 && arrival.is_within(SHORT_GAP, grant.last_announcement_time);
        if !is_reordered {
            if is_new_grant || version_lead != 0 {
                grant.earliest_version_time =
                    grant.last_announcement_time.max(earliest_missed_time);
            }
            // The added interval allows for one more lost announcement at the end of the request.
            grant.request_start_time = (announcement.request_age)
                .map(|age| arrival.time - age - MAX_ANNOUNCEMENT_INTERVAL);
            grant.set_description(description, send_time);
            grant.last_announcement_time = Some(arrival.time);
        }
        if announcement.phase == HolderPhase::OnAir {
            grant.last_on_air_time = Some(arrival.time);
            if description.verified_age < MEDIUM_LEASE {
                self.uncertainty.clear_causes();
                // The possible winner of a table, even of one that is still in flight, is this holder.
                (self.uncertainty.cause_time, self.relayed_win_time) = (None, None);
                // If a winner went unheard for longer, other stations may be following a rival.
                if !has_rival && description.verified_age < SHORT_GAP {
                    grant.hold_down_end_time = None;
                }
            }
        }
        Some(send_time)
    }

    /// Records `grant`, and returns the record that it supersedes.
    pub fn replace_grant(&mut self, grant: GrantRecord) -> Option<GrantRecord> {
        // A station holds one grant at a time, so its own earlier one cannot return.
        let rival = self.grant.as_ref().filter(|rival| {
            rival.holder.name != grant.holder.name
                || rival.is_protected(&Timer::new(grant.last_packet_time))
        });
        self.last_rival_nonce = rival.map(|rival| rival.holder.grant.nonce);
        self.grant.replace(grant)
    }

    /// Ends the grant with `nonce`. Returns whether the release was new to this station.
    /// `is_own` tells that this station releases the grant now, ahead of its last echoes.
    pub fn handle_release(&mut self, arrival_time: LocalTime, nonce: u64, is_own: bool) -> bool {
        if self.is_released(nonce) {
            return false;
        }
        self.released_nonces.truncate(RELEASED_NONCE_COUNT - 1);
        self.released_nonces.push_front(nonce);
        self.last_release_time = Some(arrival_time);
        self.uncertainty.handle_release(nonce);
        self.reservers.handle_withdrawal(nonce);
        if let Some(grant) = self.grant.take_if(|grant| grant.has_nonce(nonce)) {
            self.last_holder_packet_time = None;
            let arrival = &Timer::new(arrival_time);
            // No station outputs a grant that had fallen silent, so its successor need not wait.
            let was_sending = is_own || arrival.is_within(RIVAL_TIMEOUT, grant.silence_start_time);
            self.contested_release_time =
                (was_sending && self.has_rival(arrival)).then_some(arrival_time);
            // The rival that this grant outranked is the holder again.
            if let Some(rival_time) = self.last_rival_time
                && arrival_time - rival_time < LONG_WAIT
                && let Some(rival) = self
                    .last_rival_nonce
                    .filter(|&rival| !self.is_released(rival))
            {
                self.uncertainty.add_rival(arrival_time, rival, rival_time);
            }
        }
        true
    }

    /// Records a described grant, unless the recorded one is protected and was verified later.
    /// Returns whether the record is new.
    fn adopt_grant(
        &mut self,
        arrival: &Timer,
        grant: GrantId,
        description: &GrantDescription<'_>,
        send_time: LocalTime,
        last_packet_time: LocalTime,
    ) -> bool {
        let verified_time = send_time - description.verified_age;
        if self.grant.as_ref().is_some_and(|recorded| {
            recorded.holder.grant == grant
                || (recorded.is_protected(arrival) && recorded.verified_time >= verified_time)
        }) {
            return false;
        }
        let record = GrantRecord::new(grant, description, send_time, last_packet_time);
        // A predecessor that returned too late to prevent this win is held down at every station.
        let has_just_won = arrival.is_within(SHORT_GAP, self.get_reservation_time(grant));
        self.last_rival_time = match self.replace_grant(record) {
            Some(rival) if has_just_won && arrival.is_before(rival.hold_down_end_time) => None,
            Some(rival) => rival.last_direct_time,
            None => self.contested_release_time,
        };
        true
    }
}
