//! Applies packets, floor changes and commands to the own and the received state.
//!
//! Every input ends in [`SoftState::update_derived_state`], which chooses the seminar, merges what the
//! holders announce, and derives what this station stores, announces, submits and shows.

mod answering;
mod asking;
mod chairing;
mod description;
mod focus;
mod following;
mod persistence;
mod presenting;
mod resumption;
mod selection;
mod speaking;
mod submissions;
mod view;

use std::sync::Arc;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    CommandError, FloorStatus, FloorView, GrantId, LocalTime, PresenterStatus, QuestionId,
    SeminarChoice, SeminarId, Slot, SlotState, StateView,
};
use lectern_wire::state::{Directives, SeminarPoint, StateBody};
use lectern_wire::{Header, ParseError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::description::DescriptionState;
use self::following::HeardItems;
use self::presenting::Role;
pub use self::resumption::StateCheckpoint;
use self::resumption::{InterruptedRole, RoleCheckpoint};
use self::submissions::Outbox;
use crate::announcer::Announcer;
use crate::chair::Chair;
use crate::collector::{Announcement, Change, Collector};
use crate::own_answers::OwnAnswers;
use crate::own_questions::OwnQuestions;
use crate::poll_records::PollRecords;
use crate::seminar::{KnownSeminars, Seminar};
use crate::speaker::Speaker;
use crate::storage::Storage;

/// The soft state of one station, without I/O.
///
/// The driver passes it every change of the [`FloorView`] and every state packet, and calls
/// [`Self::poll_body`] while it may transmit.
pub struct SoftState {
    floor: FloorView,
    /// The seminar that each slot's grant description names.
    described_ids: [Option<SeminarId>; SLOT_COUNT],
    announcer: Announcer,
    collectors: [Option<Collector>; SLOT_COUNT],
    speaker: Speaker,
    /// Whether the own request or grant serves only files.
    is_file_only: bool,
    /// Whether the user has used the channel since the start. Until then the station sends nothing.
    has_used_channel: bool,
    /// Draws the IDs of seminars and polls.
    rng: ChaCha8Rng,

    seminars: KnownSeminars,
    /// The seminar that is shown: the one on air, or else the last that was.
    current_id: Option<SeminarId>,
    /// When that seminar went off air.
    off_air_time: Option<LocalTime>,
    /// The own grant, and the seminar in which this station speaks under it.
    spoken_seminar: Option<(GrantId, SeminarId)>,
    /// What the user chose for the next presenter role.
    choice: Option<SeminarChoice>,
    heard: HeardItems,
    /// The grant of the last presenter's summary, which may be the own one, and when that arrived.
    last_presenter: Option<(GrantId, LocalTime)>,
    /// The decisions of the present presenter, which may be this station.
    directives: Directives,

    role: Option<Role>,
    chair: Chair,
    /// The own grant whose presenter role the user gave up.
    released_role_grant: Option<GrantId>,
    /// The own grant under which the user ended a seminar, unless this station has presented another since.
    own_end: Option<(GrantId, SeminarPoint)>,
    /// The grant of the newest release that said that its user had ended a seminar.
    released_ending_grant: Option<GrantId>,
    interrupted_role: Option<InterruptedRole>,
    /// The role that an earlier process held under a resumable grant, until this one presents under another.
    resumed_role: Option<RoleCheckpoint>,
    /// Whether this process has presented or released the floor, so that a role on a disk is outdated.
    is_stored_role_outdated: bool,
    /// The hash of the own focus areas, once they have been set.
    focus_hash: Option<u64>,

    description: DescriptionState,
    own_questions: OwnQuestions,
    /// When the newest own question was asked.
    last_ask_time: Option<LocalTime>,
    /// The questions that students withdrew, which are sent even if the user has not used the channel.
    student_withdrawal_ids: Vec<QuestionId>,
    own_answers: OwnAnswers,
    poll_records: PollRecords,
    outbox: Outbox,

    is_storage_enabled: bool,
    has_restored_state: bool,
    storage: Storage,
    /// The local time at which the wall clock read 0.
    unix_epoch: LocalTime,
    view: StateView,
    is_view_changed: bool,
}

impl SoftState {
    /// Creates empty state. `seed` must be random: it draws the IDs of seminars, questions and polls.
    pub fn new(station_name: Arc<str>, now: LocalTime, seed: u64) -> Self {
        let mut announcer = Announcer::new(now);
        announcer.carousel.budget.name_bytes = station_name.len();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            floor: FloorView::default(),
            described_ids: Default::default(),
            announcer,
            collectors: Default::default(),
            speaker: Speaker::new(rng.random()),
            is_file_only: false,
            has_used_channel: false,
            seminars: KnownSeminars::default(),
            current_id: None,
            off_air_time: None,
            spoken_seminar: None,
            choice: None,
            heard: HeardItems::default(),
            last_presenter: None,
            directives: Directives::default(),
            role: None,
            chair: Chair::new(rng.random()),
            released_role_grant: None,
            own_end: None,
            released_ending_grant: None,
            interrupted_role: None,
            resumed_role: None,
            is_stored_role_outdated: false,
            focus_hash: None,
            description: DescriptionState::default(),
            own_questions: OwnQuestions::new(station_name.clone(), rng.random()),
            last_ask_time: None,
            student_withdrawal_ids: Vec::new(),
            own_answers: OwnAnswers::new(station_name, rng.random()),
            poll_records: PollRecords::default(),
            outbox: Outbox::new(rng.random()),
            is_storage_enabled: false,
            has_restored_state: false,
            storage: Storage::default(),
            unix_epoch: now,
            view: StateView::default(),
            is_view_changed: false,
            rng,
        }
    }

    /// Draws all later IDs of seminars and polls from `seed`, so that those of a copy of this memory differ.
    pub fn reseed_generator(&mut self, seed: u64) {
        self.rng = ChaCha8Rng::seed_from_u64(seed);
    }

    /// Sets the seminar that each slot's grant description names, before the floor view that has them.
    pub fn set_described_seminars(&mut self, ids: [Option<SeminarId>; SLOT_COUNT]) {
        self.described_ids = ids;
    }

    /// Applies the result of arbitration. Losing the presenter role clears the pointer and the focus.
    pub fn handle_floor_view(&mut self, now: LocalTime, floor: FloorView) {
        let is_rate_reduced = matches!(floor.floor_status, FloorStatus::NoEcho(_));
        (self.announcer.carousel.budget).set_batched(now, is_rate_reduced);
        self.detect_interruption(now, floor.floor_status.grant());
        self.floor = floor;
        let is_presenter = self.is_presenter();
        self.announcer.update_summary(|summary| {
            summary.is_presenter = is_presenter;
            summary.is_presenter_requested =
                self.floor.presenter_status == PresenterStatus::Waiting;
        });
        if !is_presenter {
            self.clear_pointer_and_focus(now);
        }
        self.update_derived_state(now);
    }

    /// Handles an authenticated state packet. Only the holder of a slot is heard in it.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: StateBody<'_>,
    ) -> Result<(), ParseError> {
        let grant = header.grant;
        if self.get_slot_grant(grant.slot) != Some(grant) {
            return Ok(());
        }
        let collector = &mut self.collectors[grant.slot.index()];
        collector.take_if(|collector| collector.grant != grant);
        let mut change = (collector.get_or_insert_with(|| Collector::new(grant)))
            .handle_body(header.sequence, body)?;
        if let StateBody::Summary(summary) = &body
            && self.record_summary(arrival_time, grant, summary)
        {
            change = Change::State;
        }
        match change {
            Change::None => {}
            Change::Pointer => self.update_pointer_view(),
            Change::State => self.update_derived_state(now),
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

    /// Returns the rate that this station's share of control traffic leaves for its announcements.
    pub fn get_announcement_rate_bps(&self) -> u32 {
        self.announcer.carousel.budget.get_announcement_rate_bps()
    }

    /// Charges a claim or control packet with `body_bytes` to this station's share of control traffic.
    pub fn record_arbitration_packet(&mut self, now: LocalTime, body_bytes: usize) {
        (self.announcer.carousel.budget).record_arbitration_packet(now, body_bytes);
    }

    /// Charges a schedule of short grants with `body_bytes` to the rate of state packets.
    pub fn record_schedule_packet(&mut self, now: LocalTime, body_bytes: usize) {
        self.announcer.carousel.record_packet(now, body_bytes);
    }

    /// Returns the seminar that this station's grant description names. It names no draft.
    pub fn get_described_seminar_id(&self) -> Option<SeminarId> {
        let summary = &self.announcer.announcement().summary;
        (summary.seminar_id).filter(|_| summary.lifecycle.is_confirmed && !self.is_file_only)
    }

    /// Returns the holder of `slot`, unless it only sends files.
    pub fn find_speaker(&self, slot: Slot) -> Option<GrantId> {
        self.get_slot_grant(slot).filter(|&grant| {
            let announcement = self.get_announcement(grant);
            !announcement.is_some_and(|state| state.summary.report.is_file_only)
        })
    }

    /// Returns the next deadline other than a transmission.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        [
            self.role.as_ref().and_then(Role::poll_timeout),
            (self.interrupted_role.as_ref()).map(InterruptedRole::get_deadline),
            self.get_reopening_time()
                .filter(|_| self.view.seminar.is_closed),
            self.speaker.poll_timeout(),
            self.outbox.relay_backoff.poll_timeout(),
            self.storage.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns when [`Self::poll_body`] next returns a body.
    pub fn get_next_send_time(&self) -> LocalTime {
        self.announcer.poll_timeout()
    }

    /// Returns the body of a state packet that is due.
    pub fn poll_body(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        // A process that was paused may send before it handles its timeouts.
        if let Some(role) = &mut self.role {
            role.expire_exclusive_writes(now);
            (self.announcer)
                .update_summary(|summary| role.name_exclusive_writes(&mut summary.directives));
        }
        let id = self.announcer.announcement().summary.seminar_id;
        let seminar = id.and_then(|id| self.seminars.find_seminar_mut(id));
        let clock = seminar.map(|seminar| {
            if self.role.is_some() {
                seminar.record_presenter(now);
            }
            seminar.clock.read_version(now)
        });
        self.announcer.poll_body(now, clock.unwrap_or_default())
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

    fn check_not_ended(&self) -> Result<(), CommandError> {
        let is_closed =
            (self.role.as_ref()).map_or(self.view.seminar.is_closed, |role| role.has_ended);
        (!is_closed).then_some(()).ok_or(CommandError::SeminarEnded)
    }

    fn get_current_seminar(&self) -> Option<&Seminar> {
        self.seminars.find_seminar(self.current_id?)
    }

    fn get_current_seminar_mut(&mut self) -> Option<&mut Seminar> {
        self.seminars.find_seminar_mut(self.current_id?)
    }

    fn get_own_grant(&self) -> Option<GrantId> {
        self.floor.floor_status.grant()
    }

    fn get_slot_grant(&self, slot: Slot) -> Option<GrantId> {
        match &self.floor.slots[slot.index()] {
            SlotState::Held(holder) => Some(holder.grant),
            SlotState::Free | SlotState::Unknown => None,
        }
    }

    /// Returns the state of `grant`. The own state is current without waiting for its echo.
    fn get_announcement(&self, grant: GrantId) -> Option<&Announcement> {
        if self.get_own_grant() == Some(grant) {
            return Some(self.announcer.announcement());
        }
        self.collectors[grant.slot.index()]
            .as_ref()
            .filter(|collector| collector.grant == grant)?
            .announcement()
    }

    /// Lists the state of the other holders whose summary has arrived.
    fn iter_other_announcements(&self) -> impl Iterator<Item = (GrantId, &Announcement)> {
        let grants = Slot::ALL
            .into_iter()
            .filter_map(|slot| self.get_slot_grant(slot));
        (grants.filter(|&grant| Some(grant) != self.get_own_grant()))
            .filter_map(|grant| Some((grant, self.get_announcement(grant)?)))
    }

    /// A presenter with a cut downlink stops naming itself, and goes on presenting.
    fn get_presenter_grant(&self) -> Option<GrantId> {
        match self.is_presenter() {
            true => self.get_own_grant(),
            false => Some(self.floor.presenter.as_ref()?.grant),
        }
    }

    fn get_presenter_announcement(&self) -> Option<(GrantId, &Announcement)> {
        let grant = self.get_presenter_grant()?;
        let announcement = self.get_announcement(grant)?;
        (announcement.summary.is_presenter).then_some((grant, announcement))
    }

    fn update_derived_state(&mut self, now: LocalTime) {
        self.interrupted_role
            .take_if(|role| role.get_deadline() <= now);
        self.merge_lifecycles(now);
        self.collect_heard_answers();
        // A new presenter's first presentation does not wait for a write, so only the second admits entries.
        if self.is_presenter() && self.role.is_none() {
            self.start_role(now);
            let presentation = self.build_presentation(now);
            self.update_storage(presentation);
        }
        let presentation = match self.is_presenter() {
            true => self.update_role(now),
            false => {
                self.follow_speakers(now);
                None
            }
        };
        self.update_poll_record();
        self.update_air_status(now);
        self.update_storage(presentation);
        self.announce_seminar(now);
        self.update_speaker(now);
        self.update_submissions(now);

        let view = self.build_view(now);
        self.is_view_changed |= view != self.view;
        self.view = view;
    }
}
