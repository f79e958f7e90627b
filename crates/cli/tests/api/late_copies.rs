//! Requests of the operator's commands that are held back, and arrive after later changes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_model::version::{SEVENTH, SIXTH};

use crate::backups::{back_up, new_space};
use crate::command_links::{address_of, command_at};
use crate::failed_restores::{in_front_of, read_request};
use crate::releases::{project, release, tenant};
use crate::support::{Space, assert_contains, eventually, source, stderr, stdout};

fn connect(space: &Space, request: &[u8]) -> TcpStream {
    let mut node = TcpStream::connect(space.cluster.nodes[0].url.replace("http://", "")).unwrap();
    node.write_all(request).unwrap();
    node
}

fn answer_of(mut node: TcpStream) -> Vec<u8> {
    let mut answer = Vec::new();
    node.read_to_end(&mut answer).unwrap();
    answer
}

fn command(space: &Space, url: &str, line: &str) -> Command {
    let mut command = command_at(url, &Vec::from_iter(line.split(' ')));
    command.env("TIDEWELL_TOKEN", &space.cluster.token).stdin(Stdio::null());
    command
}

/// Runs a command through a proxy, and gives a copy of each of its writes. With `kills_at`, the one with that number goes
/// no further, and the command is killed. Also tells whether it got to its end.
fn writes_of(space: &Space, line: &str, kills_at: Option<usize>) -> (Vec<Vec<u8>>, bool) {
    let writes = Arc::new(Mutex::new(Vec::new()));
    let (node, seen, unanswered) = (space.clone(), writes.clone(), Mutex::new(Vec::new()));
    let address = address_of(move |mut client, _| {
        let (head, body) = read_request(&client);
        let request = [head.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes(), &body].concat();
        let mut seen = seen.lock().unwrap();
        if kills_at.is_none_or(|at| seen.len() <= at) && !head.is_empty() && !head.starts_with("GET") {
            seen.push(request.clone());
        }
        if head.is_empty() || kills_at.is_some_and(|at| seen.len() > at) {
            return unanswered.lock().unwrap().push(client);
        }
        _ = client.write_all(&answer_of(connect(&node, &request)));
    });
    let mut process =
        command(space, &format!("http://{address}"), line).stdout(Stdio::null()).spawn().unwrap();
    let has_ended = eventually(line, || match process.try_wait().unwrap() {
        Some(status) => status.success().then_some(true).or_else(|| panic!("{line} has failed")),
        None => kills_at.filter(|&at| writes.lock().unwrap().len() > at).map(|_| false),
    });
    _ = process.kill().and_then(|()| process.wait());
    let writes = writes.lock().unwrap().clone();
    (writes, has_ended)
}

/// A run is killed at its first write, the next at its second, and so on until one ends.
fn writes_of_interrupted(space: &Space, line: &str) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for at in 0.. {
        let (writes, has_ended) = writes_of(space, line, Some(at));
        all.extend(writes);
        if has_ended {
            break;
        }
    }
    all
}

/// Of the cluster's settings, and of the spaces `team` and `team-a`.
fn state(home: &Space) -> Vec<Value> {
    let mut state = Vec::from(["/v1/feeds", "/v1/prefixes"].map(|path| home.get(path).is(200)));
    let releases = eventually("the spaces to move", || {
        Some(home.get("/v1/releases?prefix=team-").is(200)).filter(|it| it["moving"] == 0)
    });
    for space in [home.clone(), tenant(home, "a")] {
        space.wait_until_drained();
        state.extend(["docs", "programs", "failures"].map(|path| {
            let mut page = space.get(path).is(200);
            page["seq"].take();
            page
        }));
    }
    [state, vec![releases]].concat()
}

fn assert_change_nothing(home: &Space, writes: Vec<Vec<u8>>) {
    let before = state(home);
    assert!(!writes.is_empty());
    for request in writes {
        let head = String::from_iter(String::from_utf8_lossy(&request).lines().take(1));
        let answer = answer_of(connect(home, &request));
        assert_eq!(state(home), before, "after {head}, which got {}", String::from_utf8_lossy(&answer));
    }
}

fn fail(space: &Space, times: usize) {
    (0..times).for_each(|number| _ = space.post("fail", number).is(422));
}

fn written(folder: &TempDir, name: &str, text: &str) -> String {
    let path = folder.path().join(name);
    std::fs::write(&path, text).unwrap();
    path.display().to_string()
}

#[test]
fn no_late_copy_of_any_request_of_a_command_changes_anything() {
    let (home, files) = (new_space(), TempDir::new().unwrap());
    let a = tenant(&home, "a");
    (1..=2).for_each(|version| _ = release(&home, project(version)));
    let program =
        written(&files, "p.ts", &source("on: { note(ctx) { ctx.set('n', (ctx.get('n') ?? 0) + 1) } }"));
    let events = written(&files, "events.jsonl", r#"{"program":"p","stream":"note"}"#);
    let records = written(&files, "records.jsonl", r#"{"id":"doc","value":1}"#);
    let mut writes = Vec::new();
    fail(&a, 1);
    for line in [
        "feeds add gone".into(),
        "feeds remove kept".into(),
        "secrets delete kept --prefix team-".into(),
        "rollback --prefix team- --to 1".into(),
        "failures --space team-a retry --all".into(),
        "failures dismiss --all --prefix team-".into(),
        "releases --prefix team- --end".into(),
        format!("deploy --space team {program}"),
        format!("post --space team --events {events}"),
        format!("import --space team {records}"),
        "put --space team other 1".into(),
        "programs --space team remove p".into(),
        format!("backup --to {}", files.path().join("backup").display()),
        "cluster finalize --yes".into(),
    ] {
        let line: String = line;
        writes.extend(writes_of(&home, &line, None).0);
    }
    let ended = json!([{ "prefix": "team-", "inForce": [], "secrets": [] }]);
    assert_eq!(home.get("/v1/prefixes").is(200)["prefixes"], ended);
    home.delete("/v1/feeds/gone").is(200);
    home.send("PUT /v1/feeds/kept", "{}").is(200);
    home.send("PUT /v1/secrets/kept?prefix=team-", json!("new")).is(200);
    release(&home, project(3));
    home.deploy("p", "on: { note(ctx) { ctx.set('n', 'again') } }");
    ["doc", "other"].into_iter().for_each(|id| _ = home.put(id, 2));
    fail(&a, 2);
    assert_change_nothing(&home, writes);
}

#[test]
fn no_step_of_an_interrupted_restore_or_dismissal_changes_anything_after_a_later_run() {
    let old = new_space();
    release(&old, project(1));
    [&old, &tenant(&old, "a")].into_iter().for_each(|space| _ = space.put("doc", 1));
    old.send("PUT /v1/feeds/gone", "{}").is(200);
    let (backup, home) = (back_up(&old), new_space());
    let a = tenant(&home, "a");
    let mut writes = writes_of_interrupted(&home, &format!("restore --from {}", backup.path().display()));
    writes.extend(writes_of_interrupted(
        &home,
        &format!("restore --space team-a --from {}", backup.path().display()),
    ));
    fail(&a, 3);
    writes.extend(writes_of_interrupted(&home, "failures --space team-a dismiss --all"));
    assert_eq!(a.get("failures").is(200)["failures"], json!([]));

    home.delete("/v1/feeds/gone").is(200);
    release(&home, project(2));
    [&home, &a].into_iter().for_each(|space| _ = space.put("doc", 2));
    fail(&a, 2);
    assert_change_nothing(&home, writes);
}

#[test]
fn a_dismissal_under_a_prefix_spares_failures_that_come_after_its_first_step() {
    let home = Space::new();
    release(&home, project(1));
    let spaces = Vec::from_iter((0..20).map(|number| tenant(&home, number)));
    spaces.iter().zip(0..).for_each(|(space, number)| fail(space, 1 + number % 6));
    let (all, once) = (spaces.clone(), std::sync::Once::new());
    let url = in_front_of(&home, move |head| {
        head.starts_with("POST").then(|| once.call_once(|| all.iter().for_each(|space| fail(space, 1))));
        None
    });
    let said = command(&home, &url, &format!("failures dismiss --all --prefix {}-", home.name)).output();
    assert_contains(stdout(&said.unwrap()), "Dismissed: 66.");
    spaces.iter().for_each(|space| assert_eq!(space.wait_for_failures(1).len(), 1));
}

#[test]
fn a_change_without_a_key_does_nothing_once_its_client_has_left() {
    let home = new_space();
    home.send("PUT /v1/feeds/kept", "{}").is(200);
    let (node, token) = (&home.cluster.nodes[0].name, &home.cluster.token);
    let retire = format!("/v1/cluster/nodes/{}", home.cluster.nodes[1].name);
    for path in ["/v1/feeds/kept", &retire] {
        home.cluster.pause(node);
        let request = format!("DELETE {path} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {token}\r\n\r\n");
        let stream = connect(&home, request.as_bytes());
        stream.shutdown(Shutdown::Write).unwrap();
        home.cluster.resume(node);
        let answer = String::from_utf8(answer_of(stream)).unwrap();
        assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
    assert_eq!(home.get("/v1/feeds").is(200)["feeds"][0]["name"], "kept");
}

/// The proxy delivers it on a connection of its own, once its client has given up, sent it again, and made a later change.
#[test]
#[should_panic(expected = "known issue: the late change has undone a later one")]
fn known_issue_a_keyless_change_that_a_proxy_holds_back_acts_late() {
    let home = new_space();
    let token = &home.cluster.token;
    let feeds_after_a_late_copy = |headers: &str| {
        let removal = format!(
            "DELETE /v1/feeds/kept HTTP/1.1\r\nhost: a\r\nconnection: close\r\n{headers}authorization: Bearer {token}\r\n\r\n"
        );
        home.send("PUT /v1/feeds/kept", "{}").is(200);
        assert!(answer_of(connect(&home, removal.as_bytes())).starts_with(b"HTTP/1.1 200"));
        home.send("PUT /v1/feeds/kept", "{}").is(200);
        answer_of(connect(&home, removal.as_bytes()));
        home.get("/v1/feeds").is(200)["feeds"].as_array().unwrap().len()
    };
    assert_eq!(feeds_after_a_late_copy("idempotency-key: removal\r\n"), 1);
    assert_eq!(feeds_after_a_late_copy(""), 1, "known issue: the late change has undone a later one");
}

#[test]
fn a_key_of_a_change_of_the_settings_serves_no_other_and_its_repeat_needs_no_release() {
    let home = new_space();
    let send = |line: &str, key: &str, body: Value| {
        home.send_with(line, &[("idempotency-key", key)], body.to_string())
    };
    let wish = |number: u32| json!({ "prefix": "t-", "programs": { "p": { "source": source("on: { go() {} }"), "config": number } } });
    send("POST /v1/releases", "one", wish(0)).is(200);
    send("POST /v1/releases", "one", wish(1)).fails(409, "key_reused");
    send("PUT /v1/feeds/all", "one", json!({})).fails(409, "key_reused");
    send("PUT /v1/secrets/api?prefix=t-", "secret", json!("a")).is(200);
    send("PUT /v1/secrets/api?prefix=t-", "secret", json!("b")).fails(409, "key_reused");

    let back = |key| send("POST /v1/releases/rollback", key, json!({ "prefix": "t-", "to": 1 }));
    let first = back("back").is(200);
    (1..=101).for_each(|number| _ = home.send("POST /v1/releases", wish(number)).is(200));
    back("anew").fails(404, "not_found");
    assert_eq!(back("back").is(200), first);
}

#[test]
fn an_import_fires_no_trigger_unasked_in_a_deleted_name_or_of_a_program_that_comes_meanwhile() {
    let (home, files) = (Space::new(), TempDir::new().unwrap());
    let (a, records) = (tenant(&home, "a"), written(&files, "records.jsonl", r#"{"id":"in/1","value":1}"#));
    let import = |space: &Space, url: &str, more: &str| {
        command(space, url, &format!("import --space {} {records}{more}", space.name)).output().unwrap()
    };
    release(&home, project(1));
    a.put("own", 1);
    let node = &home.cluster.nodes[0].url;
    stdout(&command(&a, node, &format!("spaces delete {} --yes", a.name)).output().unwrap());
    assert_contains(stderr(&import(&a, node, "")), "nothing was imported");

    let late = home.clone();
    let url = in_front_of(&home, move |head| {
        head.contains("/commit")
            .then(|| late.deploy("p", "onChange: { 'in/': (ctx) => ctx.set('seen', 1) }"));
        None
    });
    let complaint = stderr(&import(&home, &url, ""));
    home.get("docs/in/1").fails(404, "not_found");
    let resume = complaint.split('`').find(|it| it.starts_with("--resume")).unwrap();
    stdout(&import(&home, node, &format!(" {resume} --triggers skip")));
    assert_eq!(home.doc("in/1"), 1);
    home.get("docs/seen").fails(404, "not_found");
}

#[test]
fn the_batches_of_a_file_have_the_date_of_its_key() {
    let (space, files) = (Space::running("on: { go() {} }"), TempDir::new().unwrap());
    let events = written(&files, "events.jsonl", r#"{"program":"p","stream":"go"}"#);
    let line = ["post", "--events", &events, "--key", "01600000-0000-7abc-8def-000000000001"];
    assert_contains(stderr(&space.command(&line).output().unwrap()), "too late to tell");
}

#[test]
fn a_follower_that_does_not_know_the_clusters_version_gets_no_cut() {
    let home = new_space();
    let cut = |body: Vec<u8>| {
        let head = format!(
            "POST /v1/backup/follow HTTP/1.1\r\nhost: a\r\nconnection: close\r\nauthorization: Bearer {}\r\n\
             content-length: {}\r\n\r\n",
            home.cluster.token,
            body.len()
        );
        let request = [head.as_bytes(), &body].concat();
        eventually("an answer", || {
            Some(String::from_utf8_lossy(&answer_of(connect(&home, &request))[9..12]).into_owned())
                .filter(|it| it != "503")
        })
    };
    // The first is how release 0.6.0 asks, which ends at a 403.
    let bodies = [
        postcard::to_stdvec(&u64::MAX),
        postcard::to_stdvec(&(1u64, SIXTH)),
        postcard::to_stdvec(&(1u64, SEVENTH)),
    ];
    assert_eq!(bodies.map(|it| cut(it.unwrap())), ["403", "403", "200"]);
}
