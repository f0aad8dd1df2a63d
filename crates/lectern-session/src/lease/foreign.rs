//! A holder of a slot whose packets this station cannot decrypt.

use lectern_types::LocalTime;
use lectern_wire::{Header, PacketKind};
use serde::{Deserialize, Serialize};

use crate::timer::Timer;
use crate::timing::LONG_WAIT;

/// The packets of one grant that must fail authentication in a row. Corruption explains fewer.
const MIN_FAILURE_COUNT: u8 = 8;

/// Detects a sender with another network key from the unencrypted headers of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ForeignSender {
    /// The grant of the last packet that failed authentication.
    nonce: u64,
    failure_count: u8,
    last_packet_time: Option<LocalTime>,
}

impl ForeignSender {
    /// Returns whether the slot has such a sender. Like any holder, it keeps the slot through a silence.
    pub fn is_present(&self, now: &Timer) -> bool {
        now.is_within(LONG_WAIT, self.last_packet_time)
    }

    pub fn handle_authenticated_packet(&mut self, nonce: u64) {
        if nonce == self.nonce {
            self.failure_count = 0;
        }
    }

    /// Returns whether the packet reveals a sender that was not present.
    pub fn handle_unauthenticated_packet(&mut self, arrival: &Timer, header: &Header) -> bool {
        // If claims counted, the requesters of two networks would both withdraw.
        if matches!(header.kind, PacketKind::Claim | PacketKind::Submission)
            || header.kind.is_unknown_contention()
        {
            return false;
        }
        if std::mem::replace(&mut self.nonce, header.grant.nonce) != header.grant.nonce {
            self.failure_count = 0;
        }
        self.failure_count = MIN_FAILURE_COUNT.min(self.failure_count + 1);
        self.failure_count == MIN_FAILURE_COUNT
            && !arrival.is_within(LONG_WAIT, self.last_packet_time.replace(arrival.time))
    }
}
