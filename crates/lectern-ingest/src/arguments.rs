//! The command line of ffmpeg.

use std::os::fd::RawFd;

use lectern_types::{MediaKind, MediaSet, PictureSize};

use crate::Location;
use crate::log::get_track_marker;

pub(crate) const COMMON_OPTIONS: &str =
    "-hide_banner -nostdin -nostats -max_error_rate 1 -filter_threads 2";
/// Frame threads delay each picture by one frame per thread, and slice threads do not. The default
/// analysis of a stream takes 5 s.
const LIVE_OPTIONS: &str = "-threads 4 -thread_type slice -analyzeduration 300000 -fpsprobesize 0";

/// Selects a camera's compressed format. Most USB cameras have under 30 frames/s without it.
pub(crate) const MJPEG_OPTIONS: [&str; 2] = ["-input_format", "mjpeg"];

/// The center channel keeps its level, as does a sound that is equal in both stereo channels.
const AUDIO_FILTERS: &str = "aformat=channel_layouts=mono|stereo|5.1|7.1,\
    pan=mono|c0=FC+0.5*FL+0.5*FR+0.35*SL+0.35*SR+0.35*BL+0.35*BR,\
    aresample=48000,aformat=flt,asettb=AVTB,ashowinfo";
/// Halves any rate above 35 pictures a second.
const RATE_FILTER: &str = "select='not(between(t-prev_selected_t,0,0.028))'";

/// Returns the size within which pictures of `kind` are scaled.
pub(crate) fn get_max_size(kind: MediaKind) -> PictureSize {
    match kind {
        MediaKind::Screen => PictureSize::FULL_HD,
        _ => PictureSize::new(1280, 720),
    }
}

/// Returns ffmpeg's name of the first stream of `kind`. Cover art is not a picture stream.
pub(crate) fn get_stream_specifier(kind: MediaKind) -> &'static str {
    match kind {
        MediaKind::Audio => "0:a:0",
        MediaKind::Video | MediaKind::Screen => "0:V:0",
    }
}

/// Returns whether `location` is a file that plays once. A file that is not a screen loops.
pub(crate) fn is_clip(location: &Location, media: MediaSet) -> bool {
    location.is_file() && media.contains(MediaKind::Screen)
}

/// Returns the arguments that open `location`. A transport stream or a file is the standard input,
/// so that ffmpeg never sees a file's name.
pub(crate) fn build_input_arguments(location: &Location, media: MediaSet) -> Vec<String> {
    let (options, url) = match location {
        Location::Udp(_) => ("-f mpegts", "pipe:0".into()),
        Location::Srt(address) => ("-f mpegts -mode listener", format!("srt://{address}")),
        Location::Rtmp(address, path) => (
            "-f flv -listen 1 -rw_timeout 12000000",
            format!("rtmp://{address}/{path}"),
        ),
        Location::Camera(path) if media.contains(MediaKind::Screen) => {
            ("-f v4l2 -framerate 30 -video_size 1920x1080", path.clone())
        }
        Location::Camera(path) => ("-f v4l2 -framerate 30 -video_size 1280x720", path.clone()),
        Location::Alsa(name) => ("-f alsa", name.clone()),
        Location::Pulse(name) => ("-f pulse -fragment_size 1920", name.clone()),
        Location::X11(name) => ("-f x11grab -framerate 30", name.clone()),
        Location::File(_) if is_clip(location, media) => ("", "file:/dev/stdin".into()),
        Location::File(_) => ("-stream_loop -1", "file:/dev/stdin".into()),
    };
    let base_options = match location {
        Location::File(_) => "-threads 4 -protocol_whitelist file",
        _ => LIVE_OPTIONS,
    };
    split_arguments(&format!("{base_options} {options} -i"))
        .chain([url])
        .collect()
}

/// Returns the arguments that write raw `kind` media to `descriptor`, and log each frame's header.
pub(crate) fn build_output_arguments(kind: MediaKind, descriptor: RawFd) -> Vec<String> {
    let options = match kind {
        MediaKind::Audio => format!("-af {AUDIO_FILTERS} -f f32le"),
        _ => format!(
            "-vf {} -noautoscale -fps_mode passthrough -threads 1 -f rawvideo",
            build_picture_filters(kind)
        ),
    };
    let stream = get_stream_specifier(kind);
    split_arguments(&format!(
        "-map {stream} {options} -flush_packets 1 pipe:{descriptor}"
    ))
    .collect()
}

/// Scales to square pixels and limited range. ffmpeg would take untagged HD for BT.601, so
/// `conversion` changes the color matrix instead.
fn build_picture_filters(kind: MediaKind) -> String {
    let PictureSize { width, height } = get_max_size(kind);
    let factor = format!("min(1,min({width}/(iw*sar),{height}/ih))");
    let rate_filter = match kind {
        MediaKind::Video => RATE_FILTER,
        _ => "null",
    };
    format!(
        "{rate_filter},showinfo@source=checksum=0,\
        scale=w='max(16,2*round(iw*sar*{factor}/2))':h='max(16,2*round(ih*{factor}/2))':interl=-1:\
        in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv,\
        format=yuv420p,settb=AVTB,setsar=r={}:max=1000,showinfo=checksum=0",
        get_track_marker(kind)
    )
}

pub(crate) fn split_arguments(text: &str) -> impl Iterator<Item = String> {
    text.split_whitespace().map(String::from)
}
