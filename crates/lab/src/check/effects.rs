//! What committed runs sent, against what arrived.

use std::collections::BTreeMap;

use tidewell_model::{Seq, UnixMs};

use super::clocks::{Clocks, Stamp};
use super::events::Failures;
use super::index::{Index, Plan, Run};
use super::script::{Cause, Send, Tag, room_of, run_digest};
use super::verdict::{Verdict, Violation};

/// An effect of a committed run.
#[derive(Clone, Copy, Debug)]
struct Sent<'a> {
    by: Run<'a>,
    send: &'a Send,
    /// The run's digest when it sent it. A run of the same script that was withdrawn has another.
    stamp: u32,
    /// The first run to cancel its key, or to use that for another, unless its event came after the due time.
    cancelled_by: Option<Run<'a>>,
    /// That run, if its event came after the due time.
    cancelled_late_by: Option<Run<'a>>,
}

fn acceptance(run: Run, clocks: &Clocks) -> Stamp {
    clocks.stamp(run.space, run.receipt.seq, run.receipt.accepted_at)
}

impl Sent<'_> {
    fn due(&self) -> UnixMs {
        self.by.receipt.accepted_at + self.send.delay_ms
    }

    fn truly_due(&self, clocks: &Clocks) -> UnixMs {
        acceptance(self.by, clocks).truly + self.send.delay_ms
    }

    fn may_be_due_before(&self, run: Run, clocks: &Clocks) -> bool {
        clocks.may_have_passed(self.send.delay_ms, acceptance(self.by, clocks), acceptance(run, clocks))
    }

    /// Wrong clocks may give events wrong times. No other fault excuses a late cancellation.
    fn only_seems_cancelled_late(&self, clocks: &Clocks) -> bool {
        self.cancelled_late_by.is_some_and(|run| acceptance(run, clocks).truly <= self.truly_due(clocks))
    }

    /// Whatever times the two handlers were shown.
    fn is_cancelled_far_too_late(&self, clocks: &Clocks) -> bool {
        self.cancelled_by.is_some_and(|run| {
            let ran_at = clocks.true_time_of(run.space, run.committed).unwrap_or(0);
            clocks.is_long_over(
                self.send.delay_ms,
                acceptance(self.by, clocks),
                acceptance(run, clocks),
                ran_at,
            )
        })
    }

    fn may_be_left_open(&self, clocks: &Clocks) -> bool {
        self.cancelled_late_by.is_some_and(|run| {
            let ran_at = clocks.true_time_of(run.space, run.committed).unwrap_or(0);
            clocks.leave_open(
                self.send.delay_ms,
                acceptance(self.by, clocks),
                acceptance(run, clocks),
                ran_at,
            )
        })
    }

    /// Otherwise a clock that was ahead may have let it fall due first.
    fn is_cancelled_in_time(&self, clocks: &Clocks) -> bool {
        self.cancelled_by
            .is_some_and(|run| run.committed == self.by.committed || !self.may_be_due_before(run, clocks))
            || self.cancelled_late_by.is_some_and(|run| {
                clocks.is_far_from_over(
                    self.send.delay_ms,
                    acceptance(self.by, clocks),
                    acceptance(run, clocks),
                )
            })
    }
}

/// Each space's effects, in the order in which they were sent.
#[derive(Default)]
pub struct Sends<'a> {
    all: Vec<Sent<'a>>,
    /// By space, program and key: the place in `all` of the delayed send that has that key.
    keys: BTreeMap<(&'a str, &'a str, &'a str), usize>,
}

impl<'a> Sends<'a> {
    pub fn send(&mut self, by: Run<'a>, send: &'a Send, stamp: u32) {
        if let Some(key) = &send.key {
            self.cancel(by, key);
            self.keys.insert((by.space, &by.receipt.program, key), self.all.len());
        }
        self.all.push(Sent { by, send, stamp, cancelled_by: None, cancelled_late_by: None });
    }

    pub fn cancel(&mut self, by: Run<'a>, key: &'a str) {
        if let Some(place) = self.keys.remove(&(by.space, by.receipt.program.as_str(), key)) {
            let sent = &mut self.all[place];
            if by.receipt.accepted_at <= sent.due() {
                sent.cancelled_by = Some(by);
            } else {
                sent.cancelled_late_by = Some(by);
            }
        }
    }
}

pub fn check(index: &Index, Sends { all: sent, .. }: &Sends, failures: &Failures, verdict: &mut Verdict) {
    let by_tag: BTreeMap<Tag, &Sent> = sent.iter().map(|sent| (sent.send.script.tag, sent)).collect();
    for plan in index.judged_plans().filter(|plan| plan.send.is_some()) {
        let tag = plan.script.tag;
        let has_arrived = !index.runs(tag).is_empty() || !index.replies(tag).is_empty();
        let has_left = has_arrived || failures.standing.contains(&tag);
        match by_tag.get(&tag) {
            // A restore may have undone a listing that is not standing.
            Some(sent)
                if failures.undecided.contains(&tag) && (failures.standing.contains(&tag) || !has_left) =>
            {
                verdict.count("cancels that no clock can judge");
                if has_arrived || !sent.may_be_left_open(&index.clocks) {
                    verdict.flag(
                        Violation::NeedlessFailure,
                        sent.by.space,
                        format_args!("{sent:?} was listed"),
                    );
                }
            }
            Some(sent) if !has_left && sent.is_cancelled_far_too_late(&index.clocks) => {
                verdict.flag(
                    Violation::EffectLost,
                    sent.by.space,
                    format_args!("{sent:?} was cancelled too late"),
                );
            }
            Some(sent) if sent.cancelled_by.is_some() && !has_left => verdict.count("cancelled effects"),
            Some(sent) if !has_left && sent.only_seems_cancelled_late(&index.clocks) => {
                verdict.count("effects that were cancelled under wrong clocks");
            }
            Some(sent) if sent.is_cancelled_in_time(&index.clocks) => {
                verdict.flag(Violation::CancelIgnored, sent.by.space, format_args!("{sent:?} was sent"));
            }
            Some(sent) => {
                check_arrival(index, plan, sent, failures, verdict);
                check_reply(index, sent, verdict);
            }
            None if has_left => {
                let detail =
                    format_args!("no committed run sent script {tag}; its runs: {:?}", index.runs(tag));
                verdict.flag(Violation::PhantomEffect, plan.space, detail);
            }
            None if failures.has_listed(tag) => verdict.count("undone effects"),
            None => {}
        }
    }
    check_order(index, sent, verdict);
}

fn check_arrival(index: &Index, plan: &Plan, sent: &Sent, failures: &Failures, verdict: &mut Verdict) {
    verdict.count(if sent.send.delay_ms > 0 { "delayed effects" } else { "effects" });
    let tag = plan.script.tag;
    let Some(&run @ Run { receipt, .. }) = index.runs(tag).first() else {
        if !failures.excuses(plan) {
            verdict.flag(Violation::EffectLost, plan.space, format_args!("{sent:?} never arrived"));
        }
        return;
    };
    let sender = format!("{}/{}", sent.by.space, sent.by.receipt.program);
    if receipt.cause != (Cause::Script { tag, stamp: Some(sent.stamp) }) || receipt.sender != sender {
        verdict.flag(Violation::PhantomEffect, plan.space, format_args!("{receipt:?} is not {sent:?}"));
    }
    let due = sent.due();
    if sent.send.delay_ms > 0 && !sent.may_be_due_before(run, &index.clocks) {
        verdict.flag(Violation::EffectEarly, plan.space, format_args!("{receipt:?} was due at {due}"));
    }
}

/// The reply carries the effect's final outcome: a result if and only if a run of it committed.
fn check_reply(index: &Index, sent: &Sent, verdict: &mut Verdict) {
    let tag = sent.send.script.tag;
    let result = index.runs(tag).first().map(|run| run_digest(tag, &run.receipt.saw));
    let cause = Cause::Reply { tag, result };
    let expected = sent.send.wants_reply.then_some((sent.by.space, &sent.by.receipt.program, &cause));
    let replies = index.replies(tag);
    replies.iter().for_each(|_| verdict.count("replies"));
    if !replies.iter().map(|run| (run.space, &run.receipt.program, &run.receipt.cause)).eq(expected) {
        let detail = format_args!("expected {expected:?} for {:?}, and got {replies:?}", sent.send);
        verdict.flag(Violation::WrongReply, sent.by.space, detail);
    }
}

/// The seqs that one target has given to one source's effects.
#[derive(Default)]
struct Arrivals<'a> {
    /// The source's wave that is being looked at.
    wave: Seq,
    highest: Seq,
    highest_before_wave: Seq,
    /// Within a wave, only the order of one room's runs is known.
    highest_by_room: BTreeMap<&'a str, Seq>,
}

fn check_order(index: &Index, sent: &[Sent], verdict: &mut Verdict) {
    let mut pairs: BTreeMap<(&str, &str), Arrivals> = BTreeMap::new();
    for sent in sent.iter().filter(|sent| sent.send.delay_ms == 0 && index.is_judged(sent.send.script.tag)) {
        let runs = index.runs(sent.send.script.tag);
        let Some(run) = runs.first().filter(|run| run.receipt.attempt == 1) else { continue };
        let arrivals = pairs.entry((sent.by.space, run.space)).or_default();
        if arrivals.wave != sent.by.committed {
            (arrivals.wave, arrivals.highest_before_wave) = (sent.by.committed, arrivals.highest);
        }
        let seq = run.receipt.seq;
        let in_room = arrivals.highest_by_room.insert(room_of(&sent.by.receipt.program), seq);
        let earlier = arrivals.highest_before_wave.max(in_room.unwrap_or(0));
        if seq <= earlier {
            let detail = format_args!("{sent:?} arrived at seq {seq}, but an earlier effect at {earlier}");
            verdict.flag(Violation::EffectOrder, run.space, detail);
        }
        arrivals.highest = arrivals.highest.max(seq);
    }
}
