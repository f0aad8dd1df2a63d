//! The soft state that users entered while they held a role.

use std::collections::{BTreeSet, HashMap};

use lectern_trace::{CommandSummary, Digest, Micros, StateSummary};
use lectern_types::{GrantId, MediaKind, MediaSet, Point, QuestionId};

use super::{Grant, Process, Role, RoleGrant, Sender};
use crate::terms::FRESHNESS_LIMIT;
use crate::time_set::{ALL_TIME, FOREVER, Span, TimeSet};
use crate::timeline::Timeline;

/// One item of soft state other than the pointer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum StateItem {
    Sources,
    Description,
    Rectangles,
    Labels,
    Questions,
}

impl StateItem {
    /// Returns whether the item's deadline grows with the size of the state.
    pub fn is_cold(self) -> bool {
        matches!(self, Self::Description | Self::Labels | Self::Questions)
    }

    /// Describes a value of the item, for a violation message.
    pub fn describe_value(self, value: Digest) -> String {
        match self {
            _ if value == Digest::default() => "empty".to_owned(),
            Self::Sources => Vec::from_iter(
                MediaSet::from_bits(value.hash as u8)
                    .iter()
                    .map(MediaKind::as_str),
            )
            .join("+"),
            _ => format!("{} bytes with hash {:08x}", value.byte_count, value.hash),
        }
    }

    /// Returns the value that `command` gives the item, if it sets one as a whole.
    pub fn get_entered_value(self, command: CommandSummary) -> Option<Digest> {
        match (self, command) {
            (Self::Description, CommandSummary::SetDescription(text)) => Some(text),
            (Self::Rectangles, CommandSummary::SetFocus { rectangles, .. }) => Some(rectangles),
            (Self::Labels, CommandSummary::SetFocus { labels, .. }) => Some(labels),
            _ => None,
        }
    }

    /// Returns the value that `state` shows for the holder of `grant`.
    pub fn get_shown_value(self, state: &StateSummary, grant: GrantId) -> Digest {
        let holder = state.holders[grant.slot.index()].filter(|holder| holder.grant == grant);
        match self {
            Self::Sources => {
                digest_sources(holder.map(|holder| holder.sources).unwrap_or_default())
            }
            Self::Description => holder.map(|holder| holder.description).unwrap_or_default(),
            Self::Rectangles => state.rectangles,
            Self::Labels => state.labels,
            Self::Questions => digest_questions(&state.questions),
        }
    }
}

/// The state that the holder of a role must announce.
#[derive(Debug, Default)]
pub struct ExpectedState {
    pub items: Vec<(StateItem, Timeline<Digest>)>,
    /// For each pointer position, the instants at which it is at most 2 s old.
    pub fresh_pointers: HashMap<Option<Point>, TimeSet>,
}

impl ExpectedState {
    pub fn new(role_grant: &RoleGrant, grant: &Grant, process: &Process, sender: &Sender) -> Self {
        match role_grant.role {
            Role::Slot(_) => Self::for_holder(grant, process),
            Role::Presenter => Self::for_presenter(&role_grant.period.span, process, sender),
        }
    }

    fn for_holder(grant: &Grant, process: &Process) -> Self {
        let bounds = grant
            .sources
            .iter()
            .flat_map(|source| source.active.iter())
            .flat_map(|span| [span.start, span.end]);
        let sources = BTreeSet::from_iter(bounds).into_iter().map(|time| {
            let active = grant
                .sources
                .iter()
                .filter(|source| source.active.contains(time));
            (
                time,
                digest_sources(active.map(|source| source.kind).collect()),
            )
        });
        let description =
            list_commands(process, &ALL_TIME).filter_map(|(time, command)| match command {
                CommandSummary::SetDescription(digest) => Some((time, digest)),
                _ => None,
            });
        let items = vec![
            (StateItem::Sources, sources.collect()),
            (StateItem::Description, description.collect()),
        ];
        Self {
            items,
            ..Self::default()
        }
    }

    fn for_presenter(held: &Span, process: &Process, sender: &Sender) -> Self {
        let (mut focus, mut pointer) = (Timeline::default(), Timeline::default());
        for (time, command) in list_commands(process, held) {
            match command {
                CommandSummary::SetFocus { rectangles, labels } => {
                    focus.set_value(time, (rectangles, labels))
                }
                CommandSummary::SetPointer(position) => pointer.set_value(time, position),
                _ => {}
            }
        }
        let mut fresh_pointers = HashMap::<_, TimeSet>::new();
        for (span, &position) in pointer.iter_segments(&(held.start - 1..FOREVER)) {
            fresh_pointers
                .entry(position)
                .or_default()
                .push_span(span.start..span.end + FRESHNESS_LIMIT, 0);
        }
        let items = vec![
            (
                StateItem::Rectangles,
                focus.map_values(held, |&(rectangles, _)| rectangles),
            ),
            (
                StateItem::Labels,
                focus.map_values(held, |&(_, labels)| labels),
            ),
            (
                StateItem::Questions,
                sender
                    .questions
                    .map_values(held, |queue| digest_questions(queue)),
            ),
        ];
        Self {
            items,
            fresh_pointers,
        }
    }
}

fn list_commands(
    process: &Process,
    window: &Span,
) -> impl Iterator<Item = (Micros, CommandSummary)> {
    let commands = process.commands.iter();
    commands
        .filter(|entry| entry.response_time >= window.start && entry.submit_time < window.end)
        .map(|entry| (entry.submit_time, entry.command))
}

/// A source list is small enough to be its own hash.
fn digest_sources(sources: MediaSet) -> Digest {
    Digest {
        byte_count: 0,
        hash: sources.to_bits().into(),
    }
}

fn digest_questions(queue: &[(QuestionId, Digest)]) -> Digest {
    let parts = queue
        .iter()
        .flat_map(|(id, text)| [id.0, text.hash.into()].map(u64::to_le_bytes));
    Digest {
        byte_count: queue.iter().map(|(_, text)| text.byte_count).sum(),
        ..Digest::from_parts(parts)
    }
}
