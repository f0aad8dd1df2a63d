//! Tests of the header, encryption, replay protection and bundles.

use lectern_types::{GrantId, LocalTime, Slot, SourceId};
use lectern_wire::bundle::{append_packet, split_datagram};
use lectern_wire::*;

const KEY: NetworkKey = NetworkKey::from_bytes([1; 32]);
const OTHER_KEY: NetworkKey = NetworkKey::from_bytes([2; 32]);
const GRANT: GrantId = GrantId {
    slot: Slot::ALL[2],
    nonce: 0x0123_4567_89ab_cdef,
};

fn seal_body(sealer: &mut Sealer, body: &[u8]) -> Vec<u8> {
    sealer.seal_packet(
        PacketKind::Audio,
        GRANT,
        SourceId(7),
        WireTime(90_000),
        body,
    )
}

fn open_body(opener: &mut Opener, packet: &[u8]) -> Result<Vec<u8>, OpenError> {
    opener
        .open_packet(&mut packet.to_vec())
        .map(|(_, body)| body.to_vec())
}

#[test]
fn header_round_trips_with_a_40_bit_sequence() {
    for kind in PacketKind::ALL {
        let header = Header {
            kind,
            grant: GRANT,
            source_id: SourceId(u32::MAX),
            sequence: 0xfe_dcba_9876,
            send_time: WireTime(5),
        };
        assert_eq!(Header::parse(&header.to_bytes()), Ok(header));
    }
}

#[test]
fn every_bit_flip_and_truncation_is_rejected() {
    let packet = seal_body(&mut Sealer::new(KEY), b"body");
    let mut opener = Opener::new(KEY.into());
    for bit_index in 0..packet.len() * 8 {
        let mut corrupt_packet = packet.clone();
        corrupt_packet[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(
            open_body(&mut opener, &corrupt_packet).is_err(),
            "bit {bit_index}"
        );
        assert!(open_body(&mut opener, &packet[..bit_index / 8]).is_err());
    }
    assert_eq!(open_body(&mut opener, &packet).unwrap(), b"body");
}

#[test]
fn rejections_name_their_cause() {
    let mut sealer = Sealer::new(KEY);
    let mut packet = seal_body(&mut sealer, &[0; MAX_BODY_BYTES]);
    let mut opener = Opener::new(KEY.into());
    assert_eq!(
        open_body(&mut Opener::new(OTHER_KEY.into()), &packet),
        Err(OpenError::Unauthenticated)
    );
    assert!(open_body(&mut opener, &packet).is_ok());
    assert_eq!(open_body(&mut opener, &packet), Err(OpenError::Replayed));
    assert_eq!(
        open_body(&mut opener, &packet[..40]),
        Err(ParseError::Truncated.into())
    );
    packet[12] += 4;
    assert_eq!(
        open_body(&mut opener, &packet),
        Err(ParseError::Version(FORMAT_VERSION + 1).into())
    );
    packet.push(0);
    assert_eq!(open_body(&mut opener, &packet), Err(OpenError::Oversized));
    opener.release_grant(GRANT);
    assert_eq!(
        open_body(&mut opener, &seal_body(&mut sealer, b"new")),
        Err(OpenError::Replayed)
    );
}

#[test]
fn sender_changes_key_during_a_grant() {
    let mut sealer = Sealer::new(KEY);
    let mut opener = Opener::new(KeyRing {
        send_key: KEY,
        additional_keys: vec![OTHER_KEY],
    });
    assert_eq!(
        open_body(&mut opener, &seal_body(&mut sealer, b"old")).unwrap(),
        b"old"
    );
    let old_key_packet = seal_body(&mut sealer, b"delayed");
    sealer.set_key(OTHER_KEY);
    assert_eq!(
        open_body(&mut opener, &seal_body(&mut sealer, b"new")).unwrap(),
        b"new"
    );
    opener.set_keys(OTHER_KEY.into());
    assert_eq!(
        open_body(&mut opener, &old_key_packet),
        Err(OpenError::Unauthenticated)
    );
}

#[test]
fn key_text_accepts_windows_files_and_hides_the_secret() {
    let key = NetworkKey::from_bytes([0xab; 32]);
    let text = format!("\u{feff}{}\r\n", key.to_hex().to_uppercase());
    assert_eq!(text.parse(), Ok(key.clone()));
    assert_eq!("abc".parse::<NetworkKey>(), Err(KeyError::Length(3)));
    assert_eq!("g".repeat(64).parse::<NetworkKey>(), Err(KeyError::Digit));
    assert_eq!(format!("{key:?}"), "NetworkKey(..)");
}

#[test]
fn wire_time_difference_crosses_the_wrap() {
    let wrap_micros = (1i64 << 32) * 100 / 9;
    let before = WireTime::from(LocalTime::from_micros(wrap_micros - 1000));
    let after = WireTime::from(LocalTime::from_micros(wrap_micros + 1000));
    assert!(after.0 < before.0);
    assert_eq!(
        (after.micros_since(before), before.micros_since(after)),
        (2000, -2000)
    );
}

#[test]
fn datagrams_split_into_their_packets() {
    let split = |datagram: &[u8]| -> Vec<Vec<u8>> {
        split_datagram(&mut datagram.to_vec())
            .map(|packet| packet.to_vec())
            .collect()
    };
    let mut bundle = Vec::new();
    append_packet(&mut bundle, b"first");
    append_packet(&mut bundle, b"second");
    assert_eq!(split(&bundle), [&b"first"[..], b"second"]);
    assert_eq!(split(&bundle[..bundle.len() - 3]), [&b"first"[..], b"sec"]);
    assert_eq!(split(b"plain"), [b"plain"]);
}
