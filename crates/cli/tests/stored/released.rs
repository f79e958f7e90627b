//! Releases, and spaces' own settings, as they were stored before those had layers. `write-released` made the archive.

use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{ChangePage, Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options};

use crate::{BINARY, start, unpack};

const ARCHIVE: &str = "6-released";

fn run(cluster: &LocalCluster, args: &[&str]) {
    let output = Command::new(BINARY).args(args).arg("--dir").arg(&cluster.dir).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

async fn settings(client: &Client, space: &str, program: &str, fields: &[&str]) -> Value {
    let request = Request::in_space(Method::GET, space, format_args!("programs/{program}"));
    let shown: Value = client.call(&request).await.unwrap();
    fields.iter().map(|field| shown[field].clone()).collect()
}

/// Also rolls back, which shows whose each setting is.
async fn check_all_is_there(cluster: &LocalCluster) {
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    for (number, senders) in [(2, "hub"), (1, "*")] {
        if number == 1 {
            run(cluster, &["rollback", "--prefix", "t-", "--to", "1"]);
        }
        for (space, b, can) in [("t-own", json!("own"), "read:own/"), ("t-plain", json!(number), "read")] {
            let post = Request::event(space, "p", "config").json(&json!(0)).key(format!("{number}"));
            assert_eq!(client.post_and_wait(&post).await.unwrap().result, json!({ "a": number, "b": b }));
            assert_eq!(
                settings(&client, space, "q", &["can", "acceptFrom"]).await,
                json!([[can], [senders]])
            );
        }
    }
    assert_eq!(settings(&client, "t-own", "r", &["can", "paused"]).await, json!([["read:own/"], true]));
    assert_eq!(settings(&client, "t-plain", "r", &["can", "paused"]).await, json!([["read"], null]));

    let listed: Value = client.call(&Request::get("/v1/releases?prefix=t-")).await.unwrap();
    assert_eq!((&listed["secrets"], listed["releases"].as_array().unwrap().len()), (&json!(["key"]), 2));
    let (mut cursor, mut notes) = (String::new(), Vec::new());
    until("the feed's state", async || {
        let page: ChangePage = client.call(&Request::changes("all", &cursor, Duration::ZERO, "")).await?;
        notes.extend(page.changes.into_iter().filter_map(|it| Some(it.value?.to_string())));
        cursor = page.next;
        Ok(!page.more)
    })
    .await
    .unwrap();
    notes.sort();
    assert_eq!(notes, [r#""t-own""#, r#""t-plain""#]);
}

#[tokio::test]
async fn releases_of_format_6_open_whole_before_and_after_finalize_and_so_does_a_space_that_is_restored() {
    for finalizes in [false, true] {
        let dir = unpack(ARCHIVE);
        let (cluster, backup) = (start(Some(&dir)), dir.path().join("backup"));
        finalizes.then(|| run(&cluster, &["cluster", "finalize"]));
        run(&cluster, &["programs", "--space", "t-own", "set", "q", "--cpu-ms", "50"]);
        run(&cluster, &["restore", "--space", "t-own", "--from", backup.to_str().unwrap()]);
        check_all_is_there(&cluster).await;
    }
}

#[tokio::test]
async fn a_backup_with_releases_of_format_6_restores_whole() {
    let dir = unpack(ARCHIVE);
    let flags = vec!["--old-secret-file".into(), dir.path().join("secret").to_str().unwrap().into()];
    let options = Options { binary: Some(BINARY.into()), executors: 1, flags, ..Options::default() };
    let cluster = LocalCluster::start(options).unwrap();
    run(&cluster, &["restore", "--from", dir.path().join("backup").to_str().unwrap()]);
    check_all_is_there(&cluster).await;
}

#[tokio::test]
async fn a_space_from_after_finalizing_is_refused_before_anything_of_an_earlier_cluster_changes() {
    let [later, earlier] = [ARCHIVE; 2].map(unpack);
    let (cluster, backup) = (start(Some(&later)), later.path().join("later"));
    let backup = backup.to_str().unwrap();
    run(&cluster, &["cluster", "finalize"]);
    run(&cluster, &["programs", "--space", "t-own", "set", "q", "--cpu-ms", "50"]);
    run(&cluster, &["put", "--space", "t-own", "later", "1"]);
    run(&cluster, &["backup", "--to", backup]);
    drop(cluster);

    let cluster = start(Some(&earlier));
    let mut restore = Command::new(BINARY);
    restore.args(["restore", "--space", "t-own", "--from", backup, "--dir"]).arg(&cluster.dir);
    let said = String::from_utf8(restore.output().unwrap().stderr).unwrap();
    assert!(said.contains("nothing was restored") && said.contains("was saved at version 7"), "{said}");
    check_all_is_there(&cluster).await;
}
