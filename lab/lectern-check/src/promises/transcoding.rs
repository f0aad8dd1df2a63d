//! A transcoded output shows, in order, only whole pictures of frames that its station output.

use std::collections::BTreeMap;

use lectern_trace::{Micros, TranscodedFrame};
use lectern_types::{MediaKind, Slot};

use crate::findings::{Check, Findings, to_milliseconds};
use crate::metrics::{Histogram, Mean, Samples, resources};
use crate::playback::{Output, Playback};
use crate::terms::FRESHNESS_LIMIT;

/// A picture that is further than this from a received one is torn, or shows something else.
const MIN_PSNR_DB: f32 = 28.0;

/// The AV1 frames that a station output in one slot and medium, and their transcodings.
#[derive(Default)]
struct Port<'a> {
    /// In time order.
    outputs: Vec<Output<'a>>,
    /// The index in `outputs` of the last one that was shown.
    shown_index: Option<usize>,
    active_duration: Micros,
    bit_count: u64,
    delays: Histogram,
    psnr_db: Mean,
    psnr_loss_db: Mean,
}

/// Judges and measures the RTP output of one process of a transcoding station.
pub struct TranscodingChecker<'a> {
    playback: &'a Playback<'a>,
    ports: BTreeMap<(Slot, MediaKind), Port<'a>>,
}

impl<'a> TranscodingChecker<'a> {
    pub fn new(playback: &'a Playback<'a>) -> Self {
        let mut ports = BTreeMap::<_, Port>::new();
        for stream in &playback.streams {
            let mut outputs = stream
                .outputs
                .iter()
                .filter(|output| output.frame.is_av1)
                .peekable();
            if outputs.peek().is_some() {
                let port = ports
                    .entry((stream.grant.id.slot, stream.source.kind))
                    .or_default();
                port.outputs.extend(outputs);
                port.outputs.sort_by_key(|output| output.time);
                port.active_duration += stream
                    .source
                    .active
                    .clip(&playback.receiver.span)
                    .get_duration();
            }
        }
        Self { playback, ports }
    }

    pub fn check_frame(&mut self, time: Micros, frame: TranscodedFrame, findings: &mut Findings) {
        let port = self.ports.entry((frame.slot, frame.kind)).or_default();
        let defect = port.add_frame(time, frame).err();
        findings.check_sample(Check::FrameIntegrity, time, defect.is_none(), || {
            format!(
                "A transcoded {} frame in slot {} of {} {}.",
                frame.kind.as_str(),
                frame.slot,
                self.playback.receiver.process.id,
                defect.unwrap_or_default()
            )
        });
    }

    /// Checks that every AV1 stream was transcoded, and returns the measurements.
    pub fn finish(self, findings: &mut Findings) -> Samples {
        let process = self.playback.receiver.process;
        let mut samples = Samples::default();
        for ((slot, kind), port) in self.ports {
            let Some((first, last)) = port.outputs.first().zip(port.outputs.last()) else {
                continue;
            };
            let name = kind.as_str();
            let is_valid = port.shown_index.is_some() || last.time - first.time <= FRESHNESS_LIMIT;
            findings.check_sample(Check::ObserverAgreement, last.time, is_valid, || {
                format!(
                    "{} transcoded none of the AV1 {name} frames of slot {slot}.",
                    process.id
                )
            });
            let frame_count = port.outputs.len() as f64;
            let skipped_count = frame_count - port.delays.count_samples() as f64;
            samples.add_durations("transcoding_delay", &port.delays);
            for (metric, mean) in [
                (
                    format!("{name}_kbps"),
                    Mean::from_ratio(port.bit_count as f64, to_milliseconds(port.active_duration)),
                ),
                (format!("{name}_psnr_db"), port.psnr_db),
                (format!("{name}_psnr_loss_db"), port.psnr_loss_db),
                (
                    "skip_percent".into(),
                    Mean::from_ratio(100.0 * skipped_count, frame_count),
                ),
                (
                    "cpu_percent".into(),
                    resources::measure_cpu_share(process, &(first.time..last.time)),
                ),
            ] {
                samples.add_mean(&format!("transcoding_{metric}"), mean);
            }
        }
        samples
    }
}

impl Port<'_> {
    /// The error is the frame's defect.
    fn add_frame(&mut self, time: Micros, frame: TranscodedFrame) -> Result<(), String> {
        self.bit_count += 8 * u64::from(frame.byte_count);
        let (hash, psnr_db) = frame.source.ok_or("did not decode to a received picture")?;
        if psnr_db < MIN_PSNR_DB {
            return Err(format!(
                "has {psnr_db:.1} dB against the closest received picture (minimum: {MIN_PSNR_DB} dB)"
            ));
        }
        let index = (self.shown_index.unwrap_or(0)..self.outputs.len())
            .take_while(|&index| self.outputs[index].time <= time)
            .find(|&index| self.outputs[index].frame.hash == hash)
            .ok_or("shows a picture that is out of order, or that the station did not output")?;
        if self.shown_index.replace(index) != Some(index) {
            let output = self.outputs[index];
            self.delays.add_samples(time - output.time, 1);
            self.psnr_db.merge(Mean::from_iter([psnr_db]));
            // The squared errors of two independent encodings add.
            let compute_loss_db =
                |sent_db: f32| 10.0 * (1.0 + 10_f32.powf((sent_db - psnr_db) / 10.0)).log10();
            self.psnr_loss_db
                .merge(Mean::from_iter(output.frame.psnr_db.map(compute_loss_db)));
        }
        Ok(())
    }
}
