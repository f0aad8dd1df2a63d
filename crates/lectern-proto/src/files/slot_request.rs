//! Decides when a station whose user is not speaking holds a slot for its files.
//!
//! A waiting speaker or question is silent while all slots are held, so a file cannot know of it.
//! A file therefore never keeps the last available slot.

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

#[derive(Debug)]
pub(crate) struct SlotRequest {
    /// Whether the floor is requested or held only for files.
    pub is_active: bool,
    /// Whether the next request waits for [`RETRY_DELAYS`].
    is_retry: bool,
    /// When `is_active` changes, unless its cause ends first.
    pub change_time: Option<LocalTime>,
    rng: ChaCha8Rng,
}

impl SlotRequest {
    pub fn new(seed: u64) -> Self {
        Self {
            is_active: false,
            is_retry: false,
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
        has_file: bool,
        floor: &FloorView,
        is_slot_reserved: bool,
    ) -> bool {
        let own_grant = floor.floor_status.grant();
        let is_other_holder = |slot: &&SlotState| matches!(slot, SlotState::Held(holder) if Some(holder.grant) != own_grant);
        let taken_count =
            floor.slots.iter().filter(is_other_holder).count() + usize::from(is_slot_reserved);
        let is_last_slot = taken_count + 1 >= SLOT_COUNT;
        let delay = match (self.is_active, floor.floor_status) {
            (false, _) if !has_file || is_last_slot => None,
            (false, _) if !self.is_retry => Some(Duration::ZERO),
            (false, _) => (self.change_time.map(|time| time - now))
                .or_else(|| Some(self.rng.random_range(RETRY_DELAYS))),
            (true, _) if !has_file => Some(Duration::ZERO),
            (true, _) if is_last_slot => Some(own_grant.map_or(Duration::ZERO, |grant| {
                RELEASE_STAGGER * (SLOT_COUNT - 1 - grant.slot.index()) as u32
            })),
            (true, FloorStatus::NoEcho(_)) => Some(NO_ECHO_TIMEOUT),
            (true, _) => None,
        };
        self.is_retry = has_file && (self.is_retry || self.is_active || is_last_slot);
        self.change_time = delay
            .map(|delay| now + delay)
            .map(|time| time.min(self.change_time.unwrap_or(time)));
        let is_due = self.change_time.take_if(|time| *time <= now).is_some();
        self.is_active ^= is_due;
        is_due
    }
}
