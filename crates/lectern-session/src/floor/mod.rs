//! One station's arbitration state machine: commands, timers and outputs.

mod receive;

use std::sync::Arc;
use std::time::Duration;

use lectern_types::limits::MAX_NAME_BYTES;
use lectern_types::{
    CommandError, FloorStatus, FloorView, GrantId, Holder, LocalTime, PresenterStatus, Slot,
    SlotState,
};
use lectern_wire::PacketKind;
use lectern_wire::control::{Announcement, Control, GrantDescription};

use crate::age_reporter::AgeReporter;
use crate::channel::Channel;
use crate::echo::DelayFilter;
use crate::presenter::Presenter;
use crate::random::Random;
use crate::release::Releases;
use crate::request::Request;
use crate::tenure::Tenure;
use crate::{ControlPacket, FollowedGrant, SendPermit};

/// The longest time between two evaluations of the timeouts.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Activity {
    Idle,
    Requesting(Request),
    Holding(Tenure),
}

/// Slot and presenter arbitration for one station.
///
/// After every command, packet or timeout, drain [`Self::poll_transmit`] and read
/// [`Self::poll_timeout`] again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Floor {
    name: Arc<str>,
    random: Random,
    channel: Channel,
    delay_filter: DelayFilter,
    /// The identity of the last claim sent. Its echo measures the delay even after a withdrawal.
    last_claim_grant: Option<GrantId>,
    activity: Activity,
    presenter: Presenter,
    releases: Releases,
    age_reporter: AgeReporter,
    view: FloorView,
    has_view_changed: bool,
    last_update_time: LocalTime,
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
            random: Random::new(seed),
            channel: Channel::new(now),
            delay_filter: DelayFilter::EMPTY,
            last_claim_grant: None,
            activity: Activity::Idle,
            presenter: Presenter::IDLE,
            releases: Releases::default(),
            age_reporter: AgeReporter::IDLE,
            view: FloorView::default(),
            has_view_changed: true,
            last_update_time: now,
        }
    }

    /// Asks for a slot, unless the station already holds or requests one.
    pub fn request_floor(&mut self, now: LocalTime) {
        if self.activity == Activity::Idle {
            self.start_request(now);
        }
        self.handle_timeout(now);
    }

    /// Releases the slot and the presenter role, or cancels the requests for them.
    pub fn release_floor(&mut self, now: LocalTime) {
        self.stop_activity(now);
        self.release_presenter(now);
    }

    /// Like [`Self::release_floor`], but a request for the presenter role waits for the next slot.
    pub fn release_slot(&mut self, now: LocalTime) {
        self.stop_activity(now);
        self.handle_timeout(now);
    }

    /// Asks for the presenter role. The request waits for a slot and for the role to be free.
    pub fn request_presenter(&mut self, now: LocalTime) {
        self.presenter.request_role(now);
        self.handle_timeout(now);
    }

    /// Releases the presenter role, or cancels the request for it.
    pub fn release_presenter(&mut self, now: LocalTime) {
        self.presenter.release_role();
        self.handle_timeout(now);
    }

    /// Offers the presenter role to the holder of `slot`. This station keeps the role unless that
    /// holder answers within 2 s.
    pub fn hand_over_presenter(&mut self, now: LocalTime, slot: Slot) -> Result<(), CommandError> {
        if self.presenter.get_status() != PresenterStatus::Presenting {
            return Err(CommandError::NotPresenter);
        }
        let is_own_slot = self
            .get_tenure()
            .is_some_and(|tenure| tenure.grant.slot == slot);
        let target = self.channel.get_slot(slot).get_live_grant(now);
        let target = target
            .filter(|_| !is_own_slot)
            .ok_or(CommandError::NoSuchHolder(slot))?;
        self.presenter.offer_role(now, target.holder.grant);
        Ok(())
    }

    /// Applies every timeout that has elapsed, and updates the view. An early call is harmless.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.last_update_time = now;
        if self
            .get_tenure()
            .is_some_and(|tenure| tenure.is_lost(now, &self.channel))
        {
            self.stop_activity(now);
            self.start_request(now);
        }
        match &mut self.activity {
            Activity::Idle => {}
            Activity::Requesting(request) => {
                request.update_phase(now, &self.channel, &mut self.random)
            }
            Activity::Holding(tenure) => {
                self.presenter.update_role(now, tenure, &self.channel);
            }
        }
        let view = self.build_view(now);
        self.has_view_changed |= !view.is_equivalent(&self.view);
        self.view = view;
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_transmit`] next.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let update_time = self.last_update_time + UPDATE_INTERVAL;
        self.get_next_send_time()
            .into_iter()
            .chain(self.channel.find_naming_deadline(self.last_update_time))
            .chain([update_time])
            .min()
    }

    /// Returns a packet that is due. It contains ages, so send it without delay.
    pub fn poll_transmit(&mut self, now: LocalTime) -> Option<ControlPacket> {
        if now < self.get_next_send_time()? {
            return None;
        }
        if let Some(report) = self.age_reporter.poll_transmit(now) {
            return Some(report);
        }
        self.handle_timeout(now);
        let packet = match &mut self.activity {
            Activity::Requesting(request) => request
                .poll_transmit(now, &self.channel, &mut self.random)
                .inspect(|claim| self.last_claim_grant = Some(claim.grant)),
            _ => self.poll_announcement(now),
        };
        if packet.is_some() {
            self.schedule_age_report(now);
        }
        let is_holding = self.get_tenure().is_some();
        packet.or_else(|| self.releases.poll_transmit(now, &self.channel, is_holding))
    }

    /// Returns the view on the first call, and afterwards whenever it has changed.
    pub fn poll_view(&mut self) -> Option<FloorView> {
        std::mem::take(&mut self.has_view_changed).then(|| self.view.clone())
    }

    /// Returns a grant whose release has arrived. Its later packets are replays.
    pub fn poll_released_grant(&mut self) -> Option<GrantId> {
        self.channel.pending_releases.pop()
    }

    /// Returns this station's grant if its lease allows a media or state packet at `now`.
    pub fn get_sending_grant(&self, now: LocalTime) -> Option<GrantId> {
        let tenure = self.get_tenure()?;
        tenure.has_lease(now).then_some(tenure.grant)
    }

    /// Returns what this station may send at `now`, apart from [`Self::poll_transmit`]'s packets.
    pub fn get_send_permit(&self, now: LocalTime) -> Option<SendPermit> {
        let tenure = self.get_tenure()?;
        let is_blind = !tenure.has_lease(now);
        let is_receiving = now - self.channel.last_arrival_time < Duration::from_secs(1);
        (!is_blind || !is_receiving).then_some(SendPermit {
            grant: tenure.grant,
            is_blind,
        })
    }

    /// Returns [`FloorView::silence_ms`] at `now`.
    pub fn get_silence_ms(&self, now: LocalTime) -> [u32; 4] {
        self.build_view(now).silence_ms
    }

    /// Returns the only grant in `slot` whose media may be output.
    pub fn get_followed_grant(&self, slot: Slot) -> Option<FollowedGrant> {
        let record = self
            .channel
            .get_slot(slot)
            .get_live_grant(self.last_update_time)?;
        // A holder names itself until it yields, so it must not output a rival's media before that.
        let is_named = matches!(&self.view.slots[slot.index()], SlotState::Held(holder) if holder.grant == record.holder.grant);
        is_named.then_some(FollowedGrant {
            grant: record.holder.grant,
            channel_delay: record.channel_delay,
        })
    }

    fn get_tenure(&self) -> Option<&Tenure> {
        match &self.activity {
            Activity::Holding(tenure) => Some(tenure),
            Activity::Idle | Activity::Requesting(_) => None,
        }
    }

    fn get_next_send_time(&self) -> Option<LocalTime> {
        let send_time = match &self.activity {
            Activity::Idle => None,
            Activity::Requesting(request) => request.get_next_send_time(),
            Activity::Holding(tenure) => Some(tenure.next_send_time),
        };
        send_time
            .into_iter()
            .chain(self.releases.get_next_send_time())
            .chain(self.age_reporter.get_next_send_time())
            .min()
    }

    fn start_request(&mut self, now: LocalTime) {
        self.activity = Activity::Requesting(Request::new(now, &self.channel, &mut self.random));
    }

    /// Ends the request or the tenure, and with it the presenter role.
    fn stop_activity(&mut self, now: LocalTime) {
        let grant = match std::mem::replace(&mut self.activity, Activity::Idle) {
            Activity::Idle => None,
            // A reservation that just stopped would look like a win hidden by a gap.
            Activity::Requesting(request) => request.get_confirmed_grant(),
            Activity::Holding(tenure) => Some(tenure.grant),
        };
        if let Some(grant) = grant {
            self.channel.handle_release(now, grant);
            self.releases.add_grant(now, grant);
            self.presenter.yield_role();
        }
    }

    /// Only a holder and a reserver report, so that 1,000 bidders stay within the control budget.
    fn schedule_age_report(&mut self, now: LocalTime) {
        let grant = match &self.activity {
            Activity::Idle => None,
            Activity::Requesting(request) => request.get_reserved_grant(),
            Activity::Holding(tenure) => Some(tenure.grant),
        };
        if let Some(grant) = grant {
            self.age_reporter.schedule_report(now, grant, &self.channel);
        }
    }

    fn poll_announcement(&mut self, now: LocalTime) -> Option<ControlPacket> {
        let tenure = match &mut self.activity {
            Activity::Holding(tenure) if now >= tenure.next_send_time => tenure,
            _ => return None,
        };
        let is_table_due =
            tenure.schedule_announcement(now, &self.name, &self.channel, &mut self.random);
        let announcement = Announcement {
            phase: tenure.get_phase(now, &self.channel),
            description: GrantDescription {
                verified_age: now - tenure.verified_time,
                channel_delay: self.delay_filter.get_delay(),
                presenter_version: self.presenter.version,
                presenter_state: self.presenter.get_state(now),
                name: &self.name,
            },
            table: if is_table_due {
                self.channel.build_table(now, tenure.grant.slot)
            } else {
                Vec::new()
            },
        };
        Some(ControlPacket {
            grant: tenure.grant,
            kind: PacketKind::Control,
            body: Control::Announcement(announcement).to_bytes(),
        })
    }

    fn build_view(&self, now: LocalTime) -> FloorView {
        let floor_status = match &self.activity {
            Activity::Idle => FloorStatus::Idle,
            Activity::Requesting(request) => {
                FloorStatus::Waiting(request.get_wait_reason(now, &self.channel))
            }
            Activity::Holding(tenure) if tenure.has_lease(now) => FloorStatus::OnAir(tenure.grant),
            Activity::Holding(tenure) if self.get_send_permit(now).is_some() => {
                FloorStatus::Blind(tenure.grant)
            }
            Activity::Holding(tenure) => FloorStatus::Suspended(tenure.grant),
        };
        let own_grant = floor_status.grant();
        let other_presenter = self
            .channel
            .find_named_presenter(now, own_grant.map(|grant| grant.slot));
        let mut view = FloorView {
            question_slot_status: FloorStatus::Idle,
            slots: Slot::ALL.map(|slot| self.channel.get_slot_state(now, slot)),
            silence_ms: [0; 4],
            presenter: other_presenter.map(|record| record.holder.clone()),
            floor_status,
            presenter_status: self.presenter.get_status(),
        };
        if let Some(tenure) = self.get_tenure() {
            let holder = (!tenure.may_have_expired(now, &self.channel)).then(|| Holder {
                grant: tenure.grant,
                name: self.name.clone(),
            });
            if view.presenter_status == PresenterStatus::Presenting {
                view.presenter.clone_from(&holder);
            }
            view.slots[tenure.grant.slot.index()] =
                holder.map_or(SlotState::Unknown, SlotState::Held);
        }
        for slot in Slot::ALL {
            if let SlotState::Held(holder) = &view.slots[slot.index()]
                && let Some(record) = self.channel.get_slot(slot).get_unreleased_grant()
                && record.holder.grant == holder.grant
            {
                view.silence_ms[slot.index()] = (now - record.last_packet_time).as_millis() as u32;
            }
        }
        view
    }
}
