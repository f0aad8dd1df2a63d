//! The questions that this station's user and its students have asked, each of which belongs to one seminar.

use std::sync::Arc;

use lectern_types::limits::MAX_QUESTION_BYTES;
use lectern_types::{
    CommandError, GrantId, LocalTime, Question, QuestionId, SeminarId, check_text_length,
};
use lectern_wire::state::{QueueEntry, SeminarPoint};

use crate::seminar::{KnownSeminars, Seminar};
use crate::validation::check_limit;

/// Maximum number of one station's open questions.
const MAX_OPEN_COUNT: usize = 10;
/// The questions that are kept, with closed ones. An undo may restore those, or a withdrawal be pending.
const MAX_KEPT_COUNT: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct AskedQuestion {
    pub question: Arc<Question>,
    /// The seminar that the station showed when it was asked, and the reading of that one's clock.
    pub point: Option<SeminarPoint>,
    /// Whether no presenter has been heard since it was asked, so that it belongs to no seminar yet.
    pub is_waiting: bool,
    pub is_withdrawn: bool,
    /// The presenter of whom this process asked it. That shows it to be newer than any earlier end.
    pub presenter: Option<GrantId>,
}

impl AskedQuestion {
    pub(crate) fn belongs_to(&self, id: SeminarId) -> bool {
        !self.is_waiting && self.point.is_some_and(|point| point.id == id)
    }

    /// Returns whether it is shown while the station shows `seminar`.
    pub(crate) fn is_shown_in(&self, seminar: Option<&Seminar>) -> bool {
        self.is_waiting || seminar.is_some_and(|seminar| self.belongs_to(seminar.id))
    }

    /// Returns what `seminar` records of it.
    pub(crate) fn find_entry<'a>(&self, seminar: Option<&'a Seminar>) -> Option<&'a QueueEntry> {
        seminar?.state.questions.get(&self.question.id.get_key())
    }

    /// Returns whether it is shown in `seminar`, and neither a user nor the end has closed it.
    pub(crate) fn is_open_in(&self, seminar: Option<&Seminar>) -> bool {
        self.is_shown_in(seminar)
            && !self.is_withdrawn
            && (self.is_waiting || seminar.is_some_and(|seminar| !seminar.is_ended()))
            && !matches!(self.find_entry(seminar), Some(QueueEntry::Removed(_)))
    }
}

#[derive(Debug)]
pub(crate) struct OwnQuestions {
    station_name: Arc<str>,
    next_id_bits: u64,
    /// Oldest first.
    pub questions: Vec<AskedQuestion>,
}

impl OwnQuestions {
    pub(crate) fn new(station_name: Arc<str>, seed: u64) -> Self {
        Self {
            station_name,
            next_id_bits: seed ^ seed >> 48,
            questions: Vec::new(),
        }
    }

    /// Adds a question at `point` of the shown `seminar`. Without a `presenter` that is heard, it waits.
    pub(crate) fn ask_question(
        &mut self,
        text: String,
        seminar: Option<&Seminar>,
        point: Option<SeminarPoint>,
        presenter: Option<GrantId>,
    ) -> Result<QuestionId, CommandError> {
        check_text_length("the question", &text, MAX_QUESTION_BYTES)?;
        let open_questions = self.questions.iter().filter(|own| own.is_open_in(seminar));
        let open_count = open_questions.count() + 1;
        check_limit("open questions from one campus", open_count, MAX_OPEN_COUNT)?;
        if self.questions.len() >= MAX_KEPT_COUNT {
            let is_closed = |own: &mut AskedQuestion| !own.is_open_in(seminar);
            self.questions.extract_if(.., is_closed).next();
        }
        let id = QuestionId::from_random_bits(self.next_id_bits);
        self.next_id_bits = self.next_id_bits.wrapping_add(1);
        let asker = self.station_name.to_string();
        self.questions.push(AskedQuestion {
            question: Arc::new(Question { id, asker, text }),
            point,
            is_waiting: presenter.is_none(),
            presenter,
            is_withdrawn: false,
        });
        Ok(id)
    }

    pub(crate) fn find_question(&self, id: QuestionId) -> Option<&AskedQuestion> {
        (self.questions.iter()).find(|own| own.question.id.is_same_question(id))
    }

    /// Returns whether the queued `question` is this station's and is not withdrawn. After a lost disk
    /// only its name shows that.
    pub(crate) fn is_own_open_question(&self, question: &Question) -> bool {
        (self.find_question(question.id)).map_or(*question.asker == *self.station_name, |own| {
            !own.is_withdrawn
        })
    }

    /// Withdraws the own question `id`, and returns whether there is one.
    pub(crate) fn withdraw_question(&mut self, id: QuestionId) -> bool {
        let mut questions = self.questions.iter_mut();
        let own = questions.find(|own| own.question.id.is_same_question(id));
        own.map(|own| own.is_withdrawn = true).is_some()
    }

    /// Makes the waiting questions part of the running seminar at `point`, except those that were asked
    /// before the end of another.
    pub(crate) fn bind_questions(
        &mut self,
        seminars: &KnownSeminars,
        point: SeminarPoint,
        presenter: Option<GrantId>,
    ) {
        self.close_questions(seminars);
        for own in self.questions.iter_mut().filter(|own| own.is_waiting) {
            if own.point.is_none_or(|old| old.id != point.id) {
                (own.point, own.presenter) = (Some(point), presenter);
            }
            own.is_waiting = false;
        }
    }

    /// Leaves each waiting question in its seminar, if a user ended that after it was asked.
    pub(crate) fn close_questions(&mut self, seminars: &KnownSeminars) {
        for own in self.questions.iter_mut().filter(|own| own.is_waiting) {
            own.is_waiting = own.point.is_none_or(|point| {
                let seminar = seminars.find_seminar(point.id);
                seminar.and_then(|seminar| seminar.state.lifecycle.end) < Some(point.version)
            });
        }
    }

    /// Moves the questions that were asked from `origin` on or of `presenter`, or that `seminar` has admitted, to `seminar`.
    pub(crate) fn move_questions(
        &mut self,
        now: LocalTime,
        seminars: &KnownSeminars,
        origin: SeminarPoint,
        seminar: &Seminar,
        presenter: Option<GrantId>,
    ) {
        for own in &mut self.questions {
            let is_admitted = own.find_entry(Some(seminar)).is_some();
            let has_stayed = match own.find_entry(seminars.find_seminar(origin.id)) {
                Some(QueueEntry::Open(admitted)) => admitted.version < origin.version,
                entry => entry.is_some(),
            };
            if let Some(point) = &mut own.point
                && !own.is_waiting
                && (is_admitted || !has_stayed)
                && point.id == origin.id
                && (point.version >= origin.version
                    || is_admitted
                    || presenter.is_some() && own.presenter == presenter)
            {
                // Its old version means nothing on the clock of `seminar`.
                *point = seminar.get_point(now);
            }
        }
    }

    /// Merges questions from a disk, which precede those that only this process knows.
    pub(crate) fn restore_questions(&mut self, mut stored_questions: Vec<AskedQuestion>) {
        stored_questions.retain(|stored| {
            if stored.is_withdrawn {
                self.withdraw_question(stored.question.id);
            }
            self.find_question(stored.question.id).is_none()
        });
        self.questions.splice(..0, stored_questions);
    }
}
