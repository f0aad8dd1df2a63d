//! The encoding of polls, answers and acknowledgements.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::{
    MAX_NAME_BYTES, MAX_POLL_OPTION_BYTES, MAX_POLL_OPTION_COUNT, MAX_POLL_QUESTION_BYTES,
};
use lectern_types::{PollId, PollKind, PollPhase, StationId};

use super::list::{
    ANY_COUNT, read_flag, read_list, read_option, read_string, read_variant, write_list,
    write_option, write_string,
};
use super::seminar::Version;
use crate::field::write_varint;
use crate::{ParseError, Reader};

/// What a poll asks. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PollContent {
    /// Whether it is a roll call.
    pub kind: PollKind,
    /// The question, which may be empty.
    pub question: String,
    /// The text of each option.
    pub options: Vec<String>,
}

/// A published tally. One with more stations replaces it, or else a newer one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PollResult {
    /// The number of stations that answered.
    pub station_count: u32,
    /// When it was counted.
    pub version: Version,
    /// The votes for each option.
    pub counts: Vec<u32>,
}

/// The state of one poll, or any part of it. Clones share the large values.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PollState {
    /// When it became the current poll.
    pub version: Version,
    /// `None` in a part that has only answers or a removal.
    pub content: Option<Arc<PollContent>>,
    /// The last phase in which it was shown. It is never [`PollPhase::Removed`].
    pub phase: PollPhase,
    /// Whether a user has removed it.
    pub is_removed: bool,
    /// The published tally.
    pub result: Option<PollResult>,
    /// The newest answer of each station that a presenter has counted.
    pub answers: Arc<BTreeMap<StationId, Answer>>,
}

/// What orders the answers of one station, and is all that an acknowledgement says of one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AnswerVersion {
    /// It rises with each answer of the station.
    pub revision: u16,
    /// Random bits that the station draws at each start.
    pub process_id: u32,
    /// The process whose answer this one replaces on purpose.
    pub replaced_process_id: Option<u32>,
}

/// One station's answer to a poll. The greater of two replaces the other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Answer {
    /// Its position among the station's answers.
    pub version: AnswerVersion,
    /// The station's name.
    pub name: Arc<str>,
    /// The votes for each option.
    pub counts: [u16; MAX_POLL_OPTION_COUNT],
}

/// An answer with its poll and its station.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ballot {
    /// The poll.
    pub poll_id: PollId,
    /// The ID under which it counts.
    pub station_id: StationId,
    /// The answer.
    pub answer: Answer,
}

/// Which answers the presenter has counted. Clones share the map.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acknowledgements {
    /// The poll.
    pub poll_id: PollId,
    /// Whether the poll had closed, so that an answer that is not listed has missed it.
    pub is_closed: bool,
    /// The counted version of each station's answer.
    pub versions: Arc<BTreeMap<StationId, AnswerVersion>>,
}

impl Acknowledgements {
    /// Adds the versions of `update`, which replace those of the same stations.
    pub(super) fn apply_update(&mut self, update: &Self) {
        self.is_closed = update.is_closed;
        Arc::make_mut(&mut self.versions).extend(update.versions.iter());
    }

    /// Returns the update that turns these into `newer`, if there is one.
    pub(super) fn find_update(&self, newer: &Self) -> Option<Self> {
        let versions = newer.versions.iter().map(|(&id, &version)| (id, version));
        let changes = versions.filter(|(id, version)| self.versions.get(id) != Some(version));
        let update = Self {
            versions: Arc::new(changes.collect()),
            ..*newer
        };
        let mut updated = self.clone();
        updated.apply_update(&update);
        (updated == *newer).then_some(update)
    }

    pub(super) fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64(self.poll_id.0);
        bytes.put_u8(self.is_closed.into());
        write_list(bytes, self.versions.iter(), |bytes, (&id, &version)| {
            write_station_id(bytes, id);
            write_answer_version(bytes, version);
        });
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            poll_id: PollId(reader.read_u64()?),
            is_closed: read_flag(reader)?,
            versions: Arc::new(read_list(reader, ANY_COUNT, |reader| {
                Ok((read_station_id(reader)?, read_answer_version(reader)?))
            })?),
        })
    }
}

impl Ballot {
    /// Appends the on-air form.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64(self.poll_id.0);
        write_answer(bytes, (&self.station_id, &self.answer));
    }

    /// Reads the output of [`Self::write`].
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        let poll_id = PollId(reader.read_u64()?);
        let (station_id, answer) = read_answer(reader)?;
        Ok(Self {
            poll_id,
            station_id,
            answer,
        })
    }
}

/// Appends the poll `id`.
pub fn write_poll(bytes: &mut Vec<u8>, id: PollId, poll: &PollState) {
    bytes.put_u64(id.0);
    poll.version.write(bytes);
    bytes.put_slice(&[poll.phase as u8, poll.is_removed.into()]);
    write_option(bytes, poll.content.as_deref(), |bytes, content| {
        bytes.put_u8(content.kind as u8);
        write_string(bytes, &content.question);
        write_list(bytes, &content.options, |bytes, option| {
            write_string(bytes, option)
        });
    });
    write_option(bytes, poll.result.as_ref(), |bytes, result| {
        bytes.put_u32(result.station_count);
        result.version.write(bytes);
        write_list(bytes, &result.counts, |bytes, &count| bytes.put_u32(count));
    });
    write_list(bytes, poll.answers.iter(), write_answer);
}

/// Reads the output of [`write_poll`].
pub fn read_poll(reader: &mut Reader<'_>) -> Result<(PollId, PollState), ParseError> {
    use PollPhase::{Closed, Open, Published};
    let id = PollId(reader.read_u64()?);
    let poll = PollState {
        version: Version::read(reader)?,
        phase: read_variant(reader, [Open, Closed, Published], "poll phase")?,
        is_removed: read_flag(reader)?,
        content: read_option(reader, |reader| {
            Ok(Arc::new(PollContent {
                kind: read_variant(reader, [PollKind::Poll, PollKind::RollCall], "poll kind")?,
                question: read_string(reader, MAX_POLL_QUESTION_BYTES)?,
                options: read_list(reader, MAX_POLL_OPTION_COUNT, |reader| {
                    read_string(reader, MAX_POLL_OPTION_BYTES)
                })?,
            }))
        })?,
        result: read_option(reader, |reader| {
            Ok(PollResult {
                station_count: reader.read_u32()?,
                version: Version::read(reader)?,
                counts: read_list(reader, MAX_POLL_OPTION_COUNT, |reader| reader.read_u32())?,
            })
        })?,
        answers: Arc::new(read_list(reader, ANY_COUNT, read_answer)?),
    };
    Ok((id, poll))
}

fn write_station_id(bytes: &mut Vec<u8>, id: StationId) {
    bytes.put_uint(id.0, StationId::BYTE_COUNT);
}

fn read_station_id(reader: &mut Reader<'_>) -> Result<StationId, ParseError> {
    let bytes = reader.read_bytes(StationId::BYTE_COUNT)?.iter();
    Ok(StationId(
        bytes.fold(0, |bits, &byte| bits << 8 | u64::from(byte)),
    ))
}

/// The lowest bit of the first integer says whether a replaced process follows.
fn write_answer_version(bytes: &mut Vec<u8>, version: AnswerVersion) {
    let replaced_id = version.replaced_process_id;
    write_varint(
        bytes,
        u64::from(version.revision) << 1 | u64::from(replaced_id.is_some()),
    );
    for id in [version.process_id].into_iter().chain(replaced_id) {
        bytes.put_u32(id);
    }
}

fn read_answer_version(reader: &mut Reader<'_>) -> Result<AnswerVersion, ParseError> {
    let bits = reader.read_varint()?;
    Ok(AnswerVersion {
        revision: u16::try_from(bits >> 1).map_err(|_| ParseError::Invalid("revision"))?,
        process_id: reader.read_u32()?,
        replaced_process_id: (bits & 1 != 0).then(|| reader.read_u32()).transpose()?,
    })
}

fn write_answer(bytes: &mut Vec<u8>, (&id, answer): (&StationId, &Answer)) {
    write_station_id(bytes, id);
    write_answer_version(bytes, answer.version);
    write_string(bytes, &answer.name);
    let counts = answer.counts.iter();
    bytes.put_u8(counts.rfold(0, |bits, &count| bits << 1 | u8::from(count > 0)));
    for count in answer.counts.into_iter().filter(|&count| count > 0) {
        bytes.put_u16(count);
    }
}

fn read_answer(reader: &mut Reader<'_>) -> Result<(StationId, Answer), ParseError> {
    let id = read_station_id(reader)?;
    let answer = Answer {
        version: read_answer_version(reader)?,
        name: read_string(reader, MAX_NAME_BYTES)?.into(),
        counts: read_counts(reader)?,
    };
    Ok((id, answer))
}

/// Reads a byte with one bit for each option that has votes, and then those votes.
pub fn read_counts(reader: &mut Reader<'_>) -> Result<[u16; MAX_POLL_OPTION_COUNT], ParseError> {
    let (option_bits, mut counts) = (reader.read_u8()?, [0; MAX_POLL_OPTION_COUNT]);
    for index in (0..MAX_POLL_OPTION_COUNT).filter(|index| option_bits >> index & 1 != 0) {
        counts[index] = reader.read_u16()?;
    }
    Ok(counts)
}
