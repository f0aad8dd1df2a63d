//! Prints the rate, frame sizes, quality and processing times of one source.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use lectern_codec::{PictureSize, Pipeline, ScreenSettings, VideoDecoder, compute_psnr};
use lectern_generator::{create_screen_pipeline, create_video_pipeline};
use lectern_types::{LocalTime, MediaRates};

#[derive(Parser)]
struct Arguments {
    /// `video`, or a screen content such as `slides`, `motion` or a directory.
    content: String,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t)]
    size: PictureSize,
    /// Saves the last decoded picture that was not a refresh to this PNG file.
    #[arg(long)]
    png_file: Option<PathBuf>,
    /// Saves the encoded frames to this Annex B file.
    #[arg(long)]
    h264_file: Option<PathBuf>,
    /// Also prints each frame.
    #[arg(long)]
    verbose: bool,
}

fn create_source(arguments: &Arguments) -> Result<Box<dyn Pipeline>> {
    let (start, rates) = (
        LocalTime::default(),
        MediaRates {
            video_kbps: 1500,
            screen_kbps: 2000,
        },
    );
    if arguments.content == "video" {
        return Ok(Box::new(create_video_pipeline(
            start,
            arguments.seed,
            rates,
        )));
    }
    let settings = ScreenSettings {
        screen: arguments.content.parse()?,
        size: arguments.size,
        ..ScreenSettings::default()
    };
    Ok(Box::new(create_screen_pipeline(
        start,
        arguments.seed,
        rates,
        settings,
    )?))
}

fn print_summary(name: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    if let (Some(minimum), Some(maximum)) = (values.first(), values.last()) {
        let (count, median) = (values.len(), values[values.len() / 2]);
        let mean = values.iter().sum::<f64>() / count as f64;
        println!(
            "{name:20} mean {mean:7.2}  min {minimum:7.2}  median {median:7.2}  max {maximum:7.2}  count {count}"
        );
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut source = create_source(&arguments)?;
    let mut decoder = VideoDecoder::new()?;
    let mut series: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    let mut stream = Vec::new();
    let mut last_picture = None;
    let end = LocalTime::default() + Duration::from_secs(arguments.duration_s);
    while source
        .get_next_capture_time()
        .is_some_and(|time| time < end)
    {
        let render_start = Instant::now();
        source.render()?;
        let encode_start = Instant::now();
        let capture = source.encode()?;
        let Some((frame, picture)) = capture.frame.zip(capture.picture) else {
            continue;
        };
        let encode_ms = encode_start.elapsed().as_secs_f64() * 1000.0;
        let decoded = decoder.decode(&frame.data)?;
        let size_kb = frame.data.len() as f64 / 1000.0;
        let psnr_db = compute_psnr(&picture, &decoded);
        if arguments.verbose {
            println!(
                "{:6} ms  distance {}  {size_kb:6.1} kB  {psnr_db:.1} dB  {encode_ms:.0} ms to encode  {}",
                capture.time.as_micros() / 1000,
                frame.reference_distance,
                decoded.get_size()
            );
        }
        // A refresh repeats a picture that stations already show, so it ends no delay.
        let prefix = if arguments.content != "video" && capture.change.is_none() {
            "refresh_"
        } else {
            ""
        };
        for (name, value) in [
            ("encode_ms", encode_ms),
            (
                "render_ms",
                (encode_start - render_start).as_secs_f64() * 1000.0,
            ),
            (
                if frame.reference_distance == 0 {
                    "keyframe_kb"
                } else {
                    "delta_kb"
                },
                size_kb,
            ),
            ("psnr_db", psnr_db),
        ] {
            series
                .entry(format!("{prefix}{name}"))
                .or_default()
                .push(value);
        }
        stream.extend_from_slice(&frame.data);
        if prefix.is_empty() {
            last_picture = Some(decoded);
        }
    }
    println!(
        "{}: {:.0} kbit/s",
        arguments.content,
        stream.len() as f64 / 125.0 / arguments.duration_s as f64
    );
    for (name, values) in series {
        print_summary(&name, values);
    }
    if let Some(path) = arguments.h264_file {
        std::fs::write(path, stream)?;
    }
    if let Some((picture, path)) = last_picture.zip(arguments.png_file) {
        let PictureSize { width, height } = picture.get_size();
        image::save_buffer(
            path,
            &picture.to_rgb(),
            width,
            height,
            image::ColorType::Rgb8,
        )?;
    }
    Ok(())
}
