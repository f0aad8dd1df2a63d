//! Child processes that cannot outlive their parent.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use nix::sys::signal::Signal;
use nix::unistd::Pid;

const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A process group that receives SIGKILL when this value is dropped or this process dies.
///
/// The group's leader is a shell that waits for the end of a pipe from this process.
/// `PR_SET_PDEATHSIG` would require `fork`, whose page table copy stalls the threads of the bus.
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    /// Creates an empty group.
    pub fn new() -> Result<Self> {
        // The kernel sends SIGHUP to an orphaned group that has a stopped member.
        let watchdog = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read line; kill -s KILL -- -$$"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        Ok(Self {
            watchdog: watchdog.context("cannot start /bin/sh")?,
        })
    }

    /// Starts `command` in the group, with no standard input.
    pub fn spawn_process(&self, command: &mut Command) -> Result<ChildProcess> {
        self.spawn_with_input(command.stdin(Stdio::null()))
    }

    /// Starts `command` in the group, with the standard input that it has.
    pub(crate) fn spawn_with_input(&self, command: &mut Command) -> Result<ChildProcess> {
        command.process_group(self.watchdog.id() as i32);
        let child = command
            .spawn()
            .with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(ChildProcess(child))
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first.
        let _ = self.watchdog.wait();
    }
}

/// A child that is killed and reaped when dropped.
#[derive(Debug)]
pub struct ChildProcess(Child);

impl ChildProcess {
    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit_status().is_none() {
            let _ = nix::sys::signal::kill(Pid::from_raw(self.id() as i32), signal);
        }
    }

    /// Returns the exit status if the process has exited.
    pub fn poll_exit_status(&mut self) -> Option<ExitStatus> {
        self.try_wait().ok().flatten()
    }

    /// Returns the exit status if the process exits within `timeout`.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> Option<ExitStatus> {
        let deadline = Instant::now() + timeout;
        while self.poll_exit_status().is_none() && Instant::now() < deadline {
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        self.poll_exit_status()
    }

    /// Sends SIGTERM, resumes the process if it is stopped, and waits at most `timeout`.
    pub fn terminate(&mut self, timeout: Duration) -> Option<ExitStatus> {
        self.send_signal(Signal::SIGTERM);
        self.send_signal(Signal::SIGCONT);
        self.wait_for_exit(timeout)
    }
}

impl std::ops::Deref for ChildProcess {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl std::ops::DerefMut for ChildProcess {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.kill();
        let _ = self.wait();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn dropping_the_group_kills_a_stopped_member() {
        let group = ProcessGroup::new().unwrap();
        let mut child = group
            .spawn_process(Command::new("sleep").arg("600"))
            .unwrap();
        child.send_signal(Signal::SIGSTOP);
        drop(group);
        let status = child.wait_for_exit(Duration::from_secs(30)).unwrap();
        assert_eq!(status.signal(), Some(Signal::SIGKILL as i32));
    }
}
