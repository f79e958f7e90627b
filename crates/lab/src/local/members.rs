//! What an operator does to a running cluster.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;

use super::process::{has_ended, wait_for};
use super::{ClusterFile, LAUNCHER, LocalCluster, Role};

impl LocalCluster {
    /// Runs `tidewell cluster add`, and returns the new node's name.
    pub fn add(&mut self, role: Role) -> Result<String> {
        let (binary, dir) = (self.binary.display().to_string(), self.dir.display().to_string());
        let words = [&binary, "cluster", "add", "--dir", &dir, "--role", role.name()].map(String::from);
        let (known, command) = (self.nodes.len(), self.spawn(LAUNCHER, &words)?);
        wait_for("`cluster add` to end", || Ok(has_ended(command).then_some(())))?;
        self.reread_nodes()?;
        Ok(self.nodes.get(known).context("`cluster add` failed")?.name.clone())
    }

    /// Runs `tidewell cluster remove`, and waits until the node has stopped by itself.
    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.operate(&["remove", name])?;
        self.wait_for_end(name)?;
        self.reread_nodes()
    }

    /// Runs a subcommand of `tidewell cluster`, and returns what it printed.
    pub fn operate(&self, words: &[&str]) -> Result<String> {
        let mut command = Command::new(&self.binary);
        command.arg("cluster").args(words).arg("--dir").arg(&self.dir);
        let output = command.env_remove("TIDEWELL_URL").env_remove("TIDEWELL_TOKEN").output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// SIGTERM. Returns once the process is gone.
    pub fn stop(&mut self, name: &str) -> Result<()> {
        self.signal(name, Signal::TERM);
        self.wait_for_end(name)
    }

    /// Stops the node, and starts it from another binary. Does not wait for it to serve.
    pub fn restart_with(&mut self, name: &str, binary: &Path) -> Result<()> {
        self.stop(name)?;
        let index = self.index(name);
        self.nodes[index].command[0] = binary.display().to_string();
        self.restart(name)
    }

    fn wait_for_end(&mut self, name: &str) -> Result<()> {
        wait_for("a node to stop", || Ok((!self.is_running(name)).then_some(())))?;
        self.kill(name)
    }

    /// The file does not know of the processes that were killed or started from here.
    fn reread_nodes(&mut self) -> Result<()> {
        let ClusterFile { mut nodes, .. } =
            serde_json::from_slice(&fs::read(self.dir.join("cluster.json"))?)?;
        for node in &mut nodes {
            node.pid = self.nodes.iter().find(|known| known.name == node.name).map_or(node.pid, |it| it.pid);
        }
        self.nodes = nodes;
        Ok(())
    }
}
