//! The evidence of an idealized run, whose every figure can be computed by hand.
//!
//! Three stations run for 30 s. Station 0 asks for the floor at 0 s, wins slot 0 at 1 s and is named
//! by the others at 1.3 s. From 1 s on it sends a packet every 10 ms and the streams of [`STREAMS`].

use std::sync::atomic::{AtomicU64, Ordering};

use lectern_trace::*;
use lectern_types::*;
use lectern_wire::control::{Announcement, Control, GrantDescription, HolderPhase, PresenterState};
use lectern_wire::{Header, PacketKind, Sealer, WireTime};

use crate::records::{Records, to_micros};

pub const GRANT: GrantId = GrantId {
    slot: Slot::ALL[0],
    nonce: 1,
};
const STATION_COUNT: u32 = 3;
const END: Micros = 30 * SECOND;

/// The kind, the frame interval in ms, the delay until output in ms, and the frame size in bytes.
const STREAMS: [(MediaKind, i64, i64, u32); 3] = [
    (MediaKind::Audio, 10, 390, 80),
    (MediaKind::Video, 50, 450, 10_000),
    (MediaKind::Screen, 1000, 500, 50_000),
];

pub fn build_view(is_held: bool, floor_status: FloorStatus) -> FloorView {
    let mut view = FloorView {
        slots: [const { SlotState::Free }; 4],
        floor_status,
        ..Default::default()
    };
    if is_held {
        view.slots[0] = SlotState::Held(Holder {
            grant: GRANT,
            name: "station-0".into(),
        });
    }
    view
}

/// Builds a packet that takes `wire_byte_count` bytes with its IP and UDP headers.
pub fn build_packet(
    sender: StationIndex,
    kind: PacketKind,
    send_time: Micros,
    wire_byte_count: u32,
) -> BusRecord {
    build_grant_packet((sender, GRANT), kind, send_time, wire_byte_count)
}

fn build_grant_packet(
    (sender, grant): (StationIndex, GrantId),
    kind: PacketKind,
    send_time: Micros,
    wire_byte_count: u32,
) -> BusRecord {
    // Added packets must not repeat a sequence number, not even one of a simulated run.
    static NEXT_SEQUENCE: AtomicU64 = AtomicU64::new(1 << 32);
    let header = Header {
        kind,
        grant,
        source_id: SourceId(0),
        sequence: NEXT_SEQUENCE.fetch_add(1, Ordering::Relaxed),
        send_time: WireTime(0),
    };
    BusRecord::Packet(PacketRecord {
        sender: Some(sender),
        slot: grant.slot,
        send_time,
        queue_delay: 0,
        delivery_delay: 270 * MILLISECOND,
        byte_count: wire_byte_count - 28,
        outcome: DeliveryOutcome::Broadcast,
        bytes: header.to_bytes().to_vec(),
        lost_by: Vec::new(),
    })
}

pub fn build_ideal_run() -> Records {
    let mut records = Records {
        network_key: "00".repeat(32),
        ..Default::default()
    };
    let info = RunInfo {
        title: "ideal".to_owned(),
        seed: 1,
        station_count: STATION_COUNT,
        slot_rate_kbps: 5000,
        channel_delay: 270 * MILLISECOND,
        playout_delay: 400 * MILLISECOND,
        is_simulated: true,
        ..Default::default()
    };
    records.add_runner_event(0.0, RunnerEvent::Start(info));
    records.add_runner_event(30.0, RunnerEvent::End);
    (0..STATION_COUNT).for_each(|station| add_station(&mut records, station));
    records.add_command(0, 0.0, CommandSummary::RequestFloor(MediaSet::ALL));
    records.bus.extend(
        (SECOND..END)
            .step_by(10_000)
            .map(|time| build_packet(0, PacketKind::Audio, time, 150)),
    );
    records
        .bus
        .push(build_packet(0, PacketKind::State, SECOND, 1250));
    STREAMS
        .into_iter()
        .for_each(|stream| add_stream(&mut records, stream));
    records
}

fn add_station(records: &mut Records, station: StationIndex) {
    let process = ProcessId {
        station,
        generation: 0,
    };
    records.add_runner_event(
        0.0,
        RunnerEvent::Spawn {
            process,
            name: format!("station-{station}"),
        },
    );
    for time in (0..=END).step_by(HEARTBEAT_INTERVAL as usize) {
        records.add_station_event(
            station,
            time,
            StationEvent::Heartbeat {
                local_drop_count: 0,
            },
        );
    }
    let (time_s, status) = if station == 0 {
        (1.0, FloorStatus::OnAir(GRANT))
    } else {
        (1.3, FloorStatus::Idle)
    };
    records.add_view(station, time_s, build_view(true, status));
    add_description(records, station, time_s, Digest::default());
}

/// Makes `station` show the holder's source list and `description`.
pub fn add_description(
    records: &mut Records,
    station: StationIndex,
    time_s: f64,
    description: Digest,
) {
    let mut state = StateSummary::default();
    state.holders[0] = Some(HolderSummary {
        grant: GRANT,
        sources: MediaSet::ALL,
        description,
    });
    records.add_station_event(
        station,
        to_micros(time_s),
        StationEvent::State(Box::new(state)),
    );
}

/// Frames with an even index have a PSNR of 40 dB, and the others 44 dB.
fn add_stream(
    records: &mut Records,
    (kind, interval_ms, delay_ms, byte_count): (MediaKind, i64, i64, u32),
) {
    for (count, capture_time) in
        (0..).zip((SECOND..END).step_by((interval_ms * MILLISECOND) as usize))
    {
        let (index, hash, rtp_timestamp) = (FrameIndex(count), count, count);
        if kind == MediaKind::Screen {
            records.add_station_event(
                0,
                capture_time,
                StationEvent::ScreenChange {
                    capture_time,
                    descriptor: "".into(),
                },
            );
        }
        let input = InputRecord {
            kind,
            capture_time,
            rtp_timestamp,
            reference_distance: 0,
            byte_count,
            hash,
            assignment: Some((GRANT, index)),
        };
        records.add_station_event(0, capture_time, StationEvent::Input(input));
        let psnr_db = if count % 2 == 0 { 40.0 } else { 44.0 };
        records.add_station_event(
            0,
            capture_time,
            StationEvent::Psnr {
                kind,
                rtp_timestamp,
                psnr_db,
            },
        );
        for station in 0..STATION_COUNT {
            let output = OutputRecord {
                grant: GRANT,
                kind,
                index,
                hash,
            };
            records.add_station_event(
                station,
                capture_time + delay_ms * MILLISECOND,
                StationEvent::Output(output),
            );
        }
    }
}

/// Station 1 asks at 10 s and wins slot 0 at 21 s. The stations output it at 21.3, 21.4 and 21.9 s.
pub fn add_successor(records: &mut Records, kind: MediaKind) {
    let (grant, index) = (GrantId { nonce: 2, ..GRANT }, FrameIndex(0));
    records.add_command(
        1,
        10.0,
        CommandSummary::RequestFloor(MediaSet::from_iter([kind])),
    );
    records.add_view(1, 21.0, build_view(false, FloorStatus::OnAir(grant)));
    let input = InputRecord {
        kind,
        capture_time: 21 * SECOND,
        rtp_timestamp: 0,
        reference_distance: 0,
        byte_count: 80,
        hash: 0,
        assignment: Some((grant, index)),
    };
    records.add_station_event(1, 21 * SECOND, StationEvent::Input(input));
    for (station, time_s) in [(0, 21.3), (1, 21.4), (2, 21.9)] {
        records.add_station_event(
            station,
            to_micros(time_s),
            StationEvent::Output(OutputRecord {
                grant,
                kind,
                index,
                hash: 0,
            }),
        );
    }
}

/// Applies `alter` to every view of `station` from `time_s` on.
fn alter_views(
    records: &mut Records,
    station: StationIndex,
    time_s: f64,
    alter: impl Fn(&mut FloorView),
) {
    let log = records.get_log(station);
    log.sort_by_key(|record| record.time);
    let time = to_micros(time_s);
    let current = log
        .iter()
        .rfind(|record| record.time <= time && matches!(record.event, StationEvent::Floor(_)));
    let event = current.map_or(StationEvent::Floor(Box::default()), |record| {
        record.event.clone()
    });
    log.push(StationRecord { time, event });
    for record in log.iter_mut().filter(|record| record.time >= time) {
        if let StationEvent::Floor(view) = &mut record.event {
            alter(view);
        }
    }
}

/// `station` wins `grant` at `time_s` with no sources, and then sends a packet of `kind` every 100 ms.
pub fn add_holder(
    records: &mut Records,
    station: StationIndex,
    grant: GrantId,
    time_s: f64,
    kind: PacketKind,
) {
    records.add_command(
        station,
        time_s,
        CommandSummary::RequestFloor(MediaSet::default()),
    );
    alter_views(records, station, time_s, |view| {
        view.floor_status = FloorStatus::OnAir(grant)
    });
    let send_times = (to_micros(time_s)..END).step_by(100_000);
    records
        .bus
        .extend(send_times.map(|time| build_grant_packet((station, grant), kind, time, 150)));
}

/// Makes `station` name the grant of the station `holder` from `time_s` on.
pub fn name_holder(
    records: &mut Records,
    station: StationIndex,
    (holder, grant): (StationIndex, GrantId),
    time_s: f64,
) {
    alter_views(records, station, time_s, |view| {
        let name = format!("station-{holder}").into();
        view.slots[grant.slot.index()] = SlotState::Held(Holder { grant, name });
    });
}

/// Turns the packet of `grant` at `time_s` into an announcement of `phase`.
pub fn add_announcement(records: &mut Records, grant: GrantId, time_s: f64, phase: HolderPhase) {
    let description = GrantDescription {
        seminar_id: None,
        verified_age: Default::default(),
        channel_delay: Default::default(),
        presenter_version: 0,
        presenter_state: PresenterState::Idle,
        name: "station-0",
    };
    let body = Control::Announcement(Announcement {
        phase,
        description,
        request_age: None,
        table: Vec::new(),
    })
    .to_bytes();
    let mut sealer = Sealer::new(records.network_key.parse().unwrap());
    let packet = records
        .iter_packets()
        .find(|packet| packet.slot == grant.slot && packet.send_time == to_micros(time_s));
    let packet = packet.unwrap();
    sealer.skip_sequences([Header::parse(&packet.bytes).unwrap().sequence; PacketKind::COUNT]);
    packet.bytes = sealer.seal_packet(PacketKind::Control, grant, SourceId(0), WireTime(0), &body);
}
