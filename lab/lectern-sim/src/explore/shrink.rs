//! Reduces a failing scenario to one in which no single simplification preserves the failure.

use std::time::Duration;

use lectern_trace::scenario::{Action, ChannelSettings, Disk, Profile, Scenario, ScenarioEvent};
use lectern_types::MediaSet;

/// Returns the simplest variant of `scenario` found for which `is_failing` holds.
pub fn shrink_scenario(
    scenario: &Scenario,
    mut is_failing: impl FnMut(&Scenario) -> bool,
) -> Scenario {
    let mut smallest = scenario.clone();
    let mut candidates = list_simplifications(&smallest);
    let (mut index, mut rejection_count) = (0, 0);
    while rejection_count < candidates.len() {
        index %= candidates.len();
        if is_failing(&candidates[index]) {
            smallest = candidates.swap_remove(index);
            candidates = list_simplifications(&smallest);
            rejection_count = 0;
        } else {
            index += 1;
            rejection_count += 1;
        }
    }
    smallest
}

/// Returns every scenario that is one step simpler, with the largest steps first.
fn list_simplifications(scenario: &Scenario) -> Vec<Scenario> {
    let mut candidates = Vec::new();
    let mut add_candidate = |edit: &dyn Fn(&mut Scenario)| {
        let mut candidate = scenario.clone();
        edit(&mut candidate);
        if candidate != *scenario
            && !candidate.duration.is_zero()
            && !candidates.contains(&candidate)
        {
            candidates.push(candidate);
        }
    };
    for seconds in [8, 2] {
        add_candidate(&|candidate| {
            candidate.duration = scenario
                .duration
                .saturating_sub(Duration::from_secs(seconds))
        });
    }
    for station in (0..scenario.station_count).rev() {
        add_candidate(&|candidate| {
            candidate
                .events
                .retain(|event| *event.stations != [station])
        });
    }
    for index in (0..scenario.events.len()).rev() {
        add_candidate(&|candidate| drop(candidate.events.remove(index)));
    }
    let used_count = scenario
        .events
        .iter()
        .map(get_highest_station)
        .max()
        .unwrap_or(0)
        + 1;
    for count in [
        used_count,
        used_count + 1,
        used_count.max(scenario.station_count - 1),
    ] {
        add_candidate(&|candidate| candidate.station_count = count.min(scenario.station_count));
    }
    for channel in list_simpler_channels(scenario.channel) {
        add_candidate(&|candidate| candidate.channel = channel);
    }
    add_candidate(&|candidate| candidate.stations = Default::default());
    for (index, event) in scenario.events.iter().enumerate() {
        for simpler_event in list_simpler_events(event) {
            add_candidate(&|candidate| candidate.events[index] = simpler_event.clone());
        }
    }
    candidates
}

fn get_highest_station(event: &ScenarioEvent) -> usize {
    let other_station = match event.action {
        Action::ReleasePresenter { to } => to,
        Action::Start { clone_of, disk_of } => clone_of.max(disk_of),
        Action::Kill {
            disk: Disk::CopyOf(other),
            ..
        } => Some(other),
        _ => None,
    };
    event
        .stations
        .last()
        .copied()
        .max(other_station)
        .unwrap_or(0)
}

fn list_simpler_channels(channel: ChannelSettings) -> impl Iterator<Item = ChannelSettings> {
    let resets: [fn(&mut ChannelSettings, ChannelSettings); 11] = [
        |channel, clear| *channel = clear,
        |channel, clear| channel.loss_percent = clear.loss_percent,
        |channel, clear| channel.fade_gap_s = clear.fade_gap_s,
        |channel, clear| channel.uplink_fade_gap_s = clear.uplink_fade_gap_s,
        |channel, clear| channel.duplicate_percent = clear.duplicate_percent,
        |channel, clear| channel.reorder_percent = clear.reorder_percent,
        |channel, clear| channel.corrupt_percent = clear.corrupt_percent,
        |channel, clear| channel.collision = clear.collision,
        |channel, clear| channel.slot_rate_kbps = clear.slot_rate_kbps,
        |channel, clear| channel.delay_ms = clear.delay_ms,
        |channel, clear| channel.jitter_ms = clear.jitter_ms,
    ];
    resets.into_iter().map(move |reset_keys| {
        let mut simpler_channel = channel;
        reset_keys(&mut simpler_channel, Profile::Clear.into());
        simpler_channel
    })
}

fn list_simpler_events(event: &ScenarioEvent) -> Vec<ScenarioEvent> {
    let mut events = vec![ScenarioEvent {
        spread: Duration::ZERO,
        ..event.clone()
    }];
    if event.stations.len() > 1 {
        events.extend(event.stations.iter().map(|removed| {
            ScenarioEvent {
                stations: event
                    .stations
                    .iter()
                    .copied()
                    .filter(|index| index != removed)
                    .collect(),
                ..event.clone()
            }
        }));
    }
    let actions = list_simpler_actions(&event.action).into_iter();
    events.extend(actions.map(|action| ScenarioEvent {
        action,
        ..event.clone()
    }));
    events
}

fn list_simpler_actions(action: &Action) -> Vec<Action> {
    match *action {
        Action::RequestFloor {
            media,
            ref camera,
            ref screen,
            is_live,
            input,
            hold,
        } => {
            let create_request = |media, screen, hold| Action::RequestFloor {
                media,
                camera: camera.clone(),
                screen,
                is_live,
                input,
                hold,
            };
            let subsets = media
                .iter()
                .map(|removed| MediaSet::from_iter(media.iter().filter(|&kind| kind != removed)));
            subsets
                .map(|subset| create_request(subset, screen.clone(), hold))
                .chain([
                    create_request(media, None, hold),
                    create_request(media, screen.clone(), None),
                ])
                .collect()
        }
        Action::Kill { restart_after, .. } => [None, restart_after]
            .map(|restart_after| Action::Kill {
                restart_after,
                disk: Disk::Empty,
            })
            .into(),
        Action::Start { .. } => vec![Action::Start {
            clone_of: None,
            disk_of: None,
        }],
        _ => Vec::new(),
    }
}
