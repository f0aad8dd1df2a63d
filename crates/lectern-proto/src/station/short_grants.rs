//! Connects short grants to the soft state whose submissions they carry.

use lectern_session::ControlPacket;
use lectern_types::LocalTime;
use lectern_wire::control::ShortGrantBody;
use lectern_wire::{Header, PacketKind, ParseError};

use super::Station;

impl Station {
    pub(super) fn handle_short_grant_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &ShortGrantBody<'_>,
    ) -> Result<(), ParseError> {
        self.short_grants
            .handle_packet(arrival_time, header, body, &self.floor);
        if let ShortGrantBody::Submission(submission) = body {
            self.state.handle_submission_body(now, submission.body)?;
            self.propagate_changes(now);
        }
        Ok(())
    }

    /// Returns a bid, a submission or a schedule that is due.
    pub(super) fn poll_short_grant_packet(&mut self, now: LocalTime) -> Option<ControlPacket> {
        self.short_grants
            .poll_timeout()
            .filter(|&time| time <= now)?;
        let packet = self.short_grants.poll_transmit(now, &self.floor)?;
        if packet.kind == PacketKind::Control {
            self.state.record_schedule_packet(now, packet.body.len());
        }
        Some(packet)
    }

    /// A holder needs no turn, because its own slot carries its submissions.
    pub(super) fn update_submission_bodies(&mut self, now: LocalTime) {
        let bodies = match self.sender {
            Some(_) => Vec::new(),
            None => self.state.get_submission_bodies(),
        };
        self.short_grants.set_bodies(now, bodies);
    }
}
