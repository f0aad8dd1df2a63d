//! A storage that keeps no log: it compares each write with the lesson, and reads from that.

use std::collections::HashMap;
use std::io;

use lectern_lesson::{LessonStorage, Symbol, TurnState};
use lectern_types::LogId;

use crate::lesson::Lesson;

pub struct CheckedStorage<'a> {
    lesson: &'a Lesson,
    equations: HashMap<u32, Box<Symbol>>,
}

impl<'a> CheckedStorage<'a> {
    pub fn new(lesson: &'a Lesson) -> Self {
        let equations = HashMap::new();
        Self { lesson, equations }
    }
}

impl LessonStorage for CheckedStorage<'_> {
    fn write_log(&mut self, log: LogId, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let expected = &self.lesson.logs[&log][offset as usize..][..bytes.len()];
        assert!(
            bytes == expected,
            "wrong bytes at offset {offset} of {log:?}"
        );
        Ok(())
    }

    fn read_log(&mut self, log: LogId, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.lesson.logs[&log][offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_equation(&mut self, index: u32, symbol: &Symbol) -> io::Result<()> {
        crate::meter::exclude_allocations(|| {
            self.equations.insert(index, Box::new(*symbol)).is_some()
        });
        Ok(())
    }

    fn read_equation(&mut self, index: u32, symbol: &mut Symbol) -> io::Result<()> {
        *symbol = *self.equations[&index];
        Ok(())
    }

    /// Freeing them would be measured as a step of the engine.
    fn clear_equations(&mut self) {}

    fn commit_turn(&mut self, _: &TurnState) -> io::Result<()> {
        Ok(())
    }
}
