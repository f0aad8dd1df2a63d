//! Selects the stations to observe.

use std::collections::BTreeMap;

use lectern_trace::scenario::Scenario;

const OBSERVED_STATION_COUNT: usize = 8;

/// Returns up to eight of `candidates`, with as many different histories as possible.
///
/// Stations that take part in the same events form a group, and the groups take turns. Stations
/// that do not start before the end of the run come last. A transcoding station is always added.
pub fn select_stations(scenario: &Scenario, candidates: &[usize]) -> Vec<usize> {
    let mut event_indices = vec![Vec::new(); scenario.station_count];
    for (event_index, event) in scenario.events.iter().enumerate() {
        event
            .stations
            .iter()
            .for_each(|&index| event_indices[index].push(event_index));
    }
    let is_started = scenario.find_started_stations();
    let mut group_sizes = BTreeMap::new();
    let mut stations = candidates.to_vec();
    stations.sort_by_cached_key(|&index| {
        let rank = group_sizes
            .entry((is_started[index], &event_indices[index]))
            .or_insert(0);
        *rank += 1;
        (!is_started[index], *rank)
    });
    stations.truncate(OBSERVED_STATION_COUNT);
    let is_missing = |index: &usize| candidates.contains(index) && !stations.contains(index);
    stations.extend(scenario.stations.transcoding_station.filter(is_missing));
    stations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_listeners_and_late_joiners_are_all_observed() {
        let scenario = Scenario::parse(
            r#"duration_s = 60
            station_count = 150
            event = [{ at_s = 0, stations = "0-3", action = "request_floor" },
                { at_s = 70, stations = "4-9", action = "start" },
                { at_s = 9, stations = "100-149", action = "start" }]"#,
        );
        let stations = select_stations(&scenario.unwrap(), &Vec::from_iter(0..150));
        assert_eq!(stations, [0, 10, 100, 1, 11, 101, 2, 12]);
    }
}
