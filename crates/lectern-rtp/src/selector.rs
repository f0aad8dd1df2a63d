//! Selects the one source on an input port whose frames go on air (RFC 3550, appendix A.1).
//!
//! Every packet belongs to a source, which is on probation until it has valid frames. The first
//! valid source is selected, and stays selected until it is silent or has a fault.

use std::mem;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime, MediaKind};

use crate::InputFault;
use crate::fault::FormatCheck;
use crate::packet::Packet;
use crate::source::Source;

const MAX_CANDIDATE_COUNT: usize = 16;
/// The least silence after which a source yields to one that began after its last packet.
const RESTART_TIMEOUT: Duration = Duration::from_millis(60);
/// The least silence after which a source yields to one that has been sending at the same time.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(1);
/// Silence after which a source, and with it any fault of that source, is no longer reported.
pub const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);

/// A decodable frame of the selected source. Its capture time is the arrival of its first packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SelectedFrame {
    /// The frame.
    pub frame: InputFrame,
    /// Whether the previous frame came from another source.
    pub is_new_source: bool,
    /// Whether it may lack its last slices, which only a decoder of its reference chain can tell.
    pub is_end_assumed: bool,
}

/// Turns any datagrams on an input port into the frames of one valid Opus or H.264 stream.
pub struct SourceSelector {
    kind: MediaKind,
    selected_source: Option<Source>,
    is_new_source: bool,
    candidates: Vec<Source>,
    /// Whether the datagrams are RTP at all.
    format: FormatCheck,
    last_arrival_time: LocalTime,
}

impl SourceSelector {
    /// Creates a selector for Opus if `kind` is audio, and for H.264 otherwise.
    pub fn new(kind: MediaKind) -> Self {
        Self {
            kind,
            selected_source: None,
            is_new_source: false,
            candidates: Vec::new(),
            format: FormatCheck::default(),
            last_arrival_time: LocalTime::default(),
        }
    }

    /// Accepts one datagram. RTCP is ignored.
    pub fn handle_datagram(&mut self, arrival_time: LocalTime, datagram: &[u8]) {
        let Some(result) = Packet::parse(arrival_time, datagram).transpose() else {
            return;
        };
        if arrival_time - mem::replace(&mut self.last_arrival_time, arrival_time) > ACTIVITY_TIMEOUT
        {
            self.format = FormatCheck::default();
        }
        let result = result.map(|packet| self.route_packet(packet));
        self.format.add_result(result);
    }

    fn route_packet(&mut self, packet: Packet) {
        let mut own_source: Option<&mut Source> = None;
        let sources = self.selected_source.iter_mut().chain(&mut self.candidates);
        for source in sources.filter(|source| source.is_continued_by(&packet)) {
            if source.payload_type != packet.payload_type {
                source.skip_packet(&packet);
            } else if own_source.as_ref().map(|own| own.last_arrival_time)
                < Some(source.last_arrival_time)
            {
                own_source = Some(source);
            }
        }
        if let Some(source) = own_source {
            return source.insert_packet(packet);
        }
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            // Stray packets displace each other before they displace a stream.
            self.candidates.sort_by_key(|source| {
                let is_stream = source.last_arrival_time > source.first_arrival_time;
                let is_active = is_active(source, packet.arrival_time);
                (is_stream && is_active, source.last_arrival_time)
            });
            self.candidates.remove(0);
        }
        let mut source = Source::new(self.kind, &packet);
        source.insert_packet(packet);
        self.candidates.push(source);
    }

    /// Returns the next frame of the selected source. Call it after each datagram until it is `None`.
    pub fn poll_frame(&mut self, now: LocalTime) -> Option<SelectedFrame> {
        if let Some(source) = &mut self.selected_source {
            source.collect_frames(now, true);
        }
        if (self.selected_source.as_ref()).is_none_or(|source| source.frames.is_empty()) {
            self.select_source(now);
        }
        let frame = self.selected_source.as_mut()?.frames.pop_front()?;
        Some(SelectedFrame {
            is_new_source: mem::take(&mut self.is_new_source),
            ..frame
        })
    }

    fn select_source(&mut self, now: LocalTime) {
        for source in &mut self.candidates {
            source.collect_frames(now, false);
        }
        let is_due = |source| self.get_start_time(source).is_some_and(|time| time <= now);
        let Some(index) = self.candidates.iter().position(is_due) else {
            return;
        };
        self.is_new_source = true;
        if let Some(mut previous) = self.selected_source.replace(self.candidates.remove(index)) {
            previous.discard_frames();
            self.candidates.push(previous);
        }
    }

    /// Returns when `candidate` replaces the selected source, if that sends nothing more.
    fn get_start_time(&self, candidate: &Source) -> Option<LocalTime> {
        if !candidate.can_start() {
            return None;
        }
        let Some(selected) = &self.selected_source else {
            return Some(candidate.last_arrival_time);
        };
        let min_timeout = if candidate.first_arrival_time > selected.last_arrival_time {
            RESTART_TIMEOUT
        } else {
            FAILOVER_TIMEOUT
        };
        let timeout = match selected.get_fault() {
            Some(_) => Duration::ZERO,
            None => min_timeout.max(2 * selected.packet_interval),
        };
        // The frames of a candidate that stopped first are obsolete.
        (candidate.last_arrival_time > selected.last_arrival_time)
            .then_some(selected.last_arrival_time + timeout)
    }

    /// Returns when [`Self::poll_frame`] can have a frame without another datagram.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let start_times = self
            .candidates
            .iter()
            .filter_map(|source| self.get_start_time(source));
        let sources = self.selected_source.iter().chain(&self.candidates);
        sources
            .filter_map(Source::poll_timeout)
            .chain(start_times)
            .min()
    }

    /// Returns why the traffic that is arriving yields no frames. It is `None` while a source works.
    pub fn get_fault(&self, now: LocalTime) -> Option<InputFault> {
        if let Some(source) = self.get_active_source(now) {
            return source.get_fault();
        }
        let mut candidates = self
            .candidates
            .iter()
            .filter(|source| is_active(source, now));
        let is_arriving = now - self.last_arrival_time < ACTIVITY_TIMEOUT;
        (candidates.find_map(Source::get_fault)).or(self.format.get_fault().filter(|_| is_arriving))
    }

    /// Returns whether a source is selected and has no fault. It may be silent.
    pub fn has_valid_source(&self) -> bool {
        let source = self.selected_source.as_ref();
        source.is_some_and(|source| source.get_fault().is_none())
    }

    /// Returns the SSRCs of the valid sources that are ignored because the selected one is sending.
    pub fn list_competing_ssrcs(&self, now: LocalTime) -> Vec<u32> {
        let Some(selected) = self.get_active_source(now) else {
            return Vec::new();
        };
        let is_competing = |source: &&Source| {
            source.can_start()
                && is_active(source, now)
                && source.first_arrival_time < selected.last_arrival_time
        };
        let competitors = self.candidates.iter().filter(is_competing);
        competitors.map(|source| source.ssrc).collect()
    }

    /// Returns whether the selected source has lost packets since the last call.
    pub fn take_loss(&mut self) -> bool {
        let source = self.selected_source.as_mut();
        source.is_some_and(|source| mem::take(&mut source.has_loss))
    }

    fn get_active_source(&self, now: LocalTime) -> Option<&Source> {
        self.selected_source
            .as_ref()
            .filter(|source| is_active(source, now))
    }
}

fn is_active(source: &Source, now: LocalTime) -> bool {
    now - source.last_arrival_time < ACTIVITY_TIMEOUT
}
