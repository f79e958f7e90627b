//! A tiny fleet on loopback, from the start of its nodes to the merged report.

use clap::Parser;
use tidewell_lab::fleet::Rehearsal;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    rehearsal: Rehearsal,
}

#[test]
fn a_fleet_answers_rightly_through_kills_and_pauses_and_its_shares_add_up() {
    let words = "rehearse --machines 3 --stores 1 --executors 1 --generators 2 --spaces 2 --doc-scale 0.02 \
        --rate 20,30 --warm-up 0s --duration 5s --fault-gap 2s --memory 128MiB --sample-every 1s --binary";
    let words = words.split_whitespace().chain([env!("CARGO_BIN_EXE_tidewell")]);
    let report = Command::parse_from(words).rehearsal.run().unwrap();
    assert!(report.problems().is_empty(), "{report}");
    let rates: Vec<_> = report.stages.iter().map(|stage| stage.rate.round()).collect();
    assert_eq!(rates, [60.0, 90.0], "{report}");
    assert!(report.stages.iter().any(|stage| stage.commit.count() > 0), "{report}");
    assert!(report.checked().values().sum::<u64>() > 0, "{report}");
    let text = report.to_string();
    let mut writes = text.lines().filter_map(|line| line.trim().strip_prefix("socket writes"));
    assert!(writes.any(|it| !it.contains("mean 0 ")), "{report}");
}
