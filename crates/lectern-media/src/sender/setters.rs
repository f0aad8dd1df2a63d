//! Sets single parts of the link state.

use std::time::Duration;

use lectern_types::LocalTime;

use super::MediaSender;
use crate::{LinkEstimate, LinkState, UplinkController};

impl MediaSender {
    /// Sets [`LinkState::is_rate_reduced`].
    pub fn set_thinned(&mut self, now: LocalTime, is_rate_reduced: bool) {
        self.set_link_state(
            now,
            LinkState {
                is_rate_reduced,
                ..self.link
            },
        );
    }

    /// Sets [`LinkState::channel_delay`].
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.link.channel_delay = channel_delay;
    }

    /// Sets [`LinkState::estimate`].
    pub fn set_link_estimate(&mut self, estimate: LinkEstimate) {
        self.link.estimate = estimate;
    }

    /// Sets what `uplink` has found.
    pub fn adapt_to_uplink(&mut self, now: LocalTime, uplink: &UplinkController) {
        let LinkState {
            channel_delay,
            is_rate_reduced,
            estimate,
            ..
        } = self.link;
        self.set_link_state(
            now,
            LinkState {
                channel_delay,
                is_rate_reduced,
                ..uplink.get_link_state(estimate)
            },
        );
    }
}

impl UplinkController {
    /// Returns [`LinkEstimate::probe_delay`].
    pub fn get_probe_delay(&self) -> Duration {
        self.get_link_state(LinkEstimate::default())
            .estimate
            .probe_delay
    }
}
