//! `tidewell backup` and `restore`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::Arc;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_lab::local::{LocalCluster, Node, Options};
use tidewell_model::backup::{Cursor, Cut, Pin, RestoreBatch, RestoreStep, RowPage, StoredRow};
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::{Name, NodeId};
use tidewell_store::Contents;

use crate::clocks::wrong_clock;
use crate::put_back::opened;
use crate::requests::{Server, caller_on, cluster_that_may_reach, response};
use crate::support::{BINARY, Space, assert_contains, each, eventually, options, stderr, stdout};

pub const PROGRAM: &str = "on: {
    add(ctx, item) { ctx.set('items', [...(ctx.get('items') ?? []), item]); return crypto.randomUUID() },
    later(ctx, delayMs) { ctx.send('p/add', 'late', { delayMs }) },
    fail() { throw new Error('no') },
}, derive: { count: (ctx) => (ctx.get('items') ?? []).length }";

pub fn small(flags: &str) -> Options {
    Options { stores: 1, executors: 1, ..options(flags) }
}

pub fn new_space() -> Space {
    Space::once_ready(LocalCluster::start(small("")).unwrap(), "team")
}

pub fn run(space: &Space, line: &str, place: &Path) -> Output {
    space.command(&Vec::from_iter(line.split(' ').chain(place.to_str()))).output().unwrap()
}

pub fn back_up(space: &Space) -> TempDir {
    let folder = TempDir::new().unwrap();
    stdout(&run(space, "backup --to", folder.path()));
    folder
}

fn add(space: &Space, item: &str) -> Value {
    let path = "POST programs/p/streams/add?wait=90";
    space.send_with(path, &[("idempotency-key", item)], json!(item).to_string()).is(200)
}

#[test]
fn a_restored_space_has_its_documents_programs_keys_outcomes_and_failures_and_gives_no_id_again() {
    let old = new_space();
    old.deploy("p", PROGRAM);
    let kept = add(&old, "kept");
    old.post("fail", 1);
    let failures = old.wait_for_failures(1);
    // Several pages, which end within the space.
    (0..5).for_each(|number| _ = old.put(&format!("large/{number}"), json!("x".repeat(400_000))));
    let backup = back_up(&old);
    let (lost, last_version) = (add(&old, "lost"), old.put("lost", 1));

    let new = new_space();
    assert_contains(stdout(&run(&new, "restore --from", backup.path())), "with 6 documents");
    assert_eq!((new.doc("items"), new.doc("@p/count")), (json!(["kept"]), json!(1)));
    (0..5).for_each(|number| {
        assert_eq!(new.doc(&format!("large/{number}")), old.doc(&format!("large/{number}")))
    });
    assert_eq!(new.wait_for_failures(1), failures);
    assert_eq!(add(&new, "kept"), kept);
    let again = add(&new, "lost");
    assert!(again["id"] != lost["id"] && again["result"] != lost["result"], "{again} after {lost}");
    assert_eq!((new.doc("items"), new.doc("@p/count")), (json!(["kept", "lost"]), json!(2)));
    assert!(new.put("other", 1) > last_version);
    assert_contains(stderr(&run(&new, "restore --from", backup.path())), "the cluster is not empty");
    assert_contains(stderr(&run(&old, "backup --to", backup.path())), "holds a backup already");
}

#[test]
fn no_version_of_a_space_that_the_backup_lacks_matches_in_the_restored_cluster_whoever_leads() {
    let names = Vec::from_iter((0..20).map(|n| format!("later-{n}")));
    let in_space = |cluster: &Space, name: &str| Space::on(cluster.cluster.clone(), name);
    let old = new_space();
    old.put("doc", 1);
    let backup = back_up(&old);
    let versions = Vec::from_iter(names.iter().map(|name| in_space(&old, name).put("doc", 1)));
    drop(old);

    let mut new = Space::once_ready(LocalCluster::start(options("")).unwrap(), "team");
    stdout(&run(&new, "restore --from", backup.path()));
    for (half, (names, versions)) in names.chunks(10).zip(versions.chunks(10)).enumerate() {
        if half == 1 {
            let mut cluster = new.into_cluster();
            cluster.kill_all().and_then(|()| cluster.restart_killed()).unwrap();
            new = Space::once_ready(cluster, "team");
        }
        for (space, version) in names.iter().map(|name| in_space(&new, name)).zip(versions) {
            assert!(space.put("doc", 2) > version + 1_000_000);
            let stale = space.send_with("PUT docs/doc", &[("if-match", &format!("\"{version}\""))], "1");
            stale.fails(412, "version_mismatch");
        }
    }
}

fn wait_until_leaders(space: &Space, stores: usize) {
    eventually("every store to lead a shard", || {
        let nodes = space.get("/v1/cluster").is(200)["nodes"].take();
        (nodes.as_array().unwrap().iter().filter(|node| node["leads"] != 0).count() == stores).then_some(())
    });
}

#[test]
fn a_cluster_whose_stores_each_lack_some_shards_is_backed_up() {
    let old = Space::once_ready(LocalCluster::start(Options { stores: 5, ..small("") }).unwrap(), "team");
    wait_until_leaders(&old, 5);
    let in_each = |cluster: &Space, visit: fn(Space, u32)| {
        (0..20).for_each(|n| visit(Space::on(cluster.cluster.clone(), &format!("s{n}")), n))
    };
    in_each(&old, |space, n| _ = space.put("doc", n));
    let (backup, new) = (back_up(&old), new_space());
    assert_contains(stdout(&run(&new, "restore --from", backup.path())), "20 spaces");
    in_each(&new, |space, n| assert_eq!(space.doc("doc"), n));
}

#[test]
fn a_backup_never_has_a_write_without_those_that_its_client_made_before() {
    let cluster = Arc::new(LocalCluster::start(options("")).unwrap());
    let spaces = Vec::from_iter((0..6).map(|n| Space::on(cluster.clone(), &format!("s{n}"))));
    let write =
        |client: u32, round: u32| spaces.iter().for_each(|space| _ = space.put(&client.to_string(), round));
    wait_until_leaders(&spaces[0], 3);
    (0..16).for_each(|client| write(client, 0));
    let backups = std::thread::scope(|scope| {
        let (backups, write) = (Arc::new(scope.spawn(|| [(); 40].map(|()| back_up(&spaces[0])))), &write);
        let clients = (0..16).map(|client| {
            let backups = backups.clone();
            scope.spawn(move || {
                (1..).take_while(|_| !backups.is_finished()).for_each(|round| write(client, round))
            })
        });
        Vec::from_iter(clients).into_iter().for_each(|client| client.join().unwrap());
        Arc::into_inner(backups).unwrap().join().unwrap()
    });
    for backup in backups {
        let pieces = opened(backup.path()).1;
        let documents = Vec::from_iter(spaces.iter().map(|space| {
            let own = pieces.iter().filter(|piece| piece.space.as_str() == space.name);
            Contents::of(own.flat_map(|piece| piece.rows.clone()).collect()).unwrap().documents
        }));
        for client in documents[0].keys() {
            let rounds =
                Vec::from_iter(documents.iter().map(|it| it[client].to_string().parse::<u32>().unwrap()));
            assert!(rounds.is_sorted_by(|a, b| a >= b) && rounds[0] - rounds[5] <= 1, "{rounds:?}");
        }
    }
}

#[test]
fn a_batch_of_rows_may_begin_like_text_and_be_as_large_as_any_row() {
    let space = new_space();
    let step = |backup: u64, step: RestoreStep| {
        let batch = RestoreBatch { backup, steps: vec![(Name::new(&format!("s{backup}")).unwrap(), step)] };
        space.send_with("POST /v1/restore", &[], postcard::to_stdvec(&batch).unwrap()).is(200);
    };
    // These ids are encoded as the marks of UTF-16, in both orders, and of UTF-8.
    for mark in [&[0xff, 0xfe][..], &[0xfe, 0xff], &[0xef, 0xbb, 0xbf]] {
        let backup = postcard::from_bytes(&[mark, &[1]].concat()).unwrap();
        step(backup, RestoreStep::Begin);
        step(backup, RestoreStep::Write(Vec::new()));
    }
    let row = StoredRow { table: Table::Data, key: "c".into(), value: vec![2; 33 << 20].into() };
    step(1, RestoreStep::Begin);
    step(1, RestoreStep::Write(vec![row]));
}

#[test]
fn a_space_that_a_backup_has_as_deleted_does_not_replace_the_next_tenant() {
    let space = new_space();
    space.put("doc", 1);
    stdout(&space.command(&["spaces", "delete", "team", "--yes"]).output().unwrap());
    let backup = TempDir::new().unwrap();
    assert_contains(stdout(&run(&space, "backup --to", backup.path())), "Backed up 0 spaces");
    space.present_tenant().put("doc", 2);
    assert_contains(stderr(&run(&space, "restore --space team --from", backup.path())), "has no space");
    assert_eq!(space.doc("doc"), 2);
    for file in fs::read_dir(&backup).unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o077, 0, "others can read a backup");
    }
}

#[test]
fn a_backup_goes_by_the_clusters_time_and_is_not_restored_for_an_earlier_moment() {
    let space = new_space();
    for error in ["-1h", "+0", "+1h"] {
        let (before, place) = (jiff::Timestamp::now(), TempDir::new().unwrap());
        space.put("doc", 1);
        stdout(
            &space
                .command(&["backup"])
                .arg("--to")
                .arg(place.path())
                .envs(wrong_clock(error))
                .output()
                .unwrap(),
        );
        let restore = |at| run(&space, &format!("restore --space team --at {at} --from"), place.path());
        assert_contains(stderr(&restore(before)), "holds one backup");
        stdout(&restore(jiff::Timestamp::now() + jiff::SignedDuration::from_mins(1)));
    }
}

#[test]
fn a_delayed_send_outlives_its_cluster() {
    let (old, new) = (new_space(), new_space());
    old.deploy("p", PROGRAM);
    old.run("later", 4_000);
    let backup = back_up(&old);
    drop(old);
    stdout(&run(&new, "restore --from", backup.path()));
    assert_eq!(new.wait_for_items("items", 1), json!(["late"]));
}

#[test]
fn a_request_goes_on_with_its_key_and_secret_but_only_in_a_cluster_that_can_open_the_secret() {
    let server = Server::start(vec!["503 Busy".into()]);
    let old = caller_on(cluster_that_may_reach(&server));
    old.send("PUT secrets/api", json!("hunter2")).is(200);
    old.run("call", json!({ "url": server.url(), "secret": "api" }));
    let first = eventually("the first attempt", || server.requests().pop());
    let (backup, name, dir) = (back_up(&old), old.name.clone(), TempDir::new().unwrap());
    fs::copy(old.cluster.dir.join("secret"), dir.path().join("secret")).unwrap();
    drop(old);
    assert_eq!(
        Command::new("grep").args(["-rqa", "hunter2"]).arg(backup.path()).status().unwrap().code(),
        Some(1)
    );

    let stranger = new_space();
    assert_contains(stderr(&run(&stranger, "restore --from", backup.path())), "--old-secret-file");
    assert_contains(
        stderr(&run(&stranger, "restore --space caller --from", backup.path())),
        "--old-secret-file",
    );
    stdout(&run(&stranger, "restore --accept-lost-secrets --from", backup.path()));
    let before = server.requests().len();
    let heir = Options { dir: Some(dir.path().into()), ..small("--allow-host 127.0.0.1") };
    let heir = Space::once_ready(LocalCluster::start(heir).unwrap(), &name);
    stdout(&run(&heir, "restore --from", backup.path()));
    let resent = eventually("an attempt by the new cluster", || server.requests().into_iter().nth(before));
    assert_contains(&resent, "hunter2");
    assert_contains(&resent, first.lines().find(|line| line.starts_with("idempotency-key")).unwrap());
}

#[test]
fn a_damaged_or_partial_backup_is_refused_by_name_and_nothing_is_written() {
    let (old, new) = (new_space(), new_space());
    (0..12).for_each(|number| _ = old.put(&format!("{number}"), json!("x".repeat(1_000_000))));
    let backup = back_up(&old);
    let mut files = Vec::from_iter(fs::read_dir(&backup).unwrap().map(|entry| entry.unwrap().path()));
    files.sort();
    assert_eq!(files.len(), 3, "two files of rows, and the manifest");
    for file in &files {
        let whole = fs::read(file).unwrap();
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
            let message = stderr(&run(&new, "restore --from", backup.path()));
            assert_contains(&message, "nothing was restored");
            assert_contains(&message, file.to_str().unwrap());
            new.get("docs/0").is(404);
        }
        fs::write(file, whole).unwrap();
    }
    assert_contains(stdout(&run(&new, "restore --from", backup.path())), "with 12 documents");
}

#[test]
fn only_the_admin_backs_up_or_restores() {
    let user = Space::new().as_user("ada", "read,write,deploy");
    for line in [
        "POST /v1/backup",
        "POST /v1/backup/rows",
        "POST /v1/backup/renew",
        "POST /v1/backup/follow",
        "POST /v1/backup/entries",
        "POST /v1/backup/saved",
        "GET /v1/restore",
        "POST /v1/restore",
        "POST /v1/restore/begin",
    ] {
        user.send(line, "").fails(403, "forbidden");
    }
}

#[test]
fn a_snapshot_shows_one_state_to_its_own_space_alone_and_repeats_its_last_page() {
    let (space, other) = (Space::new(), Space::new());
    space.send("POST commit", json!({ "set": { "a": 1, "b": 1 } })).is(200);
    let first = space.get("docs?limit=1&snapshot=new").is(200);
    space.put("b", 2);
    let next = format!("docs?after=a&snapshot={}", first["snapshot"].as_str().unwrap());
    other.get(&next).fails(404, "not_found");
    let second = space.get(&next).is(200);
    assert_eq!((&second["seq"], each(&second["docs"], "value")), (&first["seq"], json!([1])));
    assert_eq!(space.get(&next).is(200), second);
    space.get("docs?snapshot=old").fails(400, "bad_request");
    space.get(&format!("docs?snapshot={}", "7".repeat(32))).fails(404, "not_found");
}

fn second_page(space: &Space) -> String {
    space.send("POST commit", json!({ "set": { "a": 1, "b": 1, "c": 1 } })).is(200);
    let first = space.get("docs?limit=1&snapshot=new").is(200);
    format!("docs?after=a&limit=1&snapshot={}", first["snapshot"].as_str().unwrap())
}

#[test]
fn the_next_tenant_cannot_read_on_in_a_snapshot_of_the_former() {
    let space = Space::new();
    let page = second_page(&space);
    space.as_user("ada", "read").get(&page).is(200);
    stdout(&space.command(&["spaces", "delete", &space.name, "--yes"]).output().unwrap());
    space.as_user("bob", "read").get(&page).fails(404, "not_found");
    space.get(&page).is(200);
}

#[test]
fn a_snapshot_ends_with_a_store_that_stays_away() {
    let space = Space::once_ready(LocalCluster::start(options("")).unwrap(), "team");
    let page = second_page(&space);
    let mut cluster = space.into_cluster();
    let is_keeper =
        |node: &Node| page.contains(&format!("={:016x}", NodeId::of(&node.name.parse().unwrap()).0));
    let keeper = cluster.nodes.iter().position(is_keeper).unwrap();
    cluster.kill(&cluster.nodes[keeper].name.clone()).unwrap();
    cluster.nodes.remove(keeper);
    Space::on(cluster.into(), "team").get(&page).fails(404, "not_found");
}

#[test]
fn one_space_is_put_back_in_a_cluster_in_use_and_its_pending_work_is_listed() {
    let space = new_space();
    let neighbour = Space::on(space.cluster.clone(), "neighbour");
    space.deploy("p", PROGRAM);
    space.send("PUT secrets/kept", json!("a")).is(200);
    add(&space, "kept");
    space.run("later", 3_600_000);
    neighbour.put("a", 1);
    let backup = back_up(&space);
    let printed = stdout(&run(&space, "restore --space team --from", backup.path()));
    assert!(!printed.contains("Not run"), "it is still pending: {printed}");
    let timer = space.get("timers").is(200)["timers"][0]["id"].take();
    space.delete(&format!("timers/{}", timer.as_str().unwrap())).is(200);
    add(&space, "mistake");
    space.put("extra", 1);
    space.delete("programs/p").is(200);
    space.deploy("q", PROGRAM);
    space.delete("secrets/kept").is(200);
    space.send("PUT secrets/extra", json!("b")).is(200);
    neighbour.put("a", 2);

    let printed = stdout(&run(&space, "restore --space team --from", backup.path()));
    assert_contains(printed, "Not run: a delayed send to team/p/add: \"late\"");
    assert_eq!(each(&space.get("docs").is(200)["docs"], "value"), json!([["kept"]]));
    assert_eq!(each(&space.get("programs").is(200)["programs"], "name"), json!(["p"]));
    assert_eq!((space.doc("@p/count"), neighbour.doc("a")), (json!(1), json!(2)));
    for (name, status) in [("kept", 412), ("extra", 200)] {
        space.send_with(&format!("PUT secrets/{name}"), &[("if-none-match", "*")], "\"c\"").is(status);
    }
    assert_contains(stderr(&run(&space, "restore --space typo --from", backup.path())), "no space \"typo\"");
}

const BINARY_OK: &str = "200 OK\r\ncontent-type: application/octet-stream";

#[test]
fn a_backup_starts_again_however_many_stores_fail() {
    let (pin, range) = (Pin { node: NodeId(1), id: 1 }, HashRange { first: 0, last: 0 });
    let node = Server::answering(move |requests| {
        let (status, body) = match requests.len() - 1 {
            0 => ("200 OK", Ok(json!({ "version": env!("CARGO_PKG_VERSION") }).to_string().into())),
            odd if odd % 2 == 1 => (
                BINARY_OK,
                postcard::to_stdvec(&Cut {
                    cursors: vec![Cursor { pin, range, era: Default::default(), after: None }],
                    ..Cut::default()
                }),
            ),
            2 => (
                "500 Bad",
                Ok(br#"{"error":{"code":"load_failed","message":"a bad block","retryable":false}}"#.into()),
            ),
            3..20 => (
                "404 Not Found",
                Ok(br#"{"error":{"code":"not_found","message":"gone","retryable":false}}"#.into()),
            ),
            _ => (BINARY_OK, postcard::to_stdvec(&RowPage::default())),
        };
        Some(response(status, body.unwrap()))
    });
    assert_contains(stdout(&back_up_from(&node, TempDir::new().unwrap().path())), "Backed up");
}

#[test]
fn a_backup_of_an_earlier_version_is_refused_and_leaves_its_place_empty() {
    let node = Server::answering(|requests| {
        Some(match requests.last()?.contains("/healthz") {
            true => response("200 OK", r#"{"status":"ok"}"#),
            false => response(BINARY_OK, postcard::to_stdvec(&Cut::default()).unwrap()),
        })
    });
    let folder = TempDir::new().unwrap();
    assert_contains(stderr(&back_up_from(&node, folder.path())), "command of the cluster's own version");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

fn back_up_from(node: &Server, place: &Path) -> Output {
    let url = format!("http://{}", node.address);
    Command::new(BINARY)
        .args(["backup", "--url", &url, "--token", "any", "--to"])
        .arg(place)
        .output()
        .unwrap()
}
