//! Runs pause unobserved, and leave nothing behind.

use std::thread;
use std::time::{Duration, Instant};

use tidewell_model::run::{Runner, Step};
use tidewell_sandbox::{Config, Paused, Sandbox};

use crate::support::*;

fn blocked(space: &mut Space, mut step: Step<Paused>) -> Paused {
    loop {
        match step {
            Step::Blocked(run) => return run,
            Step::Preempted(run) => step = space.runner.resume(run, &mut space.docs),
            Step::Finished(output) => panic!("{output:?}"),
        }
    }
}

#[test]
fn a_read_waits_for_its_load_and_the_run_goes_on_from_there() {
    let mut space = Space::new();
    space.docs.loading.insert("a");
    let step =
        space.start(&program("ctx.send('p/s'); try { return ctx.get('a') } catch { return 'caught' }"), None);
    let run = blocked(&mut space, step);
    let step = space.runner.resume(run, &mut space.docs);
    let run = blocked(&mut space, step);
    space.docs.loading.clear();
    space.put("a", "7");
    let step = space.runner.resume(run, &mut space.docs);
    let output = space.finish(step);
    assert_eq!((output.outcome, output.effects.len()), (Ok(json("7")), 1));
}

#[test]
fn a_dropped_run_does_nothing_more_and_its_machine_stays_sound() {
    let mut space = Space::new();
    space.docs.loading.insert("a");
    let waits = program(
        "const down = (n) => (n ? down(n - 1) : ctx.get('a')); try { down(200) } finally { ctx.set('b', 1) }",
    );
    let (rejects, works) = (program("[1].map(() => ctx.reject('no'))"), program("return 1"));
    for _ in 0..500 {
        let step = space.start(&waits, None);
        drop(blocked(&mut space, step));
        assert!(space.handle(&rejects).outcome.is_err());
    }
    assert!(space.docs.values.is_empty());
    assert_eq!(space.handle(&works).outcome, Ok(json("1")));
}

#[test]
fn paused_runs_are_bounded_and_each_keeps_its_own_state() {
    let mut space = Space::new();
    space.docs.loading.insert("a");
    let code =
        compile("let mine; export default { on: { go(ctx, n) { mine = n; ctx.get('a'); return mine } } }");
    let mut runs = Vec::new();
    while space.runner.has_room() {
        space.event.payload = json(&runs.len().to_string());
        let step = space.start(&code, None);
        runs.push(blocked(&mut space, step));
    }
    assert!((200..2000).contains(&runs.len()), "{}", runs.len());
    space.docs.loading.clear();
    for (index, run) in runs.into_iter().enumerate() {
        let step = space.runner.resume(run, &mut space.docs);
        assert_eq!(space.finish(step).outcome, Ok(json(&index.to_string())));
    }
    assert!(space.runner.has_room());
}

#[test]
fn paused_runs_stay_within_the_systems_mappings_however_much_memory_they_may_have() {
    const MAPPINGS_ALLOWED: usize = 65_530;
    let sandbox = Sandbox::new(Config { paused_bytes: 1 << 40, ..Config::new([7; 32], 2) }).unwrap();
    let (code, mut runs) = (program("ctx.get('a')"), Vec::new());
    for _thread in 0..2 {
        let mut space = Space { runner: sandbox.runner(), ..Space::new() };
        space.docs.loading.insert("a");
        while space.runner.has_room() {
            let step = space.start(&code, None);
            runs.push(blocked(&mut space, step));
            assert!(runs.len() < 4_200, "nothing but memory bounds the machines");
        }
    }
    let mappings = std::fs::read_to_string("/proc/self/maps").unwrap().lines().count();
    assert!(
        runs.len() > 4_000 && mappings < MAPPINGS_ALLOWED * 3 / 4,
        "{} runs, {mappings} mappings",
        runs.len()
    );
}

#[test]
fn nothing_reaches_the_next_run_or_another_space() {
    let code = compile(
        "let count = 0; const kept = new Map(); const next = (function* () { for (let i = 0; ; ) yield i++ })();
        export default { on: { go(ctx) {
            const seen = [count++, kept.size, next.next().value, globalThis.left, [].left, ctx.left, ctx.config.left,
                Symbol.keyFor(Symbol.for('s')), new Uint8Array(99999).some(Boolean), ctx.space];
            kept.set(1, 1);
            globalThis.left = Array.prototype.left = ctx.left = ctx.config.left = ctx.space;
            new Uint8Array(99999).fill(1);
            Promise.resolve().then(() => { Object.keys = ctx.get = null });
            return seen;
        } } }",
    );
    let mut space = Space::new();
    for tenant in ["one", "one", "two"] {
        space.name = name(tenant);
        let clean = format!(r#"[0,0,0,null,null,null,null,"s",false,"{tenant}"]"#);
        assert_eq!(space.handle(&code).outcome, Ok(json(&clean)));
        assert_eq!(space.result("return [typeof left, Object.keys({ a: 1 })]"), r#"["undefined",["a"]]"#);
    }
}

#[test]
fn a_module_that_uses_its_event_is_evaluated_for_each() {
    let code =
        compile("console.log('up'); const at = await Date.now(); export default { on: { go: () => at } }");
    let mut space = Space::new();
    for time in [1, 2] {
        space.event.accepted_at = time;
        let output = space.handle(&code);
        assert_eq!((output.outcome, output.logs.len()), (Ok(json(&time.to_string())), 1));
    }
}

#[test]
fn threads_get_the_right_code_from_a_cache_that_is_too_small() {
    let source = |n: usize| {
        format!(
            "const big = Array({}).fill({n}); export default {{ on: {{ go: () => big.pop() }} }}",
            1 << (n % 20)
        )
    };
    let codes: Vec<_> = (0..60).map(|n| compile(&source(n))).collect();
    let sandbox = Sandbox::new(Config { code_cache_bytes: 400 << 10, ..Config::new([1; 32], 3) }).unwrap();
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let mut space = Space { runner: sandbox.runner(), ..Space::new() };
                for (n, code) in codes.iter().enumerate().cycle().take(180) {
                    assert_eq!(space.handle(code).outcome, Ok(json(&n.to_string())));
                }
            });
        }
    });
}

#[test]
fn only_so_many_runs_of_all_threads_grow_large_at_once() {
    let sandbox = Sandbox::new(Config { growing_bytes: 256 << 20, ..Config::new([1; 32], 6) }).unwrap();
    let code =
        program("const big = new ArrayBuffer(30 << 20); ctx.set('large', 1); while (!ctx.get('stop'));");
    let mut spaces = [(); 6].map(|()| Space { runner: sandbox.runner().without_cpu_limit(), ..Space::new() });
    let began = Instant::now();
    let mut steps = Vec::from_iter(spaces.iter_mut().map(|space| space.start(&code, None)));
    let mut resume_all = |spaces: &mut [Space]| {
        let resume = |(step, space): (_, &mut Space)| match step {
            Step::Preempted(run) => space.runner.resume(run, &mut space.docs),
            other => other,
        };
        steps = std::mem::take(&mut steps).into_iter().zip(spaces).map(resume).collect();
        steps.iter().all(|step| matches!(step, Step::Finished(output) if output.outcome.is_ok()))
    };
    let grown = |spaces: &[Space]| spaces.iter().filter(|it| !it.docs.values.is_empty()).count();
    while grown(&spaces) < 2 {
        resume_all(&mut spaces);
    }
    (0..5).for_each(|_| _ = resume_all(&mut spaces));
    // Runs that are left paused for that long lose their seats.
    assert!(grown(&spaces) == 2 || began.elapsed() >= Duration::from_millis(500));
    spaces.iter_mut().for_each(|space| space.put("stop", "true"));
    assert!((0..1000).any(|_| resume_all(&mut spaces)));
}

#[test]
fn runs_that_grow_large_take_turns_and_keep_no_small_run_out() {
    let sandbox = Sandbox::new(Config { paused_bytes: 16 << 20, ..Config::new([1; 32], 1) }).unwrap();
    let mut space = Space { runner: sandbox.runner(), ..Space::new() };
    let code = program(
        "const big = new ArrayBuffer(30 << 20); ctx.set(`large/${payload}`, 1); while (!ctx.get('stop'));",
    );
    let mut steps = Vec::new();
    for index in 0..4 {
        space.event.payload = json(&index.to_string());
        steps.push(space.start(&code, None));
    }
    let mut resume_all = |space: &mut Space| {
        let resume = |step| match step {
            Step::Preempted(run) => space.runner.resume(run, &mut space.docs),
            other => other,
        };
        steps = std::mem::take(&mut steps).into_iter().map(resume).collect();
        steps.iter().all(|step| matches!(step, Step::Finished(output) if output.outcome.is_ok()))
    };
    while space.docs.values.is_empty() {
        resume_all(&mut space);
    }
    resume_all(&mut space);
    assert!(space.docs.values.len() < 4 && space.runner.has_room());
    space.put("stop", "true");
    assert!((0..1000).any(|_| resume_all(&mut space)));
}
