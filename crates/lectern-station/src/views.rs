//! The current views and reference chains, and their distribution to subscribers.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Event, FloorView, GrantId, Holder, MediaKind, OutputFrame, PictureCodec, Slot, SlotState,
    StateView,
};
use tokio::sync::broadcast;

/// About two seconds of frames from four full senders.
const SUBSCRIPTION_CAPACITY: usize = 1024;
/// Bounds the memory of a stream whose sender never starts a new reference chain.
pub(crate) const MAX_CHAIN_FRAME_COUNT: usize = 1024;

/// A change to the media that a station outputs.
#[derive(Clone)]
pub enum MediaUpdate {
    /// A frame is due, as it was received.
    Frame(OutputFrame),
    /// The picture of a slot's source must no longer be shown.
    Withdrawal(Slot, MediaKind),
    /// The H.264 version of an earlier AV1 frame. Not every frame has one.
    TranscodedFrame(OutputFrame),
    /// The chain of a source's transcoded frames does not continue.
    TranscodingEnd(Slot, MediaKind),
}

type ChainTable = [[Vec<OutputFrame>; MediaKind::ALL.len()]; SLOT_COUNT];

/// The frames of each video and screen stream, from its newest keyframe on.
#[derive(Clone, Default)]
pub struct ReferenceChains {
    received: ChainTable,
    transcoded: ChainTable,
}

impl ReferenceChains {
    /// Returns the frames that the current picture of a stream needs, or none if it has no picture.
    pub fn get_chain(&self, grant: GrantId, kind: MediaKind) -> &[OutputFrame] {
        find_chain(&self.received, grant, kind)
    }

    /// Like [`Self::get_chain`], with the transcoded frames if the stream is not H.264.
    pub fn get_h264_chain(&self, grant: GrantId, kind: MediaKind) -> &[OutputFrame] {
        match self.get_chain(grant, kind) {
            [keyframe, ..] if keyframe.codec != PictureCodec::H264 => {
                find_chain(&self.transcoded, grant, kind)
            }
            chain => chain,
        }
    }

    /// Extends, restarts or discards the chain that `update` refers to.
    pub fn apply_update(&mut self, update: MediaUpdate) {
        match update {
            MediaUpdate::Frame(frame) if frame.kind == MediaKind::Audio => {}
            MediaUpdate::Frame(frame) => append_frame(&mut self.received, frame),
            MediaUpdate::Withdrawal(slot, kind) => {
                self.received[slot.index()][kind as usize].clear()
            }
            MediaUpdate::TranscodedFrame(frame) => append_frame(&mut self.transcoded, frame),
            MediaUpdate::TranscodingEnd(slot, kind) => {
                self.transcoded[slot.index()][kind as usize].clear()
            }
        }
    }
}

fn find_chain(chains: &ChainTable, grant: GrantId, kind: MediaKind) -> &[OutputFrame] {
    let chain = &chains[grant.slot.index()][kind as usize];
    if chain.first().is_some_and(|frame| frame.grant == grant) {
        chain
    } else {
        &[]
    }
}

fn append_frame(chains: &mut ChainTable, frame: OutputFrame) {
    let chain = &mut chains[frame.grant.slot.index()][frame.kind as usize];
    if frame.reference_distance == 0 {
        chain.clear();
    } else if !(1..MAX_CHAIN_FRAME_COUNT).contains(&chain.len()) {
        return chain.clear();
    }
    chain.push(frame);
}

/// A snapshot and the updates that follow it.
pub struct Subscription {
    /// The chains at the time of subscribing.
    pub chains: ReferenceChains,
    /// Later updates. A receiver that has lagged must subscribe again.
    pub updates: broadcast::Receiver<MediaUpdate>,
}

#[derive(Default)]
pub(crate) struct Views {
    pub floor: FloorView,
    pub state: StateView,
    chains: ReferenceChains,
    sender: Option<broadcast::Sender<MediaUpdate>>,
}

impl Views {
    pub fn handle_event(&mut self, event: Event) {
        match event {
            Event::Frame(frame) => self.publish_update(MediaUpdate::Frame(frame)),
            Event::FloorChanged(floor) => self.floor = *floor,
            Event::StateChanged(state) => self.state = *state,
            Event::LateFrame(_)
            | Event::KeyframeRequired(_)
            | Event::MediaRatesChanged(_)
            | Event::CountdownExpired(_) => {}
        }
    }

    /// Discards each picture that `is_withdrawn`, so that it cannot reappear with its source.
    pub fn discard_pictures(&mut self, is_withdrawn: impl Fn(Slot, MediaKind) -> bool) {
        for slot in Slot::ALL {
            for kind in MediaKind::ALL {
                if !self.get_received_chain(slot, kind).is_empty() && is_withdrawn(slot, kind) {
                    self.publish_update(MediaUpdate::Withdrawal(slot, kind));
                }
            }
        }
    }

    pub fn get_received_chain(&self, slot: Slot, kind: MediaKind) -> &[OutputFrame] {
        &self.chains.received[slot.index()][kind as usize]
    }

    pub fn publish_update(&mut self, update: MediaUpdate) {
        self.sender
            .take_if(|sender| sender.send(update.clone()).is_err());
        self.chains.apply_update(update);
    }

    pub fn find_holder(&self, grant: GrantId) -> Option<&Holder> {
        match &self.floor.slots[grant.slot.index()] {
            SlotState::Held(holder) if holder.grant == grant => Some(holder),
            _ => None,
        }
    }

    /// Returns whether `grant` holds its slot and has not withdrawn `kind` since its last keyframe.
    pub fn has_current_picture(&self, grant: GrantId, kind: MediaKind) -> bool {
        self.find_holder(grant).is_some()
            && !self.chains.get_chain(grant, kind).is_empty()
            && self.state.holders[grant.slot.index()]
                .as_ref()
                .is_none_or(|holder| holder.grant != grant || holder.sources.contains(kind))
    }

    pub fn has_subscribers(&self) -> bool {
        self.sender.is_some()
    }

    pub fn subscribe(&mut self) -> Subscription {
        let sender = self
            .sender
            .get_or_insert_with(|| broadcast::Sender::new(SUBSCRIPTION_CAPACITY));
        Subscription {
            updates: sender.subscribe(),
            chains: self.chains.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn withdrawn_picture_is_not_replayed_to_a_new_subscriber() {
        let grant = GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        };
        let mut views = Views::default();
        views.floor.slots[0] = SlotState::Held(Holder {
            grant,
            name: "Namur".into(),
        });
        views.handle_event(Event::Frame(OutputFrame {
            grant,
            kind: MediaKind::Screen,
            index: Default::default(),
            capture_time: Default::default(),
            rtp_timestamp: 0,
            reference_distance: 0,
            scene: Default::default(),
            data: Default::default(),
            codec: Default::default(),
        }));
        views.discard_pictures(|slot, kind| (slot, kind) != (grant.slot, MediaKind::Screen));
        let mut earlier = views.subscribe();
        assert_eq!(earlier.chains.get_chain(grant, MediaKind::Screen).len(), 1);

        views.discard_pictures(|slot, kind| (slot, kind) == (grant.slot, MediaKind::Screen));
        earlier
            .chains
            .apply_update(earlier.updates.try_recv().unwrap());
        for subscription in [earlier, views.subscribe()] {
            assert!(
                subscription
                    .chains
                    .get_chain(grant, MediaKind::Screen)
                    .is_empty()
            );
        }
        assert!(!views.has_current_picture(grant, MediaKind::Screen));
    }
}
