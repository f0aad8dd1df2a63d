//! Random file transfers, and the disks with which stations restart.

use std::time::Duration;

use lectern_trace::scenario::{Action, Disk, GeneratedFile, SeminarAction};
use rand::Rng;

use super::generator::Generator;

/// The share of the scenarios that send files.
const FILE_PROBABILITY: f64 = 0.2;
const MAX_FILE_BYTES: usize = 2_000_000;
/// The share of the scenarios in which a new process may find a state directory.
const DISK_PROBABILITY: f64 = 0.6;

/// Some files are equal, so that two stations may send the same one.
pub(super) fn add_file_transfers(generator: &mut Generator) {
    if !generator.rng.random_bool(FILE_PROBABILITY) {
        return;
    }
    let sizes = [(); 2].map(|()| generator.draw_size(MAX_FILE_BYTES).max(1) as u64);
    for _ in 0..generator.rng.random_range(1..=3) {
        let file = GeneratedFile {
            bytes: generator.choose_uniform(&sizes),
            content: 0,
        };
        let repeat = generator.draw_optional(0.7, Generator::draw_fault_duration);
        let (time, station) = (generator.draw_event_time(), generator.draw_station());
        generator.add_event(time, [station], Action::SendFile { file, repeat });
    }
}

/// Gives restarted stations their own, an old or another station's disk, and clones their original's.
pub(super) fn assign_disks(generator: &mut Generator) {
    if !generator.rng.random_bool(DISK_PROBABILITY) {
        return;
    }
    add_restarts_after_submissions(generator);
    for index in 0..generator.scenario.events.len() {
        let cloned_disk = Disk::CopyOf(generator.draw_station());
        let disks = [
            (Disk::Empty, 1),
            (Disk::Own, 4),
            (Disk::Saved, 2),
            (cloned_disk, 2),
        ];
        let new_disk = generator.choose_weighted(&disks);
        let backup_age = generator.draw_fault_duration();
        let event = &mut generator.scenario.events[index];
        match &mut event.action {
            Action::Start { clone_of, disk_of } => *disk_of = *clone_of,
            Action::Kill { disk, .. } => {
                *disk = new_disk;
                if new_disk == Disk::Saved {
                    let (time, stations) = (
                        event.time.saturating_sub(backup_age),
                        event.stations.to_vec(),
                    );
                    generator.add_event(time, stations, Action::SaveDisk);
                }
            }
            _ => {}
        }
    }
}

/// A disk matters only once it holds a question or an answer, so their senders or the speakers restart then.
fn add_restarts_after_submissions(generator: &mut Generator) {
    for event in generator.scenario.events.clone() {
        let is_submission = matches!(
            event.action,
            Action::AskQuestion { .. } | Action::Seminar(SeminarAction::AnswerPoll { .. })
        );
        if !is_submission || !generator.rng.random_bool(0.25) {
            continue;
        }
        let speakers = Vec::from_iter(0..generator.speaker_count);
        let stations = generator.choose_uniform(&[event.stations.to_vec(), speakers.clone()]);
        let time = event.time + Duration::from_secs(1) + generator.draw_fault_duration();
        let delay = generator.draw_fault_duration();
        let kill = Action::Kill {
            restart_after: Some(delay),
            disk: Disk::Empty,
        };
        generator.add_event(time, stations.clone(), kill);
        if stations == speakers {
            for action in [generator.draw_floor_request(), Action::RequestPresenter] {
                generator.add_event(time + delay, speakers.clone(), action);
            }
        }
    }
}
