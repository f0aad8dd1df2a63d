//! The rule for timing violations, for the tests that start their own stations. `verdict.rs` applies it to scenarios.
//!
//! A violation fails its test, unless one thread on the frame's path was ready and not run, or its core was stolen,
//! at that time and for long enough. The test is then invalid.

use std::ops::Range;
use std::sync::OnceLock;

use lectern_stalls::{Process, Stall, StallMonitor};
use lectern_test_runner::report_invalid;
use lectern_trace::{MILLISECOND, Micros};
use lectern_types::MediaKind;

/// The prefixes of the names of the threads that carry every medium: in a station, the bus, Chromium and Firefox.
const TRANSPORT_THREADS: &[&str] = &[
    "protocol",
    "ingest-",
    "bus-",
    "chromium",
    "Chrome_ChildIOT",
    "DedicatedWorker",
    "Socket Thread",
    "Isolated Web",
    "DOM Worker",
];
const AUDIO_THREADS: &[&str] = &[
    "audio",
    "console-audio",
    "class-audio",
    "Audio",
    "FakeAudioInput",
    "Realtime Audio",
    "GraphRunner",
];
const PICTURE_THREADS: &[&str] = &[
    "video",
    "screen",
    "console-video",
    "class-video",
    "Media",
    "Video",
];

/// The time from a frame's capture to its playout, in which a stall delays it.
const TRANSIT_TIME: Micros = 500 * MILLISECOND;
const WINDOW_STEP: Micros = 100 * MILLISECOND;

static MONITOR: OnceLock<StallMonitor> = OnceLock::new();

/// Starts to sample this process and its descendants, unless that has been done.
pub fn start_stall_monitor() -> &'static StallMonitor {
    MONITOR.get_or_init(|| StallMonitor::start(std::process::id()))
}

/// Returns whether `process` is an outside encoder or a station's decoder.
pub fn is_ffmpeg(process: &Process) -> bool {
    (process.arguments.first()).is_some_and(|program| program.ends_with("ffmpeg"))
}

/// Returns the longest stall within `span` of a thread that carries one of `kinds`, in any process that `monitor` samples.
///
/// Short stalls add up only within a window that is as long as `delay` and one frame's transit.
pub fn find_media_stall(
    monitor: &StallMonitor,
    kinds: &[MediaKind],
    span: Range<Micros>,
    delay: Micros,
) -> Stall {
    let media_prefixes = kinds.iter().flat_map(|kind| match kind {
        MediaKind::Audio => AUDIO_THREADS,
        MediaKind::Video | MediaKind::Screen => PICTURE_THREADS,
    });
    let prefixes = Vec::from_iter(media_prefixes.chain(TRANSPORT_THREADS));
    let is_on_path = |process: &Process, name: &str| {
        // The test's own threads send, relay and receive media.
        process.id == monitor.root_id
            || is_ffmpeg(process)
            || prefixes.iter().any(|prefix| name.starts_with(*prefix))
    };
    let starts = (span.start..span.end).step_by(WINDOW_STEP as usize);
    let windows = starts.map(|start| start..span.end.min(start + delay + TRANSIT_TIME));
    let stalls = windows.map(|window| monitor.find_longest_stall(window, |_| true, is_on_path));
    stalls
        .max_by_key(|stall| stall.duration)
        .unwrap_or_default()
}

/// Names the thread and the duration of `stall`.
pub fn describe_stall(stall: &Stall) -> String {
    if stall.duration == 0 {
        return "the host stalled no thread on the path".to_owned();
    }
    let (name, id) = (&stall.thread_name, stall.process_id);
    let duration_ms = stall.duration as f64 / MILLISECOND as f64;
    format!("the host stalled thread {name} of process {id} for {duration_ms:.1} ms")
}

/// Fails with `violation`, a delay of `duration` in media of `kinds`, unless a stall within `span` makes the test invalid.
#[track_caller]
pub fn judge_timing_violation(
    violation: &str,
    kinds: &[MediaKind],
    span: Range<Micros>,
    duration: Micros,
) {
    let monitor = MONITOR
        .get()
        .expect("the stall monitor has not been started");
    let stall = find_media_stall(monitor, kinds, span, duration);
    let (duration_ms, stall_text) = (duration / MILLISECOND, describe_stall(&stall));
    let text = format!("{violation}. That takes a stall of {duration_ms} ms, and {stall_text}");
    assert!(stall.duration >= duration.max(1), "{text}");
    report_invalid(&text);
}
