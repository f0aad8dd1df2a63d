//! Keeps the media of a stream that arrived before it was selected from the sink.
//!
//! Decoders and jitter buffers hold media for any length of time, so frames are judged by their time
//! at the source, against that of the first packet that arrived after the selection.

use lectern_types::LocalTime;

use crate::container::Packet;

/// A timestamp is rounded on its way through ffmpeg.
pub(crate) const ROUNDING_MICROS: i64 = 1000;

/// Which frames of one medium are delivered.
#[derive(Clone, Copy)]
pub(crate) struct Selection {
    /// Since when the medium is selected, if it is.
    pub start_time: Option<LocalTime>,
    /// The source's time of the first frame to deliver, once its packet has arrived.
    first_micros: Option<i64>,
}

impl Selection {
    /// Selects every frame from `start_time`, at which the source is opened.
    pub fn new(start_time: LocalTime) -> Self {
        Self {
            start_time: Some(start_time),
            first_micros: Some(i64::MIN),
        }
    }

    /// A device has no packets, and holds no frames.
    pub fn set_selected(&mut self, now: LocalTime, is_selected: bool, has_packets: bool) {
        if self.start_time.is_some() != is_selected {
            self.start_time = is_selected.then_some(now);
            self.first_micros = (is_selected && !has_packets).then_some(i64::MIN);
        }
    }

    /// Ends the delivery of the previous sender's frames.
    pub fn restart_stream(&mut self) {
        self.first_micros = None;
    }

    pub fn record_packet(&mut self, packet: &Packet) {
        if packet.is_hidden {
            self.first_micros = None;
        } else if (self.start_time).is_some_and(|time| time <= packet.first_arrival_time) {
            let time_micros = packet.get_presentation_micros();
            self.first_micros =
                (self.first_micros).or(time_micros.map(|time| time - ROUNDING_MICROS));
        }
    }

    pub fn contains_frame(&self, time_micros: i64) -> bool {
        self.first_micros.is_some_and(|first| first <= time_micros)
    }
}
