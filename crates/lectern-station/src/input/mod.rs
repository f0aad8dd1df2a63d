//! Selects the producer of each medium and passes its frames to the protocol.

mod admission;
mod capture;
mod encoder;
mod meter;
mod rtp;
mod screen;

use anyhow::{Context, Result};
use lectern_codec::{ScreenContent, ScreenSettings};
use lectern_proto::FrameError;
use lectern_trace::read_observer_clock;
use lectern_types::{Command, GrantId, InputFrame, LocalTime, MediaKind, MediaRates, MediaSet};

pub use capture::CaptureInput;
use encoder::{EncoderControl, EncoderThread, SourceSpec};
use rtp::RtpInput;
pub use screen::ScreenUpdate;

use crate::driver::Driver;
use crate::net::DatagramReceiver;
use crate::{InputSpec, ProblemKind, StationOptions, draw_random_bytes};

/// Identifies one tenure of a producer. The late frames of a replaced producer are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ProducerId {
    kind: MediaKind,
    generation: u64,
}

/// The configured origin of a medium.
#[derive(Default)]
enum Origin {
    #[default]
    None,
    Rtp(Box<RtpInput>),
    /// Generated media or image files, which this station encodes.
    Encoder,
}

#[derive(Default)]
struct Input {
    origin: Origin,
    generation: u64,
    /// Whether a [`CaptureInput`] replaces `origin`.
    is_captured: bool,
    /// The grant under which the current producer is on air.
    grant: Option<GrantId>,
    encoder: Option<EncoderThread>,
    /// Whether the current producer has supplied a keyframe, without which its frames are dropped.
    has_keyframe: bool,
    has_keyframe_request: bool,
}

pub(crate) struct Inputs {
    by_kind: [Input; MediaKind::ALL.len()],
    /// The media that the user asked to send, while a floor request stands.
    pub requested_media: Option<MediaSet>,
    /// The requested media that have a working producer, as last given to the protocol.
    announced_media: Option<MediaSet>,
    /// Whether the protocol announces that the screen encoder has stopped.
    is_stall_announced: bool,
    pub screen_settings: ScreenSettings,
    media_seed: u64,
}

impl Inputs {
    pub fn open(options: &StationOptions, rates: MediaRates) -> Result<Self> {
        let mut inputs = Self {
            by_kind: Default::default(),
            requested_media: None,
            announced_media: None,
            is_stall_announced: false,
            screen_settings: ScreenSettings::default(),
            media_seed: options
                .media_seed
                .unwrap_or(u64::from_ne_bytes(draw_random_bytes()?)),
        };
        let specs = [
            &options.audio_input,
            &options.video_input,
            &options.screen_input,
        ];
        for (kind, spec) in MediaKind::ALL.into_iter().zip(specs) {
            let origin = inputs.open_origin(kind, spec.as_ref(), rates);
            let name = kind.as_str();
            inputs.by_kind[kind as usize].origin = origin
                .with_context(|| format!("cannot open --{name}-input"))
                .map_err(|error| options.locate_error(&[&format!("{name}_input")], error))?;
        }
        Ok(inputs)
    }

    fn open_origin(
        &mut self,
        kind: MediaKind,
        spec: Option<&InputSpec>,
        rates: MediaRates,
    ) -> Result<Origin> {
        Ok(match spec {
            None => Origin::None,
            Some(&InputSpec::Rtp(address)) => {
                Origin::Rtp(Box::new(RtpInput::bind(kind, address, rates)?))
            }
            Some(InputSpec::Generated) => Origin::Encoder,
            Some(InputSpec::Directory(path)) => {
                self.screen_settings.content = ScreenContent::Directory(path.clone());
                self.screen_settings.validate()?;
                Origin::Encoder
            }
        })
    }

    /// Returns the media that have a working producer.
    pub fn get_available_media(&self) -> MediaSet {
        let is_available = |&kind: &MediaKind| match &self.by_kind[kind as usize].origin {
            _ if self.by_kind[kind as usize].is_captured => true,
            Origin::None => false,
            Origin::Rtp(input) => !input.is_refused(),
            Origin::Encoder => {
                kind != MediaKind::Screen || self.screen_settings.content != ScreenContent::Off
            }
        };
        MediaKind::ALL.into_iter().filter(is_available).collect()
    }

    fn is_announced(&self, kind: MediaKind) -> bool {
        self.announced_media
            .is_some_and(|media| media.contains(kind))
    }

    fn iter_rtp_inputs(&self) -> impl Iterator<Item = &RtpInput> {
        self.by_kind.iter().filter_map(|input| match &input.origin {
            Origin::Rtp(input) => Some(&**input),
            _ => None,
        })
    }

    fn get_rtp_input(&mut self, kind: MediaKind) -> Option<&mut RtpInput> {
        match &mut self.by_kind[kind as usize].origin {
            Origin::Rtp(input) => Some(input),
            _ => None,
        }
    }

    pub fn get_sockets(&self) -> impl Iterator<Item = &DatagramReceiver> {
        self.iter_rtp_inputs().map(|input| &input.socket)
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.iter_rtp_inputs()
            .filter_map(RtpInput::poll_timeout)
            .min()
    }

    /// Ends the tenure of the current producer of `kind` and returns the ID of the next.
    fn replace_producer(&mut self, kind: MediaKind) -> ProducerId {
        let input = &mut self.by_kind[kind as usize];
        let generation = input.generation + 1;
        *input = Input {
            origin: std::mem::take(&mut input.origin),
            generation,
            ..Input::default()
        };
        ProducerId { kind, generation }
    }

    fn is_current(&self, producer: ProducerId) -> bool {
        self.by_kind[producer.kind as usize].generation == producer.generation
    }
}

impl Driver {
    /// Announces the requested media that are available, and runs exactly the encoders that are on air.
    pub fn reconcile_inputs(&mut self) {
        let available_bits = self.inputs.get_available_media().to_bits();
        let media = self
            .inputs
            .requested_media
            .map(|media| MediaSet::from_bits(media.to_bits() & available_bits));
        if std::mem::replace(&mut self.inputs.announced_media, media) != media
            && let Some(media) = media
        {
            let result = self
                .station
                .handle_command(self.clock.read_time(), Command::RequestFloor(media));
            result.expect("a floor request is never refused");
        }
        for kind in MediaKind::ALL {
            self.reconcile_producer(kind);
        }
    }

    fn reconcile_producer(&mut self, kind: MediaKind) {
        let grant = self
            .views
            .floor
            .floor_status
            .grant()
            .filter(|_| self.inputs.is_announced(kind));
        let input = &self.inputs.by_kind[kind as usize];
        if input.grant == grant {
            return;
        }
        if input.is_captured {
            self.request_keyframe(kind);
        } else if matches!(input.origin, Origin::Encoder) {
            let producer = self.inputs.replace_producer(kind);
            self.inputs.by_kind[kind as usize].encoder =
                grant.and_then(|_| self.spawn_encoder(producer));
        }
        self.inputs.by_kind[kind as usize].grant = grant;
    }

    fn spawn_encoder(&self, producer: ProducerId) -> Option<EncoderThread> {
        let seed = self.inputs.media_seed;
        let spec = match producer.kind {
            MediaKind::Audio => SourceSpec::Audio { seed },
            MediaKind::Video => SourceSpec::Video { seed },
            MediaKind::Screen => SourceSpec::Screen {
                seed,
                settings: self.inputs.screen_settings.clone(),
            },
        };
        Some(EncoderThread::spawn(self.shared.upgrade()?, producer, spec))
    }

    pub fn request_keyframe(&mut self, kind: MediaKind) {
        let input = &mut self.inputs.by_kind[kind as usize];
        input.has_keyframe_request = true;
        if let Some(encoder) = &input.encoder {
            encoder.send_control(EncoderControl::RequestKeyframe(self.clock.read_time()));
        }
    }

    /// Passes the next frame of the current producer to the protocol.
    fn submit_frame(&mut self, kind: MediaKind, frame: InputFrame) -> Result<(), FrameError> {
        let input = &mut self.inputs.by_kind[kind as usize];
        input.has_keyframe |= frame.reference_distance == 0;
        if !input.has_keyframe {
            return Ok(());
        }
        let result = self
            .station
            .handle_frame(self.clock.read_time(), kind, frame.clone());
        if let Some(trace) = &mut self.trace {
            let capture_time = self.clock.to_host_time(frame.capture_time);
            let assignment = result.as_ref().ok().copied().flatten();
            trace.record_input(
                read_observer_clock(),
                kind,
                capture_time,
                &frame,
                assignment,
            );
        }
        match result {
            Err(FrameError::MissingReference) => Ok(()),
            result => result.map(drop),
        }
    }

    fn report_input_incident(&mut self, kind: MediaKind, cause: impl std::fmt::Display) {
        let now = self.clock.read_time();
        self.diagnosis
            .report_incident(now, ProblemKind::from_input(kind), cause.to_string());
    }
}
