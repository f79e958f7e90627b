//! Starts the cluster under test, and the generator's client and threads.

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Handle;

use super::choice::Choice;
use super::{Args, Subject};
use crate::bench::cores::Cores;
use crate::bench::idle_spaces::IdleSpaces;
use crate::bench::trouble::Fault;
use crate::client::{Client, Limits};
use crate::local::{self, LocalCluster, Node};

/// Each post holds a connection until it commits.
const CONNECTIONS: u64 = 16_000;
const SPARE_FILES: u64 = 200;
const GENERATOR_THREADS: usize = 8;

/// The cluster under test, as the generator reaches it.
pub struct Rig<'a> {
    pub client: Client,
    /// `None` if the benchmark did not start it.
    pub cluster: Option<&'a mut LocalCluster>,
    pub threads: usize,
    /// For `cold`'s burst. Opening thousands of connections would make the other spaces' posts late.
    pub burst_threads: Handle,
    pub connections: usize,
}

impl Rig<'_> {
    pub fn nodes(&self) -> &[Node] {
        self.cluster.as_ref().map_or(&[], |cluster| &cluster.nodes)
    }
}

impl Args {
    pub(super) fn with_rig<T>(&self, measure: impl AsyncFnOnce(Rig<'_>) -> Result<T>) -> Result<T> {
        let cores = Cores::for_generator(self.generator_cores.as_ref(), self.server_cores.as_ref())?;
        let connections = make_room_for_connections()?;
        let mut cluster = self.url.is_empty().then(|| self.start_cluster()).transpose()?;
        let (urls, token) = match &cluster {
            Some(cluster) => (cluster.urls(), &cluster.token),
            None => (self.url.clone(), self.token.as_ref().context("--url needs --token")?),
        };
        let limits = Limits { connections_per_node: (connections / urls.len()).max(1), ..Limits::default() };
        let client = Client::new(&urls, token)?.limited(limits).following_leaders();

        cores.pin_this_thread()?;
        let threads = cores.count().min(GENERATOR_THREADS);
        let new_runtime =
            || tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let (runtime, for_bursts) = (new_runtime()?, new_runtime()?);
        let burst_threads = for_bursts.handle().clone();
        let measured = runtime.block_on(async {
            let idle = IdleSpaces::make(&client, self.idle_spaces).await?;
            let rig = Rig { client, cluster: cluster.as_mut(), threads, burst_threads, connections };
            let measured = measure(rig).await?;
            idle.check().await.map(|()| measured)
        });
        if let Some(Err(problem)) = cluster.as_ref().map(LocalCluster::check_health) {
            eprintln!("warning: {problem:#}");
        }
        measured
    }

    fn start_cluster(&self) -> Result<LocalCluster> {
        let nodes = self.stores + self.executors;
        ensure!(
            !self.own_cores || self.server_cores.as_ref().is_some_and(|cores| cores.count() >= nodes),
            "--own-cores needs one of --server-cores for each of the {nodes} nodes"
        );
        let injects = matches!(self.subject, Subject::Workload(Choice::Cold { .. }) | Subject::Shapes(_))
            || self.aged.is_some()
            || self.fault == Some(Fault::Loads);
        let memory = self.memory.iter().map(|size| format!("--memory={size}"));
        let memory = memory.chain(self.code_memory.iter().map(|size| format!("--code-memory={size}")));
        let hosts = (self.fault == Some(Fault::Hosts)).then(|| "--allow-host=127.0.0.1".to_owned());
        let memory = memory.chain((self.fault == Some(Fault::Zone)).then(|| "--zones=3".to_owned()));
        let mut cluster = LocalCluster::start(local::Options {
            binary: self.binary.clone(),
            dir: self.dir.clone(),
            stores: self.stores,
            executors: self.executors,
            flags: memory.chain(hosts).chain(injects.then(|| "--allow-faults".to_owned())).collect(),
            cores: self.server_cores.as_ref().map(Cores::list),
            ..Default::default()
        })?;
        if self.own_cores
            || matches!(
                self.fault,
                Some(Fault::Neighbours | Fault::Throttle | Fault::Rolling | Fault::Secret | Fault::Move)
            )
        {
            cluster.divide_cores(self.fault == Some(Fault::Move))?;
        }
        Ok(cluster)
    }
}

/// Raises the limit on open files, and returns how many connections it allows.
pub(crate) fn make_room_for_connections() -> Result<usize> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let files = maximum.unwrap_or(u64::MAX).min(CONNECTIONS + SPARE_FILES);
    // The kernel stalls a threaded process each time its table of files doubles, so grow it now.
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), files as i32 - 1)?;
    Ok(files.saturating_sub(SPARE_FILES) as usize)
}
