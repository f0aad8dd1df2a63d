//! Counts the screen repair that the unluckiest receiver needs to stay fresh.
//!
//! Nobody reports a loss, so each frame is assumed to start one at some receiver: by random loss
//! alone, and by a fade. Repair or a later keyframe must end that loss in time.

use std::time::Duration;

use lectern_types::LocalTime;

use super::frame::QueuedFrame;
use crate::loss_model::{DESIGN_FADE_DURATION, LossModel};

/// The age at which a replaced picture is stale.
const FRESHNESS_LIMIT: Duration = Duration::from_secs(2);
/// The part of that limit for jitter, decoding and busy hosts.
const FRESHNESS_MARGIN: Duration = Duration::from_millis(130);
/// A frame without a `change_time` that is older when it is queued was captured before its source went on air.
const MAX_ENCODING_DELAY: Duration = Duration::from_millis(300);
/// The time within which random loss is repaired at the unluckiest receiver.
pub(super) const RANDOM_RECOVERY_DURATION: Duration = Duration::from_millis(550);
/// The time for which random loss may have stalled a receiver when a fade takes a keyframe.
const PRECEDING_STALL: Duration = Duration::from_millis(250);
/// After a longer stall, no repair that follows a fade is in time.
const MAX_PRECEDING_STALL: Duration = Duration::from_millis(900);
/// Covers rain and the collisions of requesters that receive nothing.
const MAX_RECOVERED_LOSS_RATE: f64 = 0.2;
/// The unluckiest receiver's random loss beyond the mean, in standard deviations.
const RANDOM_DEVIATION_COUNT: f64 = 4.0;
/// The same for a receiver that also had a fade.
const FADE_DEVIATION_COUNT: f64 = 3.0;

/// A receiver that began to lose symbols in one frame.
#[derive(Debug, Default)]
struct AssumedLoss {
    /// The frame's first source symbol.
    first_sequence: u64,
    /// The end of the source symbols that a repair window must cover.
    end_sequence: u64,
    deadline: LocalTime,
    /// The deadline of a fade that starts in this frame, without those of earlier frames.
    own_deadline: LocalTime,
    /// The latest end of the fade, or `None` for random loss alone.
    fade_end_time: Option<LocalTime>,
    /// Source symbols sent until `fade_end_time`.
    faded_count: usize,
    source_count: usize,
    /// Repair symbols over the screen alone that were sent after `fade_end_time`.
    repair_count: usize,
    /// Those that also cover video.
    joint_repair_count: usize,
    /// The frame's source symbols that are still queued.
    unsent_count: usize,
}

/// The assumed losses of the screen's current chain that repair has not yet ended.
#[derive(Debug, Default)]
pub(super) struct RecoveryTracker {
    losses: Vec<AssumedLoss>,
    /// Until the next keyframe, receivers may lack every change since this time.
    pub stall_time: Option<LocalTime>,
}

impl RecoveryTracker {
    /// Records that the newest sent source symbol of `frame` left at `now`.
    pub fn record_source(&mut self, now: LocalTime, frame: &QueuedFrame, channel_delay: Duration) {
        let fade_end_time = now + DESIGN_FADE_DURATION;
        if frame.sent_count == 1 {
            self.add_losses(now, frame, channel_delay);
        }
        for loss in &mut self.losses {
            if loss.first_sequence == frame.first_sequence {
                loss.fade_end_time = loss.fade_end_time.and(Some(fade_end_time));
                loss.unsent_count = frame.count_pending_packets(0);
            }
            let is_faded = Some(now) <= loss.fade_end_time;
            if is_faded || loss.end_sequence == 0 {
                loss.end_sequence = frame.get_sequences().end;
            }
            loss.faded_count += usize::from(is_faded);
            loss.source_count += 1;
        }
    }

    fn add_losses(&mut self, now: LocalTime, frame: &QueuedFrame, channel_delay: Duration) {
        let change_time = match frame.change_time {
            Some(time) => time.max(frame.queue_time - MAX_PRECEDING_STALL),
            None => (frame.capture_time).max(frame.queue_time - MAX_ENCODING_DELAY),
        };
        let own_deadline = change_time + FRESHNESS_LIMIT - FRESHNESS_MARGIN - channel_delay;
        let mut fade_deadline = own_deadline;
        let mut random_deadline = now + RANDOM_RECOVERY_DURATION;
        if frame.is_keyframe() {
            let stall_duration = change_time - self.stall_time.take().unwrap_or(change_time);
            fade_deadline =
                fade_deadline - stall_duration.clamp(PRECEDING_STALL, MAX_PRECEDING_STALL);
            // The keyframe must arrive by the deadline of each earlier fade, which may also reach it.
            for loss in self.losses.drain(..) {
                match loss.fade_end_time {
                    Some(time) if time < now => {
                        random_deadline = random_deadline.min(loss.own_deadline)
                    }
                    Some(_) => fade_deadline = fade_deadline.min(loss.own_deadline),
                    None => {}
                }
            }
        }
        let assumptions = [(random_deadline, None), (fade_deadline, Some(now))];
        self.losses
            .extend(assumptions.map(|(deadline, fade_end_time)| AssumedLoss {
                first_sequence: frame.first_sequence,
                deadline,
                own_deadline,
                fade_end_time,
                ..AssumedLoss::default()
            }));
    }

    /// Records a repair symbol that covers the screen up to `end_sequence`.
    pub fn record_repair(&mut self, now: LocalTime, end_sequence: u64, covers_video: bool) {
        for loss in &mut self.losses {
            let is_useful = loss.fade_end_time < Some(now) && loss.end_sequence <= end_sequence;
            loss.repair_count += usize::from(is_useful && !covers_video);
            loss.joint_repair_count += usize::from(is_useful && covers_video);
        }
    }

    /// Forgets the losses that have ended. Returns the deadline and the missing repair symbols of
    /// the one whose repair must start first.
    pub fn poll_deficit(
        &mut self,
        now: LocalTime,
        model: LossModel,
        packet_interval: Duration,
    ) -> Option<(LocalTime, usize)> {
        let model = LossModel {
            loss_rate: model.loss_rate.min(MAX_RECOVERED_LOSS_RATE),
            ..model
        };
        let max_faded_count = DESIGN_FADE_DURATION
            .div_duration_f64(packet_interval)
            .ceil() as usize;
        // The video that the same receiver lost uses up this many of the joint symbols at most.
        let video_count = model.count_transfer_packets(max_faded_count);
        let mut deficits = Vec::new();
        self.losses.retain(|loss| {
            if Some(now) <= loss.fade_end_time {
                return true;
            }
            let deviation_count = loss
                .fade_end_time
                .map_or(RANDOM_DEVIATION_COUNT, |_| FADE_DEVIATION_COUNT);
            let random_count = model.count_repair_symbols(loss.source_count, deviation_count);
            let required_count = loss.unsent_count
                + loss.faded_count.min(max_faded_count)
                + random_count.ceil() as usize;
            let missing_count = required_count.saturating_sub(
                loss.repair_count + loss.joint_repair_count.saturating_sub(video_count),
            );
            deficits.extend((missing_count > 0).then_some((loss.deadline, missing_count)));
            missing_count > 0
        });
        deficits
            .into_iter()
            .min_by_key(|&(deadline, count)| deadline - packet_interval * count as u32)
    }
}
