//! Clock drift and wrapping counters.

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, SECOND};
use lectern_types::MediaKind::{Audio, Video};

use crate::clips::*;
use lectern_transport_model::{ReceiverSetup, create_audio};

#[test]
fn two_hours_of_drift_keep_audio_on_time_and_in_lip_sync() {
    let duration = 7200 * SECOND;
    let mut setup = create_setup(Profile::Clear, duration + SECOND);
    setup.receiver_count = 1;
    let mut video = create_video(5 * SECOND, CAMERA_BYTE_COUNTS);
    video
        .iter_mut()
        .for_each(|frame| frame.capture_time += duration - 5 * SECOND);
    let transmission = setup.transmit_frames([create_audio(duration), video].concat());
    for drift_ppm in [-200, 200] {
        let reception = transmission.receive_frames(ReceiverSetup {
            drift_ppm,
            ..Default::default()
        });
        let outputs = reception.outputs.concat();
        assert_eq!(outputs.len(), transmission.frames.len());
        for (position, time) in outputs {
            let age = time - transmission.frames[position].capture_time;
            assert!(
                (363 * MILLISECOND..372 * MILLISECOND).contains(&age),
                "age of {age} us at {time} us"
            );
        }
    }
}

#[test]
fn counters_wrap_during_a_fade_and_a_late_join() {
    let mut setup = create_setup(Profile::Clear, 9 * SECOND);
    // The timestamp wraps at 2 s, as do the video's frame index and symbol sequence number.
    // The audio's frame index wraps at 0.6 s.
    setup.clock_offset = (1 << 32) * 100 / 9 - 2 * SECOND;
    setup.seed = u64::from(u32::MAX - 310) << 32 | u64::from(u32::MAX - 60);
    let transmission = setup.transmit_frames(create_lecture(9 * SECOND));
    for start in (700 * MILLISECOND..2600 * MILLISECOND).step_by(100_000) {
        for cut in [start..start + 200 * MILLISECOND, 0..start] {
            let receptions = [transmission.receive_frames(ReceiverSetup {
                cut,
                ..Default::default()
            })];
            assert_eq!(get_loss_percent(&receptions, Audio, start..8 * SECOND), 0.0);
            assert_eq!(
                get_loss_percent(&receptions, Video, start + SECOND..8 * SECOND),
                0.0
            );
            assert!(get_max_screen_delay(&receptions, SECOND..8 * SECOND) < SECOND);
        }
    }
}

#[test]
fn delayed_first_packets_cause_no_late_audio() {
    let mut setup = create_setup(Profile::Lossy, 20 * SECOND);
    setup.channel.jitter_ms = 10.0;
    setup.channel.reorder_percent = 30.0;
    let transmission = setup.transmit_frames(create_audio(20 * SECOND));
    for start in (SECOND..19 * SECOND).step_by(7000) {
        let lifetime = start..start + 300 * MILLISECOND;
        // The simulation checks the deadline of each output frame.
        let reception = transmission.receive_frames(ReceiverSetup {
            lifetime,
            ..Default::default()
        });
        assert!(reception.outputs[Audio as usize].len() > 15);
    }
}
