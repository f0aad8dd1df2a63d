//! When the current poll was opened, which orders two polls whose presenters' wall clocks disagree.

use lectern_types::{GrantId, LocalTime, PollId};
use lectern_wire::WireTime;
use lectern_wire::state::{Directives, PollOrder};

use crate::expiry::PRESENTER_TIMEOUT;
use crate::packet_times::{DELAY_MARGIN, PacketTimes};

/// Bounds of the times at which polls were opened. Each poll is named by [`PollOrder::get_id_bits`].
#[derive(Debug, Default)]
pub(crate) struct Opening {
    /// The current poll, and a time by which it had been opened.
    upper_bound: Option<(u32, LocalTime)>,
    /// The current poll, and a time before its opening.
    lower_bound: Option<(u32, LocalTime)>,
    /// The same for the poll that the presenter announces.
    announced_bound: Option<(u32, LocalTime)>,
    /// The presenter, the poll and the arrival time of the last summary.
    last_summary: Option<(GrantId, Option<u32>, LocalTime)>,
}

impl Opening {
    /// Records that the poll `id` is the current one, and had been opened by `time`.
    pub(super) fn record_poll(&mut self, id: PollId, time: LocalTime) {
        let bits = PollOrder::get_id_bits(id);
        self.upper_bound.take_if(|bound| bound.0 != bits);
        self.upper_bound.get_or_insert((bits, time));
        self.lower_bound.take_if(|bound| bound.0 != bits);
        self.lower_bound =
            (self.lower_bound).or(self.announced_bound.filter(|bound| bound.0 == bits));
    }

    /// Records that the current poll `id` was opened at or after `time`.
    pub(super) fn set_lower_bound(&mut self, id: PollId, time: LocalTime) {
        self.lower_bound = Some((PollOrder::get_id_bits(id), time));
    }

    /// Returns a time before the opening of the current poll.
    pub(crate) fn get_lower_bound(&self) -> Option<LocalTime> {
        self.lower_bound.map(|(_, time)| time)
    }

    /// Handles a summary of the presenter `grant`, before its poll is adopted.
    pub(crate) fn handle_summary(
        &mut self,
        grant: GrantId,
        times: PacketTimes,
        directives: &Directives,
    ) {
        let order = directives.order.and_then(|order| order.poll);
        let bits = order.map(|order| order.id_bits);
        let previous = self.last_summary.replace((grant, bits, times.arrival_time));
        let is_opened_by_presenter = order.is_some_and(|order| order.is_opened_by_presenter);
        let heard_time = previous
            .filter(|previous| is_opened_by_presenter && previous.0 == grant && previous.1 != bits)
            .map(|previous| previous.2);
        let announced_time =
            (directives.poll_opening_time).and_then(|time| times.convert_time(time));
        if let Some(time) = announced_time.or(heard_time) {
            self.announced_bound = bits.zip(Some(time - DELAY_MARGIN));
        }
    }

    /// Returns whether the presenter's poll with `order` was certainly opened after the current one.
    pub(super) fn is_later(&self, order: PollOrder) -> bool {
        Option::zip(self.announced_bound, self.upper_bound)
            .is_some_and(|(announced, own)| announced.0 == order.id_bits && announced.1 > own.1)
    }

    /// Returns the time that a presenter announces for its poll with `order`, unless the flag replaces it.
    pub(crate) fn find_announced_time(&self, now: LocalTime, order: PollOrder) -> Option<WireTime> {
        let (bits, time) = self.lower_bound?;
        (bits == order.id_bits && !order.is_opened_by_presenter && now - time < PRESENTER_TIMEOUT)
            .then(|| time.into())
    }
}
