//! Polls one station's `GET /api/state`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use lectern_console::api::{Occupancy, SlotResponse};
use lectern_trace::{ObservedSlot, ObserverEvent, ObserverRecord, read_observer_clock};

use super::{ObserverLog, StopSignal};
use crate::StationClient;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Logs every successful poll. Polls fail while the station is dead or paused.
pub fn poll_states(console: SocketAddr, mut log: ObserverLog, stop: &StopSignal) -> Result<()> {
    let client = StationClient::new(console);
    while stop.wait_interval(POLL_INTERVAL) {
        let time = read_observer_clock();
        if let Ok(state) = client.get_state() {
            let event = ObserverEvent::State {
                latency: read_observer_clock() - time,
                slots: state.slots.map(convert_slot),
                presenter: state.presenter.as_deref().map(String::from),
            };
            log.append(&ObserverRecord { time, event });
        }
    }
    Ok(log.flush()?)
}

fn convert_slot(slot: SlotResponse) -> ObservedSlot {
    match slot.state {
        Occupancy::Held => ObservedSlot::Held(slot.holder.as_deref().unwrap_or_default().into()),
        Occupancy::Free => ObservedSlot::Free,
        Occupancy::Unknown => ObservedSlot::Unknown,
    }
}
