//! The real-time emulator: the channel model between UDP sockets.

mod config;
mod engine;
mod fanout;
mod health;
mod ingress;
mod recorder;

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lectern_trace::StationIndex;
use lectern_trace::scenario::Link;

use crate::model::Fault;
pub use config::{BusConfig, Delivery, StationAddress};
use engine::Engine;
pub use health::BusStats;
use health::CpuMeter;

/// A running emulator. Dropping it stops it.
///
/// A fault starts at once on the uplink, and up to 30 ms later on the downlink, whose deliveries
/// are decided that far ahead. The log has the exact times. Methods that take a `station` panic
/// if it is not the index of a configured station.
pub struct Bus {
    engine: Arc<Mutex<Engine>>,
    uplink_address: SocketAddr,
    /// The engine's thread, which ends when the sender is dropped.
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Bus {
    /// Binds the uplink ports and starts the threads.
    pub fn start(config: BusConfig) -> io::Result<Self> {
        let health = Arc::default();
        let engine = Engine::start(&config, &health)?;
        let (uplink_address, interval) = (engine.get_uplink_address()?, engine.get_step_interval());
        let engine = Arc::new(Mutex::new(engine));
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread_engine = engine.clone();
        let thread = thread::Builder::new()
            .name("bus-engine".into())
            .spawn(move || {
                let mut cpu_meter = CpuMeter::default();
                while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                    lock_mutex(&thread_engine).advance_model();
                    let cpu_time = cpu_meter.take_cpu_time();
                    lock_mutex(&health).cpu_time += cpu_time;
                }
            })?;
        Ok(Self {
            engine,
            uplink_address,
            thread: Some((stop_sender, thread)),
        })
    }

    /// Returns the address of slot 0, which is the value of a station's `--uplink`.
    pub fn get_uplink_address(&self) -> SocketAddr {
        self.uplink_address
    }

    /// Applies `fault` to the link of `station` for `duration`.
    pub fn apply_fault(&self, station: usize, fault: Fault, duration: Duration) {
        lock_mutex(&self.engine).apply_fault(station as StationIndex, fault, duration);
    }

    /// Drops the traffic of `station` for `duration`, as a fault.
    pub fn cut(&self, station: usize, link: Link, duration: Duration) {
        self.apply_fault(station, Fault::Cut(link), duration);
    }

    /// Drops the traffic of `station` for `duration`, as weather.
    pub fn fade(&self, station: usize, link: Link, duration: Duration) {
        self.apply_fault(station, Fault::Fade(link), duration);
    }

    /// Overrides the random downlink loss of `station` for `duration`.
    pub fn set_loss(&self, station: usize, percent: f64, duration: Duration) {
        self.apply_fault(station, Fault::Loss(percent), duration);
    }

    /// Stops or resumes sending to `station`, which saves work while it has no process.
    /// The model and the log are unaffected. Every station starts as running.
    pub fn set_running(&self, station: usize, is_running: bool) {
        lock_mutex(&self.engine)
            .fanout
            .set_running(station, is_running);
    }

    /// Returns the totals so far.
    pub fn get_stats(&self) -> BusStats {
        lock_mutex(&self.engine).get_stats()
    }

    /// Stops the threads and completes the log. Returns the totals, or the first I/O error of the run.
    pub fn stop(mut self) -> io::Result<BusStats> {
        self.stop_engine()
    }

    fn stop_engine(&mut self) -> io::Result<BusStats> {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            thread
                .join()
                .map_err(|_| io::Error::other("the bus engine thread panicked"))?;
        }
        lock_mutex(&self.engine).stop()
    }
}

impl Drop for Bus {
    fn drop(&mut self) {
        if self.thread.is_some()
            && !self.engine.is_poisoned()
            && let Err(error) = self.stop_engine()
        {
            tracing::error!("{error}");
        }
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a bus thread panicked")
}
