//! Starts, replaces and ends the worker of a deck.

use std::io;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lectern_types::{EncodedPage, PictureSize};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::limits::explain_exit;
use crate::worker::{Format, Request, Response, answer_request, read_message, write_message};
use crate::{DeckError, DeckSource, DeckSummary, RenderedPage, WORKER_SUBCOMMAND};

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
    source: DeckSource,
    isolation: Isolation,
    priority: Priority,
    process: Option<WorkerProcess>,
    canceller: Canceller,
}

/// Lets another thread end the current request of a [`Renderer`].
#[derive(Clone, Default)]
pub struct Canceller(Arc<Mutex<Option<Arc<UnixStream>>>>);

impl Canceller {
    /// Makes the request that a worker is answering, if any, fail with [`DeckError::Cancelled`].
    pub fn cancel_request(&self) {
        if let Some(socket) = self.lock_socket().take() {
            _ = socket.shutdown(Shutdown::Both);
        }
    }

    fn lock_socket(&self) -> MutexGuard<'_, Option<Arc<UnixStream>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Renderer {
    /// Creates a renderer of `source`, without starting a worker.
    pub fn new(source: &DeckSource, isolation: &Isolation, priority: Priority) -> Self {
        Self {
            source: source.clone(),
            isolation: isolation.clone(),
            priority,
            process: None,
            canceller: Canceller::default(),
        }
    }

    /// Returns the handle that cancels this renderer's requests.
    pub fn get_canceller(&self) -> Canceller {
        self.canceller.clone()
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
            return answer_request(&self.source, &mut None, request, || ());
        };
        let mut process = match self.process.take() {
            Some(process) => process,
            None => WorkerProcess::spawn(program, self.priority, &self.source)
                .map_err(|error| DeckError::Interrupted(error.to_string()))?,
        };
        *self.canceller.lock_socket() = Some(process.socket.clone());
        let result = process.exchange_messages(request);
        if self.canceller.lock_socket().take().is_none() {
            process.kill_group()?;
            return Err(DeckError::Cancelled);
        }
        if let Ok(response) = result {
            self.process =
                Some(process).filter(|process| process.request_count < MAX_REQUEST_COUNT);
            return response;
        }
        match explain_exit(process.kill_group()?) {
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
    socket: Arc<UnixStream>,
    request_count: usize,
    response_time: Instant,
}

impl WorkerProcess {
    fn spawn(program: &Path, priority: Priority, source: &DeckSource) -> io::Result<Self> {
        let (socket, worker_socket) = UnixStream::pair()?;
        write_message(&mut &socket, &source.has_images)?;
        let child = Command::new(program)
            .arg0("lectern")
            .args([WORKER_SUBCOMMAND, "--", &(priority as u8).to_string()])
            .arg(&source.path)
            .stdin(match source.snapshot {
                None => Stdio::null(),
                Some(_) => source.open_snapshot()?.into(),
            })
            .stdout(OwnedFd::from(worker_socket))
            .stderr(Stdio::null())
            // A terminal's signals are for the station. The worker ends when its socket closes.
            .process_group(0)
            .spawn()?;
        Ok(Self {
            child,
            socket: socket.into(),
            request_count: 0,
            response_time: Instant::now(),
        })
    }

    fn exchange_messages(&mut self, request: Request) -> io::Result<Result<Response, DeckError>> {
        self.request_count += 1;
        write_message(&mut &*self.socket, &request)?;
        let response = read_message(&mut &*self.socket);
        self.response_time = Instant::now();
        response
    }

    /// Ends a busy worker, or the children of one that has ended, and returns the worker's status.
    fn kill_group(&mut self) -> io::Result<ExitStatus> {
        _ = killpg(Pid::from_raw(self.child.id() as _), Signal::SIGKILL);
        self.child.wait()
    }
}

impl Drop for WorkerProcess {
    /// An idle worker ends and reaps its own children before it exits.
    fn drop(&mut self) {
        _ = self.socket.shutdown(Shutdown::Both);
        _ = self.child.wait();
    }
}
