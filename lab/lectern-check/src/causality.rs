//! Finds out whether any chain of packets could have told a station about a holder's packet.
//!
//! If none could, the station cannot distinguish the run from one without that packet, whatever
//! the stations put into their packets. This classifies violations, and never excuses one.

use std::collections::BTreeMap;

use lectern_trace::{BusRecord, Fate, LogError, LogSource, Micros, PacketRecord};
use lectern_types::GrantId;
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;
use lectern_wire::Header;

use crate::time_set::{Span, TimeSet};
use crate::truth::{Process, ProcessIndex, Run, Truth};

/// Asks whether a packet of `grant` sent from `send_time` on could affect `process` before `time`.
#[derive(Clone, Copy, Debug)]
pub struct CausalQuery {
    pub grant: GrantId,
    pub send_time: Micros,
    /// A further difference between the two runs.
    pub hypothesis: Option<Hypothesis>,
    pub process: ProcessIndex,
    pub time: Micros,
}

/// In the other run, `sender` acts differently from the query's send time on. It transmits until
/// `send_time`, and every process without an outage receives that.
#[derive(Clone, Copy, Debug)]
pub struct Hypothesis {
    pub sender: ProcessIndex,
    pub send_time: Micros,
}

/// The processes that matter to the queries, each with the instants at which it could read nothing.
type Overflows = BTreeMap<ProcessIndex, TimeSet>;
/// When each process was first affected.
type AffectedTimes = BTreeMap<ProcessIndex, Micros>;

/// Answers `queries` from the bus's log.
pub fn answer_queries(
    log: &LogSource,
    truth: &Truth,
    queries: &[CausalQuery],
) -> Result<Vec<bool>, LogError> {
    if queries.is_empty() {
        return Ok(Vec::new());
    }
    let run = &truth.run;
    // Only a process that transmits can pass anything on.
    let processes = (0..run.processes.len()).filter(|&index| {
        run.processes[index].is_sender() || queries.iter().any(|query| query.process == index)
    });
    let overflows = find_overflows(log, run, processes)?;
    let mut affected_times = Vec::from_iter(
        queries
            .iter()
            .map(|query| apply_hypothesis(truth, &overflows, query)),
    );
    for_each_broadcast(log, run, |packet, delivery_time| {
        let grant = Header::parse(&packet.bytes).ok().map(|header| header.grant);
        let sender = packet
            .sender
            .and_then(|station| run.find_process(station, packet.send_time));
        for (query, times) in queries.iter().zip(&mut affected_times) {
            let is_origin = grant == Some(query.grant) && packet.send_time >= query.send_time;
            let sender_time = sender.and_then(|sender| times.get(&sender));
            if !is_origin && sender_time.is_none_or(|&time| time > packet.send_time) {
                continue;
            }
            for (&index, overflow) in &overflows {
                if is_delivered(&run.processes[index], packet, delivery_time)
                    && !overflow.contains(delivery_time)
                {
                    let time = times.entry(index).or_insert(delivery_time);
                    *time = delivery_time.min(*time);
                }
            }
        }
    })?;
    let answers = queries.iter().zip(&affected_times).map(|(query, times)| {
        times
            .get(&query.process)
            .is_some_and(|&time| time < query.time)
    });
    Ok(answers.collect())
}

/// Returns the processes that the hypothesis of `query` affects directly.
fn apply_hypothesis(truth: &Truth, overflows: &Overflows, query: &CausalQuery) -> AffectedTimes {
    let Some(hypothesis) = query.hypothesis else {
        return AffectedTimes::new();
    };
    let delay = truth.run.info.channel_delay;
    let deliveries: Span = query.send_time + delay..hypothesis.send_time + delay;
    let recipients = overflows.iter().filter_map(|(&index, overflow)| {
        let process = &truth.run.processes[index];
        let outages = overflow | &truth.get_link(process.id.station).downlink_outages;
        let receptions = outages
            .complement_within(&deliveries)
            .clip(&process.lifetime);
        Some((index, receptions.iter().next()?.start))
    });
    recipients
        .chain([(hypothesis.sender, query.send_time)])
        .collect()
}

/// Finds the part of each pause of `processes` after which a default receive buffer was full.
fn find_overflows(
    log: &LogSource,
    run: &Run,
    processes: impl Iterator<Item = ProcessIndex>,
) -> Result<Overflows, LogError> {
    let mut overflows: Overflows = processes.map(|index| (index, TimeSet::default())).collect();
    let mut queued_bytes = BTreeMap::<(ProcessIndex, Micros), u32>::new();
    for_each_broadcast(log, run, |packet, delivery_time| {
        for (&index, overflow) in &mut overflows {
            let process = &run.processes[index];
            if let Some(pause) = process.pauses.find_span(delivery_time)
                && is_delivered(process, packet, delivery_time)
                && !overflow.contains(pause.end - 1)
            {
                let byte_count = queued_bytes.entry((index, pause.start)).or_default();
                *byte_count += packet.byte_count;
                if *byte_count >= DEFAULT_RECEIVE_BUFFER_BYTES {
                    overflow.push_span(delivery_time + 1..pause.end, 0);
                }
            }
        }
    })?;
    Ok(overflows)
}

fn is_delivered(process: &Process, packet: &PacketRecord, delivery_time: Micros) -> bool {
    process.lifetime.contains(&delivery_time) && !packet.lost_by.contains(&process.id.station)
}

/// Calls `handle_packet` with each broadcast packet and its delivery time, in scenario time.
fn for_each_broadcast(
    log: &LogSource,
    run: &Run,
    mut handle_packet: impl FnMut(&PacketRecord, Micros),
) -> Result<(), LogError> {
    for record in log.read_records()? {
        if let BusRecord::Packet(mut packet) = record?
            && packet.fate == Fate::Broadcast
        {
            packet.send_time -= run.origin;
            handle_packet(&packet, packet.send_time + packet.delivery_delay);
        }
    }
    Ok(())
}
