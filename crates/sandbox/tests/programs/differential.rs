//! Programs give what Node.js gives. `TIDEWELL_SEEDS=FIRST,COUNT` tries other seeds.

use std::process::Command;

use serde::Deserialize;

use crate::support::*;

/// What was computed, and what came of it.
type Outcomes = Vec<(String, String)>;

#[derive(Deserialize)]
struct Program {
    source: String,
    runs: Vec<Run>,
}

#[derive(Deserialize)]
struct Run {
    seed: u32,
    payload: String,
    expected: Outcomes,
}

fn compare_with_node(topic: &str, mut space: Space, seeds: &str) {
    let seeds = std::env::var("TIDEWELL_SEEDS").unwrap_or(seeds.into());
    let mut node = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../node_modules/.bin/tsx"));
    node.args(["tests/differential/main.ts", topic]).args(seeds.split(',')).env("TZ", "UTC");
    let output = node.output().expect("this test needs Node.js, and `npm ci`");
    assert!(output.status.success(), "{:.4000}", String::from_utf8_lossy(&output.stderr));

    let (mut compared, mut differences) = (0, Vec::new());
    for program in serde_json::Deserializer::from_slice(&output.stdout).into_iter() {
        let Program { source, runs } = program.unwrap();
        let code = compile(&source);
        for Run { seed, payload, expected } in runs {
            space.event.payload = json(&payload);
            space.put("payload", &payload);
            let derived = (!code.manifest.derived.is_empty()).then(|| space.derive(&code));
            let mut without_chance = expected.clone();
            without_chance.retain(|(case, _)| !case.starts_with("random ids"));
            let derived = derived.map(|output| (output, without_chance));
            for (output, expected) in [(space.handle(&code), expected)].into_iter().chain(derived) {
                let result = output.outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
                let found: Outcomes = serde_json::from_slice(result.as_bytes()).unwrap();
                assert_eq!(found.len(), expected.len());
                compared += found.len();
                for ((case, expected), (_, found)) in expected.iter().zip(&found).filter(|(a, b)| a != b) {
                    differences
                        .push(format!("seed {seed}: {case}\n  Node.js: {expected}\n  sandbox: {found}"));
                }
            }
        }
    }
    differences.sort_by_key(String::len);
    let shortest = differences[..differences.len().min(40)].join("\n");
    assert!(
        compared > 0 && differences.is_empty(),
        "{} of {compared} differ:\n{shortest}",
        differences.len()
    );
}

/// Each topic has a test of the interpreter, and one of compiled code. Compiling takes most of the latter's time.
macro_rules! comparisons {
    ($($name:ident: $topic:literal, $compiled_seeds:literal;)*) => {
        $(#[test]
        fn $name() {
            compare_with_node($topic, Space::unhurried(), "1,100");
        })*

        mod compiled {
            use super::*;

            $(#[test]
            fn $name() {
                compare_with_node($topic, Space::compiled(), $compiled_seeds);
            })*
        }
    };
}

comparisons! {
    random_expressions_give_what_node_gives: "language", "1,20";
    random_expressions_made_from_text_give_what_node_gives: "made", "1,5";
    random_expressions_that_each_run_makes_give_what_node_gives: "kept", "1,3";
    random_patterns_give_what_node_gives: "patterns", "1,20";
    random_statements_give_what_node_gives: "statements", "1,20";
    random_namespaces_and_enums_give_what_tsc_gives: "typescript", "1,5";
    sorts_make_nodes_comparisons_even_if_those_contradict_each_other: "sorting", "1,20";
    a_workers_globals_give_what_node_gives: "worker", "1,3";
    common_packages_give_what_node_gives: "packages", "1,3";
}
