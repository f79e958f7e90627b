//! The nodes' processes. A child is signalled only until it has been waited for, so its id cannot
//! have passed to another.

use std::fmt;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::cluster_file::Node;

/// How long nodes get to stop by themselves.
const GRACE: Duration = Duration::from_secs(8);
const STOP_POLL: Duration = Duration::from_millis(10);
const TAIL_LINES: usize = 10;

struct Process {
    name: String,
    log: PathBuf,
    child: Child,
}

/// Dropping it stops them all.
#[derive(Default)]
pub struct Processes(Vec<Process>);

impl Processes {
    /// Returns its process id.
    pub fn start(&mut self, node: &Node, log: PathBuf) -> Result<u32> {
        let start = || {
            fs::create_dir_all(&node.data)?;
            let output = File::options().create(true).append(true).open(&log)?;
            let mut command = Command::new(&node.command[0]);
            command
                .args(&node.command[1..])
                .stdin(Stdio::null())
                .stdout(output.try_clone()?)
                .stderr(output)
                .spawn()
        };
        let child = start().with_context(|| format!("cannot start {}", node.name))?;
        let pid = child.id();
        self.0.push(Process { name: node.name.clone(), log, child });
        Ok(pid)
    }

    pub fn leave_running(mut self) {
        self.0.clear();
    }

    /// Stops them together with nodes that another command started, and that were just seen running.
    pub fn stop_with(self, others: Vec<Node>) {
        others.iter().filter_map(Node::process).for_each(|pid| _ = kill_process(pid, Signal::TERM));
        let deadline = Instant::now() + GRACE;
        drop(self);
        while others.iter().any(Node::is_running) && Instant::now() < deadline {
            std::thread::sleep(STOP_POLL);
        }
    }

    /// A node that has ended and has not been reported yet.
    pub fn take_ended(&mut self) -> Result<Option<Ended>> {
        for index in 0..self.0.len() {
            if let Some(status) = self.0[index].child.try_wait()? {
                let Process { name, log, .. } = self.0.remove(index);
                return Ok(Some(Ended { name, log, status }));
            }
        }
        Ok(None)
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for Process { child, .. } in &self.0 {
            // A paused node must be woken to act on the first.
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(Pid::from_child(child), signal);
            }
        }
        let deadline = Instant::now() + GRACE;
        for Process { child, .. } in &mut self.0 {
            while matches!(child.try_wait(), Ok(None)) && Instant::now() < deadline {
                std::thread::sleep(STOP_POLL);
            }
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

#[derive(Debug)]
pub struct Ended {
    pub name: String,
    log: PathBuf,
    status: ExitStatus,
}

impl Ended {
    pub fn was_retired(&self) -> bool {
        self.status.success()
            && self.log_tail().contains(&format!("{} {}", self.name, tidewell_node::RETIRED))
    }

    pub fn log_tail(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n")
    }
}

impl fmt::Display for Ended {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} has ended ({}); see {}", self.name, self.status, self.log.display())
    }
}
