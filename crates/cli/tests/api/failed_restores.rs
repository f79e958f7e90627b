//! What `tidewell restore` says when a node refuses one of its steps.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewell_model::backup::VALUES_ARE_CATCHING_UP;
use tidewell_model::backup::{PutBack, RestoreBatch, RestoreStep, StoredRow};
use tidewell_model::storage::Table;
use tidewell_store::Kind;

use crate::backups::{back_up, new_space};
use crate::command_links::{address_of, command_at};
use crate::requests::response;
use crate::support::{BINARY, Space, assert_contains, stderr, stdout};

pub fn read_request(stream: &TcpStream) -> (String, Vec<u8>) {
    let (mut stream, mut head, mut body) = (BufReader::new(stream), String::new(), Vec::new());
    while stream.read_line(&mut head).unwrap() > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    stream.take(length.map_or(0, |length| length.parse().unwrap())).read_to_end(&mut body).unwrap();
    (head, body)
}

/// The URL of a proxy, which passes on each request that `answer` gives nothing for.
pub fn in_front_of(
    space: &Space,
    answer: impl Fn(&str) -> Option<Vec<u8>> + Send + Sync + 'static,
) -> String {
    let node = space.cluster.nodes[0].url.replace("http://", "");
    let address = address_of(move |mut stream, _| {
        let (head, body) = read_request(&stream);
        if let Some(bytes) = answer(&head) {
            return stream.write_all(&bytes).unwrap();
        }
        let (head, mut node) =
            (head.replacen("\r\n", "\r\nconnection: close\r\n", 1), TcpStream::connect(&node).unwrap());
        _ = node
            .write_all(&[head.as_bytes(), &body].concat())
            .and_then(|()| std::io::copy(&mut node, &mut stream));
    });
    format!("http://{address}")
}

/// A node of a cluster that looks empty at first, and has `spaces` once the restore begins.
fn node(spaces: u64, is_refused: fn(&RestoreStep) -> bool, code: &'static str) -> String {
    address_of(move |mut stream, _| {
        let (head, body) = read_request(&stream);
        let (status, body) = match postcard::from_bytes::<RestoreBatch>(&body) {
            Err(_) => (
                "200 OK",
                json!({ "tenant": 0, "seq": 0, "spaces": if head.contains("/begin") { spaces } else { 0 } }),
            ),
            Ok(batch) if is_refused(&batch.steps[0].1) => {
                ("400 Bad Request", json!({ "error": { "code": code, "message": "no", "retryable": false } }))
            }
            Ok(_) => ("200 OK", json!(null)),
        };
        stream.write_all(&response(&format!("{status}\r\nconnection: close"), body.to_string())).unwrap();
    })
}

#[test]
fn a_failed_restore_says_what_it_has_left_and_what_to_do() {
    use RestoreStep::{Begin, Seal};
    let space = new_space();
    space.put("doc", 1);
    let backup = back_up(&space);
    let alone = ["--space", "team"];
    let is_documents = |step: &RestoreStep| matches!(step.put_back(), Some(PutBack::Documents { .. }));
    let is_inspection = |step: &RestoreStep| matches!(step.put_back(), Some(PutBack::Inspect { .. }));
    for (flags, node, advice) in [
        (
            &alone[..],
            node(0, |step| step.put_back() == Some(&PutBack::Close), "not_found"),
            "nothing was restored",
        ),
        (&alone, node(0, is_inspection, "load_failed"), "nothing was restored"),
        (&alone, node(0, is_documents, "load_failed"), "closed and only partly restored"),
        (&alone, node(0, is_documents, "not_found"), "no longer in its hands"),
        (&alone, node(0, |step| step.put_back() == Some(&PutBack::Open), "internal"), "all was restored"),
        (&[], node(1, |_| false, ""), "nothing was restored: the cluster is not empty"),
        (&[], node(0, |step| *step == Begin, "bad_request"), "found another cluster"),
        (&[], node(0, |step| *step == Seal, "internal"), "unfinished; run it again"),
    ] {
        let mut command = Command::new(BINARY);
        command.env_clear().env("TIDEWELL_URL", format!("http://{node}")).env("TIDEWELL_TOKEN", "any");
        command.args(["restore", "--from"]).arg(backup.path()).args(flags);
        assert_contains(stderr(&command.output().unwrap()), advice);
    }
}

/// Runs the command against a node that answers each request's body with a status and JSON.
fn restore_at(
    flags: &[&str],
    backup: &Path,
    answer: impl Fn(&[u8]) -> (u16, Value) + Send + 'static,
) -> Output {
    let node = address_of(move |mut stream, _| {
        let (status, body) = answer(&read_request(&stream).1);
        stream.write_all(&response(&format!("{status} -\r\nconnection: close"), body.to_string())).unwrap();
    });
    command_at(&format!("http://{node}"), &["restore", "--from"]).arg(backup).args(flags).output().unwrap()
}

#[test]
fn a_restore_that_is_run_again_after_its_seal_checks_the_secrets_and_not_the_open_spaces() {
    let space = new_space();
    space.send("PUT secrets/api", json!("hunter2")).is(200);
    let backup = back_up(&space);
    let manifest = std::fs::read_to_string(backup.path().join("manifest.json")).unwrap();
    let digits = manifest.split_once("\"id\":").unwrap().1.trim_start().split(',').next().unwrap();
    let sealed = json!({ "spaces": 1, "restoring": { "Sealed": digits.parse::<u64>().unwrap() } });
    // Any other row only shows its format.
    let is_judged = |row: &StoredRow| row.table == Table::Spaces || Kind::of(row) == Kind::Secret;
    let answer = move |body: &[u8]| match postcard::from_bytes::<RestoreBatch>(body) {
        Err(_) => (200, sealed.clone()),
        Ok(batch) => match &batch.steps[0].1 {
            RestoreStep::Check(rows) if rows.iter().any(is_judged) => {
                let message = format!(
                    "secrets: {:?}",
                    Vec::from_iter(
                        rows.iter().filter(|row| is_judged(row)).map(|row| Kind::of(row) == Kind::Secret)
                    )
                );
                (400, json!({ "error": { "code": "bad_request", "message": message, "retryable": false } }))
            }
            _ => (200, json!(null)),
        },
    };
    assert_contains(stderr(&restore_at(&[], backup.path(), answer.clone())), "secrets: [true]");
    assert_contains(stdout(&restore_at(&["--accept-lost-secrets"], backup.path(), answer)), "Restored 1");
}

#[test]
fn closing_a_space_waits_for_derived_values_for_longer_than_for_any_other_answer() {
    let space = new_space();
    space.put("doc", 1);
    let (backup, first_try) = (back_up(&space), OnceLock::new());
    drop(space);
    let output = restore_at(&["--space", "team"], backup.path(), move |body| {
        let Ok(RestoreBatch { steps, .. }) = postcard::from_bytes(body) else {
            return (200, json!({ "tenant": 0, "seq": 0 }));
        };
        let closes = steps[0].1.put_back() == Some(&PutBack::Close);
        match closes && first_try.get_or_init(Instant::now).elapsed() < Duration::from_secs(32) {
            true => (
                503,
                json!({ "error": { "code": "unavailable", "message": VALUES_ARE_CATCHING_UP, "retryable": true } }),
            ),
            false => (200, json!(null)),
        }
    });
    assert_contains(stdout(&output), "Restored 1 documents");
}
