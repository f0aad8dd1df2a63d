//! Keeps one station running, applies faults to it and publishes its status.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lectern_bus::Bus;
use lectern_console::api::{FloorPhase, SlotResponse, StateResponse};
use lectern_harness::{
    ChildProcess, Priority, ProcessGroup, Scheduling, StationClient, StationLauncher, StationPorts,
};
use lectern_trace::scenario::{Link, ScreenSettings};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::script::{CAMPUSES, Campus, Role, Step};

const POINTER_INTERVAL: Duration = Duration::from_millis(40);
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
/// The cores on which three full cameras leave enough time for the browser that decodes them.
const FULL_VIDEO_CORE_COUNT: usize = 6;
const REDUCED_VIDEO_OPTIONS: [&str; 2] =
    ["--generated-video-size=640x360", "--generated-video-fps=15"];
/// No quota deletes the running seminar, and the cameras of a forgotten demo would fill a disk in hours.
const RECORDING_OPTIONS: [&str; 2] = ["--record-content=slides", "--record-quota-mib=512"];

/// What the supervisors share.
pub struct Network {
    pub bus: Bus,
    pub launcher: StationLauncher,
    pub process_group: ProcessGroup,
    /// The lecturer's screen.
    pub deck: ScreenSettings,
    /// Holds the state and the received files of each station.
    pub directory: PathBuf,
    pub page_address: SocketAddr,
    /// By station index.
    pub ports: Vec<StationPorts>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Fade,
    Cut,
    Crash,
}

impl Fault {
    fn duration(self) -> Duration {
        Duration::from_secs(match self {
            Self::Fade => 1,
            Self::Cut => 10,
            Self::Crash => 5,
        })
    }
}

/// One element of `GET /api/demo`.
#[derive(Clone, Default, Serialize)]
pub struct StationStatus {
    name: &'static str,
    pub console_url: String,
    /// The fault that ends last.
    fault: Option<Fault>,
    fault_remaining_s: f64,
    /// `None` while the station does not answer.
    floor: Option<FloorPhase>,
    slots: Vec<SlotResponse>,
    pub presenter: Option<Arc<str>>,
}

/// The server's side of a supervisor.
pub struct StationControl {
    pub faults: mpsc::Sender<Fault>,
    pub status: watch::Receiver<StationStatus>,
}

pub struct Supervisor<'a> {
    network: &'a Network,
    station_index: usize,
    client: StationClient,
    process: Option<ChildProcess>,
    restart_time: Instant,
    /// The actions that the simulated user has yet to perform.
    pending_steps: VecDeque<Step>,
    /// The fault that ends last, and its end.
    fault: Option<(Fault, Instant)>,
    faults: mpsc::Receiver<Fault>,
    status: watch::Sender<StationStatus>,
}

impl<'a> Supervisor<'a> {
    /// Starts the station and waits until it answers.
    pub fn start(network: &'a Network, station_index: usize) -> Result<(Self, StationControl)> {
        let (fault_sender, faults) = mpsc::channel();
        let mut supervisor = Self {
            network,
            station_index,
            client: StationClient::new(network.ports[station_index].console),
            process: None,
            restart_time: Instant::now(),
            pending_steps: CAMPUSES[station_index]
                .role
                .list_steps()
                .iter()
                .copied()
                .collect(),
            fault: None,
            faults,
            status: watch::Sender::default(),
        };
        supervisor.start_process()?;
        supervisor.publish_status();
        let control = StationControl {
            faults: fault_sender,
            status: supervisor.status.subscribe(),
        };
        Ok((supervisor, control))
    }

    /// Runs until the [`StationControl`] is dropped, then kills the station.
    pub fn supervise_station(mut self) {
        let start_time = Instant::now();
        let mut status_time = start_time;
        loop {
            match self.faults.recv_timeout(POINTER_INTERVAL) {
                Ok(fault) => self.apply_fault(fault),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if let Some(command) = CAMPUSES[self.station_index]
                .role
                .generate_pointer_command(start_time.elapsed())
            {
                // Refused while the station is not the presenter.
                let _ = self.client.submit_command(&command);
            }
            if status_time.elapsed() >= STATUS_INTERVAL {
                status_time = Instant::now();
                self.restart_if_due();
                if !self.pending_steps.is_empty()
                    && let Ok(state) = self.client.get_state()
                {
                    self.perform_steps(&state);
                }
                self.publish_status();
            }
        }
    }

    fn start_process(&mut self) -> Result<()> {
        let Network {
            launcher,
            process_group,
            page_address,
            ports,
            ..
        } = self.network;
        let Campus { name, role } = CAMPUSES[self.station_index];
        let mut command =
            launcher.build_command(name, ports[self.station_index], self.station_index as u64);
        command.args([
            "--log-level=error",
            &format!("--console-frame-ancestor=http://{page_address}"),
        ]);
        if std::thread::available_parallelism()?.get() < FULL_VIDEO_CORE_COUNT {
            command.args(REDUCED_VIDEO_OPTIONS);
        }
        let directory = self.network.directory.join(name);
        command
            .arg("--files-directory")
            .arg(directory.join("files"));
        command.arg("--record").arg(directory.join("recordings"));
        command.args(RECORDING_OPTIONS);
        command
            .arg("--state-directory")
            .arg(directory.join("state"));
        let mut process = Scheduling::default().run_function(Priority::Sender, || {
            process_group.spawn_process(&mut command)
        })?;
        self.client
            .wait_until_ready(&mut process)
            .with_context(|| format!("station {name} did not start"))?;
        if role == Role::Lecturer {
            self.client.set_screen(&self.network.deck)?;
        }
        self.process = Some(process);
        Ok(())
    }

    fn apply_fault(&mut self, fault: Fault) {
        let (bus, end_time) = (&self.network.bus, Instant::now() + fault.duration());
        match fault {
            Fault::Fade => bus.fade(self.station_index, Link::Both, fault.duration()),
            Fault::Cut => bus.cut(self.station_index, Link::Both, fault.duration()),
            Fault::Crash => (self.process, self.restart_time) = (None, end_time),
        }
        self.fault = self
            .fault
            .filter(|&(_, time)| time > end_time)
            .or(Some((fault, end_time)));
        self.publish_status();
    }

    fn restart_if_due(&mut self) {
        let campus = &CAMPUSES[self.station_index];
        if let Some(status) = self
            .process
            .as_mut()
            .and_then(ChildProcess::poll_exit_status)
        {
            tracing::error!("station {} ended with {status}", campus.name);
            self.apply_fault(Fault::Crash);
        }
        if self.process.is_some() || Instant::now() < self.restart_time {
            return;
        }
        let steps = campus.role.list_steps().iter().copied();
        self.pending_steps = steps
            .filter(|step| step.is_repeated_after_restart() || self.pending_steps.contains(step))
            .collect();
        if let Err(error) = self.start_process() {
            tracing::error!("{error:#}");
            self.apply_fault(Fault::Crash);
        }
    }

    /// Performs the pending steps that `state` allows, in order.
    fn perform_steps(&mut self, state: &StateResponse) {
        while let Some(command) = self
            .pending_steps
            .front()
            .and_then(|step| step.build_command(state))
        {
            self.pending_steps.pop_front();
            // The real user may have closed the poll or ended the seminar.
            if let Err(error) = self.client.submit_command(&command) {
                tracing::warn!("a simulated user's command was refused: {error:#}");
            }
        }
    }

    fn publish_status(&self) {
        let campus = &CAMPUSES[self.station_index];
        let mut status = StationStatus {
            name: campus.name,
            console_url: format!("http://{}", self.network.ports[self.station_index].console),
            ..StationStatus::default()
        };
        if let Some((fault, end_time)) = self.fault
            && let Some(remaining) = end_time.checked_duration_since(Instant::now())
        {
            (status.fault, status.fault_remaining_s) = (Some(fault), remaining.as_secs_f64());
        }
        if let Ok(state) = self.client.get_state() {
            (status.floor, status.slots, status.presenter) =
                (Some(state.own.floor), state.slots.into(), state.presenter);
        }
        self.status.send_replace(status);
    }
}
