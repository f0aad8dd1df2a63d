//! Applies commands, packets and floor changes to the own and the received state.

mod view;

use std::sync::Arc;

use lectern_types::limits::{MAX_DESCRIPTION_BYTES, SLOT_COUNT};
use lectern_types::{
    ChairCommand, CommandError, CountdownId, FloorPolicy, FloorStatus, FloorView, FocusArea,
    GrantId, LocalTime, MediaKind, MediaSet, Pointer, PollId, PresenterStatus, QuestionId, SceneId,
    Slot, SlotState, SpeakerAction, StateView,
};
use lectern_wire::state::{Item, ItemKind, QuestionList, SpeakerReport, StateBody};
use lectern_wire::{Header, ParseError};

use crate::announcer::Announcer;
use crate::chair::Reports;
use crate::collector::{Announcement, Collector};
use crate::expiry::ExpiryTimers;
use crate::seminar::Seminar;
use crate::speaker::{Speaker, SpeakerContext};
use crate::submission::{encode_submissions, parse_submission};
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
    seminar: Seminar,
    speaker: Speaker,
    /// Whether the own request or grant serves only files.
    is_file_only: bool,
    expiry_timers: ExpiryTimers,
    /// The last title that a presenter announced, while any slot has a speaker.
    title: Arc<str>,
    view: StateView,
    is_view_changed: bool,
}

impl SoftState {
    /// Creates empty state. `seed` must be random: question and poll IDs count up from it.
    pub fn new(station_name: Arc<str>, now: LocalTime, seed: u64) -> Self {
        let mut announcer = Announcer::new(now);
        announcer.carousel.budget.name_bytes = station_name.len();
        Self {
            floor: FloorView::default(),
            announcer,
            collectors: Default::default(),
            seminar: Seminar::new(station_name, seed),
            speaker: Speaker::new(seed as u32),
            is_file_only: false,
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
            self.seminar.questions.mark_own_questions();
        }
        let is_rate_reduced = matches!(floor.floor_status, FloorStatus::NoEcho(_));
        self.announcer
            .carousel
            .budget
            .set_batched(now, is_rate_reduced);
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
            for item in [
                Item::Queue(QuestionList::default()),
                Item::Poll(None),
                Item::Answers(None),
                Item::Replies(Arc::default()),
            ] {
                self.announcer.set_items(now, [item]);
            }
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

    /// Charges a schedule of short grants with `body_bytes` to the rate of state packets.
    pub fn record_schedule_packet(&mut self, now: LocalTime, body_bytes: usize) {
        self.announcer.carousel.record_packet(now, body_bytes);
    }

    /// Replaces the own source list. It is `None` unless the user has requested the floor.
    pub fn set_sources(&mut self, now: LocalTime, sources: Option<MediaSet>) {
        self.announcer
            .update_summary(|summary| summary.sources = sources.unwrap_or_default());
        self.update_derived_state(now);
    }

    /// Announces whether the own request or grant serves only files. Its holder is then no speaker.
    pub fn set_file_only(&mut self, now: LocalTime, is_file_only: bool) {
        self.is_file_only = is_file_only;
        self.update_derived_state(now);
    }

    /// Returns whether the presenter keeps one slot free.
    pub fn is_slot_reserved(&self) -> bool {
        self.view.chair.floor_policy.is_slot_reserved
    }

    /// Returns the holder of `slot`, unless it only sends files.
    pub fn find_speaker(&self, slot: Slot) -> Option<GrantId> {
        self.get_slot_grant(slot).filter(|&grant| {
            let announcement = self.get_announcement(grant);
            !announcement.is_some_and(|state| state.summary.report.is_file_only)
        })
    }

    /// Notes that an own source delivered a frame, so that this speaker is not idle.
    pub fn record_frame(&mut self, now: LocalTime) {
        let was_idle = self.speaker.is_idle();
        self.speaker.record_frame(now);
        if was_idle {
            self.update_derived_state(now);
        }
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
        self.seminar.check_not_ended()?;
        self.seminar.questions.ask_question(text)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Withdraws an own question or, as the presenter, dismisses any question.
    pub fn dismiss_question(&mut self, now: LocalTime, id: QuestionId) -> Result<(), CommandError> {
        self.seminar.dismiss_question(id, self.is_presenter())?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Submits this station's votes for each option of the poll with `id`.
    pub fn answer_poll(
        &mut self,
        now: LocalTime,
        id: PollId,
        counts: &[u32],
    ) -> Result<(), CommandError> {
        self.seminar.check_not_ended()?;
        self.seminar.polls.answer_poll(id, counts)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Carries out an action of the presenter.
    pub fn handle_chair_command(
        &mut self,
        now: LocalTime,
        command: ChairCommand,
    ) -> Result<(), CommandError> {
        self.check_presenter()?;
        let own_grant = self.floor.floor_status.grant();
        let grants = Slot::ALL.map(|slot| self.find_speaker(slot));
        let find_speaker =
            |slot: Slot| grants[slot.index()].filter(|&grant| Some(grant) != own_grant);
        self.seminar.handle_command(command, find_speaker)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Starts the own countdown, or keeps it running, because a console shows it.
    pub fn confirm_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        self.handle_timeout(now);
        self.speaker.confirm_countdown(now, id)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Declines the own countdown.
    pub fn decline_countdown(
        &mut self,
        now: LocalTime,
        id: CountdownId,
    ) -> Result<(), CommandError> {
        self.speaker.decline_countdown(now, id)?;
        self.update_derived_state(now);
        Ok(())
    }

    /// Returns the action of a countdown that ran out, once.
    pub fn poll_expired_action(&mut self) -> Option<SpeakerAction> {
        self.speaker.poll_expired_action()
    }

    /// Returns the presenter's decisions that affect who gets a free slot.
    pub fn get_floor_policy(&self) -> FloorPolicy {
        self.view.chair.floor_policy
    }

    /// Returns whether there is a presenter that lacks a question, a withdrawal or an answer of the user.
    pub fn has_submissions(&self) -> bool {
        self.floor.presenter.is_some() && self.seminar.has_own_submissions()
    }

    /// Returns the pending submissions as bodies of at most 1,100 bytes, each of which may arrive
    /// alone or repeatedly. There are none unless [`Self::has_submissions`].
    pub fn get_submission_bodies(&self) -> Vec<Vec<u8>> {
        if !self.has_submissions() {
            return Vec::new();
        }
        encode_submissions(
            self.get_question_submissions(),
            self.seminar.polls.get_submission(),
        )
    }

    /// Handles one of any station's [`Self::get_submission_bodies`]. Only the presenter uses it.
    pub fn handle_submission_body(
        &mut self,
        now: LocalTime,
        body: &[u8],
    ) -> Result<(), ParseError> {
        if self.is_presenter() {
            self.seminar.apply_submission(&parse_submission(body)?);
            self.update_derived_state(now);
        }
        Ok(())
    }

    /// Returns the next deadline other than a transmission.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.expiry_timers
            .poll_timeout()
            .into_iter()
            .chain(self.speaker.poll_timeout())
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
        find_announcement(&self.collectors, grant)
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
        let is_idle = Slot::ALL.map(|slot| self.find_speaker(slot)) == [None; SLOT_COUNT];
        self.expiry_timers.set_channel_idle(now, is_idle);
        self.update_seminar(now);
        self.update_speaker(now);
        self.update_title(now, is_idle);

        self.announcer
            .set_items(now, [Item::Submissions(self.get_question_submissions())]);
        self.announcer.set_items(
            now,
            [Item::PollSubmission(self.seminar.polls.get_submission())],
        );

        let view = self.build_view();
        self.is_view_changed |= view != self.view;
        self.view = view;
    }

    /// A presenter without a description of its own goes on announcing its predecessor's title.
    fn update_title(&mut self, now: LocalTime, is_channel_idle: bool) {
        let is_inheriting =
            self.is_presenter() && get_description(self.announcer.announcement()).is_empty();
        let inherited_title = is_inheriting.then(|| self.title.clone());
        self.announcer
            .set_items(now, [Item::Title(inherited_title.unwrap_or_default())]);
        let presenter = self.get_presenter_announcement();
        if let Some(title) = presenter.and_then(|(_, announcement)| find_title(announcement)) {
            self.title = title;
        } else if is_channel_idle {
            self.title = Arc::default();
        }
    }

    fn update_seminar(&mut self, now: LocalTime) {
        while let Some(expiry) = self.expiry_timers.poll_expiry(now) {
            self.seminar.handle_expiry(expiry);
        }
        let own_grant = self.floor.floor_status.grant();
        if self.is_presenter() {
            self.seminar.questions.apply_local_submissions();
            let grants = Slot::ALL.map(|slot| self.get_slot_grant(slot));
            for grant in grants
                .into_iter()
                .flatten()
                .filter(|&grant| Some(grant) != own_grant)
            {
                let announcement = find_announcement(&self.collectors, grant);
                for item in announcement
                    .iter()
                    .flat_map(|state| state.items.iter().flatten())
                {
                    self.seminar.apply_submission(item);
                }
            }
            for item in self.seminar.update_as_presenter(&self.get_reports()) {
                self.announcer.set_items(now, [item]);
            }
            self.seminar.queue_author = own_grant;
        } else {
            let grant = self.get_presenter_announcement().map(|(grant, _)| grant);
            let announcement = grant.and_then(|grant| find_announcement(&self.collectors, grant));
            self.seminar.follow_presenter(grant.zip(announcement));
        }
        let directives = self.is_presenter().then_some(self.seminar.directives);
        self.announcer
            .update_summary(|summary| summary.directives = directives.unwrap_or_default());
    }

    fn update_speaker(&mut self, now: LocalTime) {
        let grant = self
            .floor
            .floor_status
            .grant()
            .filter(|_| !self.is_file_only);
        let summary = self.announcer.announcement().summary;
        let directives = self.seminar.directives;
        let context = SpeakerContext {
            grant,
            has_audio: summary.sources.contains(MediaKind::Audio),
            has_live_screen: summary.sources.contains(MediaKind::Screen)
                && !summary.stalled_sources.contains(MediaKind::Screen),
            are_all_slots_held: Slot::ALL
                .iter()
                .all(|&slot| self.get_slot_grant(slot).is_some()),
            request: grant.and_then(|grant| {
                directives.requests[grant.slot.index()]
                    .filter(|request| request.nonce == grant.nonce)
            }),
        };
        self.speaker.update_countdown(now, context);
        let is_accepted = grant.is_some() && self.seminar.get_floor_policy().is_called;
        let report = SpeakerReport {
            is_idle: self.speaker.is_idle(),
            is_file_only: self.is_file_only,
            accepted_call_id: directives.called_id.filter(|_| is_accepted),
            countdown: self.speaker.get_reported_countdown(),
        };
        self.announcer
            .update_summary(|summary| summary.report = report);
    }

    fn get_reports(&self) -> Reports {
        Slot::ALL.map(|slot| {
            let grant = self.get_slot_grant(slot)?;
            let report = self
                .get_announcement(grant)
                .map(|state| state.summary.report);
            Some((grant, report.unwrap_or_default()))
        })
    }

    fn get_question_submissions(&self) -> QuestionList {
        let presenter = self.floor.presenter.as_ref();
        if presenter.is_some_and(|holder| Some(holder.grant) != self.seminar.queue_author) {
            self.seminar.questions.get_hand_over_submissions()
        } else {
            self.seminar.questions.get_submissions()
        }
    }
}

fn find_announcement(
    collectors: &[Option<Collector>; SLOT_COUNT],
    grant: GrantId,
) -> Option<&Announcement> {
    collectors[grant.slot.index()]
        .as_ref()
        .filter(|collector| collector.grant == grant)?
        .announcement()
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
