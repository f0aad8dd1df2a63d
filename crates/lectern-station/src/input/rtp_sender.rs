//! Tells an RTP screen encoder that has ended from one that rests.
//!
//! RTP itself does not, but the host of a closed socket refuses a datagram with an ICMP error. The
//! probe leaves from the input's socket, because a connected socket refuses every other source.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use lectern_types::LocalTime;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use socket2::{SockAddr, SockRef};

/// Exceeds the round-trip time of a campus network.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct SenderProbe {
    /// The source of the newest datagrams, and of those that made the newest frame.
    datagram_address: Option<SockAddr>,
    frame_address: Option<SockAddr>,
    /// When a probe was sent, unless a frame has followed.
    probe_time: Option<LocalTime>,
    /// Whether the source's host has answered that probe with "port unreachable".
    pub is_refused: bool,
}

impl SenderProbe {
    /// Must precede each read of `socket`.
    pub fn inspect_socket(&mut self, socket: &impl AsFd) {
        while let Some(error_number) = take_socket_error(socket) {
            // A firewall's other answers say nothing about the encoder.
            self.is_refused |= self.probe_time.is_some() && error_number == libc::ECONNREFUSED;
        }
        if let Ok(address) = SockRef::from(socket).peek_sender() {
            self.datagram_address = Some(address);
        }
    }

    pub fn record_frame(&mut self) {
        self.frame_address.clone_from(&self.datagram_address);
        (self.probe_time, self.is_refused) = (None, false);
    }

    /// Sends an empty datagram, which RTP endpoints discard (RFC 6263), to the newest frame's source.
    pub fn send_probe(&mut self, now: LocalTime, socket: &impl AsFd) -> io::Result<()> {
        let Some(address) = &self.frame_address else {
            return Ok(());
        };
        // An IPv6 socket needs both options, since it can receive IPv4 too.
        setsockopt(socket, sockopt::Ipv4RecvErr, &true)?;
        if address.is_ipv6() {
            setsockopt(socket, sockopt::Ipv6RecvErr, &true)?;
        }
        SockRef::from(socket).send_to(&[], address)?;
        self.probe_time = Some(now);
        Ok(())
    }

    /// Returns whether the newest frame's source has refused a probe, or may yet do so.
    pub fn may_have_ended(&self, now: LocalTime) -> bool {
        self.is_refused || (self.probe_time).is_some_and(|time| now - time < REFUSAL_TIMEOUT)
    }
}

/// Removes the oldest entry of the error queue of `socket`, and returns its `errno`, or 0 without one.
fn take_socket_error(socket: &impl AsFd) -> Option<i32> {
    let mut buffer = nix::cmsg_space!(
        libc::timespec,
        u32,
        libc::sock_extended_err,
        libc::sockaddr_in6
    );
    let (descriptor, flags) = (socket.as_fd().as_raw_fd(), MsgFlags::MSG_ERRQUEUE);
    let message = recvmsg::<()>(descriptor, &mut [], Some(&mut buffer), flags).ok()?;
    let error_number = message
        .cmsgs()
        .into_iter()
        .flatten()
        .find_map(|entry| match entry {
            ControlMessageOwned::Ipv4RecvErr(error, _)
            | ControlMessageOwned::Ipv6RecvErr(error, _) => Some(error.ee_errno as i32),
            _ => None,
        });
    Some(error_number.unwrap_or(0))
}
