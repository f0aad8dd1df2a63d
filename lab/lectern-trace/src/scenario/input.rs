//! Media that comes from an encoder outside the station.

use lectern_types::MediaSet;
use serde::{Deserialize, Serialize};

use super::{Action, Scenario};

/// The protocol in which an outside encoder sends to a station.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutsideInput {
    /// Opus and H.264 over RTP, which the station sends as they are.
    Rtp,
    /// AAC and H.264 in MPEG-TS over UDP, which the station encodes again.
    Mpegts,
}

impl Scenario {
    /// Returns the first `input` among a station's floor requests, and all media that they name.
    /// A station's inputs are fixed when it starts, so that `input` applies to all of them.
    pub fn find_outside_input(&self, station_index: usize) -> Option<(OutsideInput, MediaSet)> {
        let requests = self.events.iter().filter_map(|event| match event.action {
            Action::RequestFloor { input, media, .. }
                if event.stations.contains(&station_index) =>
            {
                Some((input, media))
            }
            _ => None,
        });
        let input = requests.clone().find_map(|(input, _)| input)?;
        Some((
            input,
            requests.flat_map(|(_, media)| media.iter()).collect(),
        ))
    }

    /// Iterates over each `input` and each station that it is given for.
    pub fn iter_outside_inputs(&self) -> impl Iterator<Item = (OutsideInput, usize)> {
        self.events.iter().flat_map(|event| {
            let input = match event.action {
                Action::RequestFloor { input, .. } => input,
                _ => None,
            };
            event
                .stations
                .iter()
                .filter_map(move |&index| Some((input?, index)))
        })
    }
}
