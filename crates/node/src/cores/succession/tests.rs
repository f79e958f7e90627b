//! Three stores' successions, wired to each other.

use tidewell_model::Name;

use super::*;
use crate::cores::vitals::Vitals;

const STEP: Millis = 50;

struct Trio {
    now: Millis,
    nodes: [Succession; 3],
    is_disk_stuck: bool,
    lagging: Option<NodeId>,
    /// Each shard that was warmed, and where.
    warmed: Vec<(ShardId, usize)>,
    moved: Vec<(ShardId, usize)>,
}

impl Trio {
    /// Node n leads the shards n and n + 3.
    fn new() -> Self {
        let (nodes, (warmed, moved)) = ([(); 3].map(|()| Succession::new(1)), Default::default());
        let mut trio = Self { now: 0, nodes, is_disk_stuck: false, lagging: None, warmed, moved };
        (0..6).for_each(|shard| trio.lead(shard, shard as usize % 3));
        trio.run(10_000);
        trio
    }

    fn lead(&mut self, group: ShardId, node: usize) {
        self.nodes[node]
            .on_begin(self.now, Session { group, leadership: Leadership::draw(&[self.now, group]) });
    }

    fn run(&mut self, length: Millis) -> [usize; 3] {
        for _ in 0..length / STEP {
            self.now += STEP;
            (0..3).for_each(|me| self.step(me));
        }
        self.nodes.each_ref().map(|node| node.led.len())
    }

    fn step(&mut self, me: usize) {
        let (now, node) = (self.now, &mut self.nodes[me]);
        node.health.observe(
            now,
            0,
            &[Vitals { busy_permille: 200 * node.led.len() as u16, ..Vitals::default() }],
        );
        node.set_loads(|_| 1_000);
        for session in std::mem::take(&mut node.surveys) {
            let set = WorkingSet {
                space: Name::new("a").unwrap(),
                activity: 1,
                usual: 0,
                codes: vec![],
                docs: vec![],
            };
            node.on_working_sets(now, session, vec![set]);
        }
        std::mem::take(&mut node.wind_downs).into_iter().for_each(|session| node.on_wound_down(now, session));
        if let Some(Warmup { shard, .. }) = node.warming.next(now, usize::from(!self.is_disk_stuck)) {
            node.warming.on_done(shard);
            self.warmed.push((shard, me));
        }
        let others = |_| Vec::from_iter((0..3).filter(|&it| it != me as u64).map(NodeId));
        let fit = |shard| Vec::from_iter(others(shard).into_iter().filter(|&it| Some(it) != self.lagging));
        let mut transfers = node.tick(now, &fit, &others);
        transfers.retain(|&(shard, to)| fit(shard).contains(&to));
        for (to, message) in Vec::from_iter(node.take_outgoing(now)) {
            self.nodes[to.0 as usize].receive(now, NodeId(me as u64), message);
        }
        for (shard, to) in transfers {
            self.nodes[me].on_end(shard);
            self.lead(shard, to.0 as usize);
            self.moved.push((shard, to.0 as usize));
        }
    }
}

#[test]
fn a_node_that_stops_hands_its_shards_to_warm_copies() {
    let mut trio = Trio::new();
    trio.nodes[0].begin_stopping(trio.now);
    assert_eq!(trio.run(2_500), [0, 3, 3]);
    assert_eq!(trio.moved, trio.warmed);
}

#[test]
fn a_move_waits_until_its_successor_is_warm_but_not_for_ever() {
    let mut trio = Trio { is_disk_stuck: true, ..Trio::new() };
    let mut is_ready_after = |length, shard, is_disk_stuck| {
        trio.is_disk_stuck = is_disk_stuck;
        trio.run(length);
        trio.nodes[0].is_ready(trio.now, shard, NodeId(1))
    };
    assert_eq!([0, 7_000, 1_000].map(|it| is_ready_after(it, 0, true)), [false, false, true]);
    assert_eq!([0, 300].map(|it| is_ready_after(it, 3, false)), [false, true]);

    let mut trio = Trio { is_disk_stuck: true, ..Trio::new() };
    trio.nodes[0].begin_stopping(trio.now);
    assert_eq!(trio.run(4_000), [2; 3]);
    assert!(!trio.nodes[0].must_let_go(trio.now, &|_| vec![NodeId(1), NodeId(2)]));
    assert_eq!(trio.run(1_000), [0, 3, 3]);
}

#[test]
fn a_copy_that_lags_as_a_node_stops_gets_its_share_unless_that_lasts() {
    for (lag, leads) in [(1_000, [0, 3, 3]), (3_000, [0, 3, 3]), (5_000, [0, 4, 2])] {
        let mut trio = Trio { lagging: Some(NodeId(2)), ..Trio::new() };
        trio.nodes[0].begin_stopping(trio.now);
        trio.run(lag);
        trio.lagging = None;
        assert_eq!(trio.run(WARMING_BEFORE_A_STOP - lag), leads, "{lag}");
        assert!(trio.moved.iter().all(|it| trio.warmed.contains(it)));
    }
}

#[test]
fn so_does_one_that_answers_late() {
    let mut trio = Trio::new();
    trio.nodes[0].begin_stopping(trio.now);
    for _ in 0..700 / STEP {
        trio.now += STEP;
        (0..2).for_each(|me| trio.step(me));
    }
    assert_eq!(trio.run(2_500), [0, 3, 3]);
}

#[test]
fn nodes_that_stop_together_do_not_wait_for_each_other() {
    let mut trio = Trio::new();
    trio.nodes.iter_mut().for_each(|node| node.begin_stopping(trio.now));
    assert_eq!(trio.run(600), [2; 3]);
    assert!(trio.nodes[0].must_let_go(trio.now, &|_| vec![NodeId(1), NodeId(2)]));
}

#[test]
fn an_idle_lanes_pause_ends_only_once_no_other_lane_is_waited_for() {
    let (mut node, session) = (Succession::new(2), Session { group: 1, leadership: Leadership::draw(&[1]) });
    node.on_begin(0, session);
    assert!(!node.is_ready(0, 1, NodeId(1)));
    (0..2).for_each(|_| node.on_working_sets(0, session, Vec::new()));
    node.tick(0, &|_| vec![NodeId(1)], &|_| vec![NodeId(1)]);
    assert_eq!(node.wind_downs, [session]);
    node.on_wound_down(0, session);
    for now in (0..WINDING_DOWN + MOVE_LAPSES).step_by(STEP as usize) {
        node.tick(now, &|_| vec![NodeId(1)], &|_| vec![NodeId(1)]);
        assert_eq!(node.due_moves.drain(..).count(), usize::from(now == WINDING_DOWN), "{now}");
    }
}

#[test]
fn a_successor_that_is_never_ready_gets_a_stopping_nodes_shards_evenly_spaced() {
    let mut trio = Trio { is_disk_stuck: true, ..Trio::new() };
    (6..12).for_each(|shard| trio.lead(shard, 0));
    trio.nodes[0].begin_stopping(trio.now);
    assert_eq!([1_500, 1_250, 1_250, 1_250].map(|length| trio.run(length)[0]), [6, 4, 2, 0]);
}

#[test]
fn a_successor_takes_its_next_shard_once_it_has_caught_up_with_the_last_but_does_not_wait_for_ever() {
    let second_is_ready_after = |behind_for: Millis| {
        let (mut node, leadership) = (Succession::new(1), Leadership::draw(&[1]));
        let space = Name::new("a").unwrap();
        let spaces = vec![WorkingSet { space, activity: 1, usual: 0, codes: vec![], docs: vec![] }; 100];
        (1..=2).for_each(|shard| node.warming.add(NodeId(1), shard, leadership, spaces.clone()));
        let is_ready = |&now: &Millis| {
            let delay = if now < behind_for { 100 } else { 0 };
            node.health.observe(now, delay, &[]);
            node.tick(now, &|_| Vec::new(), &|_| Vec::new());
            while let Some(Warmup { shard, .. }) = node.warming.next(now, 1) {
                node.warming.on_done(shard);
            }
            node.take_outgoing(now)
                .filter(|it| matches!(it.1, SuccessionMessage::Prepared { shard: 2, .. }))
                .count()
                > 0
        };
        (0..9_000).step_by(STEP as usize).find(is_ready)
    };
    assert_eq!([0, 350, 9_000].map(second_is_ready_after), [Some(400), Some(900), Some(1_600)]);
}
