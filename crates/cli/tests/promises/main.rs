//! The promises of `docs/guarantees.md`, shown on real processes through the public interface alone.

mod backups;
mod crashes;
mod cut_off;
mod disks;
mod gate;
mod handover;
mod ledger;
mod loads;
mod power;
mod restarts;
mod restores;
mod secret;
mod under_load;
mod watches;

use anyhow::Result;
use tidewell_lab::local::{LocalCluster, Options};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewell");

#[derive(Clone, Copy, Debug)]
enum Layout {
    /// Three nodes, each a store and an executor.
    Together,
    /// Three stores and two executors.
    Apart,
}

fn start_cluster(layout: Layout) -> Result<LocalCluster> {
    let flags = ["--allow-faults", "--allow-host", "127.0.0.1"].map(String::from).into();
    let options = Options { binary: Some(BINARY.into()), flags, ..Options::default() };
    LocalCluster::start(match layout {
        Layout::Together => options,
        Layout::Apart => options.apart(),
    })
}

/// Runs a test, and panics on an error while the cluster still stands, so that its logs are shown.
fn with_cluster(layout: Layout, test: impl AsyncFnOnce(&mut LocalCluster) -> Result<()>) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let mut cluster = start_cluster(layout).unwrap();
    runtime.block_on(test(&mut cluster)).unwrap();
    cluster.check_health().unwrap();
}
