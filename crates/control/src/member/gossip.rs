//! Liveness by gossip: SWIM, with foca's settings for a LAN. The control group's members report whom it calls down.

use std::collections::BTreeMap;

use foca::{AccumulatingRuntime, Config, Foca, NoCustomBroadcast, OwnedNotification, PostcardCodec, Timer};
use gossip_rand::SeedableRng;
use gossip_rand::rngs::StdRng;
use serde::{Deserialize, Serialize};
use tidewell_model::{BootId, Millis, NodeId};

use super::Member;
use crate::pace::BEAT;
use crate::protocol::{Stamp, ToMember};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    node: NodeId,
    boot: BootId,
    /// The map's version at the start, and one more each time that it was wrongly called down.
    generation: u64,
}

impl foca::Identity for Identity {
    type Addr = NodeId;

    fn renew(&self) -> Option<Self> {
        Some(Self { generation: self.generation + 1, ..*self })
    }

    fn addr(&self) -> NodeId {
        self.node
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        (self.generation, self.boot) > (other.generation, other.boot)
    }
}

pub(super) struct Gossip {
    swim: Foca<Identity, PostcardCodec, StdRng, NoCustomBroadcast>,
    runtime: AccumulatingRuntime<Identity>,
    timers: BTreeMap<(Millis, u64), Timer<Identity>>,
    scheduled: u64,
    down: BTreeMap<NodeId, BootId>,
    round_at: Millis,
}

impl std::fmt::Debug for Gossip {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Gossip").field("down", &self.down).finish_non_exhaustive()
    }
}

impl Member {
    pub(super) fn hear_gossip(&mut self, bytes: &[u8]) {
        if let Some(Gossip { swim, runtime, .. }) = &mut self.gossip {
            let _ = swim.handle_data(bytes, runtime);
        }
    }

    pub(super) fn gossip(&mut self, now: Millis) {
        let Some(generation) = self.current_version else { return };
        let me = Identity { node: self.info.id(), boot: self.boot, generation };
        let config =
            Config::new_lan((self.atlas.node_count().max(1) as u32).try_into().expect("it is not 0"));
        let mut gossip = self.gossip.take().unwrap_or_else(|| Gossip {
            swim: Foca::new(me, config.clone(), StdRng::seed_from_u64(self.boot), PostcardCodec),
            runtime: AccumulatingRuntime::new(),
            timers: BTreeMap::new(),
            scheduled: 0,
            down: BTreeMap::new(),
            round_at: 0,
        });
        while let Some(first) = gossip.timers.first_entry().filter(|first| first.key().0 <= now) {
            let _ = gossip.swim.handle_timer(first.remove(), &mut gossip.runtime);
        }
        if now >= gossip.round_at {
            gossip.round_at = now + BEAT;
            let _ = gossip.swim.set_config(config);
            let entrance = self.uplink.relay.or(self.controller).filter(|&node| node != me.node);
            if let Some(node) = entrance.filter(|_| gossip.swim.num_members() == 0) {
                let _ = gossip.swim.announce(Identity { node, ..me }, &mut gossip.runtime);
            }
            if self.atlas.control().contains(&me.node) {
                let verdicts =
                    gossip.down.iter().map(|(&node, &boot)| (node, Some(Stamp { boot, beat: u64::MAX })));
                self.uplink.silent.extend(verdicts);
            }
        }
        while let Some((after, timer)) = gossip.runtime.to_schedule() {
            gossip.scheduled += 1;
            gossip.timers.insert((now + after.as_millis() as Millis, gossip.scheduled), timer);
        }
        while let Some(notification) = gossip.runtime.to_notify() {
            match notification {
                OwnedNotification::MemberDown(it) => drop(gossip.down.insert(it.node, it.boot)),
                OwnedNotification::MemberUp(it) => drop(gossip.down.remove(&it.node)),
                _ => {}
            }
        }
        while let Some((to, bytes)) = gossip.runtime.to_send() {
            self.send(to.node, ToMember::Gossip(bytes.to_vec()));
        }
        self.gossip = Some(gossip);
    }
}
