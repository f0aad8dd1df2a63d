//! What a resumed grant continues, and when a former presenter has precedence.

use super::*;

const PAGE_BYTES: usize = 5000;

impl Network {
    /// Replaces the lecturer by a process of `seed` that finds the checkpoint.
    pub(super) fn restart_lecturer(&mut self, seed: u8) {
        let (station, mut checkpoint) = (&mut self.stations[LECTURER], None);
        station.update_checkpoint(self.now, &mut checkpoint);
        *station = Station::new(
            StationConfig::new("Namur", KEY.into()),
            self.now,
            [seed; 32],
        );
        if let Some(checkpoint) = checkpoint {
            station.restore_checkpoint(checkpoint);
        }
    }

    pub(super) fn request_roles(&mut self) {
        self.run_command(LECTURER, Command::RequestFloor(MediaSet::ALL));
        self.run_command(LECTURER, Command::RequestPresenter);
    }

    fn get_lecturer_grant(&self) -> Option<GrantId> {
        self.outputs[LECTURER]
            .floor_views
            .last()?
            .floor_status
            .grant()
    }
}

#[test]
fn listener_takes_the_new_description_and_sees_no_further_end() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::SetDescription("Optics 1".into()));
    for is_ended in [true, false] {
        network.run_command(
            LECTURER,
            Command::Chair(ChairCommand::SetSeminarEnded(is_ended)),
        );
        network.advance_ms(1000);
    }
    let seminar = network.outputs[LISTENER].state.seminar;
    network.restart_lecturer(2);
    network.run_command(LECTURER, Command::SetDescription("Optics 2".into()));
    network.request_roles();
    network.advance_ms(1000);
    let state = &network.outputs[LISTENER].state;
    assert_eq!((&*state.title, state.seminar), ("Optics 2", seminar));
}

#[test]
fn title_outlasts_an_empty_disk() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::SetDescription("Optics".into()));
    network.advance_ms(1000);
    network.in_flight.clear();
    network.restart_lecturer(2);
    network.request_roles();
    network.advance_ms(1000);
    assert_eq!(&*network.outputs[LISTENER].state.title, "Optics");
}

#[test]
fn only_the_same_page_keeps_its_scene_and_no_cached_page_is_taken_for_it() {
    for (page_index, expected) in [(0, true), (1, false)] {
        let mut network = Network::start_deck(3, PAGE_BYTES);
        network.advance_ms(2000);
        let old_frame = network.outputs[LISTENER].frames.pop().unwrap();
        network.restart_lecturer(2);
        network.stations[LECTURER].set_deck(3);
        network.request_roles();
        network.show_page(LECTURER, page_index, PAGE_BYTES + 1);
        network.advance_ms(500);
        let frame = network.outputs[LISTENER].frames.pop().unwrap();
        assert_eq!(frame.data.len(), PAGE_BYTES + 1);
        assert_eq!(
            (frame.grant, frame.scene == old_frame.scene),
            (old_frame.grant, expected)
        );
    }
}

#[test]
fn packet_that_the_checkpoint_does_not_count_prevents_the_resumption() {
    for (extra_run_time_ms, expected) in [(0, true), (50, false)] {
        let (mut network, mut checkpoint) = (Network::start_lecture(), None);
        network.stations[LECTURER].update_checkpoint(network.now, &mut checkpoint);
        network.advance_ms(extra_run_time_ms);
        let station = &mut network.stations[LECTURER];
        *station = Station::new(
            StationConfig::new("Namur", KEY.into()),
            network.now,
            [2; 32],
        );
        station.restore_checkpoint(checkpoint.unwrap());
        network.advance_ms(400);
        network.request_roles();
        network.advance_ms(10);
        assert_eq!(network.get_lecturer_grant().is_some(), expected);
    }
}

#[test]
fn precedence_follows_only_a_shutdown_and_lasts_15_minutes() {
    for (is_shutdown, age_s, expected) in
        [(true, 890, true), (true, 910, false), (false, 10, false)]
    {
        let mut network = Network::start_lecture();
        network.stations[LECTURER].enable_storage(network.now, 0);
        network.advance_ms(10);
        network.run_command(LECTURER, Command::RequestFloor(MediaSet::ALL));
        if is_shutdown {
            network.stations[LECTURER].mark_release_unattended();
        }
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.advance_ms(100);
        let content = network.stations[LECTURER].poll_write(network.now).unwrap();
        network.restart_lecturer(2);
        let (station, age) = (&mut network.stations[LECTURER], Duration::from_secs(age_s));
        station.restore_state(network.now, &content, age).unwrap();
        network.outputs = Default::default();
        network.advance_ms(10);
        let policy = network.outputs[LECTURER].state.chair.floor_policy;
        assert_eq!(policy.is_former_presenter, expected, "after {age_s} s");
    }
}

/// Two copies of a virtual machine's memory hold the same checkpoint.
#[test]
#[should_panic(expected = "two different packets have one nonce")]
fn known_issue_copies_of_one_checkpoint_repeat_a_nonce() {
    let (network, mut checkpoint) = (Network::start_lecture(), None);
    network.stations[LECTURER].update_checkpoint(network.now, &mut checkpoint);
    let mut packets_by_nonce = std::collections::HashMap::new();
    for (seed, delay_ms) in [(2, 400), (3, 410)] {
        let config = StationConfig::new("Namur", KEY.into());
        let mut station = Station::new(config, network.now, [seed; 32]);
        station.restore_checkpoint(checkpoint.clone().unwrap());
        let start_time = network.now + Duration::from_millis(delay_ms);
        let command = Command::RequestFloor(MediaSet::ALL);
        station.handle_command(start_time, command).unwrap();
        for now in (0..1000).map(|time_ms| start_time + Duration::from_millis(time_ms)) {
            station.handle_timeout(now);
            while let Some(Transmit { datagram, .. }) = station.poll_transmit(now) {
                let header = lectern_wire::Header::parse(&datagram).unwrap();
                let nonce = (header.grant, header.kind.payload_type(), header.sequence);
                let first_packet = packets_by_nonce.entry(nonce).or_insert(datagram.clone());
                assert!(
                    *first_packet == datagram,
                    "two different packets have one nonce"
                );
            }
        }
    }
}
