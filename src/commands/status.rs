//! `lectern status`.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use lectern_console::api::{Occupancy, SlotResponse, StateResponse};
use lectern_station::{FilesView, IncomingState};
use lectern_types::{MediaKind, SlotStats};

use super::client::{Client, ConnectionArguments, escape_controls};
use super::send::{describe_progress, format_share};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let state: StateResponse = Client::new(arguments.connection)?.get_json("/api/state")?;
    match write_state(&mut io::stdout().lock(), &state) {
        // A reader such as `head` may leave early.
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(ExitCode::SUCCESS),
    }
}

fn write_state(output: &mut impl Write, state: &StateResponse) -> io::Result<()> {
    writeln!(output, "Station:   {}", escape_controls(&state.name))?;
    writeln!(
        output,
        "Presenter: {}",
        escape_controls(state.presenter.as_deref().unwrap_or("none"))
    )?;
    for (index, (slot, stats)) in state.slots.iter().zip(&state.link.slots).enumerate() {
        writeln!(
            output,
            "Slot {index}:    {}{}",
            describe_slot(slot),
            describe_loss(stats)
        )?;
    }
    let link = &state.link;
    writeln!(
        output,
        "Downlink:  {} fades, {} local drops",
        link.fade_count, state.local_drop_count
    )?;
    let delay = link
        .echo_delay_ms
        .map(|delay_ms| format!(", delay {delay_ms:.0} ms"));
    writeln!(
        output,
        "Uplink:    {} packets sent, {} echoed{}",
        link.sent_packet_count,
        link.echo_count,
        delay.unwrap_or_default()
    )?;
    write_files(output, &state.files)?;
    for problem in &state.problems {
        writeln!(
            output,
            "Problem:   {}: {}",
            problem.kind,
            escape_controls(&problem.message)
        )?;
    }
    if state.problems.is_empty() {
        writeln!(output, "No problems.")?;
    }
    Ok(())
}

fn write_files(output: &mut impl Write, files: &FilesView) -> io::Result<()> {
    for file in &files.outgoing {
        writeln!(
            output,
            "Outgoing:  {} {:?}: {}",
            file.id,
            file.name,
            describe_progress(file)
        )?;
    }
    for file in &files.incoming {
        let phase = match file.state {
            IncomingState::Receiving => "receiving",
            IncomingState::Interrupted => "interrupted",
            IncomingState::Verifying => "verifying",
            IncomingState::Refused => "refused",
        };
        let share = format_share(file.received_bytes, file.size_bytes);
        writeln!(output, "Incoming:  {:?}: {phase}, {share}", file.name)?;
    }
    if files.storing {
        let share = format_share(files.used_bytes, files.quota_bytes);
        writeln!(
            output,
            "Files:     {} received, {share} used",
            files.received_count
        )?;
    }
    Ok(())
}

fn describe_slot(slot: &SlotResponse) -> String {
    match slot.state {
        Occupancy::Free => "free".to_owned(),
        Occupancy::Unknown => "unknown".to_owned(),
        Occupancy::Held => {
            let sources: Vec<_> = slot
                .sources
                .unwrap_or_default()
                .iter()
                .map(MediaKind::as_str)
                .chain(slot.sending_file.then_some("file"))
                .collect();
            format!(
                "held by {} [{}]",
                escape_controls(slot.holder.as_deref().unwrap_or_default()),
                sources.join(", ")
            )
        }
    }
}

/// Describes the loss on the link. Local drops have their own count.
fn describe_loss(stats: &SlotStats) -> String {
    match stats.received_packet_count + stats.lost_packet_count {
        0 => String::new(),
        packet_count => {
            let link_lost_count = stats
                .lost_packet_count
                .saturating_sub(stats.locally_lost_packet_count);
            let loss_percent = 100.0 * link_lost_count as f64 / packet_count as f64;
            format!("; {loss_percent:.1}% of {packet_count} packets lost")
        }
    }
}
