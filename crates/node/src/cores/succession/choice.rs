//! Which shards go to which copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewell_model::succession::Room;
use tidewell_model::{NodeId, ShardId};

/// In requests a second, so that idle shards spread by number.
const IDLE_WEIGHT: u64 = 20;
/// A successor's delay must be so many times shorter. Nodes that share their cores are all about as slow.
const CONTRAST: u64 = 3;
/// How busy a successor may become that relieves a node of too much load, and one that relieves a slow machine.
/// Its other threads need about a third of its cores.
const ROOMY: u64 = 700;
const FULL: u64 = 900;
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
    Lagging { is_starved: bool },
}

/// The heaviest shards choose first, and each takes the copy that is then left with the most room.
/// A node that lags but is not starved gives up one at most, since what a shard costs elsewhere is only an estimate.
pub fn choose(
    need: Need,
    own: Room,
    mut shards: Vec<Candidate>,
    rooms: &mut BTreeMap<NodeId, Room>,
) -> Vec<(ShardId, NodeId)> {
    shards.sort_by_key(|it| Reverse(it.load));
    let (mut moves, is_cautious) = (Vec::new(), need == Need::Lagging { is_starved: false });
    for Candidate { shard, load, successors } in shards {
        // What a request costs a nearly idle node says little, and here it costs no more than on one that lags.
        let busy_after = |room: &Room| {
            let more = room.coming_load + load;
            let there = cost(room, more);
            room.busy + if is_cautious && 2 * room.load >= load { there } else { there.min(cost(&own, more)) }
        };
        let is_relief = |room: &Room| {
            let Need::Lagging { is_starved } = need else { return true };
            let is_slow_machine = !room.is_wary && cost(&own, own.load) > 2 * cost(room, own.load);
            let most = if is_slow_machine { FULL } else { ROOMY.min(own.busy) };
            // Even a full node serves a shard better than a starved one.
            let can_take = if is_starved {
                room.is_calm || !room.is_wary
            } else {
                room.is_calm && busy_after(room) < most
            };
            can_take && CONTRAST * room.delay < own.delay
        };
        let rank = |room: &Room| {
            (busy_after(room) + WARINESS * u64::from(room.is_wary), room.load + IDLE_WEIGHT * room.leads)
        };
        let offers = successors.into_iter().filter_map(|node| Some((node, rooms.get(&node)?)));
        let Some((to, _)) = offers.filter(|it| is_relief(it.1)).min_by_key(|it| rank(it.1)) else { continue };
        rooms.entry(to).and_modify(|it| (it.coming_load, it.leads) = (it.coming_load + load, it.leads + 1));
        moves.push((shard, to));
        if is_cautious {
            break;
        }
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

    const LAGGING: Need = Need::Lagging { is_starved: false };
    const STARVED: Need = Need::Lagging { is_starved: true };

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
    fn a_starved_node_gives_all_away_and_a_slow_one_its_heaviest_to_the_copy_with_the_most_room() {
        let others = [Room { is_calm: false, ..room(500, 2_200) }, room(400, 1_800)];
        assert_eq!(moves(STARVED, 400, [600, 1_200], others), [Some(0), Some(1)]);
        assert_eq!(moves(LAGGING, 1_000, [300, 400], [room(700, 3_000), room(200, 900)]), [None, Some(1)]);
        assert_eq!(
            moves(LAGGING, 430, [300], [room(700, 3_000), room(290, 1_300)]),
            [Some(1)],
            "and then the next"
        );
    }

    #[test]
    fn a_node_with_too_much_load_gives_away_only_what_evens_it_out() {
        let moved = moves(LAGGING, 1_000, [1_100, 1_000, 1_000, 1_000], [room(250, 1_000), room(600, 2_400)]);
        assert_eq!(moved, [Some(0), None, None, None]);
    }

    #[test]
    fn nothing_moves_if_all_lag_or_are_nearly_full_or_one_shard_is_the_load() {
        assert_eq!(moves(STARVED, 400, [1_000; 2], [Room { delay: 15, ..room(300, 2_000) }; 2]), [None; 2]);
        let restless = Room { is_calm: false, ..room(300, 2_000) };
        assert_eq!(moves(LAGGING, 1_000, [1_000; 2], [restless; 2]), [None; 2]);
        assert_eq!(moves(LAGGING, 980, [2_000; 2], [room(700, 3_000); 2]), [None; 2]);
        assert_eq!(moves(LAGGING, 1_000, [9_000, 100], [room(10, 20); 2]), [None, Some(0)]);
    }

    #[test]
    fn a_copy_that_carries_as_much_is_judged_by_what_requests_cost_there() {
        assert_eq!(moves(LAGGING, 1_000, [1_000; 5], [room(450, 1_000); 2]), [None; 5]);
    }

    #[test]
    fn a_node_that_has_lagged_itself_is_the_last_resort() {
        let others = [Room { is_wary: true, ..room(30, 0) }, room(900, 4_000)];
        assert_eq!(
            moves(STARVED, 1_000, [2_100, 2_000], [Room { is_calm: false, ..others[0] }, others[1]]),
            [Some(1); 2]
        );
        assert_eq!(moves(STARVED, 1_000, [2_100, 2_000], others), [Some(0); 2]);
        assert_eq!(moves(LAGGING, 1_000, [2_100, 2_000], others), [Some(0), None]);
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
