//! Runs the producers that are on air, and passes their frames to the protocol.

use std::sync::Weak;

use lectern_codec::Capture;
use lectern_ingest::Location;
use lectern_proto::FrameError;
use lectern_types::{Command, GrantId, InputFrame, MediaKind, MediaRates, ScreenSettings};

use super::Driver;
use crate::clock::read_host_clock;
use crate::deck::OpenDeck;
use crate::input::{
    EncoderContext, EncoderControl, EncoderThread, Origin, ProducerId, SourceAction,
};
use crate::{ProblemKind, StationError};

impl Driver {
    /// Announces the requested media that are available, and runs exactly the encoders that are on air.
    pub fn reconcile_inputs(&mut self) {
        let requested_media = self.inputs.lifecycle.get_requested_media();
        let captured_media = self.inputs.get_captured_media();
        let is_muted = self.inputs.lifecycle.is_screen_sound_muted;
        (self.inputs.capture_claims).record_choices(requested_media, captured_media, is_muted);
        self.reconcile_deck();
        let available_media = self.inputs.get_available_media();
        self.inputs.lifecycle.has_screen_sound = self.inputs.has_screen_sound();
        let grant = self.get_capture_grant();
        self.forget_stopped_pictures(grant);
        self.inputs.lifecycle.withheld_media = self.find_outdated_media();
        while let Some(action) = self.inputs.lifecycle.poll_action(available_media, grant) {
            match action {
                SourceAction::Announce(media) => self
                    .station
                    .handle_command(self.clock.read_time(), Command::RequestFloor(media))
                    .expect("a floor request is never refused"),
                SourceAction::Start(kind) | SourceAction::Stop(kind) => self.reset_producer(kind),
            }
        }
        self.reconcile_ingests();
        self.reconcile_mixer();
    }

    /// Returns the grant under which the sources run: the held one, or a lost one whose turn the lesson keeps.
    pub fn get_capture_grant(&self) -> Option<GrantId> {
        (self.views.floor.floor_status.grant()).or(self.station.get_kept_grant())
    }

    /// Adds `kind` to the floor request, or removes it, if there is a request.
    pub fn set_source_requested(&mut self, kind: MediaKind, is_requested: bool) {
        if let Some(media) = self.inputs.lifecycle.get_requested_media() {
            let other_kinds = media.iter().filter(|&other| other != kind);
            let media = other_kinds.chain(is_requested.then_some(kind)).collect();
            self.inputs
                .lifecycle
                .handle_command(Command::RequestFloor(media));
            self.reconcile_inputs();
        }
    }

    /// Releases the floor without a user having asked for that, which ends neither the seminar nor a capture.
    pub fn release_floor_unattended(&mut self) -> Result<(), StationError> {
        self.station.mark_release_unattended();
        self.inputs.capture_claims.record_unattended_release();
        self.execute_command(Command::ReleaseFloor)
    }

    /// A capture or an RTP stream outlasts a grant. An encoder of a configured source does not.
    fn reset_producer(&mut self, kind: MediaKind) {
        let input = &self.inputs.by_kind[kind as usize];
        if input.is_captured {
            self.request_keyframe(kind);
        } else if self.inputs.find_deck(kind).is_some() {
            self.inputs.replace_producer(kind);
            self.restart_deck();
            self.start_encoder(kind);
        } else if !matches!(input.origin, Origin::Rtp(_)) {
            self.inputs.replace_producer(kind);
            self.reconcile_ingests();
            match kind {
                MediaKind::Audio => self.reconcile_mixer(),
                _ => self.start_encoder(kind),
            }
        }
    }

    /// Starts the encoder of `kind` if it should run and does not, because it is new or has failed.
    pub fn start_encoder(&mut self, kind: MediaKind) {
        let encoder = self.inputs.by_kind[kind as usize].encoder.as_ref();
        if encoder.is_some_and(EncoderThread::is_running) {
            return;
        }
        let sink = self.capture_sink.as_ref().and_then(Weak::upgrade);
        let Some((source, sink)) = self.inputs.find_source(kind).zip(sink) else {
            return;
        };
        // Without a permit, the next health check starts the encoder.
        let Some(permit) = self.inputs.by_kind[kind as usize]
            .encoder_permits
            .try_acquire()
        else {
            return;
        };
        let context = EncoderContext {
            sink,
            producer: self.inputs.get_producer(kind),
            clock: self.clock,
            rates: self.inputs.encoder_rates,
            codec: self.inputs.codec,
            _permit: permit,
        };
        match EncoderThread::spawn(context, source) {
            Ok(encoder) => self.inputs.by_kind[kind as usize].encoder = Some(encoder),
            Err(error) => {
                let name = kind.as_str();
                self.report_input_incident(
                    kind,
                    format!("cannot start a thread for the {name} encoder: {error}"),
                );
            }
        }
    }

    /// Applies `settings`, with the `clip` or `deck` that they describe. `deck` becomes the previous one.
    pub fn set_screen_settings(
        &mut self,
        settings: ScreenSettings,
        clip: Option<Location>,
        deck: &mut Option<OpenDeck>,
    ) -> anyhow::Result<()> {
        self.inputs
            .set_screen_settings(self.clock.read_time(), settings, clip)?;
        *deck = self.replace_deck(deck.take());
        self.reconcile_inputs();
        Ok(())
    }

    pub fn submit_capture(&mut self, producer: ProducerId, capture: &Capture) {
        if !self.inputs.is_current(producer) {
            return;
        }
        let kind = producer.kind;
        if let Some(sink) = &mut self.event_sink {
            sink.record_capture(
                read_host_clock(),
                kind,
                self.clock.to_host_time(capture.time),
                capture,
            );
        }
        if kind == MediaKind::Screen
            && capture
                .frame
                .as_ref()
                .is_some_and(|frame| frame.reference_distance == 0)
            && let Some(camera) = &self.inputs.by_kind[MediaKind::Video as usize].encoder
        {
            camera.send_control(EncoderControl::AvoidKeyframe(capture.time));
        }
        if let Some(frame) = capture.frame.clone()
            && let Err(error) = self.send_frame(kind, frame)
        {
            self.report_input_incident(kind, error);
        }
    }

    pub fn set_media_rates(&mut self, rates: MediaRates) {
        self.inputs.rates = rates;
        self.apply_encoder_rates();
        self.adapt_deck_to_rate();
    }

    /// Gives the encoders the rates for the slot's capacity and the floor status, if they changed.
    pub fn apply_encoder_rates(&mut self) {
        let rates = self
            .inputs
            .rates
            .limit_to_status(self.views.floor.floor_status);
        if std::mem::replace(&mut self.inputs.encoder_rates, rates) == rates {
            return;
        }
        let inputs = self.inputs.by_kind.iter();
        for encoder in inputs.filter_map(|input| input.encoder.as_ref()) {
            encoder.send_control(EncoderControl::SetRates(rates));
        }
    }

    pub fn request_keyframe(&mut self, kind: MediaKind) {
        let input = &mut self.inputs.by_kind[kind as usize];
        input.has_keyframe_request = true;
        if let Some(encoder) = &input.encoder {
            encoder.send_control(EncoderControl::RequestKeyframe(self.clock.read_time()));
        }
        if kind == MediaKind::Screen {
            self.repeat_page();
        }
    }

    /// Takes the next frame of an RTP input or a capture.
    pub fn submit_frame(&mut self, kind: MediaKind, frame: InputFrame) -> Result<(), FrameError> {
        match &self.inputs.by_kind[kind as usize].mixer {
            Some(mixer) if mixer.has_voice => mixer.encoded_voice.push_frame(frame),
            Some(_) => {}
            None => self.send_frame(kind, frame)?,
        }
        Ok(())
    }

    /// Passes the next frame of the current producer to the protocol.
    fn send_frame(&mut self, kind: MediaKind, frame: InputFrame) -> Result<(), FrameError> {
        let input = &mut self.inputs.by_kind[kind as usize];
        input.has_keyframe |= frame.reference_distance == 0;
        if !input.has_keyframe {
            return Ok(());
        }
        self.record_sent_picture(kind);
        let result = self
            .station
            .handle_frame(self.clock.read_time(), kind, frame.clone());
        if let Some(sink) = &mut self.event_sink {
            let capture_time = self.clock.to_host_time(frame.capture_time);
            let assignment = result.as_ref().ok().copied().flatten();
            sink.record_input(read_host_clock(), kind, capture_time, &frame, assignment);
        }
        match result {
            // The stream goes on at its next keyframe, and a slow slot is a problem of its own.
            Err(FrameError::MissingReference | FrameError::SlotTooSlow) => Ok(()),
            result => result.map(drop),
        }
    }

    pub fn report_input_incident(&mut self, kind: MediaKind, cause: impl std::fmt::Display) {
        let now = self.clock.read_time();
        self.diagnosis
            .report_incident(now, ProblemKind::from_input(kind), cause.to_string());
    }
}
