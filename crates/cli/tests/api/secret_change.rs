//! Changing the cluster's secret, with the mistakes that an operator can make.

use std::fs;
use std::process::Command;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};
use tidewell_node::{marker_path, read_secret};

use crate::requests::{Server, caller_on, cluster_that_may_reach};
use crate::support::{BINARY, Space, assert_contains, eventually, options, stderr, stdout};

const NEW: &str = "the new secret of the cluster";
const ONLY_NEW: &[(&str, &str)] = &[("--secret-file", "new")];
const BOTH: &[(&str, &str)] = &[("--secret-file", "new"), ("--accept-secret-file", "secret")];
const NEW_AND_OLD: &[(&str, &str)] = &[("--secret-file", "new"), ("--old-secret-file", "secret")];

fn space_with_a_secret(cluster: LocalCluster) -> Space {
    // Clusters with the same secret would share their markers.
    fs::write(cluster.dir.join("new"), format!("{NEW} in {}", cluster.dir.display())).unwrap();
    let space = caller_on(cluster);
    space.send("PUT secrets/api", json!("Bearer hunter2")).is(200);
    space
}

fn assert_secret_is_sent(space: &Space, server: &Server) {
    let earlier = server.requests().len();
    space.run("call", json!({ "url": server.url(), "secret": "api" }));
    assert_contains(eventually("a request", || server.requests().get(earlier).cloned()), "Bearer hunter2");
    space.wait_until_drained();
}

fn restart(cluster: &mut LocalCluster, index: usize, files: &[(&str, &str)]) {
    let command = &mut cluster.nodes[index].command;
    while let Some(at) = command.iter().position(|word| word.ends_with("-secret-file")) {
        command.drain(at..at + 2);
    }
    for (flag, file) in files {
        command.extend([flag.to_string(), cluster.dir.join(file).display().to_string()]);
    }
    cluster.restart(&cluster.nodes[index].name.clone()).unwrap();
}

/// The space has the cluster's present `token`.
fn restarted(space: Space, indexes: &[usize], files: &[(&str, &str)]) -> Space {
    let mut cluster = space.into_cluster();
    indexes.iter().for_each(|&index| restart(&mut cluster, index, files));
    Space::once_ready(cluster, "caller")
}

fn with_new_token(space: Space) -> Space {
    let mut cluster = space.into_cluster();
    let mut command = Command::new(BINARY);
    command.args(["token", "--admin", "--secret-file"]).arg(cluster.dir.join("new"));
    cluster.token = stdout(&command.output().unwrap()).trim().into();
    Space::once_ready(cluster, "caller")
}

fn operate(space: &Space, words: &[&str]) -> std::process::Output {
    let connection = ["--url", &space.cluster.nodes[1].url, "--token", &space.cluster.token];
    Command::new(BINARY).env_clear().args(words).args(connection).output().unwrap()
}

fn await_status(space: &Space, words: &str) {
    let status = || String::from_utf8(operate(space, &["status"]).stdout).unwrap();
    eventually(words, || status().contains(words).then_some(()));
}

#[test]
fn status_leads_through_the_change_and_all_that_the_former_secret_opened_ends_with_it() {
    let server = Server::start(vec!["200 OK".into()]);
    let space = space_with_a_secret(cluster_that_may_reach(&server));
    let former = space.token(&["--space", "caller", "--user", "ada", "--can", "read"]);
    space.put("note", 1);
    let set_replaced = |space: &Space| {
        space
            .send_with("PUT /v1/secrets/shared?prefix=call", &[("idempotency-key", "first")], r#""leaked""#)
            .is(200)
    };
    set_replaced(&space);
    space.send("PUT /v1/secrets/shared?prefix=call", json!("for the prefix")).is(200);

    let space = restarted(space, &[0], BOTH);
    await_status(&space, "Finish this round of restarts");
    assert_secret_is_sent(&space, &server);
    let marker = |file| marker_path(&read_secret(&space.cluster.dir.join(file)).unwrap(), "node-1").unwrap();
    assert!(marker("new").exists() && !marker("secret").exists());

    let space = with_new_token(restarted(space, &[1, 2], BOTH));
    await_status(&space, "it is safe to withdraw one");
    set_replaced(&space);
    let watches = [0, 1, 2].map(|node| space.with_token(&former).stream(node, "watch?id=note"));

    let space = restarted(space, &[0], ONLY_NEW);
    await_status(&space, "Finish this round of restarts");
    assert_secret_is_sent(&space, &server);

    let space = restarted(space, &[1, 2], ONLY_NEW);
    await_status(&space, "accepts no other");
    assert_secret_is_sent(&space, &server);
    set_replaced(&space);
    space.run("call", json!({ "url": server.url(), "secret": "shared" }));
    eventually("the prefix's secret", || server.requests().pop().filter(|it| it.contains("for the prefix")));
    for watch in watches {
        let end = std::io::read_to_string(watch).err().map(|error| error.to_string());
        assert!(!end.unwrap_or_default().contains("timeout"));
        space.with_token(&former).get("watch?id=note").fails(401, "unauthorized");
    }
}

#[test]
fn a_node_that_skips_the_first_round_says_so_and_one_that_keeps_the_former_secret_is_kept_out() {
    let server = Server::start(vec!["200 OK".into()]);
    let assert_is_kept_out = |space: Space, files| {
        let mut cluster = space.into_cluster();
        restart(&mut cluster, 0, files);
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().new_agent();
        eventually("the node to say why it is not ready", || {
            let reply = agent.get(format!("{}/readyz", cluster.nodes[0].url)).call().ok()?;
            reply.into_body().read_to_string().ok().filter(|it| it.contains("--accept-secret-file"))
        });
        assert_contains(fs::read_to_string(cluster.log_path("node-1")).unwrap(), "share no secret");
        let space = Space::on(cluster.into(), "caller");
        await_status(&space, "No secret is reported by node-1.");
        space
    };
    let space = assert_is_kept_out(space_with_a_secret(cluster_that_may_reach(&server)), NEW_AND_OLD);
    let space = with_new_token(restarted(space, &[0, 1, 2], BOTH));
    let verdict = |node| {
        let log = fs::read_to_string(space.cluster.log_path(node)).unwrap();
        log.rsplit("verdict=").next().unwrap().lines().next().unwrap().to_owned()
    };
    eventually("a marker to be taken over", || (verdict("node-2") == "Current").then_some(()));
    // This one has written since it left a marker under the former secret.
    assert_eq!(verdict("node-1"), "Unknown");
    let space = restarted(space, &[0, 1, 2], NEW_AND_OLD);
    let space = assert_is_kept_out(space, &[("--secret-file", "secret")]);
    assert_secret_is_sent(&restarted(space, &[0], NEW_AND_OLD), &server);
}

#[test]
fn a_backup_of_a_withdrawn_secret_restores_without_bringing_its_tokens_back() {
    let (server, dir) = (Server::start(vec!["200 OK".into()]), tempfile::tempdir().unwrap());
    let path = |name| dir.path().join(name).display().to_string();
    let start = |more: &[String]| {
        let mut options = options(&format!("--allow-host {}", server.address));
        options.flags.extend_from_slice(more);
        LocalCluster::start(Options { dir: Some(dir.path().into()), ..options }).unwrap()
    };
    let space = space_with_a_secret(start(&[]));
    stdout(&operate(&space, &["backup", "--to", &path("backup")]));
    space.delete("secrets/api").is(200);
    let former = space.into_cluster().token.clone();

    fs::rename(path("secret"), path("former")).unwrap();
    fs::rename(path("new"), path("secret")).unwrap();
    let space = Space::on(start(&["--old-secret-file".into(), path("former")]).into(), "caller");
    stdout(&operate(&space, &["restore", "--from", &path("backup"), "--space", "caller"]));
    assert_secret_is_sent(&space, &server);
    space.with_token(&former).get("").fails(401, "unauthorized");
}

#[test]
fn the_same_secret_in_both_files_is_refused_however_they_were_saved() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("a"), NEW).unwrap();
    fs::write(dir.path().join("b"), format!("\u{feff}{NEW}\r\n")).unwrap();
    let line = "node --role executor --name e --seed 127.0.0.1:0 --secret-file a --accept-secret-file b";
    let output = Command::new(BINARY).args(line.split(' ')).current_dir(&dir).output().unwrap();
    assert_contains(stderr(&output), "hold the same secret");
}

#[test]
fn a_secret_file_gives_the_key_that_it_gave_in_0_3_0() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (bytes, key) in [
        (
            &b"the first line\nthe second line\n"[..],
            "8f5caba7ca5e25fca5cf2a195b3847bc326aebba7253fa534eb9d425e43df8be",
        ),
        (
            b"\xef\xbb\xbfthe first line\r\nthe second line\r\n",
            "adf5e7c9451f51275367807b92bafca7c43e048f61e4a3e27aee8806d5966ef9",
        ),
        (
            b"\xff\x00\x80 not text at all \xfe\n",
            "a12649091ece37e4f1e12bb9b549b876a61514aca9a0c73754eaa2634a57bf70",
        ),
    ] {
        fs::write(&file, bytes).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["token", "--signing-key", "--secret-file"]).arg(file.path());
        assert_eq!(stdout(&command.output().unwrap()).trim(), key);
    }
}

#[test]
fn a_retry_draws_the_same_numbers_after_the_secret_has_changed() {
    let space = space_with_a_secret(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap());
    let draw = "const id = crypto.randomUUID(); if (ctx.event.attempt === 1) throw new Error(id); return id;";
    space.deploy("p", &format!("on: {{ draw(ctx) {{ {draw} }} }}"));
    let failed = space.post("draw", "").is(422);
    let space = with_new_token(restarted(space, &[0], NEW_AND_OLD));
    let id = failed["id"].as_str().unwrap();
    space.send(&format!("POST failures/{id}/retry"), "").is(202);
    let drawn = space.get(&format!("events/{id}?wait=90")).is(200)["result"].take();
    assert_contains(&failed["error"]["message"], drawn.as_str().unwrap());
}

#[test]
fn the_retries_of_a_send_that_never_arrived_draw_the_same_numbers_after_the_secret_has_changed() {
    let space = space_with_a_secret(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap());
    space.deploy("p", "on: { go(ctx) { ctx.send('late/draw', 1); } }");
    space.run("go", 0);
    let bounced = space.wait_for_failures(1).remove(0);
    space.deploy("late", "on: { draw() { throw new Error(crypto.randomUUID()); } }");
    let retry = |space: &Space| {
        space.send(&format!("POST failures/{}/retry", bounced["id"].as_str().unwrap()), "").is(202);
        space.wait_for_failures(1)[0]["error"].take()
    };
    let first = retry(&space);
    assert_eq!(first["code"], "handler_threw");
    assert_eq!(retry(&with_new_token(restarted(space, &[0], NEW_AND_OLD))), first);
}

#[test]
fn a_retry_draws_the_same_numbers_after_its_triggers_were_too_large() {
    let space = space_with_a_secret(LocalCluster::start(Options { stores: 1, ..options("") }).unwrap());
    let draw = "const id = crypto.randomUUID(); if (ctx.event.attempt > 1) return id;
        console.log(id); for (let n = 0; n < 7; n++) ctx.set('large/' + n, 'x'.repeat(1e6));";
    let triggers = "l() {}, la() {}, lar() {}, larg() {}, large() {}, 'large/'() {}";
    space.deploy("p", &format!("on: {{ draw(ctx) {{ {draw} }} }}, onChange: {{ {triggers} }}"));
    let failed = space.post("draw", "").is(422);
    assert_contains(&failed["error"]["message"], "onChange");
    let id = failed["id"].as_str().unwrap();
    space.send(&format!("POST failures/{id}/retry"), "").is(202);
    let drawn = space.get(&format!("events/{id}?wait=90")).is(200)["result"].take();
    assert_contains(space.get("logs").is(200), drawn.as_str().unwrap());
}
