//! All stores come back from snapshots that were taken at different moments, while executors and clients go on.
//! That loses work by nature, so the checker judges what is accepted afterwards.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use tidewell_model::{Millis, ShardId};

use super::{Cure, Injector};
use crate::sim::machine::Machine;

/// Longer than the stores' readings lag.
const READINGS_LAG: Millis = 700;

impl Injector {
    pub(super) async fn restore(&mut self) -> Result<()> {
        let Some(clients) = self.clients.clone().filter(|_| self.leaving.is_empty()) else { return Ok(()) };
        self.machines.iter().for_each(|machine| machine.disk.engine.mend());
        self.heal().await?;
        let (since, generations) = (clients.recorder.now(), self.generations());
        let mut stores = Vec::from_iter((0..self.machines.len()).filter(|&it| self.machines[it].is_store()));
        stores.shuffle(&mut self.rng);
        let (mut snapshots, longest_gap) = (Vec::new(), self.span().min(1_000));
        for store in stores {
            snapshots.push((store, self.machines[store].disk.copy(&mut self.rng)));
            let gap = self.rng.random_range(0..=longest_gap);
            self.pass(gap).await;
        }
        self.pass(READINGS_LAG).await;
        // Such snapshots may have a map that is ahead of every copy of a group, which then waits for the operator.
        if self.generations() != generations {
            return Ok(());
        }
        loop {
            self.do_work_to_lose().await;
            for (store, _) in &snapshots {
                self.machines[*store].kill().await;
            }
            for (store, snapshot) in &snapshots {
                self.machines[*store].disk = snapshot.copy(&mut self.rng);
                self.cure_later(Cure::Start(*store));
            }
            self.count("Restore, done".into());
            clients.note_restore(since);
            self.world.network().audit.forget_seqs();
            if self.rng.random_ratio(3, 4) {
                break;
            }
            self.heal().await?;
        }
        // They may be of a history that is now lost.
        self.backups.clear();
        Ok(())
    }

    /// With new leases and leaders, and executors that sleep through what follows.
    async fn do_work_to_lose(&mut self) {
        for _ in 0..self.rng.random_range(0..4) {
            let (store, executor) =
                (self.victim(Machine::is_store), self.victim(|it| it.info.role.executes()));
            match self.rng.random_range(0..5) {
                0 => self.evict(),
                1 => self.crash(store).await,
                2 => self.pause(executor),
                3 => self.isolate(executor),
                _ => self.spoil_weather(),
            }
            let span = self.span();
            self.pass(span).await;
        }
    }

    fn generations(&self) -> BTreeMap<ShardId, u64> {
        let routes = self.copies().into_iter().flat_map(|store| store.groups).filter_map(|copy| copy.route);
        let mut generations = Vec::from_iter(routes.map(|route| (route.shard, route.generation)));
        generations.sort_unstable();
        generations.into_iter().collect()
    }
}
