//! Reads a station log.

use std::io::Read;

use lectern_types::MediaKind;

use super::stored::{StoredEvent, StoredRecord, StreamPositions};
use crate::{LogError, LogReader, Micros, StationEvent, StationRecord};

/// An iterator over the records of a station log.
#[derive(Debug)]
pub struct StationLogReader<R> {
    log: LogReader<StoredRecord, R>,
    time: Micros,
    positions: StreamPositions,
}

impl<R: Read> StationLogReader<R> {
    /// Checks the header of `input`.
    pub fn new(input: R) -> Result<Self, LogError> {
        Ok(Self {
            log: LogReader::new(input)?,
            time: 0,
            positions: StreamPositions::default(),
        })
    }

    #[inline]
    fn decode_record(&mut self, record: StoredRecord) -> StationRecord {
        self.time = self.time.wrapping_add(record.time_delta);
        let positions = &mut self.positions;
        let event = match record.event {
            StoredEvent::Audio(step, hash) => {
                positions.decode_step(MediaKind::Audio, step, u16::from_le_bytes(hash).into())
            }
            StoredEvent::Video(step, hash) => {
                positions.decode_step(MediaKind::Video, step, u32::from_le_bytes(hash))
            }
            StoredEvent::Screen(step, hash) => {
                positions.decode_step(MediaKind::Screen, step, u32::from_le_bytes(hash))
            }
            StoredEvent::Plain(event) => {
                if let StationEvent::Output(output) = &event {
                    positions.encode_step(output);
                }
                event
            }
        };
        StationRecord {
            time: self.time,
            event,
        }
    }
}

impl<R: Read> Iterator for StationLogReader<R> {
    type Item = Result<StationRecord, LogError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        Some(self.log.next()?.map(|record| self.decode_record(record)))
    }
}
