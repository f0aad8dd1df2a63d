//! What the jobs of a sender send.

#[derive(Clone, Copy, Debug)]
pub(super) enum Work {
    /// The next source symbol of the frame at `index` in the queue of `stream`, or else repair
    /// over its chain.
    Frame {
        stream: usize,
        index: usize,
    },
    /// The repeat of the video frame at `index`, just before its deadline.
    ExpiringVideo {
        index: usize,
    },
    /// A symbol of the page that was just shown.
    PageBurst,
    LateAudio,
    /// A file, a page that is sent ahead, or idle repair.
    Idle,
}
