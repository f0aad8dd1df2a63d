//! A [`LessonStorage`] in memory, for simulations and tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use lectern_types::{LogId, TurnId};

use crate::{LessonStorage, Symbol, TurnState};

const PAGE_BYTES: usize = 4096;

/// Keeps logs in sparse pages, and models a power cut.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage {
    pages: BTreeMap<LogId, BTreeMap<u64, Box<[u8; PAGE_BYTES]>>>,
    equations: BTreeMap<u32, Box<Symbol>>,
    turns: BTreeMap<TurnId, TurnState>,
}

impl MemoryStorage {
    /// Returns the state of each turn at its last commit.
    pub fn get_committed_turns(&self) -> Vec<TurnState> {
        self.turns.values().cloned().collect()
    }

    /// Loses the equations, and zeroes every byte that the last commits do not list as held.
    pub fn cut_power(&mut self) {
        self.equations.clear();
        for (log, pages) in &mut self.pages {
            let Some(turn) = self.turns.get(&log.turn) else {
                pages.clear();
                continue;
            };
            for (&start, page) in pages {
                let offsets = start..start + PAGE_BYTES as u64;
                for gap in turn.get_log(log.layer).held.gaps(&offsets) {
                    page[(gap.start - start) as usize..(gap.end - start) as usize].fill(0);
                }
            }
        }
    }
}

/// Splits `length` bytes from `offset` into a page's offset, a range in it and a range in the bytes.
fn split_pages(
    offset: u64,
    length: usize,
) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let mut position = 0;
    std::iter::from_fn(move || {
        let start = offset + position as u64;
        let page_position = start as usize % PAGE_BYTES;
        let count = (length - position).min(PAGE_BYTES - page_position);
        position += count;
        (count > 0).then_some((
            start - page_position as u64,
            page_position..page_position + count,
            position - count..position,
        ))
    })
}

impl LessonStorage for MemoryStorage {
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let pages = self.pages.entry(log).or_default();
        for (start, page_range, range) in split_pages(offset, bytes.len()) {
            let page = (pages.entry(start)).or_insert_with(|| Box::new([0; PAGE_BYTES]));
            page[page_range].copy_from_slice(&bytes[range]);
        }
        Ok(())
    }

    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let pages = self.pages.get(&log).ok_or(io::ErrorKind::NotFound)?;
        for (start, page_range, range) in split_pages(offset, buffer.len()) {
            let page = pages.get(&start).ok_or(io::ErrorKind::UnexpectedEof)?;
            buffer[range].copy_from_slice(&page[page_range]);
        }
        Ok(())
    }

    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()> {
        self.equations.insert(index, Box::new(*symbol));
        Ok(())
    }

    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()> {
        *symbol = **self.equations.get(&index).ok_or(io::ErrorKind::NotFound)?;
        Ok(())
    }

    fn clear_equations(&mut self) {
        self.equations.clear();
    }

    fn commit_turn(&mut self, turn: &TurnState) -> io::Result<()> {
        self.turns.insert(turn.id, turn.clone());
        Ok(())
    }
}
