//! The four uplink sockets.
//!
//! Send times are the kernel's receive timestamps, so a late read causes no queueing or collision.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;

use lectern_trace::StationIndex;
use lectern_types::Slot;

use super::StationAddress;
use crate::model::{Sender, UplinkAction, UplinkInput};
use crate::socket::TimestampedSocket;

const BIND_RETRY_COUNT: usize = 100;

pub(super) struct Ingress {
    sockets: Vec<TimestampedSocket>,
    stations_by_source: HashMap<SocketAddr, StationIndex>,
}

impl Ingress {
    pub fn bind(
        address: SocketAddr,
        stations: &[StationAddress],
        first_station: StationIndex,
    ) -> io::Result<Self> {
        let mut stations_by_source = HashMap::new();
        for (station, index) in stations.iter().zip(first_station..) {
            let source = station.uplink_source;
            if let Some(other) = stations_by_source.insert(source, index) {
                let message =
                    format!("stations {other} and {index} share the uplink source {source}");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        }
        let retry_count = if address.port() == 0 {
            BIND_RETRY_COUNT
        } else {
            0
        };
        let sockets = (0..retry_count).fold(bind_slots(address), |result, _| {
            result.or_else(|_| bind_slots(address))
        })?;
        Ok(Self {
            sockets,
            stations_by_source,
        })
    }

    /// Returns the address of slot 0.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.sockets[0].socket.local_addr()
    }

    pub fn get_overflow_count(&self) -> u64 {
        self.sockets
            .iter()
            .map(|socket| u64::from(socket.overflow_count))
            .sum()
    }

    /// Returns the waiting packets of all slots, oldest first, without blocking.
    pub fn receive_packets(&mut self) -> Vec<UplinkInput> {
        let mut inputs = Vec::new();
        for (slot, socket) in Slot::ALL.into_iter().zip(&mut self.sockets) {
            for datagram in socket.receive_datagrams() {
                let station = self.stations_by_source.get(&datagram.source).copied();
                let sender = station.map_or(Sender::Unregistered(datagram.source), Sender::Station);
                let action = UplinkAction::Send {
                    sender,
                    slot,
                    data: datagram.data,
                };
                inputs.push(UplinkInput {
                    time: datagram.arrival_time,
                    action,
                });
            }
        }
        inputs.sort_by_key(|input| input.time);
        inputs
    }
}

fn bind_slots(mut address: SocketAddr) -> io::Result<Vec<TimestampedSocket>> {
    let mut sockets = Vec::<TimestampedSocket>::new();
    for slot in Slot::ALL {
        if let Some(previous) = sockets.last() {
            let port = previous.socket.local_addr()?.port().checked_add(1);
            address.set_port(port.ok_or_else(|| {
                io::Error::other(format!("the uplink port of slot {slot} exceeds 65535"))
            })?);
        }
        sockets.push(TimestampedSocket::bind(address)?);
    }
    Ok(sockets)
}
