//! Fractal noise that gives flat vector shapes the surface detail of real materials.

use std::sync::LazyLock;

use rand::Rng;

use super::canvas::Canvas;
use super::create_rng;

const TILE_SIDE: usize = 512;
/// The cell size in pixels and the amplitude of each octave.
const OCTAVES: [(usize, f32); 5] = [(2, 0.45), (4, 0.45), (8, 0.35), (16, 0.25), (64, 0.25)];

/// A seamless tile of value noise, roughly from -1 to 1.
static TILE: LazyLock<Vec<f32>> = LazyLock::new(|| {
    let mut rng = create_rng(0, "texture", 0);
    let mut tile = vec![0.0; TILE_SIDE * TILE_SIDE];
    for (cell_side, amplitude) in OCTAVES {
        let cell_count = TILE_SIDE / cell_side;
        let lattice: Vec<f32> = (0..cell_count * cell_count)
            .map(|_| rng.random_range(-amplitude..amplitude))
            .collect();
        let taps: Vec<[(usize, f32); 2]> = (0..TILE_SIDE)
            .map(|position| {
                let (cell, fraction) = (
                    position / cell_side,
                    (position % cell_side) as f32 / cell_side as f32,
                );
                [(cell, 1.0 - fraction), ((cell + 1) % cell_count, fraction)]
            })
            .collect();
        for (index, value) in tile.iter_mut().enumerate() {
            for (row, row_weight) in taps[index / TILE_SIDE] {
                for (column, column_weight) in taps[index % TILE_SIDE] {
                    *value += lattice[row * cell_count + column] * row_weight * column_weight;
                }
            }
        }
    }
    tile
});

impl Canvas {
    /// Varies the brightness of everything drawn so far by up to about `strength` (0 to 1).
    pub fn apply_texture(&mut self, strength: f32) {
        let width = self.pixmap.width() as usize;
        let rows = self
            .pixmap
            .data_mut()
            .as_chunks_mut::<4>()
            .0
            .chunks_exact_mut(width);
        for (row, tile_row) in rows.zip(TILE.chunks_exact(TILE_SIDE).cycle()) {
            for ([color @ .., alpha], noise) in row.iter_mut().zip(tile_row.iter().cycle()) {
                let gain = (256.0 * (1.0 + strength * noise)) as u32;
                *color = color
                    .map(|channel| ((u32::from(channel) * gain) >> 8).min(u32::from(*alpha)) as u8);
            }
        }
    }
}
