//! Every station ends with the newest replies, title, poll phase and answers.

use lectern_types::*;

use crate::network::*;

/// Runs `change` while the successor is off, and then lets the successor present in place of the lecturer.
fn hand_over_to_stale_successor(network: &mut Network, change: impl FnOnce(&mut Network)) {
    network.ask_question(SUCCESSOR, "Stored?");
    let id = network.hosts[SUCCESSOR].view.own_questions[0].question.id;
    network.run_command(SUCCESSOR, Command::DismissQuestion(id));
    network.stop_station(SUCCESSOR);
    change(network);
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.advance_s(15);
}

#[test]
fn campus_returns_the_phase_that_a_successor_missed() {
    for (phase, expected) in [
        (PollPhase::Published, Some(PollPhase::Published)),
        (PollPhase::Removed, None),
    ] {
        let mut network = Network::start_with_entries();
        let id = network.hosts[LECTURER].view.poll.as_ref().unwrap().id;
        hand_over_to_stale_successor(&mut network, |network| {
            network.run_chair_command(LECTURER, ChairCommand::SetPollPhase(id, phase))
        });
        network.assert_shown(&["Why?"], &["Yes."], expected);
    }
}

#[test]
fn campus_returns_the_dismissal_that_a_successor_missed() {
    let mut network = Network::start_with_entries();
    hand_over_to_stale_successor(&mut network, |network| {
        network.run_chair_command(LECTURER, ChairCommand::ClearQuestions(None))
    });
    network.assert_shown(&[], &["Yes."], Some(PollPhase::Open));
}

#[test]
fn campus_returns_the_replies_that_a_successor_missed_in_order() {
    for (known_count, missed_count) in [(0, 1), (3, 2), (20, 1), (18, 6), (10, 20)] {
        let texts =
            Vec::from_iter((0..=known_count + missed_count).map(|index| format!("{index:500}")));
        let mut network = Network::start();
        for text in &texts[..known_count] {
            network.reply_to_question(LECTURER, CAMPUS, text);
        }
        hand_over_to_stale_successor(&mut network, |network| {
            for text in &texts[known_count..known_count + missed_count] {
                network.reply_to_question(LECTURER, CAMPUS, text);
            }
        });
        // Each of 20 replies of this size takes a short grant of its own.
        network.advance_s(if missed_count < 20 { 30 } else { 90 });
        network.reply_to_question(SUCCESSOR, CAMPUS, texts.last().unwrap());
        network.advance_s(10);
        let expected = texts[texts.len().saturating_sub(20)..]
            .iter()
            .map(String::as_str);
        network.assert_shown(&[], &Vec::from_iter(expected), None);
    }
}

#[test]
fn campus_returns_the_title_that_a_successor_missed() {
    let mut network = Network::start_with_entries();
    hand_over_to_stale_successor(&mut network, |network| {
        network.run_command(LECTURER, Command::SetDescription("Waves".into()))
    });
    network.assert_title("Waves");
    for title in ["Optics", ""] {
        network.run_command(SUCCESSOR, Command::SetDescription(title.into()));
        network.advance_s(10);
        network.assert_title(title);
    }
}

#[test]
fn presenter_that_knows_no_title_erases_none() {
    let mut network = Network::start_with_entries();
    network.stop_station(LECTURER);
    network.start_station(SUCCESSOR);
    network.take_role(SUCCESSOR);
    network.advance_s(15);
    network.assert_entries();
}

#[test]
fn old_disk_replaces_neither_the_title_nor_the_focus_areas() {
    for is_resumed in [true, false] {
        let mut network = Network::start_with_entries();
        let (areas, scene) = (vec![FocusArea::default()], None);
        network.run_command(LECTURER, Command::SetFocus { areas, scene });
        let old_disk = network.hosts[LECTURER].disk.clone();
        network.run_command(LECTURER, Command::SetDescription("Waves".into()));
        let areas = Vec::new();
        network.run_command(LECTURER, Command::SetFocus { areas, scene });
        let (now, mut checkpoint) = (network.now, None);
        network
            .get_station(LECTURER)
            .update_checkpoint(now, &mut checkpoint);
        network.stop_station(LECTURER);
        network.hosts[LECTURER].disk = None;
        network.start_station(LECTURER);
        let (now, station) = (network.now, network.get_station(LECTURER));
        if is_resumed {
            station.restore_checkpoint(checkpoint.unwrap());
        }
        let (content, time) = old_disk.unwrap();
        station.restore_state(now, &content, now - time).unwrap();
        network.take_role(LECTURER);
        network.advance_s(10);
        network.assert_title("Waves");
        assert!(network.hosts[CAMPUS].view.focus.rectangles.is_empty());
    }
}

#[test]
fn unsent_answer_on_an_old_disk_yields_to_a_newer_one() {
    let mut network = Network::start();
    let id = network.open_poll(LECTURER);
    network.hosts[CAMPUS].is_downlink_cut = true;
    for counts in [vec![1, 0], vec![2, 0]] {
        network
            .submit_command(CAMPUS, Command::AnswerPoll { id, counts })
            .unwrap();
    }
    network.advance_ms(1);
    let old_disk = network.hosts[CAMPUS].disk.take();
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.start_station(CAMPUS);
    network.advance_s(3);
    network.answer_poll(CAMPUS, [0, 1]);
    network.hosts[CAMPUS].disk = old_disk;
    network.start_station(CAMPUS);
    network.ask_question(CAMPUS, "Why?");
    network.advance_s(5);
    assert_eq!(network.get_tally(LECTURER), [0, 1]);
}

/// The campus and the witness have one name, and the campus's answer is counted.
fn start_with_namesakes() -> Network {
    let mut network = Network::start();
    network.hosts[WITNESS].name = network.hosts[CAMPUS].name;
    network.start_station(WITNESS);
    network.advance_s(2);
    network.open_poll(LECTURER);
    network.answer_poll(CAMPUS, [1, 0]);
    network
}

#[test]
fn namesake_does_not_replace_the_answer_of_a_stopped_station() {
    let mut network = start_with_namesakes();
    network.stop_station(CAMPUS);
    network.answer_poll(WITNESS, [0, 1]);
    assert_eq!(network.get_tally(LECTURER), [1, 1]);
}

#[test]
fn answer_that_a_namesake_displaces_returns_after_the_close() {
    let mut network = start_with_namesakes();
    network.start_station(WITNESS);
    network.advance_s(3);
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.answer_poll(WITNESS, [0, 1]);
    let id = network.hosts[LECTURER].view.poll.as_ref().unwrap().id;
    network.run_chair_command(LECTURER, ChairCommand::SetPollPhase(id, PollPhase::Closed));
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(15);
    assert_eq!(network.get_tally(LECTURER), [1, 1]);
}

/// The presenter must count the second answer in one run and not in the other, and receives the same in both.
#[test]
fn namesake_that_loses_its_disk_looks_like_a_third_one() {
    let [restarted, joined] = [WITNESS, SUCCESSOR].map(|index| {
        let mut network = start_with_namesakes();
        network.stop_station(SUCCESSOR);
        network.answer_poll(WITNESS, [0, 1]);
        network.stop_station(WITNESS);
        (network.hosts[index].name, network.hosts[index].disk) =
            (network.hosts[WITNESS].name, None);
        network.start_process(index, [7; 32]);
        network.advance_s(3);
        network.answer_poll(index, [0, 1]);
        network.advance_s(10);
        assert_eq!(network.get_tally(LECTURER), [1, 2]);
        network.packets
    });
    assert!(restarted == joined, "the packets differ");
}

#[test]
#[should_panic(expected = "two stations have other than two answers")]
fn known_issue_namesake_that_loses_its_disk_counts_twice() {
    let mut network = start_with_namesakes();
    network.answer_poll(WITNESS, [0, 1]);
    network.advance_s(5);
    network.hosts[WITNESS].disk = None;
    network.start_station(WITNESS);
    network.advance_s(3);
    network.answer_poll(WITNESS, [0, 1]);
    network.advance_s(10);
    assert_eq!(
        network.get_tally(LECTURER),
        [1, 1],
        "two stations have other than two answers"
    );
}

#[test]
fn undo_restores_the_order_after_an_earlier_entry_has_left() {
    let mut network = Network::start();
    network.ask_question(WITNESS, "");
    for text in ["First?", "Second?", "Third?"] {
        network.ask_question(CAMPUS, text);
    }
    let questions = network.hosts[LECTURER].view.questions.clone();
    network.run_command(LECTURER, Command::DismissQuestion(questions[1].id));
    network.run_command(WITNESS, Command::DismissQuestion(questions[0].id));
    network.run_chair_command(LECTURER, ChairCommand::UndoDismissal);
    network.assert_shown(&["First?", "Second?", "Third?"], &[], None);
}

#[test]
fn published_result_includes_answers_that_return_afterwards() {
    let mut network = Network::start();
    let id = network.open_poll(LECTURER);
    network.hosts[SUCCESSOR].is_downlink_cut = true;
    network.answer_poll(CAMPUS, [1, 0]);
    network.stop_station(LECTURER);
    network.hosts[SUCCESSOR].is_downlink_cut = false;
    network.pause_station(CAMPUS, |network| {
        network.take_role(SUCCESSOR);
        network.run_chair_command(
            SUCCESSOR,
            ChairCommand::SetPollPhase(id, PollPhase::Published),
        );
    });
    network.advance_s(15);
    for index in [SUCCESSOR, CAMPUS, WITNESS] {
        let poll = network.hosts[index].view.poll.as_ref().unwrap();
        assert_eq!(poll.result.as_ref().unwrap().counts, [1, 0]);
    }
}

#[test]
fn resumed_presenter_keeps_its_call_and_its_request() {
    let mut network = Network::start();
    network.request_floor(SUCCESSOR);
    network.ask_question(CAMPUS, "");
    let id = network.hosts[LECTURER].view.questions[0].id;
    let slot = network.hosts[SUCCESSOR]
        .floor
        .floor_status
        .grant()
        .unwrap()
        .slot;
    network.run_chair_command(LECTURER, ChairCommand::CallOn(Some(id)));
    network.run_chair_command(
        LECTURER,
        ChairCommand::AskSpeaker(slot, Some(SpeakerAction::Release)),
    );
    network.resume_role(LECTURER);
    assert_eq!(network.hosts[CAMPUS].view.chair.called_id, Some(id));
    assert!(network.hosts[SUCCESSOR].view.chair.own_countdown.is_some());
}

#[test]
fn withdrawal_that_a_restart_left_unsent_is_shown_and_can_be_repeated() {
    let mut network = Network::start();
    network.ask_question(CAMPUS, "Why?");
    let id = network.hosts[CAMPUS].view.questions[0].id;
    network
        .submit_command(CAMPUS, Command::DismissQuestion(id))
        .unwrap();
    network.advance_ms(1);
    network.start_station(CAMPUS);
    network.advance_s(3);
    assert_eq!(
        network.hosts[CAMPUS].view.own_questions[0].status,
        QuestionStatus::Queued
    );
    network.run_command(CAMPUS, Command::DismissQuestion(id));
    network.assert_shown(&[], &[], None);
}

#[test]
fn title_that_was_changed_back_outlasts_a_hand_over() {
    let mut network = Network::start_with_entries();
    network.run_command(LECTURER, Command::SetDescription("Wrong".into()));
    network.hosts[CAMPUS].is_downlink_cut = true;
    network.run_command(LECTURER, Command::SetDescription("Optics".into()));
    network.start_station(SUCCESSOR);
    network.request_floor(SUCCESSOR);
    network.run_command(LECTURER, Command::ReleasePresenter);
    network.take_role(SUCCESSOR);
    network.hosts[CAMPUS].is_downlink_cut = false;
    network.advance_s(15);
    network.assert_title("Optics");
}

/// A successor can learn of a reply and a close only from a campus, which nothing of its own obliges to transmit.
#[test]
fn successor_cannot_tell_what_it_missed_unless_a_campus_transmits() {
    let [changed, unchanged] = [true, false].map(|is_changed| {
        let mut network = Network::start_with_entries();
        network.request_floor(SUCCESSOR);
        network.answer_poll(SUCCESSOR, [0, 1]);
        network.stop_station(SUCCESSOR);
        let view = network.hosts[LECTURER].view.clone();
        for command in [
            ChairCommand::SetPollPhase(view.poll.unwrap().id, PollPhase::Closed),
            ChairCommand::ReplyToQuestion(view.questions[0].id, "Because.".into()),
        ] {
            match is_changed {
                true => network.run_chair_command(LECTURER, command),
                false => network.advance_s(3),
            }
        }
        [LECTURER, WITNESS]
            .into_iter()
            .for_each(|index| network.stop_station(index));
        network.hosts[CAMPUS].is_uplink_cut = true;
        network.packets.clear();
        network.start_station(SUCCESSOR);
        network.take_role(SUCCESSOR);
        network.advance_s(30);
        let silent_run = (
            network.hosts[SUCCESSOR].view.clone(),
            network.packets.clone(),
        );
        network.hosts[CAMPUS].is_uplink_cut = false;
        network.advance_s(30);
        match is_changed {
            true => network.assert_shown(&[], &["Yes.", "Because."], Some(PollPhase::Closed)),
            false => network.assert_entries(),
        }
        silent_run
    });
    assert!(
        changed == unchanged,
        "the successor's view or the packets differ"
    );
}
