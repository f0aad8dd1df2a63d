//! The real-time emulator: the channel model between UDP sockets.

mod config;
mod engine;
mod fanout;
mod health;
mod ingress;
mod recorder;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lectern_trace::StationIndex;
use lectern_trace::scenario::Link;

use crate::model::Fault;
use crate::periodic::PeriodicThread;
use crate::{RelayConfig, RelayStatus};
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
    /// `None` once the bus has stopped.
    thread: Option<PeriodicThread>,
}

impl Bus {
    /// Binds the uplink ports and starts the threads.
    pub fn start(config: BusConfig) -> io::Result<Self> {
        Self::start_engine(&config, None)
    }

    /// Starts this host's part of a bus whose slots are in a [`Hub`](crate::Hub) with the same
    /// channel and seed. `config` lists this host's stations, and methods take their indices among all hosts.
    pub fn start_relay(config: BusConfig, relay: RelayConfig) -> io::Result<Self> {
        Self::start_engine(&config, Some(&relay))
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
        lock_mutex(&self.engine).set_running(station, is_running);
    }

    /// Returns the totals so far.
    pub fn get_stats(&self) -> BusStats {
        lock_mutex(&self.engine).get_stats()
    }

    /// Returns the state of the connection to the hub, if this is a relay.
    pub fn get_relay_status(&self) -> Option<RelayStatus> {
        lock_mutex(&self.engine)
            .get_hub_client()
            .map(|client| client.status)
    }

    /// Sends `message` to every relay that has joined the hub, this one included. Messages arrive
    /// in one order everywhere, after a partition too. Stations never see them. Only a relay sends any.
    pub fn publish_message(&self, message: Vec<u8>) {
        if let Some(client) = lock_mutex(&self.engine).get_hub_client() {
            client.publish_message(message);
        }
    }

    /// Removes and returns the published messages that have arrived.
    pub fn take_messages(&self) -> Vec<Vec<u8>> {
        let mut engine = lock_mutex(&self.engine);
        engine
            .get_hub_client()
            .map(|client| std::mem::take(&mut client.application_messages))
            .unwrap_or_default()
    }

    /// Stops the threads and completes the log. Returns the totals, or the first I/O error of the run.
    pub fn stop(mut self) -> io::Result<BusStats> {
        self.stop_engine()
    }

    fn start_engine(config: &BusConfig, relay: Option<&RelayConfig>) -> io::Result<Self> {
        let health = Arc::default();
        let engine = Engine::start(config, relay, &health)?;
        let (uplink_address, interval) = (engine.get_uplink_address()?, engine.get_step_interval());
        let engine = Arc::new(Mutex::new(engine));
        let (thread_engine, mut cpu_meter) = (engine.clone(), CpuMeter::default());
        let thread = PeriodicThread::spawn("bus-engine", interval, move || {
            lock_mutex(&thread_engine).run_step();
            let cpu_time = cpu_meter.take_cpu_time();
            lock_mutex(&health).cpu_time += cpu_time;
        })?;
        Ok(Self {
            engine,
            uplink_address,
            thread: Some(thread),
        })
    }

    fn stop_engine(&mut self) -> io::Result<BusStats> {
        self.thread = None;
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
