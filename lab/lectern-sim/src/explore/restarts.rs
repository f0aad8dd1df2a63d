//! Crashes of speakers whose clients ask again, so that they may resume their grants.

use std::time::Duration;

use lectern_trace::scenario::{Action, Disk};
use rand::Rng;

use super::generator::Generator;

/// The share of the scenarios that have such crashes.
const CRASH_PROBABILITY: f64 = 0.3;
/// Lets the limit for a question after the last crash expire.
const QUESTION_EXTENSION: Duration = Duration::from_secs(25);

/// Adds up to four crashes in a row, soon after another event, each with its own choice of disk.
pub(super) fn add_crash_loop(generator: &mut Generator) {
    if !generator.rng.random_bool(CRASH_PROBABILITY) {
        return;
    }
    let speakers = Vec::from_iter(0..generator.speaker_count);
    let speaker = generator.choose_uniform(&speakers);
    let stations = generator.choose_weighted(&[(vec![speaker], 2), (speakers, 1)]);
    let event_times = Vec::from_iter(generator.scenario.events.iter().map(|event| event.time));
    let mut time = generator.choose_uniform(&event_times);
    for _ in 0..generator.rng.random_range(1..=4) {
        time += generator.draw_fault_duration();
        let delay_range_s = generator.choose_uniform(&[0.0..0.4, 0.4..4.6, 4.6..5.1]);
        let delay = generator.draw_duration(delay_range_s);
        // Until its client asks, the new process may hear a rival.
        let restart_after = Some(generator.choose_uniform(&[delay, Duration::ZERO]));
        if time + delay >= generator.get_event_deadline() {
            break;
        }
        let cloned_disk = Disk::CopyOf(generator.draw_station());
        let disk = generator.choose_weighted(&[(Disk::Own, 4), (Disk::Empty, 1), (cloned_disk, 1)]);
        generator.add_event(
            time,
            stations.clone(),
            Action::Kill {
                restart_after,
                disk,
            },
        );
        time += delay;
        let role_request = generator.draw_optional(0.7, |_| Action::RequestPresenter);
        for action in [generator.draw_floor_request()]
            .into_iter()
            .chain(role_request)
        {
            generator.add_event(time, stations.clone(), action);
        }
    }
    // A resumed presenter must still give time slots to a station that holds no slot.
    let (time, asker) = (
        generator.get_event_deadline(),
        generator.scenario.station_count,
    );
    generator.scenario.station_count += 1;
    generator.scenario.duration += QUESTION_EXTENSION;
    generator.add_event(time, [asker], Action::AskQuestion { bytes: 80 });
}
