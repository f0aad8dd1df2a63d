//! The scenarios of `scenarios/links` in the simulator: modems and paths that differ from the default.

mod support;

use lectern_check::Report;
use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::{Action, Profile};
use lectern_types::{CodecChoice, MediaKind};
use support::run::{assert_seeds_pass, iter_codec_variants, load_scenario};

/// Asserts that every promise holds in each codec, and that each metric is within its range.
fn assert_metrics(name: &str, limits: &[(&str, std::ops::Range<f64>)]) {
    let _cores = support::reserve_cores(1);
    for scenario in iter_codec_variants(load_scenario(&format!("links/{name}"))) {
        let report = simulate_and_check(&scenario).unwrap();
        assert!(report.passed, "{:#?}", report.violations);
        for (metric, range) in limits {
            let value = report.get_metric(metric).unwrap();
            assert!(range.contains(&value), "{metric} is {value}");
        }
    }
}

#[test]
fn known_issue_h264_loses_over_3_percent_of_video_in_a_fall_to_2000_kbps() {
    let _cores = support::reserve_cores(1);
    let mut scenario = load_scenario("links/capacity-fall");
    scenario.stations.codec = CodecChoice::H264;
    let report = simulate_and_check(&scenario).unwrap();
    let loss_percent = report.get_metric("video_loss_percent").unwrap();
    assert!((3.0..3.5).contains(&loss_percent), "{loss_percent}%");
}

/// The video loss of one seed ranges from 2% to 4%, and changes with the size of any packet.
#[test]
fn slot_that_falls_to_2000_kbps_keeps_audio_and_slides() {
    let _cores = support::reserve_cores(1);
    for mut scenario in iter_codec_variants(load_scenario("links/capacity-fall")) {
        let loss_percents = [1, 2, 3, 4].map(|seed| {
            scenario.seed = seed;
            let report = simulate_and_check(&scenario).unwrap();
            assert!(report.passed, "{:#?}", report.violations);
            assert!(report.get_metric("screen_psnr_min_db").unwrap() >= 32.0);
            report.get_metric("video_loss_percent").unwrap()
        });
        let mean_percent = loss_percents.iter().sum::<f64>() / 4.0;
        assert!(mean_percent < 3.0, "video losses: {loss_percents:?}");
    }
}

/// Returns the report of `links/capacity-collapse` with a fall to `rate_kbps` and the sources `media`.
fn simulate_collapse(rate_kbps: u32, profile: Profile, media: &[MediaKind], seed: u64) -> Report {
    let mut scenario = load_scenario("links/capacity-collapse");
    (scenario.seed, scenario.channel) = (seed, profile.into());
    for event in &mut scenario.events {
        match &mut event.action {
            Action::SetSlotRate { slot_rate_kbps, .. } => *slot_rate_kbps = rate_kbps,
            Action::RequestFloor { media: sources, .. } => {
                *sources = media.iter().copied().collect()
            }
            _ => {}
        }
    }
    let report = simulate_and_check(&scenario).unwrap();
    assert!(
        report.passed,
        "{rate_kbps} kbit/s: {:#?}",
        report.violations
    );
    report
}

#[test]
fn collapsed_slot_keeps_sound_and_pages_and_its_camera_returns() {
    let _cores = support::reserve_cores(1);
    for rate_kbps in [200, 250, 300, 500, 750] {
        let report = simulate_collapse(rate_kbps, Profile::Clear, &MediaKind::ALL, 1);
        for (metric, limit) in [
            ("slowed_audio_loss_percent", 1.0),
            ("slowed_screen_delay_max_ms", 2000.0),
            ("video_return_max_ms", 3000.0),
        ] {
            let value = report.get_metric(metric).unwrap();
            assert!(value < limit, "{metric} is {value} at {rate_kbps} kbit/s");
        }
    }
}

#[test]
fn collapsed_slot_in_rain_loses_under_2_points_of_sound_beyond_the_floor() {
    let _cores = support::reserve_cores(1);
    for rate_kbps in [200, 300, 500] {
        let excess_percents = [1, 2, 3].map(|seed| {
            let report = simulate_collapse(rate_kbps, Profile::Rain, &MediaKind::ALL, seed);
            let [loss, floor] = ["loss", "loss_floor"]
                .map(|name| report.get_metric(&format!("slowed_audio_{name}_percent")));
            loss.unwrap() - floor.unwrap()
        });
        let mean_percent = excess_percents.iter().sum::<f64>() / 3.0;
        assert!(
            mean_percent < 2.0,
            "{excess_percents:?} at {rate_kbps} kbit/s"
        );
    }
}

#[test]
fn collapse_is_followed_through_30_ms_of_jitter() {
    let _cores = support::reserve_cores(1);
    let mut scenario = load_scenario("links/capacity-collapse");
    scenario.channel.jitter_ms = 30.0;
    for seed in 1..=3 {
        scenario.seed = seed;
        let report = simulate_and_check(&scenario).unwrap();
        let loss_percent = report.get_metric("slowed_audio_loss_percent").unwrap();
        assert!(loss_percent < 1.0, "{loss_percent}% with seed {seed}");
    }
}

#[test]
#[should_panic(expected = "audio_playout")]
fn known_issue_station_that_starts_in_a_fall_of_capacity_plays_late_sound() {
    assert_seeds_pass(load_scenario("links/join-in-a-fall"), 1..=1);
}

#[test]
fn speaker_with_only_audio_follows_a_collapse() {
    let _cores = support::reserve_cores(1);
    for rate_kbps in [200, 300, 400] {
        let report = simulate_collapse(rate_kbps, Profile::Clear, &[MediaKind::Audio], 1);
        let loss_percent = report.get_metric("slowed_audio_loss_percent").unwrap();
        assert!(loss_percent < 1.0, "{loss_percent}% at {rate_kbps} kbit/s");
    }
}

#[test]
fn speaker_with_only_audio_follows_the_return_of_its_capacity() {
    assert_seeds_pass(load_scenario("links/capacity-return"), 1..=2);
}

#[test]
fn path_mtu_of_1280_bytes_carries_all_media() {
    assert_metrics(
        "small-mtu",
        &[
            ("video_loss_percent", 0.0..0.5),
            ("join_max_ms", 0.0..2000.0),
        ],
    );
}

#[test]
fn burst_delivery_carries_all_media() {
    assert_metrics(
        "burst-delivery",
        &[
            ("audio_loss_percent", 0.0..0.5),
            ("video_loss_percent", 0.0..0.5),
        ],
    );
}

#[test]
fn jitter_of_100_ms_carries_all_media() {
    assert_metrics(
        "high-jitter",
        &[
            ("audio_loss_percent", 0.0..1.0),
            ("video_loss_percent", 0.0..0.5),
        ],
    );
}

/// Returns `audio_loss_percent` of `links/NAME` in each codec. Only the turn's first second, which
/// precedes the sender's echo reports, may break a promise.
fn measure_settled_audio_loss(name: &str) -> Vec<f64> {
    let _cores = support::reserve_cores(1);
    let scenarios = iter_codec_variants(load_scenario(&format!("links/{name}")));
    Vec::from_iter(scenarios.map(|scenario| {
        let report = simulate_and_check(&scenario).unwrap();
        for violation in &report.violations {
            let is_at_start = violation.check == "media_continuity" && violation.time_s < 6.5;
            assert!(is_at_start, "{violation:#?}");
        }
        report.get_metric("audio_loss_percent").unwrap()
    }))
}

#[test]
fn jitter_of_100_ms_costs_no_audio_that_arrives_in_time() {
    let loss_percents = measure_settled_audio_loss("jitter-at-default-delay");
    assert!(
        loss_percents.iter().all(|&loss| loss < 1.0),
        "{loss_percents:?}"
    );
}

#[test]
fn delivery_every_100_ms_in_rain_costs_under_6_percent_of_the_audio() {
    let loss_percents = measure_settled_audio_loss("bursts-at-default-delay");
    assert!(
        loss_percents.iter().all(|&loss| loss < 6.0),
        "{loss_percents:?}"
    );
}

#[test]
#[should_panic(expected = "media_continuity")]
fn known_issue_turn_loses_its_first_sound_behind_bursts_of_100_ms() {
    assert_seeds_pass(load_scenario("links/bursts-at-default-delay"), 1..=1);
}

#[test]
fn h264_encoders_follow_heavy_loss_and_av1_keeps_its_rates() {
    let _cores = support::reserve_cores(1);
    let measure_means = |codec, loss_percent| {
        let mut scenario = load_scenario("links/heavy-loss");
        (scenario.stations.codec, scenario.channel.loss_percent) =
            (codec, [loss_percent; 2].into());
        let reports = [1, 2, 3].map(|seed| {
            scenario.seed = seed;
            simulate_and_check(&scenario).unwrap()
        });
        ["video_loss_percent", "video_kbps"].map(|name| {
            let values = reports
                .iter()
                .map(|report| report.get_metric(name).unwrap());
            values.sum::<f64>() / 3.0
        })
    };
    for (loss_percent, limit_percent) in [(10.0, 3.0), (20.0, 8.0)] {
        let [video_percent, _] = measure_means(CodecChoice::H264, loss_percent);
        assert!(
            video_percent < limit_percent,
            "{video_percent}% of the video at {loss_percent}%"
        );
    }
    assert!(measure_means(CodecChoice::H264, 5.0)[1] > 1400.0);
    let [rain_kbps, heavy_kbps] = [5.0, 10.0].map(|loss| measure_means(CodecChoice::Av1, loss)[1]);
    assert!(
        heavy_kbps > 0.95 * rain_kbps,
        "{heavy_kbps} of {rain_kbps} kbit/s"
    );
}

#[test]
fn idle_packets_give_a_joiner_its_first_page_sooner() {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(&load_scenario("links/first-screen")).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    // The page's regular refresh alone takes 1 s.
    let delay_ms = report.get_metric("first_screen_p50_ms").unwrap();
    assert!(delay_ms < 500.0, "first_screen_p50_ms is {delay_ms}");
}

#[test]
fn control_traffic_scales_with_the_slot() {
    assert_seeds_pass(load_scenario("links/small-slot"), 1..=5);
}

#[test]
fn holder_keeps_its_control_share_at_1250_kbps() {
    assert_seeds_pass(load_scenario("links/smallest-slot"), 1..=5);
}

#[test]
fn labels_arrive_in_time_beside_256_rectangles_at_2250_kbps() {
    assert_seeds_pass(load_scenario("links/small-slot-labels"), 1..=3);
}

#[test]
fn unheard_presenter_yields_in_time_at_the_longest_announcement_interval() {
    let mut scenario = load_scenario("arbitration/superseded-presenter-cut");
    scenario.channel.slot_rate_kbps = 1750;
    assert_seeds_pass(scenario, 1..=12);
}

#[test]
fn no_echo_holder_keeps_audio_screen_and_pointer_on_air() {
    assert_seeds_pass(load_scenario("links/blind-holder"), 1..=3);
}

#[test]
fn successor_keeps_its_audio_and_slides_beside_a_no_echo_predecessor() {
    assert_seeds_pass(load_scenario("links/blind-predecessor"), 1..=3);
}

#[test]
fn successor_keeps_its_audio_beside_a_moving_screen_in_a_small_slot() {
    assert_seeds_pass(load_scenario("links/moving-predecessor"), 6..=8);
}

#[test]
fn no_echo_holders_moving_screen_survives_a_listeners_fade() {
    assert_seeds_pass(load_scenario("links/blind-moving-screens"), [1, 2, 3, 1026]);
}

#[test]
fn moving_screen_survives_a_fade_at_any_time_after_its_echoes_return() {
    assert_seeds_pass(load_scenario("links/fade-at-echo-return"), 1..=2);
}

#[test]
fn joiner_gets_a_camera_whose_screen_leaves_it_little_repair() {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(&load_scenario("links/camera-joiners")).unwrap();
    assert!(report.passed, "{:#?}", report.violations);
    let join_p99_ms = report.get_metric("join_p99_ms").unwrap();
    assert!(join_p99_ms < 2700.0, "join_p99_ms is {join_p99_ms}");
}

#[test]
fn video_returns_within_3_s_of_a_cut_uplink() {
    assert_seeds_pass(load_scenario("links/uplink-cuts"), 1..=2);
}

#[test]
fn joiner_gets_a_page_while_pages_turn_quickly_in_a_small_slot() {
    assert_seeds_pass(load_scenario("links/quick-page-turns"), 1..=1);
}

#[test]
fn first_large_symbol_of_a_change_stays_within_the_control_share() {
    assert_seeds_pass(load_scenario("links/growing-state"), 1..=1);
}

#[test]
fn burst_delivery_keeps_the_first_audio_of_a_grant() {
    assert_seeds_pass(load_scenario("links/burst-delivery"), 1..=12);
}

#[test]
fn last_audio_copy_arrives_in_time_through_jitter() {
    assert_metrics("lossy-grant-starts", &[("audio_loss_percent", 0.0..0.5)]);
}

#[test]
fn returning_holder_sends_no_video_from_its_successors_time() {
    assert_seeds_pass(load_scenario("links/return-after-successor"), 1..=7);
}

#[test]
fn no_echo_holder_sends_the_page_of_a_new_deck() {
    assert_seeds_pass(load_scenario("links/blind-deck-change"), 1..=1);
}

#[test]
fn no_echo_holder_finishes_a_replaced_page_for_joiners() {
    assert_seeds_pass(load_scenario("links/blind-page-turns"), 1..=2);
}

#[test]
fn no_echo_holder_sharpens_a_live_page_at_the_reduced_rate() {
    assert_seeds_pass(load_scenario("links/blind-sharp-keyframe"), [1, 2, 508460]);
}

#[test]
fn page_does_not_wait_for_video_after_a_cut_uplink() {
    assert_metrics("deck-after-outage", &[("join_max_ms", 0.0..1800.0)]);
}

#[test]
fn page_does_not_wait_for_video_at_a_station_that_joins() {
    assert_metrics("deck-joiners", &[("join_max_ms", 0.0..1650.0)]);
}

#[test]
fn page_is_repeated_faster_while_a_predecessor_collides_with_it() {
    assert_metrics("deck-beside-predecessor", &[("join_max_ms", 0.0..1400.0)]);
}

#[test]
fn superseded_presenters_call_withdraws_no_hand() {
    assert_seeds_pass(load_scenario("links/superseded-call"), 1..=1);
}

#[test]
fn speakers_without_echoes_keep_their_audio() {
    assert_seeds_pass(load_scenario("links/blind-audio"), 1..=10);
}
