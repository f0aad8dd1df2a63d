//! What the program that runs a station can plug into it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use lectern_codec::{Capture, Picture, SourceFactory};
use lectern_types::{
    EncodedPage, Event, FrameIndex, GrantId, InputFrame, LogChunk, LogId, MediaKind,
};

use crate::clock::Micros;

/// The optional parts of a station. By default there are none.
#[derive(Default)]
pub struct Extensions {
    /// The sources of `generated` inputs and of the named screen contents.
    pub generator: Generator,
    /// Where the pages of decks are rendered.
    pub deck_isolation: lectern_deck::Isolation,
    /// The program with the [`crate::SUPERVISOR_SUBCOMMAND`], which a service with a watchdog starts.
    pub supervisor_program: Option<PathBuf>,
    /// Receives everything that the station is fed and outputs.
    pub event_sink: Option<Box<dyn EventSink>>,
}

/// A factory of synthetic media, if the program has one.
#[derive(Clone, Default)]
pub struct Generator(pub Option<Arc<dyn SourceFactory>>);

impl Generator {
    pub(crate) fn get_factory(&self) -> Result<Arc<dyn SourceFactory>> {
        self.0
            .clone()
            .context("this build has no generated media, which needs the feature `lab`")
    }
}

/// A log of a station's inputs and outputs. All times are on the host's clock.
///
/// Its methods run with the station locked, so they must not block.
pub trait EventSink: Send {
    /// Records an event of the protocol. For a frame, `now` is the time of its output.
    fn record_event(&mut self, now: Micros, event: &Event);

    /// Records a capture of one of the station's own encoders, before its frame is an input.
    fn record_capture(
        &mut self,
        now: Micros,
        kind: MediaKind,
        capture_time: Micros,
        capture: &Capture,
    );

    /// Records that `page`, the encoding of `picture`, was added to the station's deck.
    fn record_page(&mut self, _page: &EncodedPage, _picture: &Arc<Picture>) {}

    /// Records an encoded frame before it is sent. `assignment` is `None` unless it was accepted.
    fn record_input(
        &mut self,
        now: Micros,
        kind: MediaKind,
        capture_time: Micros,
        frame: &InputFrame,
        assignment: Option<(GrantId, FrameIndex)>,
    );

    /// Records bytes that the station has appended to its own logs.
    fn record_lesson_chunk(&mut self, _now: Micros, _chunk: &LogChunk) {}

    /// Records that the station has held `range` of `log` since `now`, or found it on its disk then.
    fn record_lesson_range(&mut self, _now: Micros, _log: LogId, _range: Range<u64>) {}

    /// Records that the station is running, twice a second. An error is listed as a problem.
    fn record_heartbeat(&mut self, now: Micros, local_drop_count: u64) -> io::Result<()>;
}
