//! JSON on its way into and out of a program.

use proptest::prelude::*;
use serde_json::Value;
use tidewell_model::EventErrorCode::*;
use tidewell_model::{DocId, Json};

use crate::support::*;

/// Copies `a` to `b` untouched, and to `c` by way of every value in it.
const COPY: &str = "ctx.set('b', ctx.get('a'));
    const visit = (v) => { if (typeof v === 'object') for (const key in v) visit(v[key]); return v };
    ctx.set('c', visit(ctx.get('a')))";

fn any_json() -> impl Strategy<Value = Value> {
    let text = || prop_oneof!["[a-c0-2]{0,2}", "[a-z \"\\\\\\]}\n\u{1}é€😀]{0,90}", any::<String>()];
    let leaf = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        any::<i32>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        any::<i32>().prop_map(|whole| Value::from(f64::from(whole) + 0.25)),
        text().prop_map(Value::from),
    ];
    leaf.prop_recursive(5, 200, 12, move |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..12).prop_map(Value::from),
            prop::collection::vec((text(), inner), 0..8).prop_map(Value::from_iter),
        ]
    })
}

#[test]
fn any_document_comes_back_byte_for_byte() {
    let (code, space) = (program(COPY), std::cell::RefCell::new(Space::new()));
    proptest!(|(value in any_json())| {
        let (text, space) = (value.to_string(), &mut *space.borrow_mut());
        space.put("a", &text);
        prop_assert!(space.handle(&code).outcome.is_ok());
        prop_assert_eq!([space.doc("b"), space.doc("c")], [text.as_str(); 2]);
    });
}

#[test]
fn odd_keys_and_many_kinds_of_object_keep_their_order() {
    let kinds: Vec<_> = (0..600).map(|n| format!(r#"{{"k{}":{n},"same":[]}}"#, n % 150)).collect();
    let odd = r#"{"b":1,"10":2,"2":3,"__proto__":{"x":1},"toJSON":4,"é":5,"Ã©":6,"":7,"4294967295":8}"#;
    let mut space = Space::new();
    for text in [odd.to_owned(), format!("[{}]", kinds.join(","))] {
        space.put("a", &text);
        space.result(COPY);
        assert_eq!([space.doc("b"), space.doc("c")], [text.as_str(); 2]);
    }
    space.put("a", odd);
    assert_eq!(
        space.result("const a = ctx.get('a'); return [a.x, a.__proto__, a[2], a.é]"),
        r#"[null,{"x":1},3,5]"#
    );
}

#[test]
fn a_repeated_key_has_its_last_value() {
    let mut space = Space::new();
    space.put("a", r#"{"a":1,"b":2,"a":[3]}"#);
    assert_eq!(
        space.result("const a = ctx.get('a'); return [a, Object.keys(a)]"),
        r#"[{"a":[3],"b":2},["a","b"]]"#
    );
}

#[test]
fn no_integer_is_rounded_and_no_number_changes_its_type() {
    let mut space = Space::new();
    space.put(
        "a",
        "[9007199254740992,9007199254740993,-9007199254740993,123456789012345678901234567890,1e20,-7]",
    );
    let types = "return ctx.get('a').map((n) => typeof n).join()";
    assert_eq!(space.result(types), r#""number,bigint,bigint,bigint,number,number""#);
    assert_eq!(space.result("return ctx.get('a')[3] + 1n"), "123456789012345678901234567891");
    assert_eq!(
        space.result("return [2n ** 64n, -5n, -0, 0.1 + 0.2, 1e-7]"),
        "[18446744073709551616,-5,0,0.30000000000000004,1e-7]"
    );
    space.result("ctx.set('a', [2 ** 53, 2 ** 60, -1e20, 1e21])");
    assert_eq!(space.result(types), r#""number,number,number,number""#);
    assert_eq!(space.result("return ctx.get('a')[1] === 2 ** 60"), "true");
}

#[test]
fn values_are_written_as_json_stringify_would() {
    let mut space = Space::new();
    for value in [
        "{ a: undefined, f() {}, s: Symbol(), [Symbol()]: 1, list: [undefined, () => 1, , 2] }",
        "[new Date(0), { k: { toJSON: (key) => key } }, [{ toJSON: (key) => key }], { a: { toJSON() {} } }]",
        "[new Number(1), new String('s'), new Boolean(false), new Uint8Array(2), /x/, new Error('e')]",
        "[new Proxy({ a: 1 }, {}), new Proxy([1], {}), Object.create({ inherited: 1 }), new (class { a = 1; #b })]",
        "{ get a() { delete this.b; this.d = 4; return ctx.get('none') ?? 1 }, b: 2, c: 3 }",
        "Object.defineProperty({ a: 1 }, 'hidden', { value: 2 })",
        "['x'.repeat(9000) + 'y'.repeat(9000), 'a€'.repeat(999).slice(3), '\\x7f\\x1f\\b\\u2028ÿ']",
    ] {
        let expected: String =
            serde_json::from_str(&space.result(&format!("return JSON.stringify({value})"))).unwrap();
        assert_eq!(space.result(&format!("return {value}")), expected);
    }
}

#[test]
fn an_invalid_value_fails_the_run_with_its_path() {
    let mut space = Space::new();
    for (value, words) in [
        ("{ a: [1, { 'b c': NaN }] }", r#"NaN at $.a[1]["b c"]"#),
        ("-Infinity", "-Infinity at $"),
        ("{ s: 'x\\ud800' }", "a lone surrogate at $.s"),
        ("{ o: { '\\udc00': 1 } }", "a lone surrogate at $.o"),
        ("(() => { const o = { list: [] }; o.list.push(o); return o })()", "a cycle at $.list[0]"),
        ("{ m: new Map() }", "a Map at $.m"),
        ("undefined", "undefined"),
    ] {
        let error = space.error(&format!("try {{ ctx.set('a', {value}) }} catch {{}}"));
        assert!(error.code == InvalidValue && error.message.contains(words), "{value}: {error:?}");
    }
    assert_eq!(space.error("return NaN").code, InvalidValue);
    assert_eq!(space.error("ctx.send('p/s', [NaN])").code, InvalidValue);
    assert_eq!(space.result("const shared = {}; return [shared, shared]"), "[{},{}]");
}

#[test]
fn a_malformed_record_fails_only_the_run_that_reads_it() {
    let mut space = Space::new();
    let code = program("return ctx.get('a')");
    for text in ["", "{", "{\"a\"", "{\"a\":", "[1,", "\"\\", "tru", "[t", "-", "{}}", "[\"\\x\"]"] {
        space.docs.values.insert(DocId::new("a").unwrap(), Ok(Json::from_compact(text)));
        assert_eq!(space.handle(&code).outcome.unwrap_err().code, InvalidValue, "{text}");
    }
}

#[test]
fn many_documents_of_mixed_kinds_come_as_each_would_alone() {
    let mut space = Space::new();
    for number in 0..3_000 {
        let text = match number % 5 {
            0 => format!(r#"{{"id":{number},"value":{{"id":"{}"}}}}"#, "é".repeat(number % 300)),
            1 => format!(r#"{{"k{}":[{{"a":1,"a":{number}}}],"n":1.50}}"#, number % 200),
            2 if number % 500 == 2 => format!("[{}0]", "1,".repeat(20_000)),
            2 => number.to_string(),
            3 => format!(r#"{{"id":{number},"value":null}}"#),
            _ => continue,
        };
        space.put(&format!("d/{number:04}"), &text);
    }
    let body = "const ids = Array.from({ length: 3000 }, (_, i) => 'd/' + String(i).padStart(4, '0'));
        const same = (a, b) => JSON.stringify(a) === JSON.stringify(b);
        const entries = ids.map((id) => ({ id, value: ctx.get(id) })), listed = ctx.list('d/');
        const many = ctx.getMany(ids);
        return [same(many, entries.map((it) => it.value)), many.length, 4 in many, ctx.getMany([]),
            same(listed, entries.filter((it) => it.value !== undefined)), listed.length]";
    assert_eq!(space.result(body), "[true,3000,true,[],true,2400]");
}

#[test]
fn structured_clone_keeps_what_a_value_holds_or_throws() {
    let mut space = Space::new();
    let clones = "const error = new RangeError('far', { cause: 1 }), bytes = new Uint8Array([1, 2]);
        const growing = new ArrayBuffer(1, { maxByteLength: 9 }), abort = new DOMException('no', 'AbortError');
        const c = structuredClone([new Array(7), error, bytes.buffer, bytes, new Number(4), growing, abort]);
        c[3][0] = 3;
        return [c[0].length, `${c[1]}`, c[1].cause, c[1].stack === error.stack, [...new Uint8Array(c[2])],
            bytes[0], c[4] + 1, c[5].maxByteLength, `${c[6]}`]";
    assert_eq!(space.result(clones), r#"[7,"RangeError: far",1,true,[3,2],1,5,9,"AbortError: no"]"#);
    for value in ["() => 1", "Promise.resolve()", "new WeakSet()", "[].values()", "Object(Symbol())"] {
        let body = format!("try {{ structuredClone([{value}]) }} catch (error) {{ return error.name }}");
        assert_eq!(space.result(&body), r#""DataCloneError""#, "{value}");
    }
}
