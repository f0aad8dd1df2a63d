//! Which seminar a station is in, and whether another presenter's seminar continues it.

use lectern_types::{MAX_MERGED_ID_COUNT, SeminarId};
use lectern_wire::state::{Predecessor, SeminarLineage, SeminarTag};

use crate::expiry::PRESENTER_TIMEOUT;

/// What a presenter's seminar with another ID means for the own, running one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Succession {
    /// The presenter knows of no end that this station can have missed.
    Continued,
    /// The own seminar has probably ended.
    Expired,
    /// A user has ended the own seminar.
    Ended,
}

#[derive(Debug, Default)]
pub(crate) struct Identity {
    /// The newest seminar, which may be over.
    pub current: Option<(SeminarTag, SeminarLineage)>,
    /// Its earlier IDs, oldest first.
    pub merged_ids: Vec<SeminarId>,
    pub ended_id: Option<SeminarId>,
    /// What `current` was, if it had ended before the 15 minutes ran out. Another station's timer may be later.
    pub timed_out_seminar: Option<Predecessor>,
    /// Whether this station has heard no speaker for 45 s since it last heard a presenter.
    pub has_idle_gap: bool,
    /// The Unix time at which the stored seminar expires, if only a wall clock says that it has not.
    pub unverified_deadline_s: Option<u32>,
    /// The rank that the seminar had under an earlier presenter, if the present one's is lower.
    pub continued_rank: Option<u32>,
    /// The last seminar that this process started.
    pub started_id: Option<SeminarId>,
    pub next_id: u64,
}

impl Identity {
    pub(crate) fn get_id(&self) -> Option<SeminarId> {
        self.current.map(|(tag, _)| tag.id)
    }

    /// Lists every ID of the newest seminar.
    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = SeminarId> {
        self.merged_ids.iter().copied().chain(self.get_id())
    }

    pub(crate) fn includes_id(&self, id: SeminarId) -> bool {
        self.iter_ids().any(|own_id| own_id == id)
    }

    /// Records that the newest seminar also had `ids`.
    pub(crate) fn merge_ids(&mut self, ids: impl IntoIterator<Item = SeminarId>) {
        for id in ids {
            if !self.includes_id(id) {
                self.merged_ids.push(id);
            }
        }
        let excess_count = self.merged_ids.len().saturating_sub(MAX_MERGED_ID_COUNT);
        self.merged_ids.drain(..excess_count);
    }

    /// Returns the tag of this station's submissions, which tells the presenter what it continues.
    pub(crate) fn get_submission_tag(&self) -> Option<SeminarTag> {
        Some(SeminarTag {
            id: self.get_id()?,
            continued_id: self.merged_ids.last().copied(),
        })
    }

    /// Returns whether this station has heard a later presenter than that of the seminar `id` at `rank`.
    pub(crate) fn is_later_than(&self, id: SeminarId, rank: u32) -> bool {
        let own = self.current.map(|(_, lineage)| lineage).unwrap_or_default();
        // A presenter that missed the end may have continued that seminar since, at a higher rank.
        let is_continued = (own.predecessor).is_some_and(|other| other.id == id && rank > own.rank);
        rank < own.rank || self.ended_id == Some(id) && !is_continued
    }

    /// Compares the own, running seminar with one that has another ID and the given `lineage`.
    pub(crate) fn find_succession(&self, lineage: SeminarLineage) -> Succession {
        // The rank is the presenter's wall clock, which is a second opinion. The previous rank is a third.
        let rank_deadline_s = (self.get_highest_rank().unwrap_or(0))
            .saturating_add(PRESENTER_TIMEOUT.as_secs() as u32);
        if self
            .unverified_deadline_s
            .is_some_and(|deadline_s| lineage.rank > deadline_s.max(rank_deadline_s))
        {
            return Succession::Expired;
        }
        let (Some((tag, own)), Some(predecessor)) = (self.current, lineage.predecessor) else {
            return Succession::Continued;
        };
        let is_continued = match self.includes_id(predecessor.id) {
            _ if self.is_later_than(predecessor.id, predecessor.rank) => true,
            true => !predecessor.is_ended && !self.has_idle_gap,
            false => predecessor.rank == own.rank || predecessor.is_timed_out,
        };
        if is_continued {
            Succession::Continued
        } else if predecessor.is_ended && predecessor.id == tag.id {
            Succession::Ended
        } else {
            Succession::Expired
        }
    }

    /// Makes the rank that of a presenter that takes the role at `unix_time_s`.
    pub(crate) fn raise_rank(&mut self, unix_time_s: u32) {
        let rank = self.get_highest_rank().unwrap_or(0);
        if let Some((_, lineage)) = &mut self.current {
            lineage.rank = rank.saturating_add(1).max(unix_time_s);
        }
        self.continued_rank = None;
    }

    /// Raises the rank above `rank`.
    pub(crate) fn raise_rank_above(&mut self, rank: u32) {
        if let Some((_, lineage)) = &mut self.current {
            lineage.rank = lineage.rank.max(rank.saturating_add(1));
        }
    }

    pub(crate) fn get_highest_rank(&self) -> Option<u32> {
        self.current
            .map(|(_, lineage)| lineage.rank.max(self.continued_rank.unwrap_or(0)))
    }

    /// Returns a new seminar that follows the newest one, which a user or a timer has ended.
    pub(crate) fn build_successor(&mut self, is_ended: bool) -> (SeminarTag, SeminarLineage) {
        self.next_id = self.next_id.wrapping_add(1).max(1);
        let tag = SeminarTag {
            id: SeminarId(self.next_id),
            continued_id: None,
        };
        let rank = self.current.map_or(0, |(_, lineage)| lineage.rank);
        let predecessor = self.build_predecessor(is_ended).or(self.timed_out_seminar);
        (tag, SeminarLineage { rank, predecessor })
    }

    /// Forgets the newest seminar after 15 minutes, unless it `is_over` for another reason.
    pub(crate) fn handle_timeout(&mut self, is_over: bool, is_ended: bool) {
        if let Some(predecessor) = self.build_predecessor(is_ended) {
            self.timed_out_seminar = is_over.then_some(Predecessor {
                is_timed_out: true,
                ..predecessor
            });
        }
        (self.current, self.continued_rank) = (None, None);
        self.merged_ids.clear();
    }

    fn build_predecessor(&self, is_ended: bool) -> Option<Predecessor> {
        self.current.map(|(tag, lineage)| Predecessor {
            id: tag.id,
            rank: lineage.rank,
            is_ended,
            is_timed_out: false,
        })
    }

    /// Announces that the own seminar continues the one with `id`. Only the presenter calls this.
    pub(crate) fn announce_continuation(&mut self, id: SeminarId) {
        if let Some((tag, lineage)) = &mut self.current
            && tag.id != id
        {
            tag.continued_id = Some(id);
            (lineage.predecessor).take_if(|other| other.id == id && !other.is_ended);
        }
    }
}
