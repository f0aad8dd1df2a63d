//! The repetition of releases.

use lectern_types::{GrantId, LocalTime};
use lectern_wire::PacketKind;
use lectern_wire::control::Control;

use super::Channel;
use crate::ControlPacket;
use crate::random::Random;
use crate::timer::Timer;
use crate::timing::*;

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
        now: &Timer,
        channel: &Channel,
        is_holding: bool,
        random: &mut Random,
    ) -> Option<ControlPacket> {
        // A holder's table relays the releases too.
        let is_throttled =
            is_holding && now.is_within(HOLDER_RELEASE_INTERVAL, self.last_send_time);
        self.releases
            .retain(|release| now.is_within(RELEASE_DURATION, release.start_time));
        for release in self
            .releases
            .iter_mut()
            .filter(|release| !now.is_before(release.next_send_time))
        {
            let is_new = now.is_within(RELEASE_BURST_DURATION, release.start_time);
            let interval = if is_new {
                RELEASE_BURST_INTERVAL
            } else {
                RELEASE_INTERVAL
            };
            release.next_send_time = now.time + interval + random.draw_dither();
            if is_new || !(is_throttled || channel.is_on_air(now, release.grant.slot)) {
                self.last_send_time = Some(now.time);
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
