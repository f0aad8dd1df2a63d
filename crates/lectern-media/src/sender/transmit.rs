//! Writes the packet of the job that the scheduler selects.

use lectern_types::LocalTime;
use lectern_wire::media::{AudioHeader, Codec, SYMBOL_STREAMS};
use lectern_wire::{PACKET_OVERHEAD_BYTES, PacketKind};

use super::idle_repair::SCREEN_REPAIR_DURATION;
use super::repair::RepairWindow;
use super::scheduler::{Priority, select_job};
use super::work::Work;
use super::{MediaSender, SCREEN, VIDEO};

/// Spans a keyframe and its delta frames.
const SPARE_SHARE_TIME_CONSTANT_MS: f64 = 2000.0;

impl MediaSender {
    /// Appends the most urgent packet body to `body`. Call it whenever the slot has room, and give
    /// the packet the send time `now`. It always yields a packet while video or a screen is active,
    /// unless the rate is reduced.
    ///
    /// For [`PacketKind::File`] and [`PacketKind::Lesson`] it appends nothing, and the caller supplies the body.
    pub fn poll_packet(&mut self, now: LocalTime, body: &mut Vec<u8>) -> Option<PacketKind> {
        let kind = self.write_packet(now, body)?;
        if kind == PacketKind::Audio {
            self.audio_echoes.reports.pop_front();
        }
        Some(kind)
    }

    fn write_packet(&mut self, now: LocalTime, body: &mut Vec<u8>) -> Option<PacketKind> {
        let audio_due_time = (self.update_burst(now)).unwrap_or(now + self.get_audio_lead_time());
        if self
            .audio
            .write_packet(now, audio_due_time, self.get_audio_header(), body)
        {
            return Some(PacketKind::Audio);
        }
        self.late_audio.remove_expired_copies(now);
        for stream in &mut self.streams {
            stream.remove_superseded_frames(now);
        }
        let kind = self
            .write_turn_copy(now, body)
            .or_else(|| self.write_selected_work(now, body))?;
        if matches!(kind, PacketKind::Video | PacketKind::Screen) {
            self.detect_suspension(now);
        }
        Some(kind)
    }

    fn get_audio_header(&self) -> AudioHeader {
        AudioHeader {
            codec: Codec::OPUS,
            max_delay: self.link.estimate.get_max_delay(),
            log_epoch: self.log.epoch,
            echo: self.audio_echoes.reports.front().copied(),
        }
    }

    fn write_selected_work(&mut self, now: LocalTime, body: &mut Vec<u8>) -> Option<PacketKind> {
        if let Some(planner) = &mut self.reduced_rate {
            if self.pages.get_position().is_some() && planner.take_packet_credit().is_some() {
                let selection = self.pages.select_at_reduced_rate(now)?;
                return self.write_object(now, selection, body);
            }
            let work = (planner.select_work(&mut self.streams))
                .or_else(|| planner.video_preview.select_work(&self.streams))?;
            return self.write_work(now, work, body);
        }
        let job = select_job(now, self.packet_interval, self.plan_jobs(now))?;
        let body_start = body.len();
        let kind = self.write_work(now, job.work, body);
        let is_spare = job.priority <= Priority::ExtraRepair
            || matches!(job.work, Work::ExpiringVideo { .. } | Work::LateAudio);
        let bit_count = 8 * (PACKET_OVERHEAD_BYTES + body.len() - body_start);
        let weight =
            bit_count as f64 / f64::from(self.link.rate_kbps) / SPARE_SHARE_TIME_CONSTANT_MS;
        self.spare_share += weight * (f64::from(is_spare) - self.spare_share);
        kind
    }

    fn write_work(&mut self, now: LocalTime, work: Work, body: &mut Vec<u8>) -> Option<PacketKind> {
        let allows_full_packet = !self.is_full_packet_too_slow(now);
        let window = match work {
            Work::Frame { stream, index } => {
                let queue = &mut self.streams[stream];
                let frame = &mut queue.frames[index];
                if !frame.is_sent() {
                    frame.write_next_source(now, body);
                    if stream == SCREEN && self.reduced_rate.is_none() {
                        queue
                            .recovery
                            .record_source(now, frame, self.link.channel_delay);
                    }
                    return Some(SYMBOL_STREAMS[stream].into());
                }
                frame.repair_count += 1;
                RepairWindow::from_chain(&self.streams, stream, index)
            }
            Work::ExpiringVideo { index } => {
                let frame = &mut self.streams[VIDEO].frames[index];
                frame.repeat_count += 1;
                if frame.repeat_count == 1 {
                    // The last source symbol is shorter than a repair symbol.
                    frame.write_source(frame.get_symbol_count() - 1, body);
                    return Some(PacketKind::Video);
                }
                self.build_repeat_window(now, index)
            }
            Work::PageBurst => {
                let selection = self.pages.select_burst(now, false)?;
                return self.write_object(now, selection, body);
            }
            Work::LateAudio => {
                let is_written = self
                    .late_audio
                    .write_packet(now, self.get_audio_header(), body);
                return is_written.then_some(PacketKind::Audio);
            }
            Work::Idle if allows_full_packet && self.take_lesson_share(now) => {
                return Some(PacketKind::Lesson);
            }
            Work::Idle if allows_full_packet && self.take_file_share(now) => {
                return Some(PacketKind::File);
            }
            Work::Idle if self.needs_audio_for_probes() => {
                let is_written =
                    (self.audio).write_extra_copies(now, self.get_audio_header(), body);
                return is_written.then_some(PacketKind::Audio);
            }
            Work::Idle => match self.select_idle_object(now) {
                Some(selection) => return self.write_object(now, selection, body),
                None => self.build_idle_window(now),
            },
        };
        self.write_repair(now, window, body)
    }

    /// Returns whether only audio can fill a slowed slot. Its capacity is probed only while it is full.
    fn needs_audio_for_probes(&self) -> bool {
        self.link.rate_kbps < self.configured_rate_kbps
            && self.streams.iter().all(|stream| stream.frames.is_empty())
    }

    /// Appends a repair symbol, unless `window` is empty.
    fn write_repair(
        &mut self,
        now: LocalTime,
        mut window: RepairWindow,
        body: &mut Vec<u8>,
    ) -> Option<PacketKind> {
        let covers_video = window.get_end_sequence(VIDEO).is_some();
        match window.get_end_sequence(SCREEN) {
            Some(end_sequence) => {
                self.streams[SCREEN]
                    .recovery
                    .record_repair(now, end_sequence, covers_video)
            }
            None if covers_video => {}
            None => return None,
        }
        self.streams[VIDEO].chain_repair_count += usize::from(covers_video);
        let kind = if covers_video {
            PacketKind::Video
        } else {
            PacketKind::Screen
        };
        // A receiver that lost the first screen frame has usually lost the first of video too.
        let start_time = self.streams[VIDEO]
            .get_start_time()
            .filter(|_| self.reduced_rate.is_none());
        if start_time.is_some_and(|time| now - time < SCREEN_REPAIR_DURATION) {
            window.add_frame(VIDEO, &self.streams[VIDEO].frames[0]);
        }
        let seed = self.take_repair_seed();
        window.write_repair(&self.streams, seed, body);
        Some(kind)
    }

    pub(super) fn take_repair_seed(&mut self) -> u16 {
        let next_seed = self.repair_seed.wrapping_add(1);
        std::mem::replace(&mut self.repair_seed, next_seed)
    }
}
