//! Payload rates and picture quality at the senders.

use lectern_types::MediaKind;

use super::{Mean, Samples, find_measured_times};
use crate::findings::to_milliseconds;
use crate::truth::Truth;

pub fn add_samples(truth: &Truth, samples: &mut Samples) {
    let [
        (audio_kbps, _),
        (video_kbps, video_psnr_db),
        (screen_kbps, _),
    ] = MediaKind::ALL.map(|kind| measure_sources(truth, kind));
    samples.add_mean("audio_kbps", audio_kbps);
    samples.add_mean("video_kbps", video_kbps);
    samples.add_mean("screen_kbps", screen_kbps);
    samples.add_mean("video_psnr_db", video_psnr_db);
}

/// Returns the payload rate in kbit/s and the PSNR of the sources of `kind`.
fn measure_sources(truth: &Truth, kind: MediaKind) -> (Mean, Mean) {
    let (mut rate_kbps, mut psnr_db) = (Mean::default(), Mean::default());
    for grant in &truth.grants {
        let source = &grant.sources[kind as usize];
        let measured = find_measured_times(truth, grant, source);
        let frames = source
            .frames
            .iter()
            .filter(|frame| measured.contains(frame.capture_time));
        let bit_count = frames
            .clone()
            .map(|frame| 8 * u64::from(frame.byte_count))
            .sum::<u64>();
        rate_kbps.add_total(bit_count as f64, to_milliseconds(measured.get_duration()));
        frames
            .filter_map(|frame| frame.psnr_db)
            .for_each(|value| psnr_db.add_total(value.into(), 1.0));
    }
    (rate_kbps, psnr_db)
}
