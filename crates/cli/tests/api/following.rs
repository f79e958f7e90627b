//! `tidewell logs --follow`, while the cluster goes away and comes back.

use std::fs::{self, File};
use std::process::Child;

use tempfile::TempDir;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{Space, assert_contains, eventually, options};

const PROGRAM: &str = "on: { say(_, text: string) { console.log(text); } }";

struct Follower {
    process: Child,
    folder: TempDir,
}

impl Follower {
    fn start(space: &Space, more: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let [out, err] = ["out", "err"].map(|name| File::create(folder.path().join(name)).unwrap());
        let process =
            space.command(&["logs", "--follow"]).args(more).stdout(out).stderr(err).spawn().unwrap();
        Self { process, folder }
    }

    fn text(&self, file: &str) -> String {
        fs::read_to_string(self.folder.path().join(file)).unwrap()
    }

    #[track_caller]
    fn wait_for(&mut self, file: &str, part: &str) {
        eventually(part, || {
            assert!(self.process.try_wait().unwrap().is_none(), "it has ended: {}", self.text("err"));
            self.text(file).contains(part).then_some(())
        });
    }

    fn last_words(&self) -> Vec<String> {
        self.text("out").lines().map(|line| line.rsplit(' ').next().unwrap().into()).collect()
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn followed_logs_outlast_an_outage() {
    let space = Space::once_ready(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap(), "s");
    space.deploy("p", PROGRAM);
    space.run("say", r#""first""#);
    let mut follower = Follower::start(&space, &[]);
    follower.wait_for("out", "first\n");

    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    follower.wait_for("err", "still trying");
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "s");
    space.run("say", r#""second""#);
    follower.wait_for("out", "second\n");
    assert_eq!(follower.last_words(), ["first", "second"]);
}

#[test]
fn followed_logs_go_on_after_a_rollback() {
    let mut cluster = LocalCluster::start(Options { stores: 1, ..options("") }).unwrap();
    let name = cluster.nodes[0].name.clone();
    cluster.save(&name).unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "s");
    space.deploy("p", PROGRAM);
    space.run("say", r#""first""#);
    space.run("say", r#""second""#);
    let mut follower = Follower::start(&space, &[]);
    follower.wait_for("out", "second\n");

    let mut cluster = space.into_cluster();
    cluster.roll_back(&name).unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "s");
    space.deploy("p", PROGRAM);
    space.run("say", r#""third""#);
    follower.wait_for("out", "third\n");
    assert_eq!(follower.last_words(), ["first", "second", "third"]);
}

#[test]
fn followed_logs_say_how_many_lines_were_overwritten() {
    let space = Space::new();
    let burst = "on: { say(_, count) { for (let n = 0; n < count; n++) console.log('entry') } }";
    space.deploy("p", burst);
    space.run("say", "1");
    let mut follower = Follower::start(&space, &[]);
    follower.wait_for("out", "entry\n");
    let signal =
        |it| rustix::process::kill_process(rustix::process::Pid::from_child(&follower.process), it).unwrap();
    signal(rustix::process::Signal::STOP);
    (0..15).for_each(|_| _ = space.run("say", "100"));
    signal(rustix::process::Signal::CONT);
    follower.wait_for("err", "500 of ");
}

#[test]
fn followed_logs_end_when_the_token_expires() {
    let space = Space::new();
    let mut follower = Follower::start(&space, &["--token", &space.token(&["--admin", "--expires", "3s"])]);
    assert_eq!(eventually("its end", || follower.process.try_wait().unwrap()).code(), Some(1));
    assert_contains(follower.text("err"), "the token has expired");
}
