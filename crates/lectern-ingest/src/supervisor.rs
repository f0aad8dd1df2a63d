//! Keeps one ffmpeg process running for a source.

use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind, MediaSet};

use crate::arguments::{get_stream_specifier, is_clip};
use crate::decoder::{Decoder, PictureQueues};
use crate::location::get_content_name;
use crate::pacer::start_pacer;
use crate::shared::{POLL_INTERVAL, Shared, spawn_thread};
use crate::udp::{Reception, UdpRelay};
use crate::{IngestError, Location, Sink};

/// The shortest time from one start of ffmpeg to the next after a failure.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A process whose output stops for this long, although it has input, is restarted.
const HANG_TIMEOUT: Duration = Duration::from_secs(3);
/// The same before its first frame, and for SRT and RTMP, whose sender a restart disconnects.
const LONG_HANG_TIMEOUT: Duration = Duration::from_secs(12);
/// A longer gap between datagrams is a stall of the sender.
const MAX_DATAGRAM_INTERVAL: Duration = Duration::from_secs(1);

/// A source that is being decoded. Dropping it ends its process and its threads, without waiting.
pub struct Ingest(Arc<Shared>);

impl Ingest {
    /// Starts to deliver `media` from `location` to `sink`. It does not wait for ffmpeg.
    pub fn start(
        location: Location,
        media: MediaSet,
        sink: Arc<dyn Sink>,
    ) -> Result<Self, IngestError> {
        let relay = match location {
            Location::Udp(address) => Some(UdpRelay::bind(address)),
            _ => None,
        };
        let relay = relay.transpose();
        let relay = relay.map_err(|error| IngestError::Bind(location.to_string(), error))?;
        let shared = Arc::new(Shared::new(location, media, sink));
        let mut queues = PictureQueues::default();
        for kind in [MediaKind::Video, MediaKind::Screen] {
            if media.contains(kind) {
                queues[kind as usize] = Some(start_pacer(shared.clone(), kind)?);
            }
        }
        let supervisor = Supervisor {
            shared: shared.clone(),
            relay,
            queues,
            is_mjpeg: false,
        };
        spawn_thread("supervisor", move || supervisor.run_decoders())?;
        Ok(Self(shared))
    }

    /// Describes why `kind` is not being delivered, or a failure of the last few seconds.
    pub fn get_problem(&self, kind: MediaKind) -> Option<String> {
        self.0.get_problem(kind)
    }

    /// Describes a failure of the last few seconds.
    pub fn get_failure(&self) -> Option<String> {
        self.0.get_failure()
    }

    /// Returns whether a live source has sent no frame of `kind` for a second.
    pub fn is_stalled(&self, kind: MediaKind) -> bool {
        self.0.is_stalled(kind)
    }
}

impl Drop for Ingest {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Why a process is no longer used.
enum Outcome {
    Stopped,
    Exited(ExitStatus),
    Hung,
    NewSender,
}

struct Supervisor {
    shared: Arc<Shared>,
    relay: Option<UdpRelay>,
    queues: PictureQueues,
    /// Whether the current process asks for MJPEG. The processes of a camera alternate.
    is_mjpeg: bool,
}

impl Supervisor {
    fn run_decoders(mut self) {
        while self.shared.is_running() && !self.shared.lock_status().is_finished {
            let start_time = self.shared.sink.read_time();
            if let Err(message) = self.run_decoder() {
                self.shared.report_failure(message);
                self.relay.iter_mut().for_each(UdpRelay::clear_queue);
                self.shared.wait_until(start_time + RESTART_INTERVAL);
            }
        }
    }

    /// Runs one process. If the source lacks a medium, the next process leaves that out.
    fn run_decoder(&mut self) -> Result<(), String> {
        let shared = self.shared.clone();
        let missing_media = shared.lock_status().missing_media;
        let media = MediaSet::from_bits(shared.media.to_bits() & !missing_media.to_bits());
        self.is_mjpeg = matches!(shared.location, Location::Camera(_)) && !self.is_mjpeg;
        let mut decoder = Decoder::spawn(&shared, media, &self.queues, self.is_mjpeg)
            .map_err(|error| error.to_string())?;
        let outcome = self.watch_decoder(&mut decoder);
        let log = decoder.finish();
        let mut status = shared.lock_status();
        status.missing_media = MediaSet::default();
        if let Some(kind) = log.missing_kind {
            let stream = get_stream_specifier(kind);
            let is_missing = |&kind: &MediaKind| get_stream_specifier(kind) == stream;
            let missing_media: MediaSet = MediaKind::ALL.into_iter().filter(is_missing).collect();
            if media.to_bits() & !missing_media.to_bits() == 0 {
                return Err(format!("the source has no {}", get_content_name(kind)));
            }
            status.missing_media = missing_media;
            self.relay.iter_mut().for_each(UdpRelay::rewind_stream);
            return Ok(());
        }
        match outcome.map_err(|error| error.to_string())? {
            Outcome::Stopped | Outcome::NewSender => Ok(()),
            Outcome::Exited(exit) if exit.success() && is_clip(&shared.location, media) => {
                status.is_finished = true;
                Ok(())
            }
            Outcome::Exited(exit) if exit.success() && shared.location.is_listener() => Ok(()),
            Outcome::Exited(exit) if self.is_mjpeg && exit.code().is_some() => Ok(()),
            Outcome::Exited(exit) => {
                let cause = log.last_error.filter(|_| exit.code().is_some());
                let cause = cause.unwrap_or_else(|| exit.to_string());
                Err(format!("ffmpeg ended and is being restarted: {cause}"))
            }
            Outcome::Hung => Err("ffmpeg stopped decoding and is being restarted".into()),
        }
    }

    fn watch_decoder(&mut self, decoder: &mut Decoder) -> std::io::Result<Outcome> {
        let shared = &self.shared;
        if let Some((relay, pipe)) = self.relay.as_mut().zip(decoder.process.0.stdin.take()) {
            relay.attach_pipe(pipe)?;
        }
        let start_time = shared.sink.read_time();
        let (mut input_start_time, mut input_time) = (start_time, start_time);
        let mut check_time = start_time;
        while shared.is_running() {
            let now = shared.sink.read_time();
            match self.relay.as_mut().map(|relay| relay.receive_datagram(now)) {
                Some(Reception::NewSender) => return Ok(Outcome::NewSender),
                Some(Reception::Problem(message)) => shared.report_failure(message),
                Some(Reception::Nothing) => {}
                Some(Reception::Data) => {
                    input_time = shared.sink.read_time();
                    shared.lock_status().datagram_time = Some(input_time);
                }
                None => {
                    input_time = now;
                    std::thread::sleep(POLL_INTERVAL);
                }
            }
            let now = shared.sink.read_time();
            if now - input_time > MAX_DATAGRAM_INTERVAL {
                input_start_time = now;
            }
            if now < check_time {
                continue;
            }
            check_time = now + POLL_INTERVAL;
            if let Some(exit) = decoder.process.0.try_wait()? {
                return Ok(Outcome::Exited(exit));
            }
            let hang_time = self.find_hang_time(start_time, input_start_time);
            if hang_time.is_some_and(|time| time < now) || decoder.process.is_suspended() {
                return Ok(Outcome::Hung);
            }
        }
        Ok(Outcome::Stopped)
    }

    /// Returns when the process that started at `start_time` counts as hung, if it has had input
    /// since `input_start_time`.
    fn find_hang_time(
        &self,
        start_time: LocalTime,
        input_start_time: LocalTime,
    ) -> Option<LocalTime> {
        let frame_times = self.shared.lock_status().frame_times.into_iter().flatten();
        let frame_times = frame_times.filter(|&time| time > start_time);
        let (frame_time, timeout) = match self.shared.location {
            Location::Srt(_) | Location::Rtmp(..) => (Some(frame_times.max()?), LONG_HANG_TIMEOUT),
            // One medium alone stops if the sender changes its codec.
            Location::Udp(_) => (frame_times.min(), HANG_TIMEOUT),
            _ => (frame_times.max(), HANG_TIMEOUT),
        };
        Some(match frame_time {
            Some(time) => time.max(input_start_time) + timeout,
            None => input_start_time + LONG_HANG_TIMEOUT,
        })
    }
}
