//! Dispatches received packets to the slot records and to this station's own request or grant.

use lectern_types::{GrantId, LocalTime};
use lectern_wire::control::{Announcement, Claim, ClaimStage, Control, is_outside_arbitration};
use lectern_wire::{Header, PacketKind, ParseError};

use super::{Floor, SlotRole};
use crate::lease::{GrantRecord, HolderState};
use crate::timer::Timer;
use crate::timing::{ECHO_RETURN_WAIT, SHORT_GAP};

/// A parsed packet body.
enum Body<'a> {
    Claim(Claim),
    Control(Control<'a>),
    /// Any other packet, which only a holder sends.
    Payload,
}

impl Floor {
    /// Handles an authenticated packet of any kind, including this station's own echoes.
    ///
    /// `arrival_time` is when the packet reached the host. After a pause it is long before `now`.
    /// A packet that fails to parse changes nothing, unless the error is
    /// [`ParseError::Unsupported`]: that packet still shows that its slot is in use.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &[u8],
    ) -> Result<(), ParseError> {
        self.update_suspended_holder(now, |floor| {
            _ = floor.handle_packet(now, arrival_time, header, body);
        });
        let record = self.channel.get_slot_mut(header.grant.slot);
        record
            .foreign_sender
            .handle_authenticated_packet(header.grant.nonce);
        if is_outside_arbitration(header, body) {
            return Ok(());
        }
        let body = match header.kind {
            PacketKind::Claim => Claim::parse(body).map(Body::Claim),
            PacketKind::Control => Control::parse(body).map(Body::Control),
            _ => Ok(Body::Payload),
        };
        let (body, result) = match body {
            Ok(body) => (body, Ok(())),
            Err(error @ ParseError::Unsupported(_)) => (Body::Payload, Err(error)),
            Err(error) => return Err(error),
        };
        self.handle_body(now, arrival_time, header, body);
        result
    }

    /// Handles a packet that failed authentication. Its sender may hold the slot under another key.
    pub fn handle_unauthenticated_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
    ) {
        let foreign_sender = &mut self.channel.get_slot_mut(header.grant.slot).foreign_sender;
        if foreign_sender.handle_unauthenticated_packet(&Timer::new(arrival_time), header) {
            if let SlotRole::Requesting(request) = &mut self.slot_role {
                request.handle_holder_packet(header.grant.slot);
            }
            self.handle_timeout(now);
        }
    }

    fn handle_body(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: Body<'_>,
    ) {
        let arrival = &Timer::new(self.channel.handle_arrival(arrival_time));
        let grant = header.grant;
        let is_payload = matches!(body, Body::Payload);
        // Most packets are media of a holder that is already heard, and move no deadline forward.
        let record = self.channel.get_slot(grant.slot).grant.as_ref();
        let is_routine = is_payload
            && record.is_some_and(|record| {
                record.holder.grant == grant
                    && arrival.is_within(SHORT_GAP, record.last_direct_time)
            });
        if let SlotRole::Holding(holder) = &mut self.slot_role
            && !is_payload
            && holder.grant != grant
            // The uplink may have returned with the downlink, so that its echoes are still in flight.
            && !arrival.is_within(ECHO_RETURN_WAIT, self.channel.last_gap_end_time)
        {
            holder.count_other_packet();
        }
        let previous_permit = self.get_send_permit(now);
        match body {
            _ if self.channel.get_slot(grant.slot).is_released(grant.nonce) => {}
            Body::Claim(claim) if self.last_claim_grant == Some(grant) => {
                self.channel.record_claimant(arrival, grant, claim, true);
                self.handle_claim_echo(now, arrival, header, claim);
            }
            Body::Claim(claim) => self.handle_rival_claim(arrival, grant, claim),
            Body::Control(Control::Release) => {
                self.channel.handle_release(arrival.time, grant, false)
            }
            Body::Control(Control::Announcement(announcement)) => {
                self.channel
                    .handle_announcement(arrival, header, &announcement);
                self.handle_holder_packet(now, arrival, header, Some(&announcement));
            }
            Body::Payload | Body::Control(Control::Schedule(_)) => {
                let record = self.channel.get_slot_mut(grant.slot);
                record.handle_holder_packet(arrival, grant.nonce);
                self.handle_holder_packet(now, arrival, header, None);
            }
        }
        if !is_routine || self.get_send_permit(now) != previous_permit {
            self.handle_timeout(now);
        }
    }

    fn handle_claim_echo(
        &mut self,
        now: LocalTime,
        arrival: &Timer,
        header: &Header,
        claim: Claim,
    ) {
        let (grant, echo) = (
            header.grant,
            self.delay_filter.add_echo(header.send_time, arrival.time),
        );
        self.channel.delay = Some(self.delay_filter.get_delay());
        match &mut self.slot_role {
            SlotRole::Requesting(request) if request.get_grant() == Some(grant) => {
                let run =
                    request.handle_echo(arrival, echo, claim, &self.channel, &mut self.random);
                if let Some(run) = run.filter(|_| echo.is_fresh(now)) {
                    let holder = HolderState::new(grant, run, echo, self.needs_full_rate);
                    let description = self.describe_grant(now, &holder);
                    let record = GrantRecord::new(grant, &description, now, arrival.time);
                    self.channel.get_slot_mut(grant.slot).replace_grant(record);
                    self.slot_role = SlotRole::Holding(holder);
                }
            }
            SlotRole::Holding(holder) if claim.stage == ClaimStage::Reservation => {
                holder.handle_reservation_echo(echo, &self.channel);
            }
            _ => {}
        }
    }

    fn handle_rival_claim(&mut self, arrival: &Timer, grant: GrantId, claim: Claim) {
        self.channel.handle_claim(arrival, grant, claim);
        match &mut self.slot_role {
            SlotRole::Requesting(request) => request.handle_claim(arrival, grant, claim),
            SlotRole::Holding(holder)
                if holder.grant.slot == grant.slot && claim.stage == ClaimStage::Reservation =>
            {
                holder.handle_rival_reservation(arrival);
            }
            _ => {}
        }
    }

    fn handle_holder_packet(
        &mut self,
        now: LocalTime,
        arrival: &Timer,
        header: &Header,
        announcement: Option<&Announcement<'_>>,
    ) {
        let slot = header.grant.slot;
        let phase = announcement.map(|announcement| announcement.phase);
        match &mut self.slot_role {
            SlotRole::Requesting(request) => request.handle_holder_packet(slot),
            SlotRole::Holding(holder) if holder.grant == header.grant => {
                let echo = self.delay_filter.add_echo(header.send_time, arrival.time);
                holder.handle_echo(echo, phase, &self.channel);
                if let Some(announcement) = announcement
                    && holder.has_fresh_lease(&Timer::new(now))
                {
                    let version = announcement.description.presenter_version;
                    self.presenter
                        .handle_echo(now, echo, version, slot, &self.channel);
                }
            }
            SlotRole::Holding(holder) if holder.grant.slot == slot => {
                holder.handle_rival_packet(arrival, header.grant.nonce, phase);
            }
            _ => {}
        }
    }
}
