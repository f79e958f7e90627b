//! Whether the order of a space's seqs agrees with real time.
//!
//! Seqs are the system's claim about the order of things, and the replay shows that all values fit
//! that order. If it also agrees with real time, the history is strictly serializable.

use tidewell_model::Seq;

use super::history::{Accepted, CommitAnswer, Entry, Micros, Outcome, Record};
use super::index::Index;
use super::verdict::{Verdict, Violation};

#[derive(Debug)]
pub struct Timeline {
    /// By time: the highest seq that any answer had shown by then.
    reached: Vec<(Micros, Seq)>,
    /// By time: the lowest seq given to any write sent from then on.
    ahead: Vec<(Micros, Seq)>,
}

impl Timeline {
    pub fn new(index: &Index, records: &[&Record]) -> Self {
        let mut reached: Vec<_> =
            records.iter().filter_map(|record| Some((record.answered, shown(record)?))).collect();
        reached.sort_unstable();
        for at in 1..reached.len() {
            reached[at].1 = reached[at].1.max(reached[at - 1].1);
        }
        let mut ahead: Vec<_> = records.iter().filter_map(|record| written(index, record)).collect();
        ahead.sort_unstable();
        for at in (1..ahead.len()).rev() {
            ahead[at - 1].1 = ahead[at - 1].1.min(ahead[at].1);
        }
        Self { reached, ahead }
    }

    /// The space's seq was at least this at that time.
    pub fn floor(&self, time: Micros) -> Seq {
        let earlier = self.reached.partition_point(|&(answered, _)| answered < time);
        earlier.checked_sub(1).map_or(0, |at| self.reached[at].1)
    }

    /// The space's seq was below this at that time.
    pub fn ceiling(&self, time: Micros) -> Seq {
        let later = self.ahead.partition_point(|&(sent, _)| sent <= time);
        self.ahead.get(later).map_or(Seq::MAX, |&(_, seq)| seq)
    }

    pub fn check(&self, index: &Index, records: &[&Record], verdict: &mut Verdict) {
        for record in records {
            let (seq, least) = match (&record.entry, written(index, record)) {
                (Entry::Read { seq, .. } | Entry::Update { seq, .. } | Entry::Query { seq, .. }, _) => {
                    (*seq, self.floor(record.sent))
                }
                (_, Some((sent, seq))) => (seq, self.floor(sent) + 1),
                _ => continue,
            };
            if seq < least {
                let detail = format_args!("seq {seq} where at least {least} was due, in {record:?}");
                verdict.flag(Violation::RealTimeOrder, &record.space, detail);
            }
        }
    }
}

/// The highest seq in an answer.
fn shown(record: &Record) -> Option<Seq> {
    match &record.entry {
        Entry::Post { answer: Some(Accepted { outcome: Outcome::Done { committed, .. }, .. }), .. } => {
            Some(*committed)
        }
        Entry::Post { answer, .. } => answer.as_ref().map(|answer| answer.seq),
        Entry::Commit { answer: CommitAnswer::Committed(seq), .. } | Entry::Read { seq, .. } => Some(*seq),
        Entry::Upgrade { answer: CommitAnswer::Committed(seq), .. } | Entry::Update { seq, .. } => Some(*seq),
        Entry::Query { seq, .. } => Some(*seq),
        Entry::Deploy { seq, .. } | Entry::Secret { seq, .. } => *seq,
        _ => None,
    }
}

/// When a write was first sent, and the seq that it took.
fn written(index: &Index, record: &Record) -> Option<(Micros, Seq)> {
    match &record.entry {
        Entry::Post { script, answer, .. } => Some((index.plans[&script.tag].posted, answer.as_ref()?.seq)),
        Entry::Commit { .. } | Entry::Deploy { .. } | Entry::Upgrade { .. } | Entry::Secret { .. } => {
            Some((record.sent, shown(record)?))
        }
        _ => None,
    }
}
