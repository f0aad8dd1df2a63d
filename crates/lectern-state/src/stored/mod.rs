//! The state that a station keeps through a restart. `docs/stored-state.md` specifies the encoding.

mod format_2;

use std::time::Duration;

use bytes::BufMut;
use lectern_types::{LocalTime, PollId, SeminarId};
use lectern_wire::field::{write_field, write_varint};
use lectern_wire::state::encoding::{
    read_flag, read_ids, read_option, read_poll, read_question, write_ids, write_option,
    write_poll, write_question,
};
use lectern_wire::state::{
    Ballot, Item, ItemKind, PollState, Register, SeminarPoint, SeminarState, Version,
};
use lectern_wire::{ParseError, Reader};

use crate::own_questions::AskedQuestion;
use crate::seminar::{Activity, Seminar, SeminarClock};
use crate::storage::REFRESH_INTERVAL;

/// The first field of every file. A file of on-air format 2 starts with field 0.
const FLAGS_FIELD: u8 = 32;
const SEMINAR_FIELD: u8 = 33;
const QUESTION_FIELD: u8 = 34;
const BALLOT_FIELD: u8 = 35;
const POLL_RECORD_FIELD: u8 = 36;
const ROLE_FIELD: u8 = 37;
const ITEM_FIELD: u8 = 38;

/// The presenter role that this station holds, or held until an interruption.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct StoredRole {
    /// The nonce of its grant.
    pub nonce: u64,
    /// The seminar whose end it announced.
    pub ended_id: Option<SeminarId>,
    /// When it was interrupted.
    pub interruption_time: Option<LocalTime>,
}

/// The dates of a file's content.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FileTimes {
    /// When it was written. After a reboot, the wall clock estimates this.
    pub write_time: LocalTime,
    /// A time at which each seminar's clock had certainly reached its stored reading.
    pub clock_time: LocalTime,
}

/// Everything that outlasts the process. Clones share the large values.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoredState {
    pub seminars: Vec<Seminar>,
    /// The seminar that is on air.
    pub on_air_id: Option<SeminarId>,
    pub has_presenter: bool,
    pub own_questions: Vec<AskedQuestion>,
    pub ballots: Vec<Ballot>,
    pub poll_records: Vec<(PollId, PollState)>,
    /// The own description and focus areas, unless they are empty.
    pub items: Vec<Item>,
    /// Whether the first line of the description has yet to become the title of a seminar.
    pub is_title_pending: bool,
    pub role: Option<StoredRole>,
}

impl StoredState {
    /// Returns whether the two differ at most in times, which advance by themselves.
    pub(crate) fn has_same_content(&self, other: &Self) -> bool {
        self.has_same_urgent_content(other)
            && (self.seminars.iter().zip(&other.seminars)).all(|(own, other)| {
                own.state == other.state
                    && own.removed_ids == other.removed_ids
                    && own.slot_reservation == other.slot_reservation
            })
            && self.poll_records == other.poll_records
    }

    /// Returns whether the two differ at most in times and in copies of what a presenter stores.
    pub(crate) fn has_same_urgent_content(&self, other: &Self) -> bool {
        let select_facts = |seminar: &Seminar| {
            let is_role_released = seminar.activity.is_role_released;
            (seminar.id, seminar.state.lifecycle, is_role_released)
        };
        (self.seminars.iter().map(select_facts)).eq(other.seminars.iter().map(select_facts))
            && (self.on_air_id, self.has_presenter) == (other.on_air_id, other.has_presenter)
            && (self.is_title_pending, self.role) == (other.is_title_pending, other.role)
            && self.own_questions == other.own_questions
            && self.ballots == other.ballots
            && self.items == other.items
    }

    /// Returns the content of a file that is written at `now`.
    pub(crate) fn to_bytes(&self, now: LocalTime) -> Vec<u8> {
        let mut content = Vec::new();
        let bytes = &mut content;
        write_field(bytes, FLAGS_FIELD, |value| {
            value.put_u8(self.is_title_pending.into())
        });
        for seminar in &self.seminars {
            let is_on_air = self.on_air_id == Some(seminar.id);
            write_field(bytes, SEMINAR_FIELD, |value| {
                write_seminar(
                    value,
                    now,
                    seminar,
                    [is_on_air && self.has_presenter, is_on_air],
                )
            });
        }
        for own in &self.own_questions {
            write_field(bytes, QUESTION_FIELD, |value| {
                write_question(value, &own.question);
                write_option(value, own.point, |value, point| point.write(value));
                value.put_slice(&[own.is_waiting.into(), own.is_withdrawn.into()]);
            });
        }
        for ballot in &self.ballots {
            write_field(bytes, BALLOT_FIELD, |value| ballot.write(value));
        }
        for (id, poll) in &self.poll_records {
            write_field(bytes, POLL_RECORD_FIELD, |value| {
                write_poll(value, *id, poll)
            });
        }
        if let Some(role) = self.role {
            write_field(bytes, ROLE_FIELD, |value| {
                value.put_u64(role.nonce);
                write_option(value, role.ended_id, |value, id| value.put_u64(id.0));
                write_time(value, now, role.interruption_time);
            });
        }
        for item in &self.items {
            write_field(bytes, ITEM_FIELD, |value| {
                value.put_u8(item.kind() as u8);
                value.extend(item.to_bytes());
            });
        }
        content
    }

    /// Parses a file of this or of any earlier release, and skips the fields of later ones.
    pub(crate) fn parse(content: &[u8], times: FileTimes) -> Result<Self, ParseError> {
        if content.first() != Some(&FLAGS_FIELD) {
            return format_2::migrate_file(content, times);
        }
        let (mut reader, mut state) = (Reader::new(content), Self::default());
        while let Some((field_type, mut value)) = reader.read_field()? {
            let value = &mut value;
            match field_type {
                FLAGS_FIELD => state.is_title_pending = read_flag(value)?,
                SEMINAR_FIELD => state.seminars.push(read_seminar(value, times)?),
                QUESTION_FIELD => state.own_questions.push(AskedQuestion {
                    question: read_question(value)?.into(),
                    point: read_option(value, SeminarPoint::read)?,
                    is_waiting: read_flag(value)?,
                    is_withdrawn: read_flag(value)?,
                    presenter: None,
                }),
                BALLOT_FIELD => state.ballots.push(Ballot::read(value)?),
                POLL_RECORD_FIELD => state.poll_records.push(read_poll(value)?),
                ROLE_FIELD => {
                    state.role = Some(StoredRole {
                        nonce: value.read_u64()?,
                        ended_id: read_option(value, |value| value.read_u64().map(SeminarId))?,
                        interruption_time: Some(read_time(value, times)?),
                    })
                }
                ITEM_FIELD => {
                    let kind = ItemKind::ALL.get(usize::from(value.read_u8()?));
                    let item = kind.map(|&kind| Item::parse(kind, value.read_remaining()));
                    state.items.extend(item.transpose()?);
                }
                _ => {}
            }
        }
        Ok(state)
    }
}

/// Appends the age of `time` in milliseconds. `None` is something that still lasts.
fn write_time(bytes: &mut Vec<u8>, now: LocalTime, time: Option<LocalTime>) {
    write_option(bytes, time, |bytes, time| {
        write_varint(bytes, (now - time).as_millis() as u64)
    });
}

/// Something that lasted at the write may have lasted until the next write was due.
fn read_time(reader: &mut Reader<'_>, times: FileTimes) -> Result<LocalTime, ParseError> {
    Ok(match read_option(reader, |reader| reader.read_varint())? {
        Some(age_ms) => times.write_time - Duration::from_millis(age_ms.min(1 << 40)),
        None => times.write_time + REFRESH_INTERVAL,
    })
}

fn write_seminar(
    bytes: &mut Vec<u8>,
    now: LocalTime,
    seminar: &Seminar,
    [has_presenter, has_speaker]: [bool; 2],
) {
    let activity = &seminar.activity;
    seminar.get_point(now).write(bytes);
    write_time(
        bytes,
        now,
        (!has_presenter).then_some(activity.presenter_time),
    );
    activity.presenter_version.write(bytes);
    write_time(bytes, now, (!has_speaker).then_some(activity.speaker_time));
    bytes.put_u8(activity.is_role_released.into());
    write_ids(bytes, &seminar.removed_ids);
    seminar.slot_reservation.version.write(bytes);
    bytes.put_u8(seminar.slot_reservation.value.into());
    seminar.state.write(bytes);
}

fn read_seminar(reader: &mut Reader<'_>, times: FileTimes) -> Result<Seminar, ParseError> {
    let point = SeminarPoint::read(reader)?;
    Ok(Seminar {
        id: point.id,
        clock: SeminarClock::new(times.clock_time, point.version),
        activity: Activity {
            presenter_time: read_time(reader, times)?,
            presenter_version: Version::read(reader)?,
            speaker_time: read_time(reader, times)?,
            is_role_released: read_flag(reader)?,
            is_heard: false,
        },
        removed_ids: read_ids(reader)?,
        slot_reservation: Register {
            version: Version::read(reader)?,
            value: read_flag(reader)?,
        },
        state: SeminarState::read(reader)?,
    })
}
