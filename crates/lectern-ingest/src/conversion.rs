//! The conversions that ffmpeg cannot apply only where a frame needs them without delaying it.

use lectern_picture::{Picture, Plane};

/// The matrix of a source's Y'CbCr samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ColorMatrix {
    /// Also an untagged source, and an RGB one after scaling.
    #[default]
    Bt709,
    Bt601,
    Bt2020,
}

impl ColorMatrix {
    /// Parses ffmpeg's name of a color space.
    pub fn from_name(name: &str) -> Self {
        match name {
            "bt470bg" | "smpte170m" | "fcc" => Self::Bt601,
            "bt2020nc" | "bt2020c" => Self::Bt2020,
            _ => Self::Bt709,
        }
    }

    /// Returns the weights of red and blue in luma.
    fn get_weights(self) -> [f32; 2] {
        match self {
            Self::Bt709 => [0.2126, 0.0722],
            Self::Bt601 => [0.299, 0.114],
            Self::Bt2020 => [0.2627, 0.0593],
        }
    }

    /// Returns the luma offset, Cb and Cr in BT.709 of a color with `blue` and `red` as Cb and Cr.
    fn convert_chroma(self, blue: f32, red: f32) -> [f32; 3] {
        let [red_weight, blue_weight] = self.get_weights();
        let (red, blue) = (
            2.0 * (1.0 - red_weight) * red,
            2.0 * (1.0 - blue_weight) * blue,
        );
        let green = -(red_weight * red + blue_weight * blue) / (1.0 - red_weight - blue_weight);
        let [red_weight, blue_weight] = Self::Bt709.get_weights();
        let luma = red_weight * red + blue_weight * blue + (1.0 - red_weight - blue_weight) * green;
        [
            luma * 219.0 / 224.0,
            (blue - luma) / (2.0 * (1.0 - blue_weight)),
            (red - luma) / (2.0 * (1.0 - red_weight)),
        ]
    }
}

/// Converts the samples of `picture` from `matrix` to BT.709.
pub(crate) fn convert_matrix(picture: &mut Picture, matrix: ColorMatrix) {
    if matrix == ColorMatrix::Bt709 {
        return;
    }
    let to_fixed_point = |weights: [f32; 3]| weights.map(|weight| (weight * 4096.0) as i32);
    let blue_weights = to_fixed_point(matrix.convert_chroma(1.0, 0.0));
    let red_weights = to_fixed_point(matrix.convert_chroma(0.0, 1.0));
    let width = picture.get_size().width as usize;
    let [luma, blue, red] = &mut picture.planes;
    let chroma_rows = blue.iter_rows_mut().zip(red.iter_rows_mut());
    for (luma_rows, (blue_row, red_row)) in luma.samples.chunks_mut(2 * width).zip(chroma_rows) {
        for (index, (blue, red)) in blue_row.iter_mut().zip(red_row).enumerate() {
            let (old_blue, old_red) = (i32::from(*blue) - 128, i32::from(*red) - 128);
            let add_component = |base: u8, component: usize| {
                let sum = blue_weights[component] * old_blue + red_weights[component] * old_red;
                (i32::from(base) + ((sum + 2048) >> 12)).clamp(0, 255) as u8
            };
            (*blue, *red) = (add_component(128, 1), add_component(128, 2));
            for offset in [0, 1, width, width + 1] {
                let sample = &mut luma_rows[2 * index + offset];
                *sample = add_component(*sample, 0);
            }
        }
    }
}

/// Averages each row with the next, which is of the other field, so that motion shows no comb.
pub(crate) fn blend_fields(plane: &mut Plane) {
    let mut rows = plane.iter_rows_mut().peekable();
    while let (Some(row), Some(next_row)) = (rows.next(), rows.peek()) {
        for (sample, below) in row.iter_mut().zip(next_row.iter()) {
            *sample = sample.midpoint(*below);
        }
    }
}

/// Mixes stereo to mono. It inverts the right channel while the two would cancel each other, as they
/// do when a balanced microphone is wired to a stereo input.
#[derive(Default)]
pub(crate) struct ChannelMixer {
    /// The recent energies of the sum and of the difference of the channels.
    energies: [f32; 2],
    is_inverted: bool,
}

impl ChannelMixer {
    /// The samples after which an energy has decayed to 37%.
    const DECAY_SAMPLE_COUNT: f32 = 12_000.0;
    /// The sum counts as cancelled when it is 10 dB under the difference.
    const CANCELLATION_RATIO: f32 = 10.0;

    pub fn mix_samples(&mut self, pairs: &[[f32; 2]]) -> Vec<f32> {
        let mix = |sign: f32| {
            pairs
                .iter()
                .map(move |[left, right]| (left + sign * right) / 2.0)
        };
        let decay = (-(pairs.len() as f32) / Self::DECAY_SAMPLE_COUNT).exp();
        for (energy, sign) in self.energies.iter_mut().zip([1.0, -1.0]) {
            let sum = *energy * decay + mix(sign).map(|sample| sample * sample).sum::<f32>();
            *energy = if sum.is_finite() { sum } else { 0.0 };
        }
        let [sum, difference] = self.energies;
        let ratio = if self.is_inverted {
            1.0
        } else {
            Self::CANCELLATION_RATIO
        };
        self.is_inverted = difference > ratio * sum;
        mix(if self.is_inverted { -1.0 } else { 1.0 }).collect()
    }
}
