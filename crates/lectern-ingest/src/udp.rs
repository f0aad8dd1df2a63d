//! Receives a transport stream and relays it to ffmpeg.
//!
//! The socket outlives each process, and shows when a sender is replaced by one that may use
//! other codecs.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::process::ChildStdin;
use std::time::Duration;

use lectern_types::LocalTime;
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use socket2::{Domain, Socket, Type};

use crate::FrameFlusher;
use crate::process::enlarge_pipe;
use crate::shared::POLL_INTERVAL;
use crate::transport_stream::is_transport_stream;

const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const MAX_QUEUE_BYTES: usize = 16 << 20;
const MAX_REWIND_BYTES: usize = 4 << 20;
/// Another sender takes over when the current one has been silent for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(500);

/// What one call of [`UdpRelay::receive_datagram`] found.
pub(crate) enum Reception {
    Nothing,
    Data,
    /// The queue now holds the start of another sender's stream.
    NewSender,
    Problem(String),
}

pub(crate) struct UdpRelay {
    socket: UdpSocket,
    buffer: Vec<u8>,
    /// The current sender, and the time of its last datagram.
    sender: Option<(SocketAddr, LocalTime)>,
    /// Another sender, and all that it sent since that time. A restarted encoder's first datagrams
    /// have its only keyframe for many seconds.
    successor: Option<(SocketAddr, Vec<u8>)>,
    flusher: FrameFlusher,
    queue: VecDeque<u8>,
    /// The first bytes that the current process was sent.
    stream_start: Vec<u8>,
    pipe: Option<ChildStdin>,
}

impl UdpRelay {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_address(address.ip().is_multicast())?;
        socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        socket.set_read_timeout(Some(POLL_INTERVAL))?;
        socket.bind(&address.into())?;
        match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => {
                socket.join_multicast_v4(&group, &Ipv4Addr::UNSPECIFIED)?
            }
            IpAddr::V6(group) if group.is_multicast() => socket.join_multicast_v6(&group, 0)?,
            _ => {}
        }
        Ok(Self {
            socket: socket.into(),
            buffer: vec![0; u16::MAX.into()],
            sender: None,
            successor: None,
            flusher: FrameFlusher::default(),
            queue: VecDeque::new(),
            stream_start: Vec::new(),
            pipe: None,
        })
    }

    /// Relays to `pipe` from now on.
    pub fn attach_pipe(&mut self, pipe: ChildStdin) -> io::Result<()> {
        enlarge_pipe(&pipe);
        fcntl(&pipe, FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        self.pipe = Some(pipe);
        self.stream_start.clear();
        Ok(())
    }

    /// Discards what a failed process did not read.
    pub fn clear_queue(&mut self) {
        self.queue.clear();
    }

    /// Queues again what a process read before it refused the stream.
    pub fn rewind_stream(&mut self) {
        self.stream_start.extend(&self.queue);
        self.queue = std::mem::take(&mut self.stream_start).into();
    }

    /// Waits up to [`POLL_INTERVAL`] for a datagram, and relays it if it is the current sender's.
    pub fn receive_datagram(&mut self, now: LocalTime) -> Reception {
        let reception = match self.socket.recv_from(&mut self.buffer) {
            Ok((length, address)) => self.handle_datagram(now, address, length),
            Err(_) => Reception::Nothing,
        };
        // A pipe that is full or closed is the sign of a process that the supervisor will replace.
        while !matches!(reception, Reception::NewSender)
            && let Some(pipe) = &mut self.pipe
            && let data @ [_, ..] = self.queue.as_slices().0
            && let Ok(length) = pipe.write(data)
        {
            if self.stream_start.len() < MAX_REWIND_BYTES {
                self.stream_start.extend(&data[..length]);
            }
            self.queue.drain(..length);
        }
        reception
    }

    fn handle_datagram(&mut self, now: LocalTime, address: SocketAddr, length: usize) -> Reception {
        let datagram = &self.buffer[..length];
        let is_known = |known_address| known_address == Some(address);
        let successor_address = self.successor.as_ref().map(|successor| successor.0);
        if !is_known(self.sender.map(|sender| sender.0)) {
            if !is_known(successor_address) {
                if !is_transport_stream(datagram) {
                    let message = format!("{} sends data that is not MPEG-TS", address.ip());
                    return Reception::Problem(message);
                }
                self.successor = None;
            }
            if self.sender.is_some() {
                return self.handle_successor(now, address, length);
            }
        }
        self.sender = Some((address, now));
        if self.queue.len() < MAX_QUEUE_BYTES {
            self.flusher.relay_bytes(datagram, &mut self.queue);
        }
        match &mut self.successor {
            Some((address, data)) if !data.is_empty() => {
                data.clear();
                let message = format!("a second encoder, at {}, is ignored", address.ip());
                Reception::Problem(message)
            }
            _ => Reception::Data,
        }
    }

    fn handle_successor(
        &mut self,
        now: LocalTime,
        address: SocketAddr,
        length: usize,
    ) -> Reception {
        let (_, data) = self.successor.get_or_insert((address, Vec::new()));
        if data.len() < MAX_QUEUE_BYTES {
            data.extend(&self.buffer[..length]);
        }
        if self
            .sender
            .is_some_and(|(_, time)| now - time < TAKEOVER_TIMEOUT)
        {
            return Reception::Nothing;
        }
        self.queue.clear();
        self.flusher = FrameFlusher::default();
        self.flusher.relay_bytes(data, &mut self.queue);
        (self.sender, self.successor) = (Some((address, now)), None);
        Reception::NewSender
    }
}
