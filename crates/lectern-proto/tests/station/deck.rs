//! Decks that are sent ahead.

use lectern_wire::Opener;
use lectern_wire::media::{Fragment, FrameHeader, PageTurn, SymbolBody};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Returns a page of random bytes. One of over 48 kB has a preview.
fn create_page(page_index: usize, page_bytes: usize) -> EncodedPage {
    let mut data = vec![0; page_bytes];
    ChaCha8Rng::seed_from_u64(page_index as u64).fill_bytes(&mut data);
    EncodedPage {
        preview: (page_bytes > 48_000).then(|| data[1..30_000].to_vec().into()),
        data: data.into(),
    }
}

impl Network {
    /// Returns a lecture in which the first page was shown at this instant.
    pub(super) fn start_deck(page_count: usize, page_bytes: usize) -> Self {
        let mut network = Self::start_lecture();
        network.stations[LECTURER].set_deck(page_count);
        network.show_page(LECTURER, 0, page_bytes);
        network
    }

    /// Shows a page and adds the missing ones, as a driver does.
    pub(super) fn show_page(
        &mut self,
        station_index: usize,
        page_index: usize,
        page_bytes: usize,
    ) -> Slot {
        let station = &mut self.stations[station_index];
        let page = create_page(page_index, page_bytes);
        station.add_page(page_index, &page).unwrap();
        let frames = station.show_page(self.now, page_index, self.now).unwrap();
        while let Some(index) = station.find_missing_page() {
            let page = create_page(index, page_bytes);
            station.add_page(index, &page).unwrap();
        }
        self.outputs = Default::default();
        frames[0].1.0.slot
    }

    fn list_listener_frames(&self) -> Vec<&[u8]> {
        let frames = self.outputs[LISTENER].frames.iter();
        frames.map(|frame| &frame.data[..]).collect()
    }

    fn decrypt_lecturer_packets(&self) -> Vec<Vec<u8>> {
        let mut opener = Opener::new(KEY.into());
        let packets = self.outputs[LECTURER].packets.iter().cloned();
        packets
            .map(|mut packet| opener.decrypt_packet(&mut packet).unwrap().1.to_vec())
            .collect()
    }
}

fn parse_turn(body: &[u8]) -> Option<PageTurn> {
    let SymbolBody::Source { symbol, .. } = SymbolBody::parse(body).ok()? else {
        return None;
    };
    let mut reader = lectern_wire::Reader::new(Fragment::parse(symbol).ok()?.payload);
    FrameHeader::read(&mut reader).ok()?;
    PageTurn::parse(reader.read_remaining()).ok()
}

#[test]
fn cached_page_is_output_after_the_channel_delay_and_after_a_fade() {
    let mut network = Network::start_deck(8, 200_000);
    network.advance_ms(8000);
    for (page_index, fade_ms) in [(7, 0), (0, 0), (3, 150), (4, 20)] {
        let slot = network.show_page(LECTURER, page_index, 200_000);
        network.is_listener_cut = true;
        network.advance_ms(269 + fade_ms);
        network.is_listener_cut = false;
        network.advance_ms(8);
        let expected = create_page(page_index, 200_000).data;
        assert!(network.list_listener_frames() == [&expected[..]]);
        let position = network.stations[LISTENER].get_page_position(slot).unwrap();
        assert_eq!((position.page_index, position.page_count), (page_index, 8));
    }
}

#[test]
fn missing_page_is_output_as_its_preview_and_then_in_full() {
    let mut network = Network::start_deck(1, 200_000);
    let page = create_page(0, 200_000);
    let preview = &page.preview.as_ref().unwrap()[..];
    network.advance_ms(350);
    assert!(network.list_listener_frames() == [preview]);
    network.advance_ms(2000);
    assert!(network.list_listener_frames() == [preview, &page.data[..]]);
    let frames = &network.outputs[LISTENER].frames;
    assert_eq!(frames[0].scene, frames[1].scene);
    assert_eq!(frames[0].index.0.wrapping_add(1), frames[1].index.0);
}

#[test]
fn pages_that_turn_faster_than_they_are_sent_keep_the_screen_changing() {
    let mut network = Network::start_lecture();
    network.stations[LECTURER].set_deck(200);
    network.outputs = Default::default();
    for page_index in 0..200 {
        let (now, station) = (network.now, &mut network.stations[LECTURER]);
        let page = create_page(page_index, 40_000);
        station.add_page(page_index, &page).unwrap();
        station.show_page(now, page_index, now).unwrap();
        network.advance_ms(20);
        let frames = &network.outputs[LISTENER].frames;
        let newest_time = frames.last().map(|frame| frame.capture_time);
        assert!(page_index < 30 || newest_time > Some(now - Duration::from_millis(600)));
    }
    network.advance_ms(600);
    let expected = create_page(199, 40_000).data;
    assert!(network.list_listener_frames().last() == Some(&&expected[..]));
}

#[test]
fn neither_a_page_nor_its_key_is_on_air_before_it_is_shown() {
    let mut network = Network::start_deck(2, 10_000);
    network.advance_ms(1000);
    let earlier_bodies = network.decrypt_lecturer_packets();
    assert_eq!(network.list_listener_frames().len(), 1);
    network.show_page(LECTURER, 1, 10_000);
    network.advance_ms(275);
    let page = create_page(1, 10_000).data;
    assert!(network.list_listener_frames() == [&page[..]]);

    let bodies = network.decrypt_lecturer_packets();
    let turn = bodies.iter().find_map(|body| parse_turn(body)).unwrap();
    assert_eq!(turn.position.page_index, 1);
    for secret in [&turn.full.key.0[..], &page[..32]] {
        let mut windows = earlier_bodies.iter().flat_map(|body| body.windows(32));
        assert!(!windows.any(|window| window == secret));
    }
}

#[test]
fn shared_screen_interrupts_a_deck_and_a_new_deck_frees_the_cache() {
    let mut network = Network::start_deck(20, 40_000);
    network.advance_ms(4000);
    let slot = network.send_slide();
    network.advance_ms(1000);
    assert_eq!(network.stations[LISTENER].get_page_position(slot), None);

    network.show_page(LECTURER, 19, 40_000);
    network.advance_ms(275);
    assert_eq!(network.list_listener_frames().len(), 1);
    assert!(network.stations[LISTENER].get_page_cache_bytes() > 800_000);

    network.stations[LECTURER].set_deck(1);
    network.show_page(LECTURER, 0, 5000);
    network.advance_ms(400);
    assert!(network.list_listener_frames() == [&create_page(0, 5000).data[..]]);
    assert!(network.stations[LISTENER].get_page_cache_bytes() < 10_000);
}

#[test]
fn two_decks_of_500_pages_stay_within_the_cache_limit() {
    const MIB: usize = 1 << 20;
    const PAGE_BYTES: usize = 200_000;
    let mut network = Network::start_lecture();
    network.run_command(LISTENER, Command::RequestFloor(MediaSet::ALL));
    network.advance_ms(3000);
    let allocations = allocation_counter::measure(|| {
        for station_index in [LECTURER, LISTENER] {
            network.stations[station_index].set_deck(500);
            network.show_page(station_index, 250, PAGE_BYTES);
        }
        for _ in 0..100 {
            network.advance_ms(1000);
            network.outputs = Default::default();
            assert!(network.stations[LISTENER].get_page_cache_bytes() <= 44 * MIB);
        }
        assert!(network.stations[LISTENER].get_page_cache_bytes() > 42 * MIB);
        // The full cache makes room for the neighbours of a page that it never held.
        network.show_page(LECTURER, 0, PAGE_BYTES);
        network.advance_ms(4000);
        network.show_page(LECTURER, 1, PAGE_BYTES);
        network.advance_ms(275);
        assert!(network.list_listener_frames() == [&create_page(1, PAGE_BYTES).data[..]]);
    });
    // Each station has its own window of 38 MiB, and a cache.
    let limit_bytes = 2 * (38 + 44 + 4) * MIB;
    assert!(
        allocations.bytes_max < limit_bytes as u64,
        "{allocations:?}"
    );
}

#[test]
fn page_that_is_encoded_again_keeps_its_scene() {
    let mut network = Network::start_deck(3, 40_000);
    let show_page = |network: &mut Network, page_index, page_bytes| {
        network.show_page(LECTURER, page_index, page_bytes);
        network.advance_ms(1000);
        let frame = network.outputs[LISTENER].frames.last().unwrap();
        assert_eq!(frame.data.len(), page_bytes);
        frame.scene
    };
    let scene = show_page(&mut network, 1, 40_000);
    network.stations[LECTURER].discard_pages();
    assert_eq!(show_page(&mut network, 1, 20_000), scene);
    network.stations[LECTURER].set_deck(3);
    assert_ne!(show_page(&mut network, 1, 20_000), scene);
}
