//! Decodes RaptorQ source blocks. The window decoder only stores the source symbols.

use std::collections::BTreeMap;

use lectern_fec::{SymbolId, SymbolRange, WindowDecoder};
use lectern_wire::media::SYMBOL_BYTES;
use raptorq::{EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder};

const MAX_BLOCK_COUNT: usize = 128;

/// The repair packets of one stream's incomplete blocks, by first sequence number.
#[derive(Debug, Default)]
pub(super) struct BlockRepair(BTreeMap<u64, Vec<EncodingPacket>>);

impl BlockRepair {
    pub fn add_repair(
        &mut self,
        store: &mut WindowDecoder,
        block: SymbolRange,
        repair_id: u16,
        symbol: &[u8],
    ) {
        let ids: Vec<SymbolId> = block.clone().into_ids().collect();
        let missing_count = ids
            .iter()
            .filter(|&&id| store.get_symbol(id).is_none())
            .count();
        if missing_count == 0 {
            return;
        }
        if self.0.len() > MAX_BLOCK_COUNT {
            self.0.pop_first();
        }
        let create_packet = |symbol_id: usize, symbol: &[u8]| {
            let mut data = symbol.to_vec();
            data.resize(SYMBOL_BYTES, 0);
            EncodingPacket::new(PayloadId::new(0, symbol_id as u32), data)
        };
        let repairs = self.0.entry(block.sequences.start).or_default();
        repairs.push(create_packet(ids.len() + usize::from(repair_id), symbol));
        if repairs.len() < missing_count {
            return;
        }
        let sources = ids
            .iter()
            .enumerate()
            .filter_map(|(index, &id)| Some(create_packet(index, store.get_symbol(id)?)));
        let config = ObjectTransmissionInformation::new(0, SYMBOL_BYTES as u16, 0, 1, 1);
        let mut decoder = SourceBlockDecoder::new(0, &config, (ids.len() * SYMBOL_BYTES) as u64);
        if let Some(data) = decoder.decode(sources.chain(repairs.clone())) {
            self.0.remove(&block.sequences.start);
            for (id, symbol) in ids.into_iter().zip(data.chunks(SYMBOL_BYTES)) {
                store.add_source(id, symbol);
            }
        }
    }
}
