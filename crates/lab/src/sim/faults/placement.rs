//! Changes of the cluster's members, and the losses that make it move copies. Splits and further moves
//! follow from these, and from the low thresholds that some seeds draw.

use rand::Rng;
use tidewell_model::cluster::{CONTROL_GROUP, Role};

use super::{Cure, Injector};
use crate::sim::machine::Machine;
use crate::sim::machine::copies::Copies;

const MAX_MACHINES: usize = 12;
/// So that there is always a seed to join through, even while one has lost its disk.
const LASTING_SEEDS: usize = 2;

impl Injector {
    pub(super) fn join(&mut self) {
        if self.clients.is_some() && self.machines.len() < MAX_MACHINES {
            let role = if self.rng.random_ratio(3, 4) { Role::Store } else { Role::Executor };
            let number = self.machines.len() + 1;
            // Now and then, beside a store that is already there.
            let host = if self.rng.random_ratio(1, 4) { self.rng.random_range(1..=3) } else { number };
            self.add_machine(role, host);
        }
    }

    pub(super) fn add_machine(&mut self, role: Role, host: usize) {
        let mut machine = Machine::new(&self.world, role, self.machines.len() + 1, host);
        machine.start();
        self.machines.push(machine);
    }

    /// The cluster refuses if it cannot do without the node.
    pub(super) fn retire(&mut self) {
        let Some(clients) = self.clients.clone() else { return };
        let node = self.rng.random_range(LASTING_SEEDS..self.machines.len());
        self.leaving.insert(node);
        let name = self.machines[node].info.name.clone();
        self.errands.spawn_local(async move { drop(clients.client.retire(&name).await) });
    }

    /// For long enough to be replaced. It then comes back with copies that are no longer its own.
    pub(super) async fn lose_store(&mut self, store: usize) {
        self.machines[store].kill().await;
        let absence = self.world.knobs.placement.replace_after + 2 * self.span();
        self.cure_after(absence, Cure::Start(store));
    }

    /// Takes down all of the control group's members but one.
    pub(super) async fn stop_control_group(&mut self) {
        let has_copy = |store: &&Copies| store.groups.iter().any(|it| it.group == CONTROL_GROUP);
        let members: Vec<_> = self.copies().iter().filter(has_copy).map(|store| store.node).collect();
        let spared = self.rng.random_range(0..members.len().max(1));
        for (_, &member) in members.iter().enumerate().filter(|&(at, _)| at != spared) {
            self.crash(self.index_of(member)).await;
        }
    }
}
