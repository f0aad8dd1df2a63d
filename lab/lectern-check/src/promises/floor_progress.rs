//! A free slot or presenter role goes to somebody within 10 s while an eligible station asks for it.

use lectern_trace::{CommandSummary, Micros, SECOND};

use super::file_transfer::find_file_only_times;
use crate::findings::{Check, Findings, format_span};
use crate::terms::SHORT_OUTAGE;
use crate::time_set::{ALL_TIME, TimeSet, get_length};
use crate::timeline::Timeline;
use crate::truth::{Process, ProcessIndex, Role, RoleGrant, Truth};

const PROGRESS_LIMIT: Micros = 10 * SECOND;
const MAX_BACKOFF: Micros = 60 * SECOND;
/// The longest time for which the last free slot may be kept for a silent presenter.
const KEEPING_LIMIT: Micros = 600 * SECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let roles =
        Vec::from_iter(Role::iter_all().map(|role| (role, find_granted_times(truth, role))));
    let reserved_times = find_reserved_times(truth, &roles);
    let kept_times = find_kept_times(truth, &roles);
    for (index, process) in truth
        .run
        .processes
        .iter()
        .enumerate()
        .filter(|(_, process)| process.is_sender())
    {
        let (outages, backoffs) = (find_outages(truth, process), find_backoffs(truth, process));
        let exempt = &outages | &backoffs;
        let holdings: TimeSet = iter_effective_role_grants(truth)
            .filter(|role_grant| truth.grants[role_grant.grant].holder == index)
            .map(|role_grant| role_grant.period.span.clone())
            .collect();
        let slot_requests = &(&process.find_floor_request_times() - &holdings) - &reserved_times;
        let excluded_times = &kept_times - &find_role_request_times(process);
        let slot_requests = &slot_requests - &excluded_times;
        let presenter_requests = find_presenter_requests(truth, index);
        for (role, occupied) in &roles {
            let requests = if *role == Role::Presenter {
                &presenter_requests
            } else {
                &slot_requests
            };
            let waits = requests - occupied;
            findings.add_excused(
                Check::FloorProgress,
                (&waits & &exempt).iter().count() as u64,
            );
            // A backoff only extends the deadline, so a grant during it is a sample that met it.
            let early_grant_count = (&waits - &outages)
                .iter()
                .filter(|wait| backoffs.contains(wait.end - 1) && occupied.contains(wait.end))
                .count();
            findings.add_checked(Check::FloorProgress, early_grant_count as u64);
            for wait in (&waits - &exempt).iter() {
                let deadline = wait.start + PROGRESS_LIMIT;
                findings.check_sample(Check::FloorProgress, deadline, wait.end <= deadline, || {
                    format!(
                        "From {}, {role} was free and {} asked for it without an outage, but nobody got it. \
                         After 10 s the station's floor status was {:?}.",
                        format_span(&wait),
                        process.id,
                        truth.senders[index].floor_status.get_value(deadline)
                    )
                });
            }
        }
    }
}

/// Returns the instants at which a presenter reserves a slot and only one is free.
fn find_reserved_times(truth: &Truth, roles: &[(Role, TimeSet)]) -> TimeSet {
    let reservations = truth.iter_role_grants(Role::Presenter).map(|presenter| {
        let commands = truth
            .get_holder(&truth.grants[presenter.grant])
            .commands
            .iter();
        let changes = commands.filter_map(|entry| match entry.command {
            CommandSummary::ReserveSlot(is_reserved) => Some((entry.submit_time, is_reserved)),
            CommandSummary::SetSeminarEnded(true) => Some((entry.submit_time, false)),
            _ => None,
        });
        let times =
            Timeline::from_iter(changes).select_times(&ALL_TIME, |&is_reserved| is_reserved);
        &times & &presenter.leases
    });
    &TimeSet::from_iter(reservations) - &find_two_free_times(roles)
}

/// Returns the instants at which the only free slot is that of a presenter that fell silent without a release.
fn find_kept_times(truth: &Truth, roles: &[(Role, TimeSet)]) -> TimeSet {
    let mut kept_times = Vec::new();
    for (role, occupied) in roles {
        let grants = truth.grants.iter();
        for grant in grants.filter(|grant| Role::Slot(grant.id.slot) == *role) {
            for silence_start in grant
                .traffic
                .presenter_announcements
                .iter()
                .map(|span| span.end)
            {
                let window = silence_start..silence_start + KEEPING_LIMIT;
                let ends = truth.grants.iter().flat_map(|other| {
                    let slot_announcements = (other.id.slot == grant.id.slot)
                        .then_some(&other.traffic.other_announcements);
                    std::iter::once(&other.traffic.presenter_announcements)
                        .chain(slot_announcements)
                });
                let ends =
                    ends.filter_map(|times| Some(times.find_overlapping(&window).next()?.start));
                let releases = grant
                    .traffic
                    .releases
                    .iter()
                    .map(|release| release.send_time);
                let end = (ends.chain(releases.filter(|time| window.contains(time))))
                    .fold(window.end, Micros::min);
                kept_times
                    .push(occupied.complement_within(&(silence_start..end.max(silence_start))));
            }
        }
    }
    &TimeSet::from_iter(kept_times) - &find_two_free_times(roles)
}

fn find_two_free_times(roles: &[(Role, TimeSet)]) -> TimeSet {
    let (mut one_free, mut two_free) = (TimeSet::default(), TimeSet::default());
    for (_, occupied) in roles.iter().filter(|(role, _)| *role != Role::Presenter) {
        let free = occupied.complement_within(&ALL_TIME);
        two_free = &two_free | &(&one_free & &free);
        one_free = &one_free | &free;
    }
    two_free
}

/// Returns the instants at which `process` need not make progress.
pub fn find_exempt_times(truth: &Truth, process: &Process) -> TimeSet {
    &find_outages(truth, process) | &find_backoffs(truth, process)
}

fn find_granted_times(truth: &Truth, role: Role) -> TimeSet {
    iter_effective_role_grants(truth)
        .filter(|role_grant| role_grant.role == role)
        .flat_map(|role_grant| role_grant.leases.iter())
        .collect()
}

/// Omits each role that its holder reported, never used, and dropped without a release or an outage.
fn iter_effective_role_grants(truth: &Truth) -> impl Iterator<Item = &RoleGrant> {
    truth.role_grants.iter().filter(|role_grant| {
        let (period, grant) = (&role_grant.period, &truth.grants[role_grant.grant]);
        grant.traffic.transmitting.overlaps(&period.span)
            || period.release_time.is_some()
            || period.span.end >= truth.run.end
            || truth.find_sender_outages(grant).overlaps(&period.span)
    })
}

/// Returns the requester's backoffs after cuts on a silent channel.
fn find_backoffs(truth: &Truth, process: &Process) -> TimeSet {
    let link = truth.get_link(process.id.station);
    let backoffs: TimeSet = link
        .cuts
        .iter()
        .map(|cut| cut.end..cut.end + get_length(&cut).min(MAX_BACKOFF))
        .collect();
    &backoffs - &truth.on_air_times
}

/// Returns the requester's outages other than short fades.
fn find_outages(truth: &Truth, process: &Process) -> TimeSet {
    let link = truth.get_link(process.id.station);
    TimeSet::from_iter([
        link.downlink_outages.select_longer_than(SHORT_OUTAGE),
        link.uplink_outages.select_longer_than(SHORT_OUTAGE),
        &link.cuts | &process.pauses,
    ])
}

/// Returns the instants at which the user of `process` asks for the presenter role.
fn find_role_request_times(process: &Process) -> TimeSet {
    let changes = process
        .commands
        .iter()
        .filter_map(|entry| match entry.command {
            CommandSummary::RequestPresenter => Some((entry.submit_time, true)),
            CommandSummary::ReleasePresenter
            | CommandSummary::HandOverPresenter(_)
            | CommandSummary::ReleaseFloor => Some((entry.submit_time, false)),
            _ => None,
        });
    Timeline::from_iter(changes).select_times(&process.lifetime, |&is_requested| is_requested)
}

/// Returns the instants at which the process asks for the presenter role and is the holder of a slot.
fn find_presenter_requests(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let requests = find_role_request_times(&truth.run.processes[index]);
    let eligible: TimeSet = truth
        .role_grants
        .iter()
        .filter(|other| other.role != Role::Presenter && truth.grants[other.grant].holder == index)
        .flat_map(|other| other.leases.iter())
        .collect();
    &(&requests & &eligible) - &find_file_only_times(truth, index)
}
