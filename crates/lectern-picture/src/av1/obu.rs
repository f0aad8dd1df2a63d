//! OBUs in the low-overhead bitstream format (AV1 specification, sections 5.2 and 5.3).

const FORBIDDEN_BIT: u8 = 0x80;
const EXTENSION_FLAG: u8 = 0x04;
const SIZE_FIELD_FLAG: u8 = 0x02;
const MAX_LEB128_BYTES: usize = 8;

/// The OBU that begins each temporal unit.
pub const TEMPORAL_DELIMITER: [u8; 2] = [obu_type::TEMPORAL_DELIMITER << 3 | SIZE_FIELD_FLAG, 0];

/// Values of `obu_type`.
pub mod obu_type {
    /// Not assigned. Decoders skip a zero byte between OBUs as padding.
    pub const RESERVED: u8 = 0;
    /// The parameters of a coded video sequence.
    pub const SEQUENCE_HEADER: u8 = 1;
    /// The start of a temporal unit.
    pub const TEMPORAL_DELIMITER: u8 = 2;
    /// A frame header without tile data.
    pub const FRAME_HEADER: u8 = 3;
    /// A frame header with its tile data.
    pub const FRAME: u8 = 6;
    /// The tiles of large-scale tile decoding.
    pub const TILE_LIST: u8 = 8;
}

/// One OBU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Obu<'a> {
    header: u8,
    extension: Option<u8>,
    /// The bytes after the header and the size field.
    pub payload: &'a [u8],
}

impl<'a> Obu<'a> {
    /// Removes the first OBU from `data`. Without a size field, it extends to the end of `data`.
    pub fn read(data: &mut &'a [u8]) -> Option<Self> {
        let header = *data.split_off_first()?;
        let extension = match header & EXTENSION_FLAG {
            0 => None,
            _ => Some(*data.split_off_first()?),
        };
        let payload_length = match header & SIZE_FIELD_FLAG {
            0 => data.len(),
            _ => read_leb128(data)?,
        };
        let payload = data.split_off(..payload_length)?;
        (header & FORBIDDEN_BIT == 0).then_some(Self {
            header,
            extension,
            payload,
        })
    }

    /// Returns the [`obu_type`].
    pub fn get_type(&self) -> u8 {
        self.header >> 3
    }

    /// Appends this OBU with a size field, as a temporal unit holds it.
    pub fn write_with_size(&self, output: &mut Vec<u8>) {
        output.push(self.header | SIZE_FIELD_FLAG);
        output.extend(self.extension);
        write_leb128(output, self.payload.len());
        output.extend_from_slice(self.payload);
    }

    /// Appends this OBU without a size field, as RTP carries it.
    pub fn write_without_size(&self, output: &mut Vec<u8>) {
        output.push(self.header & !SIZE_FIELD_FLAG);
        output.extend(self.extension);
        output.extend_from_slice(self.payload);
    }
}

/// Iterates over the OBUs of `data`, up to the first one that is invalid or truncated.
pub fn split_obus(mut data: &[u8]) -> impl Iterator<Item = Obu<'_>> {
    std::iter::from_fn(move || Obu::read(&mut data)).fuse()
}

/// Removes an unsigned LEB128 integer from the start of `data`.
pub fn read_leb128(data: &mut &[u8]) -> Option<usize> {
    let last_index = (data.iter().take(MAX_LEB128_BYTES)).position(|byte| byte & 0x80 == 0)?;
    let bytes = data.split_off(..=last_index)?.iter();
    usize::try_from(bytes.rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f))).ok()
}

/// Appends `value` as an unsigned LEB128 integer of the fewest bytes.
pub fn write_leb128(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
