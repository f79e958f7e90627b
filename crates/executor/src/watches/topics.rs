//! Watches that share their runs, and which of those are due.
//!
//! A *topic* is one user's call of a query. While its last run did not read the user, it serves all who watch the query with
//! those arguments, since their runs would have gone just the same way. Each result decides that anew, before anyone gets it.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::request::QueryCall;
use tidewell_model::subscription::WatchId;
use tidewell_model::{HashMap, Json, Millis, Name, NodeId, Seq, User, mark};

use crate::ids::TopicId;
use crate::size::Size;

/// From the start of one run to that of the next. Changes gather meanwhile.
const LEAST_PAUSE: Millis = 20;
/// A topic outlives its last watch by this, so that one that comes back costs no run.
const LINGERS_FOR: Millis = 5_000;
/// With its places in the tables.
const TOPIC_BYTES: usize = 512;

pub type Member = (NodeId, WatchId);

/// Where a due topic may run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    Anywhere,
    /// On the space's own thread.
    AtHome,
}

struct Topic {
    call: QueryCall,
    members: BTreeSet<Member>,
    /// The highest of its members'.
    min_seq: Seq,
    /// When it is to be looked at, or without members to go.
    due_at: Option<Millis>,
    pauses_until: Millis,
    /// It has a query under way, and is not in line meanwhile.
    is_busy: bool,
    /// So many of its next runs may not go away.
    runs_at_home: u8,
}

/// The topics that differ only in their user.
#[derive(Default)]
struct Family {
    by_user: BTreeMap<User, TopicId>,
    /// It has all of the family's members.
    shared: Option<TopicId>,
}

#[derive(Default)]
pub struct Topics {
    all: BTreeMap<TopicId, Box<Topic>>,
    last: TopicId,
    families: HashMap<Question, Family>,
    lines: [BTreeSet<(Millis, TopicId)>; 2],
    pub busy: usize,
    pub bytes: usize,
}

/// A call without its user.
pub type Question = (Name, Name, Json);

pub fn question_of(call: &QueryCall) -> Question {
    (call.program.clone(), call.name.clone(), call.args.clone())
}

fn bytes_for(call: &QueryCall) -> usize {
    TOPIC_BYTES + call.args.size() + call.user.size()
}

impl Topics {
    pub(super) fn call_of(&self, id: TopicId) -> &QueryCall {
        &self.all[&id].call
    }

    pub(super) fn members_of(&self, id: TopicId) -> Vec<Member> {
        self.all.get(&id).into_iter().flat_map(|topic| &topic.members).copied().collect()
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn next_due_at(&self, line: Line) -> Option<Millis> {
        self.lines[line as usize].first().map(|(at, _)| *at)
    }

    /// Those in line that were due by then.
    pub(super) fn due_by(&self, time: Millis) -> Vec<TopicId> {
        let due = self.lines.iter().flat_map(|line| line.iter().take_while(|(at, _)| *at <= time));
        due.map(|(_, id)| *id).collect()
    }

    pub(super) fn has_one_for(&self, call: &QueryCall) -> bool {
        let family = self.families.get(&question_of(call));
        family.is_some_and(|it| it.shared.is_some() || it.by_user.contains_key(&call.user))
    }

    /// The topic becomes due, and its next result is at `min_seq` or later.
    pub fn join(&mut self, call: QueryCall, member: Member, min_seq: Seq, now: Millis) -> TopicId {
        let family = self.families.entry(question_of(&call)).or_default();
        let id = family.shared.or(family.by_user.get(&call.user).copied()).unwrap_or_else(|| {
            self.last.0 += 1;
            // Until its first run has shown otherwise.
            family.shared = family.by_user.is_empty().then_some(self.last);
            family.by_user.insert(call.user.clone(), self.last);
            self.bytes += bytes_for(&call);
            let members = BTreeSet::new();
            let topic = Topic {
                call,
                members,
                min_seq,
                due_at: None,
                pauses_until: 0,
                is_busy: false,
                runs_at_home: 0,
            };
            self.all.insert(self.last, Box::new(topic));
            self.last
        });
        self.edit(id, |topic| {
            topic.members.insert(member);
            topic.min_seq = topic.min_seq.max(min_seq);
        });
        self.make_due(id, now);
        id
    }

    pub(super) fn leave(&mut self, id: TopicId, member: Member, now: Millis) {
        self.edit(id, |topic| {
            if topic.members.remove(&member) && topic.members.is_empty() {
                topic.due_at = Some(now + LINGERS_FOR);
            }
        });
    }

    pub(super) fn make_due(&mut self, id: TopicId, at: Millis) {
        self.edit(id, |topic| {
            let at = at.max(topic.pauses_until);
            topic.due_at = Some(topic.due_at.map_or(at, |due| due.min(at)));
        });
    }

    pub(super) fn is_watched(&self, id: TopicId) -> bool {
        !self.all[&id].members.is_empty()
    }

    /// The topic that has been due the longest, which is now busy, with its call and least seq. Without those it is gone.
    pub fn take_due(&mut self, line: Line, now: Millis) -> Option<(TopicId, Option<(QueryCall, Seq)>)> {
        let &(_, id) = self.lines[line as usize].first().filter(|(at, _)| *at <= now)?;
        self.edit(id, |it| (it.due_at, it.is_busy, it.pauses_until) = (None, true, now + LEAST_PAUSE));
        if !self.is_watched(id) {
            self.remove(id);
            return Some((id, None));
        }
        self.busy += 1;
        Some((id, Some((self.call_of(id).clone(), self.all[&id].min_seq))))
    }

    pub(super) fn on_answered(&mut self, id: TopicId) {
        self.busy -= 1;
        self.edit(id, |it| (it.is_busy, it.runs_at_home) = (false, it.runs_at_home.saturating_sub(1)));
    }

    /// For a busy topic that has had no run after all.
    pub fn put_back(&mut self, id: TopicId, runs_at_home: u8, now: Millis) {
        self.busy -= 1;
        self.edit(id, |it| (it.is_busy, it.runs_at_home, it.due_at) = (false, runs_at_home, Some(now)));
    }

    /// Takes note of whether a result of the topic is only for its user. Gives the members that must join anew.
    pub(super) fn regroup(
        &mut self,
        id: TopicId,
        is_personal: bool,
        mut is_another: impl FnMut(Member, &User) -> bool,
    ) -> Vec<Member> {
        let Some(topic) = self.all.get(&id) else { return Vec::new() };
        let family = self.families.get_mut(&question_of(&topic.call)).expect("a topic has a family");
        if is_personal && family.shared.take_if(|shared| *shared == id).is_some() {
            let others = topic.members.iter().copied().filter(|member| is_another(*member, &topic.call.user));
            others.inspect(|_| mark!("a watch leaves a run that has read another user")).collect()
        } else if !is_personal && family.shared.is_none() {
            family.shared = Some(id);
            let others = family.by_user.values().filter(|it| **it != id).flat_map(|it| &self.all[it].members);
            others.copied().inspect(|_| mark!("a watch joins a run that has not read its user")).collect()
        } else {
            Vec::new()
        }
    }

    pub fn remove(&mut self, id: TopicId) {
        let call = self.all.remove(&id).expect("a topic is removed once").call;
        self.bytes -= bytes_for(&call);
        let family = self.families.get_mut(&question_of(&call)).expect("a topic has a family");
        family.by_user.remove(&call.user);
        family.shared.take_if(|shared| *shared == id);
        if self.all.is_empty() {
            self.families = HashMap::default();
        } else if family.by_user.is_empty() {
            self.families.remove(&question_of(&call));
        }
    }

    fn edit(&mut self, id: TopicId, edit: impl FnOnce(&mut Topic)) {
        let topic = self.all.get_mut(&id).expect("a topic outlives its members, query and result");
        let place = |topic: &Topic| {
            topic.due_at.filter(|_| !topic.is_busy).map(|at| (usize::from(topic.runs_at_home > 0), (at, id)))
        };
        let before = place(topic);
        edit(topic);
        if place(topic) != before {
            before.inspect(|(line, it)| _ = self.lines[*line].remove(it));
            place(topic).inspect(|(line, it)| _ = self.lines[*line].insert(*it));
        }
    }
}
