//! The repetition of releases.

use std::time::Duration;

use lectern_types::{GrantId, LocalTime};
use lectern_wire::PacketKind;
use lectern_wire::control::Control;

use crate::ControlPacket;
use crate::channel::Channel;

/// How long a release repeats. A station must be silent 5 s after its user released the floor.
/// An outage that hides every copy then excuses its receiver until the naming deadline.
const REPEAT_DURATION: Duration = Duration::from_millis(4600);
const REPEAT_INTERVAL: Duration = Duration::from_millis(70);
/// The interval during the first [`REPEAT_INTERVAL`], so that one loss doesn't delay a successor.
const INITIAL_INTERVAL: Duration = Duration::from_millis(20);
/// The interval of all repetitions together while the station holds a slot. Its control share then
/// has no room for more, and its table relays the releases.
const HOLDING_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RELEASE_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Release {
    grant: GrantId,
    start_time: LocalTime,
    next_send_time: LocalTime,
}

/// This station's recently ended grants, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Releases {
    releases: Vec<Release>,
    last_send_time: Option<LocalTime>,
}

impl Releases {
    pub fn add_grant(&mut self, now: LocalTime, grant: GrantId) {
        self.releases.truncate(MAX_RELEASE_COUNT - 1);
        self.releases.insert(
            0,
            Release {
                grant,
                start_time: now,
                next_send_time: now,
            },
        );
    }

    pub fn get_next_send_time(&self) -> Option<LocalTime> {
        self.releases
            .iter()
            .map(|release| release.next_send_time)
            .min()
    }

    /// Returns a release that is due. Only the first few may collide with another holder's media.
    pub fn poll_transmit(
        &mut self,
        now: LocalTime,
        channel: &Channel,
        is_holding: bool,
    ) -> Option<ControlPacket> {
        let is_throttled = is_holding && self.last_send_time > Some(now - HOLDING_INTERVAL);
        self.releases
            .retain(|release| now - release.start_time < REPEAT_DURATION);
        for release in self
            .releases
            .iter_mut()
            .filter(|release| now >= release.next_send_time)
        {
            let is_new = now - release.start_time < REPEAT_INTERVAL;
            release.next_send_time = now
                + if is_new {
                    INITIAL_INTERVAL
                } else {
                    REPEAT_INTERVAL
                };
            if is_new || !(is_throttled || channel.get_slot(release.grant.slot).is_on_air(now)) {
                self.last_send_time = Some(now);
                return Some(ControlPacket {
                    grant: release.grant,
                    kind: PacketKind::Control,
                    body: Control::Release.to_bytes(),
                });
            }
        }
        None
    }
}
