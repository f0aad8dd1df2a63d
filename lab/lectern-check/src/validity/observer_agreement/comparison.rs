//! Matches the observations of one process to the entries of its log.

use std::collections::BTreeMap;

use lectern_trace::{MILLISECOND, Micros, ObservedSlot, ObserverEvent};
use lectern_types::{FloorView, MediaKind, Slot, SlotState};

use super::Observations;
use crate::findings::{Check, Findings, to_milliseconds};
use crate::playback::{Output, Playback, Stream};
use crate::promises::audio_playout::PlayoutChecker;
use crate::promises::transcoding::TranscodingChecker;
use crate::timing::{Stage, Timing};
use crate::truth::{Role, Truth};

/// The largest difference between a station's time for an event and an observer's.
const TIME_TOLERANCE: Micros = 200 * MILLISECOND;
const PSNR_TOLERANCE_DB: f32 = 0.05;

/// The logged frames of one RTP port, as pairs of a stream index and an output index, in time order.
#[derive(Default)]
struct Port {
    entries: Vec<(u32, u32)>,
    /// The index of the first entry that has not been compared.
    next_index: usize,
}

pub struct Comparison<'a> {
    truth: &'a Truth,
    playback: &'a Playback<'a>,
    findings: &'a mut Findings,
    ports: BTreeMap<(Slot, MediaKind), Port>,
    playout_checker: PlayoutChecker,
    /// Takes the AV1 frames of a transcoding station, which `ports` then lacks.
    transcoding_checker: Option<TranscodingChecker<'a>>,
    screen_frame_count: usize,
    /// The entry of each observed screen frame, by slot, time and hash, or `None` if the log lacks it.
    /// A hash alone is ambiguous, because AV1 frames that change nothing are identical.
    screen_entries: BTreeMap<(Slot, Micros, u32), Option<(u32, u32)>>,
    observations: Observations,
}

fn get_entry<'a>(
    playback: &'a Playback,
    (stream_index, output_index): (u32, u32),
) -> (&'a Stream<'a>, &'a Output<'a>) {
    let stream = &playback.streams[stream_index as usize];
    (stream, &stream.outputs[output_index as usize])
}

impl<'a> Comparison<'a> {
    pub fn new(truth: &'a Truth, playback: &'a Playback<'a>, findings: &'a mut Findings) -> Self {
        let station = playback.receiver.process.id.station;
        let is_transcoding = truth.run.transcoding_stations.contains(&station);
        let mut ports = BTreeMap::<_, Port>::new();
        for (stream_index, stream) in (0..).zip(&playback.streams) {
            let port = ports
                .entry((stream.grant.id.slot, stream.source.kind))
                .or_default();
            port.entries.extend(
                (0..stream.outputs.len() as u32)
                    .filter(|&index| {
                        !(is_transcoding && stream.outputs[index as usize].frame.is_av1)
                    })
                    .map(|output_index| (stream_index, output_index)),
            );
        }
        for port in ports.values_mut() {
            port.entries
                .sort_by_key(|&entry| get_entry(playback, entry).1.time);
        }
        Self {
            truth,
            playback,
            findings,
            ports,
            playout_checker: PlayoutChecker::default(),
            transcoding_checker: is_transcoding.then(|| TranscodingChecker::new(playback)),
            screen_frame_count: 0,
            screen_entries: BTreeMap::new(),
            observations: Observations::default(),
        }
    }

    /// Compares one observation. A `Picture` must follow the `Frame` that it was decoded from.
    pub fn apply_event(&mut self, time: Micros, event: ObserverEvent) {
        let receiver = &self.playback.receiver;
        match event {
            _ if !receiver.span.contains(&time) => {}
            ObserverEvent::Frame { slot, kind, hash } => {
                let entry = self.compare_frame(time, slot, kind, hash);
                if kind == MediaKind::Screen {
                    self.screen_entries.insert((slot, time, hash), entry);
                }
            }
            ObserverEvent::Picture {
                slot,
                hash,
                pixel_hash,
                psnr_db,
            } => self.compare_picture(time, slot, hash, pixel_hash, psnr_db),
            ObserverEvent::State { latency, .. } if time + latency >= receiver.span.end => {}
            ObserverEvent::State {
                latency,
                slots,
                presenter,
            } => {
                self.observations
                    .stations
                    .insert(receiver.process.id.station);
                let start = receiver
                    .process
                    .pauses
                    .find_span(time - TIME_TOLERANCE)
                    .map_or(time, |pause| pause.start);
                let mut views = receiver
                    .floor
                    .iter_segments(&(start - TIME_TOLERANCE..time + latency + TIME_TOLERANCE));
                let is_logged =
                    views.any(|(_, view)| is_same_state(view, &slots, presenter.as_deref()));
                self.findings.check_sample(Check::ObserverAgreement, time, is_logged, || {
                    let (id, view) = (receiver.process.id, receiver.floor.get_value(time));
                    format!("The HTTP API of {id} showed {slots:?} and presenter {presenter:?}, but its log has {view:?}.")
                });
            }
            ObserverEvent::TranscodedFrame(frame) => {
                if let Some(checker) = &mut self.transcoding_checker {
                    checker.check_frame(time, frame, self.findings);
                }
            }
            ObserverEvent::SocketDrops(count) => {
                self.findings
                    .check_sample(Check::HostOverload, time, count == 0, || {
                        format!(
                            "The observer of {} dropped {count} datagrams.",
                            receiver.process.id
                        )
                    })
            }
        }
    }

    /// Returns the entry that the frame is or repeats.
    fn compare_frame(
        &mut self,
        time: Micros,
        slot: Slot,
        kind: MediaKind,
        hash: u32,
    ) -> Option<(u32, u32)> {
        let (playback, id) = (self.playback, self.playback.receiver.process.id);
        let port = self.ports.entry((slot, kind)).or_default();
        let pending = port.entries[port.next_index..]
            .iter()
            .map(|&entry| get_entry(playback, entry).1);
        let offset = pending
            .take_while(|output| output.time <= time + TIME_TOLERANCE)
            .position(|output| output.frame.hash == hash);
        let Some(offset) = offset else {
            // The RTP output repeats the keyframe of a static screen, for players that start late.
            let repeated = port.entries[..port.next_index]
                .last()
                .copied()
                .filter(|&entry| {
                    let (stream, output) = get_entry(playback, entry);
                    kind == MediaKind::Screen
                        && output.frame.hash == hash
                        && output.frame.reference_distance == 0
                        && !is_superseded(playback, stream, time)
                });
            self.findings.check_sample(Check::ObserverAgreement, time, repeated.is_some(), || {
                format!("{id} sent a frame with hash {hash:08x} on the {} RTP port of slot {slot}, but its log has none.", kind.as_str())
            });
            return repeated;
        };
        let unobserved = port.entries[port.next_index..][..offset].to_vec();
        let entry = port.entries[port.next_index + offset];
        port.next_index += offset + 1;
        unobserved
            .into_iter()
            .for_each(|entry| self.report_unobserved(entry));

        let (stream, output) = get_entry(playback, entry);
        let lag = self.get_running_time(output.time, time);
        self.observations.lag.add_samples(lag, 1);
        self.screen_frame_count += usize::from(kind == MediaKind::Screen);
        self.findings.check_sample(Check::ObserverAgreement, time, lag <= TIME_TOLERANCE, || {
            let (index, source) = (output.frame.index.0, stream.describe_source(self.truth));
            let message = format!("{id} sent frame {index} of {source} on its RTP output {} ms after it logged it.", to_milliseconds(lag));
            let path = [Stage::Protocol(id), Stage::Observer];
            (message, Timing::from_latency(&path, time, lag, TIME_TOLERANCE))
        });
        if kind == MediaKind::Audio {
            let observed = Output { time, ..*output };
            self.playout_checker.check_output(
                self.truth,
                &playback.receiver,
                stream,
                &observed,
                "its RTP output",
                self.findings,
            );
        }
        Some(entry)
    }

    fn compare_picture(
        &mut self,
        time: Micros,
        slot: Slot,
        hash: u32,
        pixel_hash: Option<u32>,
        psnr_db: Option<f32>,
    ) {
        let (playback, id) = (self.playback, self.playback.receiver.process.id);
        let Some(&entry) = self.screen_entries.get(&(slot, time, hash)) else {
            return self.findings.add_violation(Check::ObserverAgreement, time, || {
                format!("The observer of {id} decoded a frame with hash {hash:08x} that it did not log.")
            });
        };
        // `compare_frame` has reported a frame that the log lacks.
        let Some((stream, output)) = entry.map(|entry| get_entry(playback, entry)) else {
            return;
        };
        let index = output.frame.index.0;
        let describe_frame = || {
            format!(
                "Frame {index} of {} on the RTP output of {id}",
                stream.describe_source(self.truth)
            )
        };
        match pixel_hash {
            Some(pixel_hash) => {
                let (first_hash, ..) = *(self.observations.pictures)
                    .entry((stream.grant_index, index))
                    .or_insert((pixel_hash, id, time));
                if output.frame.reference_distance == 0 && pixel_hash != first_hash {
                    self.findings
                        .add_violation(Check::FrameIntegrity, time, || {
                            format!("{} was repeated with other pixels.", describe_frame())
                        });
                }
            }
            None => self
                .findings
                .check_sample(Check::FrameIntegrity, time, false, || {
                    format!("{} did not decode.", describe_frame())
                }),
        }
        if let Some((observed, logged)) = psnr_db.zip(output.frame.psnr_db) {
            self.findings.check_sample(
                Check::ObserverAgreement,
                time,
                (observed - logged).abs() <= PSNR_TOLERANCE_DB,
                || {
                    format!(
                        "{} has a PSNR of {observed:.2} dB, but its sender logged {logged:.2} dB.",
                        describe_frame()
                    )
                },
            );
        }
    }

    fn report_unobserved(&mut self, entry: (u32, u32)) {
        let (stream, output) = get_entry(self.playback, entry);
        self.findings
            .check_sample(Check::ObserverAgreement, output.time, false, || {
                let (id, source) = (
                    self.playback.receiver.process.id,
                    stream.describe_source(self.truth),
                );
                format!(
                    "{id} logged frame {} of {source}, but its RTP output did not carry it.",
                    output.frame.index.0
                )
            });
    }

    /// Returns the time from `start` to `end` during which the process was not paused.
    fn get_running_time(&self, start: Micros, end: Micros) -> Micros {
        (end - start).max(0)
            - self
                .playback
                .receiver
                .process
                .pauses
                .clip(&(start..end))
                .get_duration()
    }

    pub fn finish(mut self) -> Observations {
        let receiver = &self.playback.receiver;
        for port in std::mem::take(&mut self.ports).values() {
            for &entry in &port.entries[port.next_index..] {
                if self.get_running_time(get_entry(self.playback, entry).1.time, receiver.span.end)
                    > TIME_TOLERANCE
                {
                    self.report_unobserved(entry);
                }
            }
        }
        if let Some(checker) = self.transcoding_checker {
            self.observations.transcoding_samples = checker.finish(self.findings);
        }
        let is_decoded = self.screen_frame_count == 0 || !self.observations.pictures.is_empty();
        self.findings.check_sample(
            Check::ObserverAgreement,
            receiver.span.end,
            is_decoded,
            || {
                format!(
                    "The observer of {} decoded none of {} screen frames.",
                    receiver.process.id, self.screen_frame_count
                )
            },
        );
        self.observations
    }
}

/// Returns whether the process has named another holder of the stream's slot since before `time`.
fn is_superseded(playback: &Playback, stream: &Stream, time: Micros) -> bool {
    let grant = stream.grant.id;
    let mut views = playback
        .receiver
        .floor
        .iter_segments(&(time - TIME_TOLERANCE..time));
    views.all(|(_, view)| {
        Role::Slot(grant.slot)
            .get_holder(view)
            .is_some_and(|holder| holder.grant != grant)
    })
}

fn is_same_state(view: &FloorView, slots: &[ObservedSlot], presenter: Option<&str>) -> bool {
    let is_same_slot = |pair: (&SlotState, &ObservedSlot)| match pair {
        (SlotState::Held(holder), ObservedSlot::Held(name)) => *holder.name == **name,
        (SlotState::Free, ObservedSlot::Free) | (SlotState::Unknown, ObservedSlot::Unknown) => true,
        _ => false,
    };
    view.presenter.as_ref().map(|holder| &*holder.name) == presenter
        && view.slots.iter().zip(slots).all(is_same_slot)
}
