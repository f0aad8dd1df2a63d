//! Hashes files of the files directory in short steps, between which symbols are stored.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use ring::digest::{Context, SHA256};

use crate::marker::{FileVersion, Marker, open_file};

const CHUNK_BYTES: u64 = 1 << 18;
/// The reads of one step. Each file takes at least one, which also limits a step's marker writes.
const MAX_STEP_CHUNK_COUNT: usize = 8;

struct Job {
    path: PathBuf,
    version: FileVersion,
    /// The open file, and the hash of what has been read from it.
    progress: Option<(File, Context)>,
}

impl Job {
    /// Returns the file's marker after its last chunk.
    fn hash_chunk(&mut self) -> io::Result<Option<Marker>> {
        let (file, mut hasher) = match self.progress.take() {
            Some(progress) => progress,
            None => (open_file(&self.path)?, Context::new(&SHA256)),
        };
        let mut chunk = Vec::with_capacity(CHUNK_BYTES as usize);
        (&file).take(CHUNK_BYTES).read_to_end(&mut chunk)?;
        hasher.update(&chunk);
        if chunk.len() as u64 == CHUNK_BYTES {
            self.progress = Some((file, hasher));
            return Ok(None);
        }
        let hash = hasher.finish().as_ref().try_into();
        Ok(Some(Marker {
            hash: hash.expect("the digest is SHA-256"),
            // A file that changed after the request never has this version again.
            version: self.version.clone(),
        }))
    }
}

#[derive(Default)]
pub(crate) struct HashQueue {
    jobs: VecDeque<Job>,
    results: HashMap<PathBuf, (FileVersion, io::Result<Marker>)>,
}

impl HashQueue {
    /// Returns the marker of this `version` of the file at `path`, or `None` until it has been hashed.
    pub fn poll_marker(
        &mut self,
        path: &Path,
        version: FileVersion,
    ) -> Option<&io::Result<Marker>> {
        match self.results.get(path) {
            Some((hashed_version, result)) if *hashed_version == version => Some(result),
            _ => {
                add_job(&mut self.jobs, path, version);
                None
            }
        }
    }

    /// Moves the job of `path` ahead of the others.
    pub fn prioritize_path(&mut self, path: &Path) {
        let index = self.jobs.iter().position(|job| job.path == path);
        if let Some(job) = index.and_then(|index| self.jobs.remove(index)) {
            self.jobs.push_front(job);
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Reads at most [`MAX_STEP_CHUNK_COUNT`] chunks, and returns whether a job has ended.
    pub fn run_step(&mut self) -> bool {
        let job_count = self.jobs.len();
        for _ in 0..MAX_STEP_CHUNK_COUNT {
            let Some(mut job) = self.jobs.pop_front() else {
                break;
            };
            match job.hash_chunk().transpose() {
                Some(result) => drop(self.results.insert(job.path, (job.version, result))),
                None => self.jobs.push_front(job),
            }
        }
        self.jobs.len() < job_count
    }

    /// Forgets the results of files that have changed, and retries the reads that failed.
    pub fn refresh_results(&mut self) {
        self.results.retain(|path, (version, _)| {
            (path.symlink_metadata()).is_ok_and(|metadata| FileVersion::new(&metadata) == *version)
        });
        for (path, (version, result)) in &self.results {
            if result.is_err() {
                add_job(&mut self.jobs, path, version.clone());
            }
        }
    }

    /// Describes a failed read. A file that its user has made unreadable or removed is no fault.
    pub fn describe_failure(&self) -> Option<String> {
        use io::ErrorKind::{NotFound, PermissionDenied};
        let failures = self.results.iter().filter_map(|(path, (_, result))| {
            let error = result.as_ref().err()?;
            (!matches!(error.kind(), NotFound | PermissionDenied))
                .then(|| format!("cannot read {path:?}: {error}"))
        });
        failures.min()
    }
}

fn add_job(jobs: &mut VecDeque<Job>, path: &Path, version: FileVersion) {
    let job = Job {
        path: path.into(),
        version,
        progress: None,
    };
    match (jobs.iter_mut()).find(|other| other.path.as_os_str() == path.as_os_str()) {
        Some(other) if other.version == job.version => {}
        Some(other) => *other = job,
        None => jobs.push_back(job),
    }
}
