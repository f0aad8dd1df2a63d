use lectern_types::{GrantId, Layer, MediaSet, Point, Rectangle, Slot, TurnId};

use super::*;

const GRANT: GrantId = GrantId {
    slot: Slot::ALL[2],
    nonce: 0x0123_4567_89ab_cdef,
};
const LOG: LogId = TurnId {
    grant: GRANT,
    epoch: 1,
}
.get_log(Layer::Base);

fn list_records() -> Vec<Record> {
    let picture = |kind, page, data_bytes| {
        RecordContent::Picture(PictureFrame {
            kind,
            codec: PictureCodec::Av1,
            index: FrameIndex(u32::MAX),
            rtp_timestamp: 3000,
            reference_distance: 2,
            scene: SceneId(7),
            is_discardable: true,
            page,
            data: vec![9; data_bytes].into(),
        })
    };
    let page = PagePosition {
        deck_id: 1,
        page_index: 2,
        page_count: 30,
    };
    let position = Point { x: 1, y: 4095 };
    let contents = [
        RecordContent::Audio(AudioFrame {
            index: FrameIndex(5),
            rtp_timestamp: 2400,
            data: vec![1; 80].into(),
        }),
        picture(MediaKind::Video, None, 1),
        picture(MediaKind::Screen, None, 200),
        picture(MediaKind::Screen, Some(page), 17_000),
        RecordContent::Status(Status::default()),
        RecordContent::Status(Status {
            name: "Liège".into(),
            title: "Optics".into(),
            sources: MediaSet::ALL,
            is_presenter: true,
            seminar_id: Some(u64::MAX),
            is_seminar_ended: true,
            has_outlasted_seminar: true,
            turn_age_ms: 9,
            unix_time_ms: Some(1_800_000_000_000),
            clock_samples: vec![ClockSample {
                grant: GRANT,
                time: WireTime(4),
            }],
        }),
        RecordContent::Pointer(None),
        RecordContent::Pointer(Some(Pointer {
            position,
            scene: SceneId(3),
        })),
        RecordContent::Focus(Focus {
            rectangles: [Rectangle {
                top_left: Point::default(),
                bottom_right: position,
            }]
            .into(),
            labels: ["Lens".to_owned()].into(),
            scene: SceneId(3),
        }),
        RecordContent::End(TurnEnd {
            is_released: true,
            is_seminar_ended: true,
            screen_log_bytes: 1 << 33,
            camera_log_bytes: 70,
        }),
        RecordContent::Requests(RequestHistory {
            duration_ms: 1,
            requests: vec![UnansweredRequest {
                grant_nonce: 2,
                id: lectern_types::CountdownId(3),
                age_ms: 4,
            }],
        }),
        RecordContent::Unknown(200, Bytes::new()),
    ];
    let capture_time = WireTime(90_000);
    contents
        .map(|content| Record {
            capture_time,
            content,
        })
        .into()
}

#[test]
fn concatenated_records_round_trip() {
    let mut bytes = Vec::new();
    for record in list_records() {
        bytes.extend(record.encode(LOG, bytes.len() as u64));
    }
    let (bytes, mut offset) = (Bytes::from(bytes), 0);
    for record in list_records() {
        let length = record.get_encoded_length();
        assert_eq!(
            Record::read_length(&bytes[offset..][..RECORD_PREFIX_BYTES]),
            Ok(length)
        );
        assert_eq!(
            Record::parse(LOG, offset as u64, &bytes.slice(offset..)),
            Ok((record, length))
        );
        offset += length;
    }
    assert_eq!(offset, bytes.len());
}

#[test]
fn changed_truncated_or_moved_record_is_rejected() {
    let other_logs = [
        LOG.turn.get_log(Layer::Screen),
        TurnId {
            epoch: 0,
            ..LOG.turn
        }
        .get_log(Layer::Base),
        TurnId {
            grant: GrantId { nonce: 1, ..GRANT },
            ..LOG.turn
        }
        .get_log(Layer::Base),
    ];
    for record in list_records() {
        let mut bytes = record.encode(LOG, 100);
        assert!(Record::verify(LOG, 101, &bytes).is_err());
        for log in other_logs {
            assert!(Record::verify(log, 100, &bytes).is_err());
        }
        for index in 0..bytes.len().min(300) {
            assert!(Record::verify(LOG, 100, &bytes[..index]).is_err());
            bytes[index] ^= 0x10;
            assert!(Record::verify(LOG, 100, &bytes).is_err());
            bytes[index] ^= 0x10;
        }
    }
}
