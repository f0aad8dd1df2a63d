//! Vector drawing in design coordinates, which are independent of the output size.

use lectern_picture::{Picture, PictureSize};
use tiny_skia::{
    FillRule, GradientStop, LineCap, LineJoin, LinearGradient, Paint, Path, PathBuilder, Pixmap,
    Rect, Shader, SpreadMode, Stroke, Transform,
};

/// An x and a y coordinate.
pub(super) type Point = (f32, f32);
/// Left, top, width and height.
pub(super) type Bounds = [f32; 4];

/// An sRGB color with straight alpha.
#[derive(Clone, Copy)]
pub(super) struct Color(pub [u8; 4]);

impl Color {
    pub const BLACK: Self = Self::from_hex(0x000000);
    pub const WHITE: Self = Self::from_hex(0xffffff);

    /// Returns the opaque color `0xRRGGBB`.
    pub const fn from_hex(rgb: u32) -> Self {
        Self((rgb << 8 | 0xff).to_be_bytes())
    }

    pub fn with_opacity(mut self, opacity: f32) -> Self {
        self.0[3] = (opacity * 255.0) as u8;
        self
    }

    /// Interpolates from this color (`fraction` 0) to `other` (`fraction` 1).
    pub fn mix_with(self, other: Self, fraction: f32) -> Self {
        Self(std::array::from_fn(|index| {
            (f32::from(self.0[index]) * (1.0 - fraction)
                + f32::from(other.0[index]) * fraction
                + 0.5) as u8
        }))
    }

    pub fn darken_by(self, fraction: f32) -> Self {
        self.mix_with(Self::BLACK, fraction)
    }

    pub fn lighten_by(self, fraction: f32) -> Self {
        self.mix_with(Self::WHITE, fraction)
    }

    fn to_skia(self) -> tiny_skia::Color {
        let [red, green, blue, alpha] = self.0;
        tiny_skia::Color::from_rgba8(red, green, blue, alpha)
    }
}

/// How a shape is colored. Gradients span the shape's bounding box.
#[derive(Clone, Copy)]
pub(super) enum Fill {
    Solid(Color),
    Horizontal(Color, Color),
    Vertical(Color, Color),
}

impl From<Color> for Fill {
    fn from(color: Color) -> Self {
        Self::Solid(color)
    }
}

impl Fill {
    /// Returns `color` as it looks when lit from the left.
    pub fn from_side_light(color: Color) -> Self {
        Self::Horizontal(color.lighten_by(0.12), color.darken_by(0.3))
    }

    fn to_paint(self, bounds: Rect) -> Paint<'static> {
        let create_gradient = |first: Color, last: Color, end: Point| {
            let stops = vec![
                GradientStop::new(0.0, first.to_skia()),
                GradientStop::new(1.0, last.to_skia()),
            ];
            LinearGradient::new(
                (bounds.left(), bounds.top()).into(),
                end.into(),
                stops,
                SpreadMode::Pad,
                Transform::identity(),
            )
            .unwrap_or(Shader::SolidColor(first.to_skia()))
        };
        let shader = match self {
            Self::Solid(color) => Shader::SolidColor(color.to_skia()),
            Self::Horizontal(left, right) => {
                create_gradient(left, right, (bounds.right(), bounds.top()))
            }
            Self::Vertical(top, bottom) => {
                create_gradient(top, bottom, (bounds.left(), bounds.bottom()))
            }
        };
        Paint {
            shader,
            ..Paint::default()
        }
    }
}

/// A premultiplied RGBA drawing surface that starts transparent.
pub(super) struct Canvas {
    pub pixmap: Pixmap,
    /// Maps design coordinates to pixels, with a uniform scale.
    pub transform: Transform,
}

impl Canvas {
    /// Creates a canvas of `size` pixels, rounded up to be encodable, with `scale` pixels per design unit.
    pub fn new(size: PictureSize, scale: f32) -> Self {
        let size = size.to_encodable();
        Self {
            pixmap: Pixmap::new(size.width, size.height).expect("an encodable size is not empty"),
            transform: Transform::from_scale(scale, scale),
        }
    }

    pub fn get_size(&self) -> PictureSize {
        PictureSize::new(self.pixmap.width(), self.pixmap.height())
    }

    pub fn fill_background(&mut self, color: Color) {
        self.pixmap.fill(color.to_skia());
    }

    pub fn fill_rectangle(&mut self, [left, top, width, height]: Bounds, fill: impl Into<Fill>) {
        self.fill_path(
            Rect::from_xywh(left, top, width, height).map(PathBuilder::from_rect),
            fill.into(),
        );
    }

    pub fn fill_ellipse(&mut self, center: Point, radii: Point, fill: impl Into<Fill>) {
        let bounds = Rect::from_xywh(
            center.0 - radii.0,
            center.1 - radii.1,
            2.0 * radii.0,
            2.0 * radii.1,
        );
        self.fill_path(bounds.and_then(PathBuilder::from_oval), fill.into());
    }

    pub fn fill_polygon(&mut self, points: &[Point], fill: impl Into<Fill>) {
        self.fill_path(build_polyline(points), fill.into());
    }

    /// Fills the closed quadratic B-spline that has `points` as its control polygon.
    pub fn fill_spline(&mut self, points: &[Point], fill: impl Into<Fill>) {
        let get_midpoint = |index: usize| {
            let (first, second) = (points[index], points[(index + 1) % points.len()]);
            (first.0.midpoint(second.0), first.1.midpoint(second.1))
        };
        let mut builder = PathBuilder::new();
        let start = get_midpoint(points.len() - 1);
        builder.move_to(start.0, start.1);
        for (index, control) in points.iter().enumerate() {
            let end = get_midpoint(index);
            builder.quad_to(control.0, control.1, end.0, end.1);
        }
        self.fill_path(builder.finish(), fill.into());
    }

    pub fn draw_polyline(&mut self, points: &[Point], width: f32, fill: impl Into<Fill>) {
        let stroke = Stroke {
            width,
            line_cap: LineCap::Round,
            line_join: LineJoin::Round,
            ..Stroke::default()
        };
        self.fill_path(
            build_polyline(points).and_then(|path| path.stroke(&stroke, 1.0)),
            fill.into(),
        );
    }

    /// Fills `path`, unless the shape is degenerate or has no area.
    fn fill_path(&mut self, path: Option<Path>, fill: Fill) {
        if let Some(path) =
            path.filter(|path| path.bounds().width().min(path.bounds().height()) > 0.001)
        {
            self.pixmap.fill_path(
                &path,
                &fill.to_paint(path.bounds()),
                FillRule::Winding,
                self.transform,
                None,
            );
        }
    }

    /// Converts the canvas as if it were drawn over black.
    pub fn to_picture(&self) -> Picture {
        Picture::from_rgba(self.get_size(), self.pixmap.data())
    }
}

fn build_polyline(points: &[Point]) -> Option<Path> {
    let (first, rest) = points.split_first()?;
    let mut builder = PathBuilder::new();
    builder.move_to(first.0, first.1);
    for point in rest {
        builder.line_to(point.0, point.1);
    }
    builder.finish()
}
