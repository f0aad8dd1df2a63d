//! Starts, replaces and ends the worker of a deck.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lectern_types::{EncodedPage, PictureSize};

use crate::limits::explain_exit;
use crate::worker::{Format, Request, Response, answer_request, read_message, write_message};
use crate::{DeckError, DeckSummary, RenderedPage, WORKER_SUBCOMMAND};

/// A worker caches every content stream that it has read, so it is replaced after this many pages.
const MAX_REQUEST_COUNT: usize = 50;
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);

/// Where a deck's pages are rendered.
#[derive(Clone, Debug, Default)]
pub enum Isolation {
    /// In child processes of this program, which must implement [`WORKER_SUBCOMMAND`].
    Process(PathBuf),
    /// In the calling process and without limits, for a program that has no such subcommand.
    #[default]
    None,
}

/// The priority of a worker process. The value is added to the nice value of its parent.
#[derive(Clone, Copy, Debug)]
pub enum Priority {
    /// Someone waits for the page, so other programs on a busy host must not starve the worker.
    Urgent = 2,
    /// The page is prepared ahead.
    Background = 10,
}

/// Renders the pages of one deck, one at a time. Each call blocks until its result is ready.
pub struct Renderer {
    path: PathBuf,
    isolation: Isolation,
    priority: Priority,
    process: Option<WorkerProcess>,
}

impl Renderer {
    /// Creates a renderer of the PDF file or the directory at `path`, without reading it.
    pub fn new(path: &Path, isolation: &Isolation, priority: Priority) -> Self {
        Self {
            path: path.to_owned(),
            isolation: isolation.clone(),
            priority,
            process: None,
        }
    }

    /// Ends a worker that has been idle for a while, which frees its memory. A request starts another.
    pub fn stop_idle_worker(&mut self) {
        self.process
            .take_if(|process| process.response_time.elapsed() >= IDLE_TIMEOUT);
    }

    /// Opens the deck.
    pub fn read_summary(&mut self) -> Result<DeckSummary, DeckError> {
        match self.execute_request(Request::Summary)? {
            Response::Summary(summary) => Ok(summary),
            _ => unreachable!("a response has the type of its request"),
        }
    }

    /// See [`crate::Document::render_page`].
    pub fn render_page(
        &mut self,
        index: usize,
        bounds: PictureSize,
    ) -> Result<RenderedPage, DeckError> {
        match self.execute_request(Request::Page(index, bounds, Format::Raw))? {
            Response::Raw(page) => Ok(page.into()),
            _ => unreachable!("a response has the type of its request"),
        }
    }

    /// Renders a page and applies [`crate::encode_page`] to it.
    pub fn encode_page(
        &mut self,
        index: usize,
        bounds: PictureSize,
        screen_kbps: u32,
    ) -> Result<(RenderedPage, EncodedPage), DeckError> {
        match self.execute_request(Request::Page(index, bounds, Format::H264 { screen_kbps }))? {
            Response::H264 {
                page,
                data,
                preview,
            } => Ok((page.into(), EncodedPage { data, preview })),
            _ => unreachable!("a response has the type of its request"),
        }
    }

    /// Renders a page as a JPEG image.
    pub fn render_jpeg(&mut self, index: usize, bounds: PictureSize) -> Result<Bytes, DeckError> {
        match self.execute_request(Request::Page(index, bounds, Format::Jpeg))? {
            Response::Jpeg(data) => Ok(data),
            _ => unreachable!("a response has the type of its request"),
        }
    }

    fn execute_request(&mut self, request: Request) -> Result<Response, DeckError> {
        let Isolation::Process(program) = &self.isolation else {
            return answer_request(&self.path, &mut None, request, || ());
        };
        let mut process = match self.process.take() {
            Some(process) => process,
            None => WorkerProcess::spawn(program, self.priority, &self.path)?,
        };
        if let Ok(response) = process.exchange_messages(request) {
            self.process =
                Some(process).filter(|process| process.request_count < MAX_REQUEST_COUNT);
            return response;
        }
        match explain_exit(process.child.wait()?) {
            // Earlier pages may have used up the memory, or the process was ended while idle.
            error if process.request_count > 1 && error != DeckError::CpuTimeLimit => {
                self.execute_request(request)
            }
            error => Err(error),
        }
    }
}

struct WorkerProcess {
    child: Child,
    request_count: usize,
    response_time: Instant,
}

impl WorkerProcess {
    fn spawn(program: &Path, priority: Priority, deck_path: &Path) -> Result<Self, DeckError> {
        let child = Command::new(program)
            .arg0("lectern")
            .args([WORKER_SUBCOMMAND, "--", &(priority as u8).to_string()])
            .arg(deck_path)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            // A terminal's signals are for the station. The worker ends when its input closes.
            .process_group(0)
            .spawn()
            .map_err(|error| DeckError::Interrupted(error.to_string()))?;
        Ok(Self {
            child,
            request_count: 0,
            response_time: Instant::now(),
        })
    }

    fn exchange_messages(&mut self, request: Request) -> io::Result<Result<Response, DeckError>> {
        self.request_count += 1;
        write_message(self.child.stdin.as_mut().expect("stdin is piped"), &request)?;
        let response = read_message(self.child.stdout.as_mut().expect("stdout is piped"));
        self.response_time = Instant::now();
        response
    }
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
