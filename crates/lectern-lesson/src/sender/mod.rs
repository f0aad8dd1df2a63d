//! Decides what each repair packet carries.

mod coverage;
mod layer;
mod rate;
mod stream;

use std::time::Duration;

use lectern_types::{Layer, LocalTime};
use lectern_wire::lesson::repair::{Catalog, Window};

use self::coverage::Coverage;
pub(crate) use self::coverage::REPLAY_DURATION_MS;
use self::layer::LayerSender;
use self::rate::RateMeter;
use crate::logs::Logs;
use crate::{EngineSettings, LessonStorage};

/// The windows and the shares are updated this often.
const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// A layer's share is proportional to its rate times its weight, so its gaps close that much sooner.
const LAYER_WEIGHTS: [f64; 3] = [3.0, 1.2, 1.0];
/// A layer's rate is the highest of its averages over these times, one for each length of outage.
const RATE_TIME_CONSTANTS_S: [f64; 3] = [30.0, 200.0, 1200.0];
/// A drained layer competes as if its bytes had taken this long to capture.
const DRAINED_CYCLE_S: f64 = 100_000.0;
/// The least share of a layer that has a live window.
const MIN_SHARE: f64 = 0.02;
/// A slow sender repairs the base layer at this multiple of its rate before it repairs any picture.
const MIN_BASE_RATE_FACTOR: f64 = 2.0;
/// The least share of the base layer's archive, so that sound and pages never wait for the end.
const MIN_BASE_ARCHIVE_SHARE: f64 = 0.05;
/// The least share of the base layer while no log grows.
const MIN_IDLE_BASE_SHARE: f64 = 0.25;
/// Bounds the cost of a slow sender's equations.
const MAX_DENSITY_FACTOR: f64 = 4.0;
/// One packet in this many is a catalog.
const CATALOG_INTERVAL_COUNT: u64 = 128;
/// A catalog has this many of the newest turns, and as many of the others in rotation.
const CATALOG_TURN_COUNTS: [usize; 2] = [4, 12];

/// Which turns a station repairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairScope {
    /// Its own turns of the latest lesson, as a guest does.
    OwnTurns,
    /// Every turn of the latest lesson, as the presenter does.
    Seminar,
    /// Every turn of the last 24 hours, as a repairer does.
    LastDay,
}

#[derive(Debug)]
pub(crate) struct Sender {
    layers: [LayerSender; 3],
    /// For each layer, the rates of this station's own bytes and of all.
    source_rates: [[RateMeter<3>; 2]; 3],
    output_rate: RateMeter<1>,
    /// The time, scope and [`Logs::held_removal_count`] of the last plan.
    plan: Option<(LocalTime, RepairScope, u64)>,
    /// For each layer, the shares of its live and archive streams.
    shares: [[f64; 2]; 3],
    /// The bytes that each stream is owed.
    credits: [[f64; 2]; 3],
    packet_count: u64,
    catalog_index: usize,
}

impl Sender {
    pub fn new(seed: u64) -> Self {
        Self {
            layers: Layer::ALL.map(|layer| LayerSender::new(layer, seed)),
            source_rates: [[(); 2]; 3]
                .map(|pair| pair.map(|()| RateMeter::new(RATE_TIME_CONSTANTS_S))),
            output_rate: RateMeter::new([2.0]),
            plan: None,
            shares: Default::default(),
            credits: Default::default(),
            packet_count: 0,
            catalog_index: 0,
        }
    }

    /// Counts `byte_count` new bytes of `layer` from the live stream.
    pub fn count_source_bytes(
        &mut self,
        now: LocalTime,
        layer: Layer,
        is_own: bool,
        byte_count: usize,
    ) {
        let [own_rate, total_rate] = &mut self.source_rates[layer as usize];
        own_rate.add_bytes(now, if is_own { byte_count } else { 0 });
        total_rate.add_bytes(now, byte_count);
        self.layers[layer as usize].handle_growth(now);
    }

    /// Iterates over the windows that are being sent.
    pub fn iter_windows(&self) -> impl Iterator<Item = &Window> {
        let streams = self
            .layers
            .iter()
            .flat_map(|layer| [&layer.live, &layer.archive]);
        streams.filter_map(|stream| stream.get_window())
    }

    pub fn build_packet<S: LessonStorage>(
        &mut self,
        now: LocalTime,
        logs: &mut Logs<S>,
        scope: RepairScope,
        settings: &EngineSettings,
    ) -> Option<Vec<u8>> {
        self.update_plan(now, logs, scope, settings);
        let streams = (0..6).map(|index| (index / 2, index % 2));
        let (layer_index, stream_index) = streams
            .filter(|&(layer, stream)| self.shares[layer][stream] > 0.0)
            .max_by(|a, b| self.credits[a.0][a.1].total_cmp(&self.credits[b.0][b.1]))?;
        self.packet_count += 1;
        if self.packet_count % CATALOG_INTERVAL_COUNT == 1 {
            return Some(self.build_catalog(settings.get_unix_ms(now), logs, scope));
        }
        let layer = &mut self.layers[layer_index];
        let body = if stream_index == 0 {
            layer.drain_packet_count += 1;
            layer.live.build_packet(logs, true)
        } else {
            layer.archive.build_packet(logs, false)
        };
        // A stream that has failed is charged too, so that it does not block the others.
        let byte_count = body.as_ref().map_or(crate::SYMBOL_BYTES, Vec::len);
        let shares = self.shares.as_flattened();
        for (credit, share) in self.credits.as_flattened_mut().iter_mut().zip(shares) {
            *credit += share * byte_count as f64;
        }
        self.credits[layer_index][stream_index] -= byte_count as f64;
        self.output_rate.add_bytes(now, byte_count);
        body
    }

    fn update_plan<S: LessonStorage>(
        &mut self,
        now: LocalTime,
        logs: &Logs<S>,
        scope: RepairScope,
        settings: &EngineSettings,
    ) {
        match self.plan {
            Some((time, old_scope, removal_count))
                if (old_scope, removal_count) == (scope, logs.held_removal_count) =>
            {
                if now - time < PLAN_INTERVAL {
                    return;
                }
            }
            _ => {
                for layer in &mut self.layers {
                    layer.live.clear();
                    layer.archive.clear();
                }
            }
        }
        self.plan = Some((now, scope, logs.held_removal_count));
        let coverage = Coverage::new(
            logs.iter_repairable_turns(),
            scope,
            settings.get_unix_ms(now),
        );
        let source_rates = self.source_rates.each_mut().map(|meters| {
            meters.each_mut().map(|meter| meter.update_rate(now))
                [usize::from(scope != RepairScope::OwnTurns)]
        });
        let output_rate = self.output_rate.update_rate(now).max(1.0);
        for (index, layer) in self.layers.iter_mut().enumerate() {
            let repair_rate = output_rate * self.shares[index].iter().sum::<f64>();
            let density = scale_density(settings.density, source_rates[index], repair_rate);
            layer.update_windows(now, logs, &coverage, density);
        }
        self.update_shares(now, source_rates, output_rate);
    }

    /// Divides `output_rate` among the streams, for layers that grow at `source_rates`.
    fn update_shares(&mut self, now: LocalTime, source_rates: [f64; 3], output_rate: f64) {
        let demands: [f64; 3] = std::array::from_fn(|index| {
            let layer = &self.layers[index];
            // A drained layer serves only stations that return later, and after a restart no rate
            // is known. Then the sizes decide.
            let size_demand = layer.get_covered_bytes() as f64 / DRAINED_CYCLE_S;
            match layer.is_drained(now) {
                true => size_demand,
                false => LAYER_WEIGHTS[index] * (source_rates[index] + size_demand),
            }
        });
        let total_demand: f64 = demands.iter().sum();
        if total_demand == 0.0 {
            return self.shares = Default::default();
        }
        let is_idle = self.layers.iter().all(|layer| layer.is_idle(now));
        let base_share = (demands[0] / total_demand)
            .max(MIN_BASE_RATE_FACTOR * demands[0] / LAYER_WEIGHTS[0] / output_rate)
            .clamp(if is_idle { MIN_IDLE_BASE_SHARE } else { 0.0 }, 1.0);
        let picture_demand = (demands[1] + demands[2]).max(f64::MIN_POSITIVE);
        for (index, layer) in self.layers.iter().enumerate() {
            let (share, min_archive_share) = match layer.layer {
                Layer::Base => (base_share, MIN_BASE_ARCHIVE_SHARE),
                _ => ((1.0 - base_share) * demands[index] / picture_demand, 0.0),
            };
            let (share, fraction) = (share.max(MIN_SHARE), layer.get_archive_fraction(now));
            self.shares[index] = [
                (layer.live.get_window()).map_or(0.0, |_| share * (1.0 - fraction)),
                (layer.archive.get_window())
                    .map_or(0.0, |_| (share * fraction).max(min_archive_share)),
            ];
        }
        let total_share: f64 = self.shares.as_flattened().iter().sum();
        for share in self.shares.as_flattened_mut() {
            *share /= total_share;
        }
    }

    fn build_catalog<S: LessonStorage>(
        &mut self,
        unix_ms: i64,
        logs: &Logs<S>,
        scope: RepairScope,
    ) -> Vec<u8> {
        let coverage = Coverage::new(logs.iter_repairable_turns(), scope, unix_ms);
        let [newest_count, other_count] = CATALOG_TURN_COUNTS;
        let (newest, others) = coverage
            .turns
            .split_at(newest_count.min(coverage.turns.len()));
        self.catalog_index = (self.catalog_index + other_count) % others.len().max(1);
        let rotation = others.iter().cycle().skip(self.catalog_index);
        let turns = newest
            .iter()
            .chain(rotation.take(other_count.min(others.len())));
        let catalog = Catalog {
            is_repairer: scope == RepairScope::LastDay,
            turns: (turns.filter(|turn| logs.is_dated(turn.id)))
                .map(|turn| turn.summarize(unix_ms))
                .collect(),
        };
        catalog.to_bytes()
    }
}

/// Returns the density at which each row of a gap is in as many equations as with an instant repair.
/// Rows age while a slow one lasts, and are then selected less often.
fn scale_density(density: u16, source_rate: f64, repair_rate: f64) -> u16 {
    let factor = (1.0 + source_rate / (2.0 * repair_rate.max(1.0))).min(MAX_DENSITY_FACTOR);
    (f64::from(density.max(1)) * factor).round() as u16
}
