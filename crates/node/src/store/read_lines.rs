//! The reads that wait for a store's readers. Each space has a line for each node that asks, and the lines take turns.
//!
//! A line of clients' reads stands still while too much of what it has read has yet to leave. So a space's answers are
//! made no faster than they are taken, and wait here as small jobs.

use std::collections::VecDeque;

use tidewell_model::{HashMap, Millis, Name, NodeId};

/// Reads beyond these are dropped, and their callers repeat them.
const SLOTS: usize = 32_768;
const UNSENT_BYTES: usize = 8 << 20;
/// What a client's read counts for until its answer is made: a full page.
pub const EXPECTED_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LineId {
    pub space: Name,
    pub asker: NodeId,
    pub is_of_clients: bool,
}

struct Line<T> {
    /// Each with when it came.
    jobs: VecDeque<(Millis, T)>,
    unsent_bytes: usize,
    has_turn: bool,
}

pub struct ReadLines<T> {
    lines: HashMap<LineId, Line<T>>,
    turns: VecDeque<LineId>,
    waiting: usize,
}

impl<T> Default for ReadLines<T> {
    fn default() -> Self {
        Self { lines: HashMap::default(), turns: VecDeque::new(), waiting: 0 }
    }
}

impl<T> ReadLines<T> {
    pub fn has_work(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn add(&mut self, id: LineId, job: T, now: Millis) {
        let new = || Line { jobs: VecDeque::new(), unsent_bytes: 0, has_turn: false };
        let line = self.lines.entry(id.clone()).or_insert_with(new);
        // A line may hold no more than is still free, so there is room for another.
        if self.waiting + line.jobs.len() < SLOTS {
            line.jobs.push_back((now, job));
            self.waiting += 1;
        }
        self.review(id);
    }

    /// A client's read counts for [`EXPECTED_BYTES`] from now on. Those that their gateway has given up are dropped.
    pub fn next(&mut self, now: Millis) -> Option<(LineId, T)> {
        loop {
            let id = self.turns.pop_front()?;
            let line = self.lines.get_mut(&id).expect("a line with a turn is kept");
            line.has_turn = false;
            let is_given_up = |came: Millis| id.is_of_clients && now >= came + tidewell_gateway::PATIENCE;
            while line.jobs.pop_front_if(|(came, _)| is_given_up(*came)).is_some() {
                self.waiting -= 1;
            }
            let job = line.jobs.pop_front_if(|_| line.unsent_bytes < UNSENT_BYTES);
            line.unsent_bytes += if job.is_some() && id.is_of_clients { EXPECTED_BYTES } else { 0 };
            self.review(id.clone());
            if let Some((_, job)) = job {
                self.waiting -= 1;
                return Some((id, job));
            }
        }
    }

    /// What a client's read counts for has changed. It is 0 only once the answer has left.
    pub fn recount(&mut self, id: &LineId, before: usize, after: usize) {
        let line = self.lines.get_mut(id).expect("a line with unsent answers is kept");
        line.unsent_bytes = line.unsent_bytes + after - before;
        self.review(id.clone());
    }

    fn review(&mut self, id: LineId) {
        let line = self.lines.get_mut(&id).expect("it has just changed");
        if line.has_turn {
            return;
        }
        if !line.jobs.is_empty() && line.unsent_bytes < UNSENT_BYTES {
            line.has_turn = true;
            self.turns.push_back(id);
        } else if line.unsent_bytes == 0 {
            self.lines.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(space: &str, is_of_clients: bool) -> LineId {
        LineId { space: Name::new(space).unwrap(), asker: NodeId(1), is_of_clients }
    }

    fn take_all(lines: &mut ReadLines<usize>, now: Millis) -> Vec<usize> {
        std::iter::from_fn(|| Some(lines.next(now)?.1)).collect()
    }

    #[test]
    fn a_flood_of_reads_takes_neither_the_place_nor_the_turn_of_another_space() {
        let mut lines = ReadLines::default();
        (0..2 * SLOTS).for_each(|_| lines.add(line("flood", true), 0, 0));
        lines.add(line("quiet", true), 1, 0);
        lines.add(line("flood", false), 2, 0);
        assert_eq!(take_all(&mut lines, 0), [0, 1, 2, 0, 0, 0]);
    }

    #[test]
    fn reads_wait_until_earlier_answers_have_left_and_are_dropped_once_given_up() {
        let (mut lines, id) = (ReadLines::default(), line("a", true));
        (0..100).for_each(|job| lines.add(id.clone(), job, 0));
        assert_eq!(lines.next(0), Some((id.clone(), 0)));
        lines.recount(&id, EXPECTED_BYTES, 30 << 20);
        assert_eq!(lines.next(0), None);
        lines.recount(&id, 30 << 20, 0);
        assert_eq!(take_all(&mut lines, 0), [1, 2, 3, 4]);
        lines.recount(&id, 4 * EXPECTED_BYTES, 0);
        lines.add(line("a", false), 100, 0);
        assert_eq!(take_all(&mut lines, tidewell_gateway::PATIENCE), [100]);
        assert_eq!((lines.lines.len(), lines.waiting), (0, 0));
    }

    /// What counts as unsent when so many spaces each have 100 reads, and no answer leaves.
    fn unsent_bytes_of(spaces: usize) -> usize {
        let mut lines = ReadLines::default();
        (0..100 * spaces).for_each(|job| lines.add(line(&format!("s{}", job % spaces), true), job, 0));
        take_all(&mut lines, 0).len() * EXPECTED_BYTES
    }

    #[test]
    #[should_panic(expected = "known issue: answers take")]
    fn known_issue_answers_to_many_spaces_reads_have_no_bound_in_all() {
        assert_eq!(unsent_bytes_of(1), UNSENT_BYTES);
        let unsent = unsent_bytes_of(100);
        // The manual allows 32 MiB for each node that asks.
        assert!(unsent <= 64 << 20, "known issue: answers take {unsent} bytes");
    }
}
