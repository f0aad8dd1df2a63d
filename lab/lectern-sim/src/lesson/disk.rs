//! A station's lesson storage, in memory that all stations share.
//!
//! Stations write the same bytes, so a disk keeps only which offsets were written, and each byte that
//! differs from the speaker's. A read returns exactly what this station wrote.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, RwLock};

use lectern_lesson::{LessonStorage, RangeSet, Symbol, TurnState};
use lectern_trace::{StoredRange, hash_content};
use lectern_types::{Layer, LogChunk, LogId, TurnId};

/// Stations receive an equation within one window of the simulation, which has fewer than this.
const RECENT_EQUATION_COUNT: usize = 4096;

const POISON_MESSAGE: &str = "another process of the simulation panicked";

type SharedLog = Arc<RwLock<Vec<u8>>>;

/// One copy of the bytes that the disks of a simulation have in common.
struct SharedBytes {
    logs: Mutex<BTreeMap<LogId, SharedLog>>,
    /// A cache, indexed by hash.
    recent_equations: Vec<Mutex<Option<Arc<Symbol>>>>,
}

impl Default for SharedBytes {
    fn default() -> Self {
        Self {
            logs: Mutex::default(),
            recent_equations: (0..RECENT_EQUATION_COUNT)
                .map(|_| Mutex::default())
                .collect(),
        }
    }
}

impl SharedBytes {
    fn get_log(&self, id: LogId) -> SharedLog {
        let mut logs = self.logs.lock().expect(POISON_MESSAGE);
        logs.entry(id).or_default().clone()
    }

    fn share_equation(&self, symbol: &Symbol) -> Arc<Symbol> {
        let index = hash_content(symbol) as usize % RECENT_EQUATION_COUNT;
        let mut entry = self.recent_equations[index].lock().expect(POISON_MESSAGE);
        entry.take_if(|shared| **shared != *symbol);
        entry.get_or_insert_with(|| Arc::new(*symbol)).clone()
    }
}

#[derive(Clone)]
struct LogFile {
    shared: SharedLog,
    written: RangeSet,
    /// The written bytes that `shared` did not have at the time, by offset.
    deviations: BTreeMap<u64, u8>,
}

/// The default is an empty disk, which shares its memory with its clones.
#[derive(Clone, Default)]
pub(crate) struct LessonDisk {
    shared: Arc<SharedBytes>,
    files: BTreeMap<LogId, LogFile>,
    equations: BTreeMap<u32, Arc<Symbol>>,
    /// The state of each turn at its last commit.
    pub turns: BTreeMap<TurnId, TurnState>,
}

impl LessonDisk {
    /// Appends a captured `chunk` to the shared bytes. That writes nothing to any disk.
    pub fn share_chunk(&mut self, chunk: &LogChunk) {
        let mut shared = self
            .open_file(chunk.log)
            .shared
            .write()
            .expect(POISON_MESSAGE);
        if shared.len() as u64 == chunk.offset {
            shared.extend_from_slice(&chunk.bytes);
        }
    }

    /// Returns what a power cut leaves: the bytes that the last commits list as held.
    pub fn copy_durable_part(&self) -> Self {
        let mut disk = Self {
            shared: self.shared.clone(),
            files: BTreeMap::new(),
            equations: BTreeMap::new(),
            turns: self.turns.clone(),
        };
        for (&log, file) in &self.files {
            let (mut file, turn) = (file.clone(), self.turns.get(&log.turn));
            let held = turn.map(|turn| turn.get_log(log.layer).held.clone());
            for gap in held.unwrap_or_default().gaps(&(0..u64::MAX)) {
                file.written.remove(gap);
            }
            disk.files.insert(log, file);
        }
        disk
    }

    /// Reads and hashes the bytes that the last commits list as held.
    pub fn list_stored_ranges(&self) -> Vec<StoredRange> {
        let mut stored = Vec::new();
        for turn in self.turns.values() {
            for layer in Layer::ALL {
                let log = turn.id.get_log(layer);
                for range in turn.get_log(layer).held.iter() {
                    stored.extend(StoredRange::read(log, range.clone(), |part| {
                        let mut bytes = vec![0; (part.end - part.start) as usize];
                        self.read_bytes(log, part.start, &mut bytes).map(|()| bytes)
                    }));
                }
            }
        }
        stored
    }

    fn open_file(&mut self, log: LogId) -> &mut LogFile {
        self.files.entry(log).or_insert_with(|| LogFile {
            shared: self.shared.get_log(log),
            written: RangeSet::new(),
            deviations: BTreeMap::new(),
        })
    }

    fn read_bytes(&self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + buffer.len() as u64;
        let file = self.files.get(&log).ok_or(io::ErrorKind::NotFound)?;
        if file.written.gaps(&range).next().is_some() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let shared = file.shared.read().expect(POISON_MESSAGE);
        let shared = clip_bytes(&shared, &range);
        buffer[..shared.len()].copy_from_slice(shared);
        for (&position, &byte) in file.deviations.range(range) {
            buffer[(position - offset) as usize] = byte;
        }
        Ok(())
    }
}

/// Returns the part of `range` that `bytes` has.
fn clip_bytes<'a>(bytes: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    let [start, end] = [range.start, range.end].map(|offset| bytes.len().min(offset as usize));
    &bytes[start..end]
}

impl LessonStorage for LessonDisk {
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (file, range) = (self.open_file(log), offset..offset + bytes.len() as u64);
        while let Some((&position, _)) = file.deviations.range(range.clone()).next() {
            file.deviations.remove(&position);
        }
        let shared = file.shared.read().expect(POISON_MESSAGE);
        let shared = clip_bytes(&shared, &range);
        if shared != bytes {
            let entries = (offset..).zip(bytes.iter().copied());
            let differs = |&(position, byte): &(u64, u8)| {
                shared.get((position - offset) as usize) != Some(&byte)
            };
            file.deviations.extend(entries.filter(differs));
        }
        if !range.is_empty() {
            file.written.insert(range);
        }
        Ok(())
    }

    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_bytes(log, offset, buffer)
    }

    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()> {
        self.equations
            .insert(index, self.shared.share_equation(symbol));
        Ok(())
    }

    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()> {
        *symbol = **self.equations.get(&index).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn clear_equations(&mut self) {
        self.equations.clear();
    }

    fn commit_turn(&mut self, turn: &TurnState) -> io::Result<()> {
        self.turns.insert(turn.id, turn.clone());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{ChunkOrigin, GrantId, Slot};

    use super::*;

    const LOG: LogId = TurnId {
        grant: GrantId {
            slot: Slot::ALL[0],
            nonce: 1,
        },
        epoch: 0,
    }
    .get_log(Layer::Base);

    fn create_disks() -> [LessonDisk; 2] {
        let mut speaker = LessonDisk::default();
        speaker.share_chunk(&LogChunk {
            log: LOG,
            offset: 0,
            bytes: b"abcdef"[..].into(),
            origin: ChunkOrigin::Captured,
        });
        [speaker.clone(), speaker]
    }

    fn read_text(disk: &LessonDisk, range: Range<u64>) -> Option<String> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        disk.read_bytes(LOG, range.start, &mut bytes).ok()?;
        String::from_utf8(bytes).ok()
    }

    #[test]
    fn disk_returns_only_what_its_own_station_wrote() {
        let [mut first, mut second] = create_disks();
        first.write_log(LOG, 1, b"bXdefgh").unwrap();
        second.write_log(LOG, 0, b"abc").unwrap();
        assert_eq!(read_text(&first, 1..8).unwrap(), "bXdefgh");
        assert_eq!(read_text(&first, 0..2), None);
        assert_eq!(read_text(&second, 0..3).unwrap(), "abc");
        assert_eq!(read_text(&second, 2..4), None);
        first.write_log(LOG, 2, b"c").unwrap();
        assert_eq!(read_text(&first, 1..4).unwrap(), "bcd");
    }

    #[test]
    fn power_cut_leaves_only_the_committed_bytes() {
        let [mut disk, _] = create_disks();
        disk.write_log(LOG, 0, b"abcdef").unwrap();
        assert_eq!(read_text(&disk.copy_durable_part(), 0..1), None);
        let mut turn = TurnState::new(LOG.turn, 0);
        turn.logs[0].held.insert(0..3);
        disk.commit_turn(&turn).unwrap();
        assert_eq!(read_text(&disk.copy_durable_part(), 0..3).unwrap(), "abc");
        assert_eq!(read_text(&disk.copy_durable_part(), 0..4), None);
    }
}
