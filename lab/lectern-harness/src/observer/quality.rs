//! Compares observed screen frames with their regenerated source pictures, after the run.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use lectern_codec::{VideoDecoder, compute_psnr};
use lectern_generator::ContentDescriptor;
use lectern_trace::{
    CommandSummary, Evidence, Micros, ObserverEvent, ObserverRecord, RunnerEvent, RunnerRecord,
    StationEvent, StationIndex, StationLogReader, hash_content,
};
use lectern_types::{MediaKind, Slot};

use super::create_log;
use super::frame::ObservedFrame;

/// Frames per slot that are compared. It bounds the memory and the time after a long run.
const MAX_FRAME_COUNT: usize = 150;

/// A uniform sample of the distinct reference chains of one slot: all of them while they fit.
#[derive(Default)]
pub struct ChainSample {
    /// By keyframe hash.
    chains: BTreeMap<u32, Vec<ObservedFrame>>,
}

impl ChainSample {
    /// Keeps the chains with the smallest keyframe hashes, each in its longest observed form.
    pub fn offer_chain(&mut self, mut chain: Vec<ObservedFrame>) {
        chain.truncate(MAX_FRAME_COUNT);
        let Some(keyframe) = chain.first() else {
            return;
        };
        let kept_chain = self.chains.entry(keyframe.hash).or_default();
        if chain.len() > kept_chain.len() {
            *kept_chain = chain;
        }
        while self.chains.values().map(Vec::len).sum::<usize>() > MAX_FRAME_COUNT {
            self.chains.pop_last();
        }
    }

    /// Logs the PSNR of each sampled frame whose sender's log is in `output_directory`.
    pub fn measure_quality(self, output_directory: &Path, slot: Slot) -> Result<()> {
        if self.chains.is_empty() {
            return Ok(());
        }
        let descriptors = read_descriptors(&Evidence::open(output_directory)?, slot)?;
        let mut records = BTreeMap::<usize, Vec<_>>::new();
        for chain in self.chains.into_values() {
            let mut decoder = VideoDecoder::new()?;
            for ObservedFrame {
                station_index,
                time,
                hash,
                data,
                ..
            } in chain
            {
                let (Ok(picture), Some(descriptor)) =
                    (decoder.decode(&data), descriptors.get(&hash))
                else {
                    continue;
                };
                let source = descriptor.parse::<ContentDescriptor>()?.render()?;
                let event = ObserverEvent::Picture {
                    slot,
                    hash,
                    pixel_hash: Some(hash_content(picture.get_planes()[0])),
                    psnr_db: Some(compute_psnr(&source, &picture) as f32),
                };
                records
                    .entry(station_index)
                    .or_default()
                    .push(ObserverRecord { time, event });
            }
        }
        for (station_index, records) in records {
            let mut log = create_log(output_directory, station_index, &format!("psnr{slot}"))?;
            records.iter().for_each(|record| log.append(record));
            log.flush()?;
        }
        Ok(())
    }
}

/// Returns the source picture's descriptor by frame hash, for the screen frames sent in `slot`.
fn read_descriptors(evidence: &Evidence, slot: Slot) -> Result<BTreeMap<u32, Box<str>>> {
    let senders = find_screen_senders(evidence)?;
    let mut descriptors = BTreeMap::new();
    for (_, log) in evidence
        .station_logs
        .iter()
        .filter(|(process, _)| senders.contains(&process.station))
    {
        let mut changes = BTreeMap::<Micros, Box<str>>::new();
        for record in StationLogReader::new(log.open()?)? {
            match record?.event {
                StationEvent::ScreenChange {
                    capture_time,
                    descriptor,
                } => _ = changes.insert(capture_time, descriptor),
                StationEvent::Input(input)
                    if input.kind == MediaKind::Screen
                        && input
                            .assignment
                            .is_some_and(|(grant, _)| grant.slot == slot) =>
                {
                    let change = changes.range(..=input.capture_time).next_back();
                    descriptors
                        .extend(change.map(|(_, descriptor)| (input.hash, descriptor.clone())));
                }
                _ => {}
            }
        }
    }
    Ok(descriptors)
}

fn find_screen_senders(evidence: &Evidence) -> Result<Vec<StationIndex>> {
    let mut senders = Vec::new();
    for record in evidence.runner_log.read_records::<RunnerRecord>()? {
        if let RunnerEvent::Command {
            station,
            command: CommandSummary::RequestFloor(media),
            ..
        } = record?.event
            && media.contains(MediaKind::Screen)
        {
            senders.push(station);
        }
    }
    Ok(senders)
}
