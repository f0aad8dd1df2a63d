//! The state that a station's threads share, and the protocol thread's loop.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use lectern_codec::Capture;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::eventfd::EventFd;

use crate::StationInfo;
use crate::clock::Clock;
use crate::deck::DeckService;
use crate::disk::StateDirectory;
use crate::driver::Driver;
use crate::files::FileService;
use crate::input::{CaptureSink, ProducerId};
use crate::priority::{request_real_time_priority, request_short_time_slice};
use crate::transcoding::H264Requests;
use crate::watchdog::FloorClient;

pub(crate) struct Shared {
    pub info: StationInfo,
    pub clock: Clock,
    pub state_directory: StateDirectory,
    pub decks: DeckService,
    pub files: FileService,
    pub h264_requests: Arc<H264Requests>,
    pub floor_client: FloorClient,
    driver: Mutex<Driver>,
    /// Interrupts the protocol thread's wait.
    waker: Arc<EventFd>,
}

impl CaptureSink for Shared {
    fn submit_capture(&self, producer: ProducerId, capture: &Capture) {
        self.access_driver(|driver| driver.submit_capture(producer, capture));
    }

    fn report_problem(&self, producer: ProducerId, message: String) {
        let mut driver = self.lock_driver();
        if driver.inputs.is_current(producer) {
            driver.report_input_incident(producer.kind, message);
        }
    }
}

impl Shared {
    pub fn new(
        info: StationInfo,
        mut driver: Driver,
        decks: DeckService,
        files: FileService,
    ) -> Arc<Self> {
        let waker = driver.transcoders.requests.waker.clone();
        let state_directory = driver.state_directory.clone();
        let monitors = [
            state_directory.get_monitor(),
            &decks.monitor,
            &files.monitor,
        ];
        driver.diagnosis.disk_monitors = monitors.map(Clone::clone).into();
        Arc::new_cyclic(|shared: &Weak<Self>| {
            driver.capture_sink = Some(shared.clone());
            let shared = shared.clone();
            state_directory.set_completion_handler(move || {
                if let Some(shared) = shared.upgrade() {
                    shared.access_driver(|_| ());
                    shared.resume_transfers();
                }
            });
            Self {
                info,
                clock: driver.clock,
                state_directory,
                decks,
                files,
                h264_requests: driver.transcoders.requests.clone(),
                floor_client: FloorClient::default(),
                driver: Mutex::new(driver),
                waker,
            }
        })
    }

    /// Locks the driver without running it.
    pub fn lock_driver(&self) -> MutexGuard<'_, Driver> {
        self.driver
            .lock()
            .expect("another thread panicked in the driver")
    }

    /// Applies `operation` to the driver from any thread.
    ///
    /// The driver runs first, because after a pause the queued packets precede the operation, and
    /// again afterwards to send what the operation produced.
    pub fn access_driver<T>(&self, operation: impl FnOnce(&mut Driver) -> T) -> T {
        let mut driver = self.lock_driver();
        driver.run_step();
        let result = operation(&mut driver);
        driver.flush_output();
        let timeout = driver.poll_timeout();
        if timeout < driver.wake_time || driver.is_stopped {
            driver.wake_time = timeout;
            self.waker
                .write(1)
                .expect("an eventfd accepts a small increment");
        }
        result
    }

    /// Runs the driver whenever a socket is readable or a timeout expires, until it is stopped.
    pub fn run_protocol_loop(&self) -> anyhow::Result<()> {
        request_short_time_slice();
        while !self.lock_driver().is_stopped {
            self.poll_sockets()?;
        }
        Ok(())
    }

    /// Runs the driver until it is stopped or has replaced a socket.
    fn poll_sockets(&self) -> anyhow::Result<()> {
        let sockets: Vec<OwnedFd> = self.lock_driver().clone_receive_sockets()?;
        let descriptors =
            std::iter::once(self.waker.as_fd()).chain(sockets.iter().map(AsFd::as_fd));
        let mut poll_set: Vec<_> = descriptors
            .map(|fd| PollFd::new(fd, PollFlags::POLLIN))
            .collect();
        let mut is_real_time = false;
        loop {
            let (timeout, is_batching) = {
                let mut driver = self.lock_driver();
                if driver.is_stopped {
                    return Ok(());
                }
                if !is_real_time && driver.has_realtime_consumer() {
                    is_real_time = true;
                    request_real_time_priority();
                }
                driver.run_step();
                if std::mem::take(&mut driver.has_new_socket) {
                    return Ok(());
                }
                let now = self.clock.read_time();
                let is_batching = driver.plan_wake_up(now);
                (driver.wake_time - now, is_batching)
            };
            let poll_count = poll_set.len() - usize::from(is_batching);
            match ppoll(&mut poll_set[..poll_count], Some(timeout.into()), None) {
                Ok(_) if poll_set[0].any() == Some(true) => _ = self.waker.read()?,
                Ok(_) | Err(Errno::EINTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}
