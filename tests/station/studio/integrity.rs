//! A second station gets only whole pictures, and only those from the time on air.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use lectern_codec::{Picture, VideoDecoder};
use lectern_trace::scenario::Profile;
use lectern_types::{LocalTime, MediaKind, Slot};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::media::{RtpProbe, RtpSource, encode_clip, read_time};
use crate::network::{TIMEOUT, TestNetwork, run_to_success};
use crate::support::{spawn_process, wait_until};

fn decode_pictures(probe: &RtpProbe) -> Vec<Picture> {
    let mut decoder = VideoDecoder::new().unwrap();
    let frames = probe.get_frames_since(LocalTime::default());
    Vec::from_iter(frames.iter().flat_map(|frame| decoder.decode(&frame.data)))
}

/// Waits for a picture whose first luma sample has `level`, and returns that sample of each picture, without repetitions.
#[track_caller]
fn wait_for_level(probe: &RtpProbe, level: u8) -> Vec<u8> {
    wait_until(
        &format!("a picture of level {level} is output"),
        TIMEOUT,
        || {
            let pictures = decode_pictures(probe);
            let round_level = |picture: &Picture| (picture.get_planes()[0][0] + 5) / 10 * 10;
            let mut levels = Vec::from_iter(pictures.iter().map(round_level));
            levels.dedup();
            (levels.last() == Some(&level)).then_some(levels)
        },
    )
}

#[test]
fn no_picture_of_an_encoder_that_ended_before_the_grant_goes_on_air() {
    let mut network = TestNetwork::start(Profile::Clear, 2);
    let url = format!("udp://{}", network.allocate_address());
    let options = format!("--codec h264 --video-input {url} --screen-input {url}");
    let sender = network.start_station(0, &options);
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| {
        [MediaKind::Video, MediaKind::Screen].map(|kind| network.start_probe(slot, kind))
    });
    // With B-frames, the decoder holds the last pictures.
    let create_encoder = |level: u8, options: &str| {
        network.create_command(&format!(
            "ffmpeg -v error -re -f lavfi -i color=s=160x96,geq={level}:128:128 {options} \
             -c:v libx264 -preset superfast -g 10 -f mpegts {url}"
        ))
    };
    run_to_success(&mut create_encoder(60, "-t 1"));
    let probes = &probes[sender.acquire_floor().slot.index()];
    sleep(Duration::from_secs(1));
    let _encoder = spawn_process(&mut create_encoder(180, ""));
    for probe in probes {
        assert_eq!(wait_for_level(probe, 180), [180]);
    }

    // A still screen that is switched on again needs no change to be sent.
    sender.send_command("PATCH", "/api/floor", json!({"remove": ["screen"]}));
    sleep(Duration::from_secs(1));
    sender.send_command("PATCH", "/api/floor", json!({"add": ["screen"]}));
    probes[1].wait_for_frames(read_time(), 1);
}

#[test]
fn an_rtp_screen_sends_no_picture_that_it_had_replaced_long_before_the_grant() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let source = "color=s=160x96,geq=60+40*N:128:128";
    let clip = encode_clip(&network, source, "-bf 0 -sc_threshold 0 -frames:v 4");
    let address = network.allocate_address();
    let sender = network.start_station(0, &format!("--screen-input rtp://{address}"));
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    let (frames, frame_receiver) = std::sync::mpsc::channel();
    let _source = RtpSource::start(address, 1, frame_receiver.into_iter());
    clip[..3]
        .iter()
        .for_each(|frame| frames.send(frame.clone()).unwrap());
    sleep(Duration::from_secs(3));
    let probe = &probes[sender.acquire_floor().slot.index()];
    assert_eq!(wait_for_level(probe, 140), [140]);
    frames.send(clip[3].clone()).unwrap();
    assert_eq!(wait_for_level(probe, 180), [140, 180]);
}

#[test]
fn a_stopped_rtp_screen_that_the_station_cannot_decode_is_sent_with_its_short_chain() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(
        &network,
        "testsrc2=s=160x96",
        "-pix_fmt yuv444p -bf 0 -frames:v 3",
    );
    let address = network.allocate_address();
    let sender = network.start_station(0, &format!("--screen-input rtp://{address}"));
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    let _source = RtpSource::start(address, 1, clip.clone().into_iter());
    sleep(Duration::from_secs(3));
    let frames =
        probes[sender.acquire_floor().slot.index()].wait_for_frames(LocalTime::default(), 3);
    assert!(frames.iter().map(|frame| &frame.data).eq(&clip));
}

#[test]
fn no_mixed_slide_is_sent_from_a_faulty_network() {
    const SLIDE_COUNT: usize = 40;
    let mut network = TestNetwork::start(Profile::Clear, 2);
    // The top of each slide is noise, so that it takes several datagrams.
    run_to_success(&mut network.create_command(&format!(
        "ffmpeg -f lavfi -i color=s=160x96:r=5,geq='if(lt(Y,32),255*random(0),40+40*mod(N,5))':128:128 \
         -frames:v {SLIDE_COUNT} -c:v libx264 -tune zerolatency -g 4 -sc_threshold 0 -f mpegts slides.ts"
    )));
    let address = network.allocate_address();
    let options = format!("--codec h264 --screen-input udp://{address}");
    let sender = network.start_station(0, &options);
    let _receiver = network.start_receiver(1);
    let probe = network.start_probe(sender.acquire_floor().slot, MediaKind::Screen);

    let stream = std::fs::read(network.get_path("slides.ts")).unwrap();
    let mut datagrams = Vec::from_iter(stream.chunks(1316));
    let (mut random, clean_index) = (ChaCha8Rng::seed_from_u64(28), datagrams.len() * 3 / 4);
    for fault_index in 0..9 {
        let index = random.random_range(..clean_index);
        match fault_index % 3 {
            0 => _ = datagrams.remove(index),
            1 => datagrams.insert(index + 2, datagrams[index]),
            _ => datagrams.swap(index, index + 1),
        }
    }
    let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
    for datagram in datagrams {
        socket.send_to(datagram, address).unwrap();
        sleep(Duration::from_millis(if random.random_ratio(1, 20) {
            400
        } else {
            20
        }));
    }
    sender.wait_for_log("packets are lost");
    let pictures = wait_until("the last slide is output", TIMEOUT, || {
        let pictures = decode_pictures(&probe);
        (*pictures.last()?.get_planes()[0].last()? > 190).then_some(pictures)
    });
    for picture in &pictures {
        let samples = &picture.get_planes()[0][48 * 160..];
        let range = samples.iter().max().unwrap() - samples.iter().min().unwrap();
        assert!(
            range < 20 && (samples[0] + 10) % 40 < 20,
            "{range} {}",
            samples[0]
        );
    }
    assert!(pictures.len() >= 4);
}
