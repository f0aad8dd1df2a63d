//! Random series of seminars with outages and restarts, checked against the users' commands.
//!
//! The witness has no fault, so one station always knows the truth. `LECTERN_SEEDS=FIRST..END` selects other seeds.

use std::ops::Range;

use lectern_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::network::*;

const DEFAULT_SEEDS: Range<u64> = 0..4;
const STEP_COUNT: usize = 30;

/// What the users' commands require every station to show.
#[derive(Debug, Default)]
struct Expected {
    questions: Vec<String>,
    replies: Vec<String>,
    poll: Option<(PollId, PollPhase)>,
    title: Option<String>,
}

struct History {
    network: Network,
    rng: ChaCha8Rng,
    presenter: usize,
    expected: Expected,
    /// The texts of the questions and replies that a user removed, and the IDs of such polls.
    removed_texts: Vec<String>,
    removed_poll_ids: Vec<PollId>,
    text_count: usize,
    log: Vec<String>,
}

impl History {
    fn draw_text(&mut self) -> String {
        self.text_count += 1;
        format!("Text {}", self.text_count)
    }

    fn draw_other_station(&mut self) -> usize {
        (self.presenter + self.rng.random_range(1..WITNESS)) % WITNESS
    }

    fn record_step(&mut self, step: String) {
        self.log.push(format!(
            "{} s: {step}",
            self.network.now.as_micros() / 1_000_000
        ));
    }

    fn repair_station(&mut self, index: usize) {
        self.network.hosts[index].is_downlink_cut = false;
        if self.network.hosts[index].station.is_none() {
            self.network.start_station(index);
        }
    }

    fn toggle_fault(&mut self) {
        let index = self.draw_other_station();
        let fault = *["repair", "cut", "stop"].choose(&mut self.rng).unwrap();
        self.record_step(format!("{fault} {index}"));
        match fault {
            "repair" => self.repair_station(index),
            "cut" => self.network.hosts[index].is_downlink_cut = true,
            _ => self.network.stop_station(index),
        }
    }

    /// Returns the text of a new question, which has arrived.
    fn deliver_question(&mut self) -> String {
        let (index, text) = (self.draw_other_station(), self.draw_text());
        let host = &self.network.hosts[index];
        let is_connected = host.station.is_some() && !host.is_downlink_cut;
        let index = if is_connected { index } else { self.presenter };
        self.record_step(format!("{index} asks {text}"));
        self.network.advance_s(1);
        self.network.ask_question(index, &text);
        self.network.advance_s(4);
        text
    }

    fn find_question(&self, text: &str) -> QuestionId {
        let mut questions = self.network.hosts[self.presenter].view.questions.iter();
        let question = questions.find(|question| question.text == text);
        question
            .unwrap_or_else(|| panic!("{text} is not delivered: {:#?}", self.log))
            .id
    }

    fn change_entries(&mut self) {
        match self.rng.random_range(0..6) {
            0 | 1 if self.expected.questions.len() < 6 => {
                let text = self.deliver_question();
                self.expected.questions.push(text);
            }
            0..=2 => {
                let question = self.deliver_question();
                let (id, text) = (self.find_question(&question), self.draw_text());
                let command = ChairCommand::ReplyToQuestion(id, text.clone());
                self.network.run_chair_command(self.presenter, command);
                self.removed_texts.push(question);
                self.expected.replies.push(text);
            }
            3 => {
                let title = self.draw_text();
                self.record_step(format!("title {title}"));
                (self.network).run_command(self.presenter, Command::SetDescription(title.clone()));
                self.expected.title = Some(title);
            }
            4 => {
                self.record_step("open poll".into());
                let poll = (self.network.open_poll(self.presenter), PollPhase::Open);
                self.removed_poll_ids
                    .extend(self.expected.poll.replace(poll).map(|(id, _)| id));
            }
            _ => {
                let Some((id, phase)) = &mut self.expected.poll else {
                    return;
                };
                let command = Command::Chair(ChairCommand::SetPollPhase(*id, PollPhase::Published));
                if self.network.submit_command(self.presenter, command).is_ok() {
                    *phase = PollPhase::Published;
                    self.record_step("publish poll".into());
                    self.network.advance_s(3);
                }
            }
        }
    }

    fn end_seminar(&mut self) {
        self.record_step("end".into());
        (self.network).run_chair_command(self.presenter, ChairCommand::SetSeminarEnded(true));
        let expected = std::mem::take(&mut self.expected);
        self.removed_texts
            .extend([expected.questions, expected.replies].concat());
        self.removed_poll_ids
            .extend(expected.poll.map(|(id, _)| id));
    }

    fn change_presenter(&mut self) {
        let is_ended = self.rng.random_bool(0.25);
        if is_ended {
            self.end_seminar();
        }
        let is_released = is_ended || self.rng.random_bool(0.6);
        let has_guest = self.rng.random_bool(0.3);
        let vacancies_s = [1, 1, 1, 15, 60, 60, 60, 60, 120, 120, 120, 800, 1000];
        let vacancy_s = *vacancies_s.choose(&mut self.rng).unwrap();
        self.record_step(format!(
            "is_released={is_released} has_guest={has_guest} vacancy_s={vacancy_s}"
        ));
        match is_released {
            true => self
                .network
                .run_command(self.presenter, Command::ReleaseFloor),
            false => self.network.stop_station(self.presenter),
        }
        if self.rng.random_bool(0.3) {
            self.record_step(format!("stop {}", self.presenter));
            self.network.stop_station(self.presenter);
        }
        if has_guest {
            self.network.request_floor(WITNESS);
        }
        self.network.advance_s(vacancy_s);
        // The entries of a seminar that a timer has ended may return, if a presenter missed that.
        if vacancy_s > 900 || is_released && !has_guest && vacancy_s > 45 {
            self.expected = Expected::default();
        }
        // A presenter's own description replaces the title.
        self.expected.title = None;
        self.presenter = self.rng.random_range(0..WITNESS);
        self.record_step(format!("{} presents", self.presenter));
        self.repair_station(self.presenter);
        self.network.take_role(self.presenter);
        self.network.run_command(WITNESS, Command::ReleaseFloor);
        if self.network.hosts[self.presenter].view.seminar.is_ended {
            (self.network).run_chair_command(self.presenter, ChairCommand::SetSeminarEnded(false));
        }
    }

    fn check_stations(&mut self) {
        self.record_step("check".into());
        (0..WITNESS).for_each(|index| self.repair_station(index));
        for index in (0..WITNESS).filter(|&index| index != self.presenter) {
            self.network.request_floor(index);
            self.network.run_command(index, Command::ReleaseFloor);
        }
        self.network.advance_s(25);
        let reference = &self.network.hosts[self.presenter].view;
        let questions = Vec::from_iter(reference.questions.iter().map(|question| &*question.text));
        let replies = Vec::from_iter(reference.replies.iter().map(|reply| &*reply.text));
        let poll = reference.poll.as_ref().map(|poll| (poll.id, poll.phase));
        let expected = &self.expected;
        let context = format!(
            "{questions:?} {replies:?} {poll:?}, not {expected:?}: {:#?}",
            self.log
        );
        let is_shown = |text: &String| questions.contains(&&**text) || replies.contains(&&**text);
        assert!(
            expected
                .questions
                .iter()
                .chain(&expected.replies)
                .all(is_shown),
            "an entry is lost: {context}"
        );
        assert!(
            !self.removed_texts.iter().any(is_shown),
            "a removed entry is shown: {context}"
        );
        assert!(
            expected.poll.is_none() || poll == expected.poll,
            "the poll differs: {context}"
        );
        assert!(
            poll.is_none_or(|(id, _)| !self.removed_poll_ids.contains(&id)),
            "a removed poll is shown: {context}"
        );
        for Host { name, view, .. } in &self.network.hosts {
            let title = expected.title.as_deref().unwrap_or(&reference.title);
            assert_eq!(
                (&view.questions, &view.replies, &view.poll, &*view.title),
                (
                    &reference.questions,
                    &reference.replies,
                    &reference.poll,
                    title
                ),
                "{name} disagrees: {context}"
            );
            let statuses = view.own_questions.iter().map(|own| own.status);
            assert!(
                statuses.into_iter().all(|status| matches!(
                    status,
                    QuestionStatus::Queued | QuestionStatus::Dismissed
                )),
                "{name} has an unsent question: {context}"
            );
        }
    }
}

fn run_history(seed: u64) {
    let mut history = History {
        network: Network::start(),
        rng: ChaCha8Rng::seed_from_u64(seed),
        presenter: LECTURER,
        expected: Expected::default(),
        removed_texts: Vec::new(),
        removed_poll_ids: Vec::new(),
        text_count: 0,
        log: vec![format!("seed {seed}")],
    };
    // A station stores and returns entries only once its user has used the channel.
    for index in 0..4 {
        history
            .network
            .run_command(index, Command::AskQuestion(String::new()));
    }
    history
        .network
        .run_chair_command(LECTURER, ChairCommand::ClearQuestions(None));
    for _ in 0..STEP_COUNT {
        match history.rng.random_range(0..20) {
            0..9 => history.change_entries(),
            9..14 => history.toggle_fault(),
            14..19 => history.change_presenter(),
            _ => history.check_stations(),
        }
    }
    history.check_stations();
}

#[test]
fn station_without_a_title_adopts_one_that_it_saw_replaced() {
    [1003, 3075].into_iter().for_each(run_history);
}

#[test]
fn random_histories_lose_no_entry_and_bring_none_back() {
    let seeds = std::env::var("LECTERN_SEEDS").map_or(DEFAULT_SEEDS, |text| {
        let (first, end) = text.split_once("..").expect("LECTERN_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| run_history(seed)).is_err();
    assert_eq!(
        Vec::from_iter(seeds.filter(has_failed)),
        [0; 0],
        "these seeds failed"
    );
}
