//! The sound and the pictures of an input depend neither on each other nor on the input's history.
//!
//! `LECTERN_TRACK_SEED` selects other seeds than the default ones.

mod feed;
mod plan;
mod reception;

use std::thread::sleep;
use std::time::Duration;

use lectern_trace::scenario::Profile;
use lectern_types::MediaKind::{self, Audio, Screen, Video};
use lectern_types::{LocalTime, Slot};
use plan::{PICTURE, SOUND, Segment, draw_segments};

use crate::media::read_time;
use crate::network::TestNetwork;

/// The time in which the last frame passes the input's buffer and the channel.
const DELIVERY_TIME: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq)]
enum Input {
    Udp,
    UdpFromOnePort,
    Srt,
    Rtmp,
    Rtp,
    /// A file with this name, which is all segments joined.
    File(&'static str),
}

/// Feeds `segments` to the audio and the `kind` input of one station, and checks the output of another.
fn check_input(input: Input, kind: MediaKind, segments: &[Segment]) {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let [address, mut second_address] = [(); 2].map(|()| network.allocate_address());
    let location = match input {
        Input::Udp | Input::UdpFromOnePort => format!("udp://{address}"),
        Input::Srt => format!("srt://{address}"),
        Input::Rtmp => format!("rtmp://{address}/live/key"),
        Input::Rtp => format!("rtp://{address}"),
        Input::File(name) => {
            let parts = segments.iter().flat_map(|segment| {
                let options = name
                    .ends_with(".ts")
                    .then(|| feed::build_timestamp_options(segment));
                feed::encode_segment(&network, segment, name, &options.unwrap_or_default())
            });
            std::fs::write(network.get_path(name), Vec::from_iter(parts)).unwrap();
            name.into()
        }
    };
    let picture_location = match input {
        Input::Rtp => format!("rtp://{second_address}"),
        _ => location.clone(),
    };
    let options = format!(
        "--codec h264 --audio-input {location} --{}-input {picture_location}",
        kind.as_str()
    );
    let sender = network.start_station(0, &options);
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| [Audio, kind].map(|kind| network.start_probe(slot, kind)));
    let slot = sender.acquire_floor().slot;
    let start_time = read_time();
    match input {
        Input::File(_) => sleep(Duration::from_secs(
            segments.last().unwrap().seconds.end as u64,
        )),
        Input::Rtp => feed::send_rtp(&network, segments, [address, second_address]),
        _ => {
            if input != Input::UdpFromOnePort {
                second_address.set_port(0);
            }
            feed::send_stream(&network, segments, &location, second_address);
        }
    }
    sleep(DELIVERY_TIME);
    let frames = probes[slot.index()]
        .each_ref()
        .map(|probe| probe.get_frames_since(LocalTime::default()));
    reception::check_reception(segments, kind, frames, start_time);
}

/// Checks two consecutive seeds side by side, one with each of `kinds`.
fn check_seeds(input: Input, kinds: [MediaKind; 2], segment_count: usize) {
    let first_seed = std::env::var("LECTERN_TRACK_SEED").map_or(0, |seed| seed.parse().unwrap());
    std::thread::scope(|scope| {
        for (seed, kind) in (first_seed..).zip(kinds) {
            scope.spawn(move || check_input(input, kind, &draw_segments(seed)[..segment_count]));
        }
    });
}

#[test]
fn random_tracks_over_udp() {
    check_seeds(Input::Udp, [Video, Screen], 3);
}

#[test]
fn random_tracks_over_udp_from_one_port() {
    check_seeds(Input::UdpFromOnePort, [Screen, Video], 3);
}

#[test]
fn random_tracks_over_srt_with_bursts_of_sound() {
    check_seeds(Input::Srt, [Video, Video], 3);
}

#[test]
fn random_tracks_over_rtmp() {
    check_seeds(Input::Rtmp, [Video, Video], 3);
}

#[test]
fn random_tracks_over_rtp() {
    check_seeds(Input::Rtp, [Video, Video], 3);
}

#[test]
fn random_tracks_in_a_transport_stream_file() {
    check_seeds(Input::File("film.ts"), [Video, Screen], 3);
}

#[test]
fn random_tracks_in_a_matroska_file() {
    check_seeds(Input::File("film.mkv"), [Screen, Video], 1);
}

#[test]
fn sound_is_heard_from_an_encoder_that_first_had_none() {
    let segments = &[
        Segment::new(0..2).with_gap(SOUND, 0.0..2.0),
        Segment {
            is_restart: true,
            ..Segment::new(2..6)
        },
    ];
    std::thread::scope(|scope| {
        for input in [Input::UdpFromOnePort, Input::Srt, Input::Rtmp] {
            scope.spawn(move || check_input(input, Video, segments));
        }
    });
}

#[test]
fn a_long_pause_of_one_track_does_not_cut_the_other() {
    let segment = Segment::new(0..14)
        .with_gap(PICTURE, 1.5..6.5)
        .with_gap(SOUND, 7.5..12.5);
    check_input(Input::Udp, Video, &[segment]);
}

#[test]
fn timestamps_that_step_back_by_six_seconds_freeze_nothing() {
    check_input(Input::Udp, Video, &[Segment::new(0..6), Segment::new(6..9)]);
}

#[test]
fn one_picture_a_second_is_in_sync() {
    let segment = Segment {
        picture_rate: 1.0,
        ..Segment::new(0..8)
    };
    check_input(Input::Udp, Screen, &[segment]);
}

#[test]
fn a_clip_with_a_picture_every_five_seconds_keeps_its_sound() {
    let segment = Segment {
        picture_rate: 0.2,
        ..Segment::new(0..15)
    };
    check_input(Input::File("film.mp4"), Screen, &[segment]);
}
