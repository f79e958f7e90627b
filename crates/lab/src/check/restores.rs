//! A history in which stores came back from snapshots, or a backup was restored.
//!
//! What clients were told between the first snapshot and the restore may be undone, so it counts as unanswered.
//! The receipts that survive must still replay, and no id may have been given out again.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::history::{CommitAnswer, Entry, Failure, Record};
use super::index::{Index, Plan};
use super::script::{Cause, Receipt, Step};
use super::verdict::{Verdict, Violation};

pub fn without_lost_answers<'a>(history: &'a [Record], verdict: &mut Verdict) -> Cow<'a, [Record]> {
    let restores = Vec::from_iter(
        history
            .iter()
            .filter(|record| matches!(record.entry, Entry::Restored | Entry::RestoredFromBackup { .. })),
    );
    if restores.is_empty() {
        return history.into();
    }
    restores.iter().for_each(|_| verdict.count("restores"));
    check_ids(history, verdict);
    let kept = |record: &Record| {
        if is_in_doubt(&restores, record) { unanswered(record.clone()) } else { Some(record.clone()) }
    };
    history.iter().filter_map(kept).collect()
}

pub fn is_in_doubt(restores: &[&Record], record: &Record) -> bool {
    restores.iter().any(|restore| record.sent <= restore.answered && restore.sent <= record.answered)
}

/// Whether it was asked for after the backup, so that neither it nor its dismissal is in there.
pub fn is_undone(backups: &[&Record], record: &Record) -> bool {
    backups.iter().any(|backup| {
        matches!(backup.entry, Entry::RestoredFromBackup { finished } if finished < record.sent)
            && record.sent <= backup.answered
    })
}

/// A space may list effects as lost only after a restore from snapshots, only if it had dealt with that target by
/// then, and each number only once for each restore.
pub fn explains_loss(history: &[Record], index: &Index, seen_in: &Record, failure: &Failure) -> bool {
    let Some((target, numbers)) = failure.lost_effects() else { return false };
    let restores = history.iter().filter(|it| it.entry == Entry::Restored && it.sent <= seen_in.answered);
    let source = seen_in.space.as_str();
    // Replies and bounces go against the direction of the send.
    let joins_them = |plan: &Plan| {
        let is_between = |other: &str| [(source, target), (target, source)].contains(&(plan.space, other));
        let sends = |step: &Step| matches!(step, Step::Send(send) if is_between(&send.space));
        !index.is_judged(plan.script.tag) && plan.script.steps.iter().any(sends)
    };
    let earlier = index.spaces[source].iter().filter(|record| record.answered <= seen_in.answered);
    let listings = earlier.filter_map(|record| {
        let (Entry::Failure(other) | Entry::FailureLeft(other)) = &record.entry else { return None };
        let (its_target, its_numbers) = other.lost_effects()?;
        (its_target == target).then_some((&other.id, its_numbers))
    });
    let listings = BTreeMap::from_iter(listings);
    // Ranges overlap most at the start of one of them.
    let starts = listings.values().map(|it| it.start()).filter(|start| numbers.contains(start));
    let times = starts.map(|start| listings.values().filter(|it| it.contains(start)).count()).max();
    times.is_some_and(|times| times <= restores.count()) && index.plans.values().any(joins_them)
}

fn unanswered(mut record: Record) -> Option<Record> {
    match &mut record.entry {
        Entry::Post { answer, .. } => *answer = None,
        Entry::Commit { answer, .. } | Entry::Upgrade { answer, .. } => *answer = CommitAnswer::Unknown,
        Entry::Deploy { seq, .. } | Entry::Secret { seq, .. } => *seq = None,
        Entry::Failure(Failure { gap: Some(gap), .. }) => gap.is_in_doubt = true,
        // A watch that outlives a restore is judged by its last state, and its seqs may fall.
        Entry::Read { .. } | Entry::Update { .. } | Entry::Query { .. } => return None,
        Entry::FailedRun(_) => return None,
        Entry::Surprise { request, .. } if request.starts_with("watch ") => return None,
        _ => {}
    }
    Some(record)
}

fn check_ids(history: &[Record], verdict: &mut Verdict) {
    let mut owners = BTreeMap::new();
    for record in history {
        let (id, tag) = match &record.entry {
            Entry::Post { script, answer: Some(answer), .. } => (&answer.id, Some(script.tag)),
            Entry::Failure(Failure { id, tag: tag @ Some(_), .. }) => (id, *tag),
            Entry::RunReceipt { receipt: Receipt { id, cause, .. }, .. } => {
                (id, if let Cause::Script { tag, .. } = cause { Some(*tag) } else { None })
            }
            _ => continue,
        };
        if let Some(other) = owners.insert(id, tag).filter(|&other| other != tag) {
            let detail = format_args!("{id} was given to the scripts {other:?} and {tag:?}");
            verdict.flag(Violation::UnstableId, &record.space, detail);
        }
    }
}
