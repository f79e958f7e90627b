//! The fate of each event: one id, and one committed run or a visible failure that has a cause.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::Text;

use super::history::{Accepted, Entry, Failure, Outcome, Record, SPACE_FULL};
use super::index::{Index, Plan};
use super::restores::{explains_loss, is_in_doubt, is_undone};
use super::script::{Cause, End, NOBODY, Tag, run_digest};
use super::verdict::{Verdict, Violation};

/// What the lists of failures showed.
#[derive(Debug, Default)]
pub struct Failures {
    /// Those that were listed, and not only in a time that a restored backup has undone.
    pub standing: BTreeSet<Tag>,
    /// Those that were listed after a backup that was then restored. That excuses nothing.
    undone: BTreeSet<Tag>,
    ever: BTreeSet<Tag>,
    rejected: BTreeSet<Tag>,
    at_the_end: BTreeSet<Tag>,
    floods: BTreeSet<Tag>,
    /// The check of effects asks for their cause.
    pub undecided: BTreeSet<Tag>,
}

impl Failures {
    pub fn has_listed(&self, tag: Tag) -> bool {
        self.ever.contains(&tag) || self.undone.contains(&tag)
    }

    /// Whether a script that has no committed run is accounted for. Clients dismiss the failures that
    /// are undeliverable, rejected, replied to or floods, and retry the rest.
    pub fn excuses(&self, plan: &Plan) -> bool {
        let tag = plan.script.tag;
        match plan.program {
            NOBODY => self.ever.contains(&tag),
            _ if self.floods.contains(&tag) => true,
            _ if plan.script.end == End::Reject && is_heard(plan) => true,
            _ if plan.send.is_some_and(|send| send.wants_reply) => self.ever.contains(&tag),
            _ => self.rejected.contains(&tag) || self.at_the_end.contains(&tag),
        }
    }
}

/// Whether a client or a program gets the script's outcome. Otherwise its rejection is listed.
fn is_heard(plan: &Plan) -> bool {
    plan.send.is_none_or(|send| send.wants_reply)
}

pub fn check(history: &[Record], index: &Index, verdict: &mut Verdict) -> Failures {
    let failures = check_failures(history, index, verdict);
    check_ids(history, index, verdict);
    check_retries(history, index, verdict);
    super::batches::check(history, index, &failures, verdict);
    check_refusals(history, index, verdict);
    index.judged_plans().for_each(|plan| check_runs(index, plan, &failures, verdict));
    for record in history {
        let Entry::Post { script, answer: Some(answer), .. } = &record.entry else { continue };
        verdict.count("accepted posts");
        let plan = &index.plans[&script.tag];
        if index.runs(script.tag).is_empty() && !failures.excuses(plan) {
            verdict.flag(Violation::EventLost, plan.space, format_args!("{record:?} never committed"));
        } else if !is_true(index, plan, answer) {
            let detail = format_args!("the client got {answer:?} for {:?}", index.runs(script.tag));
            verdict.flag(Violation::WrongOutcome, plan.space, detail);
        }
        if let Outcome::Failed { code } = &answer.outcome
            && !has_cause(index, plan, code, record)
        {
            verdict.flag(Violation::NeedlessFailure, plan.space, format_args!("{record:?}"));
        }
    }
    failures
}

fn backups_in(history: &[Record]) -> Vec<&Record> {
    history.iter().filter(|record| matches!(record.entry, Entry::RestoredFromBackup { .. })).collect()
}

fn check_failures(history: &[Record], index: &Index, verdict: &mut Verdict) -> Failures {
    let mut failures = Failures::default();
    let backups = backups_in(history);
    for record in history {
        let (Entry::Failure(failure) | Entry::FailureLeft(failure)) = &record.entry else { continue };
        if super::requests::refusal_in(failure).is_some() || super::requests::is_withheld(failure) {
            continue;
        }
        let code = failure.code.as_str();
        verdict.count(match code {
            _ if failure.gap.is_some() => "gaps",
            "load_failed" => "load failures",
            _ if failure.is_for_triggers() => "runs with too many triggers",
            SPACE_FULL => "failures in full spaces",
            _ => "other failures",
        });
        let is_explained = match failure.tag.and_then(|tag| index.plans.get(&tag)) {
            Some(plan) if failure.is_undecided() => plan.send.is_some(),
            Some(plan) if failure.is_for_triggers() => index.has_too_many_triggers(plan),
            Some(plan) => !(code == "rejected" && is_heard(plan)) && has_cause(index, plan, code, record),
            // Nothing else can fail a reply or a trigger.
            None if failure.is_for_triggers() => false,
            None if failure.lost_effects().is_some() => explains_loss(history, index, record, failure),
            None => {
                (code == SPACE_FULL || failure.gap.is_some())
                    && index.fault_explains(code, &record.space, 0, record.answered)
            }
        };
        if !is_explained {
            verdict.flag(Violation::NeedlessFailure, &record.space, format_args!("{record:?}"));
        }
        if is_undone(&backups, record) {
            failures.undone.extend(failure.tag);
            continue;
        }
        failures.ever.extend(failure.tag);
        failures.standing.extend(failure.tag.filter(|_| !is_in_doubt(&backups, record)));
        failures.rejected.extend(failure.tag.filter(|_| code == "rejected"));
        failures.undecided.extend(failure.tag.filter(|_| failure.is_undecided()));
        failures.floods.extend(failure.tag.filter(|_| failure.is_for_triggers()));
        if matches!(record.entry, Entry::FailureLeft(_)) {
            failures.at_the_end.extend(failure.tag);
        }
    }
    failures
}

fn has_cause(index: &Index, plan: &Plan, code: &str, seen_in: &Record) -> bool {
    match code {
        "handler_threw" => plan.script.end == End::ThrowOnce,
        "rejected" => plan.script.end == End::Reject,
        "undeliverable" => plan.program == NOBODY,
        SPACE_FULL if index.has_too_many_triggers(plan) => true,
        _ => index.fault_explains(code, &seen_in.space, plan.posted, seen_in.answered),
    }
}

fn check_runs(index: &Index, plan: &Plan, failures: &Failures, verdict: &mut Verdict) {
    let runs = index.runs(plan.script.tag);
    let has_failed =
        [&failures.at_the_end, &failures.floods].iter().any(|tags| tags.contains(&plan.script.tag));
    if runs.len() + usize::from(has_failed) > 1 {
        let violation = if plan.send.is_some() { Violation::EffectDoubled } else { Violation::EventDoubled };
        verdict.flag(violation, plan.space, format_args!("more than one outcome; the runs are {runs:?}"));
    }
    for run in runs {
        let may_commit = match plan.script.end {
            End::Return => true,
            End::Reject => false,
            End::ThrowOnce => run.receipt.attempt > 1,
        };
        let is_in_place = (run.space, run.receipt.program.as_str()) == (plan.space, plan.program);
        if !may_commit || !is_in_place || plan.send.is_none() != (run.receipt.sender == "user") {
            verdict.flag(Violation::PhantomRun, run.space, format_args!("{run:?} does not fit {plan:?}"));
        }
    }
}

/// Clients retry only what they have seen listed, or all that has thrown.
fn check_retries(history: &[Record], index: &Index, verdict: &mut Verdict) {
    let in_bulk =
        BTreeSet::from_iter(history.iter().filter(|it| it.entry == Entry::ThrownRetried).map(|it| &it.space));
    let listed: BTreeSet<_> = history
        .iter()
        .filter_map(
            |record| if let Entry::Failure(failure) = &record.entry { Some(&failure.id) } else { None },
        )
        .collect();
    for Record { space, entry, .. } in history {
        let Entry::RunReceipt { receipt, .. } = entry else { continue };
        let has_thrown = || matches!(receipt.cause, Cause::Script { tag, .. } if index.plans.get(&tag).is_some_and(|it| it.script.end == End::ThrowOnce));
        if receipt.attempt > 1 && !listed.contains(&receipt.id) && !(in_bulk.contains(space) && has_thrown())
        {
            verdict.flag(Violation::PhantomRun, space, format_args!("nobody retried {receipt:?}"));
        }
    }
}

fn check_refusals(history: &[Record], index: &Index, verdict: &mut Verdict) {
    for Record { space, entry, .. } in history {
        let &Entry::Refused(refused) = entry else { continue };
        verdict.count("refusals by full spaces");
        let is_its_receipt =
            |it: &&Record| matches!(it.entry, Entry::CommitReceipt { tag, .. } if tag == refused);
        if !index.runs(refused).is_empty() || index.spaces[space.as_str()].iter().any(is_its_receipt) {
            verdict.flag(Violation::RefusalIgnored, space, format_args!("{refused} has a receipt"));
        }
    }
}

/// Whether an answer to a post fits the run that committed. A retry gives an event a new seq.
fn is_true(index: &Index, plan: &Plan, answer: &Accepted) -> bool {
    let Some(run) = index.runs(plan.script.tag).first() else {
        return !matches!(answer.outcome, Outcome::Done { .. });
    };
    let was_retried = run.receipt.attempt > 1;
    let is_same_seq = answer.seq == run.receipt.seq || was_retried && answer.seq < run.receipt.seq;
    is_same_seq
        && match answer.outcome {
            Outcome::Pending => true,
            Outcome::Failed { .. } => was_retried,
            Outcome::Done { result, committed } => {
                (result, committed) == (run_digest(plan.script.tag, &run.receipt.saw), run.committed)
            }
        }
}

/// A script has one id wherever it is seen, and no id is that of two runs.
fn check_ids(history: &[Record], index: &Index, verdict: &mut Verdict) {
    let mut ids: BTreeMap<Tag, &Text> = BTreeMap::new();
    let mut causes: BTreeMap<&Text, &Cause> = BTreeMap::new();
    let backups = backups_in(history);
    let is_effect = |tag| index.plans.get(tag).is_some_and(|plan| plan.send.is_some());
    for record in history {
        let (tag, id) = match &record.entry {
            // The backup may be from before it was sent. The restored cluster then sends it under an id of its own.
            Entry::Failure(Failure { tag: Some(tag), .. })
                if is_effect(tag) && is_in_doubt(&backups, record) =>
            {
                continue;
            }
            Entry::Post { script, answer: Some(answer), .. } => (script.tag, &answer.id),
            Entry::Failure(Failure { tag: Some(tag), id, .. })
            | Entry::FailureLeft(Failure { tag: Some(tag), id, .. }) => (*tag, id),
            Entry::RunReceipt { receipt, .. } => {
                if let Some(other) =
                    causes.insert(&receipt.id, &receipt.cause).filter(|&it| *it != receipt.cause)
                {
                    let detail = format_args!("{receipt:?} has the id of {other:?}");
                    verdict.flag(Violation::UnstableId, &record.space, detail);
                }
                let Cause::Script { tag, .. } = receipt.cause else { continue };
                (tag, &receipt.id)
            }
            _ => continue,
        };
        if let Some(other) = ids.insert(tag, id).filter(|&other| other != id && index.is_judged(tag)) {
            verdict.flag(
                Violation::UnstableId,
                &record.space,
                format_args!("script {tag} is {other} and {id}"),
            );
        }
    }
}
