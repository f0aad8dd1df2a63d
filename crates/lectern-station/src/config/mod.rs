//! The options of a station, from the command line and from a configuration file.

mod file;
mod keys;
mod output_codec;
mod recorded_content;
mod values;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::value_parser;
use lectern_net::ReceiveAddress;
use lectern_types::{CodecChoice, PictureSize};

pub use file::{OptionSources, read_config_file};
pub use keys::generate_key_file;
pub(crate) use keys::read_key_file;
pub use output_codec::OutputCodec;
pub use recorded_content::RecordedContent;
pub use values::InputSpec;
pub(crate) use values::require_option;
use values::{
    create_path_parser, parse_drift, parse_host_name, parse_name, parse_offset,
    parse_output_address, parse_screen_input, parse_slot_rate, parse_stream_input,
    parse_uplink_address,
};

/// Every option of `lectern station`. `None` selects the default.
#[derive(Clone, Debug, Default, PartialEq, clap::Parser)]
#[command(about = None, long_about = None)]
pub struct StationOptions {
    /// TOML file whose keys are these options' names; the command line overrides it
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    pub config: Option<PathBuf>,
    /// Display name. Give each station its own (required)
    #[arg(long, value_parser = parse_name)]
    pub name: Option<String>,
    /// Network keys, one per line: the first is sent with, all are accepted; SIGHUP rereads it (required)
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    pub key_file: Option<PathBuf>,
    /// Address at which all four slots arrive; a multicast group is joined, for one source with SOURCE@GROUP:PORT (required)
    #[arg(long, value_name = "IP:PORT")]
    pub downlink: Option<ReceiveAddress>,
    /// Name or IP address of the network interface that faces the modem
    #[arg(long)]
    pub interface: Option<String>,
    /// Slot s is sent to PORT + s; without it the station is receive-only
    #[arg(long, value_name = "IP:PORT", value_parser = parse_uplink_address)]
    pub uplink: Option<SocketAddr>,
    /// Source address of uplink packets
    #[arg(long, value_name = "IP:PORT")]
    pub uplink_source: Option<SocketAddr>,
    /// TTL of multicast packets on the uplink and the RTP output; 1 crosses no router [default: 16 on the uplink, 1 on the RTP output]
    #[arg(long, value_name = "N")]
    pub multicast_ttl: Option<u8>,
    /// DSCP of the packets on the uplink and the RTP output [default: 34, which is AF41]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(0..=63))]
    pub dscp: Option<u8>,
    /// Capacity of one slot, from 2500 [default: 5000]
    #[arg(long, value_name = "N", value_parser = parse_slot_rate)]
    pub slot_rate_kbps: Option<u32>,
    /// Audio deadline from capture, channel delay included, from 50 to 1000 [default: 400]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(lectern_types::limits::PLAYOUT_DELAYS_MS))]
    pub playout_delay_ms: Option<u64>,
    /// Receive buffer to request for the downlink [default: 2097152]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(4096..=1 << 28))]
    pub receive_buffer_bytes: Option<u32>,

    /// Address of the HTTP API and the browser console
    #[arg(long, value_name = "IP:PORT", help_heading = "Console")]
    pub console: Option<SocketAddr>,
    /// File with the token that clients must present; required unless the console is on loopback
    #[arg(long, value_name = "FILE", value_parser = create_path_parser(), help_heading = "Console")]
    pub console_token_file: Option<PathBuf>,
    /// Origin of a page that may embed the console
    #[arg(long, value_name = "ORIGIN", help_heading = "Console")]
    pub console_frame_ancestor: Option<String>,

    /// Address of the students' page, such as 0.0.0.0:8443
    #[arg(long, value_name = "IP:PORT", help_heading = "Classroom")]
    pub classroom: Option<SocketAddr>,
    /// File with the students' token, which must differ from the console's (required with --classroom)
    #[arg(long, value_name = "FILE", value_parser = create_path_parser(), help_heading = "Classroom")]
    pub classroom_token_file: Option<PathBuf>,
    /// Host name or IP address in the students' link [default: this host's addresses]
    #[arg(long, value_name = "NAME", value_parser = parse_host_name, help_heading = "Classroom")]
    pub classroom_host: Option<String>,
    /// PEM certificate chain for --classroom-host [default: a self-signed certificate]
    #[arg(long, value_name = "FILE", value_parser = create_path_parser(), help_heading = "Classroom")]
    pub classroom_certificate_file: Option<PathBuf>,
    /// PEM private key of that certificate [default: the certificate file]
    #[arg(long, value_name = "FILE", value_parser = create_path_parser(), help_heading = "Classroom")]
    pub classroom_private_key_file: Option<PathBuf>,

    /// `udp://IP:PORT` (MPEG-TS), `srt://IP:PORT`, `rtmp://IP:PORT/PATH`, `rtp://IP:PORT` (Opus), `alsa:DEVICE`, `pulse:SOURCE`, a media file or `generated`
    #[arg(long, value_name = "INPUT", value_parser = parse_stream_input, help_heading = "Media")]
    pub audio_input: Option<InputSpec>,
    /// A stream as for --audio-input (H.264 over RTP), `/dev/videoN`, `x11:DISPLAY`, a media file or `generated`
    #[arg(long, value_name = "INPUT", value_parser = parse_stream_input, help_heading = "Media")]
    pub video_input: Option<InputSpec>,
    /// The same, a PDF file or a directory of images; a media file plays once, with its sound
    #[arg(long, value_name = "INPUT", value_parser = parse_screen_input, help_heading = "Media")]
    pub screen_input: Option<InputSpec>,
    /// `av1`, `h264` or `auto`, which encodes the camera and a moving screen as AV1 if this computer is fast enough [default: auto]
    #[arg(long, value_name = "CODEC", help_heading = "Media")]
    pub codec: Option<CodecChoice>,
    /// Slot s is output as RTP to PORT + 6s (audio), + 2 (video) and + 4 (screen)
    #[arg(long, value_name = "IP:PORT", value_parser = parse_output_address, help_heading = "Media")]
    pub rtp_output: Option<SocketAddr>,
    /// Codec of the RTP output's pictures [default: h264]
    #[arg(long, value_name = "CODEC", help_heading = "Media")]
    pub rtp_output_codec: Option<OutputCodec>,
    /// Directory in which to record the seminar
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser(), help_heading = "Media")]
    pub record: Option<PathBuf>,
    /// Size above which the oldest recorded seminar is deleted, unless it is pinned [default: none is deleted]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=1 << 30), help_heading = "Media")]
    pub record_quota_mib: Option<u64>,
    /// What to record: `all`, or `slides` for only sound and still slides [default: all]
    #[arg(
        long,
        value_name = "CONTENT",
        hide_possible_values = true,
        help_heading = "Media"
    )]
    pub record_content: Option<RecordedContent>,
    /// Send repair in a free slot, and replay the last 24 hours; requires --record and --uplink
    #[arg(long, value_name = "BOOLEAN", num_args = 0..=1, require_equals = true, default_missing_value = "true", help_heading = "Media")]
    pub repair: Option<bool>,
    /// Directory that keeps an uploaded deck and its page through a restart, and the copies of files that are being sent [default: $STATE_DIRECTORY, or ~/.local/state/lectern]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser(), help_heading = "Media")]
    pub state_directory: Option<PathBuf>,

    /// Directory in which to store received files; without it none is stored
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser(), help_heading = "Files")]
    pub files_directory: Option<PathBuf>,
    /// Limit on the total size of the received and the incomplete files [default: 20480]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..=1 << 30), help_heading = "Files")]
    pub files_quota_mib: Option<u64>,

    /// File for the station log that `lectern check` reads
    #[arg(long, value_name = "FILE", value_parser = create_path_parser(), help_heading = "Testing")]
    pub trace_file: Option<PathBuf>,
    /// Emulated rate error of the station's clock [default: 0]
    #[arg(long, value_name = "PPM", value_parser = parse_drift, allow_hyphen_values = true, help_heading = "Testing")]
    pub clock_drift_ppm: Option<f64>,
    /// Emulated offset of the station's clock [default: 0]
    #[arg(long, value_name = "SECONDS", value_parser = parse_offset, allow_hyphen_values = true, help_heading = "Testing")]
    pub clock_offset_s: Option<f64>,
    /// Number of random bits in source IDs [default: 32]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(0..=32), help_heading = "Testing")]
    pub source_id_bits: Option<u32>,
    /// Seed of the source IDs [default: random]
    #[arg(long, value_name = "N", help_heading = "Testing")]
    pub source_id_seed: Option<u64>,
    /// Seed of the generated media [default: random]
    #[arg(long, value_name = "N", help_heading = "Testing")]
    pub media_seed: Option<u64>,
    /// Picture size of the generated camera [default: 1280x720]
    #[arg(long, value_name = "WIDTHxHEIGHT", help_heading = "Testing")]
    pub generated_video_size: Option<PictureSize>,
    /// Frames per second of the generated camera [default: 30]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=30), help_heading = "Testing")]
    pub generated_video_fps: Option<u32>,

    /// The configuration file's `log_level`. On the command line it is an option of all commands.
    #[arg(skip)]
    pub log_level: Option<tracing::Level>,
    /// The line number of each value that comes from the configuration file, by key.
    #[arg(skip)]
    pub line_numbers: BTreeMap<String, usize>,
    /// The configuration file's playout delay, if the longest permitted one has replaced it.
    #[arg(skip)]
    pub replaced_playout_delay_ms: Option<u64>,

    /// Pairs of the configuration file's lines that spell one key differently: the ignored one, and the one that overrides it.
    #[arg(skip)]
    pub overridden_line_numbers: Vec<(usize, usize)>,
}
