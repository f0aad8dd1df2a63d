//! Drives two stations with a real sender's packets, which the fuzzer drops, alters and seals again.
//!
//! Whatever arrives, a station never panics, never spins, and is silent unless its user asked.

#![no_main]

use std::time::Duration;

use lectern_proto::{Station, StationConfig};
use lectern_types::{
    Command, EncodedPage, GrantId, InputFrame, LocalTime, MediaKind, MediaSet, Slot, SourceId,
};
use lectern_wire::{MAX_BODY_BYTES, NetworkKey, Opener, PacketKind, Sealer, WireTime};
use libfuzzer_sys::arbitrary::{self, Arbitrary};

const KEY: NetworkKey = NetworkKey::from_bytes([1; 32]);
/// Enough for the sender to win a slot on a silent channel.
const WARM_UP: Duration = Duration::from_secs(8);
const MAX_STEP_COUNT: usize = 60;

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Advance {
        duration_ms: u8,
    },
    Pause {
        duration_ms: u16,
    },
    SendFrame {
        kind: u8,
        length: u16,
        reference_distance: u8,
        is_discardable: bool,
    },
    SetDeck {
        page_count: u8,
    },
    AddPage {
        page_index: u8,
        length: u16,
        preview_length: Option<u16>,
        is_shown: bool,
    },
    SetDescription {
        length: u16,
    },
    DropPackets {
        count: u8,
    },
    AlterPacket {
        offset: u8,
        mask: &'a [u8],
        time_offset: u32,
    },
    InjectPacket {
        kind: u8,
        other_grant: Option<u8>,
        body: &'a [u8],
    },
}

struct Network<'a> {
    now: LocalTime,
    sender: Station,
    receiver: Station,
    opener: Opener,
    sealer: Sealer,
    sender_grant: Option<GrantId>,
    drop_count: u8,
    alterations: Vec<(usize, &'a [u8], u32)>,
}

impl<'a> Network<'a> {
    fn new() -> Self {
        let now = LocalTime::default();
        let [mut sender, receiver] = [1, 2]
            .map(|seed| Station::new(StationConfig::new("name", KEY.into()), now, [seed; 32]));
        sender
            .handle_command(now, Command::RequestFloor(MediaSet::ALL))
            .unwrap();
        sender
            .handle_command(now, Command::RequestPresenter)
            .unwrap();
        sender.set_deck(u8::MAX.into());
        let (opener, sealer) = (Opener::new(KEY.into()), Sealer::new(KEY));
        Self {
            now,
            sender,
            receiver,
            opener,
            sealer,
            sender_grant: None,
            drop_count: 0,
            alterations: Vec::new(),
        }
    }

    fn apply_step(&mut self, step: Step<'a>) {
        match step {
            Step::Advance { duration_ms } => {
                self.advance(Duration::from_millis(duration_ms.into()))
            }
            Step::Pause { duration_ms } => self.now += Duration::from_millis(duration_ms.into()),
            Step::SendFrame {
                kind,
                length,
                reference_distance,
                is_discardable,
            } => {
                let frame = InputFrame {
                    capture_time: self.now,
                    reference_distance: reference_distance.into(),
                    is_discardable,
                    data: vec![kind; length.into()].into(),
                    ..Default::default()
                };
                let _ = self.sender.handle_frame(
                    self.now,
                    select_element(&MediaKind::ALL, kind),
                    frame,
                );
            }
            Step::SetDeck { page_count } => self.sender.set_deck(page_count.into()),
            Step::AddPage {
                page_index,
                length,
                preview_length,
                is_shown,
            } => {
                let create_data = |length: u16| vec![page_index; length.into()].into();
                let page = EncodedPage {
                    data: create_data(length),
                    preview: preview_length.map(create_data),
                };
                let _ = self.sender.add_page(page_index.into(), &page);
                if is_shown {
                    let _ = self.sender.show_page(self.now, page_index.into(), self.now);
                }
            }
            Step::SetDescription { length } => {
                self.sender
                    .handle_command(self.now, Command::SetDescription("d".repeat(length.into())))
                    .unwrap();
            }
            Step::DropPackets { count } => self.drop_count = count,
            Step::AlterPacket {
                offset,
                mask,
                time_offset,
            } => self.alterations.push((offset.into(), mask, time_offset)),
            Step::InjectPacket {
                kind,
                other_grant,
                body,
            } => {
                let grant = other_grant
                    .map(|nonce| GrantId {
                        slot: select_element(&Slot::ALL, nonce),
                        nonce: nonce.into(),
                    })
                    .or(self.sender_grant)
                    .expect("the sender transmits during the warm-up");
                let body = &body[..body.len().min(MAX_BODY_BYTES)];
                self.broadcast_body(
                    select_element(&PacketKind::ALL, kind),
                    grant,
                    self.now.into(),
                    body,
                );
            }
        }
    }

    fn advance(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.sender.handle_timeout(self.now);
            self.receiver.handle_timeout(self.now);
            assert_eq!(self.receiver.poll_transmit(self.now), None);
            let transmits: Vec<_> =
                std::iter::from_fn(|| self.sender.poll_transmit(self.now)).collect();
            let mut next_time = end_time;
            for station in [&mut self.sender, &mut self.receiver] {
                while station.poll_event(self.now).is_some() {}
                next_time = station
                    .poll_timeout()
                    .map_or(next_time, |timeout| timeout.min(next_time));
            }
            assert!(next_time > self.now, "a handled timeout is still due");
            if !transmits.is_empty() {
                next_time = self.now + Duration::from_millis(1);
            }
            self.now = next_time;
            for transmit in transmits {
                self.relay_packet(transmit.datagram);
            }
        }
    }

    fn relay_packet(&mut self, mut packet: Vec<u8>) {
        let (mut header, body) = self.opener.decrypt_packet(&mut packet).unwrap();
        self.sender_grant = Some(header.grant);
        if self.drop_count > 0 {
            self.drop_count -= 1;
            return;
        }
        let mut body = body.to_vec();
        if let Some((offset, mask, time_offset)) = self.alterations.pop() {
            body.iter_mut()
                .skip(offset)
                .zip(mask)
                .for_each(|(byte, bits)| *byte ^= bits);
            header.send_time.0 = header.send_time.0.wrapping_add(time_offset);
        }
        self.broadcast_body(header.kind, header.grant, header.send_time, &body);
    }

    fn broadcast_body(
        &mut self,
        kind: PacketKind,
        grant: GrantId,
        send_time: WireTime,
        body: &[u8],
    ) {
        let packet = self
            .sealer
            .seal_packet(kind, grant, SourceId(0), send_time, body);
        for station in [&mut self.sender, &mut self.receiver] {
            station.handle_datagram(self.now, self.now, &mut packet.clone());
        }
    }
}

fn select_element<T: Copy>(elements: &[T], index: u8) -> T {
    elements[usize::from(index) % elements.len()]
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step<'_>>| {
    let mut network = Network::new();
    network.advance(WARM_UP);
    for step in steps.into_iter().take(MAX_STEP_COUNT) {
        network.apply_step(step);
    }
});
