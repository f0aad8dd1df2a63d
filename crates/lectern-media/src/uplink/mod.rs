//! Paces a station's packets, and learns from their echoes how many and how large they may be.

mod airtime;
mod capacity;
mod mtu;
mod pacer;

use std::collections::VecDeque;
use std::time::Duration;

use lectern_types::LocalTime;
use lectern_types::limits::IP_UDP_HEADER_BYTES;
use lectern_wire::WireTime;
use lectern_wire::media::MAX_SOURCE_PACKET_BYTES;

use self::capacity::{CapacityEstimator, Echo, PROBE_QUEUE_DELAY};
use self::mtu::BlackHoleDetector;
pub use self::pacer::Pacer;
use crate::link::{EventRate, LinkEstimate, LinkState};

/// The time for which a sent packet is remembered. It exceeds any channel delay with its queue.
const LOG_DURATION: Duration = Duration::from_secs(3);
/// The usable rate is a multiple of this, so that encoders keep their settings.
const RATE_STEP_KBPS: u32 = 125;
/// Replaces it under [`FINE_STEP_LIMIT_KBPS`].
const FINE_RATE_STEP_KBPS: u32 = 25;
const FINE_STEP_LIMIT_KBPS: u32 = 750;
/// A capacity of at least this share of the configured rate only reduces the repair.
const MIN_FULL_RATE_PERCENT: u64 = 94;
/// The most lost packets that one gap adds to the echo loss rate. It covers a collision with a
/// reduced-rate stream's burst, and little of a fade.
const MAX_COUNTED_GAP_LENGTH: usize = 20;
/// A gap that is longer than this exceeds a rain fade, and counts in full.
const MAX_FADE_DURATION: Duration = Duration::from_millis(230);

#[derive(Clone, Copy, Debug)]
struct SentPacket {
    send_time: LocalTime,
    datagram_bytes: usize,
    /// The size in the slot of all packets before this one.
    total_bit_count: u64,
}

/// What a station knows about its uplink. It outlives the station's grants.
#[derive(Debug)]
pub struct UplinkController {
    pacer: Pacer,
    estimator: CapacityEstimator,
    configured_kbps: u32,
    usable_kbps: u32,
    total_bit_count: u64,
    /// The packets that were sent after the newest echoed one, oldest first.
    log: VecDeque<SentPacket>,
    black_hole: BlackHoleDetector,
    echo_time: Option<LocalTime>,
    echo_loss: EventRate,
}

fn count_bits(datagram_bytes: usize) -> u64 {
    8 * (datagram_bytes + IP_UDP_HEADER_BYTES) as u64
}

/// Repair packets are the largest, and a sender of pictures has them in every free moment.
fn is_large(packet: &SentPacket) -> bool {
    packet.datagram_bytes > MAX_SOURCE_PACKET_BYTES
}

impl UplinkController {
    /// Creates the controller of an idle slot that is configured for `slot_rate_kbps`.
    pub fn new(slot_rate_kbps: u32, now: LocalTime) -> Self {
        Self {
            pacer: Pacer::new(slot_rate_kbps, now),
            estimator: CapacityEstimator::new(slot_rate_kbps, now),
            configured_kbps: slot_rate_kbps,
            usable_kbps: slot_rate_kbps,
            total_bit_count: 0,
            log: VecDeque::new(),
            echo_time: None,
            black_hole: BlackHoleDetector::default(),
            echo_loss: EventRate::default(),
        }
    }

    /// Returns when the slot has room for the next packet. The time may be in the past.
    pub fn get_ready_time(&self) -> LocalTime {
        self.pacer.get_ready_time()
    }

    /// See [`Pacer::set_channel_delay`].
    pub fn set_channel_delay(&mut self, channel_delay: Duration) {
        self.pacer.set_channel_delay(channel_delay);
    }

    /// Returns the slot rate for which to set encoders and control traffic. It is the configured
    /// rate unless echoes have shown a lower capacity.
    pub fn get_usable_rate_kbps(&self) -> u32 {
        self.usable_kbps
    }

    /// Returns the state of this uplink and of a downlink with `estimate`. The caller sets what
    /// arbitration knows: the channel delay, and whether the rate is reduced.
    pub fn get_link_state(&self, mut estimate: LinkEstimate) -> LinkState {
        let is_probing = self.estimator.get_capacity_kbps() < self.configured_kbps;
        estimate.probe_delay = PROBE_QUEUE_DELAY * u32::from(is_probing);
        LinkState {
            estimate,
            has_small_mtu: self.has_small_mtu(),
            echo_time: self.echo_time,
            echo_loss_rate: self.echo_loss.rate,
            ..LinkState::new(self.usable_kbps)
        }
    }

    /// Returns whether the path drops large packets. That stays true until the station restarts.
    pub fn has_small_mtu(&self) -> bool {
        self.black_hole.is_detected
    }

    /// Accounts for a packet of any kind, with a UDP payload of `datagram_bytes`, sent at `now`.
    pub fn record_packet(&mut self, now: LocalTime, datagram_bytes: usize) {
        self.pacer.set_rate(self.estimator.get_send_rate_kbps(now));
        self.pacer.record_packet(now, datagram_bytes);
        let is_expired = |packet: &mut SentPacket| now - packet.send_time > LOG_DURATION;
        while self.log.pop_front_if(is_expired).is_some() {}
        self.log.push_back(SentPacket {
            send_time: now,
            datagram_bytes,
            total_bit_count: self.total_bit_count,
        });
        self.total_bit_count += count_bits(datagram_bytes);
    }

    /// Records the echo of a packet with `send_time` in its header. A reordered one is ignored,
    /// like a lost one.
    pub fn record_echo(
        &mut self,
        now: LocalTime,
        arrival_time: LocalTime,
        send_time: WireTime,
        datagram_bytes: usize,
    ) {
        let is_echoed = |packet: &SentPacket| {
            WireTime::from(packet.send_time) == send_time && packet.datagram_bytes == datagram_bytes
        };
        let Some(position) = self.log.iter().position(is_echoed) else {
            return;
        };
        let packet = self.log[position];
        self.echo_time = Some(arrival_time);
        let lost_packets = self.log.range(..position).map(is_large);
        self.black_hole.record_echo(is_large(&packet), lost_packets);
        let lost_count = if packet.send_time - self.log[0].send_time > MAX_FADE_DURATION {
            position
        } else {
            position.min(MAX_COUNTED_GAP_LENGTH)
        };
        for distance in (0..=lost_count).rev() {
            self.echo_loss.add_sample(distance > 0);
        }
        self.log.drain(..=position);
        let echo = Echo {
            send_time: packet.send_time,
            delay: arrival_time - packet.send_time,
            bit_count: count_bits(datagram_bytes),
            total_sent_bit_count: packet.total_bit_count,
        };
        self.estimator.record_echo(now, echo);
        self.update_usable_rate();
    }

    /// Follows a falling capacity at once, and a rising one when it has stopped rising or has risen by half.
    fn update_usable_rate(&mut self) {
        let capacity_kbps = self.estimator.get_capacity_kbps();
        let step_kbps = match capacity_kbps < FINE_STEP_LIMIT_KBPS {
            true => FINE_RATE_STEP_KBPS,
            false => RATE_STEP_KBPS,
        };
        let min_rise_kbps = match self.estimator.is_rising {
            true => self.usable_kbps / 2,
            false => step_kbps * 3 / 2,
        };
        let has_risen = capacity_kbps > self.usable_kbps + min_rise_kbps;
        if u64::from(capacity_kbps) * 100 >= u64::from(self.configured_kbps) * MIN_FULL_RATE_PERCENT
        {
            self.usable_kbps = self.configured_kbps;
        } else if capacity_kbps < self.usable_kbps || has_risen {
            self.usable_kbps = capacity_kbps / step_kbps * step_kbps;
        }
    }
}

#[cfg(test)]
mod tests;
