//! The HTTP requests that committed runs made, against what the outside server got and what came back.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::era::SEQ_LEAP;
use tidewell_model::{Seq, Text};

use super::history::{Attempt, Entry, Failure, Record};
use super::index::{Index, Run};
use super::script::{Call, Cause, Receipt, Step, Tag, mix, secret_path};
use super::verdict::{Verdict, Violation};

/// A request of a committed run.
#[derive(Clone, Copy, Debug)]
pub struct Made<'a> {
    pub by: Run<'a>,
    pub call: &'a Call,
    /// The run's digest when it made it.
    pub stamp: u32,
}

pub fn check(history: &[Record], index: &Index, made: &[Made], verdict: &mut Verdict) {
    let made: BTreeMap<Tag, &Made> = made.iter().map(|made| (made.call.tag, made)).collect();
    let mut attempts: BTreeMap<Tag, Vec<&Attempt>> = BTreeMap::new();
    let mut owners: BTreeMap<&Text, Tag> = BTreeMap::new();
    for Record { space, entry, .. } in history {
        let Entry::Attempt(attempt) = entry else { continue };
        verdict.count("attempts at requests");
        let is_judged = index.is_judged(attempt.tag);
        if is_judged && made.get(&attempt.tag).is_none_or(|made| made.stamp != attempt.stamp) {
            verdict.flag(Violation::PhantomRequest, space, format_args!("no committed run made {attempt:?}"));
        }
        let earlier = attempts.entry(attempt.tag).or_default();
        let owner = *owners.entry(&attempt.key).or_insert(attempt.tag);
        if owner != attempt.tag || is_judged && earlier.first().is_some_and(|first| first.key != attempt.key)
        {
            let detail = format_args!("{attempt:?} has the key of call {owner}, after {earlier:?}");
            verdict.flag(Violation::UnstableId, space, detail);
        }
        earlier.push(attempt);
    }
    let (mut listed, mut withheld) = (BTreeSet::new(), BTreeSet::new());
    for Record { space, entry, .. } in history {
        let (Entry::Failure(failure) | Entry::FailureLeft(failure)) = entry else { continue };
        listed.extend(refusal_in(failure).map(|answer| (space.as_str(), answer)));
        withheld.extend(is_withheld(failure).then_some((space.as_str(), &failure.id)));
    }
    for plan in index.judged_plans() {
        for step in &plan.script.steps {
            let Step::Request(Call { tag, .. }) = step else { continue };
            if let Some(made) = made.get(tag) {
                let attempts = attempts.get(tag).map_or(&[][..], Vec::as_slice);
                check_answer(index, made, attempts, verdict);
                check_listing(index, made, attempts, (&mut listed, &mut withheld), verdict);
                attempts.iter().for_each(|attempt| check_secret(index, made, attempt, verdict));
            } else if let Some(reply) = index.replies(*tag).first() {
                let detail = format_args!("no committed run asked for {reply:?}");
                verdict.flag(Violation::WrongReply, plan.space, detail);
            }
        }
    }
    for attempt in attempts.values().flatten().filter(|attempt| !index.is_judged(attempt.tag)) {
        listed.retain(|&(_, answer)| Some(answer) != attempt.answer);
    }
    for (space, answer) in listed {
        let detail =
            format_args!("a failure quotes the answer {answer}, which refused no request without a reply");
        verdict.flag(Violation::NeedlessFailure, space, detail);
    }
}

/// The digest of the answer that the failure of a refused request quotes. Any secret in it must be hidden.
pub fn refusal_in(failure: &Failure) -> Option<u32> {
    let (status, body) = failure.message.strip_prefix("the server answered ")?.split_once(": ")?;
    let number = body.strip_suffix("[secret]").unwrap_or(body).parse().ok()?;
    Some(mix(status.parse().ok()?, Some(number))).filter(|_| failure.code == "undeliverable")
}

/// Whether it is that of a refused request, and shows no body.
pub fn is_withheld(failure: &Failure) -> bool {
    failure.code == "undeliverable"
        && failure.message.starts_with("the server answered 404; its body is not shown")
}

/// Only an answer that could quote a lost secret may be shown without its body. So the space's seq must have leapt while the
/// request waited, as it does at a restore or after a loss of power.
fn may_be_withheld(made: &Made, answered_by: Seq) -> bool {
    (made.call.with_secret || made.call.url.is_none()) && answered_by >= made.by.committed + SEQ_LEAP
}

type Listed<'a, T> = BTreeSet<(&'a str, T)>;

/// A refusal that no program hears is listed. Takes it out of `listed`, or else one out of `withheld`.
fn check_listing<'a>(
    index: &Index,
    made: &Made<'a>,
    attempts: &[&Attempt],
    (listed, withheld): (&mut Listed<'a, u32>, &mut Listed<'a, &Text>),
    verdict: &mut Verdict,
) {
    if made.call.wants_reply {
        return;
    }
    let (refusals, successes): (Vec<&Attempt>, Vec<_>) =
        attempts.iter().filter(|attempt| attempt.answer.is_some()).partition(|attempt| attempt.is_refusal);
    if refusals
        .iter()
        .filter_map(|attempt| attempt.answer)
        .any(|answer| listed.remove(&(made.by.space, answer)))
    {
        verdict.count("refused requests");
    } else if successes.is_empty() && !refusals.is_empty() {
        let own = withheld.iter().find(|(space, _)| *space == made.by.space).copied();
        // A failure has no seq.
        let answered_by = index.last_seq(made.by.space);
        if own.is_some_and(|own| may_be_withheld(made, answered_by) && withheld.remove(&own)) {
            return verdict.count("withheld answers");
        }
        let detail = format_args!("{made:?} came as {attempts:?}, and no failure was listed");
        verdict.flag(Violation::RequestLost, made.by.space, detail);
    }
}

/// The server may have answered several attempts. The program hears of exactly one, if it asked to.
fn check_answer(index: &Index, made: &Made, attempts: &[&Attempt], verdict: &mut Verdict) {
    verdict.count("requests");
    let Made { by, call: &Call { tag, wants_reply, .. }, .. } = *made;
    let answers = || attempts.iter().filter(|attempt| attempt.answer.is_some());
    if answers().next().is_none() {
        verdict.flag(Violation::RequestLost, by.space, format_args!("{made:?} came as {attempts:?}"));
    }
    // The result of one that is withheld is its status.
    let shows = |reply: &Receipt, attempt: &Attempt| match reply.cause {
        Cause::Reply { result: Some(status @ (200 | 201 | 404)), .. } if attempt.answer != Some(status) => {
            attempt.is_refusal == (status == 404) && may_be_withheld(made, reply.seq)
        }
        _ => reply.cause == Cause::Reply { tag, result: attempt.answer },
    };
    let fits = |reply: &Run| {
        (reply.space, &reply.receipt.program) == (by.space, &by.receipt.program)
            && answers().any(|attempt| shows(reply.receipt, attempt))
    };
    let replies = index.replies(tag);
    replies.iter().for_each(|_| verdict.count("replies to requests"));
    if replies.len() != usize::from(wants_reply) || !replies.iter().all(fits) {
        let detail = format_args!("{:?} came as {attempts:?}, and got {replies:?}", made.call);
        verdict.flag(Violation::WrongReply, by.space, detail);
    }
}

/// A secret is filled in for each attempt, so it is no older than the one that the run's commit follows.
fn check_secret(index: &Index, made: &Made, attempt: &Attempt, verdict: &mut Verdict) {
    let secrets = index.secrets(made.by.space);
    let oldest = secrets.iter().filter_map(|&(_, seq)| seq).filter(|&seq| seq < made.by.committed).max();
    let is_right = match &attempt.secret {
        Some(sent) => {
            verdict.count("secrets in requests");
            made.call.with_secret
                && secrets.iter().any(|&(value, seq)| value == sent && (seq.is_none() || seq >= oldest))
        }
        None => !made.call.with_secret,
    };
    let secret_path = made.call.url.is_none().then(|| secret_path(made.by.space));
    secret_path.iter().for_each(|_| verdict.count("secret URLs"));
    if !is_right || attempt.path != secret_path.unwrap_or_default() {
        let detail = format_args!("{made:?} came as {attempt:?}, and the secrets were {secrets:?}");
        verdict.flag(Violation::WrongSecret, made.by.space, detail);
    }
}
