//! Shows the newest picture of a stream that rests, if its decoder cannot.
//!
//! A decoder that allows for reordering holds a picture until the next one, and a provisional packet
//! must not reach it at all. A second process decodes the packets since the last keyframe to their
//! end instead. It fails if a provisional picture is incomplete.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lectern_types::LocalTime;
use nix::sys::memfd::{MFdFlags, memfd_create};

use super::track_decoder::FIRST_TIMESTAMP_MICROS;
use crate::container::{Packet, write_packet};
use crate::error::IngestError;
use crate::ffmpeg::arguments::build_track_arguments;
use crate::ffmpeg::decoder::{Decoder, MAX_HELD_PACKET_COUNTS};
use crate::ffmpeg::frames::Frame;
use crate::output::Output;
use crate::selection::ROUNDING_MICROS;
use crate::shared::lock_mutex;
use crate::track::Track;

/// The time without a packet after which a picture that has not been decoded counts as held.
const REST_DURATION: Duration = Duration::from_millis(400);
const MAX_HELD_COUNT: usize = MAX_HELD_PACKET_COUNTS[Track::Picture as usize] as usize;
const MAX_CHAIN_LENGTH: usize = 1000;
const MAX_CHAIN_BYTES: usize = 32 << 20;

/// The times that the two processes share.
pub(super) struct FrameTimes {
    newest_micros: AtomicI64,
    /// The stream's decoder is behind the second process until this time.
    min_micros: AtomicI64,
}

impl FrameTimes {
    /// Records a frame of the stream's decoder, and returns whether it must be delivered.
    pub fn admit_frame(&self, time_micros: i64) -> bool {
        self.newest_micros.store(time_micros, Ordering::Relaxed);
        time_micros >= self.min_micros.load(Ordering::Relaxed)
    }
}

pub(super) struct HeldPictureDecoder {
    output: Output,
    pub times: Arc<FrameTimes>,
    /// The packets since the last keyframe, or none if they exceed the limits.
    chain: Vec<Packet>,
    chain_bytes: usize,
    provisional_packet: Option<Packet>,
    /// When to look for a held picture.
    check_time: Option<LocalTime>,
    /// Whether the stream has shown that a later packet may have an earlier picture.
    is_reordered: bool,
    /// The second process, and its newest frames.
    process: Option<(Decoder, Arc<Mutex<VecDeque<Frame>>>)>,
}

impl HeldPictureDecoder {
    pub fn new(output: Output) -> Self {
        Self {
            output,
            times: Arc::new(FrameTimes {
                newest_micros: i64::MIN.into(),
                min_micros: i64::MIN.into(),
            }),
            chain: Vec::new(),
            chain_bytes: 0,
            provisional_packet: None,
            check_time: None,
            is_reordered: false,
            process: None,
        }
    }

    /// Takes a provisional packet, or one that the stream's decoder has been given.
    pub fn record_packet(&mut self, packet: Packet) {
        if packet.track != Track::Picture {
            return;
        }
        let now = self.output.shared.sink.read_time();
        (self.process, self.provisional_packet) = (None, None);
        let previous = self.chain.last();
        let previous = previous.filter(|previous| Arc::ptr_eq(&previous.format, &packet.format));
        // Without reordering, a picture is decoded no earlier than the one before it is shown.
        self.is_reordered = previous.is_some_and(|previous| {
            let times = packet
                .decoding_micros
                .zip(previous.get_presentation_micros());
            self.is_reordered || times.is_some_and(|times| times.0 + ROUNDING_MICROS < times.1)
        });
        let is_new_format = previous.is_none();
        if is_new_format || packet.is_keyframe && !packet.is_provisional {
            (self.chain, self.chain_bytes) = (Vec::new(), 0);
        }
        if is_new_format {
            self.times.min_micros.store(i64::MIN, Ordering::Relaxed);
        }
        let due_time = now + self.get_reordering_delay(&packet);
        if packet.is_provisional {
            if is_new_format {
                self.times.newest_micros.store(i64::MIN, Ordering::Relaxed);
            }
            (self.check_time, self.provisional_packet) = (Some(due_time), Some(packet));
            return;
        }
        self.check_time = Some(due_time + REST_DURATION);
        self.chain_bytes += packet.payload.len();
        if self.chain.len() >= MAX_CHAIN_LENGTH || self.chain_bytes > MAX_CHAIN_BYTES {
            self.chain.clear();
        } else if packet.is_keyframe || !self.chain.is_empty() {
            self.chain.push(packet);
        }
    }

    /// Returns for how long after `packet` another may still bring an earlier picture than a held one.
    fn get_reordering_delay(&self, packet: &Packet) -> Duration {
        let packets = self.chain.iter().rev().take(MAX_HELD_COUNT).chain([packet]);
        let latest_micros = packets.filter_map(Packet::get_presentation_micros).max();
        match latest_micros.zip(packet.decoding_micros) {
            Some((latest_micros, decoding_micros)) if self.is_reordered => {
                Duration::from_micros((latest_micros - decoding_micros).max(0) as u64)
            }
            _ => Duration::ZERO,
        }
    }

    /// Starts the second process when it is due, and delivers the held frames when it has succeeded.
    pub fn supervise_process(&mut self, is_decoder_blocked: bool) {
        let shared = self.output.shared.clone();
        let now = shared.sink.read_time();
        if is_decoder_blocked {
            self.check_time = self.check_time.map(|time| time.max(now + REST_DURATION));
        } else if self.check_time.is_some_and(|time| time <= now) {
            self.check_time = None;
            if let Err(error) = self.start_process() {
                shared.report_failure(&[Track::Picture], error);
            }
        }
        if let Some((decoder, frames)) = &mut self.process
            && let Err(outcome) = decoder.check_health(&shared)
        {
            let mut frames = std::mem::take(&mut *lock_mutex(frames));
            self.process = None;
            frames.retain(|frame| {
                let is_new = frame.time_micros >= self.times.min_micros.load(Ordering::Relaxed);
                outcome.is_success() && is_new && self.is_held(frame.time_micros)
            });
            for frame in frames {
                // The stream's decoder delivers a provisional picture again, from its final packet.
                let min_micros = frame.time_micros + self.get_margin_micros();
                (self.times.min_micros).store(min_micros, Ordering::Relaxed);
                self.output.deliver_frame(frame);
            }
        }
    }

    /// A provisional picture is new even if it has the time of the one before.
    fn get_margin_micros(&self) -> i64 {
        match self.provisional_packet {
            Some(_) => -ROUNDING_MICROS,
            None => ROUNDING_MICROS,
        }
    }

    fn is_held(&self, time_micros: i64) -> bool {
        time_micros - self.get_margin_micros() > self.times.newest_micros.load(Ordering::Relaxed)
    }

    fn start_process(&mut self) -> Result<(), IngestError> {
        let packets = Vec::from_iter(self.chain.iter().chain(&self.provisional_packet));
        let times = packets
            .iter()
            .filter_map(|packet| packet.get_presentation_micros());
        let held_count = times.filter(|&time| self.is_held(time)).count();
        let Some(first_packet) = packets.first().filter(|packet| packet.is_keyframe) else {
            return Ok(());
        };
        if held_count > MAX_HELD_COUNT {
            // The stream's decoder is still at work.
            self.check_time = Some(self.output.shared.sink.read_time() + REST_DURATION);
            return Ok(());
        }
        let Some(first_micros) = first_packet.decoding_micros.filter(|_| held_count > 0) else {
            return Ok(());
        };
        let (format, origin_micros) = (&first_packet.format, first_micros - FIRST_TIMESTAMP_MICROS);
        let descriptor = memfd_create(c"packets", MFdFlags::MFD_CLOEXEC);
        let mut file = File::from(descriptor.map_err(io::Error::from)?);
        file.write_all(&format.header)?;
        for packet in &packets {
            file.write_all(&write_packet(packet, origin_micros))?;
        }
        file.rewind()?;
        let is_strict = self.provisional_packet.is_some();
        let arguments = build_track_arguments(format.container, format.is_framed, is_strict);
        let frames = Arc::<Mutex<VecDeque<Frame>>>::default();
        let (thread_frames, kind) = (frames.clone(), self.output.kind);
        let decoder = Decoder::spawn(arguments, file.into(), kind.into(), move |mut frame| {
            frame.time_micros += origin_micros;
            let mut frames = lock_mutex(&thread_frames);
            frames.push_back(frame);
            if frames.len() > held_count {
                frames.pop_front();
            }
        })?;
        self.process = Some((decoder, frames));
        Ok(())
    }
}
