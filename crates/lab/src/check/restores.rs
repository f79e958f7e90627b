//! A history in which stores came back from snapshots, or a backup was restored.
//!
//! What clients were told between the first snapshot and the restore may be undone, so it counts as unanswered.
//! The receipts that survive must still replay, and no id may have been given out again.

use std::borrow::Cow;
use std::collections::BTreeMap;

use super::history::{CommitAnswer, Entry, Failure, Record};
use super::script::{Cause, Receipt};
use super::verdict::{Verdict, Violation};

pub fn without_lost_answers<'a>(history: &'a [Record], verdict: &mut Verdict) -> Cow<'a, [Record]> {
    let restores = Vec::from_iter(
        history.iter().filter(|record| matches!(record.entry, Entry::Restored | Entry::RestoredFromBackup)),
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

fn unanswered(mut record: Record) -> Option<Record> {
    match &mut record.entry {
        Entry::Post { answer, .. } => *answer = None,
        Entry::Commit { answer, .. } | Entry::Upgrade { answer, .. } => *answer = CommitAnswer::Unknown,
        Entry::Deploy { seq, .. } | Entry::Secret { seq, .. } => *seq = None,
        // A watch that outlives a restore is judged by its last state, and its seqs may fall.
        Entry::Read { .. } | Entry::Update { .. } => return None,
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
