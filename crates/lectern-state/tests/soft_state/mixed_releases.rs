//! The identity of a seminar whose presenter is of release 0.4.0.

use lectern_state::SoftState;
use lectern_types::ChairCommand;
use lectern_wire::state::StateBody;

use crate::network::{Network, build_holder};

const OLD_PRESENTER: usize = 1;
const CAMPUS: usize = 3;

/// Station 0 ends a seminar, and the old presenter starts the next.
fn start_second_seminar() -> Network {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    network.advance_ms(5000);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
    network
}

/// Replaces the station `index` by a process that reads its disk.
fn restart_with_disk(network: &mut Network, index: usize, unix_time_s: u32) {
    network.stations[index].enable_storage();
    network.stations[index].keep_seminar(network.now);
    let content = network.stations[index].poll_write(network.now).unwrap();
    let mut station = SoftState::new(format!("station-{index}").into(), network.now, 82);
    station.set_wall_clock(network.now, unix_time_s);
    (station.restore_state(network.now, &content, Default::default())).unwrap();
    network.stations[index] = station;
}

fn restart_campus(network: &mut Network) {
    network.stations[CAMPUS] = SoftState::new("campus".into(), network.now, 77);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
}

#[test]
fn restarted_campus_derives_the_same_id() {
    let mut network = start_second_seminar();
    let id = network.views[CAMPUS].seminar.id.unwrap();
    restart_campus(&mut network);
    assert!(network.views[CAMPUS].seminar.is_running(id));
}

#[test]
fn seminar_continues_under_an_upgraded_successor() {
    let mut network = start_second_seminar();
    restart_campus(&mut network);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(network.views[CAMPUS].seminar.is_running(id));
}

/// Returns the body, without a seminar's tag, with which release 0.4.0 submits `text`.
fn build_untagged_body(text: &str) -> Vec<u8> {
    let mut network = Network::new(4);
    (network.stations[CAMPUS].ask_question(network.now, text.into())).unwrap();
    network.stations[CAMPUS].get_submission_bodies().remove(0)
}

fn submit_body(network: &mut Network, presenter_index: usize, body: &[u8]) {
    (network.stations[presenter_index].handle_submission_body(network.now, body)).unwrap();
    network.advance_ms(2000);
}

#[test]
fn late_joiner_that_missed_the_release_follows_the_expiry() {
    let mut network = start_second_seminar();
    network.advance_ms(3000);
    network.stations[CAMPUS] = SoftState::new("campus".into(), network.now, 78);
    network.stations[CAMPUS]
        .set_wall_clock(network.now, network.now.as_micros() as u32 / 1_000_000);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.set_floor(&[], None);
    network.stations[0].handle_user_release(
        network.now,
        build_holder(OLD_PRESENTER, network.nonce).grant,
    );
    network.advance_ms(60_000);
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(!network.views[CAMPUS].seminar.is_running(id));
}

#[test]
fn campus_that_missed_the_end_drops_the_replies() {
    for delay_ms in (0..200).step_by(40) {
        let mut network = start_second_seminar();
        for text in ["First?", "Second?"] {
            (network.stations[OLD_PRESENTER].ask_question(network.now, text.into())).unwrap();
        }
        network.advance_ms(100);
        let id = network.views[OLD_PRESENTER].questions[0].id;
        network.run_chair_command(
            OLD_PRESENTER,
            ChairCommand::ReplyToQuestion(id, "Yes.".into()),
        );
        assert_eq!(network.views[CAMPUS].replies.len(), 1);
        network.cut_index = Some(CAMPUS);
        for is_ended in [true, false] {
            network.run_chair_command(OLD_PRESENTER, ChairCommand::SetSeminarEnded(is_ended));
        }
        network.advance_ms(delay_ms);
        network.cut_index = None;
        network.advance_ms(5000);
        assert_eq!(network.views[CAMPUS].replies.len(), 0);
    }
}

/// Release 0.4.0 would obey the end in whatever seminar it is in, and return the removals later.
#[test]
fn end_from_an_earlier_grant_is_hidden_from_an_old_station_and_dismisses_nothing() {
    let mut network = Network::new(4);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.set_floor(&[], None);
    network.nonce += 1;
    network.set_floor(&[0], Some(0));
    let body = build_untagged_body("Why?");
    submit_body(&mut network, 0, &body);
    assert!(network.views[CAMPUS].chair.is_ended);
    let later_time = network.now + std::time::Duration::from_millis(200);
    let summary_body = network.stations[0].poll_body(later_time).unwrap();
    assert!(matches!(
        StateBody::parse(&summary_body),
        Ok(StateBody::Summary(_))
    ));
    // Field 16, its length, and its flags, of which release 0.4.0 reads 2 as the end.
    assert_eq!(summary_body[3..6], [16, 1, 64]);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(false));
    submit_body(&mut network, 0, &body);
    assert_eq!(network.views[0].questions.len(), 1);
}

/// In one run the seminar has ended, and in the other a guest that the next presenter cannot hear keeps it
/// running. That presenter gets the same floor views and packets in both, so it keeps the question in both.
#[test]
fn untagged_question_after_an_expiry_looks_like_one_of_a_seminar_that_went_on() {
    const GUEST: usize = 2;
    let [ended, continued] = [false, true].map(|has_guest| {
        let mut network = Network::new(4);
        let body = build_untagged_body("Why?");
        submit_body(&mut network, 0, &body);
        network.release_floor(0);
        network.cut_index = Some(1);
        network.set_floor(&[GUEST][..has_guest.into()], None);
        network.stations[1].handle_floor_view(network.now, Default::default());
        network.advance_ms(60_000);
        assert_eq!(network.views[CAMPUS].seminar.is_over, !has_guest);
        network.set_floor(&[], None);
        network.advance_ms(1000);
        network.cut_index = None;
        network.set_floor(&[1], Some(1));
        submit_body(&mut network, 1, &body);
        assert_eq!(network.views[1].questions.len(), 1);
        network.views[1].clone()
    });
    assert_eq!(ended, continued);
}

#[test]
fn campus_with_a_fast_clock_obeys_the_end_after_an_old_presenter() {
    let mut network = start_second_seminar();
    let time_s = network.now.as_micros() as u32 / 1_000_000;
    network.stations[CAMPUS].set_wall_clock(network.now, time_s + 120);
    network.cut_index = Some(CAMPUS);
    network.set_floor(&[0], Some(0));
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.cut_index = None;
    network.advance_ms(5000);
    assert!(network.views[2].chair.is_ended);
    let is_ended = network.views[CAMPUS].chair.is_ended;
    assert!(is_ended, "the campus ignores the end");
}

#[test]
fn campus_with_a_fast_clock_follows_the_expiry_after_an_old_presenter() {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    network.advance_ms(2000);
    network.stations[CAMPUS].set_wall_clock(network.now, 600);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.advance_ms(2000);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.set_floor(&[], None);
    let grant = build_holder(OLD_PRESENTER, network.nonce).grant;
    network.stations[0].handle_user_release(network.now, grant);
    network.advance_ms(60_000);
    network.nonce += 1;
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(!network.views[CAMPUS].seminar.is_running(id));
}

/// Returns the summary of station 0, which repeats its end after an outage. In that, the old presenter may
/// have held a seminar that its campuses still have.
fn build_repeated_end_summary(has_later_seminar: bool) -> Vec<u8> {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.set_floor(&[], None);
    network.cut_index = Some(0);
    let stand_in = SoftState::new("station-0".into(), network.now, 79);
    let presenter = std::mem::replace(&mut network.stations[0], stand_in);
    if has_later_seminar {
        network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
        submit_body(&mut network, OLD_PRESENTER, &build_untagged_body("Why?"));
    } else {
        network.advance_ms(2000);
    }
    network.stations[0] = presenter;
    network.nonce += 1;
    network.set_floor(&[0], Some(0));
    assert_eq!(network.views[CAMPUS].seminar.is_over, !has_later_seminar);
    network.stations[0].poll_body(network.now).unwrap()
}

/// Release 0.4.0 deletes the entries of whatever seminar it is in at an end, and tells the presenter no seminar.
#[test]
fn end_that_an_old_campus_must_ignore_looks_like_one_that_it_must_show() {
    let [ignored, shown] = [true, false].map(build_repeated_end_summary);
    assert_eq!(ignored, shown);
}

#[test]
#[should_panic(expected = "release 0.4.0 does not read the end")]
fn known_issue_campus_of_0_4_0_does_not_show_a_repeated_end() {
    let summary_body = build_repeated_end_summary(false);
    assert_eq!(summary_body[3..5], [16, 1]);
    assert!(
        summary_body[5] & 2 != 0,
        "release 0.4.0 does not read the end"
    );
}

#[test]
fn old_presenter_that_empties_its_description_deletes_the_title() {
    let mut network = start_second_seminar();
    for title in ["Optics", ""] {
        (network.stations[OLD_PRESENTER].set_description(network.now, title.into())).unwrap();
        network.advance_ms(3000);
        assert_eq!(&*network.views[CAMPUS].title, title);
    }
}

/// The campus misses the end of station 0's seminar if `is_ended`, and otherwise the loss of the old presenter's disk.
fn start_old_presenter_after_an_outage(has_reply: bool, is_ended: bool) -> Network {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    (network.stations[0].set_description(network.now, "Optics".into())).unwrap();
    submit_body(&mut network, 0, &build_untagged_body("Why?"));
    if has_reply {
        let id = network.views[0].questions[0].id;
        network.run_chair_command(0, ChairCommand::ReplyToQuestion(id, "Yes.".into()));
    }
    network.cut_index = Some(CAMPUS);
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(is_ended));
    if !is_ended {
        network.stations[OLD_PRESENTER] = SoftState::new("station-1".into(), network.now, 80);
    }
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.cut_index = None;
    network.advance_ms(5000);
    network
}

#[test]
fn old_presenter_that_dropped_the_replies_shows_the_end_to_a_campus_that_missed_it() {
    for (is_ended, expected) in [(true, ("", 0)), (false, ("Optics", 1))] {
        let view = &start_old_presenter_after_an_outage(true, is_ended).views[CAMPUS];
        assert_eq!((&*view.title, view.replies.len()), expected);
    }
}

/// An old presenter without a title may have joined late, and cleared the queue.
#[test]
#[should_panic(expected = "the title of the ended seminar is shown")]
fn known_issue_campus_that_missed_the_end_keeps_its_title_under_an_old_presenter() {
    let view = &start_old_presenter_after_an_outage(false, true).views[CAMPUS];
    assert!(
        view.title.is_empty(),
        "the title of the ended seminar is shown"
    );
}

/// The old presenter keeps its grant, so both of its seminars have one derived ID.
#[test]
fn repeated_end_does_not_end_the_next_seminar_of_an_old_presenter_s_grant() {
    let mut network = start_second_seminar();
    network.set_floor(&[0, OLD_PRESENTER], Some(0));
    network.run_chair_command(0, ChairCommand::SetSeminarEnded(true));
    network.set_floor(&[OLD_PRESENTER], None);
    let stand_in = SoftState::new("station-0".into(), network.now, 81);
    let presenter = std::mem::replace(&mut network.stations[0], stand_in);
    network.advance_ms(5000);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.stations[OLD_PRESENTER]
        .handle_chair_command(network.now, ChairCommand::SetSeminarEnded(false))
        .unwrap();
    network.advance_ms(2000);
    assert!(!network.views[CAMPUS].chair.is_ended);
    network.stations[0] = presenter;
    network.nonce += 1;
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    assert!(network.views[0].chair.is_ended);
    assert!(!network.views[CAMPUS].chair.is_ended);
}

/// Returns a network whose old station has missed the reply to the only question.
fn miss_reply() -> Network {
    let mut network = Network::new(4);
    network.old_release_index = Some(OLD_PRESENTER);
    (network.stations[0].set_description(network.now, "Optics".into())).unwrap();
    submit_body(&mut network, 0, &build_untagged_body("Why?"));
    network.cut_index = Some(OLD_PRESENTER);
    let id = network.views[0].questions[0].id;
    network.run_chair_command(0, ChairCommand::ReplyToQuestion(id, "Yes.".into()));
    network.cut_index = None;
    network
}

/// The old presenter holds two grants, between which the campus restarts `restart_count` times.
fn assert_missed_reply_stays(restart_count: usize) {
    let mut network = miss_reply();
    for restart_count in [0, restart_count] {
        (0..restart_count).for_each(|_| restart_with_disk(&mut network, CAMPUS, 10));
        network.nonce += 1;
        network.set_floor(&[OLD_PRESENTER, CAMPUS], Some(OLD_PRESENTER));
        network.advance_ms(5000);
        assert!(network.views[OLD_PRESENTER].questions.is_empty());
        let reply_count = network.views[CAMPUS].replies.len();
        assert_eq!(reply_count, 1, "the campus hides the reply");
    }
}

#[test]
fn old_presenter_that_missed_a_reply_shows_no_end_under_its_next_grant() {
    assert_missed_reply_stays(0);
}

#[test]
fn campus_that_restarts_between_two_old_grants_keeps_a_reply_that_the_first_missed() {
    assert_missed_reply_stays(2);
}

/// The campus first hears the old presenter when that has dismissed the question and lacks the reply, as after an end.
#[test]
#[should_panic(expected = "the campus hides the reply")]
fn known_issue_late_campus_hides_a_reply_that_an_old_presenter_missed() {
    let mut network = miss_reply();
    network.cut_index = Some(CAMPUS);
    network.set_floor(&[OLD_PRESENTER], Some(OLD_PRESENTER));
    network.run_chair_command(OLD_PRESENTER, ChairCommand::ClearQuestions(None));
    network.cut_index = None;
    network.advance_ms(10_000);
    let reply_count = network.views[CAMPUS].replies.len();
    assert_eq!(reply_count, 1, "the campus hides the reply");
}

/// The campus's clock is ahead, and it misses the turn and the end of the old presenter's successor.
fn assert_fast_clock_follows_the_missed_end(is_restarted: bool) {
    let mut network = start_second_seminar();
    submit_body(&mut network, OLD_PRESENTER, &build_untagged_body("Why?"));
    network.stations[CAMPUS].set_wall_clock(network.now, 600);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.cut_index = Some(CAMPUS);
    network.set_floor(&[0], Some(0));
    network.advance_ms(2000);
    for is_ended in [true, false] {
        network.run_chair_command(0, ChairCommand::SetSeminarEnded(is_ended));
    }
    if is_restarted {
        restart_with_disk(&mut network, CAMPUS, 605);
    }
    network.cut_index = None;
    network.set_floor(&[0, CAMPUS], Some(0));
    network.advance_ms(5000);
    let is_running = network.views[CAMPUS].seminar.is_running(id);
    assert!(!is_running, "the campus continues the ended seminar");
    assert!(network.views[0].questions.is_empty());
}

#[test]
fn campus_with_a_fast_clock_follows_an_end_that_it_missed_after_an_old_presenter() {
    assert_fast_clock_follows_the_missed_end(false);
}

#[test]
#[should_panic(expected = "the campus continues the ended seminar")]
fn known_issue_restarted_campus_with_a_fast_clock_misses_the_end_after_an_old_presenter() {
    assert_fast_clock_follows_the_missed_end(true);
}

#[test]
fn lecturer_that_stopped_after_an_old_presenter_s_end_names_it_to_a_campus() {
    let mut network = start_second_seminar();
    (network.stations[OLD_PRESENTER].set_description(network.now, "Optics".into())).unwrap();
    network.advance_ms(5000);
    let id = network.views[CAMPUS].seminar.id.unwrap();
    network.cut_index = Some(CAMPUS);
    network.advance_ms(3000);
    network.run_chair_command(OLD_PRESENTER, ChairCommand::SetSeminarEnded(true));
    let time_s = (network.now.as_micros() / 1_000_000) as u32;
    restart_with_disk(&mut network, 2, time_s);
    network.set_floor(&[], None);
    network.cut_index = None;
    network.nonce += 1;
    network.set_floor(&[2], Some(2));
    network.advance_ms(3000);
    assert!(!network.views[CAMPUS].seminar.is_running(id));
    assert_eq!(&*network.views[CAMPUS].title, "");
}
