//! Finds similar patches anywhere in a picture, such as another occurrence of a glyph.
//!
//! A patch is summarized by a 4x4 thumbnail. The thumbnails at every position with detail form a
//! k-d tree, which is searched best bin first.

use std::array::from_fn;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rayon::prelude::*;

use super::transform::compute_squared_error;
use lectern_picture::Plane;

/// Four times as many leaves save 1% of the bytes and take 30% longer to encode.
const SEARCHED_LEAF_COUNT: usize = 2;
const MAX_LEAF_LENGTH: usize = 64;
/// A thumbnail whose samples span less than this is flat. Intra prediction codes it more cheaply.
const MIN_CONTRAST: u8 = 24;

/// The mean luma of each cell of a 4x4 grid over a patch.
type Thumbnail = [u8; 16];
/// The luma coordinates of a patch's top left corner.
pub(super) type Position = (u16, u16);

#[derive(Clone, Copy)]
struct Entry {
    thumbnail: Thumbnail,
    position: Position,
}

/// Entries whose `cell` is below `threshold` are in the first child.
struct Branch {
    cell: usize,
    threshold: u8,
    children: [Node; 2],
}

enum Node {
    Branch(Box<Branch>),
    Leaf(std::ops::Range<u32>),
}

/// The patches of one shape in one picture.
pub(super) struct PatchIndex {
    /// The width and height of a thumbnail cell in samples, which is that of a patch in blocks.
    shape: (usize, usize),
    entries: Vec<Entry>,
    root: Node,
}

impl PatchIndex {
    pub fn new(luma: &Plane, shape: (usize, usize)) -> Self {
        let mut entries = collect_entries(luma, shape);
        let root = build_tree(&mut entries, 0);
        Self {
            shape,
            entries,
            root,
        }
    }

    pub fn get_shape(&self) -> (usize, usize) {
        self.shape
    }

    /// Returns up to `COUNT` positions whose patches resemble `patch`, given as rows without padding.
    ///
    /// `get_penalty` adds to a position's thumbnail distance, or excludes it by returning `None`.
    pub fn find_similar<const COUNT: usize>(
        &self,
        patch: &[u8],
        get_penalty: impl Fn(Position) -> Option<u32>,
    ) -> [Option<Position>; COUNT] {
        let thumbnail = self.compute_thumbnail(patch);
        let mut matches = [(u32::MAX, None); COUNT];
        if !has_contrast(&thumbnail) {
            return [None; COUNT];
        }
        for leaf in self
            .iter_nearest_leaves(thumbnail)
            .take(SEARCHED_LEAF_COUNT)
        {
            for entry in leaf {
                let distance = compute_squared_error(&entry.thumbnail, &thumbnail) as u32;
                if distance < matches[COUNT - 1].0
                    && let Some(penalty) = get_penalty(entry.position)
                    && let Some(rank) = matches
                        .iter()
                        .position(|&(score, _)| distance + penalty < score)
                {
                    matches.copy_within(rank..COUNT - 1, rank + 1);
                    matches[rank] = (distance + penalty, Some(entry.position));
                }
            }
        }
        matches.map(|(_, position)| position)
    }

    fn compute_thumbnail(&self, patch: &[u8]) -> Thumbnail {
        let (width, height) = self.shape;
        let mut sums = [0_u16; 16];
        for (cells, band) in sums
            .chunks_exact_mut(4)
            .zip(patch.chunks_exact(4 * width * height))
        {
            for (index, pair) in band.as_chunks::<2>().0.iter().enumerate() {
                cells[(2 * index) >> width.ilog2() & 3] += u16::from(pair[0]) + u16::from(pair[1]);
            }
        }
        sums.map(|sum| (sum >> (width * height).ilog2()) as u8)
    }

    /// Returns the leaves in order of the summed margins by which `thumbnail` lies outside them.
    fn iter_nearest_leaves(&self, thumbnail: Thumbnail) -> impl Iterator<Item = &[Entry]> {
        let mut nodes = Vec::with_capacity(128);
        let mut queue = BinaryHeap::with_capacity(128);
        nodes.push(&self.root);
        queue.push((Reverse(0_u32), 0_u32));
        std::iter::from_fn(move || {
            let (Reverse(distance), node_index) = queue.pop()?;
            let mut node = nodes[node_index as usize];
            loop {
                match node {
                    Node::Leaf(range) => {
                        return Some(&self.entries[range.start as usize..range.end as usize]);
                    }
                    Node::Branch(branch) => {
                        let value = thumbnail[branch.cell];
                        let side = usize::from(value >= branch.threshold);
                        queue.push((
                            Reverse(distance + u32::from(value.abs_diff(branch.threshold))),
                            nodes.len() as u32,
                        ));
                        nodes.push(&branch.children[1 - side]);
                        node = &branch.children[side];
                    }
                }
            }
        })
    }
}

#[inline]
fn has_contrast(thumbnail: &Thumbnail) -> bool {
    thumbnail.iter().copied().fold(0, u8::max) - thumbnail.iter().copied().fold(255, u8::min)
        >= MIN_CONTRAST
}

/// Returns the mean of the cell of `shape` at every position where it fits, in rows of the plane's width.
fn compute_cell_means(luma: &Plane, (cell_width, cell_height): (usize, usize)) -> Vec<u8> {
    let width = luma.size.width as usize;
    let mut means = vec![0; width * (luma.size.height as usize + 1 - cell_height)];
    means
        .par_chunks_mut(width)
        .with_min_len(64)
        .enumerate()
        .for_each(|(y, row)| {
            let mut sums = vec![0_u16; width];
            for offset in 0..cell_width * cell_height {
                for (sum, &sample) in sums
                    .iter_mut()
                    .zip(&luma.get_row(y + offset / cell_width)[offset % cell_width..])
                {
                    *sum += u16::from(sample);
                }
            }
            let shift = (cell_width * cell_height).ilog2();
            for (mean, sum) in row.iter_mut().zip(sums) {
                *mean = (sum >> shift) as u8;
            }
        });
    means
}

fn collect_entries(luma: &Plane, shape: (usize, usize)) -> Vec<Entry> {
    let width = luma.size.width as usize;
    let means = compute_cell_means(luma, shape);
    let column_count = width + 1 - 4 * shape.0;
    let mut entries = Vec::new();
    for y in 0..luma.size.height as usize + 1 - 4 * shape.1 {
        let cells: [&[u8]; 16] = from_fn(|cell| {
            &means[(y + cell / 4 * shape.1) * width + cell % 4 * shape.0..][..column_count]
        });
        let (mut minima, mut maxima) = (cells[0].to_vec(), cells[0].to_vec());
        for cell in cells {
            for ((minimum, maximum), &mean) in minima.iter_mut().zip(&mut maxima).zip(cell) {
                (*minimum, *maximum) = (mean.min(*minimum), mean.max(*maximum));
            }
        }
        for (x, (minimum, maximum)) in minima.into_iter().zip(maxima).enumerate() {
            if maximum - minimum >= MIN_CONTRAST {
                entries.push(Entry {
                    thumbnail: from_fn(|cell| cells[cell][x]),
                    position: (x as u16, y as u16),
                });
            }
        }
    }
    entries
}

/// Returns the cell with the largest variance in a sample of `entries`, and its mean rounded up.
fn choose_split(entries: &[Entry]) -> (usize, u8) {
    const SAMPLE_COUNT: u32 = 32;
    let (mut sums, mut square_sums) = ([0_u32; 16], [0_u32; 16]);
    for entry in entries
        .iter()
        .step_by(entries.len() / SAMPLE_COUNT as usize)
        .take(SAMPLE_COUNT as usize)
    {
        for (cell, value) in entry.thumbnail.map(u32::from).into_iter().enumerate() {
            sums[cell] += value;
            square_sums[cell] += value * value;
        }
    }
    let cell = (0..16)
        .max_by_key(|&cell| SAMPLE_COUNT * square_sums[cell] - sums[cell].pow(2))
        .unwrap_or_default();
    (cell, sums[cell].div_ceil(SAMPLE_COUNT) as u8)
}

/// Reorders `entries`, which start at `offset` in the index, into a subtree.
fn build_tree(entries: &mut [Entry], offset: u32) -> Node {
    /// Smaller subtrees are not worth a task of their own.
    const MIN_PARALLEL_LENGTH: usize = 50_000;
    let leaf = Node::Leaf(offset..offset + entries.len().min(MAX_LEAF_LENGTH) as u32);
    if entries.len() <= MAX_LEAF_LENGTH {
        return leaf;
    }
    let (cell, threshold) = choose_split(entries);
    let mut lower_count = 0;
    for index in 0..entries.len() {
        let is_lower = entries[index].thumbnail[cell] < threshold;
        entries.swap(index, lower_count);
        lower_count += usize::from(is_lower);
    }
    if lower_count == 0 {
        // The sampled entries are all equal, as along a ruled line, so one leaf represents them.
        return leaf;
    }
    let is_parallel = entries.len() >= MIN_PARALLEL_LENGTH;
    let (lower, upper) = entries.split_at_mut(lower_count);
    let (mut build_lower, mut build_upper) = (
        || build_tree(lower, offset),
        || build_tree(upper, offset + lower_count as u32),
    );
    let children = if is_parallel {
        rayon::join(build_lower, build_upper).into()
    } else {
        [build_lower(), build_upper()]
    };
    Node::Branch(Box::new(Branch {
        cell,
        threshold,
        children,
    }))
}
