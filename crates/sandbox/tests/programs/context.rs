//! `ctx`, and the globals.

use tidewell_model::EventErrorCode::{self, *};
use tidewell_model::event::{LogLevel, ReplyTo, Source};
use tidewell_model::outbox::{Effect, HttpRequest, Letter, MaybeSecret};
use tidewell_model::program::Code;
use tidewell_model::run::Runner;
use tidewell_model::{DocId, EventError};

use crate::support::*;

const COUNTER: &str = r#"import { program } from "tidewell";

interface Add { by: number }
enum Step { Small = 1 }

export default program({
  on: {
    add(ctx, { by }: Add) {
      const counter = ctx.get(ctx.config.doc) ?? { count: 0 };
      counter.count += by * Step.Small;
      ctx.set(ctx.config.doc, counter);
      if (counter.count % 2 === 0) ctx.send("ops/inbox/notify", { count: counter.count });
      return counter.count;
    },
  },
  derive: { it: (ctx) => (ctx.get(ctx.config.doc)?.count ?? 0) % 2 === 0 },
  onChange: { "tasks/": (ctx, { id, after }) => [ctx.event.source.kind, id, after] },
});
"#;

#[test]
fn a_counter_counts_sends_and_derives() {
    let code = compile(COUNTER);
    assert_eq!((&code.manifest.streams, &code.manifest.derived), (&vec![name("add")], &vec![name("it")]));
    let mut space = Space::new();
    (space.event.stream, space.event.payload) = ("add".into(), json(r#"{"by":3}"#));
    assert_eq!(space.handle(&code).outcome, Ok(json("3")));
    assert_eq!(space.derive(&code).outcome, Ok(json("false")));
    let letter = Letter {
        tenant: None,
        program: name("inbox"),
        stream: name("notify"),
        payload: json(r#"{"count":6}"#),
        reply_to: None,
    };
    assert_eq!(
        space.handle(&code).effects,
        [Effect::Send { target: name("ops"), letter, delay_ms: 0, key: None }]
    );
    assert_eq!(space.doc("count"), r#"{"count":6}"#);
}

#[test]
fn a_change_runs_the_handler_of_its_prefix_and_nothing_else_does() {
    let code = compile(COUNTER);
    assert_eq!(code.manifest.triggers, ["tasks/"]);
    let mut space = Space::new();
    (space.event.stream, space.event.payload) = ("tasks/".into(), json(r#"{"id":"tasks/1","after":2}"#));
    assert_eq!(space.handle(&code).outcome.unwrap_err().code, NoHandler);
    space.event.source = Source::Change;
    assert_eq!(space.handle(&code).outcome, Ok(json(r#"["change","tasks/1",2]"#)));
    for missing in ["add", "constructor", "__proto__"] {
        space.event.stream = missing.into();
        assert_eq!(space.handle(&code).outcome.unwrap_err().code, NoHandler);
    }
}

#[test]
fn a_handler_knows_where_and_why_it_runs() {
    assert_eq!(
        Space::new()
            .result("const { space, program, config, event } = ctx; return [space, program, config, event]"),
        r#"["acme","main",{"doc":"count"},{"id":"acme~5","key":"k1","stream":"go","seq":5,"acceptedAt":1700000000123,"attempt":1,"source":{"kind":"user","user":"ann"},"cause":{"root":"acme~5","user":"ann"}}]"#
    );
}

#[test]
fn a_time_that_an_earlier_release_stored_in_a_dispute_fails_only_a_run_that_reads_it() {
    let mut space = Space::new();
    space.event.doubt.later = 5_000;
    assert_eq!(space.result("return ctx.event.seq"), "5");
    for body in ["try { return Date.now() } catch {}", "return ctx.event.acceptedAt"] {
        assert!(space.error(body).message.contains("while clocks disagreed"), "{body}");
    }
}

#[test]
fn reads_see_the_runs_own_writes_as_private_copies() {
    let mut space = Space::new();
    for (id, value) in [("t/1", "1"), ("t/2", "[2]"), ("t/3", "3"), ("u", "null")] {
        space.put(id, value);
    }
    let body = "ctx.get('t/2').push(9); ctx.delete('t/1'); const v = [4]; ctx.set('t/4', v); v.push(5);
        return [ctx.getMany(['t/1', 't/2', 'u']).map(String), ctx.list('t/'), ctx.list('t/', { limit: 0 }),
            ctx.list('t/', { after: 't/4', limit: 1, reverse: true })]";
    assert_eq!(
        space.result(body),
        r#"[["undefined","2","null"],[{"id":"t/2","value":[2]},{"id":"t/3","value":3},{"id":"t/4","value":[4]}],[],[{"id":"t/3","value":3}]]"#
    );
}

#[test]
fn a_derived_values_error_can_be_caught_but_a_failed_load_cannot() {
    let mut space = Space::new();
    let mut hold = |id, code: EventErrorCode| {
        space.docs.values.insert(DocId::new(id).unwrap(), Err(Box::new(EventError::new(code, "it broke"))))
    };
    hold("@p/threw", HandlerThrew);
    hold("@p/unread", LoadFailed);
    let caught = space.result("try { ctx.get('@p/threw') } catch (e) { return [e.message, e.code, e.id] }");
    assert_eq!(caught, r#"["it broke","handler_threw","@p/threw"]"#);
    assert_eq!(space.error("ctx.getMany(['a', '@p/threw'])").message, "it broke");
    assert_eq!(space.error("try { ctx.get('@p/unread') } finally { return 1 }").code, LoadFailed);
}

#[test]
fn effects_carry_their_options_in_order() {
    let body = "ctx.send('p/s', undefined, { delayMs: 1.5, key: 'k', replyTo: 'go', context: null });
        ctx.cancel('k');
        ctx.request(ctx.secret('hook'), { headers: { authorization: ctx.secret('token'), n: 1 }, body: { a: 1 } })";
    let reply_to = Some(ReplyTo { stream: name("go"), context: Some(json("null")) });
    let letter =
        Letter { tenant: None, program: name("p"), stream: name("s"), payload: json("null"), reply_to };
    let request = HttpRequest {
        url: MaybeSecret::Secret(name("hook")),
        method: "POST".into(),
        headers: vec![
            ("authorization".into(), MaybeSecret::Secret(name("token"))),
            ("n".into(), MaybeSecret::Plain("1".into())),
            ("content-type".into(), MaybeSecret::Plain("application/json".into())),
        ],
        body: Some(r#"{"a":1}"#.into()),
        timeout: 120_000,
        reply_to: None,
        is_confined: false,
        sign: None,
        policy: None,
    };
    assert_eq!(
        Space::new().handle(&program(body)).effects,
        [
            Effect::Send { target: name("acme"), letter, delay_ms: 2, key: Some("k".into()) },
            Effect::Cancel { key: "k".into() },
            Effect::Request(Box::new(request)),
        ]
    );
}

#[test]
fn a_run_takes_back_its_own_send_that_has_no_delay() {
    let body = "const send = (n, key) => ctx.send('p/s', n, { delayMs: 0, key });
        send(1, 'a'); send(2); send(3, 'b'); send(4, 'c'); ctx.cancel('a'); send(5, 'b'); send(6);
        send(7, 'd'); ctx.send('p/s', 8, { delayMs: 9, key: 'd' }); ctx.cancel('e'); send(9, 'e')";
    let effects = Space::new().handle(&program(body)).effects;
    let sent = effects.iter().filter_map(|effect| match effect {
        Effect::Send { letter, .. } => Some(letter.payload.to_string()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sent), ["2", "4", "5", "6", "8", "9"]);
    assert!(effects.contains(&Effect::Cancel { key: "a".into() }), "an earlier run's send may have that key");
}

#[test]
fn a_misuse_throws_and_says_what_is_wrong() {
    let mut space = Space::new();
    for (body, words) in [
        ("ctx.get(42)", "must be a string"),
        ("ctx.get('')", "1 to 512 bytes"),
        ("ctx.getMany('a')", "must be an array"),
        ("ctx.set('@p/x', 1)", "cannot be written"),
        ("ctx.list('a', { limit: -1 })", "`limit`"),
        ("ctx.send('nowhere', 1)", "program/stream"),
        ("ctx.send('a/b/c/d', 1)", "not a valid name"),
        ("ctx.send('p/s', 1, { delay: 5 })", "no option \"delay\""),
        ("ctx.send('p/s', 1, { delayMs: NaN })", "`delayMs`"),
        ("ctx.send('p/s', 1, { replyTo: 'other' })", "a stream of this program"),
        ("ctx.request('file:///x')", "must start with"),
        ("ctx.request(['token'])", "must be a string"),
        ("ctx.request('http://a.test', { headers: { a: 'b\\r\\nc: d' } })", "control character"),
        ("ctx.request('http://a.test', { headers: { Host: 'b' } })", "set by the system"),
        ("ctx.request('http://a.test', { method: 'GET /' })", "`method`"),
        ("ctx.request('http://a.test', { body: '', bodyBase64: '' })", "not both"),
        ("ctx.request('http://a.test', { bodyBase64: 'data:a/b;base64,AA==' })", "must be Base64"),
        ("ctx.request('http://a.test', { bodyBase64: new Uint8Array(2) })", "`bodyBase64` must be a string"),
        ("ctx.request('http://a.test', { timeoutMs: 0 })", "from 1 to 600000"),
        ("ctx.request('http://a.test', { timeoutMs: 600001 })", "from 1 to 600000"),
        ("ctx.request('http://a.test', { timeoutMs: '5s' })", "from 1 to 600000"),
        ("ctx.request(`http://a.test/${ctx.secret('s')}`)", "whole URL"),
        ("ctx.set('a', [ctx.secret('s')])", "whole URL"),
    ] {
        let error = space.error(body);
        assert!(error.code == HandlerThrew && error.message.contains(words), "{body}: {error:?}");
    }
}

#[test]
fn a_rejection_ends_the_run_at_once() {
    let mut space = Space::new();
    let error =
        space.error("ctx.send('p/s'); try { ctx.reject('full', { max: 3 }) } finally { ctx.set('a', 1) }");
    assert_eq!(
        (error.code, error.reason, error.data),
        (Rejected, Some("full".into()), Some(json(r#"{"max":3}"#)))
    );
    assert!(space.docs.values.is_empty());
}

#[test]
fn async_handlers_finish_and_no_rejection_is_lost() {
    let mut space = Space::new();
    let body =
        "return (async () => { await null; ctx.set('a', 1); return await Promise.all([ctx.get('a')]) })()";
    assert_eq!(space.result(body), "[1]");
    assert_eq!(space.result("return Promise.reject(new Error('no')).catch(() => 2)"), "2");
    assert_eq!(space.error("return (async () => { await 1; throw new Error('late') })()").message, "late");
    assert_eq!(space.error("[1].forEach(async () => { throw new Error('aside') })").message, "aside");
    assert!(space.error("return new Promise(() => {})").message.contains("never settles"));
}

#[test]
fn time_and_chance_follow_from_the_event() {
    let mut space = Space::new();
    let clock = "return [Date.now(), new Date(), new Date().getHours(), new Date(0) instanceof Date, performance.timeOrigin + performance.now()]";
    assert_eq!(space.result(clock), r#"[1700000000123,"2023-11-14T22:13:20.123Z",22,true,1700000000123]"#);
    let chance = "const all = Array.from({ length: 100 }, Math.random);
        if (new Set(all).size < 100 || all.some((x) => x < 0 || x >= 1)) throw all;
        if (!/^.{8}-.{4}-4.{3}-[89ab].{3}-.{12}$/.test(crypto.randomUUID())) throw 'not version 4';
        return [all[0], crypto.randomUUID()]";
    let first = space.result(chance);
    assert_eq!(Space::new().result(chance), first);
    space.event.id = "acme~6".parse().unwrap();
    assert_ne!(space.result(chance), first);
}

#[test]
fn a_derived_value_has_no_time_chance_event_or_output() {
    let mut space = Space::new();
    let uses = "Date.now(); new Date(); Date(); new (new Date(0).constructor); Math.random(); crypto.randomUUID(); \
        ctx.event; ctx.set('a', 1); ctx.delete('a'); ctx.send('p/s'); ctx.cancel('k'); ctx.reject('no'); \
        ctx.request('http://a.test')";
    for body in uses.split("; ") {
        let error = space.derive(&program(body)).outcome.unwrap_err();
        assert!(error.message.contains("only in a handler"), "{body}: {error:?}");
    }
    assert_eq!(space.derive(&program("return new Date(5).getTime()")).outcome, Ok(json("5")));
}

#[test]
fn logs_show_values_and_are_bounded() {
    let mut space = Space::new();
    let logs = space
        .handle(&program("const o = { n: 5n }; console.warn('a', 1, [o, 'x'], new Error('e')); throw 1"))
        .logs;
    assert_eq!((logs[0].level, logs[0].text.as_str()), (LogLevel::Warn, r#"a 1 [{"n":5n},"x"] Error: e"#));
    let output = space
        .handle(&program("const o = {}; o.o = o; for (let i = 0; i < 999; i++) console.log(o, '\\ud800')"));
    assert_eq!((output.outcome, output.logs.len()), (Ok(json("null")), 257));
    let logs = space.handle(&program("for (let i = 0; i < 20; i++) console.log('é'.repeat(9999))")).logs;
    assert!(logs.iter().map(|line| line.text.len()).sum::<usize>() < 66 << 10);
    assert!(logs.last().unwrap().text.contains("dropped"));
}

#[test]
fn errors_point_at_the_sources_own_lines() {
    let source = "\u{feff}type A = {\r\n  a: 1;\r\n};\r\n\r\nfunction inner(n: number) {\r\n  // why\r\n  if (n) throw new RangeError('bad');\r\n}\r\n\
        export default { on: { go(ctx, n) {\r\n  inner(n);\r\n  ctx.set('ééééééééééééé',\r\n    NaN);\r\n} } };";
    let (code, mut space) = (compile(source), Space::new());
    let stack = space.handle(&code).outcome.unwrap_err().stack.unwrap();
    assert!(stack.contains("at go (program.ts:12:"), "{stack}");
    space.event.payload = json("1");
    let error = space.handle(&code).outcome.unwrap_err();
    assert_eq!(error.message, "RangeError: bad");
    let lines: Vec<_> =
        error.stack.as_ref().unwrap().lines().map(|frame| frame.rsplit_once(':').unwrap().0).collect();
    assert_eq!(lines, ["    at inner (program.ts:7", "    at go (program.ts:10"]);
}

#[test]
fn a_line_separator_in_a_template_counts_as_a_line_of_the_source() {
    let code =
        compile("export default { on: { go() { const text = `a\u{2028}b`;\nthrow new Error(text);\n} } };");
    let stack = Space::new().handle(&code).outcome.unwrap_err().stack.unwrap();
    assert!(stack.contains("at go (program.ts:3:"), "{stack}");
}

#[test]
fn structured_clone_copies_deeply_and_keeps_cycles() {
    let body = "const a = { at: new Date(5), m: new Map([[1, new Set([2])]]), list: [1] }; a.self = a;
        const b = structuredClone(a); a.list.push(2); a.m.get(1).clear();
        return [b.self === b, b.at.getTime(), [...b.m.get(1)], b.list]";
    assert_eq!(Space::new().result(body), "[true,5,[2],[1]]");
}

#[test]
fn the_constants_of_ctx_are_stable_and_cannot_be_replaced() {
    let mut space = Space::new();
    assert_eq!(space.result("return ctx.config === ctx.config && { ...ctx }.space === ctx.space;"), "true");
    assert_eq!(space.result("ctx.set('all', ctx); return ctx.get('all').program === ctx.program;"), "true");
    assert_eq!(space.error("ctx.config = 1;").code, HandlerThrew);
}

#[test]
fn only_a_sections_own_functions_are_handlers() {
    let (mut space, code) = (Space::new(), compile("export default { on: { ['__proto__']: () => 7 } };"));
    space.event.stream = "__proto__".into();
    assert_eq!(space.handle(&code).outcome, Ok(json("7")));
    space.event.stream = "toString".into();
    assert_eq!(space.handle(&code).outcome.unwrap_err().code, NoHandler);
}

#[test]
fn code_that_one_runner_has_run_is_known_to_the_others_with_its_manifest() {
    let (code, other) = (program("return 'known to all';"), SANDBOX.runner());
    assert_eq!(other.known_code(&code.hash), None);
    Space::new().handle(&code);
    let without_source = Code { source: String::new(), ..(*code).clone() };
    assert_eq!(other.known_code(&code.hash).as_deref(), Some(&without_source));
}

#[test]
fn prepared_code_is_known_to_all_runners_and_its_top_level_still_sees_each_event() {
    let code = compile("const at = Date.now(); export default { on: { go: () => at === Date.now() } }");
    SANDBOX.runner().prepare(&code);
    let mut space = Space::new();
    assert!(space.runner.known_code(&code.hash).is_some());
    assert_eq!(space.handle(&code).outcome, Ok(json("true")));
}
