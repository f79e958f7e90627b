//! What a node does for others: it passes their reports up the tree, and bears witness if they fall silent.
//!
//! As in SWIM, silence is tested with pings before it is reported. Pings are counted rather than time, so a witness
//! that was itself paused blames nobody.

use tidewell_model::{Millis, NodeId, mark};

use super::Member;
use crate::pace::BEAT;
use crate::protocol::{Stamp, Tidings, ToMember};

const MISSED_BEATS: Millis = 4;
const PINGS: u32 = 8;

#[derive(Debug)]
pub(super) struct Watch {
    /// The last that was heard of the node.
    since: Option<Stamp>,
    pings: u32,
    ping_at: Millis,
}

impl Member {
    /// `stays` says that the sender will go on beating to this node.
    pub(super) fn relay(&mut self, now: Millis, from: NodeId, stamp: Stamp, stays: bool, tidings: Tidings) {
        self.watched.remove(&from);
        if stays {
            self.watched
                .insert(from, Watch { since: Some(stamp), pings: 0, ping_at: now + MISSED_BEATS * BEAT });
        }
        // An executor hears from a store only as a witness, and takes no part in its map: see `tree::may_serve`.
        let is_store = self.info.role.stores();
        for mut report in tidings.reports {
            report.activity.led.retain(|_| is_store);
            report.relays.push(self.info.id());
            self.uplink.reports.insert(report.info.id(), report);
        }
        self.uplink.silent.extend(tidings.silent);
        let news = (is_store || stays)
            .then(|| self.atlas.answer_to(tidings.map_version, tidings.map_digest))
            .flatten();
        let controller = self.controller.filter(|_| !self.misses_the_controller());
        self.send(from, ToMember::Relayed { news, controller });
    }

    pub(super) fn check_on(&mut self, now: Millis, node: NodeId, since: Option<Stamp>) {
        self.watched.entry(node).or_insert(Watch { since, pings: 0, ping_at: now });
    }

    pub(super) fn ping_the_overdue(&mut self, now: Millis) {
        let (ping_at, mut overdue) = (now + self.patience(), Vec::new());
        self.watched.retain(|&node, watch| {
            if now < watch.ping_at {
                return true;
            } else if watch.pings == PINGS {
                mark!("a witness gets no answer to its pings");
                self.uplink.silent.insert(node, watch.since);
                return false;
            }
            (watch.pings, watch.ping_at) = (watch.pings + 1, ping_at);
            overdue.push(node);
            true
        });
        overdue.into_iter().for_each(|node| self.send(node, ToMember::Ping));
    }
}
