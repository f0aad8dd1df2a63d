//! Shows the elapsed scenario time: as a bar on a terminal, otherwise as ten log lines.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

const LOG_LINE_COUNT: u32 = 10;

/// The progress display of one run.
pub struct Progress {
    bar: ProgressBar,
    duration: Duration,
    logged_line_count: u32,
}

impl Progress {
    /// Creates the display for a scenario that lasts `duration`.
    pub fn new(duration: Duration) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} s")
            .expect("the template is valid");
        Self {
            bar: ProgressBar::new(duration.as_secs()).with_style(style),
            duration,
            logged_line_count: 0,
        }
    }

    /// Shows that `elapsed` of the scenario has been played.
    pub fn show_elapsed(&mut self, elapsed: Duration) {
        self.bar.set_position(elapsed.as_secs());
        if self.bar.is_hidden()
            && elapsed >= self.duration * self.logged_line_count / LOG_LINE_COUNT
        {
            self.logged_line_count += 1;
            tracing::info!(
                "played {} of {} s",
                elapsed.as_secs(),
                self.duration.as_secs()
            );
        }
    }
}
