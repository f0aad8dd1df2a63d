//! What the lab plugs into a station process: generated media, and the log behind `--trace-file`.

mod file;
mod frames;
mod meter;
mod pages;
mod received;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use lectern_codec::{Capture, Picture};
use lectern_generator::GeneratedSources;
use lectern_station::{EventSink, Extensions, Generator, InputSpec, OutputCodec, StationOptions};
use lectern_trace::{LogWriter, Micros, StationLogWriter};
use lectern_types::{
    EncodedPage, Event, FrameIndex, GrantId, InputFrame, LogChunk, LogId, MediaKind,
};
use rand::TryRngCore;
use rand::rngs::OsRng;

use file::TraceFile;
use frames::FrameWriter;
pub(crate) use frames::{FRAME_FILE_EXTENSION, SentFrame};
pub(crate) use meter::METER_THREAD_NAME;
use meter::MeterThread;
use pages::PageMeter;
pub(crate) use received::{RECEIVED_LOG_EXTENSION, ReceivedFrame};

/// Returns the extensions that the options for generated media and `--trace-file` select.
pub fn build_station_extensions(options: &StationOptions) -> Result<Extensions> {
    let seed = options
        .media_seed
        .map_or_else(|| OsRng.try_next_u64(), Ok)?;
    let mut extensions = Extensions {
        generator: Generator(Some(Arc::new(GeneratedSources {
            seed,
            video_size: options.generated_video_size,
            video_frame_rate: options.generated_video_fps,
        }))),
        ..Extensions::default()
    };
    if let Some(path) = &options.trace_file {
        let create_file = |path: &Path| {
            TraceFile::create(path)
                .with_context(|| format!("cannot create --trace-file {}", path.display()))
                .map_err(|error| options.locate_error(&["trace_file"], error))
        };
        let file = create_file(path)?;
        let has_outside_encoder = [&options.video_input, &options.screen_input]
            .iter()
            .any(|input| matches!(input, Some(InputSpec::Rtp(_) | InputSpec::Media(_))));
        let frame_file = has_outside_encoder
            .then(|| create_file(&path.with_extension(FRAME_FILE_EXTENSION)))
            .transpose()?;
        let received_file = (options.rtp_output_codec == Some(OutputCodec::H264))
            .then(|| create_file(&path.with_extension(RECEIVED_LOG_EXTENSION)))
            .transpose()?;
        extensions.event_sink = Some(Box::new(TraceSink {
            log: StationLogWriter::new(file),
            frame_writer: frame_file.map(FrameWriter::new),
            received_log: received_file.map(LogWriter::new),
            meters: Default::default(),
            page_meter: PageMeter::default(),
        }));
    }
    Ok(extensions)
}

struct TraceSink {
    log: StationLogWriter<TraceFile>,
    /// Present if the runner, which has the original pictures, measures the frames.
    frame_writer: Option<FrameWriter<TraceFile>>,
    /// Present if the runner compares a transcoded RTP output with the received pictures.
    received_log: Option<LogWriter<ReceivedFrame, TraceFile>>,
    meters: [Option<MeterThread>; MediaKind::ALL.len()],
    page_meter: PageMeter,
}

impl TraceSink {
    fn record_measurements(&mut self, now: Micros) {
        for (rtp_timestamp, psnr) in self.page_meter.take_results() {
            self.log
                .record_psnr(now, MediaKind::Screen, rtp_timestamp, psnr);
        }
        for (kind, meter) in MediaKind::ALL.into_iter().zip(&self.meters) {
            for (rtp_timestamp, psnr) in meter.iter().flat_map(MeterThread::iter_results) {
                self.log.record_psnr(now, kind, rtp_timestamp, psnr);
            }
        }
    }

    fn measure_frame(&mut self, kind: MediaKind, capture: &Capture) {
        let (Some(frame), Some(picture)) = (&capture.frame, &capture.picture) else {
            return;
        };
        let meter = &mut self.meters[kind as usize];
        if meter.is_none() && frame.reference_distance == 0 {
            *meter = MeterThread::spawn(kind)
                .inspect_err(|error| tracing::error!("cannot start the PSNR meter: {error}"))
                .ok();
        }
        if let Some(meter) = meter {
            meter.submit_frame(frame.clone(), picture.clone());
        }
    }
}

impl EventSink for TraceSink {
    fn record_event(&mut self, now: Micros, event: &Event) {
        self.log.record_event(now, event);
        if let (Some(log), Event::Frame(frame)) = (&mut self.received_log, event)
            && frame.kind != MediaKind::Audio
        {
            log.append(&ReceivedFrame::new(now, frame));
            // The checker reports the transcoding of a frame that is missing from the log.
            _ = log.flush();
        }
    }

    fn record_capture(
        &mut self,
        now: Micros,
        kind: MediaKind,
        capture_time: Micros,
        capture: &Capture,
    ) {
        self.record_measurements(now);
        if let Some(content_id) = &capture.change {
            self.log.record_screen_change(now, capture_time, content_id);
        }
        if capture.frame.is_none() && kind != MediaKind::Screen {
            self.log.record_skipped_capture(now, kind, capture_time);
        }
        if self.frame_writer.is_none() {
            self.measure_frame(kind, capture);
        }
    }

    fn record_page(&mut self, page: &EncodedPage, picture: &Arc<Picture>) {
        self.page_meter.submit_page(page, picture);
    }

    fn record_input(
        &mut self,
        now: Micros,
        kind: MediaKind,
        capture_time: Micros,
        frame: &InputFrame,
        assignment: Option<(GrantId, FrameIndex)>,
    ) {
        self.log
            .record_input(now, kind, capture_time, frame, assignment);
        if let (Some(writer), Some(_)) = (&mut self.frame_writer, assignment)
            && kind != MediaKind::Audio
        {
            // The checker counts a frame that is missing from the file as one that shows nothing.
            _ = writer.write_frame(kind, frame);
        }
        if kind == MediaKind::Screen {
            self.page_meter.record_frame(frame);
        }
    }

    fn record_lesson_chunk(&mut self, now: Micros, chunk: &LogChunk) {
        self.log.record_lesson_chunk(now, chunk);
    }

    fn record_lesson_range(&mut self, now: Micros, log: LogId, range: Range<u64>) {
        self.log.record_lesson_range(now, log, range);
    }

    fn record_heartbeat(&mut self, now: Micros, local_drop_count: u64) -> io::Result<()> {
        self.record_measurements(now);
        self.log.record_heartbeat(now, local_drop_count)
    }
}
