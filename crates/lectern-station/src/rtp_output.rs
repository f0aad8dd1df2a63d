//! Sends the twelve streams of the RTP output.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use lectern_rtp::{OutputConfig, OutputPacket, OutputStream, format_sdp, get_port_offset};
use lectern_types::{GrantId, LocalTime, MediaKind, MediaSet, OutputFrame, PictureCodec, Slot};

use crate::clock::{Clock, read_wall_clock};
use crate::net::{DatagramSender, IpHeader, SendOptions};
use crate::views::Views;
use crate::{OutputCodec, draw_random_bytes};

/// Allowance for the system call and for the error of the estimated capture time.
const SEND_MARGIN: Duration = Duration::from_millis(2);
/// How long before its deadline early audio is sent, which is when the station otherwise outputs it.
const EARLY_AUDIO_LEAD: Duration = Duration::from_millis(35);

pub(crate) struct RtpOutput {
    clock: Clock,
    playout_delay: Duration,
    pub socket: DatagramSender,
    multicast_ttl: u8,
    codec: OutputCodec,
    /// Streams by slot and media kind.
    ports: Vec<[OutputPort; MediaKind::ALL.len()]>,
}

struct OutputPort {
    stream: OutputStream,
    port_offset: u16,
    /// The origin of the newest frame.
    source: Option<(GrantId, MediaKind)>,
    /// Audio that is not yet due.
    early_frames: VecDeque<OutputFrame>,
}

impl RtpOutput {
    pub fn open(
        base_address: SocketAddr,
        ip_header: IpHeader,
        codec: OutputCodec,
        clock: Clock,
        playout_delay: Duration,
    ) -> anyhow::Result<Self> {
        let base_ssrc = u32::from_ne_bytes(draw_random_bytes()?);
        let config = OutputConfig {
            canonical_name: format!("lectern-{base_ssrc:08x}"),
            unix_offset_micros: read_wall_clock() - clock.read_time().as_micros(),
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
                early_frames: VecDeque::new(),
            }
        };
        Ok(Self {
            clock,
            playout_delay,
            socket: DatagramSender::open(SendOptions::new(base_address, ip_header))?,
            multicast_ttl: ip_header.multicast_ttl,
            codec,
            ports: Slot::ALL
                .map(|slot| MediaKind::ALL.map(|kind| create_port(slot, kind)))
                .into(),
        })
    }

    pub fn set_playout_delay(&mut self, playout_delay: Duration) {
        self.playout_delay = playout_delay;
        for port in self.ports.iter_mut().flatten() {
            port.stream.set_playout_delay(playout_delay);
        }
    }

    /// Returns the age at which early audio is sent.
    fn get_min_audio_age(&self) -> Duration {
        self.playout_delay.saturating_sub(EARLY_AUDIO_LEAD)
    }

    /// Returns the SDP file for `media` of `slot`.
    pub fn format_sdp(&self, slot: Slot, media: MediaSet) -> String {
        let ports = &self.ports[slot.index()];
        let streams = media
            .iter()
            .map(|kind| (kind, ports[kind as usize].stream.get_format()));
        let has_av1 = self.codec == OutputCodec::Received;
        format_sdp(
            self.socket.get_base_address(),
            self.multicast_ttl,
            slot,
            has_av1,
            streams,
        )
    }

    /// Returns `false` if `frame` is audio that missed its deadline since `now` and was dropped.
    ///
    /// `is_audio_early` tells whether the station outputs audio early for browsers.
    pub fn send_frame(
        &mut self,
        now: LocalTime,
        frame: &OutputFrame,
        is_audio_early: bool,
    ) -> bool {
        if frame.codec != PictureCodec::H264 && self.codec == OutputCodec::H264 {
            let port = &mut self.ports[frame.grant.slot.index()][frame.kind as usize];
            port.stream.stop_repetition();
            return true;
        }
        let early_frames =
            &mut self.ports[frame.grant.slot.index()][frame.kind as usize].early_frames;
        // After the last browser has left, no frame may pass those that still wait.
        if frame.kind != MediaKind::Audio || !is_audio_early && early_frames.is_empty() {
            return self.send_due_frame(now, frame);
        }
        early_frames.push_back(frame.clone());
        self.send_due_audio(now, frame.grant.slot);
        true
    }

    /// Queues the H.264 version of a frame that [`Self::send_frame`] left out.
    pub fn queue_transcoded_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        if self.codec == OutputCodec::H264 {
            self.ports[frame.grant.slot.index()][frame.kind as usize].queue_frame(now, frame);
        }
    }

    fn send_due_audio(&mut self, now: LocalTime, slot: Slot) {
        let max_capture_time = now - self.get_min_audio_age();
        while let Some(frame) = self.ports[slot.index()][MediaKind::Audio as usize]
            .early_frames
            .pop_front_if(|frame| frame.capture_time <= max_capture_time)
        {
            self.send_due_frame(now, &frame);
        }
    }

    fn send_due_frame(&mut self, now: LocalTime, frame: &OutputFrame) -> bool {
        let port = &mut self.ports[frame.grant.slot.index()][frame.kind as usize];
        port.queue_frame(now, frame);
        if frame.kind == MediaKind::Audio
            && let Some(OutputPacket::Rtp(datagram)) = port.stream.poll_packet(now)
        {
            // The thread may be preempted at any point, so nothing separates this check from the send.
            let deadline = frame.capture_time + self.playout_delay - SEND_MARGIN;
            if self.clock.read_time() > deadline {
                return false;
            }
            self.socket.send_datagram(port.port_offset, &datagram);
        }
        port.send_due_packets(now, &mut self.socket);
        true
    }

    /// Sends paced packets, and repeats the static screens that `views` still lists.
    pub fn handle_timeout(&mut self, now: LocalTime, views: &Views) {
        for slot in Slot::ALL {
            self.send_due_audio(now, slot);
        }
        for port in self.ports.iter_mut().flatten() {
            let is_active = port
                .source
                .is_some_and(|(grant, kind)| views.has_current_picture(grant, kind));
            port.stream.set_source_active(is_active);
            port.send_due_packets(now, &mut self.socket);
        }
    }

    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.ports
            .iter()
            .flatten()
            .flat_map(|port| {
                [
                    port.stream.poll_timeout(),
                    port.early_frames
                        .front()
                        .map(|frame| frame.capture_time + self.get_min_audio_age()),
                ]
            })
            .flatten()
            .min()
    }
}

impl OutputPort {
    fn queue_frame(&mut self, now: LocalTime, frame: &OutputFrame) {
        self.source = Some((frame.grant, frame.kind));
        self.stream.handle_frame(now, frame);
    }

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

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::clock::read_host_clock;

    #[test]
    fn a_slide_is_not_repeated_while_its_successor_is_transcoded() {
        let player = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (slot, kind) = (Slot::ALL[0], MediaKind::Screen);
        let mut address = player.local_addr().unwrap();
        address.set_port(address.port() - get_port_offset(slot, kind));
        let ip_header = IpHeader {
            multicast_ttl: 1,
            dscp: 0,
        };
        let clock = Clock::starting_at(read_host_clock(), 0.0, 0.0);
        let (now, delay) = (clock.read_time(), Duration::from_millis(400));
        let mut output =
            RtpOutput::open(address, ip_header, OutputCodec::H264, clock, delay).unwrap();
        for (codec, is_repeated) in [(PictureCodec::H264, true), (PictureCodec::Av1, false)] {
            let frame = OutputFrame {
                grant: GrantId { slot, nonce: 1 },
                kind,
                index: Default::default(),
                capture_time: now,
                rtp_timestamp: 0,
                reference_distance: 0,
                scene: Default::default(),
                codec,
                data: vec![0, 0, 0, 1, 0x65, 0x88].into(),
            };
            output.send_frame(now, &frame, false);
            assert_eq!(output.poll_timeout().is_some(), is_repeated);
        }
    }
}
