//! The interface between a running station and its clients.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{
    Command, FloorStatus, FloorView, GrantId, KnownSeminar, LocalTime, MediaKind, MediaSet, Slot,
    StateView,
};

use crate::metrics::render_metrics;
use crate::shared::Shared;
use crate::{
    AudioLoss, CaptureInput, FloorClient, H264Request, SentScreen, ShownDeckView, StationError,
    StationInfo, StationStatus, Subscription,
};

/// A cloneable reference to a running station. Its methods wait only for a briefly held lock.
#[derive(Clone)]
pub struct StationHandle(pub(crate) Arc<Shared>);

impl StationHandle {
    /// Returns the settings with which the station started.
    pub fn get_info(&self) -> &StationInfo {
        &self.0.info
    }

    /// Reads the clock to which all capture times refer.
    pub fn get_time(&self) -> LocalTime {
        self.0.clock.read_time()
    }

    /// Returns the current audio deadline, counted from capture.
    pub fn get_playout_delay(&self) -> Duration {
        self.0.lock_driver().station.get_playout_delay()
    }

    /// Executes a user's command.
    pub fn execute_command(&self, command: Command) -> Result<(), StationError> {
        self.0.access_driver(|driver| {
            driver.execute_command(command.clone())?;
            // A console holds a copy of the description even if it has never requested the floor.
            driver.choice_file.is_needed |=
                matches!(&command, Command::SetDescription(text) if text.is_empty());
            driver.inputs.capture_claims.record.record_command(&command);
            Ok(())
        })
    }

    /// Makes the service restart a hung holder in time to resume, until the result is dropped.
    pub fn register_floor_client(&self) -> FloorClient {
        self.0.floor_client.clone()
    }

    /// Returns the media of the pending or granted floor request.
    pub fn get_requested_media(&self) -> Option<MediaSet> {
        self.0.lock_driver().inputs.lifecycle.get_requested_media()
    }

    /// Returns the same with the number of that request, which counts from 1 in each process.
    pub fn get_floor_request(&self) -> Option<(MediaSet, u64)> {
        let lifecycle = &self.0.lock_driver().inputs.lifecycle;
        Some((lifecycle.get_requested_media()?, lifecycle.request_count))
    }

    /// Requests the floor with the media that `select_media` returns for those of the current request.
    ///
    /// No countdown and no other client changes the request in between. Returns `false`, and changes
    /// nothing, if `select_media` returns `None`. Of `expected_captures`, only connected ones are added.
    pub fn update_floor_request(
        &self,
        mutes_screen_sound: bool,
        expected_captures: MediaSet,
        select_media: impl FnOnce(Option<MediaSet>) -> Option<MediaSet>,
    ) -> Result<bool, StationError> {
        self.0.access_driver(|driver| {
            let current_media = driver.inputs.lifecycle.get_requested_media();
            let Some(media) = select_media(current_media) else {
                return Ok(false);
            };
            let missing_captures = expected_captures
                .subtract(driver.inputs.get_captured_media())
                .subtract(current_media.unwrap_or_default());
            let media = media.subtract(missing_captures);
            driver.inputs.capture_claims.awaited_media = missing_captures;
            driver.inputs.lifecycle.is_screen_sound_muted |= mutes_screen_sound;
            driver.execute_command(Command::RequestFloor(media))?;
            Ok(true)
        })
    }

    /// Records a release, so that no client repeats a request from before a restart.
    pub fn supersede_earlier_request(&self) {
        self.0.access_driver(|driver| {
            (driver.inputs.capture_claims.record).record_command(&Command::ReleaseFloor);
        });
    }

    /// Returns whether the screen's sound is off air until the microphone is switched on.
    pub fn is_screen_sound_muted(&self) -> bool {
        self.0.lock_driver().inputs.lifecycle.is_screen_sound_muted
    }

    /// Returns a checksum of the name or path of the station's own screen content.
    pub fn get_screen_content_id(&self) -> u32 {
        let name = (self.0.lock_driver().inputs.screen_settings.screen).to_string();
        crc32fast::hash(name.as_bytes())
    }

    /// Returns the media whose input a client's capture replaces.
    pub fn get_captured_media(&self) -> MediaSet {
        self.0.lock_driver().inputs.get_captured_media()
    }

    /// Returns the slots, the presenter and the state of this station's requests.
    pub fn get_floor_view(&self) -> FloorView {
        self.0.lock_driver().get_floor_view(self.get_time())
    }

    /// Lists the seminars that this station could continue as the presenter, newest first.
    pub fn list_unended_seminars(&self) -> Vec<KnownSeminar> {
        self.0
            .lock_driver()
            .station
            .list_unended_seminars(self.get_time())
    }

    /// Returns the former presenters that were heard to have ended a seminar, which need not be the own one.
    pub fn list_ending_grants(&self) -> Vec<GrantId> {
        self.0.lock_driver().station.list_ending_grants()
    }

    /// Returns the name of the presenter that fell silent and has not been heard or replaced since.
    pub fn get_lost_presenter(&self) -> Option<Arc<str>> {
        let driver = self.0.lock_driver();
        driver.presenter_loss.get_name(&driver.views.floor)
    }

    /// Returns this station's newest offer of the presenter role.
    pub fn get_hand_over(&self) -> Option<lectern_types::HandOver> {
        self.0.lock_driver().station.get_hand_over()
    }

    /// Returns what this station's screen shows on air, which needs no echo.
    pub fn get_sent_screen(&self) -> Option<SentScreen> {
        let driver = self.0.lock_driver();
        let (inputs, scene) = (&driver.inputs, driver.station.get_sent_scene()?);
        let is_captured = inputs.by_kind[MediaKind::Screen as usize].is_captured;
        let deck = inputs.deck.as_ref().filter(|_| !is_captured);
        let deck = deck.filter(|_| driver.is_sent_picture_current(MediaKind::Screen));
        let lifecycle = &inputs.lifecycle;
        let is_sent = lifecycle.is_running(MediaKind::Screen)
            && !lifecycle.withheld_media.contains(MediaKind::Screen);
        is_sent.then(|| SentScreen {
            scene,
            page: deck.and_then(|deck| Some(deck.shown_index? + 1)),
        })
    }

    /// Returns how much of the other speakers' audio this station has lost.
    pub fn get_audio_loss(&self) -> AudioLoss {
        self.0.lock_driver().audio_loss.counts
    }

    /// Returns whether the station is shutting down.
    pub fn is_stopping(&self) -> bool {
        self.0.lock_driver().is_stopping
    }

    /// Returns the soft state.
    pub fn get_state_view(&self) -> StateView {
        self.0.lock_driver().views.state.clone()
    }

    /// Returns the floor and the soft state of the same instant.
    pub fn get_views(&self) -> (FloorView, StateView) {
        let driver = self.0.lock_driver();
        let floor = driver.get_floor_view(self.get_time());
        (floor, driver.views.state.clone())
    }

    /// Returns the counters and the current faults.
    pub fn get_status(&self) -> StationStatus {
        self.0.lock_driver().get_status()
    }

    /// Returns the counters and the current faults in the Prometheus text format.
    pub fn render_metrics(&self) -> String {
        let mut floor = self.get_floor_view();
        if self.is_file_only() {
            floor.floor_status = FloorStatus::Idle;
        }
        render_metrics(&self.get_status(), &floor, &self.get_files())
    }

    /// Returns the SDP file for `media` of `slot`.
    ///
    /// Players wait for every stream in the file, so `None` selects only the sources that the slot's
    /// holder announces. If there are none, it selects all media.
    pub fn get_sdp(&self, slot: Slot, media: Option<MediaSet>) -> Result<String, StationError> {
        let driver = self.0.lock_driver();
        let output = driver
            .rtp_output
            .as_ref()
            .ok_or(StationError::NoRtpOutput)?;
        let sources = driver.views.state.holders[slot.index()]
            .as_ref()
            .map(|holder| holder.sources);
        let media = media
            .or(sources)
            .filter(|&media| media != MediaSet::default());
        Ok(output.format_sdp(slot, media.unwrap_or(MediaSet::ALL)))
    }

    /// Returns the media of a floor request that names none: the configured inputs and an open deck.
    pub fn get_default_media(&self) -> MediaSet {
        let deck_kind = self
            .0
            .lock_driver()
            .inputs
            .deck
            .as_ref()
            .map(|_| MediaKind::Screen);
        self.0
            .info
            .configured_inputs
            .iter()
            .chain(deck_kind)
            .collect()
    }

    /// Returns, for each slot, the pages of its holder's deck that this station has output.
    pub fn get_shown_decks(&self) -> [Option<ShownDeckView>; SLOT_COUNT] {
        let driver = self.0.lock_driver();
        let mut views = driver.shown_pages.get_views();
        for (slot, view) in Slot::ALL.into_iter().zip(&mut views) {
            if let Some(view) = view
                && driver.station.is_picture_withdrawn(slot, MediaKind::Screen)
            {
                view.page = None;
            }
        }
        views
    }

    /// Returns the H.264 keyframe of one of those pages, counted from 1.
    pub fn get_shown_page(&self, slot: Slot, page: usize) -> Option<Bytes> {
        self.0.lock_driver().shown_pages.get_keyframe(slot, page)
    }

    /// Returns the current reference chains, and a bounded queue of all later frames.
    pub fn subscribe(&self) -> Subscription {
        self.0.access_driver(|driver| driver.views.subscribe())
    }

    /// Makes the subscriptions include a stream as H.264 until the result is dropped. It takes no lock.
    pub fn request_h264(&self, slot: Slot, kind: MediaKind) -> H264Request {
        self.0.h264_requests.add_request(slot, kind)
    }

    /// Replaces the input of `kind` with the caller's frames, until the result is dropped.
    ///
    /// A capture that `is_resumed` follows a lost connection with the same `capture_id`. The result
    /// is `None` if a user has replaced it, switched it off or released the floor since.
    pub fn open_capture(
        &self,
        kind: MediaKind,
        capture_id: &str,
        is_resumed: bool,
    ) -> Result<Option<CaptureInput>, StationError> {
        if !self.0.info.can_transmit {
            return Err(StationError::ReceiveOnly);
        }
        Ok(CaptureInput::open(
            self.0.clone(),
            kind,
            capture_id,
            is_resumed,
        ))
    }
}
