//! A program gives the same answers once its functions are compiled, and sees nothing of earlier runs.

use tidewell_model::DocId;
use tidewell_model::EventErrorCode::LimitExceeded;
use tidewell_model::run::{Runner, Step};
use tidewell_sandbox::{Compiling, Config, Sandbox};

use crate::support::*;

/// `go` gives the same outcome, stack included, in the interpreter and compiled.
#[track_caller]
fn outcome_of_both(source: &str) -> String {
    let code = compile(&format!("{source}\nexport default {{ on: {{ go }} }};"));
    let outcome = Space::unhurried().handle(&code).outcome;
    for mut space in [Space::compiled(), Space::compiled_blindly()] {
        assert_eq!(space.handle(&code).outcome, outcome, "{source}");
    }
    outcome.map_or_else(|error| error.message, |result| result.to_string())
}

#[test]
fn a_compiled_run_sees_nothing_of_an_earlier_one() {
    let code = compile(
        r"let count = 0; const seen = [], sticky = /a/g, literal = () => ({ a: 1 });
        const go = (_, word) => {
            const made = new Function('o', 'return [o.a, typeof last]'), pattern = new RegExp('(\\w)' + 'x?', 'g');
            const before = [count++, seen.push(word), sticky.lastIndex, RegExp.$1, made.note ?? 0, pattern.lastIndex,
                made(literal()), Math.min(1, 2), literal().b ?? 0];
            sticky.test('aa'); pattern.exec(word); made.note = globalThis.last = Object.prototype.b = word;
            Math.min = () => word;
            return before;
        };
        export default { on: { go } };",
    );
    let mut space = Space::compiled();
    for (tenant, word) in [("acme", "\"secret\""), ("other", "\"b\""), ("acme", "\"c\"")] {
        (space.name, space.event.payload) = (name(tenant), json(word));
        assert_eq!(space.handle(&code).outcome, Ok(json(r#"[0,1,0,"",0,0,[1,"undefined"],1,0]"#)));
    }
}

#[test]
fn a_compiled_top_level_that_asks_something_of_its_run_gets_each_runs_own() {
    let code = compile(
        "const read = () => ({ now: Date.now() }), { now } = read(); let runs = 0; console.log(now);
        export default { on: { go: () => [now, read().now, ++runs] } }",
    );
    let mut space = Space::compiled();
    for now in 1..4 {
        space.event.accepted_at = now;
        let output = space.handle(&code);
        assert_eq!(output.outcome, Ok(json(&format!("[{now},{now},1]"))));
        assert_eq!(Vec::from_iter(output.logs.iter().map(|it| &it.text)), [&now.to_string()]);
    }
}

#[test]
fn a_compiled_module_that_logs_as_it_loads_still_makes_an_indexs_entries() {
    let code = compile(
        "let calls = 0; const key = (n) => [n, calls++]; console.log('ready');
        export default { indexes: { by: { prefix: '', key } }, on: { go: () => key(0) } }",
    );
    let mut space = Space::compiled();
    let ids = ["1", "2"].map(|id| (space.put(id, id), DocId::new(id).unwrap()).1);
    for _ in 0..2 {
        assert_eq!(space.handle(&code).outcome, Ok(json("[0,0]")));
        assert_eq!(space.index(&code, &ids).outcome, Ok(json("[[[1,0],0],[[2,0],0]]")));
    }
}

#[test]
fn modules_that_take_turns_in_one_machine_each_run_their_own_code() {
    let config = Config { compiling: Compiling::AtOnce, paused_bytes: 1, ..Config::new([7; 32], 1) };
    let mut space = Space { runner: Sandbox::new(config).unwrap().runner(), ..Space::new() };
    // Their functions have the same places in the table, and the first has more of them.
    let modules = [
        ("return [1, 2].map((it) => it * 2).filter((it) => /4/.test(it))", "[4]"),
        ("return new Function('return 7')()", "7"),
        ("return 'abc'.replace(/b/, () => 'x')", r#""axc""#),
    ];
    let modules = modules.map(|(body, result)| (program(body), json(result)));
    for (code, result) in modules.iter().cycle().take(300) {
        assert_eq!(space.handle(code).outcome.as_ref(), Ok(result));
    }
}

#[test]
fn calls_nest_equally_deep_whether_compiled_or_not() {
    for down in [
        "const down = (a, b) => { depth++; down(a) }",
        "const o = { get a() { depth++; return this.a } }, down = () => o.a",
        "const down = () => { depth++; [1].map(down) }",
        "const down = () => { depth++; [2, 1].sort(down) }",
        "const down = () => { depth++; 'a'.replace(/a/g, down) }",
        "class A { constructor() { depth++; new A() } } const down = () => new A()",
        "const down = (...all) => { depth++; down(...all) }",
        "const o = { valueOf() { depth++; return o + 1 } }, down = () => +o",
        "const p = new Proxy({}, { get: () => (depth++, p.a) }), down = () => p.a",
        "function* each() { yield down() } const down = () => { depth++; for (const _ of each()); }",
        "const down = () => { try { depth++; throw 1 } catch { down() } }",
        "const o = { toString() { depth++; return `${o}` } }, down = () => `${o}`",
        "const o = { toJSON() { depth++; return JSON.stringify([o]) } }, down = () => o.toJSON()",
        "const down = () => { depth++; JSON.parse('[1]', down) }",
        "const down = () => { depth++; new Float64Array(2).sort(down) }",
        "const down = () => { depth++; [1].flatMap(down) }",
        "const down = () => { depth++; Object.keys(new Proxy({}, { ownKeys: down })) }",
        "const down = () => { depth++; Array.from([1], down) }",
        "const down = () => { depth++; new Map([[1, 1]]).forEach(down) }",
        "const down = () => { depth++; [1].values().map(down).next() }",
        "const down = () => { depth++; 'a'.replaceAll('a', down) }",
        "const down = () => { depth++; ({ ...{ get a() { down() } } }) }",
        "const down = () => { depth++; eval('down()') }",
        "const down = (() => { depth++; down() }).bind(null, 1, 2)",
        "const down = () => { depth++; new Date({ valueOf: down }) }",
        "const down = () => { depth++; [{ toString: down }].join() }",
        "const down = () => { depth++; new RegExp({ toString: down }) }",
    ] {
        let depth = outcome_of_both(&format!(
            "let depth = 0; {down}; function go() {{ try {{ down() }} catch {{}} return depth }}"
        ));
        assert!(depth.parse::<u32>().unwrap() > 1000, "{down}: {depth}");
    }
}

/// Or a run could tell which functions the runs of other spaces have made hot.
#[test]
fn the_engine_recurses_equally_deep_below_compiled_calls() {
    let chain = |first: &str, link: &str| {
        format!(
            "const all = [{first}]; for (let n = 0; n < 1 << 14; n++) {{ const it = all[n]; all.push({link}) }}"
        )
    };
    let (arrays, proxies) = (chain("[]", "[it]"), chain("function () {}", "new Proxy(it, {})"));
    let bound = chain("() => {}", "Object.defineProperty(it.bind(), 'name', { value: '' })");
    for (setting, attempt) in [
        ("", "JSON.parse('['.repeat(n) + ']'.repeat(n))"),
        ("", "new Function('{'.repeat(n) + '}'.repeat(n))"),
        ("", "new RegExp('['.repeat(n) + ']'.repeat(n), 'v')"),
        ("", "new Function('('.repeat(n) + 1 + ')'.repeat(n))"),
        ("", "eval('!'.repeat(n) + 1)"),
        ("", "const down = () => n-- && structuredClone({ get a() { return down() } }); down()"),
        ("", "new RegExp('(?:'.repeat(n) + ')'.repeat(n))"),
        (&arrays, "all[n].flat(Infinity)"),
        (&arrays, "JSON.stringify(all[n])"),
        (&arrays, "`${all[n]}`"),
        (&arrays, "structuredClone(all[n])"),
        (&proxies, "all[n].a"),
        (&proxies, "all[n].a = 1"),
        (&proxies, "'a' in all[n]"),
        (&proxies, "all[n]()"),
        (&proxies, "Object.keys(all[n])"),
        (&proxies, "Array.isArray(all[n])"),
        (&proxies, "new all[n]()"),
        (&proxies, "delete all[n].a"),
        (&proxies, "Object.getPrototypeOf(all[n])"),
        (&proxies, "Object.defineProperty(all[n], 'a', {})"),
        (&bound, "all[n]()"),
        (&bound.replace("() => {}", "class {}"), "({}) instanceof all[n]"),
        ("", "let it = [1].values(); while (n--) it = it.take(9); it.return()"),
        (&chain("[].values()", "it.drop(0)"), "all[n].next()"),
    ] {
        let depth = outcome_of_both(&format!(
            "{setting}; const attempt = (n) => {{ {attempt} }};
            const fits = (n) => {{ try {{ return attempt(n), true }} catch {{ return false }} }};
            const room = () => {{ let n = 0; for (let step = 1 << 13; step; step >>= 1) if (fits(n + step)) n += step; return n }};
            const below = (calls) => calls ? [below(calls - 1)][0] : room();
            const go = () => below(3600)"
        ));
        assert!(depth.parse().is_ok_and(|it: u32| (10..16_000).contains(&it)), "{attempt}: {depth}");
    }
}

#[test]
fn errors_have_the_same_messages_and_stacks() {
    for (body, message) in [
        ("o.a.b.c", "property 'c' of undefined"),
        ("o.a[0][1]", "property '1' of undefined"),
        ("o.a.b.c = 1", "property 'c' of undefined"),
        ("o.a.missing(1, {})", "not a function"),
        ("[1, {}, missing]", "missing is not defined"),
        ("early; let early", "early is not initialized"),
        ("1n + o.n", "BigInt"),
        ("'a' in o.n", "invalid 'in' operand"),
        ("'a' in new Proxy({}, { has() { throw new Error('a trap') } })", "a trap"),
        ("Reflect.has(Object.create(new Proxy({}, { has() { throw new Error('a trap') } })), 'a')", "a trap"),
        (
            "({}) instanceof Object.setPrototypeOf(() => {}, { get [Symbol.hasInstance]() { throw new Error('a getter') } })",
            "a getter",
        ),
        ("for (const x of [1]) { const [y] = x }", "not iterable"),
        ("Object.freeze(o).n = 2", "read-only"),
        ("new Function('o', '\\n return o.x.y')(o)", "property 'y' of undefined"),
    ] {
        let source = format!(
            "function inner(o) {{\n {body} }}\nconst go = () => [0].map(() =>\n inner({{ a: {{}}, n: 1 }}))"
        );
        assert!(outcome_of_both(&source).contains(message), "{body}: {}", outcome_of_both(&source));
    }
}

/// Compiled code does not count a value that something else seems to hold.
#[test]
fn a_value_outlives_the_variable_or_object_that_it_was_read_from() {
    for (expression, expected) in [
        ("[o.inner, drop()][0].text", "\"a1\""),
        ("o.inner.text + drop()", "\"a1!\""),
        ("o.inner.later", "\"a1\""),
        ("o.inner[{ toString: () => (drop(), 'text') }]", "\"a1\""),
        ("((it) => (drop(), it.text))(o.inner)", "\"a1\""),
        ("o.inner.method(drop())", "\"a1\""),
        ("[own, own = fresh(2), churn()][0].inner.text", "\"a1\""),
        ("own.inner.text + (own = null, churn(), '')", "\"a1\""),
        ("fresh(3).inner.text + churn()", "\"a3!\""),
        ("o.made.text + o.made.text + churn()", "\"a1a1!\""),
        ("(o.inner.setter = 1, seen)", "\"a1\""),
        (
            "(function (a) { const f = () => a = null; return [a, f(), churn()][0].inner.text })(fresh(1))",
            "\"a1\"",
        ),
    ] {
        let source = format!(
            "let o, seen; const churn = () => (Array.from({{ length: 9 }}, (_, n) => fresh(7 + n)), '!'), drop = () => (o = null, churn());
            const fresh = (n) => ({{ get made() {{ return {{ text: 'a' + n }} }}, inner: {{ text: 'a' + n, method() {{ return this.text }},
                get later() {{ drop(); return this.text }}, set setter(_) {{ drop(); seen = this.text }} }} }});
            function go() {{ let own = fresh(1); o = fresh(1); return {expression} }}"
        );
        assert_eq!(outcome_of_both(&source), expected, "{expression}");
    }
}

#[test]
fn what_a_getter_has_made_is_freed_before_the_next_call() {
    let source = "const o = { get big() { return { bytes: new ArrayBuffer(36e6), n: 1 } } };
        const go = () => o.big.n + new ArrayBuffer(36e6).byteLength";
    assert_eq!(outcome_of_both(source), "36000001");
}

#[test]
fn what_a_getter_has_made_is_freed_before_a_loop_goes_on() {
    let source = "const o = { get big() { return { bytes: new ArrayBuffer(40e6), n: 1 } } };
        function go() { let { n } = o.big, list = null; while (n++ < 4e5) list = [list, n]; return list[1] }";
    assert_eq!(outcome_of_both(source), "400000");
}

#[test]
fn assigning_to_a_parameter_frees_its_argument() {
    let tall = "0,".repeat(70);
    for (callee, call) in [
        ("const f = (it) => { it = 0; return big().byteLength }", "f(big())"),
        (&format!("const f = (it) => {{ it = Math.max({tall}); return big().byteLength }}"), "f(big())"),
        ("const f = (it) => { it = 0; return big().byteLength }", &format!("Math.max({tall} f(big()))")),
        ("const f = (it) => { (() => it = 0)(); return big().byteLength }", "f(big())"),
        ("const o = { f(_, it, ...rest) { it = 0; return big().byteLength } }", "o.f(o, big(), 1)"),
        ("class A { constructor(it) { it = 0; this.n = big().byteLength } }", "new A(big()).n"),
    ] {
        let source = format!("const big = () => new ArrayBuffer(36e6); {callee}; const go = () => {call}");
        assert_eq!(outcome_of_both(&source), "36000000", "{callee}");
    }
}

#[test]
fn an_array_whose_length_is_fixed_gets_no_element() {
    let source = "function go() {
        const list = [1];
        list.push(2);
        Object.defineProperty(list, 'length', { writable: false });
        try { list[2] = 3 } catch (error) { return [error.name, list] } }";
    assert_eq!(outcome_of_both(source), r#"["TypeError",[1,2]]"#);
}

#[test]
fn the_keys_of_dropped_objects_are_freed() {
    for key in
        ["String(n).padEnd(2e5)", "(symbol = Symbol(), held.set(symbol, new ArrayBuffer(2e5)), symbol)"]
    {
        let source = format!(
            "const held = new WeakMap(); let symbol;
            function go() {{ let n = 0; while (n++ < 1000) ({{}})[{key}] = true; return n }}"
        );
        assert_eq!(outcome_of_both(&source), "1001", "{key}");
    }
}

/// Copying it for each character would take far more than a run's second.
#[test]
fn a_joined_text_that_compiled_code_reads_is_copied_once() {
    let code = program(
        "const sum = (text) => { let all = 0; for (let at = 0; at < text.length; at++) all += text.charCodeAt(at); return all };
        return sum('a' + 'b'.repeat(payload))",
    );
    let mut space = Space::compiled();
    space.event.payload = json("1");
    space.handle(&code).outcome.unwrap();
    (space.runner, space.rehearses, space.event.payload) = (COMPILING.runner(), false, json("2e6"));
    assert_eq!(space.handle(&code).outcome, Ok(json("196000097")));
}

#[test]
fn built_ins_that_a_run_replaces_are_heeded() {
    for (change, expected) in [
        ("", r#"[1,2,"A",[1,2],true,"xb",["a","b"],[2],true]"#),
        (
            "Math.min = () => 'min'; Array.prototype.push = () => 'push'",
            r#"["min","push","A",[1,2],true,"xb",["a","b"],[2],true]"#,
        ),
        (
            "delete globalThis.Math; globalThis.Math = { min: Date.UTC.bind(0, 1970, 0, 1, 0, 0) }",
            r#"[1002,2,"A",[1,2],true,"xb",["a","b"],[2],true]"#,
        ),
        (
            "Object.defineProperty(String.prototype, 'toUpperCase', { get: () => () => 'got' })",
            r#"[1,2,"got",[1,2],true,"xb",["a","b"],[2],true]"#,
        ),
        (
            "Object.getPrototypeOf([].values()).next = () => ({ done: true })",
            r#"[1,2,"A",[],true,"xb",["a","b"],[2],true]"#,
        ),
        ("RegExp.prototype.exec = () => null", r#"[1,2,"A",[1,2],false,"ab",["a b"],[2],true]"#),
        (
            "Object.defineProperty(Array, Symbol.species, { value: Object })",
            r#"[1,2,"A",[1,2],true,"xb",["a","b"],1,true]"#,
        ),
        (
            "Object.defineProperty(Array, Symbol.hasInstance, { value: () => false })",
            r#"[1,2,"A",[1,2],true,"xb",["a","b"],[2],false]"#,
        ),
    ] {
        let source = format!(
            "function use() {{ const all = []; for (const it of [1, 2]) all[all.length] = it;
                return [Math.min(1, 2), [0].push(1), 'a'.toUpperCase(), all, /a/.test('a'), 'ab'.replace(/a/g, 'x'),
                    'a b'.split(/ /), [1].map((it) => it * 2), [] instanceof Array] }}
            function go() {{ use(); {change}; return use() }}"
        );
        assert_eq!(outcome_of_both(&source), expected, "{change}");
    }
}

#[test]
fn a_pattern_that_needs_more_choices_than_the_stack_holds_still_matches() {
    assert_eq!(
        outcome_of_both("const go = () => /^(?:(a)|ab)*c$/.exec('ab'.repeat(2e5) + 'c')[0].length"),
        "400001"
    );
}

#[test]
fn compiled_code_gives_way_and_keeps_to_the_limits() {
    for (body, limit) in [
        ("for (let i = 0; n; i++);", "CPU time"),
        ("const f = (k) => k && f(k - 1) + f(k - 1); f(n)", "CPU time"),
        ("/(a+)+$/.test('a'.repeat(n) + 'b')", "CPU time"),
        ("do; while (n)", "CPU time"),
        ("for (const all = []; n;) all.push('a'.repeat(1e5) + n)", "memory"),
    ] {
        let (mut space, code) = (Space::compiled(), program(&format!("const n = payload; {body}")));
        space.event.payload = json("0");
        space.handle(&code).outcome.unwrap();
        (space.runner, space.rehearses, space.event.payload) = (COMPILING.runner(), false, json("64"));
        let step = space.start(&code, None);
        assert!(limit != "CPU time" || matches!(step, Step::Preempted(_)), "{body}");
        let error = space.finish(step).outcome.unwrap_err();
        assert!(error.code == LimitExceeded && error.message.contains(limit), "{body}: {error:?}");
    }
}

#[test]
fn a_compiled_run_waits_for_a_load_while_another_module_runs() {
    let mut space = Space::compiled();
    space.put("a", "7");
    space.docs.loading.insert("a");
    let mut step = space.start(&program("const get = (id) => [{ id }, ctx.get(id)]; return get('a')"), None);
    assert_eq!(space.result("return [1, 2].map((it) => it + 1)"), "[2,3]");
    space.docs.loading.clear();
    if let Step::Blocked(run) = step {
        step = space.runner.resume(run, &mut space.docs);
    }
    assert_eq!(space.finish(step).outcome, Ok(json(r#"[{"id":"a"},7]"#)));
}

#[test]
fn made_code_names_a_default_only_if_its_target_is_a_bare_name() {
    for (assignment, name) in [
        ("[(g) = () => 1] = []", ""),
        ("[((g)) /* note */ = class {}] = []", ""),
        ("({ a: (g) = function () {} } = {})", ""),
        ("for ([(g) = () => 1] of [[]]);", ""),
        ("(g) = () => 1", ""),
        ("[g /* ) */ = () => 1] = []", "g"),
        ("[(h), g = () => 1] = []", "g"),
        ("({ a: (h) = 1, g = () => 1 } = {})", "g"),
        ("({ [(h)]: g = () => 1 } = {})", "g"),
    ] {
        let source = format!("const go = new Function('let g, h; {assignment}; return g.name')");
        assert_eq!(outcome_of_both(&source), format!("{name:?}"), "{assignment}");
    }
}

#[test]
fn adding_to_a_long_text_changes_no_earlier_state_of_it() {
    let source = "function go() {
        let text = '', parts = [], states = [];
        for (let n = 0; n < 3000; n++) {
            states.push([text, text + '!', parts.length]);
            parts.push(n === 2500 ? '€' : String(n));
            text += parts[n];
        }
        const names = Object.fromEntries(states.map(([text, , count]) => [text + '?', count]));
        return states.filter(([text, branch, count]) => text !== parts.slice(0, count).join('') || branch.slice(0, -1) !== text
            || !branch.endsWith('!') || names[text + '?'] !== count || JSON.parse(JSON.stringify(text)) !== text
            || count % 100 === 2 && count < 2500 && (!/^\\d+$/.test(text) || BigInt(text) !== BigInt(text.split('').join('')))).length }";
    assert_eq!(outcome_of_both(source), "0");
}
