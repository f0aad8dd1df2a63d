//! A station's state directory in virtual time. A kill is a power loss, which drops the write in progress.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use lectern_proto::Station;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_types::LocalTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::lesson::LessonDisk;

/// What a synchronized write takes, from a solid-state disk to a rotating one.
const WRITE_DURATIONS: std::ops::Range<Micros> = MILLISECOND..40 * MILLISECOND;
/// What a correct wall clock reads at the start of a scenario.
const START_UNIX_TIME_S: f64 = 1.8e9;

/// The time after a start within which a step of the wall clock corrects the age of the content.
const CLOCK_CORRECTION_TIMEOUT: Micros = 15 * 60 * SECOND;

/// The clocks of a station's host, which outlast its processes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HostClocks {
    pub boot_time: Micros,
    /// The sum of the steps of the wall clock.
    pub step_sum_s: f64,
}

#[derive(Clone)]
pub(crate) struct StoredFile {
    /// When its write began.
    write_time: Micros,
    /// What the wall clock read then.
    write_unix_time_s: u32,
    content: Vec<u8>,
}

/// The file that is stored under each station name.
pub(crate) type DiskImage = BTreeMap<String, StoredFile>;

/// All that a station keeps between two processes.
#[derive(Clone, Default)]
pub(crate) struct StationDisks {
    pub state: DiskImage,
    pub lesson: LessonDisk,
}

pub(crate) struct Disk {
    pub image: DiskImage,
    pub station_name: String,
    /// When the write in progress ends, and its entry of the image.
    pending_write: Option<(Micros, StoredFile)>,
    clock_error_s: f64,
    /// The file from before a reboot, and until when a step of the wall clock corrects its age.
    rebooted_file: Option<(StoredFile, Micros)>,
    rng: ChaCha8Rng,
}

impl Disk {
    pub fn new(station_name: String, seed: u64) -> Self {
        Self {
            image: DiskImage::new(),
            station_name,
            pending_write: None,
            clock_error_s: 0.0,
            rebooted_file: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Gives the stored content to a new `station`, whose wall clock was wrong by `clock_offset_s` at time 0.
    pub fn restore_station(
        &mut self,
        (time, now): (Micros, LocalTime),
        (host, clock_offset_s): (HostClocks, f64),
        station: &mut Station,
    ) -> Result<()> {
        self.clock_error_s = clock_offset_s + host.step_sum_s;
        station.enable_storage(now, self.read_wall_clock(time));
        station.set_unix_time(now, self.read_unix_ms(time) as u64);
        match self.image.get(&self.station_name) {
            Some(file) if file.write_time < host.boot_time => {
                station.restore_state_from_wall_time(now, &file.content, file.write_unix_time_s)?;
                self.rebooted_file = Some((file.clone(), time + CLOCK_CORRECTION_TIMEOUT));
            }
            Some(file) => {
                let age = Duration::from_micros((time - file.write_time) as u64);
                station.restore_state(now, &file.content, age)?;
            }
            None => {}
        }
        Ok(())
    }

    /// Steps the wall clock by `step_s`, and has `station` judge the age of a file from before a reboot again.
    pub fn step_wall_clock(
        &mut self,
        (time, now): (Micros, LocalTime),
        step_s: f64,
        station: &mut Station,
    ) -> Result<()> {
        self.clock_error_s += step_s;
        station.set_wall_clock(now, self.read_wall_clock(time));
        station.set_unix_time(now, self.read_unix_ms(time) as u64);
        if let Some((file, deadline)) = &self.rebooted_file
            && time < *deadline
        {
            station.restore_state_from_wall_time(now, &file.content, file.write_unix_time_s)?;
        }
        Ok(())
    }

    pub fn read_unix_ms(&self, time: Micros) -> i64 {
        (1000.0 * (START_UNIX_TIME_S + self.clock_error_s)) as i64 + time / MILLISECOND
    }

    fn read_wall_clock(&self, time: Micros) -> u32 {
        (START_UNIX_TIME_S + (time / SECOND) as f64 + self.clock_error_s) as u32
    }

    pub fn poll_timeout(&self) -> Option<Micros> {
        self.pending_write.as_ref().map(|&(end_time, _)| end_time)
    }

    pub fn finish_write(&mut self, now: LocalTime, station: &mut Station) {
        if let Some((_, file)) = self.pending_write.take() {
            self.image.insert(self.station_name.clone(), file);
            station.finish_write(now);
        }
    }

    /// Ends the write that is due at `time`, and starts the next one of `station`.
    pub fn run_writes(&mut self, time: Micros, now: LocalTime, station: &mut Station) {
        if self.poll_timeout().is_some_and(|end_time| end_time <= time) {
            self.finish_write(now, station);
        }
        if let Some(content) = station.poll_write(now) {
            let end_time = time + self.rng.random_range(WRITE_DURATIONS);
            let file = StoredFile {
                write_time: time,
                write_unix_time_s: self.read_wall_clock(time),
                content,
            };
            self.pending_write = Some((end_time, file));
        }
    }
}
