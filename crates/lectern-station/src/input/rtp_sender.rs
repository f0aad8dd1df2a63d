//! Tells an RTP screen encoder that has ended from one that rests.
//!
//! RTP itself does not, but the host of a closed socket refuses a datagram with an ICMP error. The
//! probe leaves from the input's socket, because a connected socket refuses every other source.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use lectern_types::LocalTime;
use nix::sys::socket::{setsockopt, sockopt};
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
    is_refused: bool,
}

impl SenderProbe {
    /// Must precede each read of `socket`.
    pub fn inspect_socket(&mut self, socket: &impl AsFd) {
        let socket = SockRef::from(socket);
        while socket.recv_with_flags(&mut [], libc::MSG_ERRQUEUE).is_ok() {
            self.is_refused |= self.probe_time.is_some();
        }
        if let Ok(address) = socket.peek_sender() {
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
