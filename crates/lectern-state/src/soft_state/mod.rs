//! Applies packets and floor changes to the own and the received state. Each submodule adds one kind of state.

mod chairing;
mod description;
mod focus;
mod lifetime;
mod persistence;
mod resumption;
mod speaking;
mod students;
mod submissions;
mod view;

use std::sync::Arc;

use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    CommandError, FloorStatus, FloorView, GrantId, LocalTime, PresenterStatus, QuestionId,
    SeminarId, Slot, SlotState, StateView,
};
use lectern_wire::state::StateBody;
use lectern_wire::{Header, ParseError};

pub use self::resumption::StateCheckpoint;
use self::resumption::{InterruptedRole, RoleCheckpoint};
use crate::announcer::Announcer;
use crate::collector::{Announcement, Collector};
use crate::expiry::{ChannelUse, ExpiryTimers, PRESENTER_TIMEOUT};
use crate::packet_times::PacketTimes;
use crate::relay::RelayBackoff;
use crate::seminar::Seminar;
use crate::speaker::Speaker;
use crate::storage::Storage;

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
    /// The own grant whose presenter role the user gave up, until the floor view shows no presenter.
    released_role_grant: Option<GrantId>,
    /// Whether the user has used the channel since the start. Until then the station sends nothing.
    has_used_channel: bool,
    /// The questions that students withdrew before that, whose withdrawal is the one exception.
    student_withdrawal_ids: Vec<lectern_types::QuestionId>,
    relay_backoff: RelayBackoff,
    are_submissions_changed: bool,
    is_storage_enabled: bool,
    has_restored_state: bool,
    /// Whether the user has entered or discarded a description since the start.
    has_entered_description: bool,
    /// When the file was written whose description this process has restored.
    description_store_time: Option<LocalTime>,
    /// The own grant under which the user ended the seminar, unless this station has presented another since.
    ending_grant: Option<GrantId>,
    /// The grant of the newest release that said that its user had ended a seminar.
    released_ending_grant: Option<GrantId>,
    /// The wall time of the stored state, if that was merged as unexpired.
    unexpired_write_time_s: Option<u32>,
    /// The nonce of the presenter whose queue an earlier process stored.
    restored_author_nonce: Option<u64>,
    storage: Storage,
    interrupted_role: Option<InterruptedRole>,
    /// The role that an earlier process held under a resumable grant, until this one presents under another.
    resumed_role: Option<RoleCheckpoint>,
    /// The grant that an earlier process held after a user had given up the presenter role.
    vacancy_grant: Option<GrantId>,
    /// The local time at which the wall clock read 0.
    unix_epoch: LocalTime,
    /// When this process first named a presenter, which may be itself.
    first_presenter_time: Option<LocalTime>,
    /// When this station last sent or heard a presenter's summary, or named a new presenter.
    last_presenter_time: LocalTime,
    /// When this station last heard a speaker's state, which may be its own echo.
    last_speaker_time: LocalTime,
    /// The hash of the own focus areas, once they have been set.
    focus_hash: Option<u64>,
    /// The seminar that a presenter's summary last showed as running, and when that was sent or arrived.
    running_time: Option<(SeminarId, LocalTime)>,
    /// The last seminar that a user ended, and a time until which it is known to have run.
    end_time: Option<(SeminarId, LocalTime)>,
    /// The latest time at which each own question that waits for a presenter can have been asked.
    ask_times: Vec<(QuestionId, LocalTime)>,
    /// When the newest question was asked that waits for any presenter.
    last_ask_time: Option<LocalTime>,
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
            released_role_grant: None,
            has_used_channel: false,
            student_withdrawal_ids: Vec::new(),
            relay_backoff: RelayBackoff::new(seed),
            are_submissions_changed: false,
            is_storage_enabled: false,
            has_restored_state: false,
            has_entered_description: false,
            description_store_time: None,
            ending_grant: None,
            released_ending_grant: None,
            unexpired_write_time_s: None,
            restored_author_nonce: None,
            storage: Storage::default(),
            interrupted_role: None,
            resumed_role: None,
            vacancy_grant: None,
            unix_epoch: now,
            first_presenter_time: None,
            last_presenter_time: now,
            last_speaker_time: now,
            focus_hash: None,
            running_time: None,
            end_time: None,
            ask_times: Vec::new(),
            last_ask_time: None,
            view: StateView::default(),
            is_view_changed: false,
        }
    }

    /// Applies the result of arbitration. Losing the presenter role clears the pointer and the focus.
    pub fn handle_floor_view(&mut self, now: LocalTime, floor: FloorView) {
        let is_rate_reduced = matches!(floor.floor_status, FloorStatus::NoEcho(_));
        self.announcer
            .carousel
            .budget
            .set_batched(now, is_rate_reduced);
        self.detect_interruption(now, floor.floor_status.grant());
        self.floor = floor;
        self.record_presenter(now);
        let is_presenter = self.is_presenter();
        self.released_role_grant.take_if(|_| is_presenter);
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
        let report = match &body {
            StateBody::Summary(summary) => Some(summary.report),
            _ => (self.get_announcement(grant)).map(|announcement| announcement.summary.report),
        };
        if report.is_some_and(|report| !report.is_file_only) {
            self.record_speaker(arrival_time);
        }
        // The last summary outlasts an outage, so only a new one shows that its seminar is on.
        let directives = match &body {
            StateBody::Summary(summary)
                if summary.is_presenter && self.get_presenter_grant() == Some(grant) =>
            {
                Some(summary.directives)
            }
            _ => None,
        };
        let times = PacketTimes {
            send_time: header.send_time,
            arrival_time,
        };
        if let Some(directives) = &directives {
            self.seminar
                .polls
                .opening
                .handle_summary(grant, times, directives);
        }
        let collector = &mut self.collectors[grant.slot.index()];
        collector.take_if(|collector| collector.grant != grant);
        if collector
            .get_or_insert_with(|| Collector::new(grant))
            .handle_body(header.sequence, body)?
        {
            self.update_derived_state(now);
        }
        if let Some(directives) = &directives {
            self.handle_presenter_summary(now, times, directives);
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
        self.announcer
            .carousel
            .budget
            .record_arbitration_packet(now, body_bytes);
    }

    /// Charges a schedule of short grants with `body_bytes` to the rate of state packets.
    pub fn record_schedule_packet(&mut self, now: LocalTime, body_bytes: usize) {
        self.announcer.carousel.record_packet(now, body_bytes);
    }

    /// Returns the seminar that this station names whenever it holds a slot.
    pub fn get_announced_seminar_id(&self) -> Option<SeminarId> {
        self.announcer.announcement().summary.seminar_id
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
        self.expiry_timers
            .poll_timeout()
            .into_iter()
            .chain(self.speaker.poll_timeout())
            .chain(self.relay_backoff.poll_timeout())
            .chain(self.storage.poll_timeout())
            .min()
    }

    /// Returns when [`Self::poll_body`] next returns a body.
    pub fn get_next_send_time(&self) -> LocalTime {
        self.announcer.poll_timeout()
    }

    /// Returns the body of a state packet that is due.
    pub fn poll_body(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        // A presenter that was paused for the whole timeout has not noticed yet that it lost the role.
        if self.is_presenter() && now - self.last_presenter_time < PRESENTER_TIMEOUT {
            self.last_presenter_time = now;
        }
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

    fn is_channel_idle(&self) -> bool {
        self.get_channel_use() == ChannelUse::Idle
    }

    fn get_channel_use(&self) -> ChannelUse {
        if self.floor.floor_status.grant().is_some() && !self.is_file_only {
            return ChannelUse::Speaker;
        }
        let grants = (Slot::ALL.into_iter()).filter_map(|slot| self.find_speaker(slot));
        let uses = grants.map(|grant| match self.get_announcement(grant) {
            Some(_) => ChannelUse::Speaker,
            None => ChannelUse::Unknown,
        });
        uses.max().unwrap_or_default()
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

    /// A presenter with a cut downlink stops naming itself, and goes on presenting.
    fn get_presenter_grant(&self) -> Option<GrantId> {
        match self.is_presenter() {
            true => self.floor.floor_status.grant(),
            false => Some(self.floor.presenter.as_ref()?.grant),
        }
    }

    fn get_presenter_announcement(&self) -> Option<(GrantId, &Announcement)> {
        let grant = self.get_presenter_grant()?;
        let announcement = self.get_announcement(grant)?;
        announcement
            .summary
            .is_presenter
            .then_some((grant, announcement))
    }

    /// Returns what the wall clock, as it is now set, reads at `time`.
    fn convert_to_unix_time(&self, time: LocalTime) -> u32 {
        u32::try_from((time - self.unix_epoch).as_secs()).unwrap_or(u32::MAX)
    }

    fn update_derived_state(&mut self, now: LocalTime) {
        self.seminar.polls.unix_time_s = self.convert_to_unix_time(now);
        self.update_expiry(now);
        self.interrupted_role.take_if(|role| role.deadline <= now);
        // A new presenter's first presentation does not wait for a write, so only the second has submissions.
        if self.is_presenter() && self.storage.confirmed.presentation.is_none() {
            let presentation = self.update_seminar(now);
            self.update_storage(presentation);
        }
        let presentation = self.update_seminar(now);
        self.record_end_time(now);
        self.seminar.polls.record_current_poll(now);
        self.update_title(now);
        self.update_storage(presentation);
        self.announce_presentation(now);
        self.update_speaker(now);
        self.update_submissions(now);

        let view = self.build_view();
        self.is_view_changed |= view != self.view;
        self.view = view;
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
