//! Sends broadcasts to the stations at their delivery times, from one thread per shard of stations.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lectern_trace::{MILLISECOND, Micros, read_observer_clock};
use lectern_wire::bundle;
use socket2::{Domain, SockAddr, Socket, Type};

use super::config::get_core_count;
use super::health::{CpuMeter, Health, LatenessHistogram};
use super::{Delivery, StationAddress, lock_mutex};
use crate::model::Broadcast;

const MAX_BUNDLE_BYTES: usize = 60_000;
/// Datagrams per second for one thread. More threads cost more CPU time for little less lateness.
const SEND_RATE_PER_THREAD: f64 = 50_000.0;
/// The packet rate of a full channel.
const CHANNEL_PACKET_RATE: f64 = 2500.0;
const HEALTH_REPORT_INTERVAL: Micros = 100 * MILLISECOND;
/// Broadcasts that may wait for an overloaded shard, about 3 s of a full channel. More are dropped.
const SHARD_QUEUE_CAPACITY: usize = 8192;

/// The handle of the shard threads.
pub(super) struct Fanout {
    shards: Vec<(mpsc::SyncSender<Arc<Broadcast>>, JoinHandle<()>)>,
    running_flags: Vec<Arc<AtomicBool>>,
    health: Arc<Mutex<Health>>,
}

impl Fanout {
    pub fn start(
        stations: &[StationAddress],
        delivery: &Delivery,
        health: &Arc<Mutex<Health>>,
    ) -> io::Result<Self> {
        let tick = match delivery {
            Delivery::Bundles { tick } => Some(*tick),
            Delivery::Datagrams | Delivery::Multicast { .. } => None,
        };
        let mut fanout = Self {
            shards: Vec::new(),
            running_flags: Vec::new(),
            health: health.clone(),
        };
        let shard_size = compute_shard_size(stations.len(), tick);
        for (shard_index, stations) in stations.chunks(shard_size).enumerate() {
            let targets = create_targets(stations, shard_index * shard_size, delivery)?;
            fanout
                .running_flags
                .extend(targets.iter().map(|target| target.is_running.clone()));
            let (sender, receiver) = mpsc::sync_channel(SHARD_QUEUE_CAPACITY);
            let shard = Shard {
                targets,
                tick,
                ..Shard::default()
            };
            let health = health.clone();
            let thread = thread::Builder::new()
                .name(format!("bus-shard-{shard_index}"))
                .spawn(move || shard.run_until_disconnected(&receiver, &health))?;
            fanout.shards.push((sender, thread));
        }
        Ok(fanout)
    }

    /// Schedules `broadcast`, which must not precede an earlier one.
    pub fn schedule_broadcast(&self, broadcast: Broadcast) {
        let broadcast = Arc::new(broadcast);
        for (sender, _) in &self.shards {
            if sender.try_send(broadcast.clone()).is_err() {
                lock_mutex(&self.health).send_failure_count += 1;
            }
        }
    }

    pub fn set_running(&self, receiver_index: usize, is_running: bool) {
        self.running_flags[receiver_index].store(is_running, Ordering::Relaxed);
    }

    /// Waits until every scheduled broadcast is sent and the threads have ended.
    pub fn stop_threads(&mut self) {
        let threads = Vec::from_iter(self.shards.drain(..).map(|(_sender, thread)| thread));
        for thread in threads {
            thread.join().expect("a bus shard thread panicked");
        }
    }
}

fn compute_shard_size(station_count: usize, tick: Option<Duration>) -> usize {
    let rate_per_station = CHANNEL_PACKET_RATE.min(1.0 / tick.unwrap_or_default().as_secs_f64());
    let thread_count = (station_count as f64 * rate_per_station / SEND_RATE_PER_THREAD).ceil();
    let thread_count = (thread_count as usize).clamp(1, get_core_count().div_ceil(2));
    station_count.div_ceil(thread_count).max(1)
}

/// One station as a shard sees it.
struct Target {
    receiver_index: usize,
    socket: Arc<Socket>,
    address: SockAddr,
    is_running: Arc<AtomicBool>,
    /// The number of broadcasts at the front of the shard's queue that have been handled.
    sent_count: usize,
}

impl Target {
    /// Returns how many of the datagram's `packet_count` packets were not sent.
    fn send_datagram(&self, datagram: &[u8], packet_count: u64) -> u64 {
        match self.socket.send_to(datagram, &self.address) {
            Ok(_) => 0,
            Err(_) => packet_count,
        }
    }
}

fn create_targets(
    stations: &[StationAddress],
    first_index: usize,
    delivery: &Delivery,
) -> io::Result<Vec<Target>> {
    let create_socket = |address: SocketAddr| {
        Socket::new(Domain::for_address(address), Type::DGRAM, None).map(Arc::new)
    };
    let shared_socket = create_socket(stations[0].downlink)?;
    let create_target = |(station, receiver_index): (&StationAddress, usize)| {
        let mut socket = shared_socket.clone();
        if let Delivery::Multicast { interfaces } = delivery {
            let interface = interfaces.get(receiver_index).ok_or_else(|| {
                io::Error::other(format!(
                    "downlink {} has no multicast interface",
                    station.downlink
                ))
            })?;
            socket = create_socket(station.downlink)?;
            socket.set_multicast_if_v4(interface).map_err(|error| {
                io::Error::new(
                    error.kind(),
                    format!("cannot send multicast from interface {interface}: {error}"),
                )
            })?;
        }
        Ok(Target {
            receiver_index,
            socket,
            address: station.downlink.into(),
            is_running: Arc::new(AtomicBool::new(true)),
            sent_count: 0,
        })
    };
    stations
        .iter()
        .zip(first_index..)
        .map(create_target)
        .collect()
}

#[derive(Default)]
struct Shard {
    targets: Vec<Target>,
    /// `None` sends plain datagrams.
    tick: Option<Duration>,
    queue: VecDeque<Arc<Broadcast>>,
    output: Output,
    lateness: LatenessHistogram,
    cpu_meter: CpuMeter,
}

impl Shard {
    fn run_until_disconnected(
        mut self,
        receiver: &mpsc::Receiver<Arc<Broadcast>>,
        health: &Mutex<Health>,
    ) {
        let tick = self.tick.unwrap_or_default().as_micros() as Micros;
        let (mut next_tick_time, mut next_report_time) = (0, 0);
        while let Some(due_time) = self.wait_for_broadcast(receiver, health) {
            let now = read_observer_clock();
            let start_time = due_time.max(next_tick_time).max(now);
            thread::sleep(Duration::from_micros((start_time - now) as u64));
            next_tick_time = start_time + tick;
            let free_capacity = SHARD_QUEUE_CAPACITY.saturating_sub(self.queue.len());
            self.queue.extend(receiver.try_iter().take(free_capacity));
            self.send_due_broadcasts();
            if now >= next_report_time {
                next_report_time = now + HEALTH_REPORT_INTERVAL;
                self.report_health(health);
            }
        }
        self.report_health(health);
    }

    /// Returns the time of the oldest unsent broadcast, or `None` once the bus has stopped.
    fn wait_for_broadcast(
        &mut self,
        receiver: &mpsc::Receiver<Arc<Broadcast>>,
        health: &Mutex<Health>,
    ) -> Option<Micros> {
        if self.queue.is_empty() {
            let result = receiver.try_recv().or_else(|_: TryRecvError| {
                self.report_health(health);
                receiver.recv()
            });
            self.queue.push_back(result.ok()?);
        }
        self.queue.front().map(|broadcast| broadcast.time)
    }

    /// Reads the clock for each station, so that the length of a pass does not add to lateness.
    fn send_due_broadcasts(&mut self) {
        let mut due_count = 0;
        for target in &mut self.targets {
            let now = read_observer_clock();
            due_count += self
                .queue
                .range(due_count..)
                .take_while(|next| next.time <= now)
                .count();
            let sent_count = std::mem::replace(&mut target.sent_count, due_count);
            if !target.is_running.load(Ordering::Relaxed) {
                continue;
            }
            for broadcast in self.queue.range(sent_count..due_count) {
                broadcast.deliver_copies(target.receiver_index, |packet| {
                    self.lateness.record_lateness(now - broadcast.time);
                    self.output
                        .write_packet(target, packet, self.tick.is_some());
                });
            }
            self.output.flush_bundle(target);
        }
        let finished_count = self.targets[0].sent_count;
        self.queue.drain(..finished_count);
        for target in &mut self.targets {
            target.sent_count -= finished_count;
        }
    }

    fn report_health(&mut self, health: &Mutex<Health>) {
        let cpu_time = self.cpu_meter.take_cpu_time();
        let mut health = lock_mutex(health);
        health.cpu_time += cpu_time;
        health.send_failure_count += std::mem::take(&mut self.output.failure_count);
        health.recent_lateness.take_counts(&mut self.lateness);
    }
}

/// The bundle under construction.
#[derive(Default)]
struct Output {
    bundle: Vec<u8>,
    packet_count: u64,
    failure_count: u64,
}

impl Output {
    fn write_packet(&mut self, target: &Target, packet: &[u8], is_bundled: bool) {
        if self.bundle.len() + packet.len() > MAX_BUNDLE_BYTES {
            self.flush_bundle(target);
        }
        if is_bundled && packet.len() <= MAX_BUNDLE_BYTES {
            bundle::append_packet(&mut self.bundle, packet);
            self.packet_count += 1;
        } else {
            self.failure_count += target.send_datagram(packet, 1);
        }
    }

    fn flush_bundle(&mut self, target: &Target) {
        if !self.bundle.is_empty() {
            self.failure_count +=
                target.send_datagram(&self.bundle, std::mem::take(&mut self.packet_count));
            self.bundle.clear();
        }
    }
}
