//! The random actions of a presenter that chairs, and of the users that respond.

use std::time::Duration;

use lectern_trace::scenario::{Action, ScenarioEvent, SeminarAction, StationSet};
use lectern_types::PollPhase;
use lectern_types::limits::{MAX_POLL_OPTION_COUNT, MAX_REPLY_BYTES, MAX_VOTE_COUNT};
use rand::Rng;

use super::generator::Generator;

/// The share of the scenarios in which the presenter chairs.
const CHAIRING_PROBABILITY: f64 = 0.35;

const EPISODES: [fn(&mut Generator); 6] = [
    add_poll,
    add_call,
    add_speaker_request,
    add_reservation,
    add_queue_actions,
    add_end,
];

pub(super) fn add_seminar_events(generator: &mut Generator) {
    if !generator.rng.random_bool(CHAIRING_PROBABILITY) {
        return;
    }
    generator.add_event(
        Duration::ZERO,
        0..generator.speaker_count,
        Action::RequestPresenter,
    );
    for add_episode in EPISODES {
        for _ in 0..generator.choose_weighted(&[(0, 4), (1, 3), (2, 1)]) {
            add_episode(generator);
        }
    }
}

/// The presenter is unknown in advance, so all speakers try, and all but one are refused.
fn add_presenter_action(generator: &mut Generator, time: Duration, action: SeminarAction) {
    generator.add_event(time, 0..generator.speaker_count, Action::Seminar(action));
}

/// Adds `action` with `probability`, some time after `time`, and returns that later time.
fn add_later_presenter_action(
    generator: &mut Generator,
    time: Duration,
    probability: f64,
    action: SeminarAction,
) -> Duration {
    let time = time + generator.draw_fault_duration();
    if generator.rng.random_bool(probability) {
        add_presenter_action(generator, time, action);
    }
    time
}

fn add_response(
    generator: &mut Generator,
    time: Duration,
    stations: StationSet,
    action: SeminarAction,
) {
    let event = ScenarioEvent {
        time: time + generator.draw_duration(0.3..3.0),
        stations,
        spread: generator.draw_fault_duration(),
        action: Action::Seminar(action),
    };
    generator.scenario.events.push(event);
}

/// Stations answer more than once, so that some do so again after a restart.
fn add_poll(generator: &mut Generator) {
    let mut time = generator.draw_event_time();
    let option_count = generator.rng.random_range(2..=MAX_POLL_OPTION_COUNT);
    let opening = generator.choose_uniform(&[
        SeminarAction::OpenPoll { option_count },
        SeminarAction::OpenRollCall,
    ]);
    add_presenter_action(generator, time, opening);
    for _ in 0..generator.rng.random_range(1..=3) {
        let everyone = (0..generator.scenario.station_count).collect();
        let subset = generator.draw_stations();
        let stations = generator.choose_uniform(&[everyone, subset]);
        let vote_count = generator.draw_size(MAX_VOTE_COUNT).max(1);
        add_response(
            generator,
            time,
            stations,
            SeminarAction::AnswerPoll { vote_count },
        );
        time += generator.draw_fault_duration();
    }
    for phase in [PollPhase::Closed, PollPhase::Published, PollPhase::Removed] {
        time =
            add_later_presenter_action(generator, time, 0.5, SeminarAction::SetPollPhase { phase });
    }
}

fn add_call(generator: &mut Generator) {
    let (time, stations) = (generator.draw_event_time(), generator.draw_stations());
    generator.add_event(
        time,
        stations.iter().copied(),
        Action::AskQuestion { bytes: 0 },
    );
    let time = add_later_presenter_action(
        generator,
        time + Duration::from_secs(2),
        1.0,
        SeminarAction::CallOn,
    );
    add_response(generator, time, stations, SeminarAction::AcceptCall);
}

/// The request comes early, so that its countdown can run out within the scenario.
fn add_speaker_request(generator: &mut Generator) {
    let time = generator.draw_duration(5.0..12.0);
    let request = generator.choose_uniform(&[
        SeminarAction::AskToMute { slot: None },
        SeminarAction::AskToRelease { slot: None },
    ]);
    add_presenter_action(generator, time, request);
    let duration = generator.choose_weighted(&[(0, 1), (14, 1), (30, 4)]);
    let duration = Duration::from_secs(duration);
    add_presenter_action(generator, time, SeminarAction::OpenConsole { duration });
    add_later_presenter_action(generator, time, 0.2, SeminarAction::DeclineCountdown);
}

fn add_reservation(generator: &mut Generator) {
    let time = generator.draw_event_time();
    add_presenter_action(generator, time, SeminarAction::ReserveSlot);
    add_later_presenter_action(generator, time, 0.4, SeminarAction::UnreserveSlot);
}

fn add_queue_actions(generator: &mut Generator) {
    let (mut time, stations) = (generator.draw_event_time(), generator.draw_stations());
    generator.add_event(
        time,
        stations.iter().copied(),
        Action::AskQuestion { bytes: 80 },
    );
    let bytes = generator.draw_size(MAX_REPLY_BYTES).max(1);
    for _ in 0..2 {
        let dismissal = generator.choose_uniform(&[
            SeminarAction::ReplyToQuestion { bytes },
            SeminarAction::ClearQuestions,
        ]);
        time = add_later_presenter_action(generator, time, 1.0, dismissal);
        time = add_later_presenter_action(generator, time, 0.7, SeminarAction::UndoDismissal);
    }
}

fn add_end(generator: &mut Generator) {
    let time = generator.draw_event_time();
    let time = add_later_presenter_action(generator, time, 0.6, SeminarAction::EndSeminar);
    add_later_presenter_action(generator, time, 0.7, SeminarAction::StartSeminar);
}
