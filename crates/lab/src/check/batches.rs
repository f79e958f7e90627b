//! A batch's events are accepted in their order with nothing between them, all or none.

use std::collections::{BTreeMap, BTreeSet};

use super::events::Failures;
use super::history::{Entry, Record};
use super::index::Index;
use super::verdict::{Verdict, Violation};

pub fn check(history: &[Record], index: &Index, failures: &Failures, verdict: &mut Verdict) {
    let mut last_posted = BTreeMap::new();
    for record in history {
        if let Entry::Post { script, .. } = &record.entry {
            last_posted.entry(script.tag).and_modify(|at| *at = record.sent.max(*at)).or_insert(record.sent);
        }
    }
    let has_backup = history.iter().any(|it| matches!(it.entry, Entry::RestoredFromBackup { .. }));
    for record in history {
        let Entry::Batch(tags) = &record.entry else { continue };
        // A backup may lack the batch, and have one of its events by itself.
        if tags.iter().any(|&tag| !index.is_judged(tag) || has_backup && last_posted[&tag] >= record.answered)
        {
            continue;
        }
        verdict.count("batches");
        // A retry gives an event a new seq.
        let first_seq = |(place, &tag)| {
            index
                .runs(tag)
                .iter()
                .filter(|it| it.receipt.attempt == 1)
                .map(move |it| it.receipt.seq.wrapping_sub(place))
        };
        if BTreeSet::from_iter((0..).zip(tags).flat_map(first_seq)).len() > 1 {
            verdict.flag(Violation::BatchBroken, &record.space, format_args!("{tags:?} are not in a row"));
        }
        let has_run = |&tag: &_| !index.runs(tag).is_empty();
        if tags.iter().any(has_run)
            && !tags.iter().all(|tag| has_run(tag) || failures.excuses(&index.plans[tag]))
        {
            verdict.flag(
                Violation::BatchBroken,
                &record.space,
                format_args!("only some of {tags:?} have run"),
            );
        }
    }
}
