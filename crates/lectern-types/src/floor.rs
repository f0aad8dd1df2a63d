//! A station's view of the slots and the presenter role.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::GrantId;
use crate::limits::SLOT_COUNT;

/// A grant and the display name of the station that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// The grant.
    pub grant: GrantId,
    /// The display name, which need not be unique.
    pub name: Arc<str>,
}

/// What a station knows about one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SlotState {
    /// A grant that this station has not heard of may exist.
    #[default]
    Unknown,
    /// No grant exists.
    Free,
    /// The slot is held.
    Held(Holder),
}

/// Why a floor request has not been granted yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitReason {
    /// No slot is known to be free yet.
    Listening,
    /// A claim is in progress.
    Claiming,
    /// All four slots are held.
    AllSlotsHeld,
    /// Claims were sent and none was echoed.
    NoEcho,
}

/// The state of this station's own floor request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FloorStatus {
    /// No request is pending.
    #[default]
    Idle,
    /// A request is pending.
    Waiting(WaitReason),
    /// The station holds the grant and may send all media.
    OnAir(GrantId),
    /// The station holds the grant but the slot may have a successor, usually because no echo
    /// came for 5 s. It sends audio, screen and pointer at a low packet rate.
    #[serde(alias = "Blind")]
    NoEcho(GrantId),
}

impl FloorStatus {
    /// Returns the grant that this station holds.
    pub fn grant(self) -> Option<GrantId> {
        match self {
            Self::OnAir(grant) | Self::NoEcho(grant) => Some(grant),
            Self::Idle | Self::Waiting(_) => None,
        }
    }
}

/// The state of this station's own request for the presenter role.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PresenterStatus {
    /// No request is pending.
    #[default]
    Idle,
    /// A request is pending.
    Waiting,
    /// The station holds the role.
    Presenting,
}

/// An offer of the presenter role to another holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HandOver {
    /// The holder to which the role is offered.
    pub target: GrantId,
    /// The outcome so far.
    pub status: HandOverStatus,
}

/// The outcome of a [`HandOver`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HandOverStatus {
    /// The target has not answered yet.
    Pending,
    /// The target has answered, and this station has released the role.
    Accepted,
    /// The offer ended without an answer.
    Refused,
}

/// The result of arbitration as one station sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FloorView {
    /// The state of each slot, by index.
    pub slots: [SlotState; SLOT_COUNT],
    /// For each held slot, the milliseconds since the last known packet of its holder arrived, here
    /// or at a relaying station, when the view was made. It is 0 for the other slots.
    ///
    /// A station reports a new view when a value crosses a multiple of [`Self::SILENCE_STEP_MS`].
    pub silence_ms: [u32; SLOT_COUNT],
    /// The holder of the presenter role. `slots` names the same grant.
    pub presenter: Option<Holder>,
    /// This station's own floor request.
    pub floor_status: FloorStatus,
    /// This station's own presenter request.
    pub presenter_status: PresenterStatus,
}

impl FloorView {
    /// The resolution at which changes of `silence_ms` are reported.
    pub const SILENCE_STEP_MS: u32 = 500;

    /// Returns whether the views are equal, with `silence_ms` compared in whole steps.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let count_steps = |view: &Self| view.silence_ms.map(|ms| ms / Self::SILENCE_STEP_MS);
        self.slots == other.slots
            && count_steps(self) == count_steps(other)
            && self.presenter == other.presenter
            && self.floor_status == other.floor_status
            && self.presenter_status == other.presenter_status
    }
}
