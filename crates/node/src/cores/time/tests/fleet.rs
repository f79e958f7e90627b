//! Machines whose comparisons talk to each other, under clocks and links that the tests set.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tidewell_model::cluster::{MapChange, NodeInfo, Role, TimeMessage};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis, Name, NodeId, Now, Proven};

use crate::cores::time::{Comparison, Note, Reading, TICK};

pub const HOUR: i64 = 3_600_000;
pub const STEP: Millis = 50;

#[derive(Default)]
pub struct Machine {
    node: Option<Comparison>,
    starts: u32,
    mono: Millis,
    /// `None` while it has no power.
    uptime: Option<Millis>,
    note: Option<Note>,
    /// How far its wall clock is ahead.
    pub error: i64,
    /// What both of its clocks gain in each step.
    pub gain: Millis,
    /// How long a message to it takes.
    pub delay: Millis,
    /// Its process stands still until then, and its clocks run.
    pub paused_until: Millis,
    /// What its node read last.
    pub last_read: Origin,
}

pub struct Fleet {
    /// In the order of their ids. The stores come first.
    infos: Vec<NodeInfo>,
    pub machines: Vec<Machine>,
    /// The right time.
    pub time: Millis,
    /// The members of the control group, and then of each shard. Nodes learn these two at their start.
    pub groups: Vec<Range<usize>>,
    pub fenced: Range<usize>,
    pub sent: usize,
    /// The pairs of nodes of which one has ever dialled the other.
    pub links: BTreeSet<(usize, usize)>,
    /// Senders, and the receivers that they do not reach.
    pub cut: BTreeSet<(usize, usize)>,
    /// With the time of its arrival, and its receiver.
    in_flight: Vec<(Millis, usize, (NodeId, TimeMessage))>,
}

impl Fleet {
    pub fn new(stores: usize, executors: usize) -> Self {
        let info = |number| NodeInfo {
            name: Name::new(&format!("node-{number}")).unwrap(),
            role: Role::Both,
            machine: format!("machine-{number}").into(),
            zone: None,
            address: "".into(),
            url: "".into(),
        };
        let mut infos = Vec::from_iter((0..stores + executors).map(info));
        infos.sort_by_key(NodeInfo::id);
        infos[stores..].iter_mut().for_each(|info| info.role = Role::Executor);
        let machines = Vec::from_iter(infos.iter().map(|_| Machine::default()));
        Self {
            infos,
            machines,
            time: 1_800_000_000_000,
            groups: Vec::from_iter(std::iter::once(0..stores)),
            fenced: 0..0,
            sent: 0,
            links: BTreeSet::new(),
            cut: BTreeSet::new(),
            in_flight: Vec::new(),
        }
    }

    pub fn running(stores: usize, executors: usize) -> Self {
        let mut fleet = Self::new(stores, executors);
        fleet.start(0..stores + executors);
        fleet.pass(10_000);
        fleet
    }

    pub fn start(&mut self, nodes: Range<usize>) {
        for node in nodes {
            (self.machines[node].mono, self.machines[node].paused_until) = (0, 0);
            self.in_flight.retain(|&(_, to, _)| to != node);
            self.machines[node].starts += 1;
            let mut comparison = Comparison::new(self.infos[node].clone(), self.reading(node));
            let uptime = *self.machines[node].uptime.get_or_insert(0);
            if let Some(note) = self.machines[node].note {
                comparison.recall(note, self.reading(node), uptime);
            }
            comparison.advance(self.reading(node));
            comparison.set_fenced(self.ids(&self.fenced).into_iter());
            comparison.on_map(&self.map());
            self.machines[node].node = Some(comparison);
        }
    }

    fn ids(&self, nodes: &Range<usize>) -> Vec<NodeId> {
        self.infos[nodes.clone()].iter().map(NodeInfo::id).collect()
    }

    fn map(&self) -> MapChange {
        let route = |(shard, members)| {
            let (range, replicas) = (HashRange { first: 0, last: 0 }, self.ids(members));
            Route { shard, range, generation: 1, replicas, term: 1, leader: None }
        };
        let (routes, control) =
            ((1..).zip(&self.groups[1..]).map(route).collect(), Some(self.ids(&self.groups[0])));
        MapChange { nodes: self.infos.clone(), routes, control, ..MapChange::default() }
    }

    /// Returns how long it takes until a timer that is set now gets its date, which must not be early.
    pub fn set_timer(&mut self, node: usize) -> Millis {
        let (set_at, moment) = (self.time, self.now(node).unwrap().moment.ms);
        while self.now(node).unwrap().checked_until() < Some(moment) {
            assert!(self.time < set_at + 30_000, "a timer is held for ever");
            self.pass(STEP);
        }
        self.makes_no_timer_early(node);
        self.time - set_at
    }

    /// The node hears from another on other business, as from a copy of its shards. True if it asks for the time.
    pub fn contact(&mut self, node: usize, from: usize) -> bool {
        let (reading, comparison) = (self.reading(node), self.machines[node].node.as_mut().unwrap());
        let question =
            comparison.lacks_answers().then(|| comparison.on_contact(reading, self.infos[from].id()));
        let Some(question) = question.flatten() else { return false };
        self.in_flight.push((self.time + self.machines[from].delay, from, (self.infos[node].id(), question)));
        true
    }

    pub fn cut_power(&mut self, nodes: Range<usize>) {
        self.machines[nodes].iter_mut().for_each(|machine| (machine.node, machine.uptime) = (None, None));
    }

    pub fn kill(&mut self, nodes: Range<usize>) {
        self.machines[nodes].iter_mut().for_each(|machine| machine.node = None);
    }

    pub fn set_hours_ahead(&mut self, nodes: Range<usize>, hours: i64) {
        self.machines[nodes].iter_mut().for_each(|machine| machine.error = hours * HOUR);
    }

    /// Both of its clocks gain that much.
    pub fn run_fast(&mut self, node: usize, gain: Millis) {
        self.machines[node].mono += gain;
        self.machines[node].error += gain as i64;
    }

    /// All monotonic clocks stand still for that long, and so do the wall clocks of those that miss it.
    pub fn suspend(&mut self, span: i64, missed_by: &[usize]) {
        self.time += span as Millis;
        missed_by.iter().for_each(|&node| self.machines[node].error -= span);
    }

    /// It stands still for that long, and its clocks too. The others go on.
    pub fn sleep_unawares(&mut self, node: usize, span: Millis) {
        self.machines[node].paused_until = self.time + span + 1;
        self.pass(span);
        self.machines[node].mono -= span;
        self.machines[node].error -= span as i64;
    }

    pub fn reading(&self, node: usize) -> Reading {
        let Machine { starts, mono, error, .. } = self.machines[node];
        Reading { line: starts << 16, mono, own: (self.time - mono) as i64 + error }
    }

    /// `None` if it is down.
    pub fn now(&self, node: usize) -> Option<Now> {
        Some(self.reading(node).judged_by(self.machines[node].node.as_ref()?.verdict()))
    }

    pub fn clocks(&self, node: usize) -> tidewell_replica::Clocks {
        self.reading(node).for_copies(self.machines[node].node.as_ref().unwrap().verdict())
    }

    pub fn nows(&self) -> impl Iterator<Item = Now> {
        (0..self.machines.len()).filter_map(|node| self.now(node))
    }

    pub fn fires_early(&self, now: Now) -> bool {
        now.floor() > self.time + Doubt::SLACK
    }

    /// A timer that is set in a wide doubt is held, and gets no date.
    pub fn dates_early(&self, now: Now) -> bool {
        !now.doubt.is_wide() && now.latest() + Doubt::SLACK < self.time
    }

    /// Whether the right time is outside of the doubt, at either end.
    pub fn rules_out_the_time(&self, now: Now) -> bool {
        !(now.earliest() - Doubt::SLACK..=now.latest() + Doubt::SLACK).contains(&self.time)
    }

    pub fn pass(&mut self, span: Millis) {
        self.pass_checking(span, |_, _| {});
    }

    pub fn makes_no_timer_early(&self, node: usize) {
        let now = self.now(node).unwrap();
        assert!(!self.fires_early(now) && !self.dates_early(now), "{node} at {}: {now:?}", self.time);
    }

    /// Checks that no node could make a timer early, and that none with any proof rules out the right time.
    pub fn pass_safely(&mut self, span: Millis) {
        self.pass_checking(span, |fleet, node| {
            fleet.makes_no_timer_early(node);
            let now = fleet.now(node).unwrap();
            assert!(now.doubt.proven == Proven::Neither || !fleet.rules_out_the_time(now), "{node}: {now:?}");
        });
    }

    /// `check` is called for a node before and after each of its steps.
    pub fn pass_checking(&mut self, span: Millis, check: impl Fn(&Self, usize)) {
        let ids = Vec::from_iter(self.infos.iter().map(NodeInfo::id));
        for _ in 0..span / STEP {
            self.time += STEP;
            self.machines.iter_mut().for_each(|machine| machine.mono += STEP);
            self.machines.iter_mut().flat_map(|machine| &mut machine.uptime).for_each(|it| *it += STEP);
            (0..ids.len()).for_each(|node| self.run_fast(node, self.machines[node].gain));
            let is_awake = Vec::from_iter(self.machines.iter().map(|it| it.paused_until <= self.time));
            let is_due = |it: &Machine| it.mono % TICK < STEP + it.gain;
            let ticks = |&node: &usize| is_awake[node] && is_due(&self.machines[node]);
            let mut queue = VecDeque::from_iter((0..ids.len()).filter(ticks).map(|node| (node, None)));
            let arrived = self.in_flight.extract_if(.., |&mut (at, to, _)| at <= self.time && is_awake[to]);
            queue.extend(arrived.map(|(_, node, mail)| (node, Some(mail))));
            while let Some((node, mail)) = queue.pop_front() {
                if self.machines[node].node.is_none() {
                    continue;
                }
                check(self, node);
                let (reading, comparison) = (self.reading(node), self.machines[node].node.as_mut().unwrap());
                mail.into_iter().for_each(|(from, message)| comparison.receive(reading, from, message));
                for (to, message) in comparison.advance(reading) {
                    self.sent += 1;
                    let (to, mail) = (ids.binary_search(&to).unwrap(), (ids[node], message));
                    self.links.insert((node.min(to), node.max(to)));
                    match self.machines[to].delay {
                        _ if self.cut.contains(&(node, to)) => {}
                        0 if is_awake[to] => queue.push_back((to, Some(mail))),
                        delay => self.in_flight.push((self.time + delay, to, mail)),
                    }
                }
                let machine = &mut self.machines[node];
                let note = machine.node.as_ref().unwrap().note(reading, machine.uptime.unwrap());
                let is_kept = |note: &Note| self.infos[node].role.stores() && note.supersedes(machine.note);
                (machine.note, machine.last_read) = (note.filter(is_kept).or(machine.note), reading.own);
                check(self, node);
            }
        }
    }
}
