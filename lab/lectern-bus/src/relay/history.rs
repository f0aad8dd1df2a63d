//! The hub's messages that some relay has not been sent yet.

use std::collections::VecDeque;

use lectern_trace::{Micros, SECOND, get_logged_bytes};

use super::message::HubMessage;
use crate::model::UplinkEvent;

/// Time after its delivery at which a packet is of use only to the log, whatever the clock error.
const PAYLOAD_LIFETIME: Micros = SECOND;

/// Messages by their index since the hub started.
#[derive(Default)]
pub(super) struct History {
    messages: VecDeque<HubMessage>,
    start_index: usize,
    /// The messages before this index hold only the logged bytes of their packets.
    truncated_index: usize,
}

impl History {
    pub fn push_message(&mut self, message: HubMessage) {
        self.messages.push_back(message);
    }

    pub fn get_message(&self, index: usize) -> Option<&HubMessage> {
        self.messages.get(index - self.start_index)
    }

    pub fn get_end_index(&self) -> usize {
        self.start_index + self.messages.len()
    }

    /// Removes the messages before `start_index`, and the payloads that can no longer be delivered.
    pub fn discard_obsolete(&mut self, start_index: usize, now: Micros) {
        self.messages.drain(..start_index - self.start_index);
        self.start_index = start_index;
        self.truncated_index = self.truncated_index.max(start_index);
        for message in self
            .messages
            .range_mut(self.truncated_index - start_index..)
        {
            if let HubMessage::Event(UplinkEvent::Packet(packet)) = message {
                if now < packet.send_time + packet.delivery_delay + PAYLOAD_LIFETIME {
                    break;
                }
                packet.bytes = get_logged_bytes(&packet.bytes).to_vec();
            }
            self.truncated_index += 1;
        }
    }
}
