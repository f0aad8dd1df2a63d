//! Reassembles the state that one holder announces.

use lectern_fec::BlockDecoder;
use lectern_types::GrantId;
use lectern_wire::ParseError;
use lectern_wire::state::{
    CompactionHint, Item, ItemKind, ItemSymbol, PollOrder, StateBody, Summary,
};

/// The state of one holder.
#[derive(Debug, Default)]
pub(crate) struct Announcement {
    pub summary: Summary,
    /// The newest whole version of each non-empty item, by [`ItemKind`].
    pub items: [Option<Item>; ItemKind::ALL.len()],
    /// Whether the holder opened its poll after the first summary that this process heard of it.
    pub has_heard_opening: bool,
}

impl Announcement {
    pub(crate) fn get_item(&self, kind: ItemKind) -> Option<&Item> {
        self.items[kind as usize].as_ref()
    }

    /// Returns whether the item is announced and no version of it has arrived.
    pub(crate) fn is_item_pending(&self, kind: ItemKind) -> bool {
        self.summary.has_item[kind as usize] && self.get_item(kind).is_none()
    }
}

/// The newest version of an item. Its decoder outlives completion, since updates may be appended.
struct Transfer {
    version: u32,
    decoder: BlockDecoder,
    /// The length at which the version was last decoded, or 0.
    decoded_bytes: usize,
}

/// The reception of one item.
#[derive(Default)]
struct ItemReceiver {
    /// The highest sequence number of a packet that named the item's version or its absence.
    newest_sequence: u64,
    transfer: Option<Transfer>,
    complete: Option<(u32, Item)>,
    /// A version and its first bytes, until its next symbol arrives.
    hinted_prefix: Option<(u32, Vec<u8>)>,
}

impl ItemReceiver {
    /// Returns whether `symbol` completed a version or an update of it.
    fn handle_symbol(
        &mut self,
        sequence: u64,
        symbol: &ItemSymbol<'_>,
    ) -> Result<bool, ParseError> {
        let transfer = match &mut self.transfer {
            Some(transfer) if transfer.version == symbol.version => transfer,
            _ if sequence < self.newest_sequence => return Ok(false),
            transfer => transfer.insert(Transfer {
                version: symbol.version,
                decoder: BlockDecoder::new(symbol.item_bytes, symbol.data.len())
                    .ok_or(ParseError::Invalid("symbol count"))?,
                decoded_bytes: 0,
            }),
        };
        self.newest_sequence = self.newest_sequence.max(sequence);
        if symbol.item_bytes <= transfer.decoded_bytes {
            return Ok(false);
        }

        let decoder = &mut transfer.decoder;
        if !decoder.extend_object(symbol.item_bytes) {
            return Err(ParseError::Invalid("symbol count"));
        }
        let prefix = self
            .hinted_prefix
            .take_if(|(version, _)| *version == symbol.version);
        let prefix = prefix.map(|(_, bytes)| bytes).unwrap_or_default();
        let known_symbols = (0..)
            .zip(prefix[..prefix.len().min(symbol.item_bytes)].chunks_exact(symbol.data.len()));
        let Some(bytes) = known_symbols
            .chain([(symbol.number, symbol.data)])
            .find_map(|(number, data)| decoder.add_prefix_symbol(symbol.item_bytes, number, data))
        else {
            return Ok(false);
        };
        transfer.decoded_bytes = bytes.len();
        self.complete = Some((
            symbol.version,
            Item::parse_with_updates(symbol.kind, &bytes)?,
        ));
        Ok(true)
    }

    fn handle_hint(&mut self, hint: CompactionHint) {
        if let Some((version, Item::Queue(queue))) = &self.complete
            && *version != hint.version
        {
            self.hinted_prefix = hint
                .build_prefix(queue)
                .map(|prefix| (hint.version, prefix));
        }
    }

    /// Handles a summary that omits the item, and returns whether that removed a version.
    fn handle_absence(&mut self, sequence: u64) -> bool {
        if sequence < self.newest_sequence {
            return false;
        }
        self.newest_sequence = sequence;
        self.transfer = None;
        self.complete.take().is_some()
    }

    fn get_complete_version(&self) -> Option<u32> {
        self.complete.as_ref().map(|(version, _)| *version)
    }
}

/// Receives the state packets of one grant. A reordered packet never restores older state.
pub(crate) struct Collector {
    pub grant: GrantId,
    summary: Option<(u64, Summary)>,
    /// The bits of the poll's ID in the first summary.
    first_poll_id_bits: Option<u32>,
    receivers: [ItemReceiver; ItemKind::ALL.len()],
    announcement: Option<Announcement>,
}

impl Collector {
    pub(crate) fn new(grant: GrantId) -> Self {
        Self {
            grant,
            summary: None,
            first_poll_id_bits: None,
            receivers: Default::default(),
            announcement: None,
        }
    }

    /// Returns the holder's state, once a summary has arrived.
    pub(crate) fn announcement(&self) -> Option<&Announcement> {
        self.announcement.as_ref()
    }

    /// Returns whether `body` changed the holder's state.
    pub(crate) fn handle_body(
        &mut self,
        sequence: u64,
        body: StateBody<'_>,
    ) -> Result<bool, ParseError> {
        let is_changed = match body {
            StateBody::Summary(summary) => self.handle_summary(sequence, summary),
            StateBody::CompactionHint(hint) => {
                self.receivers[ItemKind::Queue as usize].handle_hint(hint);
                false
            }
            StateBody::Symbol(symbol) => {
                self.receivers[symbol.kind as usize].handle_symbol(sequence, &symbol)?
            }
        };
        if is_changed {
            self.announcement = self
                .summary
                .map(|(_, summary)| self.build_announcement(summary));
        }
        Ok(is_changed)
    }

    fn handle_summary(&mut self, sequence: u64, summary: Summary) -> bool {
        if self
            .summary
            .is_some_and(|(newest_sequence, _)| sequence < newest_sequence)
        {
            return false;
        }
        let old_summary = self
            .summary
            .replace((sequence, summary))
            .map(|(_, old)| old);
        match old_summary.map(|old| old.seminar_id) {
            None => self.first_poll_id_bits = get_poll_order(&summary).map(|order| order.id_bits),
            Some(Some(old_id)) if Some(old_id) != summary.seminar_id => {
                self.discard_seminar_items(sequence)
            }
            Some(_) => {}
        }
        let mut is_changed = old_summary != Some(summary);
        for (receiver, has_item) in self.receivers.iter_mut().zip(summary.has_item) {
            is_changed |= !has_item && receiver.handle_absence(sequence);
        }
        is_changed
    }

    /// Discards the items that may belong to the seminar before the summary with `sequence`.
    fn discard_seminar_items(&mut self, sequence: u64) {
        for kind in ItemKind::ALL
            .into_iter()
            .filter(|kind| kind.belongs_to_seminar())
        {
            let receiver = &mut self.receivers[kind as usize];
            // A version whose symbol overtook that summary is the new seminar's.
            let version = receiver.transfer.as_ref().map(|transfer| transfer.version);
            if !receiver.handle_absence(sequence) && receiver.get_complete_version() != version {
                receiver.complete = None;
            }
        }
    }

    fn build_announcement(&self, summary: Summary) -> Announcement {
        let mut items = self
            .receivers
            .each_ref()
            .map(|receiver| Some(receiver.complete.as_ref()?.1.clone()));
        let get_version = |kind: ItemKind| self.receivers[kind as usize].get_complete_version();
        if get_version(ItemKind::Labels) != get_version(ItemKind::Rectangles) {
            items[ItemKind::Labels as usize] = None;
        }
        let has_heard_opening = get_poll_order(&summary).is_some_and(|order| {
            order.is_opened_by_presenter && self.first_poll_id_bits != Some(order.id_bits)
        });
        Announcement {
            summary,
            items,
            has_heard_opening,
        }
    }
}

fn get_poll_order(summary: &Summary) -> Option<PollOrder> {
    summary.directives.order?.poll
}
