//! Releases for the spaces under a prefix, and deploys of several programs in one commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::backups::{back_up, new_space, run, small};
use crate::requests::{Server, cluster_that_may_reach};
use crate::shell::Shell;
use crate::support::{Space, assert_contains, each, eventually, options, source, stderr, stdout};

/// Its `look` tells its own version, and that of the program `q`.
pub fn project(version: u32) -> Value {
    let p = format!(
        "on: {{
            look: (ctx) => [{version}, ctx.get('@q/version')],
            config: (ctx) => ctx.config,
            fail() {{ throw new Error('no') }},
            later(ctx, stream) {{ ctx.send('p/' + stream, 1, {{ delayMs: 3_600_000 }}) }},
            tell(ctx, address) {{ ctx.send(address, 1) }},
            note(ctx) {{ ctx.set('noted', {version}) }},
            only{version}() {{}},
        }},
        onChange: {{ 'in/': (ctx) => ctx.set('seen', {version}) }},
        query: {{ version: () => {version} }}"
    );
    let q = format!("derive: {{ version: () => {version} }}");
    json!({ "p": { "source": source(&p) }, "q": { "source": source(&q) } })
}

/// A space whose name, with a dash, is a prefix that no other test uses.
fn prefix_of(home: &Space) -> String {
    format!("{}-", home.name)
}

pub fn tenant(home: &Space, name: impl std::fmt::Display) -> Space {
    Space::on(home.cluster.clone(), &format!("{}{name}", prefix_of(home)))
}

fn tenants(home: &Space, count: usize) -> Vec<Space> {
    let all = Vec::from_iter((0..count).map(|number| tenant(home, number)));
    all.iter().for_each(|space| _ = space.put("own", 1));
    all
}

fn progress(home: &Space) -> Value {
    eventually("the spaces to move", || {
        Some(home.get(&format!("/v1/releases?prefix={}", prefix_of(home))).is(200))
            .filter(|it| it["moving"] == 0)
    })
}

fn begin(home: &Space, mut wish: Value) -> Value {
    wish["prefix"] = json!(prefix_of(home));
    let path = if wish["to"].is_null() { "POST /v1/releases" } else { "POST /v1/releases/rollback" };
    home.send(path, wish).is(200)
}

/// Gives the release's number, once all spaces have moved.
pub fn release(home: &Space, programs: Value) -> Value {
    let number = begin(home, json!({ "programs": programs }))["release"].take();
    progress(home);
    number
}

pub fn roll_back(home: &Space, to: u32) {
    begin(home, json!({ "to": to }));
    progress(home);
}

#[track_caller]
pub fn version(space: &Space) -> u64 {
    let seen = space.run("look", 0);
    assert_eq!(seen[0], seen[1], "{} has half a release", space.name);
    seen[0].as_u64().unwrap()
}

pub fn write_project(shell: &Shell, programs: Value) {
    let mut programs = programs.as_object().unwrap().clone();
    for (name, program) in &mut programs {
        let file = format!("{}.ts", name.replace('/', "-"));
        shell.write(&file, std::mem::replace(&mut program["source"], json!(file)).as_str().unwrap());
    }
    shell.write("tidewell.json", json!({ "space": "unused", "programs": programs }).to_string());
}

#[test]
fn the_commands_try_a_release_on_a_few_spaces_widen_it_count_its_failures_and_take_it_back() {
    let shell = Shell::new();
    let (spaces, prefix) = (tenants(&shell.space, 40), format!("--prefix {}", prefix_of(&shell.space)));
    write_project(&shell, project(1));
    assert_contains(shell.prints(&format!("deploy {prefix}")), "runs in 40 spaces");
    spaces.iter().for_each(|space| _ = space.post("fail", 0));

    write_project(&shell, project(2));
    let tried = |percent| {
        assert_eq!(shell.json(&format!("deploy {prefix} --percent {percent}"))["release"], 2);
        BTreeSet::from_iter((0..40).filter(|&at| version(&spaces[at]) == 2))
    };
    let picked = shell.json(&format!("deploy {prefix} --percent 30 --dry-run"))["picked"].take();
    assert!(spaces.iter().all(|space| version(space) == 1));
    let (few, more) = (tried(30), tried(70));
    assert!(picked == few.len() && !few.is_empty() && few.is_subset(&more) && few != more && more.len() < 40);
    assert_eq!(tried(30), few);
    spaces[*few.first().unwrap()].post("fail", 0);
    let listed = shell.json(&format!("releases {prefix}"))["releases"].take();
    assert_eq!(each(&listed, "percent"), json!([30, 70]));
    assert_eq!(each(&listed, "spaces"), json!([few.len(), 40 - few.len()]));
    assert_eq!(each(&listed, "failures"), json!([1, 40]));
    assert_contains(shell.prints(&format!("releases {prefix}")), "30%");
    assert_contains(shell.prints("releases"), "2 (30%), 1 (70%)");

    assert_eq!(tried(100).len(), 40);
    let born_later = tenant(&shell.space, "new");
    assert_eq!(version(&born_later), 2);
    for _ in 0..2 {
        assert_contains(shell.prints(&format!("rollback {prefix} --to 1")), "runs in 41 spaces");
    }
    assert!(spaces.iter().chain([&born_later]).all(|space| version(space) == 1));
    assert_contains(stderr(&shell.run(&format!("rollback {prefix} --to 3"))), "has no release 3");

    shell.prints(&format!("releases {prefix} --end"));
    tenant(&shell.space, "last").post("look", 0).fails(404, "not_found");
    assert_eq!(version(&born_later), 1);
}

#[test]
fn a_release_that_is_given_again_undoes_a_spaces_changes_to_it_but_replaces_no_program_of_its_own() {
    let shell = Shell::new();
    let (home, space) = (&shell.space, tenant(&shell.space, 0));
    release(home, project(1));
    space.post("fail", 0);
    space.send("PUT programs/p", project(9)["p"].take()).is(200);
    space.delete("programs/q").is(200);
    assert_eq!((release(home, project(1)), version(&space)), (json!(1), 1));
    assert_eq!(progress(home)["releases"][0]["failures"], 1);

    space.deploy("extra", "on: { own() {} }");
    let mut second = project(2);
    second["extra"] = second["q"].clone();
    release(home, second);
    assert_contains(&progress(home)["refusals"][0]["message"], "own program extra");
    roll_back(home, 1);
    assert_contains(&space.get("programs/extra").is(200)["source"], "own()");

    write_project(&shell, project(3));
    let unfit = home.command(&["deploy", "--prefix", &prefix_of(home), "--percent", "NaN"]).output().unwrap();
    assert_contains(stderr(&unfit), "from 0.01 to 100");
    home.delete("/v1/releases?prefix=mistyped").fails(404, "not_found");
}

#[test]
fn a_space_that_has_replaced_or_removed_a_program_is_counted_apart_until_it_has_the_code_again() {
    let shell = Shell::new();
    let (home, spaces) = (&shell.space, tenants(&shell.space, 4));
    release(home, project(1));
    let counts = || {
        let all = progress(home);
        json!([all["releases"][0]["spaces"], all["releases"][0]["patched"], all["patchedSpaces"]])
    };
    spaces[0].send("PUT programs/p", project(9)["p"].take()).is(200);
    spaces[1].delete("programs/q").is(200);
    spaces[2].send("PUT programs/p", json!({ "config": { "own": 1 } })).is(200);
    spaces[2].deploy("extra", "on: { own() {} }");
    assert_eq!(counts(), json!([2, 2, [spaces[0].name, spaces[1].name]]));
    let listed = shell.prints(&format!("releases --prefix {}", prefix_of(home)));
    assert_contains(listed, &format!("2 spaces ({}, {})", spaces[0].name, spaces[1].name));

    spaces[0].send("PUT programs/p", project(1)["p"].take()).is(200);
    let from = spaces[3].get("programs/q").is(200)["code"].take();
    spaces[3].send("POST upgrade", json!({ "from": from, "source": project(9)["q"]["source"] })).is(200);
    assert_eq!(counts(), json!([2, 2, [spaces[1].name, spaces[3].name]]));
    roll_back(home, 1);
    assert_eq!(counts(), json!([4, 0, []]));
}

#[test]
fn a_release_keeps_its_failures_through_a_rollback_until_one_command_clears_them_in_all_spaces() {
    let shell = Shell::new();
    let (home, spaces, outsider) = (&shell.space, tenants(&shell.space, 30), Space::new());
    let fail = |space: &Space| space.post("fail", 0).is(422)["id"].take();
    let counts = || each(&progress(home)["releases"], "failures");
    for space in [&spaces[0], &outsider] {
        space.send("PUT programs/p", project(1)["p"].take()).is(200);
        fail(space);
    }
    release(home, project(1));
    let of_first = [0, 0].map(|at| fail(&spaces[at]));
    release(home, project(2));
    let of_second = Vec::from_iter(spaces.iter().map(fail));
    assert_eq!(counts(), json!([30, 2]));
    roll_back(home, 1);
    fail(&spaces[0]);
    assert_eq!(counts(), json!([30, 3]));
    for (id, left) in [(&of_second[0], [29, 3]), (&of_first[1], [29, 2])] {
        spaces[0].delete(&format!("failures/{}", id.as_str().unwrap())).is(200);
        assert_eq!(counts(), json!(left));
    }

    let all = |verb: &str| shell.json(&format!("failures {verb} --all --prefix {}", prefix_of(home)));
    assert_eq!(all("retry --program q"), json!({ "done": 0, "skipped": 0, "spaces": 30 }));
    assert_eq!(all("retry")["done"], 32);
    spaces.iter().for_each(Space::wait_until_drained);
    assert_eq!(counts(), json!([0, 32]), "they have failed again, under the first release");
    assert_eq!((all("dismiss")["done"].take(), counts()), (json!(32), json!([0, 0])));
    outsider.wait_for_failures(1);
    for wrong in ["--prefix t-", "retry a~1-0 --prefix t-", "retry --all --prefix t- --space a"] {
        assert_eq!(shell.run(&format!("failures {wrong}")).status.code(), Some(2), "{wrong}");
    }
}

#[test]
fn a_late_copy_of_a_release_does_not_undo_its_rollback() {
    let home = Space::new();
    release(&home, project(1));
    let wish = json!({ "prefix": prefix_of(&home), "programs": project(2) }).to_string();
    let send = || home.send_with("POST /v1/releases", &[("idempotency-key", "once")], &wish).is(200);
    let first = send();
    roll_back(&home, 1);
    assert_eq!((send(), version(&tenant(&home, "new"))), (first, 1));
}

#[test]
fn a_refused_program_changes_no_space_with_or_without_a_prefix() {
    let shell = Shell::new();
    let (under, other) = (tenant(&shell.space, 0), Space::new());
    let with_prefix = format!("deploy --prefix {}", prefix_of(&shell.space));
    let with_other = |mut programs: Value, version| {
        programs[format!("{}/p", other.name)] =
            json!({ "source": source(&format!("on: {{ go: () => {version} }}")) });
        programs
    };
    write_project(&shell, with_other(project(1), 1));
    let seqs = BTreeSet::from_iter(shell.prints("deploy --json").lines().filter_map(|line| {
        let line: Value = serde_json::from_str(line).unwrap();
        (line["space"] == *shell.space.name).then(|| line["seq"].as_u64())
    }));
    assert_eq!(seqs.len(), 1, "one commit");
    shell.prints(&with_prefix);
    let confined = json!({ "source": source("onChange: { 'secret/': () => {} }"), "can": [] });
    for (bad, complaint) in
        [(json!({ "source": "\nexport default {;" }), "z.ts:2:"), (confined, "lacks the right")]
    {
        let mut programs = with_other(project(2), 2);
        programs["z"] = bad;
        write_project(&shell, programs);
        for line in ["deploy", &with_prefix] {
            assert_contains(stderr(&shell.run(line)), complaint);
        }
        assert_eq!((version(&shell.space), version(&under), other.run("go", 0)), (1, 1, json!(1)));
    }
    assert_eq!(each(&progress(&shell.space)["releases"], "release"), json!([1]));
}

#[test]
fn a_project_is_bundled_where_it_needs_that_and_no_space_stores_its_code() {
    let shell = Shell::new();
    let packages = concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules");
    std::os::unix::fs::symlink(packages, shell.folder.path().join("node_modules")).unwrap();
    shell.write("word.ts", format!("export const word = '{}';", "x".repeat(500_000)));
    shell.write(
        "p.ts",
        format!("import {{ word }} from './word';\n{}", source("on: { go: () => word.length }")),
    );
    shell.write("plain.ts", source("on: { go: () => 1 }"));
    let programs =
        json!({ "a": { "source": "plain.ts" }, "p": { "source": "p.ts" }, "q": { "source": "p.ts" } });
    shell.write("tidewell.json", json!({ "space": "unused", "programs": programs }).to_string());
    shell.prints(&format!("deploy --prefix {}", prefix_of(&shell.space)));
    let space = tenant(&shell.space, 0);
    assert_eq!(space.run("go", 0), 500_000);
    let listed = space.get(&format!("/v1/spaces?prefix={}", space.name)).is(200);
    assert!(listed["spaces"][0]["bytes"].as_u64().unwrap() < 10_000, "{listed}");
    let shown = space.get("programs/q").is(200);
    assert!(shown["source"].as_str().unwrap().len() > 500_000);
    let copy = space.send("PUT programs/copy", json!({ "code": shown["code"] }));
    assert_contains(copy.fails(400, "bad_request"), "give its `source`");
    shell.prints("deploy");
    assert_eq!(shell.space.run("go", 0), 500_000);
}

#[test]
fn a_new_space_has_the_release_for_whatever_comes_first_and_nothing_else_begins_one() {
    let home = Space::new();
    let (mut programs, stranger) = (project(1), Space::new());
    programs["p"]["acceptFrom"] = json!([home.name]);
    release(&home, programs);
    _ = [&home, &stranger]
        .map(|space| space.deploy("p", "on: { tell(ctx, address) { ctx.send(address, 1) } }"));
    let [written, told, asked, set, shut] =
        ["written", "told", "asked", "set", "shut"].map(|it| tenant(&home, it));
    written.put("in/1", 1);
    home.run("tell", json!(format!("{}/p/note", told.name)));
    for (space, id) in [(&written, "seen"), (&told, "noted")] {
        eventually(id, || (space.get(&format!("docs/{id}")).text == "1").then_some(()));
    }
    let answer = asked.as_user("ada", "query").send("POST programs/p/queries/version", "null").is(200);
    assert_eq!(answer["result"], 1);
    set.send("PUT programs/p", json!({ "config": { "own": true } })).is(200);
    assert_eq!(set.run("config", 0), json!({ "own": true }));

    stranger.run("tell", json!(format!("{}/p/note", shut.name)));
    stranger.wait_for_failures(1);
    shut.get("docs/a").fails(404, "not_found");
    shut.send("POST programs/typo/streams/look", 0).fails(404, "not_found");
    shut.with_token("").send("POST hooks/p/look", "{}").fails(401, "unauthorized");
    assert_eq!(progress(&home)["releases"][0]["spaces"], 4);

    let former = told.as_user("ada", "post");
    eventually("the deletion", || (told.delete("").status == 200).then_some(()));
    former.post("look", 0).fails(401, "unauthorized");
    home.run("tell", json!(format!("{}/p/note", told.name)));
    home.wait_for_failures(1);
    assert_eq!(progress(&home)["releases"][0]["spaces"], 3);
    assert_eq!(version(&told.present_tenant()), 1);
}

#[test]
fn what_a_space_has_set_stays_through_releases_that_change_equal_or_remove_it() {
    let home = Space::new();
    let with = |version, config| {
        let mut programs = project(version);
        programs["p"]["config"] = config;
        programs
    };
    let [own, plain, earlier] = ["own", "plain", "earlier"].map(|it| tenant(&home, it));
    earlier.deploy("side", "on: { go: () => 1 }");
    let first = json!({ "source": project(1)["p"]["source"], "config": { "limit": 9 } });
    earlier.send("PUT programs/p", first).is(200);
    release(&home, with(1, json!({ "limit": 1, "colour": "red" })));
    own.send("PUT programs/p", json!({ "config": { "limit": 5 }, "acceptFrom": ["friend"] })).is(200);
    let configs = || json!([&own, &plain, &earlier].map(|space| space.run("config", 0)));
    let expected =
        |limits: [u32; 3], colour: &str| json!(limits.map(|it| json!({ "limit": it, "colour": colour })));
    assert_eq!(configs(), expected([5, 1, 9], "red"));
    release(&home, with(2, json!({ "limit": 5, "colour": "blue" })));
    assert_eq!(configs(), expected([5, 5, 9], "blue"));

    release(&home, json!({ "q": project(3)["q"] }));
    assert_eq!(each(&earlier.get("programs").is(200)["programs"], "name"), json!(["q", "side"]));
    roll_back(&home, 1);
    assert_eq!(configs(), expected([5, 1, 9], "red"));
    assert_eq!(own.get("programs/p").is(200)["acceptFrom"], json!(["friend"]));
    own.send("PUT programs/p", json!({ "config": {} })).is(200);
    assert_eq!(configs(), expected([1, 1, 9], "red"));
}

#[test]
fn a_space_whose_own_rights_do_not_do_keeps_its_whole_release_until_they_are_widened() {
    let shell = Shell::new();
    let (spaces, deploy) = (tenants(&shell.space, 2), format!("deploy --prefix {}", prefix_of(&shell.space)));
    write_project(&shell, project(1));
    shell.prints(&deploy);
    spaces[0].send("PUT programs/q", json!({ "can": [] })).is(200);
    let mut programs = project(2);
    programs["q"]["source"] = json!(source("derive: { version: () => 2 }, onChange: { 'x/': () => {} }"));
    write_project(&shell, programs);
    assert_eq!(
        each(&shell.json(&format!("{deploy} --dry-run"))["refusals"], "space"),
        json!([spaces[0].name])
    );
    assert_contains(
        stderr(&shell.run(&deploy)),
        &format!("{} has refused it: the program \"q\" lacks", spaces[0].name),
    );
    assert_eq!(
        (version(&spaces[0]), version(&spaces[1]), &progress(&shell.space)["refused"]),
        (1, 2, &json!(1))
    );
    spaces[0].send("PUT programs/q", json!({ "can": ["read:x/"] })).is(200);
    eventually("the release", || (version(&spaces[0]) == 2).then_some(()));
    assert_eq!(spaces[0].get("programs/q").is(200)["can"], json!(["read:x/"]));
}

#[test]
fn a_releases_bounds_stay_if_the_next_leaves_them_out_and_a_rollback_is_exact() {
    let home = Space::new();
    let space = &tenants(&home, 1)[0];
    let mut confined = project(2);
    confined["q"]["can"] = json!(["read:a/"]);
    let can_after = |programs| (release(&home, programs), space.get("programs/q").is(200)["can"].take()).1;
    assert_eq!(
        [project(1), confined, project(3)].map(can_after),
        [json!(null), json!(["read:a/"]), json!(["read:a/"])]
    );
    roll_back(&home, 1);
    assert_eq!(space.get("programs/q").is(200)["can"], json!(null));
}

#[test]
fn a_dry_run_names_the_events_and_timers_that_would_lose_their_handler() {
    let shell = Shell::new();
    let (under, prefix) = (tenant(&shell.space, 0), format!("--prefix {}", prefix_of(&shell.space)));
    let mut programs = project(1);
    programs["s"] = json!({ "source": source("on: { wait: (ctx) => ctx.get('slow'), gone() {} }") });
    write_project(&shell, programs);
    for (space, line) in [(&under, format!("deploy {prefix}")), (&shell.space, "deploy".into())] {
        shell.prints(&line);
        _ = ["only1", "only1", "look"].map(|stream| space.run("later", json!(stream)));
        // The first event waits for its load, and the second behind it.
        let delay =
            json!({ "kind": "load", "space": space.name, "prefix": "slow", "mode": "flaky", "ms": 600_000 });
        space.send("POST /v1/faults", delay).is(200);
        _ = ["wait", "gone"]
            .map(|stream| space.send(&format!("POST programs/s/streams/{stream}"), 0).is(202));
    }
    let mut programs = project(2);
    programs["s"] = json!({ "source": source("on: { wait() {} }") });
    write_project(&shell, programs);
    for (space, line) in
        [(&under, format!("deploy {prefix} --dry-run")), (&shell.space, "deploy --dry-run".into())]
    {
        let printed = shell.prints(&line);
        assert_contains(&printed, &format!("{}: 1 pending event for s/gone", space.name));
        assert_contains(&printed, &format!("{}: 2 pending timers for p/only1", space.name));
        assert_eq!((printed.lines().count(), version(space)), (3, 1), "{printed}");
    }
}

#[test]
fn a_dry_run_names_the_requests_whose_reply_or_parts_would_lose_their_handler() {
    let server = Server::start(vec!["503 Busy".into(); 100]);
    let home = Space::on(Arc::new(cluster_that_may_reach(&server)), "t");
    let call = "on: { call(ctx, url) { ctx.request(url, { replyTo: 'end', streamTo: 'part' }) }, end() {}, part() {} }";
    release(&home, json!({ "p": { "source": source(call) } }));
    tenant(&home, 0).run("call", json!(server.url()));
    let found = begin(&home, json!({ "programs": { "p": { "source": source("on: {}") } }, "dryRun": true }));
    assert_eq!(each(&found["stranded"], "stream"), json!(["end", "part"]));
}

#[test]
fn a_release_builds_its_indexes_and_starts_its_schedules_in_spaces_that_nobody_calls() {
    let home = Space::new();
    let space = &tenants(&home, 1)[0];
    (0..20).for_each(|number| {
        _ = space.put(&format!("d/{number}"), json!({ "a": number % 2, "b": number % 5 }))
    });
    let indexed = |field| {
        let fields = format!(
            "indexes: {{ by: {{ prefix: 'd/', key: (doc) => [doc.{field}] }} }}, on: {{ count: (ctx) => ctx.index('by').count([0]), _tick() {{}} }},
            schedule: {{ _tick: {{ cron: '0 0 1 1 *' }} }}"
        );
        json!({ "p": { "source": source(&fields) } })
    };
    release(&home, indexed("a"));
    assert_eq!(space.get("schedules").is(200)["schedules"].as_array().unwrap().len(), 1);
    assert_eq!(space.run("count", 0), 10);
    release(&home, indexed("b"));
    assert_eq!(space.run("count", 0), 4);
    roll_back(&home, 1);
    assert_eq!(space.run("count", 0), 10);
}

#[test]
fn the_longest_prefix_counts_and_only_the_admin_has_a_say() {
    let home = Space::new();
    let inner = tenant(&home, "eu");
    let (outside, inside) = (tenant(&home, "us-1"), tenant(&inner, 1));
    release(&home, project(1));
    assert_eq!((version(&outside), version(&inside)), (1, 1));
    release(&inner, project(2));
    release(&home, project(3));
    assert_eq!((version(&outside), version(&inside), &progress(&home)["others"]), (3, 2, &json!(1)));
    home.delete(&format!("/v1/releases?prefix={}", prefix_of(&inner))).is(200);
    progress(&home);
    assert_eq!(version(&inside), 2);
    release(&home, project(4));
    assert_eq!(version(&inside), 4);

    let (owner, query) = (outside.as_user("ada", "deploy,operate"), format!("?prefix={}", outside.name));
    for line in ["GET /v1/releases", "DELETE /v1/releases", "PUT /v1/secrets/a", "DELETE /v1/secrets/a"] {
        owner.send(&format!("{line}{query}"), "").fails(403, "forbidden");
    }
    for line in
        ["POST /v1/releases", "POST /v1/releases/rollback", "GET /v1/prefixes", "POST /v1/restore/settings"]
    {
        owner.send(line, "").fails(403, "forbidden");
    }
    home.get("/v1/spaces/.releases").fails(400, "invalid_name");
    home.get("/v1/releases?prefix=t-*").fails(400, "invalid_name");
    home.delete("/v1/releases").fails(400, "bad_request");
    for wish in [
        json!({ "prefix": "x", "programs": {} }),
        json!({ "prefix": "x", "programs": project(1), "percent": 0 }),
    ] {
        home.send("POST /v1/releases", wish).fails(400, "bad_request");
    }
}

#[test]
fn a_prefixs_secret_serves_spaces_without_their_own_and_is_in_no_file() {
    let server = Server::start(vec!["200 OK".into()]);
    let home = Space::on(Arc::new(cluster_that_may_reach(&server)), "t");
    let call =
        "on: { call(ctx, url) { ctx.request(url, { headers: { authorization: ctx.secret('api') } }) } }";
    release(&home, json!({ "p": { "source": source(call) } }));
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("key"), "hunter2-all\n").unwrap();
    stdout(&run(&home, "secrets set api --prefix t- --file", &folder.path().join("key")));
    tenant(&home, "own").send("PUT secrets/api", json!("hunter2-own")).is(200);
    for (at, (name, sent)) in [("any", "hunter2-all"), ("own", "hunter2-own")].into_iter().enumerate() {
        tenant(&home, name).run("call", json!(server.url()));
        assert_contains(eventually("a request", || server.requests().get(at).cloned()), sent);
    }
    assert_eq!(progress(&home)["secrets"], json!(["api"]));
    assert_eq!(crate::secrets::files_with("hunter2", &home.cluster.dir), "");
    let (backup, stranger) = (back_up(&home), new_space());
    let said = stderr(&run(&stranger, "restore --from", backup.path()));
    assert!(said.contains("--old-secret-file") && !said.contains(".releases"), "{said}");
    stdout(&run(&stranger, "restore --accept-lost-secrets --from", backup.path()));
    stdout(&home.command(&["secrets", "delete", "api", "--prefix", "t-"]).output().unwrap());
    tenant(&home, "any").post("call", json!(server.url()));
    assert_contains(&tenant(&home, "any").wait_for_failures(1)[0], "no secret");
}

#[test]
fn the_empty_prefix_is_for_all_spaces_and_can_be_ended() {
    let home = new_space();
    home.send("POST /v1/releases", json!({ "prefix": "", "programs": project(1) })).is(200);
    assert_eq!(version(&home), 1);
    home.send("PUT /v1/secrets/api?prefix=", json!("hunter2")).is(200);
    let releases =
        |more: &[&str]| stdout(&home.command(&["releases", "--prefix", ""]).args(more).output().unwrap());
    assert_contains(releases(&[]), "Secrets: api");
    releases(&["--end"]);
    tenant(&home, 0).post("look", 0).fails(404, "not_found");
}

#[test]
fn a_rollout_goes_on_after_all_nodes_were_killed_at_its_start() {
    let home = Space::on(Arc::new(LocalCluster::start(options("")).unwrap()), "t");
    release(&home, project(1));
    drop(tenants(&home, 60));
    begin(&home, json!({ "programs": project(2) }));
    let mut cluster = home.into_cluster();
    cluster.kill_all().unwrap();
    cluster.restart_killed().unwrap();
    let home = Space::once_ready(cluster, "t");
    assert_eq!(version(&tenant(&home, "new")), 2);
    for number in 0..60 {
        eventually("the release", || (version(&tenant(&home, number)) == 2).then_some(()));
    }
}

#[test]
fn a_whole_restore_brings_releases_back_and_a_restored_space_takes_the_one_in_force() {
    let old = new_space();
    let space = tenant(&old, 0);
    release(&old, project(1));
    release(&old, project(2));
    space.send("PUT programs/p", json!({ "config": { "own": 1 } })).is(200);
    let backup = back_up(&old);

    let new = new_space();
    assert_contains(stdout(&run(&new, "restore --from", backup.path())), "Restored 1 spaces");
    assert_eq!((version(&tenant(&new, 0)), version(&tenant(&new, "born").present_tenant())), (2, 2));
    roll_back(&new, 1);
    assert_eq!((version(&tenant(&new, 0)), tenant(&new, 0).run("config", 0)), (1, json!({ "own": 1 })));

    let mut third = project(3);
    third["p"]["config"] = json!({ "new": 3 });
    release(&old, third);
    space.send("PUT programs/p", json!({ "config": { "own": 2 } })).is(200);
    let put_back =
        |home: &Space| stdout(&run(home, &format!("restore --space {} --from", space.name), backup.path()));
    put_back(&old);
    progress(&old);
    assert_eq!((version(&space), space.run("config", 0)), (3, json!({ "own": 1, "new": 3 })));

    let elsewhere = new_space();
    put_back(&elsewhere);
    assert_eq!(version(&tenant(&elsewhere, 0)), 2);
}

#[test]
fn a_full_space_can_be_rolled_back_and_old_releases_are_forgotten_once_no_space_has_them() {
    let home = Space::once_ready(LocalCluster::start(small("--space-size 4MiB")).unwrap(), "t");
    let [full, stuck] = ["full", "stuck"].map(|it| tenant(&home, it));
    release(&home, project(1));
    stuck.send("PUT programs/q", json!({ "can": [] })).is(200);
    let mut number = 0;
    eventually("the space to fill", || {
        number += 1;
        (full.send(&format!("PUT docs/{number}"), json!("x".repeat(900_000))).status == 413).then_some(())
    });
    let needy = |version: u32| {
        let q = source(&format!("derive: {{ version: () => {version} }}, onChange: {{ 'x/': () => {{}} }}"));
        json!({ "programs": { "p": project(version)["p"], "q": { "source": q } } })
    };
    (2..=115).for_each(|version| assert_eq!(begin(&home, needy(version))["release"], version));
    let listed = each(&progress(&home)["releases"], "release");
    assert_eq!(listed, Value::from_iter((16..=115).rev().chain([1])));
    home.send("POST /v1/releases/rollback", json!({ "prefix": "t-", "to": 15 })).fails(404, "not_found");
    roll_back(&home, 16);
    assert_contains(&full.get("programs/q").is(200)["source"], "=> 16");
    assert_contains(&stuck.get("programs/q").is(200)["source"], "=> 1 ");
}

#[test]
fn a_first_release_takes_over_from_a_project_but_replaces_no_other_program() {
    let shell = Shell::new();
    let (home, spaces) = (&shell.space, tenants(&shell.space, 2));
    write_project(&shell, project(1));
    shell.prints(&format!("deploy --space {}", spaces[0].name));
    spaces[1].deploy("p", "on: { go: () => 'its own' }");
    release(home, project(2));
    assert_eq!((version(&spaces[0]), spaces[1].run("go", 0)), (2, json!("its own")));
    assert_contains(&progress(home)["refusals"][0]["message"], "own program p");
}

#[test]
fn a_new_space_gets_the_bounds_that_a_release_leaves_out_however_long_ago_they_were_set() {
    let home = Space::new();
    let (inner, mut confined) = (tenant(&home, "eu"), project(1));
    confined["q"]["can"] = json!([]);
    release(&home, confined);
    release(&home, json!({ "p": project(2)["p"] }));
    home.delete(&format!("/v1/releases?prefix={}", prefix_of(&home))).is(200);
    for owner in [&inner, &home] {
        release(owner, project(3));
        assert_eq!(tenants(owner, 1)[0].get("programs/q").is(200)["can"], json!([]));
    }
}

#[test]
fn a_dry_run_looks_at_the_spaces_that_leave_a_trial_for_a_shorter_prefixs_release() {
    let home = Space::new();
    let inner = tenant(&home, "eu");
    release(&home, project(1));
    begin(&inner, json!({ "programs": project(2), "percent": 99.99 }));
    let spaces = tenants(&inner, 3);
    spaces.iter().for_each(|space| _ = space.post("later", json!("only2")));
    let found = begin(&inner, json!({ "programs": project(2), "percent": 0.01, "dryRun": true }));
    assert!(each(&found["stranded"], "stream").as_array().unwrap().contains(&json!("only2")), "{found}");
}

#[test]
fn a_projects_dry_run_learns_the_tenant_of_a_reused_name() {
    let shell = Shell::new();
    shell.space.put("doc", 1);
    eventually("the deletion", || (shell.space.delete("").status == 200).then_some(()));
    write_project(&shell, project(1));
    assert_contains(shell.prints("deploy --dry-run"), "Nothing was changed");
}

#[test]
fn releases_are_not_held_to_the_size_of_a_space() {
    let home = Space::once_ready(LocalCluster::start(small("--space-size 4MiB")).unwrap(), "t");
    for number in 1..=8 {
        let large = source(&format!("on: {{ go: () => '{}'.length + {number} }}", "x".repeat(900_000)));
        assert_eq!(release(&home, json!({ "p": { "source": large } })), number);
    }
}

#[test]
fn a_space_can_be_restored_from_a_backup_with_a_program_that_an_earlier_restore_has_left_alone() {
    let home = new_space();
    let space = &tenants(&home, 1)[0];
    let reading = |folder: &str| {
        let source = source(&format!("onChange: {{ '{folder}/': () => {{}} }}"));
        json!({ "p": { "source": source, "can": [format!("read:{folder}/")] } })
    };
    release(&home, reading("a"));
    let first = back_up(&home);
    release(&home, reading("b"));
    home.delete(&format!("/v1/releases?prefix={}", prefix_of(&home))).is(200);
    let restore = format!("restore --space {} --from", space.name);
    assert_contains(stdout(&run(&home, &restore, first.path())), "was not restored");
    stdout(&run(&home, &restore, back_up(&home).path()));
    assert_eq!(space.get("programs/p").is(200)["can"], json!(["read:b/"]));
}

#[test]
fn a_restored_space_has_its_releases_rights_though_that_has_exchanged_them_since_the_backup() {
    let home = new_space();
    let space = &tenants(&home, 1)[0];
    let with = |word: &str| json!({ "p": { "source": source("on: {}"), "can": [format!("read:{word}/")], "acceptFrom": [word] } });
    release(&home, with("a"));
    let backup = back_up(&home);
    release(&home, with("b"));
    stdout(&run(&home, &format!("restore --space {} --from", space.name), backup.path()));
    let program = space.get("programs/p").is(200);
    assert_eq!(
        json!([program["can"], program["acceptFrom"], program["own"]]),
        json!([["read:b/"], ["b"], []])
    );
}

#[test]
#[should_panic(expected = "known issue: the delayed send is not named")]
fn known_issue_a_dry_run_misses_a_delayed_send_from_another_space() {
    let (home, mut programs) = (Space::new(), project(1));
    programs["p"]["acceptFrom"] = json!([home.name]);
    release(&home, programs);
    let target = &tenants(&home, 1)[0];
    home.deploy("p", "on: { later(ctx, address) { ctx.send(address, 1, { delayMs: 3_600_000 }) } }");
    home.run("later", json!(format!("{}/p/only1", target.name)));
    let found = begin(&home, json!({ "programs": project(2), "dryRun": true }));
    assert!(found["stranded"] != json!([]), "known issue: the delayed send is not named");
}
