//! What the commands do when a node's answer is lost, against a node that follows a script.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::{Command, Output};
use std::sync::mpsc;

use crate::support::{BINARY, stdout};

const LOST: (u16, &str) = (0, "");
const BUSY: (u16, &str) = (503, r#"{"error":{"code":"unavailable","message":"later","retryable":true}}"#);

/// Runs a command, and returns its output and the idempotency key of each request that it made.
fn run(line: &str, script: &'static [(u16, &str)]) -> (Output, Vec<Option<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (seen, keys) = mpsc::channel();
    std::thread::spawn(move || {
        for (&(status, body), stream) in script.iter().zip(listener.incoming()) {
            let mut stream = BufReader::new(stream.unwrap());
            let lines = stream.by_ref().lines().map(Result::unwrap);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let header = |name| head.iter().find_map(|line| line.strip_prefix(name)).map(String::from);
            let length = header("content-length: ").map_or(0, |length| length.parse().unwrap());
            stream.read_exact(&mut vec![0; length]).unwrap();
            seen.send(header("idempotency-key: ")).unwrap();
            if (status, body) != LOST {
                write!(stream.get_mut(), "HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").unwrap();
            }
        }
    });
    let mut command = Command::new(BINARY);
    command.env_clear().args(line.split(' ')).args(["--space", "s", "--token", "t", "--url", &url]);
    (command.output().unwrap(), keys.try_iter().collect())
}

#[test]
fn a_write_is_repeated_under_one_key() {
    let counter = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/counter.ts");
    let (deploy, upgrade) = (format!("deploy {counter}"), format!("upgrade --from {:064} {counter}", 0));
    let removals = ["programs remove p", "failures retry s~1", "failures dismiss s~1"];
    for line in ["put a 1", "delete a", "post p/add 1", &deploy, &upgrade].into_iter().chain(removals) {
        let (output, keys) = run(line, &[LOST, BUSY, (200, r#"{"id":"s~1","seq":1,"code":"0"}"#)]);
        stdout(&output);
        assert!(keys[0].is_some() && keys == vec![keys[0].clone(); 3], "{line}: {keys:?}");
    }
}

#[test]
fn an_accepted_post_is_not_called_a_failure_when_the_wait_breaks_off() {
    const EXPIRED: (u16, &str) =
        (401, r#"{"error":{"code":"unauthorized","message":"expired","retryable":false}}"#);
    let (output, _) = run("post p/add 1 --wait 600", &[(202, r#"{"id":"s~1","seq":1}"#), EXPIRED]);
    assert_eq!(stdout(&output), "Accepted as s~1\n");
}

#[test]
fn a_refused_retry_stops_no_other_and_an_end_says_how_many_are_left() {
    const DONE: (u16, &str) = (200, r#"{"id":"s~1","seq":1}"#);
    const FINAL: (u16, &str) =
        (409, r#"{"error":{"code":"conflict","message":"replied","retryable":false}}"#);
    const EXPIRED: (u16, &str) =
        (401, r#"{"error":{"code":"unauthorized","message":"no","retryable":false}}"#);
    let (output, _) = run("failures retry a b c --tenant 0", &[DONE, FINAL, DONE]);
    assert_eq!(output.stdout, b"Queued again: a\nQueued again: c\n");
    crate::support::assert_contains(crate::support::stderr(&output), "1 of 3 failures were refused");
    let (output, _) = run("failures retry a b c --tenant 0", &[EXPIRED]);
    crate::support::assert_contains(crate::support::stderr(&output), "the last 2 of 3 not tried");
}
