//! A thread that captures and encodes one source in real time.

use std::any::Any;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::task::{Wake, Waker};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use lectern_codec::{
    Capture, CodecError, CodecSelector, MediaSource, Pipeline, SourceFactory, SourceRequest,
    create_pipeline,
};
use lectern_types::limits::PLAYOUT_DELAYS_MS;
use lectern_types::{CodecChoice, LocalTime, MediaKind, MediaRates, ScreenSettings};
use rayon::ThreadPool;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::thread_pool::get_thread_pool;
use crate::clock::Clock;
use crate::priority::{request_short_time_slice, reset_thread_policy};

/// A picture that is later than this is skipped, so that a slow encoder builds no backlog.
const MAX_PICTURE_LATENESS: Duration = Duration::from_millis(100);
/// Audio is encoded far faster than it is captured, so it is skipped only if no station can play it.
const MAX_AUDIO_LATENESS: Duration = Duration::from_millis(*PLAYOUT_DELAYS_MS.end());
/// A stopped encoder keeps its memory until its current frame or its start has ended, and its successor need not wait for that.
const MAX_ENCODER_COUNT: usize = 2;

/// Limits the encoders of one medium that exist at once, however often its source is switched.
pub(crate) struct EncoderPermits(Arc<Semaphore>);

impl Default for EncoderPermits {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_ENCODER_COUNT)))
    }
}

impl EncoderPermits {
    pub fn try_acquire(&self) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_owned().ok()
    }
}

/// Identifies one producer of a medium. The late frames of a replaced producer are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProducerId {
    pub kind: MediaKind,
    pub generation: u64,
}

/// The receiver of an encoder thread's results.
pub(crate) trait CaptureSink: Send + Sync {
    fn submit_capture(&self, producer: ProducerId, capture: &Capture);
    fn report_problem(&self, producer: ProducerId, message: String);
}

/// A source that has not been opened.
pub(crate) struct SourceConfig {
    pub factory: Arc<dyn SourceFactory>,
    pub screen: ScreenSettings,
}

/// What an encoder thread needs besides its source.
pub(crate) struct EncoderContext {
    pub sink: Arc<dyn CaptureSink>,
    pub producer: ProducerId,
    pub clock: Clock,
    pub rates: MediaRates,
    pub codec: CodecChoice,
    pub _permit: OwnedSemaphorePermit,
}

pub(crate) enum EncoderControl {
    RequestKeyframe(LocalTime),
    /// The screen has a keyframe at this time.
    AvoidKeyframe(LocalTime),
    ReplaceSource(LocalTime, SourceConfig),
    SetRates(MediaRates),
    PollSource,
    Stop,
}

struct SourceWaker(Sender<EncoderControl>);

impl Wake for SourceWaker {
    fn wake(self: Arc<Self>) {
        _ = self.0.send(EncoderControl::PollSource);
    }
}

/// The thread ends when this value is dropped, or after it has reported a failure.
pub(crate) struct EncoderThread {
    controls: Sender<EncoderControl>,
    thread: JoinHandle<()>,
}

impl EncoderThread {
    pub fn spawn(context: EncoderContext, source: SourceConfig) -> io::Result<Self> {
        let (controls, receiver) = mpsc::channel();
        let waker = Arc::new(SourceWaker(controls.clone())).into();
        let name = context.producer.kind.as_str();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            match context.producer.kind {
                MediaKind::Audio => request_short_time_slice(),
                MediaKind::Video | MediaKind::Screen => reset_thread_policy(),
            }
            let run_encoder = || Encoder::new(&context, waker)?.run_source(source, &receiver);
            let cause = match catch_unwind(AssertUnwindSafe(run_encoder)) {
                Ok(Ok(())) => return,
                Ok(Err(error)) => format!("{error:#}"),
                Err(payload) => format!("it panicked: {}", describe_panic(&*payload)),
            };
            let message = format!("the {name} encoder stopped and is being restarted: {cause}");
            context.sink.report_problem(context.producer, message);
        })?;
        Ok(Self { controls, thread })
    }

    pub fn is_running(&self) -> bool {
        !self.thread.is_finished()
    }

    pub fn send_control(&self, control: EncoderControl) {
        // The successor of a thread that has ended starts with a keyframe of the current source.
        _ = self.controls.send(control);
    }
}

impl Drop for EncoderThread {
    fn drop(&mut self) {
        self.send_control(EncoderControl::Stop);
    }
}

fn describe_panic(payload: &(dyn Any + Send)) -> &str {
    let formatted_message = payload.downcast_ref::<String>().map(String::as_str);
    formatted_message
        .or(payload.downcast_ref().copied())
        .unwrap_or("no message")
}

struct Encoder<'a> {
    context: &'a EncoderContext,
    waker: Waker,
    /// `None` for a medium that is encoded on this thread alone.
    thread_pool: Option<Arc<ThreadPool>>,
    rates: MediaRates,
    codec_selector: CodecSelector,
    source_count: u64,
    /// Time that a source which is not live took to start. Its clock runs this far behind.
    start_delay: Duration,
}

impl<'a> Encoder<'a> {
    fn new(context: &'a EncoderContext, waker: Waker) -> Result<Self> {
        let is_screen = context.producer.kind == MediaKind::Screen;
        Ok(Self {
            context,
            waker,
            thread_pool: is_screen.then(get_thread_pool).transpose()?,
            rates: context.rates,
            codec_selector: CodecSelector::new(
                context.codec,
                thread::available_parallelism().map_or(1, usize::from),
            ),
            source_count: 0,
            start_delay: Duration::ZERO,
        })
    }

    /// Runs `source` and its replacements until the thread is stopped.
    fn run_source(
        &mut self,
        source: SourceConfig,
        controls: &Receiver<EncoderControl>,
    ) -> Result<()> {
        let start = self.context.clock.read_time();
        let source = self.open_source(start, source)?;
        let mut pipeline = self.start_pipeline(start, source)?;
        let max_lateness = match self.context.producer.kind {
            MediaKind::Audio => MAX_AUDIO_LATENESS,
            MediaKind::Video | MediaKind::Screen => MAX_PICTURE_LATENESS,
        };
        loop {
            let now = self.read_source_time();
            let is_behind = pipeline
                .get_next_capture_time()
                .is_some_and(|time| now - time > max_lateness);
            if !is_behind {
                self.render_capture(&mut *pipeline);
            }
            let capture_time = pipeline.get_next_capture_time();
            let timeout = capture_time.map_or(Duration::MAX, |time| time - self.read_source_time());
            match controls.recv_timeout(timeout) {
                Ok(EncoderControl::RequestKeyframe(time)) => {
                    pipeline.request_keyframe(time - self.start_delay)
                }
                Ok(EncoderControl::AvoidKeyframe(time)) => {
                    pipeline.avoid_keyframe(time - self.start_delay)
                }
                Ok(EncoderControl::ReplaceSource(time, source)) => {
                    let source = self.open_source(time, source)?;
                    if let Some(source) = pipeline.replace_source(time - self.start_delay, source) {
                        pipeline = self.start_pipeline(time, source)?;
                    }
                }
                Ok(EncoderControl::SetRates(rates)) => {
                    self.rates = rates;
                    pipeline.set_rates(rates);
                }
                Ok(EncoderControl::PollSource) => {}
                Err(RecvTimeoutError::Timeout) => self.capture_frame(&mut *pipeline, is_behind),
                Ok(EncoderControl::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    fn open_source(
        &mut self,
        start: LocalTime,
        source: SourceConfig,
    ) -> Result<MediaSource, CodecError> {
        let request = SourceRequest {
            kind: self.context.producer.kind,
            start,
            screen: source.screen,
            revision: self.source_count,
            waker: self.waker.clone(),
        };
        self.source_count += 1;
        source.factory.open_source(&request)
    }

    /// Unless `source` is live, makes its first capture due now, however long it took to start.
    fn start_pipeline(
        &mut self,
        start: LocalTime,
        source: MediaSource,
    ) -> Result<Box<dyn Pipeline>, CodecError> {
        let is_live = source.is_live();
        let mut pipeline = create_pipeline(source, start, self.rates)?;
        pipeline.set_codec(self.codec_selector.get_codec());
        self.start_delay = Duration::ZERO;
        if is_live {
            return Ok(pipeline);
        }
        if self.context.producer.kind == MediaKind::Video {
            // The first frame allocates the encoder's buffers, which can take several frame
            // intervals. It is discarded, so that the stream does not start behind.
            pipeline.encode()?;
            pipeline.request_keyframe(start);
        }
        self.render_capture(&mut *pipeline);
        self.start_delay =
            self.context.clock.read_time() - pipeline.get_next_capture_time().unwrap_or(start);
        Ok(pipeline)
    }

    fn read_source_time(&self) -> LocalTime {
        self.context.clock.read_time() - self.start_delay
    }

    fn render_capture(&self, pipeline: &mut dyn Pipeline) {
        self.run_stage(|| pipeline.render());
    }

    fn capture_frame(&mut self, pipeline: &mut dyn Pipeline, is_behind: bool) {
        let (kind, previous_codec) = (self.context.producer.kind, self.codec_selector.get_codec());
        let start = self.read_source_time();
        let capture = if is_behind {
            if kind == MediaKind::Video {
                self.codec_selector.record_skip();
            }
            Some(pipeline.skip())
        } else {
            self.run_stage(|| pipeline.encode())
        };
        if let Some(mut capture) = capture {
            capture.time += self.start_delay;
            if let Some(frame) = &mut capture.frame {
                frame.capture_time += self.start_delay;
                if kind != MediaKind::Audio {
                    self.codec_selector
                        .record_frame(frame, self.read_source_time() - start);
                }
            }
            self.context
                .sink
                .submit_capture(self.context.producer, &capture);
        }
        let codec = self.codec_selector.get_codec();
        if codec != previous_codec {
            tracing::info!(
                kind = kind.as_str(),
                ?codec,
                "the encoder's speed selected another codec"
            );
            pipeline.set_codec(codec);
        }
        if let Some(message) = pipeline.get_problem() {
            self.report_problem(message);
        }
    }

    /// Runs `stage` with the worker threads, and reports its error.
    fn run_stage<T: Send>(
        &self,
        stage: impl FnOnce() -> Result<T, CodecError> + Send,
    ) -> Option<T> {
        let result = match &self.thread_pool {
            Some(pool) => pool.install(stage),
            None => stage(),
        };
        result
            .map_err(|error| self.report_problem(error.to_string()))
            .ok()
    }

    fn report_problem(&self, message: String) {
        self.context
            .sink
            .report_problem(self.context.producer, message);
    }
}
