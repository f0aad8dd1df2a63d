//! Evidence that cannot be trusted fails a run, under the name of its defect.

use lectern_trace::*;
use lectern_types::{FloorView, GrantId, Holder, MediaKind, SlotState};
use lectern_wire::PacketKind;

use crate::ideal_run::{GRANT, build_ideal_run, build_packet};
use crate::limits::assert_limit;
use crate::records::{Records, to_micros};

/// Returns the idealized run as a real one, with observers that saw exactly what the stations logged.
fn build_observed_run() -> Records {
    add_observers(build_ideal_run())
}

fn add_observers(mut records: Records) -> Records {
    records.get_run_info().is_simulated = false;
    for (&station, log) in &records.stations {
        let mut slots = [const { ObservedSlot::Free }; 4];
        slots[0] = ObservedSlot::Held("station-0".to_owned());
        let mut events = vec![(
            10 * SECOND,
            ObserverEvent::State {
                latency: MILLISECOND,
                slots,
                presenter: None,
            },
        )];
        for record in log {
            if let StationEvent::Output(OutputRecord {
                grant,
                kind,
                index,
                hash,
            }) = record.event
            {
                events.push((
                    record.time,
                    ObserverEvent::Frame {
                        slot: grant.slot,
                        kind,
                        hash,
                    },
                ));
                if kind == MediaKind::Screen {
                    let psnr_db = (hash == 0).then_some(40.0);
                    events.push((
                        record.time,
                        ObserverEvent::Picture {
                            slot: grant.slot,
                            hash,
                            pixel_hash: Some(index.0),
                            psnr_db,
                        },
                    ));
                }
            }
        }
        records.observers.insert(
            station,
            events
                .into_iter()
                .map(|(time, event)| ObserverRecord { time, event })
                .collect(),
        );
    }
    records.assert_passes();
    records
}

fn alter_observations(alter: impl FnMut(&mut ObserverRecord)) -> Records {
    let mut records = build_observed_run();
    records
        .observers
        .get_mut(&1)
        .unwrap()
        .iter_mut()
        .for_each(alter);
    records
}

#[test]
fn real_run_requires_observers() {
    let mut records = build_observed_run();
    records.observers.remove(&2);
    records.assert_violation(
        "observer_agreement",
        "2 stations were observed from outside, but this run requires 3",
    );
}

#[test]
fn logged_frame_must_appear_on_the_rtp_output() {
    for span in [
        to_micros(15.0)..to_micros(15.01),
        to_micros(25.0)..Micros::MAX,
    ] {
        let mut records = build_observed_run();
        records
            .observers
            .get_mut(&1)
            .unwrap()
            .retain(|record| !span.contains(&record.time));
        records.assert_violation("observer_agreement", "its RTP output did not carry it");
    }
}

#[test]
fn frame_on_the_rtp_output_must_be_logged() {
    let mut records = build_observed_run();
    records.remove_outputs(1, MediaKind::Video, 15.0, 15.05);
    records.assert_violation(
        "observer_agreement",
        "on the video RTP port of slot 0, but its log has none",
    );
}

#[test]
fn audio_deadline_applies_at_the_rtp_output() {
    alter_observations(|record| record.time += 11 * MILLISECOND).assert_violation(
        "audio_playout",
        "401 ms after its capture (limit: 400 ms), according to its RTP output",
    );
}

#[test]
fn http_state_must_match_the_log() {
    let records = alter_observations(|record| {
        if let ObserverEvent::State { slots, .. } = &mut record.event {
            slots[0] = ObservedSlot::Free;
        }
    });
    records.assert_violation("observer_agreement", "The HTTP API of station 1");
}

#[test]
fn repetition_must_decode_to_the_pixels_of_its_keyframe() {
    let mut records = alter_observations(|_| {});
    for log in records.observers.values_mut() {
        let is_picture =
            |record: &ObserverRecord| matches!(record.event, ObserverEvent::Picture { .. });
        let index = log.iter().position(is_picture).unwrap();
        log.insert(index, log[index].clone());
        if let ObserverEvent::Picture { pixel_hash, .. } = &mut log[index + 1].event {
            *pixel_hash = Some(999);
        }
    }
    records.assert_violation("frame_integrity", "was repeated with other pixels");
}

/// An AV1 frame that changes nothing has the bytes of an earlier one, and other pixels.
#[test]
fn frames_with_equal_bytes_are_compared_each_with_its_own_pixels() {
    let (mut records, late_time) = (build_ideal_run(), to_micros(12.4));
    for (&station, log) in &mut records.stations {
        for record in log {
            match &mut record.event {
                StationEvent::Input(input) if input.kind == MediaKind::Screen => {
                    input.hash += u32::from(input.hash == 10);
                }
                StationEvent::Output(output)
                    if (output.kind, output.hash) == (MediaKind::Screen, 10) =>
                {
                    output.hash = 11;
                    if station == 1 {
                        record.time = late_time;
                    }
                }
                _ => {}
            }
        }
    }
    let mut records = add_observers(records);
    for record in records.observers.get_mut(&1).unwrap() {
        if let ObserverEvent::Picture { pixel_hash, .. } = &mut record.event
            && record.time == late_time
        {
            *pixel_hash = Some(11);
        }
    }
    records.assert_violation("frame_integrity", "frame 10 decoded to different pixels");
}

#[test]
fn decoded_pictures_must_match_across_stations_and_the_logged_psnr() {
    let alter_pictures = |new_pixel_hash, new_psnr_db| {
        alter_observations(|record| {
            if let ObserverEvent::Picture {
                pixel_hash,
                psnr_db,
                ..
            } = &mut record.event
            {
                (*pixel_hash, *psnr_db) = (new_pixel_hash, new_psnr_db);
            }
        })
    };
    alter_pictures(None, None).assert_violation("frame_integrity", "did not decode");
    let records = alter_pictures(Some(999), Some(30.0));
    records.assert_violation("frame_integrity", "decoded to different pixels");
    records.assert_violation(
        "observer_agreement",
        "has a PSNR of 30.00 dB, but its sender logged 40.00 dB",
    );
}

#[test]
fn running_station_must_keep_reporting() {
    let mut records = build_ideal_run();
    records
        .get_log(1)
        .retain(|record| record.time <= to_micros(20.0));
    records.assert_violation(
        "reporting",
        "From 20.000 to 30.000 s, station 1 was running",
    );
    records.add_runner_event(20.4, RunnerEvent::Kill(1));
    records.assert_passes();
    records.stations.remove(&2);
    records.assert_violation("reporting", "From 0.000 to 30.000 s, station 2 was running");
}

#[test]
fn crash_and_unreported_grant_fail_the_run() {
    let mut records = build_ideal_run();
    records.add_runner_event(
        20.0,
        RunnerEvent::UnexpectedExit {
            station: 1,
            status: "signal 11".to_owned(),
        },
    );
    records
        .bus
        .push(build_packet(2, PacketKind::Video, to_micros(10.0), 1000));
    records.assert_violation("reporting", "station 1 exited unexpectedly: signal 11");
    records.assert_violation("reporting", "station 2 sent media under a grant");
}

#[test]
fn promise_that_is_excused_throughout_fails_the_run() {
    let mut records = build_ideal_run();
    records
        .bus
        .extend((0..3).map(|station| BusRecord::LossRate {
            station,
            time: 0,
            percent: 6.0,
        }));
    records.assert_violation(
        "coverage",
        "exercises screen_freshness, but no sample was checked",
    );
}

#[test]
fn late_or_lossy_bus_is_a_host_overload() {
    let add_health = |records: &mut Records, unplanned_drop_count, lateness_counts| {
        records.bus.push(BusRecord::Health(BusHealth {
            time: SECOND,
            cpu_time: 0,
            unplanned_drop_count,
            lateness_counts,
        }));
    };
    assert_limit("host_overload", [0, 1], |records, drop_count| {
        add_health(records, drop_count, Vec::new())
    });
    assert_limit("host_overload", [20_000, 21_000], |records, lateness| {
        add_health(records, 0, vec![(0, 98), (lateness, 2)])
    });
    assert_limit("host_overload", [200_000, 201_000], |records, lateness| {
        add_health(records, 0, vec![(0, 999), (lateness, 1)])
    });
}

#[test]
fn socket_overflow_is_a_host_overload_unless_the_station_was_paused() {
    assert_limit("host_overload", [1, 2], |records, paused_station| {
        records.add_runner_event(10.0, RunnerEvent::Pause(paused_station));
        records.add_runner_event(13.0, RunnerEvent::Resume(paused_station));
        records.add_station_event(
            1,
            to_micros(13.1),
            StationEvent::Heartbeat {
                local_drop_count: 50,
            },
        );
    });
}

#[test]
fn interrupted_run_is_judged_as_far_as_its_logs_go() {
    let mut records = build_ideal_run();
    records
        .runner
        .retain(|record| record.event != RunnerEvent::End);
    records.add_command(1, 23.0, CommandSummary::ReleaseFloor);
    records.assert_violation("reporting", "The run was interrupted");
    let report = records.build_report();
    assert_eq!((report.duration_s, report.violations.len()), (20.0, 1));
}

#[test]
fn hung_screen_source_does_not_pass_as_a_static_screen() {
    assert_limit("reporting", ["static", "slides"], |records, screen| {
        records.add_runner_event(
            0.0,
            RunnerEvent::SetScreen {
                station: 0,
                screen: screen.to_owned(),
                slide_s: 1.0,
            },
        );
        records.get_log(0).retain(|record| {
            record.time < 20 * SECOND || !matches!(record.event, StationEvent::ScreenChange { .. })
        });
    });
}

#[test]
fn rtp_output_may_repeat_only_the_current_screen_keyframe() {
    for (hash, is_valid) in [(9, true), (8, false)] {
        let mut records = build_observed_run();
        let log = records.observers.get_mut(&1).unwrap();
        let event = ObserverEvent::Frame {
            slot: GRANT.slot,
            kind: MediaKind::Screen,
            hash,
        };
        log.push(ObserverRecord {
            time: to_micros(10.7),
            event,
        });
        log.sort_by_key(|record| record.time);
        assert_eq!(records.build_report().passed, is_valid);
    }
}

#[test]
fn rtp_output_stops_repeating_a_keyframe_when_the_slot_has_another_holder() {
    for (nonce, is_violated) in [(GRANT.nonce, false), (2, true)] {
        let mut records = build_observed_run();
        let mut view = FloorView::default();
        view.slots[0] = SlotState::Held(Holder {
            grant: GrantId { nonce, ..GRANT },
            name: "station-0".into(),
        });
        records.add_view(1, 29.55, view);
        let event = ObserverEvent::Frame {
            slot: GRANT.slot,
            kind: MediaKind::Screen,
            hash: 28,
        };
        let log = records.observers.get_mut(&1).unwrap();
        log.push(ObserverRecord {
            time: to_micros(29.9),
            event,
        });
        log.sort_by_key(|record| record.time);
        assert_eq!(records.is_violated("observer_agreement"), is_violated);
    }
}

#[test]
fn stalled_station_is_a_host_overload() {
    assert_limit("host_overload", [200_000, 200_001], |records, lateness| {
        let heartbeat = records
            .get_log(1)
            .iter_mut()
            .find(|record| record.time == 10 * SECOND)
            .unwrap();
        heartbeat.time += lateness;
    });
}

#[test]
fn encoder_that_falls_behind_is_a_host_overload() {
    // The sender encodes 580 video frames.
    assert_limit("host_overload", [11, 12], |records, skipped_count| {
        for capture_time in (1..=skipped_count).map(|count| count * SECOND + 1) {
            records.add_station_event(
                0,
                capture_time,
                StationEvent::SkippedCapture {
                    kind: MediaKind::Video,
                    capture_time,
                },
            );
        }
    });
}

#[test]
fn bus_is_not_judged_while_the_stations_exit() {
    assert_limit("host_overload", [31.0, 30.4], |records, time_s| {
        records.bus.push(BusRecord::Health(BusHealth {
            time: to_micros(time_s),
            unplanned_drop_count: 1,
            ..Default::default()
        }));
    });
}
