//! What a handler sees, and what it may not do.

use serde_json::{Value, json};

use crate::support::{Space, assert_contains, each, source};

#[test]
fn a_handler_knows_its_place_and_its_event() {
    let space = Space::running(
        "on: { async go(ctx) {
            await null;
            const zone = new Date().getTimezoneOffset();
            return { place: [ctx.space, ctx.program, ctx.config], event: ctx.event, now: Date.now(), zone };
        } }",
    );
    space.send("PUT programs/p", json!({ "config": { "a": 1 } })).is(200);
    let done = space.send_with("POST programs/p/streams/go?wait=90", &[("idempotency-key", "k")], "").is(200);
    let result = &done["result"];
    assert_eq!((&result["place"], &result["zone"]), (&json!([space.name, "p", { "a": 1 }]), &json!(0)));
    let event = json!({
        "id": done["id"], "key": "k", "stream": "go", "seq": done["seq"], "acceptedAt": result["now"],
        "attempt": 1, "source": { "kind": "user", "user": "@admin" },
        "cause": { "root": done["id"], "user": "@admin" },
    });
    assert_eq!(result["event"], event);
}

#[test]
fn reads_are_private_copies_that_see_the_runs_own_writes() {
    let space = Space::running(
        "on: { go(ctx) {
            ctx.get('t/a').n = 99;
            ctx.set('t/d', 4);
            ctx.delete('t/b');
            const ids = (options?: object) => ctx.list('t/', options).map((doc) => doc.id);
            return [
                ctx.getMany(['t/a', 't/b', 't/d']), ctx.get('absent') === undefined,
                ids(), ids({ after: 't/a', limit: 1 }), ids({ reverse: true, limit: 2 }),
            ];
        } }",
    );
    space.send("POST commit", json!({ "set": { "t/a": { "n": 1 }, "t/b": 2, "t/c": 3, "u": 0 } })).is(200);
    let expected = json!([[{ "n": 1 }, null, 4], true, ["t/a", "t/c", "t/d"], ["t/c"], ["t/d", "t/c"]]);
    assert_eq!(space.run("go", ""), expected);
    assert_eq!(each(&space.get("docs?prefix=t/").is(200)["docs"], "value"), json!([{ "n": 1 }, 3, 4]));
}

#[test]
fn nothing_survives_a_run_and_each_event_has_its_own_randomness() {
    let space = Space::new();
    let handler = "on: { go() {
        (globalThis as any).seen = ((globalThis as any).seen ?? 0) + 1;
        return [++runs, (globalThis as any).seen, Math.random(), crypto.randomUUID()];
    } }";
    space.send("PUT programs/p", json!({ "source": format!("let runs = 0;\n{}", source(handler)) })).is(200);
    let (first, second) = (space.run("go", ""), space.run("go", ""));
    assert_eq!((&second[0], &second[1]), (&json!(1), &json!(1)));
    assert!(first[2] != second[2] && first[3] != second[3], "{first} {second}");
}

#[test]
fn values_keep_their_key_order_and_large_integers() {
    let space = Space::running(
        "on: { go(ctx, { big }) {
            ctx.set('out', { z: big + 1n, a: typeof big, gone: undefined, when: new Date(0) });
        } }",
    );
    assert_eq!(space.run("go", r#"{"big":9007199254740993}"#), Value::Null);
    let expected = r#"{"z":9007199254740994,"a":"bigint","when":"1970-01-01T00:00:00.000Z"}"#;
    assert_eq!(space.get("docs/out").text, expected);
}

#[test]
fn a_value_that_is_not_json_fails_the_run_with_its_path() {
    let space = Space::running(
        r"on: { go(ctx, index) {
            const cycle: any = {};
            cycle.again = cycle;
            ctx.set('a', { outer: { inner: [NaN, Infinity, '\ud800', cycle][index] } });
        } }",
    );
    for index in 0..4 {
        assert_contains(space.post("go", index).fails(422, "invalid_value"), "outer.inner");
    }
}

#[test]
fn a_run_that_passes_a_limit_fails_and_the_next_one_runs() {
    let excesses = [
        "for (;;) try { for (;;); } catch {}",
        "const kept = []; for (;;) kept.push(new Uint8Array(1 << 20))",
        "ctx.set('a', 'x'.repeat(1 << 20))",
        "return 'x'.repeat(256 << 10)",
        "let value = []; for (let i = 0; i < 64; i++) value = [value]; ctx.set('a', value)",
        "for (let i = 0; i <= 10000; i++) ctx.set('d' + i, 1)",
        "for (let i = 0; i <= 10000; i++) ctx.send('p/fine', 1)",
        "for (let i = 0; i < 9; i++) ctx.set('d' + i, 'x'.repeat(1000000))",
        "ctx.getMany(Array.from({ length: 100001 }, (_, i) => 'd' + i))",
    ];
    let streams = excesses.iter().enumerate().map(|(index, body)| format!("s{index}(ctx) {{ {body} }}"));
    let space =
        Space::running_alone(&format!("on: {{ fine: () => 1, {} }}", streams.collect::<Vec<_>>().join(",")));
    for (index, body) in excesses.iter().enumerate() {
        println!("{body}");
        space.post(&format!("s{index}"), "").fails(422, "limit_exceeded");
        assert_eq!(space.run("fine", ""), 1);
    }
    assert_eq!(space.get("docs").is(200)["docs"], json!([]));
}

#[test]
fn logs_are_kept_for_runs_that_commit() {
    let space =
        Space::running("on: { go(ctx, number) { console.log('got', number); console.warn('careful'); } }");
    let event = space.post("go", 1).is(200);
    let first = space.get("logs?limit=1").is(200);
    let line = ["program", "origin", "level", "text"].map(|field| &first["logs"][0][field]);
    assert_eq!(json!(line), json!(["p", event["id"], "info", "got 1"]));
    let rest = space.get(&format!("logs?after={}", first["next"])).is(200);
    assert_eq!((each(&rest["logs"], "level"), &rest["next"]), (json!(["warn"]), &Value::Null));
}

#[test]
fn a_loop_that_has_a_derived_value_evaluated_again_and_again_runs_out_of_time() {
    let space = Space::running_alone(
        "on: { go(ctx) { for (let n = 0; ; n++) try { ctx.set('n', n); ctx.get('@p/slow'); } catch {} } },
        derive: { slow(ctx) { for (let i = 0; i < 1e6; i++); return ctx.get('n'); } }",
    );
    let error = &space.post("go", "null").is(422)["error"];
    assert_eq!(error["code"], "limit_exceeded");
    assert_contains(&error["message"], "over its own writes");
}

#[test]
fn a_run_may_read_between_all_the_writes_that_it_is_allowed() {
    let space = Space::running_alone(
        "derive: { rate: () => 2 }, on: {
            bill(ctx) { for (let i = 0; i < 10_000; i++) ctx.set('bills/' + i, ctx.get('@p/rate')); },
            fill(ctx) { for (let i = 0; i < 10_000; i++) ctx.set('queue/' + i, i); },
            drain(ctx) { for (let first; (first = ctx.list('queue/', { limit: 1 })[0]); ) ctx.delete(first.id); },
        }",
    );
    space.run("fill", 0);
    for stream in ["bill", "drain"] {
        space.post(stream, 0).is(200);
    }
}

#[test]
fn a_listing_finds_what_its_run_has_set_where_earlier_ones_found_nothing() {
    for list in ["ctx.list('q/',", "ctx.index('i').list([],"] {
        let source = "indexes: { i: { prefix: 'q/', key: (value) => [value] } }, on: {
            fill(ctx) { for (const id of 'bdf') ctx.set('q/' + id, id); },
            drain(ctx, reverse) {
                let seen = '';
                for (let first; (first = LIST { limit: 1, reverse })[0]); ) {
                    ctx.delete(first.id);
                    if ((seen += first.id[2]).length === 3) for (const id of 'adeg') ctx.set('q/' + id, id);
                }
                ctx.set('q/c', 'c');
                return seen + LIST {}).length;
            },
        }";
        let space = Space::running_alone(&source.replace("LIST", list));
        for (reverse, seen) in [(false, "bdfadeg1"), (true, "fdcgedba1")] {
            space.run("fill", 0);
            assert_eq!(space.post("drain", reverse).is(200)["result"], seen);
        }
    }
}
