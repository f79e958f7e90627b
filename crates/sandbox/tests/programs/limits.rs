//! The limits of one run.

use std::time::Duration;

use tidewell_model::DocId;
use tidewell_model::EventErrorCode::LimitExceeded;
use tidewell_model::limits::SEND_HOPS;
use tidewell_model::run::{Runner, Step};

use crate::support::*;

/// The run fails for a limit that its error names, no `catch` or `finally` runs, and the next run is sound.
#[track_caller]
fn assert_stopped(body: &str, limit: &str) {
    let mut space = if limit == "CPU time" { Space::new() } else { Space::unhurried() };
    let error = space.error(&format!("try {{ {body} }} finally {{ ctx.set('after', 1) }}"));
    assert!(error.code == LimitExceeded && error.message.contains(limit), "{body}: {error:?}");
    assert!(!space.docs.values.contains_key("after"), "{body}");
    assert_eq!(space.result("return [1, 2].map((n) => n * 2)"), "[2,4]");
}

#[test]
fn loops_in_the_program_and_in_the_engine_run_out_of_time() {
    for body in [
        "for (;;) try { for (;;); } catch {}",
        "new Array(2 ** 32 - 1).join('')",
        "Array.prototype.indexOf.call({ length: 2 ** 53 - 1 }, 1)",
        "'a'.repeat(1e7).indexOf('a'.repeat(1e5) + 'b')",
        "/(a+)+$/.test('a'.repeat(64) + 'b')",
        "for (;;) new Promise(() => { for (;;); })",
        "for (;;) (async function* () { for (;;); })().next()",
        "for (;;) ctx.get('a')",
    ] {
        assert_stopped(body, "CPU time");
    }
    for body in
        ["return { then() { for (;;); } }", "const again = () => void Promise.resolve().then(again); again()"]
    {
        assert!(Space::new().error(body).message.contains("CPU time"), "{body}");
    }
}

/// These pairs took about a second each, and were charged a tenth of that.
#[test]
fn long_texts_that_start_alike_are_compared_within_a_runs_time() {
    for piece in [r"e\u0301", r"\u0e40\u0e40", "11"] {
        let body = format!(
            "const start = '{piece}'.repeat(30_000), {{ compare }} = new Intl.Collator('th', {{ numeric: true }});
            const [a, b] = [start + '{piece}1', start + '\\u0301{piece}2'], short = (it) => it.slice(-40);
            return [0, 1, 2].every(() => [compare, (x, y) => x.localeCompare(y)].every((f) =>
                f(a, a) === 0 && f(b, a) === -f(a, b) && ('{piece}' === '11' || f(a, b) === f(short(a), a.slice(-40, -3) + b.slice(-4)))))"
        );
        assert_eq!(Space::new().result(&body), "true", "{piece}");
    }
}

#[test]
fn a_long_call_to_the_host_is_charged_in_full() {
    let (mut space, mut calls) = (Space::new(), 0);
    let mut step = space.start(&program("for (;;) ctx.get('a')"), None);
    space.docs.cpu_per_read = Duration::from_millis(400);
    while let Step::Preempted(run) = step {
        calls += 1;
        step = space.runner.resume(run, &mut space.docs);
    }
    // One slice is put down to a stop of the machine, and counts as 100 ms.
    assert!(space.docs.slow_reads <= 5, "{} reads in {calls} slices", space.docs.slow_reads);
}

#[test]
fn calls_to_the_host_that_block_again_are_not_charged() {
    let mut space = Space::new();
    space.put("a", "1");
    space.docs.loading.insert("a");
    space.docs.cpu_per_read = Duration::from_millis(50);
    let mut step = space.start(&program("return ctx.get('a')"), None);
    while space.docs.slow_reads < 30 {
        let (Step::Blocked(run) | Step::Preempted(run)) = step else { panic!("{step:?}") };
        step = space.runner.resume(run, &mut space.docs);
    }
    space.docs.loading.clear();
    let Step::Blocked(run) = step else { panic!("{step:?}") };
    let step = space.runner.resume(run, &mut space.docs);
    assert_eq!(space.finish(step).outcome, Ok(json("1")));
}

#[test]
fn loads_that_the_host_makes_within_a_run_are_not_charged() {
    let mut space = Space::new();
    (space.docs.cpu_per_read, space.docs.loads_in_place) = (Duration::from_millis(80), true);
    assert_eq!(space.result("for (let i = 0; i < 16; i++) ctx.get(`d${i}`); return 1"), "1");
}

#[test]
fn work_that_the_host_does_before_it_first_blocks_is_charged() {
    let mut space = Space::new();
    let code = program("for (let i = 0; i < 30; i++) ctx.get(i % 2 ? 'b' : 'a')");
    space.docs.loading.insert("a");
    space.docs.cpu_per_read = Duration::from_millis(50);
    space.docs.answers_at_once = true;
    let mut step = space.start(&code, None);
    while let Step::Blocked(run) | Step::Preempted(run) = step {
        space.docs.loading = [if space.docs.slow_reads.is_multiple_of(2) { "a" } else { "b" }].into();
        step = space.runner.resume(run, &mut space.docs);
    }
    let error = space.finish(step).outcome.expect_err("1.5 s are over the limit");
    assert!(error.message.contains("1000 ms of CPU time"), "{error:?}");
}

#[test]
fn memory_bombs_are_stopped() {
    for body in [
        "const all = []; for (;;) try { all.push(new Uint8Array(1 << 20)) } catch {}",
        "new ArrayBuffer(65 << 20)",
        "'x'.repeat(1 << 29)",
        "let v = ['x'.repeat(9999)]; for (let i = 0; i < 40; i++) v = [v, v]; ctx.set('a', v)",
    ] {
        assert_stopped(body, "64 MiB");
    }
    assert_eq!(Space::unhurried().result("return new Uint8Array(60 << 20).fill(1).length >> 20"), "60");
}

#[test]
fn garbage_does_not_count_as_memory() {
    let body =
        "for (let i = 0; i < 2000; i++) { const o = { bytes: new ArrayBuffer(1e5) }; o.self = o } return 1";
    assert_eq!(Space::unhurried().result(body), "1");
}

#[test]
fn deep_recursion_fails_the_run_alone() {
    let mut space = Space::new();
    for body in [
        "(function down() { down() })()",
        "return (async function down() { await down() })()",
        "const o = { get a() { return this.a } }; o.a",
        "const o = { toJSON() { ctx.set('a', o) } }; ctx.set('a', o)",
        "JSON.parse('['.repeat(1e6))",
        "let v = []; for (let i = 0; i < 1e5; i++) v = [v]; v.flat(Infinity)",
        "let p = {}; for (let i = 0; i < 1e5; i++) p = new Proxy(p, {}); p.a",
        "eval('('.repeat(1e6))",
    ] {
        assert_eq!(space.error(body).code, LimitExceeded, "{body}");
    }
    assert_eq!(space.result("const down = (n) => n && down(n - 1) + 1; return down(1000)"), "1000");
}

#[test]
fn deep_recursion_can_be_caught_wherever_it_happens() {
    let nested = "let v = []; for (let i = 0; i < 1e5; i++) v = [v];";
    let proxies = "let p = () => {}; for (let i = 0; i < 1e5; i++) p = new Proxy(p, {});";
    for body in [
        "const down = async () => 1 + await down(); await down()",
        "const down = () => new Promise((resolve) => resolve(down())); await down()",
        "async function* down() { yield* down() } await down().next()",
        "function* down() { yield* down() } down().next()",
        "JSON.parse('['.repeat(1e5))",
        "JSON.parse('{\"a\":'.repeat(1e5), (_, it) => it)",
        "new RegExp('('.repeat(200) + '(?:'.repeat(1e5))",
        "let f = () => {}; for (let i = 0; i < 1e5; i++) f = Object.defineProperty(f.bind(), 'name', { value: '' }); f()",
        "let it = [1].values(); for (let i = 0; i < 1e5; i++) it = it.drop(0); it.next()",
        &format!("{nested} v.flat(Infinity)"),
        &format!("{nested} JSON.stringify(v)"),
        &format!("{nested} String(v)"),
        &format!("{nested} structuredClone(v)"),
        &format!("{proxies} p.a"),
        &format!("{proxies} p()"),
        &format!("{proxies} Object.keys(p)"),
        &format!("{proxies} Array.isArray(p)"),
    ] {
        let guarded =
            format!("return (async () => {{ try {{ {body} }} catch (error) {{ return error.name }} }})()");
        let name = if body.contains("RegExp") { "SyntaxError" } else { "RangeError" };
        assert_eq!(Space::unhurried().result(&guarded), format!("{name:?}"), "{body}");
    }
}

#[test]
fn counts_and_sizes_hold_exactly() {
    let cases = [
        ("ctx.getMany(Array.from({ length: N }, (_, i) => 'd' + i))", 100_000, "documents read"),
        ("for (let i = 0; i < N; i++) ctx.delete('d' + i)", 10_000, "documents written"),
        ("for (let i = 0; i < N; i++) ctx.send('p/s', i)", 10_000, "effects"),
        ("ctx.set('a', 'x'.repeat(N))", (1 << 20) - 2, "1048576 bytes"),
        ("ctx.send('p/s', 'x'.repeat(N))", (256 << 10) - 2, "262144 bytes"),
        ("for (let i = 0; i < N; i++) ctx.set('d' + i, 'x'.repeat(1e6))", 8, "bytes of output"),
        ("let v = 0; for (let i = 0; i < N; i++) v = [v]; ctx.set('a', v)", 64, "limit of 64"),
    ];
    for (body, most, limit) in cases {
        Space::new().result(&body.replace('N', &most.to_string()));
        assert_stopped(&body.replace('N', &(most + 1).to_string()), limit);
    }
    let large = program("return 'x'.repeat(300_000)");
    assert_eq!(Space::new().handle(&large).outcome.unwrap_err().code, LimitExceeded);
    assert!(Space::new().derive(&large).outcome.is_ok());
}

#[test]
fn one_document_counts_once_however_often_it_is_used() {
    let body = "const text = 'x'.repeat(1000); for (let i = 0; i < 11_000; i++) ctx.set('a', text);
        for (let i = 0; i < 11; i++) ctx.getMany(Array(10_000).fill('b'))";
    assert_eq!(Space::new().result(body), "null");
    let repeats = "ctx.set('a', 1); const all = ctx.getMany([...Array(120_000).fill('b'), 'a']); return [all.length, all.at(-1)]";
    assert_eq!(Space::unhurried().result(repeats), "[120001,1]");
}

#[test]
fn a_chain_of_events_ends_unless_it_waits() {
    let mut space = Space::new();
    space.event.hops.sends = SEND_HOPS - 1;
    space.result("ctx.send('p/s')");
    space.event.hops.sends = SEND_HOPS;
    space.result("ctx.send('p/s', 1, { delayMs: 0.1 })");
    assert_eq!(space.error("ctx.send('p/s', 1, { delayMs: 0 })").code, LimitExceeded);
}

#[test]
fn a_long_run_gives_way_and_time_spent_paused_is_free() {
    let mut space = Space::new();
    let step = space.start(&program("while (!ctx.get('stop')); return 1"), None);
    let Step::Preempted(run) = step else { panic!("{step:?}") };
    std::thread::sleep(Duration::from_millis(1100));
    let step = space.runner.resume(run, &mut space.docs);
    space.put("stop", "true");
    assert_eq!(space.finish(step).outcome, Ok(json("1")));
}

/// A top level for each document would take the run's time many times over.
#[test]
fn a_module_that_logs_is_evaluated_once_for_an_indexs_batch_and_is_fresh_for_each_document() {
    // The first module's snapshot is copied in for each document, and the second one's stays in its machine.
    for cells in [1, 20_000] {
        let code = compile(&format!(
            "const cells = new Array({cells}).fill(0);
            for (let turn = 0; turn < 300_000; turn++);
            console.log('ready');
            export default {{
                indexes: {{ by: {{ prefix: '', key: (n) => [n, cells[0]++] }} }},
                on: {{ go() {{}} }},
            }}"
        ));
        let mut space = Space::new();
        let ids = Vec::from_iter((0..1000).map(|n| DocId::new(&n.to_string()).unwrap()));
        ids.iter().for_each(|id| space.put(id, id));
        let entries = Vec::from_iter(ids.iter().map(|id| format!("[[{id},0],0]"))).join(",");
        // Once with the module unknown, and once with it in the cache.
        for _ in 0..2 {
            assert_eq!(space.index(&code, &ids).outcome, Ok(json(&format!("[{entries}]"))));
            assert_eq!(space.handle(&code).logs.len(), 1);
        }
    }
}

#[test]
fn prototypes_that_a_run_makes_and_drops_are_freed() {
    for make in ["Object.create({ text }).own = 1", "new (class { static text = text; own = 1 })"] {
        let body =
            format!("for (let n = 0; n < 500; n++) {{ const text = 'a'.repeat(4e5 + n); {make} }} return 1");
        assert_eq!(Space::unhurried().result(&body), "1", "{make}");
    }
}
