//! Tells when this node is cut off from a shard, so that its clients are sent elsewhere and not kept waiting.
//!
//! Only a broken link counts, never a slow answer. A link breaks a second after something sent on it has gone
//! unheard, so a call that is slow has every copy of its shard called at once, and their seconds pass together.
//!
//! The answers also tell of a new leader. So while a leader keeps its own back, each of its shards' other copies is
//! asked again and again.
//!
//! Overload makes all calls slow, so a copy that is merely late is not called again before it has answered.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::routing::Route;
use tidewell_model::{Millis, NodeId, ShardId};

const CALL_AFTER: Millis = 200;
/// For a shard whose leader may be silent.
const CALL_FOR_NEWS_AFTER: Millis = 100;
/// That is one which has not answered for so long. No election ends sooner.
const SILENT_AFTER: Millis = 300;
/// A follower that has taken so long is spared those questions for a while, or they would keep an overload going.
const BUSY_AFTER: Millis = 100;
/// For a copy that has already been called since the call began.
const CALL_AGAIN_AFTER: Millis = 2_000;
/// By then a copy whose link broke earlier has had time to answer.
const REFUSE_AFTER: Millis = 1_000;
/// A link that is still down and is still used breaks again sooner.
const BREAK_COUNTS_FOR: Millis = 10_000;

#[derive(Default)]
pub struct RollCall {
    /// When the links broke of those that have not answered since.
    broke_at: BTreeMap<NodeId, Millis>,
    called_at: BTreeMap<NodeId, Millis>,
    awaited: BTreeSet<NodeId>,
    /// When these shards' followers were last asked who leads.
    sought_at: BTreeMap<ShardId, Millis>,
    busy_until: BTreeMap<NodeId, Millis>,
}

impl RollCall {
    pub fn on_unreachable(&mut self, now: Millis, node: NodeId) {
        self.broke_at.insert(node, now);
        self.awaited.remove(&node);
    }

    pub fn on_answer(&mut self, node: NodeId) {
        self.broke_at.remove(&node);
        self.awaited.remove(&node);
    }

    /// For a call that began at `since`. An answer tells of one shard only, and a silent machine has led many.
    pub fn seek_leader(&mut self, now: Millis, since: Millis, route: &Route, ask: impl FnMut(NodeId)) {
        let followers = || route.replicas.iter().copied().filter(|&it| Some(it) != route.leader);
        let is_out_for = |copy, span| self.awaited.contains(&copy) && now >= self.called_at[&copy] + span;
        for copy in followers().filter(|&it| is_out_for(it, BUSY_AFTER)) {
            self.busy_until.insert(copy, now + CALL_AGAIN_AFTER);
        }
        let is_due = self.sought_at.get(&route.shard).is_none_or(|at| now >= at + CALL_FOR_NEWS_AFTER);
        if now >= since + CALL_AFTER && is_due && route.leader.is_some_and(|it| is_out_for(it, SILENT_AFTER))
        {
            self.busy_until.retain(|_, until| now < *until);
            followers()
                .filter(|it| !self.awaited.contains(it) && !self.busy_until.contains_key(it))
                .for_each(ask);
            self.sought_at.retain(|_, at| now < *at + CALL_FOR_NEWS_AFTER);
            self.sought_at.insert(route.shard, now);
        }
    }

    /// Whether to refuse a call that began at `since`. `ask` must send the copy something that it answers.
    pub fn is_hopeless(
        &mut self,
        now: Millis,
        since: Millis,
        copies: &[NodeId],
        mut ask: impl FnMut(NodeId),
    ) -> bool {
        if now < since + CALL_AFTER {
            return false;
        }
        for &copy in copies {
            let is_news = |at| at < since || self.broke_at.contains_key(&copy);
            let gap = |at| match self.awaited.contains(&copy) {
                false if is_news(at) => CALL_AFTER,
                _ => CALL_AGAIN_AFTER,
            };
            if self.called_at.get(&copy).is_none_or(|&at| now >= at + gap(at)) {
                self.called_at.insert(copy, now);
                self.awaited.insert(copy);
                ask(copy);
            }
        }
        let reachable = copies
            .iter()
            .filter(|copy| self.broke_at.get(copy).is_none_or(|at| now >= at + BREAK_COUNTS_FOR));
        now >= since + REFUSE_AFTER && 2 * reachable.count() <= copies.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COPIES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    /// When a call that began at 0 is refused, and how many questions were asked. `broken` have lost their links.
    fn fate(broken: &[u64], answering: &[u64]) -> (Option<Millis>, usize) {
        let (mut roll_call, mut asked) = (RollCall::default(), Vec::new());
        broken.iter().for_each(|&node| roll_call.on_unreachable(0, NodeId(node)));
        let refused_at = (0..5_000).find(|&now| {
            asked
                .iter()
                .filter(|NodeId(node)| answering.contains(node))
                .for_each(|&node| roll_call.on_answer(node));
            roll_call.is_hopeless(now, 0, &COPIES, |copy| asked.push(copy))
        });
        (refused_at, asked.len())
    }

    #[test]
    fn only_broken_links_to_most_copies_refuse_a_call() {
        assert_eq!(fate(&[2, 3], &[1]), (Some(REFUSE_AFTER), 3));
        assert_eq!(fate(&[], &[]), (None, 9), "slow copies are not cut off");
        assert_eq!(fate(&[3], &[]).0, None, "nor are they beside a dead one");
        assert_eq!(fate(&[2, 3], &[2]).0, None, "a link that broke earlier may work again");
    }

    #[test]
    fn the_followers_of_each_shard_of_a_silent_leader_are_asked_who_leads() {
        let (mut roll_call, mut asked) = (RollCall::default(), BTreeMap::<_, u32>::new());
        for now in (0..1_000).step_by(50) {
            COPIES[1..].iter().for_each(|&copy| roll_call.on_answer(copy));
            for shard in [1, 2, 1, 3] {
                let (range, replicas) = (tidewell_model::storage::HashRange::ALL, COPIES.into());
                let route = Route { shard, range, generation: 1, replicas, term: 1, leader: Some(COPIES[0]) };
                roll_call.seek_leader(now, 0, &route, |copy| *asked.entry((shard, copy)).or_default() += 1);
                roll_call.is_hopeless(now, 0, &COPIES, drop);
            }
        }
        assert_eq!(Vec::from_iter(asked.into_values()), [5; 6]);
    }

    #[test]
    fn copies_that_answer_late_are_not_buried_in_questions() {
        let (mut roll_call, mut questions) = (RollCall::default(), 0);
        for now in (1_000..11_000).step_by(100) {
            if now % 1_000 == 0 {
                COPIES.into_iter().for_each(|copy| roll_call.on_answer(copy));
            }
            assert!(!roll_call.is_hopeless(now, now - 300, &COPIES, |_| questions += 1));
        }
        assert_eq!(questions, 10 * COPIES.len());
    }
}
