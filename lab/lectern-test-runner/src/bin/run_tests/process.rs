//! Runs one job on its cores and determines its verdict.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lectern_test_runner::{CORE_COUNT_VARIABLE, MESSAGE_FILE_VARIABLE, Message};
use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use crate::job::Job;

/// No job that makes progress takes this long, even on a host of two cores.
const TIMEOUT: Duration = Duration::from_secs(40 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Passed,
    Skipped,
    /// Only timing checks were violated, and stalls of the host explain each violation.
    Invalid,
    Failed,
}

#[derive(Debug)]
pub struct JobResult {
    pub name: String,
    pub verdict: Verdict,
    /// The reasons for the verdict, and the test's notices.
    pub remarks: Vec<String>,
    pub core_count: usize,
    /// The cores that the job would get on a host of any size.
    pub requested_core_count: usize,
    pub duration: Duration,
    pub log_path: PathBuf,
}

/// A job's process group, which is killed when this value is dropped.
pub struct JobProcess {
    pub cores: Vec<usize>,
    pub start_time: Instant,
    child: Child,
    log_path: PathBuf,
}

impl JobProcess {
    /// Starts `job` on `cores`, of a pool of `pool_size` cores.
    pub fn spawn(
        job: &Job,
        cores: Vec<usize>,
        pool_size: usize,
        output_directory: &Path,
    ) -> Result<Self> {
        let log_path = output_directory.join(job.name.replace("::", "/") + ".log");
        fs::create_dir_all(log_path.with_file_name(""))?;
        let log_file = File::create(&log_path)?;
        let message_path = get_message_path(&log_path);
        File::create(&message_path)?;
        let mut mask = CpuSet::new();
        cores.iter().try_for_each(|&core| mask.set(core))?;
        let mut command = Command::new(&job.command_line[0]);
        command
            .args(&job.command_line[1..])
            .current_dir(&job.directory)
            .env(CORE_COUNT_VARIABLE, pool_size.to_string())
            .env(MESSAGE_FILE_VARIABLE, message_path)
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .process_group(0);
        // SAFETY: The closure makes one system call and does not allocate.
        unsafe { command.pre_exec(move || Ok(sched_setaffinity(Pid::from_raw(0), &mask)?)) };
        Ok(Self {
            cores,
            start_time: Instant::now(),
            child: (command.spawn()).with_context(|| format!("cannot start {}", job.name))?,
            log_path,
        })
    }

    /// Returns the result of `job` once its process has exited or timed out.
    pub fn poll_result(&mut self, job: &Job) -> Result<Option<JobResult>> {
        let duration = self.start_time.elapsed();
        let (verdict, remarks) = match self.child.try_wait()? {
            Some(status) if status.success() => (Verdict::Passed, Vec::new()),
            Some(status) => (Verdict::Failed, vec![status.to_string()]),
            None if duration < TIMEOUT => return Ok(None),
            None => (Verdict::Failed, vec![format!("timeout after {TIMEOUT:?}")]),
        };
        let mut result = JobResult {
            name: job.name.clone(),
            verdict,
            remarks,
            core_count: self.cores.len(),
            requested_core_count: job.core_count,
            duration,
            log_path: self.log_path.clone(),
        };
        let message_path = get_message_path(&self.log_path);
        for line in fs::read_to_string(&message_path)?.lines() {
            result.apply_message(serde_json::from_str(line)?);
        }
        fs::remove_file(message_path)?;
        Ok(Some(result))
    }
}

impl Drop for JobProcess {
    fn drop(&mut self) {
        _ = killpg(Pid::from_raw(self.child.id() as i32), Signal::SIGKILL);
        _ = self.child.try_wait();
    }
}

impl JobResult {
    fn apply_message(&mut self, message: Message) {
        let (verdict, remark) = match message {
            Message::CoreCount(count) => {
                self.requested_core_count = self.requested_core_count.max(count);
                return;
            }
            Message::Invalid(reason) => (Verdict::Invalid, reason),
            Message::Skipped(reason) => (Verdict::Skipped, reason),
            Message::Notice(text) => (Verdict::Passed, text),
        };
        self.verdict = self.verdict.max(verdict);
        self.remarks.push(remark);
    }
}

fn get_message_path(log_path: &Path) -> PathBuf {
    log_path.with_extension("messages")
}
