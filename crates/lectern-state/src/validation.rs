//! Refuses user input that exceeds a limit.

use lectern_types::limits::{
    MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES, MAX_POLL_OPTION_BYTES, MAX_POLL_OPTION_COUNT,
    MAX_POLL_QUESTION_BYTES, MAX_VOTE_COUNT,
};
use lectern_types::{
    CommandError, FocusArea, MAX_COORDINATE, Point, PollKind, Rectangle, check_text_length,
};

pub(crate) fn check_limit(
    quantity: &'static str,
    actual: usize,
    limit: usize,
) -> Result<(), CommandError> {
    if actual <= limit {
        Ok(())
    } else {
        Err(CommandError::LimitExceeded {
            quantity,
            actual,
            limit,
        })
    }
}

pub(crate) fn check_point(point: Point) -> Result<(), CommandError> {
    check_rule(
        point.x.max(point.y) <= MAX_COORDINATE,
        "a point is outside the screen",
    )
}

pub(crate) fn check_focus_areas(areas: &[FocusArea]) -> Result<(), CommandError> {
    check_limit("focus areas", areas.len(), MAX_FOCUS_AREA_COUNT)?;
    for (index, area) in areas.iter().enumerate() {
        let Rectangle {
            top_left,
            bottom_right,
        } = area.rectangle;
        check_text_length(
            format_args!("the label of focus area {}", index + 1),
            &area.label,
            MAX_LABEL_BYTES,
        )?;
        check_point(bottom_right)?;
        if top_left.x > bottom_right.x || top_left.y > bottom_right.y {
            return Err(CommandError::InvertedRectangle(index));
        }
    }
    Ok(())
}

pub(crate) fn check_poll(
    kind: PollKind,
    question: &str,
    options: &[String],
) -> Result<(), CommandError> {
    check_text_length("the poll's question", question, MAX_POLL_QUESTION_BYTES)?;
    check_limit("options", options.len(), MAX_POLL_OPTION_COUNT)?;
    for (index, option) in options.iter().enumerate() {
        check_text_length(
            format_args!("option {}", index + 1),
            option,
            MAX_POLL_OPTION_BYTES,
        )?;
        check_rule(!option.trim().is_empty(), "an option is empty")?;
        check_rule(!options[..index].contains(option), "two options are equal")?;
    }
    match kind {
        PollKind::Poll => check_rule(options.len() >= 2, "a poll needs at least two options"),
        PollKind::RollCall => check_rule(options.is_empty(), "a roll call takes no options"),
    }
}

pub(crate) fn check_votes(counts: &[u32], option_count: usize) -> Result<(), CommandError> {
    let message = "the answer must have one count for each option of the poll";
    check_rule(counts.len() == option_count, message)?;
    let max_count = counts.iter().copied().max().unwrap_or(0) as usize;
    check_rule(max_count > 0, "the answer has no votes")?;
    check_limit("votes for one option", max_count, MAX_VOTE_COUNT)
}

pub(crate) fn check_rule(is_met: bool, message: &'static str) -> Result<(), CommandError> {
    is_met
        .then_some(())
        .ok_or(CommandError::InvalidValue(message))
}
