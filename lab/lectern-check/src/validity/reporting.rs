//! Every running station reports its heartbeats, its captures and the grants under which it sends media.

use lectern_trace::scenario::{GeneratedContent, ScreenContent, ScreenSettings};
use lectern_trace::{HEARTBEAT_INTERVAL, Micros, SECOND};
use lectern_types::MediaKind;

use crate::findings::{Check, Findings, format_span};
use crate::playback::Playback;
use crate::terms::CONVERGENCE_LIMIT;
use crate::truth::{Grant, Source, Truth};

/// The longest running time between two heartbeats.
const MAX_HEARTBEAT_GAP: Micros = 3 * HEARTBEAT_INTERVAL;
/// The longest interval between generated slides, relative to `slide_s`.
const MAX_SLIDE_INTERVAL_RATIO: f64 = 1.2;

pub fn check_playback(playback: &Playback, findings: &mut Findings) {
    let process = playback.receiver.process;
    let (mut previous_time, mut limit) = (process.lifetime.start.max(0), CONVERGENCE_LIMIT);
    for time in playback
        .heartbeats
        .iter()
        .map(|&(time, _)| time.max(0))
        .chain([process.lifetime.end])
    {
        let gap = previous_time..time;
        let running_time = process.pauses.complement_within(&gap).get_duration();
        findings.check_sample(Check::Reporting, gap.start, running_time <= limit, || {
            format!(
                "From {}, {} was running and logged no heartbeat.",
                format_span(&gap),
                process.id
            )
        });
        (previous_time, limit) = (time, MAX_HEARTBEAT_GAP);
    }
    if let Some(status) = &process.unexpected_exit {
        findings.add_violation(Check::Reporting, process.lifetime.end, || {
            format!("{} exited unexpectedly: {status}", process.id)
        });
    }
}

pub fn check_run(truth: &Truth, findings: &mut Findings) {
    findings.check_sample(
        Check::Reporting,
        truth.run.end,
        !truth.run.is_interrupted,
        || "The run was interrupted before the end of its scenario.".to_owned(),
    );
    for grant in &truth.grants {
        grant
            .sources
            .iter()
            .for_each(|source| check_captures(truth, grant, source, findings));
    }
    for (sender, traffic) in &truth.channel.traffic {
        if let Some(index) = *sender {
            findings.add_violations(
                Check::Reporting,
                &traffic.unreported_media.clip(&(0..truth.run.end)),
                |_| {
                    format!(
                        "{} sent media under a grant that its log does not report.",
                        truth.run.processes[index].id
                    )
                },
            );
        }
    }
}

/// A source that hangs has no frames to lose and no changes to miss, so no promise would notice it.
fn check_captures(truth: &Truth, grant: &Grant, source: &Source, findings: &mut Findings) {
    let process = truth.get_holder(grant);
    for (span, settings) in source
        .active
        .iter()
        .flat_map(|span| process.screen_settings.iter_segments(&span))
    {
        let Some(idle_time) = get_max_idle_time(source.kind, settings) else {
            continue;
        };
        let captures = source.find_captures(&span).iter().copied();
        let gaps = [span.start]
            .into_iter()
            .chain(captures.clone())
            .zip(captures.chain([span.end]));
        let limit = idle_time + CONVERGENCE_LIMIT;
        for (start, end) in gaps.filter(|(start, end)| end - start > limit) {
            let running_time = process
                .pauses
                .complement_within(&(start..end))
                .get_duration();
            findings.check_sample(Check::Reporting, start, running_time <= limit, || {
                format!(
                    "From {}, the {} source of {} was active and captured nothing new.",
                    format_span(&(start..end)),
                    source.kind.as_str(),
                    process.id
                )
            });
        }
    }
}

/// Returns the longest time for which a slide stays, 0 for moving content, or `None` if it may never change.
fn get_max_idle_time(kind: MediaKind, settings: &ScreenSettings) -> Option<Micros> {
    match (kind, GeneratedContent::try_from(&settings.screen)) {
        (MediaKind::Screen, _) if matches!(settings.screen, ScreenContent::Directory(_)) => None,
        (MediaKind::Screen, Ok(GeneratedContent::Static)) => None,
        (MediaKind::Screen, Ok(GeneratedContent::Slides)) => {
            Some((MAX_SLIDE_INTERVAL_RATIO * settings.slide_s * SECOND as f64) as Micros)
        }
        _ => Some(0),
    }
}
