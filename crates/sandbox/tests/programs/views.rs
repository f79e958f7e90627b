//! Large parts of a document are built only when they are used, and no program can tell.

use tidewell_model::EventErrorCode::LimitExceeded;

use crate::support::*;

fn document() -> String {
    let long = "x\\\"]}\\\\".repeat(60);
    let list = (0..80).map(|n| n.to_string()).collect::<Vec<_>>().join(",");
    let inner = format!(r#"{{"text":"{long}","list":[{list}],"big":[18446744073709551616,"{long}"]}}"#);
    format!(r#"{{"n":1,"a":{inner},"7":[{list}],"rows":[{inner},{inner}],"__proto__":{inner},"s":"{long}"}}"#)
}

#[test]
fn a_document_behaves_as_one_that_was_built_whole() {
    let mut space = Space::new();
    space.put("doc", &document());
    for steps in [
        "return [Object.keys(d), 'a' in d, Object.hasOwn(d, 'rows'), Array.isArray(d[7]), d.a === d.a]",
        "return Object.entries(Object.getOwnPropertyDescriptors(d))",
        "return [{ ...d }, Object.assign([], d.a).list, Object.values(d), structuredClone(d)]",
        "const { a, ...rest } = d; a.list.push(1); return [d, rest]",
        "const keys = []; for (const key in d) keys.push(key); return keys",
        "d.a = 1; d[7] = 2; delete d.s; d.s = 3; return d",
        "d.rows[0].list.length = 2; d.rows[1].text += '!'; return d",
        "Object.freeze(d); d.a.list.pop(); return [Reflect.set(d, 's', 1), Object.isFrozen(d), d]",
        "Object.seal(d); d.s = 1; return [Reflect.deleteProperty(d, 'a'), Object.isSealed(d), d]",
        "Object.preventExtensions(d); d.s = 1; return d",
        "Object.defineProperty(d, 'a', { enumerable: false }); return [d, d.a]",
        "Object.defineProperty(d, 'a', { get: () => 5 }); return d",
        "const child = Object.create(d); child.a = 1; child.rows.pop(); return [child, d]",
        "const other = ctx.get('doc'); other.a.list.pop(); return [d, Reflect.set({}, 's', 1, d), d]",
        "return [new Proxy(d, {}), JSON.stringify(d, (_, v) => (typeof v === 'bigint' ? 0 : v))]",
        "BigInt.prototype.toJSON = function () { return `${this}` }; return d",
        "Array.prototype.toJSON = function () { return this.length }; return d",
        "Object.setPrototypeOf(Array.prototype, { toJSON: () => 0 }); return d",
        "d.n = { toJSON() { d.a.list = 0; delete d.rows; return 1 } }; return d",
        "return new Function('d', 'with (d) { s += 1; return [a, d] }')(d)",
    ] {
        let whole =
            "const open = (v) => { if (typeof v === 'object') Object.values(v).forEach(open) }; open(d);";
        let expected = space.result(&format!("const d = ctx.get('doc'); {whole} {steps}"));
        assert_eq!(space.result(&format!("const d = ctx.get('doc'); {steps}")), expected, "{steps}");
    }
}

fn rows() -> String {
    let row = |n: usize| match n % 50 {
        17 => format!(r#"{{"n":{n}}}"#),
        _ => format!(r#"{{"n":{n},"3":1.50,"tags":["a}}"],"text":"{}"}}"#, "é".repeat(20 + n % 7 * 20)),
    };
    format!("[{}]", Vec::from_iter((0..300).map(row)).join(","))
}

#[test]
fn an_element_behaves_as_one_that_was_built_whole() {
    let mut space = Space::new();
    space.put("doc", &format!(r#"{{"rows":{}}}"#, rows()));
    space.put("text", &serde_json::to_string(&rows()).unwrap());
    for steps in [
        "return [e.n, d[9].none, 'n' in d[20], 'none' in d[40], Object.hasOwn(d[80], 3), e === d[5]]",
        "return [Object.keys(e), Object.getOwnPropertyDescriptor(d[9], 'text'), Reflect.ownKeys(d[40])]",
        "return [{ ...e }, Object.assign({}, d[9]), structuredClone(d), JSON.stringify(d[290])]",
        "return [JSON.stringify(e), JSON.stringify(d[9], null, 1), `${d[40]}`, d[80] instanceof Object]",
        "const keys = []; for (const key in e) keys.push(key); return keys",
        "e.n = 'x'; d[9].more = 1; d[20][3]++; delete d[40].text; delete d[80].none; return d",
        "Object.defineProperty(e, 'n', { enumerable: false }); return [e, e.n]",
        "Object.freeze(e); return [Reflect.set(e, 'n', 1), Object.isFrozen(e), Object.isFrozen(d[9]), e]",
        "[e, d[9]].forEach(Object.preventExtensions); return [Reflect.set(e, 'z', 1), Object.isSealed(d[9]), e]",
        "Object.preventExtensions(e); e.n = 0; return [e, Object.isExtensible(e)]",
        "Object.setPrototypeOf(e, { toJSON: () => 0 }); Object.setPrototypeOf(d[9], { z: 1 }); return [d[9].z, d]",
        "const child = Object.create(e); child.n = 1; return [child, e, Object.create(d[9]).n]",
        "const keys = []; for (const key in Object.create(e)) keys.push(key); return keys",
        "return [Reflect.set({}, 'n', 1, e), Reflect.set(d[9], 'n', 1, d[40]), new Proxy(d[80], {}), d]",
        "class A extends function (o) { return o } { #x = 7; static of = (o) => o.#x }; new A(e); return [e.n, A.of(e)]",
        "class A extends function (o) { return o } { n = 7 }; new A(e); return e",
        "const m = new WeakMap([[e, 1]]); return [e.n, m.get(d[5]), d.indexOf(e), new Set(d).size]",
        "d.splice(7, 2); d.splice(100, 0, e, e); d.unshift(d.pop()); d.reverse(); e.n = -1; return d",
        "return d.sort((a, b) => (a.n % 7) - (b.n % 7))",
        "return [d.findLast((row) => row.n < 30), d.filter((row) => row.n % 9 === 0)]",
        "d.length = 8; d[6] = 0; return d.map((row) => row.n)",
        "d[1] = { toJSON() { e.n = 0; d.length = 9; return 1 } }; return d",
        "Object.prototype.toJSON = function () { return this.n ?? this }; return d",
        "Error.captureStackTrace(e); return new Function('e', 'with (e) { n += 1; return e }')(d[9])",
    ] {
        let mut run = |rows| {
            let result = space.result(&format!("const d = {rows}, e = d[5]; {steps}"));
            serde_json::from_str::<serde_json::Value>(&result).unwrap()
        };
        assert_eq!(run("ctx.get('doc').rows"), run("JSON.parse(ctx.get('text'))"), "{steps}");
    }
    assert_eq!(space.result("const { rows } = ctx.get('doc'); rows[5].n; return rows"), rows());
}

#[test]
fn elements_that_were_collected_are_not_opened_with_their_neighbours() {
    let mut space = Space::unhurried();
    space.put("rows", &rows());
    let steps = "let sum = 0;
        for (let n = 0; n < 600; n++) {
            let rows = ctx.get('rows');
            const row = rows[n % 300];
            if (n % 2) rows.push(rows);
            rows = null;
            sum += row.n;
        }
        return sum";
    assert_eq!(space.result(steps), (299 * 300).to_string());
}

#[test]
fn a_part_keeps_the_value_that_was_read() {
    let mut space = Space::new();
    space.put("doc", &document());
    assert_eq!(
        space.result("const d = ctx.get('doc'); ctx.delete('doc'); ctx.get('doc'); return d"),
        document()
    );
}

#[test]
fn numbers_that_a_handler_leaves_alone_keep_their_spelling() {
    let mut space = Space::new();
    let fields = r#""price":1.50,"o":{"f":5.0,"e":-1E-2,"g":1e3},"pi":3.14159265358979323846264338327950288"#;
    space.put("doc", &format!(r#"{{"n":1,{fields}}}"#));
    space.result("const d = ctx.get('doc'); d.n++; ctx.set('doc', d)");
    assert_eq!(space.doc("doc"), format!(r#"{{"n":2,{fields}}}"#));
    assert_eq!(
        space.result("const d = ctx.get('doc'); return `${[d.price, d.o.f, d.o.e]}`"),
        r#""1.5,5,-0.01""#
    );
}

#[test]
fn a_repeated_key_may_be_large() {
    let (mut space, doc) = (Space::new(), document());
    space.put("doc", &format!(r#"{{"a":{doc},"b":1,"a":2,"b":{doc}}}"#));
    assert_eq!(space.result("return ctx.get('doc')"), format!(r#"{{"a":2,"b":{doc}}}"#));
}

#[test]
fn limits_count_the_parts_that_were_never_opened() {
    let mut space = Space::new();
    space.put("deep", &format!(r#"{{"a":{}"{}"{}}}"#, "[".repeat(63), "x".repeat(600_000), "]".repeat(63)));
    space.result("ctx.set('copy', ctx.get('deep'))");
    assert!(space.error("ctx.set('copy', [ctx.get('deep')])").message.contains("nested"));
    assert_eq!(space.error("return ctx.get('deep')").code, LimitExceeded);
    assert!(space.error("const all = []; for (;;) all.push(ctx.get('deep'))").message.contains("64 MiB"));
    space.put("rows", &format!(r#"[{{"a":{}"{}"{}}}]"#, "[".repeat(62), "x".repeat(600), "]".repeat(62)));
    space.result("ctx.set('copy', ctx.get('rows'))");
    assert!(space.error("ctx.set('copy', [ctx.get('rows')])").message.contains("nested"));
}

#[test]
fn documents_with_the_same_keys_share_nothing_that_a_program_can_see() {
    let (mut space, long) = (Space::new(), "x".repeat(300));
    space.put("small", r#"{"a":1,"b":"y"}"#);
    space.put("large", &format!(r#"{{"a":2,"b":"{long}"}}"#));
    let steps = "const made = {}; made.a = 0; made.b = '';
        const [s, t, u, k, l] = ctx.getMany(['small', 'small', 'small', 'large', 'large']);
        Object.freeze(s); delete t.a; t.c = 3; k.b += '!'; made.d = 4;
        return [s, t, u, made, Object.isFrozen(u), k.b.length, l.b.length, ctx.get('small')]";
    let small = r#"{"a":1,"b":"y"}"#;
    let expected =
        format!(r#"[{small},{{"b":"y","c":3}},{small},{{"a":0,"b":"","d":4}},false,301,300,{small}]"#);
    assert_eq!(space.result(steps), expected);
}
