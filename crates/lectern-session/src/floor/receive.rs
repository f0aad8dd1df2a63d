//! Dispatches received packets to the slot records and to this station's own activity.

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::control::{Announcement, Claim, ClaimStage, Control, HolderPhase};
use lectern_wire::{Header, PacketKind, ParseError};

use super::{Activity, Floor};
use crate::tenure::Tenure;
use crate::timing::SHORT_LEASE;

/// A parsed packet body.
enum Body<'a> {
    Claim(Claim),
    Control(Control<'a>),
    /// Media or soft state, which only a holder with a lease sends.
    Payload,
}

impl Floor {
    /// Handles an authenticated packet of any kind, including this station's own echoes.
    ///
    /// `arrival_time` is when the packet reached the host. After a pause it is long before `now`.
    /// A packet that fails to parse changes nothing.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &[u8],
    ) -> Result<(), ParseError> {
        let body = match header.kind {
            PacketKind::Claim => Body::Claim(Claim::parse(body)?),
            PacketKind::Control => Body::Control(Control::parse(body)?),
            _ => Body::Payload,
        };
        let arrival_time = self.channel.handle_arrival(arrival_time);
        let grant = header.grant;
        if self.channel.get_slot(grant.slot).is_released(grant.nonce) {
            return Ok(());
        }
        if matches!(body, Body::Claim(_)) && self.last_claim_grant == Some(grant) {
            self.channel.delay = self.delay_filter.add_echo(header.send_time, arrival_time);
        }
        if matches!(body, Body::Claim(claim) if claim.stage == ClaimStage::Reservation) {
            self.channel.loss.add_packet(arrival_time, header);
        }
        let is_payload = matches!(body, Body::Payload);
        if let Activity::Holding(tenure) = &mut self.activity
            && !is_payload
            && tenure.grant != grant
        {
            tenure.count_other_packet();
        }
        let previous_sending_grant = self.get_sending_grant(now);
        match &body {
            Body::Claim(claim) if self.get_own_grant() == Some(grant) => {
                self.handle_claim_echo(now, arrival_time, header, claim.stage);
            }
            Body::Claim(claim) => self.handle_rival_claim(arrival_time, grant, *claim),
            Body::Control(Control::Release) => self.channel.handle_release(arrival_time, grant),
            Body::Control(Control::Announcement(announcement)) => {
                self.handle_announcement(now, arrival_time, header, announcement);
            }
            Body::Control(Control::AgeReport(ages)) => {
                self.channel.handle_age_report(arrival_time, grant, ages);
            }
            Body::Payload => self.handle_holder_packet(arrival_time, header, HolderPhase::OnAir),
        }
        if !is_payload || self.get_sending_grant(now) != previous_sending_grant {
            self.handle_timeout(now);
        }
        Ok(())
    }

    fn get_own_grant(&self) -> Option<GrantId> {
        match &self.activity {
            Activity::Idle => None,
            Activity::Requesting(request) => request.get_grant(),
            Activity::Holding(tenure) => Some(tenure.grant),
        }
    }

    fn handle_claim_echo(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        stage: ClaimStage,
    ) {
        match &mut self.activity {
            Activity::Requesting(request) => {
                let has_won =
                    request.handle_echo(arrival_time, stage, &self.channel, &mut self.random);
                if has_won && is_fresh(now, arrival_time) {
                    self.activity = Activity::Holding(Tenure::new(header.grant, arrival_time));
                }
            }
            Activity::Holding(tenure) if stage == ClaimStage::Reservation => {
                tenure.handle_reservation_echo(arrival_time, &self.channel);
            }
            _ => {}
        }
    }

    fn handle_rival_claim(&mut self, arrival_time: LocalTime, grant: GrantId, claim: Claim) {
        for slot in Slot::ALL {
            self.channel
                .get_slot_mut(slot)
                .handle_claim(arrival_time, grant.slot, claim);
        }
        match &mut self.activity {
            Activity::Requesting(request) => request.handle_claim(arrival_time, grant, claim),
            Activity::Holding(tenure)
                if tenure.grant.slot == grant.slot && claim.stage == ClaimStage::Reservation =>
            {
                tenure.handle_rival_reservation(arrival_time);
            }
            _ => {}
        }
    }

    fn handle_announcement(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        announcement: &Announcement<'_>,
    ) {
        self.channel
            .handle_announcement(arrival_time, header, announcement);
        self.handle_holder_packet(arrival_time, header, announcement.phase);
        if self.get_sending_grant(now) == Some(header.grant) && is_fresh(now, arrival_time) {
            let version = announcement.description.presenter_version;
            self.presenter
                .handle_echo(arrival_time, version, header.grant.slot, &self.channel);
        }
    }

    fn handle_holder_packet(
        &mut self,
        arrival_time: LocalTime,
        header: &Header,
        phase: HolderPhase,
    ) {
        let GrantId { slot, nonce } = header.grant;
        self.channel.loss.add_packet(arrival_time, header);
        self.channel
            .get_slot_mut(slot)
            .handle_holder_packet(arrival_time, nonce);
        match &mut self.activity {
            Activity::Requesting(request) => request.handle_holder_packet(slot),
            Activity::Holding(tenure) if tenure.grant == header.grant => {
                self.delay_filter.add_echo(header.send_time, arrival_time);
                tenure.handle_echo(arrival_time, phase, &self.channel);
            }
            Activity::Holding(tenure) if tenure.grant.slot == slot => {
                tenure.handle_rival_holder(arrival_time, phase)
            }
            _ => {}
        }
    }
}

/// Returns whether an echo is recent enough to win with. One that was queued in a pause is not.
fn is_fresh(now: LocalTime, arrival_time: LocalTime) -> bool {
    now - arrival_time < SHORT_LEASE
}
