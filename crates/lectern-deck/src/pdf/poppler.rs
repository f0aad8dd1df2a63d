//! Draws one page with poppler's `pdftoppm`.
//!
//! A separate program keeps the library out of every station's memory, and its licence out of the binary.

use std::fs::File;
use std::io::ErrorKind;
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

/// A running or finished process. Dropping it ends the process.
pub(super) struct PageProcess {
    pub index: usize,
    pub size: PictureSize,
    child: Child,
    /// Unlike pipes, these files let the process finish before anything reads them.
    output: File,
    log: File,
}

impl PageProcess {
    pub fn spawn(source: &DeckSource, index: usize, size: PictureSize) -> Result<Self, DeckError> {
        let (output, log) = (create_memory_file()?, create_memory_file()?);
        let (number, PictureSize { width, height }) = (index + 1, size);
        let options = format!(
            "-cropbox -f {number} -l {number} -scale-to-x {width} -scale-to-y {height} -W {width} -H {height}"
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
            index,
            size,
            child,
            output,
            log,
        })
    }

    /// Waits for the picture. Also returns a description of the first content that it lacks.
    pub fn read_picture(mut self) -> Result<(Picture, Option<String>), DeckError> {
        let status = self.child.wait()?;
        let message = find_message(&String::from_utf8_lossy(&read_memory_file(&self.log)?));
        if status.code().is_none() {
            return Err(explain_exit(status));
        }
        let PictureSize { width, height } = self.size;
        let image = read_memory_file(&self.output)?;
        let pixels = (image.strip_prefix(format!("P6\n{width} {height}\n255\n").as_bytes()))
            .filter(|pixels| pixels.len() == 3 * width as usize * height as usize);
        match pixels {
            Some(pixels) => Ok((
                Picture::from_rgb(self.size, pixels),
                message.map(|message| format!("parts may be missing or wrong ({message})")),
            )),
            None => {
                Err(DeckError::Damaged(message.unwrap_or_else(|| {
                    format!("pdftoppm drew no page, with {status}")
                })))
            }
        }
    }
}

impl Drop for PageProcess {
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
