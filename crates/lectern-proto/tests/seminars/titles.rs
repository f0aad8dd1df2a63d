//! The order of titles at stations that missed a change.

use lectern_types::*;

use crate::network::*;

fn set_title(network: &mut Network, index: usize, title: &str) {
    network.run_command(index, Command::SetDescription(title.into()));
}

fn hand_over(network: &mut Network, index: usize, successor_index: usize) {
    network.run_command(index, Command::ReleasePresenter);
    network.take_role(successor_index);
}

#[test]
fn listener_that_saw_an_earlier_seminar_s_edits_takes_a_corrected_title() {
    let mut network = Network::start();
    for title in ["Morning", "Morning 2", "Morning 3"] {
        set_title(&mut network, LECTURER, title);
    }
    network.run_chair_command(LECTURER, ChairCommand::SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    for index in [LECTURER, SUCCESSOR, CAMPUS] {
        network.hosts[index].disk = None;
        network.start_station(index);
    }
    network.take_role(LECTURER);
    set_title(&mut network, LECTURER, "Wrong");
    network.hosts[WITNESS].is_downlink_cut = true;
    set_title(&mut network, LECTURER, "Afternoon");
    hand_over(&mut network, LECTURER, SUCCESSOR);
    network.hosts[WITNESS].is_downlink_cut = false;
    network.advance_s(10);
    network.assert_title("Afternoon");
}

/// The lecturer enters `titles` after "Optics". The station `index` misses the last, and returns after a hand-over.
fn assert_last_title_stays(titles: &[&str], index: usize) {
    let mut network = Network::start_with_entries();
    network.ask_question(SUCCESSOR, "How?");
    let (last_title, earlier_titles) = titles.split_last().unwrap();
    for title in earlier_titles {
        set_title(&mut network, LECTURER, title);
    }
    network.stop_station(index);
    set_title(&mut network, LECTURER, last_title);
    network.stop_station(LECTURER);
    if index == SUCCESSOR {
        network.start_station(SUCCESSOR);
    }
    network.take_role(SUCCESSOR);
    if index == CAMPUS {
        network.start_station(CAMPUS);
        network.ask_question(CAMPUS, "When?");
    }
    network.advance_s(15);
    network.assert_title(last_title);
}

#[test]
fn deleted_title_does_not_return_from_a_campus() {
    assert_last_title_stays(&[""], CAMPUS);
}

#[test]
fn deleted_title_does_not_return_from_a_successor() {
    assert_last_title_stays(&[""], SUCCESSOR);
}

#[test]
fn title_that_was_changed_back_replaces_that_of_a_successor() {
    assert_last_title_stays(&["Acoustics", "Optics"], SUCCESSOR);
}

#[test]
fn title_outlasts_a_release() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.take_role(SUCCESSOR);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "How?");
    network.advance_s(10);
    network.assert_title("Optics");
}

#[test]
fn outage_that_hides_the_last_speaker_clears_no_other_station_s_title() {
    for cut_index in [LECTURER, SUCCESSOR] {
        let mut network = Network::start_with_entries();
        hand_over(&mut network, LECTURER, SUCCESSOR);
        network.run_command(LECTURER, Command::SetDescription("".into()));
        network.request_floor(CAMPUS);
        network.run_command(LECTURER, Command::ReleaseFloor);
        if cut_index == LECTURER {
            network.run_command(SUCCESSOR, Command::ReleaseFloor);
        }
        network.hosts[cut_index].is_downlink_cut = true;
        network.advance_s(10);
        if cut_index == SUCCESSOR {
            network.run_command(SUCCESSOR, Command::ReleaseFloor);
        }
        network.hosts[cut_index].is_downlink_cut = false;
        network.take_role(cut_index);
        network.advance_s(10);
        network.assert_title("Optics");
    }
}

/// The station `index` is off while the witness deletes the lecturer's title and releases, and then presents.
fn assert_title_stays_deleted(index: usize, is_campus_restarted: bool) {
    let mut network = Network::start_with_entries();
    network.ask_question(SUCCESSOR, "How?");
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(WITNESS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.stop_station(index);
    set_title(&mut network, WITNESS, "");
    network.run_command(WITNESS, Command::ReleaseFloor);
    if is_campus_restarted {
        network.start_station(CAMPUS);
        network.ask_question(CAMPUS, "When?");
    }
    network.start_station(index);
    network.take_role(index);
    network.advance_s(15);
    network.assert_title("");
}

#[test]
fn deleted_title_does_not_return_from_a_stale_presenter_after_a_release() {
    for index in [LECTURER, SUCCESSOR] {
        assert_title_stays_deleted(index, false);
        assert_title_stays_deleted(index, true);
    }
}
