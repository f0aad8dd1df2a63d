//! A station's state directory in virtual time. A kill is a power loss, which drops the write in progress.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use lectern_proto::Station;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_types::LocalTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// What a synchronized write takes, from a solid-state disk to a rotating one.
const WRITE_DURATIONS: std::ops::Range<Micros> = MILLISECOND..40 * MILLISECOND;
/// What a correct wall clock reads at the start of a scenario.
const START_UNIX_TIME_S: f64 = 1.8e9;

/// The content that is stored under each station name, and the time at which its write began.
pub(crate) type DiskImage = BTreeMap<String, (Micros, Vec<u8>)>;

pub(crate) struct Disk {
    pub image: DiskImage,
    pub station_name: String,
    /// When the write in progress ends, and its entry of the image.
    pending_write: Option<(Micros, (Micros, Vec<u8>))>,
    rng: ChaCha8Rng,
}

impl Disk {
    pub fn new(station_name: String, seed: u64) -> Self {
        Self {
            image: DiskImage::new(),
            station_name,
            pending_write: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Gives the stored content to a new `station`, whose wall clock is wrong by `clock_offset_s`.
    pub fn restore_station(
        &self,
        time: Micros,
        now: LocalTime,
        clock_offset_s: f64,
        station: &mut Station,
    ) -> Result<()> {
        let unix_time_s = START_UNIX_TIME_S + (time / SECOND) as f64 + clock_offset_s;
        station.enable_storage(now, unix_time_s as u32);
        if let Some((write_time, content)) = self.image.get(&self.station_name) {
            station.restore_state(
                now,
                content,
                Duration::from_micros((time - write_time) as u64),
            )?;
        }
        Ok(())
    }

    pub fn poll_timeout(&self) -> Option<Micros> {
        self.pending_write.as_ref().map(|&(end_time, _)| end_time)
    }

    /// Ends the write that is due at `time`, and starts the next one of `station`.
    pub fn run_writes(&mut self, time: Micros, now: LocalTime, station: &mut Station) {
        if let Some((_, entry)) = self
            .pending_write
            .take_if(|(end_time, _)| *end_time <= time)
        {
            self.image.insert(self.station_name.clone(), entry);
            station.finish_write(now);
        }
        if let Some(content) = station.poll_write(now) {
            let end_time = time + self.rng.random_range(WRITE_DURATIONS);
            self.pending_write = Some((end_time, (time, content)));
        }
    }
}
