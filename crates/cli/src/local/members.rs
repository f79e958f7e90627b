//! Growing and shrinking a local cluster while it runs.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tidewell_model::cluster::Role;

use super::cluster_file::{ClusterFile, Node};
use super::folder::{DEFAULT_DIR, Folder};
use super::layout::Layout;
use super::processes::Processes;
use super::readiness;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "To grow a real cluster, run `tidewell node` with a --seed of it on the new machine.")]
pub struct Add {
    /// A store keeps data, and an executor runs programs
    #[arg(long, default_value = "both", value_parser = tidewell_node::role_parser())]
    role: Role,
    /// The folder of the running cluster
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Print the node's entry in cluster.json
    #[arg(long)]
    json: bool,
}

impl Add {
    pub fn run(self) -> Result<()> {
        let folder = Folder::new(&self.dir)?;
        let (_lock, mut cluster, mut layout) = open(&folder)?;
        ensure!(
            cluster.nodes.iter().any(Node::answers),
            "the cluster in {} is not running: start it with `tidewell cluster up`",
            self.dir.display()
        );
        let name = layout.add(self.role);
        layout.check_ports(|other| other == name)?;
        let mut node = layout.nodes(&folder)?.pop().context("the layout has no nodes")?;
        let mut processes = Processes::default();
        node.pid = processes.start(&node, folder.log_path(&name))?;
        readiness::wait_for_nodes(std::slice::from_ref(&node), &cluster.token, &mut processes, &|| false)?;
        let entry = serde_json::to_string(&node)?;
        let line = format!("{name} has joined, at {} with pid {}.", node.url, node.pid);
        cluster.nodes.push(node);
        save(&folder, cluster, &layout)?;
        processes.leave_running();
        output::line(if self.json { entry } else { line })
    }
}

/// Takes a retired node out of the folder's files. Its data and its log stay.
pub fn forget(dir: &Path, name: &str) -> Result<()> {
    let folder = Folder::new(dir)?;
    let (_lock, cluster, mut layout) = open(&folder)?;
    layout.retired.push(name.into());
    save(&folder, cluster, &layout)
}

fn open(folder: &Folder) -> Result<(std::fs::File, ClusterFile, Layout)> {
    // For its error, which says more than a missing lock file would.
    folder.read_cluster_file()?;
    let lock = folder.lock_members()?;
    Ok((lock, folder.read_cluster_file()?, Layout::read(folder)?.context("layout.json is missing")?))
}

/// Every node's command gets the present stores as its seeds.
fn save(folder: &Folder, cluster: ClusterFile, layout: &Layout) -> Result<()> {
    let mut nodes = layout.nodes(folder)?;
    for node in &mut nodes {
        node.pid = cluster.nodes.iter().find(|old| old.name == node.name).map_or(0, |old| old.pid);
    }
    layout.write(folder)?;
    folder.write_cluster_file(&ClusterFile { nodes, ..cluster })
}
