//! Converts the state files of the releases that used on-air format 2.
//!
//! Their entries have no versions, so each gets its index. Their lists and strings have lengths of two bytes.

use std::sync::Arc;
use std::time::Duration;

use lectern_types::limits::{
    MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_NAME_BYTES, MAX_POLL_OPTION_BYTES,
    MAX_POLL_OPTION_COUNT, MAX_POLL_QUESTION_BYTES, MAX_QUESTION_BYTES, MAX_REPLY_BYTES,
    MAX_TITLE_BYTES,
};
use lectern_types::{
    PollId, PollKind, PollPhase, Question, QuestionId, Rectangle, Reply, SceneId, SeminarId,
};
use lectern_wire::state::encoding::{
    read_counts, read_flag, read_option, read_point, read_variant,
};
use lectern_wire::state::{
    Answer, AnswerVersion, Ballot, Item, ItemKind, MAX_REMOVAL_COUNT, PollContent, PollResult,
    PollState, QueueEntry, Register, SeminarPoint, Version,
};
use lectern_wire::{ParseError, Reader};

use super::{FileTimes, StoredRole, StoredState};
use crate::own_answers::derive_station_id;
use crate::own_questions::AskedQuestion;
use crate::seminar::entries::{
    build_end_part, build_poll_part, build_questions_part, build_replies_part, build_title_part,
};
use crate::seminar::{PRESENTER_TIMEOUT, Seminar};
use crate::storage::REFRESH_INTERVAL;

/// The version of the title, the current poll and the end. It exceeds the index of any entry.
const LAST_VERSION: Version = Version(1 << 16);
/// Release 0.4.0 stored no ID, so the last two seminars of its files get these at every station.
const UNNAMED_IDS: [SeminarId; 2] = [SeminarId(1 << 32), SeminarId(2 << 32)];
const ANY_COUNT: usize = usize::MAX;
const SENDING_STATUS: u8 = 0;
const DISMISSED_STATUS: u8 = 2;

type Result<T> = std::result::Result<T, ParseError>;

struct OldPoll {
    id: PollId,
    state: PollState,
    has_record: bool,
    ballot: Option<Ballot>,
}

/// The entries of the running seminar, or of the one that a timer had hidden.
#[derive(Default)]
struct OldEntries {
    id: Option<SeminarId>,
    questions: Vec<Question>,
    replies: Vec<Reply>,
    title: String,
    poll_id: Option<PollId>,
    is_slot_reserved: bool,
}

impl OldEntries {
    fn is_empty(&self) -> bool {
        (self.id, self.poll_id) == (None, None)
            && self.questions.is_empty()
            && self.replies.is_empty()
            && self.title.is_empty()
    }
}

#[derive(Default)]
struct OldFile {
    running: OldEntries,
    hidden: OldEntries,
    announced_removed_ids: Vec<QuestionId>,
    removed_ids: Vec<QuestionId>,
    own_questions: Vec<(Question, u8)>,
    hidden_own_ids: Vec<QuestionId>,
    withdrawn_ids: Vec<QuestionId>,
    /// `None` in a file of release 0.4.0, where every unsent question waits.
    waiting_ids: Option<Vec<QuestionId>>,
    polls: Vec<OldPoll>,
    items: Vec<Item>,
    is_ended: bool,
    /// The time without a presenter, and the time without a speaker after a user's release.
    vacancy: Option<(Duration, Option<Duration>)>,
    presenter_nonce: Option<u64>,
}

pub(super) fn migrate_file(content: &[u8], times: FileTimes) -> Result<StoredState> {
    let file = read_file(content)?;
    let id = file.running.id.unwrap_or(UNNAMED_IDS[0]);
    let hidden_id = (file.hidden.id).unwrap_or(UNNAMED_IDS[usize::from(!file.running.is_empty())]);
    let presenter_time = (file.vacancy).map_or(times.write_time + REFRESH_INTERVAL, |vacancy| {
        times.write_time - vacancy.0
    });
    let idle_duration = file.vacancy.and_then(|vacancy| vacancy.1);

    let mut running = build_seminar(&file, &file.running, id, times);
    running.activity.presenter_time = presenter_time;
    running.activity.speaker_time =
        idle_duration.map_or(presenter_time, |age| times.write_time - age);
    running.activity.is_role_released = idle_duration.is_some();
    running.removed_ids = file.announced_removed_ids.clone().into();
    if file.is_ended {
        running.merge_part(times.clock_time, &build_end_part(LAST_VERSION));
    }
    let mut hidden = build_seminar(&file, &file.hidden, hidden_id, times);
    let hidden_time = presenter_time.min(times.write_time) - PRESENTER_TIMEOUT;
    (hidden.activity.presenter_time, hidden.activity.speaker_time) = (hidden_time, hidden_time);
    // Of two copies of one seminar, the later one's activity counts.
    let seminars = [(running, &file.running), (hidden, &file.hidden)].into_iter();
    let seminars = seminars.filter(|(_, entries)| !entries.is_empty());

    // A question that was closed without a removal is from an earlier seminar.
    let own_questions = file.own_questions.iter().filter(|(question, status)| {
        let lists = [&file.hidden_own_ids, &file.removed_ids, &file.withdrawn_ids];
        *status != DISMISSED_STATUS || lists.iter().any(|ids| ids.contains(&question.id))
    });
    let own_questions = own_questions.map(|(question, status)| {
        let is_hidden = file.hidden_own_ids.contains(&question.id);
        let is_withdrawn = file.withdrawn_ids.contains(&question.id);
        let waiting_ids = file.waiting_ids.as_ref();
        let is_waiting =
            *status == SENDING_STATUS && waiting_ids.is_none_or(|ids| ids.contains(&question.id));
        AskedQuestion {
            question: question.clone().into(),
            point: (!is_waiting).then_some(SeminarPoint {
                id: if is_hidden { hidden_id } else { id },
                version: Version::default(),
            }),
            is_waiting,
            presenter: None,
            is_withdrawn,
        }
    });
    let is_shown =
        |poll: &&OldPoll| [file.running.poll_id, file.hidden.poll_id].contains(&Some(poll.id));
    let records = file.polls.iter().filter(|poll| poll.has_record);
    Ok(StoredState {
        seminars: seminars.map(|(seminar, _)| seminar).collect(),
        own_questions: own_questions.collect(),
        ballots: Vec::from_iter(
            (file.polls.iter().filter(is_shown)).filter_map(|poll| poll.ballot.clone()),
        ),
        poll_records: records.map(|poll| (poll.id, poll.state.clone())).collect(),
        is_title_pending: file.presenter_nonce.is_none(),
        role: file.presenter_nonce.map(|nonce| StoredRole {
            nonce,
            ended_id: file.is_ended.then_some(id),
            interruption_time: Some(presenter_time),
        }),
        items: file.items.clone(),
        ..Default::default()
    })
}

fn build_seminar(file: &OldFile, entries: &OldEntries, id: SeminarId, times: FileTimes) -> Seminar {
    let questions = (1..).zip(&entries.questions).map(|(index, question)| {
        QueueEntry::Open(build_register(Version(index), question.clone().into()))
    });
    let replies = (1..).zip(&entries.replies);
    let replies =
        replies.map(|(index, reply)| build_register(Version(index), reply.clone().into()));
    let title = Some(&*entries.title).filter(|title| !title.is_empty());
    let poll = (file.polls.iter()).find(|poll| Some(poll.id) == entries.poll_id);
    let mut seminar = Seminar::new(id, times.clock_time);
    for part in [
        build_questions_part(questions),
        build_questions_part(file.removed_ids.iter().copied().map(QueueEntry::Removed)),
        build_replies_part(replies),
        build_title_part(title.map(|title| build_register(LAST_VERSION, title.into()))),
        poll.map_or_else(Default::default, |poll| {
            build_poll_part(poll.id, poll.state.clone())
        }),
    ] {
        seminar.merge_part(times.clock_time, &part);
    }
    seminar
        .clock
        .observe_version(times.clock_time, LAST_VERSION);
    (
        seminar.state.lifecycle.is_confirmed,
        seminar.activity.is_heard,
    ) = (true, false);
    seminar.slot_reservation.value = entries.is_slot_reserved;
    seminar
}

fn build_register<T>(version: Version, value: T) -> Register<T> {
    Register { version, value }
}

fn read_file(content: &[u8]) -> Result<OldFile> {
    let (mut reader, mut file) = (Reader::new(content), OldFile::default());
    while let Some((field_type, mut value)) = reader.read_field()? {
        let value = &mut value;
        match field_type {
            0 => read_questions(value, &mut file)?,
            1 => {
                let current_poll = read_option(value, read_poll)?;
                file.running.poll_id = current_poll.as_ref().map(|poll| poll.id);
                file.polls = read_list(value, ANY_COUNT, read_poll)?;
                file.polls.extend(current_poll);
                file.hidden.poll_id = read_option(value, |value| value.read_u64().map(PollId))?;
            }
            2 => {
                let flags = value.read_u8()?;
                (file.running.is_slot_reserved, file.is_ended) = (flags & 1 != 0, flags & 2 != 0);
            }
            3 => file.vacancy = Some((read_duration(value)?, read_option(value, read_duration)?)),
            4 => file.presenter_nonce = Some(value.read_u64()?),
            5 => read_identity(value, &mut file)?,
            128 => file.items.push(Item::Rectangles(
                SceneId(value.read_u16()?),
                read_list(value, MAX_FOCUS_AREA_COUNT, read_rectangle)?.into(),
            )),
            129 => {
                let read_label = |value: &mut Reader<'_>| read_string(value, MAX_LABEL_BYTES);
                let labels = read_list(value, MAX_FOCUS_AREA_COUNT, read_label)?;
                file.items.push(Item::Labels(labels.into()));
            }
            130 => (file.items).push(Item::parse(ItemKind::Description, value.read_remaining())?),
            133 => {
                let bytes = value.read_remaining();
                let title = Reader::new(bytes).read_text(bytes.len().min(MAX_TITLE_BYTES))?;
                file.running.title = title.into();
            }
            137 => file.running.replies = read_list(value, ANY_COUNT, read_reply)?,
            _ => {}
        }
    }
    Ok(file)
}

fn read_questions(reader: &mut Reader<'_>, file: &mut OldFile) -> Result<()> {
    let queued_questions = read_list(reader, ANY_COUNT, read_question)?;
    file.announced_removed_ids = read_list(reader, MAX_REMOVAL_COUNT, read_question_id)?;
    // Those that a presenter lacked are older than the queued ones.
    file.running.questions = read_list(reader, ANY_COUNT, read_question)?;
    file.running.questions.extend(queued_questions);
    file.hidden.questions = read_list(reader, ANY_COUNT, read_question)?;
    file.hidden_own_ids = read_list(reader, ANY_COUNT, read_question_id)?;
    read_flag(reader)?;
    file.own_questions = read_list(reader, ANY_COUNT, |reader| {
        Ok((read_question(reader)?, reader.read_u8()?))
    })?;
    file.withdrawn_ids = read_list(reader, ANY_COUNT, read_question_id)?;
    file.removed_ids = read_list(reader, ANY_COUNT, read_question_id)?;
    Ok(())
}

fn read_identity(reader: &mut Reader<'_>, file: &mut OldFile) -> Result<()> {
    let read_id = |reader: &mut Reader<'_>| Ok(SeminarId(reader.read_u32()?.max(1).into()));
    file.running.id = read_option(reader, |reader| {
        let id = read_id(reader)?;
        // An earlier ID, the rank and the predecessor follow.
        read_option(reader, read_id)?;
        reader.read_u32()?;
        read_option(reader, |reader| reader.read_array::<9>())?;
        Ok(id)
    })?;
    read_list(reader, ANY_COUNT, read_id)?;
    file.hidden.id = read_list(reader, ANY_COUNT, read_id)?.pop();
    file.hidden.replies = read_list(reader, ANY_COUNT, read_reply)?;
    file.hidden.title = read_string(reader, MAX_TITLE_BYTES)?;
    file.hidden.is_slot_reserved = read_flag(reader)?;
    // The last ended seminar and two flags about speakers follow.
    read_option(reader, read_id)?;
    reader.read_u16()?;
    file.waiting_ids = Some(read_list(reader, ANY_COUNT, read_question_id)?);
    Ok(())
}

fn read_poll(reader: &mut Reader<'_>) -> Result<OldPoll> {
    use PollPhase::{Closed, Open, Published, Removed};
    let id = PollId(reader.read_u64()?);
    read_option(reader, |reader| reader.read_u64())?;
    let kind = read_variant(reader, [PollKind::Poll, PollKind::RollCall], "poll kind")?;
    let phase = read_variant(reader, [Open, Closed, Published, Removed], "poll phase")?;
    let question = read_string(reader, MAX_POLL_QUESTION_BYTES)?;
    let options = read_list(reader, MAX_POLL_OPTION_COUNT, |reader| {
        read_string(reader, MAX_POLL_OPTION_BYTES)
    })?;
    let result = read_option(reader, |reader| {
        Ok(PollResult {
            station_count: reader.read_u32()?,
            version: LAST_VERSION,
            counts: (options.iter().map(|_| reader.read_u32())).collect::<Result<_>>()?,
        })
    })?;
    // The rank precedes the two flags, and the poll's ID the answers.
    reader.read_u32()?;
    let (is_removed, has_record) = (read_flag(reader)?, read_flag(reader)?);
    reader.read_u64()?;
    let answers = read_list(reader, ANY_COUNT, |reader| read_ballot(reader, id))?.into_iter();
    let content = PollContent {
        kind,
        question,
        options,
    };
    Ok(OldPoll {
        id,
        state: PollState {
            version: LAST_VERSION,
            content: (phase != Removed).then(|| content.into()),
            phase: if phase == Removed { Open } else { phase },
            is_removed,
            result,
            answers: Arc::new(
                answers
                    .map(|ballot| (ballot.station_id, ballot.answer))
                    .collect(),
            ),
        },
        has_record,
        ballot: read_option(reader, |reader| read_ballot(reader, id))?,
    })
}

fn read_ballot(reader: &mut Reader<'_>, poll_id: PollId) -> Result<Ballot> {
    let (name, is_name_shared) = (read_string(reader, MAX_NAME_BYTES)?, read_flag(reader)?);
    let version = AnswerVersion {
        process_id: reader.read_u32()?,
        revision: reader.read_u16()?,
        replaced_process_id: read_option(reader, |reader| reader.read_u32())?,
    };
    Ok(Ballot {
        poll_id,
        station_id: derive_station_id(&name, is_name_shared.then_some(version.process_id)),
        answer: Answer {
            version,
            name: name.into(),
            counts: read_counts(reader)?,
        },
    })
}

fn read_question_id(reader: &mut Reader<'_>) -> Result<QuestionId> {
    reader.read_u64().map(QuestionId)
}

fn read_question(reader: &mut Reader<'_>) -> Result<Question> {
    Ok(Question {
        id: read_question_id(reader)?,
        asker: read_string(reader, MAX_NAME_BYTES)?,
        text: read_string(reader, MAX_QUESTION_BYTES)?,
    })
}

fn read_reply(reader: &mut Reader<'_>) -> Result<Reply> {
    Ok(Reply {
        question: read_question(reader)?,
        text: read_string(reader, MAX_REPLY_BYTES)?,
    })
}

fn read_rectangle(reader: &mut Reader<'_>) -> Result<Rectangle> {
    Ok(Rectangle {
        top_left: read_point(reader)?,
        bottom_right: read_point(reader)?,
    })
}

fn read_duration(reader: &mut Reader<'_>) -> Result<Duration> {
    Ok(Duration::from_millis(reader.read_u32()?.into()))
}

fn read_length(reader: &mut Reader<'_>, limit: usize) -> Result<usize> {
    let length = Some(usize::from(reader.read_u16()?));
    (length.filter(|&length| length <= limit)).ok_or(ParseError::Invalid("list or text length"))
}

fn read_list<T>(
    reader: &mut Reader<'_>,
    max_count: usize,
    read_element: impl Fn(&mut Reader<'_>) -> Result<T>,
) -> Result<Vec<T>> {
    let indices = 0..read_length(reader, max_count)?;
    indices.map(|_| read_element(reader)).collect()
}

fn read_string(reader: &mut Reader<'_>, max_bytes: usize) -> Result<String> {
    let length = read_length(reader, max_bytes)?;
    reader.read_text(length).map(String::from)
}
