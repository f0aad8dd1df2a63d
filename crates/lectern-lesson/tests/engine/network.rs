//! Engines on one lossy channel in virtual time. Every byte that one reports as held is checked.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use lectern_lesson::{
    EngineSettings, LessonEngine, LessonStorage, MemoryStorage, RangeSet, RepairScope, Symbol,
    TurnState,
};
use lectern_types::{ChunkOrigin, Clearance, Layer, LessonInput, LogChunk, LogId};
use lectern_wire::{PACKET_OVERHEAD_BYTES, SMALL_BODY_BYTES};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::lesson::{Entry, Lesson, TurnPlan, convert_time};

pub const UNIX_MS_AT_ORIGIN: i64 = 1_800_000_000_000;
const TICK_MS: i64 = 50;
const COMMIT_INTERVAL_MS: i64 = 5000;
const LOSS_PROBABILITY: f64 = 0.05;

/// Returns a turn of seminar 1 with sound, small pages and a small camera.
pub fn plan_turn(times_s: Range<i64>) -> TurnPlan {
    TurnPlan {
        times_ms: 1000 * times_s.start..1000 * times_s.end,
        seminar_id: 1,
        is_presenter: false,
        page_bytes: 20_000,
        screen_kbps: 0,
        camera_kbps: 200,
    }
}

/// A [`MemoryStorage`] whose operations fail, or return wrong bytes, at random.
pub struct FaultyStorage {
    pub memory: MemoryStorage,
    pub error_probability: f64,
    pub bit_flip_probability: f64,
    random: ChaCha8Rng,
}

impl FaultyStorage {
    fn draw_error(&mut self) -> io::Result<()> {
        match self.error_probability > 0.0 && self.random.random_bool(self.error_probability) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    fn draw_bit_flip(&mut self, bytes: &mut [u8]) {
        if self.bit_flip_probability > 0.0 && self.random.random_bool(self.bit_flip_probability) {
            bytes[self.random.random_range(0..bytes.len())] ^= 1;
        }
    }
}

impl LessonStorage for FaultyStorage {
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let result = self.draw_error();
        match result {
            Ok(()) => self.memory.write_log(log, offset, bytes)?,
            Err(_) => (self.memory).write_log(log, offset, &vec![0xee; bytes.len() / 2])?,
        }
        result
    }

    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.draw_error()?;
        self.memory.read_log(log, offset, buffer)?;
        self.draw_bit_flip(buffer);
        Ok(())
    }

    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()> {
        self.draw_error()?;
        self.memory.write_equation(index, symbol)
    }

    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()> {
        self.draw_error()?;
        self.memory.read_equation(index, symbol)?;
        self.draw_bit_flip(symbol);
        Ok(())
    }

    fn clear_equations(&mut self) {
        self.memory.clear_equations();
    }

    fn commit_turn(&mut self, turn: &TurnState) -> io::Result<()> {
        self.draw_error()?;
        self.memory.commit_turn(turn)
    }
}

pub struct Station {
    pub engine: LessonEngine<FaultyStorage>,
    /// The index of the turn that this station captures.
    pub own_turn_index: Option<usize>,
    /// What this station repairs, and its rate in kbit/s.
    pub repair: Option<(RepairScope, i64)>,
    /// The times in milliseconds when this station receives nothing.
    pub outages_ms: Vec<Range<i64>>,
    credit_bytes: i64,
}

impl Station {
    fn is_receiving(&self, time_ms: i64) -> bool {
        !self.outages_ms.iter().any(|times| times.contains(&time_ms))
    }
}

pub struct Network {
    pub lesson: Lesson,
    pub stations: Vec<Station>,
    pub time_ms: i64,
    /// The times in milliseconds when nothing that a speaker captures reaches the channel.
    pub uplink_outages_ms: Vec<Range<i64>>,
    /// The times in milliseconds whose records only the speaker's user may clear.
    pub unconfirmed_times_ms: Range<i64>,
    /// The on-air bytes of each body type.
    pub sent_bytes: [usize; 4],
    pub random: ChaCha8Rng,
}

impl Network {
    /// Starts `station_count` stations that neither speak nor repair.
    pub fn new(seed: u64, plans: &[TurnPlan], station_count: usize) -> Self {
        let mut network = Self {
            lesson: Lesson::generate(seed, plans),
            stations: Vec::new(),
            time_ms: 0,
            uplink_outages_ms: Vec::new(),
            unconfirmed_times_ms: 0..0,
            sent_bytes: [0; 4],
            random: ChaCha8Rng::seed_from_u64(!seed),
        };
        for _ in 0..station_count {
            let station = Station {
                engine: network.create_engine(MemoryStorage::default(), Layer::Camera),
                own_turn_index: None,
                repair: None,
                outages_ms: Vec::new(),
                credit_bytes: 0,
            };
            network.stations.push(station);
        }
        network
    }

    /// Returns an engine with the committed turns of `memory`, which stores up to `last_layer`.
    pub fn create_engine(
        &mut self,
        memory: MemoryStorage,
        last_layer: Layer,
    ) -> LessonEngine<FaultyStorage> {
        let turns = memory.get_committed_turns();
        let storage = FaultyStorage {
            memory,
            error_probability: 0.0,
            bit_flip_probability: 0.0,
            random: ChaCha8Rng::seed_from_u64(self.random.random()),
        };
        let settings = EngineSettings {
            last_layer,
            ..EngineSettings::new(self.random.random(), UNIX_MS_AT_ORIGIN)
        };
        let mut engine = LessonEngine::new(storage, settings);
        for turn in turns {
            let json = serde_json::to_string(&turn).unwrap();
            engine.restore_turn(serde_json::from_str(&json).unwrap());
        }
        engine
    }

    /// Makes the station `index` receive nothing during `times_s`.
    pub fn add_outage(&mut self, index: usize, times_s: Range<i64>) {
        (self.stations[index].outages_ms).push(1000 * times_s.start..1000 * times_s.end);
    }

    /// Restarts the station `index` with what survives a power cut, and checks those bytes.
    pub fn cut_power(&mut self, index: usize) {
        let mut memory = self.stations[index].engine.get_storage().memory.clone();
        memory.cut_power();
        self.stations[index].engine = self.create_engine(memory, Layer::Camera);
        self.check_held_bytes(index);
    }

    pub fn run_until(&mut self, time_s: i64) {
        while self.time_ms < 1000 * time_s {
            self.run_tick();
        }
    }

    /// Returns the seconds until the station `index` has every record of `layers` that was captured
    /// before now. Panics after `timeout_s`.
    pub fn wait_until_repaired(&mut self, index: usize, layers: &[Layer], timeout_s: f64) -> f64 {
        let start_ms = self.time_ms;
        let mut entries = self.lesson.get_entries(0..start_ms).to_vec();
        entries.retain(|entry| layers.contains(&entry.log.layer));
        loop {
            while entries.pop_if(|entry| self.is_held(index, entry)).is_some() {}
            let elapsed_s = (self.time_ms - start_ms) as f64 / 1000.0;
            let Some(entry) = entries.last() else {
                self.check_held_bytes(index);
                return elapsed_s;
            };
            let statistics = self.stations[index].engine.get_statistics();
            assert!(
                elapsed_s < timeout_s,
                "station {index} lacks {entry:?} after {timeout_s} s: {statistics:?}"
            );
            self.run_tick();
        }
    }

    pub fn is_held(&self, index: usize, entry: &Entry) -> bool {
        (self.get_held(index, entry.log))
            .is_some_and(|held| held.gaps(&entry.range).next().is_none())
    }

    pub fn get_held(&self, index: usize, log: LogId) -> Option<&RangeSet> {
        let turn = self.stations[index].engine.get_turn(log.turn)?;
        Some(&turn.get_log(log.layer).held)
    }

    /// Panics if a byte that the station `index` holds differs from the lesson's.
    pub fn check_held_bytes(&mut self, index: usize) {
        for &log in self.lesson.logs.keys() {
            for range in self.get_held(index, log).cloned().unwrap_or_default() {
                check_bytes(&self.lesson, &mut self.stations[index], log, &range);
            }
        }
    }

    fn run_tick(&mut self) {
        let times_ms = self.time_ms..self.time_ms + TICK_MS;
        let now = convert_time(self.time_ms);
        for entry in self.lesson.get_entries(times_ms) {
            let chunk = self.lesson.get_chunk(entry);
            let is_on_air =
                !(self.uplink_outages_ms.iter()).any(|times| times.contains(&entry.time_ms));
            for station in &mut self.stations {
                if station.own_turn_index.map(|index| self.lesson.turns[index])
                    == Some(entry.log.turn)
                {
                    let origin = ChunkOrigin::Captured;
                    (station.engine).handle_chunk(
                        now,
                        &LogChunk {
                            origin,
                            ..chunk.clone()
                        },
                    );
                    let mut ranges: [Range<u64>; 3] = Default::default();
                    let times_ms = &self.unconfirmed_times_ms;
                    if !times_ms.contains(&entry.time_ms) {
                        ranges[entry.log.layer as usize] = entry.range.clone();
                    }
                    let clearance = Clearance {
                        turn: entry.log.turn,
                        ranges,
                        is_in_outage: false,
                        needs_confirmation: !times_ms.is_empty() && times_ms.start <= entry.time_ms,
                    };
                    (station.engine).handle_input(now, &LessonInput::Clearance(clearance));
                }
                if is_on_air && station.is_receiving(entry.time_ms) {
                    station.engine.handle_chunk(now, &chunk);
                }
            }
        }
        for index in 0..self.stations.len() {
            self.send_repair(index);
        }
        self.time_ms += TICK_MS;
        for station in &mut self.stations {
            if self.time_ms % COMMIT_INTERVAL_MS == 0 {
                station.engine.commit();
            }
            while station.engine.run_step() {}
            while let Some(change) = station.engine.poll_change() {
                let turn = station.engine.get_turn(change.log.turn).unwrap();
                // A failed commit may have made it a gap again.
                if turn
                    .get_log(change.log.layer)
                    .held
                    .gaps(&change.range)
                    .next()
                    .is_none()
                {
                    check_bytes(&self.lesson, station, change.log, &change.range);
                }
            }
        }
    }

    fn send_repair(&mut self, index: usize) {
        let Some((scope, kbps)) = self.stations[index].repair else {
            return;
        };
        let now = convert_time(self.time_ms);
        let is_on_air = self.stations[index].own_turn_index.is_none()
            || !(self.uplink_outages_ms.iter()).any(|times| times.contains(&self.time_ms));
        self.stations[index].credit_bytes += kbps * TICK_MS / 8;
        while self.stations[index].credit_bytes > 0 {
            let sender = &mut self.stations[index];
            let Some(body) = sender.engine.build_packet(now, scope).map(Bytes::from) else {
                return sender.credit_bytes = 0;
            };
            assert!(
                body.len() <= SMALL_BODY_BYTES,
                "a body has {} bytes",
                body.len()
            );
            sender.credit_bytes -= (body.len() + PACKET_OVERHEAD_BYTES) as i64;
            self.sent_bytes[usize::from(body[0])] += body.len() + PACKET_OVERHEAD_BYTES;
            for (receiver_index, station) in self.stations.iter_mut().enumerate() {
                if is_on_air
                    && receiver_index != index
                    && station.is_receiving(self.time_ms)
                    && !self.random.random_bool(LOSS_PROBABILITY)
                {
                    station.engine.handle_packet(now, &body);
                }
            }
        }
    }
}

fn check_bytes(lesson: &Lesson, station: &mut Station, log: LogId, range: &Range<u64>) {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let memory = &mut station.engine.get_storage_mut().memory;
    memory.read_log(log, range.start, &mut bytes).unwrap();
    assert!(
        bytes == lesson.get_bytes(log, range),
        "wrong bytes are held in {range:?} of {log:?}"
    );
}
