//! Repair bodies survive a round trip, and no input makes an engine hold anything but valid records.

#![no_main]

use std::ops::Range;

use lectern_lesson::{
    EngineSettings, LessonEngine, LessonStorage, MemoryStorage, RepairScope, SYMBOL_BYTES,
};
use lectern_types::{ChunkOrigin, GrantId, Layer, LocalTime, LogChunk, Slot, TurnId};
use lectern_wire::lesson::record::{Record, RecordContent};
use lectern_wire::lesson::repair::{
    Catalog, Equation, RepairBody, TurnSummary, Window, WindowLog, get_window_id,
};
use lectern_wire::{SMALL_BODY_BYTES, WireTime};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

/// The distance and the length of each span.
type Spans = Vec<(u32, u16)>;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Body(&'a [u8]),
    /// Each log is a turn, an age, and the distance and length of each span.
    Window(u8, u16, Vec<(u8, u16, Spans)>),
    /// An equation of the newest window.
    Equation {
        round: u32,
        column: u8,
        growth_bytes: [u32; 4],
        byte: u8,
    },
    /// A turn, its ages, its lengths and whether they are final.
    Catalog(u8, [u32; 2], [u32; 3], bool),
    /// A valid record, or a part of one, for one of the engines.
    Record {
        engine_index: bool,
        turn: u8,
        layer: u8,
        offset: u16,
        record_type: u8,
        content: &'a [u8],
        part: Option<Range<u8>>,
    },
    /// One engine sends this many packets to the other.
    Send(bool, u8),
    Wait(u32),
    RemoveTurn(u8),
}

fn get_turn(index: u8) -> TurnId {
    let grant = GrantId {
        slot: Slot::ALL[0],
        nonce: u64::from(index % 4),
    };
    TurnId { grant, epoch: 0 }
}

fn get_layer(index: u8) -> Layer {
    Layer::ALL[usize::from(index) % 3]
}

fn build_window_log((turn, age_row_count, spans): (u8, u16, Vec<(u32, u16)>)) -> WindowLog {
    let mut end = 0;
    let spans = spans.into_iter().map(|(distance, length)| {
        let start = end + u64::from(distance);
        end = start + u64::from(length);
        start..end
    });
    WindowLog {
        turn: get_turn(turn),
        age_row_count,
        spans: spans.collect(),
    }
}

/// Panics unless each held range starts with a valid record.
fn check_held_records(engine: &mut LessonEngine<MemoryStorage>) {
    while let Some(change) = engine.poll_change() {
        let mut bytes = vec![0; (change.range.end - change.range.start) as usize];
        let storage = engine.get_storage_mut();
        storage
            .read_log(change.log, change.range.start, &mut bytes)
            .unwrap();
        Record::verify(change.log, change.range.start, &bytes).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let mut engines = [0, 1]
        .map(|seed| LessonEngine::new(MemoryStorage::default(), EngineSettings::new(seed, 0)));
    let (mut time_ms, mut window_id) = (0, 0);
    for step in steps.into_iter().take(48) {
        let now = LocalTime::from_micros(1000 * time_ms);
        let mut body = Vec::new();
        match step {
            Step::Body(bytes) => body = bytes.to_vec(),
            Step::Window(layer, density, logs) => {
                let window = Window {
                    layer: get_layer(layer),
                    density,
                    logs: logs.into_iter().map(build_window_log).collect(),
                };
                body = window.to_bytes();
                window_id = get_window_id(&body);
            }
            Step::Equation {
                round,
                column,
                growth_bytes,
                byte,
            } => {
                let symbol = &[byte; SYMBOL_BYTES];
                body = Equation {
                    window_id,
                    round,
                    column,
                    growth_bytes,
                    symbol,
                }
                .to_bytes();
            }
            Step::Catalog(turn, [start_age_s, end_age_s], log_bytes, is_final) => {
                let summary = TurnSummary {
                    id: get_turn(turn),
                    seminar_id: (turn >= 4).then_some(u64::from(turn / 64)),
                    start_age_s,
                    end_age_s,
                    log_bytes: log_bytes.map(u64::from),
                    is_final,
                    is_complete: is_final,
                };
                body = Catalog {
                    is_repairer: true,
                    turns: vec![summary],
                }
                .to_bytes();
            }
            Step::Record {
                engine_index,
                turn,
                layer,
                offset,
                record_type,
                content,
                part,
            } => {
                let log = get_turn(turn).get_log(get_layer(layer));
                let record = Record {
                    capture_time: WireTime(0),
                    content: RecordContent::Unknown(record_type, content.to_vec().into()),
                };
                let bytes = record.encode(log, offset.into());
                let part = part.map_or(0..bytes.len(), |part| part.start.into()..part.end.into());
                let chunk = LogChunk {
                    log,
                    offset: u64::from(offset) + part.start as u64,
                    bytes: bytes.get(part).unwrap_or_default().to_vec().into(),
                    origin: ChunkOrigin::Received {
                        local_capture_time: None,
                    },
                };
                engines[usize::from(engine_index)].handle_chunk(now, &chunk);
            }
            Step::Send(index, count) => {
                for _ in 0..count % 16 {
                    let sender = &mut engines[usize::from(index)];
                    if let Some(body) = sender.build_packet(now, RepairScope::LastDay) {
                        assert!(body.len() <= SMALL_BODY_BYTES && RepairBody::parse(&body).is_ok());
                        engines[usize::from(!index)].handle_packet(now, &body.into());
                    }
                }
            }
            Step::Wait(duration_ms) => {
                time_ms += i64::from(duration_ms);
                engines.iter_mut().for_each(LessonEngine::commit);
            }
            Step::RemoveTurn(turn) => engines[0].remove_turn(get_turn(turn)),
        }
        if let Ok(parsed) = RepairBody::parse(&body) {
            assert_eq!(RepairBody::parse(&parsed.to_bytes()), Ok(parsed));
        }
        engines[0].handle_packet(now, &body.into());
        for engine in &mut engines {
            check_held_records(engine);
            while engine.run_step() {
                check_held_records(engine);
            }
        }
    }
});
