//! Real encoders and files, decoded by a real ffmpeg.

mod clips;
mod damage;
mod streams;

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lectern_ingest::{Ingest, Location, Sink, check_location};
use lectern_picture::{Picture, PictureSize};
use lectern_types::{LocalTime, MediaKind, MediaSet};
use tempfile::TempDir;

/// A picture that is white, and a tone that sounds, from 0.6 to 0.8 s of each second.
const FLASH: &str =
    "-f lavfi -i color=black:s=320x240:r=25,negate=enable='between(mod(t,1),0.59,0.79)'";
const BEEP: &str = "-f lavfi -i aevalsrc='0.5*sin(4000*t)*between(mod(t,1),0.6,0.8)':s=44100";
const X264: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1";
const CAMERA: &[MediaKind] = &[MediaKind::Audio, MediaKind::Video];

struct Recorder {
    start: Instant,
    pictures: Mutex<Vec<(LocalTime, Arc<Picture>)>>,
    samples: Mutex<Vec<(LocalTime, f32)>>,
}

impl Sink for Recorder {
    fn read_time(&self) -> LocalTime {
        LocalTime::default() + self.start.elapsed()
    }

    fn push_picture(&self, _: MediaKind, time: LocalTime, picture: Arc<Picture>) {
        assert!(time <= self.read_time());
        self.pictures.lock().unwrap().push((time, picture));
    }

    fn push_samples(&self, time: LocalTime, samples: &[f32]) {
        let times = (0..).map(|index| time + Duration::from_secs(index) / 48_000);
        self.samples
            .lock()
            .unwrap()
            .extend(times.zip(samples.iter().copied()));
    }
}

impl Recorder {
    fn wait_for_picture(&self, size: PictureSize) -> Arc<Picture> {
        wait_until(&format!("a picture of {size} arrives"), || {
            let picture = self.pictures.lock().unwrap().last()?.1.clone();
            (picture.get_size() == size).then_some(picture)
        })
    }

    /// Returns the luma of the first sample of each picture.
    fn list_levels(&self) -> Vec<u8> {
        let pictures = self.pictures.lock().unwrap();
        Vec::from_iter(pictures.iter().map(|entry| entry.1.get_planes()[0][0]))
    }

    #[track_caller]
    fn wait_for_level(&self, level: u8) {
        wait_until(&format!("a picture of level {level} arrives"), || {
            (self.list_levels().last()?.abs_diff(level) <= 2).then_some(())
        });
    }

    fn get_peak_level(&self) -> f32 {
        let samples = self.samples.lock().unwrap();
        samples.iter().fold(0.0, |peak, sample| sample.1.max(peak))
    }

    /// Returns by how much the fourth flash or a later one follows its beep, in milliseconds.
    fn measure_lip_sync(&self) -> i64 {
        let flash_time = wait_until("four flashes arrive", || {
            let pictures = self.pictures.lock().unwrap();
            let is_white = |picture: &Picture| picture.get_planes()[0][0] > 128;
            let pairs = pictures.windows(2);
            let mut flashes = pairs.filter(|pair| !is_white(&pair[0].1) && is_white(&pair[1].1));
            Some(flashes.nth(3)?[1].0)
        });
        let beep_time = wait_until("the beep arrives", || {
            let earliest_time = flash_time - Duration::from_millis(500);
            let samples = self.samples.lock().unwrap();
            let is_beep = |sample: &&(LocalTime, f32)| sample.0 > earliest_time && sample.1 > 0.2;
            Some(samples.iter().find(is_beep)?.0)
        });
        (flash_time.as_micros() - beep_time.as_micros()) / 1000
    }
}

fn start_ingest(location: Location, kinds: &[MediaKind]) -> (Ingest, Arc<Recorder>) {
    let recorder = Arc::new(Recorder {
        start: Instant::now(),
        pictures: Mutex::default(),
        samples: Mutex::default(),
    });
    let media = MediaSet::from_iter(kinds.iter().copied());
    (
        Ingest::start(location, media, recorder.clone()).unwrap(),
        recorder,
    )
}

#[track_caller]
fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(25);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn wait_for_problem(ingest: &Ingest, kind: MediaKind, text: &str) {
    wait_until(text, || ingest.get_problem(kind)?.find(text));
}

struct Encoder(Child);

impl Encoder {
    fn start(arguments: &str) -> Self {
        let mut command = Command::new("ffmpeg");
        command
            .args(["-v", "error", "-y"])
            .args(arguments.split_whitespace());
        Self(command.stdin(Stdio::null()).spawn().unwrap())
    }

    /// Starts the encoder again until the listener has opened its port.
    fn connect(arguments: &str, recorder: &Recorder) -> Self {
        let (mut encoder, start_time) = (Self::start(arguments), recorder.read_time());
        wait_until("the encoder connects", || {
            if encoder.0.try_wait().unwrap().is_some() {
                encoder = Self::start(arguments);
            }
            let time = recorder.samples.lock().unwrap().last()?.0;
            (time > start_time + Duration::from_secs(1)).then_some(())
        });
        encoder
    }
}

impl Drop for Encoder {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn encode_file(path: &Path, arguments: &str) -> Location {
    let mut encoder = Encoder::start(&format!("{arguments} file:{}", path.display()));
    assert!(encoder.0.wait().unwrap().success());
    Location::File(path.into())
}

/// Returns what ffmpeg writes with `arguments`.
fn encode_bytes(arguments: &str) -> Vec<u8> {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("output");
    encode_file(&path, arguments);
    std::fs::read(path).unwrap()
}

/// Returns the arguments of a gray source whose luma is the expression `level`.
fn describe_gray_source(rate: u32, level: &str) -> String {
    format!("-f lavfi -i color=s=160x96:r={rate},geq='{level}':128:128")
}

/// Splits a transport stream of ffmpeg's before the start of each picture but the first.
fn split_pictures(stream: &[u8]) -> Vec<Vec<u8>> {
    let groups = (stream.as_chunks::<188>().0).chunk_by(|_, next| next[1..3] != [0x41, 0]);
    let mut parts = Vec::from_iter(groups.map(|packets| packets.concat()));
    let tables = parts.remove(0);
    parts[0].splice(..0, tables);
    parts
}

/// An encoder's socket.
struct Sender(UdpSocket);

impl Sender {
    fn connect(address: SocketAddr) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(address).unwrap();
        Self(socket)
    }

    fn send_bytes(&self, bytes: &[u8]) {
        for datagram in bytes.chunks(7 * 188) {
            self.0.send(datagram).unwrap();
        }
    }
}

fn start_udp_screen() -> (Ingest, Arc<Recorder>, Sender) {
    let address = allocate_address();
    let (ingest, recorder) = start_ingest(Location::Udp(address.into()), &[MediaKind::Screen]);
    (ingest, recorder, Sender::connect(address))
}

/// Returns a loopback address that is private to this process. A socket that probed for a free port
/// could live on in a child that another thread is starting.
fn allocate_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(12_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    (
        [127, 0x80 | high, middle, low],
        NEXT_PORT.fetch_add(1, Ordering::Relaxed),
    )
        .into()
}

#[test]
fn a_transport_stream_stays_in_sync_and_survives_a_restart_with_other_codecs() {
    let address = allocate_address();
    let (ingest, recorder) = start_ingest(Location::Udp(address.into()), CAMERA);
    let start_encoder =
        |options: &str| Encoder::start(&format!("-re {options} -f mpegts udp://{address}"));
    let encoder = start_encoder(&format!("{FLASH} -re {BEEP} {X264} -g 250 -c:a aac -ac 2"));
    let offset_ms = recorder.measure_lip_sync();
    assert!(offset_ms.abs() < 45, "{offset_ms}");
    assert_eq!(ingest.get_problem(MediaKind::Audio), None);

    let second_encoder = start_encoder(&format!("{FLASH} -s 160x120"));
    wait_for_problem(&ingest, MediaKind::Video, "a second encoder");
    recorder.wait_for_picture(PictureSize::new(320, 240));
    drop((encoder, second_encoder));
    wait_for_problem(&ingest, MediaKind::Video, "no picture is arriving");

    let _encoder = start_encoder(&format!(
        "{FLASH} -s 720x576 -aspect 16:9 -c:v mpeg2video -g 600"
    ));
    recorder.wait_for_picture(PictureSize::new(1024, 576));
    wait_for_problem(&ingest, MediaKind::Audio, "has no sound");
}

#[test]
fn srt_and_rtmp_stay_in_sync_and_accept_the_next_encoder() {
    let cases = [
        ("mpegts", format!("srt://{}", allocate_address())),
        ("flv", format!("rtmp://{}/live/key", allocate_address())),
    ];
    std::thread::scope(|scope| {
        for (format, url) in cases {
            scope.spawn(move || {
                let location = Location::parse(&url).unwrap().unwrap();
                let (_ingest, recorder) = start_ingest(location, CAMERA);
                let connect_encoder = |size: &str| {
                    let options =
                        format!("-vf scale={size},setsar=1 -c:v libx264 -preset superfast -threads 1 -c:a aac");
                    let arguments = format!("-re {FLASH} -re {BEEP} {options} -f {format} {url}");
                    Encoder::connect(&arguments, &recorder)
                };
                let encoder = connect_encoder("320x240");
                let offset_ms = recorder.measure_lip_sync();
                assert!(offset_ms.abs() < 45, "{url}: {offset_ms}");
                drop(encoder);
                let _encoder = connect_encoder("240x320");
                recorder.wait_for_picture(PictureSize::new(240, 320));
            });
        }
    });
}

#[test]
fn a_file_with_any_name_loops_in_sync_and_changes_size() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("-i:concat:a|b%d.mp4");
    let location = encode_file(
        &path,
        &format!("{FLASH} {BEEP} -t 2 -c:a pcm_s16le -f matroska"),
    );
    check_location(&location, MediaKind::Audio).unwrap();
    let (_ingest, recorder) = start_ingest(location, CAMERA);

    let parts = ["320x240", "1080x1920"].map(|size| {
        let path = directory.path().join("part.ts");
        encode_file(
            &path,
            &format!("{FLASH} -t 0.6 -s {size} -vf setsar=1,scale={size},setsar=1 {X264}"),
        );
        std::fs::read(path).unwrap()
    });
    let path = directory.path().join("both.ts");
    std::fs::write(&path, parts.concat()).unwrap();
    let (_resized_ingest, resized) = start_ingest(Location::File(path), &[MediaKind::Video]);
    resized.wait_for_picture(PictureSize::new(320, 240));
    resized.wait_for_picture(PictureSize::new(406, 720));
    let offset_ms = recorder.measure_lip_sync();
    assert!(offset_ms.abs() < 10, "{offset_ms}");
}

#[test]
fn colors_are_kept_in_every_format() {
    let directory = TempDir::new().unwrap();
    let size = PictureSize::new(64, 48);
    let expected = [200, 60, 40];
    for options in [
        "-pix_fmt rgb24 -c:v png",
        "-pix_fmt yuvj422p -c:v mjpeg",
        "-vf scale=out_color_matrix=bt709 -pix_fmt yuv420p -c:v ffv1",
        "-vf scale=out_color_matrix=bt601 -colorspace smpte170m -pix_fmt yuv420p -c:v libx264",
        "-vf scale=out_color_matrix=bt709:out_range=pc -color_range pc -pix_fmt yuv444p10 -c:v ffv1",
        "-vf scale=out_color_matrix=bt2020 -colorspace bt2020nc -pix_fmt yuv420p10 -c:v ffv1",
    ] {
        let input = format!("-f lavfi -i color=0xc83c28:s={size}:d=0.2,format=rgb24");
        let location = encode_file(
            &directory.path().join("a.mkv"),
            &format!("{input} {options}"),
        );
        let (_ingest, recorder) = start_ingest(location, &[MediaKind::Screen]);
        let pixel = &recorder.wait_for_picture(size).to_rgb()[..3];
        let mut errors = pixel
            .iter()
            .zip(expected)
            .map(|(actual, expected)| actual.abs_diff(expected));
        assert!(errors.all(|error| error <= 4), "{options}: {pixel:?}");
    }
}

#[test]
fn sound_keeps_its_level_in_every_layout() {
    let directory = TempDir::new().unwrap();
    for (channels, layout, expected) in [
        ("T", "mono", 0.5),
        ("T|T", "stereo", 0.5),
        ("0|T", "stereo", 0.25),
        ("T|-T", "stereo", 0.5),
        ("0|0|T|0|0|0", "5.1", 0.5),
        ("0|0|0|0|0|T", "5.1(side)", 0.175),
    ] {
        let channels = channels.replace('T', "0.5*sin(4000*t)");
        let arguments = format!("-f lavfi -i aevalsrc={channels}:c={layout}:s=32000:d=0.5");
        let location = encode_file(&directory.path().join("a.flac"), &arguments);
        let (_ingest, recorder) = start_ingest(location, &[MediaKind::Audio]);
        wait_until("sound arrives", || {
            recorder.samples.lock().unwrap().get(9600).copied()
        });
        let level = recorder.get_peak_level();
        assert!((level / expected - 1.0).abs() < 0.2, "{layout}: {level}");
    }
}

#[test]
fn unusable_locations_are_refused_with_their_cause() {
    let directory = TempDir::new().unwrap();
    let text_path = directory.path().join("notes.mp4");
    std::fs::write(&text_path, "not media").unwrap();
    let sound = encode_file(&directory.path().join("a.wav"), &format!("{BEEP} -t 0.1"));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let busy_location = Location::Rtmp(listener.local_addr().unwrap(), String::new());
    for (location, expected) in [
        (Location::File(text_path), "Invalid data"),
        (
            Location::File(directory.path().into()),
            "not a regular file",
        ),
        (sound, "it has no picture"),
        (Location::Alsa("default".into()), "has no picture"),
        (busy_location, "Address already in use"),
    ] {
        let message = check_location(&location, MediaKind::Video)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
    let device = directory.path().join("video0").display().to_string();
    let (ingest, _) = start_ingest(Location::Camera(device), &[MediaKind::Video]);
    wait_for_problem(&ingest, MediaKind::Video, "No such file");
}

#[test]
fn the_last_picture_of_a_transport_stream_is_decoded_without_waiting_for_another() {
    let directory = TempDir::new().unwrap();
    for codec in [
        X264,
        "-c:v libx265 -preset ultrafast -tune zerolatency -x265-params log-level=0",
    ] {
        let path = directory.path().join("a.ts");
        encode_file(&path, &format!("{FLASH} -frames:v 41 {codec}"));
        let address = allocate_address();
        let (_ingest, recorder) = start_ingest(Location::Udp(address.into()), &[MediaKind::Screen]);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        for datagram in std::fs::read(&path).unwrap().chunks(1472) {
            socket.send_to(datagram, address).unwrap();
        }
        // Picture 40 is the first of the second flash.
        wait_until(codec, || {
            (recorder.pictures.lock().unwrap().len() == 4).then_some(())
        });
    }
}

#[test]
fn a_stream_that_is_already_running_is_joined_at_its_next_keyframe() {
    let address = allocate_address();
    let directory = TempDir::new().unwrap();
    let progress_path = directory.path().join("progress");
    let _encoder = Encoder::start(&format!(
        "-progress {} -re {FLASH} -re {BEEP} {X264} -g 100 -c:a aac -f mpegts udp://{address}",
        progress_path.display()
    ));
    wait_until("the encoder has sent its first keyframe", || {
        std::fs::read_to_string(&progress_path)
            .ok()?
            .match_indices("progress=")
            .nth(1)
            .map(drop)
    });
    let (_ingest, recorder) = start_ingest(Location::Udp(address.into()), CAMERA);
    recorder.wait_for_picture(PictureSize::new(320, 240));
    let first_picture_time = recorder.pictures.lock().unwrap()[0].0;
    assert!(recorder.samples.lock().unwrap()[0].0 + Duration::from_secs(1) < first_picture_time);
}

#[test]
fn a_clip_without_sound_plays_once() {
    let directory = TempDir::new().unwrap();
    let location = encode_file(&directory.path().join("a.mp4"), &format!("{FLASH} -t 1"));
    let (ingest, recorder) = start_ingest(location, &[MediaKind::Audio, MediaKind::Screen]);
    let count_changes = || recorder.pictures.lock().unwrap().len();
    wait_until("the flash ends", || (count_changes() == 3).then_some(()));
    std::thread::sleep(Duration::from_millis(1500));
    assert_eq!(count_changes(), 3);
    assert_eq!(ingest.get_problem(MediaKind::Screen), None);
}

#[test]
fn files_that_refer_to_other_files_or_addresses_are_refused_and_never_played() {
    let directory = TempDir::new().unwrap();
    let private_path = directory.path().join("private.mp4");
    encode_file(&private_path, &format!("{FLASH} -t 1"));
    let (target, address) = (private_path.display(), allocate_address());
    for (index, content) in [
        format!("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n{target}\n#EXT-X-ENDLIST\n"),
        "ffconcat version 1.0\nfile private.mp4\n".into(),
        format!(
            "<MPD profiles='urn:mpeg:dash:profile:isoff-on-demand:2011' type='static'><Period>\
             <AdaptationSet contentType='video'><Representation><BaseURL>{target}</BaseURL>\
             </Representation></AdaptationSet></Period></MPD>"
        ),
        format!(
            "v=0\nc=IN IP4 {}\nm=video {} RTP/AVP 32\n",
            address.ip(),
            address.port()
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let path = directory.path().join(format!("film-{index}.mp4"));
        std::fs::write(&path, content).unwrap();
        let location = Location::File(path);
        let message = check_location(&location, MediaKind::Screen)
            .unwrap_err()
            .to_string();
        // Recent versions of ffmpeg do not recognize a playlist without its extension.
        assert!(
            message.contains("may refer to other files") || message.contains("Invalid data"),
            "{message}"
        );
        // A file can be replaced after it was checked.
        let (ingest, recorder) = start_ingest(location, &[MediaKind::Screen]);
        wait_for_problem(&ingest, MediaKind::Screen, "cannot decode the picture");
        assert!(recorder.pictures.lock().unwrap().is_empty());
    }
}

/// Starts the encoder again, whenever it has ended, until a problem has `text` or a picture arrives.
fn connect_until_outcome(url: &str, arguments: &str, text: &str) -> Arc<Recorder> {
    let (ingest, recorder) = start_ingest(Location::parse(url).unwrap().unwrap(), CAMERA);
    let mut encoder = Encoder::start(arguments);
    wait_until(text, || {
        if encoder.0.try_wait().unwrap().is_some() {
            encoder = Encoder::start(arguments);
        }
        let is_named = ingest
            .get_problem(MediaKind::Video)
            .is_some_and(|problem| problem.contains(text));
        (is_named || !recorder.pictures.lock().unwrap().is_empty()).then_some(())
    });
    recorder
}

#[test]
fn an_srt_passphrase_is_named() {
    let url = format!("srt://{}", allocate_address());
    let encrypted_url = format!("{url}?passphrase=0123456789");
    let error = Location::parse(&encrypted_url).unwrap_err();
    assert!(error.to_string().contains("no passphrase"));
    let recorder = connect_until_outcome(
        &url,
        &format!("-re {FLASH} -f mpegts {encrypted_url}"),
        "it has a passphrase",
    );
    assert!(recorder.pictures.lock().unwrap().is_empty());
}

/// ffmpeg 5.1 cannot write Enhanced RTMP, so the tags are built here. No version can decode them.
#[test]
fn h265_over_rtmp_that_cannot_be_decoded_is_named() {
    let directory = TempDir::new().unwrap();
    let mut stream = b"FLV\x01\x01\0\0\0\x09\0\0\0\0".to_vec();
    for time_ms in 0..100 {
        stream.extend([9, 0, 0, 16, 0, 0, time_ms, 0, 0, 0, 0]);
        stream.extend(b"\x93hvc1\0\0\0\x07\x26\x01\0\0\0\0\0\0\0\0\x1b");
    }
    let path = directory.path().join("a.flv");
    std::fs::write(&path, stream).unwrap();
    let url = format!("rtmp://{}/live/key", allocate_address());
    let arguments = format!("-f data -i {} -map 0 -c copy -f data {url}", path.display());
    let recorder = connect_until_outcome(&url, &arguments, "the encoder sends H.265");
    assert!(recorder.pictures.lock().unwrap().is_empty());
}

#[test]
fn every_codec_of_a_transport_stream_is_decoded() {
    let directory = TempDir::new().unwrap();
    for options in [
        "-c:v mpeg1video -c:a libmp3lame",
        "-c:v mpeg2video -bf 2 -flags +ildct -c:a ac3",
        "-c:v mpeg4 -c:a eac3 -mpegts_flags system_b",
        "-c:v libx264 -omit_video_pes_length 0 -c:a libopus",
        "-c:v libx264 -muxrate 1M -c:a aac -mpegts_flags latm",
        "-c:v libx265 -x265-params log-level=0 -c:a s302m -strict -2 -ac 2",
        "-c:v libx264 -c:a ac3 -mpegts_m2ts_mode 1",
    ] {
        let location = encode_file(
            &directory.path().join("a.ts"),
            &format!("{FLASH} {BEEP} -t 1 {options}"),
        );
        let (_ingest, recorder) = start_ingest(location, CAMERA);
        recorder.wait_for_picture(PictureSize::new(320, 240));
        wait_until(options, || (recorder.get_peak_level() > 0.3).then_some(()));
    }
}

#[test]
fn a_file_whose_sound_ends_early_loops_in_sync() {
    let directory = TempDir::new().unwrap();
    let arguments = format!("{FLASH} {BEEP} -t 1 -af atrim=end=0.85");
    let location = encode_file(&directory.path().join("a.mp4"), &arguments);
    let (_ingest, recorder) = start_ingest(location, CAMERA);
    let offset_ms = recorder.measure_lip_sync();
    assert!(offset_ms.abs() < 10, "{offset_ms}");
}

#[test]
fn joined_program_streams_play_one_after_the_other() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("a.mpg");
    let location = encode_file(&path, &format!("{FLASH} {BEEP} -t 3 -ar 48000"));
    std::fs::write(&path, std::fs::read(&path).unwrap().repeat(2)).unwrap();
    let (_ingest, recorder) = start_ingest(location, &[MediaKind::Audio, MediaKind::Screen]);
    assert!(recorder.measure_lip_sync().abs() < 45);
}
