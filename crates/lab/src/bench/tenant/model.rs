//! The tracker's issues, and what each watch must show at each seq.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewell_model::Seq;

/// The `limit` in `tracker.ts`.
const PAGE: usize = 5;
/// The issue that many users watch.
pub const PINNED: u32 = 0;

/// All sizes follow from the number of users.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub users: u32,
}

impl Size {
    pub fn issues(self) -> u32 {
        self.users * 100
    }

    /// Those with the lowest numbers. No watch shows any other.
    pub fn open_issues(self) -> u32 {
        self.users * 20
    }

    pub fn first_state(self, number: u32) -> Issue {
        Issue {
            number,
            owner: number % self.users,
            reviewer: (number + 1 + number / self.users) % self.users,
            project: number % self.users.div_ceil(10),
            open: number < self.open_issues(),
            rank: number,
            revision: 0,
        }
    }
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub struct Issue {
    pub number: u32,
    owner: u32,
    reviewer: u32,
    project: u32,
    open: bool,
    /// No two issues have the same.
    rank: u32,
    revision: u32,
}

pub fn issue_id(number: u32) -> String {
    format!("issues/{number:08}")
}

pub fn digest<'a>(issues: impl IntoIterator<Item = &'a Issue>) -> u64 {
    let mut hasher = DefaultHasher::new();
    issues.into_iter().for_each(|issue| issue.hash(&mut hasher));
    hasher.finish()
}

/// What a watch follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    /// The query of this user's latest issues.
    Mine(u32),
    /// The query that is the same for everybody.
    News,
    /// One issue, by its id.
    Issue(u32),
    /// The issues whose numbers start so, by a prefix.
    Ten(u32),
}

impl Topic {
    pub fn of_user(user: u32) -> [Self; 3] {
        let query = if user % 10 == 9 { Self::News } else { Self::Mine(user) };
        let issue = if user % 10 == 8 { PINNED } else { user * 20 + 10 };
        [query, Self::Issue(issue), Self::Ten(user * 2)]
    }
}

/// An event's payload.
#[derive(Clone, Copy, Debug)]
pub struct Edit {
    pub issue: u32,
    pub rank: u32,
    pub owner: Option<u32>,
}

/// An event and its answer.
#[derive(Clone, Copy, Debug)]
pub struct Done {
    pub edit: Edit,
    pub due: Instant,
    pub seq: Seq,
    pub revision: u32,
}

/// What a topic shows after an event. Of those with one seq, only the last is a committed state.
#[derive(Clone, Copy, Debug)]
pub struct State {
    pub seq: Seq,
    pub digest: u64,
    /// When the event was due.
    pub due: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum List {
    Owner(u32),
    Reviewer(u32),
    Project(u32),
}

impl Issue {
    fn entries(self) -> impl Iterator<Item = ((List, u32), u32)> {
        let lists = [List::Owner(self.owner), List::Reviewer(self.reviewer), List::Project(self.project)];
        lists.into_iter().filter(move |_| self.open).map(move |list| ((list, self.rank), self.number))
    }
}

pub struct Model {
    issues: Vec<Issue>,
    /// Open issues' numbers, by list and rank.
    entries: BTreeMap<(List, u32), u32>,
    histories: HashMap<Topic, Vec<State>>,
}

impl Model {
    pub fn new(size: Size) -> Self {
        let issues: Vec<_> = (0..size.issues()).map(|number| size.first_state(number)).collect();
        let entries = issues.iter().flat_map(|issue| issue.entries()).collect();
        let mut model = Self { issues, entries, histories: HashMap::new() };
        for topic in (0..size.users).flat_map(Topic::of_user) {
            let first = State { seq: 0, digest: model.show(topic), due: Instant::now() };
            model.histories.insert(topic, vec![first]);
        }
        model
    }

    /// In order, and never empty.
    pub fn history(&self, topic: Topic) -> &[State] {
        &self.histories[&topic]
    }

    /// Takes all the events since the last call. Fails if one was lost or handled twice.
    pub fn replay(&mut self, mut events: Vec<Done>) -> Result<()> {
        events.sort_by_key(|done| (done.seq, done.revision));
        for Done { edit, due, seq, revision } in events {
            let old = self.issues[edit.issue as usize];
            ensure!(revision == old.revision + 1, "{edit:?} returned {revision} at seq {seq}, after {old:?}");
            let new = Issue { rank: edit.rank, owner: edit.owner.unwrap_or(old.owner), revision, ..old };
            self.issues[edit.issue as usize] = new;
            old.entries().for_each(|(key, _)| _ = self.entries.remove(&key));
            self.entries.extend(new.entries());
            let users = [old.owner, new.owner, new.reviewer].map(Topic::Mine);
            let rest = [Topic::News, Topic::Issue(new.number), Topic::Ten(new.number / 10)];
            for topic in users.into_iter().chain(rest) {
                let digest = self.show(topic);
                if let Some(history) = self.histories.get_mut(&topic)
                    && history.last().is_some_and(|last| last.digest != digest)
                {
                    history.push(State { seq, digest, due });
                }
            }
        }
        Ok(())
    }

    fn show(&self, topic: Topic) -> u64 {
        let latest = |list| {
            let entries = self.entries.range((list, 0)..=(list, u32::MAX));
            entries.rev().take(PAGE).map(|(_, &number)| &self.issues[number as usize])
        };
        match topic {
            Topic::Mine(user) => digest(latest(List::Owner(user)).chain(latest(List::Reviewer(user)))),
            Topic::News => digest(latest(List::Project(0))),
            Topic::Issue(number) => digest([&self.issues[number as usize]]),
            Topic::Ten(start) => digest(&self.issues[start as usize * 10..][..10]),
        }
    }
}
