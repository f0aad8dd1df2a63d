//! Encodes generated media and prints each frame's size, reference and encoding time as CSV, for
//! the `evaluate` example.

use std::io;
use std::time::{Duration, Instant};

use clap::Parser;
use lectern_codec::{Pipeline, ScreenContent};
use lectern_generator::{create_screen_pipeline, create_video_pipeline};
use lectern_media::get_media_rates;
use lectern_types::{LocalTime, MediaKind};

use self::frame::SourceFrame;

#[path = "../tests/simulation/frame.rs"]
mod frame;

#[derive(Parser)]
struct Arguments {
    /// The screen content to encode. Without it, the camera is encoded.
    #[arg(long)]
    screen: Option<ScreenContent>,
    #[arg(long, default_value_t = 60)]
    duration_s: u64,
    #[arg(long, default_value_t = 5000)]
    slot_rate_kbps: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> anyhow::Result<()> {
    let Arguments {
        screen,
        duration_s,
        slot_rate_kbps,
        seed,
    } = Arguments::parse();
    let (start, rates) = (LocalTime::default(), get_media_rates(slot_rate_kbps));
    let (kind, mut source): (_, Box<dyn Pipeline>) = match screen {
        Some(content) => (
            MediaKind::Screen,
            Box::new(create_screen_pipeline(start, seed, rates, content.into())?),
        ),
        None => (
            MediaKind::Video,
            Box::new(create_video_pipeline(start, seed, rates)),
        ),
    };
    let end = start + Duration::from_secs(duration_s);
    let mut writer = csv::Writer::from_writer(io::stdout());
    let mut ready_time = start;
    while source
        .get_next_capture_time()
        .is_some_and(|time| time < end)
    {
        source.render()?;
        let encode_start = Instant::now();
        let capture = source.encode()?;
        // A slow frame must not be overtaken by the next one.
        ready_time = ready_time.max(capture.time + encode_start.elapsed());
        if capture.frame.is_some() || capture.change.is_some() {
            let frame = capture.frame.unwrap_or_default();
            writer.serialize(SourceFrame {
                kind,
                capture_time: capture.time.as_micros(),
                encode_delay: (ready_time - capture.time).as_micros() as i64,
                byte_count: frame.data.len(),
                reference_distance: frame.reference_distance,
                is_discardable: frame.is_discardable,
                is_scene_change: frame.is_scene_change,
                is_change: capture.change.is_some(),
            })?;
        }
    }
    Ok(writer.flush()?)
}
