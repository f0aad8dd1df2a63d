//! No input opens without the key, and every body that parses survives a round trip.

#![no_main]

use lectern_wire::bundle::split_datagram;
use lectern_wire::control::{Claim, Control, ShortGrantBody};
use lectern_wire::media::{AudioEntry, AudioHeader, Fragment, FrameHeader, PageTurn, SymbolBody};
use lectern_wire::state::{Item, ItemKind, StateBody, StoredState};
use lectern_wire::{HEADER_BYTES, Header, NetworkKey, Opener, Reader};

macro_rules! assert_round_trip {
    ($bytes:expr, $($format:ty),+) => {$(
        if let Ok(value) = <$format>::parse($bytes) {
            assert_eq!(<$format>::parse(&value.to_bytes()), Ok(value));
        }
    )+};
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut opener = Opener::new(NetworkKey::from_bytes([1; 32]).into());
    for packet in split_datagram(&mut bytes.to_vec()) {
        assert!(opener.open_packet(packet).is_err());
    }

    assert_round_trip!(
        bytes,
        Header,
        Claim,
        Control,
        StateBody,
        StoredState,
        PageTurn
    );
    if let Ok(header) = Header::parse(bytes) {
        let body = match ShortGrantBody::parse(&header, &bytes[HEADER_BYTES..]) {
            Ok(Some(ShortGrantBody::Bid(bid))) => Some(bid.to_bytes()),
            Ok(Some(ShortGrantBody::Submission(submission))) => Some(submission.to_bytes()),
            _ => None,
        };
        if let Some(body) = body {
            let expected = ShortGrantBody::parse(&header, &bytes[HEADER_BYTES..]);
            assert_eq!(ShortGrantBody::parse(&header, &body), expected);
        }
    }
    for kind in ItemKind::ALL {
        if let Ok(item) = Item::parse(kind, bytes) {
            assert_eq!(item.to_bytes(), bytes);
        }
        if let Ok(item) = Item::parse_with_updates(kind, bytes) {
            assert_eq!(Item::parse(kind, &item.to_bytes()), Ok(item));
        }
    }
    if let Ok(symbol) = SymbolBody::parse(bytes) {
        let mut body = Vec::new();
        symbol.write(&mut body);
        assert_eq!(SymbolBody::parse(&body), Ok(symbol));
    }
    if let Ok(entry) = AudioEntry::read(&mut Reader::new(bytes)) {
        let mut body = Vec::new();
        entry.write(&mut body);
        assert_eq!(AudioEntry::read(&mut Reader::new(&body)), Ok(entry));
    }
    let mut fields = Reader::new(bytes);
    while let Ok(Some(_)) = fields.read_field() {}
    let _ = (
        AudioHeader::read(&mut Reader::new(bytes)),
        Fragment::parse(bytes),
        FrameHeader::read(&mut Reader::new(bytes)),
    );
});
