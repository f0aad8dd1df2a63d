//! Divides the process's file descriptors, so that clients can never take the last one.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The number of viewers that one listener serves if the descriptor limit allows it.
const MAX_VIEWER_COUNT: usize = 600;
/// Descriptors that stay free for the station's sockets, slides, recordings and child processes.
const RESERVED_DESCRIPTOR_COUNT: usize = 256;
/// A browser opens up to six connections while it loads a page. A download counts as two.
const MAX_HTTP_CONNECTION_COUNT: usize = 6 * MAX_VIEWER_COUNT;
const MIN_HTTP_CONNECTION_COUNT: usize = 16;
/// A client may open one audio stream per slot in place of `/api/audio`.
const MAX_AUDIO_STREAMS_PER_VIEWER: usize = 4;

/// The number of connections of each type that one listener keeps open.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ConnectionLimits {
    pub http_count: usize,
    /// The HTTP connections that may also hold a file open.
    pub download_count: usize,
    /// A viewer is one `/api/events` connection.
    pub viewer_count: usize,
    pub audio_stream_count: usize,
    pub picture_stream_count: usize,
}

impl ConnectionLimits {
    /// A student shows the screen and one camera. The classroom gets three quarters of the descriptors.
    pub fn for_classroom() -> Self {
        Self::new(acquire_descriptor_budget() / 4 * 3, 2)
    }

    /// A console shows the screen and four cameras.
    pub fn for_console(has_classroom: bool) -> Self {
        Self::new(
            acquire_descriptor_budget() / if has_classroom { 4 } else { 1 },
            5,
        )
    }

    /// Divides `descriptor_count` between viewers that each show `pictures_per_viewer` streams.
    fn new(descriptor_count: usize, pictures_per_viewer: usize) -> Self {
        let http_count =
            (descriptor_count / 5).clamp(MIN_HTTP_CONNECTION_COUNT, MAX_HTTP_CONNECTION_COUNT);
        let socket_count = descriptor_count.saturating_sub(http_count);
        let viewer_count = (socket_count / (2 + pictures_per_viewer)).clamp(1, MAX_VIEWER_COUNT);
        let picture_stream_count = viewer_count * pictures_per_viewer;
        let download_count = http_count / 6;
        Self {
            http_count: http_count - download_count,
            download_count,
            viewer_count,
            audio_stream_count: socket_count
                .saturating_sub(viewer_count + picture_stream_count)
                .clamp(viewer_count, MAX_AUDIO_STREAMS_PER_VIEWER * viewer_count),
            picture_stream_count,
        }
    }
}

/// Raises the soft descriptor limit to the hard one, and returns how many descriptors clients may use.
fn acquire_descriptor_budget() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit as usize).saturating_sub(RESERVED_DESCRIPTOR_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_never_add_up_to_more_than_the_budget() {
        for descriptor_count in 32..20_000 {
            for pictures_per_viewer in [2, 5] {
                let limits = ConnectionLimits::new(descriptor_count, pictures_per_viewer);
                let stream_count = limits.audio_stream_count + limits.picture_stream_count;
                let http_count = limits.http_count + limits.download_count;
                assert!(http_count + limits.viewer_count + stream_count <= descriptor_count);
            }
        }
    }
}
