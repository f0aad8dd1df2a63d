//! A guess never removes an entry, and no entry enters a later seminar.

use lectern_types::ChairCommand::{ReserveSlot, SetSeminarEnded};
use lectern_types::*;

use crate::network::*;

#[test]
fn lecturer_that_missed_a_guest_s_talk_deletes_nothing() {
    for is_restarted in [false, true] {
        let mut network = Network::start_with_entries();
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.hosts[LECTURER].is_downlink_cut = true;
        network.request_floor(SUCCESSOR);
        network.advance_s(57);
        network.hosts[LECTURER].is_downlink_cut = false;
        if is_restarted {
            network.start_station(LECTURER);
        }
        network.take_role(LECTURER);
        network.advance_s(10);
        network.assert_entries();
        assert_eq!(network.get_tally(LECTURER), [1, 0]);
    }
}

#[test]
fn lecturer_that_missed_a_successor_deletes_nothing() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.stop_station(SUCCESSOR);
    network.advance_s(60);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(10);
    network.assert_entries();
}

#[test]
fn unsent_question_outlasts_an_outage_that_hid_the_next_presenter() {
    let mut network = Network::start();
    network.hosts[CAMPUS].is_downlink_cut = true;
    network
        .submit_command(CAMPUS, Command::AskQuestion("Why?".into()))
        .unwrap();
    network
        .submit_command(LECTURER, Command::ReleaseFloor)
        .unwrap();
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(3);
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.take_role(SUCCESSOR);
    network.advance_s(50);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    network.assert_shown(&["Why?"], &[], None);
}

#[test]
fn question_that_waits_for_a_presenter_outlasts_a_restart_and_the_end() {
    for downtime_s in [50, 16 * 60] {
        let mut network = Network::start();
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.ask_question(CAMPUS, "First?");
        network.stop_station(CAMPUS);
        network.advance_s(downtime_s);
        network.start_station(CAMPUS);
        network.take_role(LECTURER);
        network.ask_question(CAMPUS, "Second?");
        network.assert_shown(&["First?", "Second?"], &[], None);
    }
}

#[test]
fn question_from_an_outage_is_sent_unless_it_preceded_the_end() {
    let mut network = Network::start();
    network.request_floor(SUCCESSOR);
    network.request_floor(WITNESS);
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.advance_s(20);
    network.ask_question(CAMPUS, "Too late?");
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    network.advance_s(10);
    network.ask_question(CAMPUS, "Why?");
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    network.assert_shown(&["Why?"], &[], None);
}

#[test]
fn campus_that_missed_the_end_brings_nothing_to_the_next_seminar() {
    for (is_restarted, end_count) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let mut network = Network::start_with_entries();
        network.hosts[CAMPUS].is_downlink_cut = true;
        network.ask_question(CAMPUS, "Unsent?");
        let mut presenter = LECTURER;
        for successor in [SUCCESSOR, WITNESS].into_iter().take(end_count) {
            network.run_chair_command(presenter, SetSeminarEnded(true));
            network.run_command(presenter, Command::ReleaseFloor);
            network.take_role(successor);
            presenter = successor;
        }
        if is_restarted {
            network.start_station(CAMPUS);
        }
        network.hosts[CAMPUS].is_downlink_cut = false;
        network.advance_s(3);
        network.run_command(presenter, Command::ReleasePresenter);
        network.take_role(CAMPUS);
        network.assert_shown(&[], &[], None);
        network.assert_title("");
    }
}

#[test]
fn speaker_that_misses_the_end_submits_nothing_to_the_next_seminar() {
    let mut network = Network::start();
    network.request_floor(CAMPUS);
    network.hosts[CAMPUS].is_downlink_cut = true;
    for is_ended in [true, false] {
        network
            .submit_command(LECTURER, Command::Chair(SetSeminarEnded(is_ended)))
            .unwrap();
    }
    network.ask_question(CAMPUS, "Late?");
    network.assert_shown(&[], &[], None);
}

#[test]
fn campus_that_missed_the_release_and_the_idle_time_brings_nothing() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(50);
    network.take_role(SUCCESSOR);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn witness_of_the_end_removes_what_a_presenter_that_missed_it_announces() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(15);
    network.assert_shown(&[], &[], None);
    network.ask_question(WITNESS, "New?");
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn ended_seminar_refuses_questions_until_the_next_presenter_or_for_15_minutes() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(45);
    let result = network.submit_command(CAMPUS, Command::AskQuestion("Late?".into()));
    assert_eq!(result, Err(CommandError::SeminarEnded));
    network.advance_s(15 * 60);
    network.ask_question(CAMPUS, "Early?");
    network.take_role(LECTURER);
    network.assert_shown(&["Early?"], &[], None);
}

#[test]
fn presenter_that_restarts_after_the_end_starts_no_seminar() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.advance_s(8);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    assert!(network.hosts.iter().all(|host| host.view.seminar.is_ended));
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    assert!(network.hosts.iter().all(|host| !host.view.seminar.is_ended));
}

#[test]
fn reservation_ends_with_a_seminar_that_another_presenter_ends() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, ReserveSlot(true));
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    network.run_chair_command(SUCCESSOR, SetSeminarEnded(true));
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.take_role(LECTURER);
    assert!(
        !network.hosts[CAMPUS]
            .view
            .chair
            .floor_policy
            .is_slot_reserved
    );
}

#[test]
fn requester_that_has_just_started_leaves_the_reserved_slot_free() {
    let mut network = Network::start();
    network.request_floor(SUCCESSOR);
    network.request_floor(WITNESS);
    network.run_chair_command(LECTURER, ReserveSlot(true));
    for delay_ms in (0..400).step_by(13) {
        network.advance_ms(delay_ms);
        network.start_station(CAMPUS);
        network.request_floor(CAMPUS);
        assert_eq!(network.hosts[CAMPUS].floor.floor_status.grant(), None);
    }
}

#[test]
fn disk_that_is_read_after_16_minutes_of_presenting_is_merged() {
    let mut network = Network::start_with_entries();
    (0..4).for_each(|index| network.stop_station(index));
    let (content, time) = network.hosts[LECTURER].disk.take().unwrap();
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(16 * 60);
    let now = network.now;
    network
        .get_station(LECTURER)
        .restore_state(now, &content, now - time)
        .unwrap();
    network.start_station(CAMPUS);
    network.advance_s(5);
    network.assert_entries();
}

#[test]
fn speaker_s_stale_release_flag_does_not_end_a_later_presenter_s_seminar() {
    for (cut_s, talk_s) in [(40, 5), (8, 15)] {
        let mut network = Network::start_with_entries();
        network.request_floor(WITNESS);
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.hosts[WITNESS].is_downlink_cut = true;
        network.take_role(SUCCESSOR);
        network.stop_station(SUCCESSOR);
        network.advance_s(cut_s);
        network.hosts[WITNESS].is_downlink_cut = false;
        network.advance_s(talk_s);
        network.run_command(WITNESS, Command::ReleaseFloor);
        network.advance_s(50);
        network.take_role(CAMPUS);
        network.assert_entries();
    }
}

#[test]
fn presenter_that_is_paused_after_the_end_starts_no_seminar() {
    let mut network = Network::start();
    network.request_floor(WITNESS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.pause_station(LECTURER, |network| network.advance_s(8));
    network.advance_s(15);
    assert!(network.hosts[CAMPUS].view.presenter.is_some());
    assert!(network.hosts.iter().all(|host| host.view.seminar.is_ended));
}

#[test]
fn campus_that_is_paused_while_its_seminar_times_out_brings_nothing() {
    let mut network = Network::start_with_entries();
    network.pause_station(CAMPUS, |network| {
        network.stop_station(LECTURER);
        network.advance_s(16 * 60);
        network.take_role(SUCCESSOR);
    });
    network.advance_s(20);
    network.assert_shown(&[], &[], None);
}

#[test]
fn presenter_that_returns_with_its_ended_seminar_deletes_nothing_of_the_next() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.open_poll(SUCCESSOR);
    network.ask_question(CAMPUS, "Why?");
    let id = network.hosts[CAMPUS].view.seminar.id.unwrap();
    network.stop_station(SUCCESSOR);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.run_chair_command(LECTURER, SetSeminarEnded(false));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.run_command(CAMPUS, Command::ChooseSeminar(SeminarChoice::Continue(id)));
    network.take_role(CAMPUS);
    network.assert_shown(&["Why?"], &[], Some(PollPhase::Open));
}

#[test]
fn former_presenter_starts_a_seminar_after_another_has_ended_its_own() {
    let mut network = Network::start();
    network.stop_station(LECTURER);
    network.start_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.run_chair_command(SUCCESSOR, SetSeminarEnded(true));
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.take_role(LECTURER);
    assert!(!network.hosts[CAMPUS].view.seminar.is_ended);
}

#[test]
fn idle_time_counts_through_a_restart() {
    let mut network = Network::start_with_entries();
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(10);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(15);
    network.run_command(CAMPUS, Command::SetDescription("Stored".into()));
    network.start_station(CAMPUS);
    network.advance_s(22);
    network.take_role(LECTURER);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn backup_of_an_earlier_seminar_adds_nothing_to_a_running_station() {
    let mut network = Network::start_with_entries();
    let (content, time) = network.hosts[CAMPUS].disk.clone().unwrap();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(50);
    network.take_role(LECTURER);
    let now = network.now;
    network
        .get_station(CAMPUS)
        .restore_state(now, &content, now - time)
        .unwrap();
    network.advance_s(10);
    network.assert_shown(&[], &[], None);
}

#[test]
fn seminar_that_a_stale_presenter_continues_is_not_reported_as_ended() {
    let mut network = Network::start();
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    for is_ended in [true, false] {
        network.run_chair_command(LECTURER, SetSeminarEnded(is_ended));
    }
    network.stop_station(LECTURER);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.take_role(SUCCESSOR);
    let status = network.hosts[CAMPUS].view.seminar;
    assert!(
        status
            .ended_id
            .is_none_or(|id| status.id != Some(id) || status.is_ended)
    );
}

#[test]
fn presenter_that_shuts_down_after_the_end_starts_the_next_seminar() {
    let mut network = Network::start();
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.get_station(LECTURER).mark_release_unattended();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    assert!(!network.hosts[CAMPUS].view.seminar.is_ended);
}

#[test]
fn speaker_without_a_link_does_not_count_as_having_heard_the_seminar_go_on() {
    let mut network = Network::start_with_entries();
    network.request_floor(CAMPUS);
    (
        network.hosts[CAMPUS].is_downlink_cut,
        network.hosts[CAMPUS].is_uplink_cut,
    ) = (true, true);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(60);
    network.run_command(CAMPUS, Command::ReleaseFloor);
    (
        network.hosts[CAMPUS].is_downlink_cut,
        network.hosts[CAMPUS].is_uplink_cut,
    ) = (false, false);
    network.take_role(LECTURER);
    network.advance_s(15);
    network.assert_shown(&[], &[], None);
}

/// The two runs differ only in a command that neither remaining station heard, so the entries stay in both.
#[test]
fn end_that_everyone_missed_looks_like_a_lost_disk() {
    let [ended, crashed] = [true, false].map(|is_ended| {
        let mut network = Network::start_with_entries();
        [SUCCESSOR, CAMPUS, WITNESS]
            .into_iter()
            .for_each(|index| network.stop_station(index));
        network.run_chair_command(LECTURER, SetSeminarEnded(is_ended));
        network.stop_station(LECTURER);
        network.packets.clear();
        [SUCCESSOR, CAMPUS]
            .into_iter()
            .for_each(|index| network.start_station(index));
        network.take_role(SUCCESSOR);
        network.request_floor(CAMPUS);
        network.advance_s(10);
        network.assert_entries();
        (network.hosts[CAMPUS].disk.take(), network.packets)
    });
    assert!(ended == crashed, "the disks or the packets differ");
}

#[test]
fn last_speaker_that_restarts_after_giving_up_the_role_follows_the_45_s() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::ReleasePresenter);
    for _ in 0..2 {
        network.restart_with_checkpoint(LECTURER);
        network.request_floor(LECTURER);
    }
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(50);
    network.take_role(LECTURER);
    network.assert_shown(&[], &[], None);
}

#[test]
fn release_from_before_a_downtime_does_not_end_the_seminar_of_a_later_presenter() {
    let mut network = Network::start_with_entries();
    network.request_floor(SUCCESSOR);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.stop_station(LECTURER);
    network.take_role(SUCCESSOR);
    network.stop_station(SUCCESSOR);
    network.start_station(LECTURER);
    network.advance_s(55);
    network.take_role(LECTURER);
    network.advance_s(5);
    network.assert_entries();
}

#[test]
fn file_does_not_restart_the_45_s() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(15);
    let now = network.now;
    let id = network.get_station(LECTURER).add_file(now, 1000, None);
    network.advance_s(10);
    let floor_status = network.hosts[LECTURER].floor.floor_status;
    assert!(matches!(floor_status, FloorStatus::OnAir(_)));
    let now = network.now;
    network.get_station(LECTURER).remove_file(now, id);
    network.advance_s(19);
    for index in 0..4 {
        let now = network.now;
        let seminars = network.get_station(index).list_unended_seminars(now);
        assert!(!seminars[0].is_default, "at station {index}");
    }
}

#[test]
fn presenter_that_resumes_after_the_end_keeps_an_inherited_title() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.run_chair_command(SUCCESSOR, ChairCommand::SetSeminarEnded(true));
    network.resume_role(SUCCESSOR);
    assert!(network.hosts[SUCCESSOR].view.seminar.is_ended);
    network.assert_title("Optics");
}
