//! What the recordings of a station lack.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use lectern_record::{read_contents, read_summary};
use lectern_trace::{LogError, MILLISECOND, Micros, SECOND, hash_content};
use lectern_types::MediaKind;

use super::{Histogram, Mean, Samples, find_measured_times};
use crate::terms::CONVERGENCE_LIMIT;
use crate::truth::{Frame, Process, Truth};

/// The time before the end of a process that its recordings need not have.
const MAX_END_LOSS: Micros = 2 * SECOND;
/// A screen is repeated and may be transcoded, so its recorded frames are not the sender's.
const MEASURED_KINDS: [MediaKind; 2] = [MediaKind::Audio, MediaKind::Video];

/// The capture times of the recorded frames, by the nonce of their grant and their stream.
type RecordedTimes = BTreeMap<(u64, MediaKind), BTreeSet<Micros>>;

/// Measures what the recordings at `paths` lack of the frames captured while `process` ran.
pub fn measure_recordings(
    truth: &Truth,
    process: &Process,
    paths: &[PathBuf],
) -> Result<Samples, LogError> {
    let mut recorded_times = RecordedTimes::new();
    for path in paths {
        read_recording(truth, path, &mut recorded_times)?;
    }
    let (end_time, mut samples) = (process.lifetime.end, Samples::default());
    let settled = process.lifetime.start + CONVERGENCE_LIMIT..end_time;
    let mut end_losses = Histogram::default();
    for (grant, kind) in
        (truth.grants.iter()).flat_map(|grant| MEASURED_KINDS.map(|kind| (grant, kind)))
    {
        let source = &grant.sources[kind as usize];
        let times = &*recorded_times.entry((grant.id.nonce, kind)).or_default();
        let measured = &find_measured_times(truth, grant, source).clip(&settled)
            - &truth.find_scripted_faults(process);
        let losses = measured
            .iter()
            .flat_map(|span| source.find_captures(&span))
            .filter(|&&time| time < end_time - MAX_END_LOSS)
            .map(|time| !times.contains(time));
        let name = format!("recording_{}_loss_percent", kind.as_str());
        samples.add_mean(&name, Mean::from_iter(losses).to_percent());
        if end_time < truth.run.end
            && let Some(span) = measured.find_span(end_time - 1)
        {
            let newest_time = times.range(span.clone()).next_back().unwrap_or(&span.start);
            end_losses.add_samples(end_time - newest_time, 1);
        }
    }
    samples.add_durations("recording_kill_loss", &end_losses);
    Ok(samples)
}

fn read_recording(
    truth: &Truth,
    path: &Path,
    recorded_times: &mut RecordedTimes,
) -> io::Result<()> {
    let file = File::open(path)?;
    // A process that is killed between creating a file and writing to it leaves it empty.
    if file.metadata()?.len() == 0 {
        return Ok(());
    }
    let nonce = read_summary(path)?.turn_id.unwrap_or_default();
    let contents = read_contents(&file)?;
    for kind in MEASURED_KINDS {
        let stored_frames = contents.frames[kind as usize].iter().map(|frame| {
            let hash = hash_content(&frame.read_data(&file)?);
            Ok((frame.time_ms as Micros * MILLISECOND, hash))
        });
        let stored_frames: Vec<_> = stored_frames.collect::<io::Result<_>>()?;
        let grants = truth.grants.iter().filter(|grant| grant.id.nonce == nonce);
        let sent_frames = grants.flat_map(|grant| &grant.sources[kind as usize].frames);
        let sent_frames = sent_frames.map(
            |&Frame {
                 capture_time, hash, ..
             }| (capture_time, hash),
        );
        (recorded_times.entry((nonce, kind)).or_default())
            .extend(match_frames(sent_frames, &stored_frames));
    }
    Ok(())
}

/// Returns the capture times of the `stored_frames` that are among `sent_frames`.
///
/// Each frame is a time and a hash. Equal frames, as in silence, are told apart by their distance
/// from the preceding unique frame, or from the first one.
fn match_frames(
    sent_frames: impl Iterator<Item = (Micros, u32)>,
    stored_frames: &[(Micros, u32)],
) -> Vec<Micros> {
    let mut capture_times = HashMap::<_, Vec<_>>::new();
    for (time, hash) in sent_frames {
        capture_times.entry(hash).or_default().push(time);
    }
    let find_offset = |(time, hash): &(Micros, u32)| match capture_times.get(hash)?[..] {
        [capture_time] => Some(capture_time - time),
        _ => None,
    };
    let mut offset = stored_frames.iter().find_map(find_offset);
    let matches = stored_frames.iter().filter_map(|frame| {
        offset = find_offset(frame).or(offset);
        let expected_time = frame.0 + offset?;
        let candidates = capture_times.get(&frame.1)?.iter().copied();
        candidates.min_by_key(|time| time.abs_diff(expected_time))
    });
    matches.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_and_altered_frames_have_no_match_even_among_equal_ones() {
        let sent_frames = (100..).step_by(10).zip([7, 7, 1, 7, 7, 7, 2, 3]);
        let stored_frames = [(0, 7), (10, 1), (21, 7), (39, 7), (50, 9), (60, 3)];
        assert_eq!(
            match_frames(sent_frames, &stored_frames),
            [110, 120, 130, 150, 170]
        );
    }
}
