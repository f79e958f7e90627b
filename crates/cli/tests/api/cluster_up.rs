//! `tidewell cluster up`.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tidewell_lab::local::{LocalCluster, Ports};

use crate::support::{BINARY, assert_contains, eventually, options, stderr, stdout};

fn tidewell(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.env_clear().args(line.split(' ')).arg("--dir").arg(dir);
    command
}

fn run(dir: &Path, line: &str) -> Output {
    tidewell(dir, line).output().unwrap()
}

/// A launcher that is stopped even if its test fails.
struct Launcher(Child);

impl Launcher {
    fn start(dir: &Path, line: &str) -> (Self, Vec<Pid>) {
        let mut launcher = Self(tidewell(dir, line).stdout(Stdio::piped()).spawn().unwrap());
        let output = serde_json::Deserializer::from_reader(launcher.0.stdout.take().unwrap());
        let cluster: Value = output.into_iter().next().expect("the launcher ended").unwrap();
        let pid = |node: &Value| Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
        (launcher, cluster["nodes"].as_array().unwrap().iter().map(pid).collect())
    }

    fn stop(&mut self, signal: Signal) -> bool {
        if self.0.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&self.0), signal).unwrap();
        }
        self.0.wait().unwrap().success()
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        self.stop(Signal::TERM);
    }
}

#[test]
fn a_small_cluster_stops_on_a_signal_and_reopens_its_data() {
    let (parent, ports) = (TempDir::new().unwrap(), Ports::reserve(4).unwrap());
    let dir = &parent.path().join("a new folder");
    let line = format!("cluster up --json --stores 1 --executors 1 --threads 1 --port {}", ports.first);
    let (mut launcher, pids) = Launcher::start(dir, &format!("{line} --retention 30days"));
    for name in ["cluster.json", "secret", "store-1/LABEL"] {
        assert_eq!(fs::metadata(dir.join(name)).unwrap().permissions().mode() & 0o777, 0o600);
    }
    stdout(&run(dir, "put --space s a 1"));
    assert_contains(stderr(&run(dir, "cluster up")), "already running");
    assert!(launcher.stop(Signal::INT));
    assert!(pids.iter().all(|pid| test_kill_process(*pid).is_err()));
    assert_contains(stderr(&run(dir, "get --space s a")), "is the cluster running?");
    assert_contains(stderr(&run(dir, "cluster up --stores 3")), "leave out --stores");

    let (mut launcher, pids) = Launcher::start(dir, "cluster up --json --threads 1");
    assert_eq!(stdout(&run(dir, "get --space s a")), "1\n");
    assert_contains(fs::read_to_string(dir.join("cluster.json")).unwrap(), "30days");
    kill_process(pids[1], Signal::STOP).unwrap();
    assert!(launcher.stop(Signal::TERM));
    assert!(pids.iter().all(|pid| test_kill_process(*pid).is_err()));
}

#[test]
fn a_port_in_use_is_named() {
    let (dir, taken) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port();
    assert_contains(stderr(&run(dir.path(), &format!("cluster up --port {port}"))), &format!("port {port}"));
}

#[test]
fn a_node_that_cannot_start_is_reported_with_its_log() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(10).unwrap());
    fs::create_dir(dir.path().join("store-2")).unwrap();
    let in_use = fs::File::open(dir.path().join("store-2")).unwrap();
    in_use.lock().unwrap();
    let complaint = stderr(&run(dir.path(), &format!("cluster up --port {}", ports.first)));
    assert_contains(&complaint, "store-2 has ended");
    assert_contains(&complaint, "another process is using the data folder");
    assert!(!dir.path().join("cluster.json").exists());
}

#[test]
fn commands_pass_over_a_dead_node() {
    let mut cluster = LocalCluster::start(options("")).unwrap();
    cluster.kill("store-1").unwrap();
    stdout(&run(&cluster.dir, "put --space s a 1"));
    eventually("the node to be shown as down", || {
        let status = stdout(&run(&cluster.dir, "status"));
        status.lines().any(|line| line.starts_with("store-1") && line.contains("down")).then_some(())
    });
    cluster.check_health().unwrap();
}
