//! Records what the store commits, and replays it: one run at a time, every derived value from scratch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use tidewell_model::event::{Event, EventId, Failure, Outcome, Source};
use tidewell_model::feed::FeedItem;
use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::load::Loaded;
use tidewell_model::outbox::Effect;
use tidewell_model::request::{CodeRef, Docs, Refusal, Request, Response, Selection};
use tidewell_model::run::{Entry, Host};
use tidewell_model::watch::Target;
use tidewell_model::wave::{DerivedUpdate, DerivedValue, Verdict, Wave, is_under};
use tidewell_model::{
    DocId, Epoch, ErrorCode, EventErrorCode, Json, Message, Millis, Name, NodeId, Seq, Text,
};

use crate::language::Library;
use crate::reference::State;
use crate::told::{Change, Told};
use crate::world::CLIENT;

/// How long writes wait for a followed value whose loads fail.
const LONG_OUTAGE: Millis = 12_000;
/// How long writes must have waited for followed values before the stop of a confined program goes on without them.
const LONG_WAIT: Millis = 8_000;
/// How long followed values must have been behind before those that only confined programs follow may be stuck.
const WAIT_FOR_CONFINED: Millis = 100;
/// From the last failure of a load to the wave that tells of it.
const LAST_WORD: Millis = 1_000;

#[derive(Default)]
pub struct History {
    /// Every wave that reached the store, and the outcomes of those that committed.
    pub waves: BTreeMap<(Name, Epoch, u64), Arc<Wave>>,
    pub outcomes: BTreeMap<EventId, Outcome>,
    pub loads_may_fail: bool,
    has_size_limit: bool,
    /// By the world's clock.
    pub now: Millis,
    /// A test may keep followed values behind an import from then on. Writes wait only so long for any of their loads.
    pub behind_since: Option<Millis>,
    impatient_waves: BTreeSet<(Epoch, u64)>,
    outages: Vec<(Text, Range<Millis>)>,
    /// For each wave, the prefixes whose loads had long been failing when it first came.
    long_outages: BTreeMap<(Name, Epoch, u64), Vec<Text>>,
    /// For each wave as it left its holder, if the followed values were behind: since when the holder's waves have said so.
    cuts: BTreeMap<(Name, Epoch, u64), Option<Millis>>,
    /// The waves that left once that had lasted for `WAIT_FOR_CONFINED`.
    late_cuts: BTreeSet<(Name, Epoch, u64)>,
    requests: BTreeMap<u64, (Name, Request)>,
    reads: BTreeMap<u64, (Name, Selection, Seq)>,
    spaces: BTreeMap<Name, Log>,
}

#[derive(Default)]
struct Log {
    commits: BTreeMap<Seq, Request>,
    /// When each change by a client was made.
    times: BTreeMap<Seq, Millis>,
    line: Line,
    events: BTreeMap<Seq, Event>,
    /// The failures that a list has shown, of events that were never queued.
    gaps: BTreeMap<Seq, Change>,
    answers: BTreeMap<Seq, Vec<(Selection, Docs)>>,
}

/// The writes that a store has kept waiting.
#[derive(Default)]
struct Line {
    /// By the number of the call: from its arrival to its answer.
    calls: BTreeMap<u64, Range<Millis>>,
    /// From the refusal of handlers' writes to their next commit.
    handlers: Vec<Range<Millis>>,
    /// When calls were refused as unavailable.
    refusals: BTreeSet<Millis>,
}

impl Line {
    fn waiting_handlers(&mut self) -> Option<&mut Range<Millis>> {
        self.handlers.last_mut().filter(|wait| wait.end == Millis::MAX)
    }

    /// Whether a write has waited that long. One that has been refused twice keeps its place, and its wait begins anew.
    fn has_lapsed(&self, now: Millis) -> bool {
        let Some(since) = now.checked_sub(LONG_WAIT) else { return false };
        self.calls.values().chain(&self.handlers).any(|wait| wait.start <= since && wait.end >= now)
            || self.refusals.iter().skip(1).any(|&at| at == since)
    }
}

impl History {
    pub fn new(has_size_limit: bool) -> Self {
        Self { has_size_limit, ..Self::default() }
    }

    pub fn spaces(&self) -> impl Iterator<Item = Name> + '_ {
        self.spaces.keys().cloned()
    }

    pub fn note_outage(&mut self, prefix: &str, length: Millis) {
        self.outages.push((prefix.into(), self.now..self.now + length));
    }

    pub fn end_outages(&mut self) {
        self.outages.iter_mut().for_each(|(_, span)| span.end = span.end.min(self.now));
    }

    pub fn note_read(&mut self, call: u64, space: Name, selection: Selection, min_seq: Seq) {
        self.reads.insert(call, (space, selection, min_seq));
    }

    pub fn note_cut(&mut self, message: &Message) {
        let Message::Call { space, request: Request::Wave(wave), .. } = message else { return };
        let name = (space.clone(), wave.epoch, wave.number);
        if self.cuts.contains_key(&name) {
            return;
        }
        let mut earlier = self.cuts.range((space.clone(), wave.epoch, 0)..name.clone());
        let since = earlier.next_back().and_then(|(_, since)| *since);
        if since.is_some_and(|since| self.now >= since + WAIT_FOR_CONFINED) {
            self.late_cuts.insert(name.clone());
        }
        self.cuts.insert(name, since.or(Some(self.now)).filter(|_| !wave.followed_are_current));
    }

    pub fn note_request(&mut self, message: &Message) {
        let Message::Call { id, space, request, .. } = message else { return };
        match request {
            Request::Wave(wave) => {
                let name = (space.clone(), wave.epoch, wave.number);
                assert!(
                    self.waves.entry(name.clone()).or_insert(wave.clone()) == wave,
                    "two waves have one name"
                );
                let is_long =
                    |span: &Range<_>| (span.start + LONG_OUTAGE..span.end + LAST_WORD).contains(&self.now);
                let long = self.outages.iter().filter(|(_, span)| is_long(span)).map(|it| it.0.clone());
                if self.behind_since.is_some_and(|since| self.now >= since + LONG_OUTAGE) {
                    self.impatient_waves.insert((wave.epoch, wave.number));
                }
                self.long_outages.entry(name).or_insert_with(|| long.collect());
            }
            Request::Commit(_)
            | Request::Deploy { .. }
            | Request::Upgrade { .. }
            | Request::DismissFailure(_)
            | Request::RemoveProgram(_) => {
                let wait = self.now..Millis::MAX;
                self.log(space).line.calls.entry(id.number).or_insert(wait);
                self.requests.insert(id.number, (space.clone(), request.clone()));
            }
            Request::Read(selection) => self.note_read(id.number, space.clone(), selection.clone(), 0),
            _ => {}
        }
    }

    pub fn note_answer(&mut self, to: NodeId, message: &Message) {
        if let (CLIENT, Message::Reply { id, result }) = (to, message)
            && let Some((space, _)) = self.requests.get(&id.number)
        {
            let line = &mut self.spaces.get_mut(space).unwrap().line;
            line.calls.entry(id.number).and_modify(|wait| wait.end = self.now);
            if matches!(result, Err(Refusal::Error(error)) if error.code == ErrorCode::Unavailable) {
                line.refusals.insert(self.now);
            }
        }
        match message {
            Message::Feed(feed) => {
                feed.items.iter().for_each(|item| self.note_item(&feed.space, feed.epoch, item))
            }
            Message::Reply { id, result: Ok(response) } => match response {
                Response::Committed(seq) | Response::Deployed { seq, .. } if to == CLIENT => {
                    let (space, request) = self.requests.remove(&id.number).unwrap();
                    let (now, log) = (self.now, self.log(&space));
                    // A deploy that changes nothing has the seq of the last that did.
                    log.commits.entry(*seq).or_insert_with(|| {
                        log.times.insert(*seq, now);
                        request
                    });
                }
                Response::Docs(docs) => {
                    let (space, selection, min_seq) = self.reads.remove(&id.number).unwrap();
                    assert!(docs.seq >= min_seq, "a read went back in time");
                    self.log(&space).answers.entry(docs.seq).or_default().push((selection, docs.clone()));
                }
                Response::Failures(page) => page.items.iter().for_each(|it| self.note_failure(&it.failure)),
                Response::Loaded(reply) => {
                    let pages = reply.loaded.iter().filter_map(|loaded| match loaded {
                        Loaded::Events(page) => Some(&page.items),
                        _ => None,
                    });
                    pages.flatten().for_each(|event| self.note_event(event));
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn log(&mut self, space: &Name) -> &mut Log {
        self.spaces.entry(space.clone()).or_default()
    }

    fn note_event(&mut self, event: &Event) {
        let (EventId::Local { space, .. } | EventId::Effect { target: space, .. }) = &event.id;
        self.log(space).events.insert(event.seq, event.clone());
    }

    fn note_failure(&mut self, Failure { id, program, stream, payload, error, .. }: &Failure) {
        if let EventId::Local { space, seq, .. } = id
            && stream.starts_with('@')
            && error.code == EventErrorCode::LoadFailed
            && !self.outcomes.contains_key(id)
        {
            self.log(space).gaps.insert(*seq, Change::of(program, stream, payload, true));
        }
    }

    fn note_item(&mut self, space: &Name, epoch: Epoch, item: &FeedItem) {
        match item {
            FeedItem::Event(event) => self.note_event(event),
            FeedItem::Wave(fate) if fate.verdict == Verdict::Committed => {
                let wave = self.waves[&(space.clone(), epoch, fate.number)].clone();
                for handled in &wave.handled {
                    let event = self.log(space).events[&handled.seq].id.clone();
                    assert!(self.outcomes.insert(event, handled.outcome.clone()).is_none(), "handled twice");
                }
                let (now, log) = (self.now, self.log(space));
                if let Some(wait) = log.line.waiting_handlers().filter(|_| !wave.writes.is_empty()) {
                    wait.end = now;
                }
                log.commits.insert(fate.seq, Request::Wave(wave));
            }
            FeedItem::Wave(fate) if fate.verdict == Verdict::FollowedFirst => {
                let (now, line) = (self.now, &mut self.log(space).line);
                if line.waiting_handlers().is_none() {
                    line.handlers.push(now..Millis::MAX);
                }
            }
            _ => {}
        }
    }

    /// What the space's triggers have been told of derived values so far, and their gaps, in order.
    pub fn changes(&self, space: &Name) -> Vec<Change> {
        let Log { events, gaps, .. } = &self.spaces[space];
        let told = events
            .values()
            .filter(|it| it.source == Source::Change && it.stream.starts_with('@') && it.attempt == 1);
        let told = told.map(|it| (it.seq, Change::of(&it.program, &it.stream, &it.payload, false)));
        BTreeMap::from_iter(told.chain(gaps.clone())).into_values().collect()
    }

    /// The state after all commits so far.
    pub fn state(&self, space: &Name, library: &Rc<Library>, seed: u64) -> State {
        self.replay(space, library, &mut Sent::new(), seed).state
    }

    /// How often a commit has changed a derived value.
    pub fn steps(&self, space: &Name, library: &Rc<Library>, seed: u64) -> usize {
        self.replay(space, library, &mut Sent::new(), seed).told.steps()
    }

    fn replay(&self, space: &Name, library: &Rc<Library>, sent: &mut Sent, seed: u64) -> Replay<'_> {
        let (log, state) = (&self.spaces[space], State::new(space, library));
        let (stored, versions, last_change, last_handled, confined, behind_since, told) = Default::default();
        let mut replay = Replay {
            history: self,
            log,
            state,
            stored,
            versions,
            last_change,
            last_wave: None,
            last_handled,
            confined,
            behind_since,
            told,
        };
        replay.run(sent, seed);
        replay.told.check(self.changes(space), &format!("seed {seed}, {space}"));
        replay
    }

    pub fn check(&self, library: &Rc<Library>, seed: u64) {
        let (mut sent, mut arrived) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (space, log) in &self.spaces {
            self.replay(space, library, &mut sent, seed);
            for event in log.events.values() {
                assert!(self.outcomes.contains_key(&event.id), "seed {seed}: {} was lost", event.id);
                if let EventId::Effect { source, target, .. } = &event.id {
                    arrived.entry((source.clone(), target.clone())).or_default().push(event.payload.clone());
                }
            }
        }
        assert!(
            sent.keys().eq(arrived.keys())
                && sent.values().zip(arrived.values()).all(|(a, b)| have_arrived(a, b)),
            "seed {seed}: effects did not arrive once each and in order"
        );
    }
}

/// Each payload with whether it is delayed.
type Sent = BTreeMap<(Name, Name), Vec<(Json, bool)>>;

/// Only a send without a delay may overtake, and only delayed ones.
fn have_arrived(sent: &[(Json, bool)], arrived: &[Json]) -> bool {
    let mut left = Vec::from_iter(sent);
    let is_next = |payload| {
        let places = [left.iter().position(|(_, is_delayed)| !is_delayed), Some(0)];
        places.into_iter().flatten().find(|&at| &left[at].0 == payload).map(|at| left.remove(at)).is_some()
    };
    sent.iter().map(|it| &it.0).eq(arrived) || sent.len() == arrived.len() && arrived.iter().all(is_next)
}

struct Replay<'a> {
    history: &'a History,
    log: &'a Log,
    state: State,
    stored: BTreeMap<DocId, DerivedValue>,
    versions: BTreeMap<DocId, Seq>,
    last_change: Seq,
    last_wave: Option<(Epoch, u64)>,
    last_handled: BTreeMap<Name, Seq>,
    confined: BTreeSet<Name>,
    /// The time of the import or new code that no wave has brought the followed values up to.
    behind_since: Option<Millis>,
    told: Told,
}

impl Replay<'_> {
    fn run(&mut self, sent: &mut Sent, seed: u64) {
        let mut answers = self.log.answers.iter().peekable();
        for (&seq, request) in
            self.log.commits.iter().map(|(seq, request)| (seq, Some(request))).chain([(&Seq::MAX, None)])
        {
            while let Some((at, answers)) = answers.next_if(|(at, _)| **at < seq) {
                let place = format!("seed {seed}, read at {at}");
                answers.iter().for_each(|(selection, docs)| self.check_answer(selection, docs, &place));
            }
            let place = format!("seed {seed}, {} at {seq}", self.state.space);
            match request {
                Some(Request::Wave(wave)) => self.check_wave(wave, seq, sent, &place),
                Some(change) => self.apply_change(change, seq),
                None => assert_eq!(self.stored, self.state.all_derived(), "{place}: the last derived values"),
            }
        }
    }

    fn apply_change(&mut self, change: &Request, seq: Seq) {
        self.last_change = seq;
        let skips_triggers = matches!(change, Request::Commit(commit) if commit.skips_triggers);
        let (now, mut stops_a_confined_one) = (self.log.times[&seq], false);
        match change.clone() {
            Request::Commit(commit) => {
                self.behind_since = skips_triggers.then_some(now).or(self.behind_since);
                self.versions.extend(commit.writes.iter().map(|(id, _)| (id.clone(), seq)));
                commit.writes.into_iter().for_each(|(id, value)| self.state.write(id, value));
            }
            Request::Deploy { program, code: Some(CodeRef::New(code)), config: Some(config), .. } => {
                self.behind_since.get_or_insert(now);
                self.state.install(program, Some((code, config)));
            }
            Request::Upgrade { from, to } => self.state.upgrade(from, &to),
            Request::Deploy { program, code: None, config: None, .. } => {
                stops_a_confined_one = !self.confined.insert(program)
            }
            Request::RemoveProgram(program) => {
                stops_a_confined_one = self.confined.remove(&program);
                self.state.install(program, None);
            }
            other => unreachable!("no test sends {other:?}"),
        }
        self.told.on_commit(seq, &mut self.state, skips_triggers);
        let is_long_behind = self.behind_since.is_some_and(|since| now >= since + LONG_WAIT);
        if stops_a_confined_one && is_long_behind && self.log.line.has_lapsed(now) {
            self.told.on_forced_stop(seq);
        }
    }

    fn check_wave(&mut self, wave: &Wave, seq: Seq, sent: &mut Sent, place: &str) {
        let wave = &wave.without_deltas(|id| self.state.docs.get(id).cloned()).expect(place);
        let mut written = BTreeMap::new();
        for handled in &wave.handled {
            let event = &self.log.events[&handled.seq];
            let earlier = self.last_handled.insert(event.program.clone(), event.seq);
            assert!(earlier < Some(event.seq), "{place}: events out of order");
            let code = handled.outcome.as_ref().err().map(|error| error.code);
            let is_a_limit = code == Some(EventErrorCode::LimitExceeded);
            if is_a_limit || (self.history.loads_may_fail && code == Some(EventErrorCode::LoadFailed)) {
                continue;
            }
            if wave.handled.len() > 1 && !wave.writes.is_empty() {
                self.told.before_run(&mut self.state);
            }
            let Some(output) = self.state.handle(event, &mut written) else {
                assert_eq!(code, Some(EventErrorCode::NoHandler), "{place}");
                continue;
            };
            // The executor adds a failed run's seed, and the tenant of each address.
            let mut asked = handled.effects.clone();
            asked.retain(|it| handled.outcome.is_ok() || !matches!(it, Effect::KeepSeed(_)));
            for effect in &mut asked {
                effect.settle_tenant(&self.state.space, 0);
            }
            assert_eq!((&handled.outcome, &asked), (&output.outcome, &output.effects), "{place}");
            for effect in output.effects {
                let Effect::Send { target, letter, delay_ms, .. } = effect else { unreachable!() };
                sent.entry((self.state.space.clone(), target))
                    .or_default()
                    .push((letter.payload, delay_ms > 0));
            }
        }
        let writes = wave.writes.iter().map(|write| (write.id.clone(), write.value.clone()));
        assert_eq!((written.len(), &written), (wave.writes.len(), &writes.collect()), "{place}: writes");
        self.versions.extend(written.into_keys().map(|id| (id, seq)));
        if !wave.writes.is_empty() {
            self.told.on_commit(seq, &mut self.state, false);
        }
        self.told.after_wave();
        for (id, value, _) in wave.derived.iter().filter_map(DerivedUpdate::written) {
            if self.lacks_share(id, value) {
                continue;
            }
            // Unless it may follow from the wave's writes, it is of the last state that the holder had seen.
            let at = if wave.writes.is_empty() || value.is_none() { wave.seen } else { seq };
            self.told.on_stored(id, (self.stored.get(id), value), at, &self.state, place);
        }
        for update in wave.derived.iter().cloned() {
            self.told.on_update(&update, seq);
            match update {
                DerivedUpdate::Set { id, value: Some(value), .. } => {
                    self.versions.insert(id.clone(), seq);
                    self.stored.insert(id, value);
                }
                DerivedUpdate::Stuck { id } => assert!(
                    self.history.loads_may_fail
                        || self.history.impatient_waves.contains(&(wave.epoch, wave.number))
                        || self.is_held_up(&id, wave)
                        || self.has_only_confined_followers(&id) && self.has_waited_for_confined(wave),
                    "{place}: {id} is stuck"
                ),
                DerivedUpdate::Remove { id } => drop(self.stored.remove(&id)),
                DerivedUpdate::Set { .. } | DerivedUpdate::Mark { .. } | DerivedUpdate::Row { .. } => {}
            }
        }
        self.last_wave = Some((wave.epoch, wave.number));
        self.behind_since.take_if(|_| wave.followed_are_current && wave.seen >= self.last_change);
        if wave.stale_count == 0 && wave.seen >= self.last_change && self.state.is_small() {
            assert_eq!(self.stored, self.state.all_derived(), "{place}: stored derived values");
        }
    }

    /// The model has no limit of size.
    fn lacks_share(&self, id: &DocId, value: Option<&DerivedValue>) -> bool {
        self.history.has_size_limit
            && id.program().is_some_and(|program| self.confined.iter().any(|it| it.as_str() == program))
            && matches!(value, Some(Err(error)) if error.message.ends_with(NO_ROOM_TO_GROW))
    }

    /// It also says what the refused waves before it have said.
    fn has_waited_for_confined(&self, wave: &Wave) -> bool {
        let name = |number| (self.state.space.clone(), wave.epoch, number);
        let first = self.last_wave.filter(|it| it.0 == wave.epoch).map_or(0, |it| it.1 + 1);
        self.history.late_cuts.range(name(first)..=name(wave.number)).next().is_some()
    }

    fn has_only_confined_followers(&self, id: &DocId) -> bool {
        let mut followers = self.state.triggers().filter(|(_, prefix)| is_under(id, prefix)).peekable();
        followers.peek().is_some() && followers.all(|(program, _)| self.confined.contains(program))
    }

    /// Whether it is followed, and needs a document that a long outage keeps from it.
    fn is_held_up(&mut self, id: &DocId, wave: &Wave) -> bool {
        let outages = &self.history.long_outages[&(self.state.space.clone(), wave.epoch, wave.number)];
        self.state.all_derived();
        let is_followed = |(_, prefix): (_, &Text)| {
            self.state.ids(prefix).iter().any(|root| root == id || self.state.reads(root, id))
        };
        self.state.triggers().any(is_followed) && outages.iter().any(|prefix| self.state.reads(id, prefix))
    }

    fn check_answer(&mut self, selection: &Selection, docs: &Docs, place: &str) {
        // In the order of their ids, which keeps the recursion shallow in a long chain.
        self.state.all_derived();
        let ids = match selection {
            Selection::Query(call) => {
                let expected = self.state.run(&call.program, Entry::Query(call)).map(|output| output.outcome);
                return assert_eq!(
                    docs.docs[0].1.clone().map(|found| found.value),
                    expected,
                    "{place}: a query"
                );
            }
            Selection::Ids(ids) => ids.clone(),
            Selection::List { range, limit } => {
                let ids = self.state.ids(&range.prefix).into_iter().filter(|id| range.contains(id));
                ids.take(if docs.more { docs.docs.len() } else { *limit as usize }).collect()
            }
            Selection::Targets(targets) => {
                let ids_of = |target: &Target| match target {
                    Target::Id(id) => vec![id.clone()],
                    Target::Prefix(prefix) => self.state.ids(prefix),
                };
                targets.iter().flat_map(ids_of).collect()
            }
        };
        // A watcher that has this answer is told only of what the store writes from here on.
        let is_selected = |id: &DocId| match selection {
            Selection::List { range, .. } => range.contains(id) && (!docs.more || Some(id) <= ids.last()),
            Selection::Targets(targets) => {
                targets.iter().any(|target| matches!(target, Target::Prefix(prefix) if is_under(id, prefix)))
            }
            Selection::Ids(_) | Selection::Query(_) => false,
        };
        let shown =
            BTreeMap::from_iter(docs.docs.iter().map(|(id, found)| (id, found.as_ref().map(|it| &it.value))));
        for id in
            self.stored.keys().filter(|id| is_selected(id)).chain(ids.iter().filter(|id| id.is_derived()))
        {
            assert!(
                shown.get(id).copied().flatten() == self.stored.get(id),
                "{place}: {id} is not shown as stored"
            );
        }
        assert!(ids.iter().eq(docs.docs.iter().map(|(id, _)| id)), "{place}: ids");
        for (id, found) in &docs.docs {
            let value = found.as_ref().map(|found| found.value.clone());
            if !self.lacks_share(id, value.as_ref()) {
                assert_eq!(value, self.state.get(id).unwrap(), "{place}: {id}");
            }
            assert!(found.iter().all(|found| found.version == self.versions[id]), "{place}: version of {id}");
        }
    }
}
