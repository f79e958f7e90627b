//! Change feeds.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;
use tidewell_model::backup::RestoreStep;

use crate::backups::{back_up, new_space, run, small};
use crate::put_back::take_step;
use crate::support::{COUNTER, Space, assert_contains, eventually, options, stderr, stdout};

type Docs = BTreeMap<String, Value>;

/// Keeps a copy of all that a feed gives it.
struct Consumer {
    via: Space,
    query: String,
    cursor: String,
    copy: BTreeMap<String, Docs>,
}

impl Consumer {
    fn of(via: &Space, query: &str) -> Self {
        Self { via: via.clone(), query: query.into(), cursor: String::new(), copy: BTreeMap::new() }
    }

    /// Its changes, and whether more follow.
    fn page(&mut self) -> (Vec<Value>, bool) {
        let after = if self.cursor.is_empty() { "" } else { "after=" };
        let path = format!("/v1/feeds/all/changes?{after}{}&{}", self.cursor, self.query);
        let mut page = self.via.get(&path).is(200);
        self.cursor = page["next"].as_str().unwrap().into();
        let changes: Vec<Value> = serde_json::from_value(page["changes"].take()).unwrap();
        for change in &changes {
            match (change["space"].as_str(), change["id"].as_str()) {
                (None, _) => self.copy.clear(),
                (Some(space), None) => drop(self.copy.remove(space)),
                (Some(space), Some(id)) if change["deleted"] == true => {
                    self.copy.entry(space.into()).or_default().remove(id);
                }
                (Some(space), Some(id)) => {
                    self.copy.entry(space.into()).or_default().insert(id.into(), change["value"].clone());
                }
            }
        }
        self.copy.retain(|_, docs| !docs.is_empty());
        (changes, page["more"] == true)
    }

    fn catch_up(&mut self) -> Vec<Value> {
        let mut all = Vec::new();
        loop {
            let (changes, more) = self.page();
            all.extend(changes);
            if !more {
                return all;
            }
        }
    }

    #[track_caller]
    fn assert_has(&self, spaces: &[&Space]) {
        let stored = spaces.iter().map(|space| (space.name.clone(), documents_of(space)));
        assert!(self.copy == stored.filter(|(_, docs)| !docs.is_empty()).collect(), "the copy differs");
    }
}

fn documents_of(space: &Space) -> Docs {
    let lines = stdout(&space.command(&["export"]).output().unwrap());
    let docs = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    docs.map(|doc| (doc["id"].as_str().unwrap().into(), doc["value"].clone())).collect()
}

fn beside(space: &Space, name: &str) -> Space {
    Space::on(space.cluster.clone(), name)
}

fn command(space: &Space, line: &str) -> std::process::Output {
    space.command(&Vec::from_iter(line.split(' '))).output().unwrap()
}

fn add_feed(space: &Space, flags: &str) {
    stdout(&command(space, format!("feeds add all {flags}").trim()));
}

/// Each change in a few words.
fn in_short(changes: &[Value]) -> Vec<String> {
    let describe = |it: &Value| match (it["space"].as_str(), it["id"].as_str()) {
        (None, _) => "reset".into(),
        (Some(space), None) => format!("{space} reset"),
        (Some(space), Some(id)) if it["deleted"] == true => format!("{space} -{id}"),
        (Some(space), Some(id)) => {
            format!("{space} {id}{}{}", if it["state"] == true { ":" } else { "=" }, it["value"])
        }
    };
    changes.iter().map(describe).collect()
}

#[test]
fn a_feed_gives_the_state_and_then_every_commit_of_its_spaces() {
    let space = Space::alone();
    let (acme, other) = (beside(&space, "t-acme"), beside(&space, "other"));
    acme.deploy("p", &format!("{COUNTER}, derive: {{ twice: (ctx) => 2 * (ctx.get('count') ?? 0) }}"));
    let seq = acme.put("old", r#"{"n":18446744073709551617}"#);
    other.put("hidden", 1);
    add_feed(&space, "--prefix t- --keep 7d");
    let first = space.get("/v1/feeds/all/changes");
    assert_contains(
        &first.text,
        r#""id":"old","value":{"n":18446744073709551617},"deleted":false,"user":null,"state":true}"#,
    );
    let mut consumer = Consumer::of(&space, "");
    let state = consumer.catch_up();
    assert!(state.len() == 1 && state[0]["seq"].as_u64() >= Some(seq), "{state:?}");

    let ada = acme.as_user("ada", "write,post");
    let commit = json!({ "set": { "a\"\n": "x".repeat(500), "b": null }, "delete": ["old"] });
    let seq = ada.send("POST commit", commit).is(200)["seq"].take();
    other.put("hidden", 2);
    let mut changes = consumer.catch_up();
    changes.sort_by_key(|it| it["id"].to_string());
    let change = |id, value, deleted| json!({ "space": "t-acme", "tenant": 0, "seq": seq, "id": id, "value": value, "deleted": deleted, "user": "ada" });
    let expected = [change("a\"\n", json!("x".repeat(500)), false), change("b", json!(null), false)];
    assert_eq!(changes, [&expected[..], &[change("old", json!(null), true)]].concat());

    ada.run("add", 2);
    acme.send("POST commit", json!({ "set": { "count": 7 }, "triggers": "skip" })).is(200);
    beside(&space, "t-new").put("a", 1);
    let mut changes = consumer.catch_up();
    changes.sort_by_key(|it| it["space"].to_string());
    assert_eq!(in_short(&changes), ["t-acme count=2", "t-acme count=7", "t-new a=1"]);
    assert_eq!([&changes[0]["user"], &changes[1]["user"]], ["ada", "@admin"]);
    assert_eq!(consumer.page(), (Vec::new(), false));
}

#[test]
fn a_large_state_comes_in_pages_and_agrees_with_the_writes_between_them() {
    let space = new_space();
    let fill = |part: usize| {
        let docs = (part * 1_000..(part + 1) * 1_000).map(|n| (format!("d/{n:05}"), format!("{n:0999}")));
        space.send("POST commit", json!({ "set": Value::from_iter(docs) })).is(200);
    };
    (0..14).for_each(fill);
    add_feed(&space, "");
    let (mut consumer, mut pages, mut last_seq) = (Consumer::of(&space, ""), 0, 0);
    loop {
        let (changes, more) = consumer.page();
        for seq in changes.iter().map(|it| it["seq"].as_u64().unwrap()) {
            assert!(std::mem::replace(&mut last_seq, seq) <= seq);
        }
        if !more {
            break;
        }
        pages += 1;
        let deleted = [format!("d/{pages:05}"), format!("d/{:05}", 13_990 - pages)];
        space.send("POST commit", json!({ "set": { "a": pages, "z": pages }, "delete": deleted })).is(200);
    }
    assert!(pages >= 2, "{pages}");
    consumer.assert_has(&[&space]);
}

#[test]
fn a_space_that_is_deleted_while_its_state_is_read_gives_no_part_of_a_commit() {
    for is_used_again in [true, false] {
        let team = new_space();
        for part in 0..14 {
            let docs = (0..1_000).map(|n| (format!("d/{part:02}{n:03}"), format!("{n:0999}")));
            team.send("POST commit", json!({ "set": Value::from_iter(docs) })).is(200);
        }
        add_feed(&team, "");
        let mut consumer = Consumer::of(&team, "");
        while consumer.copy.is_empty() {
            assert!(consumer.page().1);
        }
        stdout(&command(&team, "spaces delete team --yes"));
        if is_used_again {
            team.present_tenant().send("POST commit", json!({ "set": { "a": 1, "z": 2 } })).is(200);
        }
        let expected = ["team reset", "team a:1", "team z:2"];
        assert_eq!(in_short(&consumer.catch_up()), expected[..if is_used_again { 3 } else { 1 }]);
    }
}

#[test]
fn a_restore_and_a_deletion_reset_their_space_alone() {
    let team = new_space();
    let other = beside(&team, "other");
    team.put("kept", 1);
    team.put("changed", 1);
    other.put("a", 1);
    add_feed(&team, "");
    let backup = back_up(&team);
    team.put("changed", 2);
    team.put("ghost", 2);
    let mut consumer = Consumer::of(&team, "");
    consumer.catch_up();
    stdout(&run(&team, "restore --space team --from", backup.path()));
    assert_eq!(in_short(&consumer.catch_up()), ["team reset", "team changed:1", "team kept:1"]);

    team.put("last", 3);
    stdout(&command(&team, "spaces delete team --yes"));
    let next = team.present_tenant();
    next.put("first", 4);
    let changes = consumer.catch_up();
    assert_eq!(in_short(&changes), ["team last=3", "team reset", "team first=4"]);
    let tenant = team.get("").is(200)["tenant"].take();
    assert_eq!(Value::from_iter(changes.iter().map(|it| it["tenant"].clone())), json!([0, tenant, tenant]));
    consumer.assert_has(&[&team, &other]);
}

#[test]
fn a_consumer_that_is_further_behind_than_the_feed_keeps_gets_resets_and_the_state() {
    let team = new_space();
    let gone = beside(&team, "gone");
    add_feed(&team, "--keep 1s");
    team.put("ghost", 1);
    gone.put("ghost", 1);
    let mut consumer = Consumer::of(&team, "");
    consumer.catch_up();
    let cursor = consumer.cursor.clone();
    team.delete("docs/ghost").is(200);
    team.put("a", 2);
    stdout(&command(&team, "spaces delete gone --yes"));
    eventually("the changes to be dropped", || {
        let mut late =
            Consumer { cursor: cursor.clone(), copy: consumer.copy.clone(), ..Consumer::of(&team, "") };
        let changes = late.catch_up();
        late.assert_has(&[&team]);
        let told = BTreeSet::from_iter(in_short(&changes));
        (told == ["gone reset", "team reset", "team a:2"].map(String::from).into()).then_some(())
    });
    // One that lacks nothing is not behind, however long it has been away.
    consumer.catch_up();
    std::thread::sleep(Duration::from_secs(3));
    team.put("b", 3);
    assert_eq!(in_short(&consumer.catch_up()), ["team b=3"]);
}

#[test]
fn a_cursor_of_another_cluster_or_of_a_former_feed_resets_everything() {
    let old = new_space();
    old.put("a", 1);
    add_feed(&old, "");
    let backup = back_up(&old);
    beside(&old, "later").put("lost", 1);
    let mut consumer = Consumer::of(&old, "");
    consumer.catch_up();

    let new = Space::once_ready(LocalCluster::start(small("")).unwrap(), "team");
    stdout(&run(&new, "restore --from", backup.path()));
    consumer.via = new.clone();
    assert_eq!(in_short(&consumer.catch_up()), ["reset", "team reset", "team a:1"]);
    consumer.assert_has(&[&new]);
    new.put("a", 2);
    assert_eq!(in_short(&consumer.catch_up()), ["team a=2"]);

    assert_contains(stdout(&command(&new, "feeds remove all")), "Removed");
    eventually("the removal", || {
        Some(new.get(&format!("/v1/feeds/all/changes?after={}", consumer.cursor)))
            .filter(|it| it.status == 404)
    });
    new.put("unlogged", 2);
    add_feed(&new, "");
    eventually("the reset", || in_short(&consumer.catch_up()).contains(&"reset".into()).then_some(()));
    consumer.assert_has(&[&new]);
}

#[test]
fn consumers_divide_a_feed_and_their_cursors_outlast_a_restart_of_all_nodes() {
    let first = Space::alone();
    let names = Vec::from_iter((0..40).map(|number| format!("t-{number}")));
    add_feed(&first, "");
    names.iter().for_each(|name| _ = beside(&first, name).put("n", 1));
    let cursors = ["part=1/3", "part=2/3", "part=3/3"].map(|part| {
        let mut consumer = Consumer::of(&first, part);
        consumer.catch_up();
        (consumer.cursor, consumer.copy.into_keys().collect::<Vec<_>>())
    });
    let mut given = Vec::from_iter(cursors.iter().flat_map(|(_, spaces)| spaces));
    given.sort_by_key(|name| (name.len(), *name));
    assert!(given.into_iter().eq(&names) && cursors.iter().all(|(_, spaces)| !spaces.is_empty()));
    let other_part = first.get(&format!("/v1/feeds/all/changes?part=1/2&after={}", cursors[0].0));
    assert_contains(other_part.fails(400, "bad_request"), "of the part 1/3");

    names.iter().for_each(|name| _ = beside(&first, name).put("n", 2));
    let mut cluster = first.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let space = Space::once_ready(cluster, "any");
    for (cursor, spaces) in cursors {
        let mut told = in_short(&Consumer { cursor, ..Consumer::of(&space, "") }.catch_up());
        told.sort();
        assert_eq!(told, Vec::from_iter(spaces.iter().map(|name| format!("{name} n=2"))));
    }
}

#[test]
fn a_store_that_is_short_of_room_drops_the_changes_and_says_so() {
    let space = Space::once_ready(LocalCluster::start(options("")).unwrap(), "team");
    add_feed(&space, "");
    let mut consumer = Consumer::of(&space, "");
    consumer.catch_up();
    let noise = || Value::from_iter((0..20_000).map(|_| rand::random::<u64>()));
    (0..8).for_each(|_| _ = space.put("large", noise()));
    let (cursor, follower) = (consumer.cursor.clone(), space.get("").is(200));
    let follower = space.cluster.nodes.iter().position(|node| follower["leader"] != node.name).unwrap();
    drop(consumer);
    let mut cluster = space.into_cluster();
    cluster.nodes[follower].command.push("--disk-reserve=1000PB".into());
    cluster.restart(&cluster.nodes[follower].name.clone()).unwrap();
    let space = Space::once_ready(cluster, "team");
    let mut consumer = eventually("the changes to be dropped", || {
        std::thread::sleep(Duration::from_millis(500));
        let mut late = Consumer { cursor: cursor.clone(), ..Consumer::of(&space, "") };
        (late.catch_up()[0]["reset"] == true).then_some(late)
    });
    consumer.assert_has(&[&space]);
    space.delete("docs/large").is(200);
    assert_eq!(in_short(&consumer.catch_up()), ["team -large"]);
}

#[test]
fn the_command_prints_changes_and_cursors_and_follows() {
    let space = new_space();
    space.put("a", 1);
    add_feed(&space, "--prefix te --keep 90m");
    assert_eq!(stdout(&command(&space, "feeds")), "FEED  SPACES  KEEPS\nall   te*     1h 30m\n");
    let printed = stdout(&command(&space, "changes all"));
    let lines = Vec::from_iter(printed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(in_short(&lines[..1]), ["team a:1"]);
    let cursor = lines.last().unwrap()["next"].as_str().unwrap();

    let mut follower = space.command(&["changes", "all", "--follow", "--after", cursor]);
    let mut follower = follower.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut changes = lines.map(Result::unwrap).filter(|line| !line.starts_with(r#"{"next""#));
    for value in 2..4 {
        space.put("a", value);
        assert_contains(changes.next().unwrap(), &format!(r#""value":{value}"#));
    }
    stdout(&command(&space, "feeds remove all"));
    assert_contains(stderr(&follower.wait_with_output().unwrap()), "there is no feed");
    assert_eq!(stdout(&command(&space, "feeds remove all")), "There is no feed all\n");
}

#[test]
fn a_cursor_that_is_too_long_for_a_url_goes_into_the_body() {
    let space = new_space();
    add_feed(&space, "");
    let cursor = space.get("/v1/feeds/all/changes?after=now&wait=60").is(200)["next"].take();
    let long = format!("{}{}", cursor.as_str().unwrap(), " ".repeat(70_000));
    space.put("a", 1);
    assert_contains(
        stdout(&space.command(&["changes", "all", "--after", &long]).output().unwrap()),
        r#""id":"a""#,
    );
    let post = |query: &str, body| space.send(&format!("POST /v1/feeds/all/changes{query}"), body);
    assert_contains(post("?after=now", json!({ "after": cursor })).fails(400, "bad_request"), "not in both");
    assert_contains(post("", json!({ "after": "" })).fails(400, "bad_request"), "no cursor of the feed");
    post("", json!({})).fails(400, "bad_request");
}

#[test]
fn consumers_that_take_no_pages_hold_up_no_other() {
    let space = new_space();
    (0..40).for_each(|id| _ = space.put(&id.to_string(), json!("x".repeat(300_000))));
    add_feed(&space, "");
    stdout(&command(&space, "feeds add stalled"));
    let stall = |feed: &str| {
        let mut socket = TcpStream::connect(space.cluster.urls()[0].trim_start_matches("http://")).unwrap();
        let token = space.token(&["--can", &format!("feed:{feed}")]);
        write!(
            socket,
            "GET /v1/feeds/{feed}/changes HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n"
        )
        .unwrap();
        socket.peek(&mut [0]).unwrap();
        socket
    };
    let _stalled = ["stalled", "all"].map(|feed| [feed; 8].map(stall));
    let mut consumer = Consumer::of(&space, "");
    consumer.catch_up();
    consumer.assert_has(&[&space]);
}

#[test]
fn only_the_admin_and_a_token_for_that_very_feed_read_it() {
    let space = new_space();
    space.put("a", 1);
    add_feed(&space, "");
    let with = |right: &str| space.with_token(&space.token(&["--can", right]));
    assert_eq!(in_short(&Consumer::of(&with("feed:all"), "").catch_up()), ["team a:1"]);
    for other in [with("feed:al"), with("feed:all2"), space.as_user("ada", "read,write,deploy,operate")] {
        assert_contains(other.get("/v1/feeds/all/changes").fails(403, "forbidden"), "feed:all");
    }
    for line in [
        "GET docs/a",
        "GET watch?id=a",
        "GET /v1/feeds",
        "PUT /v1/feeds/all",
        "DELETE /v1/feeds/all",
        "GET /v1/spaces",
    ] {
        with("feed:all").send(line, "").fails(403, "forbidden");
    }
    assert_contains(
        stderr(&command(&space, "token --space team --user ada --can feed:all")),
        "has no `space`",
    );
    assert_contains(stderr(&command(&space, "token --can feed")), "names no feed");
    assert_contains(stderr(&command(&space, "token --can feed:all,read")), "give --space");
}

#[test]
fn bad_feeds_and_cursors_get_clear_errors() {
    let space = new_space();
    let put = |name: &str, body: Value| space.send(&format!("PUT /v1/feeds/{name}"), body);
    assert_eq!(
        put("all", json!({ "keepMs": 5_000 })).is(200),
        json!({ "name": "all", "prefix": "", "keepMs": 5_000 })
    );
    assert_eq!(put("all", json!({})).is(200)["keepMs"], 5_000);
    assert_eq!(put("other", json!({})).is(200)["keepMs"], 86_400_000);
    for (body, part) in [
        (json!({ "prefix": "t-" }), "remove it first"),
        (json!({ "prefix": "t-*" }), "no space's name"),
        (json!({ "keepMs": 0 }), "at least a second"),
        (json!({ "keep": "7d" }), "unknown field"),
    ] {
        assert_contains(put("all", body).fails(400, "bad_request"), part);
    }
    put("a%20b", json!({})).fails(400, "invalid_name");
    space.get("/v1/feeds/none/changes").fails(404, "not_found");
    let cursor = space.get("/v1/feeds/other/changes").is(200)["next"].take();
    let cursor = cursor.as_str().unwrap();
    for (query, part) in [
        (format!("after={cursor}"), "no cursor of the feed"),
        ("after=7".into(), "no cursor of the feed"),
        ("after=&wait=0".into(), "`after` is empty"),
        ("after".into(), "`after` is empty"),
        ("part=0/4".into(), "as in 2/4"),
        ("wait=soon".into(), "seconds"),
    ] {
        assert_contains(space.get(&format!("/v1/feeds/all/changes?{query}")).fails(400, "bad_request"), part);
    }
    assert_contains(stderr(&space.command(&["changes", "all", "--after", ""]).output().unwrap()), "empty");
}

#[test]
fn the_command_names_an_interrupted_restore_and_speaks_of_no_write() {
    let space = Space::alone();
    add_feed(&space, "");
    take_step(&space, 7, "half", RestoreStep::Begin);
    let said = stderr(&command(&space, "changes all"));
    assert_contains(&said, "\"half\" is being restored");
    assert!(!said.contains("write"), "{said}");
}
