//! The command lines of ffmpeg.

use std::hash::{BuildHasher, RandomState};
use std::os::fd::RawFd;
use std::sync::LazyLock;

use lectern_types::{MediaKind, PictureSize};

use crate::container::Container;
use crate::location::Location;
use crate::track::Track;

pub(super) const COMMON_OPTIONS: &str =
    "-hide_banner -nostdin -nostats -copyts -max_error_rate 1 -filter_complex_threads 2";
/// Frame threads delay each picture by one frame per thread, and slice threads do not. The default
/// analysis of a stream takes 5 s.
const LIVE_OPTIONS: &str = "-threads 4 -thread_type slice -probesize 32 -fpsprobesize 0";
/// Copies the bytes of a connection to the standard output.
pub(crate) const RELAY_OPTIONS: &str = "-map 0 -c copy -flush_packets 1 -f data pipe:1";
/// Selects a camera's compressed format. Most USB cameras have under 30 frames/s without it.
pub(crate) const MJPEG_OPTIONS: &str = "-input_format mjpeg";

/// The formats that hold all of their media. Playlists, manifests, scripts and session descriptions
/// refer to other files or addresses. MP4 can too, but ffmpeg follows that only on request.
const FILE_FORMATS: &str = "aac,ac3,aiff,amr,ape,apng,asf,au,av1,avi,bmp_pipe,caf,dirac,dnxhd,dsf,\
    dts,dtshd,dv,eac3,flac,flic,flv,gif,gif_pipe,gxf,h261,h263,h264,hevc,ivf,j2k_pipe,jpeg_pipe,\
    jpegxl_pipe,live_flv,loas,m4v,matroska,mjpeg,mov,mp3,mpc,mpc8,mpeg,mpegts,mpegvideo,mpjpeg,mxf,\
    nsv,nut,nuv,obu,ogg,pgm_pipe,png_pipe,ppm_pipe,rm,swf,tak,tiff_pipe,truehd,tta,vc1,voc,vvc,w64,\
    wav,webp_pipe,wtv,wv,xwma,yuv4mpegpipe";

/// ffmpeg gives the first frame after a change of MPEG audio's sample rate a timestamp in the wrong
/// unit, and repeats it until the true ones have caught up. So a frame that follows a gap is dropped.
const MPEG_AUDIO_FILTER: &str =
    "aselect='not(gt(t-prev_t,0.2)*(eq(samples_n,1152)+eq(samples_n,576)))'";
/// The center channel keeps its level in the mean of the two.
const LAYOUT_FILTERS: &str = "aformat=sample_fmts=flt:channel_layouts=mono|stereo|5.1|7.1,\
    pan=stereo|c0=FC+FL+0.7*SL+0.7*BL|c1=FC+FR+0.7*SR+0.7*BR";
/// The limit of the `pan` filter.
const MAX_CHANNEL_COUNT: usize = 64;
/// Halves any rate above 35 pictures a second.
const RATE_FILTER: &str = "select='not(between(t-prev_selected_t,0.0001,0.028))'";
/// The sample aspect ratio that labels the description of a scaled picture in the log. A filter's name
/// cannot: it is missing from a message that interrupts another thread's line. It is random, because
/// the log quotes a source's metadata.
pub(super) static SCALED_PICTURE_MARKER: LazyLock<String> =
    LazyLock::new(|| format!("{}/1", (RandomState::new().hash_one(()) >> 35) + (1 << 29)));

/// What a decoder does with pictures that have an alpha channel.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AlphaHandling {
    /// A device's fourth channel need not mean anything.
    Discard,
    /// It ends before the first such picture, so that only those files pay for the composition.
    Stop,
    CompositeOverWhite,
}

/// What a decoder writes.
#[derive(Clone, Copy)]
pub(crate) struct OutputFormat {
    pub kind: MediaKind,
    /// Whether the channels of the sound have no names, and are taken as left and right in turn.
    pub lacks_channel_layout: bool,
    pub alpha: AlphaHandling,
    /// The decoder that a file's alpha channel needs, if that is not ffmpeg's default.
    pub alpha_decoder: Option<&'static str>,
}

impl From<MediaKind> for OutputFormat {
    fn from(kind: MediaKind) -> Self {
        Self {
            kind,
            lacks_channel_layout: false,
            alpha: AlphaHandling::Discard,
            alpha_decoder: None,
        }
    }
}

/// Returns the size within which pictures of `kind` are scaled.
pub(crate) fn get_max_size(kind: MediaKind) -> PictureSize {
    match kind {
        MediaKind::Screen => PictureSize::FULL_HD,
        _ => PictureSize::new(1280, 720),
    }
}

/// Returns ffmpeg's name of `track` within an input. Cover art is not a picture stream.
pub(crate) fn get_stream_specifier(track: Track) -> &'static str {
    match track {
        Track::Sound => "0:a:0",
        Track::Picture => "0:V:0",
    }
}

/// Returns the arguments that read one track in `container` from the standard input. If it
/// `is_framed`, they turn off the parser, which would hold each picture until the next. If it
/// `is_strict`, ffmpeg fails at a damaged picture. With slice threads it does not notice a missing slice.
pub(crate) fn build_track_arguments(
    container: Container,
    is_framed: bool,
    is_strict: bool,
) -> Vec<String> {
    let format = match container {
        Container::TransportStream => "mpegts -max_packet_size 16777216",
        Container::Flv => "flv",
    };
    let flags = if is_framed {
        "-fflags +noparse+nofillin"
    } else {
        ""
    };
    let checks = if is_strict {
        "-threads 1 -err_detect explode -xerror"
    } else {
        ""
    };
    split_arguments(&format!(
        "{LIVE_OPTIONS} {checks} {flags} -f {format} -i pipe:0"
    ))
    .collect()
}

/// Returns the arguments that open `location` for `kind`, after `extra_options`. A connection is
/// read as bytes. A file is the standard input, so that ffmpeg never sees its name.
pub(crate) fn build_input_arguments(
    location: &Location,
    kind: MediaKind,
    extra_options: &str,
) -> Vec<String> {
    let camera_options = format!("-f v4l2 -framerate 30 -video_size {}", get_max_size(kind));
    let file_options = format!("-protocol_whitelist file -format_whitelist {FILE_FORMATS}");
    let (options, url) = match location {
        Location::Udp(_) => unreachable!("the station receives UDP itself"),
        Location::Srt(address) => ("-mode listener", format!("srt://{address}")),
        Location::Rtmp(address, path) => ("-listen 1", format!("rtmp://{address}/{path}")),
        Location::Camera(path) => (camera_options.as_str(), path.clone()),
        Location::Alsa(name) => ("-f alsa", name.clone()),
        Location::Pulse(name) => ("-f pulse -fragment_size 1920", name.clone()),
        // ffmpeg notices that the server has exited only by its query of the pointer, which it otherwise
        // omits at 16 bits. The area is the whole screen, so it cannot follow the pointer.
        Location::X11(name) => (
            "-f x11grab -framerate 30 -follow_mouse centered",
            name.clone(),
        ),
        Location::File(_) => (file_options.as_str(), "file:/dev/stdin".into()),
    };
    let base_options = match location {
        Location::File(_) => "-threads 4",
        _ if location.is_listener() => "-probesize 32 -f data -raw_packet_size 65536",
        _ => LIVE_OPTIONS,
    };
    split_arguments(&format!("{extra_options} {base_options} {options} -i"))
        .chain([url])
        .collect()
}

/// Returns the arguments that write raw media to the standard output, and one line with the
/// timestamp of each frame to `index_descriptor`.
pub(super) fn build_output_arguments(format: OutputFormat, index_descriptor: RawFd) -> Vec<String> {
    let kind = format.kind;
    let (filters, codec) = match kind {
        MediaKind::Audio => (build_sound_filters(format), "pcm_f32le"),
        _ => (
            build_picture_filters(format),
            "rawvideo -noautoscale -fps_mode passthrough -enc_time_base 1:48000",
        ),
    };
    let stream = get_stream_specifier(kind.into());
    let options = format!("-c {codec} -threads 1 -flush_packets 1");
    split_arguments(&format!(
        "-filter_complex [{stream}]{filters} \
         -map [index] {options} -avoid_negative_ts disabled -f framecrc pipe:{index_descriptor} \
         -map [media] {options} -avioflags direct -f data pipe:1"
    ))
    .collect()
}

/// Mixes to stereo, since only the samples show whether the two channels would cancel each other.
fn build_sound_filters(format: OutputFormat) -> String {
    let sum_channels = |first_index| {
        let indices = (first_index..MAX_CHANNEL_COUNT).step_by(2);
        Vec::from_iter(indices.map(|index| format!("c{index}"))).join("+")
    };
    let mix = match format.lacks_channel_layout {
        true => format!(
            "aformat=flt,pan=stereo|c0={}|c1={}",
            sum_channels(0),
            sum_channels(1)
        ),
        false => LAYOUT_FILTERS.into(),
    };
    format!("{MPEG_AUDIO_FILTER},{mix},aresample=48000,aformat=flt,asplit[media][index]")
}

/// Scales to square pixels and limited range. ffmpeg would take untagged HD for BT.601, so
/// `conversion` changes the color matrix instead. The index gets a corner of each picture, because
/// its checksum of a whole one takes 2 ms.
fn build_picture_filters(format: OutputFormat) -> String {
    let kind = format.kind;
    let composition = match format.alpha == AlphaHandling::CompositeOverWhite {
        true => "format=gbrap,negate,premultiply=inplace=1,negate,setparams=colorspace=gbr",
        false => "null",
    };
    let PictureSize { width, height } = get_max_size(kind);
    let factor = format!("min(1,min({width}/(iw*sar),{height}/ih))");
    let rate_filter = match kind {
        MediaKind::Video => RATE_FILTER,
        _ => "null",
    };
    let marker = &*SCALED_PICTURE_MARKER;
    format!(
        "{composition},showinfo@source=checksum=0,{rate_filter},\
        scale=w='max(16,2*round(iw*sar*{factor}/2))':h='max(16,2*round(ih*{factor}/2))':interl=-1:\
        in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv:flags=bicubic,\
        format=yuv420p,setsar=r={marker}:max=2000000000,showinfo=checksum=0,\
        split[media][whole];[whole]crop=2:2[index]"
    )
}

pub(crate) fn split_arguments(text: &str) -> impl Iterator<Item = String> {
    text.split_whitespace().map(String::from)
}
