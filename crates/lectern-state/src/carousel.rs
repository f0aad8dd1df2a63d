//! Shares a holder's state rate between its items, so that each meets the limit of `state_sync`.

use std::time::Duration;

use lectern_types::{LocalTime, SeminarId};
use lectern_wire::state::{Item, ItemKind};

use crate::budget::{Budget, get_send_duration};
use crate::encoder::ItemEncoder;

/// The part of the rate that items never reserve. It carries 10 summaries per second.
const MIN_SUMMARY_RATE_BPS: u64 = 6_000;
/// The rates to which a long cycle is stretched, unless that would exceed the cycle's deadline.
const RECTANGLE_RATE_BPS: u64 = 16_000;
const COLD_RATE_BPS: u64 = 60_000;
/// The rate at which the acknowledgements and the replies each repeat, as far as the other items leave it.
const BACKGROUND_RATE_BPS: u64 = 32_000;
/// The reserved cycle of the acknowledgements and of the replies. An answer is acknowledged within 25 s.
const BACKGROUND_DEADLINE: Duration = Duration::from_secs(18);
/// The cycle of the acknowledgements during a first transfer. Counting 150 of them takes up to 13 s of the 25.
const ANSWER_TRANSFER_DEADLINE: Duration = Duration::from_secs(9);
/// The least rate that each of them reserves, which shortens the cycle of a short list.
const MIN_BACKGROUND_RATE_BPS: u64 = 600;
/// What summaries keep while the budget is saturated: five per second, with a pointer and a poll.
const SATURATED_SUMMARY_RATE_BPS: u64 = 3_600;
/// The cycle of the rectangles at that time, which leaves a channel delay of their 3 s.
const SATURATED_RECTANGLE_CYCLE: Duration = Duration::from_millis(2500);
const MIN_CYCLE: Duration = Duration::from_millis(1500);
/// The deadline of the cold cycle, as a constant plus the time of its text at a rate. `state_sync`
/// allows 3 s and 4,000 bytes/s, and the difference covers both hops of a question. That rate and
/// [`COLD_RATE_BPS`] shrink with the slot.
const COLD_DEADLINE_BASE: Duration = Duration::from_secs(2);
const COLD_DEADLINE_TEXT_BPS: u64 = 8 * 4200;
/// The lateness of an item's symbol, behind other packets, that does not stretch the item's cycle.
const MAX_CYCLE_LAG: Duration = Duration::from_millis(250);

fn get_rate_bps(byte_count: usize, duration: Duration) -> u64 {
    byte_count as u64 * 8_000_000 / duration.as_micros() as u64
}

/// Returns the bytes of `item` that extend the limit of `state_sync`.
fn count_text_bytes(item: &Item) -> usize {
    match item {
        Item::Rectangles(..) | Item::Acknowledgements(_) | Item::Replies(_) => 0,
        Item::Labels(labels) => labels.iter().map(String::len).sum(),
        Item::Description(text) => text.len(),
        // The title is the first line of a description, which already counts if it is the holder's.
        Item::TitleAndPoll(_) => 0,
        Item::Queue(queue) => queue
            .questions
            .iter()
            .map(|listed| listed.value.text.len())
            .sum(),
        Item::Submission(submission) => {
            let questions = submission.questions.iter();
            questions.map(|question| question.value.text.len()).sum()
        }
    }
}

/// Which cycle an item repeats in. A background item also repeats in the rate that others leave.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Rectangles,
    Cold,
    Background,
}

#[derive(Debug)]
struct Entry {
    encoder: ItemEncoder,
    /// The period of the item's reserved symbols.
    symbol_interval: Duration,
    /// When the last reserved symbol was due. A change does not move it.
    last_due_time: LocalTime,
    last_send_time: LocalTime,
    /// Whether this version's value was set during the first transfer of the previous one.
    is_early_replacement: bool,
    /// A description that waits for the end of this version's first transfer, and until when at most.
    deferred_item: Option<(Item, LocalTime)>,
}

impl Entry {
    /// Replaces the value. A description that keeps being replaced would never arrive, so the second
    /// early replacement in a row waits for the first transfer, for up to `max_delay`.
    fn set_item(&mut self, now: LocalTime, item: Item, max_delay: Duration) {
        let is_early = self.encoder.is_transfer_in_progress();
        if let (Item::Description(old), Item::Description(new)) = (self.encoder.item(), &item)
            && is_early
            && self.is_early_replacement
        {
            // The limit of a shorter text is shorter.
            let deadline = now + max_delay.mul_f64((new.len() as f64 / old.len() as f64).min(1.0));
            let old_deadline = self.deferred_item.take().map(|(_, deadline)| deadline);
            self.deferred_item = Some((item, old_deadline.unwrap_or(deadline).min(deadline)));
        } else {
            (self.is_early_replacement, self.deferred_item) = (is_early, None);
            self.encoder.set_item(item);
        }
    }

    fn apply_deferred_item(&mut self, now: LocalTime) {
        let is_complete = !self.is_in_first_transfer();
        let is_due = |(_, deadline): &mut (Item, LocalTime)| is_complete || *deadline <= now;
        if let Some((item, _)) = self.deferred_item.take_if(is_due) {
            self.encoder.set_item(item);
        }
    }

    fn get_due_time(&self) -> LocalTime {
        self.last_due_time + self.symbol_interval
    }

    /// Returns when a background item takes an unreserved symbol.
    fn get_background_due_time(&self) -> Option<LocalTime> {
        (self.get_class() == Class::Background).then(|| {
            let cycle = get_send_duration(self.get_cycle_bytes(), BACKGROUND_RATE_BPS);
            self.last_send_time
                + cycle.max(MIN_CYCLE) / self.encoder.get_cycle_symbol_count() as u32
        })
    }

    /// Returns what a background item reserves of `item_rate_bps`. Both together leave half of it.
    fn get_background_rate_bps(&self, item_rate_bps: u64) -> u64 {
        let (max_rate_bps, deadline) = match self.encoder.item().kind() {
            ItemKind::Acknowledgements if self.is_in_first_transfer() => {
                (item_rate_bps / 3, ANSWER_TRANSFER_DEADLINE)
            }
            ItemKind::Acknowledgements => (item_rate_bps / 3, BACKGROUND_DEADLINE),
            ItemKind::Replies => (item_rate_bps / 6, BACKGROUND_DEADLINE),
            _ => return 0,
        };
        // A longer list may be waiting for the transfer of this one.
        let cycle_bytes = (self.get_cycle_bytes()).max(self.encoder.get_pending_cycle_bytes());
        get_rate_bps(cycle_bytes, deadline)
            .max(MIN_BACKGROUND_RATE_BPS)
            .min(max_rate_bps)
    }

    fn get_class(&self) -> Class {
        match self.encoder.item().kind() {
            ItemKind::Rectangles => Class::Rectangles,
            ItemKind::Acknowledgements | ItemKind::Replies => Class::Background,
            _ => Class::Cold,
        }
    }

    fn get_cycle_bytes(&self) -> usize {
        self.encoder.get_cycle_bytes()
    }

    fn is_in_first_transfer(&self) -> bool {
        self.encoder.get_first_transfer_bytes() > 0
    }
}

/// Reserves evenly spaced symbols for each item, so that any one cycle delivers all of them.
///
/// Whatever rate the summaries and those symbols leave goes to the first transfer of a change.
#[derive(Debug)]
pub(crate) struct Carousel {
    entries: Vec<Entry>,
    /// The last version of each item that has no entry.
    versions: [u32; ItemKind::ALL.len()],
    pub budget: Budget,
    state_rate_bps: u64,
    reserved_rate_bps: u64,
    /// The time by which the cold cycle is shorter than its deadline.
    cold_slack: Duration,
}

impl Carousel {
    pub(crate) fn new(now: LocalTime) -> Self {
        let budget = Budget::new(now);
        Self {
            entries: Vec::new(),
            versions: Default::default(),
            state_rate_bps: budget.get_state_rate_bps(0),
            budget,
            reserved_rate_bps: 0,
            cold_slack: Duration::ZERO,
        }
    }

    pub(crate) fn get_max_version(&self) -> u32 {
        let versions = self.entries.iter().map(|entry| entry.encoder.version());
        versions.chain(self.versions).fold(0, u32::max)
    }

    /// Starts every item after `version`. The carousel must have no item yet.
    pub(crate) fn skip_versions(&mut self, version: u32) {
        self.versions.fill(version);
    }

    /// Replaces the value of an item. An empty item is not sent.
    pub(crate) fn set_item(&mut self, now: LocalTime, item: &Item) {
        if item.is_empty() {
            return self.remove_item(item.kind());
        }
        let version = self.versions[item.kind() as usize];
        let is_same_kind = |entry: &Entry| entry.encoder.item().kind() == item.kind();
        match self.entries.iter().position(is_same_kind) {
            Some(index) => self.entries[index].set_item(now, item.clone(), self.cold_slack),
            None => self.entries.push(Entry {
                encoder: ItemEncoder::new(
                    item.clone(),
                    version.wrapping_add(1),
                    self.budget.get_max_symbol_bytes(),
                ),
                symbol_interval: Duration::ZERO,
                last_due_time: now,
                last_send_time: now,
                is_early_replacement: false,
                deferred_item: None,
            }),
        }
        self.reserve_rates();
    }

    pub(crate) fn remove_item(&mut self, kind: ItemKind) {
        for entry in (self.entries).extract_if(.., |entry| entry.encoder.item().kind() == kind) {
            self.versions[kind as usize] = entry.encoder.version();
        }
        self.reserve_rates();
    }

    pub(crate) fn set_slot_rate(&mut self, slot_rate_kbps: u32) {
        self.budget.set_slot_rate(slot_rate_kbps);
        for entry in &mut self.entries {
            entry.encoder.max_symbol_bytes = self.budget.get_max_symbol_bytes();
        }
        self.reserve_rates();
    }

    /// Returns the rate that summaries may take without stretching a cycle.
    pub(crate) fn get_unreserved_rate_bps(&self) -> u64 {
        self.state_rate_bps - self.reserved_rate_bps
    }

    /// Charges a state packet with `body_bytes` to the rate limit.
    pub(crate) fn record_packet(&mut self, now: LocalTime, body_bytes: usize) {
        self.budget
            .record_state_packet(now, body_bytes, self.state_rate_bps);
        self.reserve_rates();
    }

    pub(crate) fn poll_timeout(&self) -> Option<LocalTime> {
        let ready_time = self.budget.get_ready_time(self.get_max_packet_bytes());
        let get_send_time = |entry: &Entry| {
            if entry.is_in_first_transfer() {
                ready_time
            } else {
                let due_times = entry.get_background_due_time().into_iter();
                (due_times.fold(entry.get_due_time(), LocalTime::min)).max(ready_time)
            }
        };
        self.entries.iter().map(get_send_time).min()
    }

    /// Returns the reserved symbol that is most overdue, or else a symbol of the first transfer
    /// that is nearest to its end, or else a background symbol.
    pub(crate) fn poll_body(
        &mut self,
        now: LocalTime,
        seminar_id: Option<SeminarId>,
    ) -> Option<Vec<u8>> {
        if self.poll_timeout()? > now {
            return None;
        }
        let find_due_index = |get_due_time: fn(&Entry) -> Option<LocalTime>| {
            let entries = self.entries.iter().enumerate();
            entries
                .filter_map(|(index, entry)| Some((get_due_time(entry)?, index)))
                .min()
                .and_then(|(due_time, index)| (due_time <= now).then_some(index))
        };
        let entries = self.entries.iter().enumerate();
        let transfer_index = entries
            .filter(|(_, entry)| entry.is_in_first_transfer())
            .min_by_key(|(_, entry)| entry.encoder.get_first_transfer_bytes())
            .map(|(index, _)| index);
        let index = find_due_index(|entry| Some(entry.get_due_time()))
            .or(transfer_index)
            .or(find_due_index(Entry::get_background_due_time))?;
        let entry = &mut self.entries[index];
        entry.last_send_time = now;
        let body = entry.encoder.poll_hint().unwrap_or_else(|| {
            if entry.get_due_time() <= now {
                entry.last_due_time = entry.get_due_time().max(now - MAX_CYCLE_LAG);
            }
            entry.encoder.encode_next_symbol(seminar_id)
        });
        (self.entries.iter_mut()).for_each(|entry| entry.apply_deferred_item(now));
        self.record_packet(now, body.len());
        Some(body)
    }

    fn get_max_packet_bytes(&self) -> usize {
        let packet_sizes = self
            .entries
            .iter()
            .map(|entry| entry.encoder.get_packet_bytes());
        packet_sizes.max().unwrap_or(0)
    }

    /// Sets the cycle of each item from the current sizes.
    fn reserve_rates(&mut self) {
        let (mut rectangle_bytes, mut cold_bytes, mut background_bytes) = (0, 0, 0);
        let mut text_bytes = 0;
        for entry in &self.entries {
            match entry.get_class() {
                Class::Rectangles => rectangle_bytes += entry.get_cycle_bytes(),
                Class::Cold => cold_bytes += entry.get_cycle_bytes(),
                Class::Background => background_bytes += entry.get_cycle_bytes(),
            }
            text_bytes += count_text_bytes(entry.encoder.item());
        }
        let text_rate_bps = self.budget.scale_to_slot(COLD_DEADLINE_TEXT_BPS);
        let deadline = COLD_DEADLINE_BASE + get_send_duration(text_bytes, text_rate_bps);
        let (mut rectangle_cycle, mut cold_cycle, mut shared_rate_bps) = Default::default();
        for (is_saturated, summary_rate_bps, min_rectangle_cycle) in [
            (false, MIN_SUMMARY_RATE_BPS, MIN_CYCLE),
            (true, SATURATED_SUMMARY_RATE_BPS, SATURATED_RECTANGLE_CYCLE),
        ] {
            self.budget.is_saturated = is_saturated;
            self.state_rate_bps = self.budget.get_state_rate_bps(self.get_max_packet_bytes());
            shared_rate_bps = self.state_rate_bps - summary_rate_bps;
            let background_rate_bps: u64 = (self.entries.iter())
                .map(|entry| entry.get_background_rate_bps(shared_rate_bps))
                .sum();
            let item_rate_bps = shared_rate_bps - background_rate_bps;
            rectangle_cycle = get_send_duration(
                rectangle_bytes,
                RECTANGLE_RATE_BPS.min(item_rate_bps * 2 / 3),
            )
            .max(min_rectangle_cycle);
            let rectangle_rate_bps = get_rate_bps(rectangle_bytes, rectangle_cycle);
            cold_cycle = get_send_duration(cold_bytes, self.budget.scale_to_slot(COLD_RATE_BPS))
                .clamp(MIN_CYCLE, deadline)
                .max(get_send_duration(
                    cold_bytes,
                    item_rate_bps - rectangle_rate_bps,
                ));
            self.reserved_rate_bps =
                background_rate_bps + rectangle_rate_bps + get_rate_bps(cold_bytes, cold_cycle);
            if cold_cycle <= deadline
                && get_rate_bps(background_bytes, BACKGROUND_DEADLINE) <= shared_rate_bps
            {
                break;
            }
        }
        self.cold_slack = deadline.saturating_sub(cold_cycle);
        for entry in &mut self.entries {
            let cycle = match entry.get_class() {
                Class::Rectangles => rectangle_cycle,
                Class::Cold => cold_cycle,
                Class::Background => {
                    let rate_bps = entry.get_background_rate_bps(shared_rate_bps);
                    get_send_duration(entry.get_cycle_bytes(), rate_bps)
                }
            };
            entry.symbol_interval = cycle / entry.encoder.get_cycle_symbol_count() as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use lectern_types::{Question, QuestionId, Rectangle, SceneId};
    use lectern_wire::state::{Queue, Register, Version};

    use super::*;

    /// Two channel delays of 300 ms, and one question's first transfer from its asker.
    const PATH_DELAY: Duration = Duration::from_millis(800);

    /// Returns the share of the limit of `state_sync` that a cold cycle and [`PATH_DELAY`] take,
    /// beside 256 rectangles.
    fn get_limit_share(text_bytes: usize, question_count: usize, question_bytes: usize) -> f64 {
        let question = Question {
            id: QuestionId(0),
            asker: "n".repeat(16),
            text: "q".repeat(question_bytes),
        };
        let (now, label_bytes) = (LocalTime::default(), text_bytes / 256);
        let mut carousel = Carousel::new(now);
        for item in [
            Item::Rectangles(SceneId(0), vec![Rectangle::default(); 256].into()),
            Item::Labels(vec!["l".repeat(label_bytes); 256].into()),
            Item::Description("d".repeat(text_bytes).into()),
            Item::Queue(Queue {
                questions: vec![
                    Register {
                        version: Version(1 << 20),
                        value: question.into()
                    };
                    question_count
                ]
                .into(),
                removed_ids: vec![QuestionId(1); 150].into(),
            }),
        ] {
            carousel.set_item(now, &item);
        }
        let entry = carousel.entries.last().unwrap();
        let cycle = entry.symbol_interval * entry.encoder.get_cycle_symbol_count() as u32;
        let state_bytes = text_bytes + 256 * label_bytes + question_count * (16 + question_bytes);
        (cycle + PATH_DELAY).as_secs_f64() / (3.0 + state_bytes as f64 / 4000.0)
    }

    #[test]
    fn cold_cycle_fits_the_limit_at_every_size() {
        for text_bytes in [0, 300, 2000, 8000, 14_000, 32_000, 65_536] {
            for question_count in 0..=150 {
                for question_bytes in [0, 20, 50, 100, 200, 350, 500] {
                    let share = get_limit_share(text_bytes, question_count, question_bytes);
                    assert!(
                        share < 0.97,
                        "{share} with {text_bytes} bytes of text and {question_count} questions of {question_bytes} bytes"
                    );
                }
            }
        }
    }
}
