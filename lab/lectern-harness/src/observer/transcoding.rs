//! Finds the received picture that each frame of a transcoding station shows, after the run.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use anyhow::Result;
use lectern_codec::{Picture, VideoDecoder, compute_psnr};
use lectern_picture::identify_codec;
use lectern_trace::{
    Evidence, LogSource, ObserverEvent, ObserverRecord, ProcessId, StationIndex, TranscodedFrame,
    get_station_log_path, hash_content,
};
use lectern_types::{MediaKind, PictureCodec, Slot};
use rayon::prelude::*;

use super::create_log;
use super::frame::ObservedFrame;
use crate::station_trace::{RECEIVED_LOG_EXTENSION, ReceivedFrame};

/// Decides between nearly equal pictures for the one that the RTP timestamps indicate.
const TIMESTAMP_BONUS_DB: f64 = 3.0;
/// Bounds the memory that the pictures of a stream without output take.
const MAX_CANDIDATE_COUNT: usize = 150;

/// The video and screen frames of a station's RTP output, by stream.
pub type ObservedStreams = BTreeMap<(Slot, MediaKind), Vec<ObservedFrame>>;

/// Logs the frames of `streams`, and removes the station's logs of received frames.
pub fn record_streams(
    output_directory: &Path,
    station_index: usize,
    streams: ObservedStreams,
) -> Result<()> {
    let mut received = Vec::<ReceivedFrame>::new();
    let is_own = |process: &ProcessId| process.station == station_index as StationIndex;
    for process in Evidence::open(output_directory)?
        .station_logs
        .into_keys()
        .filter(is_own)
    {
        let path =
            get_station_log_path(output_directory, process).with_extension(RECEIVED_LOG_EXTENSION);
        // A process that was killed as it started has no log.
        if path.exists() {
            for frame in LogSource::File(path.clone()).read_records()? {
                received.push(frame?);
            }
            std::fs::remove_file(path)?;
        }
    }
    streams
        .into_par_iter()
        .try_for_each(|((slot, kind), observed)| {
            let received = Vec::from_iter(
                received
                    .iter()
                    .filter(|frame| (frame.slot, frame.kind) == (slot, kind)),
            );
            let mut log = create_log(
                output_directory,
                station_index,
                &format!("{}{slot}", kind.as_str()),
            )?;
            compare_stream(slot, kind, &observed, &received)?
                .iter()
                .for_each(|record| log.append(record));
            Ok(log.flush()?)
        })
}

fn compare_stream(
    slot: Slot,
    kind: MediaKind,
    observed: &[ObservedFrame],
    received: &[&ReceivedFrame],
) -> Result<Vec<ObserverRecord>> {
    let (h264_frames, av1_frames): (Vec<&ReceivedFrame>, _) =
        received.iter().partition(|frame| is_h264(&frame.data));
    let h264_hashes =
        BTreeSet::from_iter(h264_frames.iter().map(|frame| hash_content(&frame.data)));
    let mut av1_frames = av1_frames.into_iter().peekable();
    let (mut output_decoder, mut source_decoder) = (VideoDecoder::new()?, VideoDecoder::new()?);
    let (mut matcher, mut records) = (PictureMatcher::default(), Vec::new());
    for frame in observed {
        let &ObservedFrame { time, hash, .. } = frame;
        let mut add_event = |event| records.push(ObserverRecord { time, event });
        let picture = output_decoder
            .decode(&frame.data)
            .ok()
            .filter(|_| is_h264(&frame.data));
        if h264_hashes.contains(&hash) {
            add_event(ObserverEvent::Frame { slot, kind, hash });
            if kind == MediaKind::Screen {
                let pixel_hash = picture.map(|picture| hash_content(picture.get_planes()[0]));
                add_event(ObserverEvent::Picture {
                    slot,
                    hash,
                    pixel_hash,
                    psnr_db: None,
                });
            }
            continue;
        }
        while let Some(source) = av1_frames.next_if(|source| source.time <= time) {
            if let Ok(picture) = source_decoder.decode(&source.data) {
                matcher.add_candidate(source, picture);
            }
        }
        add_event(ObserverEvent::TranscodedFrame(TranscodedFrame {
            slot,
            kind,
            byte_count: frame.data.len() as u32,
            source: picture
                .and_then(|picture| matcher.match_picture(frame.rtp_timestamp, &picture)),
        }));
    }
    Ok(records)
}

fn is_h264(data: &[u8]) -> bool {
    identify_codec(data) == PictureCodec::H264
}

#[derive(Default)]
struct PictureMatcher<'a> {
    /// The received pictures from the last match on.
    candidates: VecDeque<(&'a ReceivedFrame, Picture)>,
    /// What the output added to the RTP timestamp of the last match.
    timestamp_offset: Option<u32>,
}

impl<'a> PictureMatcher<'a> {
    fn add_candidate(&mut self, frame: &'a ReceivedFrame, picture: Picture) {
        if self.candidates.len() == MAX_CANDIDATE_COUNT {
            self.candidates.pop_front();
        }
        self.candidates.push_back((frame, picture));
    }

    /// Returns [`TranscodedFrame::source`], and discards the older candidates.
    fn match_picture(&mut self, rtp_timestamp: u32, picture: &Picture) -> Option<(u32, f32)> {
        let get_offset =
            |frame: &ReceivedFrame| Some(rtp_timestamp.wrapping_sub(frame.rtp_timestamp));
        let scores = self
            .candidates
            .iter()
            .enumerate()
            .map(|(index, (frame, source))| {
                let psnr_db = compute_psnr(source, picture);
                let is_expected = get_offset(frame) == self.timestamp_offset;
                (
                    psnr_db + TIMESTAMP_BONUS_DB * f64::from(is_expected),
                    psnr_db,
                    index,
                )
            });
        let (_, psnr_db, index) = scores
            .rev()
            .max_by(|left, right| left.0.total_cmp(&right.0))?;
        self.candidates.drain(..index);
        let frame = self.candidates[0].0;
        self.timestamp_offset = get_offset(frame);
        Some((hash_content(&frame.data), psnr_db as f32))
    }
}
