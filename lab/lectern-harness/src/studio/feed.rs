//! Hands raw pictures and sound to a studio's encoders in real time.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lectern_codec::{AUDIO_FRAME_DURATION, AudioSamples, Picture, PictureSize, ScreenSettings};
use lectern_generator::{
    CameraScene, ContentDescriptor, SpeechSynthesizer, VideoFile, iter_screen_contents,
};
use lectern_trace::{Micros, read_observer_clock};
use lectern_types::MediaKind;

use super::StudioConfig;
use super::encoder::{Encoder, get_frame_rate};
use super::stamp::write_stamp;
use crate::ProcessGroup;
use crate::stop::StopSignal;

/// What a studio's screen shows.
pub enum ScreenProgram {
    /// Generated content.
    Generated(ScreenSettings),
    /// One page of a deck.
    Page(Arc<Picture>),
    /// A video file in a loop.
    Video(Arc<VideoFile>),
}

#[derive(Clone)]
enum Content {
    Camera(Arc<CameraScene>, Duration),
    Generated(ContentDescriptor),
    Picture(Arc<Picture>),
}

impl Content {
    fn render_picture(&self, number: usize) -> Result<Picture> {
        let mut picture = match self {
            Self::Camera(scene, offset) => scene.render(*offset),
            Self::Generated(descriptor) => descriptor.render()?,
            Self::Picture(picture) => Picture::clone(picture),
        };
        write_stamp(&mut picture, number);
        Ok(picture)
    }

    fn is_same_screen(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Generated(first), Self::Generated(second)) => first == second,
            (Self::Picture(first), Self::Picture(second)) => Arc::ptr_eq(first, second),
            _ => false,
        }
    }
}

/// A camera picture, or a change of the screen.
pub struct Handover {
    /// When the studio began to write the picture to its encoder, on the observer clock.
    pub time: Micros,
    number: usize,
    content: Content,
}

impl Handover {
    fn new(number: usize, content: Content) -> Self {
        Self {
            time: read_observer_clock(),
            number,
            content,
        }
    }

    /// Renders the picture again.
    pub fn render_picture(&self) -> Result<Picture> {
        self.content.render_picture(self.number)
    }
}

/// The parameters of one medium's thread.
#[derive(Clone, Copy)]
pub(super) struct Feed<'a> {
    pub group: &'a ProcessGroup,
    pub config: StudioConfig,
    pub kind: MediaKind,
    pub seed: u64,
    pub start: Instant,
}

impl Feed<'_> {
    fn spawn_encoder(self, size: Option<PictureSize>) -> Result<Encoder> {
        Encoder::spawn(self.group, self.config, self.kind, size)
    }

    /// Returns the encoder in `output`, after replacing one of another size.
    fn prepare_encoder(
        self,
        output: &mut Option<(PictureSize, Encoder)>,
        size: PictureSize,
    ) -> Result<&mut Encoder> {
        let entry = match output.take().filter(|(old_size, _)| *old_size == size) {
            Some(entry) => entry,
            None => (size, self.spawn_encoder(Some(size))?),
        };
        Ok(&mut output.insert(entry).1)
    }

    fn get_offset(self, picture_index: usize) -> Duration {
        Duration::from_secs(picture_index as u64) / get_frame_rate(self.config.input, self.kind)
    }
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

/// Feeds speech until `stop`.
pub(super) fn feed_sound(feed: Feed, stop: &StopSignal) -> Result<Vec<Handover>> {
    let mut encoder = feed.spawn_encoder(None)?;
    let mut synthesizer = SpeechSynthesizer::new(feed.seed);
    let mut end_time = feed.start;
    while stop.wait_interval(end_time.saturating_duration_since(Instant::now())) {
        let samples: AudioSamples = std::array::from_fn(|_| synthesizer.generate_sample());
        encoder.write_parts(&[samples.map(f32::to_le_bytes).as_flattened()])?;
        end_time += AUDIO_FRAME_DURATION;
    }
    Ok(Vec::new())
}

/// Feeds the camera until `files`, which replace the generated one, is closed.
pub(super) fn feed_camera(feed: Feed, files: &Receiver<Arc<VideoFile>>) -> Result<Vec<Handover>> {
    let scene = Arc::new(CameraScene::new(feed.seed));
    let (mut file, mut output) = (None, None);
    let mut handovers = Vec::new();
    loop {
        match files.try_recv() {
            Ok(new_file) => file = Some(new_file),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => break,
        }
        let number = handovers.len();
        let offset = feed.get_offset(number);
        let content = match &file {
            Some(file) => Content::Picture(file.find_picture(offset).clone()),
            None => Content::Camera(scene.clone(), offset),
        };
        let picture = content.render_picture(number)?;
        let encoder = feed.prepare_encoder(&mut output, picture.get_size())?;
        sleep_until(feed.start + offset);
        handovers.push(Handover::new(number, content));
        encoder.write_parts(&picture.get_planes())?;
    }
    Ok(handovers)
}

/// Feeds the screen until `programs` is closed.
pub(super) fn feed_screen(feed: Feed, programs: &Receiver<ScreenProgram>) -> Result<Vec<Handover>> {
    let mut handovers = Vec::<Handover>::new();
    let (seed, frame_rate) = (feed.seed, get_frame_rate(feed.config.input, feed.kind));
    let open_program = |program| -> Result<Box<dyn Iterator<Item = Content>>> {
        Ok(match program {
            ScreenProgram::Page(picture) => Box::new(std::iter::repeat(Content::Picture(picture))),
            ScreenProgram::Video(file) => Box::new((0..).map(move |index| {
                Content::Picture(
                    file.find_picture(Duration::from_secs(index) / frame_rate)
                        .clone(),
                )
            })),
            ScreenProgram::Generated(settings) => {
                Box::new(iter_screen_contents(&settings, seed, frame_rate)?.map(Content::Generated))
            }
        })
    };
    let mut contents = open_program(ScreenProgram::Generated(ScreenSettings::default()))?;
    let mut picture = Picture::new(PictureSize::new(16, 16));
    let mut output = None;
    for index in 0.. {
        match programs.try_recv() {
            Ok(program) => contents = open_program(program)?,
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => break,
        }
        let is_change = |content: &Content| {
            !handovers
                .last()
                .is_some_and(|last| last.content.is_same_screen(content))
        };
        let change = contents.next().filter(is_change);
        if let Some(content) = &change {
            picture = content.render_picture(handovers.len())?;
        }
        let encoder = feed.prepare_encoder(&mut output, picture.get_size())?;
        sleep_until(feed.start + feed.get_offset(index));
        handovers.extend(change.map(|content| Handover::new(handovers.len(), content)));
        encoder.write_parts(&picture.get_planes())?;
    }
    Ok(handovers)
}
