//! Generates the logs of a lesson, with random content at realistic rates.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use lectern_types::{
    ChunkOrigin, FrameIndex, GrantId, Layer, LocalTime, LogChunk, LogId, MediaKind, PictureCodec,
    SceneId, Slot, TurnId,
};
use lectern_wire::WireTime;
use lectern_wire::lesson::record::{
    AudioFrame, PictureFrame, Record, RecordContent, Status, TurnEnd,
};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const AUDIO_FRAME_MS: i64 = 10;
const PICTURE_FRAME_MS: i64 = 40;
const KEYFRAME_INTERVAL_MS: i64 = 2000;
/// A keyframe has this fraction of the bytes of its interval.
const KEYFRAME_FRACTION: f64 = 0.2;
const STATUS_INTERVAL_MS: i64 = 10_000;
const PAGE_INTERVAL_MS: i64 = 40_000;

/// What one speaker has on air.
#[derive(Clone, Debug)]
pub struct TurnPlan {
    pub times_ms: Range<i64>,
    pub seminar_id: u64,
    pub is_presenter: bool,
    /// The mean size of a page, of which one is shown every 40 s.
    pub page_bytes: usize,
    pub screen_kbps: u32,
    pub camera_kbps: u32,
}

/// One record, with its capture time.
#[derive(Clone, Debug)]
pub struct Entry {
    pub time_ms: i64,
    pub log: LogId,
    pub range: Range<u64>,
}

#[derive(Debug)]
pub struct Lesson {
    /// The ID of each planned turn.
    pub turns: Vec<TurnId>,
    pub logs: BTreeMap<LogId, Bytes>,
    /// The records of all logs, in the order of capture.
    pub entries: Vec<Entry>,
}

pub fn convert_time(time_ms: i64) -> LocalTime {
    LocalTime::from_micros(time_ms * 1000)
}

impl Lesson {
    pub fn generate(seed: u64, plans: &[TurnPlan]) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut lesson = Self {
            turns: Vec::new(),
            logs: BTreeMap::new(),
            entries: Vec::new(),
        };
        for plan in plans {
            lesson.add_turn(plan, &mut random);
        }
        lesson.entries.sort_by_key(|entry| entry.time_ms);
        lesson
    }

    pub fn get_bytes(&self, log: LogId, range: &Range<u64>) -> Bytes {
        self.logs[&log].slice(range.start as usize..range.end as usize)
    }

    /// Returns `entry` as a station receives it live.
    pub fn get_chunk(&self, entry: &Entry) -> LogChunk {
        LogChunk {
            log: entry.log,
            offset: entry.range.start,
            bytes: self.get_bytes(entry.log, &entry.range),
            origin: ChunkOrigin::Received {
                local_capture_time: Some(convert_time(entry.time_ms)),
            },
        }
    }

    /// Returns the records that were captured during `times_ms`.
    pub fn get_entries(&self, times_ms: Range<i64>) -> &[Entry] {
        let find = |time_ms| {
            self.entries
                .partition_point(|entry| entry.time_ms < time_ms)
        };
        &self.entries[find(times_ms.start)..find(times_ms.end)]
    }

    fn add_turn(&mut self, plan: &TurnPlan, random: &mut ChaCha8Rng) {
        let grant = GrantId {
            slot: Slot::ALL[self.turns.len() % 4],
            nonce: random.random(),
        };
        let turn = TurnId { grant, epoch: 0 };
        self.turns.push(turn);
        let mut logs: [Vec<u8>; 3] = Default::default();
        let mut append = |logs: &mut [Vec<u8>; 3], time_ms: i64, layer: Layer, content| {
            let (log, bytes) = (turn.get_log(layer), &mut logs[layer as usize]);
            let offset = bytes.len() as u64;
            let record = Record {
                capture_time: WireTime((time_ms * 90) as u32),
                content,
            };
            bytes.extend(record.encode(log, offset));
            let range = offset..bytes.len() as u64;
            self.entries.push(Entry {
                time_ms,
                log,
                range,
            });
        };
        for time_ms in plan.times_ms.clone().step_by(AUDIO_FRAME_MS as usize) {
            for (layer, content) in list_contents(plan, time_ms - plan.times_ms.start, random) {
                append(&mut logs, time_ms, layer, content);
            }
        }
        let end = TurnEnd {
            screen_log_bytes: logs[1].len() as u64,
            camera_log_bytes: logs[2].len() as u64,
            ..TurnEnd::default()
        };
        append(
            &mut logs,
            plan.times_ms.end,
            Layer::Base,
            RecordContent::End(end),
        );
        for (layer, bytes) in Layer::ALL.into_iter().zip(logs) {
            self.logs.insert(turn.get_log(layer), bytes.into());
        }
    }
}

/// Returns what a speaker captures `age_ms` into its turn.
fn list_contents(
    plan: &TurnPlan,
    age_ms: i64,
    random: &mut ChaCha8Rng,
) -> Vec<(Layer, RecordContent)> {
    let mut contents = Vec::new();
    if age_ms % STATUS_INTERVAL_MS == 0 {
        let status = Status {
            seminar_id: Some(plan.seminar_id),
            is_presenter: plan.is_presenter,
            turn_age_ms: age_ms as u32,
            ..Status::default()
        };
        contents.push((Layer::Base, RecordContent::Status(status)));
    }
    if age_ms % PAGE_INTERVAL_MS == 0 && plan.page_bytes > 0 {
        let page = create_picture(MediaKind::Screen, plan.page_bytes as f64, random);
        contents.push((Layer::Base, page));
    }
    for (layer, kind, kbps) in [
        (Layer::Screen, MediaKind::Screen, plan.screen_kbps),
        (Layer::Camera, MediaKind::Video, plan.camera_kbps),
    ] {
        if kbps > 0 && age_ms % PICTURE_FRAME_MS == 0 {
            let interval_bytes = f64::from(kbps) * KEYFRAME_INTERVAL_MS as f64 / 8.0;
            let other_count = (KEYFRAME_INTERVAL_MS / PICTURE_FRAME_MS - 1) as f64;
            let fraction = match age_ms % KEYFRAME_INTERVAL_MS {
                0 => KEYFRAME_FRACTION,
                _ => (1.0 - KEYFRAME_FRACTION) / other_count,
            };
            contents.push((
                layer,
                create_picture(kind, interval_bytes * fraction, random),
            ));
        }
    }
    let audio = AudioFrame {
        index: FrameIndex((age_ms / AUDIO_FRAME_MS) as u32),
        rtp_timestamp: (age_ms * 48) as u32,
        data: draw_bytes(8 * AUDIO_FRAME_MS as usize, random),
    };
    contents.push((Layer::Base, RecordContent::Audio(audio)));
    contents
}

fn create_picture(kind: MediaKind, mean_bytes: f64, random: &mut ChaCha8Rng) -> RecordContent {
    let length = (mean_bytes * random.random_range(0.5..1.5)) as usize;
    RecordContent::Picture(PictureFrame {
        kind,
        codec: PictureCodec::Av1,
        index: FrameIndex(0),
        rtp_timestamp: 0,
        reference_distance: 0,
        scene: SceneId(0),
        is_discardable: false,
        page: None,
        data: draw_bytes(length, random),
    })
}

fn draw_bytes(length: usize, random: &mut ChaCha8Rng) -> Bytes {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes.into()
}
