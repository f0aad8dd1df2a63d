//! Further copies of audio, for recordings and for listeners with a longer playout delay.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::{InputFrame, LocalTime};
use lectern_wire::media::AudioHeader;

use super::audio::{AudioId, AudioPacket};

/// The playout delay at which a listener can play every late copy.
const STORM_PLAYOUT_DELAY: Duration = Duration::from_secs(1);
/// Covers the packet ahead in the slot, jitter, and the time for which a listener awaits a missing frame.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(10);
/// The shortest time from the previous copy at which another one is worth its capacity.
const MIN_COPY_INTERVAL: Duration = Duration::from_millis(100);
const COPY_COUNT: u32 = 2;
/// The time before a copy's deadline at which a packet is due.
const MIN_LEAD_TIME: Duration = Duration::from_millis(10);
/// How early a copy may be sent in order to fill a packet.
const MAX_LEAD_TIME: Duration = Duration::from_millis(80);
/// How long after its deadline a copy is still sent, for the recordings.
const MAX_LATENESS: Duration = Duration::from_millis(150);

#[derive(Debug)]
struct LateCopy {
    id: AudioId,
    frame: InputFrame,
    deadline: LocalTime,
}

/// The late copies, in the order of their deadlines.
#[derive(Debug, Default)]
pub(super) struct LateAudioQueue {
    copies: VecDeque<LateCopy>,
}

impl LateAudioQueue {
    /// Spreads copies of `frame` evenly from its `send_deadline` to the last time that is of use
    /// on a channel with `channel_delay`.
    pub fn push_frame(
        &mut self,
        now: LocalTime,
        id: AudioId,
        frame: InputFrame,
        send_deadline: LocalTime,
        channel_delay: Duration,
    ) {
        self.remove_expired_copies(now);
        let last_time = frame.capture_time + STORM_PLAYOUT_DELAY - channel_delay - ARRIVAL_MARGIN;
        let interval = (last_time - send_deadline) / COPY_COUNT;
        if interval < MIN_COPY_INTERVAL {
            return;
        }
        for number in 1..=COPY_COUNT {
            let deadline = send_deadline + interval * number;
            let earlier_count = self
                .copies
                .partition_point(|copy| copy.deadline <= deadline);
            self.copies.insert(
                earlier_count,
                LateCopy {
                    id,
                    frame: frame.clone(),
                    deadline,
                },
            );
        }
    }

    pub fn is_due(&self, now: LocalTime) -> bool {
        self.copies
            .front()
            .is_some_and(|copy| copy.deadline <= now + MIN_LEAD_TIME)
    }

    /// Appends a body with the copies that are nearly due, and returns whether there are any.
    pub fn write_packet(
        &mut self,
        now: LocalTime,
        header: AudioHeader,
        body: &mut Vec<u8>,
    ) -> bool {
        let mut packet = AudioPacket::default();
        let mut add_copy = |copy: &mut LateCopy| {
            copy.deadline <= now + MAX_LEAD_TIME && packet.add_frame(now, copy.id, &copy.frame)
        };
        while self.copies.pop_front_if(&mut add_copy).is_some() {}
        packet.write(header, body)
    }

    /// Drops the copies that are too late even for a recording.
    pub fn remove_expired_copies(&mut self, now: LocalTime) {
        while self
            .copies
            .pop_front_if(|copy| copy.deadline + MAX_LATENESS < now)
            .is_some()
        {}
    }
}
