//! What two stations with disks confirm, keep and return.

use std::time::Duration;

use lectern_proto::{Station, StationConfig};
use lectern_types::*;

use super::{KEY, LECTURER, LISTENER, Network};

const TIMEOUT_AGE_S: u64 = 16 * 60;

struct Seminar {
    network: Network,
    disks: [Vec<u8>; 2],
    /// The station whose writes do not end.
    stalled_index: Option<usize>,
}

impl Seminar {
    /// The lecturer presents a poll under a title.
    fn start() -> Self {
        let mut seminar = Self {
            network: Network::start_lecture(),
            disks: Default::default(),
            stalled_index: None,
        };
        for index in [LECTURER, LISTENER] {
            seminar.restart_station(index, 0);
        }
        seminar.run_command(LECTURER, Command::SetDescription("Optics".into()));
        seminar.take_role(LECTURER);
        seminar.open_poll("First?");
        seminar
    }

    /// The listener's answer is counted, and its question is queued.
    fn start_with_entries() -> Self {
        let mut seminar = Self::start();
        seminar.enter_entries();
        assert_eq!(seminar.count_entries(LECTURER), (1, 1));
        seminar
    }

    fn enter_entries(&mut self) {
        let (id, counts) = (self.get_view(LISTENER).poll.as_ref().unwrap().id, vec![1]);
        self.network
            .run_command(LISTENER, Command::AnswerPoll { id, counts });
        self.run_command(LISTENER, Command::AskQuestion("Why?".into()));
    }

    /// Starts a new process, which takes its disk to be `age_s` old. Its wall clock starts from 0.
    fn restart_station(&mut self, index: usize, age_s: u64) {
        let (now, name) = (self.network.now, ["Namur", "Mons"][index]);
        let mut seed = [index as u8; 32];
        seed[..8].copy_from_slice(&now.as_micros().to_be_bytes());
        self.network.stations[index] =
            Station::new(StationConfig::new(name, KEY.into()), now, seed);
        self.network.stations[index].enable_storage(now, 0);
        self.network.outputs[index] = Default::default();
        self.network.in_flight.clear();
        if !self.disks[index].is_empty() {
            self.restore_disk(index, &self.disks[index].clone(), age_s);
        }
    }

    fn restore_disk(&mut self, index: usize, content: &[u8], age_s: u64) {
        let (now, age) = (self.network.now, Duration::from_secs(age_s));
        self.network.stations[index]
            .restore_state(now, content, age)
            .unwrap();
    }

    fn advance_s(&mut self, duration_s: u32) {
        for _ in 0..100 * duration_s {
            self.network.advance_ms(10);
            for (index, station) in self.network.stations.iter_mut().enumerate() {
                if self.stalled_index != Some(index)
                    && let Some(content) = station.poll_write(self.network.now)
                {
                    self.disks[index] = content;
                    station.finish_write(self.network.now);
                }
            }
        }
    }

    fn run_command(&mut self, index: usize, command: Command) {
        self.network.run_command(index, command);
        self.advance_s(3);
    }

    fn take_role(&mut self, index: usize) {
        self.network
            .run_command(index, Command::RequestFloor(MediaSet::default()));
        self.network.run_command(index, Command::RequestPresenter);
        self.advance_s(16);
        assert!(self.get_view(index).presenter.is_some());
    }

    fn open_poll(&mut self, question: &str) {
        let command = ChairCommand::OpenPoll {
            kind: PollKind::RollCall,
            question: question.into(),
            options: Vec::new(),
        };
        self.run_command(LECTURER, Command::Chair(command));
    }

    fn get_view(&self, index: usize) -> &StateView {
        &self.network.outputs[index].state
    }

    fn get_poll_question(&self, index: usize) -> Option<&str> {
        Some(&self.get_view(index).poll.as_ref()?.question)
    }

    /// Returns the number of answers to the shown poll, and of queued questions.
    fn count_entries(&self, index: usize) -> (usize, usize) {
        let view = self.get_view(index);
        let mut records = view.poll_records.iter();
        let record = records.find(|record| view.poll.as_deref() == Some(&record.poll));
        (
            record.map_or(0, |record| record.answers.len()),
            view.questions.len(),
        )
    }

    fn get_listener_statuses(&self) -> (AnswerStatus, QuestionStatus) {
        let view = self.get_view(LISTENER);
        (
            view.own_answer.as_ref().unwrap().status,
            view.own_questions[0].status,
        )
    }
}

#[test]
fn nothing_is_confirmed_before_both_disks_hold_it() {
    for (stalled_index, expected_entries) in [(LECTURER, (0, 0)), (LISTENER, (1, 1))] {
        let mut seminar = Seminar::start();
        seminar.stalled_index = Some(stalled_index);
        seminar.enter_entries();
        assert_eq!(seminar.count_entries(LECTURER), expected_entries);
        assert_eq!(
            seminar.get_listener_statuses(),
            (AnswerStatus::Sending, QuestionStatus::Sending)
        );
        seminar.stalled_index = None;
        seminar.advance_s(1);
        assert_eq!(
            seminar.get_listener_statuses(),
            (AnswerStatus::Counted, QuestionStatus::Queued)
        );
    }
}

#[test]
fn station_that_only_listens_stores_nothing() {
    assert!(Seminar::start().disks[LISTENER].is_empty());
}

#[test]
fn only_a_user_s_release_ends_the_seminar_and_the_record_outlasts_it() {
    for (is_shutdown, expected_entries) in [(true, (1, 1)), (false, (0, 0))] {
        let mut seminar = Seminar::start_with_entries();
        if is_shutdown {
            seminar.network.stations[LECTURER].mark_release_unattended();
        }
        seminar.run_command(LECTURER, Command::ReleaseFloor);
        let disk = seminar.disks[LECTURER].clone();
        seminar.advance_s(47);
        seminar.disks[LECTURER] = disk;
        seminar.restart_station(LECTURER, 50);
        seminar.take_role(LECTURER);
        assert_eq!(seminar.count_entries(LECTURER), expected_entries);
        assert_eq!(seminar.get_view(LECTURER).poll_records[0].tally.counts, [1]);
        let listener = seminar.get_view(LISTENER);
        assert_eq!(
            (listener.seminar.ended_id.is_some(), &*listener.title),
            (!is_shutdown, "Optics")
        );
    }
}

#[test]
fn campus_whose_outage_hid_the_next_presenter_dismisses_nothing() {
    let mut seminar = Seminar::start_with_entries();
    seminar.run_command(LECTURER, Command::ReleaseFloor);
    seminar.network.is_listener_cut = true;
    seminar.take_role(LECTURER);
    seminar.advance_s(30);
    seminar.network.is_listener_cut = false;
    seminar.run_command(LISTENER, Command::RequestFloor(MediaSet::default()));
    seminar.advance_s(10);
    assert_eq!(seminar.count_entries(LECTURER), (1, 1));
    assert_eq!(
        seminar.get_listener_statuses(),
        (AnswerStatus::Counted, QuestionStatus::Queued)
    );
}

#[test]
fn campus_whose_outage_hid_an_end_brings_no_question_to_the_next_seminar() {
    let mut seminar = Seminar::start();
    seminar.network.is_listener_cut = true;
    seminar.run_command(LISTENER, Command::AskQuestion("Why?".into()));
    for is_ended in [true, false] {
        seminar.run_command(
            LECTURER,
            Command::Chair(ChairCommand::SetSeminarEnded(is_ended)),
        );
    }
    seminar.network.is_listener_cut = false;
    seminar.advance_s(15);
    let status = seminar.get_view(LISTENER).seminar;
    assert_eq!((status.ended_id.is_some(), status.is_ended), (true, false));
    assert_eq!(seminar.count_entries(LECTURER), (0, 0));
}

#[test]
fn restarted_campus_returns_its_entries_only_after_its_user_acts() {
    let mut seminar = Seminar::start();
    let old_disk = seminar.disks[LECTURER].clone();
    seminar.enter_entries();
    seminar.disks[LECTURER] = old_disk;
    for index in [LECTURER, LISTENER] {
        seminar.restart_station(index, 0);
    }
    seminar.take_role(LECTURER);
    assert_eq!(
        seminar.get_listener_statuses(),
        (AnswerStatus::Stored, QuestionStatus::Stored)
    );
    assert!(seminar.network.outputs[LISTENER].packets.is_empty());
    seminar.run_command(LISTENER, Command::AskQuestion("Why?".into()));
    assert_eq!(seminar.count_entries(LECTURER), (1, 1));
}

#[test]
fn old_disk_replaces_neither_a_newer_poll_nor_a_dismissal() {
    let mut seminar = Seminar::start_with_entries();
    let old_disk = seminar.disks[LECTURER].clone();
    seminar.run_command(LECTURER, Command::Chair(ChairCommand::ClearQuestions(None)));
    for question in ["Second?", "Third?"] {
        seminar.open_poll(question);
    }
    seminar.disks[LECTURER] = old_disk;
    seminar.restart_station(LECTURER, 0);
    seminar.take_role(LECTURER);
    assert_eq!(seminar.get_poll_question(LISTENER), Some("Third?"));
    assert!(seminar.get_view(LISTENER).questions.is_empty());
    seminar.enter_entries();
    assert_eq!(seminar.get_poll_question(LECTURER), Some("Third?"));
    assert_eq!(seminar.count_entries(LECTURER), (1, 1));
}

#[test]
fn poll_that_is_opened_with_an_empty_disk_and_a_slow_clock_is_the_newest() {
    let mut seminar = Seminar::start();
    seminar.advance_s(30);
    seminar.open_poll("Second?");
    seminar.disks[LECTURER].clear();
    seminar.restart_station(LECTURER, 0);
    seminar.take_role(LECTURER);
    seminar.open_poll("New?");
    assert_eq!(seminar.get_poll_question(LISTENER), Some("New?"));
}

#[test]
fn presenter_with_an_empty_disk_does_not_clear_the_title() {
    let mut seminar = Seminar::start_with_entries();
    seminar.disks[LECTURER].clear();
    seminar.restart_station(LECTURER, 0);
    seminar.take_role(LECTURER);
    assert_eq!(&*seminar.get_view(LISTENER).title, "Optics");
}

#[test]
fn timed_out_disk_counts_only_if_its_seminar_is_still_on() {
    let mut seminar = Seminar::start_with_entries();
    seminar.restart_station(LISTENER, TIMEOUT_AGE_S);
    seminar.advance_s(3);
    assert_eq!(
        seminar.get_listener_statuses(),
        (AnswerStatus::Counted, QuestionStatus::Queued)
    );
    for index in [LECTURER, LISTENER] {
        seminar.restart_station(index, TIMEOUT_AGE_S);
    }
    seminar.take_role(LECTURER);
    seminar.run_command(LISTENER, Command::AskQuestion("New?".into()));
    assert_eq!(seminar.count_entries(LECTURER), (0, 1));
    assert_eq!(seminar.get_view(LECTURER).poll_records[0].tally.counts, [1]);
}

#[test]
fn disk_that_is_read_late_is_merged_with_the_newer_state() {
    let mut seminar = Seminar::start_with_entries();
    let [disk, _] = std::mem::take(&mut seminar.disks);
    for index in [LECTURER, LISTENER] {
        seminar.restart_station(index, 0);
    }
    seminar.take_role(LECTURER);
    seminar.open_poll("New?");
    seminar.enter_entries();
    seminar.restore_disk(LECTURER, &disk, 30);
    seminar.advance_s(3);
    assert_eq!(seminar.get_poll_question(LECTURER), Some("New?"));
    assert_eq!(seminar.count_entries(LECTURER), (1, 2));
    assert_eq!(seminar.get_view(LECTURER).poll_records.len(), 2);
}

#[test]
fn presenter_that_calls_on_its_own_hand_lowers_it_at_once() {
    let mut network = Network::start_lecture();
    network.run_command(LECTURER, Command::AskQuestion(String::new()));
    network.advance_ms(1);
    let id = network.outputs[LECTURER].state.questions[0].id;
    network.run_command(LECTURER, Command::Chair(ChairCommand::CallOn(Some(id))));
    network.poll_stations();
    assert!(network.outputs[LECTURER].state.questions.is_empty());
}

#[test]
fn pause_of_the_presenter_is_no_release() {
    let mut seminar = Seminar::start_with_entries();
    seminar.network.now += Duration::from_secs(8);
    seminar.network.in_flight.clear();
    seminar.network.advance_ms(400);
    seminar.network.stations[LECTURER].mark_release_unattended();
    seminar.run_command(LECTURER, Command::ReleaseFloor);
    seminar.advance_s(50);
    seminar.take_role(LECTURER);
    for index in [LECTURER, LISTENER] {
        assert_eq!(seminar.get_view(index).questions.len(), 1);
    }
}

#[test]
fn role_that_lapses_is_no_release_unlike_one_that_the_user_gives_up() {
    for (is_released, expected_count) in [(false, 1), (true, 0)] {
        let mut seminar = Seminar::start_with_entries();
        let mut checkpoint = None;
        seminar.network.stations[LECTURER].update_checkpoint(seminar.network.now, &mut checkpoint);
        seminar.restart_station(LECTURER, 0);
        seminar.network.stations[LECTURER].restore_checkpoint(checkpoint.unwrap());
        (seminar.network).run_command(LECTURER, Command::RequestFloor(MediaSet::default()));
        if is_released {
            seminar.run_command(LECTURER, Command::ReleasePresenter);
        }
        seminar.advance_s(5);
        seminar.network.stations[LECTURER].mark_release_unattended();
        seminar.run_command(LECTURER, Command::ReleaseFloor);
        seminar.advance_s(50);
        seminar.take_role(LECTURER);
        for index in [LECTURER, LISTENER] {
            assert_eq!(seminar.get_view(index).questions.len(), expected_count);
        }
    }
}
