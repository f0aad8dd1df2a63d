//! Estimates the host that a scenario needs.

use anyhow::{Result, ensure};
use lectern_trace::scenario::{Action, GeneratedContent, Scenario, find_video_file};
use lectern_types::MediaKind;
use lectern_types::limits::SLOT_COUNT;

use crate::host::parse_kib_field;

/// The runner and an idle bus.
const BASE_CORES: f64 = 0.1;
/// One station's reception and its share of the bus, with no and with all slots in use.
const STATION_CORES: [f64; 2] = [0.008, 0.02];
/// The bus's part of `STATION_CORES`.
const BUS_CORES_PER_STATION: f64 = 0.003;
const AUDIO_SENDER_CORES: f64 = 0.1;
const VIDEO_CORES: f64 = 0.5;
const SLIDE_CORES: f64 = 0.05;
const MOVING_SCREEN_CORES: f64 = 0.8;
/// The transcoding of one speaker.
const TRANSCODER_CORES: f64 = 1.0;
/// A sender's cost with an outside encoder, and the decoding of its stream, relative to that without.
const STUDIO_COST_FACTOR: f64 = 3.0;
/// A listener's own pages under heavy loss, with its page tables, socket buffer and trace file.
const STATION_MIB: u64 = 11;
const SENDER_MIB: u64 = 150;
/// The estimate's uncertainty between processors. A host is refused only beyond it.
const REFUSAL_FACTOR: f64 = 2.0;

/// The estimated peak resource use of a scenario.
#[derive(Clone, Copy, Debug)]
pub struct HostRequirement {
    /// Busy cores.
    pub core_count: f64,
    /// The part of `core_count` for the bus and the encoders.
    pub priority_core_count: f64,
    /// The share of the stations that request the floor.
    pub requester_fraction: f64,
    /// Resident memory.
    pub memory_mib: u64,
}

impl HostRequirement {
    /// Estimates the use of a host that runs the stations with the given indices.
    pub fn estimate(scenario: &Scenario, station_indices: impl IntoIterator<Item = usize>) -> Self {
        let encoder_cores = estimate_encoder_cores(scenario);
        let slot_count = encoder_cores
            .iter()
            .filter(|&&cores| cores > 0.0)
            .take(SLOT_COUNT)
            .count();
        let [idle_cores, full_cores] = STATION_CORES;
        let station_cores =
            idle_cores + (full_cores - idle_cores) * slot_count as f64 / SLOT_COUNT as f64;
        let mut local_cores: Vec<_> = station_indices
            .into_iter()
            .map(|index| encoder_cores[index])
            .collect();
        let requester_count = local_cores.iter().filter(|&&cores| cores > 0.0).count();
        local_cores.sort_by(|first, second| second.total_cmp(first));
        let sender_cores: f64 = local_cores.iter().take(SLOT_COUNT).sum();
        Self {
            core_count: BASE_CORES + station_cores * local_cores.len() as f64 + sender_cores,
            priority_core_count: BUS_CORES_PER_STATION * local_cores.len() as f64 + sender_cores,
            requester_fraction: requester_count as f64 / local_cores.len() as f64,
            memory_mib: STATION_MIB * local_cores.len() as u64 + SENDER_MIB * slot_count as u64,
        }
    }

    /// Fails if this host is clearly too small, and warns if it may be.
    pub fn check_host(self) -> Result<()> {
        let memory_info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
        let available_mib =
            parse_kib_field(&memory_info, "MemAvailable").unwrap_or(u64::MAX) / 1024;
        ensure!(
            self.memory_mib <= available_mib,
            "this host is too small: the scenario needs about {} MiB of memory and {available_mib} MiB are available",
            self.memory_mib
        );
        let available_cores = std::thread::available_parallelism()?.get() as f64;
        let comparison = format!(
            "the scenario needs about {:.1} cores and {available_cores} are available",
            self.core_count
        );
        ensure!(
            self.core_count <= available_cores * REFUSAL_FACTOR,
            "this host is too small: {comparison}; use fewer stations or senders, or `lectern simulate`"
        );
        if self.core_count > available_cores {
            tracing::warn!("this host may be too small: {comparison}");
        }
        Ok(())
    }
}

/// Returns, for each station, the cost of the most expensive sources that it ever sends.
fn estimate_encoder_cores(scenario: &Scenario) -> Vec<f64> {
    let mut screen_cores = vec![SLIDE_CORES; scenario.station_count];
    for event in &scenario.events {
        if let Some(screen) = event.action.screen()
            && (find_video_file(screen).is_some()
                || GeneratedContent::try_from(screen).is_ok_and(GeneratedContent::is_moving))
        {
            event
                .stations
                .iter()
                .for_each(|&index| screen_cores[index] = MOVING_SCREEN_CORES);
        }
    }
    let mut encoder_cores = vec![0.0_f64; scenario.station_count];
    for event in &scenario.events {
        let Action::RequestFloor { media, input, .. } = event.action else {
            continue;
        };
        for &index in event.stations.iter() {
            let source_cores = media.iter().map(|kind| match kind {
                MediaKind::Audio => AUDIO_SENDER_CORES,
                MediaKind::Video => VIDEO_CORES,
                MediaKind::Screen => screen_cores[index],
            });
            let factor = input.map_or(1.0, |_| STUDIO_COST_FACTOR);
            encoder_cores[index] = encoder_cores[index].max(factor * source_cores.sum::<f64>());
        }
    }
    if let Some(index) = scenario.stations.transcoding_station {
        encoder_cores[index] +=
            TRANSCODER_CORES * scenario.find_speakers().len().min(SLOT_COUNT) as f64;
    }
    encoder_cores
}
