//! Renders the picture of one segment with one ffmpeg process.

use std::collections::BTreeSet;

use lectern_picture::h264::H264Analyzer;
use lectern_picture::identify_codec;
use lectern_record::{Block, is_skip_frame, serialize_clip};
use lectern_types::{MediaKind, PictureCodec};

use crate::error::Result;
use crate::ffmpeg::Workspace;
use crate::layout::{CANVAS, Picture, Region};
use crate::plan::Segment;
use crate::seminar::{TICK_MS, get_length};
use crate::turn::Turn;

/// Twice this rate would not render four cameras and a moving screen at five times real time.
pub(crate) const FRAMES_PER_SECOND: u64 = 15;
/// The size of the gray picture of the screen that is stored for each tick.
pub(crate) const THUMBNAIL_SIZE: (usize, usize) = (128, 72);
const BACKGROUND_COLOR: &str = "0x0e1218";
/// `stitchable` gives all segments the same parameter sets, so they are joined without re-encoding.
/// A constant quantizer without scene detection needs no lookahead. See `journal/export.md`.
const ENCODER_OPTIONS: &str = "-c:v libx264 -preset superfast -qp 25 -g 75 -bf 0 -threads 1 \
    -x264-params stitchable=1:scenecut=0:weightp=0:partitions=none:subme=0 \
    -colorspace bt709 -color_primaries bt709 -color_trc bt709 -color_range tv";

/// The temporary files of one segment.
pub(crate) struct SegmentFiles(pub usize);

impl SegmentFiles {
    pub(crate) fn get_video_name(&self) -> String {
        format!("{}.mp4", self.0)
    }

    pub(crate) fn get_thumbnails_name(&self) -> String {
        format!("{}.gray", self.0)
    }

    pub(crate) fn get_overlay_name(&self) -> String {
        format!("{}.ass", self.0)
    }

    fn get_clip_name(&self, input_index: usize) -> String {
        format!("{}-{input_index}.mkv", self.0)
    }
}

/// Draws `pictures` and the overlay file. With `has_thumbnails`, it also samples the first picture.
///
/// Returns whether a decoder reported a damaged picture.
pub(crate) fn render_segment(
    workspace: &Workspace<'_>,
    files: &SegmentFiles,
    segment: &Segment,
    turns: &[Turn],
    pictures: &[Picture],
    has_thumbnails: bool,
) -> Result<bool> {
    let frame_count = get_length(&segment.range_ms) * FRAMES_PER_SECOND / 1000;
    let trim = format!("trim=end_frame={frame_count}");
    let (mut inputs, mut outputs) = (String::new(), String::new());
    let mut graph = String::new();
    for (index, picture) in pictures.iter().enumerate() {
        let clip_name = files.get_clip_name(index);
        let lead_ms = write_clip(
            workspace,
            &clip_name,
            segment,
            &turns[picture.turn_index],
            picture,
        )?;
        if picture.kind == MediaKind::Video && segment.layout.is_crowded() {
            inputs += " -skip_loop_filter all";
        }
        // Rebuilding the graph for another picture size would restart its background.
        inputs += &format!(" -threads 1 -reinit_filter 0 -i {clip_name}");
        let Region { width, height, .. } = picture.region;
        let scaler = if picture.kind == MediaKind::Screen {
            "bicubic"
        } else {
            "bilinear"
        };
        // Each picture gets the time of the next output frame, or `xstack` would make a frame for it.
        graph += &format!(
            "[{index}:v]select='not(mod(pts,2))',\
            setpts='ceil(max(PTS/2-{lead_ms},0)*{FRAMES_PER_SECOND}/1000)/{FRAMES_PER_SECOND}/TB',\
            settb=1/{FRAMES_PER_SECOND},\
            scale={width}:{height}:flags={scaler}:out_color_matrix=bt709:out_range=tv,format=yuv420p[picture{index}];"
        );
    }
    graph += &format_composition(pictures);
    if let Some(picture) = pictures.first().filter(|_| has_thumbnails) {
        let Region {
            x,
            y,
            width,
            height,
        } = picture.region;
        let step = TICK_MS * FRAMES_PER_SECOND / 1000;
        let (thumbnail_width, thumbnail_height) = THUMBNAIL_SIZE;
        graph += &format!(
            ",split[stage][sampled];[sampled]{trim},framestep={step},crop={width}:{height}:{x}:{y},\
            scale={thumbnail_width}:{thumbnail_height}:flags=area,format=gray[thumbnails];[stage]null"
        );
        outputs += &format!(
            " -map [thumbnails] -f rawvideo {}",
            files.get_thumbnails_name()
        );
    }
    let result = workspace.run_ffmpeg(&format!(
        "-abort_on empty_output -copyts {inputs} -filter_complex_threads 1 -filter_complex {graph},{trim},ass={},setsar=1[video] \
        -map [video] -r {FRAMES_PER_SECOND} {ENCODER_OPTIONS} {} {outputs}",
        files.get_overlay_name(),
        files.get_video_name(),
    ));
    for index in 0..pictures.len() {
        workspace.remove_file(&files.get_clip_name(index));
    }
    Ok(result?.to_lowercase().contains("error while decoding"))
}

/// Returns the filters that copy the streams `pictureN` onto the background, without an end.
///
/// `xstack` holds each input's last picture, so gaps and any frame rate need no other filter.
fn format_composition(pictures: &[Picture]) -> String {
    let format_background = |width, height| {
        format!("color={BACKGROUND_COLOR}:s={width}x{height}:r={FRAMES_PER_SECOND},format=yuv420p")
    };
    if pictures.is_empty() {
        return format_background(CANVAS.width, CANVAS.height);
    }
    // The bottom right corner sets the output's size and frame rate.
    let mut labels = String::from("[corner]");
    let mut positions = format!("{}_{}", CANVAS.width - 2, CANVAS.height - 2);
    for (index, Picture { region, .. }) in pictures.iter().enumerate() {
        labels += &format!("[picture{index}]");
        positions += &format!("|{}_{}", region.x, region.y);
    }
    // `fps` fills the time before the first decodable frame of a damaged input.
    format!(
        "{}[corner];{labels}xstack=inputs={}:layout={positions}:fill={BACKGROUND_COLOR},\
        fps={FRAMES_PER_SECOND}:start_time=0",
        format_background(2, 2),
        pictures.len() + 1,
    )
}

/// Copies the frames that `picture` needs, and returns the time in ms from the clip's start to the
/// segment's.
///
/// A timestamp in the clip is twice the time in ms, plus 1 if the frame is only a reference: the
/// next one replaces it before it is shown. The filter graph drops such frames before it scales.
fn write_clip(
    workspace: &Workspace<'_>,
    name: &str,
    segment: &Segment,
    turn: &Turn,
    picture: &Picture,
) -> Result<u64> {
    // A camera's nearest frame keeps the lip-sync. A slide must not precede its focus areas.
    let advance_ms = if picture.kind == MediaKind::Video {
        500 / FRAMES_PER_SECOND
    } else {
        0
    };
    let start_ms = segment.range_ms.start + advance_ms;
    let frames = turn.select_frames(picture.kind, &segment.range_ms);
    let access_units = turn.read_frames(frames)?;
    let origin_ms = frames[0].time_ms.min(start_ms);
    let lead_ms = start_ms - origin_ms;
    let mut blocks: Vec<_> = (frames.iter().zip(&access_units))
        .filter(|(_, data)| !is_skip_frame(data))
        .map(|(frame, data)| Block {
            kind: picture.kind,
            time_ms: frame.time_ms.saturating_sub(origin_ms),
            is_keyframe: frame.is_keyframe,
            data,
        })
        .collect();
    // A stream's first picture is shown ahead of its time.
    blocks[0].time_ms = 0;
    if picture.kind == MediaKind::Video
        && segment.layout.screen.is_some()
        && identify_codec(blocks[0].data) == PictureCodec::H264
    {
        remove_surplus_frames(&mut blocks);
    }

    let get_output_index =
        |time_ms: u64| (time_ms.saturating_sub(lead_ms) * FRAMES_PER_SECOND).div_ceil(1000);
    let mut times_ms: Vec<_> = blocks.iter().map(|block| block.time_ms).collect();
    times_ms.sort_unstable();
    for block in &mut blocks {
        let next_ms = times_ms.get(times_ms.partition_point(|&time_ms| time_ms <= block.time_ms));
        let is_replaced = next_ms
            .is_some_and(|&next_ms| get_output_index(next_ms) == get_output_index(block.time_ms));
        block.time_ms = 2 * block.time_ms + u64::from(is_replaced);
    }
    workspace.write_file(name, serialize_clip(&blocks))?;
    Ok(lead_ms)
}

/// Saves the decoding of non-reference frames, as long as the others reach the output's frame rate.
fn remove_surplus_frames(blocks: &mut Vec<Block<'_>>) {
    const MAX_INTERVAL_MS: u64 = 1100 / FRAMES_PER_SECOND;
    let mut times_ms: BTreeSet<_> = blocks.iter().map(|block| block.time_ms).collect();
    let mut analyzer = H264Analyzer::default();
    blocks.retain(|block| {
        let is_discardable = analyzer
            .analyze_frame(block.data)
            .is_ok_and(|unit| unit.is_discardable);
        let neighbors = times_ms
            .range(..block.time_ms)
            .next_back()
            .zip(times_ms.range(block.time_ms + 1..).next());
        let is_surplus = is_discardable
            && neighbors
                .is_some_and(|(previous_ms, next_ms)| next_ms - previous_ms <= MAX_INTERVAL_MS);
        !(is_surplus && times_ms.remove(&block.time_ms))
    });
}
