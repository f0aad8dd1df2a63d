//! Streams the log of one process, and matches each output frame to the frame that its sender encoded.

use std::collections::BTreeMap;

use lectern_trace::{
    LogError, LogSource, Micros, OutputRecord, RepliesSummary, SeminarSummary, StateSummary,
    StationEvent, StationLogReader, truncate_hash,
};
use lectern_types::limits::SLOT_COUNT;
use lectern_types::{FloorView, GrantId, MediaKind, Point};

use crate::findings::{Check, Findings};
use crate::terms::{CONVERGENCE_LIMIT, EXPIRY_LIMIT, find_agreement_exemptions};
use crate::time_set::{FOREVER, Span, TimeSet};
use crate::timeline::Timeline;
use crate::timing::Stage;
use crate::truth::{Frame, Grant, GrantIndex, PlayoutDelay, Process, Source, Truth};

/// A process as a receiver, with its view of the floor. It is retained for the floor promises.
#[derive(Debug)]
pub struct Receiver<'a> {
    pub process: &'a Process,
    /// The part of the lifetime that the log covers.
    pub span: Span,
    /// The time of the first record, by which the sockets were open.
    pub ready_time: Micros,
    /// Downlink fades and cuts, pauses, and random loss above 5%.
    pub outages: TimeSet,
    pub playout_delay: PlayoutDelay,
    pub floor: Timeline<FloorView>,
}

/// Everything that one process output.
#[derive(Debug)]
pub struct Playback<'a> {
    pub receiver: Receiver<'a>,
    /// One entry for each source that was active in the process's lifetime or that it output.
    pub streams: Vec<Stream<'a>>,
    pub pointer: Timeline<Option<Point>>,
    pub state: Timeline<StateSummary>,
    pub seminar: Timeline<SeminarSummary>,
    pub replies: Timeline<RepliesSummary>,
    /// The time and the local drop count of each heartbeat.
    pub heartbeats: Vec<(Micros, u64)>,
    truth: &'a Truth,
    stream_indices: BTreeMap<(GrantIndex, MediaKind), usize>,
    /// The grant and the stream index of the last output, by slot and `MediaKind`.
    current_streams: [[Option<(GrantId, usize)>; MediaKind::ALL.len()]; SLOT_COUNT],
}

/// What one process output of one source.
#[derive(Debug)]
pub struct Stream<'a> {
    pub grant_index: GrantIndex,
    pub grant: &'a Grant,
    pub source: &'a Source,
    /// The outages of the receiver and of the source.
    pub outages: TimeSet,
    /// The bit-identical frames, in output order.
    pub outputs: Vec<Output<'a>>,
    /// The indices in `outputs` of the frames that did not follow a frame of the same sender.
    pub switch_indices: Vec<usize>,
    /// The times at which a frame of another sender followed one of these.
    displacement_times: Vec<Micros>,
}

/// The output of one frame.
#[derive(Clone, Copy, Debug)]
pub struct Output<'a> {
    pub time: Micros,
    pub frame: &'a Frame,
}

impl<'a> Playback<'a> {
    /// Reads `log`. An output frame that no sender encoded is a violation.
    pub fn read(
        truth: &'a Truth,
        process: &'a Process,
        log: Option<&LogSource>,
        findings: &mut Findings,
    ) -> Result<Self, LogError> {
        let mut playback = Self::new(truth, process);
        if let Some(log) = log {
            for record in StationLogReader::new(log.open()?)? {
                let record = record?;
                playback.apply_event(record.time - truth.run.origin, record.event, findings);
            }
        }
        for (index, grant) in truth.grants.iter().enumerate() {
            for source in grant
                .sources
                .iter()
                .filter(|source| source.active.overlaps(&process.lifetime))
            {
                playback.open_stream(index, source.kind);
            }
        }
        Ok(playback)
    }

    fn new(truth: &'a Truth, process: &'a Process) -> Self {
        let receiver = Receiver {
            process,
            span: process.lifetime.start..process.lifetime.start,
            ready_time: process.lifetime.end,
            outages: &truth.get_link(process.id.station).downlink_outages | &process.pauses,
            playout_delay: PlayoutDelay::new(process, truth.run.info.playout_delay),
            floor: Timeline::default(),
        };
        Self {
            receiver,
            streams: Vec::new(),
            pointer: Timeline::default(),
            state: Timeline::default(),
            seminar: Timeline::default(),
            replies: Timeline::default(),
            heartbeats: Vec::new(),
            truth,
            stream_indices: BTreeMap::new(),
            current_streams: Default::default(),
        }
    }

    fn apply_event(&mut self, time: Micros, event: StationEvent, findings: &mut Findings) {
        let receiver = &mut self.receiver;
        receiver.ready_time = receiver.ready_time.min(time);
        receiver.span.end = receiver
            .span
            .end
            .max(time.min(receiver.process.lifetime.end));
        match event {
            _ if time >= self.truth.run.end => {}
            StationEvent::Output(output) => {
                if let Err(defect) = self.add_output(time, &output) {
                    self.report_foreign_frame(time, &output, defect, findings);
                }
            }
            StationEvent::Floor(view) => receiver.floor.set_value(time, *view),
            StationEvent::Pointer(pointer) => self
                .pointer
                .set_value(time, pointer.map(|pointer| pointer.position)),
            StationEvent::State(state) => self.state.set_value(time, *state),
            StationEvent::Replies(replies) => self.replies.set_value(time, *replies),
            StationEvent::Seminar(seminar) => self.seminar.set_value(time, *seminar),
            StationEvent::Heartbeat { local_drop_count } => {
                self.heartbeats.push((time, local_drop_count))
            }
            _ => {}
        }
    }

    fn add_output(&mut self, time: Micros, output: &OutputRecord) -> Result<(), &'static str> {
        let (slot_index, kind) = (output.grant.slot.index(), output.kind);
        let grant_index = (self
            .truth
            .find_frame_sender(output.grant, kind, output.index))
        .ok_or("no process held that grant")?;
        let stream_index = match self.current_streams[slot_index][kind as usize] {
            Some((_, index)) if self.streams[index].grant_index == grant_index => index,
            Some((grant, index))
                if grant == output.grant && self.streams[index].grant_index > grant_index =>
            {
                return Err("it had output a frame of that sender's next process before");
            }
            _ => {
                let index = self.open_stream(grant_index, kind);
                let current = &mut self.current_streams[slot_index][kind as usize];
                if let Some((_, previous_index)) = current.replace((output.grant, index)) {
                    self.streams[previous_index].displacement_times.push(time);
                }
                let stream = &mut self.streams[index];
                stream.switch_indices.push(stream.outputs.len());
                index
            }
        };
        let stream = &mut self.streams[stream_index];
        let frame = stream
            .source
            .find_frame(output.index)
            .ok_or("its sender encoded no such frame")?;
        if truncate_hash(kind, frame.hash) != output.hash {
            return Err("its content differs from the frame that its sender encoded");
        }
        stream.outputs.push(Output { time, frame });
        Ok(())
    }

    fn report_foreign_frame(
        &self,
        time: Micros,
        output: &OutputRecord,
        defect: &str,
        findings: &mut Findings,
    ) {
        let check = if output.kind == MediaKind::Audio {
            Check::AudioPlayout
        } else {
            Check::FrameIntegrity
        };
        findings.check_sample(check, time, false, || {
            let (id, kind) = (self.receiver.process.id, output.kind.as_str());
            format!(
                "{id} output {kind} frame {} of grant {}, but {defect}.",
                output.index.0, output.grant
            )
        });
    }

    fn open_stream(&mut self, grant_index: GrantIndex, kind: MediaKind) -> usize {
        *self
            .stream_indices
            .entry((grant_index, kind))
            .or_insert_with(|| {
                let grant = &self.truth.grants[grant_index];
                self.streams.push(Stream {
                    grant_index,
                    grant,
                    source: &grant.sources[kind as usize],
                    outages: self
                        .receiver
                        .combine_outages(grant, &grant.sources[kind as usize].outages),
                    outputs: Vec::new(),
                    switch_indices: Vec::new(),
                    displacement_times: Vec::new(),
                });
                self.streams.len() - 1
            })
    }
}

impl Receiver<'_> {
    /// Returns the instants whose last 3 s were not clear for this receiver.
    pub fn find_unclear_times(&self) -> TimeSet {
        let start_up = self.span.start..self.span.start + CONVERGENCE_LIMIT;
        &find_agreement_exemptions(&self.outages) | &start_up.into()
    }

    /// Returns the outages of this receiver and `sender_outages`, around the time that `grant` was held.
    pub fn combine_outages(&self, grant: &Grant, sender_outages: &TimeSet) -> TimeSet {
        let window = grant.held.start - EXPIRY_LIMIT..grant.held.end + EXPIRY_LIMIT;
        self.outages
            .find_overlapping(&window)
            .chain(sender_outages.find_overlapping(&window))
            .collect()
    }
}

impl Stream<'_> {
    /// Splits the outputs into those before `time` and the rest.
    pub fn split_outputs(&self, time: Micros) -> (&[Output<'_>], &[Output<'_>]) {
        self.outputs
            .split_at(self.outputs.partition_point(|output| output.time < time))
    }

    /// Iterates over the capture times in `span`, each with whether its frame was output within `limit`.
    pub fn iter_deliveries(
        &self,
        span: &Span,
        limit: Micros,
    ) -> impl Iterator<Item = (Micros, bool)> {
        let mut outputs = self.split_outputs(span.start).1.iter().peekable();
        let capture_times = self.source.find_captures(span).iter();
        capture_times.map(move |&capture_time| {
            while outputs
                .next_if(|output| output.frame.capture_time < capture_time)
                .is_some()
            {}
            let output = outputs.next_if(|output| output.frame.capture_time == capture_time);
            (
                capture_time,
                output.is_some_and(|output| output.time - capture_time <= limit),
            )
        })
    }

    /// Lists the stages that a frame passes on its way to `receiver`.
    pub fn list_stages(&self, truth: &Truth, receiver: &Receiver) -> Vec<Stage> {
        let sender = truth.get_holder(self.grant).id;
        vec![
            Stage::Encoder(sender, self.source.kind),
            Stage::Protocol(sender),
            Stage::Bus,
            Stage::Protocol(receiver.process.id),
        ]
    }

    /// Returns the time that a slow slot adds to `timer`, for the screen that is current at its start.
    pub fn compute_airtime_allowance(&self, timer: &Span) -> Micros {
        let is_screen = self.source.kind == MediaKind::Screen;
        let frame = (self.source.find_current_frame(timer.start)).filter(|_| is_screen);
        frame.map_or(0, |frame| {
            self.grant.compute_airtime_allowance(frame, None, timer)
        })
    }

    /// Returns when another sender's frame first replaced `output`, or a later frame, in its slot.
    pub fn find_displacement_time(&self, output: &Output) -> Micros {
        let mut times = self.displacement_times.iter().copied();
        times.find(|&time| time >= output.time).unwrap_or(FOREVER)
    }

    /// Names the source, for a violation message.
    pub fn describe_source(&self, truth: &Truth) -> String {
        format!(
            "the {} of {}",
            self.source.kind.as_str(),
            truth.describe_grant(self.grant)
        )
    }
}
