//! What a live viewer saw besides the media, and its form in a file.
//!
//! Events are lines of JSON in EBML Void elements, which every player skips.

use lectern_types::{Focus, MediaSet, Pointer, SceneId, SeminarId};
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

/// A change in a turn. The first seven set a state, which holds until the next of the same variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The speaker's announcement.
    Speaker(Speaker),
    /// The scene of the screen.
    Scene(SceneId),
    /// The pointer, or `None` if it is hidden or another speaker presents.
    Pointer(Option<Pointer>),
    /// The focus areas, which are empty if another speaker presents.
    Focus(Focus),
    /// The IDs of the running seminar, which are none between seminars.
    Seminar(Vec<SeminarId>),
    /// The ID of the recording process, all of whose files are dated by one computer's clock.
    Clock(u32),
    /// The file belongs to the seminar that follows this end.
    PreviousSeminarEnd {
        /// The time of that end.
        unix_time_ms: u64,
        /// Whether a user ended it, and not a timer.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_commanded: bool,
    },
    /// The seminar ended, and with it the file.
    SeminarEnd {
        /// The time of the end, which is equal in all files that name it.
        unix_time_ms: u64,
        /// Whether a user ended it, and not a timer.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_commanded: bool,
    },
    /// Nothing arrived from the speaker from the time of the event on.
    Outage {
        /// The length of the outage.
        duration_ms: u64,
    },
    /// The station stopped naming the speaker. A later event or frame continues the turn.
    End {
        /// Whether this followed an outage, so that the speaker may have continued.
        is_cut_off: bool,
    },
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
        !matches!(
            self,
            Self::SeminarEnd { .. } | Self::Outage { .. } | Self::End { .. }
        )
    }

    /// Returns whether the change is repeated at the end of a finished file, for quick listing.
    pub(crate) fn is_in_summary(&self) -> bool {
        !matches!(self, Self::Scene(_) | Self::Pointer(_) | Self::Focus(_))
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
{"time_ms":0,"seminar":[7,8]}
{"time_ms":0,"clock":9}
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
