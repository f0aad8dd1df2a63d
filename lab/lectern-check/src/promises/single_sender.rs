//! A station follows one sender per slot, and no two senders' simultaneous media is output anywhere.

use std::collections::BTreeMap;

use lectern_trace::{MILLISECOND, Micros, ProcessId, SECOND};
use lectern_types::{MediaKind, Slot};

use crate::findings::{Check, Findings};
use crate::playback::{Output, Playback, Receiver, Stream};
use crate::terms::{ANNOUNCEMENT_INTERVAL, SHORT_OUTAGE};
use crate::time_set::TimeSet;
use crate::truth::{GrantIndex, Role, Truth};

/// The shortest time for which a frame counts as being sent: one audio frame.
const FRAME_DURATION: Micros = 10 * MILLISECOND;
/// The longest time from reading the last packet of a screen frame until its output.
const MAX_OUTPUT_DELAY: Micros = SECOND;

/// The send times of the media that was output, by grant and by the process that output it.
#[derive(Debug, Default)]
pub struct FollowedTimes(BTreeMap<GrantIndex, Vec<(ProcessId, TimeSet)>>);

/// Checks that the process output no sender while it named another, and returns whom it followed.
pub fn check_playback(
    truth: &Truth,
    playback: &Playback,
    findings: &mut Findings,
) -> FollowedTimes {
    let receiver = &playback.receiver;
    let mut followed = BTreeMap::<GrantIndex, TimeSet>::new();
    for stream in &playback.streams {
        check_named_sender(truth, receiver, stream, findings);
        let mut send_times = TimeSet::default();
        for output in &stream.outputs {
            let time = find_send_time(truth, receiver, stream, output);
            send_times.push_span(time..time + FRAME_DURATION, ANNOUNCEMENT_INTERVAL);
        }
        let times = followed.entry(stream.grant_index).or_default();
        *times = &*times | &send_times;
    }
    FollowedTimes(
        followed
            .into_iter()
            .map(|(grant, times)| (grant, vec![(receiver.process.id, times)]))
            .collect(),
    )
}

/// Checks that no station sent a short bid or a submission in a slot in which a speaker was on air.
pub fn check_short_grants(truth: &Truth, findings: &mut Findings) {
    let speaking_times = Slot::ALL.map(|slot| {
        let speakers = truth.iter_role_grants(Role::Slot(slot));
        TimeSet::from_iter(speakers.map(|speaker| {
            let grant = &truth.grants[speaker.grant];
            // A speaker's outage can hide its win, until its later packets have arrived.
            let hidden_times = grant
                .outages
                .offset_bounds(0, truth.run.info.channel_delay + ANNOUNCEMENT_INTERVAL);
            &speaker.leases - &hidden_times
        }))
    });
    for (index, process) in truth.run.processes.iter().enumerate() {
        let traffic = truth.channel.traffic.get(&Some(index));
        let outages = &truth.get_link(process.id.station).downlink_outages;
        let exempt = &outages.select_longer_than(SHORT_OUTAGE)
            | &process.pauses.offset_bounds(0, FRAME_DURATION);
        for packet in traffic
            .iter()
            .flat_map(|traffic| &traffic.short_grant_packets)
        {
            let (time, slot) = (packet.send_time, packet.slot);
            let is_allowed = !speaking_times[slot.index()].contains(time) || exempt.contains(time);
            findings.check_sample(Check::SingleSender, time, is_allowed, || {
                format!(
                    "{} sent a packet of a short grant in slot {slot}, which a speaker held.",
                    process.id
                )
            });
        }
    }
}

fn check_named_sender(
    truth: &Truth,
    receiver: &Receiver,
    stream: &Stream,
    findings: &mut Findings,
) {
    let (Some(first), Some(last)) = (stream.outputs.first(), stream.outputs.last()) else {
        return;
    };
    findings.add_checked(Check::SingleSender, stream.outputs.len() as u64);
    let role = Role::Slot(stream.grant.id.slot);
    let names_other = receiver
        .floor
        .select_times(&(first.time - 1..last.time + 1), |view| {
            role.get_holder(view)
                .is_some_and(|holder| holder.grant != stream.grant.id)
        });
    for span in names_other.iter() {
        // A frame with the same timestamp as the change may precede it.
        if let Some(output) = stream
            .split_outputs(span.start + 1)
            .1
            .first()
            .filter(|output| output.time < span.end)
        {
            findings.add_violation(Check::SingleSender, output.time, || {
                let (id, source) = (receiver.process.id, stream.describe_source(truth));
                let named = role.describe_view(receiver.floor.get_value(output.time));
                format!("{id} output {source} while it followed {named} in {role}.")
            });
        }
    }
}

/// Audio and video are sent when they are encoded. A screen frame is repeated for as long as it is
/// current, so its time is that of its sender's last picture packet that had arrived by its output.
fn find_send_time(truth: &Truth, receiver: &Receiver, stream: &Stream, output: &Output) -> Micros {
    let input_time = output.frame.input_time;
    if stream.source.kind != MediaKind::Screen {
        return input_time;
    }
    let (packet_times, delay) = (
        &stream.grant.traffic.picture_times,
        truth.run.info.channel_delay,
    );
    let output_window = output.time - MAX_OUTPUT_DELAY..output.time;
    let pause = receiver
        .process
        .pauses
        .find_overlapping(&output_window)
        .next();
    let read_time = pause.as_ref().map_or(output.time, |pause| pause.start);
    let first_time = input_time.max(read_time - MAX_OUTPUT_DELAY - delay);
    let mut candidates = packet_times.clip(&(first_time..output.time - delay + 1));
    if pause.is_some() {
        // Any packet that waited in the socket may have completed the frame. Only those of a superseded sender are suspect.
        let mut wins = truth.iter_role_grants(Role::Slot(stream.grant.id.slot));
        let win = wins.find(|win| win.grant == stream.grant_index);
        let held = win.map(|win| &candidates & &win.leases);
        candidates = held
            .filter(|times| times.get_duration() > 0)
            .unwrap_or(candidates);
    }
    let last_span = candidates.iter().next_back();
    last_span.map_or(output.time - delay, |span| span.end - 1)
}

impl FollowedTimes {
    pub fn merge(&mut self, other: Self) {
        for (grant, followers) in other.0 {
            self.0.entry(grant).or_default().extend(followers);
        }
    }

    /// Checks every pair of grants of one slot over all stations.
    pub fn check_overlaps(&self, truth: &Truth, findings: &mut Findings) {
        let unions: Vec<(GrantIndex, TimeSet)> = self
            .0
            .iter()
            .map(|(&grant, followers)| {
                (
                    grant,
                    followers
                        .iter()
                        .flat_map(|(_, times)| times.iter())
                        .collect(),
                )
            })
            .collect();
        for (index, (first, first_times)) in unions.iter().enumerate() {
            let slot = truth.grants[*first].id.slot;
            for (second, second_times) in unions[..index]
                .iter()
                .filter(|(grant, _)| truth.grants[*grant].id.slot == slot)
                .filter(|(grant, _)| truth.grants[*grant].id != truth.grants[*first].id)
            {
                findings.add_violations(
                    Check::SingleSender,
                    &(first_times & second_times),
                    |time| {
                        let [first, second] = [*first, *second]
                            .map(|grant| self.describe_follower(truth, grant, time));
                        format!("two senders transmitted in slot {slot}: {first}, and {second}.")
                    },
                );
            }
        }
    }

    fn describe_follower(&self, truth: &Truth, grant: GrantIndex, time: Micros) -> String {
        let follower = self.0[&grant]
            .iter()
            .find(|(_, times)| times.contains(time));
        let (process, _) = follower.expect("the time is in the union of the followers' times");
        format!(
            "{process} output the media of {}",
            truth.describe_grant(&truth.grants[grant])
        )
    }
}
