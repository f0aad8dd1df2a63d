//! The scenarios of `scenarios/links` in the simulator: modems and paths that differ from the default.

mod support;

use lectern_sim::explore::simulate_and_check;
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
