//! A node's topics and channels, within one bound on their memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

use tidewell_model::watch::{ChannelId, Continuation, Position, Push, Target, TargetMap};
use tidewell_model::{ApiError, DocId, ErrorCode, HashMap, Name, NodeId, Seq, Tenant, mark};
use tokio::sync::Notify;

use super::line::Lines;
use super::topic::{Entry, ReaderId, Topic};
use crate::bounds::Bounds;

const TOPIC_BYTES: usize = 2_048;
const READER_BYTES: usize = 512;

pub type TopicId = u64;
/// Watchers share a topic only if they name the same tenant.
type TopicKey = (Option<Tenant>, Arc<[Target]>);

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub watchers: usize,
    pub topics: usize,
    pub bytes: usize,
    pub pushes: u64,
    pub reads: u64,
    pub broken_channels: u64,
}

/// What a topic's upkeep needs of it without the lock.
pub struct Brief {
    pub id: TopicId,
    pub space: Name,
    /// The tenant that its watchers have named.
    named: Option<Tenant>,
    pub targets: Arc<[Target]>,
    /// There may be something to do.
    pub nudge: Notify,
    pub lines: Arc<Lines>,
}

pub enum Chore {
    Topic(Arc<Brief>),
    Channel(ChannelId),
}

pub struct Slot {
    pub topic: Topic,
    brief: Arc<Brief>,
    /// The channel whose pushes it takes.
    pub channel: Option<ChannelId>,
    /// Its derived values may be stale for good, or a reader asks how current it is. Only a read can tell.
    pub is_in_doubt: bool,
    bytes: usize,
}

struct Space {
    /// Those that newcomers join, unless they have ended.
    topics: BTreeMap<TopicKey, TopicId>,
    by_target: TargetMap<BTreeSet<TopicId>>,
    /// The topics that wait for a settled push.
    holding: BTreeSet<TopicId>,
    lines: Arc<Lines>,
    bytes: usize,
}

/// The documents of a push that one target selects.
#[derive(Default)]
struct Part<'a> {
    docs: Vec<&'a (DocId, Entry)>,
    bytes: usize,
}

impl Space {
    /// Also gives each topic's places among the parts. Nothing is done for each pair of a topic and a document.
    fn sort_out<'a>(&self, docs: &'a [(DocId, Entry)]) -> (Vec<Part<'a>>, BTreeMap<TopicId, Vec<usize>>) {
        let (mut parts, mut places) = (Vec::<Part<'_>>::new(), HashMap::default());
        let mut touched = BTreeMap::<_, Vec<_>>::new();
        for doc @ (id, entry) in docs {
            for topics in self.by_target.selecting(id) {
                let at = *places.entry(std::ptr::from_ref(topics)).or_insert_with(|| {
                    topics.iter().for_each(|&topic| touched.entry(topic).or_default().push(parts.len()));
                    parts.push(Part::default());
                    parts.len() - 1
                });
                parts[at].docs.push(doc);
                parts[at].bytes += entry.memory();
            }
        }
        (parts, touched)
    }
}

#[derive(Default)]
struct Channel {
    /// Every push after the first that this node knew of has arrived, up to this one.
    received: u64,
    leader: Option<NodeId>,
    topics: BTreeSet<TopicId>,
}

#[derive(Default)]
pub struct Hub {
    /// Numbers topics, readers and requests, so that later ones have higher numbers.
    last_number: u64,
    slots: HashMap<TopicId, Slot>,
    spaces: HashMap<Name, Space>,
    channels: BTreeMap<ChannelId, Channel>,
    chores: Vec<Chore>,
    upkeep: Option<Waker>,
    bounds: Bounds,
    pub counts: Counts,
}

pub fn overloaded() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "this node holds too much for the watches of this space, or of all")
}

impl Hub {
    pub fn within(bounds: Bounds) -> Self {
        Self { bounds, ..Self::default() }
    }

    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn slot(&mut self, id: TopicId) -> &mut Slot {
        self.slots.get_mut(&id).expect("a topic outlives its readers and its upkeep")
    }

    pub fn take_chore(&mut self, waker: &Waker) -> Option<Chore> {
        self.upkeep = Some(waker.clone());
        self.chores.pop()
    }

    fn add_chore(&mut self, chore: Chore) {
        self.chores.push(chore);
        self.upkeep.take().into_iter().for_each(Waker::wake);
    }

    pub fn join(&mut self, space: &Name, key: TopicKey) -> Result<(TopicId, ReaderId), ApiError> {
        let known = self.spaces.get(space);
        if self.counts.bytes >= self.bounds.of_all()
            || known.is_some_and(|space| space.bytes >= self.bounds.of_space())
        {
            return Err(overloaded());
        }
        let shared = known.and_then(|space| space.topics.get(&key)).copied();
        let shared = shared.filter(|id| !self.slots[id].topic.has_ended());
        let id = shared.unwrap_or_else(|| self.add_topic(space, key));
        let reader = self.next_number();
        self.counts.watchers += 1;
        self.slot(id).topic.join(reader);
        self.account(id);
        Ok((id, reader))
    }

    pub fn leave(&mut self, id: TopicId, reader: ReaderId) {
        self.counts.watchers -= 1;
        self.slot(id).topic.leave(reader);
        self.account(id);
    }

    pub fn reach(&mut self, id: TopicId, reader: ReaderId, seq: Seq) {
        let slot = self.slot(id);
        slot.topic.reach(reader, seq);
        // A commit that writes none of the targets is not pushed.
        if slot.topic.held_through().unwrap_or(slot.topic.seq()) < seq {
            slot.is_in_doubt = true;
            slot.brief.nudge.notify_one();
        }
    }

    fn add_topic(&mut self, name: &Name, (named, targets): TopicKey) -> TopicId {
        let id = self.next_number();
        let space = self.spaces.entry(name.clone()).or_insert_with(|| Space {
            topics: BTreeMap::new(),
            by_target: TargetMap::default(),
            holding: BTreeSet::new(),
            lines: Arc::default(),
            bytes: 0,
        });
        space.topics.insert((named, targets.clone()), id);
        for target in targets.iter() {
            space.by_target.entry(target).insert(id);
        }
        let (topic, lines) = (Topic::new(named, targets.clone()), space.lines.clone());
        let brief = Arc::new(Brief { id, space: name.clone(), named, targets, nudge: Notify::new(), lines });
        self.slots
            .insert(id, Slot { topic, brief: brief.clone(), channel: None, is_in_doubt: false, bytes: 0 });
        self.counts.topics += 1;
        self.add_chore(Chore::Topic(brief));
        id
    }

    /// Later watchers get a topic of their own.
    pub fn close_to_newcomers(&mut self, id: TopicId) {
        let brief = &self.slots[&id].brief;
        let space = self.spaces.get_mut(&brief.space).expect("a topic has its space");
        let key = (brief.named, brief.targets.clone());
        if space.topics.get(&key) == Some(&id) {
            space.topics.remove(&key);
        }
    }

    /// Removes a topic that has no readers, and gives the targets that no other has.
    pub fn remove_topic(&mut self, id: TopicId) -> Vec<Target> {
        self.detach(id);
        self.close_to_newcomers(id);
        let Slot { brief, bytes, .. } = self.slots.remove(&id).expect("a topic is removed once");
        let space = self.spaces.get_mut(&brief.space).expect("a topic has its space");
        space.holding.remove(&id);
        space.bytes -= bytes;
        self.counts.bytes -= bytes;
        self.bounds.note(self.counts.bytes);
        self.counts.topics -= 1;
        let mut unused = brief.targets.to_vec();
        unused.retain(|target| {
            let topics = space.by_target.entry(target);
            topics.remove(&id);
            topics.is_empty()
        });
        unused.iter().for_each(|target| space.by_target.remove(target));
        if space.by_target.is_empty() {
            self.spaces.remove(&brief.space);
        }
        unused
    }

    /// Takes note of whatever has happened to a topic, and has its upkeep look if it must.
    pub fn account(&mut self, id: TopicId) {
        let slot = self.slots.get_mut(&id).expect("the topic has just been used");
        let space = self.spaces.get_mut(&slot.brief.space).expect("a topic has its space");
        let topic = &mut slot.topic;
        let memory = |topic: &Topic| TOPIC_BYTES + topic.reader_count() * READER_BYTES + topic.memory();
        if memory(topic).saturating_sub(slot.bytes) > self.bounds.bytes_left(space.bytes, self.counts.bytes) {
            topic.end(overloaded());
        }
        let before = std::mem::replace(&mut slot.bytes, memory(topic));
        space.bytes = space.bytes + slot.bytes - before;
        self.counts.bytes = self.counts.bytes + slot.bytes - before;
        self.bounds.note(self.counts.bytes);
        let began_holding = match topic.held_through() {
            Some(_) => space.holding.insert(id),
            None => {
                space.holding.remove(&id);
                false
            }
        };
        if began_holding || topic.has_ended() || topic.needs_read() {
            slot.brief.nudge.notify_one();
        }
    }

    /// The leader has taken the topic's targets.
    pub fn attach(&mut self, id: TopicId, position: &Position) {
        self.channel(position.channel, position.pushed).topics.insert(id);
        self.slot(id).channel = Some(position.channel);
    }

    /// Makes a topic start over.
    pub fn detach(&mut self, id: TopicId) {
        let slot = self.slot(id);
        slot.topic.stop_following();
        if let Some(channel) = slot.channel.take().and_then(|channel| self.channels.get_mut(&channel)) {
            channel.topics.remove(&id);
        }
        self.account(id);
    }

    /// Pushes may overtake the answer that names their channel, so either may open it.
    fn channel(&mut self, id: ChannelId, received: u64) -> &mut Channel {
        if !self.channels.contains_key(&id) {
            self.add_chore(Chore::Channel(id));
        }
        self.channels.entry(id).or_insert_with(|| Channel { received, ..Channel::default() })
    }

    pub fn on_push(&mut self, from: NodeId, push: &Push, docs: Vec<(DocId, Entry)>) {
        self.counts.pushes += 1;
        let channel = self.channel(push.channel, push.number);
        if push.number <= channel.received {
            return;
        }
        channel.leader = Some(from);
        if push.number > std::mem::replace(&mut channel.received, push.number) + 1 {
            mark!("a push shows that an earlier one is missing");
            return self.break_channel(push.channel);
        }
        let Some(space) = self.spaces.get(&push.space) else { return };
        let (parts, mut touched) = space.sort_out(&docs);
        space.holding.iter().filter(|_| push.settled).for_each(|&id| _ = touched.entry(id).or_default());
        // What ends meanwhile gives none back, so this also bounds the time for which the lock is held.
        let mut room = self.bounds.bytes_left(space.bytes, self.counts.bytes);
        for (id, own_parts) in touched {
            let Slot { topic, channel, .. } = self.slot(id);
            if *channel != Some(push.channel) || topic.has_ended() {
                continue;
            }
            let own_parts = own_parts.iter().map(|&at| &parts[at]);
            let growth = own_parts.clone().map(|it| it.bytes).sum::<usize>().saturating_sub(topic.memory());
            if growth > room {
                topic.end(overloaded());
            } else {
                room -= growth;
                own_parts.flat_map(|it| &it.docs).for_each(|(id, entry)| topic.hold(id, entry, push.seq));
                topic.on_pushed(push.seq, push.settled);
            }
            if topic.holds_too_much() { self.detach(id) } else { self.account(id) }
        }
    }

    /// The topics go on without a read, unless they may have missed a push of either channel.
    pub fn on_continuation(
        &mut self,
        from: NodeId,
        &Continuation { old, pushed, new, range }: &Continuation,
    ) {
        let is_new_untouched = self.channels.get(&new).is_none_or(|channel| channel.received == 0);
        let Some(channel) = self.channels.get_mut(&old) else { return };
        if channel.received != pushed || !is_new_untouched {
            mark!("a push is missing at a split");
            return self.break_channel(old);
        }
        mark!("watches go on through a split");
        let is_moved = |id: &TopicId| range.contains(self.slots[id].brief.space.space_hash());
        for id in Vec::from_iter(channel.topics.extract_if(.., is_moved)) {
            self.attach(id, &Position { channel: new, pushed: 0, stale: Vec::new() });
            self.channel(new, 0).leader = Some(from);
        }
    }

    pub fn on_unreachable(&mut self, node: NodeId) {
        let broken = self.channels.iter().filter(|(_, channel)| channel.leader == Some(node));
        broken.map(|(id, _)| *id).collect::<Vec<_>>().into_iter().for_each(|id| self.break_channel(id));
    }

    fn break_channel(&mut self, id: ChannelId) {
        let topics = self.channels.get_mut(&id).map(|channel| std::mem::take(&mut channel.topics));
        let topics = topics.unwrap_or_default();
        self.counts.broken_channels += u64::from(!topics.is_empty());
        topics.into_iter().for_each(|topic| self.detach(topic));
    }

    /// A space through which the channel's leader can be called. A channel with none is closed.
    pub fn space_to_renew(&mut self, id: ChannelId) -> Option<Name> {
        let topic = self.channels.get(&id)?.topics.first().copied();
        if topic.is_none() {
            self.channels.remove(&id);
        }
        Some(self.slot(topic?).brief.space.clone())
    }

    /// `None` if the leader has no channel to this node, or could not be asked.
    pub fn on_renewed(&mut self, id: ChannelId, position: Option<Position>) {
        let Some(channel) = self.channels.get_mut(&id) else { return };
        let Some(position) = position.filter(|position| position.channel == id) else {
            return self.break_channel(id);
        };
        if position.pushed > channel.received {
            mark!("a renewal shows that the last push is missing");
            channel.received = position.pushed;
            return self.break_channel(id);
        }
        let spaces = position.stale.iter().filter_map(|space| self.spaces.get(space));
        for topic in spaces.flat_map(|space| space.topics.values()) {
            let slot = self.slots.get_mut(topic).expect("only topics are listed");
            if slot.topic.has_derived {
                mark!("a topic is read because derived values are stale");
                slot.is_in_doubt = true;
                slot.brief.nudge.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::Json;
    use tidewell_model::load::Versioned;

    use super::super::query_hub::QueryHub;
    use super::*;
    use crate::bounds::Use;
    use crate::http::BodyMemory;
    use tidewell_model::request::QueryCall;

    /// How many of twenty watches with these targets outlast a commit of 6 MB.
    fn outlasting(ids: &[String], prefixes: &[&str]) -> usize {
        let (mut hub, space) = (Hub::default(), Name::new("s").unwrap());
        let topics = Vec::from_iter((0..20).map(|own| {
            let ids = ids.iter().cloned().chain([format!("u/{own}")]).map(Into::into).collect();
            let targets = crate::live::targets::targets(ids, prefixes.iter().map(|&it| it.into()).collect());
            let (id, reader) = hub.join(&space, (None, targets.unwrap())).unwrap();
            hub.attach(id, &Position { channel: 0, pushed: 0, stale: Vec::new() });
            hub.slot(id).topic.on_read(1, BTreeMap::new(), reader);
            id
        }));
        let doc = Versioned { version: 2, value: Ok(Json::of(&"x".repeat(1_000_000))) };
        let ids = (0..6).map(|number| DocId::new(&format!("d/a/{number}")).unwrap());
        let docs = ids.map(|id| (id.clone(), Entry::new(&id, Some(&doc)))).collect();
        let push = Push { channel: 0, number: 1, space, seq: 2, docs: Vec::new(), settled: true };
        hub.on_push(NodeId(1), &push, docs);
        topics.iter().filter(|id| !hub.slots[id].topic.has_ended()).count()
    }

    #[test]
    fn targets_that_overlap_end_no_more_watches_than_one_that_covers_them() {
        let (plain, ids) = (outlasting(&[], &["d/"]), Vec::from_iter((0..6).map(|it| format!("d/a/{it}"))));
        assert!((1..20).contains(&plain), "{plain}");
        assert_eq!([&[][..], &ids].map(|ids| outlasting(ids, &["d", "d/", "d/a/"])), [plain; 2]);
    }

    #[test]
    fn a_topic_follows_its_half_of_a_split_only_if_no_push_is_missing() {
        let spaces = ["a", "b"].map(|it| Name::new(it).unwrap());
        let channels_after = |pushed: u64, is_overtaken: bool| {
            let mut hub = Hub::default();
            let topics = spaces.each_ref().map(|space| {
                let (id, reader) = hub.join(space, (None, [Target::Prefix("d/".into())].into())).unwrap();
                hub.attach(id, &Position { channel: 1, pushed: 5, stale: Vec::new() });
                hub.slot(id).topic.on_read(1, BTreeMap::new(), reader);
                id
            });
            let (space, hash) = (spaces[0].clone(), spaces[0].space_hash());
            if is_overtaken {
                let push = Push { channel: 2, number: 1, space, seq: 2, docs: Vec::new(), settled: true };
                hub.on_push(NodeId(1), &push, Vec::new());
            }
            let range = tidewell_model::storage::HashRange { first: hash, last: hash };
            hub.on_continuation(NodeId(1), &Continuation { old: 1, pushed, new: 2, range });
            topics.map(|id| hub.slots[&id].channel.filter(|_| !hub.slots[&id].topic.needs_read()))
        };
        assert_eq!(channels_after(5, false), [Some(2), Some(1)]);
        assert_eq!([channels_after(6, false), channels_after(5, true)], [[None; 2]; 2]);
    }

    #[test]
    fn a_node_with_more_memory_takes_more_watches() {
        let taken = |memory_bytes: usize, spaces: usize| {
            let mut hub = Hub::within(Bounds::beside(memory_bytes));
            let targets = Arc::from_iter((0..1_000).map(|it| Target::Prefix(format!("{it:0500}").into())));
            let space = |number: u64| Name::new(&format!("s{}", number % spaces as u64)).unwrap();
            (0..).take_while(|&it| hub.join(&space(it), (Some(it), targets.clone())).is_ok()).count()
        };
        for spaces in [1, 8] {
            let [small, usual, large] = [512 << 20, 1 << 30, 4 << 30].map(|it| taken(it, spaces));
            assert!(
                usual.abs_diff(2 * small) < 2 && large.abs_diff(4 * usual) < 4,
                "{small}, {usual}, {large}"
            );
        }
    }

    #[test]
    fn watches_queries_and_sockets_share_one_bound_and_none_shuts_another_out() {
        const MIB: usize = 1 << 20;
        let space = |number: u64| Name::new(&format!("s{}", number % 64)).unwrap();
        let targets = Arc::from_iter((0..1_000).map(|it| Target::Prefix(format!("{it:0500}").into())));
        let args = Json::of(&"x".repeat(20_000));
        let call = QueryCall { program: space(0), name: space(0), args, user: "ada".into() };
        for first in 0..3 {
            let bounds = Bounds::beside(128 * MIB);
            let (mut hub, mut charges) = (Hub::within(bounds.clone()), Vec::new());
            let mut queries = QueryHub::within(bounds.shared_with(Use::Queries));
            let sockets = BodyMemory::beside(&bounds);
            for turn in first..first + 3 {
                (0..).find(|&it| match turn % 3 {
                    0 => hub.join(&space(it), (Some(it), targets.clone())).is_err(),
                    1 => queries.add(&space(it), call.clone()).is_err(),
                    _ => sockets.account(&space(it)).charge_small(MIB).map(|it| charges.push(it)).is_err(),
                });
            }
            let mut taken = [hub.counts.bytes / MIB, queries.counts.bytes / MIB, charges.len()];
            taken.rotate_left(first);
            assert!(matches!(taken, [160..=162, 20..=22, 20..=22]), "{taken:?}");
        }
    }

    #[test]
    fn a_commit_is_not_copied_to_watches_that_have_no_room_for_it() {
        let (mut hub, space) = (Hub::default(), Name::new("s").unwrap());
        let topics = Vec::from_iter((0..900).map(|own| {
            let targets = [Target::Prefix("d/".into()), Target::Prefix(format!("u/{own}").into())];
            let (id, reader) = hub.join(&space, (None, targets.into())).unwrap();
            hub.attach(id, &Position { channel: 0, pushed: 0, stale: Vec::new() });
            hub.slot(id).topic.on_read(1, BTreeMap::new(), reader);
            id
        }));
        let doc = Versioned { version: 2, value: Ok(Json::of(&1)) };
        let ids = (0..9_000).map(|number| DocId::new(&format!("d/{number}")).unwrap());
        let docs = ids.map(|id| (id.clone(), Entry::new(&id, Some(&doc)))).collect();
        let push = Push { channel: 0, number: 1, space, seq: 2, docs: Vec::new(), settled: true };
        let taken = allocation_counter::measure(|| hub.on_push(NodeId(1), &push, docs));
        assert!(taken.bytes_total < 1 << 30, "{taken:?}");
        let fates = topics.iter().map(|id| &hub.slots[id].topic).map(|it| (it.seq(), it.has_ended()));
        let fates = BTreeSet::from_iter(fates);
        assert!(fates.contains(&(2, false)) && !fates.contains(&(1, false)));
    }
}
