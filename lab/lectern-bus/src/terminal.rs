//! Operation from a terminal: faults typed on standard input, and termination by signal.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use lectern_trace::UPLINK_RATE_RANGE_KBPS;
use lectern_trace::scenario::{Link, RainOutage, StationSet};
use nix::sys::signal::{SigSet, Signal};

use crate::Bus;
use crate::model::Fault;

/// The commands that [`Terminal::serve_commands`] accepts.
pub const USAGE: &str = "\
Commands on standard input, with STATIONS such as 2 or 0-3,7:
  cut STATIONS SECONDS [down|up|both]
  fade STATIONS SECONDS [down|up|both]
  loss STATIONS SECONDS PERCENT
  rate STATIONS SECONDS KBPS
  stats";

const MAX_FAULT_SECONDS: f64 = 86_400.0;

enum Input {
    Line(String),
    Termination,
}

/// The standard input and the termination signals of the process.
pub struct Terminal(mpsc::Receiver<Input>);

impl Terminal {
    /// Takes over SIGINT and SIGTERM. Call it before starting any thread, which inherits the mask.
    pub fn open() -> io::Result<Self> {
        let signals = Signal::SIGINT | Signal::SIGTERM;
        // With SIGTTIN blocked, a background job's read fails and does not stop the process.
        SigSet::thread_block(&(signals | Signal::SIGTTIN))?;
        let (line_sender, inputs) = mpsc::channel();
        let signal_sender = line_sender.clone();
        thread::spawn(move || {
            signals
                .wait()
                .map(|_| signal_sender.send(Input::Termination))
        });
        thread::spawn(move || {
            let mut lines = io::stdin().lines().map_while(Result::ok);
            lines.try_for_each(|line| line_sender.send(Input::Line(line)))
        });
        Ok(Self(inputs))
    }

    /// Returns once SIGINT or SIGTERM arrives.
    pub fn wait_for_termination(self) {
        while let Ok(Input::Line(_)) = self.0.recv() {}
    }

    /// Executes commands on the given stations of `bus` until SIGINT or SIGTERM arrives.
    /// `handle_reply` receives the result of each, or the reason why it was refused.
    /// `outages` are applied as fades, with their times counted from this call.
    pub fn serve_commands(
        self,
        bus: &Bus,
        stations: Range<usize>,
        outages: impl Iterator<Item = RainOutage>,
        handle_reply: impl Fn(Result<String, String>),
    ) {
        let (start_time, mut outages) = (Instant::now(), outages.peekable());
        loop {
            while let Some(outage) = outages.next_if(|next| next.start <= start_time.elapsed()) {
                bus.apply_fault(
                    outage.station_index,
                    Fault::Fade(Link::Both),
                    outage.duration,
                );
            }
            let next_start = outages.peek().map_or(Duration::MAX, |next| next.start);
            let line = match (self.0).recv_timeout(next_start.saturating_sub(start_time.elapsed()))
            {
                Ok(Input::Line(line)) => line,
                Err(mpsc::RecvTimeoutError::Timeout) => continue,
                Ok(Input::Termination) | Err(mpsc::RecvTimeoutError::Disconnected) => return,
            };
            match Vec::from_iter(line.split_whitespace())[..] {
                [] => {}
                ["stats"] => handle_reply(Ok(describe_stats(bus))),
                ref words => handle_reply(execute_fault(bus, words, &stations)),
            }
        }
    }
}

fn execute_fault(bus: &Bus, words: &[&str], stations: &Range<usize>) -> Result<String, String> {
    let (targets, fault, duration) = parse_fault(words, stations)?;
    for &station in targets.iter() {
        bus.apply_fault(station, fault, duration);
    }
    Ok(format!(
        "{} applied to stations {targets} for {duration:?}",
        words[0]
    ))
}

fn describe_stats(bus: &Bus) -> String {
    let relay_status = bus.get_relay_status().map(|status| {
        format!(
            "\n{} stations joined, hub silent for {} µs, clock error at most {} µs",
            status.joined_station_count, status.silence, status.max_clock_error
        )
    });
    format!("{}{}", bus.get_stats(), relay_status.unwrap_or_default())
}

fn parse_fault(
    words: &[&str],
    stations: &Range<usize>,
) -> Result<(StationSet, Fault, Duration), String> {
    let fault = match words {
        ["cut", _, _, link @ ..] => Fault::Cut(parse_link(link)?),
        ["fade", _, _, link @ ..] => Fault::Fade(parse_link(link)?),
        ["loss", _, _, percent] => Fault::Loss(parse_number("PERCENT", percent, 0.0..=100.0)?),
        ["rate", _, _, kbps] => {
            Fault::SlotRate(parse_number("KBPS", kbps, UPLINK_RATE_RANGE_KBPS)? as u32)
        }
        _ => return Err(format!("{:?} is not a command\n{USAGE}", words.join(" "))),
    };
    let targets = StationSet::parse(words[1], stations.end)?;
    if let Some(index) = targets.iter().find(|index| !stations.contains(index)) {
        return Err(format!("station {index} is on another host"));
    }
    let seconds = parse_number("SECONDS", words[2], 0.0..=MAX_FAULT_SECONDS)?;
    Ok((targets, fault, Duration::from_secs_f64(seconds)))
}

fn parse_link(words: &[&str]) -> Result<Link, String> {
    match words {
        [] | ["both"] => Ok(Link::Both),
        ["down"] => Ok(Link::Down),
        ["up"] => Ok(Link::Up),
        _ => Err(format!(
            "expected down, up or both, found {:?}",
            words.join(" ")
        )),
    }
}

fn parse_number(name: &str, text: &str, range: RangeInclusive<f64>) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| range.contains(number));
    let (min, max) = range.into_inner();
    number.ok_or_else(|| format!("{name} must be a number from {min} to {max}, found {text:?}"))
}
