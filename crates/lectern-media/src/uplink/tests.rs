//! A sender that fills its slot, behind a modem with a queue.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The fewest reservations that win a slot.
const RESERVATION_COUNT: usize = 32;
const RESERVATION_BYTES: usize = 46;
const RESERVATION_INTERVAL: Duration = Duration::from_millis(12);

#[derive(Clone, Copy, Debug)]
struct Path {
    capacity_kbps: u64,
    delay_ms: u64,
    jitter_ms: u64,
    /// The period of delivery.
    burst_ms: i64,
    loss_rate: f64,
    /// Whether the downlink fades for 200 ms in every 3 s.
    has_fades: bool,
    mtu_bytes: usize,
    /// The modem drops a packet that would wait longer.
    max_queue_delay: Duration,
    /// Whether the capacity is that of a token bucket, which adds no airtime to a single packet.
    has_token_bucket: bool,
}

const CLEAR: Path = Path {
    capacity_kbps: 5000,
    delay_ms: 270,
    jitter_ms: 2,
    burst_ms: 1,
    loss_rate: 0.03,
    has_fades: false,
    mtu_bytes: 1500,
    max_queue_delay: MAX_QUEUE_DELAY,
    has_token_bucket: false,
};

struct Link {
    now: LocalTime,
    controller: UplinkController,
    modem_ready_time: LocalTime,
    in_flight: VecDeque<(LocalTime, LocalTime, usize)>,
    random: ChaCha8Rng,
}

/// What the modem saw in one period.
#[derive(Debug, Default)]
struct Usage {
    rate_kbps: u64,
    max_queue_delay: Duration,
    min_usable_kbps: u32,
}

impl Link {
    /// Returns a link that has carried the reservations of a claim, and then 2 s of traffic, on `path`.
    fn start(seed: u64, path: Path) -> Self {
        let now = LocalTime::default();
        let mut link = Self {
            now,
            controller: UplinkController::new(5000, now),
            modem_ready_time: now,
            in_flight: VecDeque::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
        };
        for _ in 0..RESERVATION_COUNT {
            link.send_packet(path, RESERVATION_BYTES, RESERVATION_INTERVAL);
        }
        link.send_for(2, path);
        link
    }

    fn send_for(&mut self, duration_s: u64, path: Path) -> Usage {
        let end_time = self.now + Duration::from_secs(duration_s);
        let mut usage = Usage {
            min_usable_kbps: u32::MAX,
            ..Usage::default()
        };
        let mut bit_count = 0;
        while self.now < end_time {
            let sizes = match self.controller.get_usable_rate_kbps() {
                ..500 => [64, 64, 320, 620, 620],
                _ => [100, 320, 1390, 1410, 1410],
            };
            let datagram_bytes = *sizes.choose(&mut self.random).unwrap();
            bit_count += count_bits(datagram_bytes);
            usage.max_queue_delay = usage.max_queue_delay.max(self.modem_ready_time - self.now);
            self.send_packet(path, datagram_bytes, Duration::ZERO);
            usage.min_usable_kbps = usage
                .min_usable_kbps
                .min(self.controller.get_usable_rate_kbps());
        }
        Usage {
            rate_kbps: bit_count / duration_s / 1000,
            ..usage
        }
    }

    /// Sends one packet, and receives echoes until the next one may be sent, for at least `interval`.
    fn send_packet(&mut self, path: Path, datagram_bytes: usize, interval: Duration) {
        self.controller.record_packet(self.now, datagram_bytes);
        self.transmit_packet(path, datagram_bytes);
        self.now = self.controller.get_ready_time().max(self.now + interval);
        while let Some((arrival_time, send_time, bytes)) =
            self.in_flight.pop_front_if(|echo| echo.0 <= self.now)
        {
            self.controller
                .record_echo(self.now, arrival_time, send_time.into(), bytes);
        }
    }

    fn transmit_packet(&mut self, path: Path, datagram_bytes: usize) {
        if self.modem_ready_time - self.now > path.max_queue_delay
            || datagram_bytes + IP_UDP_HEADER_BYTES > path.mtu_bytes
        {
            return;
        }
        let air_time =
            Duration::from_micros(count_bits(datagram_bytes) * 1000 / path.capacity_kbps);
        self.modem_ready_time = self.modem_ready_time.max(self.now) + air_time;
        let delay_micros =
            1000 * path.delay_ms + self.random.random_range(0..=1000 * path.jitter_ms);
        let departure_time = self.modem_ready_time - air_time * u32::from(path.has_token_bucket);
        let arrival_ms = (departure_time + Duration::from_micros(delay_micros)).as_micros() / 1000;
        let arrival_time =
            LocalTime::from_micros((arrival_ms / path.burst_ms + 1) * path.burst_ms * 1000);
        let previous_time = self.in_flight.back().map_or(arrival_time, |echo| echo.0);
        let is_faded = path.has_fades && arrival_ms % 3000 < 200;
        if !is_faded && !self.random.random_bool(path.loss_rate) {
            self.in_flight
                .push_back((arrival_time.max(previous_time), self.now, datagram_bytes));
        }
    }
}

#[test]
fn sender_follows_a_fall_within_2_s_and_climbs_back() {
    let paths = [
        CLEAR,
        Path {
            jitter_ms: 10,
            ..CLEAR
        },
        Path {
            burst_ms: 20,
            ..CLEAR
        },
        Path {
            loss_rate: 0.3,
            ..CLEAR
        },
        Path {
            has_fades: true,
            ..CLEAR
        },
    ];
    for (seed, path) in (0..20).flat_map(|seed| paths.map(|path| (seed, path))) {
        for capacity_kbps in [2000, 3000, 4000, 4500, 4850] {
            let (mut link, slow_path) = (
                Link::start(seed, path),
                Path {
                    capacity_kbps,
                    ..path
                },
            );
            link.send_for(2, slow_path);
            let usage = link.send_for(30, slow_path);
            let context = format!("seed {seed}, {slow_path:?}: {usage:?}");
            assert!(
                usage.max_queue_delay < Duration::from_millis(90),
                "{context}"
            );
            assert!(usage.rate_kbps > capacity_kbps * 9 / 10, "{context}");
            link.send_for(15, path);
            let usage = link.send_for(5, path);
            assert!(
                usage.rate_kbps > 4970 && usage.min_usable_kbps == 5000,
                "{context}, {usage:?}"
            );
        }
    }
}

#[test]
fn pictures_that_return_after_only_audio_do_not_overflow_a_slow_slot() {
    for seed in 0..5 {
        let mut link = Link::start(seed, CLEAR);
        let slow_path = Path {
            capacity_kbps: 2500,
            ..CLEAR
        };
        link.send_for(10, slow_path);
        for _ in 0..2500 {
            link.send_packet(slow_path, 340, Duration::from_millis(10));
        }
        let usage = link.send_for(3, slow_path);
        assert!(
            usage.max_queue_delay < Duration::from_millis(90),
            "seed {seed}: {usage:?}"
        );
    }
}

#[test]
#[should_panic(expected = "the estimate stayed reduced")]
fn known_issue_estimate_never_recovers_while_the_sender_has_no_media() {
    let cases = (0..5).flat_map(|seed| [400, 800, 3000].map(|kbps| (seed, kbps)));
    let rates_kbps = Vec::from_iter(cases.map(|(seed, capacity_kbps)| {
        let mut link = Link::start(seed, CLEAR);
        let slow_path = Path {
            capacity_kbps,
            ..CLEAR
        };
        link.send_for(30, slow_path);
        let reduced_kbps = link.controller.get_usable_rate_kbps();
        assert!(reduced_kbps < 4000);
        for _ in 0..2500 {
            link.send_packet(CLEAR, 100, Duration::from_millis(10));
        }
        let usable_kbps = link.controller.get_usable_rate_kbps();
        assert!(usable_kbps >= reduced_kbps, "the estimate fell further");
        usable_kbps
    }));
    assert_eq!(rates_kbps, [5000; 15], "the estimate stayed reduced");
}

#[test]
fn loss_and_bursts_never_slow_the_sender() {
    for (seed, loss_rate, burst_ms) in
        (0..20).flat_map(|seed| [(seed, 0.5, 1), (seed, 0.9, 1), (seed, 0.05, 125)])
    {
        let path = Path {
            loss_rate,
            burst_ms,
            has_fades: true,
            ..CLEAR
        };
        let mut link = Link::start(seed, Path { burst_ms, ..CLEAR });
        let usage = link.send_for(60, path);
        assert!(
            usage.rate_kbps > 4970 && usage.min_usable_kbps == 5000,
            "seed {seed}, {path:?}: {usage:?}"
        );
        assert!(!link.controller.has_small_mtu(), "seed {seed}, {path:?}");
    }
}

#[test]
fn longer_or_jittery_path_is_not_taken_for_a_slow_slot() {
    for seed in 0..20 {
        for path in [
            Path {
                delay_ms: 330,
                ..CLEAR
            },
            Path {
                jitter_ms: 25,
                ..CLEAR
            },
        ] {
            let mut link = Link::start(seed, CLEAR);
            link.send_for(15, path);
            let usage = link.send_for(30, path);
            assert!(
                usage.rate_kbps > 4900 && usage.min_usable_kbps == 5000,
                "seed {seed}, {path:?}: {usage:?}"
            );
        }
    }
}

#[test]
fn jitter_never_slows_the_sender() {
    for (seed, jitter_ms) in (0..20).flat_map(|seed| [25, 50, 75, 100].map(|ms| (seed, ms))) {
        let path = Path { jitter_ms, ..CLEAR };
        let usage = Link::start(seed, path).send_for(120, path);
        assert!(
            usage.rate_kbps > 4970 && usage.min_usable_kbps == 5000,
            "seed {seed}, {path:?}: {usage:?}"
        );
    }
}

#[test]
fn sender_follows_a_fall_through_jitter_and_bursts() {
    for (seed, jitter_ms, burst_ms) in (0..20).flat_map(|seed| [(seed, 50, 1), (seed, 2, 125)]) {
        let path = Path {
            jitter_ms,
            burst_ms,
            ..CLEAR
        };
        let slow_path = Path {
            capacity_kbps: 2000,
            ..path
        };
        let mut link = Link::start(seed, path);
        link.send_for(2, slow_path);
        let usage = link.send_for(30, slow_path);
        assert!(
            (1800..2050).contains(&usage.rate_kbps),
            "seed {seed}, {slow_path:?}: {usage:?}"
        );
    }
}

#[test]
fn path_that_drops_repair_packets_has_a_small_mtu() {
    for (mtu_bytes, expected) in [(1280, true), (1400, true), (1420, true), (1492, false)] {
        let link = Link::start(0, Path { mtu_bytes, ..CLEAR });
        assert_eq!(
            link.controller.has_small_mtu(),
            expected,
            "MTU of {mtu_bytes}"
        );
    }
}

#[test]
fn slot_that_stays_very_slow_does_not_overflow_again() {
    for (seed, capacity_kbps) in (0..20).flat_map(|seed| [500, 750, 1000].map(|kbps| (seed, kbps)))
    {
        let mut link = Link::start(seed, CLEAR);
        let slow_path = Path {
            capacity_kbps,
            ..CLEAR
        };
        link.send_for(15, slow_path);
        let usage = link.send_for(100, slow_path);
        assert!(
            usage.max_queue_delay < MAX_QUEUE_DELAY,
            "the queue overflowed long after the fall: seed {seed}, {slow_path:?}: {usage:?}"
        );
    }
}

#[test]
fn sender_follows_a_collapse_behind_any_queue_and_returns_within_2_s() {
    for (seed, queue_ms) in (0..10).flat_map(|seed| [30, 100, 250, 500].map(|ms| (seed, ms))) {
        for capacity_kbps in [200, 230, 300, 450, 750, 1100] {
            let path = Path {
                max_queue_delay: Duration::from_millis(queue_ms),
                loss_rate: 0.0,
                ..CLEAR
            };
            let slow_path = Path {
                capacity_kbps,
                ..path
            };
            let mut link = Link::start(seed, path);
            // A deep queue delays the echoes that show it, and then takes as long to drain.
            link.send_for(2 + queue_ms / 500, slow_path);
            let usage = link.send_for(10 + seed, slow_path);
            let context = format!("seed {seed}, {slow_path:?}: {usage:?}");
            assert!(
                usage.max_queue_delay < Duration::from_millis(90),
                "{context}"
            );
            assert!(usage.rate_kbps > capacity_kbps * 8 / 10, "{context}");
            link.send_for(2, path);
            let usable_kbps = link.controller.get_usable_rate_kbps();
            assert!(usable_kbps >= 1250, "{context}, then {usable_kbps} kbit/s");
        }
    }
}

#[test]
fn token_bucket_is_not_taken_for_a_returned_capacity_twice() {
    for (seed, capacity_kbps) in (0..10).flat_map(|seed| [300, 750, 2000].map(|kbps| (seed, kbps)))
    {
        let slow_path = Path {
            capacity_kbps,
            has_token_bucket: true,
            ..CLEAR
        };
        let mut link = Link::start(seed, CLEAR);
        link.send_for(2, slow_path);
        let rates_kbps = Vec::from_iter((0..60).map(|_| link.send_for(1, slow_path).rate_kbps));
        let overflows = rates_kbps
            .iter()
            .filter(|&&rate| rate > capacity_kbps * 4 / 3);
        // One overflow may straddle two seconds.
        assert!(overflows.count() <= 2, "seed {seed}: {rates_kbps:?}");
    }
}

/// Returns the lowest usable rate while only audio is sent on `path`, after a start on a clear one.
fn measure_audio_only_rate_kbps(seed: u64, path: Path) -> u32 {
    let mut link = Link::start(seed, CLEAR);
    let rates_kbps = (0..6000).map(|index| {
        let datagram_bytes = if index % 3 == 0 { 64 } else { 340 };
        link.send_packet(path, datagram_bytes, Duration::from_micros(6700));
        link.controller.get_usable_rate_kbps()
    });
    rates_kbps.min().unwrap()
}

#[test]
fn sender_that_builds_no_queue_sees_a_slow_slot_and_no_other_path_as_one() {
    for seed in 0..10 {
        let slow_path = Path {
            capacity_kbps: 800,
            ..CLEAR
        };
        let rate_kbps = measure_audio_only_rate_kbps(seed, slow_path);
        assert!((500..=800).contains(&rate_kbps), "seed {seed}: {rate_kbps}");
        for (jitter_ms, burst_ms) in [(2, 1), (5, 1), (10, 1), (30, 1), (2, 10), (2, 100)] {
            let path = Path {
                jitter_ms,
                burst_ms,
                ..CLEAR
            };
            let rate_kbps = measure_audio_only_rate_kbps(seed, path);
            assert_eq!(rate_kbps, 5000, "seed {seed}, {path:?}");
        }
    }
}
