//! The nodes that serve watches of this shard's spaces, and what each of them is pushed.
//!
//! A push is held like a reply, so it tells only of what has committed. Nothing here is stored: a node
//! whose channel is gone finds out when it renews it, and starts again with a read.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;
use tidewell_model::load::Versioned;
use tidewell_model::storage::HashRange;
use tidewell_model::trail::Needed;
use tidewell_model::watch::{ChannelId, Continuation, Position, Push, Target, TargetMap};
use tidewell_model::{BootId, DocId, Message, Millis, Name, NodeId};

use crate::Action;
use crate::by_space::{BySpace, Hint};
use crate::context::Asker;
use crate::format::{Header, encode};
use crate::problem::{Problem, Result};

/// A channel that has not been renewed for this long is closed.
const LAPSE: Millis = 10_000;
/// Longer than a holder takes to hear of a change and answer it.
const HOLDER_IS_LATE: Millis = 2_000;
const MAX_BYTES: usize = 256 << 20;
const SPACE_BYTES: usize = 32 << 20;
const TARGET_BYTES: usize = 256;
/// They tell which of about a hundred ids are not watched.
const TABLE_BYTES_IN_A_TRAIL: usize = 128;

/// One start of a node.
type Subscriber = (NodeId, BootId);

#[derive(Debug)]
struct Channel {
    id: ChannelId,
    pushed: u64,
    renewed_at: Millis,
    /// Each with the stamp of the last request that asked for it.
    targets: BTreeMap<Name, BTreeMap<Target, u64>>,
}

#[derive(Debug, Default)]
struct Watched {
    /// Each list is in order. Most have one, which then lies in the table.
    subscribers: TargetMap<SmallVec<[Subscriber; 1]>>,
    /// Those whose last push was not settled.
    unsettled: BTreeSet<Subscriber>,
    bytes: usize,
}

#[derive(Debug)]
pub struct Channels {
    last_id: ChannelId,
    open: BTreeMap<Subscriber, Channel>,
    spaces: BySpace<Watched>,
    /// Spaces whose derived values are not current, and from when on that is reason for doubt.
    stale: BTreeMap<Name, Millis>,
    /// Watched spaces that no executor could take.
    homeless: BTreeSet<Name>,
    bytes: usize,
    next_sweep: Millis,
    /// The shard is being split, and its halves may take them over.
    pub may_go_on: bool,
}

type Docs = Vec<(DocId, Option<Versioned>)>;

/// What one edit has for each subscriber, in their order.
#[derive(Default)]
struct Pushes(SmallVec<[(Subscriber, Docs); 2]>);

impl Pushes {
    fn of(&mut self, subscriber: Subscriber) -> &mut Docs {
        let place = self.0.binary_search_by_key(&subscriber, |(own, _)| *own).unwrap_or_else(|place| {
            self.0.insert(place, (subscriber, Vec::new()));
            place
        });
        &mut self.0[place].1
    }
}

fn subscriber(asker: Asker) -> Subscriber {
    (asker.node, asker.id.boot)
}

fn weight(target: &Target) -> usize {
    TARGET_BYTES + target.as_str().len()
}

fn list_if(belongs: bool, list: &mut BTreeSet<Name>, space: &Name) {
    if belongs {
        list.insert(space.clone())
    } else {
        list.remove(space)
    };
}

impl Channels {
    /// `leadership` must differ from that of any other leader, of any shard.
    pub fn new(leadership: &impl serde::Serialize) -> Self {
        Self {
            last_id: xxhash_rust::xxh3::xxh3_64(&encode(leadership)),
            open: BTreeMap::new(),
            spaces: BySpace::default(),
            stale: BTreeMap::new(),
            homeless: BTreeSet::new(),
            bytes: 0,
            next_sweep: 0,
            may_go_on: false,
        }
    }

    /// The next calls will be about this space. True if it is watched.
    pub fn turn_to(&mut self, space: &Name, watchers: &mut Hint) -> bool {
        self.spaces.turn_to(space, watchers);
        self.spaces.turned_to().is_some()
    }

    /// For that space.
    pub fn leave_trail(&self) {
        if let Some(watched) = self.spaces.turned_to() {
            self.spaces.leave_trail();
            Needed::BySpace.note_parts(&watched.subscribers, TABLE_BYTES_IN_A_TRAIL);
        }
    }

    pub fn homeless(&self, limit: usize) -> Vec<Name> {
        self.homeless.iter().take(limit).cloned().collect()
    }

    pub fn watch(
        &mut self,
        asker: Asker,
        space: &Name,
        targets: Vec<Target>,
        stamp: u64,
        now: Millis,
    ) -> Result<Position> {
        let subscriber = subscriber(asker);
        self.check_memory(subscriber, space, &targets)?;
        let channel = self.open.entry(subscriber).or_insert_with(|| {
            self.last_id = self.last_id.wrapping_add(1);
            Channel { id: self.last_id, pushed: 0, renewed_at: now, targets: BTreeMap::new() }
        });
        channel.renewed_at = now;
        for target in targets {
            let watched = self.spaces.get_or_add(space, Watched::default);
            let subscribers = watched.subscribers.entry(&target);
            if let Err(place) = subscribers.binary_search(&subscriber) {
                subscribers.insert(place, subscriber);
                watched.bytes += weight(&target);
                self.bytes += weight(&target);
            }
            let last = channel.targets.entry(space.clone()).or_default().entry(target).or_default();
            *last = stamp.max(*last);
        }
        Ok(Position { channel: channel.id, pushed: channel.pushed, stale: Vec::new() })
    }

    fn check_memory(&self, subscriber: Subscriber, space: &Name, targets: &[Target]) -> Result<()> {
        let known = self.open.get(&subscriber).and_then(|channel| channel.targets.get(space));
        let new = targets.iter().filter(|target| known.is_none_or(|known| !known.contains_key(target)));
        let more: usize = new.map(weight).sum();
        let in_space = self.spaces.get(space).map_or(0, |watched| watched.bytes);
        if in_space + more > SPACE_BYTES || self.bytes + more > MAX_BYTES {
            let message = "too many different ids and prefixes are being watched in the space or its shard";
            return Err(Problem::overloaded(message));
        }
        Ok(())
    }

    /// Spares the targets that a later request has asked for, should this one have been delayed.
    pub fn unwatch(&mut self, asker: Asker, space: &Name, targets: &[Target], stamp: u64) {
        let subscriber = subscriber(asker);
        for target in targets {
            let Some(channel) = self.open.get_mut(&subscriber) else { return };
            let Some(asked) = channel.targets.get_mut(space) else { return };
            if asked.get(target).is_some_and(|&last| last < stamp) {
                asked.remove(target);
                if asked.is_empty() {
                    channel.targets.remove(space);
                }
                self.forget(subscriber, space, target);
            }
        }
    }

    pub fn renew(&mut self, asker: Asker, now: Millis) -> Option<Position> {
        let channel = self.open.get_mut(&subscriber(asker))?;
        channel.renewed_at = now;
        let stale =
            self.stale.iter().filter(|(space, from)| **from <= now && channel.targets.contains_key(*space));
        let stale = stale.map(|(space, _)| space);
        Some(Position { channel: channel.id, pushed: channel.pushed, stale: stale.cloned().collect() })
    }

    /// Takes an edit of any space: the values that it wrote, and the header that it left.
    pub fn push(
        &mut self,
        space: &Name,
        header: &Header,
        written: &[(DocId, Option<Versioned>)],
        now: Millis,
        held: &mut Vec<Action>,
    ) {
        let Some(watched) = self.spaces.get_mut(space) else { return };
        list_if(header.lease.is_none() && header.seq > 0, &mut self.homeless, space);
        let settled = header.derived_values_are_current();
        if settled {
            self.stale.remove(space);
        } else {
            let from = if header.stale_count > 0 { now } else { now + HOLDER_IS_LATE };
            self.stale.entry(space.clone()).and_modify(|at| *at = from.min(*at)).or_insert(from);
        }
        if written.is_empty() && watched.unsettled.is_empty() {
            return;
        }
        let mut pushes = Pushes::default();
        for doc in written {
            for subscriber in watched.subscribers.selecting(&doc.0).flatten() {
                let docs = pushes.of(*subscriber);
                if docs.last().is_none_or(|last| last.0 != doc.0) {
                    docs.push(doc.clone());
                }
            }
        }
        if !settled {
            watched.unsettled.extend(pushes.0.iter().map(|(subscriber, _)| subscriber));
        } else if !watched.unsettled.is_empty() {
            std::mem::take(&mut watched.unsettled)
                .into_iter()
                .for_each(|subscriber| _ = pushes.of(subscriber));
        }
        for (subscriber, docs) in pushes.0 {
            let Some(channel) = self.open.get_mut(&subscriber) else { continue };
            channel.pushed += 1;
            let (channel, number, space, seq) = (channel.id, channel.pushed, space.clone(), header.seq);
            let push = Push { channel, number, space, seq, docs, settled };
            held.push(Action::Send(subscriber.0, Message::Push(push)));
        }
    }

    /// Each tells of nothing, but skips a number. So its node starts again at once, and not at its next renewal.
    /// No channel is left afterwards, unless they may go on.
    pub fn last_pushes(&mut self) -> impl Iterator<Item = (NodeId, Message)> {
        let ended = if self.may_go_on { BTreeMap::new() } else { std::mem::take(&mut self.open) };
        ended.into_iter().filter_map(|((node, _), channel)| {
            let (space, number) = (channel.targets.into_keys().next()?, channel.pushed + 2);
            let push = Push { channel: channel.id, number, space, seq: 0, docs: Vec::new(), settled: false };
            Some((node, Message::Push(push)))
        })
    }

    /// For a half of a split, before its first push. Gives what must be held ahead of that.
    pub fn take_from(&mut self, whole: &mut Self, range: HashRange) -> Vec<Action> {
        let (is_own, mut notices) = (|space: &Name| range.contains(space.space_hash()), Vec::new());
        for (&subscriber, old) in &mut whole.open {
            let targets = BTreeMap::from_iter(old.targets.extract_if(.., |space, _| is_own(space)));
            if targets.is_empty() {
                continue;
            }
            for space in targets.keys() {
                let Some(watched) = whole.spaces.remove(space) else { continue };
                self.stale.extend(whole.stale.remove_entry(space));
                self.homeless.extend(whole.homeless.take(space));
                self.bytes += watched.bytes;
                *self.spaces.get_or_add(space, Watched::default) = watched;
            }
            self.last_id = self.last_id.wrapping_add(1);
            self.open.insert(subscriber, Channel { id: self.last_id, pushed: 0, targets, ..*old });
            let continuation = Continuation { old: old.id, pushed: old.pushed, new: self.last_id, range };
            notices.push(Action::Send(subscriber.0, Message::Continuation(continuation.into())));
        }
        notices
    }

    pub fn close_lapsed(&mut self, now: Millis) {
        if now >= self.next_sweep {
            self.next_sweep = now + LAPSE / 10;
            self.close_where(|channel| now >= channel.renewed_at + LAPSE);
        }
    }

    /// Their nodes start again with a read, as after a change of leader.
    pub fn close_those_watching(&mut self, space: &Name) {
        self.close_where(|channel| channel.targets.contains_key(space));
    }

    fn close_where(&mut self, ends: impl Fn(&Channel) -> bool) {
        let closed: Vec<_> = self.open.extract_if(.., |_, channel| ends(channel)).collect();
        for (subscriber, channel) in closed {
            for (space, targets) in &channel.targets {
                targets.keys().for_each(|target| self.forget(subscriber, space, target));
            }
        }
    }

    fn forget(&mut self, subscriber: Subscriber, space: &Name, target: &Target) {
        let watched = self.spaces.get_mut(space).expect("a channel's targets are all indexed");
        let subscribers = watched.subscribers.entry(target);
        subscribers.retain(|other| *other != subscriber);
        if subscribers.is_empty() {
            watched.subscribers.remove(target);
        }
        watched.bytes -= weight(target);
        self.bytes -= weight(target);
        if watched.subscribers.is_empty() {
            self.spaces.remove(space);
            self.stale.remove(space);
            self.homeless.remove(space);
        }
    }
}
