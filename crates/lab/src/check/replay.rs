//! Replays one space's commits and runs in the order of their seqs, and holds every read against the result.
//!
//! A run goes on with what it really saw, right or wrong, so that one fault is reported once.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Seq, Text};

use super::effects::Sends;
use super::failed_runs::FailedRuns;
use super::followed::Followed;
use super::history::{Commit, CommitAnswer, Entry, Record, SeenDoc, Selection, Via, Watched};
use super::index::{Index, Run};
use super::query::{Ending, Probe, Question, Report};
use super::releases::Releases;
use super::requests::Made;
use super::script::{Cause, Cell, EDITIONS, Range, Script, Step, Tag, room_of, run_digest};
use super::state::State;
use super::timeline::Timeline;
use super::triggers::Triggers;
use super::verdict::{Verdict, Violation};

enum Action<'a> {
    Commit(&'a Commit),
    Run(Run<'a>),
    Read(&'a Selection, &'a [SeenDoc]),
    Update(&'a Watched, &'a [SeenDoc]),
    Query(&'a Question, Via, &'a Report),
}

struct Replay<'a, 'b> {
    space: &'a str,
    index: &'b Index<'a>,
    verdict: &'b mut Verdict,
    releases: Releases<'a>,
    triggers: Triggers,
    followed: Followed,
    failed: FailedRuns<'a>,
    state: State,
    /// The seq being replayed.
    seq: Seq,
    /// For each document, the seqs that wrote it and the version that each left.
    versions: BTreeMap<Text, Vec<(Seq, Seq)>>,
    /// For each program, the seq of the last event that it handled.
    handled: BTreeMap<&'a str, Seq>,
    output: &'b mut Output<'a>,
}

/// What committed runs sent, requested and wrote, each space's in the order of its runs.
#[derive(Default)]
pub struct Output<'a> {
    pub sent: Sends<'a>,
    pub made: Vec<Made<'a>>,
    pub writes: BTreeMap<&'a str, super::change_feeds::Writes>,
}

pub fn replay<'a>(index: &Index<'a>, space: &'a str, output: &mut Output<'a>, verdict: &mut Verdict) {
    let records = &index.spaces[space];
    let timeline = Timeline::new(index, records);
    timeline.check(index, records, verdict);
    let actions = actions(records, verdict);
    output.writes.extend((!space.is_empty()).then(|| (space, BTreeMap::new())));
    let mut replay = Replay {
        space,
        index,
        failed: FailedRuns::new(index, space, verdict),
        verdict,
        releases: Releases::new(records, &timeline),
        triggers: Triggers::default(),
        followed: if index.is_nothing_followed { Followed::default() } else { Followed::new(records) },
        state: State::default(),
        seq: 0,
        versions: BTreeMap::new(),
        handled: BTreeMap::new(),
        output,
    };
    actions.into_iter().for_each(|(seq, action)| replay.apply(seq, action));
    replay.try_failed_runs(Seq::MAX);
    replay.failed.finish(space, replay.verdict);
    records.iter().for_each(|record| replay.check_mismatch(record, &timeline));
    records.iter().for_each(|record| replay.releases.check_upgrade(record, &timeline, replay.verdict));
    replay.triggers.finish(space, &replay.state, replay.verdict);
    replay.followed.end_commit(replay.seq, &replay.state);
    replay.followed.finish(space, replay.verdict);
}

fn actions<'a>(records: &[&'a Record], verdict: &mut Verdict) -> Vec<(Seq, Action<'a>)> {
    let receipt_of = |record: &&Record| match record.entry {
        Entry::CommitReceipt { committed, tag } => Some((tag, committed)),
        _ => None,
    };
    let receipts: BTreeMap<Tag, Seq> = records.iter().filter_map(receipt_of).collect();
    let mut actions = Vec::new();
    for record in records {
        let space = record.space.as_str();
        actions.extend(match &record.entry {
            Entry::Commit { commit, answer } => {
                let seq = commit_seq(space, commit.tag, *answer, receipts.get(&commit.tag).copied(), verdict);
                seq.map(|seq| (seq, Action::Commit(commit)))
            }
            &Entry::RunReceipt { committed, ref receipt } => {
                Some((committed, Action::Run(Run { space, committed, receipt })))
            }
            Entry::Read { selection, seq, docs } => Some((*seq, Action::Read(selection, docs))),
            Entry::Update { watched, seq, docs } => Some((*seq, Action::Update(watched, docs))),
            Entry::Query { question, via, seq, report } => {
                Some((*seq, Action::Query(question, *via, report)))
            }
            _ => None,
        });
    }
    actions.sort_by_key(|(seq, action)| match action {
        Action::Commit(_) => (*seq, 0),
        Action::Run(run) => (*seq, run.receipt.number),
        Action::Read(..) | Action::Update(..) | Action::Query(..) => (*seq, u32::MAX),
    });
    actions
}

/// Where a commit took effect, from what its client was told and from its receipt.
fn commit_seq(
    space: &str,
    tag: Tag,
    told: CommitAnswer,
    found: Option<Seq>,
    verdict: &mut Verdict,
) -> Option<Seq> {
    let violation = match (told, found) {
        (CommitAnswer::Committed(_), None) => Violation::CommitLost,
        (CommitAnswer::Committed(seq), Some(found)) if seq != found => Violation::CommitDoubled,
        (CommitAnswer::Mismatch, Some(_)) => Violation::WrongCondition,
        _ => return found,
    };
    verdict.flag(
        violation,
        space,
        format_args!("commit {tag} got {told:?}, but its receipt is at {found:?}"),
    );
    found
}

impl<'a> Replay<'a, '_> {
    fn flag(&mut self, violation: Violation, detail: std::fmt::Arguments) {
        self.verdict.flag(violation, self.space, format_args!("at seq {}, {detail}", self.seq));
    }

    fn try_failed_runs(&mut self, next: Seq) {
        self.failed.try_on(&mut self.state, [self.seq, next], &self.handled, &self.releases);
    }

    fn apply(&mut self, seq: Seq, action: Action<'a>) {
        self.try_failed_runs(seq);
        if seq != self.seq {
            self.triggers.end_commit(&self.state);
            self.followed.end_commit(self.seq, &self.state);
            self.seq = seq;
        }
        match action {
            Action::Commit(commit) => self.commit(commit),
            Action::Run(run) => self.run(run),
            Action::Read(selection, docs) => self.read(selection, docs),
            Action::Update(watched, docs) => self.update(watched, docs),
            Action::Query(question, via, report) => self.query(question, via, report),
        }
    }

    fn write(&mut self, id: &Text, cell: Cell) {
        self.triggers.before_write(id, &self.state);
        let commit = self.output.writes.entry(self.space).or_default().entry(self.seq).or_default();
        commit.entry(id.clone()).or_insert((self.state.get(id), cell)).1 = cell;
        self.state.write(id, self.seq, cell);
        let versions = self.versions.entry(id.clone()).or_default();
        versions.pop_if(|(seq, _)| *seq == self.seq);
        versions.push((self.seq, self.state.version(id)));
    }

    fn commit(&mut self, commit: &Commit) {
        self.verdict.count("commits");
        for (id, &expected) in &commit.expect {
            let (tag, version) = (commit.tag, self.state.version(id));
            if version != expected {
                let detail =
                    format_args!("commit {tag} expected {id} at {expected}, but it was at {version}");
                self.flag(Violation::WrongCondition, detail);
            }
        }
        commit.writes.iter().for_each(|(id, &cell)| self.write(id, cell));
        if commit.skips_triggers {
            self.verdict.count("commits that skipped triggers");
            self.triggers.skip_commit();
            self.followed.skip_commit(self.seq);
        }
    }

    /// A refusal is right if an expectation was unmet at any seq between the request and its answer.
    fn check_mismatch(&mut self, record: &Record, timeline: &Timeline) {
        let Entry::Commit { commit, answer: CommitAnswer::Mismatch } = &record.entry else { return };
        self.verdict.count("refused commits");
        let (floor, ceiling) = (timeline.floor(record.sent), timeline.ceiling(record.answered));
        let was_unmet = |(id, &expected): (&Text, &Seq)| {
            let versions = self.versions.get(id).map_or(&[][..], Vec::as_slice);
            let (before, after) = versions.split_at(versions.partition_point(|&(seq, _)| seq <= floor));
            let mut during = after.iter().take_while(|&&(seq, _)| seq < ceiling);
            before.last().map_or(0, |&(_, version)| version) != expected
                || during.any(|&(_, version)| version != expected)
        };
        if !commit.expect.iter().any(was_unmet) {
            let detail = format_args!("{commit:?} was refused, but held from seq {floor} to {ceiling}");
            self.verdict.flag(Violation::WrongCondition, self.space, detail);
        }
    }

    fn run(&mut self, run: Run<'a>) {
        self.verdict.count("runs");
        let receipt = run.receipt;
        let previous = self.handled.insert(&receipt.program, receipt.seq).unwrap_or(0);
        if receipt.seq <= previous || receipt.seq >= self.seq {
            self.flag(Violation::EventOrder, format_args!("after the event at {previous} came {receipt:?}"));
        }
        self.check_release(&receipt.program, receipt.release);
        match &receipt.cause {
            Cause::Script { tag, .. } => match self.index.plans.get(tag) {
                Some(plan) => self.follow(run, plan.script),
                None => self.flag(Violation::PhantomRun, format_args!("no client wrote {receipt:?}")),
            },
            Cause::Change { id, before, after, merged } if id.starts_with('@') => {
                self.followed.fired(receipt, (*before, *after), *merged)
            }
            Cause::Change { id, before, after, .. } => self.triggers.fired(receipt, id, (*before, *after)),
            Cause::Reply { .. } => {}
        }
        let count = format!("{}/count", room_of(&receipt.program)).into();
        let expected = self.state.get(Text::as_str(&count)).unwrap_or(0) + 1;
        if receipt.number != expected {
            self.flag(Violation::WrongRunRead, format_args!("run {expected} of its room is {receipt:?}"));
        }
        self.write(&count, Some(receipt.number));
    }

    fn follow(&mut self, run: Run<'a>, script: &'a Script) {
        let saw = &run.receipt.saw;
        let mut reads = 0;
        for step in &script.steps {
            let digest = run_digest(script.tag, &saw[..reads.min(saw.len())]);
            match step {
                Step::Set(id) => self.write(id, Some(digest)),
                Step::Delete(id) => self.write(id, None),
                Step::Send(send) => self.output.sent.send(run, send, digest),
                Step::Cancel(key) => self.output.sent.cancel(run, key),
                Step::Request(call) => self.output.made.push(Made { by: run, call, stamp: digest }),
                Step::Get(_) | Step::GetMany(_) | Step::List(_) => {
                    self.verdict.count("reads by runs");
                    let (seen, expected) = (saw.get(reads).copied(), self.state.answer(step));
                    if seen != expected {
                        let detail =
                            format_args!("{step:?} gave {seen:?}, not {expected:?}, in {:?}", run.receipt);
                        self.flag(Violation::WrongRunRead, detail);
                    }
                    reads += 1;
                }
            }
        }
    }

    fn check_release(&mut self, program: &'a str, release: u32) {
        if !self.releases.allows(program, release, self.seq) {
            self.flag(Violation::WrongRelease, format_args!("{program} was not at release {release}"));
        }
    }

    fn read(&mut self, selection: &Selection, docs: &'a [SeenDoc]) {
        self.verdict.count("reads by clients");
        let ids = match selection {
            Selection::Ids(ids) => ids.iter().collect(),
            Selection::List(range) => self.state.list(range),
        };
        if !docs.iter().map(|SeenDoc(id, ..)| id).eq(ids.iter().copied()) {
            let detail = format!("{selection:?} gave {docs:?}, not {ids:?}");
            return self.flag(Violation::WrongRead, format_args!("{detail}"));
        }
        docs.iter().for_each(|SeenDoc(id, _, cell)| self.followed.was_read(id, *cell));
        self.compare(docs, Violation::WrongRead);
    }

    fn update(&mut self, watched: &Watched, docs: &'a [SeenDoc]) {
        self.verdict.count("updates of watchers");
        let listed = watched
            .prefixes
            .iter()
            .flat_map(|prefix| self.state.list(&Range::first(usize::MAX, prefix.as_str())));
        let ids: BTreeSet<_> =
            watched.ids.iter().filter(|id| self.state.get(id).is_some()).chain(listed).collect();
        if !docs.iter().map(|SeenDoc(id, ..)| id).eq(ids.iter().copied()) {
            let detail = format!("{watched:?} had {docs:?}, not {ids:?}");
            return self.flag(Violation::WrongUpdate, format_args!("{detail}"));
        }
        self.compare(docs, Violation::WrongUpdate);
    }

    fn query(&mut self, question: &'a Question, via: Via, report: &Report) {
        let (what, violation) = match via {
            Via::Call => ("calls of queries", Violation::WrongQueryAnswer),
            Via::Update { .. } => ("updates of watched queries", Violation::WrongQueryAnswer),
            Via::LastUpdate => ("last states of watched queries", Violation::WatchLeftBehind),
        };
        self.verdict.count(what);
        if report.ending != Ending::Return {
            self.verdict.count("queries that threw or rejected");
        }
        if matches!(via, Via::Update { after: Some(after) } if after >= self.seq) {
            self.flag(Violation::WatchWentBack, format_args!("{question:?} had an {via:?}"));
        }
        if !self.releases.allows(&question.program, report.release, self.seq) {
            self.flag(violation, format_args!("{question:?} gave {report:?}, from another release"));
        }
        if let Some(user) = &report.user {
            self.verdict.count("queries that read their user");
            if *user != question.user {
                return self.flag(Violation::OtherUsersAnswer, format_args!("{question:?} gave {report:?}"));
            }
        }
        if !report.release.is_multiple_of(EDITIONS)
            && matches!(question.probes.first(), Some(Probe::Marks(_)))
        {
            self.verdict.count("queries of an index with several keys");
        }
        let expected = question.report_on(&self.state, report.release);
        if *report != expected {
            self.flag(violation, format_args!("{via:?} of {question:?} gave {report:?}, not {expected:?}"));
        }
    }

    fn compare(&mut self, docs: &'a [SeenDoc], violation: Violation) {
        for SeenDoc(id, version, cell) in docs {
            if let Some(program) = id.strip_prefix('@').and_then(|id| id.strip_suffix("/release")) {
                self.check_release(program, cell.unwrap_or(0));
                continue;
            }
            // When a derived value is stored is the system's own choice.
            let right_version =
                if id.starts_with('@') { self.seq.min(*version) } else { self.state.version(id) };
            let (seen, expected) = ((*version, *cell), (right_version, self.state.get(id)));
            if seen != expected {
                self.flag(violation, format_args!("{id} was read as {seen:?}, not {expected:?}"));
            }
        }
    }
}
