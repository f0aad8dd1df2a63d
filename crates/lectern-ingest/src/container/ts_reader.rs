//! Splits an MPEG transport stream into its tracks.

use lectern_types::LocalTime;
use mpeg2ts_reader::packet::Packet as TsPacket;

use super::packet::{Demuxer, Packet};
use super::pes::PesAssembler;
use super::program_tables::ProgramTables;
use crate::track::Track;

/// Shows that a stream has no other bytes between its packets, as M2TS has.
const MIN_ALIGNED_COUNT: u8 = 3;

/// Returns whether `bytes` has a sync byte at the start of each whole transport packet.
pub(crate) fn is_transport_stream(bytes: &[u8]) -> bool {
    let packets = bytes.as_chunks::<{ TsPacket::SIZE }>().0;
    !packets.is_empty()
        && packets
            .iter()
            .all(|packet| TsPacket::is_sync_byte(packet[0]))
}

/// Reads a transport stream whose tracks may appear, disappear and change their codec at any time.
#[derive(Default)]
pub struct TransportStreamDemuxer {
    partial_packet: Vec<u8>,
    /// The newest packets that the next one followed at once, up to [`MIN_ALIGNED_COUNT`].
    aligned_count: u8,
    tables: ProgramTables,
    assemblers: [Option<PesAssembler>; 2],
    is_file: bool,
}

impl Demuxer for TransportStreamDemuxer {
    fn push_bytes(&mut self, now: LocalTime, bytes: &[u8]) -> Vec<Packet> {
        let mut buffer = std::mem::take(&mut self.partial_packet);
        buffer.extend(bytes);
        let (mut packets, mut rest) = (Vec::new(), buffer.as_slice());
        while let Some((bytes, following)) = rest.split_at_checked(TsPacket::SIZE) {
            let is_next_aligned = following.first().map(|&byte| TsPacket::is_sync_byte(byte));
            let packet = TsPacket::try_new(bytes);
            let is_misaligned = packet.is_none() || is_next_aligned == Some(false);
            let has_lost_alignment = is_misaligned && self.aligned_count == MIN_ALIGNED_COUNT;
            self.aligned_count = match is_next_aligned {
                _ if is_misaligned => 0,
                Some(_) => MIN_ALIGNED_COUNT.min(self.aligned_count + 1),
                None => self.aligned_count,
            };
            // After a lost datagram that splits packets, `bytes` may join the parts of two.
            if has_lost_alignment {
                self.assemblers
                    .iter_mut()
                    .flatten()
                    .for_each(PesAssembler::record_loss);
            }
            rest = match packet.filter(|_| !has_lost_alignment) {
                Some(packet) => {
                    self.read_packet(now, &packet, &mut packets);
                    following
                }
                None => &rest[1..],
            };
        }
        self.partial_packet = rest.to_vec();
        let assemblers = self.assemblers.iter_mut().flatten();
        packets.extend(assemblers.filter_map(|assembler| assembler.poll_packet(now)));
        packets
    }

    fn lacks_track(&self, track: Track) -> bool {
        self.tables.has_map() && self.assemblers[track as usize].is_none()
    }

    fn take_picture_loss(&mut self) -> bool {
        let assembler = self.assemblers[Track::Picture as usize].as_mut();
        assembler.is_some_and(|assembler| std::mem::take(&mut assembler.has_picture_loss))
    }
}

impl TransportStreamDemuxer {
    pub(crate) fn for_file() -> Self {
        Self {
            is_file: true,
            ..Self::default()
        }
    }

    /// Returns the packets that the end of a file completes.
    pub(crate) fn finish_stream(&mut self) -> Vec<Packet> {
        let assemblers = self.assemblers.iter_mut().flatten();
        assemblers.filter_map(PesAssembler::take_packet).collect()
    }

    fn read_packet(&mut self, now: LocalTime, packet: &TsPacket, output: &mut Vec<Packet>) {
        if packet.transport_error_indicator() {
            return;
        }
        if self.tables.read_packet(packet) {
            return self.select_streams();
        }
        let mut assemblers = self.assemblers.iter_mut().flatten();
        if let Some(assembler) = assemblers.find(|assembler| assembler.entry.pid == packet.pid()) {
            assembler.read_packet(now, packet, output);
        }
    }

    fn select_streams(&mut self) {
        for (track, assembler) in Track::ALL.into_iter().zip(&mut self.assemblers) {
            let entry = self.tables.find_stream(track);
            if entry != assembler.as_ref().map(|assembler| &assembler.entry) {
                *assembler = entry.map(|entry| PesAssembler::new(entry.clone(), self.is_file));
            }
        }
    }
}
