//! The boundaries of H.264 frames.

use lectern_types::MediaKind;

use crate::support::{Encoder, PPS, Reception, SPS, create_frame, is_last};

#[test]
fn frames_with_a_fixed_slice_count_are_whole_and_prompt_with_any_marker_policy() {
    let policies: [fn(usize, usize) -> bool; 3] = [is_last, |_, _| true, |_, _| false];
    for has_marker in policies {
        let create = |index| create_frame(index == 0, 3, 1);
        let encoder = Encoder::new(1).send_frames(0..20, create, has_marker);
        let reception = Reception::run(MediaKind::Video, [encoder]);
        reception.assert_frames(20, create);
        assert_eq!(reception.delays_ms[2..], [0; 18]);
    }
}

#[test]
fn frames_with_a_varying_slice_count_and_a_marker_per_slice_are_whole() {
    let create = |index| create_frame(index == 0, [3, 1, 1, 1, 2][index as usize % 5], 1);
    let encoder = Encoder::new(1).send_frames(0..20, create, |_, _| true);
    Reception::run(MediaKind::Video, [encoder]).assert_frames(20, create);
}

#[test]
fn frames_are_whole_if_the_first_ones_have_a_single_slice() {
    let policies: [fn(usize, usize) -> bool; 3] = [is_last, |_, _| true, |_, _| false];
    // A large slice is no sign of an encoder that paces packet-sized slices.
    for (slice_bytes, slice_interval_ms, max_delay_ms) in [(1200, 10, 40), (5000, 2, 3)] {
        for has_marker in policies {
            let create = |index| {
                let mut nal_units = create_frame(index == 0, if index < 5 { 1 } else { 3 }, 1);
                nal_units.last_mut().unwrap().resize(slice_bytes, 1);
                nal_units
            };
            let mut encoder = Encoder::new(1).send_frames(0..10, create, has_marker);
            for (index, (time_ms, _)) in encoder.arrivals[7..].iter_mut().enumerate() {
                *time_ms += slice_interval_ms * (index as i64 % 3);
            }
            let reception = Reception::run(MediaKind::Video, [encoder]);
            reception.assert_frames(10, create);
            assert_eq!(reception.delays_ms[2..5], [max_delay_ms; 3]);
        }
    }
}

#[test]
fn markers_separate_frames_that_share_a_timestamp() {
    let create = |index| create_frame(index == 0, 2, 1);
    let mut encoder = Encoder::new(1).send_frames(0..5, create, is_last);
    encoder
        .arrivals
        .iter_mut()
        .for_each(|(_, packet)| packet[4..8].fill(0));
    Reception::run(MediaKind::Video, [encoder]).assert_frames(5, create);
}

#[test]
fn last_frame_without_its_last_slice_is_never_released() {
    let mut encoder = Encoder::new(1).send_video(0..5);
    encoder.arrivals.pop();
    assert_eq!(Reception::run(MediaKind::Screen, [encoder]).frames.len(), 4);
}

#[test]
fn last_frame_with_fewer_slices_than_every_earlier_one_is_not_released_with_any_marker_policy() {
    let policies: [fn(usize, usize) -> bool; 2] = [|_, _| true, |_, _| false];
    for has_marker in policies {
        let create = |index| create_frame(index == 0, 3, 1);
        let mut encoder = Encoder::new(1).send_frames(0..5, create, has_marker);
        encoder.arrivals.pop();
        Reception::run(MediaKind::Screen, [encoder]).assert_frames(4, create);
    }
}

#[test]
#[should_panic(expected = "a frame was released without its second slice")]
fn known_issue_late_second_slice_after_frames_of_one_marked_slice() {
    let create = |index| create_frame(index == 0, if index < 5 { 1 } else { 2 }, 1);
    let mut encoder = Encoder::new(1).send_frames(0..6, create, |_, _| true);
    encoder.arrivals.last_mut().unwrap().0 += 100;
    let frames = Reception::run(MediaKind::Screen, [encoder]).frames;
    assert!(
        (frames.get(5)).is_none_or(|frame| frame.data.len() > frames[4].data.len()),
        "a frame was released without its second slice"
    );
}

/// Sends 2 frames/s of three slices, of which the last two follow 499 ms after the first.
fn receive_late_slices(has_marker: bool) -> Reception {
    let mut encoder = Encoder::new(1);
    for index in 0..6 {
        let nal_units = create_frame(index % 2 == 0, 3, index as u8 + 1);
        for (unit_index, nal_unit) in nal_units.iter().enumerate() {
            let remaining_count = nal_units.len() - 1 - unit_index;
            let time_ms = 500 * index + if remaining_count < 2 { 499 } else { 0 };
            encoder.send_packet(
                time_ms,
                45_000 * index,
                has_marker && remaining_count == 0,
                nal_unit,
            );
        }
    }
    Reception::run(MediaKind::Screen, [encoder])
}

#[test]
fn frames_with_late_slices_and_correct_markers_are_whole_from_the_second_keyframe() {
    let mut reception = receive_late_slices(true);
    reception.remove_unchecked_frames();
    reception.assert_frames(4, |index| create_frame(index % 2 == 0, 3, index as u8 + 3));
}

#[test]
fn frame_without_its_late_slices_exempts_no_later_frame_from_the_decoder() {
    let mut reception = receive_late_slices(false);
    reception.remove_unchecked_frames();
    assert_eq!(reception.list_tags(), [0; 0]);
}

#[test]
#[should_panic(expected = "the keyframe was split at its parameter sets")]
fn known_issue_parameter_sets_between_marked_slices_split_a_keyframe() {
    let create = |_| {
        let mut nal_units = create_frame(true, 2, 1);
        nal_units.splice(3..3, [SPS.to_vec(), PPS.to_vec()]);
        nal_units
    };
    let encoder = Encoder::new(1).send_frames(0..3, create, |index, _| index % 3 == 2);
    let frames = Reception::run(MediaKind::Screen, [encoder]).frames;
    assert!(
        (frames.iter()).any(|frame| frame.data.ends_with(&create(0)[5])),
        "the keyframe was split at its parameter sets"
    );
}

#[test]
fn header_options_rtcp_and_reserved_payloads_do_not_change_the_frames() {
    let create = |index| create_frame(index == 0, 2, 1);
    let mut encoder = Encoder::new(1);
    for index in 0..5 {
        encoder = encoder.send_frames(index..index + 1, create, is_last);
        for (payload_type, payload) in [(96, &[][..]), (96, &[30, 9]), (97, &[0x65, 0x88, 2])] {
            encoder.payload_type = payload_type;
            encoder.send_packet(40 * index, 0, false, payload);
        }
        encoder.payload_type = 96;
    }
    for (_, packet) in &mut encoder.arrivals {
        // One CSRC, a header extension of one word, and three bytes of padding.
        packet[0] |= 0x31;
        packet.splice(12..12, [0, 0, 0, 9, 0xbe, 0xde, 0, 1, 0x10, 5, 0, 0]);
        packet.extend([0, 0, 3]);
    }
    encoder
        .arrivals
        .extend((0..9).map(|index| (20 * index, vec![0x80, 201, 0, 1, 0, 0, 0, 1])));
    let reception = Reception::run(MediaKind::Video, [encoder]);
    reception.assert_frames(5, create);
    assert_eq!(reception.get_fault(), None);
}

#[test]
fn unusual_aggregates_and_fragments_are_reassembled() {
    let payloads = |_| {
        vec![
            [&[24, 0, 0, 0, 5], SPS, &[0, 2], PPS].concat(),
            vec![0x7c, 0xc5, 0x88, 1],
            vec![0x7c, 0x85, 0x48],
            vec![0x7c, 0x05],
            vec![0x7c, 0x45, 1],
        ]
    };
    let encoder = Encoder::new(1).send_frames(0..1, payloads, is_last);
    Reception::run(MediaKind::Screen, [encoder]).assert_frames(1, |_| create_frame(true, 2, 1));
}

/// Returns the milliseconds by which the timestamps of frames 300 to 600 advance, with a frame every 16 ms.
fn measure_timestamp_span(get_arrival_ms: fn(i64) -> i64, step_ticks: i64) -> u32 {
    let mut encoder = Encoder::new(1);
    for index in 0..=600 {
        let nal_units = create_frame(index % 30 == 0, 1, 1);
        for (unit_index, unit) in nal_units.iter().enumerate() {
            let has_marker = is_last(unit_index, nal_units.len() - 1);
            encoder.send_packet(
                get_arrival_ms(16 * index),
                step_ticks * index,
                has_marker,
                unit,
            );
        }
    }
    let frames = Reception::run(MediaKind::Video, [encoder]).frames;
    frames[600]
        .rtp_timestamp
        .wrapping_sub(frames[300].rtp_timestamp)
        / 90
}

#[test]
fn timestamps_that_stand_still_or_have_a_wrong_rate_follow_the_arrival_times() {
    for step_ticks in [0, 16, 3600] {
        assert_eq!(
            measure_timestamp_span(|time_ms| time_ms, step_ticks),
            4800,
            "{step_ticks}"
        );
    }
}

#[test]
fn correct_timestamps_are_kept_through_a_stall_and_its_backlog() {
    let get_arrival_ms = |time_ms| match time_ms {
        4000..8000 => 6000 + (time_ms - 4000) / 2,
        _ => time_ms,
    };
    assert_eq!(measure_timestamp_span(get_arrival_ms, 1440), 4800);
}
