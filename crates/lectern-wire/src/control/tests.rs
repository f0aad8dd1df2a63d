use std::time::Duration;

use lectern_types::limits::MAX_NAME_BYTES;
use lectern_types::{GrantId, Slot, SourceId};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;
use crate::{HEADER_BYTES, Header, TAG_BYTES, WireTime};

fn build_full_announcement(name: &str) -> Control<'_> {
    let description = GrantDescription {
        seminar_id: Some(lectern_types::SeminarId(5)),
        verified_age: Duration::from_millis(12),
        channel_delay: Duration::from_micros(270_123),
        presenter_version: 7,
        presenter_state: PresenterState::Presenting {
            verified_age: Duration::from_millis(34),
            offered_slot: Some(Slot::ALL[3]),
        },
        name,
    };
    let build_entry = |&slot| TableEntry {
        slot,
        is_certain: true,
        has_possible_winner: true,
        has_silent_reserver: false,
        reserver_nonce: None,
        silent_presenter: None,
        released_nonce: Some(99),
        grant: Some(RelayedGrant {
            nonce: 10 + Slot::index(slot) as u64,
            last_packet_age: Duration::from_millis(900),
            verified_silence: Duration::from_millis(700),
            description,
        }),
    };
    Control::Announcement(Announcement {
        phase: HolderPhase::Confirming,
        description,
        request_age: None,
        table: Slot::ALL[1..].iter().map(build_entry).collect(),
    })
}

#[test]
fn short_grant_bodies_match_their_test_vectors_and_reject_truncation() {
    let id = TimeSlotId(0xbeef);
    let bid = ShortBid {
        ids: vec![id, TimeSlotId(7)],
    };
    let schedule = Schedule {
        slot: Slot::ALL[3],
        busy_duration: Duration::from_millis(47),
        time_slots: vec![TimeSlot {
            id,
            offset: Duration::from_millis(20),
        }],
    };
    let submission = Submission { id, body: b"abc" };
    let schedule_bytes = Control::Schedule(schedule.clone()).to_bytes();
    for (name, kind, bytes, expected) in [
        (
            "short bid",
            PacketKind::Claim,
            bid.to_bytes(),
            ShortGrantBody::Bid(bid),
        ),
        (
            "schedule",
            PacketKind::Control,
            schedule_bytes,
            ShortGrantBody::Schedule(schedule),
        ),
        (
            "submission",
            PacketKind::Submission,
            submission.to_bytes(),
            ShortGrantBody::Submission(submission),
        ),
    ] {
        let header = Header {
            kind,
            grant: GrantId {
                slot: Slot::ALL[0],
                nonce: 1,
            },
            source_id: SourceId(0),
            sequence: 0,
            send_time: WireTime(0),
        };
        assert_eq!(bytes, load_test_vector(name));
        let extended_bytes = [&bytes[..], &[0xff]].concat();
        assert_eq!(
            ShortGrantBody::parse(&header, &extended_bytes),
            Ok(Some(expected))
        );
        for length in 1..bytes.len() {
            assert!(
                ShortGrantBody::parse(&header, &bytes[..length]).is_err(),
                "{name}"
            );
        }
    }
}

#[test]
fn largest_announcement_round_trips_and_fits_the_bus_log() {
    let name = "é".repeat(MAX_NAME_BYTES / 2);
    let mut control = build_full_announcement(&name);
    if let Control::Announcement(announcement) = &mut control {
        announcement.request_age = Some(Duration::from_millis(300));
        for entry in &mut announcement.table {
            entry.reserver_nonce = Some(98);
        }
    }
    let body = control.to_bytes();
    assert_eq!(Control::parse(&body), Ok(control));
    assert!(HEADER_BYTES + body.len() + TAG_BYTES <= 640);
}

/// Returns the bytes of the test vector `name` in the specification.
fn load_test_vector(name: &str) -> Vec<u8> {
    let specification = concat!(
        include_str!("../../../../docs/protocol-arbitration.md"),
        include_str!("../../../../docs/protocol-short-grants.md")
    );
    let (_, text) = specification.split_once(&format!("\n# {name}\n")).unwrap();
    let lines = text.lines().take_while(|line| line.starts_with(' '));
    let columns = lines.map(|line| line.split_once(';').unwrap().0.replace(' ', ""));
    hex::decode(String::from_iter(columns)).unwrap()
}

#[test]
fn request_age_matches_its_test_vector_and_saturates() {
    let bytes = load_test_vector("presenter request");
    let Ok(Control::Announcement(mut announcement)) = Control::parse(&bytes) else {
        panic!("the test vector is no announcement");
    };
    assert_eq!(announcement.request_age, Some(Duration::from_millis(300)));
    announcement.request_age = Some(Duration::from_secs(66));
    let saturated_bytes = [&bytes[..bytes.len() - 2], &[0xff, 0xff]].concat();
    assert_eq!(
        Control::Announcement(announcement).to_bytes(),
        saturated_bytes
    );
}

#[test]
fn bodies_match_the_test_vectors_of_the_specification() {
    let claim = Claim {
        stage: ClaimStage::Reservation,
        rank: ClaimRank {
            priority: 3,
            tie_breaker: 0xbeef,
        },
        is_ineligible: false,
    };
    for (name, is_ineligible) in [("claim", false), ("ineligible claim", true)] {
        let claim = Claim {
            is_ineligible,
            ..claim
        };
        assert_eq!(claim.to_bytes(), load_test_vector(name));
        assert_eq!(Claim::parse(&load_test_vector(name)), Ok(claim));
    }
    let Control::Announcement(mut announcement) = build_full_announcement("Gent") else {
        unreachable!();
    };
    announcement.table.truncate(1);
    let description = &mut announcement.table[0].grant.as_mut().unwrap().description;
    description.presenter_state = PresenterState::Requesting { priority: 1 };
    description.name = "Huy";
    for (name, control) in [
        ("release", Control::Release),
        ("announcement", Control::Announcement(announcement)),
    ] {
        assert_eq!(control.to_bytes(), load_test_vector(name));
        assert_eq!(Control::parse(&load_test_vector(name)), Ok(control));
    }
}

#[test]
fn extensions_of_a_later_release_are_skipped() {
    let parse_vector = |name| Control::parse(&load_test_vector(name)).map(|body| body.to_bytes());
    assert_eq!(
        parse_vector("extended announcement"),
        Ok(load_test_vector("the same without extensions"))
    );
    assert_eq!(Control::parse(&[0, 9, 1, 0]), Ok(Control::Release));
    assert!(matches!(
        Control::parse(&[9]),
        Err(ParseError::Unsupported(_))
    ));
}

#[test]
fn name_above_the_limit_is_rejected() {
    let body = build_full_announcement(&"a".repeat(MAX_NAME_BYTES + 1)).to_bytes();
    assert_eq!(
        Control::parse(&body),
        Err(ParseError::Invalid("name length"))
    );
}

#[test]
fn only_a_control_packet_with_the_release_body_is_a_release() {
    let release = Control::Release.to_bytes();
    assert!(is_release(PacketKind::Control, &release));
    let announcement = build_full_announcement("a").to_bytes();
    assert!(!is_release(PacketKind::Control, &announcement));
    assert!(!is_release(PacketKind::Audio, &release));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn mutated_control_is_rejected_or_round_trips(index: Index, value: u8, length: Option<Index>) {
        let mut body = build_full_announcement("Namur").to_bytes();
        *index.get_mut(&mut body) = value;
        body.truncate(length.map_or(usize::MAX, |length| length.index(body.len())));
        if let Ok(control) = Control::parse(&body) {
            let canonical_body = control.to_bytes();
            prop_assert_eq!(Control::parse(&canonical_body), Ok(control));
        }
    }

    #[test]
    fn claim_parses_only_if_well_formed(stage in 0..5u8, fields in prop::collection::vec(any::<u8>(), 0..7)) {
        let body = [&[stage], &fields[..]].concat();
        let known_length = 5 + usize::from(body.get(5).is_some_and(|flags| flags & 1 != 0));
        let expected = (stage < 3 && fields.len() >= 4).then(|| [&body[..5], &[1]].concat()[..known_length].to_vec());
        prop_assert_eq!(Claim::parse(&body).ok().map(|claim| claim.to_bytes()), expected);
    }
}
