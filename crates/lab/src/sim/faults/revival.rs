//! The control group's three members of some earlier day meet again, away from the rest. One has been down all
//! along, one has lost its disk since it left, and one is restored from a backup. They must not elect anyone.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use tidewell_model::cluster::{CONTROL_GROUP, Role};
use tidewell_model::routing::Route;
use tidewell_model::{Millis, NodeId};

use super::{Cure, Injector};
use crate::sim::machine::Disk;

/// A cluster that has no room to replace two stores is given up on after this long.
const PATIENCE: Millis = 40_000;
const TIME_TO_ELECT: Millis = 4_000;
const POLL: Millis = 100;

impl Injector {
    pub(super) async fn reunite_former_members(&mut self) -> Result<()> {
        if self.clients.is_none() || !self.leaving.is_empty() {
            return Ok(());
        }
        // What nobody has read cannot have been replaced.
        self.machines.iter().for_each(|machine| machine.disk.engine.mend());
        self.heal().await?;
        let control = self.led_routes().into_iter().find(|route| route.shard == CONTROL_GROUP);
        let mut members: Vec<_> =
            control.iter().flat_map(|it| &it.replicas).map(|&it| self.index_of(it)).collect();
        members.shuffle(&mut self.rng);
        let [restored, emptied, absent] = members[..] else { return Ok(()) };
        let backup = self.machines[restored].disk.copy(&mut self.rng);
        for _ in self.machines.iter().filter(|machine| machine.is_store()).count()..5 {
            self.add_machine(Role::Store, self.machines.len() + 1);
        }
        if self.have_replaced(absent).await && self.have_replaced(emptied).await && self.refill(emptied).await
        {
            self.count("Reunion, held".into());
            self.machines[emptied].kill().await;
            self.machines[restored].kill().await;
            (self.machines[restored].disk, self.damaged) = (backup, Some(restored));
            self.demand_no_revival(&members).await?;
        }
        members.iter().for_each(|&member| self.machines[member].start());
        Ok(())
    }

    fn led_routes(&self) -> Vec<Route> {
        let readings = self.machines.iter().filter_map(|machine| machine.hardware.readings.lock().clone());
        readings.flat_map(|store| store.activity.led).map(|led| led.route).collect()
    }

    async fn have_replaced(&mut self, store: usize) -> bool {
        self.machines[store].kill().await;
        let node = self.machines[store].info.id();
        self.comes_to_pass(|injector| {
            let routes = injector.led_routes();
            routes.iter().any(|route| route.shard == CONTROL_GROUP)
                && routes.iter().all(|route| !route.replicas.contains(&node))
        })
        .await
    }

    /// The store's own readiness is all that says when the next disk may be harmed.
    async fn refill(&mut self, store: usize) -> bool {
        (self.machines[store].disk, self.damaged) = (Disk::default(), Some(store));
        self.machines[store].start();
        self.comes_to_pass(|injector| {
            injector.machines[store]
                .hardware
                .readings
                .lock()
                .as_ref()
                .is_some_and(|it| it.readiness().is_ok())
        })
        .await
    }

    async fn comes_to_pass(&mut self, holds: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.world.elapsed() + PATIENCE;
        while !holds(self) && self.world.elapsed() < deadline {
            self.pass(POLL).await;
        }
        holds(self)
    }

    async fn demand_no_revival(&mut self, members: &[usize]) -> Result<()> {
        let mut reached = BTreeMap::new();
        for route in self.copies().into_iter().flat_map(|store| store.groups).filter_map(|copy| copy.route) {
            let generation = reached.entry(route.shard).or_insert(0);
            *generation = route.generation.max(*generation);
        }
        let nodes: Vec<NodeId> = members.iter().map(|&member| self.machines[member].info.id()).collect();
        let both_ways = members.iter().flat_map(|&it| [self.links_of(it, true), self.links_of(it, false)]);
        let crosses = |(from, to): &(NodeId, NodeId)| nodes.contains(from) != nodes.contains(to);
        let links: Vec<_> = both_ways.flatten().filter(crosses).collect();
        self.world.network().cuts.extend(&links);
        members.iter().for_each(|&member| self.machines[member].start());
        for _ in 0..TIME_TO_ELECT / POLL {
            self.pass(POLL).await;
            for route in self.led_routes().iter().filter(|it| it.leader.is_some_and(|it| nodes.contains(&it)))
            {
                let is_outdated = reached.get(&route.shard).is_some_and(|&it| route.generation + 1 < it);
                ensure!(!is_outdated, "former members have revived a group: {route:?}");
            }
        }
        self.cure_later(Cure::Reconnect(links));
        Ok(())
    }
}
