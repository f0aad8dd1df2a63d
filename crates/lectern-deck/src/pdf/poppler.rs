//! Draws one page with poppler's `pdftoppm`.
//!
//! A separate program keeps the library out of every station's memory, and its licence out of the binary.

use std::fs::File;
use std::io::{ErrorKind, Read, Seek};
use std::ops::Range;
use std::process::{Child, Command};

use lectern_codec::{Picture, PictureSize};

use crate::DeckError;
use crate::limits::{explain_exit, limit_child};
use crate::source::{DeckSource, create_memory_file, read_memory_file};

/// Messages about faults that poppler repairs, or that change no pixel, in lower case.
const HARMLESS_MESSAGES: [&str; 9] = [
    "warning",
    "xref",
    "trailer",
    "stream length",
    "'length' attribute",
    "no valid states to pop",
    "leftover args",
    "fields array",
    // poppler uses such a font's Unicode map, and `find_missing_font` reports one that has none.
    "using identity encoding",
];
const MAX_MESSAGE_LENGTH: usize = 100;

/// The processes that draw one page, each a band of its rows. Dropping it ends them.
pub(super) struct PageJob {
    pub index: usize,
    pub size: PictureSize,
    bands: Vec<BandProcess>,
}

impl PageJob {
    /// Starts at most `band_count` processes.
    pub fn spawn(
        source: &DeckSource,
        index: usize,
        size: PictureSize,
        band_count: u32,
    ) -> Result<Self, DeckError> {
        let row_count = size.height.div_ceil(band_count);
        let bands = (0..size.height)
            .step_by(row_count as usize)
            .map(|top| {
                BandProcess::spawn(source, index, size, top..size.height.min(top + row_count))
            })
            .collect::<Result<_, _>>()?;
        Ok(Self { index, size, bands })
    }

    /// Waits for the picture. Also returns a description of the first content that it lacks.
    pub fn read_picture(self) -> Result<(Picture, Option<String>), DeckError> {
        let mut pixels = Vec::with_capacity(3 * self.size.get_pixel_count());
        let mut message = None;
        for band in self.bands {
            message = message.or(band.append_pixels(&mut pixels)?);
        }
        Ok((
            Picture::from_rgb(self.size, &pixels),
            message.map(|message| format!("parts may be missing or wrong ({message})")),
        ))
    }
}

/// A running or finished process.
struct BandProcess {
    size: PictureSize,
    child: Child,
    /// Unlike pipes, these files let the process finish before anything reads them.
    output: File,
    log: File,
}

impl BandProcess {
    fn spawn(
        source: &DeckSource,
        page_index: usize,
        page_size: PictureSize,
        rows: Range<u32>,
    ) -> Result<Self, DeckError> {
        let (output, log) = (create_memory_file()?, create_memory_file()?);
        let (number, PictureSize { width, height }) = (page_index + 1, page_size);
        let (top, row_count) = (rows.start, rows.end - rows.start);
        let options = format!(
            "-cropbox -f {number} -l {number} -scale-to-x {width} -scale-to-y {height} \
             -y {top} -W {width} -H {row_count}"
        );
        let child = Command::new("pdftoppm")
            .args(options.split(' '))
            .args(["-scale-dimension-before-rotation", "/dev/stdin"])
            .stdin(source.open_snapshot()?)
            .stdout(output.try_clone()?)
            .stderr(log.try_clone()?)
            .spawn()
            .map_err(|error| match error.kind() {
                ErrorKind::NotFound => DeckError::MissingRenderer,
                _ => DeckError::Interrupted(error.to_string()),
            })?;
        limit_child(&child);
        Ok(Self {
            size: PictureSize::new(width, row_count),
            child,
            output,
            log,
        })
    }

    /// Waits for the band's RGB samples and appends them to `pixels`. Returns poppler's first message.
    fn append_pixels(mut self, pixels: &mut Vec<u8>) -> Result<Option<String>, DeckError> {
        let status = self.child.wait()?;
        let message = find_message(&String::from_utf8_lossy(&read_memory_file(&self.log)?));
        if status.code().is_none() {
            return Err(explain_exit(status));
        }
        let expected_header = format!("P6\n{} {}\n255\n", self.size.width, self.size.height);
        let mut header = vec![0; expected_header.len()];
        self.output.rewind()?;
        if self.output.read_exact(&mut header).is_ok()
            && header == expected_header.as_bytes()
            && self.output.read_to_end(pixels)? == 3 * self.size.get_pixel_count()
        {
            return Ok(message);
        }
        Err(DeckError::Damaged(message.unwrap_or_else(|| {
            format!("pdftoppm drew no page, with {status}")
        })))
    }
}

impl Drop for BandProcess {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Returns the first line of `log` that is not harmless, without its class and file offset.
fn find_message(log: &str) -> Option<String> {
    let line = log.lines().find(|line| {
        let line = line.to_lowercase();
        !HARMLESS_MESSAGES.iter().any(|text| line.contains(text))
    })?;
    let text = line.split_once(": ").map_or(line, |(_, text)| text);
    Some(text.chars().take(MAX_MESSAGE_LENGTH).collect())
}
