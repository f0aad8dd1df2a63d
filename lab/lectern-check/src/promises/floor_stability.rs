//! An established grant ends only by its user's release or by 5 s of its holder's silence.

use lectern_trace::{CommandSummary, Micros, SECOND};

use crate::findings::{Check, Findings, describe_outages, format_time};
use crate::lease::Lease;
use crate::playback::Receiver;
use crate::time_set::{FOREVER, Span};
use crate::truth::{Truth, is_countdown_accepted};

const OUTAGE_WINDOW: Micros = 7 * SECOND;
const MAX_OUTAGE_DURATION: Micros = SECOND;

pub fn check_lease(truth: &Truth, lease: &Lease, receivers: &[Receiver], findings: &mut Findings) {
    let end = lease
        .find_rightful_end()
        .min(lease.role_grant.period.release_time.unwrap_or(FOREVER));
    let protected = lease.established.start..end.min(truth.run.end);
    if protected.is_empty() {
        return;
    }
    check_holder(truth, lease, findings);
    for receiver in receivers {
        check_receiver(truth, lease, &protected, receiver, findings);
    }
}

/// Checks that a station complies only with a countdown that a console showed and its user let run out.
pub fn check_countdowns(truth: &Truth, findings: &mut Findings) {
    for (process, sender) in truth.run.processes.iter().zip(&truth.senders) {
        let countdowns = sender.expired_countdowns.iter();
        for &(time, action) in countdowns.filter(|&&(time, _)| time < truth.run.end) {
            let is_accepted = is_countdown_accepted(process, time);
            findings.check_sample(Check::FloorStability, time, is_accepted, || {
                format!(
                    "{} complied with a countdown ({action:?}) that no console had shown for 15 s, or that its user had declined.",
                    process.id
                )
            });
        }
    }
}

fn check_holder(truth: &Truth, lease: &Lease, findings: &mut Findings) {
    let (period, time) = (&lease.role_grant.period, lease.find_rightful_end());
    let is_dropped = !is_resumed(truth, lease)
        && period.release_time.is_none()
        && period.span.end == time
        && time < truth.run.end;
    let expiries = lease.find_expiries(truth.get_holder(lease.grant), truth.run.info.channel_delay);
    findings.check_sample(
        Check::FloorStability,
        time,
        !is_dropped || expiries.contains(time),
        || {
            let holder = truth.describe_grant(lease.grant);
            format!(
                "{holder} gave up {}. {}",
                lease.role_grant.role,
                describe_lease(lease, time)
            )
        },
    );
}

/// Returns whether the station's next process continued the role at its end here, or its user had released it.
fn is_resumed(truth: &Truth, lease: &Lease) -> bool {
    let (role_grant, time) = (lease.role_grant, lease.role_grant.period.span.end);
    truth.iter_resumptions().any(|(index, _, resumed)| {
        let is_continued = (truth.iter_role_grants(role_grant.role))
            .any(|next| next.grant == index && next.period.span.start == time);
        let is_released = truth.get_holder(resumed).commands.iter().any(|entry| {
            entry.command == CommandSummary::ReleasePresenter && entry.submit_time <= time
        });
        index == role_grant.grant + 1 && resumed.held.start == time && (is_continued || is_released)
    })
}

fn check_receiver(
    truth: &Truth,
    lease: &Lease,
    protected: &Span,
    receiver: &Receiver,
    findings: &mut Findings,
) {
    for naming in lease.find_naming_times(receiver, protected).iter() {
        let time = naming.end;
        if time == protected.end {
            findings.add_checked(Check::FloorStability, 1);
        } else if receiver
            .outages
            .clip(&(time - OUTAGE_WINDOW..time))
            .get_duration()
            > MAX_OUTAGE_DURATION
            || lease
                .find_expiries(receiver.process, truth.run.info.channel_delay)
                .contains(time)
        {
            findings.add_excused(Check::FloorStability, 1);
        } else {
            findings.check_sample(Check::FloorStability, time, false, || {
                let role = lease.role_grant.role;
                format!(
                    "{} changed {role} from {} to {}. {} {}",
                    receiver.process.id,
                    truth.describe_grant(lease.grant),
                    role.describe_view(receiver.floor.get_value(time)),
                    describe_lease(lease, time),
                    describe_outages(&receiver.outages, time)
                )
            });
        }
    }
}

fn describe_lease(lease: &Lease, time: Micros) -> String {
    format!(
        "The grant was established at {}, its user had not released it, and {}.",
        format_time(lease.established.start),
        lease.describe_silence(time)
    )
}
