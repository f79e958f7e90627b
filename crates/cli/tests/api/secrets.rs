//! Where a secret must never be readable: in the answers that programs get, and on disk.

use std::path::Path;
use std::process::Command;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};

use crate::requests::{Server, caller_on, cluster_that_may_reach};
use crate::support::{Space, assert_contains, eventually, options};

#[test]
fn a_secret_is_hidden_in_the_form_in_which_it_was_sent() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    let url = format!("http://ada:hunter%402@{}/a/../clé privée?key=\"é\"", server.address);
    space.send("PUT secrets/hook", json!(url)).is(200);
    space.run("hook", json!(null));
    let body = &space.wait_for_items("replies", 1)[0]["body"];
    assert_contains(&server.requests()[0], "GET /cl%C3%A9%20priv%C3%A9e?key=%22%C3%A9%22 HTTP/1.1");
    assert_contains(&server.requests()[0], "authorization: Basic YWRhOmh1bnRlckAy\r\n");
    assert_contains(body, "GET [secret] HTTP/1.1");
    assert_contains(body, "authorization: [secret]");
}

pub fn files_with(text: &str, dir: &Path) -> String {
    let found = Command::new("grep").args(["-rlaF", text]).arg(dir).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[test]
fn no_file_holds_a_secret_whether_it_is_kept_replaced_deleted_or_under_way() {
    let server = Server::start(vec!["503 Busy".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    for name in ["kept", "api", "deleted"] {
        space.send(&format!("PUT secrets/{name}"), json!(format!("hunter2-{name}"))).is(200);
    }
    space.run("call", json!({ "url": server.url(), "secret": "api" }));
    eventually("the first attempt", || server.requests().pop());
    space.send("PUT secrets/api", json!("hunter2-new")).is(200);
    space.delete("secrets/deleted").is(200);
    space.put("plain", json!("an ordinary document"));
    assert_contains(files_with("an ordinary document", &space.cluster.dir), "/log/");
    assert_eq!(files_with("hunter2", &space.cluster.dir), "");
}

/// Gives the space once the cluster serves again.
fn restart_with(space: Space, secret: &str, old_secret: Option<&str>) -> Space {
    let mut cluster = space.into_cluster();
    cluster.kill_all().unwrap();
    std::fs::write(cluster.dir.join("secret"), secret).unwrap();
    let old_file = cluster.dir.join("old-secret");
    std::fs::write(&old_file, old_secret.unwrap_or_default()).unwrap();
    for node in &mut cluster.nodes {
        node.command.retain(|word| !word.starts_with("--old-secret-file"));
        node.command.extend(old_secret.map(|_| format!("--old-secret-file={}", old_file.display())));
    }
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "caller");
    space.with_token(&space.token(&["--admin"]))
}

fn wait_until_all_is_encrypted(space: &Space) {
    for node in space.cluster.nodes.iter().enumerate().filter(|(_, node)| node.role.stores()) {
        eventually("the secrets to be encrypted", || {
            let metrics = std::io::read_to_string(space.stream(node.0, "/metrics")).unwrap();
            metrics.contains("tidewell_store_spaces_to_reencrypt 0\n").then_some(())
        });
    }
}

#[test]
fn a_start_with_another_secret_says_so_and_loses_nothing_and_the_old_one_carries_secrets_over() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = caller_on(cluster_that_may_reach(&server));
    space.send("PUT secrets/api", json!("Bearer hunter2")).is(200);
    let (first, second) =
        (std::fs::read_to_string(space.cluster.dir.join("secret")).unwrap(), "2".repeat(32));
    let call = json!({ "url": server.url(), "secret": "api" });

    let space = restart_with(space, &second, None);
    space.run("call", &call);
    eventually("the error", || space.cluster.logs().contains("--old-secret-file").then_some(()));
    assert!(server.requests().is_empty());

    let space = restart_with(space, &second, Some(&first));
    assert_eq!(space.wait_for_items("replies", 1)[0]["status"], 200);
    wait_until_all_is_encrypted(&space);

    let space = restart_with(space, &second, None);
    space.run("call", &call);
    assert_eq!(space.wait_for_items("replies", 2)[1]["status"], 200);
    server.requests().iter().for_each(|request| assert_contains(request, "Bearer hunter2"));
}

#[test]
fn a_secret_that_format_1_stored_works_and_is_encrypted_and_wiped_unasked() {
    let (server, dir) = (Server::start(vec!["200 OK".into()]), tempfile::tempdir().unwrap());
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format-1-secret.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&dir).status().unwrap().success());
    assert_contains(files_with("hunter2", dir.path()), "/log/");
    let options = Options {
        dir: Some(dir.path().into()),
        ..options(&format!("--allow-host {}", server.address)).apart()
    };
    let space = caller_on(LocalCluster::start(options).unwrap());
    space.run("call", json!({ "url": server.url(), "secret": "api" }));
    assert_contains(&space.wait_for_items("replies", 1)[0]["body"], "authorization: [secret]");
    assert_contains(&server.requests()[0], "authorization: Bearer hunter2");
    wait_until_all_is_encrypted(&space);
    eventually("the wipe", || {
        space.cluster.nodes.iter().all(|node| !node.data.join("UNWIPED").exists()).then_some(())
    });
    assert_eq!(files_with("hunter2", dir.path()), "");

    // Only an encrypted secret needs its key.
    let space = restart_with(space, &"2".repeat(32), None);
    eventually("the error", || space.cluster.logs().contains("--old-secret-file").then_some(()));
}
