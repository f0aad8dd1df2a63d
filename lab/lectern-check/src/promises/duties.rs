//! The time within which a process that knows better must correct a presenter.

use lectern_trace::Micros;

use super::floor_progress::find_exempt_times;
use super::poll_tally::{PROGRESS_LIMIT, find_change_times, find_free_slot_times};
use crate::findings::{Check, Findings, format_span, format_time};
use crate::terms::CONVERGENCE_LIMIT;
use crate::time_set::TimeSet;
use crate::truth::{ProcessIndex, RoleGrant, Truth};

/// A process that has an entry, or its removal.
pub struct Keeper {
    pub index: ProcessIndex,
    /// Since when it has that.
    pub time: Micros,
}

pub struct Duties<'a> {
    truth: &'a Truth,
    /// For each process, the instants at which it must return to a presenter what that one lacks.
    duty_times: Vec<TimeSet>,
}

impl<'a> Duties<'a> {
    pub fn new(truth: &'a Truth) -> Self {
        let free_times = find_free_slot_times(truth);
        let duty_times = (truth.run.processes.iter().enumerate()).map(|(index, process)| {
            let Some(start_time) = process.find_first_use_time() else {
                return TimeSet::default();
            };
            let opportunities = &free_times | &truth.find_holding_times(index);
            &opportunities.clip(&(start_time..process.lifetime.end))
                - &find_exempt_times(truth, process)
        });
        Self {
            truth,
            duty_times: duty_times.collect(),
        }
    }

    /// Checks that `presenter` does not go on having a defect at `defect_times` while one of `keepers` owes
    /// the correction. `describe_defect` returns the words between the presenter and that keeper.
    pub fn check_defect(
        &self,
        presenter: &RoleGrant,
        defect_times: &TimeSet,
        keepers: &[Keeper],
        findings: &mut Findings,
        describe_defect: impl FnOnce() -> String,
    ) {
        if defect_times.get_duration() < CONVERGENCE_LIMIT {
            return;
        }
        let (truth, grant) = (self.truth, &self.truth.grants[presenter.grant]);
        let holder = truth.get_holder(grant);
        let interruptions =
            &find_exempt_times(truth, holder) | &find_change_times(truth, presenter);
        let find_violation = |keeper: &Keeper| {
            let times = defect_times.clip(&(keeper.time..holder.lifetime.end));
            let (waits, limit) = match keeper.index == grant.holder {
                true => (&times - &holder.pauses, CONVERGENCE_LIMIT),
                false => (
                    &(&times & &self.duty_times[keeper.index]) - &interruptions,
                    PROGRESS_LIMIT,
                ),
            };
            let wait = waits.select_longer_than(limit).iter().next()?;
            Some((keeper.index, keeper.time, wait, limit))
        };
        if let Some((index, time, wait, limit)) = keepers.iter().find_map(find_violation) {
            findings.add_violation(Check::PollTally, wait.start + limit, || {
                format!(
                    "From {}, the presenter {} {} {} had had since {}.",
                    format_span(&wait),
                    truth.describe_grant(grant),
                    describe_defect(),
                    truth.run.processes[index].id,
                    format_time(time)
                )
            });
        }
    }
}
