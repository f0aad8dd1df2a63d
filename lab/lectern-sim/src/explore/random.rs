//! Random fault scenarios.

use std::time::Duration;

use lectern_trace::scenario::{Action, ChannelSettings, Profile, Scenario};
use lectern_types::MediaSet;
use lectern_types::limits::SLOT_COUNT;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::Generator;
use super::lesson::add_lesson;
use super::restarts::add_crash_loop;
use super::seminar::add_seminar_events;
use super::storage::{add_file_transfers, assign_disks};

/// A storm can excuse every sample of a few short grants, so one more speaker follows for this long.
const STORM_EXTENSION: Duration = Duration::from_secs(20);

/// Returns the random fault scenario of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let station_count = if rng.random_bool(0.02) {
        rng.random_range(11..=30)
    } else {
        rng.random_range(2..=10)
    };
    let duration = Duration::from_secs(rng.random_range(20..=50));
    let mut generator = Generator {
        scenario: Scenario::new(seed, duration, station_count),
        speaker_count: rng
            .random_range(1..=station_count)
            .max(rng.random_range(1..=station_count)),
        rng,
    };
    generator.scenario.channel = generator.draw_channel();
    generator.scenario.stations = generator.draw_station_settings();
    generator.add_initial_events();
    generator.add_random_events();
    let needs_extension = generator.scenario.channel.fade_gap_s
        == ChannelSettings::from(Profile::Storm).fade_gap_s
        && generator.speaker_count <= SLOT_COUNT;
    if needs_extension {
        generator.scenario.duration += STORM_EXTENSION;
    }
    generator.add_restarting_receivers();
    if needs_extension {
        generator.add_speaker(duration);
    }
    generator.add_questions();
    generator.add_decks();
    add_seminar_events(&mut generator);
    add_file_transfers(&mut generator);
    assign_disks(&mut generator);
    add_crash_loop(&mut generator);
    add_lesson(&mut generator);
    generator.scenario.events.sort_by_key(|event| event.time);
    generator.scenario
}

/// Removes all media and the pointer from `scenario`, and keeps its requests and faults.
pub fn remove_media(scenario: &mut Scenario) {
    scenario.events.retain_mut(|event| match &mut event.action {
        Action::RequestFloor {
            media,
            screen,
            is_live,
            input,
            ..
        } => {
            (*media, *screen, *is_live, *input) = (MediaSet::default(), None, None, None);
            true
        }
        Action::SetScreen { .. } | Action::ShowPage { .. } | Action::MovePointer { .. } => false,
        _ => true,
    });
}
