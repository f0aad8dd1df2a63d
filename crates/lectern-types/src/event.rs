//! Outputs of the station state machine.

use crate::{FloorView, MediaKind, MediaRates, OutputFrame, Slot, SpeakerAction, StateView};

/// Something that the driver of a station must act on or show.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A frame is due for output now.
    Frame(OutputFrame),
    /// An audio frame came too late to play, and is for the recording alone. It may follow newer
    /// frames. No frame is in more than one event.
    LateFrame(OutputFrame),
    /// The slots, the presenter or this station's own requests changed.
    FloorChanged(Box<FloorView>),
    /// The soft state changed.
    StateChanged(Box<StateView>),
    /// The local source of this kind must supply a keyframe before more of it can be sent.
    KeyframeRequired(MediaKind),
    /// The slot's capacity changed, and the local encoders must keep to these rates.
    MediaRatesChanged(MediaRates),
    /// The user let a countdown run out, and the driver must now issue the command for this action.
    CountdownExpired(SpeakerAction),
}

/// A packet to send on the uplink now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// The uplink slot.
    pub slot: Slot,
    /// The UDP payload.
    pub datagram: Vec<u8>,
}
