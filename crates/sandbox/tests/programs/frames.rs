//! Random functions at each limit of the compiler, and beside it, do the same when they are compiled. With the feature
//! `checked` they also keep the same objects alive, and need the same memory.

use std::ops::RangeInclusive;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// Of each object's ballast. Peaks that differ by half of that have held different objects.
const BALLAST: i64 = 400_000;

const SETTING: &str = "
    let seen, made, first;
    const fresh = () => ({ n: made++, ballast: new ArrayBuffer(BALLAST), get part() { return fresh() } });
    const note = (...all) => void seen.push(all.map((it) => it?.n ?? it ?? null).join());
    const count = () => { const [objects, bytes] = globalThis.census?.() ?? [0, 0]; first ??= [objects, bytes];
        seen.push([objects - first[0], bytes - first[1]]) };
    const fail = () => { throw fresh() };
    const renew = (a, b) => { a = null; b = fresh(); count(); return b };
    const renewInside = (a) => { (() => a = 1)(); count(); return fresh() };
    const renewBesideTheRest = (a, ...rest) => { a = rest = null; count(); return fresh() };
    function renewBesideTheList(a) { const { length } = arguments; a = null; count(); return length }
    const renewAfterAThrow = (a) => { try { fail() } catch { a = null } count() };
    class Renewed { constructor(a) { a = fresh(); count(); this.n = a.n } }
    // It is too tall to be compiled.
    const renewInterpreted = (a, b) => { a = null; count(); return Math.max(TALL) && b };";

#[derive(Clone, Copy)]
struct Size {
    parameters: usize,
    variables: usize,
    /// Of one call in the function.
    operands: usize,
    /// Of one literal.
    keys: usize,
    /// Statements of seven bytes each.
    padding: usize,
}

const SMALL: Size = Size { parameters: 3, variables: 5, operands: 4, keys: 3, padding: 0 };

struct Writer {
    random: ChaCha8Rng,
    size: Size,
}

impl Writer {
    /// Mostly one of the last, which are those beyond a limit.
    fn slot(&mut self) -> String {
        let Size { parameters, variables, .. } = self.size;
        let (letter, count) = if self.random.random_bool(0.3) { ('p', parameters) } else { ('v', variables) };
        let least = if self.random.random_bool(0.7) { count.saturating_sub(4) } else { 0 };
        format!("{letter}{}", self.random.random_range(least..count))
    }

    fn value(&mut self) -> String {
        const CALLS: [&str; 7] = [
            "renew",
            "renewInside",
            "renewBesideTheRest",
            "renewBesideTheList",
            "renewAfterAThrow",
            "new Renewed",
            "renewInterpreted",
        ];
        match self.random.random_range(0..12) {
            0..3 => "fresh()".into(),
            3..6 => self.slot(),
            6 => self.random.random_range(0..9).to_string(),
            7 => "'text' + made".into(),
            8 => "fresh().part".into(),
            9 => format!("({} = {})", self.slot(), self.value()),
            _ => format!("{}({}, {})", CALLS[self.random.random_range(0..7)], self.value(), self.simple()),
        }
    }

    fn simple(&mut self) -> String {
        if self.random.random_bool(0.2) { "fresh()".into() } else { self.slot() }
    }

    fn statement(&mut self, depth: u32) -> String {
        let inner = |it: &mut Self| list(2, " ", |_| it.statement(depth + 1));
        match self.random.random_range(0..if depth < 2 { 11 } else { 7 }) {
            0..4 => format!("{} = {};", self.slot(), self.value()),
            4 => format!("note({}, {});", self.value(), self.value()),
            5 => format!("(() => {} = {})();", self.slot(), self.value()),
            6 => "count();".into(),
            7 => format!("if (made % 2) {{ {} }} else {{ {} }}", inner(self), inner(self)),
            8 => format!("turns{depth} = 2; while (turns{depth}--) {{ {} }}", inner(self)),
            9 => format!("turns{depth} = 2; do {{ {} }} while (--turns{depth});", inner(self)),
            _ => format!("try {{ {} if (made % 8 == 0) fail() }} catch {{ {} }}", inner(self), inner(self)),
        }
    }

    fn source(&mut self) -> String {
        let Size { parameters, variables, operands, keys, padding } = self.size;
        let (head, body) =
            (list(parameters, ", ", |n| format!("p{n}")), list(8, "\n", |_| self.statement(0)));
        let declared = list(variables, ", ", |n| format!("v{n}"));
        let kind = if self.random.random_bool(0.5) { "let" } else { "var" };
        let literal = list(keys, ", ", |n| format!("k{n}: {}", self.simple()));
        let tall = list(operands - 1, ", ", |_| self.simple());
        let arguments =
            list(parameters, ", ", |n| if n % 8 == 0 || n + 4 > parameters { "fresh()" } else { "1" }.into());
        format!(
            "{} let turns0, turns1;
            function subject({head}) {{
                {kind} {declared};
                {} {body}
                note(...Object.values({{ {literal} }}));
                note({tall}, last ? fail() : 0);
                return {};
            }}
            let last;
            const call = () => subject({arguments});
            function go() {{
                seen = [], made = 0, count();
                for (last of [false, false, true]) note(attempt()), count();
                return seen;
            }}
            const attempt = () => {{ try {{ return call() }} catch (thrown) {{ return thrown }} }};
            export default {{ on: {{ go }} }};",
            SETTING.replace("BALLAST", &BALLAST.to_string()).replace("TALL", &"1,".repeat(70)),
            "var padding = 100000;".repeat(padding),
            self.slot(),
        )
    }
}

fn list(count: usize, separator: &str, item: impl FnMut(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(separator)
}

fn compare(sizes: impl IntoIterator<Item = Size>) {
    for (seed, size) in (0..).zip(sizes) {
        let source = Writer { random: ChaCha8Rng::seed_from_u64(seed), size }.source();
        let code = compile(&source);
        let record = |mut space: Space| -> Vec<serde_json::Value> {
            let result =
                space.handle(&code).outcome.unwrap_or_else(|error| panic!("{error:?} from {source}"));
            serde_json::from_slice(result.as_bytes()).unwrap()
        };
        let cold = record(Space::unhurried());
        for space in [Space::compiled(), Space::compiled_blindly()] {
            let hot = record(space);
            assert_eq!(cold.len(), hot.len(), "{source}");
            for (at, (cold, hot)) in cold.iter().zip(&hot).enumerate() {
                let is_same = match cold[1].as_i64().zip(hot[1].as_i64()) {
                    Some((a, b)) => cold[0] == hot[0] && (a - b).abs() < BALLAST / 2,
                    None => cold == hot,
                };
                assert!(is_same, "entry {at} is {cold} cold and {hot} hot, in {source}");
            }
        }
    }
}

/// The engine adds a few of its own to what the source shows.
fn around(limit: usize) -> RangeInclusive<usize> {
    limit - 3..=limit + 1
}

#[test]
fn small_functions_do_the_same_compiled() {
    compare([SMALL; 20]);
}

#[test]
fn functions_with_many_variables_do_the_same_compiled() {
    let slots = [32, 128, 256].into_iter().flat_map(around).chain([140]);
    compare(slots.map(|slots| Size { variables: slots - SMALL.parameters, ..SMALL }));
}

#[test]
fn functions_with_the_most_variables_do_the_same_compiled() {
    compare(around(1024).map(|slots| Size { variables: slots - SMALL.parameters, ..SMALL }));
}

#[test]
fn functions_with_many_parameters_do_the_same_compiled() {
    compare([32, 58, 64, 128].into_iter().flat_map(around).map(|parameters| Size { parameters, ..SMALL }));
}

#[test]
fn functions_with_many_operands_or_keys_do_the_same_compiled() {
    let tall = around(32).chain(54..=65).map(|operands| Size { operands, ..SMALL });
    compare(tall.chain(around(64).map(|keys| Size { keys, ..SMALL })));
}

#[test]
fn long_functions_do_the_same_compiled() {
    compare((1_560..1_800).step_by(40).map(|padding| Size { padding, ..SMALL }));
}
