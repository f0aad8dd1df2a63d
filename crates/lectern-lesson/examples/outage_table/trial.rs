//! Runs one sender's engine, and then a listener's engine on what it sent.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use lectern_lesson::{EngineSettings, EngineStatistics, LessonEngine, RepairScope, TurnState};
use lectern_types::{Layer, LogId};
use lectern_wire::PACKET_OVERHEAD_BYTES;

use crate::channel::Channel;
use crate::lesson::{Entry, Lesson, convert_time};
use crate::meter::{read_cpu_time_s, take_peak_heap_bytes};
use crate::storage::CheckedStorage;

const TICK_MS: i64 = 20;
/// A sender repairs a frame once its echo has arrived, so its equations lag by the channel's delay.
const ECHO_DELAY_MS: i64 = 300;
const COMMIT_INTERVAL_MS: i64 = 5000;

/// What an engine used during `duration_s`.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub duration_s: f64,
    pub cpu_s: f64,
    pub longest_step_s: f64,
    pub peak_heap_bytes: isize,
    pub statistics: EngineStatistics,
}

/// The bodies that a sender built, each with the time when a listener has the same frames.
pub struct Transmission {
    pub packets: Vec<(i64, Bytes)>,
    pub cost: Cost,
}

pub struct Outcome {
    /// From the outage's end until its sound and pages can be played without a stall.
    pub playable_s: f64,
    /// From the outage's end until all of it is held.
    pub complete_s: f64,
    pub cost: Cost,
}

/// Runs a sender that has the whole lesson, and sends `kbps` during `times_ms`.
pub fn run_sender(
    lesson: &Lesson,
    settings: EngineSettings,
    kbps: i64,
    times_ms: Range<i64>,
) -> Transmission {
    let mut engine = LessonEngine::new(CheckedStorage::new(lesson), settings);
    let (mut packets, mut cost, mut credit_bytes) = (Vec::new(), Cost::default(), 0);
    for time_ms in (0..times_ms.end).step_by(TICK_MS as usize) {
        let (now, end_ms) = (convert_time(time_ms), time_ms - ECHO_DELAY_MS);
        for entry in lesson.get_entries(end_ms - TICK_MS..end_ms) {
            engine.handle_chunk(now, &lesson.get_chunk(entry));
        }
        while engine.poll_change().is_some() {}
        if time_ms < times_ms.start {
            // The sender has been on air all along, which the averages of its rates must show.
            if time_ms % 10_000 == 0 {
                engine.build_packet(now, RepairScope::Seminar);
            }
            continue;
        }
        credit_bytes += kbps * TICK_MS / 8;
        let start_s = read_cpu_time_s();
        while credit_bytes > 0 {
            let body = engine
                .build_packet(now, RepairScope::Seminar)
                .expect("the lesson has begun");
            credit_bytes -= (body.len() + PACKET_OVERHEAD_BYTES) as i64;
            packets.push((time_ms, body.into()));
        }
        while engine.run_step() {}
        cost.cpu_s += read_cpu_time_s() - start_s;
    }
    cost.duration_s = (times_ms.end - times_ms.start) as f64 / 1000.0;
    cost.statistics = engine.get_statistics();
    Transmission { packets, cost }
}

/// Runs a listener that has everything before `times_ms`, until `times_ms` or the repair of its
/// outage ends. Its computing delays it.
pub fn run_listener(
    lesson: &Lesson,
    sent: &Transmission,
    channel: &mut Channel,
    times_ms: Range<i64>,
) -> Outcome {
    let outage_ms = channel.outage_ms.clone();
    let mut missed: BTreeMap<LogId, Vec<&Entry>> = BTreeMap::new();
    for entry in lesson.get_entries(outage_ms.clone()).iter().rev() {
        missed.entry(entry.log).or_default().push(entry);
    }
    take_peak_heap_bytes();
    let mut engine = LessonEngine::new(CheckedStorage::new(lesson), EngineSettings::new(0, 0));
    let earlier_entries = lesson.get_entries(0..times_ms.start.min(outage_ms.start));
    for &id in &lesson.turns {
        let mut turn = TurnState::new(id, 0);
        for entry in earlier_entries
            .iter()
            .rev()
            .take(1000)
            .filter(|entry| entry.log.turn == id)
        {
            (turn.logs[entry.log.layer as usize].held).insert(0..entry.range.end);
        }
        engine.restore_turn(turn);
    }
    let first_index = sent
        .packets
        .partition_point(|packet| packet.0 < times_ms.start);
    let mut packets = sent.packets[first_index..].iter().peekable();
    let (mut playable_s, mut complete_s, mut cost) = (0.0, f64::INFINITY, Cost::default());
    let mut budget_s: f64 = 0.0;
    for time_ms in times_ms.clone().step_by(TICK_MS as usize) {
        let (now, start_s) = (convert_time(time_ms), read_cpu_time_s());
        for entry in lesson.get_entries(time_ms - TICK_MS..time_ms) {
            if channel.is_up(entry.time_ms) {
                engine.handle_chunk(now, &lesson.get_chunk(entry));
            }
        }
        while let Some((send_time_ms, body)) = packets.next_if(|packet| packet.0 <= time_ms) {
            if channel.draw_delivery(*send_time_ms) {
                engine.handle_packet(now, body);
            }
        }
        if time_ms % COMMIT_INTERVAL_MS < TICK_MS {
            engine.commit();
        }
        budget_s = budget_s.min(0.0) + TICK_MS as f64 / 1000.0;
        let mut step_start_s = read_cpu_time_s();
        while step_start_s - start_s < budget_s && engine.run_step() {
            let step_end_s = read_cpu_time_s();
            cost.longest_step_s = cost.longest_step_s.max(step_end_s - step_start_s);
            step_start_s = step_end_s;
        }
        while engine.poll_change().is_some() {}
        budget_s -= step_start_s - start_s;
        cost.cpu_s += step_start_s - start_s;
        cost.duration_s += TICK_MS as f64 / 1000.0;

        let delay_s = (time_ms + TICK_MS - outage_ms.end) as f64 / 1000.0;
        for (log, entries) in &mut missed {
            let turn = engine.get_turn(log.turn).expect("the turn was restored");
            let log = turn.get_log(log.layer);
            while let Some(entry) = entries.pop_if(|entry| log.held.contains(&entry.range.start)) {
                if entry.log.layer == Layer::Base {
                    let position_s = (entry.time_ms - outage_ms.start) as f64 / 1000.0;
                    playable_s = f64::max(playable_s, delay_s - position_s);
                }
            }
        }
        if !outage_ms.is_empty() && missed.values().all(Vec::is_empty) {
            complete_s = delay_s;
            break;
        }
    }
    cost.peak_heap_bytes = take_peak_heap_bytes();
    cost.statistics = engine.get_statistics();
    Outcome {
        playable_s: if (missed.iter())
            .all(|(log, entries)| log.layer != Layer::Base || entries.is_empty())
        {
            playable_s
        } else {
            f64::INFINITY
        },
        complete_s,
        cost,
    }
}
