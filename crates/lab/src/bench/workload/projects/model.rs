//! One space of `projects`, as its programs must leave it.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;
use tidewell_model::Seq;

use super::data::*;
use super::event::{Change, Edit, Event, Step};
use super::{AUDIT, WAITING, receipt_id};
use crate::bench::workload::{Chain, Document, Found, LOG_PREFIX, Record};

/// A timer that is replaced within this much of when it is due may fire or not, since clocks may differ by it.
const CLOCK_SLACK_MS: i32 = 1_000;
/// Stands for the revision of a document that does not exist.
const ABSENT: u32 = u32::MAX;

#[derive(Default)]
pub struct Model {
    boards: Vec<Board>,
    issues: Vec<Option<Issue>>,
    board_chain: Chain,
    issue_chain: Chain,
    inbox: Chain,
    replies: Chain,
    receipts: Vec<Document>,
    /// For each followed document, the commits that changed it.
    commits: BTreeMap<String, Vec<Commit>>,
    /// When each issue's latest timer is due.
    due_ms: [Option<u32>; ISSUES],
    pub replaced: Vec<Replaced>,
}

/// With a document's revisions.
struct Commit {
    seq: Seq,
    before: u32,
    after: u32,
}

/// A timer whose issue was changed again, which moved or cancelled it unless it was due.
#[derive(Clone, Copy, Debug)]
pub struct Replaced {
    pub revision: u32,
    /// How long it had been due by then.
    pub overdue_ms: i32,
    /// How often it had fired by then.
    pub fired: u32,
}

fn document(id: impl Into<String>, value: &impl Serialize) -> Document {
    Document { id: id.into(), text: serde_json::to_string(value).expect("all keys are strings") }
}

/// For what may arrive in any order.
fn tally(chain: &mut Chain, term: u32) {
    *chain = Chain { count: chain.count + 1, digest: chain.digest.wrapping_add(term) };
}

fn hash(factor: u32, terms: impl IntoIterator<Item = u32>) -> u32 {
    terms.into_iter().fold(0, |sum, term| sum.wrapping_mul(factor).wrapping_add(term))
}

impl Model {
    pub fn loaded(space: u32, board_bytes: Option<usize>) -> Self {
        Self {
            boards: (0..BOARDS).map(|number| Board::loaded(space, number, board_bytes)).collect(),
            issues: (0..ISSUES).map(|number| Some(Issue::loaded(space, number))).collect(),
            ..Self::default()
        }
    }

    /// Takes the space's events in acceptance order, and gives each one's result.
    pub fn handle(&mut self, record: &Record, event: Event) -> Chain {
        match event {
            Event::Board { number, at, edit } => self.edit(record, number, at, edit),
            Event::Issue(change) => self.change(record, change),
        }
    }

    /// Takes the effect of another space's event.
    pub fn receive(&mut self, sender: &Record) {
        tally(&mut self.inbox, sender.result.digest);
        self.receipts
            .extend(sender.op.probed.then(|| document(receipt_id(&sender.op), &sender.result.digest)));
    }

    fn edit(&mut self, record: &Record, number: usize, at: usize, edit: Edit) -> Chain {
        let Board { revision, limit, cards, .. } = &mut self.boards[number];
        let (count, at) = (cards.len(), at % cards.len());
        let Card { id, column, text, .. } = &cards[at];
        let card = hash(31, id.bytes().chain(column.bytes()).chain(text.bytes()).map(u32::from));
        self.board_chain.push(&[record.op.token, *revision, count as u32, card]);
        match edit {
            Edit::Insert(card) => {
                cards.insert(at, card);
                cards.truncate(*limit);
            }
            Edit::Remove if count > 1 => drop(cards.remove(at)),
            Edit::Remove => {}
            Edit::Move { to, column } => {
                let mut card = cards.remove(at);
                card.column = column;
                cards.insert(to % count, card);
            }
            Edit::Rewrite(text) => cards[at].text = text,
        }
        let before = std::mem::replace(revision, self.board_chain.count);
        if number == 0 {
            self.follow(
                Board::id(0),
                Commit { seq: record.commit_seq, before, after: self.board_chain.count },
            );
        }
        self.board_chain
    }

    fn change(&mut self, record: &Record, change: Change) -> Chain {
        let Change { number, assignee, label, delay_ms, step } = change;
        let (revision, now) = (self.issue_chain.count + 1, record.timing.accepted_ms);
        let wants_reply = matches!(step, Step::Assign);
        let slot = &mut self.issues[number];
        let before = slot.as_ref().map(|issue| issue.revision);
        match step {
            Step::File(issue) => *slot = Some(issue),
            Step::Assign => slot.iter_mut().for_each(|issue| issue.assignee = assignee),
            Step::Close => *slot = None,
        }
        if let Some((revision, due)) = before.zip(self.due_ms[number].take()) {
            let overdue_ms = now.wrapping_sub(due) as i32;
            self.replaced.push(Replaced { revision, overdue_ms, fired: record.timing.fired });
        }
        let mut after = ABSENT;
        if let Some(issue) = slot {
            (issue.revision, after) = (revision, revision);
            self.due_ms[number] = Some(now.wrapping_add(delay_ms));
        }
        self.follow(
            Issue::id(number),
            Commit { seq: record.commit_seq, before: before.unwrap_or(ABSENT), after },
        );

        self.issue_chain.push(&[record.op.token, before.unwrap_or(0), self.overview(assignee, label)]);
        if wants_reply {
            tally(&mut self.replies, record.op.token ^ !self.issue_chain.digest);
        }
        self.issue_chain
    }

    /// Runs that share a commit fire one trigger.
    fn follow(&mut self, id: String, commit: Commit) {
        let commits = self.commits.entry(id).or_default();
        match commits.last_mut() {
            Some(last) if last.seq == commit.seq => last.after = commit.after,
            _ => commits.push(commit),
        }
    }

    fn open_issues(&self) -> impl Iterator<Item = (usize, &Issue)> {
        self.issues.iter().enumerate().filter_map(|(number, issue)| Some((number, issue.as_ref()?)))
    }

    fn overview(&self, assignee: &str, label: &str) -> u32 {
        let all = self.issues.iter().flatten();
        let mut mine: Vec<_> = all.clone().filter(|issue| issue.assignee == assignee).collect();
        mine.sort_by_key(|issue| issue.priority);
        let labelled = all.filter(|issue| issue.labels.first() == Some(&label)).count();
        let totals = [mine.len() as u32, mine.iter().map(|issue| issue.points).sum(), labelled as u32];
        hash(1009, totals.into_iter().chain(mine.iter().take(3).map(|issue| issue.revision)))
    }

    /// A timer that finds its issue changed leaves a document, which this takes.
    pub fn check_replaced_timers(&self, found: &mut Found) -> Result<()> {
        for timer in &self.replaced {
            let id = format!("{LOG_PREFIX}late/{}", timer.revision);
            let came_late = found.has(&id);
            if came_late {
                found.take(document(id, &1))?;
            }
            let fired = timer.fired + u32::from(came_late);
            let right =
                u32::from(timer.overdue_ms > CLOCK_SLACK_MS)..=u32::from(timer.overdue_ms > -CLOCK_SLACK_MS);
            ensure!(right.contains(&fired), "a timer fired {fired} times: {timer:?}");
        }
        Ok(())
    }

    /// The derived value and the rows of the indexes, once every timer has fired.
    pub fn computed(&self) -> [Document; 2] {
        let (mut by_assignee, mut by_label, mut points) = (Vec::new(), Vec::new(), 0);
        for (number, issue) in self.open_issues() {
            by_assignee.push(((issue.assignee, issue.priority), Issue::id(number)));
            by_label.push(([issue.labels.first()], Issue::id(number)));
            points += issue.points;
        }
        by_assignee.sort();
        by_label.sort();
        let labels = by_label.len();
        let audit =
            json!({ "byAssignee": by_assignee, "byLabel": by_label, "points": points, "labels": labels });
        [document(WAITING, &0), document(AUDIT, &audit)]
    }

    /// Once every timer has fired.
    pub fn into_documents(self) -> Vec<Document> {
        let mut activity = BTreeMap::<_, Chain>::new();
        for (id, commits) in &self.commits {
            for commit in commits.iter().filter(|commit| commit.before != commit.after) {
                activity.entry(id).or_default().push(&[hash(1009, [commit.before, commit.after])]);
            }
        }
        let mut all = vec![
            document("chains/boards", &self.board_chain),
            document("chains/issues", &self.issue_chain),
            document("inbox", &self.inbox),
            document("replies", &self.replies),
            document("activity", &activity),
        ];
        all.extend(self.boards.iter().enumerate().map(|(number, board)| document(Board::id(number), board)));
        all.extend(self.open_issues().map(|(number, issue)| document(Issue::id(number), issue)));
        all.extend(self.receipts);
        all
    }
}
