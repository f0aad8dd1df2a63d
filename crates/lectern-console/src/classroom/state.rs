//! The part of the station's state that students see.

use serde_json::{Value, json};

use crate::api::StateResponse;

/// Selects what was shown on air, and the ages with which the page marks a frozen picture.
///
/// Every field is named here, so that a field that is added to the operator's state stays private.
pub(super) fn select_public_state(state: &StateResponse) -> Value {
    let slots = state.slots.iter().map(|slot| {
        json!({
            "state": slot.state,
            "holder": slot.holder,
            "grant": slot.grant,
            "sources": slot.sources,
            "screen_stalled": slot.screen_stalled,
            "idle": slot.idle,
            "sending_file": slot.sending_file,
            "description": slot.description,
        })
    });
    // A holder's silence changes in every update, which would resend the descriptions from `slots`.
    let ages = state
        .link
        .slots
        .iter()
        .zip(&state.slots)
        .map(|(stats, slot)| {
            json!({
                "silence_ms": slot.silence_ms,
                "source_silence_ms": stats.source_silence_ms,
                "screen_age_ms": stats.screen_age_ms,
                "was_released": stats.was_released,
            })
        });
    json!({
        "name": state.name,
        "title": state.title,
        "slots": slots.collect::<Value>(),
        "presenter": state.presenter,
        "presenter_grant": state.presenter_grant,
        "pointer": state.pointer,
        "focus": state.focus,
        "shown_decks": state.shown_decks,
        "questions": state.questions,
        "replies": state.replies,
        "poll": state.poll,
        "received_files": state.files.received,
        "seminar_id": state.seminar_id,
        "seminar_on_air": state.seminar_on_air,
        "seminar_ended": state.seminar_ended,
        "can_transmit": state.own.can_transmit,
        "playout_delay_ms": state.own.playout_delay_ms,
        "link": {
            "slots": ages.collect::<Value>(),
            "silence_ms": state.link.silence_ms,
            "was_slot_held": state.link.was_slot_held,
        },
    })
}
