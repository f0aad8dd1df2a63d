//! Random loss, fades, cuts, pauses and late joins.

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, SECOND};
use lectern_types::MediaKind::{Audio, Screen, Video};

use crate::clips::*;
use lectern_transport_model::{ReceiverSetup, SourceFrame, create_audio};

#[test]
fn clear_channel_delivers_every_frame() {
    let transmission =
        create_setup(Profile::Clear, 12 * SECOND).transmit_frames(create_lecture(11 * SECOND));
    let receptions = [transmission.receive_frames(ReceiverSetup::default())];
    let output_count: usize = receptions[0].outputs.iter().map(Vec::len).sum();
    assert_eq!(output_count, transmission.frames.len());
    assert_eq!(get_loss_percent(&receptions, Video, 0..11 * SECOND), 0.0);
}

#[test]
fn random_loss_duplicates_and_reordering_are_repaired() {
    let mut setup = create_setup(Profile::Lossy, 31 * SECOND);
    setup.channel.duplicate_percent = 5.0;
    setup.channel.reorder_percent = 5.0;
    let transmission = setup.transmit_frames(create_lecture(31 * SECOND));
    let receptions = receive_everywhere(&transmission);
    assert!(get_loss_percent(&receptions, Audio, 0..30 * SECOND) < 0.1);
    assert!(get_loss_percent(&receptions, Video, 0..30 * SECOND) < 2.5);
    assert!(get_max_screen_delay(&receptions, 0..30 * SECOND) < 900 * MILLISECOND);
}

#[test]
fn one_packet_frames_are_lost_no_more_than_full_rate_video() {
    let [tiny_percent, full_percent] = [[900, 60, 40, 20], CAMERA_BYTE_COUNTS].map(|byte_counts| {
        let frames = create_video(31 * SECOND, byte_counts);
        let transmission = create_setup(Profile::Lossy, 31 * SECOND).transmit_frames(frames);
        get_loss_percent(&receive_everywhere(&transmission), Video, 0..30 * SECOND)
    });
    assert!(
        tiny_percent <= full_percent && full_percent < 0.5,
        "{tiny_percent}%, {full_percent}%"
    );
}

/// A chain that random loss breaks becomes stale if a fade then takes the next keyframe.
#[test]
fn random_loss_rarely_stalls_a_moving_screen_with_rare_keyframes() {
    let duration = 61 * SECOND;
    let create_frame = |index: i64| SourceFrame {
        reference_distance: u16::from(index % 10 != 0),
        byte_count: if index % 10 == 0 { 60_000 } else { 20_000 },
        is_scene_change: false,
        encode_delay: 0,
        ..create_slide(index * SECOND / 10, 0)
    };
    let screen = (0..duration * 10 / SECOND).map(create_frame).collect();
    let frames = [
        create_audio(duration),
        create_video(duration, CAMERA_BYTE_COUNTS),
        screen,
    ];
    let mut setup = create_setup(Profile::Lossy, duration);
    setup.channel.loss_percent = [5.0; 2].into();
    let transmission = setup.transmit_frames(frames.concat());
    let delays: Vec<_> = receive_everywhere(&transmission)
        .iter()
        .flat_map(|reception| reception.get_screen_delays(4 * SECOND..duration - 2 * SECOND))
        .collect();
    let stall_count = delays
        .iter()
        .filter(|&&delay| delay > 600 * MILLISECOND)
        .count();
    assert!(
        stall_count <= 5,
        "{stall_count} of {} frames took over 600 ms",
        delays.len()
    );
}

#[test]
fn lone_slide_is_repaired_and_output_once() {
    let frames = vec![create_slide(SECOND, 500), create_slide(20 * SECOND, 500)];
    let transmission = create_setup(Profile::Clear, 25 * SECOND).transmit_frames(frames);
    let cut = 0..1325 * MILLISECOND;
    let receptions = [transmission.receive_frames(ReceiverSetup {
        cut,
        ..Default::default()
    })];
    assert_eq!(receptions[0].outputs[Screen as usize].len(), 2);
    assert!(get_max_screen_delay(&receptions, 0..25 * SECOND) < 335 * MILLISECOND);
}

#[test]
fn fade_at_any_offset_delays_a_slide_by_a_bounded_time() {
    let transmission =
        create_setup(Profile::Lossy, 8 * SECOND).transmit_frames(create_lecture(8 * SECOND));
    for start in (5100 * MILLISECOND..5700 * MILLISECOND).step_by(20_000) {
        let cut = start..start + 200 * MILLISECOND;
        let reception = transmission.receive_frames(ReceiverSetup {
            cut,
            ..Default::default()
        });
        let delay = get_max_screen_delay(&[reception], 5 * SECOND..6 * SECOND);
        assert!(
            delay < 950 * MILLISECOND,
            "delay of {delay} us for a fade at {start} us"
        );
    }
}

#[test]
fn late_joiner_gets_every_stream() {
    let transmission =
        create_setup(Profile::Lossy, 14 * SECOND).transmit_frames(create_lecture(14 * SECOND));
    for start in (SECOND..11 * SECOND).step_by(130_000) {
        let lifetime = start..start + 3 * SECOND;
        let reception = transmission.receive_frames(ReceiverSetup {
            lifetime,
            ..Default::default()
        });
        let join_time = reception.get_join_time(start);
        assert!(
            join_time < 1200 * MILLISECOND,
            "join at {start} us took {join_time} us"
        );
    }
}

#[test]
fn receiver_recovers_from_cuts_of_any_length() {
    let transmission =
        create_setup(Profile::Clear, 610 * SECOND).transmit_frames(create_lecture(610 * SECOND));
    for length in [200 * MILLISECOND, 2 * SECOND, 30 * SECOND, 600 * SECOND] {
        let start = 5200 * MILLISECOND;
        let end = start + length;
        let setup = ReceiverSetup {
            cut: start..end,
            lifetime: 0..end + 4 * SECOND,
            drift_ppm: -200,
            ..Default::default()
        };
        let receptions = [transmission.receive_frames(setup)];
        assert!(receptions[0].get_join_time(end) < 1200 * MILLISECOND);
        for kind in [Audio, Video] {
            assert_eq!(
                get_loss_percent(&receptions, kind, end + SECOND..end + 3 * SECOND),
                0.0
            );
        }
    }
}

#[test]
fn backlog_of_a_pause_yields_no_stale_frame() {
    let slides = [0, 2100, 3000]
        .map(|time| create_slide(time * MILLISECOND, 30_000))
        .to_vec();
    let frames = [
        create_audio(9 * SECOND),
        create_video(9 * SECOND, CAMERA_BYTE_COUNTS),
        slides,
    ]
    .concat();
    let transmission = create_setup(Profile::Clear, 9 * SECOND).transmit_frames(frames);
    // The socket buffer holds all of the backlog, or only its first half.
    for cut in [0..0, 3900 * MILLISECOND..6 * SECOND] {
        let pause = 2 * SECOND..6 * SECOND;
        let receptions = [transmission.receive_frames(ReceiverSetup {
            pause,
            cut,
            ..Default::default()
        })];
        let [_, video_times, screen_times] = receptions[0].outputs.each_ref().map(|outputs| {
            let outputs = outputs.iter().filter(|&&(_, time)| time >= 6 * SECOND);
            outputs
                .map(|&(position, _)| transmission.frames[position].capture_time)
                .collect::<Vec<_>>()
        });
        assert_eq!(screen_times, [3 * SECOND]);
        assert!(video_times[0] > 4 * SECOND);
        assert_eq!(
            get_loss_percent(&receptions, Audio, 5750 * MILLISECOND..8 * SECOND),
            0.0
        );
    }
}

#[test]
fn joiner_gets_the_chain_of_a_screen_that_stopped_changing() {
    let edits = (1..40).map(|index| SourceFrame {
        reference_distance: 1,
        ..create_slide(index * 100 * MILLISECOND, 300)
    });
    let frames = edits.chain([create_slide(0, 80_000)]).collect();
    let transmission = create_setup(Profile::Lossy, 31 * SECOND).transmit_frames(frames);
    let lifetime = 30 * SECOND..30_400 * MILLISECOND;
    let reception = transmission.receive_frames(ReceiverSetup {
        lifetime,
        ..Default::default()
    });
    assert_eq!(reception.outputs[Screen as usize].len(), 40);
}

#[test]
fn chain_with_more_gaps_than_a_window_has_ranges_is_recovered() {
    // Every other frame is discardable, so the chain of the last frame has 40 separate ranges.
    let frames = (0..81).map(|index| SourceFrame {
        reference_distance: (2 - index % 2).min(index) as u16,
        is_discardable: index % 2 == 1,
        ..create_slide(index * 20 * MILLISECOND, 300)
    });
    let transmission = create_setup(Profile::Lossy, 5 * SECOND).transmit_frames(frames.collect());
    let reception = transmission.receive_frames(ReceiverSetup {
        lifetime: 4 * SECOND..5 * SECOND,
        ..Default::default()
    });
    assert_eq!(reception.outputs[Screen as usize].last().unwrap().0, 80);
}

#[test]
fn storm_costs_time_but_no_integrity() {
    let transmission =
        create_setup(Profile::Storm, 64 * SECOND).transmit_frames(create_lecture(64 * SECOND));
    let receptions = receive_everywhere(&transmission);
    assert!(transmission.fades.len() > 100);
    assert!(get_loss_percent(&receptions, Video, 0..60 * SECOND) < 20.0);
    assert!(get_max_screen_delay(&receptions, 0..60 * SECOND) < 2 * SECOND);
}

#[test]
fn joiner_gets_a_static_screen_at_any_playout_delay() {
    for playout_delay_ms in [100, 670, 2000, 5000] {
        let mut setup = create_setup(Profile::Lossy, 12 * SECOND);
        setup.config.playout_delay = std::time::Duration::from_millis(playout_delay_ms);
        let mut frames = create_video(12 * SECOND, CAMERA_BYTE_COUNTS);
        frames.push(create_slide(0, 250_000));
        let transmission = setup.transmit_frames(frames);
        for start in (8 * SECOND..9 * SECOND).step_by(100_000) {
            let lifetime = start..start + 2500 * MILLISECOND;
            let reception = transmission.receive_frames(ReceiverSetup {
                lifetime,
                ..Default::default()
            });
            assert_eq!(
                reception.outputs[Screen as usize].len(),
                1,
                "playout delay of {playout_delay_ms} ms"
            );
        }
    }
}
