//! Hands raw pictures and sound to a studio's encoders in real time.

use std::io::{PipeWriter, Write};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lectern_codec::{AUDIO_FRAME_DURATION, AudioSamples, Picture, PictureSize, ScreenSettings};
use lectern_generator::{CameraScene, ContentDescriptor, SpeechSynthesizer, iter_screen_contents};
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
}

#[derive(Clone)]
enum Content {
    Camera(Arc<CameraScene>, Duration),
    Generated(ContentDescriptor),
    Page(Arc<Picture>),
}

impl Content {
    fn render_picture(&self, number: usize) -> Result<Picture> {
        let mut picture = match self {
            Self::Camera(scene, offset) => scene.render(*offset),
            Self::Generated(descriptor) => descriptor.render()?,
            Self::Page(picture) => Picture::clone(picture),
        };
        write_stamp(&mut picture, number);
        Ok(picture)
    }

    fn is_same_screen(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Generated(first), Self::Generated(second)) => first == second,
            (Self::Page(first), Self::Page(second)) => Arc::ptr_eq(first, second),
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

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn write_picture(pipe: &mut PipeWriter, picture: &Picture) -> Result<()> {
    let result = picture
        .get_planes()
        .iter()
        .try_for_each(|plane| pipe.write_all(plane));
    result.context("a studio's encoder has ended")
}

/// Feeds the sound and the camera until `stop`.
pub(super) fn feed_speaker(
    group: &ProcessGroup,
    config: StudioConfig,
    seed: u64,
    start: Instant,
    stop: &StopSignal,
) -> Result<Vec<Handover>> {
    let scene = Arc::new(CameraScene::new(seed));
    let camera_size = scene.render(Duration::ZERO).get_size();
    let inputs = [
        (MediaKind::Video, Some(camera_size)),
        (MediaKind::Audio, None),
    ];
    let inputs: Vec<_> = inputs
        .into_iter()
        .filter(|input| config.media.contains(input.0))
        .collect();
    if inputs.is_empty() {
        return Ok(Vec::new());
    }
    let (mut encoder, [sound_pipe, mut camera_pipe, _]) = Encoder::spawn(group, config, &inputs)?;
    let start = start.max(Instant::now());
    // This thread ends when the encoder does.
    thread::spawn(move || sound_pipe.map(|pipe| feed_speech(pipe, seed, start)));
    let frame_rate = get_frame_rate(config.input, MediaKind::Video);
    let mut handovers = Vec::new();
    while stop.wait_interval(Duration::ZERO) {
        encoder.check_process()?;
        let Some(pipe) = &mut camera_pipe else {
            thread::sleep(AUDIO_FRAME_DURATION);
            continue;
        };
        let number = handovers.len();
        let offset = Duration::from_secs(number as u64) / frame_rate;
        let content = Content::Camera(scene.clone(), offset);
        let picture = content.render_picture(number)?;
        sleep_until(start + offset);
        handovers.push(Handover::new(number, content));
        write_picture(pipe, &picture)?;
    }
    Ok(handovers)
}

fn feed_speech(mut pipe: PipeWriter, seed: u64, start: Instant) -> std::io::Result<()> {
    let mut synthesizer = SpeechSynthesizer::new(seed);
    let mut end_time = start;
    loop {
        let samples: AudioSamples = std::array::from_fn(|_| synthesizer.generate_sample());
        end_time += AUDIO_FRAME_DURATION;
        sleep_until(end_time);
        pipe.write_all(samples.map(f32::to_le_bytes).as_flattened())?;
    }
}

/// Feeds the screen until `programs` is closed. A change of size restarts the encoder.
pub(super) fn feed_screen(
    group: &ProcessGroup,
    config: StudioConfig,
    seed: u64,
    start: Instant,
    programs: &Receiver<ScreenProgram>,
) -> Result<Vec<Handover>> {
    let kind = MediaKind::Screen;
    let mut handovers = Vec::<Handover>::new();
    if !config.media.contains(kind) {
        return Ok(handovers);
    }
    let frame_rate = get_frame_rate(config.input, kind);
    let open_program = |program| -> Result<Box<dyn Iterator<Item = Content>>> {
        Ok(match program {
            ScreenProgram::Page(picture) => Box::new(std::iter::repeat(Content::Page(picture))),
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
            let previous_size = picture.get_size();
            picture = content.render_picture(handovers.len())?;
            output.take_if(|_| picture.get_size() != previous_size);
        }
        let (encoder, pipes) = match &mut output {
            Some(output) => output,
            None => output.insert(Encoder::spawn(
                group,
                config,
                &[(kind, Some(picture.get_size()))],
            )?),
        };
        encoder.check_process()?;
        sleep_until(start + Duration::from_secs(index) / frame_rate);
        handovers.extend(change.map(|content| Handover::new(handovers.len(), content)));
        pipes
            .iter_mut()
            .flatten()
            .try_for_each(|pipe| write_picture(pipe, &picture))?;
    }
    Ok(handovers)
}
