//! One round of planning: the rules in their order of urgency. Each order counts as done before the next is chosen.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster_history::Reason;
use tidewell_model::{Millis, NodeId, ShardId, mark};

use super::fleet::{Fleet, Scale, TURN};
use super::layout::Layout;
use super::patience::Patience;
use super::policy::Policy;
use super::subject::{Subject, Wish};
use super::{SETTLING_AT_WORST, load, repair};
use crate::protocol::{Appetite, Order};

pub(super) struct Round<'a> {
    pub now: Millis,
    pub policy: &'a Policy,
    pub fleet: Fleet,
    /// The groups that have been heard of, and had no order when the round began.
    pub subjects: Vec<Subject<'a>>,
    pub orders: BTreeMap<ShardId, Wish>,
    /// The groups that will get an order once it is their turn.
    pub waiting: BTreeSet<ShardId>,
}

impl<'a> Round<'a> {
    fn order(&mut self, subject: &Subject, wish: Wish) {
        subject.book(&mut self.fleet, &wish.0);
        self.orders.insert(subject.route.shard, wish);
    }

    fn free(&self) -> Vec<Subject<'a>> {
        self.subjects.iter().copied().filter(|it| !self.orders.contains_key(&it.route.shard)).collect()
    }

    /// Those with the fewest sound copies come first, and one with a single copy takes no turn.
    pub fn repair(&mut self, waits_for_lost: bool) {
        let (mut subjects, mut counts) = (self.free(), BTreeMap::new());
        subjects.sort_by_cached_key(|it| {
            // The leaders go in turn, or the first would fill all takers.
            let nth = counts.entry((it.route.leader, it.report.caught_up.len())).or_insert(0);
            *nth += 1;
            (it.report.caught_up.len(), !it.is_control(), *nth)
        });
        for subject in subjects {
            let Some(wish) = repair::repair(&subject, &self.fleet, waits_for_lost) else { continue };
            let is_urgent = subject.report.caught_up.len() <= 1 || subject.is_control();
            let copies_nothing =
                subject.after(Some(&wish.0)).0.iter().all(|it| subject.route.replicas.contains(it));
            if is_urgent || copies_nothing || subject.stores_have_turn(&self.fleet, &wish.0) {
                mark!("a group is repaired");
                self.order(&subject, wish);
            } else {
                self.waiting.insert(subject.route.shard);
            }
        }
    }

    /// Each store that has long been nearly full gives up its largest shard that fits elsewhere, unless it is `shedding` one.
    pub fn make_room(&mut self, shedding: &BTreeSet<NodeId>) {
        let full = self.fleet.open().filter(|it| it.condition.full_for >= self.policy.full_after());
        for store in Vec::from_iter(full.map(|it| it.id)) {
            let mut held = self.free();
            held.retain(|it| {
                !it.is_control() && it.route.replicas.contains(&store) && it.is_sound(&self.fleet)
            });
            held.sort_by_key(|it| Reverse(it.report.bytes));
            let shed = |it: &Subject<'a>| Some((*it, repair::shed(it, &self.fleet, store)?));
            let Some((subject, wish)) = held.iter().find_map(shed) else { continue };
            if !shedding.contains(&store) && subject.stores_have_turn(&self.fleet, &wish.0) {
                mark!("a store that is nearly full gives up a shard");
                self.order(&subject, wish);
            } else {
                self.waiting.insert(subject.route.shard);
            }
        }
    }

    /// Each store whose queues have waited beyond patience gives up the busiest shard that a taker has room for, unless it
    /// is `giving` one. Returns the stores for which there is a taker.
    pub fn relieve(
        &mut self,
        giving: &BTreeSet<NodeId>,
        shards: u64,
        patience: Option<Patience>,
    ) -> Vec<NodeId> {
        let mut with_takers = Vec::new();
        let mut led = BTreeMap::<NodeId, Vec<Subject>>::new();
        for subject in self.free().into_iter().filter(|it| it.load() > 0 && self.now >= it.group.stays_until)
        {
            let Some(giver) = subject.route.leader.map(|node| self.fleet.store(node)) else { continue };
            if giver.is_staying && giver.appetite == Appetite::Overloaded && !giving.contains(&giver.id) {
                led.entry(giver.id).or_default().push(subject);
            }
        }
        for (giver, mut led) in led {
            led.sort_by_key(|it| Reverse(it.load()));
            let fleet = &self.fleet;
            let of_shard =
                |&it: &Subject<'a>| load::handovers(&it, fleet).into_iter().map(move |wish| (it, wish));
            let mut choices = Vec::from_iter(led.iter().flat_map(of_shard));
            with_takers.extend(choices.first().map(|_| giver));
            let condition = &fleet.store(giver).condition;
            let has_lasted = condition.waited_for >= self.policy.lasting;
            if !has_lasted && patience.is_some_and(|it| !it.is_worn_out_by(&condition.spell)) {
                continue;
            }
            if choices.is_empty() && has_lasted {
                choices.extend(load::relocation(&led, fleet, shards));
            }
            if let Some((subject, wish)) = choices.into_iter().find(|(it, wish)| it.has_turn(fleet, &wish.0))
            {
                match wish.1 {
                    Reason::Waiting => mark!("a store whose queues wait hands a shard over"),
                    _ => mark!("a lasting overload moves or splits a shard"),
                }
                self.order(&subject, wish);
            }
        }
        with_takers
    }

    /// Until `may_start`, the wishes only count as waiting.
    pub fn shape(&mut self, layout: &Layout, may_start: bool) {
        let has_urgent_copies = !self.waiting.is_empty();
        let mut subjects = self.free();
        // Shards that are to go back to their teams fill a store by themselves, so they count first. Then the heaviest
        // stores give first, and quiet shards are the cheapest to move.
        let held = |it: &Subject| it.route.leader.map(|node| self.fleet.store(node).weight(Scale::Copies));
        subjects.sort_by_cached_key(|it| (it.is_in_one_team(&self.fleet), Reverse(held(it)), it.load()));
        self.waiting.extend(subjects.iter().filter(|it| it.group.is_unsure()).map(|it| it.route.shard));
        subjects.retain(|it| it.is_sound(&self.fleet));
        subjects.retain(|subject| {
            let Some(wish) = layout.wish(subject, &self.fleet) else { return true };
            self.grant(
                subject,
                wish.clone(),
                may_start && !(has_urgent_copies && wish.0.members().is_some()),
            );
            false
        });
        // Moves change who leads what, so leaders are evened out after them.
        for subject in subjects {
            let Some(to) = layout.lighter_leader(&subject, &self.fleet) else { continue };
            let copies_nothing = |node| self.fleet.store(node).has_turn(Scale::Copies, TURN);
            let is_time = copies_nothing(to) && subject.route.leader.is_some_and(copies_nothing);
            self.grant(&subject, (Order::Lead(to), Reason::Share), may_start && is_time);
        }
    }

    /// For a change that is not urgent. It also waits while its shard rests, or its next leader is still settling.
    fn grant(&mut self, subject: &Subject, wish: Wish, is_time: bool) {
        let is_split = matches!(wish.0, Order::Split(_)) && subject.load() > 0;
        let successor =
            subject.after(Some(&wish.0)).1.filter(|&it| is_split || Some(it) != subject.route.leader);
        let is_settling = successor.map(|node| self.fleet.store(node)).is_some_and(|it| {
            (it.appetite != Appetite::Willing || it.condition.recovers_for > 0)
                && it.condition.sated_for < SETTLING_AT_WORST
        });
        if is_time && !is_settling && subject.is_rested(self.now) && subject.has_turn(&self.fleet, &wish.0) {
            self.order(subject, wish);
        } else {
            if wish.1 == Reason::Team {
                subject.count_as_done(&mut self.fleet, &wish.0);
            }
            self.waiting.insert(subject.route.shard);
        }
    }
}
