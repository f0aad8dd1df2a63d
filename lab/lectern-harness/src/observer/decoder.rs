//! Decodes the screen frames of one slot, once for all stations that output the same chain.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use lectern_codec::VideoDecoder;
use lectern_picture::{av1, identify_codec};
use lectern_trace::{ObserverEvent, ObserverRecord, hash_content};
use lectern_types::{PictureCodec, Slot};

use super::create_log;
use super::frame::ObservedFrame;
use super::quality::ChainSample;

const IDR_SLICE_TYPE: u8 = 5;
const CACHED_RESULT_COUNT: usize = 256;
const MAX_DECODER_COUNT: usize = 4;

/// Logs the decoding result of each frame until the queue closes, and returns a sample of the chains.
pub fn decode_frames(
    output_directory: &Path,
    slot: Slot,
    frames: Receiver<ObservedFrame>,
) -> Result<ChainSample> {
    let mut stations = BTreeMap::new();
    let mut decoder = ChainDecoder::default();
    let mut sample = ChainSample::default();
    for frame in frames {
        let ObservedFrame {
            station_index,
            time,
            hash,
            ..
        } = frame;
        let (log, chain) = match stations.entry(station_index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert((
                create_log(output_directory, station_index, &format!("pixels{slot}"))?,
                Vec::new(),
            )),
        };
        if is_keyframe(&frame.data) {
            sample.offer_chain(std::mem::take(chain));
        }
        chain.push(frame);
        let event = ObserverEvent::Picture {
            slot,
            hash,
            pixel_hash: decoder.decode_chain(chain)?,
            psnr_db: None,
        };
        log.append(&ObserverRecord { time, event });
    }
    for (mut log, chain) in stations.into_values() {
        sample.offer_chain(chain);
        log.flush()?;
    }
    Ok(sample)
}

fn is_keyframe(data: &[u8]) -> bool {
    if identify_codec(data) == PictureCodec::Av1 {
        return av1::is_keyframe(data);
    }
    lectern_picture::h264::split_nal_units(data).any(|unit| {
        unit.first()
            .is_some_and(|header| header & 0x1f == IDR_SLICE_TYPE)
    })
}

/// Identifies a sequence of frames, and thereby the state of a decoder that was fed it.
fn compute_chain_key(chain: &[ObservedFrame]) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    chain
        .iter()
        .fold(0, |key, frame| hasher.hash_one((key, frame.data_hash)))
}

/// Decoders and their results by chain key, each with the most recent first.
#[derive(Default)]
struct ChainDecoder {
    decoders: VecDeque<(u64, VideoDecoder)>,
    pixel_hashes: VecDeque<(u64, Option<u32>)>,
}

impl ChainDecoder {
    /// Returns the luma hash of the last frame of `chain`, or `None` if it does not decode.
    fn decode_chain(&mut self, chain: &[ObservedFrame]) -> Result<Option<u32>> {
        let key = compute_chain_key(chain);
        if let Some(&(_, pixel_hash)) = self.pixel_hashes.iter().find(|entry| entry.0 == key) {
            return Ok(pixel_hash);
        }
        let (mut decoder, decoded_count) = self.take_decoder(chain)?;
        let mut picture = None;
        for frame in &chain[decoded_count..] {
            picture = decoder.decode(&frame.data).ok();
        }
        let pixel_hash = picture.map(|picture| hash_content(picture.get_planes()[0]));
        self.decoders.push_front((key, decoder));
        self.decoders.truncate(MAX_DECODER_COUNT);
        self.pixel_hashes.push_front((key, pixel_hash));
        self.pixel_hashes.truncate(CACHED_RESULT_COUNT);
        Ok(pixel_hash)
    }

    /// Returns a decoder and the number of frames of `chain` that it has decoded. A new chain gets
    /// a new decoder, so that a keyframe cannot rely on the parameter sets of an earlier one.
    fn take_decoder(&mut self, chain: &[ObservedFrame]) -> Result<(VideoDecoder, usize)> {
        let prefix = &chain[..chain.len() - 1];
        let prefix_key = compute_chain_key(prefix);
        let index = self.decoders.iter().position(|entry| entry.0 == prefix_key);
        Ok(match index.and_then(|index| self.decoders.remove(index)) {
            Some((_, decoder)) => (decoder, prefix.len()),
            None => (VideoDecoder::new()?, 0),
        })
    }
}
