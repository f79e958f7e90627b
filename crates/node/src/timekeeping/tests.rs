//! Machines whose comparisons talk to each other, under clocks that the tests set.

use std::collections::VecDeque;
use std::ops::Range;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidewell_model::cluster::{MapChange, NodeInfo, Role, TimeMessage};
use tidewell_model::{Millis, Name, NodeId};

use super::comparison::Comparison;
use crate::clock::Reading;

const HOUR: i64 = 3_600_000;
const EPOCH: i64 = 1_800_000_000_000;
const RIGHT: [i64; 2] = [0, 0];

struct Fleet {
    /// In the order of their ids, so that each asks those that follow it.
    infos: Vec<NodeInfo>,
    running: Vec<Option<Comparison>>,
    hours_ahead: Vec<i64>,
    mono: Millis,
    sent: usize,
    /// How long a message takes to each node.
    delays: Vec<Millis>,
    /// Two nodes that do not reach each other.
    cut: Vec<usize>,
    /// With the time of its arrival, and its receiver.
    in_flight: Vec<(Millis, usize, (NodeId, TimeMessage))>,
}

impl Fleet {
    fn new(size: usize) -> Self {
        let info = |number| NodeInfo {
            name: Name::new(&format!("node-{number}")).unwrap(),
            role: Role::Both,
            machine: format!("machine-{number}").into(),
            zone: None,
            address: "".into(),
            url: "".into(),
        };
        let mut infos = Vec::from_iter((0..size).map(info));
        infos.sort_by_key(NodeInfo::id);
        let running = Vec::from_iter(infos.iter().map(|_| None));
        Self {
            infos,
            running,
            hours_ahead: vec![0; size],
            mono: 0,
            sent: 0,
            delays: vec![0; size],
            cut: Vec::new(),
            in_flight: Vec::new(),
        }
    }

    fn running(size: usize) -> Self {
        Self::with_executors(size, 0)
    }

    fn with_executors(stores: usize, executors: usize) -> Self {
        let mut fleet = Self::new(stores + executors);
        fleet.infos[stores..].iter_mut().for_each(|info| info.role = Role::Executor);
        fleet.start(0..stores + executors);
        fleet.pass(10);
        fleet
    }

    fn start(&mut self, nodes: Range<usize>) {
        for node in nodes {
            let mut comparison = Comparison::new(self.infos[node].clone(), self.reading(node));
            comparison.advance(self.reading(node));
            comparison.on_map(&MapChange { nodes: self.infos.clone(), ..MapChange::default() });
            self.running[node] = Some(comparison);
        }
    }

    fn reading(&self, node: usize) -> Reading {
        Reading { mono: self.mono, own: EPOCH + self.hours_ahead[node] * HOUR }
    }

    /// The earliest and the latest time that each running node thinks possible, in hours.
    fn times(&self) -> Vec<[i64; 2]> {
        let time = |(node, comparison): (usize, &Option<Comparison>)| {
            let now = self.reading(node).judged_by(comparison.as_ref()?.verdict());
            let hours = |wall| (wall as i64 - now.mono as i64 - EPOCH + HOUR / 2).div_euclid(HOUR);
            Some([now.earliest(), now.latest()].map(hours))
        };
        self.running.iter().enumerate().filter_map(time).collect()
    }

    fn pass(&mut self, seconds: u64) {
        self.pass_checking(seconds, |_| {});
    }

    /// `check` is called after every message.
    fn pass_checking(&mut self, seconds: u64, check: impl Fn(&Self)) {
        let ids = Vec::from_iter(self.infos.iter().map(NodeInfo::id));
        for _ in 0..seconds * 10 {
            self.mono += 100;
            let ticking = (0..ids.len()).filter(|_| self.mono.is_multiple_of(1_000));
            let mut queue = VecDeque::from_iter(ticking.map(|node| (node, None)));
            let arrived = self.in_flight.extract_if(.., |(at, ..)| *at <= self.mono);
            queue.extend(arrived.map(|(_, node, mail)| (node, Some(mail))));
            while let Some((node, mail)) = queue.pop_front() {
                let reading = self.reading(node);
                let Some(comparison) = &mut self.running[node] else { continue };
                mail.into_iter().for_each(|(from, message)| comparison.receive(reading, from, message));
                for (to, message) in comparison.advance(reading) {
                    self.sent += 1;
                    let (to, mail) = (ids.binary_search(&to).unwrap(), (ids[node], message));
                    match self.delays[to] {
                        _ if self.cut.contains(&node) && self.cut.contains(&to) => {}
                        0 => queue.push_back((to, Some(mail))),
                        delay => self.in_flight.push((self.mono + delay, to, mail)),
                    }
                }
                check(self);
            }
        }
    }

    fn none_rules_out(&self, hours: i64) {
        let times = self.times();
        assert!(times.iter().all(|&[earliest, latest]| (earliest..=latest).contains(&hours)), "{times:?}");
    }
}

#[test]
fn while_clocks_agree_a_node_asks_four_others_every_five_seconds() {
    let mut fleet = Fleet::new(40);
    fleet.start(0..40);
    fleet.pass_checking(10, |fleet| assert_eq!(fleet.times(), [RIGHT; 40]));
    assert_eq!(fleet.sent, 40 * 4 * 2 * 2);
}

#[test]
fn no_minority_of_clocks_that_jump_misleads_a_node() {
    for (size, hours) in [(3, 2), (4, -2), (5, 2), (7, 2), (7, -2), (21, 2)] {
        let mut fleet = Fleet::running(size);
        fleet.hours_ahead[..(size - 1) / 2].fill(hours);
        fleet.none_rules_out(0);
        fleet.pass_checking(6, |fleet| fleet.none_rules_out(0));
        assert_eq!(fleet.times(), vec![RIGHT; size]);
    }
}

#[test]
fn a_node_that_starts_among_wrong_neighbours_is_told() {
    let mut fleet = Fleet::new(21);
    fleet.hours_ahead[..10].fill(2);
    fleet.start(0..21);
    fleet.pass(1);
    assert_eq!(fleet.times(), [RIGHT; 21]);
}

#[test]
fn one_wrong_clock_raises_no_doubt_in_others_and_the_questions_end_with_it() {
    let mut fleet = Fleet::running(12);
    fleet.hours_ahead[0] = 2;
    fleet.pass_checking(10, |fleet| assert_eq!(fleet.times()[1..], [RIGHT; 11]));
    fleet.hours_ahead[0] = 0;
    fleet.pass(70);
    fleet.sent = 0;
    fleet.pass(120);
    assert_eq!(fleet.sent, 12 * 4 * 2 * 24);
}

#[test]
fn beside_a_dead_machine_a_wrong_clock_yields_to_the_time_that_was_trusted() {
    for (hours, restarts) in [(25, true), (-1, true), (-1, false)] {
        let mut fleet = Fleet::running(3);
        fleet.running[2] = None;
        fleet.pass(600);
        fleet.hours_ahead[1] = hours;
        fleet.start(1..1 + usize::from(restarts));
        fleet.pass(1);
        fleet.pass_checking(600, |fleet| assert_eq!(fleet.times(), [RIGHT; 2]));
    }
}

#[test]
fn machines_that_start_with_no_majority_for_any_time_doubt_until_there_is_one() {
    for (size, hours) in [(3, 25), (3, -1), (5, 25)] {
        let (mut fleet, wrong) = (Fleet::new(size), size / 2);
        fleet.hours_ahead[..wrong].fill(hours);
        fleet.start(0..wrong);
        fleet.pass(10);
        fleet.start(wrong..wrong + 1);
        fleet.pass(10);
        assert_eq!(fleet.times(), vec![[hours.min(0), hours.max(0)]; wrong + 1]);
        fleet.start(wrong + 1..size);
        fleet.pass(1);
        assert_eq!(fleet.times(), vec![RIGHT; size]);
    }
}

#[test]
fn after_a_suspend_no_node_takes_the_old_time_for_sure() {
    for (size, dead) in [(1, 0), (3, 0), (3, 1), (12, 1)] {
        let mut fleet = Fleet::running(size);
        fleet.running[..dead].fill_with(|| None);
        fleet.hours_ahead.fill(1);
        fleet.none_rules_out(1);
        fleet.pass_checking(1, |fleet| fleet.none_rules_out(1));
        assert_eq!(fleet.times(), vec![[1, 1]; size - dead]);
    }
}

#[test]
fn clocks_that_are_set_one_by_one_are_followed_once_they_are_most() {
    let mut fleet = Fleet::running(7);
    for node in 0..7 {
        fleet.hours_ahead[node] = 1;
        fleet.pass(1);
        assert_eq!(fleet.times(), [[i64::from(node >= 3); 2]; 7]);
    }
}

#[test]
fn stopped_executors_keep_no_clocks_from_being_followed() {
    for (stores, pause) in [(3, 0), (3, 3), (1, 0)] {
        let mut fleet = Fleet::with_executors(stores, 3);
        fleet.running[stores..].fill_with(|| None);
        for node in 0..stores {
            fleet.hours_ahead[node] = 1;
            fleet.pass(pause);
        }
        fleet.pass(1);
        assert_eq!(fleet.times(), vec![[1, 1]; stores]);
    }
}

#[test]
fn a_late_objection_moves_no_clock_that_has_been_set() {
    let mut fleet = Fleet::running(3);
    fleet.hours_ahead[..2].fill(1);
    fleet.delays[2] = 600;
    fleet.pass(2);
    assert!(fleet.in_flight.iter().any(|(.., (_, message))| matches!(message, TimeMessage::Objection)));
    fleet.hours_ahead[2] = 1;
    fleet.pass_checking(5, |fleet| fleet.none_rules_out(1));
    assert_eq!(fleet.times(), [[1, 1]; 3]);
}

#[test]
fn beside_a_dead_machine_a_clock_that_missed_a_suspend_is_not_believed() {
    for (dead_for, noticed_in) in [(200, 1), (0, 5)] {
        let mut fleet = Fleet::running(3);
        fleet.running[2] = None;
        fleet.pass(dead_for);
        fleet.hours_ahead[0] = 1;
        fleet.pass_checking(noticed_in, |fleet| assert_eq!(fleet.times()[0], [0, 1]));
        fleet.pass_checking(200, |fleet| assert_eq!(fleet.times(), [[0, 1]; 2]));
        fleet.hours_ahead[1] = 1;
        fleet.pass(1);
        assert_eq!(fleet.times(), [[1, 1]; 2]);
    }
}

#[test]
fn a_time_that_no_clock_shows_is_not_handed_round() {
    let mut fleet = Fleet::running(5);
    fleet.running[2..].fill_with(|| None);
    for node in 0..2 {
        fleet.hours_ahead[node] = -25;
        fleet.pass(3);
    }
    fleet.pass(200);
    assert_eq!(fleet.times(), [[-25, 0]; 2]);
}

#[test]
fn a_doubt_ends_when_half_of_the_machines_agree_and_the_rest_are_silent() {
    for size in [2, 4] {
        let mut fleet = Fleet::running(size);
        fleet.running[size / 2..].fill_with(|| None);
        fleet.hours_ahead.fill(1);
        fleet.pass(5);
        assert_eq!(fleet.times(), vec![[1, 1]; size / 2]);
    }
}

/// In even runs only a minority of the stores' clocks ever goes wrong. In odd ones all do, and nodes restart.
#[test]
fn random_steps_delays_and_deaths_invent_no_time_and_leave_no_doubt() {
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let (stores, executors, is_wild) =
            (random.random_range(1..10), random.random_range(0..4), seed % 2 == 1);
        let (mut fleet, size) = (Fleet::with_executors(stores, executors), stores + executors);
        let check = |fleet: &Fleet| {
            let allowed = if is_wild { [-1..=1, -1..=1] } else { [-1..=0, 0..=1] };
            let is_allowed = |time: &[i64; 2]| allowed[0].contains(&time[0]) && allowed[1].contains(&time[1]);
            assert!(fleet.times().iter().all(is_allowed), "seed {seed}: {:?}", fleet.times());
        };
        for _ in 0..40 {
            let node = random.random_range(0..size);
            match random.random_range(0..8) {
                0 => fleet.running[node] = None,
                1 if is_wild => fleet.start(node..node + 1),
                2 | 3 => fleet.delays[node] = 100 * random.random_range(0..15),
                _ if is_wild || node < (stores - 1) / 2 || node >= stores => {
                    fleet.hours_ahead[node] = random.random_range(-1..=1);
                }
                _ => {}
            }
            fleet.pass_checking(random.random_range(0..3), check);
        }
        fleet.delays.fill_with(|| 100 * random.random_range(0..4));
        while 2 * fleet.running[..stores].iter().flatten().count() <= stores {
            let node = random.random_range(0..stores);
            fleet.start(node..node + 1);
        }
        for node in 0..size {
            fleet.hours_ahead[node] = 0;
            fleet.pass(random.random_range(0..3));
        }
        fleet.pass(12);
        assert!(fleet.times().iter().all(|&time| time == RIGHT), "seed {seed}: {:?}", fleet.times());
    }
}

#[test]
fn a_node_with_no_other_machine_never_doubts() {
    let mut fleet = Fleet::running(1);
    fleet.hours_ahead[0] = -3;
    assert_eq!(fleet.times(), [[-3, -3]]);
}

#[test]
#[should_panic(expected = "known issue: machines that hear only each other believe their clocks")]
fn known_issue_machines_that_start_with_the_same_wrong_time_and_hear_no_other() {
    let mut fleet = Fleet::new(5);
    fleet.hours_ahead[..2].fill(2);
    fleet.start(0..2);
    fleet.pass(10);
    let doubts = fleet.times().iter().all(|&[earliest, _]| earliest <= 0);
    assert!(doubts, "known issue: machines that hear only each other believe their clocks");
}

#[test]
#[should_panic(expected = "known issue: a clock that missed a suspend is believed for a moment")]
fn known_issue_a_clock_that_missed_a_suspend_is_believed_until_it_hears_of_it() {
    let mut fleet = Fleet::running(3);
    fleet.running[2] = None;
    fleet.hours_ahead[0] = 1;
    fleet.pass(1);
    assert!(fleet.times()[1][1] >= 1, "known issue: a clock that missed a suspend is believed for a moment");
}

#[test]
#[should_panic(expected = "known issue: a restart ends the doubt on the wrong time")]
fn known_issue_a_restart_after_a_suspend_ends_the_doubt_on_the_wrong_time() {
    let mut fleet = Fleet::running(3);
    fleet.running[2] = None;
    fleet.hours_ahead[0] = 1;
    fleet.pass(30);
    fleet.none_rules_out(1);
    fleet.start(0..1);
    fleet.pass(30);
    assert!(fleet.times()[0][1] >= 1, "known issue: a restart ends the doubt on the wrong time");
}

#[test]
#[should_panic(expected = "known issue: another's jump is ignored without a majority")]
fn known_issue_with_half_of_the_stores_down_a_missed_suspend_is_never_doubted() {
    let mut fleet = Fleet::running(4);
    fleet.running[2..].fill_with(|| None);
    fleet.hours_ahead[0] = 1;
    fleet.pass(30);
    assert!(fleet.times()[1][1] >= 1, "known issue: another's jump is ignored without a majority");
}

#[test]
#[should_panic(expected = "known issue: a node doubts although its peer has heard a majority")]
fn known_issue_a_clock_that_jumps_beside_a_cut_link_stays_in_doubt() {
    let mut fleet = Fleet::running(3);
    fleet.cut = vec![0, 2];
    fleet.hours_ahead[0] = 25;
    fleet.pass(30);
    fleet.none_rules_out(0);
    assert!(fleet.times()[0] == RIGHT, "known issue: a node doubts although its peer has heard a majority");
}
