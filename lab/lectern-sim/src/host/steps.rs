//! Executes a scenario's steps on a host.

use anyhow::{Context, Result};
use lectern_trace::scenario::{Step, TimedStep};
use lectern_trace::{CommandSummary, Micros, RunnerEvent, RunnerRecord, SECOND};
use lectern_types::Command;

use super::{Host, Peer};
use crate::process::Process;

impl Host<'_> {
    /// Executes a step now, or logs its refusal. The caller applies a fault of the link to the channel.
    pub fn execute_step(&mut self, timed_step: TimedStep, peer: Peer) -> Result<()> {
        let action = timed_step.step.action_name();
        let refusal = match timed_step.refusal {
            Some(refusal) => Some(refusal.to_string()),
            None => self.apply_step(timed_step.step, peer)?,
        };
        if let Some(reason) = refusal.filter(|_| self.refused_events.insert(timed_step.event_index))
        {
            self.log_event(RunnerEvent::Refusal {
                station: self.station,
                action: action.into(),
                reason,
            });
        }
        Ok(())
    }

    /// Returns the reason if the station refuses the step.
    fn apply_step(&mut self, step: Step, peer: Peer) -> Result<Option<String>> {
        let (time, station) = (self.time, self.station);
        match step {
            Step::LinkFault(fault, duration) => {
                self.log_event(RunnerEvent::from_link_fault(station, fault, duration));
            }
            Step::Start(setup) => self.start_process(&setup, peer.disks)?,
            Step::Kill => {
                self.log_event(RunnerEvent::Kill(station));
                self.end_process()?;
            }
            Step::ShutDown => {
                self.log_event(RunnerEvent::ShutDown(station));
                self.get_process()?.begin_shutdown()?;
            }
            Step::Reboot => {
                self.log_event(RunnerEvent::Reboot(station));
                self.is_rebooting = true;
            }
            Step::StepClock(step_s) => {
                let step = (step_s * SECOND as f64) as Micros;
                self.log_event(RunnerEvent::ClockStep(station, step));
                self.clocks.step_sum_s += step_s;
                if let Some(process) = &mut self.process {
                    process.step_wall_clock(step_s)?;
                }
            }
            Step::SaveDisk => {
                self.log_event(RunnerEvent::SaveDisk(station));
                self.saved_disks = self.copy_disks();
            }
            Step::Pause => {
                self.log_event(RunnerEvent::Pause(station));
                self.get_process()?.pause();
            }
            Step::Resume => {
                self.log_event(RunnerEvent::Resume(station));
                self.get_process()?.resume()?;
            }
            Step::SetScreen(settings) => {
                self.log_event(RunnerEvent::from_screen_settings(station, &settings));
                self.get_process()?.set_screen(settings)?;
            }
            Step::SetCamera(camera) => {
                self.get_process()?.set_camera(camera.clone())?;
                self.log_event(RunnerEvent::SetCamera { station, camera });
            }
            Step::TurnPage(target) => match self.get_process()?.turn_page(target)? {
                // The conversion to the station's clock and back can lose 1 µs.
                Ok(true) => self.records.push(RunnerRecord {
                    time: time - 1,
                    event: RunnerEvent::PageTurn {
                        station,
                        latency: 1,
                    },
                }),
                Ok(false) => {}
                Err(refusal) => return Ok(Some(refusal.to_string())),
            },
            Step::SendFile(file, repeat) => {
                self.log_event(RunnerEvent::Command {
                    station,
                    command: CommandSummary::SendFile(file, repeat),
                    latency: 0,
                });
                self.get_process()?.send_file(file, repeat)?;
            }
            Step::HandOverPresenter(target) => {
                return match peer.slot {
                    Some(slot) => self.submit_command(Command::HandOverPresenter(slot)),
                    None => Ok(Some(format!("station {target} holds no slot"))),
                };
            }
            Step::RemoveQuestion => {
                return match self.get_process()?.build_removal_command() {
                    Ok(command) => self.submit_command(command),
                    Err(refusal) => Ok(Some(refusal.to_string())),
                };
            }
            Step::Seminar(action, seed) => {
                let view = self.get_process()?.build_seminar_view();
                return match action.build_command(&view, seed) {
                    Ok(command) => command.map_or(Ok(None), |command| self.submit_command(command)),
                    Err(refusal) => Ok(Some(refusal.to_string())),
                };
            }
            step => {
                return self.submit_command(step.to_command().context("the step has no command")?);
            }
        }
        Ok(None)
    }

    fn submit_command(&mut self, command: Command) -> Result<Option<String>> {
        let event = RunnerEvent::Command {
            station: self.station,
            command: (&command).into(),
            latency: 0,
        };
        let answer = self.get_process()?.execute_command(command)?;
        Ok(answer
            .map(|()| self.log_event(event))
            .err()
            .map(|error| error.to_string()))
    }

    fn get_process(&mut self) -> Result<&mut Process> {
        self.process
            .as_deref_mut()
            .with_context(|| format!("station {} has no process", self.station))
    }
}
