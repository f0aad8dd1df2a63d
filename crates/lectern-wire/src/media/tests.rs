use lectern_types::{FrameIndex, Layer, SceneId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::lesson::{LogPosition, MAX_LOG_BYTES};
use crate::{MAX_BODY_BYTES, Reader, WireTime};

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn repair_round_trips_and_rejects_truncation(
        seed: u16,
        mut position: u32,
        video_range_count in 0..=MAX_RANGE_COUNT,
        runs in vec((0..4096_u32, 1..4096_u16), 0..=MAX_RANGE_COUNT),
        symbol_bytes in 1..=SYMBOL_BYTES,
    ) {
        let ranges = runs.into_iter().enumerate().map(|(index, (gap, length))| {
            let start = position.wrapping_add(gap);
            position = start.wrapping_add(length.into());
            WindowRange { stream: (index >= video_range_count).into(), start, length }
        });
        let symbol = &[9; SYMBOL_BYTES][..symbol_bytes];
        let repair = SymbolBody::Repair { seed, window: ranges.collect(), symbol };
        let mut body = Vec::new();
        repair.write(&mut body);
        assert!(body.len() <= MAX_BODY_BYTES);
        assert_eq!(SymbolBody::parse(&body), Ok(repair));
        assert!(SymbolBody::parse(&body[..body.len() - symbol_bytes]).is_err());
    }

    #[test]
    fn frame_round_trips_through_padded_symbols(
        fields: (u32, u32, u32, u16, u16, bool),
        (epoch, layer_index, offset) in (any::<u16>(), 0..Layer::ALL.len(), 0..MAX_LOG_BYTES),
        access_unit in vec(any::<u8>(), 0..5000),
    ) {
        let header = FrameHeader {
            codec: Codec::H264,
            index: FrameIndex(fields.0),
            capture_time: WireTime(fields.1),
            rtp_timestamp: fields.2,
            reference_distance: fields.3,
            scene: SceneId(fields.4),
            is_discardable: fields.5,
            log_position: LogPosition { epoch, layer: Layer::ALL[layer_index], offset },
        };
        let mut symbols = header.encode_symbols(&access_unit, SYMBOL_BYTES);
        symbols.resize(symbols.len().next_multiple_of(SYMBOL_BYTES), 0);
        let mut content = Vec::new();
        for (index, symbol) in symbols.chunks(SYMBOL_BYTES).enumerate() {
            let fragment = Fragment::parse(symbol).unwrap();
            assert_eq!(usize::from(fragment.index), index);
            assert_eq!(fragment.is_last, (index + 1) * SYMBOL_BYTES == symbols.len());
            content.extend(fragment.payload);
        }
        let mut reader = Reader::new(&content);
        assert_eq!(FrameHeader::read(&mut reader), Ok(header));
        assert_eq!(reader.read_remaining(), access_unit);
    }

    #[test]
    fn audio_entries_round_trip_and_the_first_fits_a_packet(
        numbers in vec((any::<[u32; 3]>(), 0..MAX_LOG_BYTES), 1..4),
        data in vec(any::<u8>(), 0..=MAX_AUDIO_FRAME_BYTES),
    ) {
        let mut previous = None;
        for ([index, rtp_timestamp, age_ticks], log_offset) in numbers {
            let index = FrameIndex(index);
            let entry = AudioEntry { index, rtp_timestamp, age_ticks, log_offset, data: &data };
            let mut body = Vec::new();
            entry.write(&mut body, previous.as_ref());
            assert!(previous.is_some() || AudioHeader::MAX_ENCODED_BYTES + body.len() <= MAX_BODY_BYTES);
            assert_eq!(AudioEntry::read(&mut Reader::new(&body), previous.as_ref()), Ok(entry));
            let mut truncated = Reader::new(&body[..body.len() - 1]);
            assert!(AudioEntry::read(&mut truncated, previous.as_ref()).is_err());
            previous = Some(entry);
        }
    }
}

#[test]
fn invalid_symbol_bodies_are_rejected() {
    let empty_range = vec![1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0];
    let too_many_ranges = [vec![1, 0, 0, 0, 19, 0, 0, 0, 0], [0, 0, 1].repeat(19)].concat();
    let oversized_source = vec![0; 6];
    for mut body in [empty_range, too_many_ranges, oversized_source] {
        body.extend([0; SYMBOL_BYTES]);
        assert!(matches!(
            SymbolBody::parse(&body),
            Err(crate::ParseError::Invalid(_))
        ));
    }
}
