//! The traits by which raw pictures and samples reach the encoders.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use lectern_picture::Picture;
use lectern_types::{LocalTime, MediaKind, ScreenSettings};

use crate::CodecError;

/// Audio samples per second.
pub const SAMPLE_RATE: u32 = 48_000;
/// The duration of [`AudioSamples`].
pub const AUDIO_FRAME_DURATION: Duration = Duration::from_millis(10);

/// One frame of mono audio, from -1 to 1.
pub type AudioSamples = [f32; SAMPLE_RATE as usize / 100];

/// Opens the source of an input: for each grant, at each change of settings, and after a failure.
///
/// It is called on the encoder's thread with no lock held. State that must outlast a source, such
/// as a position in a deck, belongs to the factory.
pub trait SourceFactory: Send + Sync {
    /// Opens a source of `request.kind`.
    fn open_source(&self, request: &SourceRequest) -> Result<MediaSource, CodecError>;

    /// Checks that a screen with `settings` can be opened. Unlike opening, this must be quick.
    fn check_screen(&self, _settings: &ScreenSettings) -> Result<(), CodecError> {
        Ok(())
    }
}

/// The parameters of [`SourceFactory::open_source`].
pub struct SourceRequest {
    /// The medium.
    pub kind: MediaKind,
    /// The time of the first capture. No capture may be earlier.
    pub start: LocalTime,
    /// The station's screen settings.
    pub screen: ScreenSettings,
    /// The number of earlier sources in this stream.
    pub revision: u64,
    /// A live source wakes this when it has new media.
    pub waker: Waker,
}

/// Raw media, by the encoder that it needs.
pub enum MediaSource {
    /// Sound.
    Audio(Box<dyn Source<AudioSamples>>),
    /// Camera pictures, 30 a second.
    Video(Box<dyn Source<Arc<Picture>>>),
    /// A screen that is sampled at a fixed rate.
    Screen(Box<dyn ScreenSource>),
    /// A screen that supplies each picture when it appears.
    LiveScreen(Box<dyn LiveScreenSource>),
}

impl MediaSource {
    /// See [`Source::is_live`].
    pub fn is_live(&self) -> bool {
        match self {
            Self::Audio(source) => source.is_live(),
            Self::Video(source) => source.is_live(),
            Self::Screen(_) => false,
            Self::LiveScreen(_) => true,
        }
    }
}

/// A sequence of timed audio frames or camera pictures.
pub trait Source<Media>: Send {
    /// Returns the time of the next picture or first sample, or `None` until there is one.
    fn get_next_capture_time(&self) -> Option<LocalTime>;

    /// Returns the media of the next capture. It is called at most once for each capture, and
    /// possibly before its time.
    fn read_media(&mut self) -> Result<Media, CodecError>;

    /// Moves to the following capture.
    fn advance(&mut self);

    /// Returns whether capture times are readings of the station's clock. Otherwise they are a
    /// schedule, which the caller delays by the time that the source and its encoder take to start.
    fn is_live(&self) -> bool {
        false
    }
}

/// A screen that is sampled at a fixed rate. Its encoder sees each picture only at its capture time.
pub trait ScreenSource: Send {
    /// Returns the captures per second.
    fn get_frame_rate(&self) -> u32 {
        10
    }

    /// Names the picture of the next capture. Equal names mean equal pictures.
    fn get_content_id(&self) -> String;

    /// Returns the picture of the next capture. After an error the previous picture stays on air.
    fn read_picture(&mut self) -> Result<Picture, CodecError>;

    /// Moves to the following capture, which is `offset` after the first.
    fn advance(&mut self, offset: Duration);

    /// Describes content that the source has to leave out.
    fn get_problem(&self) -> Option<String> {
        None
    }
}

/// A screen that is captured elsewhere, such as in a browser.
pub trait LiveScreenSource: Send {
    /// Returns the newest picture, unless it has been returned before.
    fn poll_picture(&mut self) -> Option<LivePicture>;

    /// Returns the oldest of a few pictures that were replaced before they were polled, so that one
    /// slow frame costs a moving screen no picture. [`Self::poll_picture`] discards them.
    fn poll_replaced_picture(&mut self) -> Option<LivePicture> {
        None
    }

    /// Returns the capture time of the newest picture that was replaced before it was polled, once.
    fn take_skipped_time(&mut self) -> Option<LocalTime> {
        None
    }

    /// Learns that the last picture changed much of the screen without starting a scene.
    fn record_motion(&mut self) {}
}

/// One picture of a [`LiveScreenSource`].
#[derive(Clone)]
pub struct LivePicture {
    /// When the picture appeared.
    pub capture_time: LocalTime,
    /// The picture.
    pub picture: Arc<Picture>,
    /// Whether it starts a scene however little it differs, like a deck's next page.
    pub is_scene_change: bool,
    /// See [`ScreenSource::get_content_id`]. A picture that cannot be rendered again has none.
    pub content_id: Option<String>,
}
