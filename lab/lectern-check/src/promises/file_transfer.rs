//! A stored file is one that was sent, whole and only once, and a file's slot gives way.

use std::collections::BTreeMap;
use std::time::Duration;

use lectern_trace::scenario::GeneratedFile;
use lectern_trace::{CommandSummary, MILLISECOND, Micros, SECOND};
use lectern_types::Slot;

use crate::findings::{Check, Findings, format_span, to_milliseconds};
use crate::metrics::Metric;
use crate::terms::SHORT_OUTAGE;
use crate::time_set::{ALL_TIME, FOREVER, TimeSet, get_length};
use crate::truth::{ProcessIndex, Role, Truth};

/// The 3 s of `agreement`, and the time that a file's holder leaves to those of higher slots.
const GIVE_WAY_LIMIT: Micros = 4500 * MILLISECOND;
/// A longer time between two file packets is not time on air.
const MAX_PACKET_INTERVAL: Micros = SECOND;
/// The time by which a transfer may end early, for the errors of its station's clock.
const EARLY_TOLERANCE: Micros = 100 * MILLISECOND;
/// The time by which it may end late, as it does if it starts again with smaller packets.
const LATE_TOLERANCE: Micros = 5 * SECOND;

/// Weights the repeat time by the rate, as `docs/protocol-files.md` defines it.
#[derive(Default)]
struct RateWeights {
    window: (u64, Micros),
    peak_bytes_per_s: f64,
    credit: Micros,
    /// The bytes that are left until the repeats equal the first passes.
    weighted_bytes: u64,
}

impl RateWeights {
    /// Returns the part of `air_time` that counts.
    fn weigh_packet(&mut self, body_bytes: u64, air_time: Micros, is_repeat: bool) -> Micros {
        const MAX_CREDIT: Micros = 250 * MILLISECOND;
        self.window = (self.window.0 + body_bytes, self.window.1 + air_time);
        if self.window.1 >= SECOND {
            let (bytes, time) = std::mem::take(&mut self.window);
            self.peak_bytes_per_s = self.peak_bytes_per_s.max(bytes as f64 * 1e6 / time as f64);
        }
        let is_weighted = is_repeat && self.weighted_bytes > 0 && self.peak_bytes_per_s > 0.0;
        if is_repeat {
            self.weighted_bytes = self.weighted_bytes.saturating_sub(body_bytes);
        }
        if !is_weighted {
            self.credit = MAX_CREDIT;
            return air_time;
        }
        let packet_time = body_bytes as f64 * 1e6 / (0.9 * self.peak_bytes_per_s);
        let credit = MAX_CREDIT.min(self.credit + packet_time as Micros);
        self.credit = (credit - air_time).max(0);
        credit.min(air_time)
    }
}

/// One `send_file` command.
struct Transfer {
    sender: ProcessIndex,
    time: Micros,
    file: GeneratedFile,
    repeat: Option<Duration>,
}

/// Returns the metrics of the files.
pub fn check_run(truth: &Truth, findings: &mut Findings) -> [Metric; 3] {
    let processes = 0..truth.run.processes.len();
    let transfers = Vec::from_iter(processes.flat_map(|index| iter_transfers(truth, index)));
    for stored in &truth.run.stored_files {
        let is_sent = (transfers.iter())
            .any(|transfer| Some(transfer.file) == stored.file && transfer.time <= stored.time);
        findings.check_sample(Check::FileTransfer, stored.time, is_sent, || {
            format!(
                "station {} stored {:?}, which is damaged, a second copy, or was never sent.",
                stored.station, stored.name
            )
        });
    }
    if !transfers.is_empty() {
        check_giving_way(truth, findings);
    }
    measure_transfers(truth, &transfers)
}

/// Returns the instants at which the process has a file or repair left to send, and no floor request.
pub fn find_file_only_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let process = &truth.run.processes[index];
    let times = TimeSet::from_iter([
        find_pending_times(truth, index),
        truth.find_repair_times(index),
    ]);
    &times.clip(&process.lifetime) - &process.find_floor_request_times()
}

/// Charges the process's file packets on the bus to its files: first the passes, then the repeats.
fn find_pending_times(truth: &Truth, index: ProcessIndex) -> TimeSet {
    let transfers = Vec::from_iter(iter_transfers(truth, index));
    let packets = list_file_packets(truth, index);
    let mut times = TimeSet::default();
    let (mut pass_bytes, mut repeat_time, mut has_default_repeat) = (0, 0, false);
    let mut previous_time = -FOREVER;
    let (mut weights, mut total_pass_time, mut min_repeat_time) =
        (RateWeights::default(), 0, FOREVER);
    let (mut lost_bytes, mut min_file_bytes) = (0, u64::MAX);
    for (transfer_index, transfer) in transfers.iter().enumerate() {
        let next_time = (transfers.get(transfer_index + 1)).map_or(FOREVER, |next| next.time);
        if pass_bytes == 0
            && repeat_time == 0
            && transfer.time - previous_time > MAX_PACKET_INTERVAL
        {
            (weights, total_pass_time, lost_bytes) = Default::default();
            (min_repeat_time, min_file_bytes) = (FOREVER, u64::MAX);
        }
        min_file_bytes = min_file_bytes.min(transfer.file.bytes);
        let own_pass_bytes = transfer.file.bytes * 5 / 4 + (16 << 10);
        pass_bytes += own_pass_bytes;
        weights.weighted_bytes += own_pass_bytes;
        let repeat = transfer.repeat.unwrap_or(Duration::from_secs(30));
        let own_repeat_time = repeat.max(Duration::from_secs(2)).as_micros() as Micros;
        repeat_time += own_repeat_time;
        min_repeat_time = min_repeat_time.min(own_repeat_time);
        has_default_repeat |= transfer.repeat.is_none();
        let (mut end, mut pass_time) = (next_time, 0);
        let period = transfer.time..next_time;
        for &(time, body_bytes, is_echoed) in
            packets.iter().filter(|(time, ..)| period.contains(time))
        {
            lost_bytes += if is_echoed { 0 } else { u64::from(body_bytes) };
            let interval = time - std::mem::replace(&mut previous_time, time);
            let air_time = if interval <= MAX_PACKET_INTERVAL {
                interval
            } else {
                0
            };
            let air_time = weights.weigh_packet(body_bytes.into(), air_time, pass_bytes == 0);
            if pass_bytes > 0 {
                pass_bytes = pass_bytes.saturating_sub(body_bytes.into());
                pass_time += air_time;
                total_pass_time += air_time;
                continue;
            }
            repeat_time -= air_time;
            let extension = (pass_time - 30 * SECOND).max(0) * Micros::from(has_default_repeat);
            // A sender that lacks this many echoes may repeat for a tenth of the first pass, to confirm the file.
            let max_extension = match lost_bytes > min_file_bytes / 8 {
                true => extension.max(total_pass_time / 10 - min_repeat_time),
                false => extension,
            };
            if (-LATE_TOLERANCE - max_extension..=EARLY_TOLERANCE - extension)
                .contains(&repeat_time)
            {
                end = time + 1;
            }
        }
        // A process that is paused before its next packet learns only afterwards that the time is over.
        let pauses = &truth.run.processes[index].pauses;
        let pause = pauses
            .find_overlapping(&(end..end + EARLY_TOLERANCE))
            .next();
        times.push_span(transfer.time..pause.map_or(end, |pause| pause.end), 0);
        repeat_time = repeat_time.max(0);
    }
    times
}

fn check_giving_way(truth: &Truth, findings: &mut Findings) {
    let occupations = Slot::ALL.map(|slot| truth.find_occupied_times(Role::Slot(slot)));
    let full_times = (occupations.iter()).fold(TimeSet::from(ALL_TIME), |all, next| &all & next);
    // A holder that cannot be heard is one of which the file's station may not know.
    let outages = truth
        .grants
        .iter()
        .map(|grant| grant.outages.clip(&grant.held));
    let full_times = &full_times - &TimeSet::from_iter(outages).select_longer_than(SHORT_OUTAGE);
    for grant in &truth.grants {
        let times = find_file_only_times(truth, grant.holder).clip(&grant.held);
        let outages = truth
            .find_sender_outages(grant)
            .select_longer_than(SHORT_OUTAGE);
        for span in (&(&times & &full_times) - &outages)
            .clip(&(0..truth.run.end))
            .iter()
        {
            let is_met = get_length(&span) <= GIVE_WAY_LIMIT;
            findings.check_sample(
                Check::FileTransfer,
                span.start + GIVE_WAY_LIMIT,
                is_met,
                || {
                    format!(
                        "From {}, all slots were held and {} kept its slot for a file or repair.",
                        format_span(&span),
                        truth.describe_grant(grant)
                    )
                },
            );
        }
    }
}

/// Measures each file from its first transfer, at each station that runs at the end.
fn measure_transfers(truth: &Truth, transfers: &[Transfer]) -> [Metric; 3] {
    let mut first_transfers = BTreeMap::<_, &Transfer>::new();
    for transfer in transfers {
        let first = first_transfers.entry(transfer.file).or_insert(transfer);
        if transfer.time < first.time {
            *first = transfer;
        }
    }
    let stored_times: BTreeMap<_, _> = (truth.run.stored_files.iter())
        .map(|stored| ((stored.station, stored.file), stored.time))
        .collect();
    let (mut missing_count, mut max_delay, mut min_rate_kbps) = (0, 0, f64::INFINITY);
    for transfer in first_transfers.values() {
        let mut packets = list_file_packets(truth, transfer.sender).into_iter();
        let first_packet = packets.find(|&(time, ..)| time >= transfer.time);
        let start = first_packet.map_or(transfer.time, |(time, ..)| time);
        let processes = truth.run.iter_local_processes();
        for process in processes.filter(|process| process.lifetime.end >= truth.run.end) {
            let time = stored_times.get(&(process.id.station, Some(transfer.file)));
            missing_count += u32::from(time.is_none());
            max_delay = max_delay.max(time.unwrap_or(&truth.run.end) - transfer.time);
            let bit_count = 8.0 * transfer.file.bytes as f64;
            let rate_kbps = time.map_or(0.0, |time| bit_count / to_milliseconds(time - start));
            min_rate_kbps = min_rate_kbps.min(rate_kbps);
        }
    }
    [
        ("file_missing_count", missing_count.into()),
        ("file_delay_max_ms", to_milliseconds(max_delay)),
        ("file_rate_min_kbps", min_rate_kbps),
    ]
    .map(|(name, value)| (name, min_rate_kbps.is_finite().then_some(value)))
}

fn iter_transfers(truth: &Truth, sender: ProcessIndex) -> impl Iterator<Item = Transfer> {
    let commands = truth.run.processes[sender].commands.iter();
    commands.filter_map(move |entry| match entry.command {
        CommandSummary::SendFile(file, repeat) => Some(Transfer {
            sender,
            time: entry.submit_time,
            file,
            repeat,
        }),
        _ => None,
    })
}

/// Returns the entries of `file_packets` of all grants of the process, in order.
fn list_file_packets(truth: &Truth, index: ProcessIndex) -> Vec<(Micros, u32, bool)> {
    let grants = truth.grants.iter().filter(|grant| grant.holder == index);
    let mut packets = Vec::from_iter(grants.flat_map(|grant| grant.traffic.file_packets.clone()));
    packets.sort_unstable();
    packets
}
