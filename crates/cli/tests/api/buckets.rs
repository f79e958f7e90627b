//! Backups in S3.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use tidewell_model::cluster::Role;

use crate::backups::new_space;
use crate::requests::{Server, response};
use crate::support::{Space, assert_contains, stderr, stdout};

/// rclone's S3 server, which checks signatures.
struct S3 {
    process: Child,
    url: String,
    _folder: TempDir,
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
        Self { process, url: url.expect("`rclone serve s3` needs version 1.65 or newer"), _folder: folder }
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
fn an_upload_that_takes_over_half_a_minute_is_not_cut_off() {
    let is_of_rows = |request: &String| request.lines().next().unwrap().contains(".rows");
    let bucket = Server::answering(move |requests| {
        let request = requests.last().unwrap();
        if is_of_rows(request) {
            std::thread::sleep(Duration::from_secs(33));
        }
        Some(response(if request.starts_with("GET") { "404 Not Found" } else { "200 OK\r\netag: \"1\"" }, ""))
    });
    let (url, space) = (format!("http://{}", bucket.address), new_space());
    space.put("a", json!(1));
    stdout(&run_with_bucket(&url, &space, "backup --to s3://bucket/slow", "secret"));
    assert_eq!(bucket.requests().into_iter().filter(is_of_rows).count(), 1);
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

fn begin_backup_of_two_files(space: &Space, bucket: &Server) -> Child {
    (0..12).for_each(|number| _ = space.put(&format!("{number}"), json!("x".repeat(1_000_000))));
    let url = format!("http://{}", bucket.address);
    let mut command = command_with_bucket(&url, space, "backup --to s3://bucket/b", "secret");
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn warnings_of(backup: Child) -> String {
    let output = backup.wait_with_output().unwrap();
    assert_contains(stdout(&output), "with 12 documents");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn an_upload_that_outlasts_an_idle_snapshot_ends_no_backup() {
    let (bucket, space) = (bucket_that_waits(|| std::thread::sleep(Duration::from_secs(130))), new_space());
    let warnings = warnings_of(begin_backup_of_two_files(&space, &bucket));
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
    let backup = begin_backup_of_two_files(&space, &bucket);
    has_begun.recv_timeout(Duration::from_secs(120)).unwrap();
    let mut cluster = space.into_cluster();
    cluster.restart(&cluster.names(Role::Store)[0]).unwrap();
    let _space = Space::once_ready(cluster, "team");
    restarted.send(()).unwrap();
    let warnings = warnings_of(backup);
    assert_contains(&warnings, "could not be deleted");
    assert_contains(&warnings, "starts again");
}
