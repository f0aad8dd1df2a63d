//! Tells stations whose outage hid a holder's last packets how long to keep naming it.
//!
//! A table cannot do this after its sender's own outage: it would also describe the grant to new
//! stations, although the outage may have hidden a release.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime, Slot};
use lectern_wire::PacketKind;
use lectern_wire::control::{Control, GrantAge};

use crate::ControlPacket;
use crate::channel::Channel;
use crate::timing::{DISTANT_PAST, MEDIUM_GAP};

/// Six reports fit into the 3 s that `agreement` allows after an outage.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a report may trail the packet that it follows. After a pause its ages are wrong, and
/// it would end the sender's silence without an announcement.
const MAX_SEND_DELAY: Duration = Duration::from_millis(5);

/// The schedule of this station's age reports.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AgeReporter {
    last_report_time: LocalTime,
    pending_report: Option<ControlPacket>,
}

impl AgeReporter {
    pub const IDLE: Self = Self {
        last_report_time: DISTANT_PAST,
        pending_report: None,
    };

    /// Lets a report follow a packet of `own_grant`, if one is due and another holder is silent.
    pub fn schedule_report(&mut self, now: LocalTime, own_grant: GrantId, channel: &Channel) {
        if now - self.last_report_time < REPORT_INTERVAL {
            return;
        }
        let ages: Vec<_> = Slot::ALL
            .into_iter()
            .filter_map(|slot| channel.get_unexpired_grant(now, slot))
            .map(|record| GrantAge {
                grant: record.holder.grant,
                last_packet_age: now - record.last_packet_time,
            })
            .filter(|age| age.grant != own_grant && age.last_packet_age >= MEDIUM_GAP)
            .collect();
        if !ages.is_empty() {
            self.last_report_time = now;
            self.pending_report = Some(ControlPacket {
                grant: own_grant,
                kind: PacketKind::Control,
                body: Control::AgeReport(ages).to_bytes(),
            });
        }
    }

    pub fn get_next_send_time(&self) -> Option<LocalTime> {
        self.pending_report.as_ref().map(|_| self.last_report_time)
    }

    pub fn poll_transmit(&mut self, now: LocalTime) -> Option<ControlPacket> {
        self.pending_report
            .take()
            .filter(|_| now - self.last_report_time < MAX_SEND_DELAY)
    }
}
