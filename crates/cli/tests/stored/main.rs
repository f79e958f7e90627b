//! Data that a released version wrote must open, whole, in every later one. `write` made the archives.

mod deleted;
mod released;

use std::fmt::Display;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_lab::chaos::{end_load_faults, until};
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options, folder};

const BINARY: &str = env!("CARGO_BIN_EXE_tidewell");

fn unpack(format: impl Display) -> TempDir {
    let dir = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/stored/format-{format}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive]).current_dir(&dir).status().unwrap().success());
    dir
}

fn start(dir: Option<&TempDir>) -> LocalCluster {
    let (binary, dir) = (Some(BINARY.into()), dir.map(|dir| dir.path().into()));
    LocalCluster::start(Options {
        binary,
        dir,
        executors: 1,
        flags: vec!["--allow-faults".into()],
        ..Options::default()
    })
    .unwrap()
}

#[tokio::test]
async fn a_folder_of_format_1_opens_whole() {
    let dir = unpack(1);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_2_opens_whole() {
    let dir = unpack(2);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_3_opens_whole() {
    let dir = unpack(3);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_4_opens_whole() {
    let dir = unpack(4);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_5_opens_whole() {
    let dir = unpack(5);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_6_opens_whole() {
    let dir = unpack(6);
    check_all_is_there(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_folder_of_format_6_is_whole_once_it_is_finalized() {
    let dir = unpack(6);
    let cluster = start(Some(&dir));
    let output =
        Command::new(BINARY).args(["cluster", "finalize", "--dir"]).arg(&cluster.dir).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), "The cluster now has version 7.\n");
    check_all_is_there(&cluster).await;
}

#[tokio::test]
async fn fences_of_format_3_stop_the_lost_folders_and_not_those_that_started_empty() {
    let dir = unpack("3-fences");
    let options = Options { binary: Some(BINARY.into()), dir: Some(dir.path().into()), ..Options::default() };
    let mut cluster = LocalCluster::start(options).unwrap();
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    until("three copies", async || Ok(client.cluster().await?.is_settled())).await.unwrap();
    assert_eq!(client.get("shop", "note").await.unwrap(), "kept");
    cluster.check_health().unwrap();
    for (store, lost) in [("node-3", "unaware"), ("node-2", "fenced")] {
        cluster.kill(store).unwrap();
        folder::mirror(&dir.path().join(lost), &cluster.node(store).data).unwrap();
        cluster.restart(store).unwrap();
        until("the store to stop", async || Ok(!cluster.is_running(store))).await.unwrap();
        let said = std::fs::read_to_string(cluster.log_path(store)).unwrap();
        assert!(said.contains("error: this store was named as lost"), "{said}");
    }
}

#[tokio::test]
async fn a_backup_of_format_2_restores_whole() {
    restores_whole(2).await;
}

#[tokio::test]
async fn a_backup_of_format_3_restores_whole() {
    restores_whole(3).await;
}

#[tokio::test]
async fn a_backup_of_format_4_restores_whole() {
    restores_whole(4).await;
}

#[tokio::test]
async fn a_backup_of_format_5_restores_whole() {
    restores_whole(5).await;
}

#[tokio::test]
async fn a_backup_of_format_6_restores_whole() {
    restores_whole(6).await;
}

#[tokio::test]
async fn a_continuous_backup_of_format_5_restores_whole() {
    points_restore_whole(5).await;
}

#[tokio::test]
async fn a_continuous_backup_of_format_6_restores_whole() {
    points_restore_whole(6).await;
}

/// The space `early` is in its whole copy, and all else comes as changes.
async fn points_restore_whole(format: u8) {
    let cluster = restored(format_args!("{format}-points"));
    check_all_is_there(&cluster).await;
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    assert_eq!(client.get("early", "edited").await.unwrap(), 2);
    assert_eq!(
        Vec::from_iter(client.list("early", "").await.unwrap().iter().map(|it| &*it.id)),
        ["edited", "kept"]
    );
}

async fn restores_whole(format: u8) {
    check_all_is_there(&restored(format)).await;
}

fn restored(format: impl Display) -> LocalCluster {
    let (dir, cluster) = (unpack(format), start(None));
    let mut restore = Command::new(BINARY);
    restore.args(["restore", "--from"]).arg(dir.path().join("backup")).arg("--dir").arg(&cluster.dir);
    let output = restore.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    cluster
}

#[tokio::test]
async fn a_folder_of_format_3_opens_in_the_middle_of_imports() {
    let dir = unpack("3-importing");
    check_imports_are_told_apart(&start(Some(&dir))).await;
}

#[tokio::test]
async fn a_backup_of_format_3_restores_in_the_middle_of_imports() {
    check_imports_are_told_apart(&restored("3-importing")).await;
}

/// Each space is named by its steps. An import has added 100 to its sum, and a write 1.
async fn check_imports_are_told_apart(cluster: &LocalCluster) {
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    end_load_faults(&client).await.unwrap();
    for (space, sum, is_told, is_listed) in [
        ("follow-fail-write", 1, true, false),
        ("follow-fail-import", 100, false, false),
        ("follow-fail-import-write", 101, false, true),
        ("follow-fail-write-import", 101, false, true),
        ("follow-outage-import", 100, false, false),
        ("outage-import-follow", 100, false, false),
    ] {
        assert_eq!(client.get(space, "@p/sum").await.unwrap(), sum, "{space}");
        let write = Request::in_space(Method::PUT, space, "docs/broken").json(&json!(10));
        client.send_retrying(&write).await.unwrap();
        let told = Value::from_iter(is_told.then_some([0, sum]).into_iter().chain([[sum, sum + 10]]));
        until(space, async || Ok(client.get(space, "told").await? == told)).await.unwrap();
        let page = client.call::<Value>(&Request::in_space(Method::GET, space, "failures")).await.unwrap();
        let listed =
            Value::from_iter(page["failures"].as_array().unwrap().iter().map(|it| it["payload"].clone()));
        let gap = json!({ "id": "@p/sum", "before": 0, "after": sum, "merged": true });
        assert_eq!(listed, Value::from_iter(is_listed.then_some(gap)), "{space}");
    }
}

/// 0.2.0 gave 0 for all of these.
#[tokio::test]
async fn a_program_that_was_miscompiled_is_right_without_a_deploy_and_so_is_what_it_derived() {
    let dir = unpack("2-miscompiled");
    let cluster = start(Some(&dir));
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    assert_eq!(client.get("team", "@p/echo").await.unwrap(), 7);
    assert_eq!(client.get("team", "@p/sum").await.unwrap(), 9);
    let echo = Request::event("team", "p", "echo").json(&json!(4)).wait(Duration::from_secs(90));
    assert_eq!(client.call::<Value>(&echo).await.unwrap()["result"], 4);
}

/// The last commit of `written` fired triggers. That of the others skipped them, and `unread` has a stale value.
#[tokio::test]
async fn what_format_3_sorted_otherwise_is_computed_again_and_fires_triggers() {
    let dir = unpack("3-sorted");
    let cluster = start(Some(&dir));
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    for space in ["written", "imported", "unread"] {
        let query = Request::in_space(Method::POST, space, "programs/p/queries/found").json(&json!(null));
        assert_eq!(client.call::<Value>(&query).await.unwrap()["result"], json!(["abc", 1]), "{space}");
        assert_eq!(client.get(space, "@p/order").await.unwrap(), "abc", "{space}");
        until(space, async || Ok(client.get(space, "told").await? == "abc")).await.unwrap();
    }
}

#[tokio::test]
async fn indexes_of_format_3_go_on_from_a_folder_and_from_a_backup() {
    let dir = unpack("3-indexed");
    for cluster in [start(Some(&dir)), restored("3-indexed")] {
        let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
        client
            .send_retrying(&Request::in_space(Method::PUT, "team", "docs/d/1").json(&json!(4)))
            .await
            .unwrap();
        for program in ["p", "q"] {
            let query =
                Request::in_space(Method::POST, "team", format_args!("programs/{program}/queries/odd"));
            assert_eq!(
                client.call::<Value>(&query.json(&json!(null))).await.unwrap()["result"],
                json!([3, "d/3"])
            );
        }
        assert!(!cluster.logs().contains("corrupt"), "{}", cluster.logs());
    }
}

#[tokio::test]
async fn an_index_that_was_broken_in_format_3_counts_as_failing_until_it_is_mended() {
    let dir = unpack("3-broken-index");
    let cluster = start(Some(&dir));
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    let failing = Request::new(Method::GET, "/v1/spaces?failing=true");
    // Two documents break the index that was built, and the one that is built now.
    for (failures, mended) in [(json!(4), "bad1"), (json!(2), "bad2"), (Value::Null, "1")] {
        let has_come = async {
            while client.call::<Value>(&failing).await.unwrap()["spaces"][0]["failures"] != failures {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), has_come).await.expect("the count");
        let mend = Request::in_space(Method::PUT, "team", format_args!("docs/d/{mended}"));
        client.send_retrying(&mend.json(&json!(0))).await.unwrap();
    }
}

/// Documents, programs, logs, keys, failures, timers and pending events.
async fn check_all_is_there(cluster: &LocalCluster) {
    let client = Client::new(&cluster.urls(), &cluster.token).unwrap();
    let get =
        async |path: &str| client.call::<Value>(&Request::in_space(Method::GET, "team", path)).await.unwrap();
    let wait = Duration::from_secs(90);
    assert!(!cluster.logs().contains("corrupt"), "{}", cluster.logs());

    let task = client.send_retrying(&Request::in_space(Method::GET, "team", "docs/tasks/1")).await.unwrap();
    assert_eq!(task.body, r#"{"z":"é😀","big":18446744073709551617}"#);
    assert_eq!((get("docs/last").await, get("docs/@p/tasks").await), (json!("tasks/1"), json!(1)));
    assert_eq!(get("logs").await["logs"][0]["text"], "added 2");
    assert_eq!(get("queue").await["delayedSends"], 1);

    let repeat = Request::event("team", "p", "add").key("once").json(&json!(2)).wait(wait);
    assert_eq!(client.call::<Value>(&repeat).await.unwrap()["result"], 2);
    let is_delivered = async || Ok(client.get("other", "taken").await? == json!([2, 3]));
    until("the pending event's effect", is_delivered).await.unwrap();
    assert_eq!(get("docs/count").await, 5);

    let failure = get("failures").await["failures"][0]["id"].as_str().unwrap().to_owned();
    let retry = Request::in_space(Method::POST, "team", format_args!("failures/{failure}/retry"));
    client.send_retrying(&retry).await.unwrap();
    assert_eq!(get(&format!("events/{failure}?wait=15")).await["result"], "kept");

    client
        .send_retrying(&Request::in_space(Method::PUT, "team", "docs/tasks/2").json(&json!(1)))
        .await
        .unwrap();
    assert_eq!(get("docs/@p/tasks").await, 2);
    until("the trigger", async || Ok(get("docs/last").await == "tasks/2")).await.unwrap();
}
