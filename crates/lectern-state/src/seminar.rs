//! The state that the presenter decides and every station replicates: the queue, the replies, the
//! poll and the directives.

use std::sync::Arc;

use lectern_types::limits::MAX_REPLY_BYTES;
use lectern_types::{
    ChairCommand, CommandError, FloorPolicy, GrantId, Question, QuestionId, Reply, SeminarStatus,
    Slot,
};
use lectern_wire::state::{Directives, Item, ItemKind, QuestionList, SeminarOrder};

use crate::chair::{Chair, Reports};
use crate::collector::Announcement;
use crate::expiry::Expiry;
use crate::polls::{AnnouncedPoll, Polls};
use crate::questions::Questions;
use crate::replies::Replies;
use crate::undo::UndoHistory;
use crate::validation::{check_limit, check_rule};

/// What this station announces as the presenter, other than the pointer and the focus areas.
#[derive(Clone, Debug, Default)]
pub(crate) struct Presentation {
    pub directives: Directives,
    pub queue: QuestionList,
    pub poll: Option<AnnouncedPoll>,
    pub replies: Arc<[Reply]>,
}

impl Presentation {
    pub(crate) fn build_items(&self) -> [Item; 4] {
        let poll = self.poll.as_ref();
        [
            Item::Queue(self.queue.clone()),
            Item::Poll(poll.map(|announced| announced.poll.clone())),
            Item::Answers(poll.and_then(|announced| announced.answers.clone())),
            Item::Replies(self.replies.clone()),
        ]
    }
}

#[derive(Debug)]
pub(crate) struct Seminar {
    pub questions: Questions,
    pub polls: Polls,
    pub replies: Replies,
    pub chair: Chair,
    pub undo_history: UndoHistory,
    /// The directives of the current presenter, which may be this station.
    pub directives: Directives,
    /// Whether the last presenter that was heard has ended the seminar.
    pub is_ended: bool,
    pub status: SeminarStatus,
    /// The presenter whose queue `questions` holds.
    pub queue_author: Option<GrantId>,
    /// The last presenter that was heard, and the number of seminars that it had ended.
    heard_end_count: Option<(GrantId, u8)>,
}

impl Seminar {
    pub(crate) fn new(station_name: Arc<str>, seed: u64) -> Self {
        Self {
            questions: Questions::new(station_name.clone(), QuestionId(seed)),
            polls: Polls::new(station_name, seed),
            replies: Replies::default(),
            chair: Chair::new((seed >> 32) as u32),
            undo_history: UndoHistory::default(),
            directives: Directives::default(),
            is_ended: false,
            status: SeminarStatus::default(),
            queue_author: None,
            heard_end_count: None,
        }
    }

    /// Returns whether the presenter lacks a question, a withdrawal or an answer of this station's user.
    pub(crate) fn has_own_submissions(&self) -> bool {
        self.questions.has_own_submissions() || self.polls.has_pending_answer() && !self.is_ended
    }

    /// Returns the number of questions and answers that an earlier presenter had and this one lacks.
    pub(crate) fn count_orphans(&self) -> usize {
        match self.is_ended {
            true => 0,
            false => self.questions.iter_orphans().count() + self.polls.count_orphans(),
        }
    }

    pub(crate) fn get_floor_policy(&self) -> FloorPolicy {
        let called_id = self.directives.called_id;
        let is_called = called_id.is_some_and(|id| self.questions.is_own_open_question(id));
        FloorPolicy {
            is_called,
            is_other_called: called_id.is_some() && !is_called,
            is_slot_reserved: self.directives.is_slot_reserved,
            is_former_presenter: false,
        }
    }

    pub(crate) fn check_not_ended(&self) -> Result<(), CommandError> {
        (!self.directives.is_ended)
            .then_some(())
            .ok_or(CommandError::SeminarEnded)
    }

    /// Withdraws an own question or, as the presenter, dismisses any question.
    pub(crate) fn dismiss_question(
        &mut self,
        id: QuestionId,
        is_presenter: bool,
    ) -> Result<(), CommandError> {
        if is_presenter {
            let queue = &self.questions.queue().questions;
            self.undo_history
                .record_dismissal(queue, |other_id| other_id == id);
        }
        self.questions.dismiss_question(id, is_presenter)
    }

    /// Carries out an action of the presenter. `find_speaker` returns another holder's grant.
    pub(crate) fn handle_command(
        &mut self,
        command: ChairCommand,
        find_speaker: impl Fn(Slot) -> Option<GrantId>,
    ) -> Result<(), CommandError> {
        match command {
            ChairCommand::CallOn(id) => {
                id.map(|id| self.find_question(id)).transpose()?;
                self.chair.directives.called_id = id;
            }
            ChairCommand::AskSpeaker(slot, action) => {
                let grant = find_speaker(slot).ok_or(CommandError::NoSuchHolder(slot))?;
                self.chair.ask_speaker(grant, action);
            }
            ChairCommand::ReserveSlot(is_reserved) => {
                self.chair.directives.is_slot_reserved = is_reserved
            }
            ChairCommand::SetSeminarEnded(is_ended) => {
                let was_ended = std::mem::replace(&mut self.chair.directives.is_ended, is_ended);
                let end_count = &mut self.chair.end_count;
                *end_count = end_count.wrapping_add((is_ended && !was_ended).into());
                self.chair.directives.is_slot_reserved &= !is_ended;
            }
            ChairCommand::OpenPoll {
                kind,
                question,
                options,
            } => {
                self.check_not_ended()?;
                self.polls.open_poll(kind, question, options)?;
            }
            ChairCommand::SetPollPhase(id, phase) => self.polls.set_phase(id, phase)?,
            ChairCommand::ReplyToQuestion(id, text) => {
                check_limit("the reply length in bytes", text.len(), MAX_REPLY_BYTES)?;
                check_rule(!text.trim().is_empty(), "the reply is empty")?;
                let question = self.find_question(id)?.clone();
                self.replies.append_replies(&[Reply { question, text }]);
                self.dismiss_question(id, true)?;
            }
            ChairCommand::ClearQuestions(ids) => {
                let queue = &self.questions.queue().questions;
                let ids = ids.unwrap_or_default();
                self.undo_history
                    .record_dismissal(queue, |id| ids.contains(&id));
                let queued_ids = queue.iter().map(|question| question.id);
                let ids = Vec::from_iter(queued_ids.filter(|id| ids.contains(id)));
                self.questions.remove_questions(&ids);
            }
            ChairCommand::UndoDismissal => self.undo_history.undo_dismissal(&mut self.questions)?,
        }
        Ok(())
    }

    pub(crate) fn handle_expiry(&mut self, expiry: Expiry) {
        self.replies = Replies::default();
        self.set_over(true);
        self.questions.expire_questions(expiry);
        self.polls.expire_poll(expiry);
        self.chair.directives.is_slot_reserved = false;
        self.is_ended &= expiry == Expiry::SeminarEnded;
    }

    /// Prepares the own copies for being the presenter's.
    pub(crate) fn start_presenting(&mut self) {
        self.questions.start_presenting();
        self.polls.start_presenting();
        self.questions.apply_local_submissions();
    }

    /// Merges a station's submission. Only the presenter calls this.
    pub(crate) fn apply_submission(&mut self, item: &Item) {
        match item {
            Item::Submissions(list) => _ = self.questions.apply_submissions(list),
            Item::PollOffer(Some(offer)) => self.polls.apply_offer(offer),
            Item::PollSubmission(Some(submission)) => self.polls.apply_submission(submission),
            _ => {}
        }
    }

    /// Applies the speakers' `reports`, and returns what this station announces as presenter.
    pub(crate) fn update_as_presenter(&mut self, reports: &Reports) -> Presentation {
        if self.chair.directives.is_ended {
            self.close_questions();
            self.undo_history = UndoHistory::default();
            self.polls.remove_poll();
        }
        self.chair.update_requests(reports);
        self.update_call(reports);
        self.directives = self.chair.directives;
        self.is_ended = self.directives.is_ended;
        self.set_over(self.is_ended);
        let poll = self.polls.announce_poll();
        self.directives.order = Some(SeminarOrder {
            end_count: self.chair.end_count,
            poll: poll.as_ref().map(|announced| announced.order),
        });
        Presentation {
            directives: self.directives,
            queue: self.questions.queue().clone(),
            poll,
            replies: self.replies.replies.clone(),
        }
    }

    /// Adopts what another station announces as `presenter`, if there is one.
    pub(crate) fn follow_presenter(&mut self, presenter: Option<(GrantId, &Announcement)>) {
        self.chair.handle_role_loss();
        self.polls.handle_role_loss();
        self.undo_history = UndoHistory::default();
        self.directives = Directives::default();
        let Some((grant, announcement)) = presenter else {
            return;
        };
        self.directives = announcement.summary.directives;
        self.detect_missed_end(grant);
        // Only the change acts, since a later queue may arrive before the next summary.
        if self.directives.is_ended && !self.is_ended {
            self.close_questions();
            self.polls.remove_poll();
        }
        self.is_ended = self.directives.is_ended;
        self.set_over(self.is_ended);
        self.polls.follow_presenter(announcement);
        if let Some(Item::Replies(replies)) = announcement.get_item(ItemKind::Replies)
            && !self.is_ended
        {
            self.replies.follow_presenter(replies);
        }
        let queue = match announcement.get_item(ItemKind::Queue) {
            Some(Item::Queue(queue)) => queue.clone(),
            _ if announcement.is_item_pending(ItemKind::Queue) => return,
            _ => QuestionList::default(),
        };
        self.questions.set_queue(queue);
        self.queue_author = Some(grant);
    }

    /// Handles an outage that hid both the end of a seminar and the start of the presenter's next one.
    fn detect_missed_end(&mut self, grant: GrantId) {
        let heard = self.directives.order.map(|order| (grant, order.end_count));
        let previous = std::mem::replace(&mut self.heard_end_count, heard);
        let has_ended = previous != heard && previous.is_some_and(|(other, _)| other == grant);
        if has_ended && !self.is_ended && !self.directives.is_ended {
            self.handle_expiry(Expiry::SeminarEnded);
        }
    }

    /// A call ends when its question leaves the queue or its station is on air, which lowers a hand.
    fn update_call(&mut self, reports: &Reports) {
        let Some(id) = self.chair.directives.called_id else {
            return;
        };
        let mut reports = reports.iter().flatten();
        let is_accepted = self.questions.is_own_open_question(id)
            || reports.any(|(_, report)| report.accepted_call_id == Some(id));
        match self.find_question(id) {
            Ok(_) if !is_accepted => return,
            Ok(question) if question.text.is_empty() => self.questions.remove_questions(&[id]),
            _ => {}
        }
        self.chair.directives.called_id = None;
    }

    fn set_over(&mut self, is_over: bool) {
        self.status.end_count += u32::from(is_over && !self.status.is_over);
        self.status.is_over = is_over;
    }

    fn close_questions(&mut self) {
        self.questions.dismiss_all_questions();
        self.replies.replies = Arc::default();
    }

    fn find_question(&self, id: QuestionId) -> Result<&Question, CommandError> {
        let mut questions = self.questions.queue().questions.iter();
        questions
            .find(|question| question.id == id)
            .ok_or(CommandError::NoSuchQuestion)
    }
}
