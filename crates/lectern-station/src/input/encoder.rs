//! A thread that captures and encodes one source in real time.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use lectern_codec::{
    AudioSource, Capture, CodecError, LiveScreenSource, Picture, ScreenSettings, ScreenSource,
    Source, VideoSource,
};
use lectern_trace::read_observer_clock;
use lectern_types::{LocalTime, MediaKind};

use super::ProducerId;
use super::meter::MeterThread;
use crate::driver::Driver;
use crate::priority::drop_real_time_priority;
use crate::shared::Shared;

/// A capture that is later than this is skipped, so that a slow encoder builds no backlog.
const MAX_CAPTURE_LATENESS: Duration = Duration::from_millis(100);

pub(super) enum SourceSpec {
    Audio { seed: u64 },
    Video { seed: u64 },
    Screen { seed: u64, settings: ScreenSettings },
    LiveScreen,
}

pub(super) enum EncoderControl {
    RequestKeyframe(LocalTime),
    SetPicture {
        capture_time: LocalTime,
        picture: Picture,
        is_scene_change: bool,
    },
    SetSettings(LocalTime, ScreenSettings),
}

/// The thread ends when this value is dropped.
pub(super) struct EncoderThread(Sender<EncoderControl>);

impl EncoderThread {
    pub fn spawn(shared: Arc<Shared>, producer: ProducerId, spec: SourceSpec) -> Self {
        let (sender, controls) = mpsc::channel();
        let run_thread = move || {
            drop_real_time_priority();
            let is_metered =
                producer.kind != MediaKind::Audio && shared.lock_driver().trace.is_some();
            let meter = is_metered.then(|| MeterThread::spawn(shared.clone(), producer.kind));
            let mut encoder = Encoder {
                shared,
                producer,
                controls,
                meter,
                start_delay: Duration::ZERO,
            };
            if let Err(error) = encoder.run_source(spec) {
                encoder.report_error(error);
            }
        };
        let builder = thread::Builder::new().name(producer.kind.as_str().into());
        builder
            .spawn(run_thread)
            .expect("the host allows another thread");
        Self(sender)
    }

    pub fn send_control(&self, control: EncoderControl) {
        // A thread that has ended has already reported why.
        _ = self.0.send(control);
    }
}

struct Encoder {
    shared: Arc<Shared>,
    producer: ProducerId,
    controls: Receiver<EncoderControl>,
    meter: Option<MeterThread>,
    /// Time that the source took to start. Its clock runs this far behind the station's.
    start_delay: Duration,
}

impl Encoder {
    fn run_source(&mut self, spec: SourceSpec) -> Result<(), CodecError> {
        let (start, rates) = (self.shared.clock.read_time(), self.shared.info.media_rates);
        match spec {
            SourceSpec::Audio { seed } => {
                let source = self.prepare_source(start, AudioSource::new(start, seed)?);
                self.run_loop(source, |_, _| Ok(()));
            }
            SourceSpec::Video { seed } => {
                let mut source = VideoSource::new(start, seed, rates)?;
                // The first frame allocates the encoder's buffers, which can take several frame
                // intervals. It is discarded, so that the stream does not start behind.
                source.encode()?;
                source.request_keyframe();
                let source = self.prepare_source(start, source);
                self.run_loop(source, |_, _| Ok(()));
            }
            SourceSpec::Screen { seed, settings } => {
                let source =
                    self.prepare_source(start, ScreenSource::new(start, seed, rates, settings)?);
                let start_delay = self.start_delay;
                self.run_loop(source, |source, control| match control {
                    EncoderControl::SetSettings(time, settings) => {
                        source.set_settings(time - start_delay, settings)
                    }
                    _ => Ok(()),
                });
            }
            SourceSpec::LiveScreen => {
                self.run_loop(LiveScreenSource::new(start, rates), apply_live_control)
            }
        }
        Ok(())
    }

    /// Renders the next capture and makes it due now, however long `source` took to start.
    fn prepare_source<S: Source>(&mut self, start: LocalTime, mut source: S) -> S {
        self.render_capture(&mut source);
        self.start_delay =
            self.shared.clock.read_time() - source.get_next_capture_time().unwrap_or(start);
        source
    }

    fn render_capture(&self, source: &mut impl Source) {
        if let Err(error) = source.render() {
            self.report_error(error);
        }
    }

    fn read_source_time(&self) -> LocalTime {
        self.shared.clock.read_time() - self.start_delay
    }

    /// Runs `source` until the control channel closes. `apply_control` handles its specific controls.
    fn run_loop<S: Source>(
        &mut self,
        mut source: S,
        apply_control: impl Fn(&mut S, EncoderControl) -> Result<(), CodecError>,
    ) {
        loop {
            let is_behind = self.is_behind(&source);
            if !is_behind {
                self.render_capture(&mut source);
            }
            let capture_time = source.get_next_capture_time();
            let timeout = capture_time.map_or(Duration::MAX, |time| time - self.read_source_time());
            let result = match self.controls.recv_timeout(timeout) {
                Ok(control) => {
                    if let EncoderControl::RequestKeyframe(_) = control {
                        source.request_keyframe();
                    }
                    apply_control(&mut source, control)
                }
                Err(RecvTimeoutError::Timeout) => self.capture_frame(&mut source, is_behind),
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if let Err(error) = result {
                self.report_error(error);
            }
        }
    }

    fn is_behind(&self, source: &impl Source) -> bool {
        let now = self.read_source_time();
        source
            .get_next_capture_time()
            .is_some_and(|time| now - time > MAX_CAPTURE_LATENESS)
    }

    fn capture_frame(
        &mut self,
        source: &mut impl Source,
        is_behind: bool,
    ) -> Result<(), CodecError> {
        let mut capture = if is_behind {
            source.skip()
        } else {
            source.encode()?
        };
        capture.time += self.start_delay;
        if let Some(frame) = &mut capture.frame {
            frame.capture_time += self.start_delay;
        }
        self.shared
            .access_driver(|driver| driver.submit_capture(self.producer, &capture));
        if let (Some(meter), Some(frame), Some(picture)) =
            (&mut self.meter, capture.frame, capture.picture)
        {
            meter.submit_frame(frame, picture);
        }
        Ok(())
    }

    fn report_error(&self, error: CodecError) {
        self.shared
            .lock_driver()
            .report_input_incident(self.producer.kind, error);
    }
}

fn apply_live_control(
    source: &mut LiveScreenSource,
    control: EncoderControl,
) -> Result<(), CodecError> {
    match control {
        EncoderControl::RequestKeyframe(time) => source.confirm_picture(time),
        EncoderControl::SetPicture {
            capture_time,
            picture,
            is_scene_change,
        } => source.set_picture(capture_time, picture, is_scene_change),
        EncoderControl::SetSettings(..) => {}
    }
    Ok(())
}

impl Driver {
    fn submit_capture(&mut self, producer: ProducerId, capture: &Capture) {
        if !self.inputs.is_current(producer) {
            return;
        }
        let kind = producer.kind;
        if let Some(trace) = &mut self.trace {
            let (now, capture_time) =
                (read_observer_clock(), self.clock.to_host_time(capture.time));
            if let Some(descriptor) = &capture.change {
                trace.record_screen_change(now, capture_time, &descriptor.to_string());
            }
            if capture.frame.is_none() && kind != MediaKind::Screen {
                trace.record_skipped_capture(now, kind, capture_time);
            }
        }
        if let Some(frame) = capture.frame.clone()
            && let Err(error) = self.submit_frame(kind, frame)
        {
            self.report_input_incident(kind, error);
        }
    }
}
