//! Encodes segments, and sends them in real time by each protocol.

use std::collections::BTreeMap;
use std::io::{PipeWriter, Write};
use std::net::{SocketAddr, UdpSocket};
use std::process::Child;
use std::thread::sleep;
use std::time::{Duration, Instant};

use lectern_rtp::{Packetizer, get_clock_rate};
use lectern_types::MediaKind;
use opus_rs::{Application, OpusEncoder};

use super::plan::{PICTURE, SOUND, Segment, get_frequency};
use crate::media::encode_clip;
use crate::network::{TestNetwork, run_to_success};

const RESTART_DURATION: Duration = Duration::from_millis(1200);
/// The time that ffmpeg gets to connect, and to deliver its last bytes.
const CONNECTION_DELAY: Duration = Duration::from_secs(1);

const FLV_HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";
const FLV_EMPTY_METADATA: &[u8] =
    b"\x12\0\0\x15\0\0\0\0\0\0\0\x02\0\x0aonMetaData\x08\0\0\0\0\0\0\x09\0\0\0\x20";

/// Bytes, and their send time from the start of their segment.
type Chunk = (Duration, Vec<u8>);

/// Writes `segment` to the file `name`, whose extension selects the container, and returns its bytes.
pub fn encode_segment(
    network: &TestNetwork,
    segment: &Segment,
    name: &str,
    options: &str,
) -> Vec<u8> {
    let (start, duration) = (segment.seconds.start, segment.seconds.len());
    let [sound_selection, picture_selection] = segment.gaps_s.clone().map(|gap| {
        format!(
            "select='lt(t+{start},{})+gte(t+{start},{})'",
            gap.start, gap.end
        )
    });
    let frequency = format!(
        "({}+{}*floor(t))",
        get_frequency(start),
        get_frequency(1) - get_frequency(0)
    );
    let sources = [
        format!("aevalsrc=0.3*sin(2*PI*{frequency}*t):d={duration},a{sound_selection}"),
        format!("{},{picture_selection}", segment.build_picture_source()),
    ];
    let tracks = [SOUND, PICTURE]
        .into_iter()
        .filter(|&track| segment.has_track(track));
    let inputs = String::from_iter(tracks.map(|track| format!("-f lavfi -i {} ", sources[track])));
    let codecs = match (segment.has_other_codecs, name.ends_with(".flv")) {
        (false, _) => "-c:v libx264 -preset ultrafast -tune zerolatency -c:a aac",
        (true, false) => "-c:v mpeg2video -c:a mp2",
        (true, true) => "-c:v flv -c:a libmp3lame",
    };
    run_to_success(&mut network.create_command(&format!(
        "ffmpeg -y -copyts {inputs} {codecs} -threads 1 -g 600 -fps_mode passthrough {options} {name}"
    )));
    std::fs::read(network.get_path(name)).unwrap()
}

pub fn build_timestamp_options(segment: &Segment) -> String {
    format!(
        "-output_ts_offset {} -mpegts_copyts 1",
        segment.first_timestamp_s
    )
}

/// Returns the chunks of `segment`, each of which is due when its last frame is.
fn encode_chunks(
    network: &TestNetwork,
    segment: &Segment,
    name: &str,
    options: &str,
) -> Vec<Chunk> {
    let options = format!("{options} {}", build_timestamp_options(segment));
    let bytes = encode_segment(network, segment, name, &options);
    let listing = run_to_success(&mut network.create_command(&format!(
        "ffprobe -show_entries packet=stream_index,dts_time,pos -of csv {name}"
    )));
    let (mut times_s, mut offsets) = (BTreeMap::new(), [0; 2]);
    for line in listing.lines().filter(|line| line.starts_with("packet")) {
        let fields = Vec::from_iter(line.split(','));
        let offset = &mut offsets[fields[1].parse::<usize>().unwrap()];
        *offset = fields[3].parse().unwrap_or(*offset);
        times_s.insert(
            *offset,
            fields[2].parse::<f64>().unwrap() - segment.first_timestamp_s,
        );
    }
    let end_offsets = times_s.keys().copied().skip(1).chain([bytes.len()]);
    let mut start_offset = FLV_HEADER.len() * usize::from(name.ends_with(".flv"));
    let chunks = times_s
        .values()
        .zip(end_offsets)
        .map(|(time_s, end_offset)| {
            let range = std::mem::replace(&mut start_offset, end_offset)..end_offset;
            (
                Duration::from_secs_f64(time_s.max(0.0)),
                bytes[range].to_vec(),
            )
        });
    chunks.collect()
}

/// One run of an encoder.
enum Connection {
    Udp(UdpSocket),
    /// An ffmpeg process that copies the pipe to an SRT or RTMP listener.
    Relay(Child, Option<PipeWriter>),
}

impl Connection {
    fn open(network: &TestNetwork, url: &str, source: SocketAddr) -> Self {
        if let Some(address) = url.strip_prefix("udp://") {
            let socket = UdpSocket::bind(source).unwrap();
            socket.connect(address).unwrap();
            return Self::Udp(socket);
        }
        let (reader, writer) = std::io::pipe().unwrap();
        let mut command = network.create_command(&format!(
            "ffmpeg -v error -probesize 32 -f data -i pipe:0 -map 0 -c copy -flush_packets 1 -f data {url}"
        ));
        let mut connection = Self::Relay(command.stdin(reader).spawn().unwrap(), Some(writer));
        // ffmpeg connects when it has read 32 bytes.
        connection.send_bytes(&match url.starts_with("rtmp") {
            true => [FLV_HEADER, FLV_EMPTY_METADATA].concat(),
            false => [&[0x47, 0x1f, 0xff, 0x10][..], &[0xff; 184]].concat(),
        });
        sleep(CONNECTION_DELAY);
        connection
    }

    fn send_bytes(&mut self, bytes: &[u8]) {
        match self {
            Self::Udp(socket) => bytes
                .chunks(1316)
                .for_each(|datagram| _ = socket.send(datagram).unwrap()),
            Self::Relay(_, pipe) => pipe.as_mut().unwrap().write_all(bytes).unwrap(),
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Self::Relay(process, pipe) = self {
            sleep(CONNECTION_DELAY);
            *pipe = None;
            _ = process.wait();
        }
    }
}

/// Calls `send_item` for each item of each of `segments` at its time.
fn play_items<T>(
    segments: &[Segment],
    items: &[Vec<(Duration, T)>],
    mut send_item: impl FnMut(&T),
) {
    let mut start_time = Instant::now();
    for (segment, items) in segments.iter().zip(items) {
        for (time, item) in items {
            sleep(start_time + *time - Instant::now());
            send_item(item);
        }
        start_time += Duration::from_secs(segment.seconds.len() as u64);
    }
}

/// Encodes all segments first, and then plays each run of the encoder to the sender that `start_run` returns.
fn play_runs<T, Sender: FnMut(&T)>(
    segments: &[Segment],
    encode_items: impl Fn(&Segment) -> Vec<(Duration, T)>,
    mut start_run: impl FnMut(usize) -> Sender,
) {
    let runs = segments.chunk_by(|_, next| !next.is_restart);
    let runs = Vec::from_iter(runs.map(|run| (run, Vec::from_iter(run.iter().map(&encode_items)))));
    for (run_index, (run, items)) in runs.into_iter().enumerate() {
        sleep(RESTART_DURATION * u32::from(run_index > 0));
        play_items(run, &items, start_run(run_index));
    }
}

/// Sends MPEG-TS or FLV to `url`. SRT has ffmpeg's default bursts of sound. UDP is sent from `source`.
pub fn send_stream(network: &TestNetwork, segments: &[Segment], url: &str, source: SocketAddr) {
    let (name, options) = match &url[..3] {
        "udp" => ("segment.ts", "-pes_payload_size 0"),
        "srt" => ("segment.ts", ""),
        _ => ("segment.flv", ""),
    };
    play_runs(
        segments,
        |segment| encode_chunks(network, segment, name, options),
        |_| {
            let mut connection = Connection::open(network, url, source);
            move |bytes: &Vec<u8>| connection.send_bytes(bytes)
        },
    );
}

const RTP_KINDS: [MediaKind; 2] = [MediaKind::Audio, MediaKind::Video];

struct RtpItem {
    track: usize,
    timestamp: u32,
    payload: Vec<u8>,
}

fn encode_rtp_items(network: &TestNetwork, segment: &Segment) -> Vec<(Duration, RtpItem)> {
    let mut encoder = OpusEncoder::new(48_000, 1, Application::Audio).unwrap();
    let seconds = segment.seconds.clone().flat_map(|second| [second; 100]);
    let sound = Vec::from_iter(seconds.map(|second| {
        let step = get_frequency(second) * std::f32::consts::TAU / 48_000.0;
        let samples: [f32; 480] = std::array::from_fn(|index| 0.3 * (step * index as f32).sin());
        let mut packet = [0; 120];
        let length = encoder.encode(&samples, 480, &mut packet).unwrap();
        packet[..length].to_vec()
    }));
    let pictures = encode_clip(network, &segment.build_picture_source(), "-g 1");
    let mut items = Vec::new();
    for (track, payloads, rate) in [
        (SOUND, sound, 100.0),
        (PICTURE, pictures, segment.picture_rate),
    ] {
        for (index, payload) in payloads.into_iter().enumerate() {
            let time_s = index as f64 / rate;
            let ticks =
                (segment.first_timestamp_s + time_s) * f64::from(get_clock_rate(RTP_KINDS[track]));
            if !segment.gaps_s[track].contains(&(segment.seconds.start as f64 + time_s)) {
                let item = RtpItem {
                    track,
                    timestamp: ticks.round() as u32,
                    payload,
                };
                items.push((Duration::from_secs_f64(time_s), item));
            }
        }
    }
    items.sort_by_key(|item| item.0);
    items
}

/// Sends Opus and H.264 to `addresses`, with a new SSRC after each restart.
pub fn send_rtp(network: &TestNetwork, segments: &[Segment], addresses: [SocketAddr; 2]) {
    let socket = &UdpSocket::bind((addresses[0].ip(), 0)).unwrap();
    play_runs(
        segments,
        |segment| encode_rtp_items(network, segment),
        |run_index| {
            let mut packetizers = RTP_KINDS.map(|kind| Packetizer::new(kind, run_index as u32, 0));
            move |item: &RtpItem| {
                for packet in packetizers[item.track].packetize_frame(item.timestamp, &item.payload)
                {
                    socket.send_to(&packet, addresses[item.track]).unwrap();
                }
            }
        },
    );
}
