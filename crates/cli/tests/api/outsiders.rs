//! Strangers at a cluster's ports.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tidewell_lab::local::{LocalCluster, Node, Options, Ports};

use crate::support::{BINARY, COUNTER, Space, each, eventually, options};

const PRIVATE: &str = "for members only";

fn start() -> Space {
    let cluster = LocalCluster::start(Options { stores: 1, executors: 1, ..options("") }).unwrap();
    let space = Space::on(Arc::new(cluster), "private");
    space.deploy("p", COUNTER);
    space.put("note", format!("{PRIVATE:?}"));
    space
}

fn flag<'a>(node: &'a Node, name: &str) -> &'a str {
    &node.command[node.command.iter().position(|word| word == name).unwrap() + 1]
}

#[test]
fn noise_huge_frames_and_slow_senders_get_nothing_and_stop_nothing() {
    let space = start();
    let mut noise = vec![0; 1 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut noise);
    let starts: [&[u8]; 6] = [
        b"",
        b"\xff\xff\xff\xff",
        b"\x16\x03\x01\xff\xff\x01\xff\xff\xff",
        b"GET /v1/spaces/private/docs/note HTTP/1.1\r\nAuthorization: Bearer a.b.c\r\n\r\n",
        b"PUT /v1/spaces/private/docs/note HTTP/1.1\r\nContent-Length: 18446744073709551000\r\n\r\n",
        b"PUT /v1/spaces/private/docs/note HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfffffffffffffff\r\n",
    ];
    let addresses =
        space.cluster.nodes.iter().flat_map(|node| [flag(node, "--listen"), flag(node, "--http")]);
    let mut slow = Vec::new();
    for (address, start) in addresses.flat_map(|address| starts.map(|start| (address, start))) {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        // The node may hang up at any point.
        let _ = socket.write_all(&[start, &noise].concat()).and_then(|()| socket.shutdown(Shutdown::Write));
        let mut answer = Vec::new();
        let _ = socket.read_to_end(&mut answer);
        let answer = String::from_utf8_lossy(&answer);
        assert!(!answer.contains(PRIVATE) && !answer.starts_with("HTTP/1.1 2"), "{answer}");

        for _ in 0..10 {
            let mut socket = TcpStream::connect(address).unwrap();
            socket.write_all(&start[..start.len() / 2]).unwrap();
            slow.push(socket);
        }
    }
    assert_eq!((space.run("add", 1), space.doc("note")), (1.into(), PRIVATE.into()));
    space.cluster.check_health().unwrap();
}

#[test]
fn a_node_with_another_secret_cannot_join_and_its_tokens_open_nothing() {
    let space = start();
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(2).unwrap());
    let (secret, log) = (dir.path().join("secret"), dir.path().join("log"));
    std::fs::write(&secret, "another secret, and long enough to be one").unwrap();
    let [http, listen] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first + offset));
    let mut stranger = Command::new(BINARY);
    stranger.args(["node", "--role", "executor", "--name", "stranger", "--http", &http, "--listen", &listen]);
    stranger.args(["--seed", flag(&space.cluster.nodes[0], "--listen"), "--secret-file"]).arg(&secret);
    let stranger =
        stranger.stdin(Stdio::null()).stderr(std::fs::File::create(&log).unwrap()).spawn().unwrap();
    let _stranger = KilledOnDrop(stranger);

    eventually("the stranger to be turned away", || {
        (crate::watches::metric(&space, 0, "tidewell_net_connections_refused_total") >= 2).then_some(())
    });
    let mut names = each(&space.get("/v1/cluster").is(200)["nodes"], "name");
    names.as_array_mut().unwrap().sort_by_key(ToString::to_string);
    assert_eq!(names, serde_json::json!(["executor-1", "store-1"]));

    let forged = tidewell_gateway::TokenKey::from_cluster_secret(&std::fs::read(&secret).unwrap());
    space.with_token(&forged.sign(&tidewell_gateway::Claims::admin(4_000_000_000))).get("docs/note").is(401);
    space.cluster.check_health().unwrap();
}

struct KilledOnDrop(std::process::Child);

impl Drop for KilledOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
