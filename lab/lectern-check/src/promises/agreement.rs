//! Within 3 s of a change or an outage, a station names the true holders and the true presenter.

use lectern_trace::Micros;
use lectern_types::Holder;

use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::lease::Lease;
use crate::playback::Receiver;
use crate::terms::{ANNOUNCEMENT_INTERVAL, CONVERGENCE_LIMIT, EXPIRY_LIMIT, list_recovery_spans};
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::truth::{Grant, Role, Tenure, Truth};

/// Appends the receiver's violations to `breaches`, and counts its samples in `findings`. Returns
/// the longest time that it took to agree, or `None` if it was never judged.
pub fn check_receiver(
    truth: &Truth,
    leases: &[Lease],
    receiver: &Receiver,
    findings: &mut Findings,
) -> Option<Micros> {
    let times = Role::iter_all().filter_map(|role| {
        let leases = leases
            .iter()
            .filter(|lease| lease.tenure.role == role)
            .collect();
        RoleJudge {
            truth,
            receiver,
            role,
            leases,
        }
        .check_views(findings)
    });
    times.max()
}

/// Judges one receiver's view of one role, which has a timer of its own.
struct RoleJudge<'a> {
    truth: &'a Truth,
    receiver: &'a Receiver<'a>,
    role: Role,
    leases: Vec<&'a Lease<'a>>,
}

impl RoleJudge<'_> {
    fn check_views(&self, findings: &mut Findings) -> Option<Micros> {
        let span = &self.receiver.span;
        let timers = self.list_timers();
        let running_timers = TimeSet::from_iter(timers.clone());
        let start_up = TimeSet::from(span.start..span.start + CONVERGENCE_LIMIT);
        let judged = findings.count_time(
            Check::Agreement,
            &span.clone().into(),
            &(&running_timers | &start_up),
        );

        let (false_names, expired_names) = self.find_false_names();
        let omissions = self.leases.iter().map(|lease| self.find_omissions(lease));
        let disagreements: TimeSet = omissions.chain([false_names]).collect();
        // A new station has 3 s to learn of a holder, but no time in which to deny a silent one.
        let denials: TimeSet = self
            .leases
            .iter()
            .map(|lease| self.find_denials(lease))
            .collect();
        let breach_times = TimeSet::from_iter([
            &disagreements & &judged,
            &(&denials & &disagreements) - &self.find_denial_excuses(&timers),
            expired_names,
        ]);
        findings.add_breaches(Check::Agreement, &breach_times, |time| {
            self.describe_breach(time)
        });

        let times = disagreements.iter().map(|disagreement| {
            let started_timers = timers.iter().filter(|timer| timer.start < disagreement.end);
            let restart_time = started_timers
                .map(|timer| timer.end - CONVERGENCE_LIMIT)
                .fold(disagreement.start, Micros::max);
            (disagreement.end - restart_time).max(0)
        });
        times.max().or((judged.get_duration() > 0).then_some(0))
    }

    /// A view that predates a change or an outage may be stale. A process spawned later has no such view.
    fn find_denial_excuses(&self, timers: &[Span]) -> TimeSet {
        let spawn_time = self.receiver.span.start;
        timers
            .iter()
            .filter(|timer| timer.start >= spawn_time)
            .cloned()
            .collect()
    }

    /// Lists one span for each change and outage. It ends 3 s after the timer restarts.
    fn list_timers(&self) -> Vec<Span> {
        let starts = self.leases.iter().map(|lease| lease.span.start);
        let released = self
            .leases
            .iter()
            .filter(|lease| lease.span.end == lease.tenure.holding.span.end);
        let ends = released.map(|lease| lease.span.end);
        let changes = starts
            .chain(ends)
            .map(|time| time..time + CONVERGENCE_LIMIT);
        changes
            .chain(list_recovery_spans(
                &self.receiver.outages,
                CONVERGENCE_LIMIT,
            ))
            .collect()
    }

    /// Returns when the receiver names a false holder, and when it names one silent for over 8 s.
    fn find_false_names(&self) -> (TimeSet, TimeSet) {
        let receiver = self.receiver;
        let names = receiver
            .floor
            .map_values(&receiver.span, |view| self.role.get_holder(view).cloned());
        let (mut false_names, mut expired_names) = (Vec::new(), Vec::new());
        for (span, holder) in names.iter_segments(&receiver.span) {
            let Some(holder) = holder else { continue };
            let Some(grant) = self.find_named_grant(holder) else {
                false_names.push(span.into());
                continue;
            };
            let tenures = self
                .truth
                .iter_tenures(self.role)
                .filter(|tenure| self.truth.grants[tenure.grant].id == grant.id);
            let nameable: TimeSet = tenures.flat_map(|tenure| tenure.nameable.iter()).collect();
            false_names.push(nameable.complement_within(&span));
            expired_names.push(grant.activity.find_silences(EXPIRY_LIMIT).clip(&span));
        }
        let stopped = receiver
            .process
            .pauses
            .offset_bounds(0, ANNOUNCEMENT_INTERVAL);
        (
            TimeSet::from_iter(false_names),
            &TimeSet::from_iter(expired_names) - &stopped,
        )
    }

    fn find_named_grant(&self, holder: &Holder) -> Option<&Grant> {
        let grant = &self.truth.grants[self.truth.find_grant(holder.grant)?];
        (*self.truth.get_holder(grant).name == *holder.name).then_some(grant)
    }

    /// Returns when the receiver should name the holder of `lease` and does not.
    fn find_omissions(&self, lease: &Lease) -> TimeSet {
        let (receiver, span) = (self.receiver, &lease.span);
        let omissions = lease
            .find_naming_times(receiver, span)
            .complement_within(span)
            .clip(&receiver.span);
        let expired = lease.find_expiries(receiver.process.id.station, CONVERGENCE_LIMIT);
        let silences = lease.grant.activity.find_silences(0).clip(span);
        let unknown = receiver
            .floor
            .select_times(span, |view| self.role.is_unknown(view));
        let mut uninformed = &unknown & &silences.offset_bounds(0, CONVERGENCE_LIMIT);
        if uninformed.overlaps(&receiver.span) {
            uninformed = &uninformed - &self.find_informed_times(lease);
        }
        &omissions - &(&expired | &uninformed)
    }

    /// Returns when the holder of `lease` is established and silent, and the receiver does not say `unknown`.
    fn find_denials(&self, lease: &Lease) -> TimeSet {
        let statements = self
            .receiver
            .floor
            .select_times(&lease.established, |view| !self.role.is_unknown(view));
        &statements & &lease.grant.activity.find_silences(0)
    }

    /// Returns the instants from the first proof that the receiver knew the holder in its role.
    fn find_informed_times(&self, lease: &Lease) -> TimeSet {
        let (receiver, held) = (self.receiver, &lease.tenure.holding.span);
        let channel_delay = self.truth.run.info.channel_delay;
        let silences = lease.grant.activity.find_silences(0);
        let earliest_time = receiver.ready_time.max(held.start);
        let descriptions = lease.grant.activity.descriptions.iter();
        // The socket of a paused process may overflow.
        let delivery_times = descriptions
            .filter(|description| {
                description.delivery_time >= earliest_time
                    && (description.is_presenting || self.role != Role::Presenter)
                    && !description.lost_by.contains(&receiver.process.id.station)
                    && !receiver.process.pauses.contains(description.delivery_time)
            })
            .map(|description| description.delivery_time);
        // Only the last descriptions before a silence are retained. The view proves the earlier ones.
        let namings = &lease.find_naming_times(receiver, held) - &silences;
        let naming_times = namings.iter().map(|naming| naming.start + channel_delay);
        let first_time = delivery_times.chain(naming_times).min();
        first_time
            .map(|time| time + ANNOUNCEMENT_INTERVAL..FOREVER)
            .into_iter()
            .collect()
    }

    /// Returns the true holder's lease if the receiver does not name it at `time`.
    fn find_omitted_lease(&self, time: Micros) -> Option<&Lease<'_>> {
        let view = self.receiver.floor.get_value(time);
        let mut leases = self.leases.iter().copied();
        leases.find(|lease| lease.span.contains(&time) && !lease.is_named_in(view))
    }

    /// Returns the last tenure of `grant` in this role that began by `time`.
    fn find_last_tenure(&self, grant: &Grant, time: Micros) -> Option<&Tenure> {
        self.truth
            .iter_tenures(self.role)
            .filter(|tenure| self.truth.grants[tenure.grant].id == grant.id)
            .filter(|tenure| tenure.holding.span.start <= time)
            .last()
    }

    fn describe_breach(&self, time: Micros) -> String {
        let view = self.receiver.floor.get_value(time);
        let expected = match self.find_omitted_lease(time) {
            Some(lease) => format!(
                "{} had held it since {} and {}{}",
                self.truth.describe_grant(lease.grant),
                format_time(lease.span.start),
                lease.describe_silence(time),
                self.describe_hidden_packets(lease, time)
                    .unwrap_or_default()
            ),
            None => self.describe_false_name(self.role.get_holder(view), time),
        };
        format!(
            "{} showed {} as {}, but {expected}. {}",
            self.receiver.process.id,
            self.role,
            self.role.describe_view(view),
            describe_outages(&self.receiver.outages, time)
        )
    }

    /// Returns a clause if an outage of the receiver hid the start of the holder's silence at `time`.
    fn describe_hidden_packets(&self, lease: &Lease, time: Micros) -> Option<String> {
        let silence = lease.grant.activity.find_silences(0).find_span(time)?;
        let last_arrival_time = silence.start + self.truth.run.info.channel_delay;
        let outage = self.receiver.outages.find_span(last_arrival_time)?;
        let hidden_duration = format_time(last_arrival_time - outage.start);
        Some(format!(", and an outage hid its last {hidden_duration}"))
    }

    fn describe_false_name(&self, holder: Option<&Holder>, time: Micros) -> String {
        let Some(grant) = holder.and_then(|holder| self.find_named_grant(holder)) else {
            return "no process of that name held that grant".to_owned();
        };
        match self
            .find_last_tenure(grant, time)
            .map(|tenure| &tenure.holding.span)
        {
            Some(held) if held.end <= time => {
                format!("that holder gave it up at {}", format_time(held.end))
            }
            Some(_) => "that holder had been silent for 8 s".to_owned(),
            None => "that station had not won it".to_owned(),
        }
    }
}
