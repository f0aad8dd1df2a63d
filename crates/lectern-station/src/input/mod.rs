//! The producer of each medium: an RTP stream, a client's capture, or a source that is encoded here.

mod admission;
mod encoder;
mod lifecycle;
mod live_screen;
mod rtp;
mod screen;
mod thread_pool;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lectern_codec::{SlideDirectory, SlideDirectoryFactory, SourceFactory};
use lectern_types::{LocalTime, MediaKind, MediaRates, MediaSet, ScreenContent, ScreenSettings};

use encoder::SourceConfig;
pub(crate) use encoder::{CaptureSink, EncoderContext, EncoderControl, EncoderThread, ProducerId};
pub use lifecycle::{SourceAction, SourceLifecycle};
use live_screen::PushedScreen;
use rtp::RtpInput;
pub use screen::ScreenUpdate;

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
}

#[derive(Default)]
pub(crate) struct Input {
    pub origin: Origin,
    generation: u64,
    /// Whether a client's capture replaces `origin`.
    pub is_captured: bool,
    /// The pictures of that capture, if it supplies them raw.
    pub pushed_screen: Option<PushedScreen>,
    pub encoder: Option<EncoderThread>,
    /// Whether the current producer has supplied a keyframe, without which its frames are dropped.
    pub has_keyframe: bool,
    pub has_keyframe_request: bool,
}

pub(crate) struct Inputs {
    pub by_kind: [Input; MediaKind::ALL.len()],
    pub lifecycle: SourceLifecycle,
    /// Whether the protocol announces that the screen encoder has stopped.
    pub is_stall_announced: bool,
    pub screen_settings: ScreenSettings,
    pub rates: MediaRates,
    generator: Generator,
}

impl Inputs {
    pub fn open(options: &StationOptions, rates: MediaRates, generator: Generator) -> Result<Self> {
        let mut inputs = Self {
            by_kind: Default::default(),
            lifecycle: SourceLifecycle::default(),
            is_stall_announced: false,
            screen_settings: ScreenSettings::default(),
            rates,
            generator,
        };
        let specs = [
            &options.audio_input,
            &options.video_input,
            &options.screen_input,
        ];
        for (kind, spec) in MediaKind::ALL.into_iter().zip(specs) {
            let origin = inputs.open_origin(kind, spec.as_ref());
            let name = kind.as_str();
            inputs.by_kind[kind as usize].origin = origin
                .with_context(|| format!("cannot open --{name}-input"))
                .map_err(|error| options.locate_error(&[&format!("{name}_input")], error))?;
        }
        Ok(inputs)
    }

    fn open_origin(&mut self, kind: MediaKind, spec: Option<&InputSpec>) -> Result<Origin> {
        Ok(match spec {
            None => Origin::None,
            Some(&InputSpec::Rtp(address)) => {
                Origin::Rtp(Box::new(RtpInput::bind(kind, address, self.rates)?))
            }
            Some(InputSpec::Generated) => Origin::Source(self.generator.get_factory()?),
            Some(InputSpec::Directory(path)) => {
                self.screen_settings.screen = ScreenContent::Directory(path.clone());
                SlideDirectory::open(path, &self.screen_settings)?;
                Origin::Source(Arc::new(SlideDirectoryFactory(path.clone())))
            }
        })
    }

    /// Makes the content of `settings` the origin of the screen, from `now` if it is on air.
    pub fn set_screen_settings(&mut self, now: LocalTime, settings: ScreenSettings) -> Result<()> {
        let input = &mut self.by_kind[MediaKind::Screen as usize];
        ensure!(
            !matches!(input.origin, Origin::Rtp(_)),
            "the screen comes from RTP (--screen-input)"
        );
        input.origin = match &settings.screen {
            ScreenContent::Off => Origin::None,
            ScreenContent::Directory(path) => {
                Origin::Source(Arc::new(SlideDirectoryFactory(path.clone())))
            }
            _ => Origin::Source(self.generator.get_factory()?),
        };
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
        let factory = match &input.origin {
            _ if input.is_captured => Arc::new(input.pushed_screen.clone()?),
            Origin::Source(factory) if self.lifecycle.is_running(kind) => factory.clone(),
            _ => return None,
        };
        Some(SourceConfig {
            factory,
            screen: self.screen_settings.clone(),
        })
    }

    /// Returns the media that have a working producer.
    pub fn get_available_media(&self) -> MediaSet {
        let is_available = |&kind: &MediaKind| match &self.by_kind[kind as usize].origin {
            _ if self.by_kind[kind as usize].is_captured => true,
            Origin::None => false,
            Origin::Rtp(input) => !input.is_refused(),
            Origin::Source(_) => true,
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
