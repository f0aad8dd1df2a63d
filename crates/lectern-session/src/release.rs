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
const MAX_RELEASE_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Release {
    grant: GrantId,
    start_time: LocalTime,
    next_send_time: LocalTime,
}

/// This station's recently ended grants, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Releases(Vec<Release>);

impl Releases {
    pub fn add_grant(&mut self, now: LocalTime, grant: GrantId) {
        self.0.truncate(MAX_RELEASE_COUNT - 1);
        self.0.insert(
            0,
            Release {
                grant,
                start_time: now,
                next_send_time: now,
            },
        );
    }

    pub fn get_next_send_time(&self) -> Option<LocalTime> {
        self.0.iter().map(|release| release.next_send_time).min()
    }

    /// Returns a release that is due. Only the first few may collide with another holder's media.
    pub fn poll_transmit(&mut self, now: LocalTime, channel: &Channel) -> Option<ControlPacket> {
        self.0
            .retain(|release| now - release.start_time < REPEAT_DURATION);
        for release in self
            .0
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
            if is_new || !channel.get_slot(release.grant.slot).is_on_air(now) {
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
