//! The reads that wait for a store's readers. Each space has a line for each node that asks, and the lines take turns.
//!
//! A line of clients' reads stands still while too much of what it has read has yet to leave. So a space's answers are
//! made no faster than they are taken, and wait here as small jobs. So does a read whose answer has found no room in the node's
//! budget, until its claim is met.

use std::collections::VecDeque;

use tidewell_model::budget::{Bell, Budget, Claim, Grant, Kind, class_of};
use tidewell_model::{HashMap, Millis, Name, NodeId};

/// Reads beyond these are dropped, and their callers repeat them.
const SLOTS: usize = 32_768;
/// One space's share of the link to a node.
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

/// One whose turn has come.
pub struct Read<T> {
    pub line: LineId,
    pub job: T,
    pub grant: Option<Grant>,
    came: Millis,
}

impl LineId {
    /// Whether a read with this grant may hold so many bytes. Executors bound their own loads.
    pub fn cover(&self, grant: &mut Option<Grant>, budget: &Budget, bytes: usize) -> bool {
        let new = || budget.account(self.space.space_hash()).empty(Kind::Reads);
        !self.is_of_clients || bytes <= budget.petty_bytes() || grant.get_or_insert_with(new).cover(bytes)
    }
}

pub struct ReadLines<T> {
    /// They still count for their lines, so each line has only a few.
    put_off: HashMap<u64, (Read<T>, Claim)>,
    last_token: u64,
    bell: Bell,
    granted: VecDeque<u64>,
    lines: HashMap<LineId, Line<T>>,
    turns: VecDeque<LineId>,
    waiting: usize,
}

impl<T> Default for ReadLines<T> {
    fn default() -> Self {
        let (put_off, last_token, bell, granted, lines, turns, waiting) = Default::default();
        Self { put_off, last_token, bell, granted, lines, turns, waiting }
    }
}

impl<T> ReadLines<T> {
    pub fn has_work(&self) -> bool {
        !self.turns.is_empty() || self.has_claims()
    }

    /// Nothing tells when other work gives its bytes back, so somebody must keep asking for the next.
    pub fn has_claims(&self) -> bool {
        !self.put_off.is_empty()
    }

    /// It has its next turn once so many bytes are granted.
    pub fn put_off(&mut self, mut read: Read<T>, budget: &Budget, bytes: usize) {
        (read.grant, self.last_token) = (None, self.last_token + 1);
        let account = budget.account(read.line.space.space_hash());
        let claim = account.claim(Kind::Reads, class_of(bytes), &self.bell, self.last_token);
        self.put_off.insert(self.last_token, (read, claim));
    }

    fn next_granted(&mut self, budget: &Budget, now: Millis) -> Option<Read<T>> {
        while self.has_claims() {
            budget.serve();
            self.granted.extend(self.bell.take_tokens());
            let (read, claim) = self.put_off.remove(&self.granted.pop_front()?).expect("it is met once");
            if now < read.came + tidewell_gateway::PATIENCE {
                return Some(Read { grant: claim.take(), ..read });
            }
            self.recount(&read.line, EXPECTED_BYTES, 0);
        }
        None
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
    pub fn next(&mut self, budget: &Budget, now: Millis) -> Option<Read<T>> {
        if let Some(read) = self.next_granted(budget, now) {
            return Some(read);
        }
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
            if let Some((came, job)) = job {
                self.waiting -= 1;
                return Some(Read { line: id, job, grant: None, came });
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
        std::iter::from_fn(|| Some(lines.next(&Budget::new(0), now)?.job)).collect()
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
        assert_eq!(lines.next(&Budget::new(0), 0).map(|it| it.job), Some(0));
        lines.recount(&id, EXPECTED_BYTES, 30 << 20);
        assert!(take_all(&mut lines, 0).is_empty());
        lines.recount(&id, 30 << 20, 0);
        assert_eq!(take_all(&mut lines, 0), [1, 2, 3, 4]);
        lines.recount(&id, 4 * EXPECTED_BYTES, 0);
        lines.add(line("a", false), 100, 0);
        assert_eq!(take_all(&mut lines, tidewell_gateway::PATIENCE), [100]);
        assert_eq!((lines.lines.len(), lines.waiting), (0, 0));
    }

    /// Each job is the size of its answer. Gives the answers that are made before any leaves.
    fn answer_all(lines: &mut ReadLines<usize>, budget: &Budget, now: Millis) -> Vec<Read<usize>> {
        let mut made = Vec::new();
        while let Some(mut read) = lines.next(budget, now) {
            if read.line.cover(&mut read.grant, budget, read.job) {
                read.line.is_of_clients.then(|| lines.recount(&read.line, EXPECTED_BYTES, read.job));
                made.push(read);
            } else {
                let bytes = read.job;
                lines.put_off(read, budget, bytes);
            }
        }
        made
    }

    fn crowd(sizes: &[usize]) -> ReadLines<usize> {
        let mut lines = ReadLines::default();
        (0..6_000)
            .for_each(|at| lines.add(line(&format!("s{}", at % 1_000), true), sizes[at % sizes.len()], 0));
        lines
    }

    #[test]
    fn many_spaces_reads_stay_within_the_budget_and_are_all_answered() {
        let (budget, mut lines) = (Budget::new(200 << 20), crowd(&[100_000, 8_000_000, 32 << 20]));
        let mut count = 0;
        while lines.has_work() {
            let made = answer_all(&mut lines, &budget, 0);
            assert!((1..=132 << 20).contains(&made.iter().map(|it| it.job).sum::<usize>()));
            count += made.len();
            made.into_iter().for_each(|read| lines.recount(&read.line, read.job, 0));
        }
        assert_eq!((count, lines.lines.len(), budget.used()), (6_000, 0, 0));
    }

    #[test]
    fn smaller_reads_pass_those_that_wait_for_memory_which_are_dropped_once_given_up() {
        let (budget, mut lines) = (Budget::new(200 << 20), crowd(&[8_000_000]));
        let mut made = answer_all(&mut lines, &budget, 0);
        lines.add(line("quiet", true), 500_000, 0);
        lines.add(line("s0", false), 3_000_000, 0);
        let passed = answer_all(&mut lines, &budget, 0);
        assert_eq!(Vec::from_iter(passed.iter().map(|it| it.job)), [500_000, 3_000_000]);
        made.drain(..).for_each(|read| lines.recount(&read.line, read.job, 0));
        assert!(answer_all(&mut lines, &budget, tidewell_gateway::PATIENCE).is_empty() && !lines.has_work());
    }
}
