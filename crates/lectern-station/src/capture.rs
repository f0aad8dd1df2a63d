//! Media that a client, such as the browser console, captures and pushes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lectern_codec::{LivePicture, Picture};
use lectern_picture::h264::{H264Analyzer, H264Error};
use lectern_rtp::CaptureClock;
use lectern_types::{InputFrame, LocalTime, MediaKind};
use tokio::sync::watch;

use crate::StationError;
use crate::driver::Driver;
use crate::input::{Admission, ProducerId, PushedCamera, PushedScreen, SoundBacklog};
use crate::shared::Shared;

/// A screen's sound can wait this long behind its pictures on a fast connection. The mixer waits for it.
const MAX_SOUND_JITTER: Duration = CaptureClock::DEFAULT_MAX_LAG;

/// Replaces the configured input of one medium until it is dropped or another one is opened.
///
/// Dropping it also removes the medium from the floor request, so that the end of a client cannot
/// put the room's microphone, camera or screen on air in place of its own.
pub struct CaptureInput {
    shared: Arc<Shared>,
    producer: ProducerId,
    /// Closes when the producer is replaced.
    replacement: watch::Sender<()>,
    keeps_source: bool,
    admission: Admission,
    analyzer: H264Analyzer,
    capture_clock: CaptureClock,
    sound_clock: CaptureClock,
    sound_backlog: SoundBacklog,
    screen: PushedScreen,
    camera: Arc<PushedCamera>,
}

impl CaptureInput {
    /// Returns `None` if it `is_resumed`, and a user's choice has superseded it.
    pub(crate) fn open(
        shared: Arc<Shared>,
        kind: MediaKind,
        capture_id: &str,
        is_resumed: bool,
    ) -> Option<Self> {
        let (replacement, guard) = watch::channel(());
        let (producer, rates) = shared.access_driver(|driver| {
            if is_resumed && !driver.inputs.capture_claims.may_resume(kind, capture_id) {
                return None;
            }
            driver
                .inputs
                .capture_claims
                .record_capture(kind, capture_id);
            if !is_resumed {
                (driver.inputs.capture_claims.record).record_capture_start(kind);
            }
            driver.choice_file.is_needed = true;
            driver.inputs.replace_producer(kind);
            driver.inputs.lifecycle.reset_source(kind);
            let input = &mut driver.inputs.by_kind[kind as usize];
            (input.is_captured, input.capture_guard) = (true, Some(guard));
            driver.reconcile_inputs();
            Some((
                driver.inputs.get_producer(kind),
                driver.inputs.configured_rates,
            ))
        })?;
        Some(Self {
            shared,
            producer,
            replacement,
            keeps_source: false,
            admission: Admission::new(kind, rates),
            analyzer: H264Analyzer::default(),
            capture_clock: CaptureClock::new(kind),
            sound_clock: CaptureClock::new(MediaKind::Audio),
            sound_backlog: SoundBacklog::default(),
            screen: PushedScreen::default(),
            camera: Arc::default(),
        })
    }

    /// Sends one Opus packet or one Annex B access unit, if the station is on air with this medium.
    pub fn push_encoded(&mut self, rtp_timestamp: u32, data: &[u8]) -> Result<(), StationError> {
        let kind = self.producer.kind;
        let capture_time = self.capture_clock.assign_capture_time(
            rtp_timestamp,
            self.shared.clock.read_time(),
            CaptureClock::DEFAULT_MAX_LAG,
        );
        let frame = if kind == MediaKind::Audio {
            Ok(InputFrame {
                capture_time,
                rtp_timestamp,
                data: Bytes::copy_from_slice(data),
                ..InputFrame::default()
            })
        } else {
            self.analyzer
                .analyze_frame(data)
                .map(|unit| unit.into_frame(capture_time, rtp_timestamp))
        };
        let is_refused = (frame.as_ref()).is_ok_and(|frame| !self.admission.check_frame(frame));
        self.access_driver(|driver| match frame {
            _ if is_refused => {
                let reason = self
                    .admission
                    .describe_refusal(capture_time)
                    .unwrap_or_default();
                let message = format!("the captured stream is refused: {reason}");
                driver.report_input_incident(kind, &message);
                Err(StationError::InvalidInput(message))
            }
            Ok(frame) => driver
                .submit_frame(kind, frame)
                .map(drop)
                .map_err(StationError::from_cause),
            Err(H264Error::MissingReference) => {
                driver.request_keyframe(kind);
                Ok(())
            }
            Err(error) => Err(StationError::from_cause(error)),
        })
    }

    /// Supplies the next picture of a camera or a screen, which another thread encodes. A screen's is
    /// encoded again for each new grant.
    pub fn push_picture(
        &mut self,
        capture_time: LocalTime,
        picture: Picture,
        is_scene_change: bool,
    ) -> Result<(), StationError> {
        let picture = Arc::new(picture);
        self.access_driver(|driver| {
            let kind = self.producer.kind;
            let input = &mut driver.inputs.by_kind[kind as usize];
            let is_first = input.captured_source.is_none();
            input.captured_source = Some(if kind == MediaKind::Screen {
                self.screen.push_picture(LivePicture {
                    capture_time,
                    picture,
                    is_scene_change,
                    content_id: None,
                });
                Arc::new(self.screen.clone())
            } else {
                self.camera.push_picture(capture_time, picture);
                self.camera.clone()
            });
            if is_first {
                driver.start_encoder(kind);
            }
            Ok(())
        })
    }

    /// Supplies a screen's sound, mono at 48 kHz. It is on air whenever the screen is.
    pub fn push_sound(&mut self, rtp_timestamp: u32, samples: &[f32]) -> Result<(), StationError> {
        if self.producer.kind != MediaKind::Screen {
            return Err(StationError::InvalidInput("only a screen has sound".into()));
        }
        let now = self.shared.clock.read_time();
        let capture_time =
            self.sound_clock
                .assign_capture_time(rtp_timestamp, now, MAX_SOUND_JITTER);
        let play_time = (self
            .sound_backlog
            .assign_play_time(rtp_timestamp, now, MAX_SOUND_JITTER))
        .unwrap_or(capture_time);
        self.access_driver(|driver| {
            let sound = &mut driver.inputs.by_kind[MediaKind::Screen as usize].sound;
            let is_first = sound.is_none();
            sound
                .get_or_insert_default()
                .push_samples(play_time, samples);
            if is_first {
                driver.reconcile_inputs();
            }
            Ok(())
        })
    }

    /// Tells receivers whether the client has stopped, so that they mark its last picture as old.
    pub fn set_stalled(&self, is_stalled: bool) {
        _ = self.access_driver(|driver| {
            driver.inputs.by_kind[self.producer.kind as usize].is_capture_stalled = is_stalled;
            Ok(())
        });
    }

    /// Returns whether the screen has shown motion since the last call.
    pub fn take_motion(&mut self) -> bool {
        self.screen.take_motion()
    }

    /// Applies `operation` unless a later capture has replaced this one.
    fn access_driver(
        &self,
        operation: impl FnOnce(&mut Driver) -> Result<(), StationError>,
    ) -> Result<(), StationError> {
        self.shared.access_driver(|driver| {
            if driver.inputs.is_current(self.producer) {
                return operation(driver);
            }
            let kind = self.producer.kind.as_str();
            Err(StationError::InvalidInput(format!(
                "another client has taken over the {kind} input"
            )))
        })
    }

    /// Completes when a later capture or an uploaded deck has replaced this one.
    pub async fn wait_for_replacement(&self) {
        self.replacement.closed().await
    }

    /// Ends the capture, and has the station's deck or input continue the source.
    pub fn close_keeping_source(mut self) {
        self.keeps_source = true;
    }

    /// Returns whether the station has needed a keyframe since the last call.
    pub fn take_keyframe_request(&mut self) -> bool {
        let inputs = &mut self.shared.lock_driver().inputs;
        inputs.is_current(self.producer)
            && std::mem::take(&mut inputs.by_kind[self.producer.kind as usize].has_keyframe_request)
    }
}

impl Drop for CaptureInput {
    fn drop(&mut self) {
        self.shared.access_driver(|driver| {
            if driver.inputs.is_current(self.producer) {
                let kind = self.producer.kind;
                driver.inputs.replace_producer(kind);
                driver.inputs.lifecycle.reset_source(kind);
                if !self.keeps_source {
                    driver.inputs.capture_claims.record_disconnection(kind);
                    driver.set_source_requested(kind, false);
                }
                driver.reconcile_inputs();
            }
        });
    }
}
