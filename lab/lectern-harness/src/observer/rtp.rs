//! Reassembles the frames on the RTP outputs of the observed stations.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use lectern_picture::h264::renumber_keyframe;
use lectern_rtp::{Depacketizer, RtpFrame, get_port_offset};
use lectern_station::DatagramReceiver;
use lectern_trace::{ObserverEvent, ObserverRecord, hash_content, read_observer_clock};
use lectern_types::{LocalTime, MediaKind, Slot};

use super::frame::ObservedFrame;
use super::transcoding::{ObservedStreams, record_streams};
use super::{ObserverLog, StopSignal};

/// The kernel timestamps each datagram, so this interval affects only the buffer size required.
const DRAIN_INTERVAL: Duration = Duration::from_millis(20);
const RECEIVE_BUFFER_BYTES: u32 = 4 << 20;
const SHARED_FRAME_COUNT: usize = 32;

/// Drains every socket until `stop`. `screen_queues` is indexed by slot.
pub fn receive_frames(
    output_directory: &Path,
    mut outputs: Vec<OutputObserver>,
    mut screen_queues: Vec<ScreenQueue>,
    stop: &StopSignal,
) -> Result<()> {
    let mut is_running = true;
    while is_running {
        is_running = stop.wait_interval(DRAIN_INTERVAL);
        outputs
            .iter_mut()
            .for_each(|output| output.drain_streams(&mut screen_queues));
    }
    outputs
        .into_iter()
        .try_for_each(|output| output.finish_log(output_directory))
}

/// The queue to one slot's decoder. Equal frames of different stations share one buffer, which
/// limits memory use while the decoder is behind.
pub struct ScreenQueue {
    sender: Sender<ObservedFrame>,
    recent_data: VecDeque<Bytes>,
}

impl ScreenQueue {
    pub fn new(sender: Sender<ObservedFrame>) -> Self {
        Self {
            sender,
            recent_data: VecDeque::new(),
        }
    }

    fn push_frame(&mut self, mut frame: ObservedFrame) {
        match self.recent_data.iter().find(|data| **data == frame.data) {
            Some(data) => frame.data = data.clone(),
            None => self.recent_data.push_front(frame.data.clone()),
        }
        self.recent_data.truncate(SHARED_FRAME_COUNT);
        // A decoder that has ended reports its own error.
        let _ = self.sender.send(frame);
    }
}

/// The twelve streams of one station.
pub struct OutputObserver {
    station_index: usize,
    streams: Vec<Stream>,
    log: ObserverLog,
    /// The pictures of a transcoding station, which are logged after the run.
    transcoded_streams: Option<ObservedStreams>,
}

impl OutputObserver {
    pub fn bind(
        station_index: usize,
        base_address: SocketAddr,
        log: ObserverLog,
        is_transcoding: bool,
    ) -> Result<Self> {
        let streams = Slot::ALL
            .into_iter()
            .flat_map(|slot| MediaKind::ALL.map(|kind| Stream::bind(base_address, slot, kind)));
        Ok(Self {
            station_index,
            streams: streams.collect::<Result<_>>()?,
            log,
            transcoded_streams: is_transcoding.then(ObservedStreams::new),
        })
    }

    fn drain_streams(&mut self, screen_queues: &mut [ScreenQueue]) {
        for stream in &mut self.streams {
            let Stream { slot, kind, .. } = *stream;
            for frame in stream.read_frames() {
                let time = frame.last_arrival_time.as_micros();
                let data_hash = hash_content(&frame.data);
                let hash = match kind {
                    MediaKind::Screen => stream.find_original_hash(&frame.data, data_hash),
                    _ => data_hash,
                };
                let frame = ObservedFrame {
                    station_index: self.station_index,
                    time,
                    rtp_timestamp: frame.rtp_timestamp,
                    hash,
                    data_hash,
                    data: frame.data,
                };
                match (kind, &mut self.transcoded_streams) {
                    (MediaKind::Video | MediaKind::Screen, Some(streams)) => {
                        streams.entry((slot, kind)).or_default().push(frame);
                        continue;
                    }
                    (MediaKind::Screen, None) => screen_queues[slot.index()].push_frame(frame),
                    _ => {}
                }
                self.log.append(&ObserverRecord {
                    time,
                    event: ObserverEvent::Frame { slot, kind, hash },
                });
            }
        }
    }

    fn finish_log(mut self, output_directory: &Path) -> Result<()> {
        if let Some(streams) = self.transcoded_streams {
            record_streams(output_directory, self.station_index, streams)?;
        }
        let drop_count = self
            .streams
            .iter()
            .map(|stream| stream.receiver.get_drop_count())
            .sum();
        if drop_count > 0 {
            self.log.append(&ObserverRecord {
                time: read_observer_clock(),
                event: ObserverEvent::SocketDrops(drop_count),
            });
        }
        Ok(self.log.flush()?)
    }
}

struct Stream {
    slot: Slot,
    kind: MediaKind,
    receiver: DatagramReceiver,
    depacketizer: Depacketizer,
    /// The hash of the newest screen frame that is no repetition, and its two repeated forms.
    screen_frame: (u32, [Option<Bytes>; 2]),
}

impl Stream {
    fn bind(base_address: SocketAddr, slot: Slot, kind: MediaKind) -> Result<Self> {
        let address = SocketAddr::new(
            base_address.ip(),
            base_address.port() + get_port_offset(slot, kind),
        );
        let receiver = DatagramReceiver::bind(address, None, RECEIVE_BUFFER_BYTES)
            .with_context(|| format!("cannot bind an observer to {address}"))?;
        Ok(Self {
            slot,
            kind,
            receiver,
            depacketizer: Depacketizer::new(kind),
            screen_frame: Default::default(),
        })
    }

    /// Returns the new frames. Their `LocalTime` values are on the observer clock.
    fn read_frames(&mut self) -> Vec<RtpFrame> {
        let mut frames = Vec::new();
        let drain_time = LocalTime::from_micros(read_observer_clock());
        self.receiver.drain_queue(|_, time, datagram| {
            let time = LocalTime::from_micros(time);
            // An invalid packet loses its frame, which the checker then reports as missing.
            let _ = self.depacketizer.handle_packet(time, datagram);
            frames.extend(std::iter::from_fn(|| self.depacketizer.poll_frame(time)));
        });
        // The first packets of a stream are released by a timeout, even if no other follows.
        frames.extend(std::iter::from_fn(|| {
            self.depacketizer.poll_frame(drain_time)
        }));
        frames
    }

    /// Returns the hash of the previous keyframe if `data` repeats it with another `idr_pic_id`,
    /// and otherwise `data_hash`. The decoder gets `data` itself, and must find the same pixels.
    fn find_original_hash(&mut self, data: &Bytes, data_hash: u32) -> u32 {
        if !self
            .screen_frame
            .1
            .iter()
            .flatten()
            .any(|repetition| repetition == data)
        {
            self.screen_frame = (
                data_hash,
                [0, 1].map(|index| renumber_keyframe(data, index)),
            );
        }
        self.screen_frame.0
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use lectern_rtp::Packetizer;

    use super::*;
    use crate::PortAllocator;

    #[test]
    fn only_frame_of_a_stream_is_observed() {
        let address = PortAllocator::default().allocate_ports(1).unwrap();
        let mut stream = Stream::bind(address, Slot::ALL[0], MediaKind::Audio).unwrap();
        let socket = UdpSocket::bind((address.ip(), 0)).unwrap();
        for packet in Packetizer::new(MediaKind::Audio, 1, 1).packetize_frame(0, b"frame") {
            socket.send_to(&packet, address).unwrap();
        }
        let frame = (0..500).find_map(|_| {
            std::thread::sleep(DRAIN_INTERVAL);
            stream.read_frames().pop()
        });
        assert_eq!(frame.unwrap().data, &b"frame"[..]);
    }
}
