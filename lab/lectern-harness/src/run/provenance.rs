//! Finds which of a studio's pictures each frame of its station shows, after the run.

use std::io::BufReader;

use anyhow::{Context, Result};
use lectern_codec::{Picture, VideoDecoder, compute_psnr};
use lectern_trace::{ProcessId, RunnerEvent, StationIndex, get_station_log_path};
use lectern_types::MediaKind;
use rayon::prelude::*;

use super::context::RunContext;
use crate::station_trace::{FRAME_FILE_EXTENSION, SentFrame};
use crate::studio::{Handovers, VIDEO_SAMPLING_PERIOD, read_stamp};

/// Logs `handovers`, and the picture and PSNR of each frame of the station's `process_count` processes.
pub fn record_provenance(
    context: &RunContext,
    station: StationIndex,
    process_count: u32,
    handovers: &Handovers,
) -> Result<()> {
    for kind in MediaKind::ALL {
        for handover in &handovers[kind as usize] {
            let event = RunnerEvent::Handover { station, kind };
            context.log.record_event_at(handover.time, event);
        }
    }
    for generation in 0..process_count {
        let process = ProcessId {
            station,
            generation,
        };
        let path = get_station_log_path(&context.config.output_directory, process)
            .with_extension(FRAME_FILE_EXTENSION);
        // A process that was killed as it started has no file.
        let Ok(file) = std::fs::File::open(&path) else {
            continue;
        };
        let mut reader = BufReader::new(file);
        let mut chains: [Vec<SentFrame>; MediaKind::ALL.len()] = Default::default();
        let frames = std::iter::from_fn(|| SentFrame::read_from(&mut reader));
        let record_chain =
            |chain: Vec<SentFrame>| record_chain(context, process, &chain, handovers);
        let complete_chains = frames.filter_map(|frame| {
            let chain = &mut chains[frame.kind as usize];
            let complete_chain = frame.is_keyframe.then(|| std::mem::take(chain));
            chain.push(frame);
            complete_chain
        });
        complete_chains.par_bridge().try_for_each(record_chain)?;
        chains.into_iter().try_for_each(record_chain)?;
        std::fs::remove_file(&path).context("cannot remove a station's frames")?;
    }
    Ok(())
}

/// A frame that does not decode, or has no legible stamp, is not logged and so shows no picture.
fn record_chain(
    context: &RunContext,
    process: ProcessId,
    chain: &[SentFrame],
    handovers: &Handovers,
) -> Result<()> {
    let mut decoder = VideoDecoder::new()?;
    let mut source: Option<(usize, Picture)> = None;
    for frame in chain {
        let Ok(picture) = decoder.decode(&frame.data) else {
            continue;
        };
        let find_handover = |number| Some((number, handovers[frame.kind as usize].get(number)?));
        let Some((number, handover)) =
            read_stamp(picture.get_size(), picture.get_planes()[0]).and_then(find_handover)
        else {
            continue;
        };
        let is_measured = frame.kind == MediaKind::Screen || number % VIDEO_SAMPLING_PERIOD == 0;
        if is_measured && source.as_ref().is_none_or(|source| source.0 != number) {
            source = Some((number, handover.render_picture()?));
        }
        let source = source.as_ref().filter(|_| is_measured);
        let event = RunnerEvent::FrameSource {
            process,
            kind: frame.kind,
            index: frame.index,
            psnr_db: source.map(|(_, source)| compute_psnr(source, &picture) as f32),
        };
        context.log.record_event_at(handover.time, event);
    }
    Ok(())
}
