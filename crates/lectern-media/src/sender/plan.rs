//! Turns the queued frames into jobs. `journal/deadline-scheduler.md` has each rule's gain.

use std::time::Duration;

use lectern_types::{ContentClass, LocalTime};

use super::frame::QueuedFrame;
use super::idle_repair::SCREEN_REPAIR_DURATION;
use super::recovery::RANDOM_RECOVERY_DURATION;
use super::scheduler::{Job, Priority};
use super::work::Work;
use super::{MediaSender, SCREEN, VIDEO};
use crate::loss_model::{DESIGN_LOSS_RATE, LossModel, MAX_LEAD_PACKET_COUNT};

/// The time for its own repair that a video frame keeps while it yields to the screen.
const VIDEO_SLACK: Duration = Duration::from_millis(60);
/// The deadline of a moving screen's frame. Video that was queued at the same time goes first,
/// because each millisecond that it waits exposes it to more fades.
const MOVING_SCREEN_DELAY: Duration = Duration::from_millis(200);
/// The queueing time after which a moving screen's keyframe outranks video.
const MAX_KEYFRAME_WAIT: Duration = Duration::from_millis(200);
/// The same for its other frames. A backlog that is shorter costs the screen less than the video.
const MAX_DELTA_FRAME_WAIT: Duration = Duration::from_millis(500);
/// The age of a still screen's change from which it outranks video. The rest of the 2 s covers the
/// frame, a fade, its repair and the channel delay.
const MAX_STILL_CHANGE_AGE: Duration = Duration::from_millis(900);
/// The screen's queueing delay from which the repair of expiring video no longer precedes it.
const MAX_PREEMPTED_BACKLOG: Duration = Duration::from_millis(40);
/// Initial repair of the screen beyond its mean loss, in standard deviations.
const SCREEN_DEVIATION_COUNT: f64 = 2.0;
/// The initial repair of a moving screen's delta frames, as a multiple of their mean loss.
const DELTA_REPAIR_FACTOR: f64 = 3.6;
/// Replaces it while keyframes end a loss.
const MIN_DELTA_REPAIR_FACTOR: f64 = 1.6;
/// The repair of expiring video starts this many times its duration before its deadline.
const EXPIRING_LEAD_FACTOR: f64 = 1.25;
/// The same for the screen's recovery, which a keyframe may yet make needless.
const RECOVERY_LEAD_FACTOR: f64 = 1.25;
/// The spare share from which late audio and the full initial repair of delta frames are sent.
const MIN_EXTRA_REPAIR_SHARE: f64 = 0.25;
/// The spare share from which repeating all video still leaves the screen enough repair.
const MIN_VIDEO_REPEAT_SHARE: f64 = 0.4;

type Jobs = Vec<Job<Work>>;

impl MediaSender {
    /// Lists the jobs that are due.
    pub(super) fn plan_jobs(&mut self, now: LocalTime) -> Jobs {
        let mut jobs = vec![Job::background(Work::Idle, Priority::Idle)];
        self.plan_video(now, &mut jobs);
        if self.pages.get_position().is_some() {
            jobs.extend(self.pages.count_due_burst(now).map(|packet_count| Job {
                work: Work::PageBurst,
                deadline: Some(now),
                packet_count,
                priority: Priority::Screen,
            }));
        } else {
            self.plan_screen(now, &mut jobs);
            self.plan_expiring_video(now, &mut jobs);
            jobs.extend(self.plan_recovery(now));
        }
        if self.spare_share >= MIN_EXTRA_REPAIR_SHARE && self.late_audio.is_due(now) {
            jobs.push(Job {
                work: Work::LateAudio,
                deadline: Some(now),
                packet_count: 1,
                priority: Priority::LateAudio,
            });
        }
        jobs
    }

    /// Returns whether the screen's keyframes end a loss sooner than the spare capacity could.
    pub(super) fn is_screen_left_to_keyframes(&self, now: LocalTime) -> bool {
        self.spare_share < MIN_EXTRA_REPAIR_SHARE
            && self.streams[SCREEN].get_keyframe_interval(now) < RANDOM_RECOVERY_DURATION
    }

    /// Returns whether the slot has room to send each video frame twice.
    pub(super) fn can_repeat_video(&self) -> bool {
        // Encoders that heavy loss has slowed have made room for the repeat, which that loss needs most.
        let min_share = match self.get_source_percent() < 100 {
            true => MIN_EXTRA_REPAIR_SHARE,
            false => MIN_VIDEO_REPEAT_SHARE,
        };
        self.spare_share >= min_share
    }

    fn plan_video(&self, now: LocalTime, jobs: &mut Jobs) {
        let priority = match self.is_slot_slow() {
            true => Priority::YieldingVideo,
            false => Priority::Video,
        };
        // Frames leave in order, so each job sends the first pending one.
        let mut first_work = None;
        for (index, frame) in self.streams[VIDEO].frames.iter().enumerate() {
            let repair_count = if now < frame.send_deadline {
                frame.initial_repair_count
            } else {
                0
            };
            let packet_count = frame.count_pending_packets(repair_count);
            if packet_count > 0 {
                jobs.push(Job {
                    work: *first_work.get_or_insert(Work::Frame {
                        stream: VIDEO,
                        index,
                    }),
                    deadline: Some(frame.send_deadline - VIDEO_SLACK),
                    packet_count,
                    priority,
                });
            }
        }
    }

    /// Repeats each video frame just before its deadline, which is about one fade after its first
    /// transmission. Beside a screen that does not move, idle repair does that.
    fn plan_expiring_video(&self, now: LocalTime, jobs: &mut Jobs) {
        let screen = &self.streams[SCREEN];
        let is_moving = screen.frames.back().is_some_and(|frame| {
            frame.content_class == Some(ContentClass::Moving)
                && now - frame.queue_time < SCREEN_REPAIR_DURATION
        });
        if !is_moving || !self.can_repeat_video() || self.is_slot_slow() {
            return;
        }
        let is_preemptive = screen.get_backlog(now, self.packet_interval) <= MAX_PREEMPTED_BACKLOG;
        let frames = self.streams[VIDEO].frames.iter().enumerate().rev();
        let mut next_start_time = None;
        for (index, frame) in frames.take_while(|(_, frame)| now < frame.get_repair_deadline()) {
            let (symbol_count, deadline) = (frame.get_symbol_count(), frame.get_repair_deadline());
            let loss_count = self
                .loss_model
                .count_repair_symbols(symbol_count, 0.0)
                .round();
            let packet_count =
                (symbol_count + loss_count as usize).saturating_sub(frame.repeat_count);
            let start_time = next_start_time.unwrap_or(deadline).min(deadline)
                - self
                    .packet_interval
                    .mul_f64(packet_count as f64 * EXPIRING_LEAD_FACTOR);
            next_start_time = Some(start_time);
            if frame.is_sent() && packet_count > 0 && start_time <= now {
                let work = Work::ExpiringVideo { index };
                jobs.push(if is_preemptive {
                    Job {
                        work,
                        deadline: Some(deadline),
                        packet_count,
                        priority: Priority::Screen,
                    }
                } else {
                    Job::background(work, Priority::ExtraRepair)
                });
            }
        }
    }

    fn plan_screen(&self, now: LocalTime, jobs: &mut Jobs) {
        let mut first_work = None;
        let frames = &self.streams[SCREEN].frames;
        // The second burst of an earlier change is useless to the receivers that lack this one.
        let newest_change_index =
            (frames.iter()).rposition(|frame| frame.is_sent() && frame.content_class.is_some());
        for (index, frame) in frames.iter().enumerate() {
            let work = Work::Frame {
                stream: SCREEN,
                index,
            };
            let packet_count = frame.count_pending_packets(frame.initial_repair_count);
            if packet_count > 0 {
                let (deadline, priority) = rank_screen_frame(now, frame, self.can_repeat_video());
                jobs.push(Job {
                    work: *first_work.get_or_insert(work),
                    deadline,
                    packet_count,
                    priority,
                });
            } else if frame.content_class == Some(ContentClass::Still) {
                let is_newest_change = newest_change_index == Some(index);
                jobs.extend(
                    self.plan_second_burst(now, frame, work)
                        .filter(|_| is_newest_change),
                );
            } else if index + 1 == frames.len()
                && self.spare_share >= MIN_EXTRA_REPAIR_SHARE
                && frame.repair_count < count_full_repair(self.loss_model, frame)
            {
                jobs.push(Job::background(work, Priority::ExtraRepair));
            }
        }
    }

    /// Returns the repair symbols against random loss that follow a frame in any case.
    pub(super) fn count_initial_repair(
        &self,
        now: LocalTime,
        stream: usize,
        frame: &QueuedFrame,
    ) -> usize {
        if stream == VIDEO && self.is_slot_slow() {
            // A repair symbol is several times as large as a delta frame, so idle repair does this.
            return 0;
        }
        if stream == VIDEO {
            return LossModel::default()
                .count_repair_symbols(frame.get_symbol_count(), 0.0)
                .ceil() as usize;
        }
        let model = self.loss_model.limit_to_required();
        if frame.is_keyframe() && !self.can_repeat_video() {
            // Loss beyond rain's comes from collisions, which destroy packets in pairs and leave no spare capacity.
            let deviation_count = SCREEN_DEVIATION_COUNT * model.loss_rate / DESIGN_LOSS_RATE + 1.0;
            return self
                .loss_model
                .count_repair_symbols(frame.get_symbol_count(), deviation_count)
                .ceil() as usize;
        }
        if frame.is_keyframe() || frame.content_class == Some(ContentClass::Still) {
            return count_full_repair(model, frame);
        }
        let delta_factor = if self.is_screen_left_to_keyframes(now) {
            MIN_DELTA_REPAIR_FACTOR
        } else {
            DELTA_REPAIR_FACTOR
        };
        // Repair covers the chain, so a fraction of a symbol can go to a later frame.
        let share = model.loss_rate + DESIGN_LOSS_RATE * (delta_factor - 1.0);
        let remainder = (share * frame.first_sequence as f64).fract();
        (share * frame.get_symbol_count() as f64 + remainder) as usize
    }

    /// Plans the repair of a whole still frame, which ends one fade after its first transmission.
    fn plan_second_burst(
        &self,
        now: LocalTime,
        frame: &QueuedFrame,
        work: Work,
    ) -> Option<Job<Work>> {
        let initial_count = frame.initial_repair_count;
        let burst_count = frame.get_symbol_count() + initial_count;
        let lead_count = burst_count.min(MAX_LEAD_PACKET_COUNT);
        let start_time = frame.queue_time + self.loss_model.fade_duration
            - self.packet_interval * lead_count as u32;
        let packet_count = frame.count_pending_packets(initial_count + lead_count + burst_count);
        (start_time <= now && packet_count > 0).then_some(Job {
            work,
            deadline: Some(now),
            packet_count,
            priority: Priority::Screen,
        })
    }

    fn plan_recovery(&mut self, now: LocalTime) -> Option<Job<Work>> {
        let screen = &mut self.streams[SCREEN];
        let (deadline, packet_count) =
            screen
                .recovery
                .poll_deficit(now, self.loss_model, self.packet_interval)?;
        let index = screen
            .frames
            .iter()
            .rposition(|frame| frame.sent_count > 0)?;
        let duration = self.packet_interval * packet_count as u32;
        (deadline <= now + duration.mul_f64(RECOVERY_LEAD_FACTOR)).then_some(Job {
            work: Work::Frame {
                stream: SCREEN,
                index,
            },
            // Later frames are useless to a receiver that needs this repair, so it precedes them.
            deadline: Some(screen.frames[index].queue_time),
            packet_count,
            priority: if deadline <= now + duration {
                Priority::Recovery
            } else {
                Priority::Screen
            },
        })
    }
}

fn count_full_repair(model: LossModel, frame: &QueuedFrame) -> usize {
    model
        .count_repair_symbols(frame.get_symbol_count(), SCREEN_DEVIATION_COUNT)
        .ceil() as usize
}

/// Returns the deadline and the priority of a screen frame's first transmission.
fn rank_screen_frame(
    now: LocalTime,
    frame: &QueuedFrame,
    is_video_repeated: bool,
) -> (Option<LocalTime>, Priority) {
    match frame.content_class {
        None => (None, Priority::Screen),
        Some(ContentClass::Still) => {
            let priority = match frame.change_time {
                Some(time) if now - time > MAX_STILL_CHANGE_AGE => Priority::OverdueScreen,
                _ => Priority::Screen,
            };
            (Some(frame.queue_time), priority)
        }
        Some(ContentClass::Moving) => {
            let max_wait = if frame.is_keyframe() {
                MAX_KEYFRAME_WAIT
            } else {
                MAX_DELTA_FRAME_WAIT
            };
            let priority = if now - frame.queue_time > max_wait {
                Priority::OverdueScreen
            } else {
                Priority::Screen
            };
            // Video that is not repeated loses little by waiting for a keyframe.
            let delay = MOVING_SCREEN_DELAY * u32::from(is_video_repeated || !frame.is_keyframe());
            (Some(frame.queue_time + delay), priority)
        }
    }
}
