//! What a live viewer saw besides the media, and its form in a file.
//!
//! Events are lines of JSON in EBML Void elements, which every player skips.

use std::time::Duration;

use lectern_types::{Focus, Layer, MediaSet, Pointer, SceneId};
use serde::{Deserialize, Serialize};
use webm_iterable::matroska_spec::MatroskaSpec as Element;

/// The first bytes of a Void element that holds events.
pub(crate) const EVENT_SIGNATURE: &[u8] = b"Lectern events\n";

/// A change at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedEvent {
    /// The time from the start of the file.
    pub time_ms: u64,
    /// What changed.
    #[serde(flatten)]
    pub change: Change,
}

/// A longer gap in a turn's base log is an outage.
pub const MIN_OUTAGE: Duration = Duration::from_millis(1500);

/// A change in a turn. The first six set a state, which holds until the next of the same variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The speaker's announcement.
    Speaker(Speaker),
    /// The scene of the screen.
    Scene(SceneId),
    /// The page of a deck that the screen shows, counted from 1, or `None` for other content.
    Page(Option<u32>),
    /// The pointer, or `None` if it is hidden or another speaker presents.
    Pointer(Option<Pointer>),
    /// The focus areas, which are empty if another speaker presents.
    Focus(Focus),
    /// The ID of the running seminar, or none between seminars. A file of format 2 may have several.
    Seminar(Vec<RecordedId>),
    /// The speaker's 90 kHz clock at the start of the file.
    SenderClock(u32),
    /// The clock of another speaker, as this one has measured it.
    ClockOffset {
        /// The other speaker's turn.
        turn_id: RecordedId,
        /// Its 90 kHz clock minus that of this file's speaker, modulo 2^32.
        ticks: u32,
    },
    /// The file belongs to the seminar that follows this end. Only files of format 2 have it.
    PreviousSeminarEnd {
        /// The time of that end.
        unix_time_ms: u64,
    },
    /// The seminar ended, and with it the file.
    SeminarEnd {
        /// The time of the end.
        unix_time_ms: u64,
    },
    /// The file lacks everything from the time of the event on, for more than [`MIN_OUTAGE`].
    Outage {
        /// The length of the outage.
        duration_ms: u64,
    },
    /// The file lacks a part of a log, which follows the time of the event.
    Gap {
        /// The log.
        layer: Layer,
        /// The length of that part.
        byte_count: u64,
        /// The time until the log's next record.
        duration_ms: u64,
    },
    /// The turn ended. In a file of format 2, a later event or frame continues it.
    End {
        /// Whether the speaker lost its slot, and did not release it.
        is_cut_off: bool,
    },
}

/// The ID of a seminar or a turn. JSON has it as 16 hexadecimal digits, or in format 2 as a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "StoredId", try_from = "StoredId")]
pub struct RecordedId(pub u64);

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum StoredId {
    Text(String),
    Number(u64),
}

impl From<RecordedId> for StoredId {
    fn from(id: RecordedId) -> Self {
        Self::Text(format!("{:016x}", id.0))
    }
}

impl TryFrom<StoredId> for RecordedId {
    type Error = std::num::ParseIntError;

    fn try_from(id: StoredId) -> Result<Self, Self::Error> {
        match id {
            StoredId::Text(text) => u64::from_str_radix(&text, 16).map(Self),
            StoredId::Number(number) => Ok(Self(number)),
        }
    }
}

/// What a speaker announces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Speaker {
    /// The name of the speaker's station.
    pub name: String,
    /// The first line of its description.
    pub title: String,
    /// The sources that are switched on.
    pub sources: MediaSet,
    /// Whether it has the presenter role.
    pub is_presenter: bool,
}

impl Change {
    /// Returns whether the change holds until the next of its variant.
    pub(crate) fn is_state(&self) -> bool {
        matches!(
            self,
            Self::Speaker(_)
                | Self::Scene(_)
                | Self::Page(_)
                | Self::Pointer(_)
                | Self::Focus(_)
                | Self::Seminar(_)
        )
    }

    /// Returns whether the change is repeated at the end of a finished file, for quick listing.
    pub(crate) fn is_in_summary(&self) -> bool {
        !matches!(
            self,
            Self::Scene(_) | Self::Page(_) | Self::Pointer(_) | Self::Focus(_)
        )
    }
}

pub(crate) fn build_event_element(events: &[RecordedEvent]) -> std::io::Result<Element> {
    let mut data = EVENT_SIGNATURE.to_vec();
    for event in events {
        serde_json::to_writer(&mut data, event)?;
        data.push(b'\n');
    }
    Ok(Element::Void(data))
}

/// Returns the events in the data of a Void element, except damaged ones and unknown variants.
pub(crate) fn parse_events(data: &[u8]) -> impl Iterator<Item = RecordedEvent> {
    let lines = data.strip_prefix(EVENT_SIGNATURE).unwrap_or_default();
    lines
        .split(|&byte| byte == b'\n')
        .filter_map(|line| serde_json::from_slice(line).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The events embed types of the live station, and files outlive changes to those.
    #[test]
    fn stored_form_is_stable_and_unknown_events_are_skipped() {
        let known_lines = br#"Lectern events
{"time_ms":0,"speaker":{"name":"Namur","title":"Optics","sources":["audio"],"is_presenter":true}}
{"time_ms":1,"scene":7}
{"time_ms":2,"pointer":{"position":{"x":1,"y":2},"scene":7}}
{"time_ms":3,"pointer":null}
{"time_ms":4,"focus":{"rectangles":[{"top_left":{"x":1,"y":2},"bottom_right":{"x":3,"y":4}}],"labels":["A"],"scene":7}}
{"time_ms":5,"outage":{"duration_ms":2000}}
{"time_ms":6,"end":{"is_cut_off":false}}
{"time_ms":0,"seminar":["00000000000000a7"]}
{"time_ms":1,"page":3}
{"time_ms":0,"sender_clock":9}
{"time_ms":0,"clock_offset":{"turn_id":"ff000000000000a8","ticks":10}}
{"time_ms":5,"gap":{"layer":"camera","byte_count":7000,"duration_ms":66}}
{"time_ms":0,"previous_seminar_end":{"unix_time_ms":1000}}
{"time_ms":6,"seminar_end":{"unix_time_ms":2000}}
"#;
        let data = [known_lines, &br#"{"time_ms":7,"poll":{}}"#[..]].concat();
        let events: Vec<_> = parse_events(&data).collect();
        assert_eq!(
            build_event_element(&events).unwrap(),
            Element::Void(known_lines.into())
        );
    }
}
