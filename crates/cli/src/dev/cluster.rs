//! The cluster of `tidewell dev`, which is `tidewell cluster up` in a child process.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use crate::local::{ClusterFile, Folder, Layout};

const START_POLL: Duration = Duration::from_millis(15);

pub struct Setup<'a> {
    pub dir: &'a Path,
    pub first_port: u16,
    pub origins: &'a [String],
    pub hosts: &'a [String],
}

/// Dropping it stops it.
pub struct Cluster(Child);

impl Cluster {
    /// Returns once it serves.
    pub fn start(setup: Setup<'_>, stopped: &dyn Fn() -> bool) -> Result<(Self, ClusterFile)> {
        let mut cluster = Self(command(setup)?.spawn().context("cannot start the cluster")?);
        let output = cluster.0.stdout.take().expect("it is piped");
        let reader = std::thread::spawn(|| BufReader::new(output).lines().next());
        while !reader.is_finished() {
            ensure!(!stopped(), "interrupted");
            std::thread::sleep(START_POLL);
        }
        let announcement = reader.join().ok().flatten().context("the cluster did not start")??;
        Ok((cluster, serde_json::from_str(&announcement)?))
    }

    pub fn check(&mut self) -> Result<()> {
        match self.0.try_wait()? {
            Some(status) => bail!("the cluster has stopped ({status})"),
            None => Ok(()),
        }
    }
}

fn command(Setup { dir, first_port, origins, hosts }: Setup<'_>) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["cluster", "up", "--json", "--threads", "2", "--port", &first_port.to_string()]);
    command.arg("--dir").arg(dir).stdin(Stdio::null()).stdout(Stdio::piped());
    if Layout::read(&Folder::new(dir)?)?.is_none() {
        command.args(["--nodes", "1"]);
    }
    command.args(origins.iter().map(|origin| format!("--allow-origin={origin}")));
    command.args(hosts.iter().map(|host| format!("--allow-host={host}")));
    // SAFETY: between fork and exec this makes one system call, and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
    Ok(command)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Once it has been waited for, its id may be another's.
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}
