//! The periodic health check: lists the problems, and restores sockets and encoders.

use lectern_types::{FloorView, LocalTime, MediaKind};

use super::Driver;
use crate::clock::read_host_clock;
use crate::diagnosis::LinkSample;
use crate::net::DatagramSender;
use crate::{ProblemKind, RecordingStats, StationStatus};

impl Driver {
    pub fn get_status(&mut self) -> StationStatus {
        StationStatus {
            link: self.station.get_stats(self.clock.read_time()),
            media_rates: self.inputs.rates,
            local_drop_count: self.link.downlink.get_drop_count()
                + self.link.discarded_datagram_count,
            recording: (self.lesson.as_ref())
                .map(|lesson| RecordingStats::new(lesson.get_status(), lesson.get_progress())),
            is_lesson_repaired: self.station.is_lesson_repaired(self.clock.read_time()),
            problems: self.diagnosis.get_problems(),
        }
    }

    /// Returns the floor with its current silences.
    pub fn get_floor_view(&self, now: LocalTime) -> FloorView {
        FloorView {
            silence_ms: self.station.get_silence_ms(now),
            ..self.views.floor.clone()
        }
    }

    pub fn check_health(&mut self, now: LocalTime) {
        self.reseed_station();
        let floor = self.get_floor_view(now);
        self.presenter_loss.record_floor(now, &floor);
        self.shown_pages.record_floor(now, &floor);
        let sample = LinkSample {
            stats: self.station.get_stats(now),
            floor_status: self.views.floor.floor_status,
            silence: now - self.link.last_arrival_time,
            local_drop_count: self.link.downlink.get_drop_count(),
        };
        let link_error = self.link.restore_sockets(&mut self.has_new_socket).err();
        if self.has_new_socket {
            self.diagnosis.downlink_description = self.link.describe_downlink();
        }
        let heartbeat = self
            .event_sink
            .as_mut()
            .map(|sink| sink.record_heartbeat(read_host_clock(), sample.local_drop_count));
        let output_socket = self.rtp_output.as_mut().map(|output| &mut output.socket);
        let failures = [
            (
                ProblemKind::Interface,
                link_error.map(|error| format!("{error:#}")),
            ),
            (
                ProblemKind::Uplink,
                self.link
                    .uplink
                    .as_mut()
                    .and_then(DatagramSender::take_failure),
            ),
            (
                ProblemKind::RtpOutput,
                output_socket.and_then(|socket| {
                    let error = socket.restore_socket().err();
                    error
                        .map(|error| error.to_string())
                        .or(socket.take_failure())
                }),
            ),
            (
                ProblemKind::TraceFile,
                heartbeat
                    .and_then(Result::err)
                    .map(|error| error.to_string()),
            ),
        ];
        for (kind, message) in failures {
            if let Some(message) = message {
                self.diagnosis.report_incident(now, kind, message);
            }
        }
        if let Some(lesson) = &self.lesson {
            self.diagnosis.check_recording(now, lesson.get_status());
        }
        self.reconcile_inputs();
        self.check_inputs(now);
        self.check_deck();
        self.diagnosis.check_disks(now);
        for kind in MediaKind::ALL {
            self.start_encoder(kind);
        }
        self.diagnosis.check_link(now, sample);
        self.diagnosis.check_playout_delay(
            now,
            self.station.get_playout_delay(),
            self.station.get_max_delay(),
        );
        self.diagnosis.expire_problems(now);
    }
}
