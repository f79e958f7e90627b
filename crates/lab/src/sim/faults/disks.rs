//! Faults of stores' disks. Other faults go on while a store loses data, and while it recovers.

use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::Table;
use tidewell_replica::{Engine, Marker};

use super::{Cure, Injector};
use crate::check::history::{Entry, Micros};
use crate::sim::machine::Disk;

impl Injector {
    pub(super) fn slow_disk(&mut self, store: usize) {
        self.machines[store].conditions().disk_delay = self.span().min(2_000);
        self.machines[store].conditions().engine_is_clogged = self.rng.random();
        self.cure_later(Cure::SpeedUpDisk(store));
    }

    /// The store stops at its next write.
    pub(super) fn fill_disk(&mut self, store: usize) {
        if self.rng.random() {
            self.machines[store].conditions().log_is_full = true;
        } else {
            self.machines[store].disk.engine.fail_writes(true);
        }
        self.cure_later(Cure::FreeDisk(store));
    }

    /// Restarts the stores with limits that the spaces in use soon pass. Receipts are never deleted, so it takes
    /// another restart to make room. The limits may differ, as real ones follow the size of each disk.
    pub(super) async fn limit_sizes(&mut self) {
        let Some(clients) = &self.clients else { return };
        if self.cures.values().any(|cure| matches!(cure, Cure::LiftLimits { .. })) {
            return;
        }
        let (since, span) = (clients.recorder.now(), self.rng.random_range(2_000..15_000));
        let (least, most_doublings) = (1 << self.rng.random_range(12..19), self.rng.random_range(0..3));
        for store in self.machines.iter_mut().filter(|machine| machine.is_store()) {
            store.restart_with_limit(Some(least << self.rng.random_range(0..=most_doublings))).await;
        }
        self.cure_after(span, Cure::LiftLimits { since });
    }

    pub(super) async fn lift_limits(&mut self, since: Micros) {
        for machine in &mut self.machines {
            machine.restart_with_limit(None).await;
        }
        self.clients.iter().for_each(|clients| clients.recorder.record("", since, Entry::SizesLimited));
    }

    /// Waits until no other store's disk is damaged.
    async fn allow_damage(&mut self, store: usize) -> Result<()> {
        if let Some(other) = self.damaged.replace(store).filter(|&other| other != store) {
            // What nobody has read cannot have been replaced.
            self.machines[other].disk.engine.mend();
            self.heal().await?;
        }
        tracing::info!(store = %self.machines[store].info.name, "damage");
        Ok(())
    }

    pub(super) async fn wipe(&mut self, store: usize) -> Result<()> {
        self.allow_damage(store).await?;
        self.replace_disk(store, Disk::default()).await;
        Ok(())
    }

    pub(super) async fn roll_back(&mut self, store: usize) -> Result<()> {
        self.allow_damage(store).await?;
        if !self.backups.contains_key(&store) || self.rng.random() {
            self.backups.insert(store, self.machines[store].disk.copy(&mut self.rng));
            let age = self.span();
            self.pass(age).await;
        }
        let old = self.backups[&store].copy(&mut self.rng);
        self.replace_disk(store, old).await;
        Ok(())
    }

    /// Now and then, only some of its files.
    async fn replace_disk(&mut self, store: usize, other: Disk) {
        self.crash(store).await;
        self.set_disk_aside(store);
        let disk = &mut self.machines[store].disk;
        match self.rng.random_range(0..10) {
            0 => disk.log = other.log,
            1 => (disk.engine, self.robbed) = (other.engine, self.are_all_old.then_some(store)),
            2 => (disk.log, disk.engine) = (other.log, other.engine),
            _ => *disk = other,
        }
    }

    /// Makes the log unreadable for a while, or some rows for good.
    pub(super) async fn corrupt(&mut self, store: usize) -> Result<()> {
        self.allow_damage(store).await?;
        let disk = self.machines[store].disk.clone();
        if self.rng.random_ratio(1, 4) {
            disk.log.fail_reads(true);
            if self.rng.random() {
                self.machines[store].restart().await;
            }
            self.cure_later(Cure::ReadLogAgain(store));
            return Ok(());
        }
        let tables = [Table::Data, Table::Data, Table::Spaces, Table::Queues, Table::History, Table::Control];
        let periods = disk.engine.periods().into_iter().map(Table::Period);
        let tables: Vec<_> = tables.into_iter().chain(periods).collect();
        let table = *tables.choose(&mut self.rng).expect("there are tables");
        let snapshot = disk.engine.snapshot();
        let rows: Vec<_> = snapshot.tables().0.keys().filter(|row| row.0 == table).collect();
        let count = *[1, 5, 30].choose(&mut self.rng).expect("there are counts");
        for (table, key) in rows.choose_multiple(&mut self.rng, count) {
            disk.engine.fail_reads(*table, key.clone());
        }
        Ok(())
    }

    /// The case in which plain Raft loses writes: of the two copies that acknowledged them, one forgets
    /// and the leader dies, so that the one that forgot and the one that lagged are a majority.
    pub(super) async fn leave_one_copy_that_knows(&mut self) -> Result<()> {
        let Some([leader, forgetful, lagging]) = self.copies_of_a_busy_shard() else { return Ok(()) };
        self.allow_damage(forgetful).await?;
        let (old, former_memory) = match self.rng.random_range(0..4) {
            0 => (Disk::default(), None),
            1 => self.move_to_another_machine(forgetful).await?,
            _ => (self.machines[forgetful].disk.copy(&mut self.rng), None),
        };
        let links = self.links_of(lagging, false);
        self.world.network().cuts.extend(&links);
        let lag = 200 + self.span();
        self.pass(lag).await;

        let absence = 1_500 + self.span();
        self.machines[leader].kill().await;
        self.cure_after(absence, Cure::Start(leader));
        self.machines[forgetful].kill().await;
        self.set_disk_aside(forgetful);
        self.machines[forgetful].disk = old;
        if let Some(marker) = former_memory {
            *self.machines[forgetful].hardware.marker.lock() = marker;
        }
        self.machines[forgetful].start();
        self.cure(Cure::Reconnect(links)).await;
        Ok(())
    }

    /// Returns the disk and the memory that stay behind, which agree with each other.
    async fn move_to_another_machine(&mut self, store: usize) -> Result<(Disk, Option<Marker>)> {
        let marker = self.machines[store].cut_power().await;
        let left = self.machines[store].disk.copy(&mut self.rng);
        self.machines[store].start();
        self.heal().await?;
        Ok((left, Some(marker)))
    }

    /// The leader first.
    fn copies_of_a_busy_shard(&mut self) -> Option<[usize; 3]> {
        let hot = self.world.network().audit.hotspot.clone()?;
        let store = self.copies().into_iter().find(|store| store.node == hot.leader)?;
        let mut routes = store.groups.into_iter().filter_map(|copy| copy.route);
        let route = routes
            .find(|route| route.shard != CONTROL_GROUP && route.range.contains(hot.space.space_hash()))?;
        let mut others: Vec<_> = route.replicas.into_iter().filter(|&node| node != hot.leader).collect();
        others.shuffle(&mut self.rng);
        Some([hot.leader, others.pop()?, others.pop()?].map(|node| self.index_of(node)))
    }
}
