//! Reads frame headers and errors from ffmpeg's log. Raw output has no timestamps and no sizes.

use lectern_types::{MediaKind, PictureSize};

use crate::arguments::{get_max_size, get_stream_specifier};
use crate::conversion::ColorMatrix;

const MAX_SAMPLE_COUNT: usize = 1 << 22;
/// 70 years. Sums of such timestamps do not overflow.
const MAX_TIMESTAMP_MICROS: u64 = 1 << 51;
const MAX_ERROR_LENGTH: usize = 200;

/// Describes the next frame in the output pipe of one medium.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FrameHeader {
    /// The medium.
    pub kind: MediaKind,
    /// The length of the frame in the pipe.
    pub byte_count: usize,
    pub(crate) timestamp_micros: Option<i64>,
    /// `None` for sound.
    pub(crate) format: Option<PictureFormat>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PictureFormat {
    pub size: PictureSize,
    pub is_interlaced: bool,
    pub matrix: ColorMatrix,
}

/// Returns the sample aspect ratio that labels the headers of `kind`. A filter's name cannot: it is
/// missing from a message that interrupts another thread's line.
pub(crate) fn get_track_marker(kind: MediaKind) -> String {
    format!("{}/1", 700 + kind as u32)
}

/// The state of one ffmpeg process's log.
#[derive(Debug, Default)]
pub struct LogParser {
    matrix: ColorMatrix,
    pub(crate) last_error: Option<String>,
    /// A requested medium for which the source has no stream.
    pub(crate) missing_kind: Option<MediaKind>,
}

impl LogParser {
    /// Returns the headers in `line`.
    pub fn parse_line(&mut self, line: &str) -> Vec<FrameHeader> {
        if let Some((_, message)) = line
            .split_once("[error] ")
            .or_else(|| line.split_once("[fatal] "))
        {
            self.record_error(message);
        }
        let records = line.split(" pts:").skip(1);
        let headers = records.filter_map(|record| self.parse_header(record));
        let headers = headers.collect();
        if line.contains("source @") {
            self.read_source_format(line);
        }
        headers
    }

    fn record_error(&mut self, message: &str) {
        let is_named = |&kind: &MediaKind| message.contains(get_stream_specifier(kind));
        self.missing_kind = MediaKind::ALL
            .into_iter()
            .find(is_named)
            .or(self.missing_kind);
        let message = message.trim().trim_start_matches("file:/dev/stdin: ");
        self.last_error = Some(message.chars().take(MAX_ERROR_LENGTH).collect());
    }

    fn read_source_format(&mut self, line: &str) {
        if let Some(name) = find_field(line, " color_space:") {
            self.matrix = ColorMatrix::from_name(name);
        }
    }

    /// Parses the text after `pts:`.
    fn parse_header(&self, record: &str) -> Option<FrameHeader> {
        let timestamp = record.split_whitespace().next()?.parse::<i64>().ok();
        let timestamp_micros = timestamp.filter(|time| time.unsigned_abs() < MAX_TIMESTAMP_MICROS);
        if let Some(sample_count) = find_field(record, " nb_samples:") {
            let sample_count = sample_count.parse::<usize>().ok()?;
            return (sample_count <= MAX_SAMPLE_COUNT).then(|| FrameHeader {
                kind: MediaKind::Audio,
                byte_count: sample_count * size_of::<f32>(),
                timestamp_micros,
                format: None,
            });
        }
        let marker = find_field(record, " sar:")?;
        let kind = [MediaKind::Video, MediaKind::Screen]
            .into_iter()
            .find(|&kind| get_track_marker(kind) == marker)?;
        let size = find_field(record, " s:")?.parse::<PictureSize>().ok()?;
        let format = PictureFormat {
            size,
            is_interlaced: find_field(record, " i:")? != "P",
            matrix: self.matrix,
        };
        let is_valid =
            size.get_fit_factor(get_max_size(kind)) >= 1.0 && size == size.to_encodable();
        is_valid.then(|| FrameHeader {
            kind,
            byte_count: size.get_pixel_count() * 3 / 2,
            timestamp_micros,
            format: Some(format),
        })
    }
}

fn find_field<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.split_once(label)?.1.split_whitespace().next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_that_interrupts_another_is_read() {
        let line = "[Parsed_ashowinfo_5 @ 0x1] [info] n:1 pts:34479 pts_time:0.034479 fmt:flt \
            rate:48000 nb_samples:1672 checksum:0B plane_checksums: [ \
            n:   7 pts:  40000 pts_time:0.04 fmt:yuv420p sar:702/1 s:1024x576 i:T iskey:0 type:B ";
        let headers = LogParser::default().parse_line(line);
        let summaries: Vec<_> = headers
            .iter()
            .map(|header| (header.kind, header.timestamp_micros, header.byte_count))
            .collect();
        assert_eq!(
            summaries,
            [
                (MediaKind::Audio, Some(34479), 1672 * 4),
                (MediaKind::Screen, Some(40000), 1024 * 576 * 3 / 2)
            ]
        );
    }
}
