//! Joins what nodes have noted, and what spaces have stored, into a tree of hops.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::trace::{Fact, Kind, Noted, Waits};
use tidewell_model::{ErrorCode, EventErrorCode, Millis, Name, NodeId, Text, UnixMs};

use super::Lookup;

/// Of one event's replies to one stream that have led to nothing, such as the parts of an answer.
const MOST_LIKE_REPLIES: usize = 10;

pub struct Chain {
    first: EventId,
    links: BTreeMap<EventId, Link>,
}

/// All that is known of one event or request.
#[derive(Default)]
struct Link {
    parent: Option<EventId>,
    /// Oldest first.
    steps: Vec<Noted>,
    lookup: Option<Lookup>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Status {
    Done,
    Failed,
    Pending,
    /// It is in a space that the token is not for.
    Hidden,
    #[default]
    Unknown,
}

#[derive(Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Hop {
    id: String,
    parent: Option<String>,
    depth: usize,
    space: Text,
    kind: Option<Kind>,
    /// A program and its stream, or a request's method and host.
    to: Option<String>,
    status: Status,
    error: Option<EventErrorCode>,
    attempt: Option<u32>,
    node: Option<Name>,
    started_at: Option<UnixMs>,
    finished_at: Option<UnixMs>,
    waits: Option<HopWaits>,
    /// Those that are not known to have fired.
    timers: Vec<Timer>,
    omitted_replies: usize,
    attempts: Vec<Attempt>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct HopWaits {
    /// From its post or its sender's commit to its acceptance.
    #[serde(skip_serializing_if = "Option::is_none")]
    arrival_ms: Option<Millis>,
    #[serde(flatten)]
    later: Waits,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Timer {
    to: String,
    due_at: UnixMs,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Attempt {
    started_at: UnixMs,
    finished_at: UnixMs,
    status: Option<u16>,
}

impl Link {
    fn has(&self, is_it: impl Fn(&Fact) -> bool) -> bool {
        self.steps.iter().any(|noted| is_it(&noted.step.fact))
    }

    fn is_request(&self) -> bool {
        self.has(|fact| matches!(fact, Fact::Requested | Fact::Attempted(_) | Fact::Settled(_)))
    }

    /// Removes the one that it has been sent by, if any.
    fn take_its_timer(&self, timers: &mut Vec<Timer>) {
        let sent = self.steps.iter().find(|it| !timers.is_empty() && it.step.fact == Fact::Sent(Kind::Send));
        let Some(Noted { step, .. }) = sent else { return };
        let to = format!("{}/{}/{}", step.id.space(), step.program, step.stream);
        if let Some(at) = timers.iter().position(|timer| timer.to == to && timer.due_at <= step.at) {
            timers.remove(at);
        }
    }

    /// Its stream, if it is a reply that was handled, and has set no timer.
    fn plain_reply_to(&self) -> Option<&Text> {
        let last = &self.steps.last()?.step;
        matches!(&last.fact, Fact::Ran(run) if run.kind == Kind::Reply && run.error.is_none())
            .then_some(&last.stream)
    }

    /// `is_shown` picks the steps that the asker may know of.
    fn hop(
        &self,
        id: &EventId,
        is_shown: impl Fn(&Fact) -> bool,
        name_of: impl Fn(NodeId) -> Option<Name>,
    ) -> Hop {
        let mut hop = Hop { id: id.to_string(), space: id.space().as_str().into(), ..Hop::default() };
        for Noted { node, at, step } in self.steps.iter().filter(|noted| is_shown(&noted.step.fact)) {
            let to = format!("{}/{}", step.program, step.stream);
            match &step.fact {
                Fact::SetTimer { target, delay } => {
                    hop.timers
                        .push(Timer { to: format!("{target}/{to}"), due_at: step.at.saturating_add(*delay) });
                    continue;
                }
                // Its node may have heard of the acceptance only after the commit.
                Fact::Posted => {
                    hop.started_at = Some(hop.started_at.map_or(step.at, |it| it.min(step.at)));
                    (hop.kind, hop.to) = (Some(Kind::Post), Some(to));
                    continue;
                }
                Fact::Sent(kind) => hop.begin(*kind, *at),
                Fact::Queued { kind, attempt } => {
                    hop.begin(*kind, step.at);
                    hop.attempt = Some(*attempt);
                }
                Fact::Ran(run) => {
                    (hop.kind, hop.attempt, hop.node) = (Some(run.kind), Some(run.attempt), name_of(*node));
                    hop.finish(run.error.as_ref().map(|(code, _)| *code));
                    let arrival_ms = hop.started_at.map(|it| step.at.saturating_sub(it));
                    hop.started_at = Some(hop.started_at.map_or(step.at, |it| it.min(step.at)));
                    hop.finished_at = Some(*at.max(&step.at));
                    hop.waits = Some(HopWaits { arrival_ms, later: run.waits(step.at, *at) });
                }
                Fact::Requested => hop.begin(Kind::Request, *at),
                Fact::Attempted(attempt) => {
                    hop.attempts.push(Attempt {
                        started_at: step.at,
                        finished_at: *at,
                        status: attempt.status,
                    });
                    (hop.kind, hop.attempt, hop.node) =
                        (Some(Kind::Request), Some(attempt.number), name_of(*node));
                    hop.started_at.get_or_insert(step.at);
                }
                Fact::Settled(error) => {
                    let is_answered = hop.attempts.last().and_then(|it| it.status).is_some_and(|it| it < 400);
                    hop.error = *error;
                    hop.status = if is_answered && error.is_none() { Status::Done } else { Status::Failed };
                    (hop.kind, hop.finished_at) = (Some(Kind::Request), Some(*at));
                }
            }
            hop.to = Some(if hop.kind == Some(Kind::Request) { step.stream.to_string() } else { to });
        }
        hop
    }

    /// What its space has stored is right, where a note may be missing.
    fn correct(&self, hop: &mut Hop) {
        match &self.lookup {
            Some(Ok(EventStatus { finished: Some((outcome, _)), .. })) => {
                let error = outcome.as_ref().err().map(|error| error.code);
                // Those were an earlier attempt's.
                if hop.error != error {
                    (hop.finished_at, hop.waits, hop.attempt) = (None, None, None);
                }
                hop.finish(error);
            }
            // It may have finished since.
            Some(Ok(_)) if hop.finished_at.is_some() => {}
            Some(Ok(_)) => hop.status = Status::Pending,
            // A send is found only once it has arrived.
            Some(Err(ErrorCode::NotFound)) => {}
            _ if hop.status == Status::Pending && !self.is_request() => hop.status = Status::Unknown,
            _ => {}
        }
    }
}

impl Hop {
    fn begin(&mut self, kind: Kind, at: UnixMs) {
        (self.kind, self.status, self.started_at) = (Some(kind), Status::Pending, Some(at));
        (self.error, self.finished_at, self.waits) = (None, None, None);
    }

    fn finish(&mut self, error: Option<EventErrorCode>) {
        (self.status, self.error) = (if error.is_some() { Status::Failed } else { Status::Done }, error);
    }
}

impl Chain {
    pub fn of(first: EventStatus, steps: Vec<Noted>) -> Self {
        let mut chain = Self { first: first.id.clone(), links: BTreeMap::new() };
        chain.add_steps(steps);
        chain.add_lookup(first.id.clone(), Ok(first));
        chain
    }

    /// It passes over those that an earlier call has added.
    pub fn add_steps(&mut self, mut steps: Vec<Noted>) {
        steps.retain(|noted| self.links.get(&noted.step.id).is_none_or(|link| !link.steps.contains(noted)));
        for noted in steps {
            self.link(noted.step.id.clone(), noted.step.cause().parent()).steps.push(noted);
        }
        // Clocks differ, so a send's note is never taken to follow that of the run which it has led to.
        let order = |Noted { at, step, .. }: &Noted| match &step.fact {
            Fact::Posted => (0, 0, *at),
            Fact::Sent(_) => (0, 1, *at),
            Fact::Queued { attempt, .. } => (*attempt, 0, *at),
            Fact::Ran(run) => (run.attempt, 1, *at),
            // Several may have one millisecond.
            Fact::SetTimer { .. } | Fact::Requested => (u32::MAX, step.at, 0),
            Fact::Attempted(_) => (u32::MAX, step.at, 1),
            Fact::Settled(_) => (u32::MAX, step.at, 2),
        };
        self.links.values_mut().for_each(|link| link.steps.sort_by_key(order));
    }

    fn link(&mut self, id: EventId, parent: Option<&EventId>) -> &mut Link {
        if let Some(parent) = parent {
            self.links.entry(parent.clone()).or_default();
        }
        let link = self.links.entry(id).or_default();
        link.parent = link.parent.take().or(parent.cloned());
        link
    }

    pub fn add_lookup(&mut self, id: EventId, lookup: Lookup) {
        let parent = lookup.as_ref().ok().and_then(|status| status.cause.parent()).cloned();
        self.link(id, parent.as_ref()).lookup = Some(lookup);
    }

    /// The events whose run no node remembers, and that have yet to be looked up. Outside of `only`, just their parents matter.
    pub fn gaps(&self, only: Option<&Name>, most: usize) -> Vec<EventId> {
        let is_gap = |id: &EventId, link: &Link| {
            (only.is_none_or(|own| own == id.space()) || link.parent.is_none())
                && link.lookup.is_none()
                && !link.is_request()
                && !link.has(|fact| matches!(fact, Fact::Ran(_)))
        };
        self.links.iter().filter(|(id, link)| is_gap(id, link)).map(|(id, _)| id.clone()).take(most).collect()
    }

    /// Whether an event that was looked up after the search has finished, with no note of its run.
    pub fn lacks_a_finished_run(&self) -> bool {
        self.links.iter().any(|(id, link)| {
            *id != self.first
                && matches!(link.lookup, Some(Ok(EventStatus { finished: Some(_), .. })))
                && !link.has(|fact| matches!(fact, Fact::Ran(_)))
        })
    }

    /// Each before all that it has led to. With `only`, those of that space, and what it has sent to others.
    pub fn hops(&self, only: Option<&Name>, name_of: impl Fn(NodeId) -> Option<Name> + Copy) -> Vec<Hop> {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (id, link) in self.links.iter().filter(|(id, _)| **id != self.first) {
            // What has lost its way to the chain's first event still follows from that.
            let is_adrift = link.parent.is_none() && self.links[&self.first].parent.is_none();
            let parent = link.parent.as_ref().or(is_adrift.then_some(&self.first));
            children.entry(parent).or_default().push((link.steps.first().map(|it| it.step.at), id));
        }
        let is_open = |space: &Name| only.is_none_or(|own| own == space);
        let (mut hops, mut left) = (Vec::new(), vec![(&self.first, None::<&EventId>, 0)]);
        while let Some((id, parent, depth)) = left.pop() {
            let (link, is_own) = (&self.links[id], is_open(id.space()));
            let is_from_own =
                id.origin().is_none_or(|(source, _)| is_open(source)) && (is_own || id.origin().is_some());
            let is_shown = |fact: &Fact| if matches!(fact, Fact::Sent(_)) { is_from_own } else { is_own };
            let mut hop =
                Hop { parent: parent.map(EventId::to_string), depth, ..link.hop(id, is_shown, name_of) };
            if is_own {
                link.correct(&mut hop);
            } else {
                hop.status = Status::Hidden;
            }
            let is_listed = is_from_own
                || is_own && (link.lookup.as_ref().is_some_and(Result::is_ok) || hop.to.is_some());
            let (parent, depth) = if is_listed { (Some(id), depth + 1) } else { (parent, depth) };
            let mut next = children.remove(&Some(id)).unwrap_or_default();
            next.sort_unstable();
            next.iter().for_each(|(_, child)| self.links[*child].take_its_timer(&mut hop.timers));
            let (all, mut like) = (next.len(), BTreeMap::<_, usize>::new());
            next.retain(|(_, child)| {
                let is_last = is_own && is_open(child.space()) && !children.contains_key(&Some(*child));
                let Some(stream) = self.links[*child].plain_reply_to().filter(|_| is_last) else {
                    return true;
                };
                *like.entry(stream).and_modify(|count| *count += 1).or_insert(1) <= MOST_LIKE_REPLIES
            });
            hop.omitted_replies = all - next.len();
            hops.extend(is_listed.then_some(hop));
            left.extend(next.into_iter().rev().map(|(_, id)| (id, parent, depth)));
        }
        hops
    }
}
