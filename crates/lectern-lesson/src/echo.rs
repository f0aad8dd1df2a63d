//! Decides which of a speaker's own bytes were on air, and so may be repaired.
//!
//! Captured bytes are withheld until their echo arrives. Those that a fade took are published once
//! later echoes show that the link was up around them. After a longer silence they stay withheld,
//! because the speaker may have missed a request to mute.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use lectern_types::{GrantId, LocalTime, LogId};

/// A longer time without any echo is an outage, not a fade.
const MAX_FADE_DURATION: Duration = Duration::from_secs(3);
/// The live stream has delivered a frame within this time of its capture, or hardly ever will.
const LIVE_DELIVERY_TIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct EchoMonitor {
    /// The grant of the last captured bytes, and the time of its last echo or of its first bytes.
    last_echo: Option<(GrantId, LocalTime)>,
    /// The capture time and position of the bytes that were captured while the link seemed up.
    captured: VecDeque<(LocalTime, LogId, Range<u64>)>,
}

impl EchoMonitor {
    pub fn handle_capture(&mut self, now: LocalTime, log: LogId, range: Range<u64>) {
        match self.last_echo {
            Some((grant, echo_time)) if grant == log.turn.grant => {
                if now - echo_time > MAX_FADE_DURATION {
                    self.captured.clear();
                    return;
                }
            }
            _ => {
                self.captured.clear();
                self.last_echo = Some((log.turn.grant, now));
            }
        }
        self.captured.push_back((now, log, range));
    }

    /// Notes a packet from `grant`, and returns the bytes that it allows to publish. `is_last` says
    /// that it has the turn's last record, after which no echo follows.
    pub fn handle_echo(
        &mut self,
        now: LocalTime,
        grant: GrantId,
        is_last: bool,
    ) -> impl Iterator<Item = (LogId, Range<u64>)> {
        let mut count = 0;
        if let Some((own_grant, echo_time)) = &mut self.last_echo
            && *own_grant == grant
        {
            if now - std::mem::replace(echo_time, now) > MAX_FADE_DURATION {
                self.captured.clear();
            }
            count = (self.captured)
                .partition_point(|&(time, ..)| is_last || now - time >= LIVE_DELIVERY_TIME);
        }
        (self.captured.drain(..count)).map(|(_, log, range)| (log, range))
    }
}
