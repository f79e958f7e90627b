//! Planned stops, as a load balancer and a long export meet them.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::thread;
use std::time::Duration;

use serde_json::json;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{BINARY, Space, assert_contains, options, stderr, stdout};

/// Reads through the node until two checks in a row have failed, and repeats nothing.
fn balance(url: &str, token: &str, on_steady: impl FnOnce()) {
    let agent: ureq::Agent = ureq::Agent::config_builder().http_status_as_error(false).build().into();
    let (mut failed_checks, mut on_steady) = (0, Some(on_steady));
    for round in 0.. {
        let check = agent.options(format!("{url}/readyz")).header("connection", "close").call().unwrap();
        failed_checks = if check.status() == 200 { 0 } else { failed_checks + 1 };
        if failed_checks == 2 && on_steady.is_none() {
            return;
        }
        let read = agent.get(format!("{url}/v1/spaces/shop/docs/price")).header("connection", "close");
        let status = read.header("authorization", format!("Bearer {token}")).call().unwrap().status();
        assert_eq!(status, 200);
        if round >= 8 && failed_checks == 0 {
            on_steady.take().into_iter().for_each(|it| it());
        }
        thread::sleep(Duration::from_millis(500));
    }
}

fn behind_a_balancer(leave: impl FnOnce(&mut LocalCluster, &str)) {
    let cluster = LocalCluster::start(Options { stores: 4, ..options("") }).unwrap();
    let space = Space::once_ready(cluster, "shop");
    space.put("price", 5);
    let mut cluster = space.into_cluster();
    let (node, token) = (cluster.nodes[3].clone(), cluster.token.clone());
    let (steady, is_steady) = std::sync::mpsc::channel();
    let balancer = thread::spawn(move || balance(&node.url, &token, || steady.send(()).unwrap()));
    is_steady.recv().unwrap();
    leave(&mut cluster, &node.name);
    balancer.join().unwrap();
}

#[test]
fn a_balancer_loses_no_read_to_a_stop() {
    behind_a_balancer(|cluster, name| cluster.stop(name).unwrap());
}

#[test]
fn a_balancer_loses_no_read_to_a_removal() {
    behind_a_balancer(|cluster, name| cluster.remove(name).unwrap());
}

/// A node with two documents, which loses so many snapshots between the two.
fn export_losing(snapshots: usize) -> std::process::Output {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut taken = 0;
        for mut stream in listener.incoming().flatten() {
            let head = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let is_new = Vec::from_iter(head).first().is_some_and(|line| line.contains("snapshot=new"));
            taken += usize::from(is_new);
            let docs = |id| json!([{ "id": id, "version": 1, "value": taken }]);
            let (status, body) = match is_new {
                true => (200, json!({ "docs": docs("a"), "next": "a", "seq": 1, "snapshot": "s" })),
                false if taken > snapshots => (200, json!({ "docs": docs("b"), "next": null, "seq": 1 })),
                false => (
                    404,
                    json!({ "error": { "code": "not_found", "message": "the snapshot has ended", "retryable": false } }),
                ),
            };
            let (body, kind) = (body.to_string(), "content-type: application/json\r\nconnection: close");
            _ = write!(
                stream,
                "HTTP/1.1 {status} X\r\n{kind}\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
        }
    });
    Command::new(BINARY).args(["export", "--space", "shop", "--url", &url, "--token", "t"]).output().unwrap()
}

#[test]
fn an_export_outlasts_the_snapshots_that_a_rolling_restart_ends() {
    assert_eq!(stdout(&export_losing(9)), "{\"id\":\"a\",\"value\":10}\n{\"id\":\"b\",\"value\":10}\n");
    assert_contains(stderr(&export_losing(usize::MAX)), "the snapshot has ended");
}
