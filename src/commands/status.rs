//! `lectern status`.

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
    println!("Station:   {}", escape_controls(&state.name));
    println!(
        "Presenter: {}",
        escape_controls(state.presenter.as_deref().unwrap_or("none"))
    );
    for (index, (slot, stats)) in state.slots.iter().zip(&state.link.slots).enumerate() {
        println!(
            "Slot {index}:    {}{}",
            describe_slot(slot),
            describe_loss(stats)
        );
    }
    let link = &state.link;
    println!(
        "Downlink:  {} fades, {} local drops",
        link.fade_count, state.local_drop_count
    );
    let delay = link
        .echo_delay_ms
        .map(|delay_ms| format!(", delay {delay_ms:.0} ms"));
    println!(
        "Uplink:    {} packets sent, {} echoed{}",
        link.sent_packet_count,
        link.echo_count,
        delay.unwrap_or_default()
    );
    print_files(&state.files);
    for problem in &state.problems {
        println!(
            "Problem:   {}: {}",
            problem.kind,
            escape_controls(&problem.message)
        );
    }
    if state.problems.is_empty() {
        println!("No problems.");
    }
    Ok(ExitCode::SUCCESS)
}

fn print_files(files: &FilesView) {
    for file in &files.outgoing {
        println!(
            "Outgoing:  {} {:?}: {}",
            file.id,
            file.name,
            describe_progress(file)
        );
    }
    for file in &files.incoming {
        let phase = match file.state {
            IncomingState::Receiving => "receiving",
            IncomingState::Interrupted => "interrupted",
            IncomingState::Verifying => "verifying",
            IncomingState::Refused => "refused",
        };
        let share = format_share(file.received_bytes, file.size_bytes);
        println!("Incoming:  {:?}: {phase}, {share}", file.name);
    }
    if files.storing {
        let share = format_share(files.used_bytes, files.quota_bytes);
        println!("Files:     {} received, {share} used", files.received_count);
    }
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
