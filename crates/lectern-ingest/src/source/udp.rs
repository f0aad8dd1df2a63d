//! Receives a transport stream from one sender at a time.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use lectern_types::LocalTime;
use socket2::{Domain, Socket, Type};

use super::splitter::Splitter;
use crate::container::is_transport_stream;
use crate::shared::{POLL_INTERVAL, Shared};
use crate::track::Track;

const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const MAX_SUCCESSOR_BYTES: usize = 16 << 20;
/// Another sender takes over when the current one has been silent for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct UdpReceiver {
    socket: UdpSocket,
    /// The current sender, and the time of its last datagram.
    sender: Option<(SocketAddr, LocalTime)>,
    /// Another sender, and all that it sent since that time. A restarted encoder's first datagrams
    /// have its only keyframe for many seconds.
    successor: Option<(SocketAddr, Vec<u8>)>,
}

impl UdpReceiver {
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
            sender: None,
            successor: None,
        })
    }

    /// Passes the current sender's datagrams to `splitter` until the ingest is stopped.
    pub fn receive_stream(mut self, shared: &Shared, mut splitter: Splitter) {
        let mut buffer = vec![0; u16::MAX.into()];
        while shared.is_running() {
            match self.socket.recv_from(&mut buffer) {
                Ok((length, address)) => {
                    let (now, datagram) = (shared.sink.read_time(), &buffer[..length]);
                    if let Err(message) =
                        self.handle_datagram(now, address, datagram, &mut splitter)
                    {
                        shared.report_failure(&Track::ALL, message);
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) => splitter.push_bytes(&[]),
            }
        }
    }

    fn handle_datagram(
        &mut self,
        now: LocalTime,
        address: SocketAddr,
        datagram: &[u8],
        splitter: &mut Splitter,
    ) -> Result<(), String> {
        let is_known = self.sender.is_some_and(|sender| sender.0 == address)
            || self
                .successor
                .as_ref()
                .is_some_and(|successor| successor.0 == address);
        if !is_known {
            if !is_transport_stream(datagram) {
                return Err(format!("{} sends data that is not MPEG-TS", address.ip()));
            }
            self.successor = None;
        }
        if let Some((_, sender_time)) = self.sender.filter(|sender| sender.0 != address) {
            let (_, bytes) = self.successor.get_or_insert((address, Vec::new()));
            if bytes.len() < MAX_SUCCESSOR_BYTES {
                bytes.extend(datagram);
            }
            if now - sender_time >= TAKEOVER_TIMEOUT {
                splitter.restart_stream();
                splitter.push_bytes(bytes);
                (self.sender, self.successor) = (Some((address, now)), None);
            }
            return Ok(());
        }
        self.sender = Some((address, now));
        splitter.push_bytes(datagram);
        match &mut self.successor {
            Some((address, bytes)) if !bytes.is_empty() => {
                bytes.clear();
                Err(format!("a second encoder, at {}, is ignored", address.ip()))
            }
            _ => Ok(()),
        }
    }
}
