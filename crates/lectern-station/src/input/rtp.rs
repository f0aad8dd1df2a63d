//! An input from an external encoder, whose frames pass through unchanged.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use lectern_rtp::{Depacketizer, H264Analyzer, H264Error, RtpFrame, get_clock_rate};
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;
use lectern_types::{GrantId, InputFrame, LocalTime, MediaKind, MediaRates};

use super::admission::Admission;
use crate::clock::{Clock, SECOND};
use crate::net::{Arrival, DatagramReceiver};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a screen frame may be overdue before receivers are told that the picture is not live.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Limits the expected time to the next frame, so that one pause does not hide the next.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(1500);
/// How long a new grant waits for a screen keyframe before it sends the stored chain.
const KEYFRAME_TIMEOUT: Duration = Duration::from_secs(2);
const AAC_FRAME_TICKS: u32 = 1024;
/// Every Opus frame duration is a multiple of this.
const MIN_OPUS_FRAME_TICKS: u32 = 120;

pub(crate) struct RtpInput {
    pub socket: DatagramReceiver,
    kind: MediaKind,
    pub address: SocketAddr,
    depacketizer: Depacketizer,
    analyzer: H264Analyzer,
    admission: Admission,
    ssrc: Option<u32>,
    last_rtp_timestamp: u32,
    last_capture_time: Option<LocalTime>,
    /// When the encoder counts as stopped unless another frame arrives.
    stall_time: Option<LocalTime>,
    /// The newest fault in a datagram or a frame since the last health check.
    pub last_error: Option<String>,
    /// A screen's frames since its newest keyframe. A static screen may never send another.
    screen_chain: Vec<InputFrame>,
    /// The grant that the frames were last offered to.
    grant: Option<GrantId>,
    grant_start_time: LocalTime,
    /// Whether that grant has had no screen keyframe yet.
    needs_keyframe: bool,
}

impl RtpInput {
    pub fn bind(kind: MediaKind, address: SocketAddr, rates: MediaRates) -> anyhow::Result<Self> {
        let socket = DatagramReceiver::bind(address, None, DEFAULT_RECEIVE_BUFFER_BYTES);
        Ok(Self {
            socket: socket.with_context(|| format!("rtp://{address}"))?,
            kind,
            address,
            depacketizer: Depacketizer::new(kind),
            analyzer: H264Analyzer::default(),
            admission: Admission::new(kind, rates),
            ssrc: None,
            last_rtp_timestamp: 0,
            last_capture_time: None,
            stall_time: None,
            last_error: None,
            screen_chain: Vec::new(),
            grant: None,
            grant_start_time: LocalTime::default(),
            needs_keyframe: false,
        })
    }

    pub fn is_refused(&self) -> bool {
        self.admission.is_refused()
    }

    pub fn refuse_stream(&mut self, now: LocalTime, cause: String) {
        self.admission.refuse_stream(now, cause);
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.depacketizer.poll_timeout()
    }

    /// Reads the socket and returns the admitted frames for `grant`, the grant that is on air.
    pub fn receive_frames(&mut self, clock: Clock, grant: Option<GrantId>) -> Vec<InputFrame> {
        let now = clock.read_time();
        let mut rtp_frames = Vec::new();
        let mut last_arrival = None;
        self.socket.read_arrivals(|arrival, datagram| {
            last_arrival = Some(arrival);
            let arrival_time = clock.to_local_time(arrival.time);
            if let Err(error) = self.depacketizer.handle_packet(arrival_time, datagram) {
                self.last_error = Some(error.to_string());
            }
            rtp_frames.extend(std::iter::from_fn(|| {
                self.depacketizer.poll_frame(arrival_time)
            }));
        });
        rtp_frames.extend(std::iter::from_fn(|| self.depacketizer.poll_frame(now)));
        if let Some(arrival) = last_arrival {
            correct_arrival_times(self.kind, &mut rtp_frames, arrival, clock);
        }
        let frames: Vec<_> = rtp_frames
            .into_iter()
            .filter_map(|frame| self.admit_frame(frame))
            .collect();
        let is_new_grant = std::mem::replace(&mut self.grant, grant) != grant;
        if is_new_grant {
            self.grant_start_time = now;
            self.needs_keyframe = self.kind == MediaKind::Screen;
        }
        self.needs_keyframe &= frames.iter().all(|frame| frame.reference_distance != 0);
        match grant {
            None => Vec::new(),
            Some(_) if self.is_stored_chain_due(now) => {
                self.needs_keyframe = false;
                let frames = self.screen_chain.iter().cloned();
                frames
                    .map(|frame| InputFrame {
                        capture_time: now,
                        ..frame
                    })
                    .collect()
            }
            Some(_) => frames,
        }
    }

    /// The chain can hold pictures from before the grant, so it is sent only if no keyframe follows.
    fn is_stored_chain_due(&self, now: LocalTime) -> bool {
        self.needs_keyframe
            && (self.screen_chain.len() == 1
                || self.is_screen_stalled(now)
                || now - self.grant_start_time >= KEYFRAME_TIMEOUT)
    }

    fn admit_frame(&mut self, rtp_frame: RtpFrame) -> Option<InputFrame> {
        if self.ssrc.replace(rtp_frame.ssrc) != Some(rtp_frame.ssrc) {
            self.admission.reset_stream();
        } else if let Some(anomaly) = self.find_anomaly(&rtp_frame) {
            self.last_error = Some(anomaly.into());
        }
        self.last_rtp_timestamp = rtp_frame.rtp_timestamp;
        let arrival_time = rtp_frame.first_arrival_time;
        let frame_interval = self
            .last_capture_time
            .map_or(MAX_FRAME_INTERVAL, |time| arrival_time - time);
        self.stall_time =
            Some(arrival_time + frame_interval.min(MAX_FRAME_INTERVAL) + STALL_TIMEOUT);
        // Reordered packets must not make capture times go backwards.
        self.last_capture_time = self
            .last_capture_time
            .max(Some(rtp_frame.first_arrival_time));
        let (frame, is_decodable) = self.analyze_frame(self.last_capture_time?, rtp_frame);
        self.admission.check_frame(&frame);
        if self.is_refused() || frame.reference_distance == 0 {
            self.screen_chain.clear();
        }
        let frame = (is_decodable && !self.is_refused()).then_some(frame)?;
        if self.kind == MediaKind::Screen {
            self.screen_chain.push(frame.clone());
        }
        Some(frame)
    }

    /// Compares `frame` with the previous frame of the same encoder.
    fn find_anomaly(&self, frame: &RtpFrame) -> Option<&'static str> {
        let ticks = frame.rtp_timestamp.wrapping_sub(self.last_rtp_timestamp);
        let is_aac_step =
            ticks.is_multiple_of(AAC_FRAME_TICKS) && !ticks.is_multiple_of(MIN_OPUS_FRAME_TICKS);
        if frame.follows_gap {
            Some("packets are lost between the encoder and this station")
        } else if self.kind == MediaKind::Audio && is_aac_step {
            Some(
                "the timestamps are those of AAC, which receivers cannot play (ffmpeg: -c:a libopus)",
            )
        } else {
            None
        }
    }

    /// Returns the frame, and whether its reference chain and its parameter sets have arrived.
    fn analyze_frame(
        &mut self,
        capture_time: LocalTime,
        rtp_frame: RtpFrame,
    ) -> (InputFrame, bool) {
        let RtpFrame {
            rtp_timestamp,
            data,
            follows_gap,
            ..
        } = rtp_frame;
        let frame = InputFrame {
            capture_time,
            rtp_timestamp,
            data,
            ..InputFrame::default()
        };
        if self.kind == MediaKind::Audio {
            return (frame, true);
        }
        if follows_gap {
            self.analyzer.handle_gap();
        }
        match self.analyzer.analyze_frame(&frame.data) {
            Ok(unit) => return (unit.into_frame(capture_time, rtp_timestamp), true),
            Err(error @ H264Error::MissingParameterSets) => {
                self.last_error = Some(error.to_string())
            }
            Err(H264Error::NoSlice | H264Error::MissingReference) => {}
        }
        (
            InputFrame {
                reference_distance: 1,
                ..frame
            },
            false,
        )
    }

    /// A stopped encoder looks like one that sends only changes, so its last picture stays on air.
    pub fn is_screen_stalled(&self, now: LocalTime) -> bool {
        self.kind == MediaKind::Screen
            && self.grant.is_some()
            && self.stall_time.is_some_and(|time| time <= now)
    }

    /// Describes a refusal, or the absence of media that is on air.
    pub fn describe_problem(&self, now: LocalTime) -> Option<String> {
        let is_silent = self.is_screen_stalled(now)
            || self.last_capture_time.max(Some(self.grant_start_time))
                < Some(now - SILENCE_TIMEOUT);
        let silence =
            || (self.grant.is_some() && is_silent).then(|| "no frames are arriving".to_owned());
        self.admission.describe_refusal().or_else(silence)
    }
}

/// Keeps `frames` from looking newer than they are, and so playing late, if the wall clock stepped
/// while they were queued. `last_arrival` is that of the newest datagram.
fn correct_arrival_times(
    kind: MediaKind,
    frames: &mut Vec<RtpFrame>,
    last_arrival: Arrival,
    clock: Clock,
) {
    let (Some(earliest_time), Some(first_frame)) = (last_arrival.earliest_time, frames.first())
    else {
        return;
    };
    let first_timestamp = first_frame.rtp_timestamp;
    if kind == MediaKind::Audio && last_arrival.is_time_unknown() {
        return frames.clear();
    }
    // Pictures are kept, since a static screen may never be sent again. They are spaced by their
    // RTP timestamps, or the backlog would be refused as a burst.
    for frame in frames {
        let ticks = match kind {
            MediaKind::Audio => 0,
            _ => frame.rtp_timestamp.wrapping_sub(first_timestamp) as i32,
        };
        let offset = i64::from(ticks.max(0)) * SECOND / i64::from(get_clock_rate(kind));
        frame.first_arrival_time =
            clock.to_local_time(last_arrival.read_time.min(earliest_time + offset));
    }
}
