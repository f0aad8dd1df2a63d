//! Writes a transport stream that has one track.

use mpeg2ts_reader::mpegts_crc::sum32;
use mpeg2ts_reader::packet::{Packet as TsPacket, Pid};
use mpeg2ts_reader::pes::Timestamp;

use super::packet::Packet;
use super::program_tables::{ASSOCIATION_TABLE_ID, MAP_TABLE_ID, StreamEntry};
use crate::track::Track;

const MAP_PID: u16 = 0x1000;
const TRACK_PID: u16 = 0x100;
const MAX_CHUNK_BYTES: usize = TsPacket::SIZE - 4;
/// ffmpeg reads up to 8 KiB to detect the packet size, before it returns the first packet.
const TABLE_REPETITION_COUNT: usize = 22;
/// DTS and TrueHD. Without [`BLU_RAY_REGISTRATION`], ffmpeg guesses their codec from more data than a live track's start has.
const BLU_RAY_STREAM_TYPES: [u8; 2] = [0x82, 0x83];
const BLU_RAY_REGISTRATION: &[u8] = b"\x05\x04HDMV";

/// Returns the tables of a program that has only the stream of `entry`.
pub(super) fn write_header(entry: &StreamEntry) -> Vec<u8> {
    let encode_pid = |pid: u16| (0xe000 | pid).to_be_bytes();
    let encode_length = |bytes: &[u8]| (0xf000 | bytes.len() as u16).to_be_bytes();
    let association = [[0, 1], encode_pid(MAP_PID)].concat();
    let program_descriptors = match BLU_RAY_STREAM_TYPES.contains(&entry.stream_type) {
        true => BLU_RAY_REGISTRATION,
        false => &entry.program_descriptors,
    };
    let map: [&[u8]; _] = [
        &encode_pid(Pid::STUFFING.into()),
        &encode_length(program_descriptors),
        program_descriptors,
        &[entry.stream_type],
        &encode_pid(TRACK_PID),
        &encode_length(&entry.descriptors),
        &entry.descriptors,
    ];
    let mut output = Vec::new();
    write_section(
        Pid::PAT.into(),
        ASSOCIATION_TABLE_ID,
        &association,
        &mut output,
    );
    write_section(MAP_PID, MAP_TABLE_ID, &map.concat(), &mut output);
    output.repeat(TABLE_REPETITION_COUNT)
}

/// Returns `packet` with the time `decoding_micros`, and then an empty PES packet that marks its end.
pub(super) fn write_pes_packet(packet: &Packet, decoding_micros: Option<i64>) -> Vec<u8> {
    let stream_id = match packet.track {
        Track::Sound => 0xc0,
        Track::Picture => 0xe0,
    };
    let mut unit = vec![0, 0, 1, stream_id, 0, 0, 0x80];
    match decoding_micros {
        Some(time) => {
            unit.extend([0xc0, 10]);
            write_timestamp(0x30, time + packet.composition_micros, &mut unit);
            write_timestamp(0x10, time, &mut unit);
        }
        None => unit.extend([0, 0]),
    }
    unit.extend(&*packet.payload);
    let mut output = Vec::new();
    write_unit(TRACK_PID, &unit, &mut output);
    write_unit(TRACK_PID, &[0], &mut output);
    output
}

fn write_timestamp(prefix: u8, time_micros: i64, output: &mut Vec<u8>) {
    let ticks = (i128::from(time_micros) * i128::from(Timestamp::TIMEBASE) + 500_000) / 1_000_000;
    output.push(prefix | (ticks >> 29) as u8 & 0x0e | 1);
    for shift in [15, 0] {
        output.extend(((ticks >> shift << 1) as u16 | 1).to_be_bytes());
    }
}

fn write_section(pid: u16, table_id: u8, body: &[u8], output: &mut Vec<u8>) {
    const SYNTAX_HEADER: [u8; 5] = [0, 1, 0xc1, 0, 0];
    let length = SYNTAX_HEADER.len() + body.len() + size_of::<u32>();
    let mut unit = vec![0, table_id];
    unit.extend((0xb000 | length as u16).to_be_bytes());
    unit.extend(SYNTAX_HEADER.iter().chain(body));
    unit.extend(sum32(&unit[1..]).to_be_bytes());
    write_unit(pid, &unit, output);
}

/// Splits a section or a PES packet into transport packets. The first one has the discontinuity
/// flag, so that each unit's continuity counter can start at 0.
fn write_unit(pid: u16, unit: &[u8], output: &mut Vec<u8>) {
    let (first_chunk, rest) = unit.split_at(unit.len().min(MAX_CHUNK_BYTES - 2));
    let chunks = [first_chunk]
        .into_iter()
        .chain(rest.chunks(MAX_CHUNK_BYTES));
    for (index, chunk) in chunks.enumerate() {
        let payload_offset = output.len() + TsPacket::SIZE - chunk.len();
        let field_bytes = (MAX_CHUNK_BYTES - chunk.len()) as u8;
        output.push(TsPacket::SYNC_BYTE);
        output.extend((u16::from(index == 0) << 14 | pid).to_be_bytes());
        output.push(u8::from(field_bytes > 0) << 5 | 0x10 | index as u8 & 0x0f);
        // What exceeds `field_bytes` is truncated again.
        output.extend([field_bytes.wrapping_sub(1), u8::from(index == 0) << 7]);
        output.resize(payload_offset, 0xff);
        output.extend(chunk);
    }
}
