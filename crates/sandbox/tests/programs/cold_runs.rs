//! A run's outcome does not depend on whether its code is cached.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use proptest::prelude::*;
use proptest::sample::subsequence;
use tidewell_model::EventErrorCode::{HandlerThrew, LimitExceeded};
use tidewell_model::bounds::CpuMs;
use tidewell_model::run::Runner;

use crate::support::{Space, compile, name};

const WORK: &str = "let table = 0; for (let n = 0; n < 8e5; n++) table = (table + n * n) % 1000003;";

#[test]
fn a_top_level_counts_against_every_run_or_against_none_and_is_compiled_once() {
    for (before, after, failure) in [
        ("", "", None),
        ("Date.now();", "", Some(LimitExceeded)),
        ("", "Date.now();", Some(LimitExceeded)),
        ("", "Math.random();", Some(LimitExceeded)),
        ("", "console.log('loaded');", Some(LimitExceeded)),
        ("if (Date.now() > 0) throw new Error('expired');", "", Some(HandlerThrew)),
    ] {
        let code =
            compile(&format!("{before} {WORK} {after} export default {{ on: {{ go: () => table }} }}"));
        let mut space = Space::new();
        space.bounds.cpu_ms = CpuMs::new(20.0).ok();
        for run in 0..3 {
            assert_eq!(space.runner.known_code(&code.hash).is_some(), run > 0, "{before}{after}");
            assert_eq!(
                space.handle(&code).outcome.err().map(|it| it.code),
                failure,
                "run {run} of {before}{after}"
            );
        }
    }
}

/// Each makes state that a run shows and changes, or asks something of the run.
const TOP_LEVELS: &[&str] = &[
    "let n = 0; probes.push(() => ++n);",
    "const seen = new Map([[1, 2]]); probes.push(() => [...seen.set(seen.size + 1, 0)]);",
    "const word = /\\w/g; probes.push(() => word.exec('abc')[0]);",
    "const numbers = (function* () { for (let n = 0; ; n++) yield n; })(); probes.push(() => numbers.next());",
    "const large = new Uint8Array(300_000).fill(7); probes.push(() => large[299_999]++);",
    "probes.push(() => (Array.prototype.mark = ([].mark ?? 0) + 1));",
    "const url = new URL('http://a.test/'); probes.push(() => (url.pathname += 'x'));",
    "let late = 0; Promise.resolve().then(() => late++); probes.push(() => late++);",
    "const { stack } = new Error('early'); probes.push(() => stack);",
    "const now = Date.now(); probes.push(() => now);",
    "const today = new Intl.DateTimeFormat('en').format(); probes.push(() => today);",
    "const drawn = Math.random(); probes.push(() => drawn);",
    "const id = crypto.randomUUID(); probes.push(() => id);",
    "probes.push(() => [Date.now(), Math.random(), crypto.randomUUID()]);",
    "console.log('loaded');",
];

proptest! {
    #[test]
    fn a_run_ends_alike_whether_it_is_its_codes_first_or_follows_others(
        parts in subsequence(TOP_LEVELS, 0..5).prop_shuffle(),
        are_derived in prop::collection::vec(any::<bool>(), 2..5),
    ) {
        static SOURCES: AtomicU64 = AtomicU64::new(0);
        let last_of = |first: usize| {
            let code = compile(&format!(
                "const probes = []; {} const go = () => probes.map((probe) => probe());
                export default {{ on: {{ go }}, derive: {{ it: go }} }}; // {}",
                parts.concat(),
                SOURCES.fetch_add(1, Relaxed)
            ));
            let run = |number: usize| {
                let mut space = Space::unhurried();
                space.event.accepted_at += 86_400_000 * number as u64;
                space.name = name(&format!("space-{number}"));
                let output = if are_derived[number] { space.derive(&code) } else { space.handle(&code) };
                (output.outcome, output.logs)
            };
            Vec::from_iter((first..are_derived.len()).map(run)).pop()
        };
        prop_assert_eq!(last_of(0), last_of(are_derived.len() - 1));
    }
}
