//! A studio: ffmpeg encoders outside a station, fed in real time with numbered pictures.

mod encoder;
mod feed;
mod stamp;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use lectern_generator::VideoFile;
use lectern_trace::scenario::OutsideInput;
use lectern_types::{MediaKind, MediaSet};

use feed::{Feed, feed_camera, feed_screen, feed_sound};
pub use feed::{Handover, ScreenProgram};
pub use stamp::read_stamp;

use crate::stop::StopSignal;
use crate::{PortAllocator, ProcessGroup};

/// The PSNR of one camera picture in this many is measured. It is prime, so that all temporal layers count.
pub const VIDEO_SAMPLING_PERIOD: usize = 7;
/// The time that ffmpeg gets to start before its first picture.
const START_DELAY: Duration = Duration::from_millis(300);

/// What a studio sends, and where.
#[derive(Clone, Copy, Debug)]
pub struct StudioConfig {
    /// The protocol.
    pub input: OutsideInput,
    /// The media.
    pub media: MediaSet,
    /// The destination of each medium.
    pub addresses: [SocketAddr; MediaKind::ALL.len()],
}

impl StudioConfig {
    /// Takes the destinations from `allocator`.
    pub fn allocate(
        input: OutsideInput,
        media: MediaSet,
        allocator: &mut PortAllocator,
    ) -> Result<Self> {
        // An RTP sender also uses the following port.
        let [audio, video, screen] = MediaKind::ALL.map(|_| allocator.allocate_ports(2));
        Ok(Self {
            input,
            media,
            addresses: [audio?, video?, screen?],
        })
    }

    /// Returns the value of a station's input option for `kind`.
    pub fn get_url(&self, kind: MediaKind) -> String {
        let scheme = match self.input {
            OutsideInput::Rtp => "rtp",
            OutsideInput::Mpegts => "udp",
        };
        format!("{scheme}://{}", self.addresses[kind as usize])
    }
}

/// The pictures that a studio handed over, by `MediaKind` and then by the number in their stamp.
pub type Handovers = [Vec<Handover>; MediaKind::ALL.len()];

/// A running studio. Its encoders end when it is dropped.
pub struct Studio<'scope> {
    screen_programs: Sender<ScreenProgram>,
    camera_files: Sender<Arc<VideoFile>>,
    sound_stop_sender: Sender<()>,
    threads: [Option<ScopedJoinHandle<'scope, Result<Vec<Handover>>>>; MediaKind::ALL.len()],
}

impl<'scope> Studio<'scope> {
    /// Starts the encoders, with the speaker and the default slides that `seed` selects.
    pub fn start(
        scope: &'scope Scope<'scope, '_>,
        group: &'scope ProcessGroup,
        config: StudioConfig,
        seed: u64,
    ) -> Self {
        let start = Instant::now() + START_DELAY;
        let (screen_programs, programs) = mpsc::channel();
        let (camera_files, files) = mpsc::channel();
        let (sound_stop_sender, sound_stop) = StopSignal::new();
        let [sound, camera, screen] = MediaKind::ALL.map(|kind| {
            let feed = Feed {
                group,
                config,
                kind,
                seed,
                start,
            };
            config.media.contains(kind).then_some(feed)
        });
        Self {
            screen_programs,
            camera_files,
            sound_stop_sender,
            threads: [
                sound.map(|feed| scope.spawn(move || feed_sound(feed, &sound_stop))),
                camera.map(|feed| scope.spawn(move || feed_camera(feed, &files))),
                screen.map(|feed| scope.spawn(move || feed_screen(feed, &programs))),
            ],
        }
    }

    /// Changes the screen from its next picture on.
    pub fn set_screen(&self, program: ScreenProgram) {
        // A thread that has failed returns its error from `finish`.
        _ = self.screen_programs.send(program);
    }

    /// Makes `file` the camera from its next picture on.
    pub fn set_camera(&self, file: Arc<VideoFile>) {
        _ = self.camera_files.send(file);
    }

    /// Ends the encoders. Fails if one of them ended earlier.
    pub fn finish(self) -> Result<Handovers> {
        drop((
            self.screen_programs,
            self.camera_files,
            self.sound_stop_sender,
        ));
        let [sound, camera, screen] = self.threads.map(|thread| match thread {
            Some(thread) => thread.join().map_err(|_| anyhow!("a thread panicked"))?,
            None => Ok(Vec::new()),
        });
        Ok([sound?, camera?, screen?])
    }
}
