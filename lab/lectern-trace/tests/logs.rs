//! Round trips, truncation and corruption of the logs.

use std::collections::BTreeMap;

use lectern_trace::*;
use lectern_types::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn write_station_log(records: &[StationRecord]) -> Vec<u8> {
    let mut writer = StationLogWriter::new(Vec::new());
    for record in records {
        match record.event {
            StationEvent::Heartbeat { local_drop_count } => writer
                .record_heartbeat(record.time, local_drop_count)
                .unwrap(),
            _ => writer.append(record.time, record.event.clone()),
        }
    }
    writer.finish().unwrap()
}

fn read_station_log(bytes: &[u8]) -> Result<Vec<StationRecord>, LogError> {
    StationLogReader::new(bytes)?.collect()
}

fn build_output(
    slot_index: usize,
    nonce: u64,
    kind: MediaKind,
    index: u32,
    hash: u32,
) -> StationEvent {
    let grant = GrantId {
        slot: Slot::ALL[slot_index],
        nonce,
    };
    StationEvent::Output(OutputRecord {
        grant,
        kind,
        index: FrameIndex(index),
        hash: truncate_hash(kind, hash),
    })
}

fn generate_records() -> impl Strategy<Value = Vec<StationRecord>> {
    let output = (0..4usize, 0..2u64, 0..3usize, any::<u32>(), any::<u32>()).prop_map(
        |(slot, nonce, kind, index, hash)| {
            build_output(slot, nonce, MediaKind::ALL[kind], index, hash)
        },
    );
    let heartbeat =
        any::<u64>().prop_map(|local_drop_count| StationEvent::Heartbeat { local_drop_count });
    let record = (any::<i32>(), prop_oneof![4 => output, 1 => heartbeat]);
    prop::collection::vec(
        record.prop_map(|(time, event)| StationRecord {
            time: time.into(),
            event,
        }),
        1..40,
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn station_log_round_trips(records in generate_records()) {
        prop_assert_eq!(read_station_log(&write_station_log(&records)).unwrap(), records);
    }

    #[test]
    fn truncated_log_yields_every_flushed_record(records in generate_records(), cut in any::<prop::sample::Index>()) {
        let bytes = write_station_log(&records);
        let length = 8 + cut.index(bytes.len() - 8);
        let flushed_count = (1..=records.len()).rfind(|&count| {
            matches!(records[count - 1].event, StationEvent::Heartbeat { .. }) && write_station_log(&records[..count]).len() <= length
        });
        prop_assert_eq!(read_station_log(&bytes[..length]).unwrap(), &records[..flushed_count.unwrap_or(0)]);
    }

    #[test]
    fn corrupt_log_yields_a_bounded_number_of_records(records in generate_records(), offset in any::<prop::sample::Index>(), value: u8) {
        let mut bytes = write_station_log(&records);
        *offset.get_mut(&mut bytes) = value;
        if let Ok(reader) = StationLogReader::new(&bytes[..]) {
            prop_assert!(reader.take(bytes.len()).count() < bytes.len());
        }
    }
}

#[test]
fn other_kinds_and_versions_are_refused() {
    let mut bytes = write_station_log(&[]);
    assert!(matches!(
        LogReader::<BusRecord, _>::new(&bytes[..]),
        Err(LogError::WrongSignature)
    ));
    bytes[6] = 9;
    assert!(matches!(
        read_station_log(&bytes),
        Err(LogError::UnsupportedVersion(9))
    ));
}

#[test]
fn write_error_is_returned_by_every_later_flush() {
    let mut storage = [0; 10];
    let mut writer = StationLogWriter::new(&mut storage[..]);
    assert!(writer.record_heartbeat(0, 0).is_err());
    assert!(writer.finish().is_err());
}

#[test]
fn accepted_input_survives_without_a_flush() {
    let mut bytes = Vec::new();
    let assignment = Some((
        GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        },
        FrameIndex(0),
    ));
    StationLogWriter::new(&mut bytes).record_input(
        5,
        MediaKind::Audio,
        0,
        &InputFrame::default(),
        assignment,
    );
    assert_eq!(read_station_log(&bytes).unwrap().len(), 1);
}

#[test]
fn audio_output_takes_six_bytes_per_frame() {
    let records = Vec::from_iter((0..4000).map(|count: u32| StationRecord {
        time: Micros::from(count) * 2500,
        event: build_output(
            count as usize % 4,
            u64::MAX,
            MediaKind::Audio,
            count / 4,
            !count,
        ),
    }));
    assert!(write_station_log(&records).len() < 6 * records.len() + 100);
}

#[test]
fn pointer_move_does_not_repeat_the_other_state() {
    let mut writer = StationLogWriter::new(Vec::new());
    let mut view = StateView::default();
    view.focus.labels = ["label".to_owned()].into();
    for x in 0..3 {
        view.pointer = Some(Pointer {
            position: Point { x, y: 0 },
            scene: SceneId(0),
        });
        writer.record_event(0, &Event::StateChanged(Box::new(view.clone())));
    }
    let records = read_station_log(&writer.finish().unwrap()).unwrap();
    let is_pointer = Vec::from_iter(
        records
            .iter()
            .map(|record| matches!(record.event, StationEvent::Pointer(_))),
    );
    assert_eq!(is_pointer, [false, true, true, true]);
}

#[test]
fn digest_depends_on_part_boundaries() {
    assert_ne!(
        Digest::from_parts(["ab", "c"]),
        Digest::from_parts(["a", "bc"])
    );
    assert_eq!(Digest::from_parts(["", ""]), Digest::default());
}

#[test]
fn saving_replaces_the_logs_of_an_earlier_run_and_nothing_else() {
    let directory = tempfile::tempdir().unwrap();
    let build_evidence = |station| Evidence {
        network_key: "key".to_owned(),
        bus_log: LogSource::Memory(Vec::new()),
        runner_log: LogSource::Memory(Vec::new()),
        station_logs: BTreeMap::from([(
            ProcessId {
                station,
                generation: 2,
            },
            LogSource::Memory(Vec::new()),
        )]),
        observer_logs: vec![(station, LogSource::Memory(Vec::new()))],
        recordings: BTreeMap::new(),
    };
    build_evidence(1).save(directory.path()).unwrap();
    let notes_path = directory
        .path()
        .join(STATION_DIRECTORY_NAME)
        .join("notes.txt");
    std::fs::write(&notes_path, "").unwrap();
    build_evidence(7).save(directory.path()).unwrap();

    let evidence = Evidence::open(directory.path()).unwrap();
    assert_eq!(
        Vec::from_iter(evidence.station_logs.into_keys()),
        [ProcessId {
            station: 7,
            generation: 2
        }]
    );
    assert!(matches!(evidence.observer_logs[..], [(7, _)]));
    assert!(notes_path.exists());
}
