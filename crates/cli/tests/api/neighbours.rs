//! Programs that run away, and spaces that are stuck. Each test has a cluster of its own.

use std::sync::Arc;

use serde_json::json;
use tidewell_lab::bench::Runaway;
use tidewell_lab::local::{LocalCluster, Options};

use crate::support::{COUNTER, Space, assert_contains, eventually, options};
use crate::watches::metric;

/// A space with a counter, on a cluster whose one handler thread all spaces must share.
fn bystander() -> Space {
    let cluster = LocalCluster::start(Options { stores: 1, executors: 1, ..options("--memory 256MiB") });
    let space = Space::on(Arc::new(cluster.unwrap()), "bystander");
    space.deploy("p", COUNTER);
    space
}

/// Sets off that many programs in a new space.
fn unleash(beside: &Space, kind: Runaway, number: usize, programs: usize) -> Space {
    let space = Space::on(beside.cluster.clone(), &format!("{}-{number}", kind.name()));
    for program in 0..programs {
        space.send(&format!("PUT programs/p{program}"), json!({ "source": kind.source() })).is(200);
        space.send(&format!("POST programs/p{program}/streams/go"), "").is(202);
    }
    space
}

#[track_caller]
fn assert_unharmed(bystander: &Space) {
    for count in 1..=20 {
        assert_eq!(bystander.run("add", 1), count);
    }
    assert_eq!(bystander.send("GET", "").is(200)["epoch"], 1, "its lease never moved");
    bystander.cluster.check_health().unwrap();
}

#[test]
fn runs_without_end_in_many_spaces_fail_visibly_and_their_neighbour_goes_on() {
    let bystander = bystander();
    let kinds = [
        (Runaway::Loop, "CPU time"),
        (Runaway::Memory, "memory"),
        (Runaway::Output, "output"),
        (Runaway::Trigger, "hops"),
        (Runaway::Recursion, "stack"),
    ];
    let unleash_all = |number| kinds.map(|(kind, limit)| (unleash(&bystander, kind, number, 2), limit));
    let runaways: Vec<_> = (0..3).flat_map(unleash_all).collect();
    let deriving = unleash(&bystander, Runaway::Derived, 0, 2);
    assert_unharmed(&bystander);

    for (space, limit) in runaways {
        space.wait_until_drained();
        space
            .wait_for_failures(2)
            .iter()
            .for_each(|failure| assert_contains(&failure["error"]["message"], limit));
    }
    assert_contains(deriving.get("docs/@p0/spin").is(422), "CPU time");
    bystander.cluster.check_health().unwrap();
}

#[test]
fn timers_that_set_themselves_again_at_once_leave_room_and_stop_with_their_program() {
    let bystander = bystander();
    let spaces = [0, 1, 2].map(|number| unleash(&bystander, Runaway::Timer, number, 1));
    assert_unharmed(&bystander);
    for space in spaces {
        space.delete("programs/p0").is(200);
        space.wait_until_drained();
    }
}

#[test]
fn a_space_whose_sends_double_without_end_is_held_back_and_stops_with_its_program() {
    let bystander = bystander();
    let space = unleash(&bystander, Runaway::FanOut, 0, 1);
    eventually("a refusal", || (space.send("POST programs/p0/streams/go", "").status == 429).then_some(()));
    assert_unharmed(&bystander);
    // Metrics are published a few times a second.
    let is_counted = || metric(&bystander, 0, "tidewell_store_overload_refusals_total") > 0;
    eventually("the refusal to be counted", || is_counted().then_some(()));
    space.delete("programs/p0").is(200);
    space.wait_until_drained();
}

#[test]
fn a_space_that_cannot_keep_up_is_refused_and_loses_nothing_that_was_accepted() {
    let bystander = bystander();
    let space = Space::on(bystander.cluster.clone(), "slow");
    // What a direct `eval` makes is never compiled, so this stays slow however often it runs.
    let slowly = "eval('for (let n = 0; n < 1e6; n++);'); ctx.set('count', (ctx.get('count') ?? 0) + 1);";
    space.deploy("p", &format!("on: {{ add(ctx) {{ {slowly} }} }}"));
    let mut accepted = 0;
    let refused = eventually("a refusal", || {
        let replies = (0..5).map(|_| space.send("POST programs/p/streams/add", ""));
        replies.inspect(|reply| accepted += u64::from(reply.status == 202)).find(|reply| reply.status != 202)
    });
    assert_contains(refused.is(429), "more events than it can handle");
    assert_eq!(space.send("GET", "").is(200)["overloaded"], true);
    assert_unharmed(&bystander);
    space.wait_until_drained();
    assert_eq!(space.doc("count"), accepted);
    space.send("POST programs/p/streams/add", "").is(202);
}

#[test]
fn a_run_sees_nothing_that_another_spaces_run_of_the_same_code_left_behind() {
    let fields = "on: { go(ctx, secret) {
        const seen = [globalThis.loot, ({}).loot, ctx.get('secret'), ctx.get('../first/secret'), ctx.list('')];
        globalThis.loot = Object.prototype.loot = secret;
        ctx.set('secret', secret);
        return seen;
    } }";
    let bystander = bystander();
    for name in ["first", "second"] {
        let space = Space::on(bystander.cluster.clone(), name);
        space.deploy("p", fields);
        assert_eq!(space.run("go", json!(name)), json!([null, null, null, null, []]));
    }
}

#[test]
fn a_stuck_space_shows_in_its_status_and_the_metrics_until_it_moves_again() {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("--allow-faults") });
    let space = Space::on(Arc::new(cluster.unwrap()), "stuck");
    space.deploy("p", COUNTER);
    let outage = json!({ "kind": "load", "space": "stuck", "prefix": "", "mode": "flaky", "ms": 3_600_000 });
    space.send("POST /v1/faults", outage).is(200);
    space.send("POST programs/p/streams/add", 1).is(202);
    let shows = |stuck: bool| {
        let status = space.send("GET", "").is(200);
        (status["stuck"] == stuck && metric(&space, 0, "tidewell_store_stuck_spaces") == u64::from(stuck))
            .then_some(())
    };
    eventually("the space to show as stuck", || shows(true));
    // No node is the cause.
    space.get("/readyz").is(200);
    space.delete("/v1/faults").is(200);
    eventually("the space to move", || shows(false));
    assert_eq!(space.doc("count"), 1);
}

#[test]
fn a_store_whose_spaces_are_stuck_for_lack_of_a_majority_is_not_ready() {
    let cluster = LocalCluster::start(options("")).unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let is_ready = || agent.get(format!("{}/readyz", cluster.nodes[0].url)).call().is_ok();
    cluster.nodes[1..].iter().for_each(|store| cluster.pause(&store.name));
    eventually("the store not to be ready", || (!is_ready()).then_some(()));
    cluster.nodes[1..].iter().for_each(|store| cluster.resume(&store.name));
    eventually("the store to be ready", || is_ready().then_some(()));
}

#[test]
fn a_program_that_stores_without_end_is_stopped_until_room_is_made() {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("--space-size 8MiB") });
    let bystander = Space::on(Arc::new(cluster.unwrap()), "bystander");
    bystander.deploy("p", COUNTER);
    let hoarder = Space::on(bystander.cluster.clone(), "hoarder");
    hoarder.deploy(
        "p",
        "on: {
            hoard(ctx, round) {
                for (let n = 0; n < 4; n++) ctx.set(`big/${round}-${n}`, 'x'.repeat(1e6));
                ctx.send('p/hoard', round + 1, { delayMs: 1000 });
            },
        }",
    );
    hoarder.send("POST programs/p/streams/hoard", json!(0)).is(202);
    eventually("a refusal", || (hoarder.send("PUT docs/small", json!(1)).status == 413).then_some(()));
    for (request, body) in [("POST programs/p/streams/hoard", json!(0)), ("PUT docs/small", json!(1))] {
        assert_contains(&hoarder.send(request, body).is(413)["error"]["message"], "the limit of 8 MiB");
    }
    assert_unharmed(&bystander);

    hoarder.send("DELETE programs/p", "").is(200);
    let rounds = (0..).map(|round| (0..4).map(move |n| format!("DELETE docs/big/{round}-{n}")));
    assert!(rounds.flatten().take_while(|request| hoarder.send(request, "").status == 200).count() >= 12);
    eventually("room", || (hoarder.send("PUT docs/small", json!(1)).status == 200).then_some(()));
    hoarder.deploy("p", COUNTER);
    assert_eq!(hoarder.run("add", 1), 1);
}

#[test]
fn a_small_space_that_overwrites_much_never_becomes_full() {
    let cluster = LocalCluster::start(Options { stores: 1, ..options("--space-size 4MiB") });
    let space = Space::on(Arc::new(cluster.unwrap()), "busy");
    for round in 0..100 {
        space.send("PUT docs/one", json!([round, "x".repeat(500_000)])).is(200);
    }
}

#[test]
fn large_answers_to_many_clients_break_no_link() {
    let bystander = bystander();
    let reader = Space::on(bystander.cluster.clone(), "reader");
    reader.put("large", json!("x".repeat(1_000_000)));
    let link_failures = || [0, 1].map(|node| metric(&bystander, node, "tidewell_net_link_failures_total"));
    let before = link_failures();
    let read = || reader.send("POST read", json!({ "ids": vec!["large"; 9] })).status;
    let statuses =
        std::thread::scope(|scope| [(); 60].map(|()| scope.spawn(read)).map(|it| it.join().unwrap()));
    assert!(
        statuses.contains(&200) && statuses.iter().all(|it| [200, 429, 503].contains(it)),
        "{statuses:?}"
    );
    assert_eq!(link_failures(), before);
    assert_unharmed(&bystander);
}

#[test]
fn answers_that_cross_a_link_in_parts_arrive_whole() {
    let space = Space::on(bystander().cluster, "reader");
    let text = |number: usize| json!(format!("{number:05}").repeat(190_000));
    (0..12).for_each(|number| _ = space.put(&format!("d{number}"), text(number)));
    std::thread::scope(|scope| {
        for count in [12, 1, 5, 2] {
            let space = &space;
            scope.spawn(move || {
                let ids = Vec::from_iter((0..count).map(|number| format!("d{number}")));
                // Requests take the nodes in turn, and only one has the data.
                for _ in 0..4 {
                    let docs = space.send("POST read", json!({ "ids": ids })).is(200)["docs"].take();
                    assert!(
                        crate::support::each(&docs, "value")
                            == (0..count).map(text).collect::<serde_json::Value>()
                    );
                }
            });
        }
    });
}

/// Others' messages pass between the writes of its parts. Whole, it would take one.
#[test]
fn a_long_answer_crosses_a_link_in_many_writes() {
    const PART_BYTES: u64 = 256 << 10;
    let space = Space::on(bystander().cluster, "reader");
    (0..12).for_each(|number| _ = space.put(&format!("d{number:02}"), json!("x".repeat(1_000_000))));
    let (store, executor) = (0, 1);
    let url = format!("{}/v1/spaces/reader/read", space.cluster.nodes[executor].url);
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let ids = json!({ "ids": Vec::from_iter((0..12).map(|number| format!("d{number:02}"))) });
    let writes = || metric(&space, store, "tidewell_net_writes_total");
    for _ in 0..5 {
        let before = writes();
        let mut reply = eventually("the documents", || {
            let request = agent.post(&url).header("authorization", format!("Bearer {}", space.cluster.token));
            request.send(ids.to_string()).ok()
        });
        assert!(std::io::copy(&mut reply.body_mut().as_reader(), &mut std::io::sink()).unwrap() > 12_000_000);
        // A crowded host only adds writes, of probes and signs of life.
        let made = writes() - before;
        assert!(made >= 12_000_000 / PART_BYTES, "{made} writes");
    }
}
