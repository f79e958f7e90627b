//! Data that a released version wrote must open, whole, in every later one. `write` made the archives.

use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Options};

#[tokio::test]
async fn format_1_opens_with_its_documents_programs_keys_failures_timers_and_pending_events() {
    let dir = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format-1.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status().unwrap().success());
    let (binary, dir) = (Some(env!("CARGO_BIN_EXE_tidewell").into()), Some(dir.path().into()));
    let cluster = LocalCluster::start(Options { binary, dir, executors: 1, ..Options::default() }).unwrap();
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
