//! The distributions of the profiles `monsoon` and `grid`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lectern_trace::LinkFault;
use lectern_trace::scenario::{
    Action, Disk, Link, RainOutage, RainOutages, Scenario, Step, Timeline,
};

const DAY_S: f64 = 86_400.0;

fn parse_scenario(station_count: usize, duration_s: f64, channel: &str) -> Scenario {
    let text = format!(
        "duration_s = {duration_s}\nstation_count = {station_count}\nchannel = {{ {channel} }}"
    );
    Scenario::parse(&text).unwrap()
}

fn list_rain_outages(scenario: &Scenario, duration_s: f64) -> Vec<RainOutage> {
    RainOutages::new(&scenario.channel, scenario.seed, scenario.station_count)
        .take_while(|outage| outage.start.as_secs_f64() < duration_s)
        .collect()
}

/// Returns the total length of the outages that are longer than `min_s`.
fn sum_outage_seconds(outages: &[RainOutage], min_s: f64) -> f64 {
    let lengths = outages.iter().map(|outage| outage.duration.as_secs_f64());
    lengths.filter(|&length| length > min_s).sum()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual - expected).abs() <= tolerance,
        "{actual} is not within {tolerance} of {expected}"
    );
}

#[test]
fn monsoon_has_the_outage_time_and_lengths_of_a_tropical_link() {
    let duration_s = 2000.0 * DAY_S;
    let scenario = parse_scenario(50, 1.0, r#"profile = "monsoon""#);
    let outages = list_rain_outages(&scenario, duration_s);
    assert!(outages.is_sorted());
    let total_s = sum_outage_seconds(&outages, 0.0);
    assert_near(100.0 * total_s / (50.0 * duration_s), 0.3, 0.03);
    for (min_s, expected_percent) in [(1.0, 99.9), (10.0, 97.0), (60.0, 80.0), (600.0, 30.0)] {
        let percent = 100.0 * sum_outage_seconds(&outages, min_s) / total_s;
        assert_near(percent, expected_percent, 1.5);
    }
}

#[test]
fn back_to_back_storms_each_cover_a_contiguous_fifth_of_the_stations() {
    let scenario = parse_scenario(150, 1.0, r#"profile = "monsoon", is_back_to_back = true"#);
    let outages = list_rain_outages(&scenario, 100.0 * 1800.0);
    let mut storms = BTreeMap::<_, BTreeSet<_>>::new();
    for outage in &outages {
        let stations = storms.entry(outage.start.as_secs() / 1800).or_default();
        stations.insert(outage.station_index);
    }
    assert_eq!(storms.len(), 100);
    let first_indices = BTreeSet::from_iter(storms.values().map(|stations| {
        assert!(stations.len() >= 27, "{stations:?}");
        let covers_all = |first| {
            stations
                .iter()
                .all(|index| (index + 150 - first) % 150 < 30)
        };
        (0..150).find(|&first| covers_all(first)).unwrap()
    }));
    assert!(first_indices.len() > 50);
    // The outages that outlast their storm add 1.3 points to the 10% within it.
    let percent = 100.0 * sum_outage_seconds(&outages, 0.0) / (150.0 * 100.0 * 1800.0);
    assert_near(percent, 11.3, 0.5);
}

#[test]
fn grid_cuts_the_power_of_the_groups_without_batteries() {
    let (mut group_count, mut cut_count, mut downtime_s) = (0.0, 0.0, 0.0);
    for seed in 0..10 {
        let scenario = Scenario {
            seed,
            ..parse_scenario(10_000, DAY_S, r#"profile = "grid""#)
        };
        let mut groups = BTreeSet::new();
        for event in scenario.draw_outage_events() {
            assert_eq!((event.stations.len(), event.stations[0] % 10), (10, 0));
            if let Action::Kill {
                restart_after: Some(length),
                disk: Disk::Own,
            } = event.action
            {
                assert!(length.as_secs() <= 8 * 3600);
                groups.insert(event.stations[0]);
                cut_count += 1.0;
                downtime_s += length.as_secs_f64();
            }
        }
        group_count += groups.len() as f64;
    }
    // A group without batteries has no cut in a day with the probability e^-3.
    let affected_group_count = group_count / (1.0 - f64::exp(-3.0));
    assert_near(affected_group_count / 10_000.0, 0.4, 0.015);
    assert_near(cut_count / affected_group_count, 2.8, 0.1);
    assert_near(100.0 * downtime_s / affected_group_count / DAY_S, 7.7, 0.4);
}

#[test]
fn timeline_restarts_a_station_20_s_before_its_link_and_ends_outages_at_outage_end_s() {
    let channel =
        r#"profile = "grid", monsoon_gap_s = 1, is_back_to_back = true, outage_end_s = 900"#;
    let scenario = parse_scenario(100, 2000.0, channel);
    assert_eq!(Scenario::parse(&scenario.to_toml()).unwrap(), scenario);
    let (mut timeline, end) = (Timeline::new(&scenario), Duration::from_secs(900));
    let (mut cut_ends, mut fade_count, mut start_count) = (BTreeMap::new(), 0, 0);
    while let Some(timed) = timeline.poll_step(scenario.duration) {
        assert!(timed.time <= end && timed.refusal.is_none(), "{timed:?}");
        match timed.step {
            Step::LinkFault(LinkFault::Fade(Link::Both), duration) => {
                assert!(timed.time + duration <= end);
                fade_count += 1;
            }
            Step::LinkFault(LinkFault::Cut(Link::Both), duration) => {
                cut_ends.insert(timed.station_index, timed.time + duration);
            }
            Step::Start(setup) => {
                let expected_end = timed.time + Duration::from_secs(20);
                assert_eq!(cut_ends.remove(&timed.station_index), Some(expected_end));
                assert_eq!(setup.disk, Disk::Own);
                start_count += 1;
            }
            step => assert_eq!(step, Step::Kill),
        }
    }
    assert!(cut_ends.is_empty() && fade_count > 50 && start_count >= 20);
}

#[test]
fn other_profiles_have_no_long_outages() {
    let scenario = parse_scenario(100, DAY_S, r#"profile = "storm", is_back_to_back = true"#);
    assert_eq!(scenario.draw_outage_events(), []);
}
