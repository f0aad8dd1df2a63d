//! Payload rates, codecs, skipped pictures and camera quality at the senders.

use lectern_types::MediaKind;

use super::histogram::PsnrHistogram;
use super::{Mean, Samples, find_measured_times};
use crate::findings::to_milliseconds;
use crate::time_set::TimeSet;
use crate::truth::{Frame, Grant, Source, Truth};

pub fn add_samples(truth: &Truth, grant: &Grant, samples: &mut Samples) {
    for source in &grant.sources {
        let measured = find_measured_times(truth, grant, source);
        let frames = source.frames.iter();
        let frames = Vec::from_iter(frames.filter(|frame| measured.contains(frame.capture_time)));
        add_frame_samples(source.kind, &frames, &measured, samples);
        if source.kind == MediaKind::Screen {
            samples.add_mean(
                "screen_skip_percent",
                measure_skips(source, &measured).to_percent(),
            );
        }
    }
}

/// Names every metric, so that a run without a grant lists it too.
pub fn add_empty_samples(samples: &mut Samples) {
    for kind in MediaKind::ALL {
        add_frame_samples(kind, &[], &TimeSet::default(), samples);
    }
    samples.add_mean("screen_skip_percent", Mean::default());
}

fn add_frame_samples(
    kind: MediaKind,
    frames: &[&Frame],
    measured: &TimeSet,
    samples: &mut Samples,
) {
    let rate_kbps = Mean {
        total: frames
            .iter()
            .map(|frame| 8 * u64::from(frame.byte_count))
            .sum::<u64>() as f64,
        weight: to_milliseconds(measured.get_duration()),
    };
    samples.add_mean(&format!("{}_kbps", kind.as_str()), rate_kbps);
    if kind != MediaKind::Audio {
        let av1_share = Mean::from_iter(frames.iter().map(|frame| frame.is_av1));
        samples.add_mean(
            &format!("{}_av1_percent", kind.as_str()),
            av1_share.to_percent(),
        );
    }
    if kind == MediaKind::Video {
        let psnrs_db = frames.iter().filter_map(|frame| frame.psnr_db);
        let mut histogram = PsnrHistogram::default();
        psnrs_db
            .clone()
            .for_each(|psnr_db| histogram.add_sample(psnr_db.into()));
        samples.add_psnrs("video_psnr_p5_db", &histogram);
        samples.add_mean("video_psnr_db", psnrs_db.collect());
        let chroma_psnrs_db = frames.iter().filter_map(|frame| frame.chroma_psnr_db);
        samples.add_mean("video_chroma_psnr_db", chroma_psnrs_db.collect());
    }
}

/// Returns the share of the screen's changes that the next one replaced before any frame showed them.
fn measure_skips(source: &Source, measured: &TimeSet) -> Mean {
    let pairs = measured
        .iter()
        .flat_map(|span| source.find_captures(&span).windows(2));
    let is_skipped = |times: &[i64]| {
        let index = source
            .frames
            .partition_point(|frame| frame.capture_time < times[0]);
        source
            .frames
            .get(index)
            .is_none_or(|frame| frame.capture_time >= times[1])
    };
    pairs.map(is_skipped).collect()
}
