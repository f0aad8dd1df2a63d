//! A held slot: the lease that echoes renew, and the announcement schedule.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::control::HolderPhase;

use crate::channel::Channel;
use crate::echo::EchoRun;
use crate::random::Random;
use crate::timing::*;

/// The announcement interval for an empty name.
const BASE_INTERVAL: Duration = Duration::from_millis(18);
/// The extra interval for each byte of the name, which keeps the bit rate constant.
const INTERVAL_PER_NAME_BYTE: Duration = Duration::from_micros(220);
/// The announcement interval of an isolated holder, whose slot may have a successor.
const ISOLATED_INTERVAL: Duration = Duration::from_millis(100);
/// Random extra interval, so that two holders' announcements don't collide repeatedly.
const INTERVAL_JITTER: Duration = Duration::from_millis(4);
/// The first announcement this long after the previous table carries the next one.
const TABLE_INTERVAL: Duration = Duration::from_millis(190);
/// The time without any packet, while transmitting, after which a holder is isolated.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A silent successor is named for [`SILENCE_TIMEOUT`], which must end within 3 s of this holder's first media.
const SILENT_CHANNEL_TIMEOUT: Duration = Duration::from_millis(2300);
/// Other stations' control packets without an echo among them that no rate of random loss explains.
const UPLINK_CUT_PACKET_COUNT: u32 = 100;
/// About 1 s of echoes. A rival that stays on air for that long has heard them and will not yield.
const MAX_CONFLICT_ECHO_COUNT: u32 = 40;

/// The state of a station from winning a slot until releasing or losing it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tenure {
    pub grant: GrantId,
    /// When this station last verified that it has no successor.
    pub verified_time: LocalTime,
    pub next_send_time: LocalTime,
    win_time: LocalTime,
    /// Whether an earlier holder may have had a lease directly after the win.
    has_predecessor: bool,
    /// The current run of all echoes, which continues the reservation's.
    short_run: EchoRun,
    /// The current run without reservations, which don't make other stations wait for a lease.
    holder_run: EchoRun,
    lease_end_time: LocalTime,
    /// No successor can have started before this time.
    exclusive_end_time: LocalTime,
    /// When any lease of another holder that was heard in the slot has expired.
    rival_lease_end_time: LocalTime,
    last_rival_on_air_time: LocalTime,
    /// Echoes since the last lease that arrived while another holder of the slot was on air.
    conflict_echo_count: u32,
    last_echo_time: LocalTime,
    /// Other stations' claim and control packets since the last echo.
    other_packet_count: u32,
    last_send_time: LocalTime,
    last_table_time: LocalTime,
    /// When transmission resumed after the last pause of this process.
    resume_time: LocalTime,
}

impl Tenure {
    /// Starts the tenure that a reservation won with the echo at `arrival_time`.
    pub fn new(grant: GrantId, arrival_time: LocalTime) -> Self {
        Self {
            grant,
            verified_time: arrival_time,
            next_send_time: arrival_time,
            win_time: arrival_time,
            has_predecessor: false,
            short_run: EchoRun::new_completed(arrival_time, SHORT_RUN),
            holder_run: EchoRun::EMPTY,
            lease_end_time: arrival_time + SHORT_LEASE,
            exclusive_end_time: arrival_time + SHORT_LEASE,
            rival_lease_end_time: DISTANT_PAST,
            last_rival_on_air_time: DISTANT_PAST,
            conflict_echo_count: 0,
            last_echo_time: arrival_time,
            other_packet_count: 0,
            last_send_time: arrival_time,
            last_table_time: DISTANT_PAST,
            resume_time: arrival_time,
        }
    }

    pub fn has_lease(&self, now: LocalTime) -> bool {
        now < self.lease_end_time
    }

    pub fn get_phase(&self, now: LocalTime, channel: &Channel) -> HolderPhase {
        let is_isolated = now - self.last_echo_time >= SILENCE_TIMEOUT
            && now - channel.last_arrival_time.max(self.resume_time) >= ISOLATION_TIMEOUT;
        match (self.has_lease(now), is_isolated) {
            (true, _) => HolderPhase::OnAir,
            (false, false) => HolderPhase::Confirming,
            (false, true) => HolderPhase::Isolated,
        }
    }

    /// Handles the echo of a reservation that was sent before the slot was won.
    pub fn handle_reservation_echo(&mut self, arrival_time: LocalTime, channel: &Channel) {
        self.last_echo_time = arrival_time;
        self.other_packet_count = 0;
        self.short_run.add_echo(arrival_time);
        self.holder_run = EchoRun::EMPTY;
        self.renew_lease(arrival_time, channel);
    }

    /// Handles the echo of a packet that was sent in `phase`.
    pub fn handle_echo(&mut self, arrival_time: LocalTime, phase: HolderPhase, channel: &Channel) {
        self.last_echo_time = arrival_time;
        self.other_packet_count = 0;
        if self.has_lease(arrival_time) {
            self.conflict_echo_count = 0;
        } else if arrival_time - self.last_rival_on_air_time < SHORT_GAP {
            self.conflict_echo_count += 1;
        }
        if phase != HolderPhase::Isolated {
            self.short_run.add_echo(arrival_time);
            self.holder_run.add_echo(arrival_time);
            self.renew_lease(arrival_time, channel);
        }
    }

    /// Counts another station's claim or control packet, in any slot.
    pub fn count_other_packet(&mut self) {
        self.other_packet_count = self.other_packet_count.saturating_add(1);
    }

    /// Handles another station's reservation in this slot.
    pub fn handle_rival_reservation(&mut self, arrival_time: LocalTime) {
        if !self.has_lease(arrival_time) {
            self.reset_runs();
        }
    }

    /// Handles a packet that another holder of this slot sent in `phase`.
    pub fn handle_rival_holder(&mut self, arrival_time: LocalTime, phase: HolderPhase) {
        if phase == HolderPhase::OnAir {
            self.last_rival_on_air_time = arrival_time;
        }
        let may_have_lease = match phase {
            HolderPhase::OnAir => true,
            HolderPhase::Confirming => !self.has_lease(arrival_time),
            HolderPhase::Isolated => false,
        };
        if may_have_lease {
            // The predecessor's grant may be established before it hears this one, which is not yet.
            self.has_predecessor |= arrival_time - self.win_time < MEDIUM_RUN;
            self.rival_lease_end_time = arrival_time + LEASE_TIMEOUT;
            self.reset_runs();
        }
    }

    /// Returns whether neither an echo nor a table shows that the other stations still name the grant.
    pub fn may_have_expired(&self, now: LocalTime, channel: &Channel) -> bool {
        let record = channel.get_unexpired_grant(now, self.grant.slot);
        now - self.last_echo_time >= GRANT_TIMEOUT
            && record.is_none_or(|record| record.holder.grant != self.grant)
    }

    /// Returns whether the downlink works, yet has carried no echo for [`SILENCE_TIMEOUT`].
    pub fn is_unheard(&self, now: LocalTime) -> bool {
        now - self.last_echo_time >= SILENCE_TIMEOUT
            && self.other_packet_count >= UPLINK_CUT_PACKET_COUNT
    }

    /// Returns whether the slot has another holder, or this station knows that its silence allowed one.
    pub fn is_lost(&self, now: LocalTime, channel: &Channel) -> bool {
        let has_successor = channel
            .get_slot(self.grant.slot)
            .get_live_grant(now)
            .is_some_and(|record| {
                record.holder.grant != self.grant
                    && (record.verified_time > self.verified_time || self.is_unheard(now))
            });
        let reception_without_echo =
            channel.last_arrival_time - self.last_echo_time.max(channel.last_gap_end_time);
        let is_uplink_cut = now - self.last_echo_time >= GRANT_TIMEOUT
            && reception_without_echo >= SILENCE_TIMEOUT
            && self.is_unheard(now);
        // A successor may have started and fallen silent, and its packets may have overflowed the socket.
        let was_paused = now - self.last_send_time >= EXCLUSIVE_PERIOD;
        self.has_predecessor
            || (!self.has_lease(now)
                && (has_successor
                    || self.conflict_echo_count >= MAX_CONFLICT_ECHO_COUNT
                    || is_uplink_cut
                    || was_paused))
    }

    /// Records an announcement at `now`. Returns whether it must carry the slot table.
    pub fn schedule_announcement(
        &mut self,
        now: LocalTime,
        name: &str,
        channel: &Channel,
        random: &mut Random,
    ) -> bool {
        if now - self.last_send_time >= MEDIUM_GAP {
            self.resume_time = now;
        }
        self.last_send_time = now;
        let interval = match self.get_phase(now, channel) {
            HolderPhase::Isolated => ISOLATED_INTERVAL,
            _ => BASE_INTERVAL + INTERVAL_PER_NAME_BYTE * name.len() as u32,
        };
        self.next_send_time = now + interval + random.draw_duration(INTERVAL_JITTER);
        let is_table_due = now - self.last_table_time >= TABLE_INTERVAL;
        if is_table_due {
            self.last_table_time = now;
        }
        is_table_due
    }

    fn reset_runs(&mut self) {
        self.short_run = EchoRun::EMPTY;
        self.holder_run = EchoRun::EMPTY;
    }

    /// Returns the time from the end of a gap until a lease may be renewed without verification.
    fn get_unverified_timeout(&self, channel: &Channel) -> Duration {
        let may_have_successor = channel.last_gap_end_time - self.verified_time >= SILENCE_TIMEOUT;
        let is_channel_silent = channel
            .list_other_slots(self.grant.slot)
            .all(|record| record.last_on_air_time < channel.last_gap_end_time);
        if may_have_successor && is_channel_silent {
            SILENT_CHANNEL_TIMEOUT
        } else {
            LEASE_TIMEOUT
        }
    }

    fn renew_lease(&mut self, arrival_time: LocalTime, channel: &Channel) {
        let is_verified = channel.last_gap_end_time <= self.exclusive_end_time
            || channel.get_slot(self.grant.slot).is_certain(arrival_time);
        let is_rival_lease_excluded = arrival_time >= self.rival_lease_end_time
            && (is_verified
                || arrival_time - channel.last_gap_end_time
                    >= self.get_unverified_timeout(channel));
        if !self.short_run.has_lasted(SHORT_RUN)
            || !(self.has_lease(arrival_time) || is_rival_lease_excluded)
        {
            return;
        }
        let lease = if self.holder_run.has_lasted(MEDIUM_RUN) {
            FULL_LEASE
        } else {
            SHORT_LEASE
        };
        self.lease_end_time = self.lease_end_time.max(arrival_time + lease);
        if is_verified {
            let exclusive_period = if self.holder_run.has_lasted(LONG_RUN) {
                EXCLUSIVE_PERIOD
            } else {
                lease
            };
            self.verified_time = arrival_time;
            self.exclusive_end_time = self.exclusive_end_time.max(arrival_time + exclusive_period);
        }
    }
}
