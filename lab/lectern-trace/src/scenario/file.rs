//! The files of `send_file`.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::{Action, Scenario};

const CHUNK_BYTES: usize = 1 << 16;

/// A file whose name and content follow from two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GeneratedFile {
    /// The size.
    pub bytes: u64,
    /// Tells files of equal size apart.
    pub content: u64,
}

impl GeneratedFile {
    /// Returns the name under which it is sent.
    pub fn get_name(self) -> String {
        format!("file-{}-{}.bin", self.content, self.bytes)
    }

    /// Iterates over the content.
    pub fn iter_chunks(self) -> impl Iterator<Item = Vec<u8>> {
        let mut rng = ChaCha8Rng::seed_from_u64(self.bytes);
        rng.set_stream(self.content);
        (0..self.bytes).step_by(CHUNK_BYTES).map(move |offset| {
            let mut chunk = vec![0; CHUNK_BYTES.min((self.bytes - offset) as usize)];
            rng.fill_bytes(&mut chunk);
            chunk
        })
    }

    /// Returns the file that `path` names, if it has that file's content.
    pub(crate) fn identify(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        let (content, bytes) = name
            .strip_prefix("file-")?
            .strip_suffix(".bin")?
            .split_once('-')?;
        let generated = Self {
            bytes: bytes.parse().ok()?,
            content: content.parse().ok()?,
        };
        let mut file = File::open(path).ok()?;
        let mut buffer = vec![0; CHUNK_BYTES];
        let is_equal = file.metadata().ok()?.len() == generated.bytes
            && generated.iter_chunks().all(|chunk| {
                let buffer = &mut buffer[..chunk.len()];
                file.read_exact(buffer).is_ok() && *buffer == chunk
            });
        is_equal.then_some(generated)
    }
}

impl Scenario {
    /// Returns whether any station sends a file, so that all stations need a files directory.
    pub fn has_files(&self) -> bool {
        let mut events = self.events.iter();
        events.any(|event| matches!(event.action, Action::SendFile { .. }))
    }
}
