//! After 3 clear seconds a station names the holder of each role, and it never names a false one.

use lectern_trace::{MILLISECOND, Micros};
use lectern_types::{FloorView, Holder};

use crate::findings::{Check, Findings, describe_outages, format_time, to_milliseconds};
use crate::lease::Lease;
use crate::playback::Receiver;
use crate::terms::{ANNOUNCEMENT_INTERVAL, CONVERGENCE_LIMIT, EXPIRY_LIMIT, list_recovery_spans};
use crate::time_set::{FOREVER, Span, TimeSet, intersect_spans};
use crate::timing::{Stage, Timing};
use crate::truth::{Grant, Role, RoleGrant, Truth};

/// A named grant is live while its `silence_ms` is below this value.
const LIVE_LIMIT_MS: u32 = 1000;
/// The most by which `silence_ms` plus the channel delay may understate a silence.
const MAX_UNDERSTATEMENT: Micros = 100 * MILLISECOND;

/// Returns the longest time that the receiver took to agree, or `None` if it was never checked.
pub fn check_receiver(
    truth: &Truth,
    leases: &[Lease],
    receiver: &Receiver,
    findings: &mut Findings,
) -> Option<Micros> {
    let times = Role::iter_all().filter_map(|role| {
        let scope = receiver.span.clone().into();
        let clear = findings.count_time(Check::Agreement, &scope, &receiver.find_unclear_times());
        let checker = RoleChecker {
            truth,
            receiver,
            role,
            clear,
        };
        let role_leases = leases.iter().filter(|lease| lease.role_grant.role == role);
        let delays = Vec::from_iter(role_leases.map(|lease| checker.check_lease(lease, findings)));
        let delay = delays
            .into_iter()
            .fold(checker.check_names(findings), Micros::max);
        (checker.clear.get_duration() > 0 || delay > 0).then_some(delay)
    });
    times.max()
}

/// Returns the instants at which `receiver`, if its last 3 s were clear, must no longer name
/// `grant` in `role`, because the grant gave the role up before them.
pub fn find_released_times(
    truth: &Truth,
    receiver: &Receiver,
    role: Role,
    grant: &Grant,
) -> TimeSet {
    let periods = Vec::from_iter(iter_wins(truth, role, grant).map(|win| &win.period.span));
    let next_starts = periods.iter().skip(1).map(|period| period.start);
    let released = periods.iter().zip(next_starts.chain([FOREVER]));
    released
        .map(|(period, next_start)| {
            let overdue = period.end + CONVERGENCE_LIMIT..next_start;
            let receipt_time = find_receipt_time(receiver, role, grant, period);
            let informed = receipt_time + CONVERGENCE_LIMIT..next_start;
            &grant.unclear_times.complement_within(&overdue) | &informed.into()
        })
        .collect()
}

/// Iterates over the times that `grant` won `role`, in order.
fn iter_wins<'a>(
    truth: &'a Truth,
    role: Role,
    grant: &'a Grant,
) -> impl Iterator<Item = &'a RoleGrant> {
    truth
        .iter_role_grants(role)
        .filter(|win| truth.grants[win.grant].id == grant.id)
}

/// Returns when `receiver` first received the release that ended `period`, or [`FOREVER`].
fn find_receipt_time(receiver: &Receiver, role: Role, grant: &Grant, period: &Span) -> Micros {
    let process = receiver.process;
    let receipt = grant.traffic.releases.iter().find(|release| {
        (release.ends_slot || role == Role::Presenter)
            && release.send_time >= period.start
            && release.delivery_time >= period.end.max(receiver.ready_time)
            && !release.lost_by.contains(&process.id.station)
            && !process.pauses.contains(release.delivery_time)
    });
    receipt.map_or(FOREVER, |release| release.delivery_time)
}

/// Checks one receiver's view of one role.
struct RoleChecker<'a> {
    truth: &'a Truth,
    receiver: &'a Receiver<'a>,
    role: Role,
    /// The instants whose last 3 s were clear for the receiver.
    clear: TimeSet,
}

impl RoleChecker<'_> {
    /// Checks clauses 1, 3 and 4. Returns the longest time that the receiver took to name the holder live.
    fn check_lease(&self, lease: &Lease, findings: &mut Findings) -> Micros {
        let (floor, grant) = (&self.receiver.floor, lease.grant);
        let window = intersect_spans(&lease.span, &self.receiver.span);
        if window.is_empty() {
            return 0;
        }
        let not_live = floor.select_times(&window, |view| {
            !lease.is_named_in(view) || view.silence_ms[grant.id.slot.index()] >= LIVE_LIMIT_MS
        });
        let unnamed = floor.select_times(&window, |view| !lease.is_named_in(view));
        let free = floor.select_times(&window, |view| self.role.is_free(view));
        let channel_delay = self.truth.run.info.channel_delay;
        let free = &free - &lease.find_expiries(self.receiver.process, channel_delay);
        let settled = lease.span.start + CONVERGENCE_LIMIT..lease.span.end;
        let clauses = [
            (
                &not_live.clip(&settled) - &grant.unclear_times,
                "its last 3 s were clear",
            ),
            (
                &unnamed & &lease.relayed,
                "the holder of another slot had named it for 3 s",
            ),
            (free.clip(&lease.established), "its grant was established"),
        ];
        let mut unreported = self.clear.clip(&window);
        for (times, reason) in clauses {
            self.add_violations(&(&times & &unreported), findings, |time| {
                format!(
                    "{} had held it since {}, {reason}, and {}",
                    self.truth.describe_grant(grant),
                    format_time(lease.span.start),
                    lease.describe_silence(time)
                )
            });
            unreported = &unreported - &times;
        }
        self.measure_delay(&not_live, grant)
    }

    /// Checks every grant that the receiver names. Returns the longest time that it took to drop
    /// one that had given up the role.
    fn check_names(&self, findings: &mut Findings) -> Micros {
        let receiver = self.receiver;
        let names = receiver
            .floor
            .map_values(&receiver.span, |view| self.role.get_holder(view).cloned());
        let paused = receiver
            .process
            .pauses
            .offset_bounds(0, ANNOUNCEMENT_INTERVAL);
        let mut delay = 0;
        for (span, holder) in names.iter_segments(&receiver.span) {
            let Some(holder) = holder else { continue };
            let running = paused.complement_within(&span);
            let Some(grant) = self.find_named_grant(holder) else {
                self.add_violations(&running, findings, |_| {
                    "no process of that name held that grant".to_owned()
                });
                continue;
            };
            self.check_invariants(grant, &span, &running, findings);
            delay = delay.max(self.check_release(grant, &span, findings));
        }
        delay
    }

    /// Checks what holds at every instant of `running`, the part of `span` outside pauses.
    fn check_invariants(
        &self,
        grant: &Grant,
        span: &Span,
        running: &TimeSet,
        findings: &mut Findings,
    ) {
        let first_win = iter_wins(self.truth, self.role, grant).next();
        let win_time = first_win.map_or(FOREVER, |win| win.period.span.start);
        self.add_violations(&running.clip(&(-FOREVER..win_time)), findings, |_| {
            "that station had not won it".to_owned()
        });
        let expired = running & &grant.traffic.find_silences(EXPIRY_LIMIT);
        self.add_violations(&expired, findings, |_| {
            "that holder had been silent for 8 s".to_owned()
        });
        let silences = grant.traffic.find_silences(0);
        let understated = &self.find_understated_times(grant, span, &silences) & running;
        let understated = &understated - &expired;
        findings.add_violations(Check::Agreement, &understated, |time| {
            let silence = silences.find_span(time).map_or(0, |span| time - span.start);
            let truth = format!(
                "that holder had been silent for {:.0} ms",
                to_milliseconds(silence)
            );
            let end = understated.find_span(time).map_or(time, |span| span.end);
            let path = [Stage::Protocol(self.receiver.process.id)];
            let latency = end - time + MAX_UNDERSTATEMENT;
            let timing = Timing::from_latency(&path, end, latency, MAX_UNDERSTATEMENT);
            (self.describe_violation(time, &truth), timing)
        });
    }

    /// A logged `silence_ms` grows with time, and stays below its next step until the next record.
    fn find_understated_times(&self, grant: &Grant, span: &Span, silences: &TimeSet) -> TimeSet {
        let allowance = self.truth.run.info.channel_delay + MAX_UNDERSTATEMENT;
        let mut understated = TimeSet::default();
        for silence in silences.find_overlapping(span) {
            let views = self.receiver.floor.iter_segments(span);
            for (segment, view) in views.filter(|(segment, _)| segment.end > silence.start) {
                let shown_ms = view.silence_ms[grant.id.slot.index()];
                let step_ms = (shown_ms + 1).next_multiple_of(FloorView::SILENCE_STEP_MS);
                let get_limit =
                    |ms: u32| silence.start + Micros::from(ms) * MILLISECOND + allowance;
                let start = if segment.start > get_limit(shown_ms) {
                    segment.start
                } else {
                    get_limit(step_ms)
                };
                understated.push_span(start..segment.end.min(silence.end), 0);
            }
        }
        understated
    }

    /// Checks clause 2 during `span`. Returns the longest time for which `grant` was named after its end.
    fn check_release(&self, grant: &Grant, span: &Span, findings: &mut Findings) -> Micros {
        let wins = iter_wins(self.truth, self.role, grant);
        let periods: TimeSet = wins.map(|win| win.period.span.clone()).collect();
        let released = find_released_times(self.truth, self.receiver, self.role, grant);
        self.add_violations(&(&released.clip(span) & &self.clear), findings, |time| {
            let period = periods.iter().rfind(|period| period.end <= time);
            let end = period.map_or(time, |period| period.end);
            format!("that holder gave it up at {}", format_time(end))
        });
        self.measure_delay(&periods.complement_within(span), grant)
    }

    /// Returns the longest of `disagreements`, each counted from the last outage that restarted its timer.
    fn measure_delay(&self, disagreements: &TimeSet, grant: &Grant) -> Micros {
        let delays = disagreements.iter().map(|disagreement| {
            let timers = [&self.receiver.outages, &grant.outages]
                .into_iter()
                .flat_map(|outages| list_recovery_spans(outages, CONVERGENCE_LIMIT));
            let restart_time = timers
                .filter(|timer| timer.start < disagreement.end)
                .map(|timer| timer.end - CONVERGENCE_LIMIT)
                .fold(disagreement.start, Micros::max);
            disagreement.end - restart_time
        });
        delays.fold(0, Micros::max)
    }

    fn find_named_grant(&self, holder: &Holder) -> Option<&Grant> {
        let grant = &self.truth.grants[self.truth.find_grant(holder.grant)?];
        (*self.truth.get_holder(grant).name == *holder.name).then_some(grant)
    }

    /// `describe_truth` returns a clause that contradicts the view at the given time.
    fn add_violations(
        &self,
        times: &TimeSet,
        findings: &mut Findings,
        describe_truth: impl Fn(Micros) -> String,
    ) {
        findings.add_violations(Check::Agreement, times, |time| {
            self.describe_violation(time, &describe_truth(time))
        });
    }

    fn describe_violation(&self, time: Micros, truth: &str) -> String {
        format!(
            "{} showed {} as {}, but {truth}. {}",
            self.receiver.process.id,
            self.role,
            self.role.describe_view(self.receiver.floor.get_value(time)),
            describe_outages(&self.receiver.outages, time)
        )
    }
}
