//! Cores for each node alone, as on separate machines, and neighbours to take them away.

use anyhow::{Context, Result};
use rustix::process::Signal;

use super::{LocalCluster, process};

impl LocalCluster {
    fn cores_of(&self, name: &str) -> Result<Vec<String>> {
        let cores =
            self.node(name).pid.and_then(process::cores).with_context(|| format!("{name} does not run"))?;
        Ok(cores.iter().map(usize::to_string).collect())
    }

    /// Restarts each node on an equal share of the cluster's cores, if there is one for each. A last share may be kept for a node that is added.
    pub fn divide_cores(&mut self, keeps_one: bool) -> Result<()> {
        let cores = self.cores_of(&self.nodes[0].name)?;
        let each = cores.len() / (self.nodes.len() + usize::from(keeps_one));
        if each == 0 {
            return Ok(());
        }
        for (node, own) in self.nodes.iter_mut().zip(cores.chunks(each)) {
            node.command.splice(..0, ["taskset".into(), "--cpu-list".into(), own.join(",")]);
        }
        self.kill_all()?;
        self.restart_killed()?;
        if keeps_one {
            self.cores = cores.chunks(each).nth(self.nodes.len()).map(|own| own.join(","));
        }
        Ok(())
    }

    /// Keeps so many endless loops on each of the node's cores while `wait` runs.
    pub fn crowd(&mut self, name: &str, loops: usize, wait: impl FnOnce()) -> Result<()> {
        let mut neighbours = Vec::new();
        for core in self.cores_of(name)?.iter().flat_map(|core| std::iter::repeat_n(core, loops)) {
            let words = ["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"];
            neighbours.push(self.spawn("neighbours", &words.map(String::from))?);
        }
        wait();
        neighbours.into_iter().for_each(|pid| self.group.signal(pid, Signal::KILL));
        Ok(())
    }
}
