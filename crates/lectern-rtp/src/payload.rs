//! The H.264 payload structures of RFC 6184, section 5.

use lectern_picture::h264::{NAL_TYPE_MASK, nal_type};

use crate::InputFault;

pub(crate) const FRAGMENT_START: u8 = 0x80;
pub(crate) const FRAGMENT_END: u8 = 0x40;
const FORBIDDEN_BIT: u8 = 0x80;
/// The first header byte of the H.265 units that encoders send: trailing and IDR pictures,
/// parameter sets, SEI, aggregation packets and fragmentation units.
const H265_HEADERS: [u8; 10] = [0x00, 0x02, 0x26, 0x28, 0x40, 0x42, 0x44, 0x4e, 0x60, 0x62];

/// A NAL unit, or a fragment of one.
pub(crate) struct Fragment<'a> {
    pub header: u8,
    pub body: &'a [u8],
    pub is_start: bool,
    pub is_end: bool,
}

impl<'a> Fragment<'a> {
    fn from_nal_unit(nal_unit: &'a [u8]) -> Option<Self> {
        let (&header, body) = nal_unit.split_first()?;
        Some(Self {
            header,
            body,
            is_start: true,
            is_end: true,
        })
    }

    pub fn is_slice_or_sps(&self) -> bool {
        matches!(
            self.get_nal_type(),
            nal_type::SLICE | nal_type::IDR_SLICE | nal_type::SPS
        )
    }

    pub fn get_nal_type(&self) -> u8 {
        self.header & NAL_TYPE_MASK
    }
}

/// Returns the content of a single NAL unit packet, a STAP-A or an FU-A, without the reserved NAL
/// unit types that a receiver must ignore.
pub(crate) fn parse_payload(payload: &[u8]) -> Result<Vec<Fragment<'_>>, InputFault> {
    if matches!(payload, [header, 1..=7, ..] if H265_HEADERS.contains(header)) {
        return Err(InputFault::H265);
    }
    let mut fragments = split_payload(payload).ok_or(InputFault::NotH264)?;
    let is_supported = |fragment: &Fragment| {
        fragment.header & FORBIDDEN_BIT == 0 && !matches!(fragment.get_nal_type(), 2..=4 | 24..=29)
    };
    if !fragments.iter().all(is_supported) {
        return Err(InputFault::NotH264);
    }
    fragments.retain(|fragment| !matches!(fragment.get_nal_type(), 0 | 30 | 31));
    Ok(fragments)
}

fn split_payload(payload: &[u8]) -> Option<Vec<Fragment<'_>>> {
    let mut fragments = Vec::new();
    match payload
        .first()
        .map(|header| header & (FORBIDDEN_BIT | NAL_TYPE_MASK))
    {
        Some(nal_type::STAP_A) => {
            let mut remainder = &payload[1..];
            while !remainder.is_empty() {
                let (length, tail) = remainder.split_first_chunk()?;
                let (nal_unit, tail) = tail.split_at_checked(u16::from_be_bytes(*length).into())?;
                fragments.extend(Fragment::from_nal_unit(nal_unit));
                remainder = tail;
            }
        }
        Some(nal_type::FU_A) => {
            let ([indicator, header], body) = payload.split_first_chunk()?;
            fragments.push(Fragment {
                header: indicator & !NAL_TYPE_MASK | header & NAL_TYPE_MASK,
                body,
                is_start: header & FRAGMENT_START != 0,
                is_end: header & FRAGMENT_END != 0,
            });
        }
        // MPEG-4 Visual begins each picture with a start code.
        Some(0) if payload.starts_with(&[0, 0, 1]) => return None,
        _ => fragments.extend(Fragment::from_nal_unit(payload)),
    }
    Some(fragments)
}
