//! Passes the frames of RTP inputs to the protocol, and reports their problems.

use lectern_types::{LocalTime, MediaKind};

use super::Driver;

impl Driver {
    pub fn receive_rtp_inputs(&mut self) {
        let channel_delay = self.station.get_channel_delay();
        let playout_margin =
            channel_delay.map(|delay| self.configured_playout_delay.saturating_sub(delay));
        for kind in MediaKind::ALL {
            let is_selected = self
                .inputs
                .lifecycle
                .get_requested_media()
                .is_some_and(|media| media.contains(kind))
                && !self.inputs.is_origin_replaced(kind);
            let grant = self.get_capture_grant().filter(|_| is_selected);
            let Some(input) = self.inputs.get_rtp_input(kind) else {
                continue;
            };
            let was_refused = input.is_refused();
            let frames = input.receive_frames(self.clock, grant, playout_margin);
            if input.is_refused() != was_refused {
                self.reconcile_inputs();
            }
            let result = frames
                .into_iter()
                .try_for_each(|frame| self.submit_frame(kind, frame));
            if let (Err(error), Some(input)) = (result, self.inputs.get_rtp_input(kind)) {
                input.refuse_stream(self.clock.read_time(), error.to_string());
                self.reconcile_inputs();
            }
        }
        self.announce_screen_stall();
    }

    fn announce_screen_stall(&mut self) {
        let (kind, now) = (MediaKind::Screen, self.clock.read_time());
        let is_stalled = match self.inputs.get_rtp_input(kind) {
            Some(input) => input.is_screen_stalled(now),
            None => self
                .inputs
                .find_ingest(kind)
                .is_some_and(|ingest| ingest.is_stalled(kind)),
        };
        let is_stalled = is_stalled || self.inputs.by_kind[kind as usize].is_capture_stalled;
        if std::mem::replace(&mut self.inputs.is_stall_announced, is_stalled) != is_stalled {
            self.station.set_source_stalled(now, kind, is_stalled);
        }
    }

    pub fn check_inputs(&mut self, now: LocalTime) {
        self.check_ingests(now);
        for kind in MediaKind::ALL {
            if let Some(input) = self.inputs.get_rtp_input(kind) {
                self.has_new_socket |= input.restore_socket();
                input.report_problems(now, &mut self.diagnosis);
            }
        }
    }
}
