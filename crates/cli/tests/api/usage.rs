//! What programs have used.

use serde_json::{Value, json};

use crate::support::{Space, assert_contains, each, eventually, stderr, stdout};

const PROGRAM: &str = "on: {
    write(ctx) { ctx.set('doc', 12345); },
    spin() { let sum = 0; for (let n = 0; n < 300_000; n++) sum += n; return sum; },
    ask(ctx) { ctx.request('http://127.0.0.1:1/'); },
    refuse(ctx) { ctx.reject('no'); },
    fail(ctx) { ctx.set('doc', 1); throw new Error('no'); },
}, query: { good: () => 1, shy: (ctx) => ctx.reject('no'), bad() { throw new Error('no'); } }";

fn lines(space: &Space, path: &str) -> Value {
    space.get(path).is(200)["usage"].take()
}

#[track_caller]
fn wait_for(space: &Space, path: &str, field: &str, expected: Value) -> Value {
    eventually(path, || Some(lines(space, path)).filter(|lines| each(lines, field) == expected))
}

#[test]
fn each_program_is_charged_what_it_used_and_failed_queries_show_until_its_next_deploy() {
    let space = Space::running(PROGRAM);
    space.deploy("q", PROGRAM);
    for stream in ["write", "write", "ask", "refuse", "fail"] {
        space.post(stream, "");
    }
    // The first holder's counts must not go with its lease.
    space.send("POST /v1/faults", json!({ "space": space.name, "kind": "evict" })).is(200);
    for _ in 0..2 {
        space.send_with("POST programs/q/streams/spin?wait=90", &[("idempotency-key", "k")], "").is(200);
    }
    for query in ["good", "shy", "bad"] {
        space.send(&format!("POST programs/p/queries/{query}"), "");
    }
    wait_for(&space, "usage?by=program", "runs", json!([5, 1]));
    let mut found = wait_for(&space, "usage?by=program", "queries", json!([3, 0]));
    assert!([0, 1].iter().all(|&at| found[at]["cpuMs"].take().as_f64() > Some(0.0)));
    let expected = json!({
        "space": space.name, "tenant": 0, "program": "p", "runs": 5, "failed": 1, "queries": 3,
        "failedQueries": 1, "cpuMs": null, "requests": 1, "bytesWritten": 16,
    });
    assert_eq!(found[0], expected);

    let hour = lines(&space, "usage")[0]["hour"].as_u64().unwrap();
    assert_eq!(lines(&space, &format!("usage?to={}", hour + 1)), json!([]));
    assert_eq!(each(&lines(&space, &format!("usage?by=space&from={}", hour + 1)), "runs"), json!([6]));
    assert_eq!(each(&lines(&space, "usage?by=space&programPrefix=q"), "runs"), json!([1]));
    assert_eq!(stdout(&space.command(&["usage"]).output().unwrap()).lines().count(), 3);

    let failing = || {
        let page = space.get(&format!("/v1/spaces?failing=true&prefix={}", space.name)).is(200);
        let mut spaces = page["spaces"].as_array().unwrap().iter();
        spaces.find(|it| it["name"] == *space.name).map_or(json!(0), |it| it["failedQueries"].clone())
    };
    for failure in space.wait_for_failures(2) {
        space.delete(&format!("failures/{}", failure["id"].as_str().unwrap())).is(200);
    }
    space.deploy("q", "on: {}");
    assert_eq!(failing(), 1);
    space.deploy("p", "on: {}");
    assert_eq!(failing(), 0);
}

#[test]
fn the_admin_pages_through_all_spaces_and_alone_sees_former_tenants() {
    let base = Space::new();
    let [a, b] = ["a", "b"].map(|it| Space::on(base.cluster.clone(), &format!("{}-{it}", base.name)));
    let work = |space: &Space, program: &str, runs: usize| {
        space.deploy(program, PROGRAM);
        (0..runs).for_each(|_| {
            _ = space.send(&format!("POST programs/{program}/streams/write?wait=90"), "").is(200)
        });
    };
    work(&a, "p", 1);
    work(&a, "q", 2);
    work(&b, "p", 3);
    stdout(&b.command(&["spaces", "delete", &b.name, "--yes"]).output().unwrap());
    let b = b.present_tenant();
    work(&b, "p", 4);
    let all = format!("/v1/usage?by=program&prefix={}-", base.name);
    let whole = wait_for(&base, &all, "runs", json!([1, 2, 3, 4]));
    assert_eq!(lines(&b, "usage?by=program"), json!([whole[3]]));
    for limit in 1..=4 {
        let (mut paged, mut next) = (Vec::new(), json!(""));
        while let Some(after) = next.as_str() {
            let mut page = base.get(&format!("{all}&limit={limit}&after={after}")).is(200);
            assert!(page["usage"][limit].is_null());
            paged.append(page["usage"].as_array_mut().unwrap());
            next = page["next"].take();
        }
        assert_eq!(json!(paged), whole);
    }
}

#[test]
fn usage_needs_its_right_and_names_a_wrong_parameter() {
    let space = Space::new();
    let operator = space.as_user("olga", "operate");
    assert_eq!(operator.get("usage").is(200), json!({ "usage": [], "next": null }));
    operator.get("/v1/usage").fails(403, "forbidden");
    space.as_user("eve", "read,deploy:p").get("usage").fails(403, "forbidden");
    for (name, value) in
        [("by", "day"), ("from", "yesterday"), ("to", "-1"), ("after", "a~b"), ("prefix", "a")]
    {
        assert_contains(space.get(&format!("usage?{name}={value}")).fails(400, "bad_request"), name);
    }
    assert_contains(stderr(&space.command(&["usage", "--from", "May"]).output().unwrap()), "2027-01-31");
}

#[test]
fn a_run_that_reads_too_much_is_charged_its_time() {
    let read = "(ctx) { ctx.getMany(Array.from({ length: 100_001 }, (_, n) => 'd' + n)); }";
    let space = Space::running(&format!("on: {{ read{read} }}"));
    assert_contains(space.send("POST programs/p/streams/read?wait=90", "").is(422).to_string(), "100000");
    let found = wait_for(&space, "usage?by=program", "failed", json!([1]));
    assert!(found[0]["cpuMs"].as_f64() > Some(0.0), "{found}");
}
