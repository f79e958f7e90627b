//! The public port under TLS, on a node of its own.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use tidewell_lab::local::Ports;

use crate::support::{BINARY, assert_contains, eventually, stderr, stdout};

pub struct Node(pub Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn write_certificate(dir: &Path, name: &str) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let pem = |tag, der: &[u8]| pem::encode(&pem::Pem::new(tag, der));
    fs::write(dir.join(format!("{name}.crt")), pem("CERTIFICATE", made.cert.der())).unwrap();
    fs::write(dir.join(format!("{name}.key")), pem("PRIVATE KEY", &made.signing_key.serialize_der()))
        .unwrap();
}

fn node(dir: &Path, port: u16, key: &str) -> Command {
    let peers = format!("127.0.0.1:{}", port + 1);
    let mut command = Command::new(BINARY);
    command.current_dir(dir).args(["node", "--role", "store", "--name", "s", "--data", "data"]);
    command.args(["--secret-file", "secret", "--threads", "1", "--listen", &peers, "--seed", &peers]);
    command.args(["--http", &format!("127.0.0.1:{port}"), "--tls-cert", "node.crt", "--tls-key", key]);
    command
}

#[test]
fn clients_that_trust_the_certificate_are_served_and_no_others() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(2).unwrap());
    let (dir, port) = (dir.path(), ports.first);
    fs::write(dir.join("secret"), "a secret that is long enough").unwrap();
    ["node", "other"].into_iter().for_each(|name| write_certificate(dir, name));
    assert_contains(stderr(&node(dir, port, "other.key").output().unwrap()), "is not the key of");

    // The node gets its files as Windows saves them, and the client the plain ones.
    for (from, to) in [("node.crt", "trusted.crt"), ("secret", "plain-secret")] {
        fs::copy(dir.join(from), dir.join(to)).unwrap();
    }
    let marked = |name| format!("\u{feff}{}\r\n", fs::read_to_string(dir.join(name)).unwrap());
    fs::write(dir.join("node.crt"), marked("node.crt")).unwrap();
    for name in ["node.key", "secret"] {
        let utf_16: Vec<_> = marked(name).encode_utf16().flat_map(u16::to_le_bytes).collect();
        fs::write(dir.join(name), utf_16).unwrap();
    }
    let _node = Node(node(dir, port, "node.key").stderr(Stdio::null()).spawn().unwrap());
    let tidewell = |arguments: &[&str]| {
        let mut command = Command::new(BINARY);
        command.env_clear().current_dir(dir).args(arguments);
        command
    };
    let token = stdout(&tidewell(&["token", "--admin", "--secret-file", "plain-secret"]).output().unwrap());
    let token = format!("\u{feff}{}\r", token.trim());
    let ask = |trusted: &str, arguments: &[&str]| -> Output {
        let mut command = tidewell(arguments);
        command.env("SSL_CERT_FILE", trusted).env("TIDEWELL_TOKEN", &token).env("TIDEWELL_SPACE", "a");
        command.env("TIDEWELL_URL", format!("https://127.0.0.1:{port}")).output().unwrap()
    };
    let init = || ask("trusted.crt", &["cluster", "init"]).status.success().then_some(());
    eventually("the cluster to be founded", init);
    eventually("the node to serve", || ask("trusted.crt", &["put", "x", "1"]).status.success().then_some(()));
    assert_eq!(stdout(&ask("trusted.crt", &["get", "x"])).trim(), "1");
    assert_contains(stdout(&ask("trusted.crt", &["status", "--json"])), "https://127.0.0.1");
    assert_contains(stderr(&ask("other.crt", &["get", "x"])), "certificate");
    assert!(
        ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build())
            .get(format!("http://127.0.0.1:{port}/healthz"))
            .call()
            .is_err()
    );
}
