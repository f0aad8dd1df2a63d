//! What lets a receiver build the start of a new version of the queue from the previous one.

use bytes::BufMut;
use lectern_types::limits::MAX_QUESTION_COUNT;

use super::question::{Queue, write_versioned_question};
use crate::field::write_varint;
use crate::{ParseError, Reader};

/// Names the questions of the previous queue with which a version begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompactionHint {
    /// The new version.
    pub version: u32,
    question_count: u8,
    /// Bit `i % 8` of byte `i / 8` is set if the question at index `i` of the previous queue is kept.
    kept_bits: [u8; MAX_QUESTION_COUNT.div_ceil(8)],
    /// The CRC-32 of the prefix, which fails if the receiver has another previous queue.
    checksum: u32,
}

impl CompactionHint {
    /// Describes `version`, which encodes `new_queue` and follows `old_queue`.
    pub fn new(version: u32, old_queue: &Queue, new_queue: &Queue) -> Self {
        let mut hint = Self {
            version,
            question_count: new_queue.questions.len() as u8,
            kept_bits: Default::default(),
            checksum: 0,
        };
        let mut new_questions = new_queue.questions.iter().peekable();
        for (index, question) in old_queue.questions.iter().enumerate() {
            let is_kept = new_questions.next_if_eq(&question).is_some();
            hint.kept_bits[index / 8] |= u8::from(is_kept) << (index % 8);
        }
        hint.checksum = crc32fast::hash(&hint.encode_kept_questions(old_queue));
        hint
    }

    /// Returns the first bytes of the version, unless the sender's previous queue was not `old_queue`.
    pub fn build_prefix(&self, old_queue: &Queue) -> Option<Vec<u8>> {
        let prefix = self.encode_kept_questions(old_queue);
        (crc32fast::hash(&prefix) == self.checksum).then_some(prefix)
    }

    fn encode_kept_questions(&self, old_queue: &Queue) -> Vec<u8> {
        let mut bytes = Vec::new();
        write_varint(&mut bytes, self.question_count.into());
        for (index, question) in old_queue.questions.iter().enumerate() {
            if self.kept_bits[index / 8] >> (index % 8) & 1 != 0 {
                write_versioned_question(&mut bytes, question);
            }
        }
        bytes
    }

    pub(super) fn write(&self, body: &mut Vec<u8>) {
        body.put_u32(self.version);
        body.put_u8(self.question_count);
        body.put_slice(&self.kept_bits);
        body.put_u32(self.checksum);
    }

    pub(super) fn read(reader: &mut Reader<'_>) -> Result<Self, ParseError> {
        Ok(Self {
            version: reader.read_u32()?,
            question_count: reader.read_u8()?,
            kept_bits: reader.read_array()?,
            checksum: reader.read_u32()?,
        })
    }
}
