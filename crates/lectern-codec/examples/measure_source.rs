//! Prints the rate, frame sizes, quality and processing times of one source.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use lectern_codec::{
    CodecError, PictureSize, QualityMeter, ScreenSettings, ScreenSource, Source, VideoSource,
};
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
    /// Saves the last encoded source picture to this PNG file.
    #[arg(long)]
    png_file: Option<PathBuf>,
}

fn create_source(arguments: &Arguments) -> Result<Box<dyn Source>, CodecError> {
    let (start, rates) = (
        LocalTime::default(),
        MediaRates {
            video_kbps: 1500,
            screen_kbps: 2000,
        },
    );
    if arguments.content == "video" {
        return Ok(Box::new(VideoSource::new(start, arguments.seed, rates)?));
    }
    let settings = ScreenSettings {
        content: arguments.content.parse()?,
        size: arguments.size,
        ..ScreenSettings::default()
    };
    Ok(Box::new(ScreenSource::new(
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
            "{name:12} mean {mean:7.2}  min {minimum:7.2}  median {median:7.2}  max {maximum:7.2}  count {count}"
        );
    }
}

fn main() -> Result<(), CodecError> {
    let arguments = Arguments::parse();
    let mut source = create_source(&arguments)?;
    let mut meter = QualityMeter::new()?;
    let [
        mut render_ms,
        mut encode_ms,
        mut keyframe_kb,
        mut delta_kb,
        mut psnr_db,
    ] = [const { Vec::new() }; 5];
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
        encode_ms.push(encode_start.elapsed().as_secs_f64() * 1000.0);
        render_ms.push((encode_start - render_start).as_secs_f64() * 1000.0);
        let sizes = if frame.reference_distance == 0 {
            &mut keyframe_kb
        } else {
            &mut delta_kb
        };
        sizes.push(frame.data.len() as f64 / 1000.0);
        psnr_db.push(meter.measure(&frame.data, &picture)?);
        last_picture = Some(picture);
    }
    let rate_kbps =
        keyframe_kb.iter().chain(&delta_kb).sum::<f64>() * 8.0 / arguments.duration_s as f64;
    println!("{}: {rate_kbps:.0} kbit/s", arguments.content);
    print_summary("render_ms", render_ms);
    print_summary("encode_ms", encode_ms);
    print_summary("keyframe_kb", keyframe_kb);
    print_summary("delta_kb", delta_kb);
    print_summary("psnr_db", psnr_db);
    last_picture
        .zip(arguments.png_file)
        .map_or(Ok(()), |(picture, path)| picture.save_png(path))
}
