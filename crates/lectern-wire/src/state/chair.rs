//! The fields of a summary with which a presenter chairs and a speaker responds.

use bytes::BufMut;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Countdown, CountdownCause, CountdownId, CountdownStatus, PollId, QuestionId, SeminarId,
    SpeakerAction,
};

use super::seminar::Version;
use crate::field::write_field;
use crate::{ParseError, Reader};

const FLAGS_FIELD: u8 = 16;
const CALL_FIELD: u8 = 17;
const ACCEPTED_CALL_FIELD: u8 = 18;
const REQUEST_FIELD: u8 = 19;
const COUNTDOWN_FIELD: u8 = 20;
const EXCLUSIVE_TITLE_FIELD: u8 = 21;
const EXCLUSIVE_POLL_FIELD: u8 = 22;
const CANDIDATE_FIELD: u8 = 23;
const RESERVED_SLOT_FLAG: u8 = 1;
const OWN_END_FLAG: u8 = 2;
const IDLE_FLAG: u8 = 4;
const FILE_ONLY_FLAG: u8 = 8;
const ROLE_RELEASED_FLAG: u8 = 16;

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

/// The presenter's decisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Directives {
    /// Whether one slot is kept free for questions.
    pub is_slot_reserved: bool,
    /// The hand or question whose station is asked to go on air.
    pub called_id: Option<QuestionId>,
    /// The version of a title that the presenter's user entered, if no other station has presented since.
    pub exclusive_title_version: Option<Version>,
    /// The same for a poll that its user opened.
    pub exclusive_poll_id: Option<PollId>,
    /// The seminar that the presenter of a draft is about to continue.
    pub candidate_id: Option<SeminarId>,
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
    /// Whether the holder presented under this grant, and its user gave up the role.
    pub is_role_released: bool,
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
    let flags = (u8::from(directives.is_slot_reserved) * RESERVED_SLOT_FLAG)
        | (u8::from(report.has_ended_seminar) * OWN_END_FLAG)
        | (u8::from(report.is_idle) * IDLE_FLAG)
        | (u8::from(report.is_file_only) * FILE_ONLY_FLAG)
        | (u8::from(report.is_role_released) * ROLE_RELEASED_FLAG);
    if flags != 0 {
        write_field(body, FLAGS_FIELD, |value| value.put_u8(flags));
    }
    for (field_type, id) in [
        (CALL_FIELD, directives.called_id.map(|id| id.0)),
        (ACCEPTED_CALL_FIELD, report.accepted_call_id.map(|id| id.0)),
        (
            EXCLUSIVE_POLL_FIELD,
            directives.exclusive_poll_id.map(|id| id.0),
        ),
        (CANDIDATE_FIELD, directives.candidate_id.map(|id| id.0)),
    ] {
        if let Some(id) = id {
            write_field(body, field_type, |value| value.put_u64(id));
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
    if let Some(version) = directives.exclusive_title_version {
        write_field(body, EXCLUSIVE_TITLE_FIELD, |value| version.write(value));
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
    field_type: u8,
    value: &mut Reader<'_>,
    directives: &mut Directives,
    report: &mut SpeakerReport,
) -> Result<(), ParseError> {
    match field_type {
        FLAGS_FIELD => {
            let flags = value.read_u8()?;
            directives.is_slot_reserved = flags & RESERVED_SLOT_FLAG != 0;
            report.has_ended_seminar = flags & OWN_END_FLAG != 0;
            report.is_idle = flags & IDLE_FLAG != 0;
            report.is_file_only = flags & FILE_ONLY_FLAG != 0;
            report.is_role_released = flags & ROLE_RELEASED_FLAG != 0;
        }
        EXCLUSIVE_TITLE_FIELD => directives.exclusive_title_version = Some(Version::read(value)?),
        EXCLUSIVE_POLL_FIELD => directives.exclusive_poll_id = Some(PollId(value.read_u64()?)),
        CANDIDATE_FIELD => directives.candidate_id = Some(SeminarId(value.read_u64()?)),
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
