//! Streams that rest, change or compete.

use super::*;

#[test]
fn the_newest_picture_of_a_decoder_that_reorders_is_delivered() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(1, "60+40*N");
    let stream = encode_bytes(&format!(
        "{source} -frames:v 3 -c:v mpeg2video -q 2 -f mpegts"
    ));
    for (picture, level) in split_pictures(&stream).iter().zip([60, 100, 140]) {
        sender.send_bytes(picture);
        recorder.wait_for_level(level);
    }
    assert_eq!(recorder.list_levels().len(), 3);
}

#[test]
fn a_faint_line_is_delivered_although_no_picture_follows_it() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(25, "235-14*N*eq(Y,0)");
    sender.send_bytes(&encode_bytes(&format!(
        "{source} -frames:v 2 {X264} -qp 4 -f mpegts"
    )));
    recorder.wait_for_level(221);
}

#[test]
fn a_second_encoder_does_not_replace_one_that_sends_a_picture_a_second() {
    let (ingest, recorder, sender) = start_udp_screen();
    let encode_pictures = |rate, level| {
        let source = describe_gray_source(rate, level);
        split_pictures(&encode_bytes(&format!(
            "{source} -t 3 {X264} -g 1 -f mpegts"
        )))
    };
    let (slides, film) = (encode_pictures(1, "60+40*N"), encode_pictures(10, "220"));
    let second_sender = Sender::connect(sender.0.peer_addr().unwrap());
    for (slide, pictures) in slides.iter().zip(film.chunks(10)) {
        sender.send_bytes(slide);
        for picture in pictures {
            second_sender.send_bytes(picture);
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    wait_for_problem(&ingest, MediaKind::Screen, "a second encoder");
    let levels = recorder.list_levels();
    assert!(levels.iter().all(|&level| level < 200), "{levels:?}");
    recorder.wait_for_level(220);
}

/// The first encoder holds the port for 6 s after its only picture.
#[test]
fn an_encoder_that_waited_for_the_port_starts_with_its_current_picture() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let [slide, film] = [("40", 1), ("100+20*N", 5)].map(|(level, frame_count)| {
        let source = describe_gray_source(25, level);
        encode_bytes(&format!(
            "{source} -frames:v {frame_count} {X264} -qp 4 -f mpegts"
        ))
    });
    sender.send_bytes(&slide);
    Sender::connect(sender.0.peer_addr().unwrap()).send_bytes(&film);
    recorder.wait_for_level(180);
    let levels = recorder.list_levels();
    assert!(
        levels.iter().all(|level| !(50..170).contains(level)),
        "{levels:?}"
    );
}

#[test]
fn the_first_of_two_programs_with_one_map_pid_is_used() {
    let sources = ["60", "200"].map(|level| describe_gray_source(25, level));
    let mut stream = encode_bytes(&format!(
        "{} -t 1 -map 0 -map 1 {X264} -program st=0 -program st=1 -f mpegts",
        sources.join(" ")
    ));
    for packet in stream.chunks_mut(188) {
        match packet[1..3] {
            [0x40, 0] => {
                packet.copy_within(15..17, 19);
                let checksum = mpeg2ts_reader::mpegts_crc::sum32(&packet[5..21]);
                packet[21..25].copy_from_slice(&checksum.to_be_bytes());
            }
            [0x50, 1] => packet[2] = 0,
            _ => {}
        }
    }
    let (_ingest, recorder, sender) = start_udp_screen();
    sender.send_bytes(&stream);
    recorder.wait_for_level(60);
    assert_eq!(recorder.list_levels().len(), 1);
}

/// The encoders are suspended, which the station cannot tell from a screen that rests or from a failed computer.
#[test]
fn an_rtmp_encoder_may_rest_and_is_replaced_only_by_another() {
    use nix::sys::signal::{Signal, kill};

    std::thread::scope(|scope| {
        for is_replaced in [false, true] {
            scope.spawn(move || {
                let url = format!("rtmp://{}/live/key", allocate_address());
                let location = Location::parse(&url).unwrap().unwrap();
                let (_ingest, recorder) = start_ingest(location, CAMERA);
                let arguments = format!("-re {FLASH} -re {BEEP} {X264} -c:a aac -f flv {url}");
                let mut encoder = Encoder::connect(&arguments, &recorder);
                let id = nix::unistd::Pid::from_raw(encoder.0.id() as i32);
                kill(id, Signal::SIGSTOP).unwrap();
                std::thread::sleep(Duration::from_secs(14));
                if is_replaced {
                    return drop(Encoder::connect(&arguments, &recorder));
                }
                let picture_count = recorder.list_levels().len();
                kill(id, Signal::SIGCONT).unwrap();
                wait_until("the pictures continue", || {
                    assert_eq!(encoder.0.try_wait().unwrap(), None);
                    recorder.list_levels().get(picture_count + 25).copied()
                });
            });
        }
    });
}

#[test]
fn a_display_that_grows_is_captured_whole() {
    let display = format!(":{}", 60_000 + std::process::id() % 5000);
    let mut server = Command::new("Xvfb");
    server
        .arg(&display)
        .args("-screen 0 640x480x24 -nolisten unix -noreset -nolock".split(' '));
    let _server = Encoder(server.spawn().unwrap());
    let run_xrandr = |arguments: &str| {
        let mut command = Command::new("xrandr");
        command
            .args(["-display", &display])
            .args(arguments.split(' '));
        wait_until(arguments, || {
            command.output().unwrap().status.success().then_some(())
        });
    };
    run_xrandr("--newmode small 60 320 330 340 350 240 250 260 270");
    run_xrandr("--addmode screen small");
    run_xrandr("-s 320x240");
    let (_ingest, recorder) = start_ingest(Location::X11(display.clone()), &[MediaKind::Screen]);
    recorder.wait_for_picture(PictureSize::new(320, 240));
    run_xrandr("-s 640x480");
    recorder.wait_for_picture(PictureSize::new(640, 480));
}

/// The last PES packet of the tone is incomplete at the selection, so it is decoded after it.
#[test]
fn sound_that_arrived_before_its_selection_is_not_delivered() {
    let address = allocate_address();
    let (ingest, recorder) = start_ingest(Location::Udp(address.into()), CAMERA);
    let [tone, silence] =
        [("sine", 0), ("anullsrc=r=44100:cl=mono", 1)].map(|(source, offset_s)| {
            encode_bytes(&format!(
                "-f lavfi -i {source} -t 0.9 -output_ts_offset {offset_s} -c:a aac -f mpegts"
            ))
        });
    let sender = Sender::connect(address);
    ingest.select_media(MediaSet::default());
    let (start, end) = tone.split_at(tone.len() - 188);
    sender.send_bytes(start);
    wait_for_problem(&ingest, MediaKind::Video, "no picture is arriving");
    ingest.select_media(MediaSet::ALL);
    sender.send_bytes(&[end, &silence].concat());
    wait_until("the silence arrives", || {
        recorder.samples.lock().unwrap().get(24_000).copied()
    });
    let level = recorder.get_peak_level();
    assert!(level < 0.01, "{level}");
}

#[test]
fn a_slow_stream_with_b_frames_loses_no_picture() {
    let (_ingest, recorder, sender) = start_udp_screen();
    let source = describe_gray_source(1, "60+20*N");
    let options = "-frames:v 5 -c:v libx264 -sc_threshold 0 -b_strategy 0 -qp 10 -f mpegts";
    for picture in split_pictures(&encode_bytes(&format!("{source} {options}"))) {
        sender.send_bytes(&picture);
        std::thread::sleep(Duration::from_secs(1));
    }
    recorder.wait_for_level(140);
    assert_eq!(recorder.list_levels().len(), 5);
}
