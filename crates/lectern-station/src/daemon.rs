//! The life cycle of a station: start, signals and orderly shutdown.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lectern_types::LocalTime;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGXFSZ};
use signal_hook::iterator::Signals;

use crate::config::read_key_file;
use crate::deck::DeckService;
use crate::disk::run_with_timeout;
use crate::driver::build_driver;
use crate::files::{FileService, start_receiving};
use crate::mounts::{MountWatcher, start_watching};
use crate::shared::Shared;
use crate::watchdog::start_watchdog;
use crate::{Extensions, ProblemKind, StationHandle, StationOptions};

/// A release has been announced once the uplink has been idle for this long.
const RELEASE_IDLE_TIME: Duration = Duration::from_millis(300);
/// Time for which a release is repeated before the station exits. It outlasts a storm's longest fade.
const RELEASE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The longest time for which a key file on a stalled disk delays the next signal.
const KEY_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A running station. Dropping it releases the floor and stops it.
pub struct Daemon {
    shared: Arc<Shared>,
    key_file: PathBuf,
    supervisor_program: Option<PathBuf>,
    mount_watcher: MountWatcher,
    protocol_thread: Option<JoinHandle<Result<()>>>,
}

impl Daemon {
    /// Binds the sockets and starts the protocol thread. The options of the console and of `extensions` are left to the caller.
    pub fn start(options: &StationOptions, extensions: Extensions) -> Result<Self> {
        let decks = DeckService::new(extensions.deck_isolation.clone());
        let supervisor_program = extensions.supervisor_program.clone();
        let (info, driver) = build_driver(options, extensions)?;
        let shared = Shared::new(info, driver, decks, FileService::new(options));
        let thread_shared = shared.clone();
        let protocol_thread = thread::Builder::new()
            .name("protocol".into())
            .spawn(move || thread_shared.run_protocol_loop())?;
        let mut daemon = Self {
            shared,
            key_file: options.key_file.clone().unwrap_or_default(),
            supervisor_program,
            mount_watcher: MountWatcher::default(),
            protocol_thread: Some(protocol_thread),
        };
        daemon.shared.restore_deck().map_err(|error| {
            options.locate_error(
                &["screen_input"],
                error.context("cannot open --screen-input"),
            )
        })?;
        start_receiving(&daemon.shared)
            .map_err(|error| options.locate_error(&["files_directory"], error))?;
        daemon.mount_watcher =
            start_watching(&daemon.shared, options).context("cannot watch the mounted disks")?;
        if daemon.shared.info.can_transmit {
            daemon.shared.restore_transfers();
        }
        Ok(daemon)
    }

    /// Returns the interface for clients.
    pub fn get_handle(&self) -> StationHandle {
        StationHandle(self.shared.clone())
    }

    /// Runs until SIGTERM or SIGINT, or until the protocol thread fails. SIGHUP rereads the key file.
    ///
    /// `start_clients` is called once the signals are handled, and its result lives until the end.
    pub fn run_until_signal<T>(
        mut self,
        start_clients: impl FnOnce(StationHandle) -> Result<T>,
    ) -> Result<()> {
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGTERM, SIGXFSZ])?;
        let _clients = start_clients(self.get_handle())?;
        start_watchdog(Arc::downgrade(&self.shared), self.supervisor_program.take())
            .context("cannot start the watchdog thread")?;
        let signals_handle = signals.handle();
        let protocol_thread = self.protocol_thread.take();
        thread::scope(|scope| {
            let signal_thread = thread::Builder::new()
                .spawn_scoped(scope, || self.handle_signals(&mut signals))
                .context("cannot start the signal thread")?;
            let result = protocol_thread.map_or(Ok(Ok(())), JoinHandle::join);
            signals_handle.close();
            // The exit status of a panic tells the service to restart the station without a delay.
            let [result, stop_result] = [result, signal_thread.join()]
                .map(|result| result.unwrap_or_else(|payload| std::panic::resume_unwind(payload)));
            result.and(stop_result)
        })
    }

    fn handle_signals(&self, signals: &mut Signals) -> Result<()> {
        for signal in signals {
            match signal {
                SIGHUP => self.reload_keys(),
                // The write that exceeded the file size limit fails, and is reported like a full disk.
                SIGXFSZ => {}
                _ => return self.stop_driver(),
            }
        }
        Ok(())
    }

    fn reload_keys(&self) {
        let path = self.key_file.clone();
        let result = run_with_timeout(KEY_READ_TIMEOUT, move || read_key_file(&path))
            .with_context(|| format!("cannot read the key file {}", self.key_file.display()))
            .flatten();
        self.shared.access_driver(|driver| match result {
            Ok(keys) => {
                tracing::info!(
                    "reloaded {} with {} key(s)",
                    self.key_file.display(),
                    1 + keys.additional_keys.len()
                );
                driver.state_directory.add_key_aliases(&keys);
                driver.station.set_keys(keys);
                driver.diagnosis.clear_problem(ProblemKind::KeyFile);
            }
            Err(error) => {
                let message = format!("{error:#}; the previous keys stay in use");
                driver.diagnosis.report_problem(
                    LocalTime::from_micros(i64::MAX),
                    ProblemKind::KeyFile,
                    message,
                );
            }
        });
    }

    /// Fails if the recording could not be completed.
    fn stop_driver(&self) -> Result<()> {
        self.shared.state_directory.announce_exit();
        self.shared.access_driver(|driver| {
            driver.is_stopping = true;
            driver
                .release_floor_unattended()
                .expect("a release is never refused");
        });
        self.get_handle().suspend_transfers();
        let deadline = Instant::now() + RELEASE_TIMEOUT;
        while self.is_uplink_active() && Instant::now() < deadline {
            thread::sleep(RELEASE_IDLE_TIME / 10);
        }
        let (mut event_sink, lesson) = self.shared.access_driver(|driver| {
            driver.is_stopped = true;
            driver.station.request_write();
            driver.check_health(driver.clock.read_time());
            driver.flush_output();
            (driver.event_sink.take(), driver.lesson.take())
        });
        self.shared.start_saving_missing_deck();
        // This waits for the disk, so it happens outside the lock.
        let state_directory = &self.shared.state_directory;
        let result = lesson.map_or(Ok(()), |lesson| {
            lesson.finish_recording(&mut event_sink, state_directory)
        });
        drop(event_sink);
        let move_result = self.mount_watcher.finish_moves();
        state_directory.get_monitor().wait_for_operations();
        result.and(move_result)
    }

    fn is_uplink_active(&self) -> bool {
        let last_send_time = self.shared.lock_driver().link.last_send_time;
        last_send_time.is_some_and(|time| self.shared.clock.read_time() - time < RELEASE_IDLE_TIME)
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        if let Some(thread) = self.protocol_thread.take_if(|thread| !thread.is_finished()) {
            if let Err(error) = self.stop_driver() {
                tracing::error!("{error:#}");
            }
            _ = thread.join();
        }
    }
}
