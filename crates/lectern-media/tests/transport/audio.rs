//! Audio framing, pacing and deadlines.

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, SECOND};
use lectern_types::MediaKind::Audio;

use crate::clips::*;
use lectern_transport_model::{ReceiverSetup, SourceFrame, create_audio};

#[test]
fn any_frame_duration_size_and_burstiness_is_protected() {
    let template = create_audio(SECOND)[0];
    for (frame_duration, burst_length) in [
        (2500, 1),
        (2500, 16),
        (5000, 1),
        (20_000, 1),
        (20_000, 3),
        (40_000, 1),
        (60_000, 1),
    ] {
        let frames = (0..20 * SECOND / frame_duration).map(|index| SourceFrame {
            capture_time: index * frame_duration,
            encode_delay: (burst_length - index % burst_length) * frame_duration,
            // A variable rate of up to 180 kbit/s.
            byte_count: 1 + (index * 7919 % (frame_duration / 44)) as usize,
            ..template
        });
        let transmission =
            create_setup(Profile::Lossy, 21 * SECOND).transmit_frames(frames.collect());
        let loss_percent =
            get_loss_percent(&receive_everywhere(&transmission), Audio, 0..20 * SECOND);
        assert!(
            loss_percent < 0.1,
            "{loss_percent}% of {frame_duration} us frames in bursts of {burst_length}"
        );
    }
}

#[test]
fn deadline_holds_for_any_channel_delay() {
    for (delay_ms, expected_percent) in [
        (0.0, 0.0..0.1),
        (240.0, 0.0..0.1),
        (300.0, 0.0..0.1),
        (370.0, 0.0..0.5),
        (395.0, 100.0..100.1),
    ] {
        let mut setup = create_setup(Profile::Lossy, 11 * SECOND);
        setup.channel.delay_ms = delay_ms;
        let transmission = setup.transmit_frames(create_lecture(10 * SECOND));
        let loss_percent =
            get_loss_percent(&receive_everywhere(&transmission), Audio, 0..10 * SECOND);
        assert!(
            expected_percent.contains(&loss_percent),
            "{loss_percent}% at {delay_ms} ms"
        );
    }
}

#[test]
fn playout_is_paced_under_jitter() {
    let mut setup = create_setup(Profile::Clear, 11 * SECOND);
    setup.channel.jitter_ms = 20.0;
    let transmission = setup.transmit_frames(create_audio(10 * SECOND));
    let reception = transmission.receive_frames(ReceiverSetup::default());
    let outputs = &reception.outputs[Audio as usize];
    assert_eq!(outputs.len(), 1000);
    for &(position, time) in &outputs[100..] {
        let age = time - transmission.frames[position].capture_time;
        assert!(
            (363 * MILLISECOND..373 * MILLISECOND).contains(&age),
            "age of {age} us"
        );
    }
}

#[test]
fn first_audio_under_jitter_survives_late_batches() {
    let list_lost_frames = |seed: Option<u64>| {
        let mut setup = create_setup(Profile::Clear, 5 * SECOND);
        (setup.seed, setup.channel.jitter_ms) = (seed.unwrap_or(setup.seed), 30.0);
        let transmission = setup.transmit_frames(create_audio(4 * SECOND));
        let reception = transmission.receive_frames(ReceiverSetup {
            is_batching: true,
            ..ReceiverSetup::default()
        });
        let losses = reception.get_losses(Audio, 0..4 * SECOND);
        Vec::from_iter((0..400).filter(|&index| losses[index]))
    };
    assert_eq!(list_lost_frames(None), [0; 0]);
    for seed in 0..200 {
        // The first three frames may expire in the 40 ms in which a receiver rules out a backlog.
        let lost_indices = list_lost_frames(Some(seed));
        assert!(
            lost_indices.iter().all(|&index| index < 3),
            "seed {seed}: {lost_indices:?}"
        );
    }
}

/// Returns the frames that a receiver loses on a clear channel if it stalls for `pause_ms`.
fn count_frames_lost_in_pause(pause_ms: i64) -> usize {
    let transmission =
        create_setup(Profile::Clear, 5 * SECOND).transmit_frames(create_audio(4 * SECOND));
    let start_times = (3 * SECOND..3 * SECOND + 10 * MILLISECOND).step_by(1000);
    let lost_counts = start_times.map(|start| {
        let reception = transmission.receive_frames(ReceiverSetup {
            pause: start..start + pause_ms * MILLISECOND,
            ..ReceiverSetup::default()
        });
        400 - reception.outputs[Audio as usize].len()
    });
    lost_counts.max().unwrap()
}

#[test]
fn receivers_pause_loses_only_the_frames_whose_deadline_passes_in_it() {
    assert_eq!(count_frames_lost_in_pause(20), 0);
    assert!(count_frames_lost_in_pause(60) <= 4);
}

/// Each of these frames arrives before the pause, and waits for its paced output time.
#[test]
#[should_panic(expected = "the pause lost audio")]
fn known_issue_receivers_pause_of_60_ms_loses_audio() {
    assert_eq!(count_frames_lost_in_pause(60), 0, "the pause lost audio");
}
