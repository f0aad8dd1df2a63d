//! Every promise that the scenario exercises has a checked sample.

use lectern_trace::{Micros, SECOND};
use lectern_types::MediaKind;

use crate::findings::{Check, Findings};
use crate::time_set::{TimeSet, get_length};
use crate::truth::{Process, Truth};

/// A station or a source that runs this long without a scripted fault outlasts every timer.
const MIN_ACTIVE_DURATION: Micros = 7 * SECOND;
/// A request that lasts this long without a scripted fault leads to an established grant.
const MIN_REQUEST_DURATION: Micros = 15 * SECOND;

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    let lasts = |process: &Process, times: &TimeSet, duration| {
        (times - &truth.find_scripted_faults(process))
            .iter()
            .any(|span| get_length(&span) >= duration)
    };
    let processes = &truth.run.processes;
    let has_station = processes.iter().any(|process| {
        lasts(
            process,
            &process.lifetime.clone().into(),
            MIN_ACTIVE_DURATION,
        )
    });
    let has_request = processes.iter().any(|process| {
        lasts(
            process,
            &process.find_floor_request_times(),
            MIN_REQUEST_DURATION,
        )
    });
    let [has_audio, has_video, has_screen] = MediaKind::ALL.map(|kind| {
        let mut grants = truth.grants.iter();
        grants.any(|grant| {
            lasts(
                truth.get_holder(grant),
                &grant.sources[kind as usize].active,
                MIN_ACTIVE_DURATION,
            )
        })
    });
    let has_source = has_audio || has_video || has_screen;
    // A grant becomes established only when another station names its holder.
    let has_witness = truth.grants.iter().any(|grant| {
        let holder = truth.get_holder(grant);
        let held = truth
            .find_scripted_faults(holder)
            .complement_within(&grant.held)
            .clip(&holder.lifetime);
        let mut others = truth
            .run
            .iter_local_processes()
            .filter(|process| process.id != holder.id);
        others.any(|process| lasts(process, &held.clip(&process.lifetime), MIN_ACTIVE_DURATION))
    });
    // Weather alone can leave no 3 s without an outage, so fades count here.
    let has_clear_media = truth.grants.iter().any(|grant| {
        let sources = grant.sources.iter();
        sources
            .filter(|source| source.kind != MediaKind::Screen)
            .any(|source| {
                let sent = &source.active - &source.outages;
                truth.run.iter_local_processes().any(|process| {
                    let received = &sent - &truth.get_link(process.id.station).downlink_outages;
                    lasts(
                        process,
                        &received.clip(&process.lifetime),
                        MIN_ACTIVE_DURATION,
                    )
                })
            })
    });
    let has_tally = truth
        .senders
        .iter()
        .any(|sender| !sender.answers.is_empty());
    let promises = [
        (Check::SingleSender, has_source),
        (Check::Agreement, has_station),
        (Check::FrameIntegrity, has_video || has_screen),
        (Check::ScreenFreshness, has_screen),
        (Check::AudioPlayout, has_audio),
        (Check::MediaContinuity, has_clear_media),
        (Check::LateJoin, has_source),
        (Check::SilentReceivers, true),
        (Check::FloorStability, has_witness),
        (Check::FloorProgress, has_request),
        (Check::StateSync, has_source),
        (Check::PollTally, has_tally),
        (
            Check::LessonIntegrity,
            has_source && !truth.run.stored_lessons.is_empty(),
        ),
        (Check::ControlBudget, has_request || has_source),
    ];
    for (promise, _) in promises
        .into_iter()
        .filter(|&(_, is_exercised)| is_exercised)
    {
        let tally = findings.get_tally(promise);
        findings.check_sample(Check::Coverage, truth.run.end, tally.checked > 0, || {
            format!(
                "The scenario exercises {promise}, but no sample was checked ({} were excused).",
                tally.excused
            )
        });
    }
}
