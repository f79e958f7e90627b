//! Reads every message as it is sent. Only a feed may tell of what has yet to commit. No two other messages may
//! disagree about what took a seq, whoever sends them and whenever. That shows a lost write, or an output that has
//! passed its gate too early, also if no client happens to have seen it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use memchr::memmem::Finder;
use tidewell_model::event::EventId;
use tidewell_model::feed::{Feed, FeedItem};
use tidewell_model::message::CallId;
use tidewell_model::outbox::{OutboxRow, Parcel, RowPlace};
use tidewell_model::request::{Request, Response};
use tidewell_model::subscription::SubscriptionId;
use tidewell_model::trace::{Fact, Note, Notes};
use tidewell_model::{BootId, Epoch, Leadership, Message, Name, NodeId, Seq, ShardId};
use tidewell_node::cores::delegation::Item;
use tidewell_store::AgeClock;

use super::sizes::{LastWaves, check_weight};
use crate::check::script::SECRET_PREFIX;

/// Where a space's work was last seen being done.
#[derive(Clone, Debug)]
pub struct Hotspot {
    pub space: Name,
    pub leader: NodeId,
    pub holder: NodeId,
}

#[derive(Default)]
pub struct Audit {
    holders: BTreeMap<(Name, Epoch), (NodeId, BootId)>,
    /// What each leadership has fed, and nothing has vouched for yet.
    fed: BTreeMap<(Name, Leadership), BTreeMap<Seq, FeedItem>>,
    /// The event, change or wave that took each committed seq.
    seqs: BTreeMap<(Name, Seq), FeedItem>,
    /// By epoch and number.
    waves: BTreeSet<(Name, Epoch, u64)>,
    last_waves: LastWaves,
    /// By source, target and place.
    rows: BTreeMap<(Name, Name, RowPlace), OutboxRow>,
    /// The leadership that made each committed row, by source, target and number. One that is lost is numbered again.
    makers: BTreeMap<(Name, Name, u64), Leadership>,
    /// The reads that holders have been asked to answer.
    queries: BTreeMap<CallId, (Name, Leadership)>,
    subscriptions: BTreeMap<SubscriptionId, (Name, Leadership)>,
    /// By shard and term.
    leaderships: BTreeMap<((ShardId, u64), Leadership), AgeClock>,
    /// The shard that each leadership began in.
    cradles: BTreeMap<Leadership, ShardId>,
    /// By shard and generation: the first term in which it was served.
    first_terms: BTreeMap<(ShardId, u64), u64>,
    /// The events and attempts whose runs have been noted for traces.
    runs: BTreeSet<(EventId, u32)>,
    pub hotspot: Option<Hotspot>,
}

impl Audit {
    /// Panics at a contradiction.
    pub fn read(&mut self, from: NodeId, to: NodeId, message: &Message) {
        match message {
            Message::Feed(feed) => self.read_feed(from, to, feed),
            Message::Call { request: Request::Deliver(deliveries), .. } => {
                deliveries.iter().for_each(|it| self.read_rows(&it.source, &it.target, &it.rows));
            }
            Message::Reply { result: Ok(Response::Event(status)), .. } => {
                if let EventId::Local { space, seq, leadership } = &status.id {
                    self.vouch(space, *leadership, *seq);
                }
            }
            Message::Query { id, space, holder, .. } => {
                self.queries.insert(*id, (space.clone(), holder.epoch.leadership));
            }
            Message::Order { order, .. } => {
                self.subscriptions
                    .insert(order.subscription, (order.space.clone(), order.holder.epoch.leadership));
            }
            Message::Results(push) => {
                let (space, leadership) = self.subscriptions[&push.subscription].clone();
                push.results.iter().for_each(|(result, _)| self.vouch(&space, leadership, result.seq));
            }
            Message::Reply { id, result: Ok(Response::Docs(docs)) } => {
                if let Some((space, leadership)) = self.queries.remove(id) {
                    self.vouch(&space, leadership, docs.seq);
                }
            }
            Message::Call { space, request: Request::Wave(wave), .. } => {
                self.waves.insert((space.clone(), wave.epoch, wave.number));
                self.last_waves.on_wave(space, wave);
            }
            _ => {}
        }
    }

    /// Reads what a store tells one of its lanes.
    pub fn read_news(&mut self, items: &[Item]) {
        for item in items {
            let Item::Begin(session, route, clock) = item else { continue };
            let cradle = *self.cradles.entry(session.leadership).or_insert(session.group);
            // A leader that wakes from a stall may begin after a later term's, and then commits nothing.
            let first_term = self.first_terms.entry((session.group, route.generation)).or_insert(route.term);
            *first_term = route.term.min(*first_term);
            let is_new_here =
                !self.leaderships.contains_key(&((session.group, route.term), session.leadership));
            assert!(
                cradle == session.group || !is_new_here || *first_term == route.term,
                "the upper half of a split goes back to its leadership after another has served it"
            );
            let first = self.leaderships.entry(((session.group, route.term), session.leadership));
            assert!(
                first.or_insert_with(|| clock.clone()).is(clock),
                "a leader's lanes have different age clocks"
            );
        }
    }

    /// A note of something that is lost, and done again, would make a trace tell of both.
    pub fn read_notes(&mut self, notes: &Notes) {
        for note in Notes::read(&notes.bytes, None) {
            let Note::Step(step) = note else { continue };
            match (&step.fact, &step.id) {
                (Fact::Ran(run), id) if run.attempt > 0 => {
                    assert!(self.runs.insert((id.clone(), run.attempt)), "a run is noted twice: {step:?}");
                    if let EventId::Local { space, seq, leadership } = id {
                        self.vouch(space, *leadership, *seq);
                    }
                }
                (Fact::Sent(_), EventId::Effect { source, target, place }) => {
                    let key = (source.clone(), target.clone(), place.number);
                    agree("a send is noted without its commit", &mut self.makers, key, &place.leadership);
                }
                _ => {}
            }
        }
    }

    pub fn leaderships_in(&self, terms: RangeInclusive<(ShardId, u64)>) -> u64 {
        self.leaderships.keys().filter(|(term, _)| terms.contains(term)).count() as u64
    }

    /// After a restore they may be given out again, as may effects' numbers. Epochs and effects' places may not.
    pub fn forget_seqs(&mut self) {
        self.seqs.clear();
        self.fed.clear();
        self.makers.clear();
        self.runs.clear();
        self.first_terms.clear();
    }

    fn read_feed(&mut self, from: NodeId, to: NodeId, feed: &Feed) {
        let space = &feed.space;
        self.hotspot = Some(Hotspot { space: space.clone(), leader: from, holder: to });
        agree("an epoch has two holders", &mut self.holders, (space.clone(), feed.epoch), &(to, feed.holder));
        for item in &feed.items {
            let seq = match item {
                FeedItem::Event(event) => event.seq,
                FeedItem::Change(change) => {
                    self.last_waves.on_change(space, feed.epoch, change.seq);
                    change.seq
                }
                FeedItem::Wave(fate) => {
                    let wave = (space.clone(), feed.epoch, fate.number);
                    assert!(
                        self.waves.contains(&wave),
                        "a wave was judged that the holder never sent: {wave:?}"
                    );
                    self.last_waves.on_fate(space, feed.epoch, fate);
                    fate.seq
                }
            };
            let fed = self.fed.entry((space.clone(), feed.epoch.leadership)).or_default();
            agree("a seq was fed twice", fed, seq, item);
        }
        self.vouch(space, feed.epoch.leadership, feed.committed);
    }

    /// A message has said or implied that all that the leadership fed up to `committed` has committed.
    fn vouch(&mut self, space: &Name, leadership: Leadership, committed: Seq) {
        let Some(fed) = self.fed.get_mut(&(space.clone(), leadership)) else { return };
        for (seq, item) in fed.extract_if(..=committed, |_, _| true) {
            agree("a seq was given twice", &mut self.seqs, (space.clone(), seq), &item);
        }
    }

    fn read_rows(&mut self, source: &Name, target: &Name, rows: &[OutboxRow]) {
        for row in rows {
            check_weight(row);
            for RowPlace { number, leadership } in [row.follows(), row.place] {
                let key = (source.clone(), target.clone(), number);
                agree("an effect has left without its commit", &mut self.makers, key, &leadership);
            }
            let (wrong, id) = ("two effects have one id", (source.clone(), target.clone(), row.place));
            if !matches!(row.parcel, Parcel::Knock(_)) {
                agree(wrong, &mut self.rows, id, row);
            } else if let Some(whole) = self.rows.get(&id) {
                assert_eq!(whole.parcel.knock().as_ref(), Some(&row.parcel), "{wrong}: {id:?}");
            }
        }
    }
}

/// A secret goes to its shard's leader, and from there only encrypted.
pub fn check_for_secrets(message: &Message, encoded: &[u8]) {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(SECRET_PREFIX));
    let may_hold_one = match message {
        Message::Call { request, .. } => matches!(request.unguarded(), Request::SetSecret { .. }),
        _ => false,
    };
    assert!(may_hold_one || FINDER.find(encoded).is_none(), "a secret is readable: {message:?}");
}

fn agree<K: Ord + Debug, V: Clone + PartialEq + Debug>(
    wrong: &str,
    known: &mut BTreeMap<K, V>,
    key: K,
    told: &V,
) {
    match known.get(&key) {
        Some(earlier) => assert!(earlier == told, "{wrong}: {key:?} was {earlier:?}, and is now {told:?}"),
        None => drop(known.insert(key, told.clone())),
    }
}
