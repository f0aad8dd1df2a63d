//! Keeps one decoder running for the packets of one track, through failures and changes of format.

use std::process::Stdio;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lectern_types::{LocalTime, MediaKind};

use crate::container::{Container, Packet, TrackFormat, write_packet};
use crate::error::IngestError;
use crate::ffmpeg::arguments::build_track_arguments;
use crate::ffmpeg::decoder::{Decoder, Outcome};
use crate::ffmpeg::frames::Frame;
use crate::shared::{RESTART_INTERVAL, Shared};
use crate::track::Track;

/// The first timestamp that a process gets, so that no later one is negative.
pub(super) const FIRST_TIMESTAMP_MICROS: i64 = 100_000_000;
/// A process is replaced after a day, before the 33 bits of MPEG-TS timestamps wrap.
const MAX_TIMESTAMP_MICROS: i64 = 24 * 3600 * 1_000_000;
/// A format's failure hint is reported when its first frame is overdue by this much.
const HINT_DELAY: Duration = Duration::from_secs(1);

/// One process, which decodes one format.
struct Session {
    decoder: Decoder,
    start_time: LocalTime,
    is_framed: bool,
    /// `None` until the first packet.
    format: Option<Arc<TrackFormat>>,
    /// The time that the process knows as 0.
    origin_micros: Arc<OnceLock<i64>>,
}

impl Session {
    fn can_decode(&self, packet: &Packet) -> bool {
        let Some(format) = &self.format else {
            return self.is_framed == packet.format.is_framed;
        };
        let times = packet.decoding_micros.zip(self.origin_micros.get());
        let is_expired = times.is_some_and(|(time, origin)| time - origin > MAX_TIMESTAMP_MICROS);
        // A picture decoder would keep the reordering delay of the encoder before a restart.
        let is_restart = packet.follows_step && packet.track == Track::Picture;
        Arc::ptr_eq(format, &packet.format)
            && !packet.needs_new_decoder
            && !(packet.is_keyframe && (is_expired || is_restart))
    }

    fn write_packet(&mut self, shared: &Shared, packet: &Packet) -> Result<(), Outcome> {
        if self.format.replace(packet.format.clone()).is_none() {
            self.decoder.write_packet(shared, &packet.format.header)?;
        }
        let get_origin = |time| {
            *self
                .origin_micros
                .get_or_init(|| time - FIRST_TIMESTAMP_MICROS)
        };
        let bytes = write_packet(packet, packet.decoding_micros.map_or(0, get_origin));
        self.decoder.write_packet(shared, &bytes)?;
        if packet.starts_refresh {
            self.decoder.record_refresh();
        }
        Ok(())
    }

    fn get_failure_hint(&self) -> Option<String> {
        self.format.as_ref()?.failure_hint.clone()
    }
}

pub(super) struct TrackDecoder<'a, Handler> {
    shared: &'a Shared,
    kind: MediaKind,
    container: Container,
    /// Each process gets a clone.
    handle_frame: Handler,
    session: Option<Session>,
    /// An idle process for the next format, since ffmpeg takes 0.1 s to load.
    spare: Option<Session>,
    /// After a failure, packets are dropped until this time.
    restart_time: Option<LocalTime>,
    /// The newest failure of a process that had packets, and its description.
    failure: Option<(Outcome, String)>,
}

impl<'a, Handler: FnMut(Frame) + Clone + Send + 'static> TrackDecoder<'a, Handler> {
    pub fn new(
        shared: &'a Shared,
        kind: MediaKind,
        container: Container,
        handle_frame: Handler,
    ) -> Self {
        Self {
            shared,
            kind,
            container,
            handle_frame,
            session: None,
            spare: None,
            restart_time: None,
            failure: None,
        }
    }

    /// Replaces failed processes, and keeps a spare one.
    pub fn supervise_processes(&mut self) {
        let (session, spare) = (self.session.take(), self.spare.take());
        self.session = session.and_then(|session| self.check_session(session));
        self.spare = spare.and_then(|spare| self.check_session(spare));
        if self.spare.is_none()
            && self
                .session
                .as_ref()
                .is_none_or(|session| session.decoder.has_frames())
        {
            self.spare = self.start_session(self.kind != MediaKind::Audio);
        }
    }

    pub fn take_failure(&mut self) -> Option<(Outcome, String)> {
        self.failure.take()
    }

    /// Returns whether the consumer of the frames holds the process up.
    pub fn is_delivering(&self) -> bool {
        (self.session.as_ref()).is_some_and(|session| session.decoder.is_delivering())
    }

    /// Blocks while the process is behind.
    pub fn decode_packet(&mut self, packet: &Packet) {
        let session = self.session.take_if(|session| session.can_decode(packet));
        let session = session.or_else(|| {
            let spare = self.spare.take_if(|spare| spare.can_decode(packet));
            let successor = spare.or_else(|| self.start_session(packet.format.is_framed));
            self.drain_frames();
            successor
        });
        if let Some(mut session) = session {
            match session.write_packet(self.shared, packet) {
                Ok(()) => self.session = Some(session),
                Err(outcome) => self.handle_failure(session, outcome),
            }
        }
    }

    /// Ends the process after the frames of all its packets are delivered.
    pub fn drain_frames(&mut self) {
        if let Some(mut session) = self.session.take() {
            let outcome = session.decoder.wait_for_outcome(self.shared);
            if !outcome.is_success() {
                self.failure = Some((outcome, outcome.describe_failure(None)));
            }
            if !session.decoder.has_frames()
                && let Some(hint) = session.get_failure_hint()
            {
                self.shared.report_failure(&[self.kind.into()], hint);
            }
            session.decoder.finish();
        }
    }

    /// Ends a live stream. One that ended before its first frame may have an unsupported codec.
    pub fn finish_stream(mut self) {
        let is_suspect = |session: &Session| {
            !session.decoder.has_frames() && session.get_failure_hint().is_some()
        };
        if self.session.as_ref().is_some_and(is_suspect) {
            self.drain_frames();
        }
    }

    /// Returns `session` unless it has failed.
    fn check_session(&mut self, mut session: Session) -> Option<Session> {
        if let Err(outcome) = session.decoder.check_health(self.shared) {
            self.handle_failure(session, outcome);
            return None;
        }
        if session.decoder.get_start_delay() > HINT_DELAY
            && let Some(hint) = session.get_failure_hint()
        {
            self.shared.report_failure(&[self.kind.into()], hint);
        }
        Some(session)
    }

    fn handle_failure(&mut self, session: Session, outcome: Outcome) {
        let hint = session.get_failure_hint();
        let message = outcome.describe_failure(hint.or(session.decoder.finish().last_error));
        self.shared.report_failure(&[self.kind.into()], &message);
        self.failure = Some((outcome, message));
        self.restart_time = self
            .restart_time
            .max(Some(session.start_time + RESTART_INTERVAL));
    }

    fn start_session(&mut self, is_framed: bool) -> Option<Session> {
        let now = self.shared.sink.read_time();
        if self.restart_time > Some(now) || !self.shared.is_running() {
            return None;
        }
        let result = self.spawn_session(is_framed).inspect_err(|error| {
            self.shared.report_failure(&[self.kind.into()], error);
            self.restart_time = Some(now + RESTART_INTERVAL);
        });
        result.ok()
    }

    fn spawn_session(&self, is_framed: bool) -> Result<Session, IngestError> {
        let origin_micros = Arc::<OnceLock<i64>>::default();
        let (origin, mut handle_frame) = (origin_micros.clone(), self.handle_frame.clone());
        let arguments = build_track_arguments(self.container, is_framed, false);
        let decoder = Decoder::spawn(
            arguments,
            Stdio::piped(),
            self.kind.into(),
            move |mut frame| {
                frame.time_micros += origin.get().unwrap_or(&0);
                handle_frame(frame);
            },
        )?;
        Ok(Session {
            decoder,
            start_time: self.shared.sink.read_time(),
            is_framed,
            format: None,
            origin_micros,
        })
    }
}
