//! A cluster of separate processes on this machine: `tidewell cluster up`.

mod folder;
mod processes;
mod readiness;

use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use signal_hook::consts::{SIGINT, SIGTERM};
use tidewell_gateway::AllowedOrigin;
use tidewell_gateway::Claims;
use tidewell_model::cluster::Role;

pub use self::folder::{ClusterFile, Folder};
use self::folder::{Layout, Node};
use self::processes::Processes;
use crate::commands::token::{expiry, read_key};
use crate::output;

pub const DEFAULT_DIR: &str = ".tidewell";
const DEFAULT_LAYOUT: Layout = Layout { stores: 3, executors: 2, port: 7400 };
/// One for clients, then one for other nodes.
const PORTS_PER_NODE: u16 = 2;
const ADMIN_TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);
const RUNNING_POLL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "Run again on the same folder, it reopens the data, with the same nodes and ports.")]
pub struct Up {
    /// Where the data, the secret, the logs and cluster.json go
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How many store nodes. Fewer than three keep fewer copies [default: 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    stores: Option<u16>,
    /// How many executor nodes [default: 2]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    executors: Option<u16>,
    /// The first port. Each node takes two [default: 7400]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// How many cores each node plans threads for [default: twice its share of the cores, at most 8]
    #[arg(long)]
    threads: Option<NonZeroU16>,
    /// Each node's budget for caches and buffers, as in 512MiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// How long idempotency keys and outcomes are kept [default: 24h]
    #[arg(long, value_name = "DURATION")]
    retention: Option<humantime::Duration>,
    /// The origin of web pages that may use the API, as in https://app.example.com, or '*'; repeat it
    #[arg(long = "allow-origin", value_name = "ORIGIN")]
    allowed_origins: Vec<AllowedOrigin>,
    /// A host that programs may send HTTP requests to, on any port unless one is given; repeat it
    #[arg(long = "allow-host", value_name = "HOST[:PORT]")]
    allowed_hosts: Vec<String>,
    /// Let the admin token inject faults through /v1/faults
    #[arg(long)]
    allow_faults: bool,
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
        let cluster = self.prepare(&folder)?;
        self.supervise(&folder, cluster, &|| stop.load(Ordering::Relaxed))
    }

    /// Changes nothing in the folder until it is sure that no earlier nodes still run.
    fn prepare(&self, folder: &Folder) -> Result<ClusterFile> {
        let earlier = folder.read_layout()?;
        let layout = self.layout(earlier)?;
        earlier.map_or(Ok(()), |_| folder.check_no_nodes_run())?;
        check_ports(layout)?;
        folder.remove_cluster_file()?;
        folder.ensure_secret()?;
        folder.write_layout(layout)?;
        let token = read_key(&folder.secret_path())?.sign(&Claims::admin(expiry(ADMIN_TOKEN_LIFETIME)?));
        let nodes = (0..layout.stores + layout.executors).map(|index| self.node(folder, layout, index));
        Ok(ClusterFile { token, nodes: nodes.collect::<Result<_>>()? })
    }

    fn layout(&self, earlier: Option<Layout>) -> Result<Layout> {
        let usual = earlier.unwrap_or(DEFAULT_LAYOUT);
        let stores = self.stores.unwrap_or(usual.stores);
        ensure!(
            earlier.is_none() || stores == usual.stores,
            "the data in {} lies on {} stores: leave out --stores, or choose another --dir",
            self.dir.display(),
            usual.stores
        );
        let executors = self.executors.unwrap_or(usual.executors);
        Ok(Layout { stores, executors, port: self.port.unwrap_or(usual.port) })
    }

    fn node(&self, folder: &Folder, layout: Layout, index: u16) -> Result<Node> {
        let (role, role_name, number) = match index.checked_sub(layout.stores) {
            None => (Role::Store, "store", index + 1),
            Some(index) => (Role::Executor, "executor", index + 1),
        };
        let name = format!("{role_name}-{number}");
        let address = |index, offset| format!("127.0.0.1:{}", layout.port + index * PORTS_PER_NODE + offset);
        let data = folder.data_path(&name);
        let mut flags = vec![
            ("--role", role_name.into()),
            ("--name", name.clone()),
            // Copies of a shard never share a machine, so each node stands for one.
            ("--machine", name.clone()),
            ("--data", utf8(data.clone())?),
            ("--secret-file", utf8(folder.secret_path())?),
            ("--http", address(index, 0)),
            ("--listen", address(index, 1)),
        ];
        flags.extend((0..layout.stores).map(|store| ("--seed", address(store, 1))));
        flags.push((
            "--threads",
            self.threads.map_or_else(|| cores_of_a_node(layout), |given| given.get().into()).to_string(),
        ));
        flags.extend(self.memory.map(|memory| ("--memory", memory.as_u64().to_string())));
        flags.extend(self.allowed_origins.iter().map(|origin| ("--allow-origin", origin.to_string())));
        flags.extend(self.allowed_hosts.iter().map(|host| ("--allow-host", host.clone())));
        flags.extend(self.retention.map(|retention| ("--retention", retention.to_string())));

        let mut command = vec![utf8(std::env::current_exe()?)?, "node".into()];
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        command.extend(self.allow_faults.then(|| "--allow-faults".into()));
        Ok(Node { name, role, url: format!("http://{}", address(index, 0)), pid: 0, data, command })
    }

    fn supervise(&self, folder: &Folder, mut cluster: ClusterFile, stopped: &dyn Fn() -> bool) -> Result<()> {
        let mut processes = Processes::default();
        for node in &mut cluster.nodes {
            node.pid = processes.start(node, folder.log_path(&node.name))?;
        }
        readiness::wait_until_ready(&cluster, &mut processes, stopped)?;
        if !stopped() {
            folder.write_cluster_file(&cluster)?;
            self.announce(&cluster)?;
        }
        while !stopped() {
            // Ctrl-C reaches the nodes too, and their ends are then no news.
            if let Some(ended) = processes.take_ended()?.filter(|_| !stopped()) {
                eprintln!("{ended}; the `command` in cluster.json starts it again");
            }
            sleep(RUNNING_POLL);
        }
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
fn cores_of_a_node(layout: Layout) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (2 * cores).div_ceil(usize::from(layout.stores + layout.executors)).min(cores).min(8)
}

fn utf8(path: PathBuf) -> Result<String> {
    path.to_str().map(String::from).with_context(|| format!("the path {} is not UTF-8", path.display()))
}

fn check_ports(layout: Layout) -> Result<()> {
    let count = (layout.stores + layout.executors) * PORTS_PER_NODE;
    let last =
        layout.port.checked_add(count - 1).context("the nodes' ports would pass 65535: lower --port")?;
    (layout.port..=last).try_for_each(|port| {
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(drop).with_context(|| {
            format!(
                "cannot use port {port}; the cluster needs {} to {last}, and --port moves them",
                layout.port
            )
        })
    })
}
