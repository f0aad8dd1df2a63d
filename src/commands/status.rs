//! `lectern status`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use lectern_console::api::{Occupancy, SlotResponse, StateResponse};
use lectern_station::read_config_file;
use lectern_types::{MediaKind, SlotStats};

use super::station::read_token_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Address of the station's HTTP API
    #[arg(long, value_name = "IP:PORT", required_unless_present = "config")]
    console: Option<SocketAddr>,
    /// File with the station's console token
    #[arg(long, value_name = "FILE")]
    console_token_file: Option<PathBuf>,
    /// The station's configuration file, which supplies the other options
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> Result<ExitCode> {
    let state = fetch_state(arguments)?;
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

fn fetch_state(arguments: Arguments) -> Result<StateResponse> {
    let options = arguments
        .config
        .as_deref()
        .map(read_config_file)
        .transpose()?
        .unwrap_or_default();
    let mut address = arguments
        .console
        .or(options.console)
        .context("the configuration file has no key console")?;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let path = match arguments.console_token_file.or(options.console_token_file) {
        Some(token_file) => format!(
            "/api/state?token={}",
            read_token_file("--console-token-file", &token_file)?
        ),
        None => "/api/state".to_owned(),
    };
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false)
        .timeout_global(Some(REQUEST_TIMEOUT));
    let mut response = ureq::Agent::from(config.build())
        .get(format!("http://{address}{path}"))
        .call()
        .map_err(|error| anyhow!("no station answers at {address}: {error}"))?;
    let body = response.body_mut().read_to_string()?;
    ensure!(
        response.status().is_success(),
        "{address} answered with status {}: {}",
        response.status().as_u16(),
        escape_controls(&body)
    );
    serde_json::from_str(&body).with_context(|| format!("unexpected response {body:?}"))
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

/// Keeps text from another station from controlling the terminal.
fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
