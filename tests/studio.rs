//! Scenarios whose media comes from real outside encoders.

mod support;

use lectern_trace::RunnerEvent;
use lectern_trace::scenario::{Action, OutsideInput};
use lectern_types::MediaKind;
use support::run::{ScenarioRun, fit_to_host, load_scenario};

fn play_studio(protocol: OutsideInput) {
    let mut scenario = fit_to_host(load_scenario("media/studio"));
    for event in &mut scenario.events {
        if let Action::RequestFloor { input, .. } = &mut event.action {
            *input = Some(protocol);
        }
    }
    let run = ScenarioRun::assert_passes(&scenario);
    let source_count = run.read_runner_log().into_iter().filter(|record| {
        matches!(
            record.event,
            RunnerEvent::FrameSource {
                kind: MediaKind::Screen,
                ..
            }
        )
    });
    assert!(source_count.count() >= 30);
    assert!((275.0..600.0).contains(&run.read_metric("screen_delay_p50_ms")));
    assert_eq!(run.read_metric("screen_psnr_coverage_percent"), 100.0);
    assert!((30.0..50.0).contains(&run.read_metric("screen_psnr_db")));
}

#[test]
fn a_transport_stream_is_judged_from_the_runners_handovers() {
    play_studio(OutsideInput::Mpegts);
}

#[test]
fn an_rtp_stream_is_judged_from_the_runners_handovers() {
    play_studio(OutsideInput::Rtp);
}

#[test]
fn the_simulator_refuses_outside_encoders() {
    let result = lectern_sim::explore::simulate_and_check(&load_scenario("media/studio"));
    assert!(result.unwrap_err().to_string().contains("lectern run"));
}
