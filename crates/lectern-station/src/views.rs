//! The current views and reference chains, and their distribution to subscribers.

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Event, FloorView, GrantId, Holder, MediaKind, OutputFrame, Slot, SlotState, StateView,
};
use tokio::sync::broadcast;

/// About two seconds of events from four full senders.
const SUBSCRIPTION_CAPACITY: usize = 1024;
/// Bounds the memory of a stream whose sender never starts a new reference chain.
const MAX_CHAIN_FRAME_COUNT: usize = 1024;

/// A consistent snapshot and the events that follow it.
pub struct Subscription {
    /// The slots and the presenter.
    pub floor: FloorView,
    /// The soft state.
    pub state: StateView,
    /// The frames of each video and screen stream, from its newest keyframe on.
    pub frames: Vec<OutputFrame>,
    /// Later events. A receiver that has lagged must subscribe again.
    pub events: broadcast::Receiver<Event>,
}

#[derive(Default)]
pub(crate) struct Views {
    pub floor: FloorView,
    pub state: StateView,
    /// Frames since the newest keyframe, by slot and media kind.
    chains: [[Vec<OutputFrame>; MediaKind::ALL.len()]; SLOT_COUNT],
    sender: Option<broadcast::Sender<Event>>,
}

impl Views {
    pub fn handle_event(&mut self, event: Event) {
        if let Some(sender) = &self.sender
            && sender.send(event.clone()).is_err()
        {
            self.sender = None;
        }
        match event {
            Event::Frame(frame) if frame.kind != MediaKind::Audio => self.store_frame(frame),
            Event::FloorChanged(floor) => self.floor = *floor,
            Event::StateChanged(state) => self.state = *state,
            Event::Frame(_) | Event::KeyframeRequired(_) => {}
        }
    }

    /// Discards each picture that `is_withdrawn`, so that it cannot reappear with its source.
    pub fn discard_pictures(&mut self, is_withdrawn: impl Fn(Slot, MediaKind) -> bool) {
        for (slot, chains) in Slot::ALL.into_iter().zip(&mut self.chains) {
            for (kind, chain) in MediaKind::ALL.into_iter().zip(chains) {
                if !chain.is_empty() && is_withdrawn(slot, kind) {
                    chain.clear();
                }
            }
        }
    }

    fn store_frame(&mut self, frame: OutputFrame) {
        let chain = &mut self.chains[frame.grant.slot.index()][frame.kind as usize];
        if frame.reference_distance == 0 {
            chain.clear();
        } else if !(1..MAX_CHAIN_FRAME_COUNT).contains(&chain.len()) {
            return chain.clear();
        }
        chain.push(frame);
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
            && !self.chains[grant.slot.index()][kind as usize].is_empty()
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
            events: sender.subscribe(),
            floor: self.floor.clone(),
            state: self.state.clone(),
            frames: self
                .chains
                .iter()
                .flatten()
                .flatten()
                .filter(|frame| self.has_current_picture(frame.grant, frame.kind))
                .cloned()
                .collect(),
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
        }));
        views.discard_pictures(|slot, kind| (slot, kind) != (grant.slot, MediaKind::Screen));
        assert_eq!(views.subscribe().frames.len(), 1);

        views.discard_pictures(|slot, kind| (slot, kind) == (grant.slot, MediaKind::Screen));
        assert!(views.subscribe().frames.is_empty());
        assert!(!views.has_current_picture(grant, MediaKind::Screen));
    }
}
