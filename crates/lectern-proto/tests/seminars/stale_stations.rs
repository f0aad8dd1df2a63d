//! A station that missed a change, or learns of it late, undoes nothing at the others.

use lectern_types::ChairCommand::{CallOn, ReserveSlot, SetPollPhase, SetSeminarEnded};
use lectern_types::*;

use crate::network::*;

fn set_title(network: &mut Network, index: usize, title: &str) {
    network.run_command(index, Command::SetDescription(title.into()));
}

/// Has the running station `index` merge `disk`, as after the restoration of a backup.
fn merge_disk(network: &mut Network, index: usize, disk: Disk) {
    let (now, (content, time)) = (network.now, disk.unwrap());
    (network
        .get_station(index)
        .restore_state(now, &content, now - time))
    .unwrap();
    network.advance_s(3);
}

#[test]
fn replaced_poll_stays_removed_after_the_end() {
    for is_expired in [false, true] {
        let mut network = Network::start_with_entries();
        network.ask_question(WITNESS, "How?");
        network.stop_station(CAMPUS);
        if is_expired {
            network.run_command(LECTURER, Command::ReleaseFloor);
            network.advance_s(50);
            network.take_role(LECTURER);
        }
        network.open_poll(LECTURER);
        network.run_chair_command(LECTURER, SetSeminarEnded(true));
        network.run_command(LECTURER, Command::ReleaseFloor);
        network.start_station(CAMPUS);
        network.take_role(CAMPUS);
        assert_eq!(network.hosts[WITNESS].view.poll, None);
        network.advance_s(15);
        assert_eq!(network.hosts[CAMPUS].view.poll, None);
    }
}

#[test]
fn published_result_includes_the_answer_of_a_successor_that_missed_it() {
    let mut network = Network::start_with_entries();
    let id = network.hosts[LECTURER].view.poll.as_ref().unwrap().id;
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    network.run_chair_command(LECTURER, SetPollPhase(id, PollPhase::Published));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.answer_poll(SUCCESSOR, [0, 1]);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.take_role(SUCCESSOR);
    network.advance_s(15);
    let poll = network.hosts[CAMPUS].view.poll.as_ref().unwrap();
    assert_eq!(network.get_tally(SUCCESSOR), [1, 1]);
    assert_eq!(poll.result.as_ref().unwrap().counts, [1, 1]);
}

#[test]
fn question_from_after_the_end_outlasts_a_restart_of_the_next_presenter() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "New?");
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(5);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn question_from_a_short_cut_joins_the_seminar_that_has_begun() {
    let mut network = Network::start();
    network.hosts[CAMPUS].is_downlink_cut = true;
    for is_ended in [true, false] {
        let command = Command::Chair(SetSeminarEnded(is_ended));
        network.submit_command(LECTURER, command).unwrap();
        network.advance_s(1);
    }
    (network.submit_command(CAMPUS, Command::AskQuestion("New?".into()))).unwrap();
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn end_reaches_the_campuses_if_the_presenter_leaves_at_once() {
    for release in [Command::ReleaseFloor, Command::ReleasePresenter] {
        let mut network = Network::start_with_entries();
        for command in [Command::Chair(SetSeminarEnded(true)), release] {
            network.submit_command(LECTURER, command).unwrap();
        }
        network.advance_s(3);
        network.assert_shown(&[], &[], None);
        assert!(network.hosts.iter().all(|host| host.view.seminar.is_ended));
    }
}

#[test]
fn question_of_a_speaker_without_a_downlink_reopens_no_seminar() {
    let mut network = Network::start_with_entries();
    network.request_floor(SUCCESSOR);
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    network.advance_s(10);
    network.ask_question(SUCCESSOR, "Unconfirmed?");
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.advance_s(55);
    network.take_role(WITNESS);
    network.advance_s(15);
    network.assert_shown(&["Unconfirmed?"], &[], None);
}

#[test]
fn seminar_stays_over_after_a_break_of_15_minutes() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.advance_s(120);
    network.start_station(CAMPUS);
    network.advance_s(777);
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.ask_question(CAMPUS, "New?");
    network.advance_s(10);
    network.assert_shown(&["New?"], &[], None);
}

#[test]
fn seminar_of_a_checkpoint_times_out_without_a_disk() {
    let mut network = Network::start_with_entries();
    let (now, mut checkpoint) = (network.now, None);
    (network.get_station(LECTURER)).update_checkpoint(now, &mut checkpoint);
    network.stop_station(LECTURER);
    network.hosts[LECTURER].disk = None;
    network.start_station(LECTURER);
    (network.get_station(LECTURER)).restore_checkpoint(checkpoint.unwrap());
    network.advance_s(16 * 60);
    network.take_role(LECTURER);
    network.advance_s(15);
    network.assert_shown(&[], &[], None);
    network.assert_title("");
}

#[test]
fn resumed_presenter_s_description_does_not_replace_a_later_title() {
    let mut network = Network::start_with_entries();
    network.resume_role(LECTURER);
    network.run_command(LECTURER, Command::ReleasePresenter);
    set_title(&mut network, SUCCESSOR, "Guest talk");
    network.take_role(SUCCESSOR);
    network.run_command(SUCCESSOR, Command::ReleaseFloor);
    network.take_role(LECTURER);
    network.assert_title("Guest talk");
}

#[test]
fn title_of_an_ended_seminar_does_not_replace_that_of_the_next() {
    let mut network = Network::start_with_entries();
    network.stop_station(CAMPUS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    set_title(&mut network, SUCCESSOR, "Acoustics");
    network.take_role(SUCCESSOR);
    network.ask_question(WITNESS, "How?");
    network.stop_station(SUCCESSOR);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(20);
    network.assert_title("Acoustics");
}

#[test]
fn late_joiner_returns_a_title_with_a_higher_revision() {
    let mut network = Network::start_with_entries();
    [CAMPUS, SUCCESSOR, WITNESS]
        .into_iter()
        .for_each(|index| network.stop_station(index));
    set_title(&mut network, LECTURER, "Acoustics");
    network.start_station(WITNESS);
    network.ask_question(WITNESS, "How?");
    network.stop_station(LECTURER);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(15);
    network.assert_title("Acoustics");
}

#[test]
fn backup_adds_to_the_queue_of_a_restarted_presenter() {
    let mut network = Network::start();
    network.ask_question(CAMPUS, "First?");
    let backup = network.hosts[LECTURER].disk.clone();
    network.ask_question(CAMPUS, "Second?");
    (0..4).for_each(|index| network.stop_station(index));
    network.start_station(LECTURER);
    merge_disk(&mut network, LECTURER, backup);
    network.take_role(LECTURER);
    network.assert_shown(&["First?", "Second?"], &[], None);
}

#[test]
fn backup_restores_neither_a_cancelled_reservation_nor_a_discarded_description() {
    let mut network = Network::start_with_entries();
    network.run_chair_command(LECTURER, ReserveSlot(true));
    let backup = network.hosts[LECTURER].disk.clone();
    network.run_chair_command(LECTURER, ReserveSlot(false));
    set_title(&mut network, LECTURER, "");
    merge_disk(&mut network, LECTURER, backup);
    network.assert_title("");
    assert!(
        !network.hosts[CAMPUS]
            .view
            .chair
            .floor_policy
            .is_slot_reserved
    );
}

#[test]
fn hand_whose_withdrawal_was_not_sent_is_told_of_its_call() {
    let mut network = Network::start();
    network.ask_question(CAMPUS, "");
    let id = network.hosts[CAMPUS].view.questions[0].id;
    network.hosts[CAMPUS].is_uplink_cut = true;
    network.run_command(CAMPUS, Command::DismissQuestion(id));
    network.start_station(CAMPUS);
    network.hosts[CAMPUS].is_uplink_cut = false;
    network.run_chair_command(LECTURER, CallOn(Some(id)));
    assert!(network.hosts[CAMPUS].view.chair.floor_policy.is_called);
}

/// The successor has the first of 23 replies, and the campus the last 20. `restart_campus` follows the last one.
fn assert_newest_replies_stay(restart_campus: impl FnOnce(&mut Network)) {
    let mut network = Network::start();
    network.ask_question(SUCCESSOR, "How?");
    network.stop_station(WITNESS);
    for number in 1..=23 {
        network.reply_to_question(LECTURER, CAMPUS, &number.to_string());
        if number == 1 {
            network.stop_station(SUCCESSOR);
        }
    }
    restart_campus(&mut network);
    network.ask_question(CAMPUS, "Why?");
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.advance_s(25);
    let replies = network.hosts[SUCCESSOR].view.replies.iter();
    let numbers = Vec::from_iter(replies.map(|reply| reply.text.parse::<u32>().unwrap()));
    assert_eq!(
        numbers,
        Vec::from_iter(4..=23),
        "an older reply displaced a newer one"
    );
}

#[test]
fn restarted_campus_keeps_the_newest_replies() {
    assert_newest_replies_stay(|network| network.start_station(CAMPUS));
}

#[test]
fn late_joiner_keeps_the_newest_replies() {
    assert_newest_replies_stay(|network| {
        network.hosts[CAMPUS].disk = None;
        network.start_station(CAMPUS);
        network.advance_s(20);
    });
}

#[test]
fn presenter_that_has_ended_its_seminar_dismisses_no_question_of_the_next() {
    let mut network = Network::start();
    network.request_floor(SUCCESSOR);
    network.request_floor(CAMPUS);
    network.hosts[LECTURER].is_uplink_cut = true;
    for (index, command) in [
        (LECTURER, Command::Chair(SetSeminarEnded(true))),
        (CAMPUS, Command::AskQuestion("Why?".into())),
    ] {
        network.submit_command(index, command).unwrap();
    }
    network.take_role(SUCCESSOR);
    network.hosts[LECTURER].is_uplink_cut = false;
    network.advance_s(20);
    network.assert_shown(&["Why?"], &[], None);
}

#[test]
fn own_title_of_a_presenter_that_missed_its_predecessor_stays() {
    let mut network = Network::start_with_entries();
    network.stop_station(SUCCESSOR);
    set_title(&mut network, LECTURER, "Optics 2");
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    set_title(&mut network, SUCCESSOR, "Acoustics");
    network.take_role(SUCCESSOR);
    network.run_command(SUCCESSOR, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(20);
    network.assert_title("Acoustics");
}

#[test]
fn presenter_without_a_title_takes_one_that_an_earlier_seminar_had() {
    let mut network = Network::start_with_entries();
    for title in ["Algebra", "Optics"] {
        network.run_chair_command(LECTURER, SetSeminarEnded(true));
        if title == "Optics" {
            network.run_command(LECTURER, Command::ReleaseFloor);
            network.stop_station(CAMPUS);
            set_title(&mut network, LECTURER, title);
            network.take_role(LECTURER);
        } else {
            network.run_chair_command(LECTURER, SetSeminarEnded(false));
            set_title(&mut network, LECTURER, title);
        }
    }
    network.ask_question(WITNESS, "How?");
    network.stop_station(LECTURER);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(20);
    network.assert_title("Optics");
}

#[test]
fn edited_title_of_an_ended_seminar_does_not_replace_that_of_the_next() {
    let mut network = Network::start_with_entries();
    network.stop_station(SUCCESSOR);
    set_title(&mut network, LECTURER, "Optics 2");
    network.stop_station(CAMPUS);
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.start_station(SUCCESSOR);
    set_title(&mut network, SUCCESSOR, "Acoustics");
    network.take_role(SUCCESSOR);
    network.ask_question(WITNESS, "How?");
    network.stop_station(SUCCESSOR);
    network.start_station(CAMPUS);
    network.take_role(CAMPUS);
    network.advance_s(20);
    network.assert_title("Acoustics");
}

fn assert_question_from_before_the_end_is_closed(restart_lecturer: impl FnOnce(&mut Network)) {
    let mut network = Network::start_with_entries();
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.advance_s(10);
    network.ask_question(CAMPUS, "Too late?");
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    restart_lecturer(&mut network);
    network.take_role(LECTURER);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(10);
    let is_empty = network.hosts[LECTURER].view.questions.is_empty();
    assert!(is_empty, "a question of the ended seminar is queued");
}

#[test]
fn restarted_presenter_closes_a_question_from_before_the_end() {
    assert_question_from_before_the_end_is_closed(|network| network.start_station(LECTURER));
}

#[test]
fn rebooted_presenter_closes_a_question_from_before_the_end() {
    assert_question_from_before_the_end_is_closed(|network| network.reboot_station(LECTURER));
}

#[test]
fn twenty_long_replies_return_within_25_s_after_a_lost_disk() {
    let mut network = Network::start();
    for index in 0..20 {
        network.ask_question(CAMPUS, &format!("{index:.<500}"));
        let id = network.hosts[LECTURER].view.questions[0].id;
        let command = ChairCommand::ReplyToQuestion(id, format!("{index:,<500}"));
        network.run_chair_command(LECTURER, command);
    }
    network.advance_s(25);
    let replies = network.hosts[LECTURER].view.replies.clone();
    assert_eq!(replies.len(), 20);
    network.stop_station(LECTURER);
    network.hosts[LECTURER].disk = None;
    network.start_station(LECTURER);
    network.take_role(LECTURER);
    network.advance_s(23);
    assert_eq!(network.hosts[LECTURER].view.replies.len(), 20);
    assert!(network.hosts[LECTURER].view.replies == replies);
}

/// Only the lecturer's two disks survive: one from an earlier, ended seminar, and one from the running one.
#[test]
fn disk_that_is_read_after_an_older_one_returns_its_seminar() {
    for (is_released, is_role_first) in [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut network = Network::start();
        set_title(&mut network, LECTURER, "Acoustics");
        network.open_poll(LECTURER);
        network.run_chair_command(LECTURER, SetSeminarEnded(true));
        if is_released {
            network.run_command(LECTURER, Command::ReleaseFloor);
        }
        let older_disk = network.hosts[LECTURER].disk.clone();
        network.take_role(LECTURER);
        network.run_chair_command(LECTURER, SetSeminarEnded(false));
        set_title(&mut network, LECTURER, "Optics");
        network.open_poll(LECTURER);
        network.reply_to_question(LECTURER, CAMPUS, "Yes.");
        network.ask_question(CAMPUS, "Why?");
        (0..4).for_each(|index| network.stop_station(index));
        let newer_disk = std::mem::replace(&mut network.hosts[LECTURER].disk, older_disk);
        network.start_station(LECTURER);
        if is_role_first {
            network.take_role(LECTURER);
        }
        merge_disk(&mut network, LECTURER, newer_disk);
        network.take_role(LECTURER);
        network.assert_entries();
        assert_eq!(&*network.hosts[LECTURER].view.own_description, "Optics");
    }
}

#[test]
fn poll_that_many_have_replaced_stays_removed_after_the_end() {
    let mut network = Network::start();
    network.ask_question(SUCCESSOR, "How?");
    network.ask_question(CAMPUS, "Why?");
    network.open_poll(LECTURER);
    network.advance_s(2);
    network.stop_station(SUCCESSOR);
    for _ in 0..8 {
        network.open_poll(LECTURER);
    }
    network.run_chair_command(LECTURER, SetSeminarEnded(true));
    network.run_command(LECTURER, Command::ReleaseFloor);
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.advance_s(15);
    network.assert_shown(&[], &[], None);
}
