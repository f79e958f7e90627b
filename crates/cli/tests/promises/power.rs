//! Losses of power under load, on the real storage engines. `power.c` records what was synced, and a loss takes away the rest.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use tidewell_lab::chaos::{Load, Recorder, Trial, until};
use tidewell_lab::check::check;
use tidewell_lab::client::Client;
use tidewell_lab::local::{LocalCluster, Options, Role, folder};
use tidewell_node::{marker_path, read_secret};

const LOAD: Load = Load { seed: 1, spaces: 4, rate: 100 };
const PAGE: usize = 4_096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Loss {
    /// Also of files that were made, renamed or deleted since their folder was synced.
    AllUnsynced,
    UnsyncedBytes,
    SomeUnsyncedPages,
}

struct Disk {
    data: PathBuf,
    synced: PathBuf,
    /// The words before a command whose syncs are recorded.
    recording: [String; 3],
}

impl Disk {
    fn of(cluster: &LocalCluster, store: &str) -> Self {
        let synced = cluster.dir.join(format!("{store}.synced"));
        let preload = format!("LD_PRELOAD={}/power.so", cluster.dir.display());
        let recording = ["env".into(), preload, format!("SYNCED_TO={}", synced.display())];
        Self { data: cluster.node(store).data.clone(), synced, recording }
    }

    fn sync_everything(&self) -> Result<()> {
        folder::empty(&self.synced)?;
        run(Command::new("find").arg(&self.data).arg("-exec").args(&self.recording).args(["sync", "{}", "+"]))
    }

    fn lose(&self, path: &Path, loss: Loss) -> Result<()> {
        let synced = fs::read(self.synced.join(inode_of(path)?)).unwrap_or_default();
        if path.is_file() {
            let left = if loss == Loss::SomeUnsyncedPages { mix(synced, &fs::read(path)?) } else { synced };
            return Ok(fs::write(path, left)?);
        }
        if loss == Loss::AllUnsynced {
            self.put_entries_back(path, str::from_utf8(&synced)?)?;
        }
        fs::read_dir(path)?.try_for_each(|entry| self.lose(&entry?.path(), loss))
    }

    fn put_entries_back(&self, folder: &Path, listing: &str) -> Result<()> {
        let lines = listing.lines().filter_map(|line| line.split_once(' '));
        let inodes = BTreeMap::from_iter(lines.map(|(inode, name)| (folder.join(name), inode.to_owned())));
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if inodes.get(&path) != Some(&inode_of(&path)?) {
                if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
            }
        }
        for (path, inode) in inodes.iter().filter(|(path, _)| !path.exists()) {
            let link = self.synced.join(format!("{inode}.link"));
            if link.exists() { fs::hard_link(link, path)? } else { fs::create_dir(path)? }
        }
        Ok(())
    }
}

fn inode_of(path: &Path) -> Result<String> {
    Ok(path.metadata()?.ino().to_string())
}

/// The kernel may have written any of the newer pages.
fn mix(mut synced: Vec<u8>, written: &[u8]) -> Vec<u8> {
    synced.resize(written.len(), 0);
    for (old, new) in synced.chunks_mut(PAGE).zip(written.chunks(PAGE)).filter(|_| rand::rng().random()) {
        old.copy_from_slice(new);
    }
    synced
}

fn run(command: &mut Command) -> Result<()> {
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}

fn cut_power(cluster: &mut LocalCluster, loss: Loss) -> Result<()> {
    println!("{loss:?}");
    cluster.kill_all()?;
    for store in cluster.names(Role::Store) {
        let disk = Disk::of(cluster, &store);
        disk.lose(&disk.data, loss)?;
        disk.sync_everything()?;
        let secret = read_secret(&cluster.dir.join("secret"))?;
        let marker = marker_path(&secret, &store)?;
        if marker.exists() {
            fs::remove_file(marker)?;
        }
    }
    cluster.restart_killed()
}

async fn survives_losses_of_power(stores: usize) -> Result<()> {
    let cluster = &mut LocalCluster::start(Options {
        binary: Some(crate::BINARY.into()),
        stores,
        ..Options::default()
    })?;
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/promises/power.c");
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(cluster.dir.join("power.so")))?;
    cluster.kill_all()?;
    for (at, store) in cluster.names(Role::Store).iter().enumerate() {
        let disk = Disk::of(cluster, store);
        disk.sync_everything()?;
        cluster.nodes[at].command.splice(..0, disk.recording);
    }
    cluster.restart_killed()?;

    let trial =
        Trial::start(Client::new(&cluster.urls(), &cluster.token)?, LOAD, Recorder::in_memory()).await?;
    let moment = || tokio::time::sleep(Duration::from_millis(rand::rng().random_range(0..500)));
    let losses = [Loss::AllUnsynced, Loss::UnsyncedBytes, Loss::SomeUnsyncedPages];
    for (round, loss) in losses.repeat(2).into_iter().enumerate() {
        let goal = trial.clients.answers() + 200;
        let is_answered = async || cluster.check_health().map(|()| trial.clients.answers() >= goal);
        until("clients to be answered", is_answered)
            .await
            .with_context(|| format!("before round {round}"))?;
        // A stop flushes the state, and a start mends the log.
        if round % 2 == 1 {
            cluster.names(Role::Store).iter().for_each(|store| cluster.ask_to_stop(store));
            moment().await;
            cut_power(cluster, loss)?;
            moment().await;
        }
        cut_power(cluster, loss)?;
    }
    check(&trial.finish().await?).into_result()?;
    for node in &cluster.nodes {
        let set_aside = node.data_bytes().into_keys().find(|name| name.starts_with("corrupt"));
        ensure!(set_aside.is_none(), "{} took its files for corrupt", node.name);
    }
    cluster.check_health()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_only_store_that_loses_all_it_has_not_synced_breaks_no_promise() -> Result<()> {
    survives_losses_of_power(1).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_stores_that_lose_all_they_have_not_synced_break_no_promise() -> Result<()> {
    survives_losses_of_power(3).await
}
