//! Reads errors, and the `showinfo` filter's description of each picture, from ffmpeg's log.
//!
//! No output format of ffmpeg can say that a stream's size, interlacing or color matrix has changed.

use lectern_types::PictureSize;

use super::arguments::SCALED_PICTURE_MARKER;
use crate::conversion::ColorMatrix;

const MAX_ERROR_LENGTH: usize = 200;
/// What ffmpeg logs before a picture that it decoded from incomplete data.
const DAMAGE_MESSAGES: [&str; 3] = [
    "corrupt decoded frame",
    "error while decoding MB",
    "entry_point_offset table is corrupted",
];
/// What the H.265 decoder logs if a reference is missing, which is expected before its first keyframe.
const MISSING_REFERENCE_MESSAGE: &str = "Could not find ref with POC";
/// Without a keyframe, a missing reference withholds the pictures of one whole intra refresh, and at
/// least this many, because x265 needs several refreshes.
const MIN_WITHHELD_PICTURE_COUNT: u32 = 250;
/// ` intra-refresh ` as `showinfo` prints it, in the options that x265 writes into an SEI message.
const X265_REFRESH_OPTION: &str = "20696e7472612d7265667265736820";
/// The starts of the names of ffmpeg's pixel formats that may be transparent.
const ALPHA_FORMATS: [&str; 9] = [
    "yuva", "ayuv", "gbrap", "ya", "rgba", "bgra", "argb", "abgr", "pal8",
];
/// What the demultiplexers of MP4 and Matroska log at the end of a truncated file.
const TRUNCATION_MESSAGES: [&str; 2] = ["partial file", "File ended prematurely"];

/// Describes the next picture in a decoder's output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PictureFormat {
    /// Even, and at most 1920x1080.
    pub size: PictureSize,
    pub(crate) is_interlaced: bool,
    pub(crate) matrix: ColorMatrix,
    /// Whether it, or a picture that it may refer to, was decoded from incomplete data.
    pub(crate) is_damaged: bool,
}

/// The state of one ffmpeg process's log.
#[derive(Debug, Default)]
pub struct LogParser {
    matrix: ColorMatrix,
    /// Whether damage has been logged since the last picture, and since the last keyframe.
    pub(crate) has_new_damage: bool,
    is_chain_damaged: bool,
    has_keyframes: bool,
    /// Whether a reference has been missing since the last picture, and how many more pictures that withholds.
    lacks_reference: bool,
    withheld_picture_count: u32,
    /// The intra refreshes that have started in the process's input, and how many end the withholding.
    pub(crate) refresh_count: u64,
    required_refresh_count: u64,
    /// Whether the encoder says that it uses intra refresh. It need not mark where one starts.
    announces_refresh: bool,
    pub(crate) has_alpha: bool,
    has_picture_stream: bool,
    /// The decoder for the last listed stream, if that is the first picture stream and is VP8 or VP9.
    vpx_decoder: Option<&'static str>,
    /// The decoder that reads the alpha channel of a WebM file, which ffmpeg's default one ignores.
    pub(crate) alpha_decoder: Option<&'static str>,
    pub(crate) is_truncated: bool,
    /// Whether the sound has channels without names, which ffmpeg cannot mix by itself.
    pub(crate) lacks_channel_layout: bool,
    pub(crate) last_error: Option<String>,
    /// Whether the source has no stream of the requested track.
    pub(crate) lacks_track: bool,
    /// The name of the file's format, if that is not allowed.
    pub(crate) refused_format: Option<String>,
}

impl LogParser {
    /// Returns the picture that `line` describes.
    pub fn parse_line(&mut self, line: &str) -> Option<PictureFormat> {
        // ffmpeg indents the streams that it lists, and the metadata that it quotes.
        if let Some(text) = line.strip_prefix("[info]  ") {
            self.parse_stream_listing(text.trim());
            return None;
        }
        self.has_new_damage |= DAMAGE_MESSAGES.iter().any(|text| line.contains(text));
        self.lacks_reference |= self.has_keyframes && line.contains(MISSING_REFERENCE_MESSAGE);
        let error = line
            .split_once("[error] ")
            .or_else(|| line.split_once("[fatal] "));
        if let Some((prefix, message)) = error {
            self.record_error(prefix, message);
        }
        if line.contains("source @") {
            self.announces_refresh |= line.contains(X265_REFRESH_OPTION);
            if let Some(picture_type) = find_field(line, " type:") {
                self.has_alpha |= find_field(line, " fmt:")
                    .is_some_and(|name| ALPHA_FORMATS.iter().any(|start| name.starts_with(start)));
                // Later pictures may refer past an I-picture that is no keyframe, but some streams have no other.
                let is_keyframe = line.contains(" iskey:1");
                self.has_keyframes |= is_keyframe;
                let starts_chain = is_keyframe || picture_type == "I" && !self.has_keyframes;
                self.is_chain_damaged &= !starts_chain;
                self.is_chain_damaged |= std::mem::take(&mut self.has_new_damage);
                self.withheld_picture_count = self.withheld_picture_count.saturating_sub(1);
                if std::mem::take(&mut self.lacks_reference) {
                    self.withheld_picture_count = MIN_WITHHELD_PICTURE_COUNT;
                    self.required_refresh_count = match self.refresh_count {
                        0 if self.announces_refresh => 0,
                        count => count + 2,
                    };
                } else if is_keyframe {
                    (self.withheld_picture_count, self.required_refresh_count) = (0, 0);
                }
            }
            self.matrix = ColorMatrix::from_name(find_field(line, " color_space:")?);
        }
        self.parse_picture(line)
    }

    fn parse_stream_listing(&mut self, text: &str) {
        if text.starts_with("Stream #") {
            let codec = find_field(text, ": Video:")
                .filter(|_| !self.has_picture_stream && !text.contains("(attached pic)"));
            self.has_picture_stream |= codec.is_some();
            self.vpx_decoder = match codec.map(|name| name.trim_matches(',')) {
                Some("vp8") => Some("libvpx"),
                Some("vp9") => Some("libvpx-vp9"),
                _ => None,
            };
        } else if let Some((key, "1")) = text.split_once(": ")
            && key.trim().eq_ignore_ascii_case("alpha_mode")
        {
            self.alpha_decoder = self.alpha_decoder.or(self.vpx_decoder);
            self.has_alpha |= self.alpha_decoder.is_some();
        }
    }

    fn record_error(&mut self, prefix: &str, message: &str) {
        self.lacks_track |= message.contains("matches no streams");
        self.lacks_channel_layout |= message.starts_with("Rematrix is needed");
        self.is_truncated |= TRUNCATION_MESSAGES
            .iter()
            .any(|text| message.contains(text));
        if message.starts_with("Format not on whitelist") {
            self.refused_format = find_field(prefix, "[").map(String::from);
        }
        let message = message.trim().trim_start_matches("file:/dev/stdin: ");
        self.last_error = Some(message.chars().take(MAX_ERROR_LENGTH).collect());
    }

    fn parse_picture(&self, line: &str) -> Option<PictureFormat> {
        find_field(line, " sar:").filter(|&ratio| ratio == *SCALED_PICTURE_MARKER)?;
        let size = find_field(line, " s:")?.parse::<PictureSize>().ok()?;
        let format = PictureFormat {
            size,
            is_interlaced: find_field(line, " i:")? != "P",
            matrix: self.matrix,
            is_damaged: self.is_chain_damaged
                || self.withheld_picture_count > 0
                || self.refresh_count < self.required_refresh_count,
        };
        let fits = size.get_fit_factor(PictureSize::FULL_HD) >= 1.0;
        (fits && size == size.to_encodable()).then_some(format)
    }
}

fn find_field<'a>(text: &'a str, label: &str) -> Option<&'a str> {
    text.split_once(label)?.1.split_whitespace().next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_reference_does_not_freeze_a_stream_that_has_no_further_keyframe() {
        let marker = &*SCALED_PICTURE_MARKER;
        let line = format!("[showinfo @ 0x1] [info] n: 0 sar:{marker} s:64x48 i:P");
        for (refresh_period, expected) in [(25, Some(250)), (300, Some(600)), (1000, None)] {
            let mut log = LogParser::default();
            log.parse_line("[source @ 0x1] [info] n: 0 i:P iskey:1 type:I ");
            log.parse_line("[hevc @ 0x1] [error] Could not find ref with POC 3");
            let first_index = (0..1000).find(|index| {
                log.refresh_count = index / refresh_period;
                log.parse_line("[source @ 0x1] [info] n: 0 i:P iskey:0 type:P ");
                !log.parse_line(&line).unwrap().is_damaged
            });
            assert_eq!(first_index, expected);
        }
    }

    #[test]
    fn damage_lasts_until_a_keyframe_and_not_just_an_i_picture() {
        let mut log = LogParser::default();
        let marker = &*SCALED_PICTURE_MARKER;
        for (fields, follows_error, expected) in [
            ("iskey:1 type:I", false, false),
            ("iskey:0 type:P", true, true),
            ("iskey:0 type:I", false, true),
            ("iskey:1 type:I", true, true),
            ("iskey:1 type:I", false, false),
        ] {
            if follows_error {
                log.parse_line("[h264 @ 0x1] [error] error while decoding MB 3 4");
            }
            log.parse_line(&format!("[source @ 0x1] [info] n: 0 i:P {fields} "));
            let line = format!("[showinfo @ 0x1] [info] n: 0 sar:{marker} s:64x48 i:P");
            assert_eq!(
                log.parse_line(&line).unwrap().is_damaged,
                expected,
                "{fields}"
            );
        }
    }
}
