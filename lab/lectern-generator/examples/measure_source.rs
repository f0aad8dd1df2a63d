//! Prints the rate, frame sizes, quality and encoding times of one camera or screen.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use lectern_codec::{
    Capture, CodecError, LivePicture, LiveScreenSource, MediaSource, Picture, PictureSize,
    ScreenSettings, Source, SourceFactory, SourceRequest, VideoDecoder, create_pipeline,
};
use lectern_generator::{GeneratedSources, PsnrMeter, VideoFile};
use lectern_trace::Psnr;
use lectern_types::{CodecChoice, ContentClass, InputFrame, LocalTime, MediaKind, MediaRates};

#[derive(Parser)]
struct Arguments {
    /// `video`, a screen content such as `slides`, `motion` or a directory, or a video file.
    content: String,
    /// Plays the video file as a camera, and not as a screen.
    #[arg(long)]
    camera: bool,
    #[arg(long, default_value_t)]
    codec: CodecChoice,
    #[arg(long, default_value_t = 1500)]
    video_kbps: u32,
    #[arg(long, default_value_t = 2000)]
    screen_kbps: u32,
    /// Lets each encoding take its measured time, so that a slow one delays or skips pictures.
    #[arg(long)]
    timed: bool,
    #[arg(long, default_value_t = 20)]
    duration_s: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t)]
    size: PictureSize,
    /// Saves the last decoded picture that was not a refresh to this PNG file.
    #[arg(long)]
    png_file: Option<PathBuf>,
    /// Saves each frame's time, size and reference for the `evaluate` example.
    #[arg(long)]
    csv_file: Option<PathBuf>,
    /// Also prints each frame.
    #[arg(long)]
    verbose: bool,
}

impl Arguments {
    fn get_kind(&self) -> MediaKind {
        if self.camera || self.content == "video" {
            MediaKind::Video
        } else {
            MediaKind::Screen
        }
    }
}

type VirtualClock = Arc<Mutex<LocalTime>>;

/// A video file that plays in a loop, as a camera or as a live screen.
struct ClipSource {
    file: VideoFile,
    clock: VirtualClock,
    next_index: usize,
    skipped_time: Option<LocalTime>,
}

impl ClipSource {
    fn load_file(path: &Path, kind: MediaKind, clock: VirtualClock) -> Result<Self> {
        Ok(Self {
            file: VideoFile::decode(path, kind)?,
            clock,
            next_index: 0,
            skipped_time: None,
        })
    }

    fn get_time(&self, index: usize) -> LocalTime {
        LocalTime::default() + self.file.get_offset(index)
    }

    fn get_picture(&self) -> Arc<Picture> {
        self.file.get_picture(self.next_index).clone()
    }
}

impl Source<Arc<Picture>> for ClipSource {
    fn get_next_capture_time(&self) -> Option<LocalTime> {
        Some(self.get_time(self.next_index))
    }

    fn read_media(&mut self) -> Result<Arc<Picture>, CodecError> {
        Ok(self.get_picture())
    }

    fn advance(&mut self) {
        self.next_index += 1;
    }
}

impl LiveScreenSource for ClipSource {
    fn poll_picture(&mut self) -> Option<LivePicture> {
        let now = *self.clock.lock().unwrap();
        let mut newest: Option<LivePicture> = None;
        while self.get_time(self.next_index) <= now {
            self.skipped_time = newest.map(|picture| picture.capture_time);
            newest = Some(LivePicture {
                capture_time: self.get_time(self.next_index),
                picture: self.get_picture(),
                is_scene_change: false,
                content_id: None,
            });
            self.next_index += 1;
        }
        newest
    }

    fn take_skipped_time(&mut self) -> Option<LocalTime> {
        self.skipped_time.take()
    }
}

/// One encoded frame.
struct Measurement {
    frame: InputFrame,
    encode_duration: Duration,
    /// From the capture to the end of the encoding.
    encode_delay: Duration,
    psnr: Psnr,
}

#[derive(Default)]
struct Recording {
    measurements: Vec<Measurement>,
    /// The capture time of each camera picture, and of each screen picture that differs from the last.
    change_times: Vec<LocalTime>,
    cpu_time: Duration,
}

impl Recording {
    /// Returns each change's time and the first frame that shows it or a newer picture.
    fn iter_changes(&self) -> impl Iterator<Item = (LocalTime, &Measurement)> {
        self.change_times.iter().filter_map(|&time| {
            let index = self
                .measurements
                .partition_point(|entry| entry.frame.capture_time < time);
            Some((time, self.measurements.get(index)?))
        })
    }

    /// Returns the times of the changes that a newer one replaced before any frame showed them.
    fn find_skipped_times(&self) -> Vec<LocalTime> {
        std::iter::zip(self.iter_changes(), self.change_times.iter().skip(1))
            .filter(|&((_, entry), &next_time)| entry.frame.capture_time >= next_time)
            .map(|((time, _), _)| time)
            .collect()
    }
}

fn read_cpu_time() -> Duration {
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: `time` is a valid location for the result.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn record_source(arguments: &Arguments) -> Result<Recording> {
    let start = LocalTime::default();
    let end = start + Duration::from_secs(arguments.duration_s);
    let (kind, path) = (arguments.get_kind(), Path::new(&arguments.content));
    let clock = VirtualClock::default();
    let mut recording = Recording::default();
    let source = if !path.is_file() {
        GeneratedSources::new(arguments.seed).open_source(&SourceRequest {
            kind,
            start,
            screen: ScreenSettings {
                screen: arguments.content.parse()?,
                size: arguments.size,
                ..ScreenSettings::default()
            },
            revision: 0,
            waker: std::task::Waker::noop().clone(),
        })?
    } else if kind == MediaKind::Video {
        MediaSource::Video(Box::new(ClipSource::load_file(path, kind, clock.clone())?))
    } else {
        let clip = ClipSource::load_file(path, kind, clock.clone())?;
        recording.change_times = (0..)
            .take_while(|&index| clip.get_time(index) < end)
            .filter(|&index| clip.file.is_change(index))
            .map(|index| clip.get_time(index))
            .collect();
        MediaSource::LiveScreen(Box::new(clip))
    };
    let push_times = recording.change_times.clone();
    let rates = MediaRates {
        audio_kbps: 64,
        video_kbps: arguments.video_kbps,
        screen_kbps: arguments.screen_kbps,
    };
    let mut pipeline = create_pipeline(source, start, rates)?;
    pipeline.set_codec(arguments.codec.get_preferred_codec());
    let mut meter = PsnrMeter::new()?;
    let mut now = start;
    while now < end {
        *clock.lock().unwrap() = now;
        let mut timers = (Instant::now(), read_cpu_time());
        pipeline.render()?;
        let due_time = pipeline.get_next_capture_time().unwrap_or(end);
        if due_time > now {
            let push_time = push_times.iter().find(|&&time| time > now);
            now = due_time.min(*push_time.unwrap_or(&end));
            continue;
        }
        if !path.is_file() {
            timers = (Instant::now(), read_cpu_time());
        }
        let Capture {
            time,
            frame,
            change,
            picture,
        } = pipeline.encode()?;
        let encode_duration = timers.0.elapsed();
        recording.cpu_time += read_cpu_time() - timers.1;
        let encode_delay = now + encode_duration - time;
        if arguments.timed {
            now += encode_duration;
        }
        if change.is_some() || kind == MediaKind::Video {
            recording.change_times.push(time);
        }
        let Some((frame, picture)) = frame.zip(picture) else {
            continue;
        };
        let psnr = meter.measure_frame(&frame.data, &picture)?;
        if arguments.verbose {
            println!(
                "{:6} ms  distance {}  {:6.1} kB  {:.1} dB  {encode_duration:.0?} to encode  {:?}",
                time.as_micros() / 1000,
                frame.reference_distance,
                frame.data.len() as f64 / 1000.0,
                psnr.luma_db,
                frame.codec
            );
        }
        recording.measurements.push(Measurement {
            frame,
            encode_duration,
            encode_delay,
            psnr,
        });
    }
    Ok(recording)
}

fn print_distribution(name: &str, values: impl Iterator<Item = f64>) {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    if let Some(last_index) = values.len().checked_sub(1) {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        let [min, p5, p50, p99, max] =
            [0, 5, 50, 99, 100].map(|percent| values[last_index * percent / 100]);
        println!(
            "{name:20} mean {mean:6.2}  min {min:6.2}  p5 {p5:6.2}  p50 {p50:6.2}  p99 {p99:6.2}  max {max:6.2}  count {}",
            values.len()
        );
    }
}

fn print_summary(recording: &Recording, duration_s: f64) {
    /// What a slot of 5,000 kbit/s carries beside audio and a camera.
    const CHANNEL_BYTES_PER_S: f64 = 430_000.0;
    let measurements = || recording.measurements.iter();
    let get_kilobytes = |entry: &Measurement| entry.frame.data.len() as f64 / 1000.0;
    let get_encode_ms = |entry: &Measurement| entry.encode_duration.as_secs_f64() * 1000.0;
    let keyframes = || measurements().filter(|entry| entry.frame.reference_distance == 0);
    let delta_frames = measurements().filter(|entry| entry.frame.reference_distance > 0);
    println!(
        "rate_kbps {:.0}  skip_percent {:.1}  cores {:.2}",
        8.0 * measurements().map(get_kilobytes).sum::<f64>() / duration_s,
        100.0 * recording.find_skipped_times().len() as f64 / recording.change_times.len() as f64,
        recording.cpu_time.as_secs_f64() / duration_s
    );
    let psnr_values = || recording.iter_changes().map(|(_, entry)| entry.psnr);
    print_distribution("luma_psnr_db", psnr_values().map(|psnr| psnr.luma_db));
    print_distribution("chroma_psnr_db", psnr_values().map(|psnr| psnr.chroma_db));
    print_distribution("keyframe_kb", keyframes().map(get_kilobytes));
    print_distribution("delta_kb", delta_frames.map(get_kilobytes));
    print_distribution("encode_ms", measurements().map(get_encode_ms));
    print_distribution("keyframe_encode_ms", keyframes().map(get_encode_ms));
    let mut send_time = LocalTime::default();
    let mut change_times = recording.change_times.iter().peekable();
    let mut delays_ms = Vec::new();
    for entry in measurements() {
        send_time = send_time.max(entry.frame.capture_time + entry.encode_delay)
            + Duration::from_secs_f64(entry.frame.data.len() as f64 / CHANNEL_BYTES_PER_S);
        while let Some(&time) = change_times.next_if(|&&time| time <= entry.frame.capture_time) {
            delays_ms.push((send_time - time).as_secs_f64() * 1000.0);
        }
    }
    print_distribution("send_delay_ms", delays_ms.into_iter());
}

fn format_csv(recording: &Recording, kind: MediaKind) -> Result<String> {
    let mut rows = std::collections::BTreeMap::new();
    for &time in &recording.change_times {
        rows.insert(time, "0,0,0,false,false,".to_owned());
    }
    for Measurement {
        frame,
        encode_delay,
        ..
    } in &recording.measurements
    {
        let fields = format!(
            "{},{},{},{},{},{}",
            encode_delay.as_micros(),
            frame.data.len(),
            frame.reference_distance,
            frame.is_discardable,
            frame.is_scene_change,
            match frame.content_class {
                Some(ContentClass::Still) => "still",
                Some(ContentClass::Moving) => "moving",
                None => "",
            }
        );
        rows.insert(frame.capture_time, fields);
    }
    let mut text = "kind,capture_time,encode_delay,byte_count,reference_distance,is_discardable,is_scene_change,content_class,is_change\n".to_owned();
    for (time, fields) in rows {
        let is_change =
            kind == MediaKind::Screen && recording.change_times.binary_search(&time).is_ok();
        writeln!(
            text,
            "{},{},{fields},{is_change}",
            kind.as_str(),
            time.as_micros()
        )?;
    }
    Ok(text)
}

fn save_last_change(recording: &Recording, path: &Path) -> Result<()> {
    let (_, last_change) = recording
        .iter_changes()
        .last()
        .context("no picture was encoded")?;
    let mut decoder = VideoDecoder::new()?;
    for entry in recording
        .measurements
        .iter()
        .take_while(|entry| entry.frame.capture_time < last_change.frame.capture_time)
    {
        decoder.decode(&entry.frame.data)?;
    }
    let picture = decoder.decode(&last_change.frame.data)?;
    let PictureSize { width, height } = picture.get_size();
    Ok(image::save_buffer(
        path,
        &picture.to_rgb(),
        width,
        height,
        image::ColorType::Rgb8,
    )?)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let recording = record_source(&arguments)?;
    print_summary(&recording, arguments.duration_s as f64);
    if let Some(path) = &arguments.csv_file {
        std::fs::write(path, format_csv(&recording, arguments.get_kind())?)?;
    }
    if let Some(path) = &arguments.png_file {
        save_last_change(&recording, path)?;
    }
    Ok(())
}
