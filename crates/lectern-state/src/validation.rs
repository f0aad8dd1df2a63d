//! Refuses user input that exceeds a limit.

use lectern_types::limits::{MAX_FOCUS_AREA_COUNT, MAX_LABEL_BYTES};
use lectern_types::{CommandError, FocusArea, MAX_COORDINATE, Point, Rectangle};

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
    check_limit(
        "the coordinate",
        point.x.max(point.y).into(),
        MAX_COORDINATE.into(),
    )
}

pub(crate) fn check_focus_areas(areas: &[FocusArea]) -> Result<(), CommandError> {
    check_limit(
        "the number of focus areas",
        areas.len(),
        MAX_FOCUS_AREA_COUNT,
    )?;
    for (index, area) in areas.iter().enumerate() {
        let Rectangle {
            top_left,
            bottom_right,
        } = area.rectangle;
        check_limit(
            "the label length in bytes",
            area.label.len(),
            MAX_LABEL_BYTES,
        )?;
        check_point(bottom_right)?;
        if top_left.x > bottom_right.x || top_left.y > bottom_right.y {
            return Err(CommandError::InvertedRectangle(index));
        }
    }
    Ok(())
}
