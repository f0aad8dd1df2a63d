//! A process's files: the daemon's spool and store on a real disk, run in virtual time.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lectern_files::{DEFAULT_QUOTA_BYTES, FileStore, Spool, SpoolWriter};
use lectern_proto::{Station, TransferId};
use lectern_trace::scenario::GeneratedFile;
use lectern_types::LocalTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) struct ProcessFiles {
    store: FileStore,
    spools: Vec<(TransferId, Spool)>,
    rng: ChaCha8Rng,
}

impl ProcessFiles {
    pub fn open(directory: &Path, seed: u64) -> Result<Self> {
        Ok(Self {
            store: FileStore::open(directory, DEFAULT_QUOTA_BYTES)?,
            spools: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        })
    }

    pub fn send_file(
        &mut self,
        now: LocalTime,
        station: &mut Station,
        file: GeneratedFile,
        repeat: Option<Duration>,
    ) -> Result<()> {
        let mut writer = SpoolWriter::create(&std::env::temp_dir(), &file.get_name())?;
        file.iter_chunks()
            .try_for_each(|chunk| writer.write_data(&chunk))?;
        let spool = writer.finish(station.get_file_symbol_bytes(), self.rng.random())?;
        self.spools
            .push((station.add_file(now, file.bytes, repeat), spool));
        Ok(())
    }

    /// Does the work of the daemon's two file threads, in no time.
    pub fn exchange_packets(&mut self, now: LocalTime, station: &mut Station) -> Result<()> {
        while self.store.run_step(now, station.take_file_packets()) {}
        for (id, mut spool) in std::mem::take(&mut self.spools) {
            if let Some(progress) = station.get_file_progress(now, id) {
                let symbol_bytes = station.get_file_symbol_bytes();
                let bodies = spool.read_packets(progress.missing_packet_count, symbol_bytes)?;
                station.add_file_packets(id, bodies);
                self.spools.push((id, spool));
            }
        }
        Ok(())
    }
}
