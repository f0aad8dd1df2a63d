//! The fields of a summary with which a presenter chairs and a speaker responds.

use bytes::BufMut;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Countdown, CountdownCause, CountdownId, CountdownStatus, PollId, QuestionId, SeminarId,
    SpeakerAction,
};

use super::list::{read_option, write_option};
use super::seminar::{
    SeminarLineage, SeminarTag, TitleOrder, read_lineage, read_seminar_id, write_lineage,
    write_seminar_id,
};
use crate::field::write_field;
use crate::{ParseError, Reader, WireTime};

const FLAGS_FIELD: u8 = 16;
const CALL_FIELD: u8 = 17;
const ACCEPTED_CALL_FIELD: u8 = 18;
const REQUEST_FIELD: u8 = 19;
const COUNTDOWN_FIELD: u8 = 20;
const ORDER_FIELD: u8 = 21;
const SEMINAR_FIELD: u8 = 22;
const TITLE_ORDER_FIELD: u8 = 23;
const POLL_OPENING_FIELD: u8 = 24;
const CONTINUED_RANK_FIELD: u8 = 25;
const RESERVED_SLOT_FLAG: u8 = 1;
const ENDED_FLAG: u8 = 2;
const IDLE_FLAG: u8 = 4;
const FILE_ONLY_FLAG: u8 = 8;
const ROLE_RELEASED_FLAG: u8 = 16;
const NEW_TITLE_FLAG: u8 = 32;
const REPEATED_END_FLAG: u8 = 64;
const OWN_END_FLAG: u8 = 128;
const HAS_POLL_FLAG: u8 = 0x80;
const OPENED_BY_PRESENTER_FLAG: u8 = 0x40;

/// The presenter's request to the holder of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpeakerRequest {
    /// The nonce of the holder's grant.
    pub nonce: u64,
    /// The identifier under which the holder reports its countdown.
    pub id: CountdownId,
    /// What the holder is asked to do.
    pub action: SpeakerAction,
}

/// What tells the presenter's seminar and poll from earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeminarOrder {
    /// `None` if the presenter announces no poll.
    pub poll: Option<PollOrder>,
}

/// The position of the presenter's poll among all polls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PollOrder {
    /// [`Self::get_id_bits`] of the poll.
    pub id_bits: u32,
    /// Of two polls, the one with the higher rank was opened later.
    pub rank: u32,
    /// Whether the presenter opened it and has presented ever since, so that it is new at any rank.
    pub is_opened_by_presenter: bool,
    /// [`AnswerList::compute_checksum`](super::AnswerList::compute_checksum) of the answers, once the poll is closed.
    pub answer_checksum: Option<u32>,
}

impl PollOrder {
    /// Returns the part of `id` that a summary carries.
    pub fn get_id_bits(id: PollId) -> u32 {
        id.0 as u32
    }
}

/// The presenter's decisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Directives {
    /// Whether one slot is kept free for questions.
    pub is_slot_reserved: bool,
    /// Whether the seminar has ended.
    pub is_ended: bool,
    /// Whether that end is from an earlier grant.
    pub is_end_repeated: bool,
    /// The hand or question whose station is asked to go on air.
    pub called_id: Option<QuestionId>,
    /// `None` unless the holder presents.
    pub order: Option<SeminarOrder>,
    /// The seminar of the holder's items. A holder that does not present sends it too.
    pub seminar: Option<SeminarTag>,
    /// The position of that seminar. Only a presenter sends it.
    pub lineage: Option<SeminarLineage>,
    /// The rank that the seminar had under an earlier presenter, from a holder whose presenter's is lower.
    pub continued_rank: Option<u32>,
    /// When a user ended this seminar if `is_ended`, or else the predecessor in `lineage`, on the clock
    /// of the presenter's send times.
    pub end_time: Option<WireTime>,
    /// A time before the opening of the poll in `order`, on the same clock.
    pub poll_opening_time: Option<WireTime>,
    /// Whether the presenter changed the title and has presented ever since, so that it replaces any other.
    pub is_title_new: bool,
    /// `None` if the presenter knows of no title.
    pub title_order: Option<TitleOrder>,
    /// The open requests, by slot index.
    pub requests: [Option<SpeakerRequest>; SLOT_COUNT],
}

/// What any holder reports to the presenter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpeakerReport {
    /// Whether the holder has had no live source for a minute.
    pub is_idle: bool,
    /// Whether the holder has its slot only to send files.
    pub is_file_only: bool,
    /// Whether the holder knows that the last presenter's user gave up the role.
    pub is_role_released: bool,
    /// The low half of that presenter's grant nonce.
    pub released_nonce_bits: Option<u32>,
    /// Whether the holder ended the seminar under this grant, and no longer presents.
    pub has_ended_seminar: bool,
    /// The call for which the holder is on air.
    pub accepted_call_id: Option<QuestionId>,
    /// The holder's countdown.
    pub countdown: Option<Countdown>,
}

pub(super) fn write_chair_fields(
    body: &mut Vec<u8>,
    directives: &Directives,
    report: &SpeakerReport,
) {
    let end_flag = match directives.is_end_repeated {
        true => REPEATED_END_FLAG,
        false => ENDED_FLAG,
    };
    let flags = (u8::from(directives.is_slot_reserved) * RESERVED_SLOT_FLAG)
        | (u8::from(directives.is_ended) * end_flag)
        | (u8::from(report.has_ended_seminar) * OWN_END_FLAG)
        | (u8::from(directives.is_title_new) * NEW_TITLE_FLAG)
        | (u8::from(report.is_idle) * IDLE_FLAG)
        | (u8::from(report.is_file_only) * FILE_ONLY_FLAG)
        | (u8::from(report.is_role_released) * ROLE_RELEASED_FLAG);
    if flags != 0 {
        write_field(body, FLAGS_FIELD, |value| {
            value.put_u8(flags);
            if let Some(bits) = report.released_nonce_bits {
                value.put_u32(bits);
            }
        });
    }
    for (field_type, id) in [
        (CALL_FIELD, directives.called_id),
        (ACCEPTED_CALL_FIELD, report.accepted_call_id),
    ] {
        if let Some(id) = id {
            write_field(body, field_type, |value| value.put_u64(id.0));
        }
    }
    for (slot_index, request) in directives.requests.iter().enumerate() {
        if let Some(request) = request {
            write_field(body, REQUEST_FIELD, |value| {
                value.put_u8(slot_index as u8);
                value.put_u64(request.nonce);
                value.put_u32(request.id.0);
                value.put_u8(request.action as u8);
            });
        }
    }
    if let Some(order) = directives.order {
        write_field(body, ORDER_FIELD, |value| write_order(value, order));
    }
    if let Some(tag) = directives.seminar {
        write_field(body, SEMINAR_FIELD, |value| {
            write_option(value, tag.continued_id, write_seminar_id);
            if let Some(lineage) = directives.lineage {
                write_lineage(value, lineage);
                if let Some(time) = directives.end_time {
                    value.put_u32(time.0);
                }
            }
        });
    }
    if let Some(order) = directives.title_order {
        write_field(body, TITLE_ORDER_FIELD, |value| {
            value.put_u32(order.rank);
            value.put_u16(order.checksum_bits);
            value.extend(order.is_cleared.then_some(1));
        });
    }
    if let Some(time) = directives.poll_opening_time {
        write_field(body, POLL_OPENING_FIELD, |value| value.put_u32(time.0));
    }
    if let Some(rank) = directives.continued_rank {
        write_field(body, CONTINUED_RANK_FIELD, |value| value.put_u32(rank));
    }
    if let Some(countdown) = report.countdown {
        write_field(body, COUNTDOWN_FIELD, |value| {
            value.put_u32(countdown.id.0);
            value.put_slice(&[
                countdown.action as u8,
                countdown.cause as u8,
                countdown.status as u8,
            ]);
        });
    }
}

/// Applies one field of a summary. A field with an unknown type, slot or enumerated value is skipped.
pub(super) fn read_chair_field(
    seminar_id: Option<SeminarId>,
    field_type: u8,
    value: &mut Reader<'_>,
    directives: &mut Directives,
    report: &mut SpeakerReport,
) -> Result<(), ParseError> {
    match field_type {
        FLAGS_FIELD => {
            let flags = value.read_u8()?;
            directives.is_slot_reserved = flags & RESERVED_SLOT_FLAG != 0;
            directives.is_ended = flags & (ENDED_FLAG | REPEATED_END_FLAG) != 0;
            directives.is_end_repeated = flags & REPEATED_END_FLAG != 0;
            report.has_ended_seminar = flags & OWN_END_FLAG != 0;
            directives.is_title_new = flags & NEW_TITLE_FLAG != 0;
            report.is_idle = flags & IDLE_FLAG != 0;
            report.is_file_only = flags & FILE_ONLY_FLAG != 0;
            report.is_role_released = flags & ROLE_RELEASED_FLAG != 0;
            report.released_nonce_bits = value.read_u32().ok().filter(|_| report.is_role_released);
        }
        ORDER_FIELD => directives.order = Some(read_order(value)?),
        SEMINAR_FIELD if seminar_id.is_some() => {
            let continued_id = read_option(value, read_seminar_id)?;
            directives.seminar = seminar_id.map(|id| SeminarTag { id, continued_id });
            directives.lineage = (!value.is_empty())
                .then(|| read_lineage(value))
                .transpose()?;
            directives.end_time = value.read_u32().ok().map(WireTime);
        }
        TITLE_ORDER_FIELD => {
            directives.title_order = Some(TitleOrder {
                rank: value.read_u32()?,
                checksum_bits: value.read_u16()?,
                is_cleared: value.read_u8().is_ok_and(|flag| flag == 1),
            })
        }
        POLL_OPENING_FIELD => directives.poll_opening_time = Some(WireTime(value.read_u32()?)),
        CONTINUED_RANK_FIELD => directives.continued_rank = Some(value.read_u32()?),
        CALL_FIELD => directives.called_id = Some(QuestionId(value.read_u64()?)),
        ACCEPTED_CALL_FIELD => report.accepted_call_id = Some(QuestionId(value.read_u64()?)),
        REQUEST_FIELD => {
            let (slot_index, nonce) = (value.read_u8()?, value.read_u64()?);
            let id = CountdownId(value.read_u32()?);
            let action = find_action(value.read_u8()?);
            if let Some(request) = directives.requests.get_mut(usize::from(slot_index)) {
                *request = action.map(|action| SpeakerRequest { nonce, id, action });
            }
        }
        COUNTDOWN_FIELD => {
            let id = CountdownId(value.read_u32()?);
            report.countdown = build_countdown(id, value.read_array()?);
        }
        _ => {}
    }
    Ok(())
}

fn write_order(value: &mut Vec<u8>, order: SeminarOrder) {
    let flags = order.poll.map_or(0, |poll| {
        HAS_POLL_FLAG | (u8::from(poll.is_opened_by_presenter) * OPENED_BY_PRESENTER_FLAG)
    });
    value.put_u8(flags);
    if let Some(poll) = order.poll {
        value.put_u32(poll.id_bits);
        value.put_u32(poll.rank);
        if let Some(checksum) = poll.answer_checksum {
            value.put_u32(checksum);
        }
    }
}

fn read_order(value: &mut Reader<'_>) -> Result<SeminarOrder, ParseError> {
    let flags = value.read_u8()?;
    let poll = (flags & HAS_POLL_FLAG != 0).then(|| {
        Ok(PollOrder {
            id_bits: value.read_u32()?,
            rank: value.read_u32()?,
            is_opened_by_presenter: flags & OPENED_BY_PRESENTER_FLAG != 0,
            answer_checksum: value.read_u32().ok(),
        })
    });
    Ok(SeminarOrder {
        poll: poll.transpose()?,
    })
}

fn find_action(index: u8) -> Option<SpeakerAction> {
    let actions = [SpeakerAction::Mute, SpeakerAction::Release];
    actions.get(usize::from(index)).copied()
}

fn build_countdown(id: CountdownId, [action, cause, status]: [u8; 3]) -> Option<Countdown> {
    use CountdownStatus::{Complied, Declined, NoConsole, Pending, Running};
    Some(Countdown {
        id,
        action: find_action(action)?,
        cause: *[CountdownCause::Presenter, CountdownCause::Idle].get(usize::from(cause))?,
        status: *[Pending, Running, NoConsole, Declined, Complied].get(usize::from(status))?,
    })
}
