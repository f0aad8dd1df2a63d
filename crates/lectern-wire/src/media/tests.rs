use std::time::Duration;

use lectern_types::{FrameIndex, SceneId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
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
    fn audio_entry_round_trips_with_its_age_rounded_up(
        index: u32,
        rtp_timestamp: u32,
        age_micros in 0..6_000_000_u64,
        data in vec(any::<u8>(), 0..=MAX_AUDIO_FRAME_BYTES),
    ) {
        let age = Duration::from_micros(age_micros);
        let entry = AudioEntry { index: FrameIndex(index), rtp_timestamp, age, data: &data };
        let mut body = Vec::new();
        entry.write(&mut body);
        assert_eq!(body.len(), entry.get_encoded_length());
        let age = Duration::from_micros(age_micros.next_multiple_of(100));
        assert_eq!(AudioEntry::read(&mut Reader::new(&body)), Ok(AudioEntry { age, ..entry }));
        assert!(AudioEntry::read(&mut Reader::new(&body[..body.len() - 1])).is_err());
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
