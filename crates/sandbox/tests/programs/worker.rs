//! Where a worker's globals differ from Node's. `differential` has where they agree.

use tidewell_model::EventErrorCode;

use crate::support::{Space, compile, program};

#[test]
fn a_timer_without_a_delay_is_part_of_its_run() {
    let mut space = Space::new();
    space.result("setTimeout(() => setImmediate(() => ctx.set('late', performance.now())))");
    assert_eq!(space.doc("late"), "0");
    assert_eq!(space.error("setTimeout(() => { throw new Error('late') })").message, "late");
    assert_eq!(space.error("setTimeout(async () => { throw new Error('late') })").message, "late");
    let listener = "const it = new AbortController(); it.signal.onabort = () => { throw new Error('heard') }; it.abort()";
    assert_eq!(space.error(listener).message, "heard");
    let derived = program("return new Promise((resolve) => self.setTimeout(resolve, 0, 7))");
    assert_eq!(space.derive(&derived).outcome.unwrap().to_string(), "7");
}

#[test]
fn a_timer_with_a_delay_fails_its_run_if_anything_would_be_lost() {
    let mut space = Space::new();
    for body in [
        "setTimeout(() => ctx.set('a', 1), 1000)",
        "return new Promise((resolve) => setTimeout(resolve, 50))",
        "let turns = 0; setInterval(() => ++turns > 3 && ctx.delete('a'), 50)",
        "setTimeout(() => { try { ctx.send('p/later', 1) } catch {} }, 50)",
        "new Promise((resolve) => setTimeout(resolve, 50)).then(() => setImmediate(() => ctx.cancel('k')))",
        "setTimeout(() => ctx.request('https://a.example'), 50)",
        "setTimeout(() => ctx.reject('slow'), 50)",
        "setTimeout(() => console.log('later'), 50)",
        "const end = Date.now() + 50; (function wait() { Date.now() < end ? setTimeout(wait, 9) : ctx.set('a', 1) })()",
        "(function again() { setTimeout(again, 50) })()",
        "setTimeout(() => clearInterval(beat), 60000); const beat = setInterval(() => ctx.set('a', 1), 1000)",
        "let rows = 0; setTimeout(() => rows && ctx.set('a', 1), 500); setTimeout(() => rows++, 100)",
        "const due = Date.now() + 864e5; setInterval(() => Date.now() >= due && ctx.set('a', 1), 1000)",
        "setInterval(() => performance.now() > 3000 && ctx.set('a', 1), 1000)",
        "let turns = 0; setInterval(() => ++turns > 60 && ctx.delete('a'), 50)",
        "AbortSignal.timeout(5000).onabort = () => ctx.set('a', 1)",
    ] {
        let error = space.error(body);
        assert!(error.message.contains("ctx.send with delayMs"), "{error:?}");
        assert!(error.stack.is_some_and(|stack| stack.contains("program.ts:1")), "{body}");
    }
    assert_eq!(space.error("setTimeout(async () => { throw new Error('late') }, 50)").message, "late");
    let guarded = "const guard = setTimeout(() => ctx.reject('slow'), 9);
        return new Promise(setImmediate).then(() => clearTimeout(guard))";
    assert_eq!(space.result(guarded), "null");
}

#[test]
fn timers_that_only_tend_memory_fail_nothing_and_change_no_result() {
    let code = compile(
        "const cache = {};
        if (typeof setInterval === 'function') setInterval(() => console.log('swept'), 60_000);
        function it() {
            cache.a = 1;
            if (typeof setTimeout === 'function') setTimeout(() => delete cache.a, 5000);
            if (typeof setInterval === 'function') setInterval(() => (cache.at = Date.now()), 5000);
            return cache;
        }
        export default { on: { go: it }, derive: { it } }",
    );
    let mut space = Space::new();
    for _ in 0..2 {
        assert_eq!(space.handle(&code).outcome.unwrap().to_string(), r#"{"a":1}"#);
        assert_eq!(space.derive(&code).outcome.unwrap().to_string(), r#"{"a":1}"#);
    }
}

#[test]
fn an_interval_that_never_ends_fails_its_run_unless_it_has_nothing_to_write_with() {
    let mut space = Space::new();
    for body in [
        "setInterval(() => ++turns > 1e6 && ctx.set('a', 1), 50)",
        "const { send } = ctx; setInterval(() => ++turns > 100 && send('p/a', 1), 50)",
        "self.held = new Map([[1, ctx]]); setInterval(() => ++turns > 100 && self.held.get(1).delete('a'), 50)",
        "(async (it) => { await new Promise((go) => setInterval(() => ++turns > 100 && go(), 50)); it.set('a', 1) })(ctx)",
    ] {
        let error = space.error(&format!("let turns = 0; {body}"));
        assert!(error.message.contains("clear it before the run ends"), "{error:?}");
        assert!(error.stack.is_some_and(|stack| stack.contains("program.ts:1")), "{body}");
    }
    for body in [
        "ctx.set('a', 1)",
        "[1].forEach((it) => ctx.set('a', it)); ctx.send('p/a', ctx.event.id + ctx.space)",
        "const ring = { ctx }; ring.self = ring",
        "return (async () => { await ctx.get('a'); await new Promise(setImmediate); ctx.set('a', 1) })()",
        "let left = 5; const own = setInterval(() => --left || clearInterval(own) || ctx.user, 50)",
    ] {
        assert_eq!(space.result(&format!("let turns = 0; setInterval(() => turns++, 50); {body}")), "null");
    }
}

#[test]
fn known_issue_a_program_that_waits_only_if_it_finds_timers_fails() {
    let body = "globalThis.setTimeout ??= queueMicrotask; return new Promise((done) => setTimeout(done, 10))";
    assert!(Space::new().error(body).message.contains("cannot wait for a timer"));
}

#[test]
fn a_global_that_a_package_finds_has_what_it_then_uses() {
    for (body, result) in [
        ("return [new Buffer.allocUnsafeSlow(2).length, new Buffer.allocUnsafe(3).length]", "[2,3]"),
        ("return navigator.onLine", "true"),
        ("let n = 0; self.addEventListener('a', () => n++); dispatchEvent(new Event('a')); return n", "1"),
        (
            "performance.mark('a'); performance.mark('b'); performance.measure('a', 'a', 'b');
            performance.clearMarks('a'); return performance.getEntries().map((it) => it.entryType + it.name)",
            r#"["markb","measurea"]"#,
        ),
    ] {
        assert_eq!(Space::new().result(body), result);
    }
}

#[test]
fn each_run_gets_fresh_globals_whether_or_not_its_module_names_them() {
    for global in ["Buffer", "self['Buf' + 'fer']", "Object.freeze(global).Buffer"] {
        let code = program(&format!(
            "const it = {global}; it.runs = (it.runs ?? 0) + 1; return [it.runs, it === self.Buffer]"
        ));
        let mut space = Space::new();
        for _ in 0..3 {
            assert_eq!(space.handle(&code).outcome.unwrap().to_string(), "[1,true]");
        }
    }
    let replaced = "self.Blob = 1; return [self.Blob, new self.File(['a'], 'b').size, delete self.File, typeof self.File]";
    assert_eq!(Space::new().result(replaced), r#"[1,1,true,"undefined"]"#);
    let lacking = "return Object.getOwnPropertyNames(self).filter((name) => self[name] === undefined)";
    assert_eq!(Space::new().result(lacking), r#"["undefined"]"#);
}

/// The second case of RFC 4231.
#[test]
fn a_key_that_the_module_imports_signs_in_each_run() {
    let code = compile(
        "const key = await crypto.subtle.importKey('raw', Buffer.from('Jefe'), { name: 'HMAC', hash: 'SHA-256' }, false, ['sign']);
        const data = Buffer.from('what do ya want for nothing?');
        export default { derive: { it: async () => Buffer.from(await crypto.subtle.sign('HMAC', key, data)).toString('hex') } }",
    );
    let mut space = Space::new();
    for _ in 0..2 {
        let signature = space.derive(&code).outcome.unwrap().to_string();
        assert_eq!(signature, r#""5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843""#);
    }
    assert!(space.error("return crypto.subtle.encrypt()").message.starts_with("NotSupportedError"));
}

#[test]
fn tasks_and_hashes_are_within_the_runs_cpu_time() {
    for body in [
        "setInterval(() => {})",
        "(function again() { setTimeout(again) })()",
        "const data = new Uint8Array(40e6); for (;;) crypto.subtle.digest('SHA-1', data)",
    ] {
        let error = Space::new().error(body);
        assert_eq!(error.code, EventErrorCode::LimitExceeded, "{body}");
        assert!(error.message.contains("CPU time"), "{body}: {error:?}");
    }
}

#[test]
fn a_request_refuses_a_body_that_json_would_leave_empty() {
    for body in ["new Blob(['a'])", "new ReadableStream()", "new FormData()", "Buffer.from('a')"] {
        let error = Space::new()
            .error(&format!("ctx.request('https://a.example', {{ method: 'POST', body: {body} }})"));
        assert!(error.message.contains("`body`"), "{body}: {error:?}");
    }
}

#[test]
fn the_console_formats_counts_and_groups() {
    let code = program(
        "console.group('%s has %d%% of %o%c', 'ada', '50.5', { a: 1 }, 'color: red', 'more');
        console.count(); console.count(); console.countReset(); console.groupEnd(); console.count();
        console.time('t'); console.timeEnd('t'); console.clear(); console.log('100%%'); console.log('%s %s', 1);
        console.assert(false, 'not %i', 2.5)",
    );
    let lines = Vec::from_iter(Space::new().handle(&code).logs.into_iter().map(|line| line.text));
    let expected = r#"ada has 50.5% of {"a":1} more|  default: 1|  default: 2|default: 1|t: 0ms|100%%|1 %s|Assertion failed: not 2"#;
    assert_eq!(lines.join("|"), expected);
}
