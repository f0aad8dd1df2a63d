//! The bus log and the running totals.

use std::fs::File;
use std::io::{self, Write};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};

use lectern_trace::{BusHealth, BusLogWriter, BusRecord, DeliveryOutcome, Micros, SECOND};

use super::health::{Health, LatenessHistogram};
use super::{BusStats, lock_mutex};

const HEALTH_SAMPLE_INTERVAL: Micros = SECOND / 4;
/// Log blocks of 64 KiB that may wait for a slow disk before the engine blocks.
const WRITE_QUEUE_CAPACITY: usize = 1024;

/// Hands blocks to the thread that writes the file, so that the disk cannot delay a delivery.
struct BlockSender(mpsc::SyncSender<Vec<u8>>);

impl Write for BlockSender {
    fn write(&mut self, block: &[u8]) -> io::Result<usize> {
        self.0.send(block.to_vec()).map_err(io::Error::other)?;
        Ok(block.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct LogFile {
    writer: BusLogWriter<BlockSender>,
    thread: JoinHandle<io::Result<()>>,
}

impl LogFile {
    fn new(mut file: File) -> Self {
        let (sender, blocks) = mpsc::sync_channel::<Vec<u8>>(WRITE_QUEUE_CAPACITY);
        Self {
            writer: BusLogWriter::new(BlockSender(sender)),
            thread: thread::spawn(move || {
                blocks.iter().try_for_each(|block| file.write_all(&block))
            }),
        }
    }

    fn close(self) -> io::Result<()> {
        // `finish` fails only if the thread has ended with an error, which names the cause.
        drop(self.writer.finish());
        let result = self.thread.join().expect("the bus log thread panicked");
        result.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write the bus log: {error}"))
        })
    }
}

pub(super) struct Recorder {
    log: Option<LogFile>,
    first_error: Option<io::Error>,
    health: Arc<Mutex<Health>>,
    lateness: LatenessHistogram,
    stats: BusStats,
    start_time: Micros,
    sample_time: Micros,
}

impl Recorder {
    pub fn new(log_file: Option<File>, health: Arc<Mutex<Health>>, now: Micros) -> Self {
        Self {
            log: log_file.map(LogFile::new),
            first_error: None,
            health,
            lateness: LatenessHistogram::default(),
            stats: BusStats::default(),
            start_time: now,
            sample_time: now,
        }
    }

    pub fn append_record(&mut self, record: &BusRecord) {
        if let BusRecord::Packet(packet) = record {
            match packet.outcome {
                DeliveryOutcome::Broadcast => self.stats.broadcast_count += 1,
                DeliveryOutcome::Collided => self.stats.collision_count += 1,
                DeliveryOutcome::QueueOverflow => self.stats.queue_overflow_count += 1,
                DeliveryOutcome::UplinkFade
                | DeliveryOutcome::UplinkCut
                | DeliveryOutcome::Oversized => {}
            }
        }
        if let Some(log) = &mut self.log {
            log.writer.append(record);
        }
    }

    /// Keeps the first error for [`Self::close_log`]. The bus continues to run.
    pub fn record_error(&mut self, error: io::Error) {
        if self.first_error.is_none() {
            tracing::error!("{error}");
            self.first_error = Some(error);
        }
    }

    pub fn sample_health_if_due(&mut self, now: Micros, input_drop_count: u64) {
        if now >= self.sample_time + HEALTH_SAMPLE_INTERVAL {
            self.sample_health(now, input_drop_count);
        }
    }

    /// Logs a health sample, flushes the log and returns the totals.
    pub fn sample_health(&mut self, now: Micros, input_drop_count: u64) -> BusStats {
        self.sample_time = now;
        let mut health = lock_mutex(&self.health);
        let sample = BusHealth {
            time: now,
            cpu_time: health.cpu_time.as_micros() as Micros,
            unplanned_drop_count: input_drop_count + health.send_failure_count,
            lateness_counts: health.recent_lateness.list_counts(),
        };
        self.lateness.take_counts(&mut health.recent_lateness);
        drop(health);
        self.stats.unplanned_drop_count = sample.unplanned_drop_count;
        self.stats.cpu_cores = sample.cpu_time as f64 / (now - self.start_time).max(1) as f64;
        self.stats.lateness_p99_ms = self.lateness.get_p99_ms();
        self.append_record(&BusRecord::Health(sample));
        if let Some(Err(error)) = self
            .log
            .take_if(|log| log.writer.flush().is_err())
            .map(LogFile::close)
        {
            self.record_error(error);
        }
        self.stats
    }

    /// Waits until the log is written, and returns the first error of the run.
    pub fn close_log(&mut self) -> io::Result<()> {
        let result = self.log.take().map_or(Ok(()), LogFile::close);
        self.first_error.take().map_or(result, Err)
    }
}
