//! The connections of programs' HTTP requests: how long they may last, how they may end, and what they need.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::command_links::address_of;
use crate::https::write_certificate;
use crate::requests::{CALLER, caller_on, response};
use crate::support::{Space, eventually, options};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Makes one request, from nodes that trust the certificates in `trusted`. `serve` gets each attempt, with its number.
fn request_to(scheme: &str, trusted: &Path, serve: impl Fn(TcpStream, usize) + Send + 'static) -> Space {
    let address = address_of(serve);
    let mut cluster = LocalCluster::start(options(&format!("--allow-host {address}"))).unwrap();
    cluster.kill_all().unwrap();
    for node in &mut cluster.nodes {
        let setting = format!("SSL_CERT_FILE={}", trusted.display());
        node.command.splice(..0, ["env", "-u", "SSL_CERT_DIR", &setting].map(String::from));
    }
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "caller");
    space.deploy("p", CALLER);
    let (url, timeout) = (format!("{scheme}://{address}/"), TIMEOUT.as_millis());
    space.run("ask", json!({ "url": url, "method": "POST", "timeoutMs": timeout, "replyTo": "_got" }));
    space
}

fn body_of_reply(space: &Space) -> Value {
    space.wait_for_items("replies", 1)[0]["body"].take()
}

/// Gives the answers in turn, under the certificate `server` in `dir`. It never sends `close_notify`.
pub fn over_tls(dir: &Path, answers: Vec<Vec<u8>>) -> impl Fn(TcpStream, usize) + use<> {
    write_certificate(dir, "server");
    let chain = vec![CertificateDer::from_pem_file(dir.join("server.crt")).unwrap()];
    let key = PrivateKeyDer::from_pem_file(dir.join("server.key")).unwrap();
    tidewell_node::install_cryptography();
    let config = ServerConfig::builder_with_provider(CryptoProvider::get_default().unwrap().clone());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(chain, key).unwrap());
    move |stream, number| {
        let mut stream = StreamOwned::new(ServerConnection::new(config.clone()).unwrap(), stream);
        read_head(&mut stream);
        let _ = stream.write_all(&answers[number.min(answers.len() - 1)]).and_then(|()| stream.flush());
    }
}

pub fn read_head(stream: impl Read) {
    BufReader::new(stream).lines().map_while(Result::ok).find(String::is_empty);
}

#[test]
fn plain_http_needs_no_certificates() {
    let space = request_to("http", Path::new("/dev/null"), |mut stream, _| {
        read_head(&stream);
        stream.write_all(&response("200 OK", "plain")).unwrap();
    });
    assert_eq!(body_of_reply(&space), "plain");
}

#[test]
fn an_answer_may_take_longer_than_a_silence() {
    let space = request_to("http", Path::new("/dev/null"), |mut stream, number| {
        read_head(&stream);
        stream.write_all(&response("200 OK", number.to_string())).unwrap();
        // A later attempt is answered at once, to fail the test.
        for _ in (0..45).filter(|_| number == 0) {
            std::thread::sleep(TIMEOUT / 30);
            let _ = stream.write_all(b" ");
        }
    });
    assert_eq!(body_of_reply(&space).as_str().unwrap().trim_end(), "0");
}

#[test]
fn interim_answers_are_no_silence() {
    let space = request_to("http", Path::new("/dev/null"), |mut stream, number| {
        read_head(&stream);
        for _ in (0..45).filter(|_| number == 0) {
            std::thread::sleep(TIMEOUT / 30);
            let _ = stream.write_all(b"HTTP/1.1 102 Processing\r\n\r\n");
        }
        let _ = stream.write_all(&response("200 OK", number.to_string()));
    });
    assert_eq!(body_of_reply(&space), "0");
}

#[test]
fn an_attempt_whose_server_falls_silent_is_made_again() {
    let space = request_to("http", Path::new("/dev/null"), |mut stream, number| {
        read_head(&stream);
        stream.write_all(&response("200 OK", number.to_string())).unwrap();
        if number == 0 {
            // Until the node hangs up.
            let _ = stream.read(&mut [0]);
        }
    });
    assert_eq!(body_of_reply(&space), "1");
}

#[test]
fn a_close_without_tls_s_notice_ends_a_body_unless_more_was_announced() {
    let dir = tempfile::tempdir().unwrap();
    let answers = vec![
        response("200 OK\r\ncontent-length: 9", "half"),
        response("200 OK\r\ntransfer-encoding: chunked", "4\r\nhalf\r\n"),
        response("200 OK", "whole"),
    ];
    let space = request_to("https", &dir.path().join("server.crt"), over_tls(dir.path(), answers));
    assert_eq!(body_of_reply(&space), "whole");
}

#[test]
fn a_node_that_could_not_load_the_systems_certificates_tries_again() {
    let dir = tempfile::tempdir().unwrap();
    let trusted = dir.path().join("all.crt");
    let space = request_to("https", &trusted, over_tls(dir.path(), vec![response("200 OK", "at last")]));
    eventually("a failed attempt", || space.cluster.logs().contains("cannot make requests").then_some(()));
    space.get("docs/replies").is(404);

    std::fs::rename(dir.path().join("server.crt"), trusted).unwrap();
    assert_eq!(body_of_reply(&space), "at last");
}

#[test]
fn requests_that_share_a_connection_each_have_their_own_timeout() {
    let address = address_of(|mut stream, number| {
        let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: 1\r\n\r\n{number}");
        for pause in [Duration::ZERO, TIMEOUT * 3 / 2] {
            read_head(&stream);
            std::thread::sleep(pause);
            let _ = stream.write_all(answer.as_bytes());
        }
        // Until the node hangs up.
        let _ = std::io::copy(&mut stream, &mut std::io::sink());
    });
    let space = caller_on(LocalCluster::start(options(&format!("--allow-host {address}"))).unwrap());
    let short = Some(TIMEOUT.as_millis());
    for (index, (timeout, connection)) in [(short, "0"), (None, "0"), (short, "1")].into_iter().enumerate() {
        space.run(
            "ask",
            json!({ "url": format!("http://{address}/"), "timeoutMs": timeout, "replyTo": "_got" }),
        );
        assert_eq!(space.wait_for_items("replies", index + 1)[index]["body"], connection);
    }
}

#[test]
fn a_body_in_base64_is_sent_as_its_bytes() {
    let (sender, received) = mpsc::channel();
    let address = address_of(move |stream, _| {
        let mut request = Vec::new();
        BufReader::new(stream).read_until(0x80, &mut request).unwrap();
        let _ = sender.send(request);
    });
    let space = caller_on(LocalCluster::start(options(&format!("--allow-host {address}"))).unwrap());
    space.run("ask", json!({ "url": format!("http://{address}/"), "bodyBase64": "/wD+\r\ngA" }));
    let request = eventually("the request", || received.try_recv().ok());
    assert!(request.starts_with(b"POST ") && request.ends_with(b"content-length: 4\r\n\r\n\xff\0\xfe\x80"));
}
