//! `single_sender` dates a screen frame by the packets in the bus's log.

use lectern_trace::*;
use lectern_types::*;
use lectern_wire::PacketKind;

use crate::ideal_run::{GRANT, add_successor, build_packet};
use crate::limits::assert_limit;
use crate::records::{Records, to_micros};

/// The successor's audio is sent from 21 to 21.01 s. Station 2 outputs a slide of station 0 at
/// `output_s`, which was encoded at 19 s and last sent at `send_s`.
fn output_late_slide(records: &mut Records, send_s: f64, output_s: f64) {
    for station in 0..3 {
        for kind in MediaKind::ALL {
            records.remove_outputs(station, kind, 19.0, 31.0);
        }
        let floor_status = if station == 0 {
            FloorStatus::NoEcho(GRANT)
        } else {
            FloorStatus::Idle
        };
        records.add_view(
            station,
            19.0,
            FloorView {
                floor_status,
                ..Default::default()
            },
        );
    }
    add_successor(records, MediaKind::Audio);
    records
        .bus
        .push(build_packet(0, PacketKind::Screen, to_micros(send_s), 1250));
    let output = OutputRecord {
        grant: GRANT,
        kind: MediaKind::Screen,
        index: FrameIndex(18),
        hash: 18,
    };
    records.add_station_event(2, to_micros(output_s), StationEvent::Output(output));
}

#[test]
fn slide_is_dated_by_its_last_packet_however_late_it_is_output() {
    assert_limit("single_sender", [20.99, 21.0], |records, send_s| {
        output_late_slide(records, send_s, 21.8);
    });
}

#[test]
fn slide_that_waited_in_a_pause_is_dated_by_its_packets_too() {
    assert_limit("single_sender", [20.99, 21.0], |records, send_s| {
        output_late_slide(records, send_s, 21.8);
        records.add_runner_event(21.0, RunnerEvent::Pause(2));
        records.add_runner_event(21.8, RunnerEvent::Resume(2));
    });
}
