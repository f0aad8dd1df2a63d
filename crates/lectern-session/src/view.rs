//! What the user is shown: who was last heard, and how long ago.

use std::time::Duration;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorStatus, FloorView, PresenterStatus, Slot, SlotState};

use crate::lease::{Channel, GrantRecord};
use crate::timer::Timer;
use crate::timing::{FADE_GAP, MEDIUM_GAP, TOLERATED_GAP};

pub fn build_view(
    now: &Timer,
    channel: &Channel,
    previous_view: &FloorView,
    floor_status: FloorStatus,
    presenter_status: PresenterStatus,
) -> FloorView {
    let slots = Slot::ALL
        .map(|slot| get_slot_state(now, channel, slot, &previous_view.slots[slot.index()]));
    // The station's own status is one channel delay newer than its record of its own grant.
    let own_grant = floor_status.grant();
    let presenter_grant = match presenter_status {
        PresenterStatus::Presenting => own_grant,
        PresenterStatus::Idle | PresenterStatus::Waiting => {
            let record = channel.find_presenter(now, own_grant);
            record.map(|record| record.holder.grant)
        }
    };
    let presenter = presenter_grant.and_then(|grant| match &slots[grant.slot.index()] {
        SlotState::Held(holder) if holder.grant == grant => Some(holder.clone()),
        _ => None,
    });
    FloorView {
        silence_ms: measure_silences(now, channel, &slots),
        slots,
        presenter,
        floor_status,
        presenter_status,
    }
}

/// Returns [`FloorView::silence_ms`], and sets a timeout for its next step.
pub fn measure_silences(
    now: &Timer,
    channel: &Channel,
    slots: &[SlotState; SLOT_COUNT],
) -> [u32; SLOT_COUNT] {
    Slot::ALL.map(
        |slot| match (&slots[slot.index()], &channel.get_slot(slot).grant) {
            (SlotState::Held(_), Some(grant)) => {
                let silence_ms = (now.time - grant.last_packet_time).as_millis() as u32;
                let step_ms = (silence_ms + 1).next_multiple_of(FloorView::SILENCE_STEP_MS);
                now.add_deadline(grant.last_packet_time + Duration::from_millis(step_ms.into()));
                silence_ms
            }
            _ => 0,
        },
    )
}

fn get_slot_state(
    now: &Timer,
    channel: &Channel,
    slot: Slot,
    previous_state: &SlotState,
) -> SlotState {
    let record = channel.get_slot(slot);
    match record.get_current_grant(now) {
        // The downtime may have hidden its later packets, so the record could time out early.
        Some(grant) if grant.is_inherited => SlotState::Unknown,
        Some(grant) => {
            let state = SlotState::Held(grant.holder.clone());
            // If the holder returns during a gap, a station that names it 500 ms later must go on
            // naming it. An expiring grant is therefore dropped early in a gap, and stays dropped.
            let is_dropped = is_expiring(channel, grant)
                && (state != *previous_state || !channel.is_receiving(now, FADE_GAP));
            if is_dropped {
                SlotState::Unknown
            } else {
                state
            }
        }
        None if record.is_free(now) && channel.is_receiving(now, MEDIUM_GAP) => SlotState::Free,
        None => SlotState::Unknown,
    }
}

/// Returns whether `grant` would time out within a tolerated gap from the last arrival.
fn is_expiring(channel: &Channel, grant: &GrantRecord) -> bool {
    let gap_end_time = channel.last_arrival_time.map(|time| time + TOLERATED_GAP);
    gap_end_time.is_some_and(|time| !grant.is_current(&Timer::new(time)))
}
