//! Backups in S3.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use serde_json::json;
use tempfile::TempDir;
use tidewell_lab::local::LocalCluster;
use tidewell_model::cluster::Role;

use crate::backups::{new_space, small};
use crate::continuous_backups::{FOLLOW, Follower};
use crate::requests::{Server, response};
use crate::support::{Space, assert_contains, eventually, stderr, stdout};

/// rclone's S3 server, which checks signatures.
struct S3 {
    process: Child,
    url: String,
    folder: TempDir,
}

impl S3 {
    fn start() -> Self {
        let folder = TempDir::new().unwrap();
        fs::create_dir(folder.path().join("bucket")).unwrap();
        let tools = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin");
        let mut process = Command::new("rclone")
            .env("PATH", format!("{tools}:{}", std::env::var("PATH").unwrap()))
            .args(["serve", "s3", "--addr", "127.0.0.1:0", "--auth-key", "key,secret", "--config", ""])
            .arg(folder.path())
            .stderr(Stdio::piped())
            .spawn()
            .expect("`scripts/install-packages test` installs rclone");
        let mut lines = BufReader::new(process.stderr.take().unwrap()).lines().map_while(Result::ok);
        let url = lines
            .find_map(|line| Some(format!("http://{}", line.split_once("http://")?.1.split_once('/')?.0)));
        std::thread::spawn(|| lines.count());
        Self { process, url: url.expect("`rclone serve s3` needs version 1.65 or newer"), folder }
    }

    fn run(&self, space: &Space, line: &str, secret: &str) -> Output {
        run_with_bucket(&self.url, space, line, secret)
    }
}

fn run_with_bucket(url: &str, space: &Space, line: &str, secret: &str) -> Output {
    command_with_bucket(url, space, line, secret).output().unwrap()
}

fn command_with_bucket(url: &str, space: &Space, line: &str, secret: &str) -> Command {
    let mut command = space.command(&Vec::from_iter(line.split(' ')));
    command.envs([("AWS_ENDPOINT", url), ("AWS_ALLOW_HTTP", "true")]);
    command.envs([("AWS_ACCESS_KEY_ID", "key"), ("AWS_SECRET_ACCESS_KEY", secret)]);
    command
}

impl Drop for S3 {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn a_backup_goes_to_s3_and_comes_back() {
    let (s3, old, new) = (S3::start(), new_space(), new_space());
    (0..12)
        .for_each(|number| _ = old.put(&format!("{number}"), json!(format!("{number:x}").repeat(1_000_000))));
    assert_contains(stderr(&s3.run(&old, "backup --to s3://bucket/monday", "wrong")), "403");
    stdout(&s3.run(&old, "backup --to s3://bucket/monday", "secret"));
    let absent = s3.run(&new, "restore --from s3://bucket/tuesday", "secret");
    assert_contains(stderr(&absent), "s3://bucket/tuesday/manifest.json is missing");
    stdout(&s3.run(&new, "restore --from s3://bucket/monday", "secret"));
    assert!(stdout(&s3.run(&new, "export", "secret")) == stdout(&s3.run(&old, "export", "secret")));
}

#[test]
fn a_continuous_backup_goes_on_in_s3_and_deletes_its_old_points_there() {
    let (s3, old, new) = (S3::start(), new_space(), new_space());
    let line = format!("{FOLLOW} --keep 0s --to s3://bucket/live");
    let follow = || Follower::spawn(&mut command_with_bucket(&s3.url, &old, &line, "secret"));
    old.put("a", 1);
    follow().point(0);
    old.put("b", 2);
    let mut follower = follow();
    assert_eq!(follower.point(0)["wholeShards"], 0);
    follower.catch_up();
    let first = s3.folder.path().join("bucket/live/points/0000000001.json");
    eventually("the first point to go", || (!first.exists()).then_some(()));
    drop(follower);
    stdout(&s3.run(&new, "restore --from s3://bucket/live", "secret"));
    assert_eq!([new.doc("a"), new.doc("b")], [1, 2]);
}

#[test]
fn an_upload_has_as_long_as_its_timeout_and_is_then_sent_again() {
    let space = new_space();
    space.put("a", json!(1));
    for file in [".rows", "manifest.json"] {
        let count = move |requests: &[String]| {
            let lines = requests.iter().map(|it| it.lines().next().unwrap());
            lines.filter(|line| line.starts_with("PUT") && line.contains(file)).count()
        };
        let bucket = Server::answering(move |requests| {
            let last = &requests[requests.len() - 1..];
            let status = if last[0].starts_with("GET") { "404 Not Found" } else { "200 OK\r\netag: \"1\"" };
            (count(last) == 0 || count(requests) > 1).then(|| response(status, ""))
        });
        let url = format!("http://{}", bucket.address);
        let mut backup = command_with_bucket(&url, &space, "backup --to s3://bucket/slow", "secret");
        stdout(&backup.env("AWS_TIMEOUT", "3s").output().unwrap());
        assert_eq!(count(&bucket.requests()), 2, "{file}");
    }
}

/// Passes requests on to `s3`. `change` gets each one's first line and its answer, and returns the answer to give.
fn in_front_of(s3: &S3, mut change: impl FnMut(&str, Vec<u8>) -> Vec<u8> + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, behind) = (format!("http://{}", listener.local_addr().unwrap()), s3.url.replace("http://", ""));
    std::thread::spawn(move || {
        for client in listener.incoming() {
            let (mut client, mut server) = (client.unwrap(), TcpStream::connect(&behind).unwrap());
            let (mut request, mut line) = (BufReader::new(client.try_clone().unwrap()), String::new());
            request.read_line(&mut line).unwrap();
            write!(server, "{line}connection: close\r\n").unwrap();
            let (mut onward, mut answer) = (server.try_clone().unwrap(), Vec::new());
            std::thread::spawn(move || std::io::copy(&mut request, &mut onward));
            server.read_to_end(&mut answer).unwrap();
            client.write_all(&change(&line, answer)).and_then(|()| client.shutdown(Shutdown::Write)).ok();
        }
    });
    url
}

#[test]
fn a_backup_and_a_restore_outlast_an_outage() {
    let (s3, old, new) = (S3::start(), new_space(), new_space());
    old.put("a", json!(1));
    for (space, line) in [(&old, "backup --to s3://bucket/b"), (&new, "restore --from s3://bucket/b")] {
        let mut began = None;
        let url = in_front_of(&s3, move |line, answer| {
            let is_down =
                line.contains(".rows") && began.get_or_insert_with(Instant::now).elapsed().as_secs() < 7;
            if is_down { response("503 Slow Down", "") } else { answer }
        });
        let output = run_with_bucket(&url, space, line, "secret");
        stdout(&output);
        assert_contains(String::from_utf8(output.stderr).unwrap(), "Waiting for S3: 127.0.0.1 answers 503");
    }
    assert_eq!(new.doc("a"), 1);
}

#[test]
fn a_backup_and_a_restore_outlast_answers_that_are_cut_short() {
    let (s3, old, new, mut seen) = (S3::start(), new_space(), new_space(), BTreeSet::new());
    let url = in_front_of(&s3, move |line, answer| {
        let is_first = seen.insert(line.to_owned());
        answer[..answer.len() - if is_first { 9 } else { 0 }].to_vec()
    });
    old.put("a", json!(1));
    stdout(&run_with_bucket(&url, &old, "backup --to s3://bucket/b", "secret"));
    stdout(&run_with_bucket(&url, &new, "restore --from s3://bucket/b", "secret"));
    assert_eq!(new.doc("a"), 1);
}

#[test]
fn a_bucket_that_stays_down_or_has_never_answered_ends_a_backup() {
    let space = new_space();
    for (answer, retry_for, complaint) in [
        (response("503 Slow Down", ""), "1s", "503"),
        (Vec::new(), "1h", "127.0.0.1 does not answer"),
        (Vec::new(), "soon", "TIDEWELL_S3_RETRY_FOR must be a duration"),
    ] {
        let url = format!("http://{}", Server::answering(move |_| Some(answer.clone())).address);
        let mut backup = command_with_bucket(&url, &space, "backup --to s3://bucket/b", "secret");
        let said = stderr(&backup.env("TIDEWELL_S3_RETRY_FOR", retry_for).output().unwrap());
        assert_contains(said.lines().last().unwrap(), complaint);
    }
}

#[test]
fn a_role_that_may_not_list_the_bucket_backs_up_and_restores() {
    let (s3, old, new) = (S3::start(), new_space(), new_space());
    let url = in_front_of(&s3, |_, answer| {
        if answer.starts_with(b"HTTP/1.1 404") { response("403 Forbidden", "") } else { answer }
    });
    let run = |space, line| run_with_bucket(&url, space, line, "secret");
    old.put("a", json!(1));
    stdout(&run(&old, "backup --to s3://bucket/b"));
    assert_contains(stderr(&run(&old, "backup --to s3://bucket/b")), "holds a backup already");
    assert_contains(stderr(&run(&new, "restore --from s3://bucket/c")), "c/manifest.json is missing, or");
    stdout(&run(&new, "restore --from s3://bucket/b"));
    assert_eq!(new.doc("a"), 1);
}

/// A bucket that deletes nothing, and answers the first file of rows only after `meanwhile`.
fn bucket_that_waits(meanwhile: impl FnOnce() + Send + 'static) -> Server {
    let meanwhile = Mutex::new(Some(meanwhile));
    Server::answering(move |requests| {
        let line = requests.last().unwrap().lines().next().unwrap();
        if let Some(meanwhile) = meanwhile.lock().unwrap().take_if(|_| line.contains(".rows")) {
            meanwhile();
        }
        let status = match line.split(' ').next().unwrap() {
            "GET" => "404 Not Found",
            "PUT" => "200 OK\r\netag: \"1\"",
            _ => "403 Forbidden",
        };
        Some(response(status, ""))
    })
}

fn begin_backup_of_two_files(space: &Space, bucket: &Server, flags: &[&str]) -> Child {
    (0..12).for_each(|number| _ = space.put(&format!("{number}"), json!("x".repeat(1_000_000))));
    let url = format!("http://{}", bucket.address);
    let mut command = command_with_bucket(&url, space, "backup --to s3://bucket/b", "secret");
    command.args(flags).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn warnings_of(backup: Child) -> String {
    let output = backup.wait_with_output().unwrap();
    assert_contains(stdout(&output), "with 12 documents");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn an_upload_that_outlasts_an_idle_snapshot_ends_no_backup() {
    let mut cluster = LocalCluster::start(small("")).unwrap();
    cluster.kill_all().unwrap();
    cluster.nodes.iter_mut().for_each(|node| node.command.push("--snapshot-idle=5s".into()));
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "team");
    let slow_bucket = || bucket_that_waits(|| std::thread::sleep(Duration::from_secs(8)));
    let unrenewed = begin_backup_of_two_files(&space, &slow_bucket(), &["--renew-every=1h"]);
    assert_contains(warnings_of(unrenewed), "starts again");

    let bucket = slow_bucket();
    let warnings = warnings_of(begin_backup_of_two_files(&space, &bucket, &["--renew-every=1s"]));
    assert!(!warnings.contains("starts again"), "{warnings}");
    assert_eq!(bucket.requests().iter().filter(|request| request.starts_with("PUT")).count(), 3);
}

#[test]
fn a_backup_starts_again_in_a_bucket_that_cannot_delete() {
    let ((uploading, has_begun), (restarted, may_go_on)) = (mpsc::channel(), mpsc::channel());
    let bucket = bucket_that_waits(move || {
        uploading.send(()).unwrap();
        may_go_on.recv().unwrap()
    });
    let space = new_space();
    let backup = begin_backup_of_two_files(&space, &bucket, &[]);
    has_begun.recv_timeout(Duration::from_secs(120)).unwrap();
    let mut cluster = space.into_cluster();
    cluster.restart(&cluster.names(Role::Store)[0]).unwrap();
    let _space = Space::once_ready(cluster, "team");
    restarted.send(()).unwrap();
    let warnings = warnings_of(backup);
    assert_contains(&warnings, "could not be deleted");
    assert!(
        bucket.requests().iter().any(|it| it.starts_with("DELETE")),
        "some providers lack `DeleteObjects`"
    );
    assert_contains(&warnings, "starts again");
}

#[test]
fn a_backup_starts_again_although_no_node_listens_for_a_while() {
    let ((uploading, has_begun), (killed, may_go_on)) = (mpsc::channel(), mpsc::channel());
    let bucket = bucket_that_waits(move || {
        uploading.send(()).unwrap();
        may_go_on.recv().unwrap()
    });
    let space = new_space();
    let mut backup = begin_backup_of_two_files(&space, &bucket, &[]);
    has_begun.recv_timeout(Duration::from_secs(120)).unwrap();
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    killed.send(()).unwrap();
    let warnings = BufReader::new(backup.stderr.as_mut().unwrap()).lines().map_while(Result::ok);
    assert_eq!(warnings.filter(|line| line.contains("starts again")).take(2).count(), 2);
    cluster.restart_killed().unwrap();
    warnings_of(backup);
}

#[test]
fn an_upload_is_sent_again_if_it_stood_still_or_its_signature_has_grown_old() {
    let (s3, space) = (S3::start(), new_space());
    space.put("a", json!(1));
    for (status, code) in
        [("400 Bad", "RequestTimeout"), ("400 Bad", "ExpiredToken"), ("403 No", "RequestTimeTooSkewed")]
    {
        let mut refusal = Some(response(status, format!("<Error><Code>{code}</Code></Error>")));
        let url = in_front_of(&s3, move |line, answer| {
            refusal.take_if(|_| line.contains(".rows")).unwrap_or(answer)
        });
        stdout(&run_with_bucket(&url, &space, &format!("backup --to s3://bucket/{code}"), "secret"));
    }
}

#[test]
fn a_backup_that_cannot_read_its_manifest_back_does_not_deny_that_it_was_made() {
    let (s3, space, mut lost) = (S3::start(), new_space(), false);
    let url = in_front_of(&s3, move |line, answer| match line.starts_with("PUT") {
        false => response("403 Forbidden", ""),
        true if !line.contains("manifest.json") => answer,
        true if std::mem::replace(&mut lost, true) => response("412 Precondition Failed", ""),
        true => Vec::new(),
    });
    space.put("a", json!(1));
    let said = stderr(&run_with_bucket(&url, &space, "backup --to s3://bucket/b", "secret"));
    assert_contains(said, "the place may hold this backup");
    stdout(&s3.run(&space, "restore --space team --from s3://bucket/b", "secret"));
}

#[test]
fn a_bucket_that_demands_a_checksum_takes_a_backup() {
    let bucket = Server::answering(|requests| {
        let request = requests.last().unwrap().to_lowercase();
        let status = match request.split(' ').next().unwrap() {
            "put" if request.contains("\nx-amz-checksum-") => "200 OK\r\netag: \"1\"",
            "put" => "400 Bad Request",
            _ => "404 Not Found",
        };
        Some(response(status, ""))
    });
    warnings_of(begin_backup_of_two_files(&new_space(), &bucket, &[]));
}

#[test]
fn a_follower_clears_up_after_a_failed_point_without_listing_its_earlier_layers() {
    let (s3, space) = (S3::start(), new_space());
    let (sender, listings) = std::sync::mpsc::channel();
    let mut refusal = Some(response("403 Forbidden", ""));
    let url = in_front_of(&s3, move |line, answer| {
        if line.contains("list-type") && line.contains("prefix=live%2Flayers%2F") {
            _ = sender.send(line.to_owned());
        }
        refusal.take_if(|_| line.starts_with("PUT") && line.contains("/layers/")).unwrap_or(answer)
    });
    space.put("a", 1);
    let line = format!("{FOLLOW} --to s3://bucket/live");
    let _follower = Follower::spawn(&mut command_with_bucket(&url, &space, &line, "secret"));
    let first = listings.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    assert_contains(first, "start-after=live%2Flayers%2F0000000001");
}

#[test]
fn a_follower_whose_listing_fails_after_its_first_point_does_not_take_itself_for_a_rival() {
    let (s3, space, mut has_point) = (S3::start(), new_space(), false);
    let mut refusal = Some(response("403 Forbidden", ""));
    let url = in_front_of(&s3, move |line, answer| {
        has_point |= line.starts_with("PUT") && line.contains("/points/");
        refusal.take_if(|_| has_point && line.contains("list-type")).unwrap_or(answer)
    });
    let line = format!("{FOLLOW} --to s3://bucket/live");
    Follower::spawn(&mut command_with_bucket(&url, &space, &line, "secret")).point(1);
}

#[test]
fn keep_erases_the_versions_of_old_files_once_their_locks_have_ended() {
    #[derive(Default)]
    struct Bucket {
        /// Of the deleted files: each one's key, and `data` or `marker`.
        versions: BTreeSet<(String, String)>,
        refusals: usize,
        locks_have_ended: bool,
    }
    let (s3, old, new, bucket) =
        (S3::start(), new_space(), new_space(), Arc::new(Mutex::new(Bucket::default())));
    let shared = bucket.clone();
    let url = in_front_of(&s3, move |line, answer| {
        let (mut bucket, target) = (shared.lock().unwrap(), line.split(' ').nth(1).unwrap());
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let query = BTreeMap::from_iter(form_urlencoded::parse(query.as_bytes()).into_owned());
        let key = path.trim_start_matches("/bucket/").to_owned();
        let reply = |status: &str, body: String| response(&format!("{status}\r\nconnection: close"), body);
        if query.contains_key("versions") {
            let listed = bucket.versions.iter().filter(|(key, _)| key.starts_with(&query["prefix"])).map(|(key, id)| {
                let (tag, is_latest) = if id == "data" { ("Version", false) } else { ("DeleteMarker", true) };
                format!("<{tag}><Key>{key}</Key><VersionId>{id}</VersionId><IsLatest>{is_latest}</IsLatest></{tag}>")
            });
            let listed = String::from_iter(listed);
            return reply("200 OK", format!("<List><IsTruncated>false</IsTruncated>{listed}</List>"));
        }
        match query.get("versionId") {
            Some(id) if id == "data" && !bucket.locks_have_ended => {
                bucket.refusals += 1;
                return reply("403 Forbidden", String::new());
            }
            Some(id) => {
                bucket.versions.remove(&(key.clone(), id.clone()));
                assert!(!bucket.versions.contains(&(key, "data".into())), "a deleted file is back");
            }
            None if line.starts_with("DELETE") => {
                bucket.versions.extend(["data", "marker"].map(|id| (key.clone(), id.into())));
            }
            None => {}
        }
        let end = answer.iter().position(|&byte| byte == b'\n').unwrap() + 1;
        [&answer[..end], b"x-amz-version-id: data\r\n", &answer[end..]].concat()
    });
    old.put("a", 1);
    let line = format!("{FOLLOW} --keep 0s --to s3://bucket/live");
    let follower = Follower::spawn(&mut command_with_bucket(&url, &old, &line, "secret"));
    eventually("a lock to be met", || (bucket.lock().unwrap().refusals > 1).then_some(()));
    let locked = bucket.lock().unwrap().versions.clone();
    assert!(locked.contains(&("live/points/0000000001.json".into(), "marker".into())));
    bucket.lock().unwrap().locks_have_ended = true;
    eventually("the versions to go", || bucket.lock().unwrap().versions.is_disjoint(&locked).then_some(()));
    drop(follower);
    stdout(&s3.run(&new, "restore --from s3://bucket/live", "secret"));
    assert_eq!(new.doc("a"), 1);
}
