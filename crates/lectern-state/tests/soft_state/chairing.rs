//! Calls, countdowns, replies, undo and the end of the seminar.

use lectern_types::{
    ChairCommand, CommandError, CountdownCause, CountdownStatus, MediaKind, MediaSet, QuestionId,
    QuestionStatus, Slot, SpeakerAction,
};

use crate::network::Network;

const SPEAKER: usize = 1;

/// Queues `texts` from station 3, which then releases its slot.
fn queue_questions(texts: &[&str]) -> (Network, Vec<QuestionId>) {
    let mut network = Network::new(6);
    for &text in texts {
        network.stations[3]
            .ask_question(network.now, text.into())
            .unwrap();
    }
    network.set_floor(&[0, 3], Some(0));
    network.advance_ms(2000);
    network.set_floor(&[0], Some(0));
    let ids = Vec::from_iter(
        network.views[0]
            .questions
            .iter()
            .map(|question| question.id),
    );
    (network, ids)
}

#[track_caller]
fn assert_queue(network: &Network, expected_texts: &[&str]) {
    for view in &network.views {
        let texts = view.questions.iter().map(|question| &*question.text);
        assert_eq!(Vec::from_iter(texts), expected_texts);
    }
}

fn start_speaker(holder_indices: &[usize]) -> Network {
    let mut network = Network::new(6);
    network.stations[SPEAKER]
        .set_sources(network.now, Some(MediaSet::from_iter([MediaKind::Audio])));
    network.set_floor(holder_indices, Some(0));
    network
}

fn ask_speaker(network: &mut Network, action: Option<SpeakerAction>) {
    network.run_chair_command(0, ChairCommand::AskSpeaker(Slot::ALL[SPEAKER], action));
}

/// Confirms the speaker's countdown every 500 ms, and returns the action that expired meanwhile.
fn show_countdown(network: &mut Network, duration_ms: usize) -> Option<SpeakerAction> {
    let id = network.views[SPEAKER].chair.own_countdown.unwrap().id;
    for _ in 0..duration_ms / 500 {
        network.stations[SPEAKER]
            .confirm_countdown(network.now, id)
            .unwrap();
        network.advance_ms(500);
    }
    network.stations[SPEAKER].poll_expired_action()
}

fn get_presenter_status(network: &Network) -> Option<CountdownStatus> {
    Some(network.views[0].chair.speakers[SPEAKER]?.countdown?.status)
}

#[test]
fn call_reaches_only_its_station_and_ends_when_that_is_on_air() {
    let (mut network, ids) = queue_questions(&["", "Why?"]);
    network.run_chair_command(0, ChairCommand::CallOn(Some(ids[0])));
    for (index, station) in network.stations.iter().enumerate() {
        let policy = station.get_floor_policy();
        assert_eq!(
            (policy.is_called, policy.is_other_called),
            (index == 3, index != 3)
        );
        assert!(!station.has_submissions());
    }
    network.stations[3].set_sources(network.now, Some(MediaSet::ALL));
    network.set_floor(&[0, 3], Some(0));
    network.advance_ms(2500);
    assert_queue(&network, &["Why?"]);
    assert!(
        network
            .views
            .iter()
            .all(|view| view.chair.called_id.is_none())
    );
}

#[test]
fn countdown_expires_only_after_a_console_showed_it_for_15_s_without_a_gap() {
    let mut network = start_speaker(&[0, SPEAKER]);
    ask_speaker(&mut network, Some(SpeakerAction::Mute));
    assert_eq!(show_countdown(&mut network, 10_000), None);
    assert_eq!(
        get_presenter_status(&network),
        Some(CountdownStatus::Running)
    );
    for _ in 0..20 {
        network.advance_ms(1000);
    }
    assert_eq!(
        get_presenter_status(&network),
        Some(CountdownStatus::NoConsole)
    );
    assert_eq!(show_countdown(&mut network, 14_500), None);
    assert_eq!(show_countdown(&mut network, 500), Some(SpeakerAction::Mute));
    network.advance_ms(2000);
    assert_eq!(
        get_presenter_status(&network),
        Some(CountdownStatus::Complied)
    );
}

#[test]
fn declined_cancelled_or_orphaned_request_never_expires() {
    let mut network = start_speaker(&[0, SPEAKER]);
    ask_speaker(&mut network, Some(SpeakerAction::Release));
    let id = network.views[SPEAKER].chair.own_countdown.unwrap().id;
    let station = &mut network.stations[SPEAKER];
    station.decline_countdown(network.now, id).unwrap();
    assert_eq!(
        station.confirm_countdown(network.now, id),
        Err(CommandError::NoSuchCountdown)
    );
    network.advance_ms(2000);
    assert_eq!(
        get_presenter_status(&network),
        Some(CountdownStatus::Declined)
    );

    ask_speaker(&mut network, Some(SpeakerAction::Release));
    assert_eq!(show_countdown(&mut network, 1000), None);
    ask_speaker(&mut network, None);
    assert_eq!(network.views[SPEAKER].chair.own_countdown, None);

    ask_speaker(&mut network, Some(SpeakerAction::Release));
    network.set_floor(&[SPEAKER], None);
    assert_eq!(network.views[SPEAKER].chair.own_countdown, None);
    assert_eq!(network.stations[SPEAKER].poll_expired_action(), None);
}

#[test]
fn idle_speaker_is_shown_to_all_and_counts_down_only_while_all_slots_are_held() {
    let mut network = start_speaker(&[0, SPEAKER]);
    let is_idle = |network: &Network| network.views[5].chair.speakers[SPEAKER].unwrap().is_idle;
    network.advance_ms(59_900);
    assert!(!is_idle(&network));
    for _ in 0..8 {
        network.advance_ms(500);
    }
    assert!(is_idle(&network));
    assert_eq!(network.views[SPEAKER].chair.own_countdown, None);

    network.set_floor(&[0, 1, 2, 3], Some(0));
    network.advance_ms(3000);
    let countdown = network.views[SPEAKER].chair.own_countdown.unwrap();
    assert_eq!(countdown.cause, CountdownCause::Idle);
    assert_eq!(
        show_countdown(&mut network, 15_000),
        Some(SpeakerAction::Release)
    );

    network.stations[SPEAKER].record_frame(network.now);
    network.advance_ms(1000);
    assert!(!is_idle(&network));
}

#[test]
fn undo_restores_the_order_and_the_asker_s_status() {
    let (mut network, ids) = queue_questions(&["First?", "Second?", "Third?"]);
    network.run_chair_command(0, ChairCommand::ReplyToQuestion(ids[1], "Yes.".into()));
    assert_queue(&network, &["First?", "Third?"]);
    for view in &network.views {
        assert_eq!(
            (&*view.replies[0].question.text, &*view.replies[0].text),
            ("Second?", "Yes.")
        );
    }
    network.run_chair_command(0, ChairCommand::ClearQuestions(None));
    assert_queue(&network, &[]);
    for _ in 0..2 {
        network.run_chair_command(0, ChairCommand::UndoDismissal);
    }
    // A holder that saw the dismissals must not relay them against the restored questions.
    network.set_floor(&[0, 2], Some(0));
    network.advance_ms(2000);
    assert_queue(&network, &["First?", "Second?", "Third?"]);
    let own_questions = &network.views[3].own_questions;
    assert_eq!(
        Vec::from_iter(own_questions.iter().map(|own| own.status)),
        [QuestionStatus::Queued; 3]
    );
    assert_eq!(
        network.stations[0].handle_chair_command(network.now, ChairCommand::UndoDismissal),
        Err(CommandError::NothingToUndo)
    );
}

#[test]
fn end_closes_every_question_and_the_next_seminar_inherits_none() {
    let (mut network, _) = queue_questions(&["Queued?"]);
    network.stations[2]
        .ask_question(network.now, "Not sent?".into())
        .unwrap();
    network.run_chair_command(0, ChairCommand::ReserveSlot(true));
    assert!(network.stations[5].get_floor_policy().is_slot_reserved);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    assert_eq!(
        network.stations[2].ask_question(network.now, "Late?".into()),
        Err(CommandError::SeminarEnded)
    );
    network.set_floor(&[], None);
    assert!(network.views.iter().all(|view| view.seminar.is_ended));

    network.set_floor(&[1, 2, 3], Some(1));
    network.advance_ms(2000);
    assert_queue(&network, &[]);
    for view in &network.views {
        assert!(!view.seminar.is_ended && !view.chair.floor_policy.is_slot_reserved);
    }
}
