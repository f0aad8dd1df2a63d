//! Recording stations, and outages that outlast every live repair.

use lectern_trace::scenario::{Action, Disk};
use rand::Rng;

use super::generator::Generator;

/// The share of the scenarios in which the stations record.
const RECORDING_PROBABILITY: f64 = 0.3;
/// The share of those that have up to three repairers.
const REPAIRER_PROBABILITY: f64 = 0.4;
/// The share of those that have a long outage.
const LONG_OUTAGE_PROBABILITY: f64 = 0.4;

/// A long outage extends the run by its own length twice, so that its repair takes part.
pub(super) fn add_lesson(generator: &mut Generator) {
    if !generator.rng.random_bool(RECORDING_PROBABILITY) {
        return;
    }
    generator.scenario.stations.is_recording = true;
    if generator.rng.random_bool(REPAIRER_PROBABILITY) {
        generator.scenario.stations.repairer =
            generator.draw_stations().iter().copied().take(3).collect();
    }
    if !generator.rng.random_bool(LONG_OUTAGE_PROBABILITY) {
        return;
    }
    let (duration, link) = (generator.draw_duration(15.0..60.0), generator.draw_link());
    let power_cut = Action::Kill {
        restart_after: Some(duration),
        disk: Disk::Own,
    };
    let action = generator.choose_uniform(&[
        Action::Cut { duration, link },
        Action::Fade { duration, link },
        Action::Pause { duration },
        power_cut,
    ]);
    let (time, stations) = (generator.draw_event_time(), generator.draw_stations());
    generator.add_event(time, stations.iter().copied(), action);
    generator.scenario.duration += 2 * duration;
}
