//! Holds what each consumer of a change feed was told against the writes that the replay has found.
//!
//! A space's state may come in pieces. Until the last, a consumer is owed only the changes to the ids that it has had.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use tidewell_model::change_feed::Portion;
use tidewell_model::ids::hash_of_name;
use tidewell_model::{Seq, Text};

use super::history::{Entry, Record, Tidings, Told};
use super::index::Index;
use super::restores::is_in_doubt;
use super::script::Cell;
use super::timeline::Timeline;
use super::verdict::{Verdict, Violation};

/// What each commit of a space has written, with what was there before it.
pub type Writes = BTreeMap<Seq, BTreeMap<Text, (Cell, Cell)>>;

/// A space's writes, also by their ids. Each new consumer asks for a state, and must not cost a pass over all of them.
struct Past<'a> {
    commits: &'a Writes,
    values: BTreeMap<&'a Text, Vec<(Seq, Cell)>>,
}

impl<'a> Past<'a> {
    fn new(commits: &'a Writes) -> Self {
        let mut values = BTreeMap::<_, Vec<_>>::new();
        for (&seq, commit) in commits {
            commit.iter().for_each(|(id, cells)| values.entry(id).or_default().push((seq, cells.1)));
        }
        Self { commits, values }
    }

    fn state_at(&self, seq: Seq) -> Docs {
        let value = |all: &[(Seq, Cell)]| all[..all.partition_point(|it| it.0 <= seq)].last()?.1;
        self.values.iter().filter_map(|(&id, all)| Some((id.clone(), value(all)?))).collect()
    }
}

type Docs = BTreeMap<Text, u32>;
type Finding = (Violation, String);

/// One space, as one consumer has it.
#[derive(Default)]
struct Copy {
    docs: Docs,
    seq: Seq,
    /// The last id of its state so far.
    through: Text,
    /// All of its state is known to have come.
    is_whole: bool,
    /// What follows a finding mostly follows from it.
    is_wrong: bool,
}

pub fn check(history: &[Record], index: &Index, writes: &BTreeMap<&str, Writes>, verdict: &mut Verdict) {
    let mut by_consumer = BTreeMap::<_, Vec<_>>::new();
    for record in history {
        if let Entry::Changes { consumer, .. } = record.entry {
            by_consumer.entry(consumer).or_default().push(record);
        }
    }
    if by_consumer.is_empty() {
        return;
    }
    let is_restore = |it: &&Record| matches!(it.entry, Entry::Restored | Entry::RestoredFromBackup { .. });
    let restores = Vec::from_iter(history.iter().filter(is_restore));
    let end = history.iter().rfind(|it| it.entry == Entry::Complete).map_or(0, |it| it.sent);
    let timelines = writes.keys().map(|&space| (space, Timeline::new(index, &index.spaces[space]))).collect();
    let pasts = writes.iter().map(|(&space, writes)| (space, Past::new(writes))).collect();
    for pages in by_consumer.values() {
        for pages in pages.chunk_by(|_, next| !begins_again(next)) {
            // One that was told of commits which a restore has undone must have been reset, if it stayed to hear that.
            let has_stayed =
                |it: &&Record| it.sent >= end && matches!(it.entry, Entry::Changes { is_current: true, .. });
            let first_to_last = Record { answered: pages[pages.len() - 1].answered, ..pages[0].clone() };
            if begins_again(pages[0]) {
                verdict.count("resets of a whole feed");
            }
            if pages.iter().any(has_stayed) || !is_in_doubt(&restores, &first_to_last) {
                follow(pages, &pasts, &timelines, verdict);
            }
        }
    }
}

fn begins_again(page: &Record) -> bool {
    matches!(&page.entry, Entry::Changes { told, .. } if told.iter().any(|it| it.space.is_empty()))
}

fn follow(
    pages: &[&Record],
    pasts: &BTreeMap<&str, Past>,
    timelines: &BTreeMap<&str, Timeline>,
    verdict: &mut Verdict,
) {
    let mut copies = BTreeMap::<&str, Copy>::new();
    for page in pages {
        let Entry::Changes { consumer, part, told, is_current } = &page.entry else { continue };
        let hashes = part.parse::<Portion>().expect("the clients wrote it").range();
        let is_its = |space: &str| hashes.contains(hash_of_name(space));
        let mut findings = Vec::new();
        for told in told.iter().filter(|it| !it.space.is_empty()) {
            let Some((space, past)) =
                pasts.get_key_value(told.space.as_str()).filter(|it| is_its(it.0) && told.tenant == 0)
            else {
                findings.push((told.space.as_str(), (Violation::ForeignChange, format!("{told:?}"))));
                continue;
            };
            verdict.count(match told.tidings {
                Tidings::Reset => "resets of a space in a feed",
                Tidings::State { .. } => "pieces of state in a feed",
                Tidings::Commit(_) => "commits in a feed",
            });
            let finding = copies.entry(space).or_default().judge(|copy| copy.take(told, past));
            findings.extend(finding.map(|it| (*space, it)));
        }
        for (space, past) in pasts.iter().filter(|it| *is_current && is_its(it.0)) {
            let floor = timelines[space].floor(page.sent);
            let finding = copies.entry(space).or_default().judge(|copy| copy.become_current(floor, past));
            findings.extend(finding.map(|it| (*space, it)));
        }
        for (space, (violation, detail)) in findings {
            verdict.flag(
                violation,
                space,
                format_args!("consumer {consumer}, in its page of {}: {detail}", page.sent),
            );
        }
    }
}

fn apply<'a>(docs: &mut Docs, cells: impl IntoIterator<Item = (&'a Text, Cell)>) {
    for (id, cell) in cells {
        match cell {
            Some(value) => docs.insert(id.clone(), value),
            None => docs.remove(id),
        };
    }
}

impl Copy {
    fn judge(&mut self, step: impl FnOnce(&mut Self) -> Result<(), Finding>) -> Option<Finding> {
        let finding = (!self.is_wrong).then(|| step(self).err()).flatten();
        self.is_wrong |= finding.is_some();
        finding
    }

    fn has_had(&self, id: &Text) -> bool {
        self.is_whole || *id <= self.through
    }

    fn take(&mut self, Told { seq, tidings, .. }: &Told, past: &Past) -> Result<(), Finding> {
        let is_commit = matches!(tidings, Tidings::Commit(_));
        if *seq < self.seq + Seq::from(is_commit) {
            return Err((Violation::ChangeOrder, format!("seq {seq} came after {}", self.seq)));
        }
        match tidings {
            Tidings::Reset => *self = Self { seq: *seq, ..Self::default() },
            Tidings::State { cells, through } => {
                if self.has_had(through) {
                    return Err((
                        Violation::ChangeOrder,
                        format!("the state of {through} came twice, with no reset"),
                    ));
                }
                self.pass_to(*seq, past)?;
                apply(&mut self.docs, cells.iter().map(|(id, cell)| (id, *cell)));
                self.through = through.clone();
                self.compare(past)?;
            }
            Tidings::Commit(cells) => {
                self.pass_to(seq - 1, past)?;
                let written = |id| Some(past.commits.get(seq)?.get(id)?.1);
                if let Some(wrong) = cells.iter().find(|(id, cell)| written(id) != Some(*cell)) {
                    return Err((Violation::PhantomChange, format!("seq {seq} did not write {wrong:?}")));
                }
                let ends_the_state = cells.iter().any(|(id, _)| !self.has_had(id));
                apply(&mut self.docs, cells.iter().map(|(id, cell)| (id, *cell)));
                self.is_whole |= ends_the_state;
                self.demand_none_but(cells, *seq, past)?;
                self.seq = *seq;
                if ends_the_state {
                    self.compare(past)?;
                }
            }
        }
        Ok(())
    }

    /// The space's seq was at least `floor` when the page was asked for.
    fn become_current(&mut self, floor: Seq, past: &Past) -> Result<(), Finding> {
        self.pass_to(floor.max(self.seq), past)?;
        if std::mem::replace(&mut self.is_whole, true) {
            return Ok(());
        }
        // The end of its state tells no seq if it has no document, so that may have been any later one.
        let (mut docs, later) = (past.state_at(self.seq), past.commits.range(self.seq + 1..));
        for (seq, commit) in
            later.take_while(|(_, commit)| commit.iter().all(|(id, it)| *id > self.through || it.0 == it.1))
        {
            if docs == self.docs {
                break;
            }
            apply(&mut docs, commit.iter().map(|(id, cells)| (id, cells.1)));
            self.seq = *seq;
        }
        self.compare(past)
    }

    /// It has been told of no commit up to there.
    fn pass_to(&mut self, seq: Seq, past: &Past) -> Result<(), Finding> {
        let has_had_any = self.is_whole || !self.through.is_empty();
        for (&skipped, _) in
            past.commits.range((Excluded(self.seq), Included(seq))).take_while(|_| has_had_any)
        {
            self.demand_none_but(&[], skipped, past)?;
        }
        self.seq = seq;
        Ok(())
    }

    /// A wave need not write what its runs have left as it was.
    fn demand_none_but(&self, told: &[(Text, Cell)], seq: Seq, past: &Past) -> Result<(), Finding> {
        let is_missing = |(id, (before, after)): &(&Text, &(Cell, Cell))| {
            before != after && self.has_had(id) && told.iter().all(|it| it.0 != **id)
        };
        match past.commits.get(&seq).into_iter().flatten().find(is_missing) {
            Some(missing) => {
                Err((Violation::ChangeSkipped, format!("it was not told of {missing:?} at seq {seq}")))
            }
            None => Ok(()),
        }
    }

    fn compare(&self, past: &Past) -> Result<(), Finding> {
        let mut due = past.state_at(self.seq);
        due.retain(|id, _| self.has_had(id));
        match due.keys().chain(self.docs.keys()).find(|&id| due.get(id) != self.docs.get(id)) {
            Some(id) => {
                let detail = format!(
                    "at seq {} it has {id} as {:?}, not {:?}",
                    self.seq,
                    self.docs.get(id),
                    due.get(id)
                );
                Err((Violation::WrongFeedState, detail))
            }
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first finding about a consumer that is told these, and is then said to be up to date at seq 9.
    fn finding(told: &[(Seq, Tidings)]) -> Option<Violation> {
        let commit = |cells: &[(&str, Cell, Cell)]| {
            cells.iter().map(|&(id, old, new)| (id.into(), (old, new))).collect()
        };
        let writes = Writes::from([
            (2, commit(&[("a", None, Some(1)), ("b", None, Some(1))])),
            (4, commit(&[("a", Some(1), Some(2)), ("b", Some(1), Some(2))])),
            (6, commit(&[("a", Some(2), Some(3))])),
            (8, commit(&[("a", Some(3), None), ("b", Some(2), Some(4))])),
        ]);
        let (mut copy, past) = (Copy::default(), Past::new(&writes));
        let told = told.iter().map(|(seq, it)| Told {
            space: "s".into(),
            tenant: 0,
            seq: *seq,
            tidings: it.clone(),
        });
        let result = told.into_iter().try_for_each(|told| copy.take(&told, &past));
        result.and_then(|()| copy.become_current(9, &past)).err().map(|it| it.0)
    }

    fn state(seq: Seq, id: &str, value: u32) -> (Seq, Tidings) {
        (seq, Tidings::State { cells: vec![(id.into(), Some(value))], through: id.into() })
    }

    fn commit(seq: Seq, cells: &[(&str, Cell)]) -> (Seq, Tidings) {
        (seq, Tidings::Commit(cells.iter().map(|&(id, cell)| (id.into(), cell)).collect()))
    }

    #[test]
    fn each_way_to_mislead_a_consumer_is_found() {
        use Violation::*;
        let last = commit(8, &[("a", None), ("b", Some(4))]);
        let right = [
            state(3, "a", 1),
            commit(4, &[("a", Some(2))]),
            state(5, "b", 2),
            commit(6, &[("a", Some(3))]),
            last,
        ];
        assert_eq!(finding(&right), None);
        assert_eq!(finding(&[state(3, "a", 1), (9, Tidings::Reset), state(9, "b", 4)]), None);
        let with =
            |at: usize, other: &[(Seq, Tidings)]| finding(&[&right[..at], other, &right[at + 1..]].concat());
        assert_eq!([0, 1, 3, 4].map(|at| with(at, &[])), [Some(ChangeSkipped); 4]);
        assert_eq!(with(2, &[state(5, "b", 1)]), Some(WrongFeedState));
        assert_eq!(with(3, &[right[3].clone(), right[3].clone()]), Some(ChangeOrder));
        assert_eq!(with(3, &[right[3].clone(), commit(7, &[("a", Some(3))])]), Some(PhantomChange));
        assert_eq!(with(4, &[commit(8, &[("a", None)]), commit(8, &[("b", Some(4))])]), Some(ChangeSkipped));
        assert_eq!(finding(&[]), Some(WrongFeedState));
    }
}
