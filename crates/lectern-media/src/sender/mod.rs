//! The sending side of one grant.

mod adaptation;
mod audio;
mod audio_echoes;
mod counters;
mod deck;
mod file_share;
mod frame;
mod idle_repair;
mod late_audio;
mod lesson_share;
mod pages;
mod plan;
mod recovery;
mod reduced_rate;
mod repair;
mod scheduler;
mod screen_class;
mod slow_slot;
mod source_scale;
mod stream;
mod transmit;
mod video_limit;
mod video_preview;
mod work;

use std::time::Duration;

use lectern_fec::STREAM_COUNT;
use lectern_types::limits::{DEFAULT_PLAYOUT_DELAY, LIP_SYNC_LIMIT};
use lectern_types::{ContentClass, FrameIndex, InputFrame, Layer, LocalTime, MediaKind, SceneId};
use lectern_wire::lesson::record::{AudioFrame, RecordContent};
use lectern_wire::media::{FrameHeader, MAX_AUDIO_FRAME_BYTES, SYMBOL_BYTES, SYMBOL_STREAMS};

use self::adaptation::{compute_packet_interval, get_picture_rate_kbps};
use self::audio::{AudioId, AudioQueue};
use self::audio_echoes::AudioEchoes;
pub use self::counters::MediaCounters;
use self::counters::ScreenIdentity;
use self::late_audio::LateAudioQueue;
use self::lesson_share::LessonShare;
pub use self::lesson_share::reduce_rates_for_lesson;
use self::pages::PageScheduler;
use self::reduced_rate::{MAX_BURST_INTERVAL, ReducedRatePlanner};
use self::screen_class::ScreenClassifier;
use self::slow_slot::AudioRateMeter;
use self::source_scale::SourceScale;
use self::stream::StreamQueue;
use self::video_limit::VideoLimit;
use crate::log::{LogWriter, build_picture_content};
use crate::loss_model::LossModel;
use crate::{FrameError, LinkState, MAX_FRAME_BYTES, MediaConfig};

const VIDEO: usize = 0;
const SCREEN: usize = 1;

/// The jitter that the margins before the send deadlines cover. More jitter advances the deadlines.
const TOLERATED_JITTER: Duration = Duration::from_millis(15);
/// The same for audio, whose last copy is wasted if it arrives late.
const TOLERATED_AUDIO_JITTER: Duration = Duration::from_millis(6);
/// Time that a burst's audio packets take. It adds to the margin of a single packet.
const BURST_AUDIO_DURATION: Duration = Duration::from_millis(6);
/// The least time before a send deadline in which a frame can meet it.
const MIN_SEND_SPAN: Duration = Duration::from_millis(10);
/// The echo loss from which three copies of audio are too few, as beside a predecessor's bursts.
const COLLISION_LOSS_RATE: f64 = 0.2;

type Streams = [StreamQueue; STREAM_COUNT];

/// Turns the frames of one grant into packet bodies, and fills idle capacity with repair.
#[derive(Debug)]
pub struct MediaSender {
    /// The turn's logs. Each frame that is accepted becomes a record, and the caller adds the events.
    pub log: LogWriter,
    /// Whether frames only enter `log`, because the grant is lost.
    pub is_log_only: bool,
    playout_delay: Duration,
    configured_rate_kbps: u32,
    /// Applies while the slot is slower than `configured_rate_kbps`.
    video_limit: Option<VideoLimit>,
    /// Whether video was queued while a successor may have been on air unheard.
    is_video_stale: bool,
    link: LinkState,
    next_indices: [FrameIndex; MediaKind::ALL.len()],
    scene: SceneId,
    /// What an earlier process showed in `scene`, until this one's first screen frame.
    restored_screen: Option<ScreenIdentity>,
    audio: AudioQueue,
    audio_echoes: AudioEchoes,
    audio_rate: AudioRateMeter,
    /// Whether a slow slot had no room for the screen's newest frame.
    has_refused_screen: bool,
    streams: Streams,
    late_audio: LateAudioQueue,
    classifier: ScreenClassifier,
    source_scale: SourceScale,
    loss_model: LossModel,
    /// Mean time between symbol packets.
    packet_interval: Duration,
    /// The moving average of the share of the capacity that frames and their required repair leave.
    spare_share: f64,
    idle_repair_count: u32,
    /// Selects the packets while the rate is reduced.
    reduced_rate: Option<ReducedRatePlanner>,
    pages: PageScheduler,
    repair_seed: u16,
    /// When the newest video or screen packet was sent.
    symbol_time: Option<LocalTime>,
    is_file_ready: bool,
    is_file_behind: bool,
    /// Counts the packets of which a file gets a share.
    idle_packet_count: u32,
    lesson_share: LessonShare,
}

impl MediaSender {
    /// Creates a sender. The low 32 bits of `seed` are each stream's first frame index, and the
    /// high 32 bits its first symbol sequence number.
    pub fn new(config: &MediaConfig, now: LocalTime, seed: u64) -> Self {
        Self {
            log: LogWriter::default(),
            is_log_only: false,
            playout_delay: config.playout_delay,
            configured_rate_kbps: config.slot_rate_kbps,
            video_limit: None,
            is_video_stale: false,
            link: LinkState::new(config.slot_rate_kbps),
            next_indices: MediaKind::ALL.map(|_| FrameIndex(seed as u32)),
            scene: SceneId::default(),
            restored_screen: None,
            audio: AudioQueue::default(),
            audio_echoes: AudioEchoes::default(),
            audio_rate: AudioRateMeter::default(),
            has_refused_screen: false,
            streams: SYMBOL_STREAMS.map(|_| StreamQueue::new(seed >> 32)),
            late_audio: LateAudioQueue::default(),
            classifier: ScreenClassifier::new(config.slot_rate_kbps, now),
            source_scale: SourceScale::new(now),
            loss_model: LossModel::default(),
            packet_interval: compute_packet_interval(
                get_picture_rate_kbps(config.slot_rate_kbps),
                SYMBOL_BYTES,
            ),
            spare_share: 0.5,
            idle_repair_count: 0,
            reduced_rate: None,
            pages: PageScheduler::new(now),
            repair_seed: 0,
            symbol_time: None,
            is_file_ready: false,
            is_file_behind: false,
            idle_packet_count: 0,
            lesson_share: LessonShare::new(now),
        }
    }

    /// Returns the due time up to which other packets may be sent at `now`. A reduced-rate stream takes
    /// those into its current burst that would otherwise fall between two bursts.
    pub fn poll_send_horizon(&mut self, now: LocalTime) -> LocalTime {
        let burst_time = self.update_burst(now);
        burst_time.map_or(now, |time| time + MAX_BURST_INTERVAL)
    }

    /// Returns the scene of the newest screen frame.
    pub fn get_scene(&self) -> SceneId {
        self.scene
    }

    /// Queues a frame. A refused frame still takes an index, so `reference_distance` counts it.
    pub fn handle_frame(
        &mut self,
        now: LocalTime,
        kind: MediaKind,
        mut frame: InputFrame,
    ) -> Result<FrameIndex, FrameError> {
        let next_index = self.next_indices[kind as usize];
        let index = FrameIndex(next_index.0.wrapping_add(frame.lost_frame_count.into()));
        self.next_indices[kind as usize].0 = index.0.wrapping_add(1);
        frame.capture_time = frame.capture_time.min(now);
        // The last send time at which audio arrives before its deadline.
        let tolerated_jitter = match kind {
            MediaKind::Audio => TOLERATED_AUDIO_JITTER,
            _ => TOLERATED_JITTER,
        };
        let delay = self.link.channel_delay + self.get_jitter().saturating_sub(tolerated_jitter);
        let deadline = frame.capture_time + self.playout_delay - delay;
        // Listeners may have the default playout delay, if the channel leaves them time.
        let default_deadline = frame.capture_time + DEFAULT_PLAYOUT_DELAY - delay;
        let min_deadline = match kind {
            MediaKind::Audio => now,
            _ => frame.capture_time,
        } + MIN_SEND_SPAN;
        let first_deadline = if default_deadline > min_deadline {
            deadline.min(default_deadline)
        } else {
            deadline
        };
        match kind {
            MediaKind::Audio => {
                let log_offset = self.log.get_end(Layer::Base).offset;
                let id = AudioId { index, log_offset };
                if self.is_log_only {
                    FrameError::check_length(&frame.data, MAX_AUDIO_FRAME_BYTES)?;
                } else {
                    self.audio
                        .push_frame(now, id, frame.clone(), first_deadline)?;
                }
                let content = RecordContent::Audio(AudioFrame {
                    index,
                    rtp_timestamp: frame.rtp_timestamp,
                    data: frame.data.clone(),
                });
                self.log
                    .append_record(Layer::Base, frame.capture_time, content);
                if self.is_log_only {
                    return Ok(index);
                }
                self.audio_rate.record_frame(&frame);
                if self.is_slot_slow() {
                    let batching = self.plan_audio_batching(first_deadline + delay - now);
                    match self.reduced_rate {
                        Some(_) => self.audio.limit_copies(batching.copy_count),
                        None => self.audio.batch_copies(now, batching),
                    }
                } else if self.reduced_rate.is_none() {
                    if self.link.echo_loss_rate > COLLISION_LOSS_RATE {
                        self.audio.add_intermediate_copies();
                    }
                    if first_deadline < deadline {
                        self.audio.add_copy(now, deadline);
                    }
                    self.late_audio.push_frame(now, id, frame, deadline, delay);
                }
                Ok(())
            }
            MediaKind::Video => self.push_picture(now, VIDEO, index, &frame, first_deadline),
            MediaKind::Screen => self.push_picture(now, SCREEN, index, &frame, first_deadline),
        }?;
        Ok(index)
    }

    fn push_picture(
        &mut self,
        now: LocalTime,
        stream: usize,
        index: FrameIndex,
        frame: &InputFrame,
        audio_deadline: LocalTime,
    ) -> Result<(), FrameError> {
        let mut header = FrameHeader {
            codec: frame.codec.into(),
            index,
            capture_time: frame.capture_time.into(),
            rtp_timestamp: frame.rtp_timestamp,
            reference_distance: frame.reference_distance,
            scene: SceneId::default(),
            is_discardable: frame.is_discardable,
            log_position: self.log.get_end(Layer::Camera),
        };
        let mut content_class = None;
        if stream == SCREEN {
            self.update_scene(frame.is_scene_change, None);
            header.scene = self.scene;
            content_class = self.classifier.classify_frame(now, frame);
            header.log_position = self.log.get_end(match content_class {
                Some(ContentClass::Moving) => Layer::Screen,
                Some(ContentClass::Still) | None => Layer::Base,
            });
        }
        if self.is_log_only {
            FrameError::check_length(&frame.data, MAX_FRAME_BYTES)?;
            self.log_picture(stream, &header, frame);
            return Ok(());
        }
        self.admit_picture(now, stream, &header, frame.data.len())?;
        let deadline = audio_deadline + LIP_SYNC_LIMIT;
        self.streams[stream].push_frame(
            now,
            header,
            frame.data.clone(),
            content_class,
            frame.capture_time,
            deadline,
        )?;
        self.log_picture(stream, &header, frame);
        self.source_scale.byte_counts[stream] += frame.data.len();
        let index = self.streams[stream].frames.len() - 1;
        self.streams[stream].frames[index].change_time =
            frame.change_age.map(|age| frame.capture_time - age);
        self.streams[stream].frames[index].initial_repair_count =
            self.count_initial_repair(now, stream, &self.streams[stream].frames[index]);
        if stream == SCREEN {
            self.pages.hide_page();
        } else {
            self.streams[VIDEO].limit_join_time(now);
        }
        Ok(())
    }

    fn log_picture(&mut self, stream: usize, header: &FrameHeader, frame: &InputFrame) {
        if let Some(content) =
            build_picture_content(SYMBOL_STREAMS[stream], header, None, &frame.data)
        {
            (self.log).append_record(header.log_position.layer, frame.capture_time, content);
        }
    }

    /// Stops sending and repairing the source of `kind`. Video or screen resumes with a keyframe.
    pub fn stop_source(&mut self, kind: MediaKind) {
        match kind {
            MediaKind::Audio => (self.audio, self.late_audio) = Default::default(),
            MediaKind::Video => self.streams[VIDEO].clear(),
            MediaKind::Screen => {
                self.has_refused_screen = false;
                self.streams[SCREEN].clear();
                self.pages.hide_page();
            }
        }
    }

    /// Starts a reduced-rate stream's next burst if it is due, and returns when the current one began.
    fn update_burst(&mut self, now: LocalTime) -> Option<LocalTime> {
        let is_due = self.get_burst_due_time()? <= now;
        let planner = self.reduced_rate.as_mut()?;
        if is_due {
            self.audio.start_burst(now);
            planner.loss_model = self.loss_model;
            planner
                .video_preview
                .start_burst(self.link.has_recent_echo(now), &mut self.streams);
            match self.pages.start_reduced_rate_burst(now) {
                Some(packet_rate) => planner.start_page_burst(now, packet_rate),
                None => planner.start_burst(now, &mut self.streams[SCREEN]),
            }
        }
        Some(planner.burst_time)
    }

    fn get_jitter(&self) -> Duration {
        self.link
            .estimate
            .get_max_delay()
            .saturating_sub(self.link.channel_delay)
    }

    /// No earlier copy backs up a burst's audio, so its margin covers the jitter and the equal
    /// uncertainty of a receiver's clock.
    fn get_burst_due_time(&self) -> Option<LocalTime> {
        let planner = self.reduced_rate.as_ref()?;
        let margin = 2 * self.get_jitter().min(TOLERATED_JITTER) + BURST_AUDIO_DURATION;
        Some(planner.get_burst_due_time(self.audio.get_deadline().map(|time| time - margin)))
    }

    /// Returns when the next audio packet or burst is due. The time may be in the past.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.get_burst_due_time()
            .or_else(|| self.audio.get_due_time())
    }

    /// Returns a kind whose source must supply a keyframe.
    pub fn poll_keyframe_request(&mut self) -> Option<MediaKind> {
        let mut streams = self.streams.iter_mut().zip(SYMBOL_STREAMS);
        streams.find_map(|(stream, kind)| stream.take_keyframe_request().then_some(kind))
    }
}
