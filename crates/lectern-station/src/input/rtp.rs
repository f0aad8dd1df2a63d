//! An input from an external encoder, whose frames pass through unchanged.

use std::time::Duration;

use anyhow::Context;
use lectern_net::{ReceiveAddress, ReceiveOptions};
use lectern_rtp::{CaptureClock, InputFault, SelectedFrame, SourceSelector, measure_interval};
use lectern_types::limits::DEFAULT_RECEIVE_BUFFER_BYTES;
use lectern_types::{GrantId, InputFrame, LocalTime, MediaKind, MediaRates};

use super::admission::Admission;
use super::rtp_chain::ChainEncoder;
use super::rtp_sender::SenderProbe;
use super::rtp_slices::SliceChecker;
use crate::ProblemKind;
use crate::clock::Clock;
use crate::diagnosis::Diagnosis;
use crate::net::{Arrival, DatagramReceiver};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a screen frame may be overdue before receivers are told that the picture is not live.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Limits the expected time to the next frame, so that one pause does not hide the next.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(1500);
/// How long a new grant waits for a screen keyframe before it sends the stored chain.
const KEYFRAME_TIMEOUT: Duration = Duration::from_secs(2);
/// A picture that left the screen longer than this before the grant is not sent.
const MAX_REPLACED_AGE: Duration = Duration::from_secs(2);
/// A program may send one slide, exit, and then request the floor, which takes seconds.
const MAX_UNPROBED_AGE: Duration = Duration::from_secs(6);

pub(crate) struct RtpInput {
    pub socket: DatagramReceiver,
    kind: MediaKind,
    address: ReceiveAddress,
    /// Why the socket cannot follow a change of its interface or its route.
    socket_error: Option<std::io::Error>,
    selector: SourceSelector,
    slice_checker: SliceChecker,
    audio_clock: CaptureClock,
    admission: Admission,
    /// The reason why the input is withdrawn from the source list.
    refusal: Option<String>,
    last_capture_time: Option<LocalTime>,
    /// When the encoder counts as stopped unless another frame arrives.
    stall_time: Option<LocalTime>,
    /// A screen's frames since its newest keyframe. A static screen may never send another.
    screen_chain: Vec<InputFrame>,
    /// The grant that the frames were last offered to.
    grant: Option<GrantId>,
    grant_start_time: LocalTime,
    /// Whether that grant has had no screen keyframe yet.
    needs_keyframe: bool,
    /// Replaces the frames of a stored chain that is too old, until the next keyframe.
    chain_encoder: Option<ChainEncoder>,
    sender_probe: SenderProbe,
}

impl RtpInput {
    pub fn bind(
        kind: MediaKind,
        address: &ReceiveAddress,
        rates: MediaRates,
    ) -> anyhow::Result<Self> {
        let options = ReceiveOptions::new(address.clone(), DEFAULT_RECEIVE_BUFFER_BYTES as usize);
        let socket = DatagramReceiver::open(options).with_context(|| format!("rtp://{address}"))?;
        if kind == MediaKind::Screen {
            SenderProbe::configure_socket(&socket, address.destination)?;
        }
        Ok(Self {
            socket,
            kind,
            address: address.clone(),
            socket_error: None,
            selector: SourceSelector::new(kind),
            slice_checker: SliceChecker::default(),
            audio_clock: CaptureClock::new(kind),
            admission: Admission::new(kind, rates),
            refusal: None,
            last_capture_time: None,
            stall_time: None,
            screen_chain: Vec::new(),
            grant: None,
            grant_start_time: LocalTime::default(),
            needs_keyframe: false,
            chain_encoder: None,
            sender_probe: SenderProbe::default(),
        })
    }

    /// Follows a change of the interface or the route, and returns whether that replaced the socket.
    pub fn restore_socket(&mut self) -> bool {
        let result = self.socket.restore_socket();
        let is_replaced = matches!(result, Ok(true));
        self.socket_error = result.err();
        if is_replaced && self.kind == MediaKind::Screen {
            let result = SenderProbe::configure_socket(&self.socket, self.address.destination);
            self.socket_error = result.err().map(Into::into);
        }
        is_replaced
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.is_some()
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let chain_timeout = (self.chain_encoder.as_ref()).and_then(ChainEncoder::poll_timeout);
        let timeouts = [
            self.selector.poll_timeout(),
            self.slice_checker.poll_timeout(),
            chain_timeout,
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Reads the socket and returns the admitted frames for `grant`, the grant that is on air.
    /// `playout_margin` is the playout delay less the channel delay, if that is known.
    pub fn receive_frames(
        &mut self,
        clock: Clock,
        grant: Option<GrantId>,
        playout_margin: Option<Duration>,
    ) -> Vec<InputFrame> {
        let now = clock.read_time();
        let max_lag = playout_margin.map_or(CaptureClock::DEFAULT_MAX_LAG, |margin| {
            CaptureClock::DEFAULT_MAX_LAG.min(margin / 2)
        });
        let is_new_grant = std::mem::replace(&mut self.grant, grant) != grant;
        if is_new_grant && self.kind == MediaKind::Video {
            self.slice_checker.discard_frames();
        }
        let mut frames = self.read_socket(clock, now);
        if self.kind != MediaKind::Audio {
            frames = self.slice_checker.exchange_frames(now, frames);
        }
        let mut frames: Vec<_> = frames
            .into_iter()
            .filter_map(|frame| self.admit_frame(frame, max_lag))
            .collect();
        self.update_refusal(now);
        if is_new_grant {
            self.grant_start_time = now;
            self.needs_keyframe = self.kind == MediaKind::Screen;
            self.chain_encoder = None;
            self.probe_silent_sender(now);
        }
        if let Some(index) = frames
            .iter()
            .position(|frame| frame.reference_distance == 0)
            && self.chain_encoder.take().is_some()
        {
            frames.drain(..index);
        }
        self.needs_keyframe &= frames.iter().all(|frame| frame.reference_distance != 0);
        let is_chain_short = self.is_chain_short();
        let is_chain_due = self.is_stored_chain_due(now);
        let frames = match (grant, &mut self.chain_encoder) {
            (None, _) => return Vec::new(),
            (_, Some(encoder)) if encoder.has_failed_at_start() && is_chain_short => {
                self.chain_encoder = None;
                self.screen_chain.clone()
            }
            (_, Some(encoder)) => encoder.exchange_frames(now, frames),
            _ if is_chain_due => self.start_stored_chain(now),
            _ => return frames,
        };
        let set_time = |frame| InputFrame {
            capture_time: now,
            ..frame
        };
        frames.into_iter().map(set_time).collect()
    }

    /// The last picture of an encoder that ended long before the grant is not sent.
    fn probe_silent_sender(&mut self, now: LocalTime) {
        let is_old = |frame: &InputFrame| now - frame.capture_time > MAX_UNPROBED_AGE;
        // A socket that is connected to a multicast group refuses the probe while it runs.
        if self.grant.is_some()
            && self.screen_chain.last().is_some_and(is_old)
            && !self.address.destination.ip().is_multicast()
            && let Err(error) = self.sender_probe.send_probe(now, &self.socket)
        {
            tracing::debug!(%error, "the encoder of the RTP screen cannot be probed");
        }
    }

    /// Returns whether no picture of the stored chain left the screen long before its newest arrived.
    /// Such a chain is sent as it is if the station cannot decode it.
    fn is_chain_short(&self) -> bool {
        let ends = self.screen_chain.get(1).zip(self.screen_chain.last());
        ends.is_some_and(|(second, last)| {
            last.capture_time - second.capture_time <= MAX_REPLACED_AGE
        })
    }

    /// Returns the stored chain, unless it has a picture older than [`MAX_REPLACED_AGE`] allows.
    fn start_stored_chain(&mut self, now: LocalTime) -> Vec<InputFrame> {
        let replacement_time = self.screen_chain.get(1).map(|frame| frame.capture_time);
        // The station's decoder does not put B-frames in order.
        let is_reordered = self
            .screen_chain
            .windows(2)
            .any(|pair| (pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp) as i32) < 0);
        if replacement_time.is_none_or(|time| self.grant_start_time - time <= MAX_REPLACED_AGE)
            || is_reordered && self.is_chain_short()
        {
            self.needs_keyframe = false;
            return self.screen_chain.clone();
        }
        // If no thread can be started, the next call tries again.
        self.chain_encoder = ChainEncoder::spawn(now, &self.screen_chain).ok();
        self.needs_keyframe = self.chain_encoder.is_none();
        Vec::new()
    }

    fn read_socket(&mut self, clock: Clock, now: LocalTime) -> Vec<SelectedFrame> {
        if self.kind == MediaKind::Screen {
            self.sender_probe.inspect_socket(&self.socket);
        }
        let selector = &mut self.selector;
        let mut frames = Vec::new();
        let mut last_arrival = None;
        self.socket.read_arrivals(|arrival, datagram| {
            last_arrival = Some(arrival);
            // A frame that looked newer than it is would play late.
            let earliest_time = arrival.earliest_time.filter(|_| !arrival.is_time_unknown());
            let arrival_time = clock.to_local_time(earliest_time.unwrap_or(arrival.time));
            selector.handle_datagram(arrival_time, datagram);
            frames.extend(std::iter::from_fn(|| selector.poll_frame(arrival_time)));
        });
        frames.extend(std::iter::from_fn(|| selector.poll_frame(now)));
        if let Some(arrival) = last_arrival.filter(Arrival::is_time_unknown) {
            correct_arrival_times(self.kind, &mut frames, arrival, clock);
        }
        frames
    }

    /// The chain can hold pictures from before the grant, so it is sent only if no keyframe follows.
    fn is_stored_chain_due(&self, now: LocalTime) -> bool {
        self.needs_keyframe
            && !self.slice_checker.has_waiting_frames()
            && !self.sender_probe.may_have_ended(now)
            && (self.screen_chain.len() == 1
                || self.is_screen_stalled(now)
                || now - self.grant_start_time >= KEYFRAME_TIMEOUT)
    }

    fn admit_frame(&mut self, selected: SelectedFrame, max_lag: Duration) -> Option<InputFrame> {
        if selected.is_new_source {
            self.admission.reset_stream();
        }
        let mut frame = selected.frame;
        let arrival_time = frame.capture_time;
        let frame_interval = self
            .last_capture_time
            .map_or(MAX_FRAME_INTERVAL, |time| arrival_time - time);
        self.stall_time =
            Some(arrival_time + frame_interval.min(MAX_FRAME_INTERVAL) + STALL_TIMEOUT);
        if self.kind == MediaKind::Audio {
            let clock = &mut self.audio_clock;
            frame.capture_time =
                clock.assign_capture_time(frame.rtp_timestamp, arrival_time, max_lag);
        }
        // Reordered packets must not make capture times go backwards.
        self.last_capture_time = self.last_capture_time.max(Some(frame.capture_time));
        frame.capture_time = self.last_capture_time?;
        let is_admitted = self.admission.check_frame(&frame);
        if !is_admitted || frame.reference_distance == 0 {
            self.screen_chain.clear();
        }
        if is_admitted && self.kind == MediaKind::Screen {
            self.screen_chain.push(frame.clone());
            self.sender_probe.record_frame();
        }
        is_admitted.then_some(frame)
    }

    /// Refuses the stream because the protocol has rejected one of its frames for `reason`.
    pub fn refuse_stream(&mut self, now: LocalTime, reason: String) {
        self.admission.refuse_stream(now, reason);
        self.screen_chain.clear();
        self.update_refusal(now);
    }

    fn update_refusal(&mut self, now: LocalTime) {
        if !self.selector.has_valid_source() {
            self.screen_chain.clear();
        }
        // Other traffic on the port does not withdraw a static screen, and noise withdraws nothing.
        let fault = (self.selector.get_fault(now))
            .filter(|&fault| fault != InputFault::NotRtp && self.screen_chain.is_empty());
        self.refusal = match fault {
            Some(fault @ InputFault::LongKeyframeInterval) => {
                Some(format!("{fault}; {}", self.admission.describe_limits()))
            }
            Some(fault) => Some(fault.to_string()),
            None => self.admission.describe_refusal(now),
        };
    }

    /// A stopped encoder looks like one that sends only changes, so its last picture stays on air.
    pub fn is_screen_stalled(&self, now: LocalTime) -> bool {
        self.kind == MediaKind::Screen
            && self.grant.is_some()
            && self.stall_time.is_some_and(|time| time <= now)
    }

    /// Lists the input's current problem, or else any loss since the last call.
    pub fn report_problems(&mut self, now: LocalTime, diagnosis: &mut Diagnosis) {
        let kind = ProblemKind::from_input(self.kind);
        let has_loss = self.selector.take_loss() | std::mem::take(&mut self.slice_checker.has_loss);
        let locate = |problem: &str| format!("rtp://{}: {problem}", self.address);
        if let Some(error) = &self.socket_error {
            diagnosis.report_problem(now, kind, locate(&error.to_string()));
        } else if let Some(problem) = self.describe_rejected_traffic(now) {
            diagnosis.report_problem(now, kind, locate(&problem));
        } else if has_loss {
            let problem = "packets are lost between the encoder and this station";
            diagnosis.report_incident(now, kind, locate(problem));
        } else if self.is_silent_on_air(now) {
            diagnosis.report_problem(now, kind, locate("no frames are arriving"));
        }
    }

    fn describe_rejected_traffic(&self, now: LocalTime) -> Option<String> {
        if let Some(reason) = &self.refusal {
            return Some(format!("refused because {reason}"));
        }
        if let Some(fault) = self.selector.get_fault(now) {
            return Some(fault.to_string());
        }
        if let Some(error) = self
            .chain_encoder
            .as_ref()
            .and_then(|encoder| encoder.failure.as_ref())
        {
            return Some(format!(
                "the screen starts at its next keyframe, because the last one precedes the grant \
                 and the current picture cannot be encoded again: {error}"
            ));
        }
        if self.grant.is_some() && self.sender_probe.is_refused {
            return Some("no frames are arriving, and the last picture is not sent because its encoder's port is closed".into());
        }
        let ssrcs = self.selector.list_competing_ssrcs(now);
        let names: Vec<_> = ssrcs.iter().map(|ssrc| format!("{ssrc:#010x}")).collect();
        (!ssrcs.is_empty()).then(|| {
            format!(
                "{} encoders are sending to this port; stop all but one (the first is used; \
                 ignored SSRC: {})",
                ssrcs.len() + 1,
                names.join(", ")
            )
        })
    }

    fn is_silent_on_air(&self, now: LocalTime) -> bool {
        let last_time = self.last_capture_time.max(Some(self.grant_start_time));
        self.grant.is_some()
            && (self.is_screen_stalled(now) || last_time < Some(now - SILENCE_TIMEOUT))
    }
}

/// Keeps `frames` from looking newer than they are, and so playing late, if the wall clock stepped
/// during a pause. `last_arrival` is that of the newest datagram.
fn correct_arrival_times(
    kind: MediaKind,
    frames: &mut Vec<SelectedFrame>,
    last_arrival: Arrival,
    clock: Clock,
) {
    let (Some(earliest_time), Some(first_frame)) = (last_arrival.earliest_time, frames.first())
    else {
        return;
    };
    let first_timestamp = first_frame.frame.rtp_timestamp;
    if kind == MediaKind::Audio {
        return frames.clear();
    }
    // Pictures are kept, since a static screen may never be sent again. They are spaced by their
    // RTP timestamps, or the backlog would be refused as a burst.
    for SelectedFrame { frame, .. } in frames {
        let offset = match kind {
            MediaKind::Audio => 0,
            _ => measure_interval(kind, first_timestamp, frame.rtp_timestamp).as_micros() as i64,
        };
        frame.capture_time =
            clock.to_local_time(last_arrival.read_time.min(earliest_time + offset));
    }
}
