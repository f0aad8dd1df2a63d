//! Finds the lost and the duplicated transport packets of one track.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use lectern_types::LocalTime;
use mpeg2ts_reader::packet::{ContinuityCounter, Packet as TsPacket};

const MAX_HISTORY_LENGTH: usize = 256;
/// A restarted encoder may send the same bytes again, so an older packet has no duplicate.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_millis(500);

/// How a transport packet relates to the previous one of its track.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Continuity {
    Continuous,
    /// It has the next counter and equals a recent packet. Only what follows shows whether it is a duplicate.
    Ambiguous,
    Duplicate,
    Gap,
}

#[derive(Default)]
pub(super) struct ContinuityChecker {
    counter: Option<ContinuityCounter>,
    /// The arrival time and the hash of the newest packets.
    history: VecDeque<(LocalTime, u64)>,
    was_duplicate: bool,
}

impl ContinuityChecker {
    /// Classifies a `packet` that has a payload. A file has only the immediate repetitions that
    /// ISO 13818-1 allows.
    pub fn check_packet(&mut self, now: LocalTime, packet: &TsPacket, is_file: bool) -> Continuity {
        let max_length = if is_file { 1 } else { MAX_HISTORY_LENGTH };
        while self.history.front().is_some_and(|&(time, _)| {
            self.history.len() > max_length || now - time > MAX_DUPLICATE_DELAY
        }) {
            self.history.pop_front();
        }
        let counter = packet.continuity_counter();
        let mut hasher = DefaultHasher::new();
        (counter.count(), packet.payload()).hash(&mut hasher);
        let hash = hasher.finish();
        let is_next = (self.counter).is_none_or(|previous| counter.follows(previous));
        // Filler and still pictures may repeat after 16 packets, but a header with its timestamp does not.
        let has_timestamp = packet.payload_unit_start_indicator()
            && packet.payload().and_then(|payload| payload.get(7)) >= Some(&0x80);
        let is_repeated = self.history.iter().any(|entry| entry.1 == hash);
        self.was_duplicate = is_repeated && (self.was_duplicate || has_timestamp || !is_next);
        if self.was_duplicate {
            return Continuity::Duplicate;
        }
        self.counter = Some(counter);
        self.history.push_back((now, hash));
        let field = packet.adaptation_field();
        let is_filler = || {
            packet
                .payload()
                .is_some_and(|bytes| bytes.iter().all(|&byte| byte == 0xff))
        };
        match is_next || field.is_some_and(|field| field.discontinuity_indicator()) {
            true if is_repeated && !is_filler() => Continuity::Ambiguous,
            true => Continuity::Continuous,
            false => Continuity::Gap,
        }
    }
}
