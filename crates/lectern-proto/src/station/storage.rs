//! The state that outlasts the process, and what a release says about the seminar.

use std::time::Duration;

use lectern_session::ControlPacket;
use lectern_state::WriteProgress;
use lectern_types::{GrantId, KnownSeminar, LocalTime};
use lectern_wire::ParseError;
use lectern_wire::control::{is_user_release, mark_unattended_release, write_released_end};

use super::Station;

impl Station {
    /// Makes the station confirm an answer or a question only once the driver has stored it.
    ///
    /// The driver then calls [`Self::poll_write`] whenever it calls [`Self::poll_transmit`].
    /// `unix_time_s` is the wall clock, which may be wrong.
    pub fn enable_storage(&mut self, now: LocalTime, unix_time_s: u32) {
        self.state.enable_storage();
        self.set_wall_clock(now, unix_time_s);
    }

    /// Sets the wall clock after a step.
    pub fn set_wall_clock(&mut self, now: LocalTime, unix_time_s: u32) {
        self.state.set_wall_clock(now, unix_time_s);
    }

    /// Like [`Self::restore_state`] for `content` from before a reboot, written at the Unix time
    /// `write_time_s`. Call it again after [`Self::set_wall_clock`].
    pub fn restore_state_from_wall_time(
        &mut self,
        now: LocalTime,
        content: &[u8],
        write_time_s: u32,
    ) -> Result<(), ParseError> {
        self.state
            .restore_state_from_wall_time(now, content, write_time_s)?;
        self.propagate_changes(now);
        Ok(())
    }

    /// Merges `content`, which [`Self::poll_write`] of an earlier process returned `age` ago.
    pub fn restore_state(
        &mut self,
        now: LocalTime,
        content: &[u8],
        age: Duration,
    ) -> Result<(), ParseError> {
        self.state.restore_state(now, content, age)?;
        self.propagate_changes(now);
        Ok(())
    }

    /// Returns the content that must replace the stored one. No more follows until [`Self::finish_write`].
    pub fn poll_write(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        self.state.poll_write(now)
    }

    /// Handles the end of that write: it is durable, or the disk has failed and memory has to do.
    pub fn finish_write(&mut self, now: LocalTime) {
        self.state.finish_write(now);
        self.propagate_changes(now);
    }

    /// Makes the next [`Self::poll_write`] include the changes that nothing waits for, as a shutdown needs.
    pub fn request_write(&mut self) {
        self.state.request_write();
    }

    /// Returns how far the writes have come.
    pub fn get_write_progress(&self) -> WriteProgress {
        self.state.get_write_progress()
    }

    /// Lists the seminars that this station could continue as the presenter, newest first.
    pub fn list_unended_seminars(&self, now: LocalTime) -> Vec<KnownSeminar> {
        self.state.list_unended_seminars(now)
    }

    /// Returns the former presenters that were heard to have ended a seminar, which need not be the own one.
    pub fn list_ending_grants(&self) -> Vec<GrantId> {
        self.state.list_ending_grants()
    }

    /// Marks the coming release of the current grant as no decision of a user, as in a shutdown.
    pub fn mark_release_unattended(&mut self) {
        self.is_release_unattended = true;
    }

    /// Passes a user's release to the soft state, and marks every other release as unattended.
    pub(super) fn handle_own_control_packet(&mut self, now: LocalTime, packet: &mut ControlPacket) {
        if !is_user_release(packet.kind, &packet.body) {
            return;
        }
        if let Some(end) = self.state.find_own_end(packet.grant) {
            write_released_end(&mut packet.body, end);
        }
        if self.user_released_grant == Some(packet.grant) {
            self.state.handle_user_release(now, packet.grant);
        } else {
            mark_unattended_release(&mut packet.body);
        }
    }
}
