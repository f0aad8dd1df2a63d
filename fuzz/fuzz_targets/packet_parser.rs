//! No input opens without the key, and every body that parses survives a round trip.

#![no_main]

use lectern_types::{GrantId, Layer, LogId, Slot, TurnId};
use lectern_wire::bundle::split_datagram;
use lectern_wire::control::{Claim, Control, ShortGrantBody, read_released_end};
use lectern_wire::lesson::literal::{Literal, find_release_literals};
use lectern_wire::lesson::record::{Record, RecordContent};
use lectern_wire::media::{AudioEntry, AudioHeader, Fragment, FrameHeader, PageTurn, SymbolBody};
use lectern_wire::state::{Item, ItemKind, StateBody, Submission};
use lectern_wire::{HEADER_BYTES, Header, NetworkKey, Opener, PacketKind, Reader, WireTime};

const GRANT: GrantId = GrantId {
    slot: Slot::ALL[0],
    nonce: 0,
};
const LOG: LogId = TurnId {
    grant: GRANT,
    epoch: 0,
}
.get_log(Layer::Base);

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

    assert_round_trip!(bytes, Header, Claim, Control, StateBody, PageTurn);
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
            assert_eq!(Item::parse(kind, &item.to_bytes()), Ok(item));
        }
    }
    if let Ok((point, submission)) = Submission::parse_body(bytes) {
        let body = submission.to_body(point);
        assert_eq!(Submission::parse_body(&body), Ok((point, submission)));
    }
    if let Ok(symbol) = SymbolBody::parse(bytes) {
        let mut body = Vec::new();
        symbol.write(&mut body);
        assert_eq!(SymbolBody::parse(&body), Ok(symbol));
    }
    let (mut entries, mut previous) = (Reader::new(bytes), None);
    while let Ok(entry) = AudioEntry::read(&mut entries, previous.as_ref()) {
        let mut body = Vec::new();
        entry.write(&mut body, previous.as_ref());
        let result = AudioEntry::read(&mut Reader::new(&body), previous.as_ref());
        assert_eq!(result, Ok(entry));
        previous = Some(entry);
    }
    if let [record_type @ 1..=255, content @ ..] = bytes {
        // An unknown record gives any content the checksum that a known one needs.
        let content = RecordContent::Unknown(*record_type, content.to_vec().into());
        let capture_time = WireTime(0);
        let parse = |record: &Record| Record::parse(LOG, 0, &record.encode(LOG, 0).into());
        if let Ok((record, _)) = parse(&Record {
            capture_time,
            content,
        }) {
            assert_eq!(
                parse(&record),
                Ok((record.clone(), record.get_encoded_length()))
            );
        }
    }
    let mut fields = Reader::new(bytes);
    while let Ok(Some(_)) = fields.read_field() {}
    let _ = (
        AudioHeader::read(&mut Reader::new(bytes)),
        Fragment::parse(bytes),
        read_released_end(PacketKind::Control, bytes),
        FrameHeader::read(&mut Reader::new(bytes)),
        Record::verify(LOG, 0, bytes),
        find_release_literals(bytes).and_then(|mut reader| Literal::read(&mut reader)),
    );
});
