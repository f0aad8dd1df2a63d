//! The station's counters in the Prometheus text format. No label holds text from a user.

use std::fmt::Display;

use lectern_types::{FloorStatus, FloorView, LinkStats, Slot, SlotState};
use strum::VariantArray;

use crate::{FilesView, ProblemKind, RecordingStats, StationStatus};

pub(crate) fn render_metrics(
    status: &StationStatus,
    floor: &FloorView,
    files: &FilesView,
) -> String {
    let has_problem = |kind| status.problems.iter().any(|problem| problem.kind == kind);
    let is_held = |slot: Slot| matches!(floor.slots[slot.index()], SlotState::Held(_));
    let link = &status.link;
    let missing_count: u64 = link.slots.iter().map(|slot| slot.lost_packet_count).sum();
    [
        render_family(
            "problem",
            "Whether a fault is present.",
            "kind",
            ProblemKind::VARIANTS
                .iter()
                .map(|&kind| (kind, has_problem(kind).into())),
        ),
        render_family(
            "slot_held",
            "Whether a slot is held.",
            "slot",
            Slot::ALL.map(|slot| (slot, is_held(slot).into())),
        ),
        render_scalar(
            "on_air",
            "Whether this station may send media.",
            u8::from(matches!(
                floor.floor_status,
                FloorStatus::OnAir(_) | FloorStatus::NoEcho(_)
            )),
        ),
        render_packet_counts(link),
        render_scalar(
            "link_lost_packets",
            "Missing packets that local drops do not explain.",
            missing_count.saturating_sub(status.local_drop_count),
        ),
        render_scalar(
            "local_drops_total",
            "Datagrams dropped by this host's receive buffer.",
            status.local_drop_count,
        ),
        render_scalar(
            "fades_total",
            "Gaps in reception of at least 80 ms.",
            link.fade_count,
        ),
        render_scalar(
            "sent_packets_total",
            "Packets sent on the uplink.",
            link.sent_packet_count,
        ),
        render_scalar(
            "echoes_total",
            "Own packets received back.",
            link.echo_count,
        ),
        render_scalar(
            "collisions_total",
            "Other stations' packets in this station's slot.",
            link.collision_count,
        ),
        render_scalar(
            "echo_delay_seconds",
            "Channel delay of the newest echo.",
            link.echo_delay_ms.unwrap_or(f64::NAN) / 1e3,
        ),
        render_scalar(
            "silence_seconds",
            "Time since the last accepted packet.",
            link.silence_ms
                .map_or(f64::NAN, |silence_ms| silence_ms as f64 / 1e3),
        ),
        render_recording(status.recording.unwrap_or_default()),
        render_files(files),
    ]
    .concat()
}

fn render_files(files: &FilesView) -> String {
    let incoming = files.incoming.iter();
    [
        render_scalar(
            "files_used_bytes",
            "Size of the received and the incomplete files.",
            files.used_bytes,
        ),
        render_scalar(
            "files_quota_bytes",
            "Limit on that size.",
            files.quota_bytes,
        ),
        render_scalar(
            "files_missing_bytes",
            "Bytes that the incomplete files still lack.",
            incoming
                .map(|file| file.size_bytes - file.received_bytes)
                .sum::<u64>(),
        ),
        render_scalar(
            "files_outgoing",
            "Files that this station is sending or waiting to send.",
            files
                .outgoing
                .iter()
                .filter(|file| file.is_active())
                .count(),
        ),
    ]
    .concat()
}

fn render_recording(stats: RecordingStats) -> String {
    let (lesson, missing) = (stats.lesson, stats.lesson.missing_bytes);
    [
        render_scalar(
            "recording_written_bytes_total",
            "Bytes written to the logs and the Matroska files.",
            stats.written_bytes,
        ),
        render_scalar(
            "recording_dropped_frames_total",
            "Frames not recorded because the disk was too slow or failed.",
            stats.dropped_frame_count,
        ),
        render_scalar(
            "recording_backlog_seconds",
            "Age of the oldest frame that is not yet synchronized to the disk.",
            stats.backlog_ms as f64 / 1e3,
        ),
        render_family(
            "lesson_missing_bytes",
            "Gaps in the logs of the newest seminar.",
            "layer",
            [
                ("base", missing.base),
                ("screen", missing.screen),
                ("camera", missing.camera),
            ],
        ),
        render_scalar(
            "lesson_repair_progress_ratio",
            "Share of the repair of those gaps that has arrived.",
            lesson.repair_progress,
        ),
        render_scalar(
            "lesson_repaired_bytes_total",
            "Bytes that repair has restored.",
            lesson.repaired_bytes,
        ),
        render_scalar(
            "lesson_repair_read_bytes_total",
            "Bytes read from the logs to send and to solve repair.",
            lesson.repair_read_bytes,
        ),
        render_scalar(
            "lesson_sent_repair_packets_total",
            "Repair packets built for sending.",
            lesson.sent_repair_packet_count,
        ),
    ]
    .concat()
}

fn render_packet_counts(link: &LinkStats) -> String {
    let slots = Slot::ALL.map(|slot| (slot, link.slots[slot.index()]));
    let received_counts = slots.map(|(slot, stats)| (slot, stats.received_packet_count));
    let lost_counts = slots.map(|(slot, stats)| (slot, stats.lost_packet_count));
    let rejected_counts = [
        ("truncated", link.rejected.truncated),
        ("oversized", link.rejected.oversized),
        ("malformed", link.rejected.malformed),
        ("newer_version", link.rejected.newer_version),
        ("older_version", link.rejected.older_version),
        ("unsupported", link.rejected.unsupported),
        ("wrong_key", link.rejected.unauthenticated),
        ("replayed", link.rejected.replayed),
    ];
    [
        render_family(
            "received_packets_total",
            "Accepted packets.",
            "slot",
            received_counts,
        ),
        render_family(
            "missing_packets_total",
            "Gaps in sequence numbers, local drops included.",
            "slot",
            lost_counts,
        ),
        render_family(
            "rejected_packets_total",
            "Dropped datagrams.",
            "reason",
            rejected_counts,
        ),
    ]
    .concat()
}

fn render_header(name: &str, help: &str) -> String {
    let metric_type = if name.ends_with("_total") {
        "counter"
    } else {
        "gauge"
    };
    format!("# HELP lectern_{name} {help}\n# TYPE lectern_{name} {metric_type}\n")
}

fn render_scalar(name: &str, help: &str, value: impl Display) -> String {
    format!("{}lectern_{name} {value}\n", render_header(name, help))
}

fn render_family(
    name: &str,
    help: &str,
    label: &str,
    samples: impl IntoIterator<Item = (impl Display, u64)>,
) -> String {
    let lines = samples
        .into_iter()
        .map(|(key, value)| format!("lectern_{name}{{{label}=\"{key}\"}} {value}\n"));
    std::iter::once(render_header(name, help))
        .chain(lines)
        .collect()
}
