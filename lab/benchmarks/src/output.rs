//! The comparison table and the plot.

use std::path::Path;

use anyhow::Result;
use lectern_check::{Distribution, Metrics};
use plotters::prelude::*;

/// The metric, heading and number of decimals of each column.
const COLUMNS: [(&str, &str, usize); 8] = [
    ("screen_delay_p99_ms", "Screen p99 ms", 0),
    ("screen_delay_p50_ms", "p50 ms", 0),
    ("screen_delay_max_ms", "Max ms", 0),
    ("screen_psnr_db", "Screen dB", 1),
    ("video_loss_percent", "Video loss %", 2),
    ("video_psnr_db", "Video dB", 1),
    ("video_kbps", "Video kbit/s", 0),
    ("audio_loss_percent", "Audio loss %", 2),
];
const COLORS: [RGBColor; 4] = [
    RGBColor(0, 94, 184),
    RGBColor(213, 94, 0),
    RGBColor(0, 140, 100),
    RGBColor(170, 90, 160),
];
const MAX_PLOTTED_DELAY_MS: f64 = 2500.0;
const MIN_PLOTTED_PERCENT: f64 = 0.1;

/// The result of one system on one seed.
pub struct Outcome {
    pub system: String,
    pub seed: u64,
    pub metrics: Metrics,
    pub screen_delay: Distribution,
}

/// Prints a Markdown table with a row for each outcome.
pub fn print_table(outcomes: &[Outcome]) {
    println!(
        "| {:30} | Seed | {} |",
        "System",
        COLUMNS.map(|(_, heading, _)| heading).join(" | ")
    );
    println!(
        "|{:-<32}|-----:|{}:|",
        "",
        COLUMNS
            .map(|(_, heading, _)| "-".repeat(heading.len() + 1))
            .join(":|")
    );
    for outcome in outcomes {
        let cells = COLUMNS.map(|(name, heading, decimal_count)| {
            let value = outcome
                .metrics
                .get(name)
                .copied()
                .flatten()
                .unwrap_or(f64::NAN);
            format!("{value:width$.decimal_count$}", width = heading.len())
        });
        println!(
            "| {:30} | {:4} | {} |",
            outcome.system,
            outcome.seed,
            cells.join(" | ")
        );
    }
}

/// Plots the share of screen changes that took longer than each delay, one line for each outcome.
pub fn draw_plot(outcomes: &[Outcome], path: &Path) -> Result<()> {
    std::fs::create_dir_all(path.parent().unwrap_or(Path::new(".")))?;
    let area = SVGBackend::new(path, (900, 520)).into_drawing_area();
    area.fill(&WHITE)?;
    let mut chart = ChartBuilder::on(&area)
        .caption("Screen delay in rain", ("sans-serif", 26))
        .margin(24)
        .x_label_area_size(48)
        .y_label_area_size(70)
        .build_cartesian_2d(
            0.0..MAX_PLOTTED_DELAY_MS,
            (MIN_PLOTTED_PERCENT..100.0).log_scale(),
        )?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(("sans-serif", 17))
        .x_desc("Delay from capture to output (ms), including 270 ms of satellite delay")
        .y_desc("Screen changes that took longer")
        .x_label_formatter(&|delay_ms| format!("{delay_ms:.0}"))
        .y_label_formatter(&|percent| format!("{}%", *percent as f32))
        .draw()?;
    for (seed_index, seed_outcomes) in outcomes
        .chunk_by(|left, right| left.seed == right.seed)
        .enumerate()
    {
        for (outcome, color) in seed_outcomes.iter().zip(COLORS) {
            let points = outcome
                .screen_delay
                .percentiles_ms
                .iter()
                .map(|&(percent, delay_ms)| (delay_ms.min(MAX_PLOTTED_DELAY_MS), 100.0 - percent));
            let style = color.stroke_width(2);
            let series = chart.draw_series(LineSeries::new(
                points.filter(|&(_, percent)| percent > 0.99 * MIN_PLOTTED_PERCENT),
                style,
            ))?;
            if seed_index == 0 {
                series
                    .label(&outcome.system)
                    .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
            }
        }
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperRight)
        .label_font(("sans-serif", 17))
        .background_style(WHITE)
        .border_style(BLACK)
        .draw()?;
    Ok(area.present()?)
}
