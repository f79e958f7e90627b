//! All stores come back from snapshots that were taken at different moments, while executors and clients go on.
//! That loses work by nature, so the checker judges what is accepted afterwards.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tidewell_model::{Millis, ShardId};

use super::{Cure, Injector};
use crate::client::{Method, Request};
use crate::sim::machine::Machine;

/// Longer than the stores' readings lag.
const READINGS_LAG: Millis = 700;
pub(super) const OPERATORS_PATIENCE: Millis = 15_000;
/// The control group's own map may be further ahead, and comes out only once that group has been recovered.
const OPERATORS_VISITS: usize = 3;

impl Injector {
    pub(super) async fn restore(&mut self) -> Result<()> {
        let Some(clients) = self.clients.clone().filter(|_| self.leaving.is_empty()) else { return Ok(()) };
        self.machines.iter().for_each(|machine| machine.disk.engine.mend());
        self.heal().await?;
        let (since, generations) = (clients.recorder.now(), self.generations());
        if self.world.knobs.reshapes_around_restores && self.rng.random() {
            self.reshape().await;
        }
        let (mut snapshots, longest_gap) = (BTreeMap::new(), self.span().min(1_000));
        for store in self.shuffled_stores() {
            snapshots.insert(store, self.machines[store].disk.copy(&mut self.rng));
            let gap = self.rng.random_range(0..=longest_gap);
            self.pass(gap).await;
        }
        self.pass(READINGS_LAG).await;
        // Such snapshots may have a map that is ahead of every copy of a group, which then waits for the operator.
        let may_need_operator = self.generations() != generations;
        loop {
            self.do_work_to_lose().await;
            let stores = self.shuffled_stores();
            for &store in &stores {
                self.machines[store].kill().await;
            }
            for &store in &stores {
                let snapshot = snapshots.get(&store).map(|disk| disk.copy(&mut self.rng));
                self.machines[store].disk = snapshot.unwrap_or_default();
                self.cure_later(Cure::Start(store));
            }
            // The lost history's terms are given out again, so Raft could not tell its messages from new ones.
            let stores = Vec::from_iter(stores.iter().map(|&store| self.machines[store].info.id()));
            self.world.network().drop_packets_among(&stores);
            self.are_all_old = true;
            self.count("Restore, done".into());
            clients.note_restore(since);
            self.world.network().audit.forget_seqs();
            if may_need_operator {
                self.recover_what_is_behind_the_map().await?;
            }
            if self.rng.random_ratio(3, 4) {
                break;
            }
            self.heal().await?;
        }
        // They may be of a history that is now lost.
        self.backups.clear();
        Ok(())
    }

    fn shuffled_stores(&mut self) -> Vec<usize> {
        let mut stores = Vec::from_iter((0..self.machines.len()).filter(|&it| self.machines[it].is_store()));
        stores.shuffle(&mut self.rng);
        stores
    }

    /// Has copies moved to a new store, or a voter demoted.
    async fn reshape(&mut self) {
        if self.rng.random() {
            self.join();
        } else {
            let store = self.victim(Machine::is_store);
            self.lose_store(store).await;
        }
        let span = self.rng.random_range(0..4_000);
        self.pass(span).await;
    }

    /// With no store named as lost, the command takes over only groups that are behind the map or lack a member's rows.
    pub(super) async fn run_cluster_recover(&mut self) {
        let Some(clients) = self.clients.clone() else { return };
        let recover = Request::new(Method::POST, "/v1/cluster/recover")
            .json(&json!({ "lost": [], "acceptDataLoss": true }));
        self.count("Restore, recovered by the operator".into());
        let answer = clients.client.call::<Value>(&recover).await;
        tracing::info!(?answer, "cluster recover");
    }

    /// Plays the operator.
    async fn recover_what_is_behind_the_map(&mut self) -> Result<()> {
        self.end_faults().await;
        for _ in 0..OPERATORS_VISITS {
            let deadline = self.world.elapsed() + OPERATORS_PATIENCE;
            while !self.is_whole() && self.world.elapsed() < deadline {
                self.pass(READINGS_LAG).await;
            }
            if !self.is_whole() {
                self.run_cluster_recover().await;
            }
        }
        self.heal().await
    }

    /// With new leases and leaders, and executors that sleep through what follows.
    async fn do_work_to_lose(&mut self) {
        for _ in 0..self.rng.random_range(0..4) {
            let (store, executor) =
                (self.victim(Machine::is_store), self.victim(|it| it.info.role.executes()));
            match self.rng.random_range(0..if self.world.knobs.reshapes_around_restores { 8 } else { 5 }) {
                0 => self.evict(),
                1 => self.crash(store).await,
                2 => self.pause(executor),
                3 => self.isolate(executor),
                4 => self.spoil_weather(),
                _ => self.reshape().await,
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
