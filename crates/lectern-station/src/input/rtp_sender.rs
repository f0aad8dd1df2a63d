//! Tells an RTP screen encoder that has ended from one that rests.
//!
//! RTP itself does not, but the host of a closed socket refuses a datagram with an ICMP error. The
//! probe leaves from the frames' destination, because a connected socket refuses every other source.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use lectern_types::LocalTime;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};

/// Exceeds the round-trip time of a campus network.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);

/// The two ends of a datagram's path.
#[derive(Clone, Copy)]
struct Route {
    source: SockaddrStorage,
    destination: Destination,
}

#[derive(Clone, Copy)]
enum Destination {
    V4(libc::in_pktinfo),
    V6(libc::in6_pktinfo),
}

#[derive(Default)]
pub(super) struct SenderProbe {
    /// The route of the newest datagrams, and of those that made the newest frame.
    datagram_route: Option<Route>,
    frame_route: Option<Route>,
    /// When a probe was sent, unless a frame has followed.
    probe_time: Option<LocalTime>,
    /// Whether the source's host has answered that probe with "port unreachable".
    pub is_refused: bool,
}

impl SenderProbe {
    /// Makes `socket`, which is bound to `address`, report ICMP errors and each datagram's destination.
    pub fn configure_socket(socket: &impl AsFd, address: SocketAddr) -> nix::Result<()> {
        // An IPv6 socket needs this too, since it can receive IPv4.
        setsockopt(socket, sockopt::Ipv4RecvErr, &true)?;
        if address.is_ipv4() {
            return setsockopt(socket, sockopt::Ipv4PacketInfo, &true);
        }
        setsockopt(socket, sockopt::Ipv6RecvErr, &true)?;
        setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &true)
    }

    /// Must precede each read of `socket`.
    pub fn inspect_socket(&mut self, socket: &impl AsFd) {
        while let Some(error_number) = take_socket_error(socket) {
            self.record_error(error_number);
        }
        self.datagram_route = peek_route(socket).or(self.datagram_route);
    }

    fn record_error(&mut self, error_number: i32) {
        // A firewall's other answers say nothing about the encoder.
        self.is_refused |= self.probe_time.is_some() && error_number == libc::ECONNREFUSED;
    }

    pub fn record_frame(&mut self) {
        self.frame_route = self.datagram_route;
        (self.probe_time, self.is_refused) = (None, false);
    }

    /// Sends an empty datagram, which RTP endpoints discard (RFC 6263), to the newest frame's source.
    pub fn send_probe(&mut self, now: LocalTime, socket: &impl AsFd) -> io::Result<()> {
        let Some(route) = &self.frame_route else {
            return Ok(());
        };
        let messages = [match &route.destination {
            Destination::V4(info) => ControlMessage::Ipv4PacketInfo(info),
            Destination::V6(info) => ControlMessage::Ipv6PacketInfo(info),
        }];
        let (descriptor, flags) = (socket.as_fd().as_raw_fd(), MsgFlags::empty());
        sendmsg(descriptor, &[], &messages, flags, Some(&route.source))?;
        self.probe_time = Some(now);
        Ok(())
    }

    /// Returns whether the newest frame's source has refused a probe, or may yet do so.
    pub fn may_have_ended(&self, now: LocalTime) -> bool {
        self.is_refused || (self.probe_time).is_some_and(|time| now - time < REFUSAL_TIMEOUT)
    }
}

/// Reads no data, and returns the source and the control messages of the next datagram or error.
fn receive_metadata(
    socket: &impl AsFd,
    flags: MsgFlags,
) -> Option<(Option<SockaddrStorage>, Vec<ControlMessageOwned>)> {
    let mut buffer = nix::cmsg_space!(
        libc::timespec,
        u32,
        libc::in6_pktinfo,
        libc::sock_extended_err,
        libc::sockaddr_in6
    );
    let descriptor = socket.as_fd().as_raw_fd();
    let message = recvmsg(descriptor, &mut [], Some(&mut buffer), flags).ok()?;
    Some((
        message.address,
        message.cmsgs().into_iter().flatten().collect(),
    ))
}

fn peek_route(socket: &impl AsFd) -> Option<Route> {
    let (source, messages) = receive_metadata(socket, MsgFlags::MSG_PEEK)?;
    // The reply may leave on another interface.
    let destination = messages.into_iter().find_map(|message| match message {
        ControlMessageOwned::Ipv4PacketInfo(info) => Some(Destination::V4(libc::in_pktinfo {
            ipi_ifindex: 0,
            ..info
        })),
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(Destination::V6(libc::in6_pktinfo {
            ipi6_ifindex: 0,
            ..info
        })),
        _ => None,
    })?;
    Some(Route {
        source: source?,
        destination,
    })
}

/// Removes the oldest entry of the error queue of `socket`, and returns its `errno`, or 0 without one.
fn take_socket_error(socket: &impl AsFd) -> Option<i32> {
    let (_, messages) = receive_metadata(socket, MsgFlags::MSG_ERRQUEUE)?;
    let error_number = messages.into_iter().find_map(|message| match message {
        ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _) => {
            Some(error.ee_errno as i32)
        }
        _ => None,
    });
    Some(error_number.unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Instant;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Linux reports "administratively prohibited" as `EHOSTUNREACH` in IPv4, and as `EACCES` in IPv6.
    #[test]
    fn only_a_closed_port_and_no_other_icmp_error_ends_an_encoder() {
        let now = LocalTime::default();
        for (error_number, expected) in [
            (libc::ECONNREFUSED, true),
            (libc::EHOSTUNREACH, false),
            (libc::ENETUNREACH, false),
            (libc::EACCES, false),
        ] {
            let mut probe = SenderProbe {
                probe_time: Some(now),
                ..SenderProbe::default()
            };
            probe.record_error(error_number);
            assert_eq!(
                probe.may_have_ended(now + REFUSAL_TIMEOUT),
                expected,
                "{error_number}"
            );
        }
    }

    #[test]
    fn connected_encoder_on_a_second_address_has_ended_only_once_its_socket_closes() {
        let input = UdpSocket::bind("0.0.0.0:0").unwrap();
        let address = input.local_addr().unwrap();
        SenderProbe::configure_socket(&input, address).unwrap();
        let encoder = UdpSocket::bind("127.0.0.1:0").unwrap();
        encoder.connect(("127.0.0.2", address.port())).unwrap();
        encoder.set_read_timeout(Some(TIMEOUT)).unwrap();
        encoder.send(b"frame").unwrap();
        input.peek_from(&mut []).unwrap();
        input.set_nonblocking(true).unwrap();
        let (mut probe, now) = (SenderProbe::default(), LocalTime::default());
        probe.inspect_socket(&input);
        probe.record_frame();
        probe.send_probe(now, &input).unwrap();
        assert_eq!(encoder.recv(&mut [0]).unwrap(), 0);
        probe.inspect_socket(&input);
        assert!(!probe.may_have_ended(now + REFUSAL_TIMEOUT));

        // A child process of another test can hold the socket for a moment.
        drop(encoder);
        let deadline = Instant::now() + TIMEOUT;
        while !probe.may_have_ended(now + REFUSAL_TIMEOUT) {
            assert!(Instant::now() < deadline);
            probe.send_probe(now, &input).unwrap();
            std::thread::sleep(Duration::from_millis(20));
            probe.inspect_socket(&input);
        }
    }
}
