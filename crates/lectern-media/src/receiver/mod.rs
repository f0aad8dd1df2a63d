//! The receiving side of one grant.

mod arena;
mod assembly;
mod audio;
mod clock;
mod echo_comparison;
mod pages;
mod picture;

use std::borrow::Cow;
use std::time::Duration;

use lectern_fec::{STREAM_COUNT, SymbolId, SymbolRange, WindowDecoder, encode_block_symbol};
use lectern_types::{
    FrameIndex, GrantId, Layer, LocalTime, MediaKind, MediaSet, OutputFrame, PagePosition,
};
use lectern_wire::lesson::LogPosition;
use lectern_wire::lesson::record::{AudioFrame, Record, RecordContent};
use lectern_wire::media::{
    AudioEntry, AudioHeader, Codec, ObjectHeader, SYMBOL_BYTES, SYMBOL_STREAMS, SymbolBody, Window,
};
use lectern_wire::{Header, ParseError, Reader, WireTime};

use self::assembly::{AssembledFrame, FrameAssembler};
use self::audio::AudioPlayout;
use self::clock::{SenderClock, SenderTime};
use self::pages::PageReceiver;
use self::picture::PicturePlayout;
use crate::log::{EntryQueue, LogEntry, build_picture_content};

/// Time by which a frame's nominal output precedes its deadline, to absorb host scheduling delay.
const PLAYOUT_MARGIN: Duration = Duration::from_millis(35);
/// Time by which a timeout follows a frame's output time. While packets arrive, one of them
/// triggers the output first, so the timer costs no wake-up.
const TIMER_SLACK: Duration = Duration::from_millis(4);
/// Time before an audio frame's deadline from which the last copy of its successor may arrive.
const LAST_COPY_MARGIN: Duration = Duration::from_millis(5);

/// Repairs the media of one grant and outputs whole frames at their playout times.
#[derive(Debug)]
pub struct MediaReceiver {
    clock: SenderClock,
    playout_delay: Duration,
    audio: AudioPlayout,
    /// The capture time of the newest output audio frame.
    audio_capture_time: LocalTime,
    decoder: WindowDecoder,
    assemblers: [FrameAssembler; STREAM_COUNT],
    pictures: [PicturePlayout; STREAM_COUNT],
    pages: PageReceiver,
    log_entries: EntryQueue,
}

impl MediaReceiver {
    /// Creates a receiver for the packets of `grant`.
    pub fn new(playout_delay: Duration, grant: GrantId) -> Self {
        Self {
            clock: SenderClock::new(),
            playout_delay,
            audio: AudioPlayout::new(grant, playout_delay),
            audio_capture_time: LocalTime::from_micros(i64::MIN / 2),
            decoder: WindowDecoder::new(SYMBOL_BYTES),
            assemblers: std::array::from_fn(FrameAssembler::new),
            pictures: SYMBOL_STREAMS.map(|kind| PicturePlayout::new(grant, kind, playout_delay)),
            pages: PageReceiver::default(),
            log_entries: EntryQueue::default(),
        }
    }

    /// Sets the channel delay that the sender announced.
    #[inline]
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.clock.set_channel_delay(channel_delay);
    }

    /// Changes the playout delay at once. Frames that a shorter one skips become late frames.
    pub fn set_playout_delay(&mut self, playout_delay: Duration) {
        self.playout_delay = playout_delay;
        self.audio.set_playout_delay(playout_delay);
        for picture in &mut self.pictures {
            picture.set_playout_delay(playout_delay);
        }
    }

    /// Outputs audio that is in order up to `lookahead` before its nominal time.
    #[inline]
    pub fn set_audio_lookahead(&mut self, lookahead: Duration) {
        self.audio.lookahead = lookahead;
    }

    /// Makes late frames of the audio that was captured before `time`, at any playout delay.
    #[inline]
    pub fn skip_audio_before(&mut self, time: LocalTime) {
        self.audio.min_capture_time = Some(time);
    }

    /// Makes video and the screen resume with a keyframe, still in capture order. Call it when the
    /// decoders behind the output may have been given another grant's frames.
    pub fn restart_chains(&mut self) {
        self.pictures
            .iter_mut()
            .for_each(PicturePlayout::restart_chain);
    }

    /// Records that the sender offered only `sources` at `time` on its clock.
    pub fn record_sources(&mut self, time: WireTime, sources: MediaSet) {
        for picture in &mut self.pictures {
            if !sources.contains(picture.kind) {
                picture.withdraw_source(self.clock.unwrap_time(time));
            }
        }
    }

    /// Returns whether `kind` was switched off after its newest output frame was sent.
    ///
    /// Send times decide, because a frame and a source list can be received in either order.
    #[inline]
    pub fn is_picture_withdrawn(&self, kind: MediaKind) -> bool {
        let mut pictures = self.pictures.iter();
        pictures.any(|picture| picture.kind == kind && picture.is_withdrawn())
    }

    /// Handles an authenticated packet of the grant. Packets of every kind update the clock.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        header: &Header,
        body: &[u8],
    ) -> Result<(), ParseError> {
        let send_time = self
            .clock
            .add_sample(header.send_time, arrival_time.min(now));
        let Some(kind) = header.kind.media_kind() else {
            return Ok(());
        };
        let Some(stream) = SYMBOL_STREAMS.iter().position(|&other| other == kind) else {
            let mut reader = Reader::new(body);
            let audio_header = AudioHeader::read(&mut reader)?;
            if audio_header.codec != Codec::OPUS {
                return Err(ParseError::Unsupported("audio codec"));
            }
            self.clock.max_delay = audio_header.max_delay;
            self.clock
                .compare_echo(header.sequence, arrival_time.min(now), audio_header.echo);
            self.audio.set_uncertainty(self.clock.get_uncertainty());
            let mut previous = None;
            while !reader.is_empty() {
                let entry = AudioEntry::read(&mut reader, previous.as_ref())?;
                self.add_audio_entry(send_time, audio_header, previous.insert(entry));
            }
            return Ok(());
        };
        match &SymbolBody::parse(body)? {
            SymbolBody::Source { sequence, symbol } => {
                let sequence = self.assemblers[stream].unwrap_sequence(*sequence);
                self.record_position(stream, sequence + 1, send_time);
                self.decoder
                    .add_source(SymbolId { stream, sequence }, symbol);
            }
            SymbolBody::Repair {
                seed,
                window,
                symbol,
            } => {
                self.record_window(send_time, window);
                self.add_repair(*seed, window, symbol);
            }
            SymbolBody::Object {
                seed,
                window,
                object,
                symbol,
            } => {
                self.record_window(send_time, window);
                self.add_object_symbol(send_time, *seed, window, object, symbol);
            }
        }
        self.assemble_frames(send_time)
    }

    /// Sets whether records are kept for [`Self::take_log_entries`].
    #[inline]
    pub fn set_log_entries_kept(&mut self, is_kept: bool) {
        self.log_entries.is_enabled = is_kept;
    }

    /// Returns the records of the frames that have become whole since the previous call, whether or
    /// not they are output.
    #[inline]
    pub fn take_log_entries(&mut self) -> impl Iterator<Item = LogEntry> {
        self.log_entries.take_entries()
    }

    /// Returns the sender's clock at `now`, unless its newest packet is older than `max_age`.
    pub fn read_sender_clock(&self, now: LocalTime, max_age: Duration) -> Option<WireTime> {
        self.clock.read_clock(now, max_age)
    }

    /// Returns the next frame that is due. Read `now` just before handing the frame over: an audio
    /// frame is returned only if `now` is before its deadline.
    #[inline]
    pub fn poll_frame(&mut self, now: LocalTime) -> Option<OutputFrame> {
        if !self.clock.is_provisional
            && let Some(frame) = self.audio.poll_frame(now, &self.clock)
        {
            self.audio_capture_time = frame.capture_time;
            return Some(frame);
        }
        let mut pictures = self.pictures.iter_mut();
        pictures.find_map(|picture| picture.poll_frame(now, &self.clock))
    }

    /// Returns an audio frame that was too late for [`Self::poll_frame`]. It may follow newer frames.
    #[inline]
    pub fn poll_late_frame(&mut self) -> Option<OutputFrame> {
        self.audio.poll_late_frame(&self.clock)
    }

    /// Returns a copy of the first decodable frame of `kind` after `previous` that waits for its playout time.
    pub fn find_buffered_frame(
        &self,
        kind: MediaKind,
        previous: Option<FrameIndex>,
    ) -> Option<OutputFrame> {
        match self.pictures.iter().find(|picture| picture.kind == kind) {
            _ if self.clock.is_provisional => None,
            Some(picture) => picture.find_buffered_frame(previous, &self.clock),
            None => self.audio.find_buffered_frame(previous, &self.clock),
        }
    }

    /// Returns when to call [`Self::poll_frame`] if no packet arrives first.
    #[inline]
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let [video, screen] = &self.pictures;
        let audio_time = self.audio.due_time.filter(|_| !self.clock.is_provisional);
        let due_times = [audio_time, video.due_time, screen.due_time];
        let due_time = due_times.into_iter().flatten().min()?;
        Some(self.clock.convert_time(due_time) + TIMER_SLACK)
    }

    /// Returns whether a change of a screen that was still has begun to arrive, so that a delay in
    /// reading packets delays it.
    #[inline]
    pub fn is_screen_changing(&self, now: LocalTime) -> bool {
        let [_, screen] = &self.pictures;
        screen.is_changing(now, &self.clock)
    }

    /// Returns the time from which the last copy of a missing audio frame is due, so that packets are
    /// worth reading without delay.
    #[inline]
    pub fn get_urgency_time(&self) -> Option<LocalTime> {
        let lead_time = || LAST_COPY_MARGIN + self.clock.get_uncertainty();
        (self.audio.is_after_gap())
            .then(|| self.audio_capture_time + self.playout_delay - lead_time())
    }

    /// Returns the time by which a caller that ignores [`Self::poll_timeout`] must wake, or an audio
    /// frame that arrived in time may be dropped.
    pub fn get_wake_time(&self) -> Option<LocalTime> {
        let wake_time = self.clock.convert_time(self.audio.get_wake_time()?);
        (!self.clock.is_provisional).then_some(wake_time)
    }

    /// Returns the part of the playout delay that the channel and its jitter take.
    pub fn get_max_delay(&self) -> Duration {
        self.clock.get_max_delay()
    }

    /// Returns the time since the newest output screen frame was last known to be on the sender's
    /// screen. It grows while nothing arrives or a newer frame is incomplete.
    pub fn get_screen_age(&self, now: LocalTime) -> Option<Duration> {
        let [_, screen] = &self.pictures;
        Some(now - self.clock.convert_time(screen.current_time?))
    }

    /// Returns the page that the newest output screen frame shows, if it is a page.
    pub fn get_page_position(&self) -> Option<PagePosition> {
        let [_, screen] = &self.pictures;
        screen.page
    }

    /// Returns the most memory that the cached objects take. The caller bounds it.
    #[inline]
    pub fn get_cache_bytes(&self) -> usize {
        self.pages.cache.get_reserved_bytes()
    }

    /// Removes the least useful object from the cache.
    pub fn evict_object(&mut self) {
        self.pages.cache.evict_object();
    }

    /// Frees the cached objects and the symbols, which only repair needs.
    pub fn clear_cache(&mut self) {
        self.pages.cache = Default::default();
        self.decoder = WindowDecoder::new(SYMBOL_BYTES);
        self.assemblers
            .iter_mut()
            .for_each(FrameAssembler::clear_partial_frames);
    }

    /// Subtracts whichever term of `sum` is known, and uses the other.
    fn add_object_symbol(
        &mut self,
        send_time: SenderTime,
        seed: u16,
        window: &Window,
        header: &ObjectHeader,
        sum: &[u8],
    ) {
        self.pages.cache.record_header(header);
        let is_window_known = self
            .decoder
            .is_window_known(unwrap_window(&self.assemblers, window));
        match (self.pages.cache.get_object(header.id), is_window_known) {
            (Some(object), false) => {
                let number = header.symbol_number.into();
                let mut repair = encode_block_symbol(object, sum.len(), number);
                repair
                    .iter_mut()
                    .zip(sum)
                    .for_each(|(term, sum)| *term ^= sum);
                self.add_repair(seed, window, &repair);
            }
            (None, true) => {
                let mut symbol = sum.to_vec();
                let ranges = unwrap_window(&self.assemblers, window);
                self.decoder
                    .subtract_repair(seed.into(), ranges, &mut symbol);
                if self.pages.cache.add_symbol(header, &symbol) {
                    self.add_page_frame(send_time);
                }
            }
            _ => {}
        }
    }

    fn add_page_frame(&mut self, send_time: SenderTime) {
        if let Some((frame, is_preview)) = self.pages.take_frame() {
            if !is_preview {
                self.log_picture(send_time, MediaKind::Screen, &frame);
            }
            let [_, screen] = &mut self.pictures;
            screen.add_frame(frame, send_time);
        }
    }

    #[inline]
    fn add_audio_entry(
        &mut self,
        send_time: SenderTime,
        header: AudioHeader,
        entry: &AudioEntry<'_>,
    ) {
        let Some(data) = self.audio.add_entry(send_time, entry) else {
            return;
        };
        self.log_entries.push_entry(|| {
            let capture_time = send_time.subtract_ticks(entry.age_ticks);
            Some(LogEntry {
                position: LogPosition {
                    epoch: header.log_epoch,
                    layer: Layer::Base,
                    offset: entry.log_offset,
                },
                record: Record {
                    capture_time: capture_time.to_wire_time(),
                    content: RecordContent::Audio(AudioFrame {
                        index: entry.index,
                        rtp_timestamp: entry.rtp_timestamp,
                        data,
                    }),
                },
                capture_time: self.clock.convert_time(capture_time),
            })
        });
    }

    fn log_picture(&mut self, send_time: SenderTime, kind: MediaKind, frame: &AssembledFrame) {
        let header = &frame.header;
        self.log_entries.push_entry(|| {
            Some(LogEntry {
                position: header.log_position,
                record: Record {
                    capture_time: header.capture_time,
                    content: build_picture_content(kind, header, frame.page, &frame.data)?,
                },
                capture_time: (self.clock)
                    .convert_time(send_time.unwrap_earlier(header.capture_time)),
            })
        });
    }

    fn record_window(&mut self, send_time: SenderTime, window: &Window) {
        for ranges in window.chunk_by(|left, right| left.stream == right.stream) {
            let last = &ranges[ranges.len() - 1];
            let SymbolRange { stream, sequences } =
                self.assemblers[usize::from(last.stream)].unwrap_range(last);
            self.record_position(stream, sequences.end, send_time);
        }
    }

    fn add_repair(&mut self, seed: u16, window: &Window, symbol: &[u8]) {
        let ranges = unwrap_window(&self.assemblers, window);
        let mut symbol = Cow::from(symbol);
        if symbol.len() < SYMBOL_BYTES {
            symbol.to_mut().resize(SYMBOL_BYTES, 0);
        }
        self.decoder.add_repair(seed.into(), ranges, &symbol);
    }

    /// Records that a packet sent at `send_time` covered `stream` up to `end_sequence`.
    fn record_position(&mut self, stream: usize, end_sequence: u64, send_time: SenderTime) {
        self.assemblers[stream].advance_to(end_sequence);
        self.pictures[stream].confirm_frames(end_sequence, send_time);
    }

    fn assemble_frames(&mut self, send_time: SenderTime) -> Result<(), ParseError> {
        let mut result = Ok(());
        while let Some(id) = self.decoder.poll_symbol() {
            match self.assemblers[id.stream].add_symbol(&mut self.decoder, id.sequence, send_time) {
                Some(frame) if frame.header.codec.to_picture_codec().is_some() => {
                    self.log_picture(send_time, SYMBOL_STREAMS[id.stream], &frame);
                    self.pictures[id.stream].add_frame(frame, send_time)
                }
                Some(frame)
                    if frame.header.codec == Codec::PAGE_TURN
                        && SYMBOL_STREAMS[id.stream] == MediaKind::Screen =>
                {
                    result = result.and(self.pages.add_turn(frame));
                    self.add_page_frame(send_time);
                }
                Some(_) => result = Err(ParseError::Unsupported("video codec")),
                None => {}
            }
        }
        result
    }
}

fn unwrap_window(
    assemblers: &[FrameAssembler; STREAM_COUNT],
    window: &Window,
) -> impl Iterator<Item = SymbolRange> + Clone {
    let ranges = window.iter();
    ranges.map(|range| assemblers[usize::from(range.stream)].unwrap_range(range))
}
