//! Tells when this node is cut off from a shard, so that its clients are sent elsewhere and not kept waiting.
//!
//! Only a broken link counts, never a slow answer. A link breaks a second after something sent on it has gone
//! unheard, so a call that is slow has every copy of its shard called at once, and their seconds pass together.
//!
//! The answers also tell of a new leader. So while one copy keeps its own back, the others are asked again and again.
//!
//! Overload makes all calls slow, so a copy that is merely late is not called again before it has answered.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Millis, NodeId};

const CALL_AFTER: Millis = 200;
/// For a copy that has answered, while another may be silent.
const CALL_FOR_NEWS_AFTER: Millis = 100;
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
        let awaits_news =
            copies.iter().any(|copy| self.awaited.contains(copy) && !self.broke_at.contains_key(copy));
        for &copy in copies {
            let is_news = |at| at < since || self.broke_at.contains_key(&copy);
            let gap = |at| match self.awaited.contains(&copy) {
                false if awaits_news => CALL_FOR_NEWS_AFTER,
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
