//! `tidewell backup --follow` and `restore --at`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_lab::local::{LocalCluster, Options};
use tidewell_model::backup::{PutBack, RestoreStep};
use tidewell_model::cluster::Role;

use crate::backups::{PROGRAM, back_up, new_space, run};
use crate::clocks::{set_clock, wrong_clock};
use crate::failed_restores::in_front_of;
use crate::put_back::take_step;
use crate::releases::{project, release, tenant, version};
use crate::requests::{Server, response};
use crate::support::{BINARY, Space, assert_contains, eventually, options, stderr, stdout};

pub const FOLLOW: &str = "backup --follow --json --every 200ms";

pub struct Follower {
    process: Child,
    folder: TempDir,
}

impl Follower {
    pub fn spawn(command: &mut Command) -> Self {
        let folder = TempDir::new().unwrap();
        let [out, err] = ["out", "err"].map(|name| File::create(folder.path().join(name)).unwrap());
        Self { process: command.stdout(out).stderr(err).spawn().unwrap(), folder }
    }

    fn start(space: &Space, place: &TempDir, more: &[&str]) -> Self {
        Self::spawn(
            space.command(&Vec::from_iter(FOLLOW.split(' '))).args(more).arg("--to").arg(place.path()),
        )
    }

    fn text(&self, file: &str) -> String {
        fs::read_to_string(self.folder.path().join(file)).unwrap()
    }

    fn points(&self) -> Vec<Value> {
        self.text("out").lines().map_while(|line| serde_json::from_str(line).ok()).collect()
    }

    fn has_ended(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    /// Counted from 0.
    #[track_caller]
    pub fn point(&mut self, at: usize) -> Value {
        eventually("a point", || {
            assert!(!self.has_ended(), "it has ended: {}", self.text("err"));
            self.points().into_iter().nth(at)
        })
    }

    /// The time of a point that is cut after this call has begun.
    #[track_caller]
    pub fn catch_up(&mut self) -> String {
        time_of(&self.point(self.points().len() + 1))
    }

    fn last_words(&mut self) -> String {
        eventually("the follower to end", || self.has_ended().then_some(()));
        assert!(!self.process.wait().unwrap().success());
        self.text("err")
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn time_of(point: &Value) -> String {
    point["takenAt"].as_str().unwrap().into()
}

/// Runs a follower for one point, and kills it.
fn add_point(space: &Space, place: &TempDir) -> Value {
    add_point_with(space, place, &[])
}

fn add_point_with(space: &Space, place: &TempDir, variables: &[(&str, &str)]) -> Value {
    let mut command = space.command(&["backup", "--follow", "--json", "--every", "1h"]);
    Follower::spawn(command.arg("--to").arg(place.path()).envs(variables.iter().copied())).point(0)
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let all = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    all.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

fn exported(space: &Space) -> String {
    stdout(&space.command(&["export"]).output().unwrap())
}

fn beside(space: &Space, name: &str) -> Space {
    Space::on(space.cluster.clone(), name)
}

#[test]
fn a_follower_goes_on_after_its_crash_and_any_of_its_points_can_be_restored() {
    let (old, place) = (new_space(), TempDir::new().unwrap());
    let add = |space: &Space, item: &str| {
        let (path, key) = ("POST programs/p/streams/add?wait=90", [("idempotency-key", item)]);
        space.send_with(path, &key, json!(item).to_string()).is(200)
    };
    (0..12).for_each(|number| _ = old.put(&format!("large/{number}"), json!("x".repeat(1_000_000))));
    let first = add_point(&old, &place);
    assert_eq!(first["wholeShards"], first["shards"]);

    old.deploy("p", PROGRAM);
    let kept = add(&old, "kept");
    old.run("later", 3_600_000);
    old.delete("docs/large/3").is(200);
    beside(&old, "neighbour").put("doc", 1);
    let (second, before_mistake) = (add_point(&old, &place), exported(&old));
    assert!(second["wholeShards"] == 0 && second["bytes"].as_u64() < Some(100_000), "{second}");

    (4..12).for_each(|number| _ = old.delete(&format!("docs/large/{number}")).is(200));
    add(&old, "mistake");
    beside(&old, "neighbour").put("doc", 2);
    add_point(&old, &place);
    let new = new_space();
    assert_contains(stdout(&run(&new, "restore --from", place.path())), "2 spaces with 5 documents");
    assert!(exported(&new) == exported(&old));
    assert_eq!((add(&new, "kept"), new.doc("@p/count")), (kept, json!(2)));

    let timer = old.get("timers").is(200)["timers"][0]["id"].take();
    old.delete(&format!("timers/{}", timer.as_str().unwrap())).is(200);
    let printed =
        stdout(&run(&old, &format!("restore --space team --at {} --from", time_of(&second)), place.path()));
    assert_contains(printed, "Not run: a delayed send");
    assert!(exported(&old) == before_mistake);
    assert_eq!(beside(&old, "neighbour").doc("doc"), 2);
    let too_early = stderr(&run(&old, "restore --space team --at 2020-01-01T00:00Z --from", place.path()));
    assert_contains(too_early, &format!("its earliest is {}", time_of(&first)));
    eventually("the metric", || {
        std::io::read_to_string(old.stream(0, "/metrics"))
            .unwrap()
            .contains("\ntidewell_backup_age_seconds ")
            .then_some(())
    });
}

#[test]
fn only_changes_are_read_through_restarts_splits_and_moves() {
    let (mut cluster, place) = (LocalCluster::start(options("")).unwrap(), TempDir::new().unwrap());
    // Such edits are logged as deltas.
    let value = |round: usize| json!([Vec::from_iter(0..500), round]);
    let names = Vec::from_iter((0..30).map(|n| format!("s{n}")));
    let troubles: [fn(&mut LocalCluster); 4] = [
        |_| {},
        |cluster| cluster.restart(&cluster.nodes[0].name.clone()).unwrap(),
        |cluster| cluster.kill_all().and_then(|()| cluster.restart_killed()).unwrap(),
        // Four stores would make do with the shards that three have.
        |cluster| (0..2).for_each(|_| _ = cluster.add(Role::Both).unwrap()),
    ];
    let mut points = Vec::new();
    for (round, trouble) in troubles.into_iter().enumerate() {
        let write = |space: &Space, edit| {
            for space in names.iter().map(|name| beside(space, name)) {
                space
                    .send("POST commit", json!({ "set": { "edited": value(edit), format!("d{edit}"): 1 } }))
                    .is(200);
            }
        };
        let space = Space::once_ready(cluster, "team");
        write(&space, 2 * round);
        cluster = space.into_cluster();
        trouble(&mut cluster);
        let space = Space::once_ready(cluster, "team");
        eventually("the shards to settle", || {
            let status = space.get("/v1/cluster").is(200);
            let has_grown =
                || status["nodes"][3]["leads"] != 0 && status["shards"].as_u64() > Value::as_u64(&points[2]);
            (status["changing"] == 0 && (round < 3 || has_grown())).then_some(())
        });
        write(&space, 2 * round + 1);
        let point = add_point(&space, &place);
        assert!(round == 0 || point["wholeShards"] == 0, "{point} in round {round}");
        points.push(point["shards"].clone());
        cluster = space.into_cluster();
    }
    drop(cluster);
    let new = new_space();
    assert_contains(stdout(&run(&new, "restore --from", place.path())), "30 spaces with 270 documents");
    names.iter().for_each(|name| assert_eq!(beside(&new, name).doc("edited"), value(7)));
}

#[test]
fn a_log_of_another_history_is_not_taken_for_the_one_that_was_followed() {
    let mut cluster = LocalCluster::start(Options { stores: 1, ..options("") }).unwrap();
    let (store, place) = (cluster.nodes[0].name.clone(), TempDir::new().unwrap());
    cluster.save(&store).unwrap();
    // Both begin alike, and the second gets further.
    for (history, writes) in [("lost", 3), ("kept", 40)] {
        cluster.roll_back(&store).and_then(|()| cluster.restart_killed()).unwrap();
        let space = Space::once_ready(cluster, "team");
        (0..writes).for_each(|number| _ = space.put(&format!("{history}/{number}"), number));
        assert_ne!(add_point(&space, &place)["wholeShards"], 0);
        cluster = space.into_cluster();
    }
    let new = new_space();
    stdout(&run(&new, "restore --from", place.path()));
    assert_eq!(exported(&new), exported(&Space::once_ready(cluster, "team")));
}

#[test]
fn points_go_by_the_clusters_time_if_the_commands_clock_is_wrong() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    for error in ["-30d", "+30d"] {
        let before = SystemTime::now();
        let point = add_point_with(&space, &place, &wrong_clock(error));
        let (taken_at, hour) =
            (humantime::parse_rfc3339(&time_of(&point)).unwrap(), Duration::from_secs(3_600));
        assert!((before - hour..SystemTime::now() + hour).contains(&taken_at), "{point}");
    }
}

#[test]
fn a_follower_that_starts_in_an_outage_waits_for_the_cluster() {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("") }).unwrap();
    let (space, place) = (Space::once_ready(cluster, "team"), TempDir::new().unwrap());
    let mut command = space.command(&Vec::from_iter(FOLLOW.split(' ')));
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    let mut follower = Follower::spawn(command.arg("--to").arg(place.path()));
    eventually("its complaint", || follower.text("err").contains('\n').then_some(()));
    cluster.restart_killed().unwrap();
    follower.point(0);
}

#[test]
fn a_follower_does_not_wait_for_a_cluster_of_another_version() {
    let node = Server::answering(|_| Some(response("200 OK", r#"{"status":"ok"}"#)));
    let (url, place) = (format!("http://{}", node.address), TempDir::new().unwrap());
    let mut command = Command::new(BINARY);
    command.args(FOLLOW.split(' ')).args(["--url", &url, "--token", "any", "--to"]).arg(place.path());
    assert_contains(Follower::spawn(&mut command).last_words(), "command of the cluster's own version");
}

#[test]
fn a_follower_takes_points_from_a_node_of_the_release_before() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    let health = response("200 OK", r#"{"status":"ok","version":"0.4.0"}"#);
    let url = in_front_of(&space, move |head| head.starts_with("GET /healthz").then(|| health.clone()));
    Follower::start(&space, &place, &["--url", &url, "--token", &space.cluster.token]).point(1);
}

#[test]
fn a_space_is_restored_although_its_point_is_deleted_meanwhile() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    (0..10).for_each(|number| _ = space.put(&format!("large/{number}"), json!("x".repeat(1_000_000))));
    let saved = exported(&space);
    add_point(&space, &place);
    space.put("large/9", 1);
    let layers = place.path().join("layers");
    let url = in_front_of(&space, move |_| fs::remove_dir_all(&layers).ok().and(None));
    stdout(&run(
        &space,
        &format!("restore --space team --url {url} --token {} --from", space.cluster.token),
        place.path(),
    ));
    assert!(exported(&space) == saved && !place.path().join("layers").exists());
}

#[test]
fn a_place_takes_one_follower_of_one_cluster() {
    let (space, other, place) = (new_space(), new_space(), TempDir::new().unwrap());
    let mut followers = [(); 2].map(|()| Follower::start(&space, &place, &[]));
    let loser = eventually("one to give way", || followers.iter_mut().position(Follower::has_ended));
    assert_contains(followers[loser].last_words(), "another `backup --follow` writes to");
    space.put("doc", 1);
    followers[1 - loser].catch_up();
    drop(followers);
    assert_contains(Follower::start(&other, &place, &[]).last_words(), "the backup of another cluster");
    assert_contains(stderr(&run(&space, "backup --to", place.path())), "holds a backup already");
    let single = back_up(&space);
    assert_contains(Follower::start(&space, &single, &[]).last_words(), "holds a single backup");
    assert_contains(
        stderr(&run(&other, "restore --at 2020-01-01T00:00Z --from", single.path())),
        "holds one backup",
    );
    stdout(&run(&other, "restore --from", place.path()));
    assert_eq!(other.doc("doc"), 1);
}

#[test]
fn a_follower_that_was_paused_for_longer_than_points_are_kept_spoils_nothing() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    space.put("doc", 1);
    let mut paused = Follower::start(&space, &place, &["--keep", "0s"]);
    paused.point(0);
    kill_process(Pid::from_child(&paused.process), Signal::STOP).unwrap();
    let mut heir = Follower::start(&space, &place, &["--keep", "0s"]);
    heir.point(0);
    let taken = files_in(&place.path().join("points")).pop().unwrap();
    space.put("doc", 2);
    heir.catch_up();
    eventually("old points to go", || {
        (files_in(&place.path().join("points")).first() > Some(&taken)).then_some(())
    });
    kill_process(Pid::from_child(&paused.process), Signal::CONT).unwrap();
    assert_contains(paused.last_words(), "has taken over");
    heir.catch_up();
    drop(heir);
    space.put("doc", 3);
    stdout(&run(&space, "restore --space team --from", place.path()));
    assert_eq!(space.doc("doc"), 2);
}

#[test]
fn a_damaged_or_missing_piece_is_named_and_the_follower_takes_all_anew() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    let times = [1, 2, 3].map(|round| {
        space.put("doc", round);
        time_of(&add_point(&space, &place))
    });
    space.put("doc", 4);
    let restore = |at: &str| run(&space, &format!("restore --space team --at {at} --from"), place.path());
    let mut files = files_in(place.path());
    let unneeded = ["0000000003", "0000000001.json", "manifest.json"];
    files.retain(|file| !unneeded.iter().any(|part| file.to_str().unwrap().contains(part)));
    assert_eq!(files.len(), 5, "two layers of two files, and the point");
    for file in &files {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
            let message = stderr(&restore(&times[1]));
            assert_contains(&message, "nothing was restored");
            assert_contains(&message, file.to_str().unwrap());
        }
        fs::write(file, whole).unwrap();
    }
    assert_eq!(space.doc("doc"), 4);

    fs::remove_file(&files[2]).unwrap();
    let point = add_point(&space, &place);
    assert_eq!(point["wholeShards"], point["shards"]);
    fs::remove_file(place.path().join("manifest.json")).unwrap();
    for (at, value) in [(&times[0], 1), (&time_of(&point), 4)] {
        stdout(&restore(at));
        assert_eq!(space.doc("doc"), value);
    }
}

#[test]
fn old_points_and_their_files_go_and_every_kept_point_restores() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    let mut written = 0;
    let mut write = || {
        written += 1;
        space.send("POST commit", json!({ "set": { format!("d/{written}"): 1, "count": written } })).is(200);
    };
    write();
    let mut follower = Follower::start(&space, &place, &["--keep", "2s"]);
    let first = time_of(&follower.point(0));
    let base = files_in(&place.path().join("layers")).remove(0);
    eventually("the first layer to be merged and deleted", || {
        write();
        (!base.exists()).then_some(())
    });
    drop(follower);
    let mut points = files_in(&place.path().join("points"));
    points.retain(|file| file.extension().unwrap() == "json");
    let read = |file| time_of(&serde_json::from_slice::<Value>(&fs::read(file).unwrap()).unwrap()["backup"]);
    let times = Vec::from_iter(points.iter().map(read));
    let [oldest, latest] =
        [&times[0], &times[times.len() - 1]].map(|it| humantime::parse_rfc3339(it).unwrap());
    assert!(latest.duration_since(oldest).unwrap().as_secs() >= 2, "{times:?}");
    let restore =
        |at: &str| run(&space, &format!("restore --json --space team --at {at} --from"), place.path());
    let counts = Vec::from_iter(times.iter().map(|at| {
        let restored: Value = serde_json::from_str(&stdout(&restore(at))).unwrap();
        let count = space.doc("count").as_u64().unwrap();
        assert_eq!(restored["documents"], count + 1);
        count
    }));
    assert!(counts.is_sorted(), "{counts:?}");
    assert_contains(stderr(&restore(&first)), "has no point at or before");
}

#[test]
fn points_go_on_while_a_space_is_half_restored_and_have_it_closed() {
    let (old, place) = (new_space(), TempDir::new().unwrap());
    old.put("doc", 1);
    let single = back_up(&old);
    take_step(&old, 1, "team", RestoreStep::PutBack(PutBack::Close));
    beside(&old, "neighbour").put("doc", 2);
    add_point(&old, &place);
    assert_contains(
        stderr(&run(&old, "restore --space team --from", place.path())),
        "was itself being restored",
    );
    let new = new_space();
    let output = run(&new, "restore --from", place.path());
    assert_contains(stdout(&output) + str::from_utf8(&output.stderr).unwrap(), "is closed until");
    assert_eq!(
        (&new.get("").is(200)["restoring"], beside(&new, "neighbour").doc("doc")),
        (&json!(true), json!(2))
    );
    stdout(&run(&new, "restore --space team --from", single.path()));
    assert_eq!(new.doc("doc"), 1);
}

#[test]
fn a_flipped_bit_in_a_points_format_is_damage_like_any_other() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    space.put("doc", 1);
    add_point(&space, &place);
    let file = files_in(&place.path().join("points")).pop().unwrap();
    let spoiled = fs::read_to_string(&file).unwrap().replace(r#""format": 4"#, r#""format": 6"#);
    assert_contains(&spoiled, r#""format": 6"#);
    fs::write(file, spoiled).unwrap();
    add_point(&space, &place);
    stdout(&run(&space, "restore --space team --from", place.path()));
}

#[test]
fn a_wrong_byte_in_a_needed_file_is_found_at_the_start_and_later() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    let spoil_newest_layer = || {
        let file = files_in(&place.path().join("layers"))
            .into_iter()
            .rfind(|it| it.ends_with("000000.rows"))
            .unwrap();
        let mut bytes = fs::read(&file).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(file, bytes).unwrap();
    };
    let wait_for_whole_point = |follower: Follower| {
        eventually("a whole point", || {
            follower.points().into_iter().find(|it| it["wholeShards"] == it["shards"])
        });
        assert_contains(follower.text("err"), "000000.rows");
        drop(follower);
        stdout(&run(&space, "restore --space team --from", place.path()));
    };
    space.put("doc", 1);
    add_point(&space, &place);
    spoil_newest_layer();
    wait_for_whole_point(Follower::start(&space, &place, &[]));
    let mut follower = Follower::start(&space, &place, &["--keep", "4s"]);
    follower.point(2);
    spoil_newest_layer();
    wait_for_whole_point(follower);
}

#[test]
fn a_lost_manifest_is_written_again_but_only_for_the_cluster_of_the_points() {
    let (space, other, place) = (new_space(), new_space(), TempDir::new().unwrap());
    let manifest = place.path().join("manifest.json");
    space.put("doc", 1);
    add_point(&space, &place);
    fs::remove_file(&manifest).unwrap();
    assert_contains(Follower::start(&other, &place, &[]).last_words(), "may be another cluster's");
    assert_contains(stderr(&run(&other, "backup --to", place.path())), "holds a continuous backup");
    let mut follower = Follower::start(&space, &place, &[]);
    follower.point(0);
    fs::remove_file(&manifest).unwrap();
    follower.catch_up();
    assert!(manifest.exists());
}

#[test]
fn a_follower_adds_nothing_to_a_place_that_has_gone_to_another_cluster() {
    let (old, new, place, aside) =
        (new_space(), new_space(), TempDir::new().unwrap(), TempDir::new().unwrap());
    old.put("doc", 1);
    let mut follower = Follower::start(&old, &place, &["--keep", "0s"]);
    follower.point(3);
    let mut cluster = old.into_cluster();
    cluster.kill_all().unwrap();
    eventually("its complaint", || follower.text("err").contains("nothing listens").then_some(()));
    fs::rename(&place, aside.path().join("old")).unwrap();
    new.put("doc", 2);
    let times = [(); 2].map(|()| time_of(&add_point(&new, &place)));
    cluster.restart_killed().unwrap();
    assert_contains(follower.last_words(), "the backup of another cluster");
    for at in [String::new(), format!(" --at {}", times[0])] {
        new.put("doc", 3);
        stdout(&run(&new, &format!("restore --space team{at} --from"), place.path()));
        assert_eq!(new.doc("doc"), 2);
    }
}

#[test]
fn old_points_and_half_written_files_go_although_no_point_can_be_written() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    space.put("doc", 1);
    (0..3).for_each(|_| _ = add_point(&space, &place));
    let left = place.path().join("layers/0000000002-00000000");
    fs::create_dir(&left).and_then(|()| fs::write(left.join("000000.rows#1"), "half")).unwrap();
    fs::create_dir(place.path().join("points/0000000004.json")).unwrap();
    let follower = Follower::start(&space, &place, &["--keep", "0s"]);
    eventually("the half-written file to go", || (!left.exists()).then_some(()));
    assert!(!place.path().join("points/0000000002.json").exists() && follower.points().is_empty());
}

/// Runs a follower under each of these errors of all nodes' clocks. Gives the days by which its points were ahead.
fn days_ahead_under<const N: usize>(errors: [&str; N]) -> [u64; N] {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    let mut token = Command::new(BINARY);
    token.args(["token", "--admin", "--expires", "365d", "--dir"]).arg(&space.cluster.dir);
    let token = stdout(&token.output().unwrap());
    let commands = Vec::from_iter(space.cluster.nodes.iter().map(|node| node.command.clone()));
    let mut command = space.command(&Vec::from_iter(FOLLOW.split(' ')));
    command.args(["--keep", "7d", "--token", token.trim(), "--to"]).arg(place.path());
    space.put("doc", 1);
    let mut cluster = space.into_cluster();
    let times = errors.map(|error| {
        if error == "-1d" {
            // The place has had that clock too.
            let points = fs::read_dir(place.path().join("points")).unwrap().map(|it| it.unwrap().path());
            let last = points.filter(|it| it.extension().is_some_and(|it| it == "json")).max().unwrap();
            let written_at = SystemTime::now() - Duration::from_secs(86_400);
            fs::File::open(last).unwrap().set_modified(written_at).unwrap();
        }
        cluster.kill_all().unwrap();
        for (node, command) in cluster.nodes.iter_mut().zip(&commands) {
            let faked = wrong_clock(error).map(|(name, value)| format!("{name}={value}"));
            node.command = [&["env".into()], &faked[..], command].concat();
        }
        cluster.restart_killed().unwrap();
        let mut follower = Follower::spawn(&mut command);
        [0, 10].map(|at| time_of(&follower.point(at)))
    });
    let oldest = fs::read(place.path().join("points/0000000001.json")).unwrap();
    let first = &time_of(&serde_json::from_slice::<Value>(&oldest).unwrap()["backup"]);
    assert_eq!(*first == times[0][0], errors[0] == "+0", "{first}");
    let space = Space::once_ready(cluster, "team");
    let printed = stdout(&run(&space, &format!("restore --space team --at {first} --from"), place.path()));
    assert_contains(printed, &format!("as of {first}"));
    times.map(|[_, last]| {
        let time = humantime::parse_rfc3339(&last).unwrap() + Duration::from_secs(3_600);
        time.duration_since(SystemTime::now()).unwrap().as_secs() / 86_400
    })
}

#[test]
fn a_leap_of_all_clocks_deletes_no_point_and_leaves_no_date_ahead() {
    assert_eq!(days_ahead_under(["+0", "+30d", "+0"]), [0, 30, 0]);
}

#[test]
fn a_backup_that_begins_while_all_clocks_are_ahead_does_not_keep_their_date() {
    assert_eq!(days_ahead_under(["+30d", "+0"]), [30, 0]);
}

#[test]
fn a_clock_that_falls_behind_in_the_cluster_and_the_place_changes_no_date() {
    assert_eq!(days_ahead_under(["+0", "-1d"]), [0, 0]);
}

#[test]
fn points_that_begin_beside_a_dead_machine_and_a_wrong_clock_get_their_true_dates_later() {
    let (mut cluster, place) = (LocalCluster::start(options("")).unwrap(), TempDir::new().unwrap());
    set_clock(&mut cluster, 0, "+30m");
    let space = Space::once_ready(cluster, "team");
    let token = space.token(&["--admin", "--expires", "100h"]);
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    let third = cluster.nodes.pop().unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "team");
    eventually("the warning", || space.cluster.logs().contains("clocks disagree").then_some(()));
    let restored = |space: &Space, at: &str| {
        stdout(&run(space, &format!("restore --space team --token {token} {at}--from"), place.path()));
        space.doc("doc")
    };

    space.put("doc", 1);
    let mut follower = Follower::start(&space, &place, &["--token", &token]);
    let count = || files_in(&place.path().join("points")).len();
    let await_points = |wanted| eventually("points", || (count() >= wanted).then_some(()));
    await_points(3);
    let between = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    await_points(count() + 3);
    space.put("doc", 2);
    await_points(count() + 3);
    assert_eq!(follower.points(), [Value::Null; 0]);
    assert_contains(follower.text("err"), "time is unknown");
    let during = SystemTime::now();

    let mut cluster = space.into_cluster();
    cluster.nodes.push(third);
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "team");
    let first = time_of(&follower.point(0));
    assert!(humantime::parse_rfc3339(&first).unwrap() < during, "{first}");
    drop(follower);
    assert_eq!(restored(&space, ""), 2);
    assert_eq!(restored(&space, &format!("--at {between} ")), 1);
    assert_eq!(restored(&space, &format!("--at {first} ")), 1);
}

#[test]
fn a_follower_gives_way_to_one_that_has_begun_anew_in_its_emptied_place() {
    let (space, place, aside) = (new_space(), TempDir::new().unwrap(), TempDir::new().unwrap());
    space.put("doc", 1);
    let mut paused = Follower::start(&space, &place, &[]);
    paused.point(3);
    kill_process(Pid::from_child(&paused.process), Signal::STOP).unwrap();
    fs::rename(&place, aside.path().join("old")).unwrap();
    space.put("doc", 2);
    let latest = time_of(&add_point(&space, &place));
    kill_process(Pid::from_child(&paused.process), Signal::CONT).unwrap();
    assert_contains(paused.last_words(), "has taken over");
    assert_contains(stdout(&run(&space, "restore --space team --from", place.path())), &latest);
}

#[test]
fn old_points_go_while_a_points_own_file_cannot_be_written() {
    let (space, place) = (new_space(), TempDir::new().unwrap());
    (0..3).for_each(|_| _ = add_point(&space, &place));
    let points = place.path().join("points");
    let obstacle = points.join("0000000004.json");
    fs::create_dir(&obstacle).unwrap();
    let mut follower = Follower::start(&space, &place, &["--keep", "3s"]);
    eventually("the old points to go", || {
        (files_in(&points) == [points.join("0000000003.json")]).then_some(())
    });
    fs::remove_dir(obstacle).unwrap();
    follower.catch_up();
}

#[test]
fn each_point_has_the_releases_of_its_time() {
    let (old, place) = (new_space(), TempDir::new().unwrap());
    tenant(&old, 0).put("doc", 1);
    add_point(&old, &place);
    release(&old, project(1));
    let first = add_point(&old, &place);
    release(&old, project(2));
    add_point(&old, &place);
    for (at, wanted) in [(format!("--at {} ", time_of(&first)), 1), (String::new(), 2)] {
        let new = new_space();
        stdout(&run(&new, &format!("restore {at}--from"), place.path()));
        assert_eq!(version(&tenant(&new, 0)), wanted);
        assert_eq!(version(&tenant(&new, "born").present_tenant()), wanted);
    }
}
