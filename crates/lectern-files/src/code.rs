//! RaptorQ (RFC 6330) for one source block, with no sub-blocks.

use lectern_wire::file::FileDescriptor;
use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder,
    SourceBlockEncoder,
};

fn describe_block(descriptor: &FileDescriptor) -> ObjectTransmissionInformation {
    let block_bytes = descriptor.get_block_bytes();
    ObjectTransmissionInformation::new(block_bytes, descriptor.symbol_bytes, 1, 1, 1)
}

/// Returns `count` consecutive repair symbols of the padded `block`, from `first_symbol_id`.
pub(crate) fn encode_symbols(
    descriptor: &FileDescriptor,
    block: &[u8],
    first_symbol_id: u32,
    count: u32,
) -> Vec<u8> {
    let first_repair_index = first_symbol_id - u32::from(descriptor.block_symbol_count);
    let encoder = SourceBlockEncoder::new(0, &describe_block(descriptor), block);
    let packets = encoder.repair_packets(first_repair_index, count);
    Vec::from_iter(packets.iter().map(EncodingPacket::data)).concat()
}

/// Returns the padded block, unless the `symbols`, each with its ID, do not determine it.
pub(crate) fn decode_block(
    descriptor: &FileDescriptor,
    symbols: Vec<(u32, Vec<u8>)>,
) -> Option<Vec<u8>> {
    let packets = symbols
        .into_iter()
        .map(|(symbol_id, data)| EncodingPacket::new(PayloadId::new(0, symbol_id), data));
    SourceBlockDecoder::new(0, &describe_block(descriptor), descriptor.get_block_bytes())
        .decode(packets)
}
