//! What a station lacks of the newest seminar, and how far its repair is.

use lectern_lesson::{EngineStatistics, SYMBOL_BYTES, TurnState};
use lectern_types::{Layer, RepairStatus};
use serde::{Deserialize, Serialize};

/// The sizes of the gaps in the logs of each layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingBytes {
    /// Sound, pages, still screens and events.
    pub base: u64,
    /// Moving screens.
    pub screen: u64,
    /// Cameras.
    pub camera: u64,
}

/// The state of the repair of the current seminar, or else the last one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LessonProgress {
    /// What this station knows that it lacks.
    pub missing_bytes: MissingBytes,
    /// From 0 to 1: how much has arrived of the repair for what went missing since nothing was.
    pub repair_progress: f64,
    /// The bytes that repair has restored since the station started.
    pub repaired_bytes: u64,
    /// The bytes that repair has read from the disk since then, for sending and for solving.
    pub repair_read_bytes: u64,
    /// The repair packets that the station has built since then.
    pub sent_repair_packet_count: u64,
    /// What the station keeps or owes.
    pub repair: RepairStatus,
}

/// Derives the [`LessonProgress`] of one engine.
pub(super) struct ProgressMeter {
    /// The last result of the previous engine, whose counters continue.
    initial: LessonProgress,
    /// Later layers are not stored, and so not missing.
    last_layer: Layer,
    /// The engine's repaired bytes when nothing was missing last.
    settled_repaired_bytes: u64,
}

impl ProgressMeter {
    pub fn new(initial: LessonProgress, last_layer: Layer) -> Self {
        Self {
            initial,
            last_layer,
            settled_repaired_bytes: 0,
        }
    }

    pub fn measure_progress(
        &mut self,
        turns: &[&TurnState],
        statistics: &EngineStatistics,
    ) -> LessonProgress {
        let newest = turns.iter().max_by_key(|turn| turn.end_unix_ms);
        let is_current = |turn: &&&TurnState| {
            newest.is_some_and(|newest| {
                turn.id == newest.id
                    || turn.seminar_id.is_some() && turn.seminar_id == newest.seminar_id
            })
        };
        let [base, screen, camera] = Layer::ALL.map(|layer| {
            let logs = turns
                .iter()
                .filter(is_current)
                .map(|turn| turn.get_log(layer));
            (logs.filter(|_| layer <= self.last_layer))
                .map(|log| log.get_missing_bytes())
                .sum::<u64>()
        });
        let missing_bytes = base + screen + camera;
        if missing_bytes == 0 {
            self.settled_repaired_bytes = statistics.repaired_bytes;
        }
        let repaired_bytes = statistics.repaired_bytes - self.settled_repaired_bytes;
        // Equations yield their bytes only once there are enough, and a few more than enough are needed.
        let waiting_bytes =
            (statistics.pending_equation_count * SYMBOL_BYTES as u64).min(missing_bytes * 99 / 100);
        LessonProgress {
            missing_bytes: MissingBytes {
                base,
                screen,
                camera,
            },
            repair_progress: match missing_bytes {
                0 => 1.0,
                _ => {
                    (repaired_bytes + waiting_bytes) as f64
                        / (repaired_bytes + missing_bytes) as f64
                }
            },
            repaired_bytes: self.initial.repaired_bytes + statistics.repaired_bytes,
            repair_read_bytes: self.initial.repair_read_bytes + statistics.read_bytes,
            sent_repair_packet_count: self.initial.sent_repair_packet_count
                + statistics.sent_packet_count,
            repair: RepairStatus::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{GrantId, Slot, TurnId};

    use super::*;

    fn build_turn(nonce: u64, seminar_id: u64, missing_bytes: u64) -> TurnState {
        let slot = Slot::ALL[0];
        let grant = GrantId { slot, nonce };
        let mut turn = TurnState::new(TurnId { grant, epoch: 0 }, nonce as i64);
        turn.seminar_id = Some(seminar_id);
        turn.logs[0].length = missing_bytes;
        turn
    }

    #[test]
    fn progress_counts_solved_bytes_and_waiting_equations_of_the_newest_seminar() {
        let unit = SYMBOL_BYTES as u64;
        let mut meter = ProgressMeter::new(LessonProgress::default(), Layer::Camera);
        let mut measure_step = |missing_count: u64, repaired_count: u64, pending_equation_count| {
            let turns = [
                build_turn(1, 7, 5000),
                build_turn(2, 8, missing_count * unit),
                build_turn(3, 8, 0),
            ];
            let statistics = EngineStatistics {
                repaired_bytes: repaired_count * unit,
                pending_equation_count,
                ..Default::default()
            };
            let progress = meter.measure_progress(&turns.each_ref(), &statistics);
            (progress.missing_bytes.base / unit, progress.repair_progress)
        };
        assert_eq!(measure_step(0, 900, 0), (0, 1.0));
        assert_eq!(measure_step(100, 900, 0), (100, 0.0));
        assert_eq!(measure_step(100, 900, 25), (100, 0.25));
        assert_eq!(measure_step(50, 950, 25), (50, 0.75));
        assert_eq!(measure_step(0, 1000, 0), (0, 1.0));
    }
}
