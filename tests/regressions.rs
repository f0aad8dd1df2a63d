//! The scenarios of `scenarios/regressions`, which random searches found to fail.
//!
//! Each file is named after its check and its seed or its trigger, and does not depend on the generator.

mod support;

use std::ops::Range;

use lectern_sim::explore::simulate_and_check;
use lectern_trace::scenario::Scenario;
use lectern_trace::{Digest, SECOND, StationEvent, StationLogReader};
use support::run::{get_scenario_path, load_scenario};

fn read_scenario_text(name: &str) -> String {
    std::fs::read_to_string(get_scenario_path(&format!("regressions/{name}"))).unwrap()
}

/// Asserts that `text` has no violation. The panic says "known violation" only if every violation is of the
/// check in `name`, and begins within `known_window_s`.
fn assert_no_violation(name: &str, text: &str, known_window_s: Range<f64>) {
    let _cores = support::reserve_cores(1);
    let report = simulate_and_check(&Scenario::parse(text).unwrap()).unwrap();
    for violation in &report.violations {
        let is_recorded = name.starts_with(&format!("{}-", violation.check))
            && known_window_s.contains(&violation.time_s);
        assert!(is_recorded, "{name} has a new violation: {violation:#?}");
    }
    assert!(report.passed, "known violation: {:#?}", report.violations);
}

fn assert_passes(name: &str) {
    assert_no_violation(name, &read_scenario_text(name), 0.0..0.0);
}

/// Asserts that the scenario's playout delay is refused, and that it passes with the longest permitted one.
fn assert_delay_is_refused(name: &str) {
    let text = read_scenario_text(name);
    let error = Scenario::parse(&text).unwrap_err().to_string();
    assert!(error.contains("playout_delay_ms"), "{error}");
    let text = text.replace("playout_delay_ms = 2000", "playout_delay_ms = 1000");
    assert_no_violation(name, &text, 0.0..0.0);
}

#[test]
fn relay_with_heavy_loss_does_not_shorten_a_holders_silence() {
    assert_passes("floor_stability-5018778");
}

#[test]
fn table_from_before_the_end_of_a_fade_does_not_restore_a_yielded_successor() {
    assert_passes("floor_stability-6102521");
}

#[test]
fn holder_keeps_its_share_of_a_slot_of_800_kbps() {
    assert_passes("control_budget-capacity-fall");
}

#[test]
fn old_disk_does_not_restore_focus_areas_that_the_grant_has_dropped() {
    assert_passes("state_sync-52800647");
}

#[test]
fn slide_of_a_holder_without_echoes_is_fresh_after_an_uplink_cut() {
    assert_passes("screen_freshness-6010210");
}

#[test]
fn restart_of_all_holders_during_ineligible_reservations_hides_no_win() {
    assert_passes("floor_progress-5010030");
}

#[test]
fn presenter_request_whose_start_a_fade_hid_is_not_owed_5_s() {
    assert_passes("floor_progress-5015536");
}

#[test]
fn reserver_in_a_fade_wins_the_last_slot_of_a_cold_start() {
    assert_passes("floor_progress-6016234");
}

#[test]
fn claimant_ignores_a_relayed_silent_reserver_that_it_heard_withdraw() {
    assert_passes("floor_progress-withdrawal-in-relay-fade");
}

#[test]
fn reservation_below_a_higher_bid_displaces_a_confirmed_reserver() {
    assert_passes("floor_progress-reservation-below-bid");
}

#[test]
fn slot_of_an_expired_grant_may_be_shown_as_free_until_its_packet_arrives() {
    assert_passes("agreement-7405231");
}

#[test]
fn spent_file_claims_no_slot_after_its_users_release() {
    assert_passes("silent_receivers-7300832");
}

#[test]
fn question_whose_body_changes_after_a_loss_keeps_its_repeated_time_slots() {
    assert_passes("state_sync-100574");
}

#[test]
fn presenter_that_ended_unheard_hides_no_question_of_its_successor() {
    assert_passes("state_sync-8011753");
}

#[test]
fn hand_that_a_resumed_call_lowers_is_not_reported_as_lost() {
    assert_passes("poll_tally-8200584");
}

#[test]
fn poll_that_is_replaced_before_it_is_shown_is_not_reported_as_lost() {
    assert_passes("poll_tally-9400680");
}

#[test]
fn end_that_is_shown_with_a_hand_over_is_not_reported_as_a_loss() {
    assert_passes("poll_tally-9402576");
}

#[test]
fn presenter_that_missed_15_minutes_of_a_seminar_starts_the_next() {
    assert_passes("poll_tally-hidden-seminar");
}

#[test]
fn skewed_clocks_do_not_order_two_polls() {
    assert_passes("poll_tally-1005081");
}

#[test]
fn unacknowledged_question_stays_in_its_seminar() {
    assert_passes("poll_tally-1007055");
}

#[test]
fn removed_question_stays_removed_as_an_outage_ends() {
    assert_passes("poll_tally-4007441");
}

#[test]
fn successor_keeps_a_reply_that_it_heard_just_before_a_crash() {
    assert_passes("poll_tally-4015525");
}

#[test]
fn campus_may_transmit_an_end_that_the_presenter_missed() {
    assert_passes("silent_receivers-4014904");
}

#[test]
fn campuses_return_their_queue_under_a_repeated_end() {
    assert_passes("state_sync-repeated-end");
}

#[test]
fn quickly_changing_h264_slides_are_fresh() {
    assert_passes("screen_freshness-quick-slides");
}

/// Defines one test for each scenario that sets a playout delay of 2,000 ms.
macro_rules! define_refused_delays {
    ($($test_name:ident: $file_name:literal,)*) => {$(
        #[test]
        fn $test_name() {
            assert_delay_is_refused($file_name);
        }
    )*};
}

define_refused_delays! {
    long_delay_of_late_join_52804286_is_refused: "late_join-52804286",
    long_delay_of_late_join_6008492_is_refused: "late_join-6008492",
    long_delay_of_late_join_6012646_is_refused: "late_join-6012646",
    long_delay_of_late_join_6013870_is_refused: "late_join-6013870",
    long_delay_of_media_continuity_6001651_is_refused: "media_continuity-6001651",
    long_delay_of_media_continuity_6004530_is_refused: "media_continuity-6004530",
    long_delay_of_media_continuity_6008732_is_refused: "media_continuity-6008732",
    long_delay_of_media_continuity_6014518_is_refused: "media_continuity-6014518",
    long_delay_of_single_sender_6019186_is_refused: "single_sender-6019186",
}

/// Defines one test for each scenario that still fails, with the times at which its violations begin.
macro_rules! define_known_issues {
    ($($test_name:ident: $file_name:literal => $window_s:expr,)*) => {$(
        #[test]
        #[should_panic(expected = "known violation")]
        fn $test_name() {
            assert_no_violation($file_name, &read_scenario_text($file_name), $window_s);
        }
    )*};
}

define_known_issues! {
    known_issue_slot_stays_free_after_all_senders_die_in_its_wait: "floor_progress-52803764" => 40.5..40.7,
    known_issue_slots_stay_free_after_all_reservers_pause: "floor_progress-7404129" => 30.6..30.7,
    known_issue_slot_stays_free_while_storm_fades_delay_three_reservers: "floor_progress-7203514" => 10.0..10.1,
    known_issue_role_stays_free_after_a_request_falls_silent_at_its_win: "floor_progress-7400904" => 21.1..21.2,
    known_issue_file_in_its_overtime_waits_through_a_long_cut: "silent_receivers-cut-in-overtime" => 17.5..24.5,
    known_issue_holder_whose_return_a_fade_hid_loses_its_slot: "floor_stability-52800979" => 14.7..15.2,
    known_issue_predecessor_that_holds_again_loses_audio: "media_continuity-41705320" => 29.9..30.0,
    known_issue_slot_stays_free_while_a_storm_and_a_pause_delay_three_reservers: "floor_progress-8200803" => 10.0..10.1,
    known_issue_hands_with_the_longest_names_are_late_in_the_smallest_slot: "state_sync-longest-names" => 16.0..22.0,
    known_issue_lone_requester_backs_off_beyond_a_long_fade: "floor_progress-long-fade" => 37.3..37.4,
    known_issue_lone_requester_waits_again_after_three_fades_at_its_win: "floor_progress-4013354" => 10.3..10.4,
}

/// The checker gives each replacement a new timer, so it reports nothing here.
#[test]
fn description_that_keeps_being_replaced_reaches_a_new_station() {
    // The start, and `state_sync`'s limit for 64 kB.
    const DEADLINE_S: i64 = 20 + 3 + 17;
    let scenario = load_scenario("regressions/state_sync-replaced-description");
    let mut evidence = lectern_sim::simulate_scenario(&scenario, Default::default(), drop).unwrap();
    let (_, log) = evidence.station_logs.pop_last().unwrap();
    let mut descriptions = Vec::new();
    for record in StationLogReader::new(log.open().unwrap())
        .unwrap()
        .map(Result::unwrap)
    {
        if let StationEvent::State(state) = record.event
            && record.time <= DEADLINE_S * SECOND
        {
            descriptions.extend(
                state
                    .holders
                    .iter()
                    .flatten()
                    .map(|holder| holder.description),
            );
        }
    }
    assert!(!descriptions.is_empty(), "the new station named no holder");
    assert!(
        descriptions
            .iter()
            .any(|&description| description != Digest::default()),
        "the new station showed no description"
    );
}
