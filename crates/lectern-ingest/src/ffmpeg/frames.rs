//! Reads a decoder's frames: raw media from one pipe, and timestamps in the `framecrc` format from another.

use std::io::{BufRead, BufReader, Lines, PipeReader, Read};
use std::process::ChildStdout;
use std::sync::mpsc::Receiver;

use lectern_picture::{Picture, Plane};

use super::log::PictureFormat;
use crate::conversion::{ChannelMixer, blend_fields, convert_matrix};
use crate::track::Track;

/// The sample rate, and the unit of the timestamps of both tracks.
const TICKS_PER_SECOND: i64 = 48_000;
const MAX_SOUND_BYTES: usize = 1 << 24;
/// 90 years, which covers a device that counts from 1970. Sums of such timestamps do not overflow.
const MAX_TICKS: u64 = 1 << 47;

pub(crate) enum Media {
    /// Mono, at 48 kHz.
    Sound(Vec<f32>),
    Picture(Picture),
    /// A picture that must not be shown.
    DamagedPicture,
}

pub(crate) struct Frame {
    pub time_micros: i64,
    pub duration_micros: i64,
    pub media: Media,
}

/// One line of the index.
#[derive(Debug, PartialEq)]
pub struct IndexEntry {
    time_micros: i64,
    duration_micros: i64,
    /// The length of a frame of sound.
    pub byte_count: usize,
}

impl IndexEntry {
    /// Parses `stream, dts, pts, duration, size, checksum`. Returns `None` for a header line.
    pub fn parse(line: &str) -> Option<Self> {
        let mut fields = line.strip_prefix("0,")?.split(',').skip(1).map(str::trim);
        let mut parse_time = || {
            let ticks = fields.next()?.parse::<i64>().ok()?;
            let ticks = if ticks.unsigned_abs() < MAX_TICKS {
                ticks
            } else {
                0
            };
            Some((i128::from(ticks) * 1_000_000 / i128::from(TICKS_PER_SECOND)) as i64)
        };
        Some(Self {
            time_micros: parse_time()?,
            duration_micros: parse_time()?,
            byte_count: fields
                .next()?
                .parse()
                .ok()
                .filter(|&count| count <= MAX_SOUND_BYTES)?,
        })
    }
}

pub(super) struct FrameReader {
    track: Track,
    index: Lines<BufReader<PipeReader>>,
    media: ChildStdout,
    formats: Receiver<PictureFormat>,
    mixer: ChannelMixer,
}

impl FrameReader {
    pub fn new(
        track: Track,
        index: PipeReader,
        media: ChildStdout,
        formats: Receiver<PictureFormat>,
    ) -> Self {
        Self {
            track,
            index: BufReader::new(index).lines(),
            media,
            formats,
            mixer: ChannelMixer::default(),
        }
    }

    /// Returns `None` when the process has ended.
    pub fn read_frame(&mut self) -> Option<Frame> {
        let mut lines = self.index.by_ref().map_while(Result::ok);
        let entry = lines.find_map(|line| IndexEntry::parse(&line))?;
        let media = match self.track {
            Track::Sound => {
                let bytes = self.read_bytes(entry.byte_count)?;
                let samples = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes);
                Media::Sound(
                    self.mixer
                        .mix_samples(Vec::from_iter(samples).as_chunks().0),
                )
            }
            Track::Picture => self.read_picture()?,
        };
        Some(Frame {
            time_micros: entry.time_micros,
            duration_micros: entry.duration_micros,
            media,
        })
    }

    fn read_bytes(&mut self, byte_count: usize) -> Option<Vec<u8>> {
        // Unlike `read_exact`, this needs no zeroed buffer.
        let mut bytes = Vec::with_capacity(byte_count);
        let mut media = self.media.by_ref().take(byte_count as u64);
        (media.read_to_end(&mut bytes).ok()? == byte_count).then_some(bytes)
    }

    fn read_picture(&mut self) -> Option<Media> {
        let format = self.formats.recv().ok()?;
        let [luma, blue, red] = format.size.get_plane_sizes().map(|size| {
            let samples = self.read_bytes(size.get_pixel_count());
            samples.map(|samples| Plane { size, samples })
        });
        let mut picture = Picture {
            planes: [luma?, blue?, red?],
        };
        if format.is_damaged {
            return Some(Media::DamagedPicture);
        }
        if format.is_interlaced {
            picture.planes.iter_mut().for_each(blend_fields);
        }
        convert_matrix(&mut picture, format.matrix);
        Some(Media::Picture(picture))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_timestamp_is_converted_without_an_overflow() {
        let entry = IndexEntry::parse(&format!("0, 0, {}, -48000, 4, 0", MAX_TICKS - 1)).unwrap();
        assert_eq!(entry.time_micros, 2_932_031_007_402_645);
        assert_eq!(entry.duration_micros, -1_000_000);
    }
}
