//! A studio: ffmpeg encoders outside a station, fed in real time with numbered pictures.

mod encoder;
mod feed;
mod stamp;

use std::net::SocketAddr;
use std::sync::mpsc::{self, Sender};
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use lectern_trace::scenario::OutsideInput;
use lectern_types::{MediaKind, MediaSet};

pub use feed::{Handover, ScreenProgram};
pub use stamp::read_stamp;

use crate::stop::StopSignal;
use crate::{PortAllocator, ProcessGroup};

/// The time that ffmpeg gets to start before its first picture.
const START_DELAY: Duration = Duration::from_millis(300);

/// What a studio sends, and where.
#[derive(Clone, Copy, Debug)]
pub struct StudioConfig {
    /// The protocol.
    pub input: OutsideInput,
    /// The media.
    pub media: MediaSet,
    /// The destination of each medium. In MPEG-TS, the sound and the camera share one.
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
        let video = video?;
        let audio = if input == OutsideInput::Rtp {
            audio?
        } else {
            video
        };
        Ok(Self {
            input,
            media,
            addresses: [audio, video, screen?],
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
    stop_sender: Sender<()>,
    camera_thread: ScopedJoinHandle<'scope, Result<Vec<Handover>>>,
    screen_thread: ScopedJoinHandle<'scope, Result<Vec<Handover>>>,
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
        let (stop_sender, stop) = StopSignal::new();
        Self {
            screen_programs,
            stop_sender,
            camera_thread: scope
                .spawn(move || feed::feed_speaker(group, config, seed, start, &stop)),
            screen_thread: scope
                .spawn(move || feed::feed_screen(group, config, seed, start, &programs)),
        }
    }

    /// Changes the screen from its next picture on.
    pub fn set_screen(&self, program: ScreenProgram) {
        // A thread that has failed returns its error from `finish`.
        _ = self.screen_programs.send(program);
    }

    /// Ends the encoders. Fails if one of them ended earlier.
    pub fn finish(self) -> Result<Handovers> {
        drop((self.screen_programs, self.stop_sender));
        let [camera, screen] = [self.camera_thread, self.screen_thread].map(|thread| {
            thread
                .join()
                .map_err(|_| anyhow!("a studio thread panicked"))?
        });
        Ok([Vec::new(), camera?, screen?])
    }
}
