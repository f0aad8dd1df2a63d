//! Decides which of two polls is the newer one, and exchanges it and its answers with the presenter.

use std::sync::Arc;

use lectern_types::{Poll, PollId, PollPhase};
use lectern_wire::state::{
    Answer, AnswerList, Item, ItemKind, PollOffer, PollOrder, PollSubmission,
};

use super::Polls;
use super::current::build_stored_poll;
use super::records::build_record;
use crate::collector::Announcement;
use crate::submission::{MAX_LIST_BYTES, take_bytes};

/// The bytes of other stations' answers that accompany the own one.
const MAX_ACCOMPANYING_BYTES: usize = 500;

impl Polls {
    /// Adopts the poll and the answers of another station that presents, as far as they have arrived.
    pub(crate) fn follow_presenter(&mut self, announcement: &Announcement) {
        let announced_poll = match announcement.get_item(ItemKind::Poll) {
            Some(Item::Poll(poll)) => poll.as_ref(),
            _ if announcement.is_item_pending(ItemKind::Poll) => return,
            _ => None,
        };
        let seminar_order = announcement.summary.directives.order;
        let order = seminar_order.and_then(|order| order.poll);
        let announced_id = announced_poll.map(|poll| poll.id);
        // A summary and the poll that it describes arrive in either order.
        if order.map(|order| order.id_bits) != announced_id.map(PollOrder::get_id_bits) {
            return;
        }
        self.announced_id = announced_id;
        let is_joined_late = !std::mem::replace(&mut self.has_heard_presenter, true);
        if let Some((poll, order)) = announced_poll.zip(order) {
            self.follow_poll(poll, order, is_joined_late);
        }
        let Some(current) = &mut self.current else {
            return;
        };
        let (id, phase) = (current.id(), current.get_announced_poll().phase);
        let has_phase = announced_poll.is_some_and(|poll| (poll.id, poll.phase) == (id, phase));
        current.is_announced =
            has_phase && order.is_none_or(|order| order.rank == current.stored.rank);
        current.is_orphan = !has_phase
            && (phase != PollPhase::Removed
                || announced_poll.is_some_and(|poll| poll.phase != PollPhase::Removed));
        current.has_heard_opening |= announcement.has_heard_opening && announced_id == Some(id);
        match announcement.get_item(ItemKind::Answers) {
            Some(Item::Answers(Some(list))) if list.poll_id == id => {
                current.set_listed_answers(list.clone())
            }
            _ if announced_id == Some(id)
                && announcement.summary.has_item[ItemKind::Answers as usize] => {}
            _ => current.set_listed_answers(AnswerList::new(id)),
        }
        let checksum = order.and_then(|order| order.answer_checksum);
        current.is_listing_stale = phase != PollPhase::Open
            && has_phase
            && (checksum.is_none() || checksum != current.compute_listed_checksum());
    }

    /// Adopts the presenter's `poll` unless the own one is newer.
    fn follow_poll(&mut self, poll: &Arc<Poll>, order: PollOrder, is_joined_late: bool) {
        let is_newer = match &mut self.current {
            None => true,
            Some(current) if current.id() == poll.id => {
                return current.merge_poll(build_stored_poll(poll.clone(), order.rank));
            }
            Some(current) => {
                let is_replaced = current.stored.poll.previous_id == Some(poll.id)
                    || (self.earlier_polls.iter()).any(|earlier| earlier.poll.id == poll.id);
                current.is_older_than(poll.id, order.rank)
                    || order.is_opened_by_presenter && !is_replaced
                    || self.opening.is_later(order)
            }
        };
        if !is_newer {
            return;
        }
        // A poll that is known to be new also follows those of earlier seminars.
        let is_new = order.is_opened_by_presenter && !self.is_superseded(poll.id);
        let rank = (order.rank).max(u32::from(is_new) * self.get_rank_after_others(poll.id));
        self.adopt_received_poll(
            poll.clone(),
            rank.max(self.get_successor_rank()),
            is_joined_late,
        );
    }

    /// Returns the poll if this station opened it and has presented ever since.
    pub(crate) fn get_opened_id(&self) -> Option<PollId> {
        Some(
            self.current
                .as_ref()
                .filter(|current| current.is_opened_here)?
                .id(),
        )
    }

    /// Continues the role of an earlier process, for which [`Self::get_opened_id`] returned `id`.
    pub(crate) fn resume_opened_poll(&mut self, id: Option<PollId>) {
        if let Some(current) = &mut self.current {
            current.is_opened_here = Some(current.id()) == id;
        }
    }

    pub(crate) fn handle_role_loss(&mut self) {
        if let Some(current) = &mut self.current {
            current.is_opened_here = false;
        }
    }

    pub(crate) fn has_pending_answer(&self) -> bool {
        (self.current.as_ref()).is_some_and(|current| current.get_pending_answer().is_some())
    }

    /// Returns the number of counted answers that the presenter lacks, plus one for the poll or its phase.
    pub(crate) fn count_orphans(&self) -> usize {
        (self.current.as_ref()).map_or(0, |current| {
            current.orphaned_answers.answers().len() + usize::from(current.is_orphan)
        })
    }

    fn get_unannounced_poll(&self) -> Option<Arc<Poll>> {
        let current = self.current.as_ref()?;
        (!current.is_announced).then(|| current.get_announced_poll())
    }

    /// Returns the current poll if the presenter lacks it, its phase or its rank.
    pub(crate) fn get_offer(&self) -> Option<PollOffer> {
        Some(PollOffer {
            poll: self.get_unannounced_poll()?,
            rank: self.current.as_ref()?.stored.rank,
            replaced_id: self.announced_id,
        })
    }

    /// Lists what the presenter lacks: first the own answer with some counted ones, then the others.
    pub(crate) fn iter_submissions(&self) -> impl Iterator<Item = PollSubmission> {
        self.current.iter().flat_map(|current| {
            let mut orphans = current.iter_orphans(&self.station_name).peekable();
            let mut answer = current.get_pending_answer().cloned();
            let mut max_bytes = MAX_ACCOMPANYING_BYTES;
            std::iter::from_fn(move || {
                if answer.is_none() {
                    orphans.peek()?;
                }
                let max_bytes = std::mem::replace(&mut max_bytes, MAX_LIST_BYTES);
                let mut counted_answers = AnswerList::new(current.id());
                counted_answers.merge_answers(take_bytes(
                    &mut orphans,
                    max_bytes,
                    Answer::get_max_bytes,
                ));
                Some(PollSubmission {
                    answer: answer.take(),
                    counted_answers,
                })
            })
        })
    }

    /// Adopts an offered poll that is newer than the own one. Only the presenter calls this.
    pub(crate) fn apply_offer(&mut self, offer: &PollOffer) {
        let (poll, rank) = (offer.poll.clone(), offer.rank);
        match &mut self.current {
            Some(current) if current.id() == poll.id => {
                // The offered result may lack answers that this station has counted since.
                current.listed_answers.take_if(|_| poll.result.is_some());
                current.merge_poll(build_stored_poll(poll, rank))
            }
            Some(current) if !current.is_older_than(poll.id, rank) => {}
            // The sender has yet to compare its poll with one whose opening this station announces.
            Some(current)
                if (current.is_opened_here || self.opening.get_lower_bound().is_some())
                    && offer.replaced_id != Some(current.id()) => {}
            _ => self.adopt_received_poll(poll, rank, true),
        }
    }

    /// Merges a station's submission. Only the presenter calls this.
    pub(crate) fn apply_submission(&mut self, submission: &PollSubmission) {
        if let Ok(current) = self.find_poll(submission.counted_answers.poll_id) {
            let is_open = current.is_open();
            let answer = submission.answer.iter().filter(|_| is_open);
            let counted_answers = submission.counted_answers.answers().iter();
            (current.stored.answers).merge_answers(counted_answers.chain(answer));
        }
    }

    pub(crate) fn start_presenting(&mut self) {
        (self.has_heard_presenter, self.announced_id) = (true, None);
    }

    /// Counts the own answer, and returns what to announce. Only the presenter calls this.
    pub(crate) fn announce_poll(&mut self) -> Option<AnnouncedPoll> {
        let current = self.current.as_mut()?;
        current.resolve_name_conflict();
        let is_open = current.is_open();
        let stored = &mut current.stored;
        stored.has_presented |= !stored.is_removed;
        if is_open {
            stored.answers.merge_answers(&stored.own_answer);
        }
        // Answers that an earlier presenter counted may return after the publication.
        if let Some(result) = &stored.poll.result
            && current.listed_answers.as_ref() != Some(&stored.answers)
            && let tally = build_record(stored).tally
            && tally != *result
            && tally.station_count >= result.station_count
        {
            Arc::make_mut(&mut stored.poll).result = Some(tally);
        }
        let answers = stored.answers.clone();
        (
            current.is_announced,
            current.is_orphan,
            current.is_listing_stale,
        ) = (true, false, false);
        current.set_listed_answers(answers.clone());
        let answer_checksum =
            (!is_open && !current.stored.is_removed).then(|| answers.compute_checksum());
        Some(AnnouncedPoll {
            poll: current.get_announced_poll(),
            answers: Some(answers)
                .filter(|list| !list.answers().is_empty() && !current.stored.is_removed),
            order: PollOrder {
                id_bits: PollOrder::get_id_bits(current.id()),
                rank: current.stored.rank,
                is_opened_by_presenter: current.is_opened_here,
                answer_checksum,
            },
        })
    }
}

/// What a presenter announces of its poll.
#[derive(Clone, Debug)]
pub(crate) struct AnnouncedPoll {
    pub poll: Arc<Poll>,
    pub answers: Option<AnswerList>,
    pub order: PollOrder,
}
