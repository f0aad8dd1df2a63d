//! Decides when a station whose user is not speaking holds a slot for its files or the lesson's repair.
//!
//! A waiting speaker or question is silent while all slots are held, so a file cannot know of it.
//! A file therefore never keeps the last available slot. Repair has no end of its own, so it also
//! leaves the slot before that one from time to time.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorStatus, FloorView, LocalTime, SlotState};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The random wait before a file that gave way asks again. It lets speakers go first.
const RETRY_DELAYS: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);
/// Each slot gives way this much later than the one above it, whose release may make that needless.
const RELEASE_STAGGER: Duration = Duration::from_millis(400);
/// The time for which a holder that may not send files keeps its slot. It outlasts a confirmation.
const NO_ECHO_TIMEOUT: Duration = Duration::from_secs(3);
/// How long repair keeps a slot while no file or other repair can get one.
const REPAIR_TURN_DURATION: Duration = Duration::from_secs(30);
/// The wait after that. A waiting file has won the slot by then, and so has waiting repair.
const REPAIR_TURN_PAUSE: Duration = Duration::from_secs(4);

/// What a station has to send in a slot of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backlog {
    Empty,
    /// Files, and possibly repair.
    Files,
    RepairOnly,
}

#[derive(Debug)]
pub(crate) struct SlotRequest {
    /// Whether the floor is requested or held only for files.
    pub is_active: bool,
    /// Whether the next request waits for [`RETRY_DELAYS`].
    is_retry: bool,
    /// Whether the next request also waits for [`REPAIR_TURN_PAUSE`].
    has_had_turn: bool,
    /// When `is_active` changes, unless its cause ends first.
    pub change_time: Option<LocalTime>,
    rng: ChaCha8Rng,
}

impl SlotRequest {
    pub fn new(seed: u64) -> Self {
        Self {
            is_active: false,
            is_retry: false,
            has_had_turn: false,
            change_time: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Leaves the request or the grant to a command of the user.
    pub fn deactivate(&mut self) {
        (self.is_active, self.is_retry, self.change_time) = (false, true, None);
    }

    /// Returns whether `is_active` changed.
    pub fn update_state(
        &mut self,
        now: LocalTime,
        backlog: Backlog,
        floor: &FloorView,
        is_slot_reserved: bool,
    ) -> bool {
        let own_grant = floor.floor_status.grant();
        let is_other_holder = |slot: &&SlotState| matches!(slot, SlotState::Held(holder) if Some(holder.grant) != own_grant);
        let taken_count =
            floor.slots.iter().filter(is_other_holder).count() + usize::from(is_slot_reserved);
        let is_last_slot = taken_count + 1 >= SLOT_COUNT;
        let has_work = backlog != Backlog::Empty;
        let is_blocking_others =
            backlog == Backlog::RepairOnly && own_grant.is_some() && taken_count + 2 == SLOT_COUNT;
        let pause =
            REPAIR_TURN_PAUSE * u32::from(self.has_had_turn && backlog == Backlog::RepairOnly);
        let delay = match (self.is_active, floor.floor_status) {
            (false, _) if !has_work || is_last_slot => None,
            (false, _) if !self.is_retry => Some(Duration::ZERO),
            (false, _) => (self.change_time.map(|time| time - now))
                .or_else(|| Some(pause + self.rng.random_range(RETRY_DELAYS))),
            (true, _) if !has_work => Some(Duration::ZERO),
            (true, _) if is_last_slot => Some(own_grant.map_or(Duration::ZERO, |grant| {
                RELEASE_STAGGER * (SLOT_COUNT - 1 - grant.slot.index()) as u32
            })),
            (true, FloorStatus::NoEcho(_)) => Some(NO_ECHO_TIMEOUT),
            (true, _) if is_blocking_others => Some(REPAIR_TURN_DURATION),
            (true, _) => None,
        };
        self.is_retry = has_work && (self.is_retry || self.is_active || is_last_slot);
        self.change_time = delay
            .map(|delay| now + delay)
            .map(|time| time.min(self.change_time.unwrap_or(time)));
        let is_due = self.change_time.take_if(|time| *time <= now).is_some();
        self.is_active ^= is_due;
        if is_due || (is_last_slot && !self.is_active) {
            self.has_had_turn = is_due && is_blocking_others;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{GrantId, Holder, Slot};

    use super::*;

    /// Returns the share of 10 minutes for which each of the stations with `backlogs` holds a slot
    /// beside two speakers. A request is granted after 800 ms, unless another came first.
    fn measure_slot_shares(backlogs: &[Backlog], seed: u64) -> Vec<f64> {
        let mut requests = Vec::from_iter(
            (0..backlogs.len() as u64).map(|index| SlotRequest::new(seed * 10 + index)),
        );
        let (mut request_steps, mut held_counts) =
            (vec![0; backlogs.len()], vec![0; backlogs.len()]);
        let mut holder_index: Option<usize> = None;
        let get_grant = |index: usize| GrantId {
            slot: Slot::ALL[index],
            nonce: 0,
        };
        for step in 0..6000 {
            let now = LocalTime::default() + Duration::from_millis(100) * step;
            for (index, request) in requests.iter_mut().enumerate() {
                let mut floor = FloorView::default();
                for slot_index in 0..2 + usize::from(holder_index.is_some()) {
                    let (grant, name) = (get_grant(slot_index), "".into());
                    floor.slots[slot_index] = SlotState::Held(Holder { grant, name });
                }
                if holder_index == Some(index) {
                    floor.floor_status = FloorStatus::OnAir(get_grant(2));
                    held_counts[index] += 1;
                }
                // All but the first start late, and so find the slot taken.
                let backlog = if index > 0 && step < 50 {
                    Backlog::Empty
                } else {
                    backlogs[index]
                };
                request.update_state(now, backlog, &floor, false);
                request_steps[index] = (request_steps[index] + 1) * u32::from(request.is_active);
                holder_index.take_if(|holder| *holder == index && !request.is_active);
                if request_steps[index] >= 8 {
                    holder_index.get_or_insert(index);
                }
            }
        }
        held_counts
            .iter()
            .map(|&count| f64::from(count) / 6000.0)
            .collect()
    }

    #[test]
    fn repair_takes_turns_in_the_only_slot_that_it_may_hold() {
        use Backlog::{Files, RepairOnly};
        for seed in 0..10 {
            assert!(measure_slot_shares(&[RepairOnly], seed)[0] > 0.8);
            assert!(measure_slot_shares(&[RepairOnly, Files], seed)[1] > 0.9);
            let shares = measure_slot_shares(&[RepairOnly; 2], seed);
            assert!(shares.iter().all(|&share| share > 0.4), "{shares:?}");
        }
    }
}
