//! Synthetic frame sequences and shorthands for running them.

use std::ops::Range;

use lectern_trace::scenario::Profile;
use lectern_trace::{MILLISECOND, Micros, SECOND};
use lectern_types::MediaKind;

use lectern_transport_model::{
    ReceiverSetup, Reception, Setup, SourceFrame, Transmission, create_audio,
};

/// Returns 30 frames/s in three temporal layers. `byte_counts` is by keyframe, then layer.
pub fn create_video(duration: Micros, byte_counts: [usize; 4]) -> Vec<SourceFrame> {
    let create_frame = |index: i64| {
        let class = [28, 4, 2, 1]
            .iter()
            .position(|period| index % period == 0)
            .unwrap();
        SourceFrame {
            kind: MediaKind::Video,
            capture_time: index * SECOND / 30,
            encode_delay: 20 * MILLISECOND,
            byte_count: byte_counts[class],
            reference_distance: [0, 4, 2, 1][class],
            is_discardable: class == 3,
            is_scene_change: false,
            is_change: false,
            content_class: None,
        }
    };
    (0..duration * 30 / SECOND).map(create_frame).collect()
}

/// Frame sizes of 1.5 Mbit/s video.
pub const CAMERA_BYTE_COUNTS: [usize; 4] = [33_000, 9_500, 5_500, 3_200];

pub fn create_slide(capture_time: Micros, byte_count: usize) -> SourceFrame {
    SourceFrame {
        kind: MediaKind::Screen,
        capture_time,
        encode_delay: 50 * MILLISECOND,
        byte_count,
        reference_distance: 0,
        is_discardable: false,
        is_scene_change: true,
        is_change: true,
        content_class: None,
    }
}

/// Returns audio, video, and a slide of 60 packets every 5 s.
pub fn create_lecture(duration: Micros) -> Vec<SourceFrame> {
    let slide_times = (0..duration).step_by(5 * SECOND as usize);
    let slides = slide_times.map(|time| create_slide(time, 80_000)).collect();
    [
        create_audio(duration),
        create_video(duration, CAMERA_BYTE_COUNTS),
        slides,
    ]
    .concat()
}

pub fn create_setup(profile: Profile, duration: Micros) -> Setup {
    Setup {
        channel: profile.into(),
        seed: 1,
        receiver_count: 10,
        duration,
        ..Setup::default()
    }
}

pub fn receive_everywhere(transmission: &Transmission) -> Vec<Reception<'_>> {
    let setups = (0..transmission.setup.receiver_count).map(|station| ReceiverSetup {
        station,
        ..Default::default()
    });
    setups
        .map(|setup| transmission.receive_frames(setup))
        .collect()
}

pub fn get_loss_percent(
    receptions: &[Reception<'_>],
    kind: MediaKind,
    period: Range<Micros>,
) -> f64 {
    let losses: Vec<bool> = receptions
        .iter()
        .flat_map(|reception| reception.get_losses(kind, period.clone()))
        .collect();
    assert!(
        !losses.is_empty(),
        "no {kind:?} frame was captured in {period:?}"
    );
    100.0 * losses.iter().filter(|&&is_lost| is_lost).count() as f64 / losses.len() as f64
}

pub fn get_max_screen_delay(receptions: &[Reception<'_>], period: Range<Micros>) -> Micros {
    receptions
        .iter()
        .flat_map(|reception| reception.get_screen_delays(period.clone()))
        .max()
        .unwrap()
}
