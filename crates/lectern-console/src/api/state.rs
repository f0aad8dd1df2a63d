//! The body of `GET /api/state`.

use std::sync::{Arc, LazyLock};

use lectern_station::{
    AudioLoss, DeckView, FilesView, SentScreen, ShownDeckView, SourceChoices, StationHandle,
};
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Countdown, FloorStatus, FloorView, Focus, GrantId, HandOverStatus, LinkStats, MediaKind,
    MediaRates, MediaSet, OwnAnswer, Pointer, PresenterStatus, Question, QuestionStatus, SceneId,
    Slot, SlotState, StateView, WaitReason,
};
use serde::{Deserialize, Serialize};

use super::{
    Area, CountdownResponse, GrantText, LessonResponse, PollRecordResponse, PollResponse, Position,
    QuestionIdText, ReplyResponse,
};

/// Random, because the kernel's process ID can repeat after a reboot or in a container.
static PROCESS_ID: LazyLock<u64> = LazyLock::new(rand::random);

/// Everything that a station shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateResponse {
    /// The display name of this station.
    pub name: Arc<str>,
    /// Changes whenever the station restarts.
    #[serde(default)]
    pub process_id: String,
    /// Whether the station is shutting down, which releases its floor.
    #[serde(default)]
    pub is_stopping: bool,
    /// The slots, by index.
    pub slots: [SlotResponse; SLOT_COUNT],
    /// The display name of the presenter.
    pub presenter: Option<Arc<str>>,
    /// The grant of the presenter.
    pub presenter_grant: Option<GrantText>,
    /// The display name of a presenter that fell silent, until it is heard again or replaced.
    pub lost_presenter: Option<Arc<str>>,
    /// The title of the seminar, which survives a change of presenter.
    pub title: Arc<str>,
    /// The presenter's pointer, unless it is hidden.
    pub pointer: Option<Position>,
    /// The presenter's focus areas.
    pub focus: FocusResponse,
    /// What this station sends in place of `pointer` and `focus`, while it presents and names no presenter.
    #[serde(default)]
    pub unechoed_overlay: Option<OverlayResponse>,
    /// The question queue, oldest first.
    pub questions: Vec<QuestionResponse>,
    /// The presenter's newest replies, oldest first.
    pub replies: Vec<ReplyResponse>,
    /// The hand or question whose station is asked to go on air.
    pub called_question: Option<QuestionIdText>,
    /// Whether the presenter keeps one slot free for questions.
    pub slot_reserved: bool,
    /// The seminar that is on air, or else the last that was.
    #[serde(default)]
    pub seminar_id: Option<super::SeminarIdText>,
    /// Whether a speaker is on air in that seminar.
    #[serde(default)]
    pub seminar_on_air: bool,
    /// Whether a user has ended the seminar, until the next one or for 15 minutes off air.
    pub seminar_ended: bool,
    /// The former presenters that were heard to have ended a seminar, even if this station missed their turns.
    #[serde(default)]
    pub ending_grants: Vec<GrantText>,
    /// The current poll.
    pub poll: Option<PollResponse>,
    /// The polls during which this station presented, oldest first.
    pub poll_records: Vec<PollRecordResponse>,
    /// This station's own deck, whether or not it is on air.
    pub deck: Option<DeckView>,
    /// The pages that each slot's holder has shown.
    #[serde(default)]
    pub shown_decks: [Option<ShownDeckView>; SLOT_COUNT],
    /// The files that this station sends and receives.
    #[serde(default)]
    pub files: FilesView,
    /// This station's own requests and capabilities.
    pub own: OwnStatus,
    /// Reception counters.
    pub link: LinkStats,
    /// The other speakers' audio that missed the playout deadline.
    #[serde(default)]
    pub audio_loss: AudioLoss,
    /// Whether the seminar is recorded, and what this station lacks of it.
    #[serde(default)]
    pub lesson: LessonResponse,
    /// Datagrams that this host's kernel dropped.
    pub local_drop_count: u64,
    /// What an operator should look into.
    pub problems: Vec<lectern_station::Problem>,
}

/// Whether a slot is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Occupancy {
    /// A station holds the slot.
    Held,
    /// No grant exists.
    Free,
    /// A grant that this station has not heard of may exist.
    Unknown,
}

/// One slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotResponse {
    /// Whether the slot is held.
    pub state: Occupancy,
    /// The display name of the holder.
    pub holder: Option<Arc<str>>,
    /// The grant of the holder.
    pub grant: Option<GrantText>,
    /// The time since the holder was last heard, here or at a relaying station.
    pub silence_ms: Option<u32>,
    /// The holder's source list, once it has arrived.
    pub sources: Option<MediaSet>,
    /// Whether the holder's RTP screen input has stopped, so its last picture may be stale.
    pub screen_stalled: bool,
    /// Whether the holder is waiting for the presenter role.
    pub presenter_requested: bool,
    /// Whether the holder has had no live source for a minute.
    pub idle: bool,
    /// Whether the holder has the slot only to send files.
    #[serde(default)]
    pub sending_file: bool,
    /// The holder's countdown. The presenter keeps the outcome of its last request.
    pub countdown: Option<Countdown>,
    /// The holder's session description, whose first line is the title.
    pub description: Option<Arc<str>>,
}

/// The presenter's focus areas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FocusResponse {
    /// The grant that announced the areas and the pointer.
    pub grant: Option<GrantText>,
    /// The only scene over which the areas may be drawn.
    pub scene: SceneId,
    /// The areas.
    pub areas: Vec<Area>,
}

/// A presenter's pointer and focus areas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OverlayResponse {
    /// The pointer, unless it is hidden.
    pub pointer: Option<Position>,
    /// The focus areas.
    pub focus: FocusResponse,
}

/// A typed question or a raised hand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuestionResponse {
    /// The ID for `DELETE /api/questions/ID`.
    pub id: QuestionIdText,
    /// The display name of the asking station.
    pub asker: String,
    /// The question. Empty text is a raised hand.
    pub text: String,
    /// Whether the presenter's queue lists it.
    pub status: QuestionStatus,
}

/// The state of this station's floor request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloorPhase {
    /// No request is pending.
    Idle,
    /// A request is pending.
    Waiting,
    /// The station holds a slot and sends media.
    OnAir,
}

/// An offer of the presenter role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandOverResponse {
    /// The grant to which the role is offered.
    pub grant: GrantText,
    /// The outcome so far.
    pub status: HandOverStatus,
}

/// This station's own requests and capabilities.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnStatus {
    /// The state of the floor request.
    pub floor: FloorPhase,
    /// Whether the station is on air without an echo, and so sends only audio, screen and pointer.
    pub blind: bool,
    /// Why the floor request is still pending.
    pub wait_reason: Option<WaitReason>,
    /// The sources of the pending or granted floor request.
    pub requested_media: Option<MediaSet>,
    /// Tells the floor request from the earlier ones of this process.
    #[serde(default)]
    pub request_number: Option<u64>,
    /// The grant that this station holds.
    pub grant: Option<GrantText>,
    /// What this station's screen shows on air.
    pub screen: Option<SentScreen>,
    /// The state of the presenter request.
    pub presenter: PresenterStatus,
    /// This station's newest offer of the presenter role.
    #[serde(default)]
    pub hand_over: Option<HandOverResponse>,
    /// The description that this station announces whenever it holds a slot.
    pub description: Arc<str>,
    /// The questions that this station asked, oldest first.
    pub questions: Vec<QuestionResponse>,
    /// Whether the presenter calls on this station.
    pub called: bool,
    /// This station's answer to the current poll.
    pub answer: Option<OwnAnswer>,
    /// This station's newest countdown.
    pub countdown: Option<CountdownResponse>,
    /// The number of questions that `POST /api/questions/undo` would restore.
    pub undo_question_count: usize,
    /// Whether the station has an uplink.
    pub can_transmit: bool,
    /// The inputs given on the command line or in the configuration file.
    pub configured_inputs: MediaSet,
    /// The inputs that a client's capture replaces.
    #[serde(default)]
    pub captured_media: MediaSet,
    /// Whether the screen's sound is off air until the floor request has `audio`.
    #[serde(default)]
    pub screen_sound_muted: bool,
    /// Changes with the content that `--screen-input` or `PUT /api/screen` names, and not with the process.
    #[serde(default)]
    pub screen_content_id: u32,
    /// The request and its sources as users last chose them.
    #[serde(default)]
    pub choices: SourceChoices,
    /// What users had chosen when the previous process ended.
    #[serde(default)]
    pub earlier_choices: SourceChoices,
    /// The encoded rates that fit the slot.
    pub media_rates: MediaRates,
    /// The audio deadline, counted from capture.
    pub playout_delay_ms: u64,
}

impl StateResponse {
    /// Reads the current state of `station`.
    pub(crate) fn read(station: &StationHandle) -> Self {
        let info = station.get_info();
        let (floor, state) = station.get_views();
        let status = station.get_status();
        let (floor_phase, wait_reason) = match floor.floor_status {
            _ if station.is_file_only() => (FloorPhase::Idle, None),
            FloorStatus::Idle => (FloorPhase::Idle, None),
            FloorStatus::Waiting(reason) => (FloorPhase::Waiting, Some(reason)),
            FloorStatus::OnAir(_) | FloorStatus::NoEcho(_) => (FloorPhase::OnAir, None),
        };
        // A client must not see a revision without the choices that it counts.
        let (choices, earlier_choices) = station.get_source_choices();
        let (requested_media, request_number) = station.get_floor_request().unzip();
        Self {
            name: info.name.clone(),
            process_id: format!("{:016x}", *PROCESS_ID),
            slots: Slot::ALL.map(|slot| SlotResponse::new(slot, &floor, &state)),
            presenter: floor.presenter.as_ref().map(|holder| holder.name.clone()),
            presenter_grant: floor
                .presenter
                .as_ref()
                .map(|holder| GrantText(holder.grant)),
            lost_presenter: station.get_lost_presenter(),
            title: state.title.clone(),
            pointer: state.pointer.map(to_position),
            focus: FocusResponse::new(state.presenter, &state.focus),
            unechoed_overlay: state.unechoed_overlay.as_ref().map(|(pointer, focus)| {
                OverlayResponse {
                    pointer: pointer.map(to_position),
                    focus: FocusResponse::new(floor.floor_status.grant(), focus),
                }
            }),
            questions: state
                .questions
                .iter()
                .map(|question| QuestionResponse::new(question, QuestionStatus::Queued))
                .collect(),
            replies: state.replies.iter().map(Into::into).collect(),
            called_question: state.chair.called_id.map(QuestionIdText),
            slot_reserved: state.chair.floor_policy.is_slot_reserved,
            seminar_id: state.seminar.id.map(super::SeminarIdText),
            seminar_on_air: state.seminar.is_on_air,
            seminar_ended: state.seminar.is_closed,
            ending_grants: Vec::from_iter(station.list_ending_grants().into_iter().map(GrantText)),
            poll: state.poll.as_deref().map(Into::into),
            poll_records: Vec::from_iter(
                state.poll_records.iter().map(|record| (&**record).into()),
            ),
            deck: station.get_deck(),
            shown_decks: station.get_shown_decks(),
            files: station.get_files(),
            own: OwnStatus {
                floor: floor_phase,
                blind: matches!(floor.floor_status, FloorStatus::NoEcho(_)),
                wait_reason,
                requested_media,
                request_number,
                grant: floor.floor_status.grant().map(GrantText),
                screen: station.get_sent_screen(),
                presenter: floor.presenter_status,
                hand_over: station.get_hand_over().map(|hand_over| HandOverResponse {
                    grant: GrantText(hand_over.target),
                    status: hand_over.status,
                }),
                description: state.own_description.clone(),
                questions: state
                    .own_questions
                    .iter()
                    .map(|own| QuestionResponse::new(&own.question, own.status))
                    .collect(),
                called: state.chair.floor_policy.is_called,
                answer: state.own_answer.clone(),
                countdown: CountdownResponse::new(&state.chair, station.get_time()),
                undo_question_count: state.chair.undo_question_count,
                can_transmit: info.can_transmit,
                configured_inputs: info.configured_inputs,
                captured_media: station.get_captured_media(),
                screen_sound_muted: station.is_screen_sound_muted(),
                screen_content_id: station.get_screen_content_id(),
                choices,
                earlier_choices,
                media_rates: status.media_rates,
                playout_delay_ms: station.get_playout_delay().as_millis() as u64,
            },
            link: status.link,
            // It is read after `requested_media`, so that a shutdown's release is never seen without it.
            is_stopping: station.is_stopping(),
            audio_loss: station.get_audio_loss(),
            lesson: LessonResponse::new(&status),
            local_drop_count: status.local_drop_count,
            problems: status.problems,
        }
    }
}

impl SlotResponse {
    fn new(slot: Slot, floor: &FloorView, state: &StateView) -> Self {
        let (occupancy, holder) = match &floor.slots[slot.index()] {
            SlotState::Held(holder) => (Occupancy::Held, Some(holder)),
            SlotState::Free => (Occupancy::Free, None),
            SlotState::Unknown => (Occupancy::Unknown, None),
        };
        let grant = holder.map(|holder| holder.grant);
        let announced = state.holders[slot.index()]
            .as_ref()
            .filter(|announced| Some(announced.grant) == grant);
        let speaker =
            state.chair.speakers[slot.index()].filter(|speaker| Some(speaker.grant) == grant);
        Self {
            state: occupancy,
            holder: holder.map(|holder| holder.name.clone()),
            grant: grant.map(GrantText),
            silence_ms: holder.map(|_| floor.silence_ms[slot.index()]),
            sources: announced.map(|announced| announced.sources),
            screen_stalled: announced
                .is_some_and(|announced| announced.stalled_sources.contains(MediaKind::Screen)),
            presenter_requested: announced
                .is_some_and(|announced| announced.is_presenter_requested),
            idle: speaker.is_some_and(|speaker| speaker.is_idle),
            sending_file: speaker.is_some_and(|speaker| speaker.is_file_only),
            countdown: speaker.and_then(|speaker| speaker.countdown),
            description: announced.map(|announced| announced.description.clone()),
        }
    }
}

impl FocusResponse {
    fn new(grant: Option<GrantId>, focus: &Focus) -> Self {
        let areas = focus.rectangles.iter().enumerate();
        Self {
            grant: grant.map(GrantText),
            scene: focus.scene,
            areas: areas
                .map(|(index, &rectangle)| Area::new(rectangle, focus.labels.get(index).cloned()))
                .collect(),
        }
    }
}

fn to_position(pointer: Pointer) -> Position {
    Position::new(pointer.position, Some(pointer.scene))
}

impl QuestionResponse {
    fn new(question: &Question, status: QuestionStatus) -> Self {
        Self {
            id: QuestionIdText(question.id),
            asker: question.asker.clone(),
            text: question.text.clone(),
            status,
        }
    }
}
