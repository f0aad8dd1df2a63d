//! Makes the Matroska files of a turn from its logs, and from nothing else.
//!
//! A [`Projection`] reads the logs once, from their start, and follows them as they grow. It cannot
//! go back to a gap that is filled after it has passed. A new one then replaces its files.

mod clock;
mod files;
mod merge;
mod screen;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lectern_rtp::Timeline;
use lectern_types::{Layer, LocalTime, MediaKind, OutputFrame, TurnId};
use lectern_wire::WireTime;
use lectern_wire::lesson::record::{
    AudioFrame, PictureFrame, Record, RecordContent, Status, TurnEnd,
};
use rangemap::RangeSet;

use self::clock::SpeakerClock;
use self::files::FileSequence;
pub(crate) use self::merge::LogView;
use self::merge::Merger;
use self::screen::ScreenConverter;
use crate::chain::Chain;
use crate::event::{Change, MIN_OUTAGE, RecordedId, Speaker};
use crate::logs::cursor::Cursor;
use crate::logs::{TurnRanges, count_bytes};
use crate::repeater::ScreenRepeater;

/// The media in one write. It bounds the time that transcoding keeps the thread from other work.
const BATCH_DURATION: Duration = Duration::from_secs(1);
/// The same for a file's first write, from which its tracks are taken. It exceeds a reference chain.
const FIRST_BATCH_DURATION: Duration = Duration::from_secs(4);
/// A longer interval between two records counts only this much toward a batch.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_millis(100);
/// A static screen is repeated up to this long before the newest record. A later slide is delayed.
const REPETITION_DELAY: Duration = Duration::from_millis(600);
/// A moving picture that is further behind the other logs has no place in the file any more.
const MAX_PICTURE_DELAY: Duration = Duration::from_secs(10);

/// One pass over the logs of a turn.
pub(crate) struct Projection {
    turn: TurnId,
    merger: Merger,
    clock: SpeakerClock,
    pub files: FileSequence,
    /// The time of the newest record of each log, or else the turn's start.
    layer_times: [LocalTime; Layer::ALL.len()],
    timelines: [Timeline; MediaKind::ALL.len()],
    chains: [Chain; MediaKind::ALL.len()],
    screen_converter: ScreenConverter,
    screen_repeater: ScreenRepeater,
    /// The newest status.
    status: Status,
    /// The seminar of the current file.
    seminar_id: Option<u64>,
    end: Option<TurnEnd>,
    /// Whether a picture came too late for its position.
    has_dropped_picture: bool,
    /// The size of the logs when the projection started.
    initial_held_bytes: u64,
    /// The skipped ranges that last longer than [`MIN_OUTAGE`], until the caller takes them.
    pub outages: TurnRanges,
    /// The number of frames that cannot be recorded and the cause, until the caller takes them.
    pub refusal: Option<(usize, String)>,
}

impl Projection {
    /// Returns `None` until a status is held, which names and dates the files. They are created in `directory`.
    pub(crate) fn new(
        turn: TurnId,
        directory: PathBuf,
        logs: &mut LogView<'_>,
    ) -> io::Result<Option<Self>> {
        let mut cursor = Cursor::new(turn.get_log(Layer::Base));
        let (capture_time, status) = loop {
            let held = &logs.held[Layer::Base as usize];
            let Some(entry) = cursor.read_entry(logs.files, held, u64::MAX)? else {
                return Ok(None);
            };
            if let RecordContent::Status(status) = entry.record.content {
                break (entry.record.capture_time, status);
            }
        };
        let clock = SpeakerClock::new(capture_time, &status);
        let mut projection = Self {
            turn,
            merger: Merger::new(turn),
            clock,
            files: FileSequence::new(directory, turn.grant.nonce, clock),
            layer_times: [clock.turn_start_time; Layer::ALL.len()],
            timelines: MediaKind::ALL.map(Timeline::new),
            chains: Default::default(),
            screen_converter: ScreenConverter::default(),
            screen_repeater: ScreenRepeater::default(),
            status: Status::default(),
            seminar_id: None,
            end: None,
            has_dropped_picture: false,
            initial_held_bytes: count_bytes(logs.held),
            outages: Default::default(),
            refusal: None,
        };
        projection.add_status(clock.turn_start_time, capture_time, status)?;
        Ok(Some(projection))
    }

    /// Writes the next records, and returns whether more may be ready.
    pub(crate) fn write_batch(&mut self, logs: &mut LogView<'_>) -> io::Result<bool> {
        let mut duration = Duration::ZERO;
        let has_more = loop {
            if duration >= FIRST_BATCH_DURATION
                || duration >= BATCH_DURATION && !self.files.needs_header()
            {
                break true;
            }
            let Some((layer, entry)) = self.merger.read_entry(logs)? else {
                break false;
            };
            let time = self.clock.extend_time(entry.record.capture_time);
            // The lower limit ends a batch of records whose times do not advance.
            duration += (time - self.get_newest_time())
                .clamp(Duration::from_micros(100), MAX_COUNTED_INTERVAL);
            self.add_gap(layer, entry.gap, time)?;
            if layer != Layer::Base && time + MAX_PICTURE_DELAY < self.get_newest_time() {
                self.has_dropped_picture = true;
            } else {
                self.add_record(time, entry.record)?;
            }
            self.layer_times[layer as usize] = time.max(self.layer_times[layer as usize]);
            self.repeat_screen(self.layer_times[Layer::Base as usize] - REPETITION_DELAY)?;
        };
        self.files.write_pending()?;
        Ok(has_more)
    }

    /// Takes the current slide from the base log's `new_ranges` that the projection has already passed.
    ///
    /// A speaker repeats its slide under its old offset, and a large one can arrive after later sound.
    pub(crate) fn add_late_slides(
        &mut self,
        logs: &mut LogView<'_>,
        new_ranges: &RangeSet<u64>,
    ) -> io::Result<()> {
        let skipped_ranges = self.merger.get_skipped_ranges(Layer::Base);
        let ranges = RangeSet::from_iter(skipped_ranges.intersection(new_ranges));
        let mut cursor = Cursor::new(self.turn.get_log(Layer::Base));
        while let Some(entry) = cursor.read_entry(logs.files, &ranges, u64::MAX)? {
            if let RecordContent::Picture(frame) = entry.record.content {
                self.add_picture(self.get_newest_time() - REPETITION_DELAY, frame)?;
            }
        }
        Ok(())
    }

    /// Finishes the current file, after [`Self::write_batch`] has returned `false`. More may follow.
    pub(crate) fn close_file(&mut self, held: &TurnRanges) -> io::Result<()> {
        if let Some(end) = self.end {
            let lengths = [end.screen_log_bytes, end.camera_log_bytes];
            for (layer, length) in [Layer::Screen, Layer::Camera].into_iter().zip(lengths) {
                let gap = self.merger.skip_to_end(layer, held, length);
                self.add_gap(layer, gap, self.get_newest_time())?;
            }
        }
        self.repeat_screen(self.get_newest_time())?;
        self.files.write_pending()?;
        self.files.close_file()
    }

    /// Returns whether a new projection would have more.
    pub(crate) fn is_outdated(&self, held: &TurnRanges) -> bool {
        // On the same bytes, a new projection would drop the same pictures.
        self.has_dropped_picture && count_bytes(held) != self.initial_held_bytes
            || self.merger.has_skipped_held_bytes(held)
    }

    /// Returns whether the logs have ended and have no gap. It is valid after [`Self::close_file`].
    pub(crate) fn are_logs_whole(&self, held: &TurnRanges) -> bool {
        self.end.is_some() && self.merger.are_gaps_filled(held)
    }

    /// Returns the time from the turn's start to the newest record.
    pub(crate) fn get_duration(&self) -> Duration {
        self.get_newest_time() - self.clock.turn_start_time
    }

    fn get_newest_time(&self) -> LocalTime {
        self.layer_times
            .into_iter()
            .fold(self.layer_times[0], Ord::max)
    }

    /// Records that the log of `layer` lacks `gap`, which ends at `end_time`.
    fn add_gap(&mut self, layer: Layer, gap: Range<u64>, end_time: LocalTime) -> io::Result<()> {
        if gap.is_empty() {
            return Ok(());
        }
        let start_time = self.layer_times[layer as usize];
        let duration_ms = (end_time - start_time).as_millis() as u64;
        let change = Change::Gap {
            layer,
            byte_count: gap.end - gap.start,
            duration_ms,
        };
        self.files.add_change(start_time, change);
        if end_time - start_time > MIN_OUTAGE {
            self.outages[layer as usize].insert(gap);
            if layer == Layer::Base {
                self.repeat_screen(start_time)?;
                self.screen_repeater.skip_until(end_time);
                (self.files).add_change(start_time, Change::Outage { duration_ms });
            }
        }
        Ok(())
    }

    fn add_record(&mut self, time: LocalTime, record: Record) -> io::Result<()> {
        match record.content {
            RecordContent::Audio(frame) => self.add_audio(time, frame)?,
            RecordContent::Picture(frame) => self.add_picture(time, frame)?,
            RecordContent::Status(status) => self.add_status(time, record.capture_time, status)?,
            RecordContent::Pointer(pointer) => {
                self.files.add_change(time, Change::Pointer(pointer))
            }
            RecordContent::Focus(focus) => self.files.add_change(time, Change::Focus(focus)),
            RecordContent::End(end) => {
                self.end = Some(end);
                self.repeat_screen(time)?;
                let is_cut_off = !end.is_released;
                self.files.add_change(time, Change::End { is_cut_off });
            }
            RecordContent::Requests(_) | RecordContent::Unknown(..) => {}
        }
        Ok(())
    }

    fn add_status(&mut self, time: LocalTime, clock: WireTime, status: Status) -> io::Result<()> {
        let seminar_id = status.seminar_id.filter(|_| !status.is_seminar_ended);
        let has_seminar_changed = seminar_id.is_some() && seminar_id != self.seminar_id;
        if self.seminar_id.is_some() && (has_seminar_changed || status.is_seminar_ended) {
            self.end_seminar(time)?;
        }
        if self.files.is_suspended != status.has_outlasted_seminar {
            self.files.end_file()?;
            self.files.is_suspended = status.has_outlasted_seminar;
        }
        self.seminar_id = seminar_id.or(self.seminar_id);
        let speaker = Speaker {
            name: status.name.to_string(),
            title: status.title.trim().into(),
            sources: status.sources,
            is_presenter: status.is_presenter,
        };
        let seminar_ids = Vec::from_iter(self.seminar_id.map(RecordedId));
        self.files.add_change(time, Change::Seminar(seminar_ids));
        self.files.add_change(time, Change::Speaker(speaker));
        let samples = status.clock_samples.iter();
        let offsets = samples.map(|other| (other.grant.nonce, other.time.0.wrapping_sub(clock.0)));
        self.files.set_clock_offsets(time, offsets.collect());
        self.status = status;
        Ok(())
    }

    /// Ends the file with its seminar.
    fn end_seminar(&mut self, time: LocalTime) -> io::Result<()> {
        self.seminar_id = None;
        self.repeat_screen(time)?;
        let unix_time = (self.clock.convert_to_system_time(time))
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default();
        let unix_time_ms = unix_time.as_millis() as u64;
        (self.files).add_change(time, Change::SeminarEnd { unix_time_ms });
        (self.files).add_change(time, Change::End { is_cut_off: false });
        self.files.end_file()
    }

    fn add_audio(&mut self, time: LocalTime, frame: AudioFrame) -> io::Result<()> {
        let capture_time = self.smooth_time(MediaKind::Audio, frame.rtp_timestamp, time);
        self.files.add_frame(OutputFrame {
            grant: self.turn.grant,
            kind: MediaKind::Audio,
            index: frame.index,
            capture_time,
            rtp_timestamp: frame.rtp_timestamp,
            reference_distance: 0,
            scene: Default::default(),
            codec: Default::default(),
            data: frame.data,
        })
    }

    fn add_picture(&mut self, time: LocalTime, picture: PictureFrame) -> io::Result<()> {
        let (kind, page) = (picture.kind, picture.page);
        let chain = &mut self.chains[kind as usize];
        if !chain.is_newer(picture.index) {
            self.has_dropped_picture = true;
            return Ok(());
        }
        let mut frame = OutputFrame {
            grant: self.turn.grant,
            kind,
            index: picture.index,
            capture_time: time,
            rtp_timestamp: picture.rtp_timestamp,
            reference_distance: picture.reference_distance,
            scene: picture.scene,
            codec: picture.codec,
            data: picture.data,
        };
        match chain.append_frame(&frame) {
            Ok(true) => frame.capture_time = self.smooth_time(kind, frame.rtp_timestamp, time),
            Ok(false) => return Ok(()),
            Err(error) => {
                let (kind, name) = (kind.as_str(), &self.status.name);
                let message = format!("cannot record the {kind} of {name:?}: {error}");
                self.refusal.get_or_insert((0, message)).0 += 1;
                return Ok(());
            }
        }
        if kind != MediaKind::Screen {
            return self.files.add_frame(frame);
        }
        let Some(frame) = self.screen_converter.convert_frame(frame) else {
            return Ok(());
        };
        let (scene, mut frames) = (frame.scene, Vec::new());
        self.screen_repeater.append_frame(frame, &mut frames);
        // The repeater may have delayed a slide, and its scene starts when it is shown.
        let time = frames.last().map_or(time, |frame| frame.capture_time);
        (frames.into_iter()).try_for_each(|frame| self.files.add_frame(frame))?;
        let page_number = page.map(|page| page.page_index as u32 + 1);
        self.files.add_change(time, Change::Page(page_number));
        self.files.add_change(time, Change::Scene(scene));
        Ok(())
    }

    /// Removes the jitter that an outside encoder's frames have in their capture times.
    fn smooth_time(&mut self, kind: MediaKind, rtp_timestamp: u32, time: LocalTime) -> LocalTime {
        let timeline = &mut self.timelines[kind as usize];
        (timeline.append_frame(self.turn.grant, rtp_timestamp, time)).time
    }

    fn repeat_screen(&mut self, end_time: LocalTime) -> io::Result<()> {
        let mut frames = Vec::new();
        self.screen_repeater.repeat_until(end_time, &mut frames);
        (frames.into_iter()).try_for_each(|frame| self.files.add_frame(frame))
    }
}
