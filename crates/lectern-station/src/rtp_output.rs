//! Sends the twelve streams of the RTP output.

use std::net::SocketAddr;
use std::time::Duration;

use lectern_rtp::{OutputConfig, OutputPacket, OutputStream, get_port_offset};
use lectern_types::{GrantId, LocalTime, MediaKind, OutputFrame, Slot};

use crate::clock::read_wall_clock;
use crate::draw_random_bytes;
use crate::net::DatagramSender;
use crate::views::Views;

pub(crate) struct RtpOutput {
    pub socket: DatagramSender,
    /// Streams by slot and media kind.
    ports: Vec<[OutputPort; MediaKind::ALL.len()]>,
}

struct OutputPort {
    stream: OutputStream,
    port_offset: u16,
    /// The origin of the newest frame.
    source: Option<(GrantId, MediaKind)>,
}

impl RtpOutput {
    pub fn open(
        base_address: SocketAddr,
        now: LocalTime,
        playout_delay: Duration,
    ) -> anyhow::Result<Self> {
        let base_ssrc = u32::from_ne_bytes(draw_random_bytes()?);
        let config = OutputConfig {
            canonical_name: format!("lectern-{base_ssrc:08x}"),
            unix_offset_micros: read_wall_clock() - now.as_micros(),
            playout_delay,
        };
        let create_port = |slot, kind| {
            let port_offset = get_port_offset(slot, kind);
            let stream = OutputStream::new(
                config.clone(),
                kind,
                base_ssrc.wrapping_add(port_offset.into()),
            );
            OutputPort {
                stream,
                port_offset,
                source: None,
            }
        };
        Ok(Self {
            socket: DatagramSender::open(base_address, None, None)?,
            ports: Slot::ALL
                .map(|slot| MediaKind::ALL.map(|kind| create_port(slot, kind)))
                .into(),
        })
    }

    pub fn handle_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        let port = &mut self.ports[frame.grant.slot.index()][frame.kind as usize];
        port.source = Some((frame.grant, frame.kind));
        port.stream.handle_frame(now, frame);
        port.send_due_packets(now, &mut self.socket);
    }

    /// Sends paced packets, and repeats the static screens that `views` still lists.
    pub fn handle_timeout(&mut self, now: LocalTime, views: &Views) {
        for port in self.ports.iter_mut().flatten() {
            let is_active = port
                .source
                .is_some_and(|(grant, kind)| views.is_source_active(grant, kind));
            port.stream.set_source_active(is_active);
            port.send_due_packets(now, &mut self.socket);
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.ports
            .iter()
            .flatten()
            .filter_map(|port| port.stream.poll_timeout())
            .min()
    }
}

impl OutputPort {
    fn send_due_packets(&mut self, now: LocalTime, socket: &mut DatagramSender) {
        while let Some(packet) = self.stream.poll_packet(now) {
            match packet {
                OutputPacket::Rtp(datagram) => socket.send_datagram(self.port_offset, &datagram),
                OutputPacket::Rtcp(datagram) => {
                    socket.send_datagram(self.port_offset + 1, &datagram)
                }
            }
        }
    }
}
