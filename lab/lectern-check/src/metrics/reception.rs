//! Delay, loss and picture quality at the receivers.

use std::collections::BTreeMap;

use lectern_trace::{MILLISECOND, Micros};
use lectern_types::MediaKind;

use super::histogram::PsnrHistogram;
use super::{Histogram, Mean, Metrics, Samples, find_measured_times};
use crate::playback::{Receiver, Stream};
use crate::terms::{CONVERGENCE_LIMIT, FRESHNESS_LIMIT, select_long_outages};
use crate::time_set::{Span, TimeSet, intersect_spans};
use crate::truth::Truth;

const AUDIO_FRAME_DURATION: Micros = 10 * MILLISECOND;
/// The time before the last useful send time until which a fade must last to make a loss unavoidable.
const LOSS_FLOOR_MARGIN: Micros = 10 * MILLISECOND;

/// The reception of some sources at some stations.
#[derive(Clone, Debug, Default)]
pub struct Reception {
    screen_delay: Histogram,
    screen_delay_floor: Histogram,
    video_freezes: Histogram,
    screen_psnr_db: Mean,
    screen_chroma_psnr_db: Mean,
    screen_psnrs: PsnrHistogram,
    screen_psnr_min_db: Option<f64>,
    /// The loss and its floor, by playout delay.
    audio_losses: BTreeMap<Micros, (Mean, Mean)>,
    video_loss: Mean,
    /// These count from 2 s after a slot's capacity falls until it returns.
    slowed_audio_loss: (Mean, Mean),
    slowed_screen_delay: Histogram,
    /// From the return of a slot's capacity to the output of video that was captured after it.
    video_return_delay: Histogram,
    /// From a process's spawn to its first frame of a screen that was on air by then.
    first_screen_delay: Histogram,
}

impl Reception {
    pub fn add_stream(&mut self, truth: &Truth, receiver: &Receiver, stream: &Stream) {
        self.add_stream_except(truth, receiver, stream, &TimeSet::default());
    }

    /// Leaves out the long outages at either end, and the time allowed for joining after each.
    pub fn add_stream_outside_outages(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
    ) {
        let sender_link = truth.get_link(truth.get_holder(stream.grant).id.station);
        let outages = [
            &receiver.outages,
            &sender_link.uplink_outages,
            &sender_link.downlink_outages,
        ];
        let outages = TimeSet::from_iter(outages.map(select_long_outages));
        self.add_stream_except(
            truth,
            receiver,
            stream,
            &outages.offset_bounds(0, CONVERGENCE_LIMIT),
        );
    }

    /// Returns the main metrics, under the names that they have outside long outages.
    pub fn to_outside_outage_samples(&self) -> Samples {
        let mut samples = Samples::default();
        samples.add_durations("outside_outage_screen_delay", &self.screen_delay);
        samples.add_mean("outside_outage_screen_psnr_db", self.screen_psnr_db);
        samples.add_mean(
            "outside_outage_video_loss_percent",
            self.video_loss.to_percent(),
        );
        for (loss, _) in self.audio_losses.values() {
            samples.add_mean("outside_outage_audio_loss_percent", loss.to_percent());
        }
        samples
    }

    fn add_stream_except(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
        excluded: &TimeSet,
    ) {
        let settled = receiver.span.start + CONVERGENCE_LIMIT..receiver.span.end;
        let source_times = find_measured_times(truth, stream.grant, stream.source).clip(&settled);
        let measured = &(&source_times - &truth.find_scripted_faults(receiver.process)) - excluded;
        self.add_measured_times(truth, receiver, stream, &measured);
        let slowed_times = &stream.grant.slowed_times;
        let mut slowed = Self::default();
        let adapted_times = &(&measured & slowed_times) - &stream.grant.capacity_falls;
        slowed.add_measured_times(truth, receiver, stream, &adapted_times);
        self.slowed_screen_delay.merge(&slowed.screen_delay);
        for (loss, loss_floor) in slowed.audio_losses.into_values() {
            self.slowed_audio_loss.0.merge(loss);
            self.slowed_audio_loss.1.merge(loss_floor);
        }
        let spawn_time = receiver.span.start;
        let join_span = (stream.source.active.clip(&receiver.span)).find_span(spawn_time);
        if stream.source.kind == MediaKind::Screen
            && let Some(span) = join_span.filter(|span| spawn_time + CONVERGENCE_LIMIT <= span.end)
        {
            let output_time = stream
                .outputs
                .first()
                .map_or(span.end, |output| output.time);
            self.first_screen_delay
                .add_samples(output_time - spawn_time, 1);
        }
        if stream.source.kind == MediaKind::Video {
            for return_time in slowed_times.iter().map(|span| span.end) {
                self.add_video_return(stream, return_time, &measured);
            }
        }
    }

    fn add_video_return(&mut self, stream: &Stream, return_time: Micros, measured: &TimeSet) {
        let span = measured.find_span(return_time);
        let Some(span) = span.filter(|span| return_time + CONVERGENCE_LIMIT <= span.end) else {
            return;
        };
        let mut later_outputs = stream.split_outputs(return_time).1.iter();
        let output = later_outputs.find(|output| output.frame.capture_time >= return_time);
        let output_time = output.map_or(span.end, |output| output.time);
        self.video_return_delay
            .add_samples(output_time - return_time, 1);
    }

    fn add_measured_times(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
        measured: &TimeSet,
    ) {
        match stream.source.kind {
            MediaKind::Audio => self.add_audio(truth, receiver, stream, measured),
            MediaKind::Video => self.add_video(receiver, stream, measured),
            MediaKind::Screen => {
                let faded = find_faded_send_times(truth, receiver, stream);
                for span in measured.iter() {
                    self.add_screen(stream, &span);
                    self.add_screen_floor(truth, stream, &span, &faded);
                }
            }
        }
    }

    fn add_audio(
        &mut self,
        truth: &Truth,
        receiver: &Receiver,
        stream: &Stream,
        measured: &TimeSet,
    ) {
        let faded_send_times = find_faded_send_times(truth, receiver, stream);
        for (span, limit) in iter_measured_periods(receiver, stream, measured) {
            let last_send_offset = (limit - truth.run.info.channel_delay - LOSS_FLOOR_MARGIN)
                .max(AUDIO_FRAME_DURATION);
            let unrecoverable =
                faded_send_times.offset_bounds(-AUDIO_FRAME_DURATION, -last_send_offset);
            let frame_count = stream.source.find_captures(&span).len() as f64;
            let lost_count = stream
                .iter_deliveries(&span, limit)
                .filter(|(_, is_on_time)| !is_on_time)
                .count();
            let floor_count: usize = unrecoverable
                .clip(&span)
                .iter()
                .map(|span| stream.source.find_captures(&span).len())
                .sum();
            let (loss, loss_floor) = self.audio_losses.entry(limit).or_default();
            loss.add_total(lost_count as f64, frame_count);
            loss_floor.add_total(floor_count as f64, frame_count);
        }
    }

    fn add_video(&mut self, receiver: &Receiver, stream: &Stream, measured: &TimeSet) {
        for (span, limit) in iter_measured_periods(receiver, stream, measured) {
            let mut freeze_start = None;
            for (capture_time, is_on_time) in stream.iter_deliveries(&span, limit) {
                self.video_loss.add_total(f64::from(!is_on_time), 1.0);
                if is_on_time {
                    self.video_freezes
                        .extend(freeze_start.take().map(|start| capture_time - start));
                } else {
                    freeze_start.get_or_insert(capture_time);
                }
            }
            self.video_freezes
                .extend(freeze_start.map(|start| span.end - start));
        }
    }

    fn add_screen(&mut self, stream: &Stream, span: &Span) {
        for &change_time in stream.source.find_captures(span) {
            let later_outputs = stream.split_outputs(change_time).1.iter();
            match later_outputs
                .take_while(|output| output.time < span.end)
                .filter(|output| !stream.source.is_placeholder(output.frame))
                .find(|output| output.frame.capture_time >= change_time)
            {
                Some(output) => {
                    self.screen_delay.add_samples(output.time - change_time, 1);
                    if let Some(psnr_db) = output.frame.psnr_db.map(f64::from) {
                        self.screen_psnr_db.add_total(psnr_db, 1.0);
                        self.screen_psnrs.add_sample(psnr_db);
                        self.lower_min_psnr(Some(psnr_db));
                    }
                    self.screen_chroma_psnr_db
                        .merge(Mean::from_iter(output.frame.chroma_psnr_db));
                }
                // A fault or the end cut the wait short. An overdue change counts with its age.
                None if span.end - change_time > FRESHNESS_LIMIT => {
                    self.screen_delay.add_samples(span.end - change_time, 1)
                }
                None => {}
            }
        }
    }

    /// Adds the delay of one packet that is sent as soon as no fade is in its way.
    fn add_screen_floor(&mut self, truth: &Truth, stream: &Stream, span: &Span, faded: &TimeSet) {
        for &change_time in stream.source.find_captures(span) {
            let fade = faded.find_span(change_time);
            let arrival_time =
                fade.map_or(change_time, |fade| fade.end) + truth.run.info.channel_delay;
            if arrival_time < span.end {
                self.screen_delay_floor
                    .add_samples(arrival_time - change_time, 1);
            }
        }
    }

    fn lower_min_psnr(&mut self, psnr_db: Option<f64>) {
        self.screen_psnr_min_db = self
            .screen_psnr_min_db
            .into_iter()
            .chain(psnr_db)
            .reduce(f64::min);
    }

    pub fn merge(&mut self, other: &Self) {
        self.screen_delay.merge(&other.screen_delay);
        self.screen_delay_floor.merge(&other.screen_delay_floor);
        self.video_freezes.merge(&other.video_freezes);
        self.screen_psnr_db.merge(other.screen_psnr_db);
        self.screen_chroma_psnr_db
            .merge(other.screen_chroma_psnr_db);
        self.screen_psnrs.merge(&other.screen_psnrs);
        self.lower_min_psnr(other.screen_psnr_min_db);
        for (&delay, &(other_loss, other_floor)) in &other.audio_losses {
            let (loss, loss_floor) = self.audio_losses.entry(delay).or_default();
            loss.merge(other_loss);
            loss_floor.merge(other_floor);
        }
        self.video_loss.merge(other.video_loss);
        self.slowed_audio_loss.0.merge(other.slowed_audio_loss.0);
        self.slowed_audio_loss.1.merge(other.slowed_audio_loss.1);
        self.slowed_screen_delay.merge(&other.slowed_screen_delay);
        self.video_return_delay.merge(&other.video_return_delay);
        self.first_screen_delay.merge(&other.first_screen_delay);
    }

    pub fn to_samples(&self) -> Samples {
        let psnr_coverage = Mean {
            total: self.screen_psnr_db.weight,
            weight: self.screen_delay.count_samples() as f64,
        };
        let mut samples = Samples::default();
        samples.add_durations("screen_delay", &self.screen_delay);
        samples.add_durations("screen_delay_floor", &self.screen_delay_floor);
        samples.add_durations("video_freeze", &self.video_freezes);
        samples.add_durations("slowed_screen_delay", &self.slowed_screen_delay);
        samples.add_durations("first_screen", &self.first_screen_delay);
        samples.add_durations("video_return", &self.video_return_delay);
        samples.add_mean("screen_psnr_db", self.screen_psnr_db);
        samples.add_mean("screen_chroma_psnr_db", self.screen_chroma_psnr_db);
        samples.add_psnrs("screen_psnr_p5_db", &self.screen_psnrs);
        for (name, share) in [
            ("screen_psnr_coverage_percent", psnr_coverage),
            ("audio_loss_percent", Mean::default()),
            ("audio_loss_floor_percent", Mean::default()),
            ("video_loss_percent", self.video_loss),
            ("slowed_audio_loss_percent", self.slowed_audio_loss.0),
            ("slowed_audio_loss_floor_percent", self.slowed_audio_loss.1),
        ] {
            samples.add_mean(name, share.to_percent());
        }
        for (delay, (loss, loss_floor)) in &self.audio_losses {
            for suffix in [
                "percent".to_owned(),
                format!("at_{}_ms_percent", delay / MILLISECOND),
            ] {
                samples.add_mean(&format!("audio_loss_{suffix}"), loss.to_percent());
                samples.add_mean(
                    &format!("audio_loss_floor_{suffix}"),
                    loss_floor.to_percent(),
                );
            }
        }
        samples
    }

    pub fn compute_metrics(&self) -> Metrics {
        let mut metrics = self.to_samples().compute_metrics();
        metrics.insert("screen_psnr_min_db".to_owned(), self.screen_psnr_min_db);
        metrics
    }
}

/// Iterates over the capture times of the frames that are captured and due within a span of
/// `measured`, with their output limit.
fn iter_measured_periods(
    receiver: &Receiver,
    stream: &Stream,
    measured: &TimeSet,
) -> impl Iterator<Item = (Span, Micros)> {
    measured.iter().flat_map(|span| {
        let periods = receiver
            .playout_delay
            .list_periods(stream.source.kind, &span);
        (periods.into_iter())
            .map(move |period| (intersect_spans(&period.captures, &span), period.limit))
            .filter(|(captures, _)| !captures.is_empty())
    })
}

/// Returns the send times at which a fade at either end destroys a packet of `stream`.
fn find_faded_send_times(truth: &Truth, receiver: &Receiver, stream: &Stream) -> TimeSet {
    let channel_delay = truth.run.info.channel_delay;
    let downlink_fades = &truth.get_link(receiver.process.id.station).downlink_fades;
    let uplink_fades = &truth
        .get_link(truth.get_holder(stream.grant).id.station)
        .uplink_fades;
    &downlink_fades.offset_bounds(-channel_delay, -channel_delay) | uplink_fades
}
