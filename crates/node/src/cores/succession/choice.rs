//! Which of a stopping store's shards go to which copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewell_model::succession::LeadCapacity;
use tidewell_model::{NodeId, ShardId};

/// In requests a second, so that idle shards spread by number.
const IDLE_WEIGHT: u64 = 20;
/// A node whose queues wait counts as this much busier.
const WARINESS: u64 = 300;

pub struct Candidate {
    pub shard: ShardId,
    pub load: u64,
    /// The copies that could lead it.
    pub successors: Vec<NodeId>,
}

/// The heaviest shards choose first, and each takes the copy that is then left with the most room.
pub fn choose(
    own: LeadCapacity,
    mut shards: Vec<Candidate>,
    rooms: &mut BTreeMap<NodeId, LeadCapacity>,
) -> Vec<(ShardId, NodeId)> {
    shards.sort_by_key(|it| Reverse(it.load));
    let mut moves = Vec::new();
    for Candidate { shard, load, successors } in shards {
        // What a request costs a nearly idle node says little, and there it costs no more than here.
        let busy_after = |room: &LeadCapacity| {
            let more = room.coming_load + load;
            room.busy + cost(room, more).min(cost(&own, more))
        };
        let rank = |room: &LeadCapacity| {
            (busy_after(room) + WARINESS * u64::from(room.is_wary), room.load + IDLE_WEIGHT * room.leads)
        };
        let offers = successors.into_iter().filter_map(|node| Some((node, rooms.get(&node)?)));
        let Some((to, _)) = offers.min_by_key(|it| rank(it.1)) else { continue };
        rooms.entry(to).and_modify(|it| (it.coming_load, it.leads) = (it.coming_load + load, it.leads + 1));
        moves.push((shard, to));
    }
    moves
}

/// How busy so many requests a second keep that node.
fn cost(room: &LeadCapacity, load: u64) -> u64 {
    room.busy.max(1) * load / room.load.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(busy: u64, load: u64) -> LeadCapacity {
        LeadCapacity { busy, load, is_calm: true, ..LeadCapacity::default() }
    }

    /// Where each shard goes, by the other node's place in the list.
    fn moves<const N: usize>(busy: u64, loads: [u64; N], others: [LeadCapacity; 2]) -> [Option<u64>; N] {
        let shard = |(shard, load)| Candidate { shard, load, successors: vec![NodeId(0), NodeId(1)] };
        let (shards, rooms) = ((0..).zip(loads).map(shard).collect(), (0..).map(NodeId).zip(others));
        let moves = choose(
            LeadCapacity { delay: 30, ..room(busy, loads.iter().sum()) },
            shards,
            &mut rooms.collect(),
        );
        std::array::from_fn(|shard| moves.iter().find(|it| it.0 == shard as u64).map(|it| it.1.0))
    }

    #[test]
    fn a_node_whose_queues_wait_is_the_last_resort() {
        let others = [LeadCapacity { is_wary: true, ..room(30, 0) }, room(900, 4_000)];
        assert_eq!(moves(100, [200, 100], others), [Some(0); 2]);
        assert_eq!(moves(100, [200, 100], [others[0], room(200, 1_000)]), [Some(1); 2]);
        assert_eq!(moves(100, [200, 100], [others[0], room(300, 1_000)]), [Some(1), Some(0)]);
    }

    #[test]
    fn a_node_that_stops_spreads_idle_shards_by_number() {
        let moved =
            moves(0, [0; 3], [LeadCapacity { leads: 1, ..LeadCapacity::default() }, LeadCapacity::default()]);
        assert_eq!(moved, [1, 0, 1].map(Some));
    }
}
