//! What a deploy accepts and refuses.

use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidewell_model::CodeHash;
use tidewell_model::limits::SOURCE_BYTES;
use tidewell_model::program::{Code, Manifest};
use tidewell_model::run::Runner;

use crate::support::*;

#[test]
fn a_bad_source_is_refused_with_its_place() {
    for (source, words, line) in [
        ("let a = 1;\nlet b = ;", "Unexpected token", 2),
        ("let a;\r\n\r\nlet a;", "already been declared", 1),
        ("\nimport fs from 'node:fs';", "only \"tidewell\"", 2),
        ("export * from './other';", "only \"tidewell\"", 1),
        ("\n\nconst load = () => import('tidewell');", "only statically", 3),
        ("import { other } from 'tidewell'; other();", "other", 1),
        ("type T = 1;\n\n\nthrow new Error('at the top');", "at the top", 4),
        ("type T = 1;\n\nconst r = /(/;", "regular expression", 3),
        ("enum E { A }\nnamespace N { export const a = 1;\nlet b; let b }", "already been declared", 3),
        ("const a = 1;\n[a<0, 9>(a)]", "sourceURL", 2),
        ("const a = 1;\n[a<Math.PI, Infinity>(a)]", "sourceURL", 2),
        ("const a = 1;\na<0 | 9>(a)", "sourceURL", 2),
        ("function f() {\n[arguments] = [] }", "strict mode", 2),
        ("function f() {\n({ eval } = {}) }", "invalid", 2),
        ("function f() {\narguments++ }", "strict mode", 2),
        ("function f() {\nlet eval }", "strict mode", 2),
        ("\nclass eval {}", "strict mode", 2),
        ("\n(class arguments {})", "strict mode", 2),
        ("\nimport { program as eval } from 'tidewell'", "strict mode", 2),
        ("", "export default", 1),
        ("export default { handlers: {} }", "no option \"handlers\"", 1),
        ("export default { on: { a: 1 } }", "must be a function", 1),
        ("export default { derive: { 'a/b'() {} } }", "not a valid name", 1),
        ("await new Promise(() => {})", "never settles", 1),
        ("for (;;);", "CPU time", 1),
        ("new ArrayBuffer(1e8)", "64 MiB", 1),
        (&" ".repeat(SOURCE_BYTES + 1), "the limit is", 1),
    ] {
        let error = SANDBOX.compile(source).unwrap_err();
        assert!(
            error.message.contains(words) && error.line == line && !error.retryable,
            "{source:.80}: {error:?}"
        );
    }
}

/// Line 2 of `bundle` is line 10 of `lib/a (1).ts`, line 3 is line 20 of `main.ts`, and line 1 has no origin.
fn with_map(bundle: &str) -> String {
    let map = r#"{"version":3,"names":[],"sources":["lib/a (1).ts","main.ts"],"mappings":";AASA;ACUA"}"#;
    format!("{bundle}\n//# sourceMappingURL=data:application/json;base64,{}\n", STANDARD.encode(map))
}

#[test]
fn errors_in_a_bundle_name_the_files_that_it_was_made_from() {
    let code = compile(&with_map(
        "const added = (f) => [f()];\nconst fail = () => { throw new Error('no'); };\n\
         export default { on: { go() { added(fail); } } };",
    ));
    let stack = Space::new().handle(&code).outcome.unwrap_err().stack.unwrap();
    assert_eq!(stack, "    at fail (lib/a (1).ts:10:1)\n    at go (main.ts:20:1)");

    for (source, file, line) in [
        (with_map("\nthrow new Error('at the top');"), Some("lib/a (1).ts"), 10),
        (with_map("\n\nimport('x');"), Some("main.ts"), 20),
        (with_map("import('x');"), None, 1),
        ("\nthrow new Error('named');\n//# sourceURL=src/p.ts".into(), Some("src/p.ts"), 2),
        ("\n\n//# sourceMappingURL=data:application/json;base64,e30".into(), None, 3),
    ] {
        let error = SANDBOX.compile(&source).unwrap_err();
        assert_eq!((error.file.as_deref(), error.line), (file, line), "{source}: {error:?}");
    }
}

#[test]
fn typescript_that_leaves_code_behind_works() {
    let code = compile(
        "#!/usr/bin/env node
        import { type Context, program } from 'tidewell';
        import type { Shared } from './types';
        namespace Units { export const dozen = 12 }
        const enum Size { One = 1, Two }
        abstract class Base { constructor(protected readonly n: number) {} }
        class Box<T> extends Base { get total() { return this.n! * (Units.dozen as number) } }
        export default program({ on: { go: (_: Context) => new Box<Shared>(Size.Two).total } } satisfies object);",
    );
    assert_eq!(Space::new().handle(&code).outcome, Ok(json("24")));
}

/// Each result is that of `tsc`.
#[test]
fn enums_and_namespaces_give_what_tsc_gives() {
    for (declarations, value, expected) in [
        (
            "namespace L { export const n: number = 500, f = () => n } Object.assign(L, { n: 1 })",
            "L.f()",
            "1",
        ),
        (
            "namespace N { export function a() { return 1 } export const b = () => a() } N.a = () => 2",
            "N.b()",
            "1",
        ),
        ("const R = 's'; enum O { O = `${R}/o`, I = `${O}/i` }", "O", r#"{"O":"s/o","I":"s/o/i"}"#),
        ("const S = 2; enum A { A = 1 << S, B = A | 1 }", "A.B", "5"),
        ("const K = 4, x = [E.A, E['B']]; const enum E { A = K, B = A + 1 }", "x", "[4,5]"),
        ("const x = E.A; export const enum E { A = 'a' }", "x", r#""a""#),
        ("import Y = N.E; const x = Y.A; namespace N { export const enum E { A = 3 } }", "x", "3"),
        ("enum E { A = 1 } (E as any).A = 2", "E.A", "2"),
        ("namespace N { export let { a } = { a: 1 }; ({ a } = { a: 2 }) }", "N.a", "2"),
        ("namespace N { export enum E { A = 1 } } namespace N { export enum E { B = A + 1 } }", "N.E.B", "2"),
        (
            "enum E { A } namespace N { export enum E { A = 2 } } namespace N { export enum F { X = E.A } }",
            "N.F.X",
            "2",
        ),
        (r"enum E { A = '\ud800', B = A + 'x' }", "E.B.charCodeAt(0)", "55296"),
        ("declare namespace N { let z: number } namespace N { export const a = 1 }", "N", r#"{"a":1}"#),
        (
            "namespace N { export function N() {} export class Error {} }",
            "[N.N.name, N.Error.name]",
            r#"["N","Error"]"#,
        ),
        ("namespace A.B { export const b = 1, o = () => ({ B }) }", "A.B.o().B.b", "1"),
        ("namespace N { let f: any; (f) = () => {}; export const n = f.name }", "N.n", r#""""#),
        ("const a = 1; namespace N { export const r = [(a < a), (a > (null ?? 0))] }", "N.r", "[false,true]"),
        (
            "namespace N { export class C { y = 2; constructor(public x = 1) {} } }",
            "new N.C()",
            r#"{"x":1,"y":2}"#,
        ),
        ("namespace N { export const t = String.raw`</script>\\u{` }", "N.t", r#""</script>\\u{""#),
        ("namespace N { export type T = 1 } namespace N { export const a = 1 } export { N }", "N.a", "1"),
    ] {
        let source = format!("{declarations};\nexport default {{ on: {{ go: () => ({value}) }} }}");
        let code = SANDBOX.compile(&source).unwrap_or_else(|error| panic!("{source}: {error}"));
        assert_eq!(Space::new().handle(&Arc::new(code)).outcome, Ok(json(expected)), "{source}");
    }
}

/// As an earlier release left it, with other JavaScript than this one makes of the source.
fn compiled_earlier(source: &str) -> Arc<Code> {
    let javascript = "export default { on: { go: () => 'old' } };\n".to_owned();
    let (hash, source) = (CodeHash::of(source), source.to_owned());
    Arc::new(Code { hash, source, javascript, source_map: String::new(), manifest: Manifest::default() })
}

#[test]
fn what_an_earlier_release_compiled_is_compiled_again() {
    let source = "namespace Sum { export let total = 0; export const add = (n: number) => total += n }
        export default { on: { go(_, fails) { Sum.add(5); if (fails) throw new Error('no'); return Sum.total } } }";
    let (mut space, code) = (Space::new(), compiled_earlier(source));
    assert_eq!(space.handle(&code).outcome, Ok(json("5")));
    space.event.payload = json("true");
    assert!(space.handle(&code).outcome.unwrap_err().stack.unwrap().contains("program.ts:2:"));
}

/// The command had lowered `namespace Limits { export const most = 500; export const allows = (n) => n <= most }`,
/// whose function must see a replaced `most`. All that is stored is JavaScript which says otherwise.
#[test]
fn known_issue_a_bundle_from_before_0_6_keeps_its_miscompiled_namespaces() {
    let bundle = "var Limits;
        ((it) => { const most = it.most = 500; it.allows = (n) => n <= most })(Limits || (Limits = {}));
        export default { on: { go: () => (Limits.most = 100, Limits.allows(300)) } }";
    assert_eq!(Space::new().handle(&compiled_earlier(bundle)).outcome, Ok(json("true")));
}

#[test]
fn what_the_third_edition_compiled_is_compiled_again() {
    let mut code = Code::clone(&compiled_earlier("export default { on: { go: () => 'new' } }"));
    code.javascript += "//# edition=3\n";
    assert_eq!(Space::new().handle(&Arc::new(code)).outcome, Ok(json(r#""new""#)));
}

#[test]
fn a_deployed_program_that_a_deploy_would_now_refuse_keeps_running() {
    let ambiguous = "const same = (it) => it; export default { on: { go: () => same<1 | 2>(2) } }";
    let unsupported = "import fs from 'node:fs'; export default {}";
    for (source, result) in [(ambiguous, "2"), (unsupported, r#""old""#)] {
        SANDBOX.compile(source).unwrap_err();
        let (mut space, code) = (Space::new(), compiled_earlier(source));
        assert_eq!(space.handle(&code).outcome, Ok(json(result)));

        // The cache hands out code without its source, and may have dropped the module by the next run.
        let handed_out = Code::clone(&space.runner.known_code(&code.hash).unwrap());
        let uncached = Code { hash: CodeHash::of(&format!("{source};")), ..handed_out };
        assert_eq!(space.handle(&Arc::new(uncached)).outcome, Ok(json(result)));
    }
}

#[test]
fn numbers_as_the_type_of_a_read_are_no_comparison() {
    let mut space = Space::new();
    space.put("level", "2");
    let reads =
        "return [ctx.get<1 | 2 | 3>('level'), ctx.getMany<0 | 2>(['level']), ctx.list<0 | 2>('l').length]";
    assert_eq!(space.result(reads), "[2,[2],1]");
}

#[test]
fn javascript_is_not_read_as_typescript() {
    let source = |value: &str| {
        format!(
            "const x = 5, lo = 1, hi = 3, o = {{ lo }};\nexport default {{ on: {{ go: () => {value} }} }};"
        )
    };
    let result = |source: String| Space::new().handle(&compile(&source)).outcome.unwrap().to_string();
    for ending in ["", "\n//# sourceURL=a.js"] {
        for value in ["[x<lo, x>(hi-1)]", "[x<o.lo, 9>(hi)]", "[!x, x ? (true) : y => 0]"] {
            assert_eq!(result(source(value) + ending), "[false,true]", "{value}{ending}");
        }
    }
    let literals = source("[x<0, 9>(hi)]");
    for named in [with_map(&literals), format!("{literals}\n//# sourceURL=src/a.mjs")] {
        assert_eq!(result(named), "[false,true]");
    }
    let error = SANDBOX.compile("let a;\nlet b: number;\n//# sourceURL=a.js").unwrap_err();
    assert_eq!(error.line, 2);
}

#[test]
fn typescript_that_would_also_parse_as_javascript_stays_typescript() {
    let source = "import { Context, program } from 'tidewell';
        class Box {}
        const same = (it) => it;
        export default program({ on: { go: () => [same<number>(1), same<Box>(2), same<Date>(3), same<'a' | 'b'>(4), same<string, 1>(5)] } });";
    assert_eq!(Space::new().handle(&compile(source)).outcome, Ok(json("[1,2,3,4,5]")));
}

#[test]
fn a_tag_gets_a_template_as_it_was_written() {
    let body = "const tag = (it) => [it, it.raw];
        return [String.raw`</script>${'</script>\\u0100'}<\\/script>ā</ScRiPt`, tag`a\r\n</script>`]";
    let expected = r#"["</script></script>Ā<\\/script>ā</ScRiPt",[["a\n</script>"],["a\n</script>"]]]"#;
    assert_eq!(Space::new().result(body), expected);
}

#[test]
fn nesting_is_limited_to_256_but_long_chains_are_not_nesting() {
    let nested = |depth| format!("const a = {}{}; export default {{}}", "[".repeat(depth), "]".repeat(depth));
    compile(&nested(256));
    let error = SANDBOX.compile(&nested(257)).unwrap_err();
    assert!(error.message.contains("256") && error.column == 267, "{error:?}");
    let chains = format!(
        "if (!ctx) {{}} {} return ''{}{}",
        "else if (!ctx) {}".repeat(400),
        ".trim()".repeat(400),
        "+1".repeat(400)
    );
    assert_eq!(Space::new().result(&chains).len(), 402);
}

#[test]
fn no_way_to_nest_takes_the_process_down() {
    let openers = [
        "[",
        "(",
        "{",
        "x={a:",
        "!",
        "- ",
        "await ",
        "new ",
        "a=>",
        "a=",
        "a?a:",
        "a.",
        "1+",
        "a**",
        "a:",
        "if(a)",
        "`${",
        "f(",
        "a<",
        "<T>",
        "(a=",
        "async(",
        "a?(a):",
        "a as ",
        "class a extends ",
        "function f(){",
    ];
    let types = ["A<", "()=>", "keyof ", "A extends A?A:"];
    let starts =
        openers.map(|opener| ("", opener)).into_iter().chain(types.map(|opener| ("type T=", opener)));
    for (start, opener) in starts.chain([("/", "(")]) {
        let source = format!("{start}{}a", opener.repeat((1 << 20) / opener.len()));
        let error = SANDBOX.compile(&source).unwrap_err();
        assert!(!error.retryable, "{opener}: {error:?}");
    }
    assert_eq!(Space::new().result("return 1"), "1");
}

#[test]
fn a_large_source_compiles() {
    let functions: String = (0..9000)
        .map(|n| format!("function f{n}(a: number) {{ return [a, {n}].map((x) => x + 1) }}\n"))
        .collect();
    let code = compile(&format!("{functions} export default {{ on: {{ go: () => f8999(1) }} }}"));
    assert_eq!(Space::new().handle(&code).outcome, Ok(json("[2,9000]")));
}

/// From 64 on, the engine finds a module's names through an index.
#[test]
fn each_of_many_top_level_names_means_what_it_would_among_few() {
    let declare = |n: u32| match n % 4 {
        0 => format!("export const v{n} = () => {n};"),
        1 => format!("var v{n} = () => -1; var v{n} = () => {n};"),
        2 => format!("function v{n}() {{ return {n} }} export {{ v{n} as 'name {n}' }};"),
        _ => format!("class C{n} {{ static n = {n} }} {{ let v{n} = 0 }} let v{n} = () => C{n}.n;"),
    };
    let (names, calls): (String, String) = (0..400).map(|n| (declare(n), format!("v{n}(),"))).unzip();
    let evaluated: String = (0..100).map(|n| format!("var e{n} = {n};")).collect();
    let go = format!("[{calls} eval('{evaluated} e99 + v301()'), (0, eval)('{evaluated} e98'), typeof v400]");
    let code =
        compile(&format!("{names} export {{ v0 as '0' }}; export default {{ on: {{ go: () => {go} }} }}"));
    let numbers: String = (0..400).map(|n| format!("{n},")).collect();
    assert_eq!(Space::new().handle(&code).outcome, Ok(json(&format!("[{numbers}400,98,\"undefined\"]"))));
    let error = Space::new().error(&format!("(0, eval)('{evaluated} let e70')"));
    assert!(error.message.contains("redefinition"), "{error:?}");
}
