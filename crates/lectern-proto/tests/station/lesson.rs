//! The lesson's logs, as the speaker captures them and a listener rebuilds them.

use std::collections::BTreeMap;

use bytes::Bytes;
use lectern_wire::lesson::record::{Record, RecordContent};

use super::*;

/// The bytes of each log, with `None` in its gaps.
type Logs = BTreeMap<LogId, Vec<Option<u8>>>;

impl Network {
    /// Sends 10 ms of sound and one frame of each other layer, `step_count` times.
    fn send_media(&mut self, step_count: u8) {
        for step in 0..step_count {
            for (kind, content_class) in [
                (MediaKind::Audio, None),
                (MediaKind::Video, None),
                (MediaKind::Screen, Some(ContentClass::Moving)),
            ] {
                let frame = InputFrame {
                    capture_time: self.now - Duration::from_micros(7_777),
                    rtp_timestamp: 480 * u32::from(step),
                    content_class,
                    data: vec![step; 80].into(),
                    ..Default::default()
                };
                (self.stations[LECTURER].handle_frame(self.now, kind, frame)).unwrap();
            }
            self.advance_ms(10);
        }
    }

    /// Adds the chunks of a station to `logs`: the lecturer's own, or what the listener received.
    fn collect_logs(&mut self, index: usize, logs: &mut Logs) {
        while let Some(input) = self.stations[index].poll_lesson_input() {
            if let LessonInput::Chunk(chunk) = input
                && (chunk.origin == ChunkOrigin::Captured) == (index == LECTURER)
            {
                let log = logs.entry(chunk.log).or_default();
                log.resize(log.len().max(chunk.get_range().end as usize), None);
                for (stored, &byte) in log[chunk.offset as usize..].iter_mut().zip(&chunk.bytes) {
                    assert_eq!(*stored.get_or_insert(byte), byte);
                }
            }
        }
    }

    fn collect_both_logs(&mut self, logs: &mut [Logs; 2]) {
        for index in [LECTURER, LISTENER] {
            self.collect_logs(index, &mut logs[index]);
        }
    }
}

fn parse_records(logs: &Logs, layer: Layer) -> Vec<RecordContent> {
    let mut contents = Vec::new();
    for (&log, bytes) in logs.iter().filter(|(log, _)| log.layer == layer) {
        let bytes = Bytes::from_iter(bytes.iter().map(|byte| byte.expect("the log has no gap")));
        let mut offset = 0;
        while offset < bytes.len() {
            let (record, length) =
                Record::parse(log, offset as u64, &bytes.slice(offset..)).unwrap();
            contents.push(record.content);
            offset += length;
        }
    }
    contents
}

#[test]
fn listener_rebuilds_every_byte_of_the_speakers_logs() {
    let mut network = Network::start_stations(true);
    network.stations[LECTURER].set_deck(3);
    network.show_page(LECTURER, 0, 60_000);
    network.advance_ms(1500);
    network.show_page(LECTURER, 1, 60_000);
    let position = Point { x: 5, y: 6 };
    let area = FocusArea {
        label: "x".repeat(200),
        ..Default::default()
    };
    for command in [
        Command::SetDescription("Optics\nNotes".into()),
        Command::SetPointer {
            position: Some(position),
            scene: None,
        },
        Command::SetFocus {
            areas: vec![area; 10],
            scene: None,
        },
    ] {
        network.run_command(LECTURER, command);
    }
    network.advance_ms(3000);
    network.send_media(50);
    network.advance_ms(250);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_ms(1000);

    let mut logs = Default::default();
    network.collect_both_logs(&mut logs);
    for (log, captured) in &logs[LECTURER] {
        let received = &logs[LISTENER][log];
        let difference =
            (0..captured.len()).find(|&offset| received.get(offset) != captured.get(offset));
        assert_eq!(difference, None, "{log:?} has {} bytes", captured.len());
    }
    let [base, screen, camera] = Layer::ALL.map(|layer| parse_records(&logs[LISTENER], layer));
    assert_eq!((screen.len(), camera.len()), (50, 50));
    let (mut audio_count, mut pages, mut title, mut has_pointer, mut label_count) =
        (0, Vec::new(), None, false, 0);
    for content in &base {
        match content {
            RecordContent::Audio(_) => audio_count += 1,
            RecordContent::Picture(frame) => {
                pages.push((frame.page.map(|page| page.page_index), frame.data.len()))
            }
            RecordContent::Status(status) => title = Some(&*status.title),
            RecordContent::Pointer(Some(pointer)) => has_pointer |= pointer.position == position,
            RecordContent::Focus(focus) => label_count = focus.labels.len(),
            _ => {}
        }
    }
    assert_eq!(
        pages,
        [(None, 50_000), (Some(0), 60_000), (Some(1), 60_000)]
    );
    assert_eq!(
        (audio_count, title, has_pointer, label_count),
        (50, Some("Optics"), true, 10)
    );
    let Some(RecordContent::End(end)) = base.last() else {
        panic!("the base log ends with {:?}", base.last());
    };
    let lengths = Vec::from_iter(logs[LISTENER].values().map(|bytes| bytes.len() as u64));
    assert_eq!(
        (end.is_released, &lengths[1..]),
        (true, &[end.screen_log_bytes, end.camera_log_bytes][..])
    );
}

#[test]
fn muted_sound_and_frames_after_a_release_enter_no_log() {
    let mut network = Network::start_stations(true);
    let without_audio = MediaSet::from_iter([MediaKind::Video, MediaKind::Screen]);
    network.run_command(LECTURER, Command::RequestFloor(without_audio));
    network.send_media(5);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.send_media(5);
    let mut logs = Logs::new();
    network.collect_logs(LECTURER, &mut logs);
    assert_eq!(parse_records(&logs, Layer::Camera).len(), 5);
    let is_audio = |content| matches!(content, RecordContent::Audio(_));
    assert!(!parse_records(&logs, Layer::Base).into_iter().any(is_audio));
}

#[test]
fn resumed_grant_starts_new_logs() {
    let (mut network, mut logs) = (Network::start_stations(true), Default::default());
    for seed in [2, 3] {
        network.send_media(5);
        network.advance_ms(500);
        network.collect_both_logs(&mut logs);
        network.restart_lecturer(seed);
        network.stations[LECTURER].enable_lesson();
        network.request_roles();
        network.advance_ms(1000);
    }
    network.collect_both_logs(&mut logs);
    let base_logs = logs[LISTENER].keys().filter(|log| log.layer == Layer::Base);
    let turns = Vec::from_iter(base_logs.map(|log| log.turn));
    let grant = turns[0].grant;
    assert_eq!(turns, [0, 1, 2].map(|epoch| TurnId { grant, epoch }));
    for layer in [Layer::Screen, Layer::Camera] {
        let [captured, received] = logs.each_ref().map(|logs| parse_records(logs, layer));
        assert_eq!((received.len(), received), (10, captured));
    }
}

#[test]
fn repair_packets_get_over_a_quarter_of_a_slot_whose_pictures_are_small() {
    let mut network = Network::start_stations(true);
    assert_eq!(network.stations[LISTENER].get_repair_demand(), None);
    assert!(!network.stations[LISTENER].is_lesson_repaired(network.now));
    let mut received_bytes = 0;
    for _ in 0..2000 {
        let demand = network.stations[LECTURER].get_repair_demand().unwrap();
        for _ in 0..demand.packet_count {
            network.stations[LECTURER].push_repair_packet(vec![1; 1150]);
        }
        network.advance_ms(10);
        while let Some(input) = network.stations[LISTENER].poll_lesson_input() {
            if let LessonInput::Packet { body, .. } = input {
                received_bytes += body.len();
            }
        }
    }
    let rate_kbps = received_bytes * 8 / 20_000;
    assert!((1200..1400).contains(&rate_kbps), "{rate_kbps} kbit/s");
    assert!(network.stations[LISTENER].is_lesson_repaired(network.now));
}

#[test]
fn pending_repair_fills_a_slot_of_its_own_and_is_no_speaker() {
    let mut network = Network::start_stations(true);
    network.stations[LISTENER].set_repair_pending(network.now, true);
    network.advance_ms(3000);
    let mut received_bytes = 0;
    for _ in 0..500 {
        while network.stations[LISTENER]
            .get_repair_demand()
            .unwrap()
            .packet_count
            > 0
        {
            network.stations[LISTENER].push_repair_packet(vec![1; 1150]);
        }
        network.advance_ms(10);
        while let Some(input) = network.stations[LECTURER].poll_lesson_input() {
            match input {
                LessonInput::Packet { body, .. } => received_bytes += body.len(),
                LessonInput::Clearance(_) | LessonInput::Command(_) => {}
                LessonInput::Chunk(chunk) => assert_eq!(chunk.log.turn.grant.slot, Slot::ALL[0]),
            }
        }
    }
    assert!(
        received_bytes * 8 / 5000 > 4200,
        "{received_bytes} bytes in 5 s"
    );
    let speakers = network.outputs[LECTURER].state.chair.speakers;
    assert_eq!(
        speakers
            .iter()
            .flatten()
            .filter(|speaker| speaker.is_file_only)
            .count(),
        1
    );

    network.stations[LISTENER].set_repair_pending(network.now, false);
    network.advance_ms(5000);
    network.outputs[LISTENER].packets.clear();
    network.advance_ms(10_000);
    assert!(network.outputs[LISTENER].packets.is_empty());
}
