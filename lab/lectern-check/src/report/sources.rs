//! The metrics of senders, by what their cameras and screens show.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use lectern_types::MediaKind;
use serde::{Deserialize, Serialize};

use super::round_metrics;
use crate::metrics::{Metrics, Samples};
use crate::timeline::Timeline;
use crate::truth::{Grant, Source, Truth};

/// The metrics that a table of sources shows.
pub(super) const SOURCE_METRIC_NAMES: [&str; 18] = [
    "screen_av1_percent",
    "screen_kbps",
    "screen_psnr_db",
    "screen_psnr_p5_db",
    "screen_chroma_psnr_db",
    "screen_skip_percent",
    "screen_delay_p50_ms",
    "screen_delay_p99_ms",
    "screen_delay_p999_ms",
    "screen_delay_floor_p99_ms",
    "video_av1_percent",
    "video_kbps",
    "video_psnr_db",
    "video_psnr_p5_db",
    "video_chroma_psnr_db",
    "video_loss_percent",
    "audio_loss_percent",
    "sender_cpu_percent",
];

/// What a grant showed: file names or names of generated content, joined by `+`, or `off`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Content {
    /// On its screen.
    pub screen: String,
    /// On its camera.
    pub camera: String,
}

impl fmt::Display for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "screen {}, camera {}", self.screen, self.camera)
    }
}

/// The metrics of all grants with the same content.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceSummary {
    /// The content.
    pub content: Content,
    /// The metrics of those grants' sources.
    pub metrics: Metrics,
    /// The samples that [`Pool`](super::Pool) combines.
    pub samples: Samples,
}

/// Returns `None` for a grant without a camera and a screen.
pub(super) fn find_content(truth: &Truth, grant: &Grant) -> Option<Content> {
    let holder = truth.get_holder(grant);
    let [video, screen] =
        [MediaKind::Video, MediaKind::Screen].map(|kind| &grant.sources[kind as usize]);
    (video.frames.len() + screen.frames.len() > 0).then(|| Content {
        screen: join_names(screen, &holder.screen_settings, |settings| {
            settings.screen.to_string()
        }),
        camera: join_names(video, &holder.uploads.camera, |path| {
            path.as_ref()
                .map_or("generated".into(), |path| path.display().to_string())
        }),
    })
}

fn join_names<T: PartialEq>(
    source: &Source,
    settings: &Timeline<T>,
    get_path: impl Fn(&T) -> String,
) -> String {
    let segments = source
        .active
        .iter()
        .flat_map(|span| settings.iter_segments(&span));
    let names: BTreeSet<_> = segments
        .filter_map(|(_, value)| {
            Some(
                Path::new(&get_path(value))
                    .file_name()?
                    .display()
                    .to_string(),
            )
        })
        .collect();
    if names.is_empty() {
        return "off".into();
    }
    Vec::from_iter(names).join("+")
}

pub(super) fn summarize_sources(samples: BTreeMap<Content, Samples>) -> Vec<SourceSummary> {
    let summaries = samples.into_iter().map(|(content, samples)| SourceSummary {
        content,
        metrics: round_metrics(samples.compute_metrics()),
        samples,
    });
    summaries.collect()
}
