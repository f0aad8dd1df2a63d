//! A second station gets only whole pictures, and only those from the time on air.

use std::net::UdpSocket;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lectern_codec::{Picture, VideoDecoder};
use lectern_rtp::Packetizer;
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

/// Its encoder's socket is connected, and so accepts datagrams only from the input's port.
#[test]
fn a_resting_rtp_screen_that_is_encoded_again_keeps_its_colors() {
    const LIMITED_BT709_RED: [u8; 3] = [63, 102, 240];
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let clip = encode_clip(
        &network,
        "color=s=160x96,geq=81:90:240",
        "-pix_fmt yuvj420p -colorspace bt470bg -bf 0 -frames:v 2",
    );
    let address = network.allocate_address();
    let sender = network.start_station(0, &format!("--screen-input rtp://{address}"));
    let _receiver = network.start_receiver(1);
    let probes = Slot::ALL.map(|slot| network.start_probe(slot, MediaKind::Screen));
    let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
    socket.connect(address).unwrap();
    let mut packetizer = Packetizer::new(MediaKind::Screen, 1, 0);
    for (frame, timestamp) in clip.iter().zip([0, 3000]) {
        for packet in packetizer.packetize_frame(timestamp, frame) {
            socket.send(&packet).unwrap();
        }
    }
    sleep(Duration::from_secs(7));
    let probe = &probes[sender.acquire_floor().slot.index()];
    let picture = wait_until("a picture is output", TIMEOUT, || {
        decode_pictures(probe).pop()
    });
    let color = picture.get_planes().map(|samples| samples[0]);
    let mut pairs = color.into_iter().zip(LIMITED_BT709_RED);
    assert!(
        pairs.all(|(actual, expected)| actual.abs_diff(expected) <= 4),
        "{color:?}"
    );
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
    let (_frames, frame_receiver) = std::sync::mpsc::channel();
    let _source = RtpSource::start(address, 1, clip.clone().into_iter().chain(frame_receiver));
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
    assert_whole_slides(&probe, 4);
}

/// Returns the datagrams of `stream`, each with the time at which a network with faults delivers it.
/// A datagram is sent once it is full. The last quarter of the stream meets no fault.
fn schedule_datagrams(stream: &[u8], picture_rate: f64, seed: u64) -> Vec<(Duration, &[u8])> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut picture_count = 0;
    let mut datagrams = Vec::from_iter(stream.chunks(1316).map(|datagram| {
        let packets = datagram.chunks(188);
        picture_count += packets.filter(|packet| packet[1..3] == [0x41, 0]).count();
        let time_s = picture_count.saturating_sub(1) as f64 / picture_rate;
        (Duration::from_secs_f64(time_s), datagram)
    }));
    let fault_range = datagrams.len() / 4..datagrams.len() * 5 / 8;
    for fault_index in 0..4 * (1 + datagrams.len() / 200) {
        let index = random.random_range(fault_range.clone());
        match fault_index % 4 {
            0 => _ = datagrams.remove(index),
            1 => datagrams.insert(index + 2, datagrams[index]),
            2 => datagrams.swap(index, index + 1),
            _ => datagrams[index].0 += Duration::from_millis(400),
        }
    }
    datagrams
}

/// Four studios send at once. The rest of a delayed datagram's stream waits behind it.
#[test]
fn no_mixed_picture_is_sent_from_a_faulty_network_at_any_picture_rate() {
    /// The pictures a second, their number, and the period of the keyframes.
    const STREAMS: [(f64, usize, usize); 4] =
        [(0.2, 5, 2), (1.0, 20, 3), (5.0, 100, 5), (30.0, 600, 15)];
    let seed = std::env::var("DATAGRAM_SEED").map_or(28, |text| text.parse().unwrap());
    let mut network = TestNetwork::start(Profile::Clear, 4);
    let _receiver = network.start_receiver(4);
    let studios = Vec::from_iter(STREAMS.iter().enumerate().map(|(index, stream)| {
        let (rate, count, period) = stream;
        // The top is noise, so that a picture takes several datagrams. The last one has a level of its own.
        run_to_success(&mut network.create_command(&format!(
            "ffmpeg -f lavfi -i color=s=160x96:r={rate},geq='if(lt(Y,32),255*random(0),if(eq(N+1,{count}),200,40+40*mod(N,4)))':128:128 \
             -frames:v {count} -c:v libx264 -tune zerolatency -threads 1 -qp 26 -g {period} -sc_threshold 0 -f mpegts {index}.ts"
        )));
        let address = network.allocate_address();
        let options = format!("--codec h264 --screen-input udp://{address}");
        (network.start_station(index, &options), address, *rate)
    }));
    std::thread::scope(|scope| {
        let probes = Slot::ALL.map(|slot| Arc::new(network.start_probe(slot, MediaKind::Screen)));
        for (index, (sender, address, rate)) in studios.iter().enumerate() {
            let probe = probes[sender.acquire_floor().slot.index()].clone();
            let stream = std::fs::read(network.get_path(&format!("{index}.ts"))).unwrap();
            scope.spawn(move || {
                let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
                let start_time = Instant::now();
                for (time, datagram) in schedule_datagrams(&stream, *rate, 4 * seed + index as u64)
                {
                    sleep(time.saturating_sub(start_time.elapsed()));
                    socket.send_to(datagram, address).unwrap();
                }
                sender.wait_for_log("packets are lost");
                assert_whole_slides(&probe, 2);
            });
        }
    });
}

/// Waits for the slide of level 200. Below its noise, each picture must have the level of one slide.
fn assert_whole_slides(probe: &RtpProbe, min_picture_count: usize) {
    let pictures = wait_until("the last slide is output", TIMEOUT, || {
        let pictures = decode_pictures(probe);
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
    assert!(pictures.len() >= min_picture_count);
}
