//! `tidewell restore --space`, and restores that are interrupted.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Output;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_lab::local::{LocalCluster, Options};
use tidewell_model::Name;
use tidewell_model::backup::{Piece, PutBack, RestoreBatch, RestoreStep};
use tidewell_model::hook::Scheme;
use tidewell_model::request::Secret;

use crate::backups::{PROGRAM, back_up, new_space, run, small};
use crate::support::{Space, assert_contains, each, stderr, stdout};

/// The first and the last document are far apart in any restore, and equal in every whole state.
const PAIR: &str =
    "on: { look(ctx) { if (ctx.get('d/00000') !== ctx.get('d/29999')) throw new Error('half') } },
    derive: { last: (ctx) => ctx.get('d/29999') },
    onChange: { 'd/00000': (ctx) => ctx.set('fired', true), '@p/last': (ctx) => ctx.set('fired', true) }";

fn fill(space: &Space, value: u32) {
    for part in 0..3 {
        let docs = (part * 10_000..(part + 1) * 10_000).map(|n| (format!("d/{n:05}"), value));
        space.send("POST commit", json!({ "set": Value::from_iter(docs), "triggers": "skip" })).is(200);
    }
}

/// Its backup has 1 in each document, and it now has 2.
fn space_to_put_back() -> (Space, TempDir) {
    let space = new_space();
    fill(&space, 1);
    space.deploy("p", PAIR);
    assert_eq!(space.doc("@p/last"), 1);
    let backup = back_up(&space);
    fill(&space, 2);
    assert_eq!(space.doc("@p/last"), 2);
    (space, backup)
}

/// Takes a step as the command would have, before it was interrupted.
pub fn take_step(space: &Space, backup: u64, name: &str, step: RestoreStep) {
    let batch = RestoreBatch { backup, steps: vec![(Name::new(name).unwrap(), step)] };
    space.send_with("POST /v1/restore", &[], postcard::to_stdvec(&batch).unwrap()).is(200);
}

#[test]
fn no_reader_watcher_or_handler_sees_a_space_half_put_back() {
    let (space, backup) = space_to_put_back();
    let watch = || {
        let lines =
            BufReader::new(space.stream(0, "watch?id=d/00000&id=d/29999")).lines().map(Result::unwrap);
        lines.filter(|line| line.starts_with("data:"))
    };
    let mut updates = watch();
    assert_contains(updates.next().unwrap(), r#""value":2"#);
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| run(&space, "restore --space team --from", backup.path()));
        while !restore.is_finished() {
            space.post("look", "null");
            let read = space.send("POST read", json!({ "ids": ["d/00000", "d/29999", "@p/last"] }));
            let values = each(&read.is(200)["docs"], "value");
            assert!(values == json!([1, 1, 1]) || values == json!([2, 2, 2]), "{values}");
        }
        stdout(&restore.join().unwrap());
    });
    // A watch ends if the space is closed for 10 s.
    let update = updates.find(|line| line.contains("value")).or_else(|| watch().next());
    assert_eq!(update.unwrap().matches(r#""value":1"#).count(), 2);
    space.wait_until_drained();
    assert_eq!(space.get("failures").is(200)["failures"], json!([]));
}

#[test]
fn programs_that_are_put_back_fire_no_trigger() {
    let space = new_space();
    let program = |factor: u32| {
        format!(
            "derive: {{ total: (ctx) => {factor} * ctx.get('n') }},
             onChange: {{ '@p/total': (ctx) => ctx.set('fired', (ctx.get('fired') ?? 0) + 1) }}"
        )
    };
    let settled_total = || (space.doc("@p/total"), space.wait_until_drained()).0;
    space.put("n", 1);
    space.deploy("p", &program(1));
    assert_eq!(settled_total(), 1);
    let backup = back_up(&space);
    space.deploy("p", &program(10));
    assert_eq!(settled_total(), 10);
    stdout(&run(&space, "restore --space team --from", backup.path()));
    assert_eq!(settled_total(), 1);
    space.get("docs/fired").is(404);
    space.put("n", 2);
    assert_eq!((settled_total(), space.doc("fired")), (json!(2), json!(1)));
}

#[test]
fn a_full_space_is_put_back_however_much_differs() {
    let space = Space::once_ready(LocalCluster::start(small("--space-size 100MiB")).unwrap(), "team");
    let put = |n: u32, letter: &str| space.send(&format!("PUT docs/{n}"), json!(letter.repeat(1_000_000)));
    // More than an executor may be behind with.
    (0..70).for_each(|n| _ = put(n, "a").is(200));
    space.deploy("p", "derive: { letter: (ctx) => ctx.get('0')[0] }");
    let backup = back_up(&space);
    (0..5).for_each(|n| _ = space.deploy(&format!("extra-{n}"), PROGRAM));
    (0..).map(|n| put(n % 150, "b")).find(|reply| reply.status == 413);
    stdout(&run(&space, "restore --space team --from", backup.path()));
    assert_eq!(each(&space.get("docs?prefix=@").is(200)["docs"], "value"), json!(["a"]));
    space.get("docs/70").is(404);
}

#[test]
fn a_space_whose_restore_was_interrupted_stays_closed_until_it_is_run_again_or_deleted() {
    let (space, backup) = space_to_put_back();
    let close = |space: &Space, run| take_step(space, run, "team", RestoreStep::PutBack(PutBack::Close));
    close(&space, 1);
    let mut cluster = space.into_cluster();
    cluster.kill_all().and_then(|()| cluster.restart_killed()).unwrap();
    let space = Space::once_ready(cluster, "team");
    assert_eq!(space.send("GET", "").is(200)["restoring"], true);
    assert_eq!(each(&space.get("/v1/spaces").is(200)["spaces"], "name"), json!(["team"]));
    let cut = ureq::post(format!("{}/v1/backup", space.cluster.nodes[0].url));
    let cut = cut.header("authorization", format!("Bearer {}", space.cluster.token)).send_empty();
    assert!(matches!(cut, Err(ureq::Error::StatusCode(503))), "a backup would hold half a space: {cut:?}");

    stdout(&run(&space, "restore --space team --from", backup.path()));
    assert_eq!([space.doc("d/00000"), space.doc("d/29999"), space.doc("@p/last")], [1, 1, 1]);
    space.wait_until_drained();
    space.get("docs/fired").is(404);

    close(&space, 2);
    stdout(&space.command(&["spaces", "delete", "team", "--yes"]).output().unwrap());
    space.get("docs/d/00000").is(404);
}

/// The id and the pieces of a backup.
pub fn opened(backup: &Path) -> (u64, Vec<Piece>) {
    let read = |name: &str| fs::read(backup.join(name)).unwrap();
    let manifest = serde_json::from_slice::<Value>(&read("manifest.json")).unwrap()["backup"].take();
    let pieces =
        |file: &Value| postcard::from_bytes::<Vec<_>>(&read(file["name"].as_str().unwrap())).unwrap();
    (
        manifest["id"].as_u64().unwrap(),
        manifest["files"].as_array().unwrap().iter().flat_map(pieces).collect(),
    )
}

#[test]
fn a_whole_restore_can_be_run_again_wherever_it_was_interrupted() {
    let old = new_space();
    let in_space = |cluster: &Space, name: &str| Space::on(cluster.cluster.clone(), name);
    ["a", "b"].into_iter().for_each(|name| _ = in_space(&old, name).put("doc", 1));
    let (backup, other) = (back_up(&old), back_up(&old));
    let (id, pieces) = opened(backup.path());
    let phases: [fn(&Piece) -> RestoreStep; 4] = [
        |_| RestoreStep::Begin,
        |piece| RestoreStep::Write(piece.rows.clone()),
        |_| RestoreStep::Seal,
        |piece| RestoreStep::Open(piece.rows[0].value.clone()),
    ];
    // Half-way through each phase.
    for steps_taken in [1, 3, 5, 7] {
        let new = new_space();
        let steps = phases.iter().flat_map(|phase| pieces.iter().map(move |it| (&it.space, phase(it))));
        steps.take(steps_taken).for_each(|(space, step)| take_step(&new, id, space, step));
        let written = [in_space(&new, "newcomer")].into_iter();
        let written =
            Vec::from_iter(written.chain((steps_taken == 7).then(|| in_space(&new, &pieces[0].space))));
        written.iter().for_each(|space| _ = space.put("doc", 2));

        assert_contains(stderr(&run(&new, "restore --from", other.path())), "of another backup");
        stdout(&run(&new, "restore --from", backup.path()));
        assert_eq!(in_space(&new, &pieces[1].space).doc("doc"), 1);
        written.iter().for_each(|space| assert_eq!(space.doc("doc"), 2));
    }
}

#[test]
fn also_once_a_space_with_a_secret_is_being_deleted_and_waits_for_a_closed_one() {
    let old = new_space();
    let source = crate::support::source("on: { note: (ctx) => ctx.send('partner/p/note') }");
    old.send("PUT programs/p", json!({ "source": source })).is(200);
    old.send("PUT secrets/key", json!("text")).is(200);
    Space::on(old.cluster.clone(), "partner").put("doc", 1);
    let backup = back_up(&old);
    let (id, pieces) = opened(backup.path());
    let dir = TempDir::new().unwrap();
    fs::copy(old.cluster.dir.join("secret"), dir.path().join("secret")).unwrap();
    let new = LocalCluster::start(Options { dir: Some(dir.path().into()), ..small("") }).unwrap();
    let new = Space::once_ready(new, "team");
    for Piece { space, rows } in &pieces {
        let open = (space.as_str() == "team").then(|| RestoreStep::Open(rows[0].value.clone()));
        let steps = [RestoreStep::Begin, RestoreStep::Write(rows.clone()), RestoreStep::Seal];
        steps.into_iter().chain(open).for_each(|step| take_step(&new, id, space, step));
    }
    new.run("note", "null");
    let delete = || new.send_with("DELETE /v1/spaces/team", &[("idempotency-key", "leave")], "");
    delete().is(202);

    stdout(&run(&new, "restore --from", backup.path()));
    assert_eq!(Space::on(new.cluster.clone(), "partner").doc("doc"), 1);
    crate::support::eventually("the deletion's end", || (delete().status == 200).then_some(()));
}

/// Leaves what 0.2.0 did when it was interrupted: the first of two spaces is open, and the other has no seal.
fn run_again_when_half_opened(prepare: impl Fn(&Space)) -> ([Space; 2], Output) {
    let (old, new) = (new_space(), new_space());
    ["a", "b"].into_iter().for_each(|name| prepare(&Space::on(old.cluster.clone(), name)));
    let backup = back_up(&old);
    let (id, pieces) = opened(backup.path());
    for Piece { space, rows } in &pieces {
        take_step(&new, id, space, RestoreStep::Begin);
        take_step(&new, id, space, RestoreStep::Write(rows.clone()));
    }
    take_step(&new, id, &pieces[0].space, RestoreStep::Seal);
    take_step(&new, id, &pieces[0].space, RestoreStep::Open(pieces[0].rows[0].value.clone()));
    let spaces = [0, 1].map(|at| Space::on(new.cluster.clone(), &pieces[at].space));
    spaces[0].put("doc", 2);
    (spaces, run(&new, "restore --from", backup.path()))
}

#[test]
fn a_whole_restore_that_an_earlier_release_left_half_opened_is_finished() {
    let (spaces, output) = run_again_when_half_opened(|space| _ = space.put("doc", 1));
    stdout(&output);
    assert_eq!(spaces.each_ref().map(|space| space.doc("doc")), [2, 1]);
    back_up(&spaces[0]);
}

#[test]
fn a_whole_restore_that_an_earlier_release_left_with_only_empty_spaces_closed_opens_them() {
    let (spaces, output) = run_again_when_half_opened(|space| {
        space.put("doc", 1);
        space.send("POST commit", json!({ "delete": ["doc"] })).is(200);
    });
    assert_contains(stderr(&output), "1 were open already");
    spaces[1].put("doc", 3);
    assert_eq!(spaces.each_ref().map(|space| space.doc("doc")), [2, 3]);
    back_up(&spaces[0]);
}

#[test]
fn a_whole_restore_opens_nothing_if_a_client_has_written_to_one_of_its_spaces_first() {
    let (old, new) = (new_space(), new_space());
    ["a", "b"].into_iter().for_each(|name| _ = Space::on(old.cluster.clone(), name).put("doc", 1));
    let backup = back_up(&old);
    let (id, pieces) = opened(backup.path());
    take_step(&new, id, &pieces[0].space, RestoreStep::Begin);
    Space::on(new.cluster.clone(), &pieces[1].space).put("doc", 2);
    assert_contains(stderr(&run(&new, "restore --from", backup.path())), "is not empty");
    let occupancy = new.send_with("GET /v1/restore", &[], "").is(200);
    assert_eq!(occupancy["restoring"], json!({ "Begun": id }));
}

#[test]
fn nothing_is_said_of_a_space_whose_header_a_whole_restore_has_yet_to_bring() {
    let space = new_space();
    take_step(&space, 1, "team", RestoreStep::Begin);
    for path in ["spaces/team", "spaces/team/usage", "spaces", "usage"] {
        let request = ureq::get(format!("{}/v1/{path}", space.cluster.nodes[0].url));
        let answer = request.header("authorization", format!("Bearer {}", space.cluster.token)).call();
        assert!(matches!(answer, Err(ureq::Error::StatusCode(503))), "{path}: {answer:?}");
    }
}

#[test]
fn a_later_tenant_is_not_restored_over_an_earlier_ones_space() {
    let (old, new, empty) = (new_space(), new_space(), new_space());
    [&old, &new].iter().for_each(|space| _ = space.put("doc", 1));
    stdout(&old.command(&["spaces", "delete", "team", "--yes"]).output().unwrap());
    old.present_tenant().put("doc", 2);
    let backup = back_up(&old);
    assert_contains(
        stderr(&run(&new, "restore --space team --from", backup.path())),
        "delete the space first",
    );
    take_step(&empty, 1, "team", RestoreStep::PutBack(PutBack::Close));
    stdout(&run(&empty, "restore --space team --from", backup.path()));
    assert_eq!([new.doc("doc"), empty.doc("doc")], [1, 2]);
}

#[test]
fn a_paused_program_that_was_removed_is_put_back_paused() {
    let space = new_space();
    space.deploy("p", PROGRAM);
    let backup = back_up(&space);
    space.send("PUT programs/p", json!({ "paused": true })).is(200);
    space.delete("programs/p").is(200);
    assert_contains(stdout(&run(&space, "restore --space team --from", backup.path())), "pause");
    assert_eq!(space.get("programs/p").is(200)["paused"], true);
}

fn deliver_to(space: &Space, body: &str) {
    let signed = Scheme::Github.sign(&Secret("text".into()), "", 0, body.as_bytes()).unwrap();
    let headers = Vec::from_iter(signed.iter().map(|(name, value)| (&**name, &**value)));
    space.send_with("POST hooks/p/_paid", &headers, body).is(202);
}

#[test]
fn a_webhook_that_has_failed_counts_once_after_a_restore() {
    let space = new_space();
    let program = "hooks: { _paid: { scheme: 'github', secret: 'key' } },
        on: { _paid: (ctx, { body }) => ctx.set(body, (ctx.get(body) ?? 0) + ctx.get('plan').step) }";
    space.deploy("p", program);
    space.send("PUT secrets/key", json!("text")).is(200);
    let fail = |body| (deliver_to(&space, body), space.wait_for_failures(1)[0]["id"].clone()).1;
    let mend = |id: Value| {
        space.put("plan", json!({ "step": 1 }));
        space.send(&format!("POST failures/{}/retry", id.as_str().unwrap()), "").is(202);
        space.wait_until_drained();
    };
    let (earlier, backup) = (fail("earlier"), back_up(&space));
    mend(earlier);
    space.delete("docs/plan").is(200);
    let later = fail("later");
    stdout(&run(&space, "restore --space team --from", backup.path()));
    mend(later);
    let both = ["earlier", "later"];
    both.into_iter().for_each(|body| deliver_to(&space, body));
    space.wait_until_drained();
    assert_eq!(both.map(|id| space.doc(id)), [1, 1]);
}

#[test]
fn a_webhook_runs_again_after_a_restore_unless_the_backup_had_handled_it() {
    let space = Space::once_ready(LocalCluster::start(small("--allow-faults")).unwrap(), "team");
    let program = "hooks: { _paid: { scheme: 'github', secret: 'key' } },
        on: { _paid: (ctx, { body }) => ctx.set(body, (ctx.get(body) ?? 0) + 1) }";
    space.deploy("p", program);
    space.send("PUT secrets/key", json!("text")).is(200);
    let deliver = |body: &str| deliver_to(&space, body);
    deliver("handled");
    space.wait_until_drained();
    let outage =
        json!({ "kind": "load", "space": "team", "prefix": "pending", "mode": "flaky", "ms": 600_000 });
    space.send("POST /v1/faults", outage).is(200);
    deliver("pending");
    let backup = back_up(&space);
    space.delete("/v1/faults").is(200);
    deliver("later");
    space.wait_until_drained();
    assert_contains(stdout(&run(&space, "restore --space team --from", backup.path())), "Not run: the event");
    let all = ["handled", "pending", "later"];
    all.into_iter().for_each(deliver);
    space.wait_until_drained();
    assert_eq!(all.map(|id| space.doc(id)), [1, 1, 1]);
}

#[test]
fn a_cluster_that_is_restored_under_its_old_secret_opens_no_newcomer_to_a_tenant_deleted_since() {
    let (old, dir) = (new_space(), TempDir::new().unwrap());
    let backup = back_up(&old);
    old.put("doc", 1);
    let token = old.token(&["--space", "team", "--user", "eve", "--can", "read"]);
    stdout(&old.command(&["spaces", "delete", "team", "--yes"]).output().unwrap());
    old.with_token(&token).get("docs/doc").fails(401, "unauthorized");
    fs::copy(old.cluster.dir.join("secret"), dir.path().join("secret")).unwrap();
    let new = LocalCluster::start(Options { dir: Some(dir.path().into()), ..small("") }).unwrap();
    let new = Space::once_ready(new, "team");
    let output = run(&new, "restore --from", backup.path());
    let fresh = new.token(&["--space", "team", "--user", "ada", "--can", "read"]);
    stdout(&output);
    assert_contains(String::from_utf8_lossy(&output.stderr), "withdraw the rights");
    new.present_tenant().put("doc", 2);
    new.with_token(&token).get("docs/doc").fails(401, "unauthorized");
    new.with_token(&fresh).get("docs/doc").is(200);

    let late = new.token(&["--space", "team", "--user", "eve", "--can", "read", "--tenant", "0"]);
    assert_contains(new.with_token(&late).get("docs/doc").fails(401, "unauthorized"), "--cluster ID");
    let id = new.get("/v1/cluster").is(200)["id"].as_str().unwrap().to_owned();
    assert_contains(String::from_utf8_lossy(&output.stderr), &format!("--cluster {id}"));
    let own =
        new.token(&["--space", "team", "--user", "ada", "--can", "read", "--tenant", "0", "--cluster", &id]);
    new.with_token(&own).get("docs/doc").is(200);
}
