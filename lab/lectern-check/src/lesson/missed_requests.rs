//! What a speaker captured after a request to mute or release that it could not receive. Only its
//! user may let that be delivered, and no scenario action does.

use lectern_trace::{CommandSummary, Micros, SECOND, StationIndex};
use lectern_types::Slot;

use super::disk::DiskHistory;
use super::logs::{Logs, RecordIndex};
use crate::findings::{Check, Findings, format_time};
use crate::time_set::get_length;
use crate::truth::Truth;

/// A shorter loss of both links is a fade, after which the request still arrives.
const MIN_OUTAGE_DURATION: Micros = 4 * SECOND;
/// A frame from just before a link returns may still go on air live.
const RETURN_MARGIN: Micros = 2 * SECOND;

pub struct MissedRequest {
    time: Micros,
    speaker: StationIndex,
    records: Vec<RecordIndex>,
}

pub fn list_missed_requests(truth: &Truth, logs: &Logs) -> Vec<MissedRequest> {
    let commands = truth
        .run
        .processes
        .iter()
        .flat_map(|process| &process.commands);
    let requests = commands.filter_map(|entry| match entry.command {
        CommandSummary::AskSpeaker(slot) => Some((entry.response_time, slot)),
        _ => None,
    });
    requests
        .filter_map(|(time, slot)| find_missed_request(truth, logs, time, slot))
        .collect()
}

fn find_missed_request(
    truth: &Truth,
    logs: &Logs,
    time: Micros,
    slot: Slot,
) -> Option<MissedRequest> {
    let grants = truth
        .grants
        .iter()
        .filter(|grant| grant.id.slot == slot && grant.held.contains(&time));
    let grant = grants.max_by_key(|grant| grant.held.start)?;
    let speaker = truth.get_holder(grant).id.station;
    let link = truth.get_link(speaker);
    let outages = &link.uplink_outages & &(&link.downlink_cuts | &link.downlink_fades);
    let outage = outages
        .find_span(time)
        .filter(|outage| get_length(outage) >= MIN_OUTAGE_DURATION)?;
    let span = time + truth.run.info.channel_delay..outage.end - RETURN_MARGIN;
    let own_logs = logs.logs.iter().filter(|(id, _)| id.turn.grant == grant.id);
    let records = own_logs.flat_map(|(_, log)| log.records.clone());
    Some(MissedRequest {
        time,
        speaker,
        records: records
            .filter(|&index| span.contains(&logs.records[index].time))
            .collect(),
    })
}

pub fn check_disk(requests: &[MissedRequest], disk: &DiskHistory, findings: &mut Findings) {
    let first = disk.processes[0];
    // A copy of the speaker's own disk has its undelivered records.
    let is_other =
        |request: &&MissedRequest| request.speaker != first.id.station && first.disk.is_none();
    for request in requests.iter().filter(is_other) {
        let held_time = request
            .records
            .iter()
            .filter_map(|&index| disk.get_held_time(index))
            .min();
        findings.check_sample(Check::LessonIntegrity, held_time.unwrap_or(request.time), held_time.is_none(), || {
            format!(
                "station {} stored what station {} captured after it missed the presenter's request at {}, without its user's confirmation.",
                first.id.station,
                request.speaker,
                format_time(request.time)
            )
        });
    }
}
