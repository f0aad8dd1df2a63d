//! Slot and presenter arbitration without a server.
//!
//! [`Floor`] is one station's state machine. It has no I/O, clock or hidden randomness.
//! `docs/protocol-arbitration.md` specifies the protocol and explains why it is safe.
//!
//! | Module | Decides | Reads |
//! |---|---|---|
//! | `lease` | Who may send in a slot, and whose media is output | |
//! | `contention` | Who gets a free slot | `lease` |
//! | `presenter` | Which holder presents | `lease` |
//! | `view` | What the user is shown | All three; none of them reads it |

mod contention;
mod floor;
mod lease;
mod presenter;
mod random;
mod timer;
mod timing;
mod view;

use std::time::Duration;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::PacketKind;

pub use floor::{Floor, FloorCheckpoint};
pub use random::Random;
pub use timing::{DECISION_TIMERS, DELIVERY_JITTER, DELIVERY_SKEW, LONG_WAIT};

/// A packet of arbitration to send now.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ControlPacket {
    /// The sender's identity. A release names an earlier grant than the current one.
    pub grant: GrantId,
    /// The format of `body`.
    pub kind: PacketKind,
    /// The unencrypted body.
    pub body: Vec<u8>,
}

/// The only grant of a slot whose media a station may output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FollowedGrant {
    /// The grant.
    pub grant: GrantId,
    /// The one-way delay that the holder measured from its echoes.
    pub channel_delay: Duration,
    /// Whether output must wait for a later packet, because the grant may have a successor.
    pub is_held_down: bool,
    /// The end of the last hold-down, or the last arrival while it lasts.
    pub last_hold_down_time: Option<LocalTime>,
}

/// A holder's permission to send media and state packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SendPermit {
    /// The grant to send under.
    pub grant: GrantId,
    /// Whether the slot may have a successor. The holder may then send only audio, screen and
    /// pointer, in so few packets that the successor's repair absorbs the collisions.
    pub is_rate_reduced: bool,
    /// Whether new video frames may be queued. A reduced-rate stream repeats a keyframe for longer
    /// than a hold-down lasts, so it takes none while a reserver may have won the slot.
    pub allows_video: bool,
}
