//! The SVG charts of the HTML report.

use std::collections::{BTreeMap, BTreeSet};

use lectern_trace::StationIndex;
use lectern_types::Slot;
use maud::{Markup, html};

use super::{Distribution, FaultEntry, HolderEntry, Report};

const MAX_FAULT_ROW_COUNT: usize = 12;
const TIMELINE_WIDTH: f64 = 1100.0;
const ROW_LABEL_WIDTH: f64 = 120.0;
const ROW_HEIGHT: f64 = 34.0;
const BAR_HEIGHT: f64 = 26.0;
const FAULT_STRIP_HEIGHT: f64 = 7.0;
const CHARACTER_WIDTH: f64 = 7.5;
const AXIS_LABEL_GAP: f64 = 8.0;
const PLOT_WIDTH: f64 = 520.0;
const PLOT_HEIGHT: f64 = 180.0;
/// The percentile axis is logarithmic in the tail. The maximum is drawn at this many nines.
const MAX_NINES: f64 = 3.5;

/// A linear map from 0..`max_value` to `start`..`end` in SVG units.
#[derive(Clone, Copy)]
struct Axis {
    max_value: f64,
    start: f64,
    end: f64,
}

impl Axis {
    fn project(self, value: f64) -> f64 {
        let position =
            self.start + (self.end - self.start) * (value / self.max_value).clamp(0.0, 1.0);
        (position * 10.0).round() / 10.0
    }

    /// Iterates over at most `max_count` round values after 0, each with its position.
    fn iter_ticks(self, max_count: u32) -> impl Iterator<Item = (f64, f64)> {
        let min_step = (self.max_value / f64::from(max_count)).max(1.0);
        let steps =
            [1.0, 2.0, 5.0, 10.0].map(|factor| factor * 10f64.powf(min_step.log10().floor()));
        let step = steps
            .into_iter()
            .find(|&step| step >= min_step)
            .unwrap_or(min_step);
        let values = (0..=max_count).map(move |index| f64::from(index) * step);
        values
            .filter(move |&value| value <= self.max_value)
            .map(move |value| (value, self.project(value)))
    }
}

/// Draws the holders of each role, the scripted faults and the violations over time.
pub fn render_timeline(report: &Report) -> Markup {
    let axis = Axis {
        max_value: report.duration_s.max(1.0),
        start: ROW_LABEL_WIDTH,
        end: TIMELINE_WIDTH - 24.0,
    };
    let rows = list_timeline_rows(report, axis);
    let height = rows.len() as f64 * ROW_HEIGHT;
    html! {
        svg viewBox={ "0 0 " (TIMELINE_WIDTH) " " (height + 20.0) } role="img" aria-label="Slot timeline" {
            @for (time_s, x) in axis.iter_ticks(12) {
                line.grid x1=(x) x2=(x) y2=(height) {}
                text x=(x) y=(height + 14.0) text-anchor="middle" { (time_s) " s" }
            }
            @for (index, (label, content)) in rows.iter().enumerate() {
                g transform={ "translate(0 " (index as f64 * ROW_HEIGHT) ")" } {
                    text y="18" { (label) }
                    (render_bar(axis, (0.0, axis.max_value), "track", BAR_HEIGHT, label))
                    (content)
                }
            }
        }
    }
}

fn list_timeline_rows(report: &Report, axis: Axis) -> Vec<(String, Markup)> {
    let role_rows = Slot::ALL.map(Some).into_iter().chain([None]).map(|slot| {
        let holders = report.tenures.iter().filter(|holder| holder.slot == slot);
        let label = slot.map_or("Presenter".to_owned(), |slot| format!("Slot {slot}"));
        (
            label,
            html! { @for holder in holders { (render_holder(axis, holder, &report.faults)) } },
        )
    });
    let fault_rows = list_fault_rows(report, axis);
    let markers = html! {
        @for violation in &report.violations {
            (render_bar(axis, (violation.time_s, violation.time_s), "violation", BAR_HEIGHT, &violation.message))
        }
    };
    let violation_row = (!report.violations.is_empty()).then(|| ("Violations".to_owned(), markers));
    role_rows.chain(fault_rows).chain(violation_row).collect()
}

/// Draws a holder, with its own faults as a strip along the lower edge.
fn render_holder(axis: Axis, holder: &HolderEntry, faults: &[FaultEntry]) -> Markup {
    let HolderEntry {
        station,
        ref name,
        start_s,
        end_s,
        ..
    } = *holder;
    let width = axis.project(end_s) - axis.project(start_s);
    let label = [name.clone(), station.to_string()]
        .into_iter()
        .find(|label| (label.chars().count() + 1) as f64 * CHARACTER_WIDTH < width);
    let own_faults = faults
        .iter()
        .filter(|fault| fault.station == station && fault.start_s < end_s && fault.end_s > start_s);
    html! {
        g style={ "--hue:" (choose_hue(station)) } {
            (render_bar(axis, (start_s, end_s), "grant", BAR_HEIGHT, &format!("{name}: {start_s:.2} to {end_s:.2} s")))
            @for fault in own_faults {
                (render_fault(axis, fault, (fault.start_s.max(start_s), fault.end_s.min(end_s)), FAULT_STRIP_HEIGHT))
            }
            @if let Some(label) = label { text.holder x=(axis.project(start_s) + 4.0) y="16" { (label) } }
        }
    }
}

/// Spreads consecutive stations over the green to violet hues, which no fault uses.
fn choose_hue(station: StationIndex) -> u32 {
    130 + (80 + station % 150 * 57) % 150
}

/// Returns one row for each station with faults, and more where its faults overlap.
/// Holders come first. The last row has the faults for which there is no room.
fn list_fault_rows(report: &Report, axis: Axis) -> Vec<(String, Markup)> {
    let holders = BTreeSet::from_iter(report.tenures.iter().map(|holder| holder.station));
    let mut lanes = BTreeMap::<_, Vec<Vec<&FaultEntry>>>::new();
    for fault in &report.faults {
        let key = (!holders.contains(&fault.station), fault.station);
        let station_lanes = lanes.entry(key).or_default();
        let has_room = |lane: &&mut Vec<&FaultEntry>| lane[lane.len() - 1].end_s <= fault.start_s;
        match station_lanes.iter_mut().find(has_room) {
            Some(lane) => lane.push(fault),
            None => station_lanes.push(vec![fault]),
        }
    }
    let mut lanes = lanes.into_values().flatten();
    let mut rows = Vec::from_iter(lanes.by_ref().take(MAX_FAULT_ROW_COUNT).map(|lane| {
        let bars = html! {
            @for fault in &lane {
                (render_fault(axis, fault, (fault.start_s, fault.end_s), BAR_HEIGHT))
                @let (x, label) = (axis.project(fault.start_s), &fault.description);
                @if axis.project(fault.end_s) - x > label.len() as f64 * CHARACTER_WIDTH {
                    text.fault x=(x + 4.0) y="17" { (label) }
                }
            }
        };
        (format!("Station {}", lane[0].station), bars)
    }));
    let others = Vec::from_iter(lanes.flatten());
    if !others.is_empty() {
        let bars = html! {
            @for fault in &others { (render_fault(axis, fault, (fault.start_s, fault.end_s), BAR_HEIGHT)) }
        };
        rows.push((format!("{} more faults", others.len()), bars));
    }
    rows
}

/// Draws the part `span_s` of `fault`.
fn render_fault(axis: Axis, fault: &FaultEntry, span_s: (f64, f64), height: f64) -> Markup {
    let FaultEntry {
        station,
        description,
        start_s,
        end_s,
        ..
    } = fault;
    let title = format!("station {station}, {description}: {start_s:.2} to {end_s:.2} s");
    render_bar(axis, span_s, &fault.kind.to_string(), height, &title)
}

fn render_bar(
    axis: Axis,
    (start_s, end_s): (f64, f64),
    class: &str,
    height: f64,
    title: &str,
) -> Markup {
    let x = axis.project(start_s);
    let width = format!("{:.1}", (axis.project(end_s) - x).max(2.0));
    html! { rect class=(class) x=(x) y=(BAR_HEIGHT - height) width=(width) height=(height) rx="2" { title { (title) } } }
}

/// Plots each percentile's value, on an axis that magnifies the tail.
pub fn render_distribution(distribution: &Distribution) -> Markup {
    let max_ms = distribution
        .percentiles_ms
        .last()
        .map_or(0.0, |&(_, value)| value);
    let y_axis = Axis {
        max_value: (1.1 * max_ms).max(1.0),
        start: PLOT_HEIGHT,
        end: 12.0,
    };
    let max_label_length = format!("{:.0} ms", y_axis.max_value).len();
    let x_axis = Axis {
        max_value: MAX_NINES,
        start: (max_label_length + 1) as f64 * CHARACTER_WIDTH + AXIS_LABEL_GAP,
        end: PLOT_WIDTH - 20.0,
    };
    let project_percent = |percent: f64| x_axis.project(-(1.0 - percent / 100.0).log10());
    let points = distribution.percentiles_ms.iter();
    let path = String::from_iter(points.clone().map(|&(percent, value)| {
        format!("{},{} ", project_percent(percent), y_axis.project(value))
    }));
    html! {
        svg viewBox={ "0 0 " (PLOT_WIDTH) " " (PLOT_HEIGHT + 22.0) } role="img" aria-label="Percentiles" {
            @for (value, y) in y_axis.iter_ticks(6) {
                line.grid x1=(x_axis.start) x2=(x_axis.end) y1=(y) y2=(y) {}
                text x=(x_axis.start - AXIS_LABEL_GAP) y=(y + 4.0) text-anchor="end" { (value) " ms" }
            }
            polygon.area points={ (path) (x_axis.end) "," (PLOT_HEIGHT) " " (x_axis.start) "," (PLOT_HEIGHT) } {}
            polyline.curve points=(path) {}
            @for &(percent, value) in points.filter(|(percent, _)| [50.0, 90.0, 99.0, 99.9, 100.0].contains(percent)) {
                @let (x, y) = (project_percent(percent), y_axis.project(value));
                circle cx=(x) cy=(y) r="3" {}
                text.value x=(x) y=(y - 8.0) text-anchor="middle" { (value.round()) }
                text x=(x) y=(PLOT_HEIGHT + 17.0) text-anchor="middle" { @if percent < 100.0 { "p" (percent) } @else { "max" } }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn y_axis_labels_fit_left_of_the_plot() {
        for max_ms in [5.0, 950.0, 10_000.0, 1_000_000.0] {
            let distribution = Distribution {
                sample_count: 1,
                percentiles_ms: vec![(100.0, max_ms)],
            };
            let svg = render_distribution(&distribution).into_string();
            let (prefix, _) = svg.rsplit_once(" ms</text>").unwrap();
            let (_, element) = prefix.rsplit_once("<text x=\"").unwrap();
            let right_edge: f64 = element.split_once('"').unwrap().0.parse().unwrap();
            let label_length = element.split_once('>').unwrap().1.len() + " ms".len();
            // A digit of DejaVu Sans, a wide system font, takes 7.7 units at this size.
            assert!(right_edge >= label_length as f64 * 7.7, "{element}");
        }
    }
}
