//! `tidewell cluster up`.

use std::num::NonZeroU16;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use signal_hook::consts::{SIGINT, SIGTERM};
use tidewell_gateway::{AllowedOrigin, Claims};

use super::cluster_file::{ClusterFile, Node};
use super::folder::{DEFAULT_DIR, Folder};
use super::layout::{Layout, utf8};
use super::processes::Processes;
use super::readiness::{self, EndedEarly};
use crate::output;
use crate::signing::{expiry, read_key};

const ADMIN_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
const RUNNING_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Run again on the same folder, it reopens the data, with the same nodes and ports.")]
pub struct Up {
    /// Where the data, the secret, the logs and cluster.json go
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How many nodes, each a store and an executor. Fewer than three keep fewer copies [default: 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000), conflicts_with = "stores")]
    nodes: Option<u16>,
    /// How many nodes that only store, in place of --nodes [default: 3 with --executors]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    stores: Option<u16>,
    /// How many nodes that only run programs [default: 2 with --stores]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    executors: Option<u16>,
    /// Deals the nodes out to this many zones, in turn [default: none]
    #[arg(long)]
    zones: Option<NonZeroUsize>,
    /// The first port. Each node takes two [default: 7400]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// How many cores each node plans threads for [default: its share, or twice that with roles apart; at most 8]
    #[arg(long)]
    threads: Option<NonZeroU16>,
    /// Each node's budget for caches and buffers, as in 512MiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Each node's budget for compiled programs, on top of their eighth of --memory
    #[arg(long, value_name = "SIZE")]
    code_memory: Option<ByteSize>,
    /// The most that one space may store [default: as last time, at first a fifth of the disk]
    #[arg(long, value_name = "SIZE")]
    space_size: Option<ByteSize>,
    /// How long idempotency keys and outcomes are kept [default: as last time, at first 24h]
    #[arg(long, value_name = "DURATION")]
    retention: Option<humantime::Duration>,
    /// The origin of web pages that may use the API, as in https://app.example.com, or '*'; repeat it
    #[arg(long = "allow-origin", value_name = "ORIGIN")]
    allowed_origins: Vec<AllowedOrigin>,
    /// A host that programs may send HTTP requests to, on any port unless one is given; repeat it
    #[arg(long = "allow-host", value_name = "HOST[:PORT]")]
    allowed_hosts: Vec<String>,
    /// The secret that the folder had before its file `secret` was replaced, or that a backup needs
    #[arg(long, value_name = "FILE")]
    old_secret_file: Option<PathBuf>,
    /// Let the admin token inject faults through /v1/faults
    #[arg(long)]
    allow_faults: bool,
    #[command(flatten)]
    traces: tidewell_node::TraceOptions,
    /// Print cluster.json on one line once the cluster serves
    #[arg(long)]
    json: bool,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let folder = Folder::new(&self.dir)?;
        let _lock = folder.lock()?;
        let (layout, cluster) = self.prepare(&folder)?;
        self.supervise(&folder, layout, cluster, &|| stop.load(Ordering::Relaxed))
    }

    /// Changes nothing in the folder until it is sure that no earlier nodes still run.
    fn prepare(&self, folder: &Folder) -> Result<(Layout, ClusterFile)> {
        let earlier = Layout::read(folder)?;
        let layout = self.layout(earlier.clone())?;
        earlier.map_or(Ok(()), |_| folder.check_no_nodes_run())?;
        layout.check_ports(|_| true)?;
        let nodes = layout.nodes(folder)?;
        ensure!(
            layout.awaits_founding
                || nodes.iter().any(|node| node.role.stores() && folder.has_data(&node.name)),
            "the stores' folders in {} are empty or missing: put their data back, or delete that whole \
             folder to begin a new cluster",
            self.dir.display()
        );
        folder.remove_cluster_file()?;
        folder.ensure_secret()?;
        layout.write(folder)?;
        let token = read_key(&folder.secret_path())?.sign(&Claims::admin(expiry(ADMIN_TOKEN_LIFETIME)?));
        Ok((layout, ClusterFile { token, nodes }))
    }

    fn layout(&self, earlier: Option<Layout>) -> Result<Layout> {
        let is_new = earlier.is_none();
        let are_apart = self.nodes.is_none() && self.stores.or(self.executors).is_some();
        let usual =
            earlier.unwrap_or_else(if are_apart { Layout::with_roles_apart } else { Layout::default });
        let (nodes, stores) = (self.nodes.unwrap_or(usual.nodes), self.stores.unwrap_or(usual.stores));
        ensure!(
            is_new || (nodes, stores) == (usual.nodes, usual.stores),
            "the data in {} lies on {} {}: leave out {}, or choose another --dir",
            self.dir.display(),
            usual.nodes + usual.stores,
            if usual.nodes > 0 { "nodes of both roles" } else { "stores" },
            if self.nodes.is_some() { "--nodes" } else { "--stores" }
        );
        let executors = self.executors.unwrap_or(usual.executors);
        Ok(Layout {
            nodes,
            stores,
            executors,
            zones: self.zones.or(usual.zones),
            port: self.port.unwrap_or(usual.port),
            flags: self.node_flags(cores_of_a_node(nodes, stores + executors), &usual.flags)?,
            ..usual
        })
    }

    fn node_flags(&self, cores: usize, earlier: &[String]) -> Result<Vec<String>> {
        // To fall back on the default for these would drop keys, or refuse a space's writes.
        let given_or_kept = |flag, given: Option<String>| {
            let kept = || earlier.iter().skip_while(|word| *word != flag).nth(1).cloned();
            Some((flag, given.or_else(kept)?))
        };
        let mut flags: Vec<(&str, String)> = Vec::new();
        flags.push(("--threads", self.threads.map_or(cores, |given| given.get().into()).to_string()));
        flags.extend(self.memory.map(|memory| ("--memory", memory.as_u64().to_string())));
        flags.extend(self.code_memory.map(|memory| ("--code-memory", memory.as_u64().to_string())));
        flags.extend(given_or_kept("--space-size", self.space_size.map(|size| size.as_u64().to_string())));
        flags.extend(self.traces.flags());
        flags.extend(self.allowed_origins.iter().map(|origin| ("--allow-origin", origin.to_string())));
        flags.extend(self.allowed_hosts.iter().map(|host| ("--allow-host", host.clone())));
        flags.extend(given_or_kept("--retention", self.retention.map(|retention| retention.to_string())));
        if let Some(file) = &self.old_secret_file {
            tidewell_node::read_secret(file)?;
            flags.push(("--old-secret-file", utf8(std::path::absolute(file)?)?));
        }
        let mut command = Vec::new();
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        command.extend(self.allow_faults.then(|| "--allow-faults".into()));
        Ok(command)
    }

    fn supervise(
        &self,
        folder: &Folder,
        mut layout: Layout,
        mut cluster: ClusterFile,
        stopped: &dyn Fn() -> bool,
    ) -> Result<()> {
        let mut processes = Processes::default();
        for node in &mut cluster.nodes {
            node.pid = processes.start(node, folder.log_path(&node.name))?;
        }
        while let Err(error) =
            readiness::wait_until_ready(&cluster, layout.awaits_founding, &mut processes, stopped)
        {
            // Only a `cluster remove` that reaches its end in this folder tells the layout.
            let Some(EndedEarly(retired)) =
                error.downcast_ref().filter(|it: &&EndedEarly| it.0.was_retired())
            else {
                return Err(error);
            };
            cluster.nodes.retain(|node| node.name != retired.name);
            layout.retired.push(retired.name.clone());
        }
        if !stopped() {
            Layout { awaits_founding: false, ..layout }.write(folder)?;
            folder.write_cluster_file(&cluster)?;
            self.announce(&cluster)?;
        }
        while !stopped() {
            // Ctrl-C reaches the nodes too, and their ends are then no news.
            if let Some(ended) = processes.take_ended()?.filter(|_| !stopped()) {
                eprintln!("{ended}; unless it was retired, the `command` in cluster.json starts it again");
            }
            sleep(RUNNING_POLL);
        }
        let added =
            folder.running_nodes().into_iter().filter(|it| cluster.nodes.iter().all(|own| own.pid != it.pid));
        processes.stop_with(added.collect());
        Ok(())
    }

    fn announce(&self, cluster: &ClusterFile) -> Result<()> {
        if self.json {
            return output::line(serde_json::to_string(cluster)?);
        }
        let row = |node: &Node| [node.name.clone(), node.url.clone(), format!("pid {}", node.pid)];
        output::table(cluster.nodes.iter().map(row))?;
        output::line(format!(
            "The cluster serves, with its data and logs in {}. Ctrl-C stops it.",
            self.dir.display()
        ))
    }
}

/// The nodes share this machine, and threads that queue for its cores cost more than they add.
fn cores_of_a_node(of_both_roles: u16, of_one_role: u16) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let shares = if of_one_role == 0 { 1 } else { 2 };
    (shares * cores).div_ceil((of_both_roles + of_one_role).into()).min(cores).min(8)
}
