//! After a restore, both older copies drop their rows if the oldest stalls while it fetches those of the newest. If that disk
//! is then lost, which is beyond the fault model, the shard waits until that disk is back.

use anyhow::{Result, ensure};
use serde_json::json;
use tidewell_model::{Millis, NodeId};
use tidewell_replica::Role;

use super::Injector;
use crate::chaos::until;
use crate::client::{Method, Request};
use crate::sim::lost_majority::found_with_data;
use crate::sim::machine::Disk;
use crate::sim::machine::copies::Copies;
use crate::sim::straddled::put_back;
use crate::sim::trial::{Passed, run_alone};
use crate::sim::world::World;
use crate::sim::world::knobs::Knobs;

const DOCUMENTS: usize = 60;
const TIME_TO_SETTLE: Millis = 1_000;

impl Injector {
    /// The store must be down, and its disk about to be replaced.
    pub(super) fn set_disk_aside(&mut self, store: usize) {
        if self.are_all_old {
            self.taken.push((store, self.machines[store].disk.duplicate()));
        }
    }

    /// Plays the operator.
    pub(super) async fn return_lost_source(&mut self) {
        let stores = self.copies();
        let is_awaited = |(store, disk): &(usize, Disk)| {
            stores.len() == self.stores().count()
                && is_lost_source(&stores, self.machines[*store].info.id(), disk)
        };
        let Some(at) = self.taken.iter().position(is_awaited) else { return };
        let (store, disk) = self.taken.remove(at);
        self.count("Restore, and then a source's disk was put back".into());
        self.machines[store].end_process().await;
        (self.machines[store].disk, self.robbed) = (disk, None);
        self.machines[store].start();
    }
}

/// Whether some group's copies all recover, and the newest is on another store, lacks its rows and is behind `disk`.
fn is_lost_source(stores: &[Copies], owner: NodeId, disk: &Disk) -> bool {
    let all = || stores.iter().flat_map(|store| store.groups.iter().map(|copy| (store.node, copy)));
    all().filter(|&(node, copy)| node != owner && !copy.has_state).any(|(_, copy)| {
        disk.engine.state_index(copy.group) > Some(copy.applied_index)
            && all().filter(|(_, other)| other.group == copy.group).all(|(node, other)| {
                let is_behind = (other.applied_index, other.has_state) <= (copy.applied_index, false);
                other.role == Role::Recovering && (is_behind || node == owner && !other.has_state)
            })
    })
}

/// The newest of three snapshots is wiped while another fetches: the oldest, or the second in even seeds, where the oldest stalls.
pub fn run_lost_source(seed: u64) -> Result<Passed> {
    run_alone(async move {
        let world = World::new(seed, |rng| Knobs {
            flush_bytes: 2 << 10,
            chunk_bytes: 4 << 10,
            snapshot_bytes_per_s: 32 << 10,
            ..Knobs::of_a_fleet(rng)
        });
        let (machines, client) = found_with_data(&world).await?;
        let mut injector = Injector::new(&world, machines);
        let text = |store: usize| store.to_string().repeat(4 << 10);
        let mut snapshots = Vec::new();
        for store in 0..3 {
            for number in 0..DOCUMENTS {
                let put = Request::doc(Method::PUT, "bulky", &number.to_string());
                client.send_retrying(&put.json(&json!(text(store)))).await?.success()?;
            }
            injector.pass(TIME_TO_SETTLE).await;
            snapshots.push(injector.machines[store].disk.copy(&mut *world.rng()));
        }
        put_back(&world, &mut injector.machines[..3], snapshots).await;
        injector.are_all_old = true;
        let spares_oldest = seed.is_multiple_of(2);
        injector.machines.iter_mut().for_each(|machine| machine.start());
        injector.machines[0].conditions().engine_is_clogged = spares_oldest;
        let has_dropped_rows = |store: usize| {
            let copies = injector.machines[store].hardware.copies.lock();
            let mut groups = copies.iter().flat_map(|it| &it.groups);
            groups.any(|copy| !copy.has_state && copy.applied_index > DOCUMENTS as u64)
        };
        let is_fetching = || {
            if spares_oldest { injector.machines[1].disk.engine.is_importing() } else { has_dropped_rows(0) }
        };
        until("transfers", async || Ok(is_fetching())).await?;
        injector.machines[2].kill().await;
        injector.set_disk_aside(2);
        injector.machines[2].disk = Disk::default();
        injector.machines[2].start();
        injector.machines[0].conditions().engine_is_clogged = false;

        injector.heal().await?;
        for number in 0..DOCUMENTS {
            let found = client.get("bulky", &number.to_string()).await?;
            ensure!(found == text(1), "document {number} is not that of the newest disk that is left");
        }
        injector.demand_equal_copies().await?;
        Ok(Passed::of(&world, injector.done))
    })
}
