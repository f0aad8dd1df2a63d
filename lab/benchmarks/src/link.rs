//! Joins GStreamer senders and receivers through a pacer and Lectern's channel model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lectern_bus::model::Channel;
use lectern_generator::VideoFile;
use lectern_harness::studio::{ScreenProgram, Studio, StudioConfig};
use lectern_harness::{PortAllocator, ProcessGroup};
use lectern_trace::scenario::{OutsideInput, Scenario};
use lectern_trace::{Micros, StationIndex, read_observer_clock};
use lectern_types::{MediaKind, MediaSet, Slot};

use crate::configuration::Configuration;
use crate::receiver::StreamReceiver;
use crate::score::Recording;
use crate::sender::{Packet, StreamSender};

const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// A packet enters the uplink this long before the slot is free, so that the slot never idles.
const PACER_LEAD_MICROS: Micros = 1000;
const IP_UDP_HEADER_BYTES: usize = 28;
/// The time that the studios and their decoders get to start.
const SETUP_TIME: Duration = Duration::from_secs(1);
/// Senders continue for this long, so that the last scored frames can still be repaired or replaced.
const DRAIN_TIME: Duration = Duration::from_secs(5);
/// Every flow has SSRC 0, so on the channel that field carries the stream and flow indices.
const SSRC_BYTES: Range<usize> = 8..12;

/// A packet that is due at one station.
struct Delivery {
    time: Micros,
    station_index: usize,
    data: Vec<u8>,
}

/// Sends one station's packets at the slot rate, by priority and then in order of arrival.
#[derive(Default)]
struct Pacer {
    queue: BTreeMap<(u8, u64), Vec<u8>>,
    arrival_count: u64,
    idle_time: Micros,
}

impl Pacer {
    fn push_packet(&mut self, mut packet: Packet) {
        packet.data[SSRC_BYTES].copy_from_slice(&[packet.stream_index, packet.flow, 0, 0]);
        self.arrival_count += 1;
        self.queue
            .insert((packet.priority, self.arrival_count), packet.data);
    }

    fn poll_packet(&mut self, now: Micros, slot_rate_kbps: u32) -> Option<Vec<u8>> {
        if self.idle_time > now + PACER_LEAD_MICROS {
            return None;
        }
        let (_, data) = self.queue.pop_first()?;
        self.idle_time = self.idle_time.max(now)
            + ((data.len() + IP_UDP_HEADER_BYTES) * 8000).div_ceil(slot_rate_kbps as usize)
                as Micros;
        Some(data)
    }
}

/// Runs the scenario's speakers as senders and every station as a receiver, and returns each stream's record.
pub fn run_seminar(configuration: &Configuration, scenario: &Scenario) -> Result<Vec<Recording>> {
    let group = ProcessGroup::new()?;
    let mut allocator = PortAllocator::default();
    let media = MediaSet::from_iter([MediaKind::Video, MediaKind::Screen]);
    let seeds: Vec<_> = (0..scenario.find_speakers().iter().count())
        .map(|index| scenario.draw_station_setup(index, index, 0).media_seed)
        .collect();
    let configs = seeds
        .iter()
        .map(|_| StudioConfig::allocate(OutsideInput::Mpegts, media, &mut allocator))
        .collect::<Result<Vec<_>>>()?;
    let video_files = scenario
        .iter_video_files()
        .map(|(kind, path, stations)| {
            Ok((kind, Arc::new(VideoFile::decode(path, kind)?), stations))
        })
        .collect::<Result<Vec<_>>>()?;
    for (kind, file, _) in &video_files {
        let (size, expected) = (
            file.get_picture(0).get_size(),
            configuration.streams[*kind as usize].get_size(),
        );
        ensure!(
            size == expected,
            "a {} file has pictures of {size}, expected {expected}",
            kind.as_str()
        );
    }
    thread::scope(|scope| {
        let mut studios = Vec::new();
        let mut recordings = run_stations(configuration, scenario, &configs, &seeds, || {
            let start_studio = |(&config, &seed)| Studio::start(scope, &group, config, seed);
            studios.extend(configs.iter().zip(&seeds).map(start_studio));
            for (kind, file, stations) in &video_files {
                for &index in stations.iter() {
                    match kind {
                        MediaKind::Screen => {
                            studios[index].set_screen(ScreenProgram::Video(file.clone()))
                        }
                        _ => studios[index].set_camera(file.clone()),
                    }
                }
            }
        })?;
        let handovers = studios
            .into_iter()
            .map(Studio::finish)
            .collect::<Result<Vec<_>>>()?;
        for (recording, handovers) in recordings.iter_mut().zip(handovers.into_iter().flatten()) {
            recording.handovers = handovers;
        }
        Ok(recordings)
    })
}

/// Calls `start_studios` once the pipelines exist. The recordings have no handovers yet.
fn run_stations(
    configuration: &Configuration,
    scenario: &Scenario,
    studios: &[StudioConfig],
    media_seeds: &[u64],
    start_studios: impl FnOnce(),
) -> Result<Vec<Recording>> {
    let (packet_sender, packets) = mpsc::channel();
    let (mut senders, mut receivers) = (Vec::new(), Vec::new());
    let mut streams = configuration.streams;
    if scenario
        .iter_video_files()
        .any(|(kind, ..)| kind == MediaKind::Screen)
    {
        streams[MediaKind::Screen as usize] = configuration.moving_screen;
    }
    for &media_seed in media_seeds {
        for settings in streams {
            senders.push(StreamSender::new(
                settings,
                media_seed,
                senders.len() as u8,
                &packet_sender,
            )?);
            receivers.push(
                (0..scenario.station_count)
                    .map(|_| StreamReceiver::new(settings))
                    .collect::<Result<Vec<_>>>()?,
            );
        }
    }
    let (start, duration) = (Instant::now() + SETUP_TIME, scenario.duration + DRAIN_TIME);
    let observer_start = read_observer_clock() + SETUP_TIME.as_micros() as Micros;
    let feeders: Vec<_> = senders
        .into_iter()
        .zip(studios.iter().flat_map(|studio| studio.addresses))
        .map(|(sender, address)| {
            (
                sender.settings,
                thread::spawn(move || sender.feed_stream(address, start, duration)),
            )
        })
        .collect();
    start_studios();
    let mut lateness_micros = thread::scope(|scope| {
        let spawn_deliverer = |stream_receivers| {
            let (queue, deliveries) = mpsc::channel();
            (
                queue,
                scope.spawn(move || deliver_packets(start, deliveries, stream_receivers)),
            )
        };
        let (queues, deliverers): (Vec<_>, Vec<_>) = receivers
            .iter_mut()
            .map(Vec::as_mut_slice)
            .map(spawn_deliverer)
            .unzip();
        relay_packets(scenario, start, duration, &packets, queues);
        deliverers
            .into_iter()
            .map(|deliverer| {
                deliverer
                    .join()
                    .expect("the delivery thread does not panic")
            })
            .collect::<Result<Vec<_>>>()
    })?
    .concat();
    lateness_micros.sort_unstable();
    if let Some(p99_micros) = lateness_micros.get(lateness_micros.len() * 99 / 100) {
        eprintln!(
            "{}: delivery lateness p99: {p99_micros} µs (above 5000 the host is overloaded)",
            configuration.name
        );
    }
    let recordings =
        feeders
            .into_iter()
            .zip(&receivers)
            .map(|((settings, feeder), stream_receivers)| {
                Ok(Recording {
                    settings,
                    handovers: Vec::new(),
                    start,
                    observer_start,
                    sent_frames: feeder.join().expect("the feeder thread does not panic")?,
                    received_frames: stream_receivers
                        .iter()
                        .map(StreamReceiver::take_frames)
                        .collect::<Result<_>>()?,
                })
            });
    recordings.collect()
}

/// Passes `packets` through the channel to the delivery queue of each stream.
fn relay_packets(
    scenario: &Scenario,
    start: Instant,
    duration: Duration,
    packets: &mpsc::Receiver<Packet>,
    queues: Vec<mpsc::Sender<Delivery>>,
) {
    let mut channel = Channel::new(&scenario.channel, scenario.seed, scenario.station_count, 0);
    let mut pacers = Slot::ALL.map(|_| Pacer::default());

    while start.elapsed() < duration {
        thread::sleep(POLL_INTERVAL);
        for packet in packets.try_iter() {
            pacers[usize::from(packet.stream_index) / MediaKind::ALL.len()].push_packet(packet);
        }
        let now = start.elapsed().as_micros() as Micros;
        for (slot, pacer) in Slot::ALL.into_iter().zip(&mut pacers) {
            while let Some(data) = pacer.poll_packet(now, scenario.channel.slot_rate_kbps) {
                channel.send_packet(now, slot.index() as StationIndex, slot, data);
            }
        }
        while let Some(broadcast) = channel.poll_broadcast(now) {
            for station_index in 0..scenario.station_count {
                broadcast.deliver_copies(station_index, |data| {
                    // A send fails only if that delivery thread has failed, which ends the run with its error.
                    let _ = queues[usize::from(data[SSRC_BYTES.start])].send(Delivery {
                        time: broadcast.time,
                        station_index,
                        data: data.to_vec(),
                    });
                });
            }
        }
        channel.drain_records().for_each(drop);
    }
}

/// Pushes one stream's packets to its `receivers`, and returns how late each one was.
fn deliver_packets(
    start: Instant,
    deliveries: mpsc::Receiver<Delivery>,
    receivers: &mut [StreamReceiver],
) -> Result<Vec<Micros>> {
    let mut lateness_micros = Vec::new();
    for Delivery {
        time,
        station_index,
        mut data,
    } in deliveries
    {
        let flow = data[SSRC_BYTES.start + 1];
        data[SSRC_BYTES].fill(0);
        receivers[station_index].push_packet(flow, data)?;
        lateness_micros.push(start.elapsed().as_micros() as Micros - time);
    }
    Ok(lateness_micros)
}
