//! A relay's exchange with the hub, which takes the place of a local model of the uplinks.

use std::io;
use std::ops::Range;

use lectern_trace::{
    BusRecord, DeliveryOutcome, ImpairmentKind, Micros, PacketRecord, StationIndex,
};
use lectern_types::limits::SLOT_COUNT;

use super::message::{HubMessage, RelayMessage, shift_downlink_record, shift_impairment};
use super::outage::OutageTracker;
use super::upstream::{RelayConfig, Upstream};
use crate::model::{Downlinks, UplinkEvent, UplinkInput};

/// The state of a relay's connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RelayStatus {
    /// The hub's observer clock minus this host's.
    pub hub_clock_offset: Micros,
    /// The largest error bound that `hub_clock_offset` has had while it converted a packet's time.
    pub max_clock_error: Micros,
    /// The number of stations whose relays have joined the hub.
    pub joined_station_count: usize,
    /// The time since the last datagram from the hub.
    pub silence: Micros,
}

pub(crate) struct HubClient {
    upstream: Upstream,
    outages: OutageTracker,
    pub status: RelayStatus,
    pub application_messages: Vec<Vec<u8>>,
    /// The end of the time whose inputs have been sent.
    input_time: Option<Micros>,
    /// Every packet with an earlier delivery time has been received.
    progress_time: Option<Micros>,
    last_delivery_times: [Micros; SLOT_COUNT],
    uplink_drop_count: u64,
    downlink_drop_count: u64,
}

impl HubClient {
    /// Returns once the hub has accepted `stations` and its clock offset is known.
    pub fn join_hub(config: &RelayConfig, stations: Range<StationIndex>) -> io::Result<Self> {
        let upstream = Upstream::join_hub(config, stations.clone())?;
        Ok(Self {
            outages: OutageTracker::new(stations, ImpairmentKind::DownlinkCut),
            status: RelayStatus {
                hub_clock_offset: upstream.get_hub_clock().offset,
                ..RelayStatus::default()
            },
            upstream,
            application_messages: Vec::new(),
            input_time: None,
            progress_time: None,
            last_delivery_times: [0; SLOT_COUNT],
            uplink_drop_count: 0,
            downlink_drop_count: 0,
        })
    }

    /// Sends the `inputs` up to `now`, and passes the hub's events to `downlinks`, whose deliveries
    /// are decided until `horizon`. An error means that the hub has ended the connection.
    pub fn exchange_messages(
        &mut self,
        now: Micros,
        mut inputs: Vec<UplinkInput>,
        horizon: Micros,
        downlinks: &mut Downlinks,
    ) -> io::Result<()> {
        self.upstream.receive_datagrams()?;
        self.status.silence = (now - self.upstream.connection.last_arrival_time).max(0);
        self.status.hub_clock_offset = self.upstream.get_hub_clock().offset;
        let offset = self.status.hub_clock_offset;
        inputs.iter_mut().for_each(|input| input.time += offset);
        let start = self.input_time.replace(now).unwrap_or(now);
        self.upstream
            .connection
            .sender
            .write_message(&RelayMessage::Inputs {
                stations: self.outages.stations.clone(),
                times: start + offset..now + offset,
                inputs,
            });
        self.upstream.send_datagrams();
        while let Some(message) = self.upstream.connection.receiver.read_message() {
            self.handle_message(message, horizon, downlinks);
        }
        Ok(())
    }

    /// Sends `record` to the other relays if it is about the downlink of a local station.
    pub fn share_record(&mut self, record: &BusRecord) {
        if let Some((station, record)) = shift_downlink_record(record, self.status.hub_clock_offset)
            && self.outages.stations.contains(&station)
        {
            self.upstream
                .connection
                .sender
                .write_message(&RelayMessage::DownlinkRecord(record));
        }
    }

    pub fn publish_message(&mut self, message: Vec<u8>) {
        self.upstream
            .connection
            .sender
            .write_message(&RelayMessage::Application(message));
    }

    pub fn get_unplanned_drop_count(&self) -> u64 {
        self.uplink_drop_count + self.downlink_drop_count
    }

    /// Logs a partition that has not healed, and waits briefly until the hub has every message.
    pub fn close_connection(&mut self, now: Micros, downlinks: &mut Downlinks) {
        if let Some(time) = self.progress_time.filter(|&time| time < now) {
            let mut uplink_outages =
                OutageTracker::new(self.outages.stations.clone(), ImpairmentKind::UplinkCut);
            uplink_outages
                .extend_outage(self.upstream.connection.last_arrival_time.min(time)..now, 0);
            uplink_outages.end_outage(|event| downlinks.handle_uplink_event(event));
            self.outages.extend_outage(time..now, 0);
        }
        self.end_outage(downlinks);
        self.upstream.flush_messages();
    }

    fn handle_message(&mut self, message: HubMessage, horizon: Micros, downlinks: &mut Downlinks) {
        let offset = self.status.hub_clock_offset;
        match message {
            HubMessage::Event(UplinkEvent::Packet(packet)) => {
                self.handle_packet(packet, horizon, downlinks)
            }
            HubMessage::Event(UplinkEvent::Impairment(impairment)) => {
                downlinks.log_record(BusRecord::Impairment(shift_impairment(impairment, -offset)))
            }
            HubMessage::DownlinkRecord(record) => {
                if let Some((station, record)) = shift_downlink_record(&record, -offset)
                    && !self.outages.stations.contains(&station)
                {
                    downlinks.log_record(record);
                }
            }
            HubMessage::Progress {
                delivery_time,
                joined_station_count,
                unplanned_drop_count,
            } => {
                self.status.joined_station_count = joined_station_count;
                self.uplink_drop_count = unplanned_drop_count;
                if *self.progress_time.insert(delivery_time - offset) > horizon {
                    self.end_outage(downlinks);
                }
            }
            HubMessage::Application(message) => self.application_messages.push(message),
        }
    }

    fn handle_packet(
        &mut self,
        mut packet: PacketRecord,
        horizon: Micros,
        downlinks: &mut Downlinks,
    ) {
        packet.send_time -= self.status.hub_clock_offset;
        if packet.outcome == DeliveryOutcome::Broadcast {
            // A change of the clock offset must not reorder a slot.
            let time = &mut self.last_delivery_times[packet.slot.index()];
            *time = (packet.send_time + packet.delivery_delay).max(*time);
            packet.delivery_delay = *time - packet.send_time;
            if *time <= horizon {
                self.outages.extend_outage(*time..*time + 1, 1);
                return downlinks.log_missed_packet(packet);
            }
            let error = self.upstream.get_hub_clock().error_bound;
            self.status.max_clock_error = self.status.max_clock_error.max(error);
        }
        downlinks.handle_uplink_event(UplinkEvent::Packet(packet));
    }

    fn end_outage(&mut self, downlinks: &mut Downlinks) {
        self.downlink_drop_count += self
            .outages
            .end_outage(|event| downlinks.handle_uplink_event(event));
    }
}
