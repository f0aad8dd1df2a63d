//! One station's arbitration state machine: commands, timers and outputs.

mod receive;
mod resumption;

use std::sync::Arc;
use std::time::Duration;

use lectern_types::limits::{MAX_NAME_BYTES, SLOT_COUNT};
use lectern_types::{
    CommandError, FloorPolicy, FloorStatus, FloorView, GrantId, LocalTime, PresenterStatus,
    SeminarId, Slot, SlotState,
};
use lectern_wire::control::{Announcement, Control, GrantDescription};
use lectern_wire::{Header, PacketKind};

pub use self::resumption::FloorCheckpoint;
use self::resumption::SuspendedHolder;
use crate::contention::Request;
use crate::lease::{Channel, DelayFilter, HolderState, Releases};
use crate::presenter::Presenter;
use crate::random::Random;
use crate::timer::Timer;
use crate::{ControlPacket, FollowedGrant, SendPermit, view};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum SlotRole {
    Idle,
    Requesting(Request),
    Holding(HolderState),
}

/// Slot and presenter arbitration for one station.
///
/// After every command, packet or timeout, drain [`Self::poll_transmit`] and read
/// [`Self::poll_timeout`] again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Floor {
    name: Arc<str>,
    seminar_id: Option<SeminarId>,
    max_announcement_rate_bps: u32,
    needs_full_rate: bool,
    random: Random,
    channel: Channel,
    delay_filter: DelayFilter,
    /// The identity of the last claim sent. Its echo measures the delay even after a withdrawal.
    last_claim_grant: Option<GrantId>,
    slot_role: SlotRole,
    presenter: Presenter,
    releases: Releases,
    suspended_holder: Option<Box<SuspendedHolder>>,
    view: FloorView,
    has_view_changed: bool,
    last_update_time: LocalTime,
    next_update_time: Option<LocalTime>,
}

impl Floor {
    /// Creates a station that knows nothing. `seed` must differ between processes: it generates
    /// the grant nonces.
    ///
    /// # Panics
    ///
    /// If `name` is longer than [`MAX_NAME_BYTES`].
    pub fn new(name: Arc<str>, now: LocalTime, seed: [u8; 32]) -> Self {
        assert!(
            name.len() <= MAX_NAME_BYTES,
            "name is longer than {MAX_NAME_BYTES} bytes"
        );
        Self {
            name,
            seminar_id: None,
            max_announcement_rate_bps: u32::MAX,
            needs_full_rate: true,
            random: Random::new(seed),
            channel: Channel::default(),
            delay_filter: DelayFilter::default(),
            last_claim_grant: None,
            slot_role: SlotRole::Idle,
            presenter: Presenter::default(),
            releases: Releases::default(),
            suspended_holder: None,
            view: FloorView::default(),
            has_view_changed: true,
            last_update_time: now,
            next_update_time: None,
        }
    }

    /// Limits the rate of announcements without their tables, for a small slot.
    pub fn set_max_announcement_rate(&mut self, rate_bps: u32) {
        self.max_announcement_rate_bps = rate_bps;
    }

    /// Returns the seminar that the description of each slot's recorded grant names.
    pub fn list_seminar_ids(&self) -> [Option<SeminarId>; SLOT_COUNT] {
        Slot::ALL.map(|slot| self.channel.get_slot(slot).grant.as_ref()?.seminar_id)
    }

    /// Sets the seminar that this station's grant descriptions name.
    pub fn set_seminar_id(&mut self, id: Option<SeminarId>) {
        self.seminar_id = id;
    }

    /// Tells whether the station sends video or a file, which the reduced-rate stream lacks.
    pub fn set_needs_full_rate(&mut self, needs_full_rate: bool) {
        self.needs_full_rate = needs_full_rate;
        if let SlotRole::Holding(holder) = &mut self.slot_role {
            holder.needs_full_rate = needs_full_rate;
        }
    }

    /// Asks for a slot, unless the station already holds or requests one.
    pub fn request_floor(&mut self, now: LocalTime) {
        self.discard_checkpoint();
        if self.slot_role == SlotRole::Idle {
            self.start_request(now);
        }
        self.handle_timeout(now);
    }

    /// Releases the slot and the presenter role, or cancels the requests for them.
    pub fn release_floor(&mut self, now: LocalTime) {
        self.discard_checkpoint();
        self.give_up_slot(now, true);
        self.release_presenter(now);
    }

    /// Asks for the presenter role. The request waits for a slot and for the role to be free.
    pub fn request_presenter(&mut self, now: LocalTime) {
        self.presenter.request_role(now);
        self.handle_timeout(now);
    }

    /// Releases the presenter role, or cancels the request for it.
    pub fn release_presenter(&mut self, now: LocalTime) {
        self.presenter.release_role();
        self.update_suspended_holder(now, |floor| floor.release_presenter(now));
        self.handle_timeout(now);
    }

    /// Offers the presenter role to the holder of `slot`. This station keeps the role unless that
    /// holder answers within 2 s.
    pub fn hand_over_presenter(&mut self, now: LocalTime, slot: Slot) -> Result<(), CommandError> {
        if self.presenter.get_status() != PresenterStatus::Presenting {
            return Err(CommandError::NotPresenter);
        }
        let is_own_slot = self
            .get_holder()
            .is_some_and(|holder| holder.grant.slot == slot);
        let target = self
            .channel
            .get_slot(slot)
            .get_current_grant(&Timer::new(now));
        let target = target
            .filter(|_| !is_own_slot)
            .ok_or(CommandError::NoSuchHolder(slot))?;
        self.presenter.offer_role(now, target.holder.grant);
        self.handle_timeout(now);
        Ok(())
    }

    /// Returns this station's newest offer of the presenter role.
    pub fn get_hand_over(&self) -> Option<lectern_types::HandOver> {
        self.presenter.hand_over
    }

    /// Tells whether random loss takes more than half of the packets. A requester then ranks last.
    pub fn set_downlink_lossy(&mut self, is_lossy: bool) {
        self.channel.is_lossy = is_lossy;
    }

    /// Applies the presenter's decisions to this station's next claims.
    pub fn set_policy(&mut self, now: LocalTime, policy: FloorPolicy) {
        if std::mem::replace(&mut self.channel.policy, policy) != policy {
            self.handle_timeout(now);
        }
    }

    /// Applies every timeout that has elapsed, and updates the view. An early call is harmless.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        let timer = &Timer::new(now);
        let is_presenting = self.presenter.get_status() == PresenterStatus::Presenting;
        if let Some(holder) = self.get_holder()
            && holder.has_lost_grant(timer, &self.channel, is_presenting)
        {
            // A paused presenter's grant has expired by itself, and a release would end the keeping of its slot.
            let is_silent = is_presenting && holder.was_paused(timer);
            self.give_up_slot(now, !is_silent);
            self.start_request(now);
        }
        let floor_status = match &mut self.slot_role {
            SlotRole::Idle => FloorStatus::Idle,
            SlotRole::Requesting(request) => {
                request.is_role_requested = self.presenter.is_role_requested();
                if let Some(grant) = request.withdraw_from_kept_slot(timer, &self.channel) {
                    self.channel.handle_release(now, grant, true);
                    self.releases.add_grant(now, grant);
                }
                request.update_phase(timer, &self.channel, &mut self.random);
                FloorStatus::Waiting(request.get_wait_reason(timer, &self.channel))
            }
            SlotRole::Holding(holder) => {
                self.presenter.update_role(timer, holder, &self.channel);
                match holder.is_on_air(timer) {
                    true => FloorStatus::OnAir(holder.grant),
                    false => FloorStatus::NoEcho(holder.grant),
                }
            }
        };
        let presenter_status = self.presenter.get_status();
        let view = view::build_view(
            timer,
            &self.channel,
            &self.view,
            floor_status,
            presenter_status,
        );
        self.has_view_changed |= !view.is_equivalent(&self.view);
        self.view = view;
        self.last_update_time = now;
        self.next_update_time = timer.get_next_deadline();
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_transmit`] next.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let times = [self.get_next_send_time(), self.next_update_time];
        times.into_iter().flatten().min()
    }

    /// Returns a packet that is due. It contains ages, so send it without delay.
    pub fn poll_transmit(&mut self, now: LocalTime) -> Option<ControlPacket> {
        if now < self.get_next_send_time()? {
            return None;
        }
        self.handle_timeout(now);
        let timer = &Timer::new(now);
        let packet = if let SlotRole::Requesting(request) = &mut self.slot_role {
            let claim = request.poll_transmit(timer, &self.channel, &mut self.random);
            self.last_claim_grant = request.get_grant().or(self.last_claim_grant);
            // An attempt may have started, and with it a deadline.
            self.handle_timeout(now);
            claim
        } else {
            self.poll_announcement(timer)
        };
        let is_holding = self.get_holder().is_some();
        packet.or_else(|| {
            self.releases
                .poll_transmit(timer, &self.channel, is_holding, &mut self.random)
        })
    }

    /// Returns the view on the first call, and afterwards whenever it has changed.
    pub fn poll_view(&mut self) -> Option<FloorView> {
        std::mem::take(&mut self.has_view_changed).then(|| self.view.clone())
    }

    /// Draws all later nonces and backoffs from `seed`.
    pub fn reseed_generator(&mut self, seed: [u8; 32]) {
        self.random = Random::new(seed);
    }

    /// Returns a grant whose release has arrived. Its later packets are replays.
    pub fn poll_released_grant(&mut self) -> Option<GrantId> {
        self.channel.pending_releases.pop()
    }

    /// Returns whether `grant` is among the newest released grants of its slot.
    pub fn is_grant_released(&self, grant: GrantId) -> bool {
        self.channel.get_slot(grant.slot).is_released(grant.nonce)
    }

    /// Returns the slot that is kept for a silent presenter, once the view no longer shows it as held.
    pub fn get_kept_slot(&self, now: LocalTime) -> Option<Slot> {
        let slot = self.channel.get_kept_slot(&Timer::new(now))?;
        let is_own = self
            .get_holder()
            .is_some_and(|holder| holder.grant.slot == slot);
        (!is_own && !matches!(self.view.slots[slot.index()], SlotState::Held(_))).then_some(slot)
    }

    /// Returns whether the last recorded grant of `slot` ended by its release.
    pub fn was_slot_released(&self, slot: Slot) -> bool {
        self.channel.get_slot(slot).was_grant_released()
    }

    /// Returns what this station may send at `now`, apart from [`Self::poll_transmit`]'s packets.
    pub fn get_send_permit(&self, now: LocalTime) -> Option<SendPermit> {
        let (now, holder) = (&Timer::new(now), self.get_holder()?);
        let is_on_air = holder.is_on_air(now);
        Some(SendPermit {
            grant: holder.grant,
            is_rate_reduced: !is_on_air,
            allows_video: is_on_air || !self.channel.get_slot(holder.grant.slot).is_contested(now),
        })
    }

    /// Returns whether this station has a lease. No two stations have one on a slot at once.
    pub fn has_lease(&self, now: LocalTime) -> bool {
        let holder = self.get_holder();
        holder.is_some_and(|holder| holder.has_lease(&Timer::new(now)))
    }

    /// Returns whether a packet that is sent in `slot` at `now` precedes every packet of its next holder.
    pub fn is_slot_idle(&self, now: LocalTime, slot: Slot) -> bool {
        self.channel.is_idle(&Timer::new(now), slot)
    }

    /// Returns whether a sender with another network key holds `slot`, which is then not claimed.
    pub fn has_foreign_sender(&self, now: LocalTime, slot: Slot) -> bool {
        self.channel
            .get_slot(slot)
            .foreign_sender
            .is_present(&Timer::new(now))
    }

    /// Returns the time after which a packet without an echo counts as lost.
    pub fn get_echo_timeout(&self) -> Duration {
        self.channel.get_echo_timeout()
    }

    /// Returns `arrival_time` without the jitter of a recorded holder's packet.
    pub fn get_nominal_time(&self, header: &Header, arrival_time: LocalTime) -> LocalTime {
        let record = self.channel.get_slot(header.grant.slot).grant.as_ref();
        let record = record.filter(|record| record.holder.grant == header.grant);
        let filter = record.map(|record| record.delay_filter.clone());
        filter
            .unwrap_or_default()
            .add_packet(header.send_time, arrival_time)
    }

    /// Returns [`FloorView::silence_ms`] at `now`.
    pub fn get_silence_ms(&self, now: LocalTime) -> [u32; SLOT_COUNT] {
        view::measure_silences(&Timer::new(now), &self.channel, &self.view.slots)
    }

    /// Returns the only grant in `slot` whose packets may be passed to the media receiver.
    pub fn get_followed_grant(&self, slot: Slot) -> Option<FollowedGrant> {
        let now = Timer::new(self.last_update_time);
        self.channel.get_followed_grant(&now, slot)
    }

    /// Returns the valid grant of `slot`. The buffered media of any other must not be output.
    pub fn get_valid_grant(&self, slot: Slot) -> Option<GrantId> {
        Some(self.channel.get_slot(slot).grant.as_ref()?.holder.grant)
    }

    fn get_holder(&self) -> Option<&HolderState> {
        match &self.slot_role {
            SlotRole::Holding(holder) => Some(holder),
            SlotRole::Idle | SlotRole::Requesting(_) => None,
        }
    }

    fn get_next_send_time(&self) -> Option<LocalTime> {
        let send_time = match &self.slot_role {
            SlotRole::Idle => None,
            SlotRole::Requesting(request) => request.get_next_send_time(),
            SlotRole::Holding(holder) => Some(holder.next_send_time),
        };
        let times = [send_time, self.releases.get_next_send_time()];
        times.into_iter().flatten().min()
    }

    fn start_request(&mut self, now: LocalTime) {
        let request = Request::new(&Timer::new(now), &self.channel, &mut self.random);
        self.slot_role = SlotRole::Requesting(request);
    }

    /// Ends the request or the grant, and with it the presenter role.
    fn give_up_slot(&mut self, now: LocalTime, sends_release: bool) {
        let grant = match std::mem::replace(&mut self.slot_role, SlotRole::Idle) {
            SlotRole::Idle => None,
            // A reservation that just stopped would look like a win hidden by a gap.
            SlotRole::Requesting(request) => request.get_confirmed_grant(),
            SlotRole::Holding(holder) => Some(holder.grant),
        };
        if let Some(grant) = grant {
            self.channel.handle_release(now, grant, true);
            if sends_release {
                self.releases.add_grant(now, grant);
            }
            self.presenter.yield_role();
        }
    }

    fn describe_grant(&self, now: LocalTime, holder: &HolderState) -> GrantDescription<'_> {
        GrantDescription {
            verified_age: now - holder.verified_time,
            channel_delay: self.delay_filter.get_delay(),
            presenter_version: self.presenter.version,
            presenter_state: self.presenter.get_state(now),
            name: &self.name,
            seminar_id: self.seminar_id,
        }
    }

    fn poll_announcement(&mut self, now: &Timer) -> Option<ControlPacket> {
        let holder = match &mut self.slot_role {
            SlotRole::Holding(holder) if !now.is_before(holder.next_send_time) => holder,
            _ => return None,
        };
        let (grant, phase) = (holder.grant, holder.get_phase(now, &self.channel));
        let rate_bps = self.max_announcement_rate_bps;
        let is_table_due =
            holder.schedule_announcement(now, phase, &self.name, rate_bps, &mut self.random);
        let table = is_table_due.then(|| self.channel.build_table(now, grant.slot));
        let announcement = Announcement {
            phase,
            description: self.describe_grant(now.time, self.get_holder()?),
            request_age: self.presenter.get_request_age(now.time),
            table: table.unwrap_or_default(),
        };
        Some(ControlPacket {
            grant,
            kind: PacketKind::Control,
            body: Control::Announcement(announcement).to_bytes(),
        })
    }
}
