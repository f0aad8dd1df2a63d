//! Reservation TDMA in a free slot, for questions, withdrawals and poll answers.
//!
//! A station bids, the presenter announces a schedule, and each bidder sends one body in its time slot.
//! [`ShortGrants`] has no I/O, clock or hidden randomness. It reads [`Floor`], which never reads it,
//! so it cannot delay or end a speaker's grant. `docs/protocol-short-grants.md` specifies it.

mod bidder;
mod scheduler;
mod timing;

use lectern_session::{ControlPacket, Floor};
use lectern_types::{FloorView, GrantId, LocalTime, PresenterStatus, Slot};
use lectern_wire::control::{Control, ShortGrantBody};
use lectern_wire::{Header, PacketKind};

use self::bidder::Bidder;
use self::scheduler::Scheduler;
use self::timing::{SCHEDULE_INTERVAL, TIME_SLOT_DURATION, stretch_to_rate};

/// One station's part in short grants, as a bidder and as the presenter.
///
/// After every call, drain [`Self::poll_transmit`] and read [`Self::poll_timeout`] again.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ShortGrants {
    slot_rate_kbps: u32,
    usable_rate_kbps: u32,
    /// The only grant whose schedules count.
    presenter_grant: Option<GrantId>,
    bidder: Bidder,
    /// Present while this station presents.
    scheduler: Option<Scheduler>,
}

impl ShortGrants {
    /// Creates a station with nothing to send. `seed` must differ between processes: it generates
    /// the nonces.
    pub fn new(slot_rate_kbps: u32, now: LocalTime, seed: [u8; 32]) -> Self {
        Self {
            slot_rate_kbps,
            usable_rate_kbps: slot_rate_kbps,
            presenter_grant: None,
            bidder: Bidder::new(now, seed),
            scheduler: None,
        }
    }

    /// Draws all later nonces and backoffs from `seed`.
    pub fn reseed_generator(&mut self, seed: [u8; 32]) {
        self.bidder.reseed_generator(seed);
    }

    /// Sets the measured capacity of this station's uplink, to which the rate of schedules is scaled.
    pub fn set_usable_rate(&mut self, usable_rate_kbps: u32) {
        self.usable_rate_kbps = usable_rate_kbps;
    }

    /// Replaces the bodies that the presenter's state does not show yet. Each has at most 1,100
    /// bytes, and may arrive alone or repeatedly.
    pub fn set_bodies(&mut self, now: LocalTime, bodies: Vec<Vec<u8>>) {
        self.bidder.set_bodies(now, bodies);
    }

    /// Applies a change of the presenter.
    pub fn handle_floor_view(&mut self, now: LocalTime, view: &FloorView) {
        let grant = view.presenter.as_ref().map(|holder| holder.grant);
        if std::mem::replace(&mut self.presenter_grant, grant) != grant {
            self.bidder.handle_presenter_change(now);
            self.scheduler = None;
        }
        // A restarted station may name its own grant as the presenter before it resumes that.
        let is_presenter = view.presenter_status == PresenterStatus::Presenting && grant.is_some();
        self.scheduler = is_presenter.then(|| self.scheduler.take().unwrap_or_default());
    }

    /// Handles an authenticated packet that reached the host at `arrival_time`, including an echo.
    pub fn handle_packet(
        &mut self,
        arrival_time: LocalTime,
        header: &Header,
        body: &ShortGrantBody<'_>,
        floor: &Floor,
    ) {
        match (body, &mut self.scheduler) {
            (ShortGrantBody::Bid(bid), Some(scheduler)) => {
                for &id in &bid.ids {
                    scheduler.handle_bid(arrival_time, id);
                }
            }
            (ShortGrantBody::Bid(_), None) => self.bidder.handle_bid(header.grant.nonce),
            (ShortGrantBody::Submission(submission), Some(scheduler)) => {
                scheduler.handle_submission(submission.id)
            }
            (ShortGrantBody::Schedule(schedule), None)
                if Some(header.grant) == self.presenter_grant =>
            {
                let nominal_time = floor.get_nominal_time(header, arrival_time);
                self.bidder.handle_schedule(nominal_time, schedule);
            }
            _ => {}
        }
    }

    /// Returns whether the driver must read packets and run timers without batching them.
    pub fn is_urgent(&self) -> bool {
        self.bidder.is_urgent()
    }

    /// Returns when to call [`Self::poll_transmit`] next.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        match &self.scheduler {
            Some(scheduler) => scheduler.poll_timeout(),
            None => self.bidder.poll_timeout(),
        }
    }

    /// Returns a bid, a submission or a schedule that is due. Send it without delay.
    pub fn poll_transmit(&mut self, now: LocalTime, floor: &Floor) -> Option<ControlPacket> {
        let Some(scheduler) = &mut self.scheduler else {
            return self.bidder.poll_transmit(now, floor, self.slot_rate_kbps);
        };
        let interval = stretch_to_rate(SCHEDULE_INTERVAL, self.usable_rate_kbps);
        let time_slot_duration = stretch_to_rate(TIME_SLOT_DURATION, self.slot_rate_kbps);
        let schedule = scheduler.poll_schedule(now, floor, interval, time_slot_duration)?;
        Some(ControlPacket {
            grant: floor.get_send_permit(now)?.grant,
            kind: PacketKind::Control,
            body: Control::Schedule(schedule).to_bytes(),
        })
    }
}

/// Returns the highest idle slot. Speakers claim the lowest.
fn select_idle_slot(now: LocalTime, floor: &Floor) -> Option<Slot> {
    let mut slots = Slot::ALL.into_iter();
    slots.rfind(|&slot| floor.is_slot_idle(now, slot))
}
