//! Motion search: chooses a vector for each partition of a macroblock.

use super::coder::{Candidate, MacroblockCoder};
use super::macroblock::{Macroblock, MotionVector, Partition, Prediction, Split, get_vector};
use super::patch_index::Position;
use super::reference::{Reference, Region};
use super::syntax::{get_vector_increments, write_vector_difference};

/// The number of index matches that are compared sample by sample.
const MATCH_COUNT: usize = 4;
/// The index is searched only above this cost, which a distant vector and its error rarely beat.
const DISTANT_VECTOR_BITS: f32 = 50.0;
/// The least that a change of a vector costs.
const VECTOR_STEP_BITS: f32 = 6.0;
/// A vector is refined if its cost is within this factor of the best.
const REFINEMENT_MARGIN: f32 = 1.2;
/// The error per sample, in multiples of lambda, above which a residual pays off.
const RESIDUAL_KNEE: f32 = 0.2;

/// The search for the vectors of one macroblock.
pub(super) struct MotionSearch<'a> {
    coder: &'a MacroblockCoder<'a>,
    reference: &'a Reference,
    /// The vectors chosen so far for any partition, which often fit the others too.
    known_vectors: Vec<MotionVector>,
    /// The distinct vectors that the current partition tries.
    trial_vectors: Vec<MotionVector>,
}

impl<'a> MotionSearch<'a> {
    pub fn new(coder: &'a MacroblockCoder<'a>, reference: &'a Reference) -> Self {
        Self {
            coder,
            reference,
            known_vectors: vec![MotionVector::default()],
            trial_vectors: Vec::with_capacity(16),
        }
    }

    /// Chooses the vectors for `split`. The cost is an estimate, and the samples are not yet set.
    pub fn search_split(&mut self, split: Split) -> Candidate {
        let mut candidate = Candidate {
            macroblock: Macroblock::new(Prediction::Inter(split)),
            cost: 0.0,
        };
        for partition in candidate.macroblock.iter_partitions() {
            candidate.cost += self.search_partition(&mut candidate.macroblock, partition);
        }
        candidate
    }

    /// Sets the best vector for `partition` in `current` and returns its estimated cost.
    fn search_partition(&mut self, current: &mut Macroblock, partition: Partition) -> f32 {
        let mut search = PartitionSearch::new(self.coder, self.reference, current, partition);
        let adjacent_vectors = self
            .coder
            .neighbors
            .get_motion_blocks(current, partition)
            .into_iter()
            .filter_map(get_vector);
        let predicted_vector = search.predicted_vector;
        search.refine_best_of([predicted_vector]);
        self.trial_vectors.clear();
        for vector in adjacent_vectors.chain(self.known_vectors.iter().copied()) {
            if vector != predicted_vector && !self.trial_vectors.contains(&vector) {
                self.trial_vectors.push(vector);
            }
        }
        search.refine_best_of(self.trial_vectors.iter().copied());
        if self.coder.exceeds_bits(search.best.1, DISTANT_VECTOR_BITS) {
            search.refine_best_of(search.find_distant_vectors().into_iter().flatten());
        }
        let (vector, cost) = search.best;
        current.set_vector(partition, vector, search.predicted_vector);
        if !self.known_vectors.contains(&vector) {
            self.known_vectors.push(vector);
        }
        cost
    }
}

/// A vector and its estimated cost.
type ScoredVector = (MotionVector, f32);

/// The search for the vector of one partition.
struct PartitionSearch<'a> {
    coder: &'a MacroblockCoder<'a>,
    reference: &'a Reference,
    region: Region,
    /// The partition's source samples, as rows without padding.
    source: [u8; 256],
    predicted_vector: MotionVector,
    context_increments: [usize; 2],
    best: ScoredVector,
}

impl<'a> PartitionSearch<'a> {
    fn new(
        coder: &'a MacroblockCoder<'a>,
        reference: &'a Reference,
        current: &Macroblock,
        partition: Partition,
    ) -> Self {
        let mut source = [0; 256];
        for (row, source_row) in source
            .chunks_exact_mut(4 * partition.width)
            .zip(&coder.source.luma[4 * partition.y..][..4 * partition.height])
        {
            row.copy_from_slice(&source_row[4 * partition.x..][..row.len()]);
        }
        Self {
            coder,
            reference,
            region: Region {
                origin: coder.origin,
                partition,
            },
            source,
            predicted_vector: coder.neighbors.predict_vector(current, partition),
            context_increments: get_vector_increments(
                &coder.neighbors,
                current,
                partition.get_first_block(),
            ),
            best: (MotionVector::default(), f32::INFINITY),
        }
    }

    fn get_source(&self) -> &[u8] {
        &self.source[..16 * self.region.partition.width * self.region.partition.height]
    }

    /// Estimates the cost of `vector`, or returns infinity if it exceeds `max_cost`.
    fn estimate_cost(&mut self, vector: MotionVector, max_cost: f32) -> f32 {
        if !self.reference.is_reachable(self.region, vector) {
            return f32::INFINITY;
        }
        let rate_cost = self.coder.get_rate_cost(|sink| {
            write_vector_difference(
                sink,
                self.context_increments,
                vector - self.predicted_vector,
            )
        });
        let max_error_cost = max_cost - rate_cost;
        if max_error_cost < 0.0 {
            return f32::INFINITY;
        }
        // Above the knee a residual corrects the error, at a cost that grows more slowly.
        let knee = RESIDUAL_KNEE * self.coder.picture.lambda * self.get_source().len() as f32;
        let max_error = if max_error_cost < knee {
            max_error_cost
        } else {
            (max_error_cost + knee).powi(2) / (4.0 * knee)
        };
        let error =
            (self.reference).measure_luma_error(self.region, vector, self.get_source(), max_error);
        if error > max_error {
            return f32::INFINITY;
        }
        let error_cost = if error < knee {
            error
        } else {
            2.0 * (error * knee).sqrt() - knee
        };
        error_cost + rate_cost
    }

    /// Refines the most promising of `vectors`, and records it if it is then the best.
    fn refine_best_of(&mut self, vectors: impl IntoIterator<Item = MotionVector>) {
        let max_cost = REFINEMENT_MARGIN * self.best.1;
        let mut start = (self.best.0, max_cost);
        for vector in vectors {
            let cost = self.estimate_cost(vector, start.1);
            if cost < start.1 && (vector, cost) != self.best {
                start = (vector, cost);
            }
        }
        if start.1 < max_cost {
            let refined = self.descend_from(start);
            if refined.1 < self.best.1 {
                self.best = refined;
            }
        }
    }

    /// Moves `best` by quarter samples along each axis while its cost falls.
    fn descend_from(&mut self, mut best: ScoredVector) -> ScoredVector {
        if !self.coder.exceeds_bits(best.1, VECTOR_STEP_BITS) {
            return best;
        }
        for (x, y) in [(1, 0), (0, 1)] {
            let start = best.0;
            for step in [MotionVector { x, y }, MotionVector { x: -x, y: -y }] {
                loop {
                    let cost = self.estimate_cost(best.0 - step, best.1);
                    if cost >= best.1 {
                        break;
                    }
                    best = (best.0 - step, cost);
                }
                if best.0 != start {
                    break;
                }
            }
        }
        best
    }

    /// Returns vectors to similar patches anywhere in the reference picture.
    fn find_distant_vectors(&self) -> [Option<MotionVector>; MATCH_COUNT] {
        let Some(index) = self.reference.get_index(self.region.partition) else {
            return [None; MATCH_COUNT];
        };
        let origin = self.region.displace_by(MotionVector::default());
        let to_vector = |(x, y): Position| MotionVector {
            x: 4 * x as i16 - origin.0 as i16,
            y: 4 * y as i16 - origin.1 as i16,
        };
        // A thumbnail has 16 samples and shows about half of the error of its patch.
        let bit_penalty =
            (0.5 * self.coder.picture.lambda * 16.0 / self.get_source().len() as f32) as u32;
        let get_penalty = |position| {
            let vector = to_vector(position);
            let difference = vector - self.predicted_vector;
            let get_bits = |component: i16| 2 * (component.unsigned_abs() / 8 + 1).ilog2();
            self.reference
                .is_reachable(self.region, vector)
                .then(|| bit_penalty * (get_bits(difference.x) + get_bits(difference.y)))
        };
        index
            .find_similar(self.get_source(), get_penalty)
            .map(|position| position.map(to_vector))
    }
}
