//! What tells one seminar from another, and the items that return its replies and its title.

use std::sync::Arc;

use bytes::BufMut;
use lectern_types::limits::MAX_TITLE_BYTES;
use lectern_types::{QuestionId, Reply, SeminarId};
use serde::{Deserialize, Serialize};

use super::item::{MAX_REPLY_COUNT, read_replies, write_replies};
use super::list::{read_flag, read_option, read_string, write_option, write_string};
use crate::{ParseError, Reader};

const ENDED_FLAG: u8 = 1;
const TIMED_OUT_FLAG: u8 = 2;

/// The seminar to which a station's items or submissions belong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeminarTag {
    /// The seminar.
    pub id: SeminarId,
    /// An earlier ID of the same seminar, which was still running when `id` appeared.
    pub continued_id: Option<SeminarId>,
}

impl SeminarTag {
    /// Appends the on-air form.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        write_seminar_id(bytes, self.id);
        write_option(bytes, self.continued_id, write_seminar_id);
    }

    /// Reads the output of [`Self::write`].
    pub fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            id: read_seminar_id(reader)?,
            continued_id: read_option(reader, read_seminar_id)?,
        })
    }
}

/// The position of a presenter's seminar among all seminars.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeminarLineage {
    /// It rises with each presenter and with each seminar.
    pub rank: u32,
    /// The previous seminar, unless only the 15 minutes without a presenter ended it.
    pub predecessor: Option<Predecessor>,
}

/// A seminar that the first presenter of the next one took for ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// The seminar.
    pub id: SeminarId,
    /// Its last rank that this presenter heard.
    pub rank: u32,
    /// Whether a user ended it, as opposed to the timer that follows a release.
    pub is_ended: bool,
    /// Whether its last presenter left over 15 minutes before the next, so that `rank` orders no other seminar.
    pub is_timed_out: bool,
}

/// Replies that the presenter lacks, and replies of an ended seminar that it lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplyChanges {
    /// Consecutive replies, oldest first.
    pub replies: Arc<[Reply]>,
    /// The question of the reply that follows them, or `None` if they are the newest.
    pub next_id: Option<QuestionId>,
    /// The questions whose replies a user removed by ending their seminar.
    pub removed_ids: Vec<QuestionId>,
}

/// A title that is newer than the presenter's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TitleOffer {
    /// The title.
    pub title: Arc<str>,
    /// [`Self::compute_checksum`] of the title that the sender heard the presenter announce.
    pub replaced_checksum: u32,
    /// The rank of `title`.
    pub rank: u32,
    /// Whether the sender has seen the presenter's title replaced.
    pub has_seen_replacement: bool,
}

/// The position of the presenter's title among all titles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TitleOrder {
    /// Of two titles, the one with the higher rank was entered later.
    pub rank: u32,
    /// [`Self::compute_checksum_bits`] of the title, which may arrive before or after the summary.
    pub checksum_bits: u16,
    /// Whether a release cleared the title with `rank`. Any other empty title was deleted by a user.
    pub is_cleared: bool,
}

impl TitleOrder {
    /// Returns the low half of the CRC-32 of `title`.
    pub fn compute_checksum_bits(title: &str) -> u16 {
        TitleOffer::compute_checksum(title) as u16
    }
}

impl TitleOffer {
    /// Returns the CRC-32 of `title`.
    pub fn compute_checksum(title: &str) -> u32 {
        crc32fast::hash(title.as_bytes())
    }
}

/// Four zero bytes precede the ID, because older state files have IDs of four bytes.
pub(super) fn write_seminar_id(bytes: &mut Vec<u8>, id: SeminarId) {
    bytes.put_u32(0);
    bytes.put_u64(id.0);
}

pub(super) fn read_seminar_id(reader: &mut Reader<'_>) -> Result<SeminarId, ParseError> {
    match reader.read_u32()? {
        0 => reader.read_u64().map(SeminarId),
        short_id => Ok(SeminarId(short_id.into())),
    }
}

pub(super) fn write_lineage(bytes: &mut Vec<u8>, lineage: SeminarLineage) {
    bytes.put_u32(lineage.rank);
    write_option(bytes, lineage.predecessor, write_predecessor);
}

pub(super) fn read_lineage(reader: &mut Reader<'_>) -> Result<SeminarLineage, ParseError> {
    Ok(SeminarLineage {
        rank: reader.read_u32()?,
        predecessor: read_option(reader, read_predecessor)?,
    })
}

pub(super) fn write_predecessor(bytes: &mut Vec<u8>, predecessor: Predecessor) {
    write_seminar_id(bytes, predecessor.id);
    bytes.put_u32(predecessor.rank);
    bytes.put_u8(
        (u8::from(predecessor.is_ended) * ENDED_FLAG)
            | (u8::from(predecessor.is_timed_out) * TIMED_OUT_FLAG),
    );
}

pub(super) fn read_predecessor(reader: &mut Reader<'_>) -> Result<Predecessor, ParseError> {
    let (id, rank, flags) = (
        read_seminar_id(reader)?,
        reader.read_u32()?,
        reader.read_u8()?,
    );
    Ok(Predecessor {
        id,
        rank,
        is_ended: flags & ENDED_FLAG != 0,
        is_timed_out: flags & TIMED_OUT_FLAG != 0,
    })
}

/// The IDs have no count, so that the largest reply fits the body of a short grant.
pub(super) fn write_reply_changes(bytes: &mut Vec<u8>, changes: &ReplyChanges) {
    write_replies(bytes, &changes.replies);
    write_option(bytes, changes.next_id, |bytes, id| bytes.put_u64(id.0));
    for id in &changes.removed_ids {
        bytes.put_u64(id.0);
    }
}

pub(super) fn read_reply_changes(reader: &mut Reader<'_>) -> Result<ReplyChanges, ParseError> {
    let mut changes = ReplyChanges {
        replies: read_replies(reader)?,
        next_id: read_option(reader, |reader| reader.read_u64().map(QuestionId))?,
        removed_ids: Vec::new(),
    };
    while !reader.is_empty() && changes.removed_ids.len() < MAX_REPLY_COUNT {
        changes.removed_ids.push(QuestionId(reader.read_u64()?));
    }
    Ok(changes)
}

pub(super) fn write_title_offer(bytes: &mut Vec<u8>, offer: &TitleOffer) {
    write_string(bytes, &offer.title);
    bytes.put_u32(offer.replaced_checksum);
    bytes.put_u32(offer.rank);
    bytes.put_u8(offer.has_seen_replacement.into());
}

pub(super) fn read_title_offer(reader: &mut Reader<'_>) -> Result<TitleOffer, ParseError> {
    Ok(TitleOffer {
        title: read_string(reader, MAX_TITLE_BYTES)?.into(),
        replaced_checksum: reader.read_u32()?,
        rank: reader.read_u32()?,
        has_seen_replacement: read_flag(reader)?,
    })
}
