//! Plays a transmission to one receiver and checks each frame that it outputs.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use lectern_media::MediaReceiver;
use lectern_trace::{MILLISECOND, Micros};
use lectern_types::limits::LIP_SYNC_LIMIT;
use lectern_types::{LocalTime, MediaKind, OutputFrame};
use lectern_wire::{HEADER_BYTES, Header, TAG_BYTES};

use super::sender::GRANT;
use super::{SourceFrame, Transmission};

const BUNDLE_INTERVAL: Micros = 3 * MILLISECOND;
const BATCH_INTERVAL: Micros = 10 * MILLISECOND;
const WAKE_LATENCY: Micros = 3 * MILLISECOND;

/// The faults and the behaviour of one receiver.
#[derive(Clone)]
pub struct ReceiverSetup {
    /// Selects the losses and fades.
    pub station: usize,
    /// When the receiver runs.
    pub lifetime: Range<Micros>,
    /// The rate error of its clock.
    pub drift_ppm: i64,
    /// When the downlink drops every packet.
    pub cut: Range<Micros>,
    /// When the process is stopped. Afterwards it reads the backlog, without arrival timestamps.
    pub pause: Range<Micros>,
    /// The times at which its user sets another playout delay, in order.
    pub playout_changes: Vec<(Micros, Duration)>,
    /// Whether it sleeps between batches of packets like a listening station, and wakes late.
    pub is_batching: bool,
}

impl Default for ReceiverSetup {
    fn default() -> Self {
        Self {
            station: 0,
            lifetime: 0..Micros::MAX,
            drift_ppm: 0,
            cut: 0..0,
            pause: 0..0,
            playout_changes: Vec::new(),
            is_batching: false,
        }
    }
}

/// The output of one receiver.
pub struct Reception<'a> {
    transmission: &'a Transmission,
    setup: ReceiverSetup,
    receiver: MediaReceiver,
    /// Position in `Transmission::frames` and output time of each output frame, by kind.
    pub outputs: [Vec<(usize, Micros)>; 3],
    /// The index in `Transmission::frames` of each audio frame that came too late to play.
    pub late_indices: Vec<usize>,
    /// The indices output since the newest keyframe, by kind.
    chains: [HashSet<u32>; 3],
}

impl Transmission {
    /// Plays the transmission to one receiver, and panics if it outputs a wrong frame.
    pub fn receive_frames(&self, setup: ReceiverSetup) -> Reception<'_> {
        let count_before = |time| self.broadcasts.partition_point(|packet| packet.time < time);
        let broadcasts = count_before(setup.lifetime.start)..count_before(setup.lifetime.end);
        let mut reception = Reception {
            transmission: self,
            setup: setup.clone(),
            receiver: MediaReceiver::new(self.setup.config.playout_delay, GRANT),
            outputs: Default::default(),
            late_indices: Vec::new(),
            chains: Default::default(),
        };
        reception
            .receiver
            .set_channel_delay(self.setup.get_channel_delay());
        let mut time = 0;
        for broadcast in &self.broadcasts[broadcasts] {
            let arrival_time =
                reception.skip_pause((broadcast.time / BUNDLE_INTERVAL + 1) * BUNDLE_INTERVAL);
            if setup.is_batching {
                while time < arrival_time {
                    time = reception.get_batch_time(time) + WAKE_LATENCY;
                    reception.poll_frames(time);
                }
            } else {
                time = arrival_time;
                reception.fire_timers(time);
            }
            // Authentication rejects a corrupt packet.
            if setup.cut.contains(&broadcast.time) || broadcast.is_corrupt(setup.station) {
                continue;
            }
            broadcast.deliver_copies(setup.station, |packet| {
                let [now, arrival_time] =
                    [time, arrival_time].map(|time| reception.convert_time(time));
                let header = Header::parse(packet).unwrap();
                let body = &packet[HEADER_BYTES..packet.len() - TAG_BYTES];
                reception
                    .receiver
                    .handle_packet(now, arrival_time, &header, body)
                    .unwrap();
                reception.poll_frames(time);
            });
        }
        reception
    }
}

impl Reception<'_> {
    /// Returns, for each frame of `kind` captured in `period`, whether it missed its deadline.
    pub fn get_losses(&self, kind: MediaKind, period: Range<Micros>) -> Vec<bool> {
        let is_lost = |(position, frame): (usize, &SourceFrame)| {
            self.find_output(kind, position)
                .is_none_or(|(output_position, time)| {
                    output_position != position
                        || time - frame.capture_time
                            > (self.get_playout_delay(time) + LIP_SYNC_LIMIT).as_micros() as Micros
                })
        };
        self.select_frames(kind, period).map(is_lost).collect()
    }

    /// Returns, for each screen change in `period`, the time until it or a newer frame was output.
    pub fn get_screen_delays(&self, period: Range<Micros>) -> Vec<Micros> {
        let get_delay = |(position, frame): (usize, &SourceFrame)| {
            let output = self.find_output(frame.kind, position);
            output.map_or(Micros::MAX, |(_, time)| time - frame.capture_time)
        };
        self.select_frames(MediaKind::Screen, period)
            .filter(|(_, frame)| frame.is_change)
            .map(get_delay)
            .collect()
    }

    /// Returns the time from `start` until a frame of every kind was output.
    pub fn get_join_time(&self, start: Micros) -> Micros {
        let join_times = self.outputs.iter().map(|outputs| {
            let first = outputs.iter().find(|&&(_, time)| time >= start);
            first.map_or(Micros::MAX, |(_, time)| time - start)
        });
        join_times.fold(0, Micros::max)
    }

    fn select_frames(
        &self,
        kind: MediaKind,
        period: Range<Micros>,
    ) -> impl Iterator<Item = (usize, &SourceFrame)> {
        let frames = self.transmission.frames.iter().enumerate();
        frames.filter(move |(_, frame)| frame.kind == kind && period.contains(&frame.capture_time))
    }

    /// Returns the first output of the frame at `position` or of a newer one.
    fn find_output(&self, kind: MediaKind, position: usize) -> Option<(usize, Micros)> {
        let outputs = &self.outputs[kind as usize];
        outputs
            .get(outputs.partition_point(|output| output.0 < position))
            .copied()
    }

    fn convert_time(&self, time: Micros) -> LocalTime {
        LocalTime::from_micros(time + time * self.setup.drift_ppm / 1_000_000 - 5_000_000)
    }

    fn skip_pause(&self, time: Micros) -> Micros {
        if self.setup.pause.contains(&time) {
            self.setup.pause.end
        } else {
            time
        }
    }

    fn get_batch_time(&self, time: Micros) -> Micros {
        let now = self.convert_time(time);
        let urgency_times = [
            self.receiver.is_screen_changing(now).then_some(now),
            self.receiver.get_urgency_time(),
            self.receiver.get_wake_time(),
        ]
        .into_iter()
        .flatten();
        let delays = urgency_times.map(|urgency| (urgency - now).as_micros());
        time + delays.fold(BATCH_INTERVAL as u128, u128::min) as Micros
    }

    fn fire_timers(&mut self, end: Micros) {
        while let Some(timeout) = self.receiver.poll_timeout() {
            let remaining = self.convert_time(end) - timeout;
            let time = self.skip_pause(end - remaining.as_micros() as Micros);
            if time >= end {
                break;
            }
            self.poll_frames(time);
        }
    }

    fn get_playout_delay(&self, time: Micros) -> Duration {
        let change = self
            .setup
            .playout_changes
            .iter()
            .rfind(|change| change.0 <= time);
        change.map_or(self.transmission.setup.config.playout_delay, |change| {
            change.1
        })
    }

    fn poll_frames(&mut self, time: Micros) {
        self.receiver
            .set_playout_delay(self.get_playout_delay(time));
        while let Some(frame) = self.receiver.poll_frame(self.convert_time(time)) {
            self.check_frame(time, &frame);
            self.outputs[frame.kind as usize].push((frame.rtp_timestamp as usize, time));
        }
        while let Some(frame) = self.receiver.poll_late_frame() {
            let index = frame.rtp_timestamp as usize;
            assert_eq!(
                self.transmission.accepted[index],
                Some((frame.index, frame.data))
            );
            self.late_indices.push(index);
        }
    }

    fn check_frame(&mut self, time: Micros, frame: &OutputFrame) {
        let Transmission {
            frames, accepted, ..
        } = self.transmission;
        let position = frame.rtp_timestamp as usize;
        let source = &frames[position];
        let is_identical = accepted[position] == Some((frame.index, frame.data.clone()));
        assert!(
            is_identical && frame.kind == source.kind,
            "frame {position} differs from its source"
        );
        let previous = self.outputs[frame.kind as usize].last();
        assert!(
            previous.is_none_or(|previous| previous.0 < position),
            "frame {position} is out of order"
        );

        let chain = &mut self.chains[frame.kind as usize];
        let reference_index = frame.index.0.wrapping_sub(source.reference_distance.into());
        if source.reference_distance == 0 {
            chain.clear();
        }
        chain.insert(frame.index.0);
        assert!(
            chain.contains(&reference_index),
            "frame {position} was output without its reference"
        );

        let age = time - source.capture_time;
        let is_on_time = age <= self.get_playout_delay(time).as_micros() as Micros;
        assert!(
            is_on_time || frame.kind != MediaKind::Audio,
            "audio frame {position} is {age} us old"
        );
    }
}
