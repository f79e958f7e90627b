//! Corners of the language that the differential tests cannot ask Node.js 18 about.

use crate::support::*;

#[test]
fn no_built_in_can_tell_how_a_long_string_was_made() {
    // The engine keeps the sum of two long strings as its parts.
    let body = r#"
        const shown = (f) => { try { const it = f(); return JSON.stringify(it?.next ? [...it].length : it, (_, v) => typeof v === 'bigint' ? `${v}` : v) } catch (e) { return e.name } };
        const owners = [globalThis, Object, Reflect, JSON, Number, BigInt, Symbol, Date, String, RegExp, Array, Uint8Array];
        const calls = [];
        const methods = (owner) => Reflect.ownKeys(owner).filter((key) => key !== 'now' && typeof Object.getOwnPropertyDescriptor(owner, key).value === 'function');
        for (const owner of owners) for (const key of methods(owner)) {
            if (['Date', 'queueMicrotask', 'fromAsync', 'census'].includes(key)) continue;
            calls.push([key, (s) => owner[key](s)], [key, (s, t) => owner[key](s, t)], [key, (s, t) => owner[key]({ [t]: 1 }, s, s)], [key, (s) => new owner[key](s)]);
        }
        for (const make of [(s) => s, (s) => [s], () => /1/g, (s) => new Set([s]), (s) => new Map([[s, s]])])
            for (const key of methods(Object.getPrototypeOf(make('')))) if (!/^(repeat|pad)/.test(String(key)))
                calls.push([key, (s, t) => make(t)[key](s)], [key, (s, t) => make(s)[key](t, s)], [key, (s) => make(s)[key](1)]);
        for (const sign of ['==', '!=', '===', '<', '<=', '>', '>=', '-', '|', '&&']) for (const other of ['t', 'Object(t)', '[t]', '12', '12n', '2n ** 70n', 'true'])
            calls.push([sign + other, eval(`(s, t) => [s ${sign} ${other}, ${other} ${sign} s]`)]);
        calls.push(['switch', (s, t) => { switch (s) { case t: return 1 } }]);
        const differing = new Set();
        for (const end of ['12', '1180591620717411303425', 'é€']) {
            const rope = () => ' '.repeat(600) + (' '.repeat(600) + end), flat = [...rope()].join('');
            for (const [key, call] of calls) if (shown(() => call(rope(), flat)) !== shown(() => call(flat, flat))) differing.add(String(key));
        }
        return [calls.length > 500, ...differing]"#;
    assert_eq!(Space::unhurried().result(body), "[true]");
}

#[test]
fn a_plain_iterator_is_closed_once_when_a_promise_from_it_is_rejected() {
    for user in ["for await (const _ of items);", "await (async function* () { yield* items })().next()"] {
        let body = format!(
            "let closings = 0;
            const items = {{ [Symbol.iterator]: () => items, next: () => ({{ value: Promise.reject('no') }}), return() {{ closings++ }} }};
            return (async () => {{ try {{ {user} }} catch (error) {{ return [error, closings] }} }})()"
        );
        assert_eq!(Space::new().result(&body), r#"["no",1]"#, "{user}");
    }
}

#[test]
fn what_the_sandbox_adds_to_the_engine_keeps_to_the_language() {
    for (body, expected) in [
        (
            "Promise.resolve = Promise.prototype.then = null; return (async () => 1)().constructor && { then: (f) => f(2) }",
            "2",
        ),
        ("return ((it) => [Object.isFrozen(it), Object.isFrozen(it.raw)])`a`", "[true,true]"),
        (
            "return [''.localeCompare.length, [].toLocaleString.length, new Date(0).toLocaleDateString.length]",
            "[1,0,0]",
        ),
        ("const a = [{ toLocaleString: () => a.push(7) }]; return a.toLocaleString()", r#""2""#),
        (
            "try { Uint8Array.prototype.toLocaleString.call([1]) } catch (error) { return error.name }",
            r#""TypeError""#,
        ),
        // The callback's third argument would be no JSON.
        (
            "const ids = ['a']; ids.toJSON = () => { throw 1 }; ids.forEach(ctx.delete); return ids.map(ctx.get)",
            "[null]",
        ),
    ] {
        assert_eq!(Space::new().result(body), expected, "{body}");
    }
}

#[test]
fn the_defaults_of_parameters_see_their_functions_arguments() {
    let sloppy =
        "return (function ({ a = () => arguments[1] }) { var arguments = 3; return a() + arguments })({}, 4)";
    for call in [
        "(function ({ a = arguments[1] }) { return a })({}, 7)",
        "(function ([a = () => arguments[1]]) { return a() })([], 7)",
        "(function () { return (({ a = arguments[0] }) => a)({}) })(7)",
        "new (class { constructor({ a = arguments[1] }: any, public b?: number) { this.a = a } })({}, 7).a",
        "(function ({ a = eval('arguments[1]') }) { return a })({}, 7)",
        "(function (a = () => eval('arguments[1]')) { return a() })(undefined, 7)",
        "(function () { return (function (a = eval('arguments[1]')) { return a })(undefined, 7) })(5, 6)",
        &format!("new Function('{sloppy}')()"),
        "new Function('a', 'b = (() => eval(`arguments[0]`))()', 'return b')(7)",
        "new Function('a', 'b = () => eval(`arguments[0]`)', 'var arguments = 3; return b()')(7)",
        "new Function('return ((b = () => eval(`arguments[0]`)) => { var arguments = 3; return b() })()')(7)",
    ] {
        assert_eq!(Space::new().result(&format!("return {call}")), "7", "{call}");
    }
}

/// These are compiled at the deploy, and come back from bytecode.
#[test]
fn a_body_shares_its_parameters_with_their_defaults() {
    for call in [
        "((a, get = () => a) => { a = 7; return get() })(1)",
        "((a, b = a++) => a)(6)",
        "(({ a }, step = () => a++) => { step(); return a })({ a: 6 })",
        "((a, step = () => a++) => { step(); return (() => a)() })(6)",
        "((a, step = () => a++) => { step(); return eval('a') })(6)",
        "((a, get = () => a) => { (() => eval('a = 7'))(); return get() })(1)",
        "(function* (a, get = () => a) { a = 7; yield get() })(1).next().value",
        // A `var` is another variable.
        "((a, b = a++) => { var a; return a })(6)",
        "((a, get = () => a) => { var a = 1; return get() })(7)",
        // An `eval` changes the meaning of no name.
        "(function a(a) { eval(''); return a })(7)",
        "(function a() { var a = 7; eval(''); return a })()",
        "(function a(b = a) { var a = 7; return a })()",
        "(function a() { try { (() => eval('a = 1'))() } catch { return 7 } })()",
        "(() => { try { ((a = b, b) => a)() } catch { return 7 } })()",
    ] {
        assert_eq!(Space::new().result(&format!("return {call}")), "7", "{call}");
    }
}

#[test]
fn sloppy_code_can_declare_arguments_anew() {
    for parts in [
        "'eval(`var arguments = 7`); return arguments'",
        "'a = 1', 'eval(`var arguments = 7`); return (() => arguments)()'",
        "'const first = arguments[0]; { function arguments() { return first } } return arguments()'",
        "'arguments', 'eval(``); return arguments'",
        "'arguments', 'b = eval(`1`)', 'return arguments'",
        "'arguments', '{ function arguments() {} } return (() => eval(`arguments`))()'",
        "'a', 'b = (() => eval(`arguments = a`))()', 'var arguments; return arguments'",
        "'a', 'b = eval(`arguments = a`)', 'return arguments'",
        "'{ a = 7 }', '{ function a() {} } return a'",
        "'return (function a() { eval(`var a = 7`); return a })()'",
    ] {
        assert_eq!(Space::new().result(&format!("return new Function({parts})(7)")), "7", "{parts}");
    }
}

#[test]
fn a_generator_copies_a_redeclared_parameter_at_its_call() {
    for kind in ["function*", "async function*"] {
        let code = format!(
            "let set, seen;
            const it = ({kind} (a, b = set = (value) => a = value) {{ var a; seen = a }})(7);
            set(1); it.next(); return seen"
        );
        assert_eq!(Space::new().result(&code), "7", "{kind}");
    }
}

/// The body of a sloppy function gives this, or throws an error of this name.
fn sloppy(body: &str) -> String {
    let code = format!("try {{ return new Function({body:?})() }} catch (error) {{ return error.name }}");
    Space::new().result(&code).trim_matches('"').into()
}

#[test]
fn a_class_among_the_parameters_may_have_the_name_of_one() {
    for (list, expected) in [
        ("a = class b { static y = 1 }, b", "7"),
        ("a = class b {}, { b = 7 }", "7"),
        ("{ [class b {}]: a }, ...[b]", "7"),
        ("b = class b {}, b", "SyntaxError"),
        ("[b] = class b {}, { b }", "SyntaxError"),
        ("[b], { b }", "SyntaxError"),
    ] {
        assert_eq!(sloppy(&format!("return (function ({list}) {{ return b }})(1, 7)")), expected, "{list}");
    }
}

#[test]
fn with_assigns_to_no_variable_before_its_declaration() {
    for assignment in ["a = 1", "[a] = [1]", "(() => a = 1)()"] {
        assert_eq!(sloppy(&format!("with ({{}}) {assignment}; let a")), "ReferenceError", "{assignment}");
    }
    assert_eq!(sloppy("let a; with ({}) a = 7; return a"), "7");
}

#[test]
fn an_eval_declares_its_variables_in_the_function() {
    for (body, expected) in [
        ("try { throw 1 } catch (f) { eval('var f = 2') } return f === undefined", "true"),
        ("try { throw 1 } catch (f) { eval('var f = 7'); return f }", "7"),
        ("try { throw 7 } catch (f) { eval('function f() {}'); return f }", "7"),
        ("let f; try { throw 1 } catch (f) { eval('var f') }", "SyntaxError"),
        ("eval('var f = 7'); eval('var f'); return f", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn strict_code_cannot_assign_to_the_name_of_a_sloppy_function() {
    for (code, expected) in [
        ("(class { static { f = 1 } })", "TypeError"),
        ("(() => { 'use strict'; [f] = [1] })()", "TypeError"),
        ("eval('\"use strict\"; f++')", "TypeError"),
        ("(class { static { f ||= 1 } })", "function"),
        ("(() => f = 1)()", "function"),
    ] {
        assert_eq!(
            sloppy(&format!("return (function f() {{ {code}; return typeof f }})()")),
            expected,
            "{code}"
        );
    }
}

#[test]
fn sloppy_code_throws_for_just_the_assignments_that_it_must() {
    for (code, expected) in [
        ("(class { [f = 1]() {} })", "TypeError"),
        ("(() => class { [f = 1]() {} })()", "TypeError"),
        ("with ({}) (class { [f = 1]() {} })", "TypeError"),
        ("(class {}); f = 1; with ({}) f = 1; return typeof f", "function"),
        ("with ({}) (() => { 'use strict'; f = 1 })()", "TypeError"),
        ("with ({}) return (() => { 'use strict'; return typeof (f ||= 1) })()", "function"),
        ("const a = 7; with ({}) return a ||= 2", "7"),
        ("const a = 7; with ({}) return eval('a ||= 2')", "7"),
        ("const a = 7; with ({}) a &&= 2", "TypeError"),
        ("const a = 7; with ({}) (() => a++)()", "TypeError"),
        ("with ({}) { const a = 7; [a] = [1] }", "TypeError"),
        ("with ({}) a = 1; const a = 7", "ReferenceError"),
        ("const a = 3; let b; try { with ({}) a = b = 4 } catch { return a + b }", "7"),
        ("const a = 1, o = { a }; with (o) a = 7; return o.a", "7"),
        ("const a = 1; let b; with ({}) b = 7, x = 0; return b + x", "7"),
    ] {
        assert_eq!(sloppy(&format!("return (function f(x) {{ {code} }})()")), expected, "{code}");
    }
}

#[test]
fn a_blocks_function_in_an_eval_is_assigned_past_a_catch_and_a_with() {
    for (body, expected) in [
        ("try { throw 7 } catch (e) { eval('{ function e() {} }'); return e }", "7"),
        ("try { throw 7 } catch (e) { eval('{ function e() {} }') } return typeof e", "function"),
        ("var e; try { throw 7 } catch (e) { eval('{ function e() {} }') } return typeof e", "function"),
        ("const o = { e: 7 }; with (o) eval('{ function e() {} }'); return o.e + typeof e", "7function"),
        ("try { throw 1 } catch (e) { eval('e = 7'); return e }", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn an_eval_inside_an_eval_shares_its_variables() {
    for (body, expected) in [
        ("'use strict'; return eval(`var b = 1; eval('b = 7'); b`)", "7"),
        ("'use strict'; return eval(`var b = 1; (() => eval('b = 7'))(); b`)", "7"),
        ("'use strict'; return eval(`var b = 1; const f = eval('() => b'); b = 7; f()`)", "7"),
        ("'use strict'; return eval(`var b = 7; eval('() => b')`)()", "7"),
        ("return (0, eval)(`'use strict'; function b() {} eval('b = 7'); b`)", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
    assert_eq!(Space::new().result("return eval(`var b = 1; eval('b = 7'); b`)"), "7");
}

#[test]
fn a_blocks_function_is_hoisted_past_no_lexical_variable() {
    for (body, expected) in [
        ("var b = 7; { { function b() {} } let b = 4 } return b", "7"),
        ("{ { function b() {} } class b {} } return b", "ReferenceError"),
        ("{ function b() {} } let b = 7; return b", "7"),
        ("return eval('{ function b() {} } const b = 7; b')", "7"),
        ("let e = 7; eval('{ function e() {} }'); return e", "7"),
        ("{ const e = 7; eval(`eval('{ function e() {} }')`) } return typeof e", "undefined"),
        ("let e = 7; return eval('{ function e() { return 1 } var r = e() } r') + e", "8"),
        ("let e; return (() => { eval('{ function e() {} }'); return typeof e })()", "function"),
        ("{ { function b() {} } { let b } } return typeof b", "function"),
        ("let e; eval('function e() {}')", "SyntaxError"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn a_blocks_function_is_copied_out_as_it_is_at_its_declaration() {
    for (body, expected) in [
        ("{ b = 7; function b() {} b = 1 } return b", "7"),
        ("eval('{ b = 7; function b() {} }'); return b", "7"),
        ("{ function b() { return 1 } function b() { return 7 } } return b()", "7"),
        ("if (1) function b() { return 7 } else function b() { return 1 } return b()", "7"),
        ("var b = 0; if (b) function b() {} return b", "0"),
        ("var b; if (0) var b; else function b() {} return typeof b", "function"),
        ("const r = b(); l: function b() { return 7 } var b; return r", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn a_classs_keys_are_strict_and_the_code_after_it_is_not() {
    for (body, expected) in [
        ("(class { [Object.freeze({}).a = 1]() {} })", "TypeError"),
        ("(class { [Object.freeze({ a: 1 }).a++]() {} })", "TypeError"),
        ("(class { [delete [].length]() {} })", "TypeError"),
        ("(class extends (undeclared = Object) {})", "ReferenceError"),
        ("(class { [class {}]() {} [(1).a = 1]() {} })", "TypeError"),
        ("(class { [eval('var v = 1')]() {} }); return typeof v", "undefined"),
        (
            "const it = (function* () { class a { [(yield, (1).a = 1)]() {} } })(); it.next(); it.next()",
            "TypeError",
        ),
        ("const a = class {}; (1).a = 1; return a.name", "a"),
        ("try { (class { [null.a]() {} }) } catch { (1).a = 1 } return 7", "7"),
        (
            "const it = (function* () { try { class a { [yield]() {} } } finally { (1).a = 1 } })(); it.next(); return it.return(7).value",
            "7",
        ),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn a_constant_cannot_be_reached_before_its_declaration() {
    for (body, expected) in [
        ("'use strict'; a = 1; const a = 2", "ReferenceError"),
        ("(() => [a] = [1])(); const a = 2", "ReferenceError"),
        ("eval('a = 1'); const a = 2", "ReferenceError"),
        ("for (const a of [a = 1]);", "ReferenceError"),
        ("(class a { [a = 1]() {} })", "ReferenceError"),
        ("(class a { static b = a = 1 })", "TypeError"),
        ("const a = 2; a = 1", "TypeError"),
        ("const f = () => a = 1, a = 2; f()", "TypeError"),
        ("let b; try { a = b = 7 } catch { return b } const a = 2", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
    let deployed = "try { (() => a = 1)() } catch (error) { return error.name } const a = 2";
    assert_eq!(Space::new().result(deployed), r#""ReferenceError""#);
}

#[test]
fn a_lexical_variable_clashes_with_every_var_in_its_block() {
    for (body, expected) in [
        ("eval('var a; const a = 1')", "SyntaxError"),
        ("eval('var a; { var a; const a = 1 }')", "SyntaxError"),
        ("eval('{ function a() {} } var a; const a = 1')", "SyntaxError"),
        ("eval('const a = 1; function a() {}')", "SyntaxError"),
        ("'use strict'; eval('var a; { { var a } let a }')", "SyntaxError"),
        ("var a; { var a; function a() {} }", "SyntaxError"),
        ("(function (a) { { var a; let a } })", "SyntaxError"),
        ("return (function (a) { var a; { var a } { let a } return a })(7)", "7"),
        ("return eval('var a; { var a = 7 } { let a } a')", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn a_default_in_an_assignment_may_read_arguments_and_call_eval() {
    for code in ["[a = Math.max(...arguments)] = []", "({ a = eval('7') } = {})"] {
        let body = format!("return (function () {{ let a; {code}; return a }})(7)");
        assert_eq!(Space::new().result(&body), "7", "{code}");
    }
}

#[test]
fn a_typed_array_stores_nothing_at_nan() {
    let body = "const a = new Int32Array(1); a[NaN] = 7; return [typeof a[NaN], Object.keys(a), Reflect.defineProperty(a, '€NaN'.slice(1), { value: 7 })]";
    assert_eq!(Space::new().result(body), r#"["undefined",["0"],false]"#);
    let deleted = "const o = { __proto__: new Int32Array(1), NaN };
        with (o) (() => { 'use strict'; NaN = delete o.NaN })()";
    assert_eq!(sloppy(deleted), "ReferenceError");
}

#[test]
fn text_that_is_compiled_in_a_run_keeps_to_the_grammar() {
    for (body, expected) in [
        ("return Object.keys(new class { get\n*a() {} set\n*b() {} }).join()", "get,set"),
        ("(class { get *a() {} })", "SyntaxError"),
        ("({ get\n*a() {} })", "SyntaxError"),
        ("var a; 1 + [a] = [7]", "SyntaxError"),
        ("var a; !{ a } = { a: 7 }", "SyntaxError"),
        ("var a, b; 0 ? 0 : [a] = { b } = [7], (() => [b] = [a])(); return b", "7"),
    ] {
        assert_eq!(sloppy(body), expected, "{body}");
    }
}

#[test]
fn short_cuts_for_hashing_and_splicing_give_what_the_long_way_does() {
    let steps = "const numbers = [0, -0, -1, 1.5, -2.5, 2 ** 31, 2 ** 32 + 3, -(2 ** 53), 2 ** 63, 3e30, NaN, Infinity];
        const boxed = (n) => Object(n), wrong = [];
        for (const a of numbers) for (const b of [...numbers, 2, 33]) {
            if (Math.imul(a, b) !== Math.imul(boxed(a), boxed(b)) || a >>> b !== boxed(a) >>> b) wrong.push(`${a} ${b}`);
            if (!Object.is('aé€'.charCodeAt(b), 'aé€'.charCodeAt(boxed(b)))) wrong.push(`${b}`);
        }
        const list = [1, 2, 3, 4, 5], fixed = Object.defineProperty([1, 2, 3], 'length', { writable: false });
        try { fixed.splice(0, 1) } catch { list.splice(1, 2) }
        String.prototype[0] = () => 1;
        try { 'ab'[0]() } catch { return [wrong, list, 3 in list, Object.keys(fixed)] }";
    assert_eq!(Space::new().result(steps), r#"[[],[1,4,5],false,["0","1"]]"#);
}

#[test]
fn rarer_forms_give_what_they_do_in_node() {
    let date = |locale, options, time| {
        format!("return new Intl.DateTimeFormat('{locale}', {{ {options} }}).format(new Date('{time}'))")
    };
    for (body, expected) in [
        (
            "/(a)(x)?(é€)/.test('-aé€+'); /no/.test('yes'); new Intl.Locale('de');
            return ['$1', '$2', '$3', '$4', '$&', '$+', 'leftContext', 'rightContext', 'input'].map((it) => RegExp[it])",
            r#"["a","","é€","","aé€","é€","-","+","-aé€+"]"#,
        ),
        ("return [RegExp.$1, 'a1b2'.replace(/(\\d)/g, ''), RegExp.$1]", r#"["","ab","2"]"#),
        ("const a = Array(120000).fill(3); return [Math.max(...a), ((...it) => it.length)(...a)]", "[3,120000]"),
        ("return (async function () { await 0; return arguments.length })(...Array(70000).fill({}))", "70000"),
        ("return new (class extends Number { valueOf() { return 5 } })(500)", "5"),
        ("return [new (class extends String { toString() { return 'b' } })('a')]", r#"["b"]"#),
        (
            "let isClosed = false; const broken = { next() { throw 1 }, return() { isClosed = true } };
            try { [...{ [Symbol.iterator]: () => broken }] } catch { return isClosed }",
            "false",
        ),
        ("return new Intl.Locale('he').getWeekInfo()", r#"{"firstDay":7,"weekend":[5,6]}"#),
        ("return new Intl.Locale('de').getWeekInfo()", r#"{"firstDay":1,"weekend":[6,7]}"#),
        (&date("de", "weekday: 'long', hour: 'numeric'", "2027-02-05T15:00Z"), r#""Freitag, 15 Uhr""#),
        (&date("en", "dateStyle: 'full', timeZone: 'Asia/Tokyo'", "9999-12-31T12:00Z"), r#""Friday, December 31, 9999""#),
    ] {
        assert_eq!(Space::unhurried().result(body), expected, "{body}");
    }
}

#[test]
fn a_generator_that_ends_within_a_loops_pattern_closes_its_iterator() {
    for (head, log) in [
        ("(const { n = yield } of rows(1))", "[1,0]"),
        ("({ a: log[yield], n: log[yield] } of rows(1))", "[1,0]"),
        ("(log[yield] of rows(1))", "[1,0]"),
        ("(const [{ n = yield }] of rows(1, rows(2)))", "[2,1,0]"),
        ("await (const { n = yield } of rows(1))", "[1,0]"),
        ("(const { n = yield } in { a: 1 })", "[0]"),
        ("(const row of rows(1)) for (const { n = yield, m = yield } in { row })", "[1,0]"),
        ("(const row of yield)", "[0]"),
        ("await (const row of yield)", "[0]"),
    ] {
        let kind = if head.starts_with("await") { "async" } else { "" };
        let body = format!(
            "const log = [];
            function* rows(name, row = {{}}) {{ try {{ yield row }} finally {{ log.push(name) }} }}
            const asking = ({kind} function* () {{ try {{ for {head}; }} finally {{ log.push(0) }} }})();
            return (async () => (await asking.next(), await asking.return(), log))()"
        );
        assert_eq!(Space::new().result(&body), log, "{head}");
    }
}

#[test]
fn parameter_properties_are_set_after_a_super_within_try() {
    let body = "return new (class extends Object {
        constructor(public n: number) { try { n++; try { super(); this.m = this.n } finally {} } finally {} }
    })(2)";
    assert_eq!(Space::new().result(body), r#"{"n":3,"m":3}"#);
}

#[test]
fn a_new_of_a_new_gives_each_its_own_arguments() {
    for call in [
        "new (new Proxy(class { constructor(n) { this.n = n } }, {}))(7).n",
        "new (new Function('n', 'this.n = n'))(7).n",
        "new (new Map().constructor)([[1, 7]]).get(1)",
        "new Function('return new new Function(`this.n = () => 7`)().n()')()",
    ] {
        assert_eq!(Space::new().result(&format!("return {call}")), "7", "{call}");
    }
}

#[test]
fn a_loaded_module_keeps_its_variables_and_can_still_be_imported() {
    let code = compile(
        "const unused = { n: 7 }, weak = new WeakRef(unused); export const name = 'own';
        export default { on: { go: async () => [weak.deref().n, (await (0, eval)('import(\"program.js\")')).name] } }",
    );
    assert_eq!(Space::new().handle(&code).outcome.unwrap().to_string(), r#"[7,"own"]"#);
}

#[test]
fn a_module_has_one_namespace_while_it_loads_and_in_its_runs() {
    let code = compile(
        "const own = () => (0, eval)('import(\"program.js\")'); let early; own().then((it) => { early = it; });
        export default { on: { go: async () => early === (await own()) } }",
    );
    assert_eq!(Space::new().handle(&code).outcome.unwrap().to_string(), "true");
}
