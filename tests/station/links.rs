//! A station names the cause when its modem is slower or less steady than it was told.

use lectern_station::ProblemKind;
use lectern_trace::scenario::{ChannelSettings, Profile};

use crate::network::TestNetwork;

#[test]
fn slow_slot_is_reported_and_lowers_the_encoders_rates() {
    let channel = ChannelSettings {
        slot_rate_kbps: 2000,
        ..Profile::Clear.into()
    };
    let mut network = TestNetwork::start(channel, 1);
    let station = network.start_station(0, "--audio-input generated --screen-input generated");
    station.acquire_floor();
    let message = station.wait_for_problem(ProblemKind::SlotRate);
    assert!(message.contains("--slot-rate-kbps"), "{message}");
    assert!(station.get_state().own.media_rates.video_kbps <= 375);
}

#[test]
fn slot_too_small_for_the_guarantees_is_refused() {
    let mut network = TestNetwork::start(Profile::Clear, 1);
    let (mut command, _) = network.create_station_command(0, "--slot-rate-kbps 2499");
    let output = command.output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && message.contains("at least 2500 kbit/s"),
        "{message}"
    );
    let station = network.start_station(0, "--slot-rate-kbps 2500");
    assert_eq!(station.find_problem(ProblemKind::SlotRate), None);
}

#[test]
fn jitter_and_burst_delivery_name_the_playout_delay_to_use() {
    let channels = [
        ChannelSettings {
            jitter_ms: 100.0,
            ..Profile::Clear.into()
        },
        ChannelSettings {
            burst_ms: 100.0,
            ..Profile::Clear.into()
        },
    ];
    std::thread::scope(|scope| {
        for channel in channels {
            scope.spawn(move || {
                let mut network = TestNetwork::start(channel, 1);
                let [sender, receiver] =
                    [0, 1].map(|index| network.start_station(index, "--audio-input generated"));
                sender.acquire_floor();
                for station in [&sender, &receiver] {
                    let message = station.wait_for_problem(ProblemKind::PlayoutDelay);
                    assert!(
                        message.ends_with("--playout-delay-ms from 400 to 550"),
                        "{message}"
                    );
                    assert_eq!(station.get_state().own.playout_delay_ms, 400);
                }
            });
        }
    });
}
