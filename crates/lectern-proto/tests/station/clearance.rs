//! Which of a speaker's own sound may be delivered after an outage of its links.

use std::ops::Range;

use super::*;

const GUEST: usize = LISTENER;

/// What a speaker's inputs to the lesson have said so far.
#[derive(Default)]
struct Delivery {
    /// The start offsets of the captured records that no clearance has named.
    withheld: Vec<(TurnId, u64)>,
    newest: Option<Clearance>,
}

impl Delivery {
    /// Returns whether over 2 s of sound is withheld, whether that is an outage, and whether the user must confirm.
    fn get_state(&self) -> [bool; 3] {
        let newest = self.newest.as_ref().unwrap();
        [
            self.withheld.len() > 200,
            newest.is_in_outage,
            newest.needs_confirmation,
        ]
    }
}

impl Network {
    fn start_guest() -> (Self, Delivery) {
        let (mut network, mut delivery) = (Self::start_stations(true), Delivery::default());
        network.run_command(GUEST, Command::RequestFloor(MediaSet::ALL));
        network.speak(GUEST, 4, &mut delivery);
        (network, delivery)
    }

    fn speak(&mut self, index: usize, duration_s: u32, delivery: &mut Delivery) {
        for _ in 0..100 * duration_s {
            let frame = InputFrame {
                capture_time: self.now,
                data: vec![1; 80].into(),
                ..Default::default()
            };
            (self.stations[index].handle_frame(self.now, MediaKind::Audio, frame)).unwrap();
            self.advance_ms(10);
            while let Some(input) = self.stations[index].poll_lesson_input() {
                match input {
                    LessonInput::Chunk(chunk) if chunk.origin == ChunkOrigin::Captured => {
                        delivery.withheld.push((chunk.log.turn, chunk.offset))
                    }
                    LessonInput::Clearance(clearance) => {
                        let range: &Range<u64> = &clearance.ranges[Layer::Base as usize];
                        (delivery.withheld).retain(|(turn, offset)| {
                            *turn != clearance.turn || !range.contains(offset)
                        });
                        delivery.newest = Some(clearance);
                    }
                    _ => {}
                }
            }
        }
    }

    fn set_guest_cut(&mut self, is_cut: bool) {
        (self.is_listener_cut, self.cut_uplink) = (is_cut, is_cut.then_some(GUEST));
    }

    fn ask_guest_to_mute(&mut self) {
        let view = self.outputs[GUEST].floor_views.last().unwrap();
        let slot = view.floor_status.grant().unwrap().slot;
        let command = ChairCommand::AskSpeaker(slot, Some(SpeakerAction::Mute));
        self.run_command(LECTURER, Command::Chair(command));
    }
}

#[test]
fn presenters_outage_is_kept_until_its_uplink_returns() {
    let (mut network, mut delivery) = (Network::start_stations(true), Delivery::default());
    network.speak(LECTURER, 3, &mut delivery);
    assert_eq!(delivery.get_state(), [false; 3]);
    network.cut_uplink = Some(LECTURER);
    network.speak(LECTURER, 20, &mut delivery);
    assert_eq!(delivery.get_state(), [true, true, false]);
    network.cut_uplink = None;
    network.speak(LECTURER, 2, &mut delivery);
    assert_eq!(delivery.get_state(), [false; 3]);
}

#[test]
fn guests_outage_is_cleared_unless_it_missed_a_request() {
    // The request comes never, 1 s before the cut, or 1 s into it.
    for (request_time_s, is_missed) in [(None, false), (Some(0), false), (Some(2), true)] {
        let (mut network, mut delivery) = Network::start_guest();
        for time_s in 0..20 {
            network.set_guest_cut(time_s >= 1);
            if request_time_s == Some(time_s) {
                network.ask_guest_to_mute();
            }
            network.speak(GUEST, 1, &mut delivery);
        }
        assert_eq!(delivery.get_state(), [true; 3]);
        network.set_guest_cut(false);
        network.speak(GUEST, 3, &mut delivery);
        assert_eq!(
            delivery.get_state(),
            [is_missed, false, is_missed],
            "request at {request_time_s:?} s"
        );
        // What follows the outage is cleared in any case.
        let withheld_count = delivery.withheld.len();
        network.speak(GUEST, 10, &mut delivery);
        assert!(delivery.withheld.len().abs_diff(withheld_count) < 120);
        network.stations[GUEST].handle_lesson_command(LessonCommand::DeliverKept);
        network.speak(GUEST, 1, &mut delivery);
        assert!(!delivery.get_state()[2]);
    }
}

#[test]
fn guest_needs_a_confirmation_if_the_presenter_of_its_outage_has_left_or_changed() {
    for is_replaced in [false, true] {
        let (mut network, mut delivery) = Network::start_guest();
        network.set_guest_cut(true);
        network.speak(GUEST, 10, &mut delivery);
        network.run_command(LECTURER, Command::ReleasePresenter);
        network.speak(GUEST, 2, &mut delivery);
        if is_replaced {
            network.run_command(LECTURER, Command::RequestPresenter);
        }
        network.speak(GUEST, 8, &mut delivery);
        network.set_guest_cut(false);
        network.speak(GUEST, 9, &mut delivery);
        assert_eq!(delivery.get_state(), [true, false, true]);
    }
}

#[test]
fn turn_that_is_released_in_an_outage_is_cleared_by_the_echo_of_a_later_grant() {
    let (mut network, mut delivery) = Network::start_guest();
    network.set_guest_cut(true);
    network.speak(GUEST, 10, &mut delivery);
    network.run_command(GUEST, Command::ReleaseFloor);
    network.stations[GUEST].set_repair_pending(network.now, true);
    network.speak(GUEST, 10, &mut delivery);
    assert_eq!(delivery.get_state(), [true; 3]);
    network.set_guest_cut(false);
    network.speak(GUEST, 10, &mut delivery);
    assert_eq!(
        (delivery.withheld.len(), delivery.get_state()),
        (0, [false; 3])
    );
}

#[test]
fn presenter_needs_no_history_for_an_outage_that_starts_with_its_role() {
    for phase_ms in (0..1000).step_by(100) {
        let (mut network, mut delivery) = (Network::start_stations(true), Delivery::default());
        network.run_command(LECTURER, Command::ReleasePresenter);
        network.advance_ms(2000);
        network.run_command(LECTURER, Command::RequestPresenter);
        while network.outputs[LECTURER]
            .floor_views
            .last()
            .unwrap()
            .presenter
            .is_none()
        {
            network.advance_ms(1);
        }
        network.cut_uplink = Some(LECTURER);
        network.speak(LECTURER, 8, &mut delivery);
        network.advance_ms(phase_ms);
        network.cut_uplink = None;
        network.speak(LECTURER, 3, &mut delivery);
        assert_eq!(delivery.get_state(), [false; 3], "phase of {phase_ms} ms");
    }
}
