//! The command and the lab's client, by the table that both packages are held to as well.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::sync::{Arc, Mutex};

use serde::Deserialize;
use tidewell_lab::client::{Client, Request};

use crate::command_links::{address_of, command_at, response};
use crate::support::{Space, assert_contains};

#[derive(Deserialize)]
struct Table {
    answers: BTreeMap<String, (u16, String)>,
    rows: Vec<Row>,
}

#[derive(Clone, Debug, Deserialize)]
struct Row {
    lookup: Option<String>,
    answers: Vec<String>,
    outcome: String,
}

fn table() -> Table {
    serde_json::from_str(include_str!("../../../../sdk/test/exchanges.json")).unwrap()
}

/// Plays the row to `write`, which gets a URL, and checks each attempt that this makes.
fn play<T>(row: &Row, write: impl FnOnce(&str) -> T) -> T {
    let attempts = Arc::new(Mutex::new(Vec::new()));
    let (noted, played, answers) = (attempts.clone(), row.clone(), table().answers);
    let address = address_of(move |mut stream, _| {
        let mut reader = BufReader::new(&stream);
        let head =
            Vec::from_iter(reader.by_ref().lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
        let header = |name: &str| head.iter().find_map(|it| it.strip_prefix(name)).map(String::from);
        let length = header("content-length: ").map_or(0, |it| it.parse().unwrap());
        reader.read_exact(&mut vec![0; length]).unwrap();
        let name = header("idempotency-key: ").map_or(played.lookup.as_ref(), |key| {
            let mut noted = noted.lock().unwrap();
            noted.push((key, header("tidewell-tenant: ")));
            played.answers.get(noted.len() - 1).or(played.answers.last())
        });
        let (status, body) = name.map_or((200, r#"{"tenant":7}"#.into()), |name| answers[name].clone());
        if status != 0 {
            stream.write_all(&response(&format!("{status} Any"), body)).unwrap();
        }
    });
    let result = write(&format!("http://{address}"));
    let expected = vec![("k".to_owned(), Some("7".to_owned())); row.answers.len()];
    assert_eq!(*attempts.lock().unwrap(), expected, "{row:?}");
    result
}

#[test]
fn the_command_follows_the_table() {
    let token = Space::new().token(&["--admin"]);
    for row in table().rows {
        let post = ["post", "s/p/go", "--key", "k", "--wait", "0", "--token", &token, "--json"];
        let output = play(&row, |url| command_at(url, &post).output().unwrap());
        let said = String::from_utf8(output.stderr).unwrap();
        let outcome = match output.status.success() {
            true => "done",
            false if said.contains("may or may not") || said.contains("may have taken effect") => "open",
            false => "refused",
        };
        assert_eq!(outcome, row.outcome, "{row:?}: {said}");
        if said.contains("add --key") {
            assert_contains(&said, "--key k --tenant 7");
        }
    }
}

/// It is told its tenant, and leaves the last answer to its caller.
#[test]
fn the_labs_client_follows_the_table() {
    let (table, runtime) = (table(), tokio::runtime::Runtime::new().unwrap());
    for row in table.rows.iter().filter(|row| row.lookup.is_none()) {
        let request = Request::event("s", "p", "go").key("k").header("tidewell-tenant", "7");
        let last = play(row, |url| {
            runtime.block_on(Client::new(&[url], "token").unwrap().send_retrying(&request)).unwrap()
        });
        let (status, body) = &table.answers[row.answers.last().unwrap()];
        assert_eq!((last.status, &last.body[..]), (*status, body.as_bytes()), "{row:?}");
    }
}
