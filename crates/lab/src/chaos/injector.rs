//! Does faults to a local cluster, within the fault model.
//!
//! Any number of nodes may be down, paused or cut off, but only one store's disk may be damaged at a
//! time. So damage waits until every shard has three caught-up copies again. Corruption can lie
//! unnoticed in a file that nobody reads, so a corrupted store is wiped before the next damage.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::clients::Clients;
use super::faults::{Damage, Fault, LoadMode, Round};
use super::injected::{disturb_loads, end_load_faults, evict};
use super::links::Links;
use super::whole::wait_until_whole;
use crate::check::history::Entry;
use crate::local::{LocalCluster, folder};

pub struct Injector<'a> {
    pub cluster: &'a mut LocalCluster,
    clients: &'a Clients,
    links: Option<Links>,
    saved: BTreeSet<String>,
    /// It may stop when it finds the damage, but must come back when it is started.
    corrupted: Option<String>,
}

impl<'a> Injector<'a> {
    pub fn new(cluster: &'a mut LocalCluster, clients: &'a Clients) -> Self {
        Self { cluster, clients, links: None, saved: BTreeSet::new(), corrupted: None }
    }

    /// Restarts the cluster so that its links can be cut.
    pub async fn interpose_links(&mut self) -> Result<()> {
        self.links = Some(Links::interpose(self.cluster).await?);
        Ok(())
    }

    /// Begins the round's faults, holds them and ends them.
    pub async fn play(&mut self, round: &Round) -> Result<()> {
        let began = self.clients.recorder.now();
        for fault in &round.faults {
            self.begin(fault).await.with_context(|| format!("beginning {fault:?}"))?;
        }
        sleep(round.hold).await;
        for fault in round.faults.iter().rev() {
            self.end(fault).await.with_context(|| format!("ending {fault:?}"))?;
            if let Fault::Loads { space, mode: LoadMode::Fail, .. } = fault {
                self.clients.recorder.record(space, began, Entry::LoadsFailed);
            }
        }
        self.clients.recorder.record("", began, Entry::Fault(format!("{round:?}")));
        self.check_health()
    }

    async fn begin(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Kill(node) => self.cluster.kill(node)?,
            Fault::KillAll => self.cluster.kill_all()?,
            Fault::Pause(node) => self.cluster.pause(node),
            Fault::Cut(links) => self.links.as_ref().context("the links have no proxies")?.cut(links),
            Fault::Disk(store, damage) => {
                self.prepare_for(store, *damage).await?;
                self.damage(store, *damage)?;
            }
            Fault::FillDisk(store) => self.cluster.fill_disk(store)?,
            Fault::Evict(space) => evict(&self.clients.client, space).await?,
            Fault::Loads { space, prefix, mode } => {
                self.wait_until_whole().await?;
                disturb_loads(&self.clients.client, space, prefix, *mode).await?;
                evict(&self.clients.client, space).await?;
            }
        }
        Ok(())
    }

    async fn end(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Kill(_) | Fault::KillAll | Fault::Disk(..) => self.cluster.restart_killed()?,
            Fault::Pause(node) => self.cluster.resume(node),
            Fault::Cut(_) => self.links.iter().for_each(Links::heal),
            Fault::FillDisk(store) => self.cluster.restart(store)?,
            Fault::Evict(_) => {}
            Fault::Loads { .. } => end_load_faults(&self.clients.client).await?,
        }
        Ok(())
    }

    /// Waits until the damage is within the fault model, and makes the copy that a roll-back needs.
    pub async fn prepare_for(&mut self, store: &str, damage: Damage) -> Result<()> {
        self.wait_until_whole().await?;
        if let Some(corrupted) = self.corrupted.take() {
            self.cluster.wipe(&corrupted)?;
            self.cluster.restart(&corrupted)?;
            self.wait_until_whole().await?;
        }
        if let Damage::RollBack { afresh } = damage
            && (self.saved.insert(store.to_owned()) || afresh)
        {
            self.cluster.save(store)?;
            self.cluster.restart(store)?;
            self.wait_until_whole().await?;
        }
        Ok(())
    }

    /// Kills the store and damages its disk.
    pub fn damage(&mut self, store: &str, damage: Damage) -> Result<()> {
        match damage {
            Damage::Wipe => self.cluster.wipe(store),
            Damage::RollBack { .. } => self.cluster.roll_back(store),
            Damage::Corrupt { seed, files } => {
                self.cluster.kill(store)?;
                self.corrupted = Some(store.to_owned());
                let what =
                    corrupt(&self.cluster.node(store).data, files, &mut ChaCha8Rng::seed_from_u64(seed))?;
                self.clients.recorder.record("", self.clients.recorder.now(), Entry::Fault(what));
                Ok(())
            }
        }
    }

    /// Fails if a node has panicked, or has ended for no reason that a fault gave it.
    pub fn check_health(&mut self) -> Result<()> {
        if let Some(store) = self.corrupted.as_ref().filter(|store| !self.cluster.is_running(store)) {
            self.cluster.restart(store)?;
        }
        self.cluster.check_health()
    }

    /// Waits until every node is ready and every shard has three caught-up copies.
    pub async fn wait_until_whole(&mut self) -> Result<()> {
        wait_until_whole(&self.clients.client, || self.check_health()).await
    }

    /// Records each node's memory and the sizes of its folders.
    pub fn sample(&self) {
        for node in &self.cluster.nodes {
            let Some(resident_bytes) = node.resident_bytes() else { continue };
            let mut bytes = node.data_bytes();
            bytes.insert("memory".into(), resident_bytes);
            let entry = Entry::Sample { node: node.name.as_str().into(), bytes };
            self.clients.recorder.record("", self.clients.recorder.now(), entry);
        }
    }
}

/// Changes a byte in `count` of the folder's files, or cuts them short, and says what it did.
fn corrupt(data: &Path, count: usize, rng: &mut impl Rng) -> Result<String> {
    let mut files = folder::files(data);
    files.retain(|&(_, length)| length > 0);
    let mut done = Vec::new();
    for (path, _) in files.choose_multiple(rng, count) {
        let mut bytes = fs::read(path)?;
        // A file may end in room that was set aside and never written.
        let at = rng.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        if rng.random_ratio(1, 4) {
            bytes.truncate(at);
            done.push(format!("cut {} at {at}", path.display()));
        } else {
            bytes[at] ^= rng.random_range(1..=u8::MAX);
            done.push(format!("changed {} at {at}", path.display()));
        }
        fs::write(path, bytes)?;
    }
    Ok(done.join(", "))
}
