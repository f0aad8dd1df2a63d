//! One turn in virtual time, recorded by its speaker and by a listener.

use std::fs::File;
use std::ops::Range;

use lectern_proto::StationConfig;
use lectern_types::{Command, Event, MediaSet};
use lectern_wire::NetworkKey;

use super::*;

const CHANNEL_DELAY: Duration = Duration::from_millis(270);
const FRAME_COUNT: u32 = 300;
const FRAME_DURATION_MS: u32 = 10;

/// A station that is connected to its recorder as the driver connects it.
struct RecordingStation {
    station: Station,
    feed: RecorderFeed,
    directory: tempfile::TempDir,
    is_holding: bool,
    played_numbers: Vec<u32>,
}

fn build_frame(number: u32, capture_time: LocalTime) -> InputFrame {
    InputFrame {
        capture_time,
        rtp_timestamp: 48 * FRAME_DURATION_MS * number,
        data: [&[0xf0][..], &number.to_be_bytes()].concat().into(),
        ..Default::default()
    }
}

fn parse_number(data: &[u8]) -> u32 {
    u32::from_be_bytes(data[1..].try_into().unwrap())
}

impl RecordingStation {
    fn new(seed: u8, playout_delay_ms: u64) -> Self {
        let key = NetworkKey::from_bytes([1; 32]);
        let mut config = StationConfig::new(format!("station-{seed}").as_str(), key.into());
        config.media.playout_delay = Duration::from_millis(playout_delay_ms);
        let directory = tempfile::tempdir().unwrap();
        Self {
            station: Station::new(config, LocalTime::default(), [seed; 32]),
            feed: RecorderFeed::new(Recorder::start(directory.path()).unwrap()),
            directory,
            is_holding: false,
            played_numbers: Vec::new(),
        }
    }

    fn deliver_events(&mut self, now: LocalTime) {
        while let Some(event) = self.station.poll_event(now) {
            match event {
                Event::Frame(frame) => {
                    self.played_numbers.push(parse_number(&frame.data));
                    self.feed.record_frame(now, &frame);
                }
                Event::LateFrame(frame) => self.feed.record_late_frame(now, &frame),
                Event::FloorChanged(floor) => {
                    self.is_holding = floor.floor_status.grant().is_some();
                    self.feed.name_speakers(&floor);
                    self.feed.record_buffered_frames(now, &self.station, false);
                }
                _ => {}
            }
        }
        self.feed.record_buffered_frames(now, &self.station, false);
    }

    /// Returns the numbers of the played frames, and those of the recorded ones.
    fn finish_recording(mut self) -> (Vec<u32>, Vec<u32>) {
        self.feed.recorder.finish_recording().unwrap();
        let mut recorded_numbers = Vec::new();
        for entry in self.directory.path().read_dir().unwrap() {
            let file = File::open(entry.unwrap().path()).unwrap();
            let contents = lectern_record::read_contents(&file).unwrap();
            let frames = contents.frames[MediaKind::Audio as usize].iter();
            recorded_numbers
                .extend(frames.map(|frame| parse_number(&frame.read_data(&file).unwrap())));
        }
        (self.played_numbers, recorded_numbers)
    }
}

/// Returns the speaker and the listener after a turn. Both miss the packets that are sent during `fade_ms` of it.
fn run_turn(playout_delay_ms: u64, fade_ms: Range<u32>) -> [RecordingStation; 2] {
    let mut stations = [1, 2].map(|seed| RecordingStation::new(seed, playout_delay_ms));
    let (mut now, mut packets) = (LocalTime::default(), VecDeque::<(_, Vec<u8>)>::new());
    let command = Command::RequestFloor(MediaSet::from_iter([MediaKind::Audio]));
    stations[0].station.handle_command(now, command).unwrap();
    let (release_ms, mut turn_ms) = (FRAME_COUNT * FRAME_DURATION_MS, None);
    while turn_ms < Some(release_ms + 2000) {
        now += Duration::from_millis(1);
        let speaker = &mut stations[0];
        turn_ms = turn_ms.map_or(speaker.is_holding.then_some(0), |time_ms| Some(time_ms + 1));
        match turn_ms {
            Some(time_ms) if time_ms < release_ms && time_ms % FRAME_DURATION_MS == 0 => {
                let frame = build_frame(time_ms / FRAME_DURATION_MS, now);
                let result = speaker
                    .station
                    .handle_frame(now, MediaKind::Audio, frame.clone());
                speaker
                    .feed
                    .add_own_frame(result.unwrap().unwrap(), MediaKind::Audio, frame);
            }
            Some(time_ms) if time_ms == release_ms => speaker
                .station
                .handle_command(now, Command::ReleaseFloor)
                .unwrap(),
            _ => {}
        }
        while let Some((_, packet)) = packets.pop_front_if(|(time, _)| *time <= now) {
            for RecordingStation { station, .. } in &mut stations {
                station.handle_datagram(now, now, &mut packet.clone());
            }
        }
        for recording_station in &mut stations {
            recording_station.station.handle_timeout(now);
            while let Some(transmit) = recording_station.station.poll_transmit(now) {
                if !turn_ms.is_some_and(|time_ms| fade_ms.contains(&time_ms)) {
                    packets.push_back((now + CHANNEL_DELAY, transmit.datagram));
                }
            }
            recording_station.deliver_events(now);
        }
    }
    stations
}

#[test]
fn each_frame_is_recorded_once_at_every_playout_delay() {
    for delay_ms in [50, 150, 270, 280, 300, 400, 500, 510, 700, 1000] {
        for (index, station) in run_turn(delay_ms, 0..0).into_iter().enumerate() {
            let (played_numbers, recorded_numbers) = station.finish_recording();
            // Late frames that are output after the first played one precede the file.
            let first_number = *played_numbers.first().unwrap_or(&0);
            let first_number = first_number.min(*recorded_numbers.first().unwrap_or(&0));
            assert_eq!(
                recorded_numbers,
                Vec::from_iter(first_number..FRAME_COUNT),
                "station {index} at a playout delay of {delay_ms} ms"
            );
        }
    }
}

#[test]
fn frames_that_are_played_after_a_fade_are_recorded() {
    for delay_ms in [300, 400, 700, 1000] {
        for fade_ms in [0..150, 0..300, 0..450, 0..600, 1000..1400, 2600..2950] {
            for station in run_turn(delay_ms, fade_ms.clone()) {
                let (mut missing_numbers, recorded_numbers) = station.finish_recording();
                assert!(!missing_numbers.is_empty(), "no frame was played");
                missing_numbers.retain(|number| !recorded_numbers.contains(number));
                let case = format!("playout delay {delay_ms} ms, fade {fade_ms:?} ms");
                assert_eq!(missing_numbers, [0; 0], "{case}");
                assert!(recorded_numbers.is_sorted_by(|a, b| a < b), "{case}");
            }
        }
    }
}
