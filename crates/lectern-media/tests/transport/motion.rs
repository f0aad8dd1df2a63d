//! Moving screens with rare keyframes.

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_transport_model::{ReceiverSetup, Reception, SourceFrame, Transmission, create_audio};
use lectern_types::{ContentClass, MediaKind};

use crate::clips::*;

const DURATION: Micros = 15 * SECOND;

/// Sends a camera and a screen at 30 frames/s. Each has the frames per keyframe, and the bytes of
/// a keyframe and of a delta frame.
fn transmit_streams(streams: [(i64, usize, usize); 2]) -> Transmission {
    let mut frames = create_audio(DURATION);
    for (kind, (chain_length, keyframe_bytes, delta_bytes)) in [MediaKind::Video, MediaKind::Screen]
        .into_iter()
        .zip(streams)
    {
        frames.extend((0..DURATION * 30 / SECOND).map(|index| {
            let is_keyframe = index % chain_length == 0;
            SourceFrame {
                kind,
                encode_delay: 15 * MILLISECOND,
                reference_distance: (!is_keyframe).into(),
                is_scene_change: false,
                content_class: (kind == MediaKind::Screen).then_some(ContentClass::Moving),
                ..create_slide(
                    index * SECOND / 30,
                    if is_keyframe {
                        keyframe_bytes
                    } else {
                        delta_bytes
                    },
                )
            }
        }));
    }
    let mut setup = create_setup(Profile::Lossy, DURATION);
    setup.channel.loss_percent = [5.0; 2].into();
    setup.transmit_frames(frames)
}

/// Returns one reception for each start of a 200 ms fade, over several chains.
fn sweep_fade(transmission: &Transmission) -> Vec<Reception<'_>> {
    let starts = (6 * SECOND..11 * SECOND).step_by(41_000).enumerate();
    starts
        .map(|(index, start)| {
            transmission.receive_frames(ReceiverSetup {
                station: index % transmission.setup.receiver_count,
                cut: start..start + 200 * MILLISECOND,
                ..Default::default()
            })
        })
        .collect()
}

#[test]
fn fade_never_makes_a_full_rate_screen_stale_at_any_keyframe_interval() {
    for screen in [
        (21, 95_000, 3500),
        (30, 60_000, 6300),
        (45, 60_000, 6900),
        (60, 45_000, 7400),
    ] {
        let transmission = transmit_streams([(40, 32_000, 5400), screen]);
        let delay = get_max_screen_delay(&sweep_fade(&transmission), 4 * SECOND..12 * SECOND);
        assert!(
            delay < 1900 * MILLISECOND,
            "delay of {delay} us with {screen:?}"
        );
    }
}

#[test]
fn spare_capacity_repairs_both_streams_without_a_keyframe() {
    let transmission = transmit_streams([(75, 30_000, 2600), (69, 35_000, 2800)]);
    let receptions = sweep_fade(&transmission);
    let period = 4 * SECOND..12 * SECOND;
    let mut delays: Vec<_> = (receptions.chunks(1))
        .map(|reception| get_max_screen_delay(reception, period.clone()))
        .collect();
    delays.sort_unstable();
    let (median, max) = (delays[delays.len() / 2], delays[delays.len() - 1]);
    assert!(
        median < 620 * MILLISECOND && max < SECOND,
        "median of {median} us, maximum of {max} us"
    );
    // The period is 8 s, so 1% of it is 80 ms.
    let video_ms = 80.0 * get_loss_percent(&receptions, MediaKind::Video, period);
    assert!(video_ms < 80.0, "{video_ms} ms of video");
}
