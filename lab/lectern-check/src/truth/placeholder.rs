//! The pictures that a sender showed in place of pages that were not ready.

use lectern_trace::{Micros, SECOND};

use crate::terms::FRESHNESS_LIMIT;
use crate::time_set::{FOREVER, Span, TimeSet};

/// No page renders for longer, so no placeholder is current for longer.
const MAX_RENDERING_TIME: Micros = 60 * SECOND;

/// A command of the runner that turned a page.
#[derive(Clone, Debug)]
pub struct PageTurn {
    /// The time from the command until its response.
    pub span: Span,
    pub page_index: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Placeholder {
    /// The capture times of its frames.
    pub span: Span,
    /// The page that it names.
    page_index: usize,
    /// When it stopped being current, unless a later screen change came first.
    pub replacement_time: Micros,
}

/// The placeholders of one process, in order.
#[derive(Clone, Debug, Default)]
pub struct Placeholders(Vec<Placeholder>);

impl Placeholders {
    /// Takes the next logged screen change. Returns whether it is a placeholder or the page that ends
    /// one, neither of which is a new change: the audience has been waiting since the turn.
    pub fn absorb_change(&mut self, capture_time: Micros, descriptor: &str) -> bool {
        let mut fields = descriptor.split(':');
        let kind = fields.next();
        let mut is_awaited_page = false;
        if let Some(previous) = self.0.last_mut().filter(|last| last.span.end == FOREVER) {
            previous.span.end = capture_time;
            previous.replacement_time = previous.replacement_time.min(capture_time);
            is_awaited_page = matches!(kind, Some("page" | "image"));
        }
        let index_field = fields.nth(1).filter(|_| kind == Some("placeholder"));
        let page_index = index_field.and_then(|field| field.parse().ok());
        self.0.extend(page_index.map(|page_index| Placeholder {
            span: capture_time..FOREVER,
            page_index,
            replacement_time: capture_time + MAX_RENDERING_TIME,
        }));
        page_index.is_some() || is_awaited_page
    }

    /// Ends each placeholder at the first recent turn after the last one to its page.
    ///
    /// Returns the times of those that follow no turn, as when a deck opens. They are screen changes.
    pub fn match_turns(&mut self, turns: &[PageTurn]) -> Vec<Micros> {
        let mut change_times = Vec::new();
        for placeholder in &mut self.0 {
            let time = placeholder.span.start;
            let is_recent =
                |turn: &&PageTurn| (time - FRESHNESS_LIMIT..time).contains(&turn.span.start);
            let mut recent_turns = turns.iter().rev().filter(is_recent).peekable();
            change_times.extend(recent_turns.peek().is_none().then_some(time));
            let other_turns =
                recent_turns.take_while(|turn| turn.page_index != Some(placeholder.page_index));
            if let Some(turn) = other_turns.last() {
                placeholder.replacement_time = turn.span.start;
            }
        }
        change_times
    }

    /// Returns the placeholder that the frame of `capture_time` shows, if any.
    pub fn find_placeholder(&self, capture_time: Micros) -> Option<&Placeholder> {
        (self.0.iter()).find(|placeholder| placeholder.span.contains(&capture_time))
    }

    /// Counts those that began in `times`.
    pub fn count_within(&self, times: &TimeSet) -> usize {
        (self
            .0
            .iter()
            .filter(|placeholder| times.contains(placeholder.span.start)))
        .count()
    }
}
