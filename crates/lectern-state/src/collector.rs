//! Reassembles the state that one holder announces.

use lectern_fec::BlockDecoder;
use lectern_types::{GrantId, PollId, SeminarId};
use lectern_wire::ParseError;
use lectern_wire::state::{
    CompactionHint, Item, ItemKind, ItemSymbol, SeminarState, StateBody, Summary, Version,
};

/// The state of one holder.
#[derive(Clone, Debug, Default)]
pub(crate) struct Announcement {
    /// The summary without its clock, which changes in each of them.
    pub summary: Summary,
    /// The newest whole version of each non-empty item, by [`ItemKind`]. None is of another seminar than the summary.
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

    /// Returns the part of the seminar's state that is the item of `kind`, unless that is pending.
    pub(crate) fn get_state_item(&self, kind: ItemKind) -> Option<SeminarState> {
        match self.get_item(kind) {
            Some(Item::TitleAndPoll(state) | Item::Replies(state)) => Some(state.clone()),
            _ => (!self.is_item_pending(kind)).then(SeminarState::default),
        }
    }
}

/// What a packet changed of a holder's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    None,
    /// Nothing but the pointer.
    Pointer,
    State,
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
    /// The seminar that the symbols of `complete` named.
    seminar_id: Option<SeminarId>,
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
        self.seminar_id = symbol.seminar_id;
        self.complete = Some((symbol.version, Item::parse(symbol.kind, &bytes)?));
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
    /// The poll that the first summary named as opened by the holder.
    first_poll_id: Option<PollId>,
    receivers: [ItemReceiver; ItemKind::ALL.len()],
    announcement: Option<Announcement>,
}

impl Collector {
    pub(crate) fn new(grant: GrantId) -> Self {
        Self {
            grant,
            summary: None,
            first_poll_id: None,
            receivers: Default::default(),
            announcement: None,
        }
    }

    /// Returns the holder's state, once a summary has arrived.
    pub(crate) fn announcement(&self) -> Option<&Announcement> {
        self.announcement.as_ref()
    }

    pub(crate) fn handle_body(
        &mut self,
        sequence: u64,
        body: StateBody<'_>,
    ) -> Result<Change, ParseError> {
        let change = match body {
            StateBody::Summary(summary) => self.handle_summary(sequence, summary),
            StateBody::CompactionHint(hint) => {
                self.receivers[ItemKind::Queue as usize].handle_hint(hint);
                Change::None
            }
            StateBody::Symbol(symbol) => {
                match self.receivers[symbol.kind as usize].handle_symbol(sequence, &symbol)? {
                    true => Change::State,
                    false => Change::None,
                }
            }
        };
        if change != Change::None {
            self.announcement = (self.summary).map(|(_, summary)| self.build_announcement(summary));
        }
        Ok(change)
    }

    fn handle_summary(&mut self, sequence: u64, mut summary: Summary) -> Change {
        if (self.summary).is_some_and(|(newest_sequence, _)| sequence < newest_sequence) {
            return Change::None;
        }
        summary.clock = Version::default();
        let mut change = match self.summary.replace((sequence, summary)) {
            Some((_, old)) if old == summary => Change::None,
            Some((_, old))
                if summary
                    == Summary {
                        pointer: summary.pointer,
                        ..old
                    } =>
            {
                Change::Pointer
            }
            Some(_) => Change::State,
            None => {
                self.first_poll_id = summary.directives.exclusive_poll_id;
                Change::State
            }
        };
        for (receiver, has_item) in self.receivers.iter_mut().zip(summary.has_item) {
            if !has_item && receiver.handle_absence(sequence) {
                change = Change::State;
            }
        }
        change
    }

    fn build_announcement(&self, summary: Summary) -> Announcement {
        let mut items = ItemKind::ALL.map(|kind| {
            let receiver = &self.receivers[kind as usize];
            let is_current =
                !kind.belongs_to_seminar() || receiver.seminar_id == summary.seminar_id;
            Some(receiver.complete.as_ref().filter(|_| is_current)?.1.clone())
        });
        let get_version = |kind: ItemKind| self.receivers[kind as usize].get_complete_version();
        if get_version(ItemKind::Labels) != get_version(ItemKind::Rectangles) {
            items[ItemKind::Labels as usize] = None;
        }
        let poll_id = summary.directives.exclusive_poll_id;
        Announcement {
            summary,
            items,
            has_heard_opening: poll_id.is_some() && poll_id != self.first_poll_id,
        }
    }
}
