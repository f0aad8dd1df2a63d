//! Keeps what a stalled or failing recording disk has not taken at the exit in the state directory,
//! and gives it to the next process.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use lectern_record::LogStore;
use lectern_types::{
    ChunkOrigin, Clearance, Layer, LessonCommand, LessonInput, LogChunk, LogId, TurnId,
};
use serde::{Deserialize, Serialize};

use super::exchange::{SharedExchange, get_size};
use crate::disk::{StateDirectory, create_private_directory, run_with_timeout};

const DIRECTORY_NAME: &str = "rescued-lesson";
/// The state directory may be on the stalled disk.
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// This much is queued at once, which leaves room for the live inputs.
const MAX_REPLAY_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
enum StoredInput {
    Chunk {
        log: LogId,
        offset: u64,
        bytes: Vec<u8>,
        is_captured: bool,
    },
    Clearance {
        turn: TurnId,
        ranges: [Range<u64>; Layer::ALL.len()],
        needs_confirmation: bool,
    },
    Discard,
}

impl StoredInput {
    /// Omits a user's consent to a delivery, which must not apply to anything else later.
    fn from_input(input: LessonInput) -> Option<Self> {
        match input {
            LessonInput::Chunk(chunk) => Some(Self::Chunk {
                log: chunk.log,
                offset: chunk.offset,
                bytes: chunk.bytes.into(),
                is_captured: chunk.origin == ChunkOrigin::Captured,
            }),
            LessonInput::Clearance(clearance) => Some(Self::Clearance {
                turn: clearance.turn,
                ranges: clearance.ranges,
                needs_confirmation: clearance.needs_confirmation || clearance.is_in_outage,
            }),
            LessonInput::Command(LessonCommand::DiscardKept) => Some(Self::Discard),
            _ => None,
        }
    }

    fn into_input(self) -> LessonInput {
        match self {
            Self::Chunk {
                log,
                offset,
                bytes,
                is_captured,
            } => LessonInput::Chunk(LogChunk {
                log,
                offset,
                bytes: bytes.into(),
                origin: match is_captured {
                    true => ChunkOrigin::Captured,
                    false => ChunkOrigin::Received {
                        local_capture_time: None,
                    },
                },
            }),
            Self::Clearance {
                turn,
                ranges,
                needs_confirmation,
            } => LessonInput::Clearance(Clearance {
                turn,
                ranges,
                is_in_outage: false,
                needs_confirmation,
            }),
            Self::Discard => LessonInput::Command(LessonCommand::DiscardKept),
        }
    }
}

/// Durably writes `inputs` to a new file in the state directory.
pub(super) fn write_inputs(state: &StateDirectory, inputs: Vec<LessonInput>) -> io::Result<()> {
    let state = state.clone();
    run_with_timeout(WRITE_TIMEOUT, move || {
        let directory = state.lock_station_directory(true)?.join(DIRECTORY_NAME);
        create_private_directory(&directory)?;
        let mut bytes = Vec::new();
        for input in inputs.into_iter().filter_map(StoredInput::from_input) {
            bytes = postcard::to_extend(&input, bytes).map_err(io::Error::other)?;
        }
        let (mut file, _) = tempfile::NamedTempFile::new_in(&directory)?.keep()?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    })?
}

/// Queues what earlier processes have rescued, and deletes each file once the recording disk has it.
///
/// It waits for a state disk that is late, failing or locked.
pub(super) fn replay_inputs(state: &StateDirectory, exchange: &SharedExchange, store: &LogStore) {
    while !exchange.lock().is_closed {
        // A station that has stored nothing has no directory yet, and a late disk may bring one.
        if let Ok(directory) = state.lock_station_directory(false) {
            let entries = directory
                .join(DIRECTORY_NAME)
                .read_dir()
                .into_iter()
                .flatten();
            for path in entries.flatten().map(|entry| entry.path()) {
                if replay_file(&path, exchange, store).is_ok() && fs::remove_file(&path).is_ok() {
                    tracing::info!(
                        "stored the frames that the recording disk did not take at an exit"
                    );
                }
            }
        }
        sleep(RETRY_INTERVAL);
    }
}

fn replay_file(path: &Path, exchange: &SharedExchange, store: &LogStore) -> io::Result<()> {
    let check_running = || match exchange.lock().is_closed {
        true => Err(io::Error::from(ErrorKind::Interrupted)),
        false => Ok(()),
    };
    let bytes = fs::read(path)?;
    let (mut remainder, dropped_count) = (&bytes[..], store.get_status().dropped_frame_count);
    loop {
        // A file that a power cut has truncated yields its whole inputs.
        let (mut inputs, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_REPLAY_BYTES
            && let Ok((input, rest)) = postcard::take_from_bytes::<StoredInput>(remainder)
        {
            let input = input.into_input();
            (remainder, byte_count) = (rest, byte_count + get_size(&input));
            inputs.push(input);
        }
        check_running()?;
        if inputs.is_empty() {
            return Ok(());
        }
        let demand = exchange.lock().repair_demand;
        let is_refused = exchange.push_inputs(inputs, demand) > 0;
        let queued_count = exchange.lock().queued_count;
        while exchange.lock().released_count < queued_count {
            sleep(RETRY_INTERVAL / 10);
            check_running()?;
        }
        if is_refused || store.get_status().dropped_frame_count != dropped_count {
            return Err(ErrorKind::StorageFull.into());
        }
    }
}
