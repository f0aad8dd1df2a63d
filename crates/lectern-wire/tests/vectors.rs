//! The test vectors of the protocol pages, and bodies as a later release may extend them.

use std::time::Duration;

use lectern_types::*;
use lectern_wire::field::write_field;
use lectern_wire::lesson::LogPosition;
use lectern_wire::lesson::literal::{LITERAL_BODY_TYPE, Literal};
use lectern_wire::lesson::record::{AudioFrame, Record, RecordContent};
use lectern_wire::lesson::repair::{self, Catalog, RepairBody, TurnSummary, WindowLog};
use lectern_wire::media::*;
use lectern_wire::state::{
    Directives, ItemKind, ItemSymbol, Lifecycle, SpeakerReport, StateBody, Summary, Version,
};
use lectern_wire::*;

const SUMMARY: Summary = Summary {
    seminar_id: Some(SeminarId(5)),
    clock: Version(0),
    lifecycle: Lifecycle {
        is_confirmed: false,
        end: None,
        predecessor: None,
        origin: None,
    },
    sources: MediaSet::ALL,
    is_presenter: true,
    is_presenter_requested: false,
    stalled_sources: MediaSet::from_bits(4),
    has_item: {
        let mut has_item = [false; ItemKind::ALL.len()];
        has_item[ItemKind::Description as usize] = true;
        has_item
    },
    pointer: Some(Pointer {
        position: Point { x: 1, y: 4095 },
        scene: SceneId(2),
    }),
    directives: Directives {
        is_slot_reserved: false,
        exclusive_title_version: None,
        exclusive_poll_id: None,
        candidate_id: None,
        called_id: None,
        requests: [None; 4],
    },
    report: SpeakerReport {
        is_role_released: false,
        is_idle: false,
        has_ended_seminar: false,
        is_file_only: false,
        accepted_call_id: None,
        countdown: None,
    },
};

/// Returns the bytes of the code block that follows the text "Test vector: `introduction`".
fn read_vector(introduction: &str) -> Vec<u8> {
    let pages = concat!(
        include_str!("../../../docs/protocol.md"),
        include_str!("../../../docs/protocol-media.md"),
        include_str!("../../../docs/protocol-state.md"),
        include_str!("../../../docs/protocol-decks.md"),
        include_str!("../../../docs/protocol-files.md"),
        include_str!("../../../docs/protocol-lesson.md"),
    );
    let (_, text) = pages
        .split_once(&format!("Test vector: {introduction}"))
        .unwrap();
    let block = text.split("```").nth(1).unwrap();
    hex::decode(block.split_whitespace().collect::<String>()).unwrap()
}

/// The page's bytes were computed from its text with Python's `cryptography`.
#[test]
fn packet_matches_its_vector() {
    let grant = GrantId {
        slot: Slot::ALL[2],
        nonce: 0x0123_4567_89ab_cdef,
    };
    let mut sealer = Sealer::new(NetworkKey::from_bytes([1; 32]));
    let packet = sealer.seal_packet(
        PacketKind::Audio,
        grant,
        SourceId(7),
        WireTime(90_000),
        b"Lectern",
    );
    assert_eq!(packet, read_vector("the network key"));
}

#[test]
fn audio_body_matches_its_vector_and_skips_unknown_fields() {
    let header = AudioHeader {
        codec: Codec::OPUS,
        max_delay: Duration::from_millis(275),
        log_epoch: 1,
        echo: None,
    };
    let entry = AudioEntry {
        index: FrameIndex(5),
        rtp_timestamp: 2400,
        age_ticks: 927,
        log_offset: 70_000,
        data: &[0xf8, 0xff, 0xfe],
    };
    let mut body = Vec::new();
    header.write(&mut body);
    let earlier = AudioEntry {
        index: FrameIndex(4),
        rtp_timestamp: 1920,
        age_ticks: 1827,
        log_offset: 69_978,
        ..entry
    };
    entry.write(&mut body, None);
    earlier.write(&mut body, Some(&entry));
    assert_eq!(body, read_vector("a maximum delay"));

    body.splice(4..5, [3, 99, 1, 0]);
    let mut reader = Reader::new(&body);
    assert_eq!(AudioHeader::read(&mut reader), Ok(header));
    assert_eq!(AudioEntry::read(&mut reader, None), Ok(entry));
    assert_eq!(AudioEntry::read(&mut reader, Some(&entry)), Ok(earlier));
}

#[test]
fn echo_report_matches_its_vector() {
    let header = AudioHeader {
        codec: Codec::OPUS,
        max_delay: Duration::ZERO,
        log_epoch: 0,
        echo: Some(EchoReport {
            sequence: 258,
            arrival_time: WireTime(90_000),
        }),
    };
    let mut body = Vec::new();
    header.write(&mut body);
    assert_eq!(body[5..], read_vector("the report that"));
    assert_eq!(AudioHeader::read(&mut Reader::new(&body)), Ok(header));
}

#[test]
fn source_body_matches_its_vector_and_skips_unknown_fields() {
    let header = FrameHeader {
        codec: Codec::H264,
        index: FrameIndex(9),
        capture_time: WireTime(90_000),
        rtp_timestamp: 3000,
        reference_distance: 1,
        scene: SceneId(2),
        is_discardable: true,
        log_position: lesson::LogPosition {
            epoch: 1,
            layer: Layer::Screen,
            offset: 300,
        },
    };
    let symbol = &header.encode_symbols(&[0, 0, 1, 0x41], SYMBOL_BYTES);
    let mut body = Vec::new();
    SymbolBody::Source {
        sequence: 258,
        symbol,
    }
    .write(&mut body);
    assert_eq!(body, read_vector("sequence number 258"));

    let mut frame = Fragment::parse(symbol).unwrap().payload.to_vec();
    frame.splice(21..22, [3, 99, 1, 0]);
    let mut reader = Reader::new(&frame);
    assert_eq!(FrameHeader::read(&mut reader), Ok(header));
    assert_eq!(reader.read_remaining(), [0, 0, 1, 0x41]);
}

#[test]
fn file_bodies_match_their_vectors_and_skip_unknown_fields() {
    let hash = ring::digest::digest(&ring::digest::SHA256, b"Lectern");
    let descriptor = file::FileDescriptor {
        transfer_nonce: 9,
        size_bytes: 7,
        symbol_bytes: 1344,
        block_symbol_count: 1,
        hash: hash.as_ref().try_into().unwrap(),
        name: "a.txt".into(),
    };
    let symbol = file::FileBody::Symbol(file::FileSymbol {
        file_id: descriptor.get_id(),
        block_index: 0,
        symbol_id: 16_960,
        data: &[],
    });
    assert_eq!(symbol.to_bytes(), read_vector("symbol 16,960"));
    let descriptor = file::FileBody::Descriptor(descriptor);
    let mut body = descriptor.to_bytes();
    assert_eq!(body, read_vector("the descriptor"));
    write_field(&mut body, 99, |value| value.push(1));
    assert_eq!(file::FileBody::parse(&body), Ok(descriptor));
}

#[test]
fn repair_header_matches_its_vector() {
    let ranges = [(258, 3), (263, 17)].map(|(start, length)| WindowRange {
        stream: 1,
        start,
        length,
    });
    let (window, symbol) = (ranges.into_iter().collect(), &[9; SYMBOL_BYTES]);
    let mut body = Vec::new();
    SymbolBody::Repair {
        seed: 7,
        window,
        symbol,
    }
    .write(&mut body);
    assert_eq!(
        body,
        [&read_vector("the bytes before"), &symbol[..]].concat()
    );
}

#[test]
fn state_bodies_match_their_vectors() {
    let symbol = ItemSymbol {
        seminar_id: Some(SeminarId(5)),
        kind: ItemKind::Description,
        version: 1,
        item_bytes: 6,
        number: 0,
        data: b"Optics",
    };
    for (body, introduction) in [
        (StateBody::Summary(SUMMARY), "a presenter"),
        (StateBody::Symbol(symbol), "symbol 0"),
    ] {
        let vector = read_vector(introduction);
        assert_eq!(body.to_bytes(), vector);
        assert_eq!(StateBody::parse(&vector), Ok(body));
    }
}

#[test]
fn summary_skips_unknown_items_fields_and_value_bytes() {
    let mut body = vec![0, 0, 0, 0, 0, 0, 0, 0, 5, 0x67, 0x60, 0x04];
    write_field(&mut body, 250, |value| value.extend([0; 100]));
    write_field(&mut body, 0, |value| {
        value.extend([0, 0x1f, 0xff, 0, 2, 77])
    });
    assert_eq!(StateBody::parse(&body), Ok(StateBody::Summary(SUMMARY)));
}

#[test]
fn unknown_types_are_unsupported_and_not_invalid() {
    let mut header = read_vector("the network key");
    header[13] = 4;
    for error in [
        Header::parse(&header).unwrap_err(),
        StateBody::parse(&[100]).unwrap_err(),
        StateBody::parse(&[255]).unwrap_err(),
        SymbolBody::parse(&[100]).unwrap_err(),
    ] {
        assert!(matches!(error, ParseError::Unsupported(_)), "{error}");
    }
}

#[test]
fn object_header_matches_its_vector() {
    let body = SymbolBody::Object {
        seed: 7,
        window: Window::new(),
        object: ObjectHeader {
            id: ObjectId(5),
            object_bytes: 50_000,
            is_urgent: true,
            symbol_number: 40,
        },
        symbol: &[9],
    };
    let bytes = [read_vector("symbol 40"), vec![9]].concat();
    let mut written = Vec::new();
    body.write(&mut written);
    assert_eq!(written, bytes);
    assert_eq!(SymbolBody::parse(&bytes), Ok(body));
}

/// The object's bytes were computed with Python's `cryptography`.
#[test]
fn page_turn_and_its_object_match_their_vectors() {
    let turn = PageTurn::parse(&read_vector("the third of 30 pages")).unwrap();
    let (position, key) = (turn.position, turn.full.key);
    assert_eq!(
        (position.deck_id, position.page_index, position.page_count),
        (1, 2, 30)
    );
    assert_eq!((turn.full.object_id, turn.preview), (ObjectId(5), None));
    assert_eq!(turn.to_bytes(), read_vector("the third of 30 pages"));

    let object = read_vector("the object");
    assert_eq!(key.encrypt_page(&[0, 0, 1, 0x65]), object);
    assert_eq!(key.decrypt_page(&object), Some(vec![0, 0, 1, 0x65]));
    assert_eq!(PageKey([3; 32]).decrypt_page(&object), None);
}

/// The page's bytes were computed from its text with Python.
#[test]
fn lesson_bodies_match_their_vectors() {
    let grant = GrantId {
        slot: Slot::ALL[2],
        nonce: 0x0123_4567_89ab_cdef,
    };
    let turn = TurnId { grant, epoch: 1 };
    let record = Record {
        capture_time: WireTime(90_000),
        content: RecordContent::Audio(AudioFrame {
            index: FrameIndex(5),
            rtp_timestamp: 2400,
            data: "Opus".into(),
        }),
    };
    let bytes = record.encode(turn.get_log(Layer::Base), 300);
    assert_eq!(bytes, read_vector("audio frame 5"));

    let position = LogPosition {
        epoch: 1,
        layer: Layer::Base,
        offset: 300,
    };
    let (mut body, bytes) = (vec![LITERAL_BODY_TYPE], &bytes[..4]);
    Literal { position, bytes }.write(&mut body);
    assert_eq!(body, read_vector("a literal"));

    let window = repair::Window {
        layer: Layer::Base,
        density: 2,
        logs: vec![WindowLog {
            turn,
            age_row_count: 1,
            spans: vec![100..925_000, 925_100..1_000_000],
        }],
    };
    let catalog = Catalog {
        is_repairer: true,
        turns: vec![TurnSummary {
            id: turn,
            seminar_id: Some(5),
            start_age_s: 70,
            end_age_s: 10,
            log_bytes: [1_020_000, 0, 300],
            is_final: true,
            is_complete: true,
        }],
    };
    for (body, introduction) in [
        (RepairBody::Window(window), "a window of density"),
        (RepairBody::Catalog(catalog), "a repairer's catalog"),
    ] {
        assert_eq!(body.to_bytes(), read_vector(introduction));
        assert_eq!(RepairBody::parse(&read_vector(introduction)), Ok(body));
    }
}
