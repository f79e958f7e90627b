//! A number that a run only moves keeps its bytes.

use proptest::prelude::*;
use tidewell_model::EventErrorCode::InvalidValue;
use tidewell_model::outbox::Effect;

use crate::support::*;

const FIELDS: &str =
    r#""eth":1.000000000000000001,"usd":99999999999999.99,"a":[1.50,[-0,1E400]],"s":"é\n\u0001\"""#;

#[test]
fn changing_one_field_leaves_the_others_as_they_were() {
    let mut space = Space::new();
    for change in [
        "d.n++; ctx.set('d', d)",
        "ctx.set('d', { ...d, n: 1 })",
        "const { n, ...rest } = d; ctx.set('d', { n: n + 1, ...rest })",
        "ctx.set('d', Object.assign(structuredClone(d), { n: 1 }))",
        "ctx.set('d', Object.fromEntries(new Map(Object.entries(d)).set('n', 1)))",
        "if (d.usd > d.eth && d.a[0] === 1.5) d.n++; ctx.set('d', d)",
        "d.n++; d.a = [0, ...d.a].filter((it) => it).reverse().reverse(); ctx.set('d', d)",
        "Array.prototype.toJSON = function () { return this }; d.n++; ctx.set('d', d)",
    ] {
        space.put("d", &format!(r#"{{"n":0,{FIELDS}}}"#));
        space.result(&format!("const d = ctx.get('d'); {change}"));
        assert_eq!(space.doc("d"), format!(r#"{{"n":1,{FIELDS}}}"#), "{change}");
    }
}

#[test]
fn any_number_comes_back_byte_for_byte() {
    let code =
        program("ctx.set('b', ctx.get('a')); return [...ctx.list('a').map((it) => it.value), payload]");
    let space = std::cell::RefCell::new(Space::new());
    let spelt = "-?(0|[1-9][0-9]{0,22})(\\.0{0,8}[0-9]{1,18})?([eE][-+]?[0-9]{1,3})?";
    let short = "-?(0|[1-9][0-9]{0,8})\\.0{0,7}[0-9]{1,9}";
    let shortest = any::<f64>().prop_map(|number| format!("{number:?}"));
    proptest!(ProptestConfig::with_cases(5000), |(number in prop_oneof![spelt, short, shortest])| {
        let space = &mut *space.borrow_mut();
        space.put("a", &number);
        space.event.payload = json(&number);
        prop_assert_eq!(space.handle(&code).outcome.unwrap().to_string(), format!("[{number},{number}]"));
        prop_assert_eq!(space.doc("b"), number);
    });
}

#[test]
fn whatever_a_run_passes_on_keeps_its_bytes() {
    let (mut space, value) = (Space::new(), format!("{{{FIELDS}}}"));
    space.event.payload = json(&format!("[{value},2.0e3]"));
    let output = space.handle(&program(
        "const [value, delayMs] = payload, options = { replyTo: 'go', context: { ...value } };
        ctx.send('p/s', { ...value }, { ...options, delayMs });
        ctx.request('https://example.com/', { ...options, body: { ...value } })",
    ));
    let [Effect::Send { letter, delay_ms: 2000, .. }, Effect::Request(request)] = &output.effects[..] else {
        panic!("{output:?}")
    };
    assert_eq!((&letter.payload, request.body.as_deref()), (&json(&value), Some(value.as_bytes())));
    for reply_to in [&letter.reply_to, &request.reply_to] {
        assert_eq!(reply_to.as_ref().unwrap().context, Some(json(&value)));
    }
    assert_eq!(space.error("ctx.reject('no', { ...payload[0] })").data, Some(json(&value)));
    space.put("d", &value);
    assert_eq!(space.derive(&program("return { ...ctx.get('d') }")).outcome, Ok(json(&value)));
}

#[test]
fn a_number_that_is_computed_or_assigned_has_no_old_spelling() {
    let mut space = Space::new();
    space.put("d", r#"{"a":1.000000000000000001,"b":1e-400,"c":[1.50],"huge":1e400}"#);
    let computed = "const { a } = ctx.get('d');
        return [a + 0, a * 1, -(-a), a | 0, Math.floor(a), Math.round(a), Math.trunc(a), Math.ceil(a),
            Math.abs(a), Math.min(a, 2), parseInt(a), parseFloat(a), Number(a.toFixed(2)), BigInt(a)]";
    assert_eq!(space.result(computed), format!("[{}1]", "1,".repeat(13)));
    let assigned = "const d = ctx.get('d'); d.a = 1; d.b = 0; d.c[0] = 1.5; delete d.huge; return d";
    assert_eq!(space.result(assigned), r#"{"a":1,"b":0,"c":[1.5]}"#);
    assert_eq!(space.error("return ctx.get('d').huge + 1").code, InvalidValue);
}

#[test]
fn spellings_last_however_much_a_run_reads() {
    let mut space = Space::unhurried();
    let prices: Vec<_> = (0..3000).map(|n| format!("{n}.{}", "0".repeat(300))).collect();
    let text = format!(r#"{{"price":1.50,"all":[{}]}}"#, prices.join(","));
    space.put("d", &text);
    space.result("for (let i = 0; i < 80; i++) ctx.get('d').all; ctx.set('copy', { ...ctx.get('d') })");
    assert!(space.doc("copy") == text);
}

#[test]
fn raw_json_is_written_as_its_text() {
    let mut space = Space::new();
    let raw = r#"['1.10', '-12345678901234567890.5', 'null', '"\\u00e9€\\/"'].map((it) => JSON.rawJSON(it))"#;
    assert_eq!(space.result(&format!("return {raw}")), r#"[1.10,-12345678901234567890.5,null,"é€/"]"#);
    assert_eq!(space.result("return { toJSON: () => JSON.rawJSON('1e2') }"), "1e2");
    assert_eq!(space.result("return { rawJSON: '1' }"), r#"{"rawJSON":"1"}"#);
    let error = space.error(r#"return { a: JSON.rawJSON('"\\ud800"') }"#);
    assert!(error.code == InvalidValue && error.message.contains("a lone surrogate at $.a"), "{error:?}");
}
