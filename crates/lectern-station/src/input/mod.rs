//! The producer of each medium: an RTP stream, a client's capture, or a source that is encoded here.

mod admission;
mod capture_claims;
mod choice_record;
mod encoder;
mod ingest;
mod lifecycle;
mod live_camera;
mod live_screen;
mod mixer;
mod rtp;
mod rtp_chain;
mod rtp_sender;
mod rtp_slices;
mod screen;
mod sound_backlog;
mod sound_track;
mod thread_pool;

use std::sync::Arc;

use anyhow::{Result, ensure};
use lectern_codec::SourceFactory;
use lectern_ingest::{Ingest, Location};
use lectern_types::{
    CodecChoice, LocalTime, MediaKind, MediaRates, MediaSet, ScreenContent, ScreenSettings,
};
use tokio::sync::watch;

pub(crate) use admission::Admission;
use capture_claims::CaptureClaims;
pub(crate) use choice_record::ChoiceRecord;
pub use choice_record::SourceChoices;
use encoder::SourceConfig;
pub(crate) use encoder::{CaptureSink, EncoderContext, EncoderControl, EncoderThread, ProducerId};
use ingest::IngestInput;
pub use lifecycle::{SourceAction, SourceLifecycle};
pub(crate) use live_camera::PushedCamera;
pub(crate) use live_screen::PushedScreen;
pub(crate) use mixer::Mixer;
use rtp::RtpInput;
pub use screen::ScreenUpdate;
pub(crate) use screen::check_clip;
pub(crate) use sound_backlog::SoundBacklog;
pub(crate) use sound_track::SoundTrack;

use crate::clock::Clock;
use crate::deck::OpenDeck;
use crate::driver::SentPicture;
use crate::net::DatagramReceiver;
use crate::{Generator, InputSpec, StationOptions};

/// The configured origin of a medium.
#[derive(Default)]
pub(crate) enum Origin {
    #[default]
    None,
    Rtp(Box<RtpInput>),
    /// Raw media, which this station encodes.
    Source(Arc<dyn SourceFactory>),
    /// The same, from the element of [`Inputs::ingests`] that has this medium.
    Ingest,
    /// The deck that the screen settings name, which is opened as [`Inputs::deck`].
    Deck,
}

#[derive(Default)]
pub(crate) struct Input {
    pub origin: Origin,
    generation: u64,
    /// Whether a client's capture replaces `origin`.
    pub is_captured: bool,
    /// Dropped with the capture's producer, which tells the capture that it has been replaced.
    pub capture_guard: Option<watch::Receiver<()>>,
    /// Whether the client of that capture has stopped.
    pub is_capture_stalled: bool,
    /// The pictures of that capture, if it supplies them raw.
    pub captured_source: Option<Arc<dyn SourceFactory>>,
    /// The sound of that capture, if it is a screen that has any.
    pub sound: Option<SoundTrack>,
    /// Adds the screen's sound to this medium, which is the audio.
    pub mixer: Option<Mixer>,
    pub encoder: Option<EncoderThread>,
    pub encoder_permits: encoder::EncoderPermits,
    /// Whether the current producer has supplied a keyframe, without which its frames are dropped.
    pub has_keyframe: bool,
    pub has_keyframe_request: bool,
}

pub(crate) struct Inputs {
    pub by_kind: [Input; MediaKind::ALL.len()],
    pub ingests: Vec<IngestInput>,
    /// Replaces the screen's origin, and is itself replaced by a client's capture.
    pub deck: Option<OpenDeck>,
    /// The path and the page index of the deck that an upload has replaced, unless it advanced by itself.
    pub covered_page: Option<(std::path::PathBuf, usize)>,
    pub lifecycle: SourceLifecycle,
    pub capture_claims: CaptureClaims,
    pub sent_pictures: [Option<SentPicture>; MediaKind::ALL.len()],
    /// Whether the protocol announces that the screen encoder has stopped.
    pub is_stall_announced: bool,
    pub screen_settings: ScreenSettings,
    /// The rates for the slot's full capacity.
    pub configured_rates: MediaRates,
    pub rates: MediaRates,
    /// What the encoders were last given. It is below `rates` while the holder has no echo.
    pub encoder_rates: MediaRates,
    pub codec: CodecChoice,
    generator: Generator,
}

impl Inputs {
    pub fn open(
        options: &StationOptions,
        rates: MediaRates,
        generator: Generator,
        clock: Clock,
    ) -> Result<Self> {
        let mut inputs = Self {
            by_kind: Default::default(),
            ingests: Vec::new(),
            deck: None,
            covered_page: None,
            lifecycle: SourceLifecycle::default(),
            capture_claims: CaptureClaims::default(),
            is_stall_announced: false,
            sent_pictures: Default::default(),
            screen_settings: match &options.screen_input {
                Some(InputSpec::Generated) => ScreenContent::default(),
                Some(InputSpec::Media(Location::File(path))) => {
                    ScreenContent::Directory(path.clone())
                }
                _ => ScreenContent::Off,
            }
            .into(),
            configured_rates: rates,
            rates,
            encoder_rates: rates,
            codec: options.codec.unwrap_or_default(),
            generator,
        };
        let specs = [
            &options.audio_input,
            &options.video_input,
            &options.screen_input,
        ];
        let locate_error = |kind: MediaKind, error: anyhow::Error| {
            let name = kind.as_str();
            let error = error.context(format!("cannot open --{name}-input"));
            options.locate_error(&[&format!("{name}_input")], error)
        };
        for (kind, spec) in MediaKind::ALL.into_iter().zip(specs) {
            let origin = inputs.open_origin(kind, spec.as_ref());
            inputs.by_kind[kind as usize].origin =
                origin.map_err(|error| locate_error(kind, error))?;
        }
        for input in &mut inputs.ingests {
            let kind = input.media.iter().next().unwrap_or(MediaKind::Screen);
            let result = input.set_on_air(false, clock);
            result.map_err(|error| locate_error(kind, error.into()))?;
        }
        Ok(inputs)
    }

    fn open_origin(&mut self, kind: MediaKind, spec: Option<&InputSpec>) -> Result<Origin> {
        Ok(match spec {
            None => Origin::None,
            Some(InputSpec::Rtp(address)) => {
                Origin::Rtp(Box::new(RtpInput::bind(kind, address, self.rates)?))
            }
            Some(InputSpec::Generated) => Origin::Source(self.generator.get_factory()?),
            Some(InputSpec::Media(location)) => {
                IngestInput::add_location(&mut self.ingests, location.clone(), kind)?;
                Origin::Ingest
            }
            Some(InputSpec::Directory(path))
                if let Some(clip) = screen::find_initial_clip(path) =>
            {
                self.screen_settings.screen = ScreenContent::Directory(path.clone());
                IngestInput::add_location(&mut self.ingests, clip, kind)?;
                Origin::Ingest
            }
            Some(InputSpec::Directory(path)) => {
                self.screen_settings.screen = ScreenContent::Directory(path.clone());
                Origin::Deck
            }
        })
    }

    /// Makes the content of `settings` the origin of the screen, from `now` if it is on air.
    pub fn set_screen_settings(
        &mut self,
        now: LocalTime,
        settings: ScreenSettings,
        clip: Option<Location>,
    ) -> Result<()> {
        let input = &mut self.by_kind[MediaKind::Screen as usize];
        ensure!(
            !matches!(input.origin, Origin::Rtp(_)),
            "the screen comes from RTP (--screen-input)"
        );
        let is_screen = |input: &IngestInput| input.media.contains(MediaKind::Screen);
        if let Some(ingest) = self.ingests.iter().find(|input| is_screen(input)) {
            ensure!(
                ingest.location.is_file() && ingest.media.iter().count() == 1,
                "the screen comes from {} (--screen-input)",
                ingest.location
            );
        }
        let clip = clip.map(|location| IngestInput::new(location, MediaKind::Screen));
        let had_clip = matches!(input.origin, Origin::Ingest);
        input.origin = match &settings.screen {
            ScreenContent::Off => Origin::None,
            ScreenContent::Directory(_) if clip.is_some() => Origin::Ingest,
            ScreenContent::Directory(_) => Origin::Deck,
            ScreenContent::Generated(_) => {
                let factory = self.generator.get_factory()?;
                factory.check_screen(&settings)?;
                Origin::Source(factory)
            }
        };
        if (had_clip || clip.is_some()) && !input.is_captured {
            self.replace_producer(MediaKind::Screen);
            self.lifecycle.reset_source(MediaKind::Screen);
        }
        self.ingests.retain(|input| !is_screen(input));
        self.ingests.extend(clip);
        self.screen_settings = settings;
        let input = &self.by_kind[MediaKind::Screen as usize];
        if let (Some(encoder), Some(source)) = (&input.encoder, self.find_source(MediaKind::Screen))
            && !input.is_captured
        {
            encoder.send_control(EncoderControl::ReplaceSource(now, source));
        }
        Ok(())
    }

    /// Returns the source of `kind` that an encoder thread must be running now, if any.
    pub fn find_source(&self, kind: MediaKind) -> Option<SourceConfig> {
        let input = &self.by_kind[kind as usize];
        let factory: Option<Arc<dyn SourceFactory>> = match &input.origin {
            _ if input.is_captured => input.captured_source.clone(),
            _ if !self.lifecycle.is_input_on_air(kind) => None,
            _ if let Some(deck) = self.find_deck(kind) => deck
                .spec
                .is_live
                .then(|| Arc::new(deck.live_screen.clone()) as _),
            Origin::Source(factory) => Some(factory.clone()),
            Origin::Ingest => self.find_ingest_input(kind)?.get_factory(kind),
            _ => None,
        };
        let factory = match &input.mixer {
            Some(mixer) => Arc::new(Mixer {
                raw_voice: factory,
                ..mixer.clone()
            }),
            None => factory?,
        };
        Some(SourceConfig {
            factory,
            screen: self.screen_settings.clone(),
        })
    }

    /// Returns the open deck if `kind` is the screen.
    pub fn find_deck(&self, kind: MediaKind) -> Option<&OpenDeck> {
        self.deck.as_ref().filter(|_| kind == MediaKind::Screen)
    }

    /// Returns whether a capture or a deck replaces the configured origin of `kind`.
    pub fn is_origin_replaced(&self, kind: MediaKind) -> bool {
        self.by_kind[kind as usize].is_captured || self.find_deck(kind).is_some()
    }

    /// Returns the media that a client captures.
    pub fn get_captured_media(&self) -> MediaSet {
        let is_captured = |&kind: &MediaKind| self.by_kind[kind as usize].is_captured;
        MediaKind::ALL.into_iter().filter(is_captured).collect()
    }

    /// Returns the media that are on air from their configured origin.
    pub fn get_origins_on_air(&self) -> MediaSet {
        let is_on_air = |&kind: &MediaKind| {
            self.lifecycle.is_input_on_air(kind) && !self.is_origin_replaced(kind)
        };
        MediaKind::ALL.into_iter().filter(is_on_air).collect()
    }

    /// Returns the input of `kind` if ffmpeg decodes it and nothing replaces it.
    fn find_ingest_input(&self, kind: MediaKind) -> Option<&IngestInput> {
        let input = self.ingests.iter().find(|input| input.media.contains(kind));
        input.filter(|_| !self.is_origin_replaced(kind))
    }

    pub fn find_ingest(&self, kind: MediaKind) -> Option<&Ingest> {
        self.find_ingest_input(kind)?.get_ingest()
    }

    fn find_clip_input(&self) -> Option<&IngestInput> {
        self.find_ingest_input(MediaKind::Screen)
            .filter(|input| input.has_screen_sound())
    }

    /// Returns the sound of the clip or the capture that is on air as the screen.
    pub fn find_screen_sound(&self) -> Option<SoundTrack> {
        let sound = self.by_kind[MediaKind::Screen as usize].sound.clone();
        sound
            .or_else(|| self.find_clip_input()?.get_sound())
            .filter(|_| self.lifecycle.is_running(MediaKind::Screen))
    }

    /// Returns whether the screen is a clip, or a capture with sound.
    pub fn has_screen_sound(&self) -> bool {
        self.by_kind[MediaKind::Screen as usize].sound.is_some() || self.find_clip_input().is_some()
    }

    /// Returns the media that have a working producer.
    pub fn get_available_media(&self) -> MediaSet {
        let is_available = |&kind: &MediaKind| match &self.by_kind[kind as usize].origin {
            _ if self.is_origin_replaced(kind) => true,
            _ if kind == MediaKind::Audio && self.has_screen_sound() => true,
            Origin::None => false,
            Origin::Rtp(input) => !input.is_refused(),
            Origin::Source(_) | Origin::Ingest | Origin::Deck => true,
        };
        MediaKind::ALL.into_iter().filter(is_available).collect()
    }

    fn iter_rtp_inputs(&self) -> impl Iterator<Item = &RtpInput> {
        self.by_kind.iter().filter_map(|input| match &input.origin {
            Origin::Rtp(input) => Some(&**input),
            _ => None,
        })
    }

    pub fn get_rtp_input(&mut self, kind: MediaKind) -> Option<&mut RtpInput> {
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

    /// Stops the current producer of `kind`, so that its frames are dropped.
    pub fn replace_producer(&mut self, kind: MediaKind) {
        let input = &mut self.by_kind[kind as usize];
        *input = Input {
            origin: std::mem::take(&mut input.origin),
            generation: input.generation + 1,
            encoder_permits: std::mem::take(&mut input.encoder_permits),
            ..Input::default()
        };
    }

    pub fn get_producer(&self, kind: MediaKind) -> ProducerId {
        ProducerId {
            kind,
            generation: self.by_kind[kind as usize].generation,
        }
    }

    pub fn is_current(&self, producer: ProducerId) -> bool {
        self.get_producer(producer.kind) == producer
    }
}
