//! Screen positions as fractions of the width and height.

use lectern_types::{FocusArea, MAX_COORDINATE, Point, Rectangle};
use serde::{Deserialize, Serialize};

/// A coordinate outside the screen.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("{name} is {value}, outside the range 0 to 1")]
pub struct CoordinateError {
    name: &'static str,
    value: f64,
}

/// A position on the screen, and the body of `PUT /api/pointer`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// Distance from the left edge, from 0 to 1.
    pub x: f64,
    /// Distance from the top edge, from 0 to 1.
    pub y: f64,
    /// The scene that the position refers to. A request without it selects the newest scene.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scene: Option<lectern_types::SceneId>,
}

/// A labelled rectangle whose coordinates and sizes range from 0 to 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Area {
    /// The left edge.
    pub x: f64,
    /// The top edge.
    pub y: f64,
    /// The width.
    pub width: f64,
    /// The height.
    pub height: f64,
    /// The caption. In a response it is `null` until the labels have arrived.
    pub label: Option<String>,
}

impl Position {
    /// Converts protocol coordinates to fractions.
    pub fn new(point: Point, scene: Option<lectern_types::SceneId>) -> Self {
        Self {
            x: to_fraction(point.x),
            y: to_fraction(point.y),
            scene,
        }
    }

    /// Rounds to protocol coordinates. This is the exact inverse of [`Position::new`].
    pub fn to_point(self) -> Result<Point, CoordinateError> {
        Ok(Point {
            x: to_coordinate("x", self.x)?,
            y: to_coordinate("y", self.y)?,
        })
    }
}

impl Area {
    /// Converts protocol coordinates to fractions.
    pub fn new(rectangle: Rectangle, label: Option<String>) -> Self {
        let Rectangle {
            top_left,
            bottom_right,
        } = rectangle;
        Self {
            x: to_fraction(top_left.x),
            y: to_fraction(top_left.y),
            width: to_fraction(bottom_right.x.saturating_sub(top_left.x)),
            height: to_fraction(bottom_right.y.saturating_sub(top_left.y)),
            label,
        }
    }

    /// Rounds to protocol coordinates. This is the exact inverse of [`Area::new`].
    pub fn to_focus_area(&self) -> Result<FocusArea, CoordinateError> {
        let top_left = Point {
            x: to_coordinate("x", self.x)?,
            y: to_coordinate("y", self.y)?,
        };
        let bottom_right = Point {
            x: to_coordinate("x + width", self.x + self.width)?,
            y: to_coordinate("y + height", self.y + self.height)?,
        };
        Ok(FocusArea {
            rectangle: Rectangle {
                top_left,
                bottom_right,
            },
            label: self.label.clone().unwrap_or_default(),
        })
    }
}

fn to_fraction(coordinate: u16) -> f64 {
    f64::from(coordinate) / f64::from(MAX_COORDINATE)
}

fn to_coordinate(name: &'static str, value: f64) -> Result<u16, CoordinateError> {
    let max_coordinate = f64::from(MAX_COORDINATE);
    let coordinate = (value * max_coordinate).round();
    if (0.0..=max_coordinate).contains(&coordinate) {
        Ok(coordinate as u16)
    } else {
        Err(CoordinateError { name, value })
    }
}
