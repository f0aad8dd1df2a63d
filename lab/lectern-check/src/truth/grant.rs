//! A slot grant: its holder, its streams and its outages.

use lectern_trace::{Micros, SECOND};
use lectern_types::{FloorStatus, GrantId, MediaKind};

use super::{Activity, Link, Process, ProcessIndex, Sender, Source};
use crate::time_set::{FOREVER, Span, TimeSet};

/// The time allowed for confirming a slot again after echoes return.
const CONFIRMATION_LIMIT: Micros = 2 * SECOND;
/// The same on a silent channel.
const COLD_CONFIRMATION_LIMIT: Micros = 8 * SECOND;

/// The index of a grant in [`super::Truth::grants`].
pub type GrantIndex = usize;

/// A grant that a process reported holding.
#[derive(Debug)]
pub struct Grant {
    pub id: GrantId,
    pub holder: ProcessIndex,
    /// From the win until the release, or until the holder gave it up. A kill does not end it.
    pub held: Span,
    pub activity: Activity,
    /// The streams by `MediaKind`.
    pub sources: [Source; MediaKind::ALL.len()],
    /// The holder's uplink fades and cuts, pauses, death and justified suspensions.
    pub outages: TimeSet,
}

impl Grant {
    /// Computes [`Self::outages`]. `channel_activity` has the instants at which any holder transmitted.
    pub fn find_outages(
        &self,
        process: &Process,
        sender: &Sender,
        link: &Link,
        channel_activity: &TimeSet,
        channel_delay: Micros,
    ) -> TimeSet {
        let blocked = &link.uplink_outages | &process.pauses;
        let lost_on_uplink = (&blocked | &self.activity.collisions).offset_bounds(0, channel_delay);
        let justified: TimeSet = (&lost_on_uplink | &link.downlink_outages)
            .find_overlapping(&self.held)
            .map(|echo_loss| {
                let warm_end = echo_loss.end + CONFIRMATION_LIMIT;
                let is_warm = channel_activity
                    .find_span(echo_loss.end)
                    .is_some_and(|span| span.end >= warm_end);
                echo_loss.start..if is_warm {
                    warm_end
                } else {
                    echo_loss.end + COLD_CONFIRMATION_LIMIT
                }
            })
            .collect();
        let suspensions = sender.floor_status.select_times(&self.held, |&status| {
            status == FloorStatus::Suspended(self.id)
        });
        let justified_suspensions = suspensions.iter().filter_map(|suspension| {
            Some(
                suspension.start
                    ..suspension
                        .end
                        .min(justified.find_span(suspension.start)?.end),
            )
        });
        let death = std::iter::once(process.lifetime.end..FOREVER);
        blocked
            .iter()
            .chain(justified_suspensions)
            .chain(death)
            .collect()
    }
}
