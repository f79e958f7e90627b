//! Programs of several files, which the command bundles.

use std::process::Command;

use serde_json::{Value, json};

use crate::shell::Shell;
use crate::support::{assert_contains, source, stderr, stdout};

fn shell_with_esbuild() -> Shell {
    let shell = Shell::new();
    let packages = concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules");
    std::os::unix::fs::symlink(packages, shell.folder.path().join("node_modules")).unwrap();
    shell
}

#[test]
fn a_file_that_is_imported_as_bytes_may_hold_any() {
    let shell = shell_with_esbuild();
    let (import, program) =
        ("import table from './table.bin' with { type: 'bytes' };", source("on: { go: () => table.join() }"));
    shell.write("table.bin", b"\xc3\x00\xfe\x80");
    shell.write("p.ts", format!("{import}\n{program}"));
    shell.prints("deploy p.ts");
    assert_contains(shell.prints("post p/go"), "195,0,254,128");

    shell.write("table.txt", b"\xc3\x00\xfe\x80");
    let as_both = "import a from './table.txt' with { type: 'bytes' }; import table from './table.txt';";
    shell.write("p.ts", format!("{as_both}\nconsole.log(a);\n{program}"));
    assert_contains(stderr(&shell.run("deploy p.ts")), "table.txt, line 1: this is not UTF-8");
}

#[test]
fn a_file_whose_only_import_is_a_call_is_bundled() {
    let shell = shell_with_esbuild();
    shell.write("word.ts", "export const word = 'found';");
    shell.write("p.ts", source("on: { go: async () => (await import('./word')).word }"));
    shell.prints("deploy p.ts");
    assert_contains(shell.prints("post p/go"), "found");
}

#[test]
fn an_imported_file_that_is_not_utf_8_is_refused() {
    let shell = shell_with_esbuild();
    shell.write("p.ts", format!("import word from './word.json';\n{}", source("on: { go: () => word }")));
    shell.write("word.json", b"\n\"caf\xe9\"");
    assert_contains(stderr(&shell.run("deploy p.ts")), "word.json, line 2: this is not UTF-8");
    shell.write("word.json", "\"café\"");
    shell.prints("deploy p.ts");
    assert_contains(shell.prints("post p/go"), "café");
}

#[test]
fn an_imported_text_is_checked_whatever_its_mark_or_suffix() {
    let shell = shell_with_esbuild();
    for (import, bytes) in [("./mail.txt", &b"\xff\xfeh\0i\0"[..]), ("./mail.txt?raw", b"caf\xe9")] {
        shell.write("mail.txt", bytes);
        shell.write("p.ts", format!("import mail from '{import}';\n{}", source("on: { go: () => mail }")));
        assert_contains(stderr(&shell.run("deploy p.ts")), "mail.txt, line 1: this is not UTF-8");
    }
    shell.write("mail.txt", "\u{feff}café");
    shell.prints("deploy p.ts");
    assert_contains(shell.prints("post p/go"), "\"café\"");
}

#[test]
fn a_bundle_keeps_names_and_enums_and_the_lines_of_their_files() {
    let shell = shell_with_esbuild();
    shell.write("first.ts", "export const FIRST = 100; export type Id = string;");
    let status = "import { FIRST, Id } from './first';\ntype Other = Id;\n
        export enum Status { Open = FIRST, Paid }
        export function fail() { throw new Error('no') }
        export const unused = () => <b />;";
    shell.write("the status.tsx", status);
    let paid = "class Paid { static make() { return new Paid() } }";
    let program = source("on: { go: () => [Status.Paid, Paid.make().constructor.name], fail }");
    shell.write("p.ts", format!("import {{ Status, fail }} from './the status';\n{paid}\n{program}"));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([101, "Paid"]));
    assert_contains(stderr(&shell.run("post p/fail")), "status.tsx:5:");
}

#[test]
fn a_namespace_does_not_change_what_tsconfig_decides() {
    let shell = shell_with_esbuild();
    shell.write("ran.ts", "export const ran = [];");
    for name in ["a", "b", "c"] {
        let text = format!("import {{ ran }} from './ran'; export type T = 1; ran.push('{name}');");
        shell.write(&format!("{name}.ts"), text);
    }
    let start = "import { type T } from './a'; export { type T as U } from './b'; import type { T as V } from './c';
        import { ran } from './ran';
        class Base { kept = 1 }
        class Tax extends Base { kept; early = this.given ?? 0; constructor(private readonly given?: number) { super() } }";
    let program =
        source("on: { go: () => [ran, new Tax(20).early, new Tax(20).given, new Tax().kept ?? 0] }");
    for (options, expected) in [
        (json!({ "verbatimModuleSyntax": true }), json!([["a", "b"], 0, 20, 0])),
        (json!({ "useDefineForClassFields": false }), json!([[], 20, 20, 1])),
    ] {
        shell.write("tsconfig.json", json!({ "compilerOptions": options }).to_string());
        for more in [
            "",
            "namespace N { export let x = 1 }",
            "declare global { interface I {} }",
            "enum E { A = 1, B = A }",
        ] {
            shell.write("p.ts", format!("{start}\n{more}\n{program}"));
            shell.prints("deploy p.ts");
            assert_eq!(shell.json("post p/go")["result"], expected, "{options} {more}");
        }
    }
}

#[test]
fn the_rest_of_a_file_with_a_namespace_stays_as_it_is_written() {
    let shell = shell_with_esbuild();
    shell.write(
        "tsconfig.json",
        r#"{ "compilerOptions": { "experimentalDecorators": true, "jsx": "react" } }"#,
    );
    let class = "class Order { @note declare email: string }";
    let text = format!(
        "/** @jsx tag */ import {{ Html }} from './html'; import tag = Html.tag
        namespace Shop {{ export let open = 1 }} const noted = [], note = (_, key) => {{ noted.push(key) }}
        namespace Shop {{ open++ }}
        export namespace Api.Types {{ export type Id = 1 }} export namespace Api.Client {{ export const one = 1 }}
        namespace Page {{ import tag = Html.tag; export const title = <h1 /> }}
        @(it => it) export class Flags {{ all() {{ enum Flag {{ A = 1, B = A << 1 }} return Flag.B }} }}
        {class}
        const unused = /* @__PURE__ */ (() => Date.now())(), early = Size.Large; const enum Size {{ Large = 9 }}
        const check = (n, min, max) => [(n < min), (n > (max ?? 100))];
        export const run = () => [noted, <b />, check(500, 1), early, Shop.open, Page.title, new Flags().all()];"
    );
    shell.write("m.tsx", text);
    shell.write("html.ts", "export namespace Html { export const tag = (name) => name }");
    shell.write("p.ts", format!("import {{ run }} from './m';\n{}", source("query: { q: run }")));
    shell.prints("deploy p.ts");
    let answer = shell.space.send("POST programs/p/queries/q", "null").is(200);
    assert_eq!(answer["result"], json!([["email"], "b", [false, true], 9, 2, "h1", 2]));

    let noted = "const noted = [], note = (_, key) => { noted.push(key) };";
    shell.write(
        "m.tsx",
        format!("{noted} namespace Shop {{ export {class} }} export const run = () => Shop && noted;"),
    );
    shell.prints("deploy p.ts");
    assert_eq!(shell.space.send("POST programs/p/queries/q", "null").is(200)["result"], json!(["email"]));
}

#[test]
fn a_bundled_namespace_keeps_its_comparisons_its_notes_and_its_jsx() {
    let shell = shell_with_esbuild();
    shell.write("tsconfig.json", r#"{ "compilerOptions": { "jsx": "react", "jsxFactory": "tag" } }"#);
    let text = "namespace Html { export type Tag = string } const tag = (it) => it.name ?? it, b = 7, K = 4;
        const early = Size.Large; const enum Size { Large = K * 2 }
        namespace N { export function Title() {} export const limit: number = 500, allows = (n) => n <= limit }
        namespace N {
            import Tag = Html.Tag;
            const unused = /* @__PURE__ */ (() => Date.now())();
            export const check = (n, min, max) => [(n < min), (n > (max ?? 100))], page = (_: Tag) => [<Title />, <b />, b];
        }
        Object.assign(N, { limit: 100 });
        export const run = () => [N.check(500, 1), N.page(), N.allows(300), early];";
    shell.write("m.tsx", text);
    shell.write("p.ts", format!("import {{ run }} from './m';\n{}", source("on: { go: run }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([[false, true], ["Title", "b", 7], false, 8]));
}

#[test]
fn an_enum_is_worked_out_from_the_constants_of_other_files() {
    let shell = shell_with_esbuild();
    shell.write(
        "first.ts",
        "export const ROOT = 'shop', FIRST = 100; export enum Other { Word = 'w', Two = 2 }",
    );
    let enums = "import { FIRST, Other, ROOT } from './first'; const LOCAL = ROOT;
        enum Order { Order = `${ROOT}/order`, Item = `${Order}/item`, Root = LOCAL, Same = Root, Word = Other.Word }
        enum Step { A = FIRST, B, C, D = Other.Two, E, Cast = ROOT as any }
        const enum Inlined { A = FIRST, B, Text = ROOT }";
    let program = source("on: { go: () => [Order, Step, Inlined.B, Inlined.Text] }");
    shell.write("p.ts", format!("{enums}\n{program}"));
    shell.prints("deploy p.ts");
    let order = json!({ "Order": "shop/order", "Item": "shop/order/item", "Root": "shop", "Same": "shop", "Word": "w" });
    let step = json!({
        "A": 100, "B": 101, "C": 102, "D": 2, "E": 3, "Cast": "shop",
        "100": "A", "101": "B", "102": "C", "2": "D", "3": "E", "shop": "Cast",
    });
    assert_eq!(shell.json("post p/go")["result"], json!([order, step, 101, "shop"]));
}

#[test]
fn a_const_enum_of_another_files_constants_can_be_used_above_its_declaration() {
    let shell = shell_with_esbuild();
    shell.write("first.ts", "export const FIRST = 100;");
    let enums = "#!/usr/bin/env node\nimport { FIRST } from './first'; const early = [Step.B, Later.C];
        const LOCAL: number = FIRST * 2; export const enum Step { A = LOCAL, B } const enum Later { C = Step.B + 1 }";
    shell.write("p.ts", format!("{enums}\n{}", source("on: { go: () => [...early, LOCAL] }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([201, 202, 200]));
}

#[test]
fn a_const_enum_in_a_function_or_namespace_can_be_used_above_its_declaration() {
    let shell = shell_with_esbuild();
    shell.write("first.ts", "export const FIRST = 100, ROOT = 'shop'; export enum Other { Two = 2 }");
    let enums = "import { FIRST, Other, ROOT } from './first'; import * as first from './first';
        const early = [inner(), inCase(1), N.M.Step.B, N.Later['a b'], Alias.B], BASE = 7;
        function inner() {
            const used = ((FIRST) => [Step.A, Step.B, Step.C, Step.Text, FIRST])(0);
            const OWN = FIRST + 1;
            const enum Step { A = OWN + LOCAL / 2, B, C = -B * Other.Two, Text = `${ROOT}/${A}` }
            return used;
        }
        function inCase(n) { switch (n) { case 1: return Step.A; case 2: const enum Step { A = first.FIRST + 1 } } }
        const LOCAL = FIRST * 2;
        namespace N { export const BASE = FIRST + 10; export namespace M { export const enum Step { A = BASE, B } } }
        namespace N { export const enum Later { 'a b' = BASE + M.Step.B } }
        namespace P { export const used = Hidden.A; const enum Hidden { A = N.BASE + BASE } }
        import Alias = N.M.Step;";
    shell.write("p.ts", format!("{enums}\n{}", source("on: { go: () => [...early, P.used] }")));
    shell.prints("deploy p.ts");
    let expected = json!([[201, 202, -404, "shop/201", 0], 101, 111, 221, 111, 117]);
    assert_eq!(shell.json("post p/go")["result"], expected);
}

#[test]
fn a_const_enum_of_a_later_case_hides_an_outer_one_but_no_inner_name() {
    let shell = shell_with_esbuild();
    shell.write("first.ts", "export const FIRST = 100;");
    let enums = "import { FIRST } from './first'; const enum Step { A = FIRST }
        function pick() {
            switch (Step.A) {
                case 100: return [Step.A, ((Step) => Step.A)({ A: 7 })];
                default: const enum Step { A = FIRST + 1 }
            }
        }";
    shell.write("p.ts", format!("{enums}\n{}", source("on: { go: () => [pick(), Step.A] }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([[101, 7], 100]));
}

#[test]
fn a_const_enum_in_a_function_may_rest_on_a_file_that_runs_later() {
    let shell = shell_with_esbuild();
    shell.write("first.ts", "export { next } from './next'; export const FIRST = 100;");
    let next = "export function next() { const enum Step { A = FIRST, B } return Step.B }";
    shell.write("next.ts", format!("import {{ FIRST }} from './first'; {next}"));
    shell.write("p.ts", format!("import {{ next }} from './first';\n{}", source("on: { go: next }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], 101);
}

#[test]
fn a_namespace_can_name_a_type_of_another_files_namespace() {
    let shell = shell_with_esbuild();
    shell.write("types.ts", "export namespace Other { export type T = number }");
    let own =
        "import { Other } from './types'; namespace Own { import T = Other.T; export const one: T = 1 }";
    shell.write("p.ts", format!("{own}\n{}", source("on: { go: () => Own.one }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], 1);
    shell.write("p.ts", format!("import {{ gone }} from './types'; {own}\n{}", source("on: { go: gone }")));
    assert_contains(stderr(&shell.run("deploy p.ts")), r#"for import "gone""#);
}

#[test]
fn an_enums_member_that_its_file_assigns_to_has_the_new_value() {
    let shell = shell_with_esbuild();
    shell.write(
        "kinds.ts",
        "export enum A { One = 1 } export enum B { Two = 2 } (A as any).One = 5; (B.Two as any)++;",
    );
    shell.write(
        "p.ts",
        format!("import {{ A, B }} from './kinds';\n{}", source("on: { go: () => [A.One, B.Two] }")),
    );
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([5, 3]));
}

#[test]
fn a_member_of_another_files_enum_can_be_assigned_to() {
    let shell = shell_with_esbuild();
    shell.write(
        "kinds.ts",
        "export enum A { One = 1, Two } export const enum B { Six = 6 } export const own = () => A.One;",
    );
    shell.write("all.ts", "export { A as Kind, B, own } from './kinds';");
    for assignment in [
        "(Kind as any).One = 5",
        "(all.Kind.One as any) += 4",
        "for (let n = 0; n < 4; n++) (Kind as any)['One']++",
        "[(Kind as any).One] = [5]",
        "({ it: (Kind as any).One } = { it: 5 })",
        "for ((Kind as any).One of [5]);",
    ] {
        let imports = "import { B, Kind, own } from './all'; import * as all from './all';";
        let program = source("on: { go: () => [Kind.One, own(), Kind.Two, B.Six] }");
        shell.write("p.ts", format!("{imports} {assignment};\n{program}"));
        shell.prints("deploy p.ts");
        assert_eq!(shell.json("post p/go")["result"], json!([5, 5, 2, 6]), "{assignment}");
    }
}

#[test]
fn an_empty_script_keeps_no_unused_module_in_a_bundle() {
    let shell = shell_with_esbuild();
    shell.write("package.json", r#"{ "sideEffects": false }"#);
    shell.write("all.js", "export * from './types.js'; export * from './one.js'; export * from './id.js';");
    shell.write("types.js", "/** @typedef {string} Id */");
    shell.write("one.js", "export const one = () => 1;");
    shell.write("id.js", "const start = Date.now(); export const id = () => start;");
    shell.write("p.ts", format!("import {{ one }} from './all.js';\n{}", source("query: { q: one }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.space.send("POST programs/p/queries/q", "null").is(200)["result"], 1);
}

#[test]
fn generated_programs_give_the_same_in_a_bundle_as_under_tsc_and_node() {
    let shell = shell_with_esbuild();
    shell.write("p.ts", "export { default } from './generated';");
    for topic in ["typescript", "statements"] {
        let mut node = Command::new(shell.folder.path().join("node_modules/.bin/tsx"));
        node.args(["../sandbox/tests/differential/main.ts", topic, "1", "10"]).env("TZ", "UTC");
        for line in stdout(&node.output().unwrap()).lines() {
            let program: Value = serde_json::from_str(line).unwrap();
            shell.write("generated.ts", program["source"].as_str().unwrap());
            shell.prints("deploy p.ts");
            let found = shell.json("post p/go 0");
            for (at, expected) in program["runs"][0]["expected"].as_array().unwrap().iter().enumerate() {
                assert_eq!(&found["result"][at], expected);
            }
        }
    }
}

#[test]
fn a_commonjs_file_is_strict_only_if_it_says_so() {
    let shell = shell_with_esbuild();
    let most = "module.exports = function (first) { first = 5; return Math.max(...arguments) }";
    shell.write("old.cjs", format!("#!/usr/bin/env node\n{most}; for (at = 0; at < 2; at++);"));
    shell.write("strict.cjs", format!("\u{feff}// A licence.\n'use strict'\n{most}"));
    let program = source("on: { go: () => [old(0, 3), strict(0, 3), (function () { return !this })()] }");
    shell
        .write("p.ts", format!("import old from './old.cjs'; import strict from './strict.cjs';\n{program}"));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([5, 3, true]));
}

#[test]
fn a_script_that_exports_nothing_is_not_strict_either() {
    let shell = shell_with_esbuild();
    shell.write("plugin.js", "(function () { this.added = 1 })(); leaked = 2; // The end.");
    shell.write("p.ts", format!("import './plugin.js';\n{}", source("on: { go: () => [added, leaked] }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!([1, 2]));
}

#[test]
fn packages_harmless_reads_of_the_clock_fail_no_query_however_they_are_loaded() {
    let shell = shell_with_esbuild();
    for (package, answer, expected) in [
        ("yjs", "typeof it.Doc", "function"),
        ("lodash/fp", "String(it.default.sum([1, 2]))", "3"),
        ("luxon", "it.DateTime.fromISO('2020-01-02', { zone: 'Europe/Berlin' }).toISODate()", "2020-01-02"),
        ("luxon", "it.DateTime.local(2020, 1, 2, { zone: 'Europe/Berlin' }).toISODate()", "2020-01-02"),
        ("luxon", "String(it.DateTime.fromISO('x').isValid)", "false"),
    ] {
        shell.write("rare.ts", format!("export * as it from '{package}';"));
        let program =
            source(&format!("on: {{ go: () => import('./rare') }}, query: {{ q: () => {answer} }}"));
        shell.write("p.ts", format!("import * as it from '{package}';\n{program}"));
        shell.prints("deploy p.ts");
        assert_eq!(shell.space.send("POST programs/p/queries/q", "null").is(200)["result"], expected);
    }
}

#[test]
fn a_bundled_constant_that_is_read_too_early_throws() {
    let shell = shell_with_esbuild();
    shell.write(
        "early.ts",
        "const reads = [() => a, () => b, () => c, () => D, () => e, () => F];
        export const early = reads.map((read) => { try { return typeof read() } catch (it) { return it.name } });
        const a = []; export let b = []; const [c] = [[]]; export class D { static self = new D() }
        var e = []; var e = []; enum F { A } enum F { B = 1 }
        const text = `\nvar g = ${a}`; early.push(text);",
    );
    shell.write("p.ts", format!("import {{ early }} from './early';\n{}", source("on: { go: () => early }")));
    shell.prints("deploy p.ts");
    let thrown = "ReferenceError";
    assert_eq!(
        shell.json("post p/go")["result"],
        json!([thrown, thrown, thrown, thrown, "undefined", "undefined", "\nvar g = "])
    );
}

#[test]
fn dead_zones_are_as_in_node_however_a_module_is_loaded() {
    let shell = shell_with_esbuild();
    shell.write(
        "other.mjs",
        "import fallback, * as all from './lazy.mjs'; import { a, bare } from './lazy.mjs';
        const p = 'own'; export const more = [() => a, () => all['a' + ''], () => bare, () => fallback, () => p];",
    );
    let module = "\u{feff}import { more } from './other.mjs'; export const seen = ['é😀']; let first;\r
        function look() {
          const uses = [() => typeof a, () => ({ a }), () => bare, () => count++, () => ({ count } = { count: 7 }),
            () => [count = 3] = [], () => p + q, () => rest, () => new D().n, () => call(), () => old, () => last,
            () => first, () => Object.keys({ __proto__ }), ...more];
          seen.push(uses.map((use) => { try { return JSON.stringify(use()) ?? 'none' } catch (it) { return it.name } }));
        }
        look(); export const a = [look()]; look();
        try { count = 1 } catch (it) { seen.push(it.name) }
        export let bare, count = 0; look();
        const { p, q = (look(), p), ...rest } = { p: 1, r: 2 };
        class D { n = 1; static { look() } } const call = function () { return typeof this }; var old = 1;
        const __proto__ = {};
        look(); export default 5; look(); let last; export { look };";
    let own_map = "\n//# sourceMappingURL=lazy.map";
    shell.write("lazy.map", r#"{"version":3,"sources":["gone.ts"],"names":[],"mappings":"AAAA"}"#);
    shell.write("empty.mjs", "");
    shell.write("lazy.mjs", module);
    let script = "import('./lazy.mjs').then((it) => console.log(JSON.stringify((it.look(), it.seen))))";
    let node = Command::new("node").args(["--eval", script]).current_dir(&shell.folder).output();
    let expected: Value = serde_json::from_str(&stdout(&node.unwrap())).unwrap();
    for (import, load, end) in [
        ("", "await import('./lazy.mjs')", ""),
        ("import './empty.mjs';", "require('./lazy.mjs')", own_map),
        ("import * as eager from './lazy.mjs';", "eager", ""),
        ("import * as eager from './lazy.mjs';", "eager", own_map),
    ] {
        shell.write("lazy.mjs", [module, end].concat());
        let program =
            source(&format!("on: {{ async go() {{ const it = {load}; it.look(); return it.seen }} }}"));
        shell.write("p.ts", [import, &program].concat());
        shell.prints("deploy p.ts");
        assert_eq!(shell.json("post p/go")["result"], expected, "{load}{end}");
    }
}

#[test]
fn a_built_file_keeps_its_var_whatever_its_source_had() {
    let shell = shell_with_esbuild();
    shell.write("source.ts", "const a = [];");
    shell.write("built.js.map", r#"{"version":3,"sources":["source.ts"],"names":[],"mappings":"AAAA"}"#);
    shell.write("built.js", "var a = [typeof a]; export { a };\n//# sourceMappingURL=built.js.map");
    shell.write("p.ts", format!("import {{ a }} from './built.js';\n{}", source("on: { go: () => a }")));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!(["undefined"]));
}

#[test]
fn enums_disturb_neither_jsx_nor_a_cycle_of_imports() {
    let shell = shell_with_esbuild();
    shell.write("tsconfig.json", r#"{ "compilerOptions": { "jsx": "react", "jsxFactory": "h" } }"#);
    shell.write("h.ts", "export const h = (tag) => tag; export type Tag = string;");
    shell.write(
        "view.tsx",
        "import { h, Tag } from './h'; enum E { A, B = A } export const view: Tag = <b />;",
    );
    shell.write("early.ts", "import { Kind } from './p'; export const early = Kind.Two;");
    let imports = "import { view } from './view'; import { early } from './early';";
    let program = source("on: { go: () => [view, early] }");
    shell.write("p.ts", format!("{imports} export const enum Kind {{ Two = 2 }}\n{program}"));
    shell.prints("deploy p.ts");
    assert_eq!(shell.json("post p/go")["result"], json!(["b", 2]));
}

#[test]
fn a_subfolder_finds_its_project_and_deploys_the_same_code() {
    let shell = shell_with_esbuild();
    let inner = shell.folder.path().join("programs");
    std::fs::create_dir(&inner).unwrap();
    shell.write("programs/word.ts", "export const word = 'found';");
    shell.write(
        "programs/p.ts",
        format!("import {{ word }} from './word';\n{}", source("on: { go: () => word }")),
    );
    shell.write(
        "tidewell.json",
        json!({ "space": "s", "programs": { "p": { "source": "programs/p.ts" } } }).to_string(),
    );
    let code = shell.json("deploy")["code"].take();
    for line in [&["deploy", "--json"][..], &["deploy", "p.ts", "--json"]] {
        let said = stdout(&shell.space.command(line).current_dir(&inner).output().unwrap());
        assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["code"], code);
    }
}
