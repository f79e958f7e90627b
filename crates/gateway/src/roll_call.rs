//! Tells when this node is cut off from a shard, so that its clients are sent elsewhere and not kept waiting.
//!
//! Only a broken link counts, never a slow answer. A link breaks a second after something sent on it has gone
//! unheard, so a call that is slow has every copy of its shard called at once, and their seconds pass together.

use std::collections::BTreeMap;

use tidewell_model::{Millis, NodeId};

const CALL_AFTER: Millis = 200;
/// By then a copy whose link broke earlier has had time to answer.
const REFUSE_AFTER: Millis = 1_000;
/// A link that is still down and is still used breaks again sooner.
const BREAK_COUNTS_FOR: Millis = 10_000;

#[derive(Default)]
pub struct RollCall {
    /// When the links broke of those that have not answered since.
    broke_at: BTreeMap<NodeId, Millis>,
    called_at: BTreeMap<NodeId, Millis>,
}

impl RollCall {
    pub fn on_unreachable(&mut self, now: Millis, node: NodeId) {
        self.broke_at.insert(node, now);
    }

    pub fn on_answer(&mut self, node: NodeId) {
        self.broke_at.remove(&node);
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
            if self.called_at.get(&copy).is_none_or(|at| now >= at + CALL_AFTER) {
                self.called_at.insert(copy, now);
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
        assert_eq!(fate(&[2, 3], &[1]), (Some(REFUSE_AFTER), 15));
        assert_eq!(fate(&[], &[]), (None, 72), "slow copies are not cut off");
        assert_eq!(fate(&[3], &[]).0, None, "nor are they beside a dead one");
        assert_eq!(fate(&[2, 3], &[2]).0, None, "a link that broke earlier may work again");
    }
}
