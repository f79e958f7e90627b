//! Which shards go to which copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewell_model::succession::Room;
use tidewell_model::{NodeId, ShardId};

/// In requests a second, so that idle shards spread by number.
const IDLE_WEIGHT: u64 = 20;
/// A successor's delay must be so many times shorter. Nodes that share their cores are all about as slow.
const CONTRAST: u64 = 3;
/// A node that lags is the odd one out only beside so many quick copies. A single one would also get all its shards.
const QUICK_COPIES: usize = 2;
/// A node that has lagged counts as this much busier.
const WARINESS: u64 = 300;

pub struct Candidate {
    pub shard: ShardId,
    pub load: u64,
    /// The copies that could lead it.
    pub successors: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    Stopping,
    Lagging,
}

/// The heaviest shards choose first, and each takes the copy that is then left with the most room.
pub fn choose(
    need: Need,
    own: Room,
    mut shards: Vec<Candidate>,
    rooms: &mut BTreeMap<NodeId, Room>,
) -> Vec<(ShardId, NodeId)> {
    shards.sort_by_key(|it| Reverse(it.load));
    let mut moves = Vec::new();
    for Candidate { shard, load, successors } in shards {
        // What a request costs a nearly idle node says little, and here it costs no more than on one that lags.
        let busy_after = |room: &Room| {
            let more = room.coming_load + load;
            room.busy + cost(room, more).min(cost(&own, more))
        };
        let may_take = |room: &Room| {
            need == Need::Stopping || room.is_calm && !room.is_wary && CONTRAST * room.delay < own.delay
        };
        let rank = |room: &Room| {
            (busy_after(room) + WARINESS * u64::from(room.is_wary), room.load + IDLE_WEIGHT * room.leads)
        };
        let offers = successors.into_iter().filter_map(|node| Some((node, rooms.get(&node)?)));
        let offers = Vec::from_iter(offers.filter(|it| may_take(it.1)));
        if need == Need::Lagging && offers.len() < QUICK_COPIES {
            continue;
        }
        let Some((to, _)) = offers.into_iter().min_by_key(|it| rank(it.1)) else { continue };
        rooms.entry(to).and_modify(|it| (it.coming_load, it.leads) = (it.coming_load + load, it.leads + 1));
        moves.push((shard, to));
    }
    moves
}

/// How busy so many requests a second keep that node.
fn cost(room: &Room, load: u64) -> u64 {
    room.busy.max(1) * load / room.load.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(busy: u64, load: u64) -> Room {
        Room { busy, load, is_calm: true, ..Room::default() }
    }

    /// Where each shard goes, by the other node's place in the list.
    fn moves<const N: usize>(need: Need, busy: u64, loads: [u64; N], others: [Room; 2]) -> [Option<u64>; N] {
        let shard = |(shard, load)| Candidate { shard, load, successors: vec![NodeId(0), NodeId(1)] };
        let (shards, rooms) = ((0..).zip(loads).map(shard).collect(), (0..).map(NodeId).zip(others));
        let moves =
            choose(need, Room { delay: 30, ..room(busy, loads.iter().sum()) }, shards, &mut rooms.collect());
        std::array::from_fn(|shard| moves.iter().find(|it| it.0 == shard as u64).map(|it| it.1.0))
    }

    #[test]
    fn a_node_that_lags_gives_each_shard_to_the_copy_with_the_most_room() {
        let others = [room(500, 2_200), room(400, 1_800)];
        assert_eq!(moves(Need::Lagging, 400, [600, 1_200], others), [Some(0), Some(1)]);
    }

    #[test]
    fn a_node_that_lags_keeps_its_shards_if_another_copy_has_trouble_too() {
        let quick = room(300, 2_000);
        for other in
            [Room { delay: 15, ..quick }, Room { is_calm: false, ..quick }, Room { is_wary: true, ..quick }]
        {
            assert_eq!(moves(Need::Lagging, 400, [1_000; 2], [quick, other]), [None; 2]);
        }
    }

    #[test]
    fn a_node_that_has_lagged_itself_is_the_last_resort() {
        let others = [Room { is_wary: true, ..room(30, 0) }, room(900, 4_000)];
        assert_eq!(moves(Need::Stopping, 100, [200, 100], others), [Some(0); 2]);
        assert_eq!(moves(Need::Stopping, 100, [200, 100], [others[0], room(200, 1_000)]), [Some(1); 2]);
        assert_eq!(moves(Need::Stopping, 100, [200, 100], [others[0], room(300, 1_000)]), [Some(1), Some(0)]);
    }

    #[test]
    fn a_node_that_stops_spreads_idle_shards_by_number() {
        let moved = moves(Need::Stopping, 0, [0; 3], [Room { leads: 1, ..Room::default() }, Room::default()]);
        assert_eq!(moved, [1, 0, 1].map(Some));
    }
}
