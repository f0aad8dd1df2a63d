//! Combines the own and the received state into the view that a station shows.

use std::sync::Arc;

use lectern_types::limits::{MAX_DESCRIPTION_BYTES, SLOT_COUNT};
use lectern_types::{
    CommandError, FloorView, Focus, FocusArea, GrantId, HolderState, LocalTime, MediaKind,
    MediaSet, Pointer, PresenterStatus, QuestionId, SceneId, Slot, SlotState, StateView,
};
use lectern_wire::state::{Item, ItemKind, QuestionList, StateBody};
use lectern_wire::{Header, ParseError};

use crate::announcer::Announcer;
use crate::collector::{Announcement, Collector};
use crate::expiry::{Expiry, ExpiryTimers};
use crate::questions::{Questions, SubmissionPhase};
use crate::title::{extract_title, find_title};
use crate::validation::{check_focus_areas, check_limit, check_point};

/// The soft state of one station, without I/O.
///
/// The driver passes it every change of the [`FloorView`] and every state packet, and calls
/// [`Self::poll_body`] while it may transmit.
pub struct SoftState {
    floor: FloorView,
    announcer: Announcer,
    collectors: [Option<Collector>; SLOT_COUNT],
    questions: Questions,
    /// The presenter whose queue `questions` holds.
    queue_author: Option<GrantId>,
    submission_phase: SubmissionPhase,
    expiry_timers: ExpiryTimers,
    /// The last title that a presenter announced, while any slot is held.
    title: Arc<str>,
    view: StateView,
    is_view_changed: bool,
}

impl SoftState {
    /// Creates empty state. `seed` must be random: question IDs count up from it.
    pub fn new(station_name: Arc<str>, now: LocalTime, seed: u64) -> Self {
        Self {
            floor: FloorView::default(),
            announcer: Announcer::new(now),
            collectors: Default::default(),
            questions: Questions::new(station_name, QuestionId(seed)),
            queue_author: None,
            submission_phase: SubmissionPhase::Idle,
            expiry_timers: ExpiryTimers::default(),
            title: Arc::default(),
            view: StateView::default(),
            is_view_changed: false,
        }
    }

    /// Applies the result of arbitration. Losing the presenter role clears the pointer and the focus.
    pub fn handle_floor_view(&mut self, now: LocalTime, floor: FloorView) {
        self.expiry_timers
            .handle_floor_view(now, &self.floor, &floor);
        if self.floor.presenter.is_some() {
            self.questions.mark_own_questions();
        }
        self.floor = floor;
        let is_presenter = self.is_presenter();
        self.announcer.update_summary(|summary| {
            summary.is_presenter = is_presenter;
            summary.is_presenter_requested =
                self.floor.presenter_status == PresenterStatus::Waiting;
            summary.pointer.take_if(|_| !is_presenter);
        });
        if !is_presenter {
            self.announcer
                .set_items(now, build_focus_items(Vec::new(), SceneId::default()));
            self.announcer
                .set_items(now, [Item::Queue(QuestionList::default())]);
        }
        self.update_derived_state(now);
    }

    /// Handles an authenticated state packet. Only the holder of a slot is heard in it.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        header: &Header,
        body: StateBody<'_>,
    ) -> Result<(), ParseError> {
        let grant = header.grant;
        if self.get_slot_grant(grant.slot) != Some(grant) {
            return Ok(());
        }
        let collector = &mut self.collectors[grant.slot.index()];
        collector.take_if(|collector| collector.grant != grant);
        if collector
            .get_or_insert_with(|| Collector::new(grant))
            .handle_body(header.sequence, body)?
        {
            self.update_derived_state(now);
        }
        Ok(())
    }

    /// Handles the deadline that [`Self::poll_timeout`] returned.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        if self.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.update_derived_state(now);
        }
    }

    /// Sets the capacity of the slot, to which the rate of state packets is scaled.
    pub fn set_slot_rate(&mut self, slot_rate_kbps: u32) {
        self.announcer.carousel.set_slot_rate(slot_rate_kbps);
    }

    /// Charges a claim or control packet with `body_bytes` to this station's share of control traffic.
    pub fn record_arbitration_packet(&mut self, now: LocalTime, body_bytes: usize) {
        self.announcer
            .carousel
            .budget
            .record_arbitration_packet(now, body_bytes);
    }

    /// Replaces the own source list.
    pub fn set_sources(&mut self, now: LocalTime, sources: MediaSet) {
        self.announcer
            .update_summary(|summary| summary.sources = sources);
        self.update_derived_state(now);
    }

    /// Announces whether the input of the own source of `kind` has stopped delivering frames.
    pub fn set_source_stalled(&mut self, now: LocalTime, kind: MediaKind, is_stalled: bool) {
        self.announcer.update_summary(|summary| {
            let others = summary
                .stalled_sources
                .iter()
                .filter(|&other| other != kind);
            summary.stalled_sources = others.chain(is_stalled.then_some(kind)).collect();
        });
        self.update_derived_state(now);
    }

    /// Moves or hides the pointer.
    pub fn set_pointer(
        &mut self,
        now: LocalTime,
        pointer: Option<Pointer>,
    ) -> Result<(), CommandError> {
        pointer.map_or(Ok(()), |pointer| check_point(pointer.position))?;
        self.check_presenter()?;
        self.announcer
            .update_summary(|summary| summary.pointer = pointer);
        self.update_derived_state(now);
        Ok(())
    }

    /// Replaces the focus areas.
    pub fn set_focus(
        &mut self,
        now: LocalTime,
        areas: Vec<FocusArea>,
        scene: SceneId,
    ) -> Result<(), CommandError> {
        check_focus_areas(&areas)?;
        self.check_presenter()?;
        self.announcer
            .set_items(now, build_focus_items(areas, scene));
        self.update_derived_state(now);
        Ok(())
    }

    /// Replaces the own session description.
    pub fn set_description(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        check_limit(
            "the description length in bytes",
            text.len(),
            MAX_DESCRIPTION_BYTES,
        )?;
        if self.is_presenter() {
            self.title = extract_title(&text);
        }
        self.announcer
            .set_items(now, [Item::Description(text.into())]);
        self.update_derived_state(now);
        Ok(())
    }

    /// Submits a question to the presenter, now or as soon as there is one.
    pub fn ask_question(&mut self, now: LocalTime, text: String) -> Result<(), CommandError> {
        self.questions.ask_question(text)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Withdraws an own question or, as the presenter, dismisses any question.
    pub fn dismiss_question(&mut self, now: LocalTime, id: QuestionId) -> Result<(), CommandError> {
        self.questions.dismiss_question(id, self.is_presenter())?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Returns whether the station needs a slot in order to submit or withdraw a question.
    pub fn needs_slot(&self) -> bool {
        self.submission_phase.needs_slot()
    }

    /// Returns the next deadline other than a transmission.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.submission_phase
            .deadline()
            .into_iter()
            .chain(self.expiry_timers.poll_timeout())
            .min()
    }

    /// Returns when [`Self::poll_body`] next returns a body.
    pub fn get_next_send_time(&self) -> LocalTime {
        self.announcer.poll_timeout()
    }

    /// Returns the body of a state packet that is due.
    pub fn poll_body(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        self.announcer.poll_body(now)
    }

    /// Returns the view if it changed since the last call.
    pub fn poll_view(&mut self) -> Option<StateView> {
        std::mem::take(&mut self.is_view_changed).then(|| self.view.clone())
    }

    fn is_presenter(&self) -> bool {
        self.floor.presenter_status == PresenterStatus::Presenting
    }

    fn check_presenter(&self) -> Result<(), CommandError> {
        self.is_presenter()
            .then_some(())
            .ok_or(CommandError::NotPresenter)
    }

    fn get_slot_grant(&self, slot: Slot) -> Option<GrantId> {
        match &self.floor.slots[slot.index()] {
            SlotState::Held(holder) => Some(holder.grant),
            SlotState::Free | SlotState::Unknown => None,
        }
    }

    /// Returns the state of `grant`. The own state is current without waiting for its echo.
    fn get_announcement(&self, grant: GrantId) -> Option<&Announcement> {
        if self.floor.floor_status.grant() == Some(grant) {
            return Some(self.announcer.announcement());
        }
        self.collectors[grant.slot.index()]
            .as_ref()
            .filter(|collector| collector.grant == grant)?
            .announcement()
    }

    fn get_presenter_announcement(&self) -> Option<(GrantId, &Announcement)> {
        let grant = self.floor.presenter.as_ref()?.grant;
        let announcement = self.get_announcement(grant)?;
        announcement
            .summary
            .is_presenter
            .then_some((grant, announcement))
    }

    fn update_derived_state(&mut self, now: LocalTime) {
        self.update_queue(now);
        self.update_title(now);

        // Only the user's own questions justify a request for a slot.
        let has_submissions =
            self.floor.presenter.is_some() && self.questions.has_own_submissions();
        let holds_slot = self.floor.floor_status.grant().is_some();
        self.submission_phase = self
            .submission_phase
            .advance(now, has_submissions, holds_slot);
        let presenter = self.floor.presenter.as_ref();
        let submissions = if presenter.is_some_and(|holder| Some(holder.grant) != self.queue_author)
        {
            self.questions.get_hand_over_submissions()
        } else {
            self.questions.get_submissions()
        };
        self.announcer
            .set_items(now, [Item::Submissions(submissions)]);

        let view = self.build_view();
        self.is_view_changed |= view != self.view;
        self.view = view;
    }

    /// A presenter without a description of its own goes on announcing its predecessor's title.
    fn update_title(&mut self, now: LocalTime) {
        let is_inheriting =
            self.is_presenter() && get_description(self.announcer.announcement()).is_empty();
        let inherited_title = is_inheriting.then(|| self.title.clone());
        self.announcer
            .set_items(now, [Item::Title(inherited_title.unwrap_or_default())]);
        let presenter = self.get_presenter_announcement();
        if let Some(title) = presenter.and_then(|(_, announcement)| find_title(announcement)) {
            self.title = title;
        } else if Slot::ALL.map(|slot| self.get_slot_grant(slot)) == [None; SLOT_COUNT] {
            self.title = Arc::default();
        }
    }

    fn update_queue(&mut self, now: LocalTime) {
        while let Some(expiry) = self.expiry_timers.poll_expiry(now) {
            match expiry {
                Expiry::SeminarEnded => self.questions.dismiss_all_questions(),
                Expiry::QueueTimedOut => self.questions.expire_queue(),
            }
        }
        if self.is_presenter() {
            self.questions.apply_local_submissions();
            for slot in Slot::ALL {
                if let Some(submissions) = self.get_submissions(slot) {
                    self.questions.apply_submissions(&submissions);
                }
            }
            self.announcer
                .set_items(now, [Item::Queue(self.questions.queue().clone())]);
            self.queue_author = self.floor.floor_status.grant();
        } else if let Some((grant, announcement)) = self.get_presenter_announcement() {
            let queue = match announcement.get_item(ItemKind::Queue) {
                Some(Item::Queue(queue)) => queue.clone(),
                _ if announcement.summary.has_item[ItemKind::Queue as usize] => return,
                _ => QuestionList::default(),
            };
            self.questions.set_queue(queue);
            self.queue_author = Some(grant);
        }
    }

    fn get_submissions(&self, slot: Slot) -> Option<QuestionList> {
        match self
            .get_announcement(self.get_slot_grant(slot)?)?
            .get_item(ItemKind::Submissions)?
        {
            Item::Submissions(submissions) => Some(submissions.clone()),
            _ => None,
        }
    }

    fn build_view(&self) -> StateView {
        let (presenter, announcement) = self.get_presenter_announcement().unzip();
        StateView {
            holders: Slot::ALL.map(|slot| self.build_holder_state(slot)),
            presenter,
            title: self.title.clone(),
            own_description: get_description(self.announcer.announcement()),
            pointer: announcement.and_then(|announcement| announcement.summary.pointer),
            focus: announcement.map(build_focus).unwrap_or_default(),
            questions: self.questions.queue().questions.clone(),
            own_questions: self.questions.own_questions().into(),
        }
    }

    fn build_holder_state(&self, slot: Slot) -> Option<HolderState> {
        let grant = self.get_slot_grant(slot)?;
        let announcement = self.get_announcement(grant)?;
        Some(HolderState {
            grant,
            sources: announcement.summary.sources,
            stalled_sources: announcement.summary.stalled_sources,
            is_presenter_requested: announcement.summary.is_presenter_requested,
            description: get_description(announcement),
        })
    }
}

fn get_description(announcement: &Announcement) -> Arc<str> {
    match announcement.get_item(ItemKind::Description) {
        Some(Item::Description(text)) => text.clone(),
        _ => Arc::default(),
    }
}

fn build_focus_items(areas: Vec<FocusArea>, scene: SceneId) -> [Item; 2] {
    let rectangles = areas.iter().map(|area| area.rectangle).collect();
    [
        Item::Rectangles(scene, rectangles),
        Item::Labels(areas.into_iter().map(|area| area.label).collect()),
    ]
}

fn build_focus(announcement: &Announcement) -> Focus {
    let mut focus = Focus::default();
    for item in announcement.items.iter().flatten() {
        match item {
            Item::Rectangles(scene, rectangles) => {
                (focus.scene, focus.rectangles) = (*scene, rectangles.clone())
            }
            Item::Labels(labels) if labels.len() == focus.rectangles.len() => {
                focus.labels = labels.clone()
            }
            _ => {}
        }
    }
    focus
}
