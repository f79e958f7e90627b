//! What `tidewell restore` says when a node refuses one of its steps.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use serde_json::json;
use tidewell_model::backup::{PutBack, RestoreBatch, RestoreStep};

use crate::backups::{back_up, new_space};
use crate::command_links::address_of;
use crate::requests::response;
use crate::support::{BINARY, assert_contains, stderr};

fn read_request(stream: &TcpStream) -> (String, Vec<u8>) {
    let (mut stream, mut head, mut body) = (BufReader::new(stream), String::new(), Vec::new());
    while stream.read_line(&mut head).unwrap() > 2 {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    stream.take(length.map_or(0, |length| length.parse().unwrap())).read_to_end(&mut body).unwrap();
    (head, body)
}

/// A node of a cluster that looks empty at first, and has `spaces` once the restore begins.
fn node(spaces: u64, is_refused: fn(&RestoreStep) -> bool, code: &'static str) -> String {
    address_of(move |mut stream, _| {
        let (head, body) = read_request(&stream);
        let (status, body) = match postcard::from_bytes::<RestoreBatch>(&body) {
            Err(_) => ("200 OK", json!({ "spaces": if head.contains("/begin") { spaces } else { 0 } })),
            Ok(batch) if is_refused(&batch.steps[0].1) => {
                ("400 Bad Request", json!({ "error": { "code": code, "message": "no" } }))
            }
            Ok(_) => ("200 OK", json!(null)),
        };
        stream.write_all(&response(&format!("{status}\r\nconnection: close"), body.to_string())).unwrap();
    })
}

#[test]
fn a_failed_restore_says_what_it_has_left_and_what_to_do() {
    use RestoreStep::{Begin, PutBack as Put, Seal};
    let space = new_space();
    space.put("doc", 1);
    let backup = back_up(&space);
    let alone = ["--space", "team"];
    let is_documents = |step: &_| matches!(step, Put(PutBack::Documents { .. }));
    for (flags, node, advice) in [
        (&alone[..], node(0, |step| *step == Put(PutBack::Close), "not_found"), "nothing was restored"),
        (&alone, node(0, is_documents, "load_failed"), "closed and only partly restored"),
        (&alone, node(0, is_documents, "not_found"), "no longer in its hands"),
        (&alone, node(0, |step| *step == Put(PutBack::Open), "internal"), "all was restored"),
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
