//! The echoes of a sender's audio packets, which its later ones report.

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_wire::media::EchoReport;
use lectern_wire::{Header, WireTime};

use super::MediaSender;

/// It holds the echoes of one delivery of a bursty modem. Reporting only the newest would select
/// those that waited least, which tells receivers too little of the sender's jitter.
const MAX_REPORT_COUNT: usize = 16;
/// The echoes over which the delay is averaged.
const DELAY_SAMPLE_COUNT: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct AudioEchoes {
    /// The echoes that no packet has reported, oldest first.
    pub reports: VecDeque<EchoReport>,
    /// The moving average of their delays, which include airtime and the modem's queue.
    pub mean_delay: Option<Duration>,
}

impl MediaSender {
    /// Records that the own audio packet with `header` came back at `arrival_time`.
    pub fn record_audio_echo(&mut self, header: &Header, arrival_time: LocalTime) {
        let (echoes, arrival_time) = (&mut self.audio_echoes, WireTime::from(arrival_time));
        if echoes.reports.len() == MAX_REPORT_COUNT {
            echoes.reports.pop_front();
        }
        echoes.reports.push_back(EchoReport {
            sequence: header.sequence as u16,
            arrival_time,
        });
        let delay =
            Duration::from_micros(arrival_time.micros_since(header.send_time).max(0) as u64);
        let mean_delay = echoes.mean_delay.unwrap_or(delay);
        echoes.mean_delay =
            Some((mean_delay * (DELAY_SAMPLE_COUNT - 1) + delay) / DELAY_SAMPLE_COUNT);
    }
}
