//! What each record of the log repeats about its groups, so that a start can tell entries that should be gone.
//!
//! raft-engine brings entries back in two ways. Those that purging has moved return once the file with their
//! cut is deleted. And replaced ones return if damage takes a whole record off the end of an older file.

use crate::LogWrite;
use crate::layout::Position;

#[derive(Default)]
pub(super) struct Outline {
    /// The index of the last entry appended, or 0.
    pub last: u64,
    /// Each entry that took the place of another, and is still there. These are few.
    pub replacements: Vec<Position>,
}

impl Outline {
    pub fn note(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                if let Some(first) = entries.first().filter(|first| first.index <= self.last) {
                    self.replacements.retain(|earlier| earlier.index < first.index);
                    self.replacements.push(first.position());
                }
                self.last = entries.last().map_or(self.last, |last| last.index);
            }
            LogWrite::CutBefore(index) => self.replacements.retain(|kept| kept.index >= *index),
            LogWrite::Clear => *self = Self::default(),
            LogWrite::State(_) => {}
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let replacements = self.replacements.iter().flat_map(|at| [at.index, at.term]);
        [self.last].into_iter().chain(replacements).flat_map(u64::to_le_bytes).collect()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let mut numbers = bytes.as_chunks().0.iter().map(|&number| u64::from_le_bytes(number));
        let last = numbers.next().unwrap_or(0);
        let replacements =
            std::iter::from_fn(|| Some(Position { index: numbers.next()?, term: numbers.next()? }));
        Self { last, replacements: replacements.collect() }
    }
}
