//! The file in which a station with an outside encoder keeps its frames, for the runner to decode.

use std::io::{self, Read, Write};

use lectern_types::{InputFrame, MediaKind};

/// The extension of the file, which is beside the trace file.
pub(crate) const FRAME_FILE_EXTENSION: &str = "frames";

/// A video or screen frame that a station accepted.
pub(crate) struct SentFrame {
    pub kind: MediaKind,
    pub is_keyframe: bool,
    /// The number of earlier frames of `kind` that the process accepted.
    pub index: u32,
    pub data: Vec<u8>,
}

impl SentFrame {
    /// Returns `None` at the end of the file, which may be within a frame.
    pub fn read_from(reader: &mut impl Read) -> Option<Self> {
        let mut header = [[0; 4]; 4];
        reader.read_exact(header.as_flattened_mut()).ok()?;
        let [kind, reference_distance, index, length] = header.map(u32::from_le_bytes);
        let mut data = vec![0; length as usize];
        reader.read_exact(&mut data).ok()?;
        Some(Self {
            kind: *MediaKind::ALL.get(kind as usize)?,
            is_keyframe: reference_distance == 0,
            index,
            data,
        })
    }
}

pub(super) struct FrameWriter<W> {
    output: W,
    frame_counts: [u32; MediaKind::ALL.len()],
}

impl<W: Write> FrameWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            frame_counts: Default::default(),
        }
    }

    pub fn write_frame(&mut self, kind: MediaKind, frame: &InputFrame) -> io::Result<()> {
        let index = self.frame_counts[kind as usize];
        self.frame_counts[kind as usize] += 1;
        let header = [
            kind as u32,
            frame.reference_distance.into(),
            index,
            frame.data.len() as u32,
        ];
        let header = header.map(u32::to_le_bytes);
        self.output
            .write_all(&[header.as_flattened(), &frame.data].concat())
    }
}
