//! Intra prediction (H.264 clause 8.3). A mode yields `None` if it needs an unavailable neighbor.

use std::array::from_fn;

use super::macroblock::{DC_MODE, Macroblock, Neighbors, Square};
use super::transform::{Block, get_block, set_block};

/// Returns the rounded mean of the available edges, or mid-gray without any.
fn compute_edge_mean<const LENGTH: usize>(edges: [Option<[u8; LENGTH]>; 2]) -> u8 {
    let count = LENGTH * edges.iter().flatten().count();
    let sum: usize = edges
        .iter()
        .flatten()
        .map(|edge| {
            edge.iter()
                .map(|&sample| usize::from(sample))
                .sum::<usize>()
        })
        .sum();
    (sum + count / 2).checked_div(count).unwrap_or(128) as u8
}

#[inline(always)]
fn build_block(get_sample: impl Fn(usize, usize) -> u8) -> Block {
    from_fn(|index| get_sample(index % 4, index / 4))
}

/// Returns the prediction of luma `block` in each of the nine Intra 4x4 modes.
pub(super) fn predict_4x4(
    neighbors: &Neighbors,
    current: &Macroblock,
    block: usize,
) -> [Option<Block>; 9] {
    let [left, corner, top, top_right] = [(-1, 0), (-1, -1), (0, -1), (1, -1)].map(|offset| {
        neighbors
            .get_block(current, block, offset)
            .map(|(macroblock, index)| get_block(&macroblock.samples.luma, index))
    });
    let get_last_row = |samples: Block| [samples[12], samples[13], samples[14], samples[15]];
    let (left, top) = (
        left.map(|samples| [samples[15], samples[11], samples[7], samples[3]]),
        top.map(get_last_row),
    );
    // The edge runs up the left side, through the corner at index 4, and along the top.
    let mut edge = [0; 13];
    edge[..4].copy_from_slice(&left.unwrap_or_default());
    edge[4] = corner.unwrap_or_default()[15];
    edge[5..9].copy_from_slice(&top.unwrap_or_default());
    let extension = top_right.map_or([edge[8]; 4], get_last_row);
    edge[9..].copy_from_slice(&extension);
    let get_edge = |index: usize| u16::from(edge[index.min(12)]);
    let two_tap: [u8; 13] =
        from_fn(|index| ((get_edge(index) + get_edge(index + 1) + 1) >> 1) as u8);
    let three_tap: [u8; 13] = from_fn(|index| {
        ((get_edge(index.saturating_sub(1)) + 2 * get_edge(index) + get_edge(index + 1) + 2) >> 2)
            as u8
    });
    [
        top.map(|_| build_block(|x, _| edge[5 + x])),
        left.map(|_| build_block(|_, y| edge[3 - y])),
        Some([compute_edge_mean([left, top]); 16]),
        top.map(|_| build_block(|x, y| three_tap[6 + x + y])),
        corner.map(|_| build_block(|x, y| three_tap[4 + x - y])),
        corner.map(|_| {
            build_block(|x, y| match (x, y) {
                (0, 2..) => three_tap[5 - y],
                (_, 0 | 2) => two_tap[4 + x - y / 2],
                _ => three_tap[4 + x - y / 2],
            })
        }),
        corner.map(|_| {
            build_block(|x, y| match (x, y) {
                (2.., 0) => three_tap[3 + x],
                (0 | 2, _) => two_tap[3 - y + x / 2],
                _ => three_tap[4 - y + x / 2],
            })
        }),
        top.map(|_| {
            build_block(|x, y| {
                if y % 2 == 0 {
                    two_tap[5 + x + y / 2]
                } else {
                    three_tap[6 + x + y / 2]
                }
            })
        }),
        left.map(|_| {
            build_block(|x, y| match x + 2 * y {
                6.. => edge[0],
                0 | 2 | 4 => two_tap[2 - y - x / 2],
                _ => three_tap[2 - y - x / 2],
            })
        }),
    ]
}

/// Returns the last column of the left neighbor's square and the last row of the top neighbor's.
fn get_edges<const SIDE: usize>(
    neighbors: &Neighbors,
    get_square: impl Fn(&Macroblock) -> &Square<SIDE>,
) -> [Option<[u8; SIDE]>; 2] {
    [
        neighbors
            .left
            .map(|left| from_fn(|y| get_square(left)[y][SIDE - 1])),
        neighbors.top.map(|top| get_square(top)[SIDE - 1]),
    ]
}

/// Returns the Intra 16x16 prediction for `mode`: vertical, horizontal, DC or plane.
pub(super) fn predict_16x16(neighbors: &Neighbors, mode: u8) -> Option<Square<16>> {
    let edges @ [left, top] = get_edges(neighbors, |macroblock| &macroblock.samples.luma);
    Some(match mode {
        0 => [top?; 16],
        1 => left?.map(|sample| [sample; 16]),
        DC_MODE => [[compute_edge_mean(edges); 16]; 16],
        _ => predict_plane(left?, top?, neighbors.top_left?.samples.luma[15][15]),
    })
}

fn predict_plane(left: [u8; 16], top: [u8; 16], corner: u8) -> Square<16> {
    let [x_slope, y_slope] = [top, left].map(|edge| {
        let get_term = |distance: usize| {
            distance as i32
                * (i32::from(edge[7 + distance])
                    - i32::from(if distance == 8 {
                        corner
                    } else {
                        edge[7 - distance]
                    }))
        };
        (5 * (1..9).map(get_term).sum::<i32>() + 32) >> 6
    });
    let base = 16 * (i32::from(left[15]) + i32::from(top[15]) + 1);
    from_fn(|y| {
        from_fn(|x| {
            ((base + x_slope * (x as i32 - 7) + y_slope * (y as i32 - 7)) >> 5).clamp(0, 255) as u8
        })
    })
}

/// Returns the prediction of both chroma planes for `mode`: DC, horizontal or vertical.
pub(super) fn predict_chroma(neighbors: &Neighbors, mode: u8) -> Option<[Square<8>; 2]> {
    let predict_square = |plane: usize| {
        let [left, top] = get_edges(neighbors, |macroblock| &macroblock.samples.chroma[plane]);
        Some(match mode {
            0 => predict_chroma_dc(left, top),
            1 => left?.map(|sample| [sample; 8]),
            _ => [top?; 8],
        })
    };
    Some([predict_square(0)?, predict_square(1)?])
}

fn predict_chroma_dc(left: Option<[u8; 8]>, top: Option<[u8; 8]>) -> Square<8> {
    let mut square = Square::<8>::default();
    for block in 0..4 {
        let left = left.map(|edge| edge.as_chunks::<4>().0[block / 2]);
        let top = top.map(|edge| edge.as_chunks::<4>().0[block % 2]);
        let edges = match block {
            1 => [top.or(left), None],
            2 => [left.or(top), None],
            _ => [left, top],
        };
        set_block(&mut square, block, &[compute_edge_mean(edges); 16]);
    }
    square
}
