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
    assert_contains(stderr(&run(dir, "cluster up --nodes 1")), "lies on 1 stores: leave out --nodes");

    let (mut launcher, pids) = Launcher::start(dir, "cluster up --json --threads 1");
    assert_eq!(stdout(&run(dir, "get --space s a")), "1\n");
    assert_contains(fs::read_to_string(dir.join("cluster.json")).unwrap(), "30days");
    kill_process(pids[1], Signal::STOP).unwrap();
    assert!(launcher.stop(Signal::TERM));
    assert!(pids.iter().all(|pid| test_kill_process(*pid).is_err()));
}

#[test]
fn a_cluster_is_three_nodes_of_both_roles_by_default_and_grows_by_the_same() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(8).unwrap());
    let dir = dir.path();
    let _launcher = Launcher::start(dir, &format!("cluster up --json --threads 1 --port {}", ports.first));
    stdout(&run(dir, "cluster add"));
    let status = stdout(&run(dir, "status"));
    let rows = status.lines().skip(1).take_while(|line| !line.is_empty());
    let roles = Vec::from_iter(rows.map(|row| Vec::from_iter(row.split_whitespace().take(2)).join(" ")));
    assert_eq!(roles, ["node-1 both", "node-2 both", "node-3 both", "node-4 both"]);
    let counter = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/counter.ts");
    stdout(&tidewell(dir, r#"deploy --space s --config {"doc":"n"}"#).arg(counter).output().unwrap());
    assert_eq!(stdout(&run(dir, r#"post s/counter/add {"by":2}"#)), "2\n");
}

/// Its `layout.json` is as version 0.1 wrote it.
#[test]
fn a_folder_from_before_nodes_had_both_roles_keeps_its_stores_and_executors() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(8).unwrap());
    let dir = dir.path();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format-1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(dir).status().unwrap().success());
    let layout =
        r#"{"stores":3,"executors":1,"port":7400,"added":[],"retired":[],"flags":["--threads","8"]}"#;
    fs::write(dir.join("layout.json"), layout).unwrap();
    let (_launcher, pids) =
        Launcher::start(dir, &format!("cluster up --json --threads 1 --port {}", ports.first));
    assert_eq!(pids.len(), 4);
    assert_eq!(stdout(&run(dir, "get --space team last")), "\"tasks/1\"\n");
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
    fs::create_dir(dir.path().join("node-2")).unwrap();
    let in_use = fs::File::open(dir.path().join("node-2")).unwrap();
    in_use.lock().unwrap();
    let complaint = stderr(&run(dir.path(), &format!("cluster up --port {}", ports.first)));
    assert_contains(&complaint, "node-2 has ended");
    assert_contains(&complaint, "another process is using the data folder");
    assert!(!dir.path().join("cluster.json").exists());
}

#[test]
fn commands_pass_over_a_dead_node() {
    let mut cluster = LocalCluster::start(options("").apart()).unwrap();
    cluster.kill("store-1").unwrap();
    stdout(&run(&cluster.dir, "put --space s a 1"));
    eventually("the node to be shown as down", || {
        let status = stdout(&run(&cluster.dir, "status"));
        status.lines().any(|line| line.starts_with("store-1") && line.contains("down")).then_some(())
    });
    cluster.check_health().unwrap();
}

#[test]
fn a_folder_opens_without_a_node_that_was_retired_behind_its_back() {
    let (dir, ports) = (TempDir::new().unwrap(), Ports::reserve(6).unwrap());
    let dir = dir.path();
    let line = format!("cluster up --json --stores 1 --executors 2 --threads 1 --port {}", ports.first);
    let (mut launcher, pids) = Launcher::start(dir, &line);
    let layout = fs::read(dir.join("layout.json")).unwrap();
    stdout(&run(dir, "cluster remove executor-1"));
    eventually("the node to end", || test_kill_process(pids[1]).err());
    assert!(launcher.stop(Signal::TERM));
    fs::write(dir.join("layout.json"), layout).unwrap();

    let (_launcher, pids) = Launcher::start(dir, &line);
    assert_eq!(pids.len(), 2);
    stdout(&run(dir, "put --space s a 1"));
}
