//! A run's outcome does not depend on whether its code is cached.

use tidewell_model::EventErrorCode::{HandlerThrew, LimitExceeded};
use tidewell_model::bounds::CpuMs;
use tidewell_model::run::Runner;

use crate::support::{Space, compile};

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
