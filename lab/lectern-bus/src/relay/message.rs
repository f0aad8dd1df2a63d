//! The datagrams and messages between a relay and the hub, in postcard encoding.

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;

use lectern_trace::scenario::ChannelSettings;
use lectern_trace::{BusRecord, Impairment, ImpairmentKind, Micros, StationIndex};
use serde::{Deserialize, Serialize};

use super::clock::Timestamps;
use super::stream::{Acknowledgement, Segment};
use crate::model::{UplinkEvent, UplinkInput};

/// Starts every datagram. The last byte is the format version.
const SIGNATURE: [u8; 5] = *b"LCTR\x01";

/// One UDP datagram. Each fits an MTU of 1,500 bytes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Datagram {
    /// Requests [`Self::Parameters`].
    Query,
    /// The hub's channel and seed.
    Parameters(ChannelSettings, u64),
    /// Requests a connection for the relay of these stations.
    Join(Range<StationIndex>),
    /// The reason why the hub has no connection for the relay.
    Refusal(String),
    /// Both ends of a connection send this at every step.
    Status(Timestamps, Acknowledgement),
    /// A part of the message stream.
    Segment(Segment),
}

impl Datagram {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&SIGNATURE)?).ok()
    }

    /// A send error, as during a partition, is the same as a loss: retransmission repairs both.
    pub fn send_to(&self, socket: &UdpSocket, address: SocketAddr) {
        let bytes =
            postcard::to_io(self, SIGNATURE.to_vec()).expect("a datagram serializes into a Vec");
        _ = socket.send_to(&bytes, address);
    }
}

/// A message from a relay. Times are on the hub's clock.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RelayMessage {
    /// All that happened on the uplinks of the relay's stations in this time.
    Inputs {
        stations: Range<StationIndex>,
        times: Range<Micros>,
        inputs: Vec<UplinkInput>,
    },
    /// A fade, cut or loss rate of the downlink of one of the relay's stations, for the other relays' logs.
    DownlinkRecord(BusRecord),
    /// An opaque message for every relay.
    Application(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// A message from the hub to every relay. Times are on the hub's clock.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum HubMessage {
    Event(UplinkEvent),
    DownlinkRecord(BusRecord),
    Progress {
        /// Every packet with an earlier delivery time precedes this message.
        delivery_time: Micros,
        joined_station_count: usize,
        unplanned_drop_count: u64,
    },
    Application(#[serde(with = "serde_bytes")] Vec<u8>),
}

/// Returns the station of a record about a downlink, and the record with `offset` added to its times.
pub(super) fn shift_downlink_record(
    record: &BusRecord,
    offset: Micros,
) -> Option<(StationIndex, BusRecord)> {
    match *record {
        BusRecord::LossRate {
            station,
            time,
            percent,
        } => Some((
            station,
            BusRecord::LossRate {
                station,
                time: time + offset,
                percent,
            },
        )),
        BusRecord::Impairment(impairment)
            if matches!(
                impairment.kind,
                ImpairmentKind::DownlinkFade | ImpairmentKind::DownlinkCut
            ) =>
        {
            Some((
                impairment.station,
                BusRecord::Impairment(shift_impairment(impairment, offset)),
            ))
        }
        _ => None,
    }
}

pub(super) fn shift_impairment(impairment: Impairment, offset: Micros) -> Impairment {
    Impairment {
        start: impairment.start + offset,
        end: impairment.end + offset,
        ..impairment
    }
}
