//! An input that ffmpeg decodes: a stream, a capture device or a media file.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use lectern_codec::{LivePicture, Picture, SlideFiles, SourceFactory};
use lectern_ingest::{Ingest, IngestError, Location, Sink, check_location};
use lectern_types::{LocalTime, MediaKind, MediaSet};

use super::live_camera::PushedCamera;
use super::live_screen::PushedScreen;
use super::{Mixer, SoundTrack};
use crate::clock::Clock;

/// Returns the location of `path` if it is a screen's clip, and not a deck.
pub(crate) fn find_clip(path: &Path) -> Option<Location> {
    let is_deck = || lectern_deck::is_document_file(path) || SlideFiles::requires_deck(path);
    (path.is_file() && !is_deck()).then(|| Location::File(path.into()))
}

/// The sources that one run of a location feeds.
struct Outputs {
    clock: Clock,
    sound: SoundTrack,
    camera: Arc<PushedCamera>,
    screen: PushedScreen,
}

impl Sink for Outputs {
    fn read_time(&self) -> LocalTime {
        self.clock.read_time()
    }

    fn push_picture(&self, kind: MediaKind, capture_time: LocalTime, picture: Arc<Picture>) {
        match kind {
            MediaKind::Screen => self.screen.push_picture(LivePicture {
                content_id: None,
                capture_time,
                picture,
                is_scene_change: false,
            }),
            _ => self.camera.push_picture(capture_time, picture),
        }
    }

    fn push_samples(&self, capture_time: LocalTime, samples: &[f32]) {
        self.sound.push_samples(capture_time, samples);
    }
}

/// One location, and the media that it is the input of.
pub(crate) struct IngestInput {
    pub location: Location,
    pub media: MediaSet,
    run: Option<(Ingest, Arc<Outputs>)>,
}

impl IngestInput {
    pub fn new(location: Location, kind: MediaKind) -> Self {
        Self {
            location,
            media: MediaSet::from_iter([kind]),
            run: None,
        }
    }

    /// Checks `location` and makes it the input of `kind`, in the element of `inputs` that has it if any.
    pub fn add_location(inputs: &mut Vec<Self>, location: Location, kind: MediaKind) -> Result<()> {
        check_location(&location, kind)?;
        let location = match location {
            Location::File(path) => Location::File(path.canonicalize()?),
            location => location,
        };
        match inputs.iter_mut().find(|input| input.location == location) {
            Some(input) => input.media = input.media.iter().chain([kind]).collect(),
            None => inputs.push(Self::new(location, kind)),
        }
        Ok(())
    }

    /// Returns whether this is a file on the screen, whose sound belongs to no audio input.
    pub fn has_screen_sound(&self) -> bool {
        self.location.is_file()
            && self.media.contains(MediaKind::Screen)
            && !self.media.contains(MediaKind::Audio)
    }

    /// A listener always runs. A device or a file is open only while it is on air.
    pub fn set_on_air(&mut self, is_on_air: bool, clock: Clock) -> Result<(), IngestError> {
        if !is_on_air && !self.location.is_listener() {
            self.run = None;
        } else if self.run.is_none() {
            let outputs = Arc::new(Outputs {
                clock,
                sound: SoundTrack::default(),
                camera: Arc::default(),
                screen: PushedScreen::default(),
            });
            let sound = self.has_screen_sound().then_some(MediaKind::Audio);
            let media = self.media.iter().chain(sound).collect();
            let ingest = Ingest::start(self.location.clone(), media, outputs.clone())?;
            self.run = Some((ingest, outputs));
            self.select_media(MediaSet::default());
        }
        Ok(())
    }

    /// Keeps what a stream or a device supplies for any other medium than `media_on_air` from ever being sent.
    pub fn select_media(&self, media_on_air: MediaSet) {
        if let Some((ingest, outputs)) = self.run.as_ref().filter(|_| !self.location.is_file()) {
            ingest.select_media(media_on_air);
            if !media_on_air.contains(MediaKind::Screen) {
                outputs.screen.clear_pictures();
            }
        }
    }

    pub fn get_ingest(&self) -> Option<&Ingest> {
        Some(&self.run.as_ref()?.0)
    }

    pub fn get_sound(&self) -> Option<SoundTrack> {
        Some(self.run.as_ref()?.1.sound.clone())
    }

    pub fn get_factory(&self, kind: MediaKind) -> Option<Arc<dyn SourceFactory>> {
        let outputs = &self.run.as_ref()?.1;
        Some(match kind {
            MediaKind::Audio => Arc::new(Mixer::from_track(outputs.sound.clone())),
            MediaKind::Video => outputs.camera.clone(),
            MediaKind::Screen => Arc::new(outputs.screen.clone()),
        })
    }
}
