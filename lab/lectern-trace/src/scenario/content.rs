//! Values drawn from the scenario's seed: station clocks and identities, and user content.

use std::f64::consts::TAU;
use std::time::Duration;

use lectern_types::{FocusArea, MAX_COORDINATE, Point, Rectangle};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::{Disk, Scenario};

/// The configuration of one station process that differs between stations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationSetup {
    /// The display name. A clone has its original's.
    pub name: String,
    /// Seed of the source IDs. A clone has its original's.
    pub source_id_seed: u64,
    /// Seed of the generated media, distinct for every process so that senders can be told apart.
    pub media_seed: u64,
    /// Rate error of the station's clock.
    pub clock_drift_ppm: f64,
    /// Error of the station's wall clock.
    pub clock_offset_s: f64,
    /// What the process finds in its state directory.
    pub disk: Disk,
}

/// Independent random streams, so that one draw never shifts another.
#[derive(Clone, Copy)]
pub enum Stream {
    Clock,
    SourceId,
    Media,
    Event,
    Storm,
    Power,
}

pub fn create_rng(seed: u64, stream: Stream, station_index: usize, key: u64) -> ChaCha8Rng {
    let words = [seed, stream as u64, station_index as u64, key].map(u64::to_le_bytes);
    ChaCha8Rng::from_seed(std::array::from_fn(|index| words[index / 8][index % 8]))
}

impl Scenario {
    /// Draws the setup of process number `incarnation` (from 0) of a station. `original_index` is
    /// the station whose name and source IDs it has, which is `station_index` unless it is a clone.
    pub fn draw_station_setup(
        &self,
        station_index: usize,
        original_index: usize,
        incarnation: u32,
    ) -> StationSetup {
        let mut clock_rng = create_rng(self.seed, Stream::Clock, station_index, 0);
        let mut draw_error = |bound: f64| clock_rng.random_range(-bound..=bound);
        let name = format!("station-{original_index}");
        StationSetup {
            name: format!("{name:_<0$}", self.stations.name_bytes.unwrap_or(0)),
            source_id_seed: create_rng(self.seed, Stream::SourceId, original_index, 0).random(),
            media_seed: create_rng(self.seed, Stream::Media, station_index, incarnation.into())
                .random(),
            clock_drift_ppm: draw_error(self.stations.clock_drift_ppm),
            clock_offset_s: draw_error(self.stations.clock_offset_s),
            disk: Disk::Empty,
        }
    }
}

/// Returns the position at `elapsed` on a Lissajous curve whose phases `rng` selects.
pub fn generate_pointer_position(rng: &mut impl Rng, elapsed: Duration) -> Point {
    let [x, y] = [0.1913, 0.2719].map(|frequency_hz| {
        let angle = TAU * (rng.random::<f64>() + frequency_hz * elapsed.as_secs_f64());
        ((0.5 + 0.45 * angle.sin()) * f64::from(MAX_COORDINATE)) as u16
    });
    Point { x, y }
}

pub fn generate_focus_area(rng: &mut impl Rng, label_bytes: usize) -> FocusArea {
    let [(left, right), (top, bottom)] = [1200, 600].map(|max_length| {
        let start = rng.random_range(0..=MAX_COORDINATE - max_length);
        (start, start + rng.random_range(max_length / 4..=max_length))
    });
    FocusArea {
        rectangle: Rectangle {
            top_left: Point { x: left, y: top },
            bottom_right: Point {
                x: right,
                y: bottom,
            },
        },
        label: generate_text(rng, label_bytes, usize::MAX),
    }
}

/// Returns `byte_count` bytes of random lower-case words in lines of `line_bytes`.
pub fn generate_text(rng: &mut impl Rng, byte_count: usize, line_bytes: usize) -> String {
    (1..=byte_count)
        .map(|position| match position {
            _ if position < byte_count && position % line_bytes == 0 => '\n',
            _ if position < byte_count && position % 8 == 0 => ' ',
            _ => rng.random_range('a'..='z'),
        })
        .collect()
}
