//! Derives the faults that an operator can act on, and logs when each begins and ends.

use std::collections::BTreeMap;
use std::time::Duration;

use lectern_record::RecordingStatus;
use lectern_types::limits::PLAYOUT_DELAYS_MS;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorStatus, LinkStats, LocalTime, WaitReason};
use lectern_wire::FORMAT_VERSION;

use crate::disk::DiskMonitor;
use crate::{Problem, ProblemKind};

/// Time for which a single occurrence stays listed.
const INCIDENT_LIFETIME: Duration = Duration::from_secs(10);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Consecutive health checks without an echo that are a fault, and no longer a fade.
const NO_ECHO_CHECK_COUNT: u32 = 3;
/// Corruption rejects a few of the packets that arrive. A fault rejects at least one in this many,
/// as one holder of four with the wrong key does.
const REJECTION_DIVISOR: u64 = 10;

/// Consecutive health checks with a long delay that are a fault, and no longer a stall.
const DELAY_CHECK_COUNT: usize = 5;
/// What the playout delay needs beyond the channel delay: a 20 ms frame, and its hand-over.
const MIN_PLAYOUT_MARGIN: Duration = Duration::from_millis(30);
/// The least margin of a recommended playout delay, which leaves time for repair.
const RECOMMENDED_PLAYOUT_MARGIN: Duration = Duration::from_millis(100);
/// A recommendation raises the playout delay by a multiple of this, so that jitter does not change it.
const PLAYOUT_STEP: Duration = Duration::from_millis(150);

/// The most that a power cut may take from a recording.
const MAX_RECORDING_BACKLOG: Duration = Duration::from_secs(2);
/// A longer time between two health checks means that the process was paused.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The state of the link at one health check.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkSample {
    pub stats: LinkStats,
    pub floor_status: FloorStatus,
    /// Time since any datagram arrived.
    pub silence: Duration,
    pub local_drop_count: u64,
}

pub(crate) struct Diagnosis {
    pub downlink_description: String,
    receive_buffer_bytes: usize,
    pub disk_monitors: Vec<DiskMonitor>,
    previous_sample: LinkSample,
    no_echo_check_count: u32,
    max_delays: [Duration; DELAY_CHECK_COUNT],
    recording_failure_count: u64,
    recording_check_time: Option<LocalTime>,
    /// The message and the expiry time of each current problem.
    problems: BTreeMap<ProblemKind, (String, LocalTime)>,
}

impl Diagnosis {
    pub fn new(downlink_description: String, receive_buffer_bytes: usize) -> Self {
        Self {
            downlink_description,
            receive_buffer_bytes,
            disk_monitors: Vec::new(),
            previous_sample: LinkSample::default(),
            no_echo_check_count: 0,
            max_delays: Default::default(),
            recording_failure_count: 0,
            recording_check_time: None,
            problems: BTreeMap::new(),
        }
    }

    pub fn get_problems(&self) -> Vec<Problem> {
        self.problems
            .iter()
            .map(|(&kind, (message, _))| Problem {
                kind,
                message: message.clone(),
            })
            .collect()
    }

    /// Lists a problem until the first health check after `expiry_time`.
    pub fn report_problem(&mut self, expiry_time: LocalTime, kind: ProblemKind, message: String) {
        if self
            .problems
            .get(&kind)
            .is_none_or(|(previous, _)| *previous != message)
        {
            tracing::warn!("{kind}: {message}");
        }
        self.problems.insert(kind, (message, expiry_time));
    }

    /// Lists a problem that occurred at `now` for long enough that an operator can see it.
    pub fn report_incident(&mut self, now: LocalTime, kind: ProblemKind, message: String) {
        self.report_problem(now + INCIDENT_LIFETIME, kind, message);
    }

    pub fn clear_problem(&mut self, kind: ProblemKind) {
        if self.problems.remove(&kind).is_some() {
            log_resolution(kind);
        }
    }

    pub fn expire_problems(&mut self, now: LocalTime) {
        for (kind, _) in self
            .problems
            .extract_if(.., |_, (_, expiry_time)| *expiry_time < now)
        {
            log_resolution(kind);
        }
    }

    /// Lists each disk fault, unless another problem of its kind is current.
    pub fn check_disks(&mut self, now: LocalTime) {
        let faults = self
            .disk_monitors
            .iter()
            .filter_map(DiskMonitor::check_operations);
        for (kind, message) in Vec::from_iter(faults) {
            if (self.problems.get(&kind)).is_none_or(|&(_, expiry_time)| expiry_time < now) {
                self.report_problem(now, kind, message);
            }
        }
    }

    pub fn check_recording(&mut self, now: LocalTime, status: RecordingStatus) {
        let has_failed = status.failure_count > self.recording_failure_count;
        self.recording_failure_count = status.failure_count;
        // Frames also age while the process is paused, which is no fault of the disk.
        let was_running = self
            .recording_check_time
            .replace(now)
            .is_some_and(|time| now - time <= MAX_CHECK_INTERVAL);
        let is_slow = was_running && status.backlog > MAX_RECORDING_BACKLOG;
        if !has_failed && !is_slow {
            return;
        }
        let mut message = status
            .error
            .filter(|_| has_failed)
            .unwrap_or("the disk is too slow for the recording".into());
        if let Some(exponent) = status.dropped_frame_count.checked_ilog10() {
            // The message is logged when it changes, so it has one significant digit of the count.
            let unit = 10_u64.pow(exponent);
            let frame_count = status.dropped_frame_count / unit * unit;
            message +=
                &format!("; at least {frame_count} frames dropped since the station started");
        }
        self.report_incident(now, ProblemKind::Recording, message);
    }

    /// `max_delay` is the highest channel delay with jitter, if a slot is being received.
    pub fn check_playout_delay(
        &mut self,
        now: LocalTime,
        playout_delay: Duration,
        max_delay: Option<Duration>,
    ) {
        self.max_delays.rotate_left(1);
        self.max_delays[0] = max_delay.unwrap_or_default();
        let lasting_delay = self.max_delays.into_iter().min().unwrap_or_default();
        if !lasting_delay.is_zero() && playout_delay < lasting_delay + MIN_PLAYOUT_MARGIN {
            let shortfall = lasting_delay + RECOMMENDED_PLAYOUT_MARGIN - playout_delay;
            let recommended_ms = playout_delay.as_millis()
                + shortfall
                    .as_millis()
                    .next_multiple_of(PLAYOUT_STEP.as_millis());
            let max_delay_ms = *PLAYOUT_DELAYS_MS.end();
            let max_playout_delay = Duration::from_millis(max_delay_ms);
            let remedy = if max_playout_delay < lasting_delay + MIN_PLAYOUT_MARGIN {
                format!("they exceed the longest --playout-delay-ms, {max_delay_ms}")
            } else {
                format!(
                    "raise --playout-delay-ms from {} to {}",
                    playout_delay.as_millis(),
                    recommended_ms.min(max_delay_ms.into())
                )
            };
            let message =
                format!("the channel's delay and jitter leave audio too little time; {remedy}");
            self.report_incident(now, ProblemKind::PlayoutDelay, message);
        }
    }

    fn check_slot_rate(&mut self, now: LocalTime, stats: [&LinkStats; 2]) {
        if let [Some(_), Some(rate_kbps)] = stats.map(|stats| stats.reduced_slot_rate_kbps) {
            let message = format!(
                "the slot carries only about {rate_kbps} kbit/s, so video and the screen are reduced; \
                 unless rain is the cause, lower --slot-rate-kbps to the modem's rate"
            );
            self.report_incident(now, ProblemKind::SlotRate, message);
        }
    }

    pub fn check_link(&mut self, now: LocalTime, sample: LinkSample) {
        let previous = std::mem::replace(&mut self.previous_sample, sample);
        if sample.silence >= SILENCE_TIMEOUT {
            let message = format!(
                "nothing is arriving at {}; nobody is on air, or the modem, the cable or the address is wrong",
                self.downlink_description
            );
            self.report_problem(now, ProblemKind::NothingArriving, message);
        }
        self.no_echo_check_count = match sample.floor_status {
            FloorStatus::Waiting(WaitReason::NoEcho) | FloorStatus::NoEcho(_) => {
                self.no_echo_check_count + 1
            }
            _ => 0,
        };
        if self.no_echo_check_count >= NO_ECHO_CHECK_COUNT {
            let message =
                "no echo of this station's packets is heard; check --uplink and the transmitter";
            self.report_problem(now, ProblemKind::NoEcho, message.into());
        }
        if sample.stats.collision_count > previous.stats.collision_count {
            let message = "another station is sending in this station's slot";
            self.report_incident(now, ProblemKind::Collisions, message.into());
        }
        if sample.local_drop_count > previous.local_drop_count {
            let message = format!(
                "the receive buffer of {} bytes overflowed; raise net.core.rmem_max \
                 or reduce this host's load",
                self.receive_buffer_bytes
            );
            self.report_incident(now, ProblemKind::LocalDrops, message);
        }
        self.check_slot_rate(now, [&previous.stats, &sample.stats]);
        self.check_rejections(now, &previous.stats, &sample.stats);
    }

    fn check_rejections(&mut self, now: LocalTime, old: &LinkStats, new: &LinkStats) {
        let get_increase = |get_count: fn(&LinkStats) -> u64| get_count(new) - get_count(old);
        let accepted_count = get_increase(|stats| {
            stats
                .slots
                .iter()
                .map(|slot| slot.received_packet_count)
                .sum()
        });
        let is_frequent = |get_count| get_increase(get_count) * REJECTION_DIVISOR > accepted_count;
        let message = "packets fail authentication with every key in --key-file";
        let foreign_slot_count = new
            .has_foreign_sender
            .into_iter()
            .filter(|&is_foreign| is_foreign)
            .count();
        if foreign_slot_count > 0 {
            let message = format!(
                "{message}: senders with another key hold {foreign_slot_count} of the {SLOT_COUNT} slots, \
                 and this station does not claim their slots"
            );
            self.report_incident(now, ProblemKind::WrongKey, message);
        } else if is_frequent(|stats| stats.rejected.unauthenticated) {
            self.report_incident(now, ProblemKind::WrongKey, message.into());
        }
        if let Some(version) = new.unreadable_version
            && is_frequent(|stats| stats.rejected.newer_version + stats.rejected.older_version)
        {
            let (kind, outdated_station) = if version > FORMAT_VERSION {
                (ProblemKind::NewerFormatVersion, "this station")
            } else {
                (ProblemKind::OlderFormatVersion, "the sender")
            };
            let message = format!(
                "packets have format version {version} and this station reads only version \
                 {FORMAT_VERSION}; upgrade {outdated_station}"
            );
            self.report_incident(now, kind, message);
        }
        if is_frequent(|LinkStats { rejected, .. }| {
            rejected.truncated + rejected.oversized + rejected.malformed
        }) {
            let message = format!(
                "datagrams at {} are not Lectern packets",
                self.downlink_description
            );
            self.report_incident(now, ProblemKind::ForeignTraffic, message);
        }
    }
}

fn log_resolution(kind: ProblemKind) {
    tracing::info!("{kind}: resolved");
}

#[cfg(test)]
mod tests {
    use lectern_types::{GrantId, Slot};

    use super::*;

    fn diagnose_sample(
        diagnosis: &mut Diagnosis,
        time_s: i64,
        sample: LinkSample,
    ) -> Vec<ProblemKind> {
        let now = LocalTime::from_micros(time_s * 1_000_000);
        diagnosis.check_link(now, sample);
        diagnosis.expire_problems(now);
        diagnosis.problems.keys().copied().collect()
    }

    #[test]
    fn slow_channel_names_the_playout_delay_to_use() {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        let mut get_problems = |max_delay_ms, check_count| {
            for _ in 0..check_count {
                diagnosis.check_playout_delay(
                    LocalTime::default(),
                    Duration::from_millis(400),
                    Some(Duration::from_millis(max_delay_ms)),
                );
            }
            diagnosis.get_problems()
        };
        assert!(get_problems(302, 10).is_empty());
        assert!(get_problems(900, DELAY_CHECK_COUNT - 1).is_empty());
        assert!(get_problems(421, 1)[0].message.ends_with("from 400 to 550"));
        assert!(get_problems(372, 1)[0].message.ends_with("from 400 to 550"));
    }

    fn diagnose_recording(check_times_ms: &[i64], status: RecordingStatus) -> Option<String> {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        for time_ms in check_times_ms {
            diagnosis.check_recording(LocalTime::from_micros(time_ms * 1000), status.clone());
        }
        Some(diagnosis.get_problems().pop()?.message)
    }

    #[test]
    fn recording_backlog_above_two_seconds_is_reported_unless_the_process_was_paused() {
        let build_status = |backlog_ms| RecordingStatus {
            backlog: Duration::from_millis(backlog_ms),
            ..RecordingStatus::default()
        };
        assert!(diagnose_recording(&[0, 500], build_status(1900)).is_none());
        assert!(diagnose_recording(&[0, 500], build_status(2100)).is_some());
        assert!(diagnose_recording(&[0, 5000], build_status(5000)).is_none());
    }

    #[test]
    fn recording_problem_names_the_rounded_count_of_dropped_frames() {
        let status = RecordingStatus {
            dropped_frame_count: 3999,
            failure_count: 3999,
            ..RecordingStatus::default()
        };
        let message = diagnose_recording(&[0], status).unwrap();
        assert!(message.contains("too slow") && message.contains("at least 3000 frames"));
    }

    #[test]
    fn missing_echo_is_reported_at_the_third_consecutive_check() {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        let grant = GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        };
        let (on_air, no_echo) = (FloorStatus::OnAir(grant), FloorStatus::NoEcho(grant));
        let waiting = FloorStatus::Waiting(WaitReason::NoEcho);
        let statuses = [waiting, no_echo, on_air, waiting, no_echo, no_echo, on_air];
        let report_times = (0..).zip(statuses).filter(|&(time_s, floor_status)| {
            let sample = LinkSample {
                floor_status,
                ..LinkSample::default()
            };
            diagnose_sample(&mut diagnosis, time_s, sample) == [ProblemKind::NoEcho]
        });
        assert_eq!(Vec::from_iter(report_times), [(5, no_echo)]);
    }

    #[test]
    fn message_does_not_repeat_its_kind() {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        let mut sample = LinkSample::default();
        sample.stats.collision_count = 1;
        sample.stats.rejected.unauthenticated = 1;
        sample.local_drop_count = 1;
        assert_eq!(diagnose_sample(&mut diagnosis, 0, sample).len(), 3);
        for Problem { kind, message } in diagnosis.get_problems() {
            assert!(!message.starts_with(&kind.to_string().replace('_', " ")));
        }
    }

    #[test]
    fn collision_is_listed_for_ten_seconds() {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        let mut sample = LinkSample::default();
        sample.stats.collision_count = 1;
        assert_eq!(
            diagnose_sample(&mut diagnosis, 0, sample),
            [ProblemKind::Collisions]
        );
        assert_eq!(
            diagnose_sample(&mut diagnosis, 10, sample),
            [ProblemKind::Collisions]
        );
        assert_eq!(diagnose_sample(&mut diagnosis, 11, sample), []);
    }

    #[test]
    fn corruption_is_not_a_wrong_key_but_one_holder_of_four_is() {
        let mut diagnosis = Diagnosis::new(String::new(), 0);
        let mut sample = LinkSample::default();
        sample.stats.slots[0].received_packet_count = 950;
        sample.stats.rejected.unauthenticated = 50;
        assert_eq!(diagnose_sample(&mut diagnosis, 0, sample), []);
        sample.stats.slots[0].received_packet_count += 750;
        sample.stats.rejected.unauthenticated += 250;
        assert_eq!(
            diagnose_sample(&mut diagnosis, 1, sample),
            [ProblemKind::WrongKey]
        );
    }
}
