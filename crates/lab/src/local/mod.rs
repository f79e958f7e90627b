//! A cluster of real processes on this machine, and the means to kill, pause and restart its nodes.
//!
//! Every call blocks. Dropping the cluster kills all that it started, and so does the death of this
//! process. Nodes are named as in `cluster.json`, and a name that is not there is a panic.

pub mod folder;
mod members;
mod own_cores;
mod ports;
pub mod process;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::Deserialize;
use tempfile::TempDir;
pub use tidewell_model::cluster::Role;

pub use self::ports::Ports;
use self::process::{Group, wait_for};

const PORTS_PER_NODE: usize = 10;
const ROOM_FOR_LAST_WORDS: u64 = 8 * 1024;
const LOG_LINES_SHOWN: usize = 30;
/// The name of the log of `cluster up` itself.
const LAUNCHER: &str = "cluster";

#[derive(Clone, Debug)]
pub struct Options {
    /// The `tidewell` binary. By default, the one beside the running executable.
    pub binary: Option<PathBuf>,
    /// A folder that is kept afterwards. By default, a temporary one.
    pub dir: Option<PathBuf>,
    pub stores: usize,
    /// With none, each store is an executor too, and has the role `both`.
    pub executors: usize,
    /// More flags for `tidewell cluster up`, such as `--allow-faults`.
    pub flags: Vec<String>,
    /// More variables for it, and for the nodes that it starts.
    pub env: Vec<(&'static str, String)>,
    /// The cores that all nodes share, as `taskset` lists them: `0-8`.
    pub cores: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            binary: None,
            dir: None,
            stores: 3,
            executors: 0,
            flags: Vec::new(),
            env: Vec::new(),
            cores: None,
        }
    }
}

impl Options {
    /// The same stores, and two executors in processes of their own.
    pub fn apart(self) -> Self {
        Self { executors: 2, ..self }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub url: String,
    /// `None` once it has been killed.
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub command: Vec<String>,
}

impl Node {
    /// The CPU time of its present process.
    pub fn cpu_time(&self) -> Option<Duration> {
        process::cpu_time(self.pid?)
    }

    pub fn resident_bytes(&self) -> Option<u64> {
        process::resident_bytes(self.pid?)
    }

    /// The size of each folder in its data folder.
    pub fn data_bytes(&self) -> BTreeMap<String, u64> {
        let entries = fs::read_dir(&self.data).into_iter().flatten().flatten();
        let size = |path: &Path| folder::files(path).iter().map(|(_, bytes)| bytes).sum();
        let folders = entries.filter(|entry| entry.path().is_dir());
        folders.map(|entry| (entry.file_name().to_string_lossy().into_owned(), size(&entry.path()))).collect()
    }
}

#[derive(Debug, Deserialize)]
struct ClusterFile {
    token: String,
    nodes: Vec<Node>,
}

#[derive(Debug)]
pub struct LocalCluster {
    /// The admin token.
    pub token: String,
    pub nodes: Vec<Node>,
    pub binary: PathBuf,
    pub dir: PathBuf,
    cores: Option<String>,
    group: Group,
    _ports: Ports,
    _temporary: Option<TempDir>,
}

impl LocalCluster {
    /// Runs `tidewell cluster up` and returns once the cluster serves.
    pub fn start(options: Options) -> Result<Self> {
        let binary = find_binary(options.binary)?;
        let (dir, temporary) = match options.dir {
            Some(dir) => (std::path::absolute(dir)?, None),
            None => TempDir::with_prefix("tidewell-").map(|dir| (dir.path().to_owned(), Some(dir)))?,
        };
        fs::create_dir_all(&dir)?;
        let ports = Ports::reserve(PORTS_PER_NODE * (options.stores + options.executors))?;
        let counts = match (options.stores, options.executors) {
            (nodes, 0) => format!("--nodes {nodes}"),
            (stores, executors) => format!("--stores {stores} --executors {executors}"),
        };
        let mut words = vec!["env".to_owned()];
        words.extend(options.env.iter().map(|(name, value)| format!("{name}={value}")));
        words.extend([binary.display().to_string(), "cluster".into(), "up".into()]);
        words.extend(["--dir".into(), dir.display().to_string(), "--port".into(), ports.first.to_string()]);
        words.extend(counts.split(' ').map(String::from).chain(options.flags));
        let mut cluster = Self {
            token: String::new(),
            nodes: Vec::new(),
            binary,
            dir,
            cores: options.cores,
            group: Group::new()?,
            _ports: ports,
            _temporary: temporary,
        };
        cluster.launch(&words).with_context(|| format!("the cluster did not start\n{}", cluster.logs()))?;
        Ok(cluster)
    }

    fn launch(&mut self, words: &[String]) -> Result<()> {
        let path = self.dir.join("cluster.json");
        let read = || serde_json::from_slice::<ClusterFile>(&fs::read(&path).ok()?).ok();
        let launcher = self.spawn(LAUNCHER, words)?;
        // A folder that is reopened still holds the last run's file.
        let is_ours = |node: &Node| node.pid.is_some_and(|pid| self.group.is_running(pid));
        let file = wait_for("cluster.json", || {
            ensure!(self.group.is_running(launcher), "`tidewell cluster up` ended");
            Ok(read().filter(|file| file.nodes.iter().any(is_ours)))
        })?;
        (self.token, self.nodes) = (file.token, file.nodes);
        Ok(())
    }

    fn spawn(&mut self, name: &str, words: &[String]) -> Result<u32> {
        let pinning = self.cores.iter().flat_map(|cores| ["taskset", "--cpu-list", cores]);
        let words = pinning.chain(words.iter().map(String::as_str));
        let log = File::options().create(true).append(true).open(self.log_path(name))?;
        // A write past the limit that `fill_disk` sets must fail, not kill.
        let mut command = Command::new("sh");
        command.args(["-c", r#"trap '' XFSZ; exec "$@""#, "sh"]);
        self.group.spawn(command.args(words).stdout(log.try_clone()?).stderr(log))
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// The nodes that do this role's work, alone or beside the other's.
    pub fn names(&self, role: Role) -> Vec<String> {
        self.nodes.iter().filter(|node| node.role.includes(role)).map(|node| node.name.clone()).collect()
    }

    pub fn node(&self, name: &str) -> &Node {
        &self.nodes[self.index(name)]
    }

    fn index(&self, name: &str) -> usize {
        let found = self.nodes.iter().position(|node| node.name == name);
        found.unwrap_or_else(|| panic!("the cluster has no node {name:?}"))
    }

    pub fn is_running(&self, name: &str) -> bool {
        self.node(name).pid.is_some_and(|pid| self.group.is_running(pid))
    }

    /// Returns once it stands still. Its other threads run on until one has had a core to take the signal.
    pub fn pause(&self, name: &str) {
        self.signal(name, Signal::STOP);
        let is_still = || !self.is_running(name) || self.node(name).pid.is_some_and(process::is_stopped);
        wait_for("a node to stand still", || Ok(is_still().then_some(())))
            .expect("SIGSTOP cannot be ignored");
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    /// `kill`. The node goes on until it has handed over.
    pub fn ask_to_stop(&self, name: &str) {
        self.signal(name, Signal::TERM);
    }

    fn signal(&self, name: &str, signal: Signal) {
        if let Some(pid) = self.node(name).pid {
            self.group.signal(pid, signal);
        }
    }

    /// `kill -9`. Returns once the process is gone.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::KILL);
        let index = self.index(name);
        let Some(pid) = self.nodes[index].pid.take() else { return Ok(()) };
        wait_for("a killed node to end", || Ok(process::has_ended(pid).then_some(())))
    }

    /// Kills all nodes at the same moment.
    pub fn kill_all(&mut self) -> Result<()> {
        let names: Vec<_> = self.nodes.iter().map(|node| node.name.clone()).collect();
        names.iter().for_each(|name| self.signal(name, Signal::KILL));
        names.iter().try_for_each(|name| self.kill(name))
    }

    /// Runs the node's command, killing it first if it still runs. Does not wait for it to serve.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        let index = self.index(name);
        self.nodes[index].pid = Some(self.spawn(name, &self.nodes[index].command.clone())?);
        Ok(())
    }

    /// Restarts every node that has been killed.
    pub fn restart_killed(&mut self) -> Result<()> {
        let killed = self.nodes.iter().filter(|node| node.pid.is_none()).map(|node| node.name.clone());
        killed.collect::<Vec<_>>().iter().try_for_each(|name| self.restart(name))
    }

    /// Kills the node and empties its data folder.
    pub fn wipe(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        Ok(folder::empty(&self.node(name).data)?)
    }

    /// Kills the node and keeps a copy of its data folder, for [`Self::roll_back`].
    pub fn save(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        folder::mirror(&self.node(name).data, &self.saved_path(name))
    }

    /// Kills the node and puts back the data folder that was last saved.
    pub fn roll_back(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        folder::mirror(&self.saved_path(name), &self.node(name).data)
    }

    /// Makes the node's writes to its files fail, but for the first few kilobytes of each and the next
    /// lines of its log, until it is restarted.
    pub fn fill_disk(&self, name: &str) -> Result<()> {
        let limit = fs::metadata(self.log_path(name))?.len() + ROOM_FOR_LAST_WORDS;
        self.node(name).pid.map_or(Ok(()), |pid| self.group.limit_file_size(pid, limit))
    }

    fn saved_path(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.saved"))
    }

    /// Fails if a node has ended without being killed.
    fn check_running(&self) -> Result<()> {
        match self.nodes.iter().find(|node| node.pid.is_some() && !self.is_running(&node.name)) {
            Some(node) => bail!("{} ended by itself:\n{}", node.name, tail(&self.log_path(&node.name))),
            None => Ok(()),
        }
    }

    /// Fails if a node has ended without being killed, or has ever panicked.
    pub fn check_health(&self) -> Result<()> {
        for path in self.log_paths() {
            let log = read_lossy(&path);
            if let Some(at) = log.find("panicked at") {
                let lines: Vec<_> = log[at..].lines().take(LOG_LINES_SHOWN).collect();
                bail!("{}: {}", path.display(), lines.join("\n"));
            }
        }
        self.check_running()
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }

    fn log_paths(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let mut paths: Vec<_> = entries.map(|entry| entry.path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
        paths.sort();
        paths
    }

    /// The last lines of every log.
    pub fn logs(&self) -> String {
        self.log_paths().iter().fold(String::new(), |mut text, path| {
            let _ = writeln!(text, "==> {} <==\n{}", path.display(), tail(path));
            text
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // The nodes must be gone before their folder is removed.
        let _ = self.kill_all();
        self.group.end();
        // A test that returns an error does not panic. The runner shows only a failed test's output.
        if std::env::var_os("NEXTEST").is_some() {
            for path in self.log_paths() {
                eprintln!("==> {} <==\n{}", path.display(), read_lossy(&path));
            }
        } else if std::thread::panicking() {
            eprintln!("{}", self.logs());
        }
    }
}

/// The given `tidewell`, or else the one beside the running executable.
pub(crate) fn find_binary(given: Option<PathBuf>) -> Result<PathBuf> {
    let binary = match given {
        Some(path) => path,
        None => std::env::current_exe()?.with_file_name("tidewell"),
    };
    ensure!(binary.is_file(), "{} is missing: build it with `cargo build`", binary.display());
    // A bare name would be looked for on the PATH.
    Ok(std::path::absolute(binary)?)
}

fn read_lossy(path: &Path) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
}

pub(crate) fn tail(path: &Path) -> String {
    let log = read_lossy(path);
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
}
