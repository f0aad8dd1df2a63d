//! A process's lesson: the daemon's engine on a disk in memory, run in no virtual time.

mod disk;

use std::io::Write;

use anyhow::{Context, Result};
use lectern_lesson::{EngineSettings, LessonEngine};
use lectern_proto::Station;
use lectern_trace::{MILLISECOND, Micros, StationLogWriter};
use lectern_types::{ChunkOrigin, Layer, LessonInput, LocalTime};

pub(crate) use self::disk::LessonDisk;

/// A kill loses what became held since the last commit.
const COMMIT_INTERVAL: Micros = 500 * MILLISECOND;
/// How often the station is told whether it has repair to send.
const STATUS_INTERVAL: Micros = 500 * MILLISECOND;

pub(crate) struct ProcessLesson {
    engine: LessonEngine<LessonDisk>,
    commit_time: Micros,
    status_time: Micros,
}

impl ProcessLesson {
    pub fn open(
        time: Micros,
        disk: LessonDisk,
        settings: EngineSettings,
        log: &mut StationLogWriter<impl Write>,
    ) -> Self {
        let turns = Vec::from_iter(disk.turns.values().cloned());
        let mut engine = LessonEngine::new(disk, settings);
        for turn in turns {
            for layer in Layer::ALL {
                for range in turn.get_log(layer).held.iter() {
                    log.record_lesson_range(time, turn.id.get_log(layer), range.clone());
                }
            }
            engine.restore_turn(turn);
        }
        Self {
            engine,
            commit_time: time + COMMIT_INTERVAL,
            status_time: time,
        }
    }

    /// Does the work of the daemon's lesson thread. This disk never fails, so a storage error means
    /// that the engine read what it had not written.
    pub fn exchange_packets(
        &mut self,
        (time, now): (Micros, LocalTime),
        station: &mut Station,
        log: &mut StationLogWriter<impl Write>,
    ) -> Result<()> {
        while let Some(input) = station.poll_lesson_input() {
            if let LessonInput::Chunk(chunk) = &input
                && chunk.origin == ChunkOrigin::Captured
            {
                log.record_lesson_chunk(time, chunk);
                self.engine.get_storage_mut().share_chunk(chunk);
            }
            self.engine.handle_input(now, &input);
            while self.engine.run_step() {}
        }
        while let Some(change) = self.engine.poll_change() {
            log.record_lesson_range(time, change.log, change.range);
        }
        if time >= self.status_time {
            self.status_time = time + STATUS_INTERVAL;
            station.set_repair_pending(now, self.engine.update_repair_status(now).is_pending);
        }
        if let Some(demand) = station.get_repair_demand() {
            let scope = self.engine.get_scope(now, demand.is_presenter);
            let bodies = std::iter::from_fn(|| self.engine.build_packet(now, scope));
            (bodies.take(demand.packet_count)).for_each(|body| station.push_repair_packet(body));
        }
        if time >= self.commit_time {
            self.commit_time = time + COMMIT_INTERVAL;
            self.commit();
        }
        (self.engine.take_storage_error().map_or(Ok(()), Err))
            .context("the lesson's storage failed")
    }

    pub fn commit(&mut self) {
        self.engine.commit();
    }

    /// Returns what a power cut would leave on the disk now.
    pub fn copy_disk(&self) -> LessonDisk {
        self.engine.get_storage().copy_durable_part()
    }
}
