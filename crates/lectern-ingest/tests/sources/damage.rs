//! No picture is delivered from incomplete data.

use lectern_ingest::{Demuxer, TransportStreamDemuxer, write_packet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const KEYFRAME_PERIOD: usize = 10;
const PICTURE_COUNT: usize = 100;
/// The pictures from here on meet no fault.
const CLEAN_INDEX: usize = 70;

/// Returns each whole picture in `datagrams`, whose times are in milliseconds.
fn split_stream(datagrams: impl IntoIterator<Item = (i64, Vec<u8>)>) -> Vec<Vec<u8>> {
    let (mut demuxer, mut packets) = (TransportStreamDemuxer::default(), Vec::new());
    for (time_ms, datagram) in datagrams {
        let now = LocalTime::from_micros(time_ms * 1000);
        packets.extend(demuxer.push_bytes(now, &[]));
        packets.extend(demuxer.push_bytes(now, &datagram));
    }
    packets.retain(|packet| !packet.is_provisional());
    packets
        .iter()
        .map(|packet| write_packet(packet, 0))
        .collect()
}

/// Returns the datagrams of `pictures` as they arrive over a faulty network.
fn transmit_pictures(seed: u64, pictures: &[Vec<u8>]) -> Vec<(i64, Vec<u8>)> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let interval_ms = [33, 100, 300, 1000, 5000][random.random_range(..5_usize)];
    let datagram_bytes = [188, 1316, 1316, 1472][random.random_range(..4_usize)];
    // GStreamer sends only full datagrams, so the end of a picture waits for the next one.
    let is_flushed = random.random_bool(0.5);
    let (mut datagrams, mut buffer, mut time_ms) = (Vec::new(), Vec::<u8>::new(), 0);
    for (index, picture) in pictures.iter().enumerate() {
        time_ms = time_ms.max(index as i64 * interval_ms);
        buffer.extend(picture);
        let is_last = index + 1 == pictures.len();
        while buffer.len()
            >= if is_flushed || is_last {
                1
            } else {
                datagram_bytes
            }
        {
            let datagram = Vec::from_iter(buffer.drain(..datagram_bytes.min(buffer.len())));
            time_ms += 1;
            let mut delay_ms = 0;
            match random.random_range(0..100_000 / datagram_bytes) {
                _ if index >= CLEAN_INDEX => {}
                0 => continue,
                1 => datagrams.push((time_ms + random.random_range(0..8), datagram.clone())),
                2 => delay_ms = random.random_range(2..6),
                3 => time_ms += random.random_range(200..2000),
                _ => {}
            }
            datagrams.push((time_ms + delay_ms, datagram));
        }
    }
    datagrams.sort_by_key(|datagram| datagram.0);
    datagrams
}

#[test]
fn lost_duplicated_reordered_and_delayed_datagrams_yield_only_whole_reference_chains() {
    for codec in [
        X264,
        "-c:v mpeg2video -threads 1 -sc_threshold 1000000000",
        &format!("{X264} -omit_video_pes_length 0"),
    ] {
        let pictures = split_pictures(&encode_bytes(&format!(
            "-f lavfi -i testsrc2=s=320x180 -frames:v {PICTURE_COUNT} {codec} -g {KEYFRAME_PERIOD} -f mpegts"
        )));
        let expected = split_stream(pictures.iter().map(|picture| (0, picture.clone())));
        assert!(expected.len() >= PICTURE_COUNT - 1);
        let mut discarded_count = 0;
        for seed in 0..200 {
            let mut next_index = 0;
            let actual = split_stream(transmit_pictures(seed, &pictures));
            for picture in &actual {
                let index = expected.iter().position(|whole| whole == picture);
                let index =
                    index.unwrap_or_else(|| panic!("{codec}, seed {seed}: a mixed picture"));
                assert!(
                    index == next_index || index > next_index && index % KEYFRAME_PERIOD == 0,
                    "{codec}, seed {seed}: picture {index} in place of {next_index}"
                );
                next_index = index + 1;
            }
            // The last picture may still be provisional.
            let indices = actual
                .iter()
                .map(|picture| expected.iter().position(|whole| whole == picture));
            assert!(
                (expected[CLEAN_INDEX + KEYFRAME_PERIOD..PICTURE_COUNT - 1].iter())
                    .all(|whole| actual.contains(whole)),
                "{codec}, seed {seed}: {:?}",
                Vec::from_iter(indices.flatten())
            );
            discarded_count += expected.len() - actual.len();
        }
        assert!(discarded_count > 1000, "{discarded_count}");
    }
}

#[test]
fn duplicates_and_delays_cost_no_picture() {
    let stream = encode_bytes(&format!("-f lavfi -i testsrc2 -t 2 {X264} -f mpegts"));
    let datagrams = Vec::from_iter(stream.chunks(1316).map(<[u8]>::to_vec));
    let expected = split_stream(datagrams.iter().map(|datagram| (0, datagram.clone())));
    // A later duplicate may have the next continuity counter, and then counts as a loss.
    for distance in 0..2 {
        let arrivals = (0..datagrams.len()).flat_map(|index| {
            let time_ms = index as i64 / 40 * 300;
            [index, index.saturating_sub(distance)].map(|index| (time_ms, datagrams[index].clone()))
        });
        assert!(split_stream(arrivals) == expected, "{distance}");
    }
}

/// Returns slides of noise around the levels 60, 100, 140 and 180, of which the first and the last are keyframes.
fn encode_slides() -> Vec<Vec<u8>> {
    let source = describe_gray_source(1, "60+40*N+gt(Y,15)*50*random(0)");
    split_pictures(&encode_bytes(&format!(
        "{source} -frames:v 4 -c:v libx264 -tune zerolatency -threads 1 -g 3 -sc_threshold 0 -qp 10 -f mpegts"
    )))
}

/// Returns the range of the last transport packet of the picture in `bytes`.
fn find_last_packet(bytes: &[u8]) -> std::ops::Range<usize> {
    let mut packets = bytes.chunks(188);
    let index = packets.rposition(|packet| packet[1..3] == [1, 0]).unwrap();
    188 * index..188 * (index + 1)
}

#[test]
fn a_loss_is_named_and_the_picture_stays_until_a_keyframe() {
    // The continuity counter does not show the loss of 16 packets.
    for (lost_count, expected) in [(7, "packets are lost"), (16, "incomplete or damaged")] {
        let (ingest, recorder, sender) = start_udp_screen();
        let mut slides = encode_slides();
        sender.send_bytes(&slides[0]);
        recorder.wait_for_level(60);
        let end = find_last_packet(&slides[1]).start;
        slides[1].drain(end - 188 * lost_count..end);
        sender.send_bytes(&slides[1..3].concat());
        wait_for_problem(&ingest, MediaKind::Screen, expected);
        sender.send_bytes(&slides[3]);
        recorder.wait_for_level(180);
        assert_eq!(recorder.list_levels().len(), 2);
    }
}

#[test]
fn a_picture_waits_for_an_end_that_the_multiplexer_holds_back() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let slides = encode_slides();
    sender.send_bytes(&slides[0]);
    recorder.wait_for_level(60);
    let (start, end) = slides[1].split_at(find_last_packet(&slides[1]).start - 3 * 188);
    sender.send_bytes(start);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(recorder.list_levels().len(), 1);
    sender.send_bytes(end);
    recorder.wait_for_level(100);
}

#[test]
fn a_whole_picture_without_padding_does_not_wait_for_the_next() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let mut slides = encode_slides();
    // Zero bytes may follow a NAL unit, so they can replace the adaptation field.
    let range = find_last_packet(&slides[1]);
    let packet = &mut slides[1][range];
    if packet[3] & 0x20 != 0 {
        let field_bytes = usize::from(packet[4]) + 1;
        packet[3] &= !0x20;
        packet[4..4 + field_bytes].fill(0);
        packet[4..].rotate_left(field_bytes);
    }
    sender.send_bytes(&slides[..2].concat());
    recorder.wait_for_level(100);
}

/// Returns the lowest luma of the pictures after a loss in H.265 with intra refresh. The source has
/// 200 there, and a decoder starts from 128.
fn measure_level_after_intra_refresh() -> u8 {
    let (_ingest, recorder, sender) = start_udp_screen();
    let mut pictures = split_pictures(&encode_bytes(&format!(
        "{} -frames:v 60 -c:v libx265 -preset ultrafast -tune zerolatency \
         -x265-params log-level=0:keyint=10:intra-refresh=1:repeat-headers=1:scenecut=0 -f mpegts",
        describe_gray_source(25, "if(lt(N,13),60,200)")
    )));
    sender.send_bytes(&pictures[..13].concat());
    recorder.wait_for_level(60);
    pictures.drain(..14);
    sender.send_bytes(&pictures.concat());
    recorder.wait_for_level(200);
    let pictures = recorder.pictures.lock().unwrap();
    let planes = pictures.iter().map(|entry| entry.1.get_planes()[0]);
    *planes
        .filter(|samples| samples[0] > 100)
        .flatten()
        .min()
        .unwrap()
}

#[test]
fn h265_with_intra_refresh_resumes_one_refresh_after_a_loss() {
    assert!(measure_level_after_intra_refresh() > 132);
}

#[test]
#[should_panic(expected = "a picture had gray remains after the refresh")]
fn known_issue_x265_intra_refresh_leaves_remains_of_a_loss() {
    assert!(
        measure_level_after_intra_refresh() > 190,
        "a picture had gray remains after the refresh"
    );
}

/// Leaves no gap in the continuity counters, as the loss of any multiple of 16 packets does.
fn remove_picture(pictures: &mut Vec<Vec<u8>>, picture_index: usize) {
    pictures.remove(picture_index);
    let packets = (pictures.iter_mut())
        .flat_map(|picture| picture.chunks_mut(188))
        .filter(|packet| [packet[1] & 0x1f, packet[2]] == [1, 0]);
    for (index, packet) in packets.enumerate() {
        packet[3] = packet[3] & 0xf0 | (index % 16) as u8;
    }
}

#[test]
fn h265_picture_that_refers_to_a_picture_of_16_lost_packets_is_withheld() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(1, "60+40*N+gt(Y,15)*50*random(0)");
    let mut slides = split_pictures(&encode_bytes(&format!(
        "{source} -frames:v 4 -c:v libx265 -preset ultrafast -tune zerolatency \
         -x265-params log-level=0:keyint=3:scenecut=0:qp=10:wpp=0:pools=none -f mpegts"
    )));
    remove_picture(&mut slides, 1);
    sender.send_bytes(&slides.concat());
    recorder.wait_for_level(180);
    assert_eq!(recorder.list_levels().len(), 2);
}

#[test]
fn h265_picture_over_250_after_a_lost_one_is_withheld() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(60, "if(eq(N,0),60,if(lt(N,400),100,180))");
    let mut pictures = split_pictures(&encode_bytes(&format!(
        "{source} -frames:v 405 -c:v libx265 -preset ultrafast -tune zerolatency \
         -x265-params log-level=0:keyint=400:scenecut=0:pools=none -f mpegts"
    )));
    remove_picture(&mut pictures, 1);
    sender.send_bytes(&pictures[0]);
    recorder.wait_for_level(60);
    for picture in &pictures[1..] {
        sender.send_bytes(picture);
        std::thread::sleep(Duration::from_secs(1) / 60);
    }
    recorder.wait_for_level(180);
    let is_expected = |level: &u8| {
        [60, 100, 180]
            .iter()
            .any(|source| level.abs_diff(*source) <= 2)
    };
    assert!(
        recorder.list_levels().iter().all(is_expected),
        "a picture without its reference was delivered"
    );
}

#[test]
fn h265_with_intra_refresh_resumes_after_a_loss_that_only_the_decoder_notices() {
    assert_intra_refresh_resumes("");
}

/// As in an MP4 file, only the first picture has parameter sets.
#[test]
fn x265_with_an_unmarked_intra_refresh_resumes_after_a_lost_picture() {
    assert_intra_refresh_resumes("-flags +global_header");
}

fn assert_intra_refresh_resumes(options: &str) {
    let (_ingest, recorder, sender) = start_udp_screen();
    let mut pictures = split_pictures(&encode_bytes(&format!(
        "{} -frames:v 300 -c:v libx265 -preset ultrafast -tune zerolatency {options} \
         -x265-params log-level=0:keyint=10:intra-refresh=1:scenecut=0:pools=none -f mpegts",
        describe_gray_source(60, "if(eq(N,0),60,200)")
    )));
    remove_picture(&mut pictures, 1);
    sender.send_bytes(&pictures[0]);
    recorder.wait_for_level(60);
    for picture in &pictures[1..] {
        sender.send_bytes(picture);
        std::thread::sleep(Duration::from_secs(1) / 60);
    }
    recorder.wait_for_level(200);
}

#[test]
fn h265_with_parameter_sets_in_every_picture_waits_for_a_keyframe_after_a_loss() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let mut pictures = split_pictures(&encode_bytes(&format!(
        "{} -frames:v 25 -c:v libx265 -preset ultrafast -tune zerolatency -flags +global_header \
         -x265-params log-level=0:keyint=20:scenecut=0:pools=none -bsf:v dump_extra=freq=all -f mpegts",
        describe_gray_source(25, "if(eq(N,0),60,if(lt(N,20),100,180))")
    )));
    sender.send_bytes(&pictures[0]);
    recorder.wait_for_level(60);
    pictures.drain(..2);
    sender.send_bytes(&pictures.concat());
    recorder.wait_for_level(180);
    let levels = recorder.list_levels();
    let is_expected = |level: &u8| level.abs_diff(60) <= 2 || level.abs_diff(180) <= 2;
    assert!(levels.iter().all(is_expected), "{levels:?}");
}

/// The continuity counter does not show the loss of 16 packets, and H.265 has no check of its own.
#[test]
#[should_panic(expected = "a picture with a hole was delivered")]
fn known_issue_h265_picture_that_lacks_16_packets_is_delivered() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(1, "60+40*N+gt(Y,15)*50*random(0)");
    let mut slides = split_pictures(&encode_bytes(&format!(
        "{source} -frames:v 4 -c:v libx265 -preset ultrafast -tune zerolatency \
         -x265-params log-level=0:keyint=3:scenecut=0:qp=10:wpp=0:pools=none -f mpegts"
    )));
    let end = find_last_packet(&slides[1]).start;
    slides[1].drain(end - 188 * 16..end);
    sender.send_bytes(&slides.concat());
    recorder.wait_for_level(180);
    assert_eq!(
        recorder.list_levels().len(),
        2,
        "a picture with a hole was delivered"
    );
}
