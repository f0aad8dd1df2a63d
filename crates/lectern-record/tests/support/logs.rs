//! A speaker's logs, and a station that stores parts of them, for the tests of recording and of export.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use lectern_record::{LogFiles, LogState, Recorder};
use lectern_types::*;
use lectern_wire::lesson::record::{
    AudioFrame, PictureFrame, Record, RecordContent, Status, TurnEnd,
};

/// The speakers' wall clock at the origin of `LocalTime`: 2027-01-08T09:30:00Z.
pub const UNIX_ORIGIN_MS: u64 = 1_799_400_600_000;

pub struct LoggedRecord {
    pub layer: Layer,
    pub offset: u64,
    pub time: LocalTime,
    pub bytes: Vec<u8>,
}

/// What a speaker logs in one turn.
pub struct TurnLogs {
    pub turn: TurnId,
    /// The content of the next status. Its times are filled in.
    pub status: Status,
    pub unix_origin_ms: u64,
    pub records: Vec<LoggedRecord>,
    lengths: [u64; 3],
    frame_counts: [u32; 3],
    status_time: Option<LocalTime>,
}

impl TurnLogs {
    pub fn new(grant: GrantId, name: &str) -> Self {
        Self {
            turn: TurnId { grant, epoch: 0 },
            status: Status {
                name: name.into(),
                sources: MediaSet::ALL,
                ..Status::default()
            },
            unix_origin_ms: UNIX_ORIGIN_MS,
            records: Vec::new(),
            lengths: [0; 3],
            frame_counts: [0; 3],
            status_time: None,
        }
    }

    pub fn add_status(&mut self, time: LocalTime) {
        let start_time = self.records.first().map_or(time, |record| record.time);
        let status = Status {
            turn_age_ms: (time - start_time).as_millis() as u32,
            unix_time_ms: Some(self.unix_origin_ms + time.as_micros() as u64 / 1000),
            ..self.status.clone()
        };
        self.status_time = Some(time);
        self.add_record(Layer::Base, time, RecordContent::Status(status));
    }

    /// Adds `frame` under the next index of its stream, after a status if one is due.
    pub fn add_frame(&mut self, frame: &OutputFrame, page: Option<PagePosition>) {
        let time = frame.capture_time;
        if (self.status_time).is_none_or(|last| last + Duration::from_secs(1) <= time) {
            self.add_status(time);
        }
        let count = &mut self.frame_counts[frame.kind as usize];
        let index = FrameIndex(std::mem::replace(count, *count + 1));
        let (rtp_timestamp, data) = (frame.rtp_timestamp, frame.data.clone());
        let layer = match (frame.kind, frame.codec) {
            (MediaKind::Video, _) => Layer::Camera,
            (MediaKind::Screen, PictureCodec::Av1) => Layer::Screen,
            _ => Layer::Base,
        };
        let content = match frame.kind {
            MediaKind::Audio => RecordContent::Audio(AudioFrame {
                index,
                rtp_timestamp,
                data,
            }),
            kind => RecordContent::Picture(PictureFrame {
                kind,
                codec: frame.codec,
                index,
                rtp_timestamp,
                reference_distance: frame.reference_distance,
                scene: frame.scene,
                is_discardable: false,
                page,
                data,
            }),
        };
        self.add_record(layer, time, content);
    }

    pub fn add_end(&mut self, time: LocalTime) {
        let end = TurnEnd {
            is_released: true,
            screen_log_bytes: self.lengths[Layer::Screen as usize],
            camera_log_bytes: self.lengths[Layer::Camera as usize],
            ..TurnEnd::default()
        };
        self.add_record(Layer::Base, time, RecordContent::End(end));
    }

    pub fn add_record(&mut self, layer: Layer, time: LocalTime, content: RecordContent) {
        let record = Record {
            capture_time: time.into(),
            content,
        };
        let offset = self.lengths[layer as usize];
        let bytes = record.encode(self.turn.get_log(layer), offset);
        self.lengths[layer as usize] += bytes.len() as u64;
        self.records.push(LoggedRecord {
            layer,
            offset,
            time,
            bytes,
        });
    }
}

/// A recorder, and what a lesson thread would do for it. Dropping it finishes the files.
pub struct TestStore {
    pub recorder: Recorder,
    pub files: LogFiles,
    states: BTreeMap<TurnId, LogState>,
}

impl TestStore {
    pub fn open(directory: &Path) -> Self {
        Self::connect(Recorder::start(directory).unwrap())
    }

    pub fn connect(recorder: Recorder) -> Self {
        let (files, turns) = (recorder.get_store().open_logs(Duration::from_secs(30))).unwrap();
        Self {
            recorder,
            files,
            states: turns.into_iter().collect(),
        }
    }

    /// Writes and commits the records of `logs` that `is_received` accepts.
    pub fn store_records(&mut self, logs: &TurnLogs, is_received: impl Fn(&LoggedRecord) -> bool) {
        let state = self.states.entry(logs.turn).or_default();
        for record in logs.records.iter().filter(|record| is_received(record)) {
            let log = logs.turn.get_log(record.layer);
            (self.files.write_bytes(log, record.offset, &record.bytes)).unwrap();
            let range = record.offset..record.offset + record.bytes.len() as u64;
            state.held[record.layer as usize].insert(range);
        }
        self.files.commit_turn(logs.turn, state.clone());
    }
}
