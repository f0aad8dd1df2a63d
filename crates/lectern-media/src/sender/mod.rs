//! The sending side of one grant.

mod activity;
mod audio;
mod deck;
mod frame;
mod pages;
mod protection;
mod repair;
mod scheduler;
mod spare;
mod stream;
mod thinning;
mod video_limit;
mod video_preview;

use std::time::Duration;

use lectern_fec::STREAM_COUNT;
use lectern_types::limits::LIP_SYNC_LIMIT;
use lectern_types::{FrameIndex, InputFrame, LocalTime, MediaKind, SceneId};
use lectern_wire::PacketKind;
use lectern_wire::media::{
    AudioHeader, Codec, FrameHeader, SMALL_SYMBOL_BYTES, SYMBOL_BYTES, SYMBOL_STREAMS,
};

use self::activity::{ActivityTracker, ScreenActivity};
use self::audio::AudioQueue;
use self::pages::PageScheduler;
use self::scheduler::{Scheduler, Selection, get_picture_rate_kbps};
use self::stream::StreamQueue;
use self::thinning::{MAX_BURST_INTERVAL, ThinScheduler};
use self::video_limit::VideoLimit;
use crate::config::DEFAULT_CHANNEL_DELAY;
use crate::{FrameError, LinkEstimate, MediaConfig, UplinkController};

const VIDEO: usize = 0;
const SCREEN: usize = 1;

/// Time without sending after which receivers may have output another grant's frames.
const MAX_SUSPENSION: Duration = Duration::from_secs(3);

/// Time of thinning after which a keyframe is cheaper than the frames that were not sent.
const MAX_THINNED_BACKLOG: Duration = Duration::from_millis(500);
/// The jitter that the margins before the send deadlines cover. More jitter advances the deadlines.
const TOLERATED_JITTER: Duration = Duration::from_millis(15);
/// The same for audio, whose last copy is wasted if it arrives late.
const TOLERATED_AUDIO_JITTER: Duration = Duration::from_millis(6);
/// Time that a burst's audio packets take. It adds to the margin of a single packet.
const BURST_AUDIO_DURATION: Duration = Duration::from_millis(6);

type Streams = [StreamQueue; STREAM_COUNT];

/// Turns the frames of one grant into packet bodies, and fills idle capacity with repair.
#[derive(Debug)]
pub struct MediaSender {
    playout_delay: Duration,
    configured_rate_kbps: u32,
    /// The slot rate that the schedule assumes.
    usable_rate_kbps: u32,
    /// Applies while `usable_rate_kbps` is below `configured_rate_kbps`.
    video_limit: Option<VideoLimit>,
    has_echoes: bool,
    /// Whether video was queued while a successor may have been on air unheard.
    is_video_stale: bool,
    channel_delay: Duration,
    link: LinkEstimate,
    next_indices: [FrameIndex; MediaKind::ALL.len()],
    scene: SceneId,
    audio: AudioQueue,
    streams: Streams,
    activity: ActivityTracker,
    scheduler: Scheduler,
    /// Replaces `scheduler` while the stream is thinned.
    thin_scheduler: Option<ThinScheduler>,
    pages: PageScheduler,
    repair_seed: u16,
    /// When the newest video or screen packet was sent.
    symbol_time: Option<LocalTime>,
    is_file_ready: bool,
    /// Counts the packets of which a file gets a share.
    idle_packet_count: u32,
}

impl MediaSender {
    /// Creates a sender. The low 32 bits of `seed` are each stream's first frame index, and the
    /// high 32 bits its first symbol sequence number.
    pub fn new(config: &MediaConfig, now: LocalTime, seed: u64) -> Self {
        Self {
            playout_delay: config.playout_delay,
            configured_rate_kbps: config.slot_rate_kbps,
            usable_rate_kbps: config.slot_rate_kbps,
            video_limit: None,
            has_echoes: false,
            is_video_stale: false,
            channel_delay: DEFAULT_CHANNEL_DELAY,
            link: LinkEstimate::default(),
            next_indices: MediaKind::ALL.map(|_| FrameIndex(seed as u32)),
            scene: SceneId::default(),
            audio: AudioQueue::default(),
            streams: SYMBOL_STREAMS.map(|_| StreamQueue::new(seed >> 32)),
            activity: ActivityTracker::new(config.slot_rate_kbps, now),
            scheduler: Scheduler::new(config.slot_rate_kbps, SYMBOL_BYTES),
            thin_scheduler: None,
            pages: PageScheduler::new(now),
            repair_seed: 0,
            symbol_time: None,
            is_file_ready: false,
            idle_packet_count: 0,
        }
    }

    /// Sets the channel delay that the sender measured from its echo.
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.channel_delay = channel_delay;
    }

    /// Sets what the station measured on its downlink.
    pub fn set_link_estimate(&mut self, link: LinkEstimate) {
        self.link = link;
    }

    /// Adapts the schedule to the capacity and the MTU that `uplink` has found. When echoes return
    /// to a thinned stream, it drops the queued video, which may overlap a successor's in time.
    pub fn adapt_to_uplink(&mut self, now: LocalTime, uplink: &UplinkController) {
        self.pages.echo_loss_rate = uplink.get_echo_loss_rate();
        self.has_echoes = uplink.has_recent_echo(now);
        if !self.has_echoes {
            self.is_video_stale |= self.thin_scheduler.is_some();
        } else if std::mem::take(&mut self.is_video_stale) && !self.streams[VIDEO].frames.is_empty()
        {
            self.streams[VIDEO].clear();
            self.streams[VIDEO].request_keyframe(now);
        }
        let rate_kbps = uplink.get_usable_rate_kbps();
        let symbol_bytes = if uplink.has_small_mtu() {
            SMALL_SYMBOL_BYTES
        } else {
            SYMBOL_BYTES
        };
        if (rate_kbps, symbol_bytes) == (self.usable_rate_kbps, self.streams[0].symbol_bytes) {
            return;
        }
        self.usable_rate_kbps = rate_kbps;
        self.scheduler = Scheduler::new(rate_kbps, symbol_bytes);
        self.video_limit = (rate_kbps < self.configured_rate_kbps)
            .then(|| VideoLimit::new(now, get_picture_rate_kbps(rate_kbps)));
        for stream in &mut self.streams {
            if stream.symbol_bytes != symbol_bytes {
                stream.set_symbol_bytes(now, symbol_bytes);
            }
        }
        self.pages
            .set_symbol_bytes(now, symbol_bytes, self.scheduler.packet_interval);
    }

    /// Switches between the full stream and a thinned one, which has only audio and the screen.
    pub fn set_thinned(&mut self, now: LocalTime, is_thinned: bool) {
        if is_thinned {
            let packet_interval = self.scheduler.packet_interval;
            self.thin_scheduler
                .get_or_insert_with(|| ThinScheduler::new(now, packet_interval));
        } else if let Some(scheduler) = self.thin_scheduler.take() {
            self.streams
                .iter_mut()
                .for_each(|stream| stream.pinned_index = None);
            if now - scheduler.start_time > MAX_THINNED_BACKLOG {
                self.streams
                    .iter_mut()
                    .for_each(|stream| stream.resume(now));
                self.request_keyframes(now);
            }
        }
    }

    /// Returns the due time up to which other packets may be sent at `now`. A thinned stream takes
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
        let delay = self.channel_delay + self.get_jitter().saturating_sub(tolerated_jitter);
        let deadline = frame.capture_time + self.playout_delay - delay;
        match kind {
            MediaKind::Audio => self.audio.push_frame(now, index, frame, deadline),
            MediaKind::Video => self.push_picture(now, VIDEO, index, &frame, deadline),
            MediaKind::Screen => self.push_picture(now, SCREEN, index, &frame, deadline),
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
        };
        let mut activity = ScreenActivity::default();
        if stream == SCREEN {
            self.scene.0 = self.scene.0.wrapping_add(frame.is_scene_change.into());
            header.scene = self.scene;
            activity = self.activity.record_frame(now, frame);
        }
        if stream == VIDEO
            && let Some(limit) = &mut self.video_limit
            && self.streams[VIDEO].has_reference(&header)
            && !limit.admit_frame(now, frame.data.len(), frame.reference_distance == 0)
        {
            return Err(FrameError::SlotTooSlow);
        }
        let deadline = audio_deadline + LIP_SYNC_LIMIT;
        self.streams[stream].push_frame(
            now,
            header,
            frame.data.clone(),
            activity,
            deadline,
            self.link.get_excess_loss_rate(),
        )?;
        if stream == SCREEN {
            self.pages.hide_page();
        }
        Ok(())
    }

    /// Stops sending and repairing the source of `kind`. Video or screen resumes with a keyframe.
    pub fn stop_source(&mut self, kind: MediaKind) {
        match kind {
            MediaKind::Audio => self.audio = AudioQueue::default(),
            MediaKind::Video => self.streams[VIDEO].clear(),
            MediaKind::Screen => {
                self.streams[SCREEN].clear();
                self.pages.hide_page();
            }
        }
    }

    /// Appends the most urgent packet body to `body`. Call it whenever the slot has room, and give
    /// the packet the send time `now`. It always yields a packet while video or a screen is active,
    /// unless the stream is thinned.
    ///
    /// For [`PacketKind::File`] it appends nothing, and the caller supplies the body.
    pub fn poll_packet(&mut self, now: LocalTime, body: &mut Vec<u8>) -> Option<PacketKind> {
        let header = AudioHeader {
            codec: Codec::OPUS,
            max_delay: self.link.get_max_delay(),
        };
        let audio_due_time = self.update_burst(now).unwrap_or(now);
        if self.audio.write_packet(now, audio_due_time, header, body) {
            return Some(PacketKind::Audio);
        }
        for stream in &mut self.streams {
            stream.remove_superseded_frames(now);
        }
        if self.take_spare_packet(now) {
            return Some(PacketKind::File);
        }
        if let Some(kind) = self.write_deck_packet(now, body) {
            self.detect_suspension(now);
            return Some(kind);
        }
        let selection = match &mut self.thin_scheduler {
            Some(scheduler) => scheduler
                .select_packet(&mut self.streams)
                .or_else(|| scheduler.video_preview.select_packet(&self.streams)),
            None => {
                let activity = match self.pages.get_position() {
                    Some(_) => ScreenActivity::Unchanged,
                    None => self.activity.get_activity(now),
                };
                self.scheduler.excess_loss_rate = self.link.get_excess_loss_rate();
                self.scheduler
                    .select_packet(now, activity, &mut self.streams)
            }
        };
        let stream = match selection? {
            Selection::Source { stream, position } => {
                self.streams[stream].frames[position].write_next_source(now, body);
                stream
            }
            Selection::Repair { stream, window } => {
                window.write_repair(&self.streams, self.repair_seed, body);
                self.repair_seed = self.repair_seed.wrapping_add(1);
                stream
            }
        };
        self.detect_suspension(now);
        Some(SYMBOL_STREAMS[stream].into())
    }

    /// Records a video or screen packet, and requests keyframes if it ends a long suspension.
    fn detect_suspension(&mut self, now: LocalTime) {
        let previous_time = self.symbol_time.replace(now);
        if previous_time.is_some_and(|time| now - time > MAX_SUSPENSION) {
            self.request_keyframes(now);
        }
    }

    fn request_keyframes(&mut self, now: LocalTime) {
        let streams = self.streams.iter_mut();
        for stream in streams.filter(|stream| !stream.frames.is_empty()) {
            stream.request_keyframe(now);
        }
    }

    /// Starts a thinned stream's next burst if it is due, and returns when the current one began.
    fn update_burst(&mut self, now: LocalTime) -> Option<LocalTime> {
        let is_due = self.get_burst_due_time()? <= now;
        let scheduler = self.thin_scheduler.as_mut()?;
        if is_due {
            self.audio.start_burst(now);
            scheduler.excess_loss_rate = self.link.get_excess_loss_rate();
            scheduler
                .video_preview
                .start_burst(self.has_echoes, &mut self.streams);
            match self.pages.start_thinned_burst(now) {
                Some(packet_rate) => scheduler.start_page_burst(now, packet_rate),
                None => scheduler.start_burst(now, &mut self.streams[SCREEN]),
            }
        }
        Some(scheduler.burst_time)
    }

    fn get_jitter(&self) -> Duration {
        self.link.get_max_delay().saturating_sub(self.channel_delay)
    }

    /// No earlier copy backs up a burst's audio, so its margin covers the jitter and the equal
    /// uncertainty of a receiver's clock.
    fn get_burst_due_time(&self) -> Option<LocalTime> {
        let scheduler = self.thin_scheduler.as_ref()?;
        let margin = 2 * self.get_jitter().min(TOLERATED_JITTER) + BURST_AUDIO_DURATION;
        Some(scheduler.get_burst_due_time(self.audio.get_deadline().map(|time| time - margin)))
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
