//! Tells a socket's overflows from its other drops.
//!
//! Linux has one drop counter for a full receive buffer and for bad checksums, which are link loss.
//! The queue shrinks only when it is read, so a sample before each read shows whether it was full.

use std::net::UdpSocket;
use std::os::fd::AsRawFd;

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Default)]
pub(super) struct QueueSample {
    queued_bytes: u32,
    buffer_bytes: u32,
    /// The drops for any reason. The count wraps.
    drop_count: u32,
}

impl QueueSample {
    pub fn read(socket: &UdpSocket) -> Self {
        let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: `values` is writable for `length` bytes. A failure leaves it zeroed.
        unsafe {
            libc::getsockopt(
                socket.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_MEMINFO,
                values.as_mut_ptr().cast(),
                &mut length,
            );
        }
        Self {
            queued_bytes: values[libc::SK_MEMINFO_RMEM_ALLOC as usize],
            buffer_bytes: values[libc::SK_MEMINFO_RCVBUF as usize],
            drop_count: values[libc::SK_MEMINFO_DROPS as usize],
        }
    }

    /// Returns whether the queue may have refused a datagram of `max_length` bytes. The kernel
    /// charges a datagram with its whole allocation, which can be over twice its length.
    fn is_nearly_full(&self, max_length: u32) -> bool {
        let max_charge = (self.buffer_bytes / 4).max(2 * max_length + 4096);
        self.queued_bytes > 0 && self.queued_bytes + max_charge > self.buffer_bytes
    }
}

/// Counts the drops that occurred while the queue was full.
#[derive(Default)]
pub(super) struct OverflowCounter {
    pub overflow_count: u64,
    previous_sample: QueueSample,
    max_datagram_length: u32,
    /// The drop count that came with the newest datagram.
    datagram_drop_count: u32,
    /// The drop count after the newest overflow, until a datagram from after it is read.
    overflow_end_count: Option<u32>,
}

impl OverflowCounter {
    /// Must precede each read.
    pub fn record_sample(&mut self, sample: QueueSample) {
        let previous = std::mem::replace(&mut self.previous_sample, sample);
        let drop_count = sample.drop_count.wrapping_sub(previous.drop_count);
        let is_full = |sample: QueueSample| sample.is_nearly_full(self.max_datagram_length);
        if drop_count > 0 && (is_full(previous) || is_full(sample)) {
            self.overflow_count += u64::from(drop_count);
            self.overflow_end_count = Some(sample.drop_count);
        }
    }

    /// Returns whether an overflow directly precedes a datagram that was queued at `drop_count`.
    pub fn record_datagram(&mut self, length: usize, drop_count: u32) -> bool {
        self.max_datagram_length = self.max_datagram_length.max(length as u32);
        let has_drop = std::mem::replace(&mut self.datagram_drop_count, drop_count) != drop_count;
        let follows_overflow = has_drop && self.overflow_end_count.is_some();
        (self.overflow_end_count).take_if(|end| drop_count.wrapping_sub(*end).cast_signed() >= 0);
        follows_overflow
    }

    /// Continues with a new socket, whose drop count starts at 0.
    pub fn restart_counting(&mut self) {
        *self = Self {
            overflow_count: self.overflow_count,
            ..Self::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_drops_at_a_full_queue_are_overflows() {
        let mut counter = OverflowCounter::default();
        for (queued_bytes, drop_count, datagram_drop_count, expected) in [
            (2304, 5, 5, (0, false)),
            (1_000_000, 105, 5, (100, false)),
            (500_000, 105, 5, (100, false)),
            (2304, 105, 105, (100, true)),
            (2304, 106, 106, (100, false)),
        ] {
            counter.record_sample(QueueSample {
                queued_bytes,
                buffer_bytes: 1_000_000,
                drop_count,
            });
            let follows_overflow = counter.record_datagram(1400, datagram_drop_count);
            assert_eq!((counter.overflow_count, follows_overflow), expected);
        }
    }
}
