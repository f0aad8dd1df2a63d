//! The commands that users gave indirectly: a countdown that ran out, and dismissals in bulk.

use lectern_trace::{CommandSummary, Digest, MILLISECOND, Micros, SECOND};
use lectern_types::{MediaKind, SpeakerAction};

use super::run::TimedCommand;
use super::{Process, ProcessIndex, Run, Sender};
use crate::time_set::ALL_TIME;

const COUNTDOWN_DURATION: Micros = 15 * SECOND;
/// The longest time for which one confirmation shows that a console is open.
const CONFIRMATION_DURATION: Micros = 2 * SECOND;
/// Covers the drift of a station's clock over a countdown.
const CLOCK_MARGIN: Micros = 20 * MILLISECOND;

/// Returns whether a console showed one countdown for the 15 s before `time`, and its user did not decline.
pub fn is_countdown_accepted(process: &Process, time: Micros) -> bool {
    let commands = process.commands.iter().rev();
    let (mut shown_time, mut shown_id) = (time, None);
    for entry in commands.filter(|entry| entry.submit_time <= time) {
        match entry.command {
            CommandSummary::ConfirmCountdown(id)
                if *shown_id.get_or_insert(id) == id
                    && shown_time <= entry.response_time + CONFIRMATION_DURATION + CLOCK_MARGIN =>
            {
                shown_time = entry.submit_time
            }
            CommandSummary::ConfirmCountdown(_) | CommandSummary::DeclineCountdown(_) => break,
            _ => {}
        }
    }
    time - shown_time >= COUNTDOWN_DURATION - CLOCK_MARGIN
}

/// Adds the commands that the user of `process` gave indirectly, as `sender` records them.
pub fn add_implied_commands(process: &mut Process, sender: &Sender) {
    for &(time, action) in &sender.expired_countdowns {
        let media = *process.build_floor_requests().get_value(time);
        if let Some(media) = media.filter(|_| is_countdown_accepted(process, time)) {
            let kinds = media.iter().filter(|&kind| kind != MediaKind::Audio);
            let command = match action {
                SpeakerAction::Mute => CommandSummary::RequestFloor(kinds.collect()),
                SpeakerAction::Release => CommandSummary::ReleaseFloor,
            };
            insert_command(process, time, command);
        }
    }
    let mut previous_queue: &[_] = &[];
    for (span, queue) in sender.questions.iter_segments(&ALL_TIME) {
        for &(id, text) in previous_queue.iter().filter(|entry| !queue.contains(entry)) {
            let mut commands = process.commands.iter();
            let is_dismissed = commands.any(|entry| match entry.command {
                CommandSummary::ClearQuestions | CommandSummary::SetSeminarEnded(true) => {
                    (entry.submit_time..=process.find_store_deadline(entry)).contains(&span.start)
                }
                // A presenter lowers a hand when its station accepts the call. A former presenter
                // that adopts a successor's queue lowers none.
                CommandSummary::CallOn(called_id) => {
                    // A resumed call takes effect in the instant at which the role is resumed.
                    let time = entry.submit_time.max(span.start - 1);
                    called_id == Some(id)
                        && text.byte_count == 0
                        && entry.submit_time <= span.start
                        && sender.presenting_grant.get_value(time).is_some()
                }
                _ => false,
            });
            if is_dismissed {
                insert_command(process, span.start, CommandSummary::DismissQuestion(id));
            }
        }
        previous_queue = queue;
    }
}

/// Adds the description and the reservation on the disk of the process `index`, as if entered at its start.
/// If a write was in progress at the kill, `sender` tells whether it succeeded.
pub fn add_stored_commands(run: &mut Run, index: ProcessIndex, sender: &Sender) {
    if run.has_stored_reservation(index) {
        let process = &mut run.processes[index];
        insert_command(
            process,
            process.lifetime.start,
            CommandSummary::ReserveSlot(true),
        );
    }
    let candidates = run.list_stored_descriptions(index);
    let announced = sender
        .first_description
        .filter(|text| candidates.contains(text));
    let (text, process) = (
        announced.unwrap_or(candidates[0]),
        &mut run.processes[index],
    );
    if text != Digest::default() {
        insert_command(
            process,
            process.lifetime.start,
            CommandSummary::SetDescription(text),
        );
    }
}

pub(super) fn insert_command(process: &mut Process, time: Micros, command: CommandSummary) {
    let commands = &mut process.commands;
    commands.insert(
        commands.partition_point(|entry| entry.submit_time <= time),
        TimedCommand {
            submit_time: time,
            response_time: time,
            command,
        },
    );
}
