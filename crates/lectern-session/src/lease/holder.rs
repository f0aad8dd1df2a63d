//! A held slot: the lease that echoes renew, and the announcement schedule.

use std::time::Duration;

use lectern_types::limits::MAX_NAME_BYTES;
use lectern_types::{GrantId, LocalTime};
use lectern_wire::control::HolderPhase;
use serde::{Deserialize, Serialize};

use super::{Channel, Echo, EchoRun, GrantRecord};
use crate::random::Random;
use crate::timer::Timer;
use crate::timing::*;

/// Other stations' control packets without an echo among them that no rate of random loss explains.
/// One holder sends as many in about 2 s at the longest interval, which `agreement` leaves time for.
const UPLINK_CUT_PACKET_COUNT: u32 = 60;
/// The size of an announcement with an empty name, with its IP and UDP headers.
const BASE_ANNOUNCEMENT_BYTES: u32 = 84;
/// The size of an announcement that is sent once per [`ANNOUNCEMENT_INTERVAL`].
const NOMINAL_ANNOUNCEMENT_BYTES: u32 = 92;

const _: () = assert!(
    ANNOUNCEMENT_INTERVAL.as_micros() * (BASE_ANNOUNCEMENT_BYTES as u128 + MAX_NAME_BYTES as u128)
        / NOMINAL_ANNOUNCEMENT_BYTES as u128
        + MAX_DITHER.as_micros()
        <= MAX_ANNOUNCEMENT_INTERVAL.as_micros()
);

/// The state of a station from winning a slot until releasing or losing it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderState {
    pub grant: GrantId,
    /// The last renewal of the lease, at which the grant had no successor.
    pub verified_time: LocalTime,
    pub next_send_time: LocalTime,
    /// Whether the holder has video or a file to resume. Otherwise it waits for a lease after a silence.
    pub needs_full_rate: bool,
    win_time: LocalTime,
    /// Whether another holder transmitted in the slot at about the time of the win.
    has_predecessor: bool,
    /// The current run of all echoes, which continues the reservation's.
    short_run: EchoRun,
    /// The current run without reservations, which don't make other stations wait for a lease.
    holder_run: EchoRun,
    /// No other station has a lease on the slot before this time.
    lease_end_time: LocalTime,
    /// From when echoes permit all media even without a lease. A rival's announcement clears it, and
    /// a renewal resets it to `win_time`.
    full_rate_start_time: Option<LocalTime>,
    /// When the short or medium lease of another holder that was heard in the slot has expired.
    rival_lease_end_time: Option<LocalTime>,
    /// The nonce of that holder, unless there were several. Its release ends its lease.
    rival_nonce: Option<u64>,
    last_echo_time: LocalTime,
    /// Other stations' claim and control packets since the last echo.
    other_packet_count: u32,
    last_send_time: LocalTime,
    last_table_time: Option<LocalTime>,
}

impl HolderState {
    /// Starts to hold the slot that the reservations of `run` won with `echo`.
    pub fn new(grant: GrantId, run: EchoRun, echo: Echo, needs_full_rate: bool) -> Self {
        let win_time = echo.nominal_time;
        Self {
            grant,
            verified_time: win_time,
            next_send_time: win_time,
            needs_full_rate,
            win_time,
            has_predecessor: false,
            short_run: run,
            holder_run: EchoRun::default(),
            lease_end_time: win_time + SHORT_LEASE,
            full_rate_start_time: Some(win_time),
            rival_lease_end_time: None,
            rival_nonce: None,
            last_echo_time: win_time,
            other_packet_count: 0,
            last_send_time: win_time,
            last_table_time: None,
        }
    }

    pub fn has_lease(&self, now: &Timer) -> bool {
        now.is_before(self.lease_end_time)
    }

    /// Returns whether the holder has a lease that it renewed recently.
    pub fn has_fresh_lease(&self, now: &Timer) -> bool {
        self.has_lease(now) && now.is_within(MEDIUM_LEASE, self.verified_time)
    }

    /// Returns whether the holder may send all media. Otherwise it sends the reduced-rate stream.
    pub fn is_on_air(&self, now: &Timer) -> bool {
        self.has_fresh_lease(now)
            || (self
                .full_rate_start_time
                .filter(|&time| self.needs_full_rate || time == self.win_time)
                .is_some_and(|time| !now.is_before(time))
                && now.is_within(LONG_LEASE, self.last_echo_time))
    }

    pub fn get_phase(&self, now: &Timer, channel: &Channel) -> HolderPhase {
        if self.is_on_air(now) {
            HolderPhase::OnAir
        } else if channel.is_receiving(now, LONG_GAP) {
            HolderPhase::Confirming
        } else {
            HolderPhase::NoEcho
        }
    }

    /// Handles the echo of a reservation that was sent before the slot was won.
    pub fn handle_reservation_echo(&mut self, echo: Echo, channel: &Channel) {
        self.record_echo(echo);
        self.short_run.add_echo(echo);
        self.holder_run = EchoRun::default();
        self.renew_lease(echo, channel);
    }

    /// Handles the echo of an announcement in `phase`, or of a media or state packet.
    pub fn handle_echo(&mut self, echo: Echo, phase: Option<HolderPhase>, channel: &Channel) {
        self.record_echo(echo);
        // A rival learns of a run from its announcements, and those of `NoEcho` are too sparse for that.
        let is_in_run = match phase {
            Some(phase) => phase != HolderPhase::NoEcho,
            None => self.short_run.is_continued_by(echo),
        };
        if is_in_run {
            self.short_run.add_echo(echo);
            self.holder_run.add_echo(echo);
            self.renew_lease(echo, channel);
        }
    }

    /// Counts another station's claim or control packet, in any slot.
    pub fn count_other_packet(&mut self) {
        self.other_packet_count = self.other_packet_count.saturating_add(1);
    }

    /// Handles another station's reservation in this slot.
    pub fn handle_rival_reservation(&mut self, arrival: &Timer) {
        if !self.has_fresh_lease(arrival) {
            self.restart_runs();
        }
    }

    /// Handles another holder's packet in this slot. `phase` is that of an announcement.
    pub fn handle_rival_packet(&mut self, arrival: &Timer, nonce: u64, phase: Option<HolderPhase>) {
        // The rival's grant may be established by now, while this one cannot be.
        self.has_predecessor |= arrival.is_within(PREDECESSOR_WINDOW, self.win_time);
        let may_have_lease = match phase {
            Some(HolderPhase::OnAir) => true,
            Some(HolderPhase::Confirming) => !self.has_fresh_lease(arrival),
            Some(HolderPhase::NoEcho) | None => false,
        };
        if may_have_lease {
            let is_only_rival =
                self.rival_nonce == Some(nonce) || !arrival.is_before(self.rival_lease_end_time);
            self.rival_nonce = is_only_rival.then_some(nonce);
            self.rival_lease_end_time = Some(arrival.time + MEDIUM_WAIT);
            self.full_rate_start_time = None;
            self.restart_runs();
        }
    }

    /// Returns whether the downlink works, yet has carried no echo for [`LONG_WAIT`].
    pub fn is_unheard(&self, now: &Timer) -> bool {
        self.other_packet_count >= UPLINK_CUT_PACKET_COUNT
            && !now.is_within(LONG_WAIT, self.last_echo_time)
    }

    /// Returns whether no echo has arrived since [`SILENCE_LIMIT`] before `time`.
    pub fn was_silent_at(&self, time: LocalTime) -> bool {
        time >= self.get_silence_deadline()
    }

    /// Returns when the last echo is [`SILENCE_LIMIT`] old.
    pub fn get_silence_deadline(&self) -> LocalTime {
        self.last_echo_time + SILENCE_LIMIT
    }

    /// Returns whether the slot has a valid other holder, or this station knows that its own
    /// silence allowed one. A presenter outlasts a cut uplink, because its slot is kept.
    pub fn has_lost_grant(&self, now: &Timer, channel: &Channel, is_presenting: bool) -> bool {
        // A successor's release may follow in the socket after a pause, or postdate a table after a gap.
        let is_record_current = channel.is_receiving(now, SHORT_GAP)
            && !now.is_within(MEDIUM_GAP, channel.last_gap_end_time);
        let has_successor = self.find_successor(now, channel).is_some_and(|rival| {
            is_record_current || now.is_within(SHORT_GAP, rival.last_direct_time)
        });
        // Only reception counts: during a gap, the uplink may have returned.
        let is_uplink_cut = !is_presenting
            && self.is_unheard(now)
            && channel.last_arrival_time >= Some(self.last_echo_time + GRANT_TIMEOUT)
            && channel.last_arrival_time >= channel.last_gap_end_time.map(|time| time + LONG_WAIT);
        // After a pause this grant may be established too.
        let has_predecessor =
            self.has_predecessor && now.is_within(MIN_ESTABLISHMENT_DELAY, self.win_time);
        has_predecessor || has_successor || is_uplink_cut || self.was_paused(now)
    }

    /// Returns whether a successor may have started and fallen silent, in packets that overflowed the socket.
    pub fn was_paused(&self, now: &Timer) -> bool {
        !now.is_within(LONG_LEASE, self.last_send_time)
    }

    /// Records an announcement in `phase`. Returns whether it must carry the table.
    pub fn schedule_announcement(
        &mut self,
        now: &Timer,
        phase: HolderPhase,
        name: &str,
        max_rate_bps: u32,
        random: &mut Random,
    ) -> bool {
        let size = BASE_ANNOUNCEMENT_BYTES + name.len() as u32;
        let scale_interval = |size| ANNOUNCEMENT_INTERVAL * size / NOMINAL_ANNOUNCEMENT_BYTES;
        // The timers allow for no longer interval than that of the longest name.
        let max_interval = scale_interval(BASE_ANNOUNCEMENT_BYTES + MAX_NAME_BYTES as u32);
        let paced_interval = Duration::from_secs(8) * size / max_rate_bps.max(1);
        let interval = match phase {
            HolderPhase::NoEcho => NO_ECHO_ANNOUNCEMENT_INTERVAL,
            _ => paced_interval.clamp(scale_interval(size), max_interval),
        };
        self.last_send_time = now.time;
        self.next_send_time = now.time + interval + random.draw_dither();
        let is_table_due =
            phase != HolderPhase::NoEcho && !now.is_within(TABLE_INTERVAL, self.last_table_time);
        if is_table_due {
            self.last_table_time = Some(now.time);
        }
        is_table_due
    }

    /// Returns the protected grant that outranks this one in its slot.
    fn find_successor<'a>(&self, now: &Timer, channel: &'a Channel) -> Option<&'a GrantRecord> {
        let rival = channel.get_slot(self.grant.slot).get_protected_grant(now)?;
        // In a tie both yield, so that the slot never keeps two holders.
        let is_later = rival.verified_time + DELIVERY_SKEW > self.verified_time;
        (rival.holder.grant != self.grant && (is_later || self.is_unheard(now))).then_some(rival)
    }

    fn record_echo(&mut self, echo: Echo) {
        if echo.nominal_time - self.last_echo_time >= LONG_LEASE {
            self.full_rate_start_time = None;
        }
        self.full_rate_start_time
            .get_or_insert(echo.nominal_time + RECOVERY_WAIT);
        self.last_echo_time = self.last_echo_time.max(echo.nominal_time);
        self.other_packet_count = 0;
    }

    fn restart_runs(&mut self) {
        self.short_run = EchoRun::default();
        self.holder_run = EchoRun::default();
    }

    fn renew_lease(&mut self, echo: Echo, channel: &Channel) {
        let arrival = &Timer::new(echo.nominal_time);
        let record = channel.get_slot(self.grant.slot);
        // A gap that ended within the lease cannot have hidden a successor.
        let has_no_successor = (channel.last_gap_end_time <= Some(self.lease_end_time)
            || record.is_certain(arrival))
            && self.find_successor(arrival, channel).is_none();
        let is_released = |nonce| record.is_released(nonce);
        let has_rival_lease = arrival.is_before(self.rival_lease_end_time)
            && !self.rival_nonce.is_some_and(is_released);
        let may_rival_have_lease =
            !self.has_lease(arrival) && (has_rival_lease || record.is_contested(arrival));
        if !self.short_run.has_lasted(SHORT_RUN) || !has_no_successor || may_rival_have_lease {
            return;
        }
        let lease = [(LONG_RUN, LONG_LEASE), (MEDIUM_RUN, MEDIUM_LEASE)]
            .into_iter()
            .find_map(|(run, lease)| self.holder_run.has_lasted(run).then_some(lease));
        let end_time = arrival.time + lease.unwrap_or(SHORT_LEASE);
        self.lease_end_time = self.lease_end_time.max(end_time);
        self.verified_time = self.verified_time.max(arrival.time);
        self.full_rate_start_time = Some(self.win_time);
    }
}
