//! `Intl`, `URL`, the text codecs and random bytes.

use tidewell_model::{EventErrorCode, Json};

use crate::support::{Space, compile, program};

/// Each line is an expression and what Node 20 made of it. See `globals/record.mjs`.
fn agrees_with_node(file: &str) {
    let answer = program(
        "try { return JSON.stringify(new Function('d', `return ${payload}`)(new Date('2027-01-06T14:05:07.089Z'))) }
         catch (error) { return error.name }",
    );
    let path = format!("{}/tests/programs/globals/{file}.txt", env!("CARGO_MANIFEST_DIR"));
    let (cases, mut space) = (std::fs::read_to_string(path).unwrap(), Space::new());
    let wrong = cases.lines().filter(|line| !line.is_empty()).filter_map(|line| {
        let (expression, expected) = line.split_once("  =>  ").expect(line);
        space.event.payload = Json::of(&expression);
        let got = match space.handle(&answer).outcome {
            Ok(text) => serde_json::from_str(&text.to_string()).unwrap_or_default(),
            Err(error) => error.message,
        };
        (got != expected).then(|| format!("{expression}\t{expected}\t{got}\n"))
    });
    let wrong = String::from_iter(wrong);
    assert!(wrong.is_empty(), "expressions, Node's answers and ours:\n{wrong}");
}

#[test]
fn dates_are_as_in_node() {
    agrees_with_node("dates");
}

#[test]
fn numbers_are_as_in_node() {
    agrees_with_node("numbers");
}

#[test]
fn collation_and_phrases_are_as_in_node() {
    agrees_with_node("words");
}

#[test]
fn urls_are_as_in_node() {
    agrees_with_node("urls");
}

#[test]
fn two_dots_remove_a_segment_like_a_drive_from_a_web_url() {
    agrees_with_node("drives");
}

#[test]
fn urls_without_a_host_are_as_in_node() {
    agrees_with_node("hostless");
}

#[test]
fn bytes_are_as_in_node() {
    agrees_with_node("bytes");
}

#[test]
fn what_is_newer_than_node_20_follows_the_standard() {
    let body = "const d = new Date(0);
        return [d.toLocaleTimeString('en', { hour12: false }), d.toLocaleTimeString('en-GB', { timeZone: '+05:30' }),
            URL.parse('nowhere'), new Intl.NumberFormat('en', { roundingMode: 'halfEven' }).resolvedOptions().roundingMode]";
    assert_eq!(Space::new().result(body), r#"["00:00:00","05:30:00",null,"halfEven"]"#);
}

/// Node's answers depend on its version of CLDR.
#[test]
fn a_date_in_isos_calendar_starts_with_its_year_unless_it_has_words() {
    let body = "return [['en'], ['de', { dateStyle: 'short' }], ['de', { dateStyle: 'long' }]]
        .map(([locale, more]) => new Date(18e11).toLocaleString(locale, { calendar: 'iso8601', ...more }))";
    assert_eq!(Space::new().result(body), r#"["2027-01-15, 8:00:00 AM","2027-01-15","15. Januar 2027"]"#);
}

#[test]
fn what_is_unsupported_throws() {
    for call in [
        "d.toLocaleDateString('th')",
        "d.toLocaleDateString('en-u-ca-hebrew')",
        "d.toLocaleTimeString('en', { hourCycle: 'h24' })",
        "d.toLocaleTimeString('en', { hour: 'numeric', dayPeriod: 'long' })",
        "d.toLocaleDateString('en', { year: 'numeric', day: 'numeric' })",
        "new Date(8e15).toLocaleString()",
        "new Intl.DateTimeFormat().formatRange(d, d)",
        "(1).toLocaleString('en', { notation: 'scientific' })",
        "(1).toLocaleString('en', { style: 'unit', unit: 'mile-per-hour' })",
        "(1).toLocaleString('en', { numberingSystem: 'roman' })",
        "(10n ** 20000n).toLocaleString()",
        "new Intl.Collator('de', { usage: 'search' })",
        "new Intl.Collator('en', { collation: 'phonebk' })",
    ] {
        let error = Space::new().error(&format!("const d = new Date(0); return {call}"));
        assert!(error.message.starts_with("RangeError: Intl does not support"), "{call}: {error:?}");
        assert!(error.stack.is_some_and(|stack| stack.contains("program.ts:1")), "{call}");
    }
}

#[test]
fn random_bytes_follow_from_the_event_and_a_derived_value_has_none() {
    let (mut space, draw) = (Space::new(), "return [...crypto.getRandomValues(new Uint32Array(4))]");
    let first = space.result(draw);
    assert_eq!(space.result(draw), first);
    space.event.id = tidewell_model::event::EventId::Local {
        space: space.name.clone(),
        seq: 6,
        leadership: Default::default(),
    };
    assert_ne!(space.result(draw), first);

    for body in [draw, "return new Intl.DateTimeFormat().format()"] {
        let error = space.derive(&program(body)).outcome.unwrap_err();
        assert!(error.message.contains("only in a handler"), "{error:?}");
    }
    let pure = program("return new Date(0).toLocaleDateString('sv') + new URL('http://a/b').pathname");
    assert_eq!(space.derive(&pure).outcome.unwrap().to_string(), r#""1970-01-01/b""#);
}

#[test]
fn what_a_module_makes_as_it_is_evaluated_serves_each_run() {
    for (rest, expected) in [
        ("", r#"["1.234,5","�"]"#),
        ("decoder.decode(Uint8Array.of(0xc3), { stream: true });", r#"["1.234,5","é"]"#),
    ] {
        let code = compile(&format!(
            "const format = new Intl.NumberFormat('de'), decoder = new TextDecoder(); {rest}
             export default {{ on: {{ go: () => [format.format(1234.5), decoder.decode(Uint8Array.of(0xa9))] }} }};"
        ));
        let mut space = Space::new();
        for _ in 0..3 {
            assert_eq!(space.handle(&code).outcome.unwrap().to_string(), expected);
        }
    }
}

#[test]
fn the_hosts_work_is_within_the_runs_limits() {
    for (body, limit) in [
        ("const a = 'é'.repeat(100000); for (;;) (a + 'a').localeCompare('É' + a)", "CPU time"),
        ("for (let i = 0; ; i++) (1).toLocaleString('en-x-' + i)", "CPU time"),
        ("const all = [], url = 'a:' + 'b'.repeat(200000); for (;;) all.push(new URL(url))", "memory"),
        ("new URL('a:' + 'b'.repeat(300000))", "bytes of text"),
        ("new URL('http://' + '中.'.repeat(2000))", "host"),
        ("new URL('http://a').host = '%E4%B8%AD.'.repeat(2000) + ':80'", "host"),
        ("'\\u0f71'.repeat(1000).localeCompare('a')", "combining marks"),
        ("for (;;) new TextDecoder().decode(Uint8Array.of(0xc3), { stream: true })", "decoders"),
    ] {
        let mut space = if limit == "CPU time" { Space::new() } else { Space::unhurried() };
        let error = space.error(&format!("try {{ {body} }} catch {{}}"));
        assert_eq!(error.code, EventErrorCode::LimitExceeded, "{body}");
        assert!(error.message.contains(limit), "{body}: {error:?}");
    }
}
