//! Counts samples and collects violations.

use lectern_trace::{MILLISECOND, Micros, SECOND};
use serde::{Deserialize, Serialize};

use crate::time_set::{Span, TimeSet};
use crate::timing::Timing;

/// The length of continuously checked time that counts as one sample.
const SAMPLE_DURATION: Micros = 100 * MILLISECOND;
/// The number of violations of one check that a report shows.
pub const MAX_LISTED_VIOLATIONS: usize = 50;
/// The number of violations of one check whose evidence is retained. All are counted.
const MAX_RETAINED_VIOLATIONS: usize = 10_000;

/// A promise, or a condition for the evidence to be valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Check {
    SingleSender,
    Agreement,
    FrameIntegrity,
    ScreenFreshness,
    AudioPlayout,
    MediaContinuity,
    LateJoin,
    SilentReceivers,
    FloorStability,
    FloorProgress,
    StateSync,
    PollTally,
    FileTransfer,
    LessonIntegrity,
    ControlBudget,
    Reporting,
    ObserverAgreement,
    HostOverload,
    Coverage,
}

const CHECK_COUNT: usize = <Check as strum::EnumCount>::COUNT;

impl Check {
    pub fn is_promise(self) -> bool {
        !matches!(
            self,
            Self::Reporting | Self::ObserverAgreement | Self::HostOverload | Self::Coverage
        )
    }

    /// Returns one sentence that tells a reader of the report what the check requires.
    pub fn get_explanation(self) -> &'static str {
        match self {
            Self::SingleSender => "All stations play at most one sender in each slot at a time.",
            Self::Agreement => {
                "Within 3 s of loss clearing, each station shows who holds each slot and who presents."
            }
            Self::FrameIntegrity => {
                "Every picture shown is exactly one that its sender encoded, and none is torn or out of order."
            }
            Self::ScreenFreshness => "The shared screen that a station shows is at most 2 s old.",
            Self::AudioPlayout => {
                "Audio plays in order, once, and within the playout delay of its capture."
            }
            Self::MediaContinuity => {
                "Without an outage, a station plays at least 95% of the audio and half of the video in any 3 s."
            }
            Self::LateJoin => {
                "A station plays every source within 3 s of a start or the end of an outage."
            }
            Self::SilentReceivers => "A station transmits only when its user has asked it to.",
            Self::FloorStability => {
                "A slot or the presenter role ends only by its release or by 5 s of silence."
            }
            Self::FloorProgress => {
                "A free slot or presenter role goes to a station that asks within 10 s."
            }
            Self::StateSync => {
                "Pointer, focus areas, source lists, descriptions and questions reach every station in time."
            }
            Self::PollTally => {
                "A poll counts each answer that a user gave exactly once, through restarts and hand-overs."
            }
            Self::FileTransfer => {
                "A station stores only whole files that were sent, each once, and a file gives way while all slots are held."
            }
            Self::LessonIntegrity => {
                "What a station stores of a lesson is bit for bit what a user had on air."
            }
            Self::ControlBudget => "Control traffic takes under 5% of the channel.",
            Self::Reporting => "The run reached its end, and every running station kept its log.",
            Self::ObserverAgreement => {
                "What stations logged is what an outside observer saw them output."
            }
            Self::HostOverload => "The host that ran the test added no loss or delay of its own.",
            Self::Coverage => "Every promise that the scenario exercises has a checked sample.",
        }
    }
}

/// The sample counts of one check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Samples that were checked.
    pub checked: u64,
    /// Samples that an outage or a running timer exempted.
    pub excused: u64,
    /// Violations. One that lasts counts once.
    pub violations: u64,
}

/// One violation and its evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// The name of the promise or validity check.
    pub check: String,
    /// The scenario time at which the violation began.
    pub time_s: f64,
    /// What was expected and what the logs show.
    pub message: String,
    /// Present if a stall of the host could cause the violation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timing: Option<Timing>,
}

/// A violation's message, alone or with its timing.
pub struct Description(String, Option<Timing>);

impl From<String> for Description {
    fn from(message: String) -> Self {
        Self(message, None)
    }
}

impl<T: Into<Option<Timing>>> From<(String, T)> for Description {
    fn from((message, timing): (String, T)) -> Self {
        Self(message, timing.into())
    }
}

/// The results of all checks over a part of the evidence.
#[derive(Debug, Default)]
pub struct Findings {
    tallies: [Tally; CHECK_COUNT],
    violations: [Vec<Violation>; CHECK_COUNT],
}

impl Findings {
    pub fn get_tally(&self, check: Check) -> Tally {
        self.tallies[check as usize]
    }

    pub fn add_checked(&mut self, check: Check, count: u64) {
        self.tallies[check as usize].checked += count;
    }

    pub fn add_excused(&mut self, check: Check, count: u64) {
        self.tallies[check as usize].excused += count;
    }

    pub fn add_violation<D: Into<Description>>(
        &mut self,
        check: Check,
        time: Micros,
        describe: impl FnOnce() -> D,
    ) {
        self.tallies[check as usize].violations += 1;
        let violations = &mut self.violations[check as usize];
        if violations.len() < MAX_RETAINED_VIOLATIONS {
            let Description(message, timing) = describe().into();
            violations.push(Violation {
                check: check.to_string(),
                time_s: to_seconds(time),
                message,
                timing,
            });
        }
    }

    /// Counts one sample, which is a violation unless `is_valid`.
    pub fn check_sample<D: Into<Description>>(
        &mut self,
        check: Check,
        time: Micros,
        is_valid: bool,
        describe: impl FnOnce() -> D,
    ) {
        self.add_checked(check, 1);
        if !is_valid {
            self.add_violation(check, time, describe);
        }
    }

    /// Counts the samples of `scope`, and returns the instants that `excused` leaves to be checked.
    pub fn count_time(&mut self, check: Check, scope: &TimeSet, excused: &TimeSet) -> TimeSet {
        let count_samples = |duration: Micros| (duration as u64).div_ceil(SAMPLE_DURATION as u64);
        let checked = scope - excused;
        self.add_checked(check, count_samples(checked.get_duration()));
        self.add_excused(
            check,
            count_samples(scope.get_duration() - checked.get_duration()),
        );
        checked
    }

    /// Adds one violation for each span of `violations`.
    pub fn add_violations<D: Into<Description>>(
        &mut self,
        check: Check,
        violations: &TimeSet,
        describe: impl Fn(Micros) -> D,
    ) {
        for span in violations.iter() {
            self.add_violation(check, span.start, || {
                let Description(message, timing) = describe(span.start).into();
                (format!("From {}, {message}", format_span(&span)), timing)
            });
        }
    }

    /// Adds the counts of `other`, and retains the earliest violations of both.
    pub fn merge(&mut self, other: Self) {
        for (tally, other) in self.tallies.iter_mut().zip(other.tallies) {
            tally.checked += other.checked;
            tally.excused += other.excused;
            tally.violations += other.violations;
        }
        for (violations, other) in self.violations.iter_mut().zip(other.violations) {
            violations.extend(other);
            sort_violations(violations);
            violations.truncate(MAX_RETAINED_VIOLATIONS);
        }
    }

    /// Returns the first [`MAX_LISTED_VIOLATIONS`] violations of each check, and the other retained ones, each in time order.
    pub fn into_violations(self) -> (Vec<Violation>, Vec<Violation>) {
        let (mut listed, mut further) = (Vec::new(), Vec::new());
        for mut violations in self.violations {
            sort_violations(&mut violations);
            further.extend(violations.split_off(violations.len().min(MAX_LISTED_VIOLATIONS)));
            listed.extend(violations);
        }
        sort_violations(&mut listed);
        sort_violations(&mut further);
        (listed, further)
    }
}

fn sort_violations(violations: &mut [Violation]) {
    violations.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
}

pub fn to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

pub fn to_milliseconds(time: Micros) -> f64 {
    time as f64 / MILLISECOND as f64
}

pub fn format_time(time: Micros) -> String {
    format!("{:.3} s", to_seconds(time))
}

pub fn format_span(span: &Span) -> String {
    format!("{:.3} to {}", to_seconds(span.start), format_time(span.end))
}

/// Returns a sentence that lists the outages of the 7 s before `time`.
pub fn describe_outages(outages: &TimeSet, time: Micros) -> String {
    let spans = Vec::from_iter(
        outages
            .clip(&(time - 7 * SECOND..time))
            .iter()
            .map(|span| format_span(&span)),
    );
    let list = if spans.is_empty() {
        "none".to_owned()
    } else {
        spans.join(", ")
    };
    format!("Outages in the 7 s before {}: {list}.", format_time(time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_findings_list_the_earliest_violations_and_retain_the_next() {
        let [mut even, mut odd] = [Findings::default(), Findings::default()];
        for index in 0..6000 {
            even.add_violation(Check::Agreement, 2 * index * SECOND, String::new);
            odd.add_violation(Check::Agreement, (2 * index + 1) * SECOND, String::new);
        }
        even.merge(odd);
        assert_eq!(even.get_tally(Check::Agreement).violations, 12_000);
        let (listed, further) = even.into_violations();
        assert_eq!(listed.len(), 50);
        let times_s = listed
            .iter()
            .chain(&further)
            .map(|violation| violation.time_s);
        assert!(times_s.eq((0..10_000).map(f64::from)));
    }
}
