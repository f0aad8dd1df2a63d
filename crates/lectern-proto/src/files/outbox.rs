//! Shares the file packets between the files that a station sends, and ends each after its time.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::file::{FileBody, FileId};
use serde::{Deserialize, Serialize};

use super::repeat_clock::RepeatClock;

/// The first pass exceeds the file's size by this share, which covers the losses of a storm.
const PASS_OVERHEAD_PERCENT: u64 = 25;
/// Added to the first pass, for the headers and the random loss of a small file.
const PASS_OVERHEAD_BYTES: u64 = 16 << 10;
/// The shortest repeat time. It outlasts any fade.
const MIN_REPEAT_DURATION: Duration = Duration::from_secs(2);
/// The repeat of an unconfirmed file lasts for at least its first pass divided by this. Its sender's
/// echoes then confirm a large file even in a storm.
const MIN_REPEAT_DIVISOR: u32 = 10;
/// The repeat time that such a file keeps meanwhile. It exceeds [`MIN_RESUMED_DURATION`].
const EXTENSION_STEP: Duration = Duration::from_millis(250);
/// The default repeat time is that of the first pass, and at least this.
const MIN_DEFAULT_REPEAT_DURATION: Duration = Duration::from_secs(30);
/// The least repeat time for which a file waits for a slot or for echoes.
const MIN_RESUMED_DURATION: Duration = Duration::from_millis(200);
/// A longer time between two file packets is a pause, and does not count as time on air.
const MAX_PACKET_INTERVAL: Duration = Duration::from_secs(1);
/// The time on air by which all files of an outbox may exceed their repeat times, to replace symbols
/// without an echo. It is within the 5 s of `silent_receivers`.
const MAX_OVERTIME: Duration = Duration::from_secs(4);
/// A transfer is confirmed if its echoes exceed the file's size by this share and by half of
/// [`PASS_OVERHEAD_BYTES`]. That covers the headers and another station's losses in rain.
const CONFIRMED_OVERHEAD_PERCENT: u64 = 10;

/// Identifies one of a station's own transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(pub u64);

/// The state of a file that is being sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileProgress {
    /// The share of the file's size that equals the sent share of the first pass.
    pub sent_bytes: u64,
    /// The time on air that is left after the first pass, once that is known.
    pub remaining_repeat: Option<Duration>,
    /// Whether the first pass is over.
    pub is_repeating: bool,
    /// Whether one of its packets was sent within the last second.
    pub is_on_air: bool,
    /// The number of packets that the driver should add.
    pub missing_packet_count: usize,
    /// What a later process needs to continue from here.
    pub checkpoint: TransferCheckpoint,
}

/// The progress of a transfer, which outlasts a restart. The state directory stores its fields by name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferCheckpoint {
    sent_bytes: u64,
    pass_duration: Duration,
    repeat_duration: Duration,
    remaining_repeat: Option<Duration>,
    file_id: Option<u64>,
    echoed_bytes: u64,
}

#[derive(Debug)]
struct Transfer {
    id: TransferId,
    size_bytes: u64,
    sent_bytes: u64,
    pass_duration: Duration,
    /// The repeat time that has been counted.
    repeat_duration: Duration,
    remaining_repeat: Option<Duration>,
    packet_time: Option<LocalTime>,
    /// The ID in the symbols that were sent since the start of the first pass.
    file_id: Option<FileId>,
    /// The bodies of the received symbols with `file_id`, whichever station sent them.
    echoed_bytes: u64,
    bodies: VecDeque<Vec<u8>>,
}

impl Transfer {
    fn get_pass_bytes(&self) -> u64 {
        self.size_bytes * (100 + PASS_OVERHEAD_PERCENT) / 100 + PASS_OVERHEAD_BYTES
    }

    fn is_repeating(&self) -> bool {
        self.sent_bytes >= self.get_pass_bytes()
    }

    fn is_confirmed(&self) -> bool {
        self.echoed_bytes
            >= self.size_bytes * (100 + CONFIRMED_OVERHEAD_PERCENT) / 100 + PASS_OVERHEAD_BYTES / 2
    }

    fn is_fully_echoed(&self) -> bool {
        self.echoed_bytes >= self.get_pass_bytes()
    }

    fn is_spent(&self) -> bool {
        let is_too_short = |duration| duration < MIN_RESUMED_DURATION;
        self.is_repeating() && self.remaining_repeat.is_some_and(is_too_short)
    }

    fn is_repeat_over(&self) -> bool {
        self.is_repeating() && self.remaining_repeat == Some(Duration::ZERO)
    }

    fn record_packet(&mut self, now: LocalTime, body: &[u8], air_time: Duration) {
        if let Ok(FileBody::Symbol(symbol)) = FileBody::parse(body)
            && self.file_id.replace(symbol.file_id) != Some(symbol.file_id)
        {
            self.echoed_bytes = 0;
        }
        if self.is_repeating() {
            let default_duration = self.pass_duration.max(MIN_DEFAULT_REPEAT_DURATION);
            let duration = self.remaining_repeat.unwrap_or(default_duration);
            self.repeat_duration += air_time;
            let extension = match self.is_confirmed() {
                true => Duration::ZERO,
                false => (self.pass_duration / MIN_REPEAT_DIVISOR)
                    .saturating_sub(self.repeat_duration)
                    .min(EXTENSION_STEP),
            };
            self.remaining_repeat = Some(duration.saturating_sub(air_time).max(extension));
        } else {
            self.pass_duration += air_time;
        }
        self.sent_bytes += body.len() as u64;
        self.packet_time = Some(now);
    }
}

/// Files in their first pass take turns, and the others take turns while there is none.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    /// The transfer that sent last is at the back.
    transfers: VecDeque<Transfer>,
    packet_time: Option<LocalTime>,
    repeat_clock: RepeatClock,
    /// What is left of [`MAX_OVERTIME`] since the outbox was last empty.
    remaining_overtime: Duration,
    /// The transfers that ended unconfirmed and have not been removed.
    unconfirmed_ids: Vec<TransferId>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.transfers.is_empty()
    }

    pub fn add_transfer(&mut self, id: TransferId, size_bytes: u64, repeat: Option<Duration>) {
        let checkpoint = TransferCheckpoint {
            remaining_repeat: repeat,
            ..TransferCheckpoint::default()
        };
        self.resume_transfer(id, size_bytes, checkpoint);
    }

    pub fn resume_transfer(
        &mut self,
        id: TransferId,
        size_bytes: u64,
        checkpoint: TransferCheckpoint,
    ) {
        if self.is_empty() {
            self.remaining_overtime = MAX_OVERTIME;
            self.repeat_clock = RepeatClock::default();
        }
        let transfer = Transfer {
            id,
            size_bytes,
            sent_bytes: checkpoint.sent_bytes,
            pass_duration: checkpoint.pass_duration,
            repeat_duration: checkpoint.repeat_duration,
            remaining_repeat: (checkpoint.remaining_repeat).map(|it| it.max(MIN_REPEAT_DURATION)),
            packet_time: None,
            file_id: checkpoint.file_id.map(FileId),
            echoed_bytes: checkpoint.echoed_bytes,
            bodies: VecDeque::new(),
        };
        let pass_bytes = transfer.get_pass_bytes();
        let repeated_bytes = transfer.sent_bytes.saturating_sub(pass_bytes);
        self.repeat_clock.weighted_bytes += pass_bytes.saturating_sub(repeated_bytes);
        self.transfers.push_back(transfer);
    }

    pub fn remove_transfer(&mut self, id: TransferId) {
        self.transfers.retain(|transfer| transfer.id != id);
        self.unconfirmed_ids.retain(|&other| other != id);
    }

    /// Ends the transfers that need no overtime, and have too little repeat time left to wait for.
    pub fn end_echoed_transfers(&mut self) {
        self.transfers
            .retain(|transfer| !(transfer.is_spent() && transfer.is_fully_echoed()));
    }

    /// Ends the transfers that have too little repeat time left to claim a slot for it again.
    pub fn end_spent_transfers(&mut self) {
        self.transfers.retain(|transfer| {
            let is_spent = transfer.is_spent();
            if is_spent && !transfer.is_confirmed() {
                self.unconfirmed_ids.push(transfer.id);
            }
            !is_spent
        });
    }

    pub fn is_unconfirmed(&self, id: TransferId) -> bool {
        self.unconfirmed_ids.contains(&id)
    }

    pub fn add_packets(&mut self, id: TransferId, bodies: Vec<Vec<u8>>) {
        if let Some(transfer) = self.transfers.iter_mut().find(|other| other.id == id) {
            transfer.bodies.extend(bodies);
        }
    }

    /// Starts the first pass of each file again if it has a queued body of over `max_body_bytes`.
    pub fn limit_body_size(&mut self, max_body_bytes: usize) {
        for transfer in &mut self.transfers {
            if (transfer.bodies.front()).is_some_and(|body| body.len() > max_body_bytes) {
                transfer.bodies.clear();
                transfer.sent_bytes = 0;
                // The discarded part of the pass is beyond the file's time too.
                let discarded_duration = std::mem::take(&mut transfer.pass_duration);
                self.remaining_overtime =
                    self.remaining_overtime.saturating_sub(discarded_duration);
            }
        }
    }

    /// Records a received symbol of `file_id`, in a body of `body_bytes`.
    pub fn record_echo(&mut self, file_id: FileId, body_bytes: usize) {
        for transfer in &mut self.transfers {
            if transfer.file_id == Some(file_id) {
                transfer.echoed_bytes += body_bytes as u64;
            }
        }
    }

    /// Returns whether a repeat is much slower than its file was sent before.
    pub fn is_behind(&self) -> bool {
        self.repeat_clock.is_behind()
    }

    pub fn has_packet(&self) -> bool {
        self.find_next_index().is_some()
    }

    /// Returns the body to send at `now`.
    pub fn take_packet(&mut self, now: LocalTime) -> Option<Vec<u8>> {
        let mut transfer = self.transfers.remove(self.find_next_index()?)?;
        let body = transfer.bodies.pop_front()?;
        let interval = self.packet_time.replace(now).map(|time| now - time);
        let air_time =
            (interval.filter(|&interval| interval <= MAX_PACKET_INTERVAL)).unwrap_or_default();
        if transfer.is_repeat_over() {
            self.remaining_overtime = self.remaining_overtime.saturating_sub(air_time);
        }
        let counted_time =
            (self.repeat_clock).record_packet(body.len() as u64, air_time, transfer.is_repeating());
        transfer.record_packet(now, &body, counted_time);
        let needs_overtime = !transfer.is_fully_echoed() && !self.remaining_overtime.is_zero();
        if !transfer.is_repeat_over() || needs_overtime {
            self.transfers.push_back(transfer);
        } else if !transfer.is_confirmed() {
            self.unconfirmed_ids.push(transfer.id);
        }
        Some(body)
    }

    /// `queue_length` is the number of packets that each file should have queued.
    pub fn get_progress(
        &self,
        now: LocalTime,
        id: TransferId,
        queue_length: usize,
    ) -> Option<FileProgress> {
        let transfer = self.transfers.iter().find(|transfer| transfer.id == id)?;
        let pass_share = (transfer.sent_bytes as f64 / transfer.get_pass_bytes() as f64).min(1.0);
        Some(FileProgress {
            sent_bytes: (transfer.size_bytes as f64 * pass_share) as u64,
            remaining_repeat: transfer.remaining_repeat,
            is_repeating: transfer.is_repeating(),
            is_on_air: (transfer.packet_time).is_some_and(|time| now - time <= MAX_PACKET_INTERVAL),
            missing_packet_count: queue_length.saturating_sub(transfer.bodies.len()),
            checkpoint: TransferCheckpoint {
                sent_bytes: transfer.sent_bytes,
                pass_duration: transfer.pass_duration,
                repeat_duration: transfer.repeat_duration,
                remaining_repeat: transfer.remaining_repeat,
                file_id: transfer.file_id.map(|id| id.0),
                echoed_bytes: transfer.echoed_bytes,
            },
        })
    }

    fn find_next_index(&self) -> Option<usize> {
        let transfers = self.transfers.iter().enumerate();
        transfers
            .filter(|(_, transfer)| !transfer.bodies.is_empty())
            .min_by_key(|(_, transfer)| transfer.is_repeating())
            .map(|(index, _)| index)
    }
}

#[cfg(test)]
mod tests {
    use lectern_wire::file::FileSymbol;

    use super::*;

    const ID: TransferId = TransferId(1);

    /// Sends packets of about 1 kB until the file ends, and returns the count of its repeated ones.
    ///
    /// The first pass has a packet in each ms. One echo in `loss_period` is lost.
    fn send_file(outbox: &mut Outbox, repeat_interval: Duration, loss_period: u32) -> u32 {
        let symbol = FileSymbol {
            file_id: FileId(1),
            block_index: 0,
            symbol_id: 9000,
            data: &[0; 1000],
        };
        let body = FileBody::Symbol(symbol).to_bytes();
        let (mut now, mut packet_count, mut repeat_count) = (LocalTime::default(), 0, 0);
        while let Some(progress) = outbox.get_progress(now, ID, 1) {
            now += if progress.is_repeating {
                repeat_interval
            } else {
                Duration::from_millis(1)
            };
            outbox.add_packets(ID, vec![body.clone()]);
            outbox.take_packet(now).unwrap();
            packet_count += 1;
            repeat_count += u32::from(progress.is_repeating);
            if packet_count % loss_period != 0 {
                outbox.record_echo(FileId(1), body.len());
            }
        }
        repeat_count
    }

    #[test]
    fn slow_repeat_replaces_as_many_packets_as_a_fast_one() {
        for (interval_ms, expected) in [(1, 4990..5010), (30, 4200..4600)] {
            let mut outbox = Outbox::default();
            outbox.add_transfer(ID, 10_000_000, Some(Duration::from_secs(5)));
            let count = send_file(&mut outbox, Duration::from_millis(interval_ms), u32::MAX);
            assert!(expected.contains(&count), "{interval_ms} ms: {count}");
        }
    }

    #[test]
    fn large_file_with_the_shortest_repeat_is_confirmed_through_a_storm_on_the_downlink() {
        let mut outbox = Outbox::default();
        outbox.add_transfer(ID, 300_000_000, Some(Duration::ZERO));
        let repeat_count = send_file(&mut outbox, Duration::from_millis(1), 6);
        assert!(!outbox.is_unconfirmed(ID));
        // The sender cannot tell that storm from one on its uplink, after which no station has the
        // file. Neither run is confirmed within the 2 s of its repeat time and the 5 s of `silent_receivers`.
        assert!(repeat_count > 7000, "{repeat_count}");
    }

    #[test]
    fn confirmed_file_repeats_for_no_more_than_its_repeat_time_and_overtime() {
        for (loss_period, expected) in [(u32::MAX, 1990..2010), (20, 5990..6010)] {
            let mut outbox = Outbox::default();
            outbox.add_transfer(ID, 300_000_000, Some(Duration::from_secs(2)));
            let count = send_file(&mut outbox, Duration::from_millis(1), loss_period);
            assert!(expected.contains(&count), "{loss_period}: {count}");
            assert!(!outbox.is_unconfirmed(ID));
        }
    }
}
