//! Captures a camera, a microphone or an X11 screen, each of which has one track.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lectern_types::MediaKind;

use super::display::DisplayMonitor;
use super::pulse::SourceMonitor;
use crate::error::IngestError;
use crate::ffmpeg::arguments::{MJPEG_OPTIONS, build_input_arguments, get_max_size};
use crate::ffmpeg::decoder::{Decoder, Outcome};
use crate::ffmpeg::frames::{Frame, Media};
use crate::ffmpeg::log::LogParser;
use crate::location::Location;
use crate::output::Output;
use crate::shared::{POLL_INTERVAL, Shared};
use crate::timing::{FrameSequence, StepFilter, Timeline};
use crate::track::Track;

/// Opens the device again after each failure, until the ingest is stopped.
pub(super) fn capture_device(shared: &Arc<Shared>, outputs: &[Output]) {
    shared.retry_until_success(&Track::ALL, || {
        if matches!(shared.location, Location::Camera(_)) {
            let (outcome, log) = run_decoder(shared, outputs, MJPEG_OPTIONS)?;
            if !outcome.has_exit_code() {
                return Err(outcome.describe_failure(log.last_error));
            }
        }
        loop {
            match run_decoder(shared, outputs, "")? {
                (Outcome::Stopped, _) if shared.is_running() => {}
                (outcome, log) => return Err(outcome.describe_failure(log.last_error)),
            }
        }
    });
}

/// A device can be opened only once. As both camera and screen, it is decoded for the screen.
/// The decoder of a display is stopped when its size changes, and that of a named source when it has gone.
fn run_decoder(
    shared: &Shared,
    outputs: &[Output],
    options: &str,
) -> Result<(Outcome, LogParser), IngestError> {
    let (output, other_outputs) = outputs.split_last().expect("an ingest has a medium");
    let (output, camera) = (output.clone(), other_outputs.first().cloned());
    let arguments = build_input_arguments(&shared.location, output.kind, options);
    let mut display = matches!(shared.location, Location::X11(_)).then(DisplayMonitor::default);
    if let Some(display) = &mut display {
        display.measure_first_size(shared)?;
    }
    let mut source = SourceMonitor::start(shared)?;
    let is_source_gone = Arc::new(AtomicBool::new(false));
    let thread_is_source_gone = is_source_gone.clone();
    let (mut frames, mut steps) = (FrameSequence::default(), StepFilter::default());
    *shared.lock_timeline() = Timeline::for_device();
    let mut decoder = Decoder::spawn(
        arguments,
        Stdio::null(),
        output.kind.into(),
        move |mut frame| {
            if source.as_mut().is_some_and(|source| !source.check_source()) {
                return thread_is_source_gone.store(true, Ordering::Relaxed);
            }
            let (track, now) = (output.get_track(), output.shared.sink.read_time());
            let timestamp = frames.append_frame(frame.time_micros, frame.duration_micros);
            (frame.time_micros, _) = steps.convert_timestamp(track, timestamp, Some(now));
            output
                .shared
                .lock_timeline()
                .record_packet(track, frame.time_micros, now);
            if let (Some(camera), Media::Picture(picture)) = (&camera, &frame.media) {
                let factor = picture
                    .get_size()
                    .get_fit_factor(get_max_size(MediaKind::Video));
                let size = picture.get_size().scale_by(factor.min(1.0)).to_encodable();
                let media = Media::Picture(picture.resize(size));
                camera.deliver_frame(Frame { media, ..frame });
            }
            output.deliver_frame(frame);
        },
    )?;
    let outcome = loop {
        if let Some(display) = &mut display
            && display.poll_size_change(shared)?
        {
            break Outcome::Stopped;
        }
        if is_source_gone.load(Ordering::Relaxed) {
            break Outcome::Stopped;
        }
        match decoder.check_health(shared) {
            Ok(()) => std::thread::sleep(POLL_INTERVAL),
            Err(outcome) => break outcome,
        }
    };
    Ok((outcome, decoder.finish()))
}
