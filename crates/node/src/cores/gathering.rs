//! Lets effects, their receipts and pushes gather before they go to other nodes.
//!
//! Every commit has some for nearly every node, and a write costs the same whatever it carries. So their writes would grow
//! with the cluster. No commit waits for these messages. They go with whatever else is for their node, and otherwise all
//! together, so seldom that a tick makes about two such writes. See `journal/costs-follow-load.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_model::request::{Request, Response};
use tidewell_model::{Message, NodeId, mark};

const WRITES_PER_TICK: u32 = 2;
/// Under a node's longer ticks, each commit's messages thus leave at once. Effects then have no time to spare.
const LONGEST: Duration = Duration::from_millis(8);

/// Times are counted from the start of the process.
#[derive(Debug, Default)]
pub(super) struct Gathering {
    waiting: BTreeMap<NodeId, Vec<Message>>,
    /// When all last left, and how long the next may wait from then on.
    left_at: Duration,
    pause: Duration,
}

fn can_wait(message: &Message) -> bool {
    matches!(
        message,
        Message::Call { request: Request::Deliver(_), .. }
            | Message::Reply { result: Ok(Response::Delivered { .. }), .. }
            | Message::Push(_)
    )
}

impl Gathering {
    pub fn due_at(&self) -> Option<Duration> {
        (!self.waiting.is_empty()).then_some(self.left_at + self.pause)
    }

    /// Leaves those in `messages` that go now, and adds those that have waited. Each node gets its own in their order.
    pub fn sort_out(
        &mut self,
        me: NodeId,
        now: Duration,
        period: Duration,
        messages: &mut Vec<(NodeId, Message)>,
    ) {
        let mut pressing = Vec::new();
        for (to, message) in messages.extract_if(.., |(to, _)| *to != me) {
            pressing.extend((!can_wait(&message)).then_some(to));
            self.waiting.entry(to).or_default().push(message);
        }
        let mut send =
            |(to, all): (NodeId, Vec<Message>)| messages.extend(all.into_iter().map(|it| (to, it)));
        pressing.iter().filter_map(|to| self.waiting.remove_entry(to)).for_each(&mut send);
        // A little early is better than a waking of its own.
        if self.due_at().is_some_and(|due| now + self.pause / 4 >= due) {
            (self.left_at, self.pause) =
                (now, LONGEST.min(period * self.waiting.len() as u32 / WRITES_PER_TICK));
            std::mem::take(&mut self.waiting).into_iter().for_each(send);
        } else if !self.waiting.is_empty() {
            mark!("messages for other nodes gather");
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::watch::Push;

    use super::*;

    /// `a` is a push for that node, and `A` a message that cannot wait. This node is `m`.
    fn sent(gathering: &mut Gathering, millis: u64, period: u64, messages: &str) -> String {
        let push = Push {
            channel: 0,
            number: 0,
            space: "s".parse().unwrap(),
            seq: 0,
            docs: Vec::new(),
            settled: true,
        };
        let message = |letter: u8| {
            let message =
                if letter.is_ascii_lowercase() { Message::Push(push.clone()) } else { Message::Probe };
            (NodeId(letter.to_ascii_lowercase().into()), message)
        };
        let (mut messages, [now, period]) =
            (Vec::from_iter(messages.bytes().map(message)), [millis, period].map(Duration::from_millis));
        gathering.sort_out(NodeId(b'm'.into()), now, period, &mut messages);
        let letter = |(to, message): &(NodeId, Message)| match can_wait(message) {
            true => char::from(to.0 as u8),
            false => char::from(to.0 as u8).to_ascii_uppercase(),
        };
        messages.iter().map(letter).collect()
    }

    #[test]
    fn messages_wait_longer_among_more_nodes_and_nothing_overtakes_them() {
        let gathering = &mut Gathering::default();
        assert_eq!(sent(gathering, 100, 2, "abcdef"), "abcdef", "the first after a rest");
        assert_eq!(sent(gathering, 102, 2, "abmc"), "m");
        assert_eq!(gathering.due_at(), Some(Duration::from_millis(106)));
        assert_eq!(sent(gathering, 103, 2, "Bbc"), "bBb");
        assert_eq!(sent(gathering, 106, 2, ""), "acc");
        assert_eq!(sent(gathering, 116, 0, "ab"), "ab");
        assert_eq!(sent(gathering, 116, 0, "ab"), "ab", "a node that does not tick holds nothing back");
    }
}
