//! Hands each step to the bus or to its station's worker at the step's time. It never blocks on a station.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lectern_trace::scenario::{SeminarAction, Step, TimedStep, Timeline};
use lectern_trace::{Micros, RunnerEvent, StationIndex, read_observer_clock};

use super::context::RunContext;
use super::worker::{Job, Notice};
use crate::{Interrupt, Progress};

/// Longest time between checks for an interrupt.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A step that is dispatched later than this shows that the host is overloaded.
const MAX_LATENESS: Duration = Duration::from_millis(250);
/// Time after the end in which frames that were captured before it reach their deadlines.
const DRAIN_MARGIN: Duration = Duration::from_millis(200);

pub struct Scheduler<'a> {
    context: &'a RunContext<'a>,
    timeline: Timeline,
    workers: BTreeMap<usize, Sender<Job>>,
    notices: Receiver<Notice>,
    interrupt: &'a Interrupt,
}

impl<'a> Scheduler<'a> {
    pub fn new(
        context: &'a RunContext<'a>,
        workers: BTreeMap<usize, Sender<Job>>,
        notices: Receiver<Notice>,
        interrupt: &'a Interrupt,
    ) -> Self {
        Self {
            context,
            timeline: Timeline::new(&context.config.scenario),
            workers,
            notices,
            interrupt,
        }
    }

    /// Plays the timeline, whose time 0 is `start_time` on the observer clock.
    pub fn run_to_end(mut self, start_time: Micros) -> Result<()> {
        let RunContext { config, log, .. } = self.context;
        std::thread::sleep(Duration::from_micros(
            (start_time - read_observer_clock()).max(0) as u64,
        ));
        let title = config
            .scenario_path
            .file_stem()
            .unwrap_or_default()
            .to_string_lossy();
        log.record_event(RunnerEvent::Start(
            config.scenario.to_run_info(title.into(), false),
        ));
        let result = self.play_steps(Instant::now());
        if result.is_err() {
            log.record_event(RunnerEvent::Interruption);
        }
        log.record_event(RunnerEvent::End);
        std::thread::sleep(config.scenario.stations.playout_delay() + DRAIN_MARGIN);
        result
    }

    pub fn start_initial_stations(&self) -> Result<()> {
        let mut pending_count = 0;
        for (index, setup) in self.timeline.initial_stations() {
            pending_count += usize::from(self.send_job(*index, Job::StartInitial(setup.clone())));
        }
        tracing::info!("starting {pending_count} stations");
        while pending_count > 0 {
            ensure!(
                !self.interrupt.is_requested(),
                "interrupted while the stations started"
            );
            match self.notices.recv_timeout(POLL_INTERVAL) {
                Ok(Notice::Started) => pending_count -= 1,
                Ok(Notice::Failed(error)) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn play_steps(&mut self, start_time: Instant) -> Result<()> {
        let duration = self.context.config.scenario.duration;
        let mut progress = Progress::new(duration);
        let mut next_poll_time = Duration::ZERO;
        loop {
            let elapsed = start_time.elapsed();
            while let Some(timed_step) = self.timeline.poll_step(elapsed) {
                self.dispatch_step(timed_step);
            }
            if elapsed >= duration {
                return Ok(());
            }
            if let Some(lateness) = elapsed.checked_sub(next_poll_time) {
                next_poll_time = duration.min(elapsed + POLL_INTERVAL);
                progress.show_elapsed(elapsed);
                self.check_health(elapsed, lateness)?;
            }
            let wake_time = next_poll_time.min(self.timeline.poll_timeout().unwrap_or(duration));
            match self
                .notices
                .recv_timeout(wake_time.saturating_sub(start_time.elapsed()))
            {
                Ok(Notice::Granted(index)) => {
                    self.timeline.handle_grant(index, start_time.elapsed());
                    self.send_job(index, Job::RaisePriority);
                }
                Ok(Notice::Failed(error)) => return Err(error),
                _ => {}
            }
        }
    }

    fn check_health(&self, elapsed: Duration, lateness: Duration) -> Result<()> {
        ensure!(
            !self.interrupt.is_requested(),
            "interrupted after {} s; `lectern check` can judge the evidence so far",
            elapsed.as_secs()
        );
        if lateness > MAX_LATENESS {
            let event = RunnerEvent::LateWakeUp(lateness.as_micros() as Micros);
            self.context.log.record_event(event);
        }
        Ok(())
    }

    fn dispatch_step(&self, timed_step: TimedStep) {
        let (bus, index) = (&self.context.bus, timed_step.station_index);
        match timed_step.step {
            _ if !self.workers.contains_key(&index) => {}
            Step::LinkFault(fault, duration) => {
                let event = RunnerEvent::from_link_fault(index as StationIndex, fault, duration);
                self.context.log.record_event(event);
                bus.apply_fault(index, fault, duration);
            }
            Step::RequestFloor(_) | Step::Seminar(SeminarAction::AcceptCall, _) => {
                self.send_job(index, Job::Execute(timed_step));
                self.send_job(index, Job::WatchGrant);
            }
            _ => _ = self.send_job(index, Job::Execute(timed_step)),
        }
    }

    /// Returns whether this host has a worker for the station.
    fn send_job(&self, station_index: usize, job: Job) -> bool {
        self.workers
            .get(&station_index)
            .is_some_and(|worker| worker.send(job).is_ok())
    }
}
