//! Receives a transport stream from one sender at a time.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use lectern_net::{ReceiveAddress, ReceiveOptions, ReceiveSocket};
use lectern_types::LocalTime;
use mpeg2ts_reader::packet::Packet as TsPacket;

use super::splitter::Splitter;
use crate::container::is_transport_stream;
use crate::shared::{POLL_INTERVAL, Shared};
use crate::track::Track;

const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const MAX_SUCCESSOR_BYTES: usize = 16 << 20;
/// The bounds of the silence after which another sender takes over.
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TAKEOVER_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout is this many times the current sender's longest pause.
const PAUSE_FACTOR: u32 = 3;
/// The pause that is assumed while a sender's first picture may be all that it has sent.
const INITIAL_PAUSE: Duration = Duration::from_secs(2);
const FIRST_BURST_DURATION: Duration = Duration::from_millis(100);
/// A pause is forgotten when the sender has gone on for this long after it.
const PAUSE_WINDOW: Duration = Duration::from_secs(10);

struct Sender {
    address: SocketAddr,
    first_time: LocalTime,
    last_time: LocalTime,
    /// Whether it has sent too little for the tables and a picture.
    is_stray: bool,
    /// The length and the end of each pause in the window before `last_time`.
    pauses: Vec<(Duration, LocalTime)>,
}

impl Sender {
    fn new(address: SocketAddr, now: LocalTime) -> Self {
        Self {
            address,
            first_time: now,
            last_time: now,
            is_stray: true,
            pauses: Vec::new(),
        }
    }

    fn record_datagram(&mut self, now: LocalTime, byte_count: usize) {
        self.is_stray &= now == self.first_time && byte_count <= TsPacket::SIZE;
        let pause = now - std::mem::replace(&mut self.last_time, now);
        if pause * PAUSE_FACTOR > MIN_TAKEOVER_TIMEOUT {
            self.pauses.push((pause, now));
        }
        self.pauses.retain(|&(_, time)| now - time <= PAUSE_WINDOW);
    }

    fn has_stopped(&self, now: LocalTime) -> bool {
        let pause = match self.pauses.iter().max() {
            Some(&(pause, _)) => pause,
            None if self.is_stray => Duration::ZERO,
            None if self.last_time - self.first_time < FIRST_BURST_DURATION => INITIAL_PAUSE,
            None => Duration::ZERO,
        };
        now - self.last_time
            >= (pause * PAUSE_FACTOR).clamp(MIN_TAKEOVER_TIMEOUT, MAX_TAKEOVER_TIMEOUT)
    }
}

struct Successor {
    address: SocketAddr,
    /// All that it sent since the current sender's last datagram, with the arrival times. A restarted
    /// encoder's first datagrams have its only keyframe for many seconds.
    datagrams: Vec<(LocalTime, Vec<u8>)>,
    byte_count: usize,
}

pub(super) struct UdpReceiver {
    socket: ReceiveSocket,
    sender: Option<Sender>,
    successor: Option<Successor>,
}

impl UdpReceiver {
    pub fn bind(address: ReceiveAddress) -> io::Result<Self> {
        Ok(Self {
            socket: ReceiveSocket::bind(ReceiveOptions {
                configure_socket: |socket| socket.set_read_timeout(Some(POLL_INTERVAL)),
                ..ReceiveOptions::new(address, RECEIVE_BUFFER_BYTES)
            })?,
            sender: None,
            successor: None,
        })
    }

    /// Passes the current sender's datagrams to `splitter` until the ingest is stopped.
    pub fn receive_stream(mut self, shared: &Shared, mut splitter: Splitter) {
        let mut buffer = vec![0; u16::MAX.into()];
        let mut arrival_time = shared.sink.read_time();
        while shared.is_running() {
            match self.socket.get_socket().recv_from(&mut buffer) {
                Ok((length, address)) => {
                    let (now, datagram) = (shared.sink.read_time(), &buffer[..length]);
                    arrival_time = now;
                    if let Err(message) =
                        self.handle_datagram(now, address, datagram, &mut splitter)
                    {
                        shared.report_failure(&Track::ALL, message);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) => {
                    splitter.push_bytes(&[]);
                    let silence = shared.sink.read_time() - arrival_time;
                    if let Err(error) = self.socket.restore_socket(silence) {
                        shared.report_failure(&Track::ALL, error);
                    }
                }
            }
            self.replace_stopped_sender(shared.sink.read_time(), &mut splitter);
        }
    }

    fn handle_datagram(
        &mut self,
        now: LocalTime,
        address: SocketAddr,
        datagram: &[u8],
        splitter: &mut Splitter,
    ) -> Result<(), String> {
        let is_known = (self.sender.as_ref()).is_some_and(|sender| sender.address == address)
            || (self.successor.as_ref()).is_some_and(|successor| successor.address == address);
        if !is_known {
            if !is_transport_stream(datagram) {
                return Err(format!("{} sends data that is not MPEG-TS", address.ip()));
            }
            self.successor = None;
        }
        let describe_second = |ip| format!("a second encoder, at {ip}, is ignored");
        let sender = self.sender.get_or_insert(Sender::new(address, now));
        if sender.address != address {
            let successor = self.successor.get_or_insert(Successor {
                address,
                datagrams: Vec::new(),
                byte_count: 0,
            });
            if successor.byte_count < MAX_SUCCESSOR_BYTES && !datagram.is_empty() {
                successor.byte_count += datagram.len();
                successor.datagrams.push((now, datagram.into()));
            }
            splitter.push_bytes(&[]);
            return match now - sender.last_time > MIN_TAKEOVER_TIMEOUT && !sender.has_stopped(now) {
                true => Err(describe_second(address.ip())),
                false => Ok(()),
            };
        }
        sender.record_datagram(now, datagram.len());
        splitter.push_bytes(datagram);
        match &mut self.successor {
            Some(successor) if !successor.datagrams.is_empty() => {
                (successor.datagrams, successor.byte_count) = (Vec::new(), 0);
                Err(describe_second(successor.address.ip()))
            }
            _ => Ok(()),
        }
    }

    fn replace_stopped_sender(&mut self, now: LocalTime, splitter: &mut Splitter) {
        let has_stopped = (self.sender.as_ref()).is_some_and(|sender| sender.has_stopped(now));
        let is_due = |successor: &mut Successor| has_stopped && !successor.datagrams.is_empty();
        let Some(successor) = self.successor.take_if(is_due) else {
            return;
        };
        splitter.restart_stream();
        let mut sender = Sender::new(successor.address, successor.datagrams[0].0);
        for (arrival_time, datagram) in &successor.datagrams {
            sender.record_datagram(*arrival_time, datagram.len());
        }
        splitter.push_backlog(&successor.datagrams);
        self.sender = Some(sender);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stray_packet_does_not_delay_a_takeover_as_a_first_picture_does() {
        for (byte_count, expected) in [(188, true), (1316, false)] {
            let now = LocalTime::default();
            let mut sender = Sender::new(([127, 0, 0, 1], 1).into(), now);
            sender.record_datagram(now, byte_count);
            assert_eq!(sender.has_stopped(now + MIN_TAKEOVER_TIMEOUT), expected);
        }
    }

    #[test]
    fn an_old_pause_does_not_delay_a_takeover() {
        let get_time = |time_ms: i64| LocalTime::from_micros(time_ms * 1000);
        let mut sender = Sender::new(([127, 0, 0, 1], 1).into(), get_time(0));
        for time_ms in (10_000..=30_000).step_by(500) {
            sender.record_datagram(get_time(time_ms), 1316);
        }
        assert!(!sender.has_stopped(get_time(31_000)));
        assert!(sender.has_stopped(get_time(31_500)));
    }
}
