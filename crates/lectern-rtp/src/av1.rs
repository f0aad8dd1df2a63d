//! The RTP payload format for AV1 of the Alliance for Open Media, sections 4 and 5.

use std::mem;

use lectern_picture::av1::{
    Obu, TEMPORAL_DELIMITER, is_keyframe, obu_type, read_leb128, split_obus, write_leb128,
};

/// Z: the first OBU element continues one of the previous packet.
const CONTINUES_PREVIOUS_FLAG: u8 = 0x80;
/// Y: the last OBU element continues in the next packet.
const CONTINUES_IN_NEXT_FLAG: u8 = 0x40;
/// N: the packet is the first of a coded video sequence.
const NEW_SEQUENCE_FLAG: u8 = 0x08;
/// The size of the length field of an element that fits a packet.
const MAX_LENGTH_FIELD_BYTES: usize = 2;

/// Cuts `temporal_unit` into payloads of at most `max_payload_bytes`. Every element has a length.
pub(crate) fn split_temporal_unit(temporal_unit: &[u8], max_payload_bytes: usize) -> Vec<Vec<u8>> {
    let mut payloads = Vec::new();
    let mut payload = vec![u8::from(is_keyframe(temporal_unit)) * NEW_SEQUENCE_FLAG];
    for obu in split_obus(temporal_unit).filter(is_carried) {
        let mut element = Vec::new();
        obu.write_without_size(&mut element);
        let mut remainder = &element[..];
        while !remainder.is_empty() {
            if payload.len() + MAX_LENGTH_FIELD_BYTES >= max_payload_bytes {
                let is_fragment = u8::from(remainder.len() < element.len());
                payload[0] |= is_fragment * CONTINUES_IN_NEXT_FLAG;
                payloads.push(mem::replace(
                    &mut payload,
                    vec![is_fragment * CONTINUES_PREVIOUS_FLAG],
                ));
            }
            let free_bytes = max_payload_bytes - payload.len() - MAX_LENGTH_FIELD_BYTES;
            let fragment;
            (fragment, remainder) = remainder.split_at(free_bytes.min(remainder.len()));
            write_leb128(&mut payload, fragment.len());
            payload.extend_from_slice(fragment);
        }
    }
    payloads.extend(Some(payload).filter(|payload| payload.len() > 1));
    payloads
}

fn is_carried(obu: &Obu) -> bool {
    !matches!(
        obu.get_type(),
        obu_type::TEMPORAL_DELIMITER | obu_type::TILE_LIST
    )
}

/// Joins the payloads of one temporal unit, which must arrive in order and without a gap.
#[derive(Default)]
pub(crate) struct TemporalUnitBuilder {
    /// The whole OBUs so far, with size fields.
    obus: Vec<u8>,
    /// The start of an OBU that continues in the next payload.
    fragment: Vec<u8>,
}

impl TemporalUnitBuilder {
    /// Returns `None` if `payload` is invalid or does not continue the previous one.
    pub fn append_payload(mut self, mut payload: &[u8]) -> Option<Self> {
        let header = *payload.split_off_first()?;
        if (header & CONTINUES_PREVIOUS_FLAG == 0) != self.fragment.is_empty() {
            return None;
        }
        // W: unless it is 0, the element with this number is the last, and has no length field.
        let element_count = usize::from(header >> 4 & 3);
        let mut element_number = 0;
        while !payload.is_empty() {
            element_number += 1;
            let length = match element_number == element_count {
                true => payload.len(),
                false => read_leb128(&mut payload)?,
            };
            self.fragment
                .extend_from_slice(payload.split_off(..length)?);
            if !payload.is_empty() || header & CONTINUES_IN_NEXT_FLAG == 0 {
                let obu = Obu::read(&mut &self.fragment[..])?;
                if is_carried(&obu) {
                    obu.write_with_size(&mut self.obus);
                }
                self.fragment.clear();
            }
        }
        Some(self)
    }

    pub fn get_byte_count(&self) -> usize {
        self.obus.len() + self.fragment.len()
    }

    /// Returns the temporal unit, or `None` if it ends inside an OBU or has no frame header.
    pub fn finish(self) -> Option<Vec<u8>> {
        let has_frame = split_obus(&self.obus)
            .any(|obu| matches!(obu.get_type(), obu_type::FRAME | obu_type::FRAME_HEADER));
        (has_frame && self.fragment.is_empty())
            .then(|| [&TEMPORAL_DELIMITER[..], &self.obus].concat())
    }
}
