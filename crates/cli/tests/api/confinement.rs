//! Customers' programs: `can`, `limits`, `paused` and the right `deploy:PREFIX`.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewell_lab::local::LocalCluster;

use crate::requests::{CALLER, Server};
use crate::support::{COUNTER, Reply, Space, assert_contains, eventually, options, source, stderr, stdout};

/// Calls any method of `ctx`, after a write of its own, and swallows what it can.
const TRIER: &str = "on: {
    try(ctx, [method, ...args]) {
        ctx.set('auto/last', method);
        try { return ctx[method](...args); } catch { return 'caught'; }
    },
    _got(ctx, reply) { ctx.set('auto/replies', [...(ctx.get('auto/replies') ?? []), reply]); },
},
derive: { first: (ctx) => ctx.get('issues/1') },
query: { get: (ctx, id) => ctx.get(id) }";
const TRACKER: &str = "on: {
    update(ctx, how) {
        if (how === 'throw') throw new Error(ctx.get('private/1'));
        if (how === 'reject') ctx.reject('closed', 7);
        ctx.set('updated', how);
        return 'done';
    },
    updateRole() {},
},
derive: { all: (ctx) => ctx.list('private/'), bad(ctx) { throw new Error(ctx.get('private/1')); } }";

fn set(space: &Space, fields: Value) -> Reply {
    space.send("PUT programs/p", fields)
}

fn trier() -> Space {
    let space = Space::new();
    space.deploy("tracker", TRACKER);
    space.put("issues/1", 1);
    space.put("private/1", json!("hush"));
    let can = ["read:auto/", "write:auto/", "read:issues/", "send:tracker/update"];
    set(&space, json!({ "source": source(TRIER), "can": can })).is(200);
    space
}

#[test]
fn a_confined_program_does_what_it_is_granted_and_anything_else_fails_its_run_whole() {
    let space = trier();
    for (call, right) in [
        (json!(["get", "private/1"]), "read:private/1"),
        (json!(["get", "private/absent"]), "read:private/absent"),
        (json!(["getMany", ["issues/1", "private/1"]]), "read:private/1"),
        (json!(["list", ""]), "read"),
        (json!(["list", "issues"]), "read:issues"),
        (json!(["list", "@"]), "read:@"),
        (json!(["get", "@tracker/all"]), "read:@tracker/all"),
        (json!(["set", "issues/1", 2]), "write:issues/1"),
        (json!(["delete", "issues/1"]), "write:issues/1"),
        (json!(["send", "tracker/updateRole"]), "send:tracker/updateRole"),
        (json!(["send", "tracker/update/x"]), "send:tracker/update/x"),
        (json!(["send", "other/p/try", 1, { "delayMs": 1 }]), "send:other/p/try"),
        (json!(["request", "http://127.0.0.1:9/"]), "request:127.0.0.1:9"),
    ] {
        let reply = space.post("try", call);
        assert_contains(reply.fails(422, "forbidden"), &format!("`{right}`"));
        assert_contains(&reply.is(422)["error"]["stack"], ":5:");
    }
    space.get("docs/auto/last").is(404);
    space.send("POST programs/p/queries/get", json!("private/1")).fails(422, "forbidden");

    assert_eq!(space.send("POST programs/p/queries/get", json!("issues/1")).is(200)["result"], 1);
    assert_eq!(space.run("try", json!(["get", "@p/first"])), 1);
    for beyond in [json!({ "after": "a" }), json!({ "after": "z", "reverse": true })] {
        assert_eq!(
            space.run("try", json!(["list", "issues/", beyond])),
            json!([{ "id": "issues/1", "value": 1 }])
        );
    }
    space.run("try", json!(["send", "p/_got", "own"]));
    assert_eq!(space.wait_for_items("auto/replies", 1), json!(["own"]));
}

#[test]
fn a_confined_program_learns_what_another_chose_to_answer_and_not_what_it_threw() {
    let space = trier();
    for how in ["well", "reject", "throw"] {
        space.run("try", json!(["send", "tracker/update", how, { "replyTo": "_got" }]));
    }
    let replies = space.wait_for_items("auto/replies", 3);
    assert_eq!((&replies[0]["result"], &replies[1]["error"]["data"]), (&json!("done"), &json!(7)));
    let error = &replies[2]["error"];
    assert!(
        error["code"] == "handler_threw" && error["stack"].is_null() && !error.to_string().contains("hush")
    );
    assert_eq!(space.wait_for_failures(1)[0]["error"]["message"], "hush");

    let catcher =
        "on: { try(ctx) { try { ctx.get('@tracker/bad'); } catch (it) { return [it.code, it.message]; } } }";
    set(&space, json!({ "source": source(catcher), "can": ["read:@tracker/bad"] })).is(200);
    assert_eq!(
        space.run("try", 0),
        json!(["handler_threw", "the derived value \"@tracker/bad\" holds an error"])
    );
}

#[test]
fn rights_outlast_deploys_and_upgrades_and_no_trigger_or_index_gets_in_beyond_them() {
    let space = trier();
    let can = space.get("programs/p").is(200)["can"].take();
    let from = space.deploy("p", "onChange: { 'issues/': () => {}, '@p/': () => {} }");
    for fields in [
        "onChange: { '': () => {} }",
        "onChange: { '@tracker/all': () => {} }",
        "indexes: { by: { prefix: 'private/', key: (it) => [it] } }",
    ] {
        assert_contains(set(&space, json!({ "source": source(fields) })).fails(403, "forbidden"), "`read");
        space.send("POST upgrade", json!({ "from": from, "source": source(fields) })).fails(403, "forbidden");
        set(&space, json!({ "code": space.deploy("free", fields) })).fails(403, "forbidden");
    }
    assert_contains(set(&space, json!({ "can": [] })).fails(403, "forbidden"), "onChange \"issues/\"");
    space.send("POST upgrade", json!({ "from": from, "source": source(TRIER) })).is(200);
    assert_eq!(space.get("programs/p").is(200)["can"], can);
    space.post("try", json!(["get", "private/1"])).fails(422, "forbidden");

    let under_one_key = |body| space.send_with("PUT programs/p", &[("idempotency-key", "k")], body);
    under_one_key("{}").is(200);
    under_one_key(r#"{ "can": null }"#).fails(409, "key_reused");
    set(&space, json!({ "can": null })).is(200);
    assert_eq!(space.run("try", json!(["get", "private/1"])), "hush");
}

#[test]
fn narrowing_takes_back_values_delayed_sends_and_changes_that_wait_for_a_retry() {
    let space = trier();
    let follower = format!("{TRIER}, onChange: {{ 'issues/': (ctx, it) => ctx.reject('later') }}");
    space.deploy("p", &follower);
    space.put("issues/1", 2);
    let change = space.wait_for_failures(1)[0]["id"].as_str().unwrap().to_owned();
    space.deploy("p", TRIER);
    assert_eq!(space.doc("@p/first"), 2);
    let can = space.get("programs/p").is(200)["can"].take();
    eventually("a narrowing that is sooner than the timer", || {
        set(&space, json!({ "can": can })).is(200);
        space
            .run("try", json!(["send", "tracker/update", "reject", { "delayMs": 2_000, "replyTo": "_got" }]));
        set(&space, json!({ "can": ["read:auto/", "write:auto/"] })).is(200);
        space.get("timers").is(200)["timers"].get(0).map(drop)
    });
    assert_contains(space.get("docs/@p/first").is(422), "`read:issues/1`");
    let timer = &space.wait_for_failures(2)[1];
    assert_contains(&timer["error"], "`send:tracker/update`");
    eventually("the reply", || space.get("docs/auto/replies").text.contains("forbidden").then_some(()));
    space.send(&format!("POST failures/{}/retry", timer["id"].as_str().unwrap()), "").is(409);
    space.send(&format!("POST failures/{change}/retry"), "");
    eventually("the retry", || space.get("failures").text.contains("no_handler").then_some(()));
}

#[test]
fn a_customer_replaces_the_source_and_config_of_its_confined_programs_and_nothing_else() {
    let space = trier();
    let (customer, owner) = (space.as_user("eve", "deploy:p"), space.as_user("ada", "deploy"));
    let (theirs, counter) =
        (space.deploy("p-free", TRACKER), json!({ "source": source(COUNTER), "config": 1 }));
    space.send("PUT programs/q", json!({ "code": theirs, "can": [] })).is(200);
    let own = set(&customer, counter.clone()).is(200)["code"].take();
    set(&customer, json!({ "code": own })).is(200);
    space.post("add", 1).fails(422, "forbidden");
    for fields in [
        json!({ "can": null }),
        json!({ "can": ["read"] }),
        json!({ "limits": {} }),
        json!({ "paused": false }),
        json!({ "acceptFrom": ["*"] }),
        json!({ "annotation": "" }),
        json!({ "code": theirs }),
    ] {
        set(&customer, fields).fails(403, "forbidden");
    }
    for name in ["p-free", "p-new", "q"] {
        customer.send(&format!("PUT programs/{name}"), &counter).fails(403, "forbidden");
    }
    for line in ["DELETE programs/p", "GET programs", "GET programs/tracker", "POST upgrade", "PUT secrets/p"]
    {
        customer.send(line, "").fails(403, "forbidden");
    }
    let skipping = json!({ "set": { "a": 1 }, "triggers": "skip" });
    space.as_user("eve", "deploy:p,write").send("POST commit", skipping).fails(403, "forbidden");

    assert_contains(set(&owner, json!({ "can": ["request:a.test"] })).fails(403, "forbidden"), "admin");
    set(&space, json!({ "can": ["request:A.test"] })).is(200);
    set(&owner, json!({ "can": ["read", "write", "request:a.test"] })).is(200);
    assert_eq!(space.run("add", 1), 1);
}

#[test]
fn bad_bounds_are_refused_and_change_nothing() {
    let space = trier();
    let before = space.get("programs/p").is(200);
    for (fields, hint) in [
        (json!({ "can": "read" }), "sequence"),
        (json!({ "can": ["read:"] }), "prefix is empty"),
        (json!({ "can": ["schedules"] }), "read:PREFIX"),
        (json!({ "can": ["request:https://a.test/"] }), "HOST:PORT"),
        (json!({ "limits": { "cpuMs": 0 } }), "1 to 1000"),
        (json!({ "limits": { "cpuMs": 1_001 } }), "1 to 1000"),
        (json!({ "limits": { "cpu": 5 } }), "cpuMs"),
        (json!({ "paused": "yes" }), "boolean"),
    ] {
        assert_contains(set(&space, fields).fails(400, "bad_request"), hint);
    }
    set(&space, json!({ "can": vec!["read"; 257] })).fails(413, "limit_exceeded");
    assert_eq!(space.get("programs/p").is(200), before);
}

#[test]
fn a_lower_limit_of_cpu_time_holds_for_every_kind_of_run() {
    let space = Space::new();
    let fields = "on: {
        spin() { for (;;); },
        delegate(ctx) { for (let n = 0; ; n++) { ctx.set('n', n); ctx.get('@p/slow'); } },
    },
    derive: { spin() { for (;;); }, slow(ctx) { for (let n = 0; n < 2e4; n++); return ctx.get('n') ?? 0; } },
    indexes: { by: { prefix: 'd/', key() { for (;;); } } },
    query: { spin() { for (;;); }, count: (ctx) => ctx.index('by').count() }";
    set(&space, json!({ "source": source(fields), "limits": { "cpuMs": 50 } })).is(200);
    space.put("d/1", 1);
    let ask = |query| space.send(&format!("POST programs/p/queries/{query}"), "null");
    for reply in [space.post("spin", 0), space.get("docs/@p/spin"), ask("spin"), ask("count")] {
        assert_contains(reply.is(422), "limit of 50 ms");
    }
    assert_contains(space.post("delegate", 0).is(422), "50 ms of CPU time for derived values");
    set(&space, json!({ "limits": { "cpuMs": 60 } })).is(200);
    [space.get("docs/@p/spin"), ask("count")]
        .iter()
        .for_each(|it| assert_contains(&it.text, "limit of 60 ms"));
    set(&space, json!({ "limits": {} })).is(200);
    assert!(space.get("programs/p").is(200)["limits"].is_null());
}

#[test]
fn a_paused_programs_events_are_listed_and_run_when_they_are_retried() {
    let space =
        Space::running(&format!("{COUNTER}, onChange: {{ 'd/': (ctx, it) => ctx.set('told', it.after) }}"));
    let command = |arguments: &[&str]| stdout(&space.command(arguments).output().unwrap());
    command(&["programs", "pause", "p"]);
    set(&space, json!({ "config": 1 })).is(200);
    assert_contains(command(&["programs"]), "(paused)");
    space.post("add", 2).fails(422, "paused");
    space.put("d/1", 3);
    let failures = space.wait_for_failures(2);
    space.get("docs/count").is(404);
    command(&["programs", "resume", "p"]);
    for failure in failures {
        space.send(&format!("POST failures/{}/retry", failure["id"].as_str().unwrap()), "");
    }
    space.wait_until_drained();
    assert_eq!([space.doc("count"), space.doc("told")], [2, 3]);
}

#[test]
fn each_attempt_at_a_request_needs_its_host_and_its_secrets_granted() {
    let [granted, allowed, unlisted] = [(); 3].map(|()| Server::start(vec!["200 OK".into()]));
    let flags =
        format!("--allow-host public --allow-host {} --allow-host {}", granted.address, allowed.address);
    let space = Space::on(Arc::new(LocalCluster::start(options(&flags)).unwrap()), "caller");
    let hosts = [&granted.address, &unlisted.address].map(|host| format!("request:{host}"));
    let can = ["read", "write", "secret:hook", "request:localhost", &hosts[0], &hosts[1]];
    let install = || set(&space, json!({ "source": source(CALLER), "can": can })).is(200);
    install();
    space.post("call", json!({ "url": allowed.url() })).fails(422, "forbidden");
    space
        .post("poke", json!(format!("http://{}@{}/", granted.address, allowed.address)))
        .fails(422, "forbidden");
    let with_secret = space.post("call", json!({ "url": granted.url(), "secret": "api" }));
    assert_contains(with_secret.fails(422, "forbidden"), "`secret:api`");

    let by_name = unlisted.url().replace("127.0.0.1", "localhost");
    let ends = [
        (granted.url(), "\"status\":200"),
        (allowed.url(), "`request` for the host of the secret URL"),
        (unlisted.url(), "no public address"),
        (by_name, "no public address"),
    ];
    for (at, (url, end)) in ends.into_iter().enumerate() {
        space.send("PUT secrets/hook", json!(url)).is(200);
        space.run("hook", 0);
        let reply = &space.wait_for_items("replies", at + 1)[at];
        assert_contains(reply, end);
        assert!(!reply["error"].to_string().contains("127.0.0.1"), "{reply}");
    }
    assert_eq!([&granted, &allowed, &unlisted].map(|server| server.requests().len()), [1, 0, 0]);

    granted.go_on_with("503 Busy");
    space.run("ask", json!({ "url": granted.url() }));
    set(&space, json!({ "can": [] })).is(200);
    assert_contains(&space.wait_for_failures(7)[6]["error"], &hosts[0]);
    install();
    space.run("ask", json!({ "url": granted.url() }));
    space.delete("programs/p").is(200);
    assert_contains(&space.wait_for_failures(8)[7]["error"], "was removed");
}

#[test]
fn the_command_confines_and_no_deploy_of_a_project_frees_or_widens_by_accident() {
    let (space, folder) = (Space::new(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("p.ts"), source(COUNTER)).unwrap();
    let run =
        |line: &str| space.command(&Vec::from_iter(line.split(' '))).current_dir(&folder).output().unwrap();
    let after = |line: &str| {
        stdout(&run(line));
        let program = space.get("programs/p").is(200);
        json!([program["can"], program["limits"]["cpuMs"]])
    };
    let project = |mut entry: Value| {
        entry["source"] = json!("p.ts");
        let text = json!({ "space": "any", "programs": { "p": entry } }).to_string();
        std::fs::write(folder.path().join("tidewell.json"), text).unwrap();
    };
    project(json!({ "can": ["read", "request:A.test"], "limits": { "cpuMs": 50 } }));
    assert_eq!(after("deploy"), json!([["read", "request:a.test"], 50]));
    project(json!({ "can": ["read"], "limits": { "cpuMs": 40 } }));
    assert_eq!(after("deploy"), json!([["read"], 40]));
    assert_eq!(after("programs set p --can= --cpu-ms 30"), json!([[], 30]));
    assert_eq!([after("deploy"), after("deploy p.ts")], [json!([[], 30]), json!([[], 30])]);
    assert_eq!(after("deploy --reset"), json!([["read"], 40]));
    assert_eq!(after("programs set p --unconfined"), json!([null, 40]));
    assert_eq!(after("deploy"), json!([["read"], 40]));
    project(json!({}));
    assert_eq!(after("deploy --reset"), json!([["read"], 40]));
    assert_eq!(after("deploy p.ts --can read:a/,write:b/"), json!([["read:a/", "write:b/"], 40]));
    project(json!({ "can": null, "limits": {} }));
    assert_eq!(after("deploy --reset"), json!([null, null]));
    for (line, hint) in
        [("deploy --can read", "FILE"), ("programs set p", "--can"), ("deploy p.ts --can x", "right")]
    {
        assert_contains(stderr(&run(line)), hint);
    }
}

#[test]
fn a_space_that_is_put_back_gives_no_program_what_has_been_taken_from_it() {
    let space = Space::alone();
    let follower = source("onChange: { 'a/b/': () => {} }");
    let can = ["read:a/", "write:w/1", "send:q/", "request:a.test"];
    set(&space, json!({ "source": follower, "config": { "is": "old" }, "can": can })).is(200);
    let backup = crate::backups::back_up(&space);
    let restore = || {
        let printed = stdout(&crate::backups::run(&space, "restore --space alone --from", backup.path()));
        let now = space.get("programs/p").is(200);
        (printed, json!([now["config"]["is"], now["can"], now["limits"]["cpuMs"], now["paused"]]))
    };
    let can = ["read:a/b/", "write:w/", "send:q/s", "send:q/_s", "secret:new"];
    set(&space, json!({ "config": { "is": "new" }, "can": can, "limits": { "cpuMs": 9 }, "paused": true }))
        .is(200);
    let (printed, now) = restore();
    assert_contains(printed, "The program \"p\" keeps the narrower");
    assert_eq!(now, json!(["old", ["read:a/b/", "write:w/1", "send:q/s"], 9, true]));
    set(&space, json!({ "source": source(COUNTER), "config": { "is": "new" }, "can": [] })).is(200);
    let (printed, now) = restore();
    assert_contains(printed, "The program \"p\" was not restored");
    assert_eq!(now, json!(["new", [], 9, true]));
}

#[test]
fn a_confined_program_pushes_nobodys_last_lines_out_of_the_log() {
    let space = Space::alone();
    let talker = "on: { say(ctx, count) { for (let n = 0; n < count; n++) console.log(n) } }";
    space.deploy("owner", talker);
    set(&space, json!({ "source": source(talker), "can": [] })).is(200);
    space.send("POST programs/owner/streams/say?wait=30", 120).is(200);
    (0..5).for_each(|_| _ = space.run("say", 250));
    let numbers = || {
        let mut all = Vec::new();
        loop {
            let page = space.get(&format!("logs?limit=70&after={}", all.last().unwrap_or(&0))).is(200);
            all.extend(page["logs"].as_array().unwrap().iter().map(|line| line["number"].as_u64().unwrap()));
            if all.last() == Some(&1_370) {
                return all;
            }
        }
    };
    assert_eq!(numbers(), Vec::from_iter((21..=120).chain(371..=1_370)));
    space.delete("programs/owner").is(200);
    assert_eq!(numbers(), Vec::from_iter(371..=1_370));
}

#[test]
fn a_space_that_is_put_back_admits_no_sender_that_has_been_withdrawn() {
    let space = Space::alone();
    let admit =
        |senders: Value| set(&space, json!({ "source": source(COUNTER), "acceptFrom": senders })).is(200);
    admit(json!(["a", "b", "c/p", "d"]));
    let backup = crate::backups::back_up(&space);
    let restore = || {
        let printed = stdout(&crate::backups::run(&space, "restore --space alone --from", backup.path()));
        (printed.contains("`acceptFrom`"), space.get("programs/p").is(200)["acceptFrom"].take())
    };
    for (later, is_narrowed, left) in [
        (json!(["*"]), false, json!(["a", "b", "c/p", "d"])),
        (json!(["a", "b/q", "c", "d@7", "e"]), true, json!(["a", "c/p", "b/q"])),
        (json!([]), true, json!([])),
    ] {
        for is_removed in [false, true] {
            admit(later.clone());
            is_removed.then(|| space.delete("programs/p").is(200));
            assert_eq!(restore(), (is_narrowed, left.clone()), "{later}, removed: {is_removed}");
        }
    }
}

#[test]
fn a_space_that_is_put_back_has_its_programs_bounds() {
    let (space, folder) = (Space::alone(), tempfile::tempdir().unwrap());
    let fields = json!({ "source": source(COUNTER), "can": ["request:a.test"], "limits": { "cpuMs": 9 }, "paused": true });
    set(&space, fields).is(200);
    let (before, place) = (space.get("programs/p").is(200), folder.path().join("backup"));
    let run = |arguments: &[&str]| {
        stdout(&space.command(&[arguments, &[place.to_str().unwrap()]].concat()).output().unwrap())
    };
    run(&["backup", "--to"]);
    set(&space, json!({ "can": null, "limits": {}, "paused": false })).is(200);
    run(&["restore", "--space", &space.name, "--from"]);
    assert_eq!(space.get("programs/p").is(200), before);
}

/// With the rights that its program had, and the failures of two delayed sends that needed them.
fn with_forbidden_timers() -> (Space, Value, Value) {
    let space = trier();
    let can = space.get("programs/p").is(200)["can"].take();
    eventually("a narrowing that is sooner than the timers", || {
        set(&space, json!({ "can": can })).is(200);
        for _ in 0..2 {
            space.run("try", json!(["send", "tracker/update", "late", { "delayMs": 2_000 }]));
        }
        set(&space, json!({ "can": ["read:auto/", "write:auto/"] })).is(200);
        space.get("timers").is(200)["timers"].get(1).map(drop)
    });
    let failures = space.wait_for_failures(2);
    (space, can, json!(failures))
}

#[test]
fn a_retried_delayed_send_keeps_its_id_and_has_its_handlers_outcome() {
    let (space, can, failures) = with_forbidden_timers();
    space.deploy("tracker", "on: { update() { throw new Error('no') } }");
    set(&space, json!({ "can": can })).is(200);
    let id = failures[0]["id"].as_str().unwrap();
    space.send(&format!("POST failures/{id}/retry"), "").is(202);
    eventually("the handler's failure", || {
        space.get("failures").text.contains("handler_threw").then_some(())
    });
    assert_eq!(space.get(&format!("events/{id}")).is(200)["error"]["code"], "handler_threw");
    let again = &space.wait_for_failures(2)[1];
    assert_eq!((&again["id"], &again["attempt"]), (&json!(id), &json!(2)));
}

#[test]
fn a_delayed_send_that_was_forbidden_can_be_retried_while_its_program_has_the_right() {
    let (space, can, failures) = with_forbidden_timers();
    assert_eq!(failures[0]["replied"], false);
    let retry = |index: usize| {
        space.send(&format!("POST failures/{}/retry", failures[index]["id"].as_str().unwrap()), "")
    };
    retry(0).fails(403, "forbidden");
    space.deploy("tracker", "on: { update: (ctx, word) => ctx.set('told', [word]) }");
    set(&space, json!({ "can": can })).is(200);
    retry(0).is(202);
    assert_eq!(space.wait_for_items("told", 1), json!(["late"]));
    space.delete("programs/p").is(200);
    assert_contains(retry(1).fails(403, "forbidden"), "was removed");
}
