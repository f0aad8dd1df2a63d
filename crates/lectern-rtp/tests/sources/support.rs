//! A simulated RTP encoder, and the reception of its datagrams.

use std::ops::Range;
use std::time::Duration;

use lectern_rtp::{InputFault, SourceSelector};
use lectern_types::{InputFrame, LocalTime, MediaKind};

pub const SPS: &[u8] = &[0x67, 66, 0xc0, 30, 0x80];
pub const PPS: &[u8] = &[0x68, 0xce];
/// The table of contents of one 20 ms CELT frame.
const OPUS_20_MS: u8 = 0xf8;

/// A datagram and its arrival time in milliseconds.
type Arrival = (i64, Vec<u8>);

fn to_time(time_ms: i64) -> LocalTime {
    LocalTime::from_micros(1000 * time_ms)
}

pub struct Encoder {
    pub ssrc: u32,
    pub payload_type: u8,
    pub sequence: u16,
    pub arrivals: Vec<Arrival>,
}

impl Encoder {
    /// The sequence numbers wrap after a few packets.
    pub fn new(ssrc: u32) -> Self {
        Self {
            ssrc,
            payload_type: 96,
            sequence: 65_530,
            arrivals: Vec::new(),
        }
    }

    pub fn send_packet(&mut self, time_ms: i64, timestamp: i64, has_marker: bool, payload: &[u8]) {
        let packet = [
            &[0x80, u8::from(has_marker) << 7 | self.payload_type][..],
            &self.sequence.to_be_bytes(),
            &(timestamp as u32).wrapping_sub(5000).to_be_bytes(),
            &self.ssrc.to_be_bytes(),
            payload,
        ];
        self.arrivals.push((time_ms, packet.concat()));
        self.sequence = self.sequence.wrapping_add(1);
    }

    /// Sends 25 frames/s. `has_marker` gets the index of a NAL unit and the index of the last one.
    pub fn send_frames(
        mut self,
        indices: Range<i64>,
        create_frame: impl Fn(i64) -> Vec<Vec<u8>>,
        has_marker: impl Fn(usize, usize) -> bool,
    ) -> Self {
        for index in indices {
            let nal_units = create_frame(index);
            for (unit_index, nal_unit) in nal_units.iter().enumerate() {
                let has_marker = has_marker(unit_index, nal_units.len() - 1);
                self.send_packet(40 * index, 3600 * index, has_marker, nal_unit);
            }
        }
        self
    }

    pub fn send_video(self, indices: Range<i64>) -> Self {
        let (first_index, tag) = (indices.start, self.ssrc as u8);
        let create_frame = |index| create_frame((index - first_index) % 25 == 0, 2, tag);
        self.send_frames(indices, create_frame, is_last)
    }

    /// Sends one 20 ms packet for each arrival time and timestamp.
    pub fn send_audio(mut self, timing: impl IntoIterator<Item = (i64, i64)>) -> Self {
        for (time_ms, timestamp) in timing {
            self.send_packet(time_ms, timestamp, false, &[OPUS_20_MS, self.ssrc as u8, 7]);
        }
        self
    }
}

pub fn is_last(index: usize, last_index: usize) -> bool {
    index == last_index
}

/// Returns the NAL units of a frame with up to three slices, each of which ends with `tag`.
pub fn create_frame(is_keyframe: bool, slice_count: usize, tag: u8) -> Vec<Vec<u8>> {
    let (parameter_sets, header) = match is_keyframe {
        true => (vec![SPS.to_vec(), PPS.to_vec()], 0x65),
        false => (Vec::new(), 0x41),
    };
    let slices = [0x88, 0x48, 0x68].map(|offset_code| vec![header, offset_code, tag]);
    [&parameter_sets[..], &slices[..slice_count]].concat()
}

fn join_nal_units(nal_units: Vec<Vec<u8>>) -> Vec<u8> {
    [vec![Vec::new()], nal_units]
        .concat()
        .join(&[0, 0, 0, 1][..])
}

pub struct Reception {
    pub selector: SourceSelector,
    pub frames: Vec<InputFrame>,
    /// The time from each frame's arrival to its release.
    pub delays_ms: Vec<u128>,
    /// Whether each frame must be decoded before it is sent.
    assumed_ends: Vec<bool>,
    pub last_arrival_time: LocalTime,
}

impl Reception {
    pub fn run(kind: MediaKind, encoders: impl IntoIterator<Item = Encoder>) -> Self {
        let mut arrivals: Vec<_> = encoders
            .into_iter()
            .flat_map(|encoder| encoder.arrivals)
            .collect();
        arrivals.sort_by_key(|(time_ms, _)| *time_ms);
        let mut reception = Self {
            selector: SourceSelector::new(kind),
            frames: Vec::new(),
            delays_ms: Vec::new(),
            assumed_ends: Vec::new(),
            last_arrival_time: to_time(arrivals.last().unwrap().0),
        };
        for (time_ms, datagram) in arrivals {
            reception.handle_timeouts(to_time(time_ms));
            reception
                .selector
                .handle_datagram(to_time(time_ms), &datagram);
            reception.poll_frames(to_time(time_ms));
        }
        reception.handle_timeouts(reception.last_arrival_time + Duration::from_secs(5));
        reception
    }

    fn handle_timeouts(&mut self, end_time: LocalTime) {
        while let Some(time) = self.selector.poll_timeout().filter(|&time| time < end_time) {
            self.poll_frames(time);
        }
    }

    fn poll_frames(&mut self, now: LocalTime) {
        while let Some(selected) = self.selector.poll_frame(now) {
            self.delays_ms
                .push((now - selected.frame.capture_time).as_millis());
            self.assumed_ends.push(selected.is_end_assumed);
            self.frames.push(selected.frame);
        }
    }

    /// Removes the frames that a decoder must check for missing slices.
    pub fn remove_unchecked_frames(&mut self) {
        let mut assumed_ends = self.assumed_ends.drain(..);
        self.frames.retain(|_| assumed_ends.next() == Some(false));
    }

    pub fn get_fault(&self) -> Option<InputFault> {
        self.selector.get_fault(self.last_arrival_time)
    }

    pub fn list_tags(&self) -> Vec<u8> {
        self.frames
            .iter()
            .map(|frame| *frame.data.last().unwrap())
            .collect()
    }

    pub fn list_timestamp_steps(&self) -> Vec<u32> {
        let pairs = self.frames.windows(2);
        pairs
            .map(|pair| pair[1].rtp_timestamp.wrapping_sub(pair[0].rtp_timestamp))
            .collect()
    }

    #[track_caller]
    pub fn assert_frames(&self, frame_count: i64, create_frame: impl Fn(i64) -> Vec<Vec<u8>>) {
        let expected: Vec<_> = (0..frame_count)
            .map(create_frame)
            .map(join_nal_units)
            .collect();
        let actual: Vec<_> = self
            .frames
            .iter()
            .map(|frame| frame.data.to_vec())
            .collect();
        assert_eq!(actual, expected);
    }
}
