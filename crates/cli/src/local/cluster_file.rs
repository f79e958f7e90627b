//! `cluster.json`: how to reach a local cluster's nodes, and how to start one again.

use std::net::TcpStream;
use std::path::PathBuf;

use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};
use tidewell_model::cluster::Role;

#[derive(Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: String,
    pub nodes: Vec<Node>,
}

impl ClusterFile {
    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub url: String,
    pub pid: u32,
    pub data: PathBuf,
    pub command: Vec<String>,
}

impl Node {
    pub fn process(&self) -> Option<Pid> {
        Pid::from_raw(self.pid.cast_signed())
    }

    /// Its port must answer too, since its process id may have passed to another program.
    pub fn is_running(&self) -> bool {
        self.process().is_some_and(|pid| test_kill_process(pid).is_ok()) && self.answers()
    }

    pub fn answers(&self) -> bool {
        TcpStream::connect(self.url.trim_start_matches("http://")).is_ok()
    }
}
