//! Connects arbitration, soft state and media.

mod deck;
mod files;
mod lesson;
mod playout;
mod resumption;
mod short_grants;
mod storage;
mod students;

use std::collections::VecDeque;
use std::time::Duration;

use lectern_media::{Deck, FrameError, MediaConfig, MediaSender, get_media_rates};
use lectern_session::{Floor, FollowedGrant};
use lectern_short_grants::ShortGrants;
use lectern_state::SoftState;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Command, CommandError, Event, FloorStatus, FloorView, FrameIndex, GrantId, InputFrame,
    LinkStats, LocalTime, MediaKind, MediaSet, Pointer, SceneId, Slot, Transmit, WaitReason,
};
use lectern_wire::control::{
    ShortGrantBody, is_outside_arbitration, is_release, is_user_release, read_released_end,
};
use lectern_wire::lesson::literal::find_release_literals;
use lectern_wire::state::StateBody;
use lectern_wire::{Header, KeyRing, OpenError, Opener, PacketKind, ParseError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub use self::deck::PageFrame;
use self::files::FileSender;
use self::lesson::Lesson;
use self::resumption::GrantCounters;
pub use self::resumption::{Checkpoint, CheckpointStore};
use crate::StationConfig;
use crate::link_monitor::LinkMonitor;
use crate::slot_receiver::SlotReceiver;
use crate::uplink::Uplink;

/// The protocol state of one station.
///
/// After any `handle_*` call, the driver calls [`Self::poll_transmit`] and [`Self::poll_event`]
/// until both return `None`, and then waits for input or for the time from [`Self::poll_timeout`].
/// `now` never decreases.
pub struct Station {
    media_config: MediaConfig,
    /// The playout delay of the output, which the user may change.
    playout_delay: Duration,
    audio_lookahead: Duration,
    opener: Opener,
    floor: Floor,
    short_grants: ShortGrants,
    state: SoftState,
    receivers: [SlotReceiver; SLOT_COUNT],
    /// The grant that this station holds, and its media.
    sender: Option<(GrantId, Box<MediaSender>)>,
    /// A lost grant whose turn goes on in the lesson's log, while its user's request waits for the uplink.
    kept_sender: Option<(GrantId, Box<MediaSender>)>,
    /// The grant of an earlier process, until this one holds a grant.
    restored_grant: Option<(GrantId, Box<GrantCounters>)>,
    /// Whether the sender may have a packet ready. Repair keeps this true while any picture is sent.
    has_pending_media: bool,
    deck: Deck,
    /// Draws the keys of the deck's pages.
    key_rng: ChaCha20Rng,
    file_sender: Option<Box<FileSender>>,
    /// `None` unless the driver stores files.
    received_file_packets: Option<Vec<Vec<u8>>>,
    lesson: Lesson,
    uplink: Uplink,
    /// The slot rate that the encoders and the soft state were last given.
    usable_rate_kbps: u32,
    /// The share of their rates that the encoders were last given, for the measured loss.
    source_percent: u32,
    monitor: LinkMonitor,
    /// The sources for which the user requested the floor.
    requested_sources: Option<MediaSet>,
    /// The last own grant whose release a user asked for.
    user_released_grant: Option<GrantId>,
    /// Whether no user asked for the next release of the floor, which may also end a request.
    is_release_unattended: bool,
    floor_view: FloorView,
    view_events: VecDeque<Event>,
    body_buffer: Vec<u8>,
}

impl Station {
    /// Creates a silent station. Outside tests, `seed` must come from the operating system:
    /// two stations with equal seeds would draw equal grants and reuse encryption nonces.
    pub fn new(config: StationConfig, now: LocalTime, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let floor = Floor::new(config.name.clone(), now, rng.random());
        let mut state = SoftState::new(config.name.clone(), now, rng.random());
        state.set_slot_rate(config.media.slot_rate_kbps);
        Self {
            floor,
            state,
            usable_rate_kbps: config.media.slot_rate_kbps,
            source_percent: 100,
            uplink: Uplink::new(&config, now, rng.random()),
            deck: Deck::default(),
            file_sender: None,
            received_file_packets: None,
            lesson: Lesson::new(&config.name),
            key_rng: ChaCha20Rng::from_seed(rng.random()),
            short_grants: ShortGrants::new(config.media.slot_rate_kbps, now, rng.random()),
            opener: Opener::new(config.keys),
            playout_delay: config.media.playout_delay,
            media_config: config.media,
            audio_lookahead: Duration::ZERO,
            receivers: Default::default(),
            sender: None,
            kept_sender: None,
            restored_grant: None,
            has_pending_media: false,
            monitor: LinkMonitor::default(),
            requested_sources: None,
            user_released_grant: None,
            is_release_unattended: false,
            floor_view: FloorView::default(),
            view_events: VecDeque::new(),
            body_buffer: Vec::new(),
        }
    }

    /// Draws all later grants and page keys from `seed`, so that those of a copy of this memory differ.
    pub fn reseed_generators(&mut self, seed: [u8; 32]) {
        let mut rng = ChaCha20Rng::from_seed(seed);
        self.floor.reseed_generator(rng.random());
        self.short_grants.reseed_generator(rng.random());
        self.state.reseed_generator(rng.random());
        self.key_rng = rng;
    }

    /// Replaces the network keys without interrupting a grant.
    pub fn set_keys(&mut self, keys: KeyRing) {
        self.uplink.set_key(keys.send_key.clone());
        self.opener.set_keys(keys);
    }

    /// Outputs audio up to `lookahead` early, for a driver that polls at that interval.
    pub fn set_audio_lookahead(&mut self, lookahead: Duration) {
        self.audio_lookahead = lookahead;
    }

    /// Handles one packet that reached the host at `arrival_time`, decrypting it in place.
    /// An invalid packet is counted and dropped.
    pub fn handle_datagram(&mut self, now: LocalTime, arrival_time: LocalTime, packet: &mut [u8]) {
        let result = self
            .opener
            .open_packet(packet)
            .and_then(|(header, body)| Ok(self.handle_packet(now, arrival_time, &header, body)?));
        match result {
            Ok(()) => {}
            Err(OpenError::Replayed) if self.is_echo_of_released_grant(arrival_time, packet) => {
                self.monitor.record_echo()
            }
            Err(error) => {
                if let (OpenError::Unauthenticated, Ok(header)) = (&error, Header::parse(packet)) {
                    self.floor
                        .handle_unauthenticated_packet(now, arrival_time, &header);
                    self.propagate_changes(now);
                }
                self.monitor.record_rejection(error, packet)
            }
        }
    }

    /// Notes that this host dropped datagrams before the next one, so that the statistics do not
    /// attribute the gap to the link.
    pub fn record_local_drop(&mut self) {
        self.monitor.record_local_drop();
    }

    /// The packets that were in flight at the own release are dropped, and are no replays.
    fn is_echo_of_released_grant(&self, arrival_time: LocalTime, packet: &[u8]) -> bool {
        Header::parse(packet).is_ok_and(|header| {
            self.floor_view.floor_status.grant() != Some(header.grant)
                && self.monitor.is_timely_echo(arrival_time, &header)
        })
    }

    /// Carries out a user's action.
    pub fn handle_command(&mut self, now: LocalTime, command: Command) -> Result<(), CommandError> {
        match command {
            Command::RequestFloor(sources) => {
                self.end_file_request(now);
                self.set_requested_sources(now, Some(sources));
                self.floor.resume_grant(now);
                self.floor.request_floor(now);
                if self.defer_presenter_request(now, false) {
                    self.floor.request_presenter(now);
                }
            }
            Command::ReleaseFloor => {
                let grant = self.floor_view.floor_status.grant();
                self.floor.release_floor(now);
                self.defer_presenter_request(now, false);
                self.set_requested_sources(now, None);
                let is_attended = !std::mem::take(&mut self.is_release_unattended);
                if is_attended {
                    self.user_released_grant = grant.or(self.user_released_grant);
                }
                self.apply_floor_view(now);
                self.end_file_request(now);
                self.state.forget_interrupted_role(now, is_attended);
            }
            Command::RequestPresenter if self.is_file_only() => {
                self.defer_presenter_request(now, true);
            }
            Command::RequestPresenter => self.floor.request_presenter(now),
            Command::ChooseSeminar(choice) => self.state.choose_seminar(choice)?,
            Command::ReleasePresenter => {
                self.defer_presenter_request(now, false);
                self.floor.release_presenter(now);
                self.state.record_role_release();
            }
            Command::HandOverPresenter(slot) if self.is_file_slot(slot) => {
                return Err(CommandError::NoSuchHolder(slot));
            }
            Command::HandOverPresenter(slot) => self.floor.hand_over_presenter(now, slot)?,
            Command::SetPointer { position, scene } => {
                let scene = scene.unwrap_or(self.get_scene());
                self.state
                    .set_pointer(position.map(|position| Pointer { position, scene }))?;
            }
            Command::SetFocus { areas, scene } => {
                self.state
                    .set_focus(now, areas, scene.unwrap_or(self.get_scene()))?
            }
            Command::SetDescription(text) => self.state.set_description(now, text)?,
            Command::AskQuestion(text) => self.state.ask_question(now, text)?,
            Command::DismissQuestion(id) => self.state.dismiss_question(now, id)?,
            Command::AnswerPoll { id, counts } => self.state.answer_poll(now, id, &counts)?,
            Command::ConfirmCountdown(id) => self.state.confirm_countdown(now, id)?,
            Command::DeclineCountdown(id) => self.state.decline_countdown(now, id)?,
            Command::SetPlayoutDelay(delay) => self.set_playout_delay(delay)?,
            Command::Chair(command) => self.state.handle_chair_command(now, command)?,
        }
        self.propagate_changes(now);
        Ok(())
    }

    /// Tells receivers whether the input of the source of `kind` has stopped delivering frames.
    pub fn set_source_stalled(&mut self, now: LocalTime, kind: MediaKind, is_stalled: bool) {
        self.state.set_source_stalled(now, kind, is_stalled);
        self.propagate_changes(now);
    }

    /// Queues an encoded frame and returns its identity. The driver passes every frame, in order.
    ///
    /// Returns `None` if the station neither holds a grant nor [keeps one](Self::get_kept_grant), or the user did not request this source.
    pub fn handle_frame(
        &mut self,
        now: LocalTime,
        kind: MediaKind,
        frame: InputFrame,
    ) -> Result<Option<(GrantId, FrameIndex)>, FrameError> {
        match self.sender.as_mut().or(self.kept_sender.as_mut()) {
            Some((grant, sender)) if self.requested_sources.unwrap_or_default().contains(kind) => {
                let permit = self.floor.get_send_permit(now);
                if kind == MediaKind::Video && permit.is_some_and(|permit| !permit.allows_video) {
                    sender.stop_source(kind);
                    return Ok(None);
                }
                self.has_pending_media = true;
                self.state.record_frame(now);
                Ok(Some((*grant, sender.handle_frame(now, kind, frame)?)))
            }
            _ => Ok(None),
        }
    }

    /// Handles every deadline up to `now`.
    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.floor
            .set_downlink_lossy(self.monitor.is_downlink_lossy(now));
        self.floor.handle_timeout(now);
        self.state.handle_timeout(now);
        self.propagate_changes(now);
    }

    /// Returns the next time at which the station has work without new input.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        [
            self.floor.poll_timeout(),
            self.short_grants.poll_timeout(),
            self.state.poll_timeout(),
            self.get_next_send_time(),
            self.lesson.clearance.poll_timeout(),
            (self.file_sender.as_ref()).and_then(|sender| sender.request.change_time),
        ]
        .into_iter()
        .chain(self.receivers.iter().map(SlotReceiver::poll_timeout))
        .flatten()
        .min()
    }

    /// Returns a packet to send now. Arbitration goes first, then short grants, then soft state, then media.
    pub fn poll_transmit(&mut self, now: LocalTime) -> Option<Transmit> {
        self.floor
            .set_max_announcement_rate(self.state.get_announcement_rate_bps());
        self.floor
            .set_seminar_id(self.state.get_described_seminar_id());
        let mut control_packet = self.floor.poll_transmit(now);
        self.propagate_changes(now);
        self.update_own_turn(now);
        if let Some(packet) = &mut control_packet {
            self.handle_own_control_packet(now, packet);
            if is_release(packet.kind, &packet.body) {
                (self.lesson.events).add_end_to_release(packet.grant, &mut packet.body);
            }
            self.state.record_arbitration_packet(now, packet.body.len());
        }
        let (grant, kind) = match control_packet.or_else(|| self.poll_short_grant_packet(now)) {
            Some(packet) => {
                self.body_buffer = packet.body;
                (packet.grant, packet.kind)
            }
            None => self.fill_body_buffer(now)?,
        };
        self.monitor.record_transmission(grant);
        Some(
            self.uplink
                .build_transmit(now, grant, kind, &self.body_buffer),
        )
    }

    /// Returns the next event. An audio frame is within its deadline at `now`.
    pub fn poll_event(&mut self, now: LocalTime) -> Option<Event> {
        self.view_events
            .pop_front()
            .or_else(|| self.poll_frame_event(now))
            .or_else(|| {
                self.sender
                    .as_mut()?
                    .1
                    .poll_keyframe_request()
                    .map(Event::KeyframeRequired)
            })
    }

    /// Returns whether the newest output frame of `kind` in `slot` must no longer be shown, because
    /// its source was switched off after it was sent.
    pub fn is_picture_withdrawn(&self, slot: Slot, kind: MediaKind) -> bool {
        self.receivers[slot.index()].is_picture_withdrawn(kind)
    }

    /// Returns whether a delay in reading packets would delay a slide.
    pub fn is_any_screen_changing(&self, now: LocalTime) -> bool {
        (self.receivers.iter()).any(|receiver| receiver.is_screen_changing(now))
    }

    /// Returns the time from which a delay in reading packets would lose an audio frame or a turn.
    pub fn get_urgency_time(&self, now: LocalTime) -> Option<LocalTime> {
        let times = self
            .receivers
            .iter()
            .filter_map(SlotReceiver::get_urgency_time);
        times
            .chain(self.short_grants.is_urgent().then_some(now))
            .min()
    }

    /// Returns the longest channel delay that a followed holder announces.
    pub fn get_channel_delay(&self) -> Option<Duration> {
        Slot::ALL
            .into_iter()
            .filter_map(|slot| Some(self.floor.get_followed_grant(slot)?.channel_delay))
            .max()
    }

    /// Returns the most of the playout delay that a followed holder's path and its jitter take.
    pub fn get_max_delay(&self) -> Option<Duration> {
        let get_max_delay = |slot: Slot| {
            self.receivers[slot.index()].get_max_delay(self.floor.get_followed_grant(slot)?.grant)
        };
        Slot::ALL.into_iter().filter_map(get_max_delay).max()
    }

    /// Returns this station's newest offer of the presenter role.
    pub fn get_hand_over(&self) -> Option<lectern_types::HandOver> {
        self.floor.get_hand_over()
    }

    /// Returns [`FloorView::silence_ms`] at `now`. Events report only its coarse changes.
    pub fn get_silence_ms(&self, now: LocalTime) -> [u32; SLOT_COUNT] {
        self.floor.get_silence_ms(now)
    }

    /// Returns the link counters.
    pub fn get_stats(&self, now: LocalTime) -> LinkStats {
        let is_followed = |grant| self.get_followed(grant).is_some();
        let mut stats = self.monitor.get_stats(now, is_followed);
        let is_reduced =
            self.sender.is_some() && self.usable_rate_kbps < self.media_config.slot_rate_kbps;
        stats.reduced_slot_rate_kbps = is_reduced.then_some(self.usable_rate_kbps);
        stats.has_foreign_sender = Slot::ALL.map(|slot| self.floor.has_foreign_sender(now, slot));
        for slot in Slot::ALL {
            let slot_stats = &mut stats.slots[slot.index()];
            slot_stats.was_released = self.floor.was_slot_released(slot);
            slot_stats.is_kept = self.floor.get_kept_slot(now) == Some(slot);
        }
        stats.has_small_mtu = self.uplink.controller.has_small_mtu();
        for (slot_stats, receiver) in stats.slots.iter_mut().zip(&self.receivers) {
            slot_stats.screen_age_ms = receiver
                .get_screen_age(now)
                .map(|age| age.as_millis() as u64);
        }
        stats
    }

    fn handle_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &[u8],
    ) -> Result<(), ParseError> {
        if header.kind.is_unknown_contention() {
            return Err(ParseError::Unsupported("payload type"));
        }
        self.check_restored_grant(header);
        self.uplink.record_packet(now, arrival_time, header, body);
        if self.uplink.is_own_grant(header.grant) {
            self.record_lesson_echo(arrival_time);
        }
        self.apply_usable_rate();
        if let Some((grant, sender)) = &mut self.sender
            && (header.grant, header.kind) == (*grant, PacketKind::Audio)
        {
            sender.record_audio_echo(header, arrival_time);
        }
        self.monitor.record_packet(
            arrival_time,
            header,
            self.sender.as_ref().map(|(grant, _)| *grant),
        );
        if let Some(body) = ShortGrantBody::parse(header, body)? {
            self.handle_short_grant_packet(now, arrival_time, header, &body)?;
        }
        if is_outside_arbitration(header, body) {
            return Ok(());
        }
        self.floor
            .set_downlink_lossy(self.monitor.is_downlink_lossy(arrival_time));
        let result = self.floor.handle_packet(now, arrival_time, header, body);
        if matches!(header.kind, PacketKind::Claim | PacketKind::Control) {
            for (slot, receiver) in Slot::ALL.into_iter().zip(&mut self.receivers) {
                if let Some(grant) = self.floor.get_valid_grant(slot) {
                    receiver.stop_other_grant(grant);
                }
            }
        }
        self.propagate_changes(now);
        if is_release(header.kind, body) {
            (self.lesson).add_literals(now, header.grant, find_release_literals(body)?)?;
        }
        if let Some(end) = read_released_end(header.kind, body)? {
            self.state.handle_ending_release(now, header.grant, end);
        }
        if is_user_release(header.kind, body) {
            self.state.handle_user_release(now, header.grant);
        }

        let Some(followed) = self.get_followed(header.grant) else {
            self.monitor.skip_sequence(header);
            return result;
        };
        self.monitor.record_sequence(arrival_time, header);
        result?;
        // Control packets are passed on too: they are the only clock samples of an idle slot.
        let receiver =
            self.receivers[header.grant.slot.index()].select_receiver(self.playout_delay, followed);
        receiver.set_audio_lookahead(self.audio_lookahead);
        receiver.set_log_entries_kept(self.lesson.is_stored());
        let cache_bytes = receiver.get_cache_bytes();
        let result = receiver.handle_packet(now, arrival_time, header, body);
        for entry in receiver.take_log_entries() {
            self.lesson.add_received_entry(header.grant, &entry);
        }
        if receiver.get_cache_bytes() > cache_bytes {
            self.limit_page_cache();
        }
        result?;
        match header.kind {
            PacketKind::State => {
                self.handle_state(now, arrival_time, header, StateBody::parse(body)?)
            }
            PacketKind::File => self.handle_file_packet(body),
            PacketKind::Lesson => self.handle_lesson_packet(now, header.grant, body),
            PacketKind::Unknown(_) => Err(ParseError::Unsupported("payload type")),
            _ => Ok(()),
        }
    }

    fn handle_state(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: StateBody<'_>,
    ) -> Result<(), ParseError> {
        if let StateBody::Summary(summary) = body {
            let receiver = &mut self.receivers[header.grant.slot.index()];
            receiver.record_sources(header.send_time, header.grant, summary.sources);
        }
        self.state.handle_packet(now, arrival_time, header, body)?;
        self.propagate_changes(now);
        Ok(())
    }

    /// Returns `grant` if it is followed.
    fn get_followed(&self, grant: GrantId) -> Option<FollowedGrant> {
        self.floor
            .get_followed_grant(grant.slot)
            .filter(|followed| followed.grant == grant)
    }

    /// Passes a change of the slot's capacity or loss on to the encoders and the control traffic.
    fn apply_usable_rate(&mut self) {
        let rate_kbps = self.uplink.controller.get_usable_rate_kbps();
        if std::mem::replace(&mut self.usable_rate_kbps, rate_kbps) != rate_kbps {
            self.state.set_slot_rate(rate_kbps);
            self.short_grants.set_usable_rate(rate_kbps);
            self.announce_media_rates();
        }
        let percent = (self.sender.as_ref()).map_or(100, |(_, sender)| sender.get_source_percent());
        if std::mem::replace(&mut self.source_percent, percent) != percent {
            self.announce_media_rates();
        }
    }

    fn announce_media_rates(&mut self) {
        let mut rates = get_media_rates(self.usable_rate_kbps);
        if self.lesson.is_stored() {
            rates = lectern_media::reduce_rates_for_lesson(rates, self.lesson.has_repairer_rates);
        }
        for rate_kbps in [&mut rates.video_kbps, &mut rates.screen_kbps] {
            *rate_kbps = *rate_kbps * self.source_percent / 100;
        }
        self.view_events.push_back(Event::MediaRatesChanged(rates));
    }

    fn get_scene(&self) -> SceneId {
        (self.sender.as_ref().or(self.kept_sender.as_ref()))
            .map(|(_, sender)| sender.get_scene())
            .unwrap_or_default()
    }

    fn set_requested_sources(&mut self, now: LocalTime, requested_sources: Option<MediaSet>) {
        let sources = requested_sources.unwrap_or_default();
        if let Some((grant, sender)) = &mut self.sender {
            self.receivers[grant.slot.index()].record_sources(now.into(), *grant, sources);
            for kind in self
                .requested_sources
                .unwrap_or_default()
                .iter()
                .filter(|&kind| !sources.contains(kind))
            {
                sender.stop_source(kind);
            }
        }
        self.requested_sources = requested_sources;
        if requested_sources.is_none() {
            self.end_kept_turn(now);
        }
        self.state.set_sources(now, requested_sources);
    }

    /// Passes the results of arbitration and of the soft state to each other and to the driver.
    fn propagate_changes(&mut self, now: LocalTime) {
        self.apply_floor_view(now);
        if self.file_sender.is_some() {
            self.update_file_request(now);
        }
        let has_file = self
            .file_sender
            .as_ref()
            .is_some_and(|sender| !sender.outbox.is_empty());
        let has_video = self
            .requested_sources
            .unwrap_or_default()
            .contains(MediaKind::Video);
        self.floor
            .set_needs_full_rate(has_video || has_file || self.lesson.is_repair_pending);
        while let Some(grant) = self.floor.poll_released_grant() {
            self.opener.release_grant(grant);
        }
        self.floor.set_policy(now, self.state.get_floor_policy());
        if let Some(view) = self.state.poll_view() {
            self.lesson.handle_view(now, &view);
            self.view_events
                .push_back(Event::StateChanged(Box::new(view)));
        }
        if self.state.poll_submission_change() {
            self.update_submission_bodies(now);
        }
        if let Some(action) = self.state.poll_expired_action() {
            self.view_events.push_back(Event::CountdownExpired(action));
        }
    }

    fn apply_floor_view(&mut self, now: LocalTime) {
        let Some(view) = self.floor.poll_view() else {
            return;
        };
        let held_grant = view.floor_status.grant();
        if held_grant != self.sender.as_ref().map(|(grant, _)| *grant) {
            self.replace_sender(now, held_grant);
        }
        // A speaker that waits for a slot that others hold is off air, whatever its link does.
        if view.floor_status == FloorStatus::Waiting(WaitReason::AllSlotsHeld) {
            self.end_kept_turn(now);
        }
        self.monitor.record_floor_view(now, &view);
        self.state
            .set_described_seminars(self.floor.list_seminar_ids());
        self.state.handle_floor_view(now, view.clone());
        self.short_grants.handle_floor_view(now, &view);
        self.floor_view = view;
        self.update_submission_bodies(now);
        self.report_floor_view(now);
    }

    /// Returns when the next state or media packet is due.
    fn get_next_send_time(&self) -> Option<LocalTime> {
        let is_on_air = matches!(
            self.floor_view.floor_status,
            FloorStatus::OnAir(_) | FloorStatus::NoEcho(_)
        );
        let (_, sender) = self.sender.as_ref().filter(|_| is_on_air)?;
        let due_time = sender
            .poll_timeout()
            .into_iter()
            .fold(self.state.get_next_send_time(), LocalTime::min);
        let ready_time = self.uplink.controller.get_ready_time();
        let send_time = if self.has_pending_media {
            ready_time
        } else {
            ready_time.max(due_time)
        };
        Some(send_time)
    }

    /// Writes the next state or media body if the lease and the pacer allow one.
    fn fill_body_buffer(&mut self, now: LocalTime) -> Option<(GrantId, PacketKind)> {
        let is_file_ready = self.prepare_file_packet(now);
        let repair_body_bytes = self.get_repair_body_bytes(now);
        let (_, sender) = self.sender.as_mut()?;
        let permit = self
            .floor
            .get_send_permit(now)
            .filter(|_| now >= self.uplink.controller.get_ready_time())?;
        let grant = permit.grant;
        let mut link = self
            .uplink
            .controller
            .get_link_state(self.monitor.get_estimate());
        link.is_rate_reduced = permit.is_rate_reduced;
        link.channel_delay = sender.get_channel_delay();
        if let Some(followed) = self.floor.get_followed_grant(grant.slot) {
            link.channel_delay = followed.channel_delay;
            self.uplink
                .controller
                .set_channel_delay(followed.channel_delay);
        }
        sender.set_link_state(now, link);
        // Events have no timer. A reduced-rate stream takes them only inside a burst.
        if (self.has_pending_media || !permit.is_rate_reduced)
            && let Some(body) = self.lesson.events.poll_body(now, link.rate_kbps)
        {
            self.body_buffer = body;
            return Some((grant, PacketKind::Lesson));
        }
        let state_time = self.state.get_next_send_time().max(now);
        if state_time <= sender.poll_send_horizon(now)
            && let Some(body) = self.state.poll_body(state_time)
        {
            self.body_buffer = body;
            return Some((grant, PacketKind::State));
        }
        let is_file_behind =
            (self.file_sender.as_ref()).is_some_and(|files| files.outbox.is_behind());
        sender.set_file_state(is_file_ready, is_file_behind);
        sender.set_lesson_state(
            repair_body_bytes,
            self.lesson.repairers.has_current_copy(now),
        );
        self.body_buffer.clear();
        let kind = sender.poll_packet(now, &mut self.body_buffer);
        self.has_pending_media = kind.is_some();
        if kind == Some(PacketKind::File) {
            self.body_buffer = self.file_sender.as_mut()?.outbox.take_packet(now)?;
        } else if kind == Some(PacketKind::Lesson) {
            self.body_buffer = self.lesson.repair_bodies.pop_front()?;
        }
        Some((grant, kind?))
    }
}
