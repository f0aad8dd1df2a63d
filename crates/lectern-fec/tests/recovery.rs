//! Recovery from loss, reordering and release, through the public API.

use std::iter;
use std::ops::Range;

use lectern_fec::*;
use proptest::prelude::{ProptestConfig, any, proptest};
use proptest::test_runner::RngSeed;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

const SYMBOL_BYTES: usize = 70;

fn create_symbol(id: SymbolId) -> Vec<u8> {
    let mut random = ChaCha8Rng::seed_from_u64(id.sequence * 2 + id.stream as u64);
    let length = random.random_range(1..=SYMBOL_BYTES);
    random.random_iter().take(length).collect()
}

fn create_range(stream: usize, sequences: Range<u64>) -> SymbolRange {
    SymbolRange { stream, sequences }
}

fn add_repair(decoder: &mut WindowDecoder, seed: u32, window: &[SymbolRange]) {
    let mut repair = [0; SYMBOL_BYTES];
    for id in window.iter().cloned().flat_map(SymbolRange::into_ids) {
        encode_repair(seed, [(id, &create_symbol(id)[..])], &mut repair);
    }
    decoder.add_repair(seed, window.iter().cloned(), &repair);
}

/// Checks the content of each new symbol and returns their number.
fn verify_new_symbols(decoder: &mut WindowDecoder) -> usize {
    let ids: Vec<_> = iter::from_fn(|| decoder.poll_symbol()).collect();
    for &id in &ids {
        let expected = create_symbol(id);
        let (data, padding) = decoder.get_symbol(id).unwrap().split_at(expected.len());
        assert_eq!(data, expected);
        assert!(padding.iter().all(|&byte| byte == 0));
    }
    ids.len()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn block_decodes_from_any_symbols(
        object_bytes in 1usize..5000, symbol_bytes in 30usize..700, seed in any::<u64>(),
    ) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let object: Vec<u8> = (0..object_bytes).map(|_| random.random()).collect();
        let source_count = get_source_symbol_count(object_bytes, symbol_bytes);
        let mut numbers: Vec<u32> = (0..3 * source_count as u32 + 2).collect();
        numbers.shuffle(&mut random);
        let mut decoder = BlockDecoder::new(object_bytes, symbol_bytes).unwrap();
        let decoded = numbers[..source_count + 2].iter().find_map(|&number| {
            decoder.add_symbol(number, &encode_block_symbol(&object, symbol_bytes, number))
        });
        assert_eq!(decoded, Some(object));
    }

    #[test]
    fn random_operations_never_yield_a_wrong_symbol(seed in any::<u64>()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut decoder = WindowDecoder::new(SYMBOL_BYTES);
        let mut symbol_count = 0;
        for step in 0..400 {
            let base = u64::from(u32::MAX) - 50 + u64::from(step) / 3;
            let window = [0, 1].map(|stream| {
                let start = base + random.random_range(0..8);
                create_range(stream, start..start + random.random_range(1..8))
            });
            let stream = random.random_range(0..STREAM_COUNT);
            let id = SymbolId { stream, sequence: window[stream].sequences.end };
            match random.random_range(0..10) {
                0 => decoder.release_before(SymbolId { stream, sequence: base }),
                1..5 => decoder.add_source(id, &create_symbol(id)),
                _ => add_repair(&mut decoder, step, &window[stream..]),
            }
            symbol_count += verify_new_symbols(&mut decoder);
        }
        assert!(symbol_count > 80);
    }

    #[test]
    fn recovery_needs_no_more_repair_after_a_release(seed in any::<u64>()) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut decoder = WindowDecoder::new(SYMBOL_BYTES);
        // Unknowns of both streams alternate, in windows that grow in either direction.
        for step in 1..=20 {
            let window = [create_range(0, 0..step), create_range(1, 20 - step..20)];
            add_repair(&mut decoder, random.random::<u16>().into(), &window);
        }
        for _ in 0..12 {
            let window = [create_range(0, 0..20), create_range(1, 0..20)];
            add_repair(&mut decoder, random.random::<u32>() >> 1, &window);
        }
        let stream = random.random_range(0..STREAM_COUNT);
        let mut symbol_count = verify_new_symbols(&mut decoder);
        decoder.release_before(SymbolId { stream, sequence: 20 });
        // 32 equations imply 12 about the other stream. Two more cover linear dependence.
        for _ in 0..10 {
            let window = [create_range(1 - stream, 0..20)];
            add_repair(&mut decoder, random.random::<u32>() >> 1, &window);
            symbol_count += verify_new_symbols(&mut decoder);
        }
        assert!(symbol_count >= 20, "{symbol_count} symbols");
    }
}

#[test]
fn extended_object_decodes_from_symbols_of_its_prefix() {
    let object: Vec<u8> = (0..95).collect();
    let prefix = &object[..60];
    let mut decoder = BlockDecoder::new(prefix.len(), 20).unwrap();
    let mut add_symbol = |bytes: &[u8], number| {
        assert!(decoder.extend_object(bytes.len()));
        decoder.add_prefix_symbol(bytes.len(), number, &encode_block_symbol(bytes, 20, number))
    };
    assert_eq!(add_symbol(prefix, 0), None);
    assert_eq!(add_symbol(prefix, 3), None);
    assert_eq!(add_symbol(&object, 3), None);
    assert_eq!(add_symbol(prefix, 4), None);
    assert_eq!(add_symbol(&object, 5), Some(object));
    assert!(!decoder.extend_object(1025 * 20));
}

#[test]
fn repair_overhead_is_that_of_a_random_code() {
    let object = [7; 200];
    let failure_count = (0..5000)
        .filter(|trial| {
            let mut decoder = BlockDecoder::new(object.len(), 20).unwrap();
            (10 + trial * 10..20 + trial * 10).all(|number| {
                let symbol = encode_block_symbol(&object, 20, number);
                decoder.add_symbol(number, &symbol).is_none()
            })
        })
        .count();
    // A random matrix over GF(256) is singular with probability 0.39%: 20 of 5,000.
    assert!(failure_count < 40, "{failure_count} singular matrices");
}

#[test]
fn release_keeps_what_equations_imply_about_other_symbols() {
    let mut decoder = WindowDecoder::new(SYMBOL_BYTES);
    for seed in 0..6 {
        add_repair(
            &mut decoder,
            seed,
            &[create_range(0, 0..5), create_range(1, 0..2)],
        );
    }
    decoder.release_before(SymbolId {
        stream: 1,
        sequence: 2,
    });
    assert_eq!(verify_new_symbols(&mut decoder), 0);
    add_repair(&mut decoder, 6, &[create_range(0, 0..5)]);
    assert_eq!(verify_new_symbols(&mut decoder), 5);
}

#[test]
fn symbols_outside_the_span_are_released() {
    let mut decoder = WindowDecoder::new(SYMBOL_BYTES);
    let [old, new] = [0, MAX_WINDOW_SPAN as u64].map(|sequence| SymbolId {
        stream: 0,
        sequence,
    });
    for id in [old, new, old] {
        decoder.add_source(id, &[1]);
    }
    assert_eq!(decoder.get_symbol(old), None);
    assert_eq!(decoder.get_symbol(new), Some(&[1][..]));
}

#[test]
fn block_decoder_rejects_invalid_sizes() {
    assert!(BlockDecoder::new(10, 0).is_none());
    assert!(BlockDecoder::new(1025, 1).is_none());
    let mut decoder = BlockDecoder::new(4, 4).unwrap();
    assert_eq!(decoder.add_symbol(0, b"abc"), None);
    assert_eq!(decoder.add_symbol(0, b"abcd"), Some(b"abcd".to_vec()));
}

#[test]
fn coefficients_and_field_match_the_protocol_document() {
    for (sequence, coefficient) in (0..).zip([28, 238, 74_u8]) {
        let mut repair = [0; 2];
        encode_repair(
            7,
            [(
                SymbolId {
                    stream: 1,
                    sequence,
                },
                &[1, 2][..],
            )],
            &mut repair,
        );
        let doubled = (coefficient << 1) ^ ((coefficient >> 7) * 0x1b);
        assert_eq!(repair, [coefficient, doubled]);
    }
}
