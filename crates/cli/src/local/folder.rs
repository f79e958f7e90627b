//! The folder of a local cluster.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use super::cluster_file::{ClusterFile, Node};

pub const DEFAULT_DIR: &str = ".tidewell";
const CLUSTER_FILE: &str = "cluster.json";
const MEMBERS_LOCK: &str = "members.lock";
const SECRET_FILE: &str = "secret";

/// Its paths are absolute.
pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self(std::path::absolute(path)?))
    }

    pub fn secret_path(&self) -> PathBuf {
        self.0.join(SECRET_FILE)
    }

    pub fn data_path(&self, node: &str) -> PathBuf {
        self.0.join(node)
    }

    pub fn has_data(&self, node: &str) -> bool {
        fs::read_dir(self.data_path(node)).is_ok_and(|mut entries| entries.next().is_some())
    }

    pub fn log_path(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.log"))
    }

    /// Makes the folder if need be, and keeps other launchers out for as long as the file is held.
    pub fn lock(&self) -> Result<File> {
        let shown = self.0.display();
        if !self.0.is_dir() {
            let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
            made.with_context(|| format!("cannot make the folder {shown}"))?;
            fs::write(self.0.join(".gitignore"), "*\n")?;
        }
        let folder = File::open(&self.0).with_context(|| format!("cannot open {shown}"))?;
        match folder.try_lock() {
            Ok(()) => Ok(folder),
            Err(TryLockError::WouldBlock) => {
                bail!("a cluster is already running in {shown}: stop it, or choose another --dir and --port")
            }
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {shown}")),
        }
    }

    /// Waits until no other command is adding or removing a node.
    pub fn lock_members(&self) -> Result<File> {
        let lock = || File::create(self.0.join(MEMBERS_LOCK)).and_then(|file| file.lock().map(|()| file));
        lock().with_context(|| format!("cannot lock {MEMBERS_LOCK} in {}", self.0.display()))
    }

    pub fn running_nodes(&self) -> Vec<Node> {
        let file = self.read::<ClusterFile>(CLUSTER_FILE).ok().flatten();
        file.into_iter().flat_map(|file| file.nodes).filter(Node::is_running).collect()
    }

    /// Nodes outlive a launcher that was killed.
    pub fn check_no_nodes_run(&self) -> Result<()> {
        let pids: Vec<_> = self.running_nodes().iter().map(|node| node.pid.to_string()).collect();
        if !pids.is_empty() {
            bail!(
                "nodes of an earlier run still use {}: end them with `kill {}`",
                self.0.display(),
                pids.join(" ")
            );
        }
        Ok(())
    }

    pub fn ensure_secret(&self) -> Result<()> {
        if self.secret_path().exists() {
            return Ok(());
        }
        let secret: String = rand::random::<[u8; 32]>().iter().map(|byte| format!("{byte:02x}")).collect();
        self.write(SECRET_FILE, &secret)
    }

    pub fn read_cluster_file(&self) -> Result<ClusterFile> {
        self.read(CLUSTER_FILE)?.with_context(|| {
            format!(
                "{} has no cluster: start one with `tidewell dev` or `tidewell cluster up`, give its --dir, \
                 or set TIDEWELL_URL and TIDEWELL_TOKEN",
                self.0.display()
            )
        })
    }

    pub fn write_cluster_file(&self, cluster: &ClusterFile) -> Result<()> {
        self.write(CLUSTER_FILE, &serde_json::to_string_pretty(cluster)?)
    }

    pub fn remove_cluster_file(&self) -> Result<()> {
        match fs::remove_file(self.0.join(CLUSTER_FILE)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(error).context("cannot remove cluster.json")
            }
            _ => Ok(()),
        }
    }

    pub(super) fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let path = self.0.join(name);
        let parsed = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|text| Ok(serde_json::from_slice(&text)?)),
        };
        parsed.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    /// The file appears whole or not at all, and only its owner may read it.
    pub(super) fn write(&self, name: &str, text: &str) -> Result<()> {
        let path = self.0.join(name);
        let write = || {
            let mut file = NamedTempFile::new_in(&self.0)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            anyhow::Ok(file.persist(&path).map(drop)?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
