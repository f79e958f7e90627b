//! Tests a record of what clients sent and got against the promises in `docs/guarantees.md`.
//!
//! Nothing is searched for. Every run and commit leaves a receipt, whose version says where the system
//! claims to have put it. The checker replays them in that order on a plain map, and demands that
//! every read fits and that the order agrees with real time. A false claim can only fail the check.

mod batches;
pub mod calls;
mod change_feeds;
pub mod clocks;
mod effects;
mod events;
mod failed_runs;
mod followed;
pub mod history;
mod index;
pub mod query;
mod releases;
mod replay;
mod requests;
mod restores;
pub mod rollouts;
pub mod script;
mod state;
#[cfg(test)]
mod tests;
mod timeline;
mod times;
mod triggers;
mod verdict;

use std::path::PathBuf;

use self::history::{Entry, Record};
use self::index::Index;
pub use self::verdict::{Verdict, Violation};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// A file that `tidewell-lab chaos` wrote
    history: PathBuf,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    println!("{}", check(&history::read(&args.history)?).into_result()?);
    Ok(())
}

pub fn check(history: &[Record]) -> Verdict {
    let mut verdict = Verdict::default();
    let history = &*restores::without_lost_answers(history, &mut verdict);
    let index = Index::new(history);
    for record in history {
        if let Entry::Surprise { request, code, .. } = &record.entry
            && (code == history::SPACE_FULL && only_reads(request)
                || !index.fault_explains(code, &record.space, record.sent, record.answered))
        {
            verdict.flag(Violation::UnexpectedAnswer, &record.space, format_args!("{record:?}"));
        }
    }
    if !history.iter().any(|record| record.entry == Entry::Complete) {
        verdict.flag(
            Violation::Incomplete,
            "all spaces",
            format_args!("the record ends before its read-out"),
        );
        return verdict;
    }
    let failures = events::check(history, &index, &mut verdict);
    let mut output = replay::Output::default();
    index.spaces.keys().for_each(|space| replay::replay(&index, space, &mut output, &mut verdict));
    effects::check(&index, &output.sent, &failures, &mut verdict);
    change_feeds::check(history, &index, &output.writes, &mut verdict);
    rollouts::check(history, &mut verdict);
    times::check(history, &index, &mut verdict);
    requests::check(history, &index, &output.made, &mut verdict);
    calls::check(history, &mut verdict);
    verdict
}

/// A full space must still answer these.
fn only_reads(request: &str) -> bool {
    request.starts_with("GET ")
        || request.starts_with("watch ")
        || request.ends_with("/read")
        || request.contains("/queries/")
}
