//! The state that the presenter decides and every station replicates: the queue, the replies, the
//! poll and the directives.

mod lifetime;
mod persistence;

use std::sync::Arc;

use lectern_types::limits::MAX_REPLY_BYTES;
use lectern_types::{
    ChairCommand, CommandError, FloorPolicy, GrantId, Question, QuestionId, Reply, Slot,
};
use lectern_wire::state::{
    Directives, ExpiredSeminar, Item, ItemKind, QuestionList, SeminarOrder, SeminarTag,
};

use crate::chair::{Chair, Reports};
use crate::collector::Announcement;
use crate::identity::Identity;
use crate::polls::{AnnouncedPoll, Polls};
use crate::questions::Questions;
use crate::replies::Replies;
use crate::title::Title;
use crate::undo::UndoHistory;
use crate::validation::check_rule;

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

/// The end of an earlier seminar than the running one, which the presenter announces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StaleEnd {
    /// Its user ended that seminar under the same grant, so it takes no submission.
    Original,
    /// The end is from an earlier grant. The presenter starts a seminar when it learns of the running one.
    Repeated,
}

#[derive(Debug)]
pub(crate) struct Seminar {
    pub questions: Questions,
    pub polls: Polls,
    pub replies: Replies,
    pub title: Title,
    pub identity: Identity,
    /// The seminar that a timer ended last.
    expired: ExpiredSeminar,
    pub chair: Chair,
    pub undo_history: UndoHistory,
    /// The directives of the current presenter, which may be this station.
    pub directives: Directives,
    /// Whether the last presenter that was heard has ended the seminar.
    pub is_ended: bool,
    /// Whether a seminar has ended and no presenter has begun the next one.
    pub is_over: bool,
    /// The number of times that `is_over` was set.
    end_count: u32,
    /// Whether a seminar has ended since this process first had a presenter.
    has_seen_end: bool,
    is_presenting: bool,
    pub stale_end: Option<StaleEnd>,
    /// The presenter whose queue `questions` holds.
    pub queue_author: Option<GrantId>,
    /// Whether this process has heard another station present.
    has_heard_presenter: bool,
}

impl Seminar {
    pub(crate) fn new(station_name: Arc<str>, seed: u64) -> Self {
        Self {
            questions: Questions::new(station_name.clone(), QuestionId(seed)),
            polls: Polls::new(station_name, seed),
            replies: Replies::default(),
            title: Title::default(),
            identity: Identity {
                next_id: seed.reverse_bits(),
                ..Default::default()
            },
            expired: ExpiredSeminar::default(),
            chair: Chair::new((seed >> 32) as u32),
            undo_history: UndoHistory::default(),
            directives: Directives::default(),
            is_ended: false,
            is_over: false,
            end_count: 0,
            has_seen_end: false,
            is_presenting: false,
            stale_end: None,
            queue_author: None,
            has_heard_presenter: false,
        }
    }

    /// Returns whether the presenter lacks a question, a withdrawal or an answer of this station's user.
    pub(crate) fn has_own_submissions(&self) -> bool {
        (self.questions.has_own_submissions() || self.polls.has_pending_answer()) && !self.is_ended
    }

    /// Returns the number of entries and removals that an earlier presenter had and this one lacks.
    pub(crate) fn count_orphans(&self) -> usize {
        if self.is_over {
            return 0;
        }
        if self.stale_end.is_some() {
            return self.questions.iter_orphans().count()
                + self.replies.replies.len()
                + usize::from(self.polls.get_shown_poll().is_some());
        }
        let other_count =
            self.replies.count_orphans() + usize::from(self.title.get_offer().is_some());
        self.questions.iter_orphans().count()
            + self.questions.count_stale_questions()
            + self.polls.count_orphans()
            + other_count
    }

    /// Returns the rank that follows the tag of this station's submissions, if the presenter needs it.
    pub(crate) fn get_submitted_rank(&self) -> Option<u32> {
        match self.stale_end {
            Some(StaleEnd::Repeated) => self.identity.get_highest_rank(),
            _ => self.identity.continued_rank,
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
        (!self.is_closed())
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
                self.chair.directives.is_slot_reserved = is_reserved;
                self.chair.is_reservation_entered = true;
            }
            ChairCommand::SetSeminarEnded(is_ended) => {
                self.chair.directives.is_ended = is_ended;
                self.chair.directives.is_end_repeated &= is_ended;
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
                lectern_types::check_text_length("the reply", &text, MAX_REPLY_BYTES)?;
                check_rule(!text.trim().is_empty(), "the reply is empty")?;
                let question = self.find_question(id)?.clone();
                self.replies.append_reply(Reply { question, text });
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

    /// Prepares the own copies for being the presenter's.
    pub(crate) fn start_presenting(&mut self) {
        self.update_own_identity();
        self.questions.start_presenting();
        self.polls.start_presenting();
        self.replies.start_presenting();
        self.questions.apply_local_submissions();
    }

    /// Ranks the seminar above the `rank` that it had at a station with `tag`, or stops repeating an end
    /// that preceded that station's seminar. Only the presenter calls this.
    pub(crate) fn apply_continued_rank(&mut self, tag: SeminarTag, rank: Option<u32>) {
        let directives = &mut self.chair.directives;
        if rank.is_some() && directives.is_end_repeated {
            (directives.is_ended, directives.is_end_repeated) = (false, false);
            return self.start_presenting();
        }
        if let Some(rank) = rank.filter(|_| self.is_running() && self.identity.includes_id(tag.id))
        {
            self.identity.raise_rank_above(rank);
        }
    }

    /// Merges a station's submission, unless `tag` names another seminar. Only the presenter calls this.
    pub(crate) fn apply_submission(&mut self, tag: Option<SeminarTag>, item: &Item) {
        // A sender that has not heard the end may deliver the same entry to a later seminar, so it is not dismissed.
        if self.chair.directives.is_ended
            || tag.is_none_or(|tag| !self.identity.includes_id(tag.id))
        {
            return;
        }
        match item {
            Item::Submissions(list) => _ = self.questions.apply_submissions(list),
            Item::PollOffer(Some(offer)) => self.polls.apply_offer(offer),
            Item::PollSubmission(Some(submission)) => self.polls.apply_submission(submission),
            Item::ReplyChanges(changes) => self.replies.apply_changes(changes),
            Item::TitleOffer(Some(offer)) => self.title.apply_offer(offer),
            _ => {}
        }
    }

    /// Applies the speakers' `reports`, and returns what this station announces as presenter.
    pub(crate) fn update_as_presenter(&mut self, reports: &Reports) -> Presentation {
        if self.chair.directives.is_ended {
            self.end_seminar();
        }
        self.follow_returned_entries();
        self.chair.update_requests(reports);
        self.update_call(reports);
        self.directives = self.chair.directives;
        (self.directives.seminar, self.directives.lineage) = self.identity.current.unzip();
        let poll = self.polls.announce_poll();
        self.directives.order = Some(SeminarOrder {
            poll: poll.as_ref().map(|announced| announced.order),
        });
        Presentation {
            directives: self.directives,
            queue: self.questions.queue().clone(),
            poll,
            replies: self.replies.replies.clone(),
        }
    }

    /// Adopts what another station announces as `presenter`, if there is one. `may_offer` is whether
    /// this station may return entries.
    pub(crate) fn follow_presenter(
        &mut self,
        presenter: Option<(GrantId, &Announcement)>,
        may_offer: bool,
    ) {
        self.chair.handle_role_loss();
        self.polls.handle_role_loss();
        self.title.handle_role_loss();
        self.is_presenting = false;
        self.undo_history = UndoHistory::default();
        (self.directives, self.stale_end) = Default::default();
        let Some((grant, announcement)) = presenter else {
            return;
        };
        self.stale_end = self.find_stale_end(&announcement.summary.directives);
        if self.stale_end.is_some() {
            // The presenter has no queue, so the questions are orphans.
            return self.questions.set_queue(QuestionList::default());
        }
        self.directives = announcement.summary.directives;
        self.follow_announced_identity();
        // Only the change acts, since a later queue may arrive before the next summary.
        match self.directives.is_ended {
            true if self.is_ended => {}
            true => self.apply_missed_end(),
            false => self.replies.follow_presenter(announcement),
        }
        (self.title).follow_presenter(announcement, may_offer);
        self.polls.follow_presenter(announcement);
        if !announcement.is_item_pending(ItemKind::Queue) {
            self.questions
                .set_queue(match announcement.get_item(ItemKind::Queue) {
                    Some(Item::Queue(queue)) => queue.clone(),
                    _ => QuestionList::default(),
                });
            self.queue_author = Some(grant);
        }
        self.follow_returned_entries();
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

    fn find_question(&self, id: QuestionId) -> Result<&Question, CommandError> {
        let mut questions = self.questions.queue().questions.iter();
        questions
            .find(|question| question.id == id)
            .ok_or(CommandError::NoSuchQuestion)
    }
}
