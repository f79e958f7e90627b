//! A history, arranged by space and by tag.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Seq, Text};

use super::clocks::Clocks;
use super::history::{Entry, Micros, Record, SPACE_FULL};
use super::script::{Cause, Receipt, Script, Send, Step, Tag};

/// A run that committed.
#[derive(Clone, Copy, Debug)]
pub struct Run<'a> {
    pub space: &'a str,
    pub committed: Seq,
    pub receipt: &'a Receipt,
}

/// A script that a client wrote, whether or not it ever came to run.
#[derive(Clone, Copy, Debug)]
pub struct Plan<'a> {
    pub space: &'a str,
    pub program: &'a str,
    pub script: &'a Script,
    /// The step of another script that sends it, unless a client posted it.
    pub send: Option<&'a Send>,
    /// When the post that holds it was first sent.
    pub posted: Micros,
}

#[derive(Debug, Default)]
pub struct Index<'a> {
    pub spaces: BTreeMap<&'a str, Vec<&'a Record>>,
    pub plans: BTreeMap<Tag, Plan<'a>>,
    pub clocks: Clocks<'a>,
    runs: BTreeMap<Tag, Vec<Run<'a>>>,
    replies: BTreeMap<Tag, Vec<Run<'a>>>,
    /// The spans in which each space's loads were made to fail.
    load_faults: BTreeMap<&'a Text, Vec<(Micros, Micros)>>,
    /// The spans in which any space may have been full.
    size_limits: Vec<(Micros, Micros)>,
    are_triggers_limited: bool,
    pub is_nothing_followed: bool,
    /// The scripts and calls that follow from a post before the last restore.
    before_restore: BTreeSet<Tag>,
    secrets: BTreeMap<&'a str, Vec<(&'a Text, Option<Seq>)>>,
}

impl<'a> Index<'a> {
    pub fn new(history: &'a [Record]) -> Self {
        let mut index = Self::default();
        for record in history {
            let space = record.space.as_str();
            index.spaces.entry(space).or_default().push(record);
            match &record.entry {
                Entry::Post { program, script, .. } => {
                    index.plan(Plan { space, program, script, send: None, posted: record.sent });
                }
                Entry::RunReceipt { committed, receipt } => {
                    let run = Run { space, committed: *committed, receipt };
                    match receipt.cause {
                        Cause::Script { tag, .. } => index.runs.entry(tag).or_default().push(run),
                        Cause::Reply { tag, .. } => index.replies.entry(tag).or_default().push(run),
                        Cause::Change { .. } => {}
                    }
                }
                Entry::LoadsFailed => {
                    index.load_faults.entry(&record.space).or_default().push((record.sent, record.answered));
                }
                Entry::SizesLimited => index.size_limits.push((record.sent, record.answered)),
                Entry::WallClock(clock) => index.clocks.add(*clock),
                Entry::Stamp { space, seq, stamp } => index.clocks.add_stamp(space, *seq, *stamp),
                Entry::TriggersLimited => index.are_triggers_limited = true,
                Entry::NothingFollowed => index.is_nothing_followed = true,
                Entry::Secret { value, seq } => index.secrets.entry(space).or_default().push((value, *seq)),
                _ => {}
            }
        }
        let restores = history.iter().filter(|record| record.entry == Entry::Restored);
        let restored = restores.map(|record| record.answered).max();
        for plan in index.plans.values().filter(|plan| Some(plan.posted) <= restored) {
            let call_in = |step: &Step| if let Step::Request(call) = step { Some(call.tag) } else { None };
            index
                .before_restore
                .extend(plan.script.steps.iter().filter_map(call_in).chain([plan.script.tag]));
        }
        index
    }

    /// A restore may have cut the work of an earlier post anywhere, so it may be lost in part or done twice.
    pub fn is_judged(&self, tag: Tag) -> bool {
        !self.before_restore.contains(&tag)
    }

    pub fn judged_plans(&self) -> impl Iterator<Item = &Plan<'a>> {
        self.plans.values().filter(|plan| self.is_judged(plan.script.tag))
    }

    fn plan(&mut self, plan: Plan<'a>) {
        let known = self.plans.entry(plan.script.tag).or_insert(plan);
        known.posted = known.posted.min(plan.posted);
        for step in &plan.script.steps {
            if let Step::Send(send) = step {
                let Send { space, program, script, .. } = &**send;
                self.plan(Plan { space, program, script, send: Some(send), posted: plan.posted });
            }
        }
    }

    /// The committed runs of a script.
    pub fn runs(&self, tag: Tag) -> &[Run<'a>] {
        self.runs.get(&tag).map_or(&[], Vec::as_slice)
    }

    /// The runs in a space that threw or rejected, as far as a client or a program has heard.
    pub fn failed_runs(&self, space: &str) -> Vec<&'a Receipt> {
        let seen = self.spaces[space].iter().filter_map(|record| match &record.entry {
            Entry::FailedRun(receipt) => Some(receipt),
            _ => None,
        });
        let replies =
            self.judged_plans().filter(|it| it.space == space).flat_map(|it| self.replies(it.script.tag));
        seen.chain(replies.filter_map(|reply| reply.receipt.failed.as_deref())).collect()
    }

    /// The committed runs that took a script's reply.
    pub fn replies(&self, tag: Tag) -> &[Run<'a>] {
        self.replies.get(&tag).map_or(&[], Vec::as_slice)
    }

    /// Of the space's last run.
    pub fn last_seq(&self, space: &str) -> Seq {
        let runs = self.runs.values().chain(self.replies.values()).flatten();
        runs.filter(|it| it.space == space).map(|it| it.committed).max().unwrap_or(0)
    }

    /// The values that were given to a space's secret, each with its seq if that is known.
    pub fn secrets(&self, space: &str) -> &[(&'a Text, Option<Seq>)] {
        self.secrets.get(space).map_or(&[], Vec::as_slice)
    }

    pub fn has_too_many_triggers(&self, plan: &Plan) -> bool {
        self.are_triggers_limited && plan.script.floods()
    }

    /// Whether a fault between those times may have caused an error with this code in the space.
    pub fn fault_explains(&self, code: &str, space: &Text, from: Micros, until: Micros) -> bool {
        let spans = match code {
            "load_failed" => self.load_faults.get(space),
            SPACE_FULL => Some(&self.size_limits),
            _ => None,
        };
        spans.into_iter().flatten().any(|&(start, end)| start <= until && from <= end)
    }
}
