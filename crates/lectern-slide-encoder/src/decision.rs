//! Chooses each macroblock's prediction by its cost: squared error plus lambda times bits.

use std::cell::LazyCell;

use super::coder::{Candidate, MacroblockCoder};
use super::intra::{predict_4x4, predict_16x16, predict_chroma};
use super::macroblock::{BLOCK_ORDER, Macroblock, Partition, Prediction, Split};
use super::motion::MotionSearch;
use super::reference::{Reference, Region};
use super::syntax::{Category, LevelContext, MacroblockWriter, write_intra_mode};
use super::transform::{compute_squared_error, get_block, set_block};

/// A skipped macroblock that costs no more than this is accepted without a search.
const MAX_SKIP_BITS: f32 = 8.0;
/// Each split, and the cost of the best alternative above which it is searched.
const SPLIT_MIN_BITS: [(Split, f32); 4] = [
    (Split::None, 0.0),
    (Split::Columns, 30.0),
    (Split::Rows, 30.0),
    (Split::Quadrants, 100.0),
];
/// A split's residual is coded only if its estimated cost is within this factor of the lowest.
const INTER_ESTIMATE_MARGIN: f32 = 1.1;
/// The same for an intra mode, whose estimate is its prediction error.
const INTRA_ESTIMATE_MARGIN: f32 = 3.0;

/// How much of the Intra 4x4 search runs.
struct IntraEffort {
    /// The cost of the best alternative above which it runs.
    min_bits: f32,
    /// The number of modes of each block whose residual is coded.
    mode_count: usize,
}

impl MacroblockCoder<'_> {
    /// Returns the cheapest coding found. Slower searches run only while they could still win.
    pub fn choose_macroblock(&self) -> Macroblock {
        let mut best = Candidate {
            macroblock: Macroblock::default(),
            cost: f32::INFINITY,
        };
        if let Some(reference) = self.picture.reference {
            self.try_skip(reference, &mut best);
        }
        if self.exceeds_bits(best.cost, MAX_SKIP_BITS) {
            if let Some(reference) = self.picture.reference {
                self.try_inter(reference, &mut best);
            }
            let intra = LazyCell::new(|| self.code_intra_chroma());
            self.try_intra_16x16(|| intra.clone(), &mut best);
            if self.exceeds_bits(best.cost, self.get_intra_effort().min_bits) {
                self.try_intra_4x4(intra.clone(), &mut best);
            }
        }
        best.macroblock
    }

    fn get_intra_effort(&self) -> IntraEffort {
        let limit_mode_count = |count| if self.picture.is_real_time { 1 } else { count };
        match self.picture.reference {
            Some(_) => IntraEffort {
                min_bits: 80.0,
                mode_count: limit_mode_count(2),
            },
            None => IntraEffort {
                min_bits: 15.0,
                mode_count: limit_mode_count(4),
            },
        }
    }

    /// Computes the cost of a finished `macroblock`, and replaces `best` if it is lower.
    fn keep_cheaper(&self, mut macroblock: Macroblock, best: &mut Candidate) {
        if macroblock.prediction != Prediction::Skip {
            macroblock.update_patterns();
        }
        let (source, samples) = (self.source, &macroblock.samples);
        let error = compute_squared_error(source.luma.as_flattened(), samples.luma.as_flattened())
            + compute_squared_error(
                source.chroma.as_flattened().as_flattened(),
                samples.chroma.as_flattened().as_flattened(),
            );
        let is_keyframe = self.picture.reference.is_none();
        let cost = error
            + self.get_rate_cost(|sink| {
                MacroblockWriter {
                    sink,
                    neighbors: &self.neighbors,
                    current: &macroblock,
                    is_keyframe,
                }
                .write_macroblock()
            });

        if cost < best.cost {
            *best = Candidate { macroblock, cost };
        }
    }

    fn try_skip(&self, reference: &Reference, best: &mut Candidate) {
        let mut macroblock = Macroblock::new(Prediction::Skip);
        let vector = self.neighbors.predict_skip_vector(&macroblock);
        let region = Region {
            origin: self.origin,
            partition: Partition::WHOLE,
        };
        if reference.is_reachable(region, vector) {
            macroblock.set_vector(Partition::WHOLE, vector, vector);
            reference.predict_samples(region, vector, &mut macroblock.samples);
            self.keep_cheaper(macroblock, best);
        }
    }

    fn try_inter(&self, reference: &Reference, best: &mut Candidate) {
        let mut search = MotionSearch::new(self, reference);
        let mut candidates = Vec::with_capacity(4);
        let mut lowest_estimate = f32::INFINITY;
        let split_count = if self.picture.is_real_time {
            1
        } else {
            SPLIT_MIN_BITS.len()
        };
        for &(split, min_bits) in &SPLIT_MIN_BITS[..split_count] {
            if self.exceeds_bits(lowest_estimate.min(best.cost), min_bits) {
                let candidate = search.search_split(split);
                lowest_estimate = lowest_estimate.min(candidate.cost);
                candidates.push(candidate);
            }
        }
        for Candidate {
            mut macroblock,
            cost,
        } in candidates
        {
            if cost <= INTER_ESTIMATE_MARGIN * lowest_estimate {
                for partition in macroblock.iter_partitions() {
                    let vector = macroblock.vectors[partition.get_first_block()];
                    reference.predict_samples(
                        Region {
                            origin: self.origin,
                            partition,
                        },
                        vector,
                        &mut macroblock.samples,
                    );
                }
                self.code_inter_luma(&mut macroblock);
                self.code_chroma(&mut macroblock);
                self.keep_cheaper(macroblock, best);
            }
        }
    }

    /// Returns an intra macroblock with only its chroma coded.
    fn code_intra_chroma(&self) -> Macroblock {
        let source = self.source.chroma.as_flattened().as_flattened();
        let predictions =
            (0..3).filter_map(|mode| Some((mode, predict_chroma(&self.neighbors, mode)?)));
        let mut macroblock = Macroblock::new(Prediction::Intra4x4);
        (macroblock.chroma_mode, macroblock.samples.chroma) =
            select_cheapest(predictions, |(mode, samples)| {
                compute_squared_error(source, samples.as_flattened().as_flattened())
                    + if *mode == 0 {
                        0.0
                    } else {
                        3.0 * self.picture.lambda
                    }
            });
        self.code_chroma(&mut macroblock);
        macroblock
    }

    /// Calls `get_intra` for the coded chroma only if a luma mode could be cheaper than `best`.
    fn try_intra_16x16(&self, get_intra: impl FnOnce() -> Macroblock, best: &mut Candidate) {
        let predictions = (0..4).filter_map(|mode| {
            let samples = predict_16x16(&self.neighbors, mode)?;
            Some((
                mode,
                samples,
                compute_squared_error(self.source.luma.as_flattened(), samples.as_flattened()),
            ))
        });
        let (mode, samples, error) = select_cheapest(predictions, |prediction| prediction.2);
        if error > INTRA_ESTIMATE_MARGIN * best.cost {
            return;
        }
        let mut macroblock = get_intra();
        macroblock.prediction = Prediction::Intra16x16 { mode };
        macroblock.samples.luma = samples;
        self.code_intra_16x16_luma(&mut macroblock);
        self.keep_cheaper(macroblock, best);
    }

    fn try_intra_4x4(&self, mut macroblock: Macroblock, best: &mut Candidate) {
        let mut cost = 0.0;
        for block in BLOCK_ORDER {
            cost += self.code_intra_block(&mut macroblock, block);
            if cost > best.cost {
                return;
            }
        }
        self.keep_cheaper(macroblock, best);
    }

    /// Codes `block` of `current` in its best Intra 4x4 mode and returns its cost.
    fn code_intra_block(&self, current: &mut Macroblock, block: usize) -> f32 {
        let source = get_block(&self.source.luma, block);
        let predicted_mode = self.neighbors.predict_intra_mode(current, block);
        let get_mode_cost = |mode: usize| {
            self.get_rate_cost(|sink| write_intra_mode(sink, mode as u8, predicted_mode))
        };
        let predictions = predict_4x4(&self.neighbors, current, block);
        let mut estimates: [(u32, usize); 9] = std::array::from_fn(|mode| {
            (
                predictions[mode].map_or(u32::MAX, |samples| {
                    (compute_squared_error(&source, &samples) + get_mode_cost(mode)) as u32
                }),
                mode,
            )
        });
        estimates.sort_unstable();
        let context = LevelContext::new(&self.neighbors, current, Category::Luma, 0, block);
        let max_estimate = INTRA_ESTIMATE_MARGIN * estimates[0].0 as f32;
        let trials = estimates
            .iter()
            .take(self.get_intra_effort().mode_count)
            .filter(|(estimate, _)| *estimate as f32 <= max_estimate)
            .filter_map(|&(_, mode)| Some((mode, predictions[mode].as_ref()?)));
        let (mode, prediction) = select_cheapest_lazily(trials, |&(mode, prediction)| {
            self.estimate_luma_cost(context, &source, prediction) + get_mode_cost(mode)
        });
        let coded = self.code_luma_block(context, &source, prediction);
        current.intra_modes[block] = mode as u8;
        current.luma_levels[block] = coded.levels;
        set_block(&mut current.samples.luma, block, &coded.samples);
        coded.cost + get_mode_cost(mode)
    }
}

/// Like [`select_cheapest`], but does not compute the cost of a single mode.
fn select_cheapest_lazily<T>(
    mut modes: impl Iterator<Item = T> + Clone,
    get_cost: impl Fn(&T) -> f32,
) -> T {
    if modes.clone().nth(1).is_none() {
        return modes.next().expect("DC prediction is always available");
    }
    select_cheapest(modes, get_cost)
}

/// Returns the first of the intra `modes` with the lowest cost.
fn select_cheapest<T>(modes: impl Iterator<Item = T>, get_cost: impl Fn(&T) -> f32) -> T {
    modes
        .min_by_key(|mode| get_cost(mode) as u32)
        .expect("DC prediction is always available")
}
