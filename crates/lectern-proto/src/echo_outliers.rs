//! Tells a pause of this station from a longer channel delay.
//!
//! A packet that is timestamped before a pause and sent after it has the pause in its echo delay.

use lectern_types::LocalTime;

/// No modem's jitter raises the delay by this much from one echo to the next.
const MIN_RISE_MICROS: i64 = 250_000;
/// A rise that packets show over this much of send time is the channel's.
const CONFIRMATION_MICROS: i64 = 20_000;

#[derive(Debug, Default)]
pub(crate) struct EchoOutlierFilter {
    accepted_delay_micros: Option<i64>,
    /// The send time of the first of the current outliers.
    first_outlier_micros: Option<i64>,
}

impl EchoOutlierFilter {
    /// Returns whether an echo's `delay_micros` is the channel's.
    pub fn admit_echo(&mut self, arrival_time: LocalTime, delay_micros: i64) -> bool {
        let send_micros = arrival_time.as_micros() - delay_micros;
        let rise_micros = delay_micros - self.accepted_delay_micros.unwrap_or(delay_micros);
        if rise_micros >= MIN_RISE_MICROS
            && send_micros - *self.first_outlier_micros.get_or_insert(send_micros)
                < CONFIRMATION_MICROS
        {
            return false;
        }
        (self.accepted_delay_micros, self.first_outlier_micros) = (Some(delay_micros), None);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_ignored_and_a_lasting_rise_is_not() {
        let mut filter = EchoOutlierFilter::default();
        for (send_ms, delay_ms, expected) in [
            (0, 270, true),
            (2, 4970, false),
            (2, 4970, false),
            (4702, 270, true),
            (4704, 390, true),
            (4710, 700, false),
            (4730, 700, true),
        ] {
            let arrival_time = LocalTime::from_micros(1000 * (send_ms + delay_ms));
            assert_eq!(
                filter.admit_echo(arrival_time, 1000 * delay_ms),
                expected,
                "{send_ms}"
            );
        }
    }
}
