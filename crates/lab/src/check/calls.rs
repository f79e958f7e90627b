//! Requests with a policy: what their server saw, against what `caller.ts` was told.

use serde::{Deserialize, Serialize};
use tidewell_model::era::SEQ_LEAP;
use tidewell_model::{Seq, Text};

use super::history::{Entry, Micros, Record};
use super::script::Tag;
use super::verdict::{Verdict, Violation};

pub const SOURCE: &str = include_str!("caller.ts");
/// The one limit of each space.
pub const PER_SECOND: usize = 5;
pub const AT_ONCE: usize = 3;
/// What the nodes' clocks leave open, and an attempt's way to its server.
const LEEWAY: Micros = 500_000;
/// So long after it wakes, a machine may still send what it had begun.
const WAKING: Micros = 1_000_000;

/// An event for `caller.ts`, and the body of its request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Plan {
    pub tag: Tag,
    pub attempts: Option<u32>,
    pub for_ms: Option<u64>,
    pub is_limited: bool,
    pub streams: bool,
    pub with_secret: bool,
    pub cancel_after_ms: Option<u64>,
    /// How many attempts the server is to fail.
    pub mishaps: usize,
}

/// An attempt that has reached the server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Visit {
    pub key: Text,
    pub began: Micros,
    /// When the server had answered, or its connection closed.
    pub ended: Micros,
    /// The body that it meant to send, with any secret hidden. No two are alike.
    pub text: String,
    /// It was not made to fail.
    pub succeeds: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Heard {
    Part {
        attempt: u32,
        text: String,
    },
    Answer {
        attempts: u32,
        body: Option<String>,
    },
    /// With how far the space's seq has risen since the request was made.
    Withheld {
        attempts: u32,
        seqs: Seq,
    },
    Error {
        attempts: u32,
        code: Text,
        may_have_arrived: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Story {
    pub plan: Plan,
    pub visits: Vec<Visit>,
    /// `None` if its event never ran.
    pub heard: Option<Vec<Heard>>,
}

/// All of one space's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    pub stories: Vec<Story>,
    /// When a store stood still. It can neither break its attempts off then, nor know that it leads no longer.
    pub freezes: Vec<(Micros, Micros)>,
    /// How short a second of a node's may seem to the server.
    pub second: Micros,
}

pub fn check(history: &[Record], verdict: &mut Verdict) {
    for Record { space, entry, .. } in history {
        if let Entry::Calls(calls) = entry {
            calls.check(space, verdict);
        }
    }
}

impl Calls {
    pub fn check(&self, space: &str, verdict: &mut Verdict) {
        for story in &self.stories {
            if let Err(violation) = self.judge(story, verdict) {
                verdict.flag(violation, space, format_args!("{story:?}"));
            }
        }
        let limited = self.stories.iter().filter(|it| it.plan.is_limited).flat_map(|it| &it.visits);
        let mut visits = Vec::from_iter(limited.filter(|it| !self.is_frozen(it.began, it.began)));
        visits.sort_by_key(|visit| visit.began);
        for (at, visit) in visits.iter().enumerate() {
            verdict.count("attempts under a limit");
            let open = visits[..=at]
                .iter()
                .filter(|it| it.ended > visit.began && !self.is_frozen(it.began, it.ended));
            let recent = visits[..=at].iter().filter(|it| it.began + self.second > visit.began);
            for (others, most) in [(Vec::from_iter(open), AT_ONCE), (Vec::from_iter(recent), PER_SECOND)] {
                if others.len() > most {
                    verdict.flag(Violation::LimitPassed, space, format_args!("over {most}: {others:?}"));
                }
            }
        }
    }

    fn is_frozen(&self, from: Micros, to: Micros) -> bool {
        self.freezes.iter().any(|&(start, end)| start <= to && from <= end + WAKING)
    }

    fn judge(&self, Story { plan, visits, heard }: &Story, verdict: &mut Verdict) -> Result<(), Violation> {
        let Some(heard) = heard else { return demand(visits.is_empty(), Violation::PhantomRequest) };
        verdict.count("requests with a policy");
        let (reply, parts) = heard.split_last().ok_or(Violation::WrongReply)?;
        let (Heard::Answer { attempts, .. }
        | Heard::Withheld { attempts, .. }
        | Heard::Error { attempts, .. }) = *reply
        else {
            return Err(Violation::WrongReply);
        };
        demand(visits.iter().all(|visit| visit.key == visits[0].key), Violation::UnstableId)?;
        let is_within =
            visits.len() <= attempts as usize && plan.attempts.is_none_or(|most| attempts <= most);
        demand(is_within, Violation::TooManyAttempts)?;
        if let (Some(span), [first, .., last]) = (plan.for_ms, &visits[..]) {
            let is_late = last.began > first.began + span * 1_000 + LEEWAY;
            demand(!is_late || self.is_frozen(last.began, last.began), Violation::TooManyAttempts)?;
        }
        let texts = texts_by_attempt(parts, verdict)?;
        let mut later = visits.iter();
        let is_shown = |(number, text): &(u32, String)| {
            *number <= attempts && plan.streams && later.any(|visit| visit.text.starts_with(text))
        };
        demand(texts.iter().all(is_shown), Violation::WrongPart)?;
        match reply {
            Heard::Answer { body, .. } => {
                let streamed = texts.last().filter(|(number, _)| *number == attempts).map(|(_, text)| text);
                let text = if plan.streams { streamed.filter(|_| body.is_none()) } else { body.as_ref() };
                demand(visits.iter().any(|it| it.succeeds && Some(&it.text) == text), Violation::WrongPart)
            }
            Heard::Withheld { seqs, .. } => {
                let is_due = plan.with_secret && *seqs >= SEQ_LEAP && visits.iter().any(|it| it.succeeds);
                demand(is_due, Violation::WrongReply)
            }
            Heard::Error { code, may_have_arrived, .. } => {
                verdict.count(if code == "cancelled" { "cancelled requests" } else { "requests given up" });
                demand(*may_have_arrived || visits.is_empty(), Violation::WrongReply)?;
                let is_due = match code.as_str() {
                    "cancelled" => plan.cancel_after_ms.is_some(),
                    "undeliverable" => {
                        plan.attempts == Some(attempts) || plan.for_ms.is_some() && attempts > 0
                    }
                    _ => false,
                };
                demand(is_due, Violation::RequestLost)
            }
            Heard::Part { .. } => Err(Violation::WrongReply),
        }
    }
}

fn demand(holds: bool, violation: Violation) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(violation) }
}

fn texts_by_attempt(parts: &[Heard], verdict: &mut Verdict) -> Result<Vec<(u32, String)>, Violation> {
    let mut texts = Vec::<(u32, String)>::new();
    for part in parts {
        let Heard::Part { attempt, text } = part else { return Err(Violation::WrongReply) };
        verdict.count("parts of answers");
        match texts.last_mut() {
            Some((last, all)) if last == attempt => *all += text,
            Some((last, _)) if *last > *attempt => return Err(Violation::WrongPart),
            _ => texts.push((*attempt, text.clone())),
        }
    }
    Ok(texts)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn visit(began: Micros, text: &str) -> Visit {
        Visit { key: "k".into(), began, ended: began + 100, text: text.into(), succeeds: true }
    }

    fn part(attempt: u32, text: &str) -> Heard {
        Heard::Part { attempt, text: text.into() }
    }

    fn violations_after(change: impl FnOnce(&mut Vec<Visit>, &mut Vec<Heard>, &mut Plan)) -> Vec<Violation> {
        let mut plan = Plan {
            tag: 1,
            attempts: Some(9),
            for_ms: None,
            is_limited: true,
            streams: true,
            with_secret: false,
            cancel_after_ms: None,
            mishaps: 1,
        };
        let mut visits = vec![visit(0, "ab"), visit(1_000, "cd")];
        let mut heard =
            vec![part(1, "a"), part(2, "c"), part(2, "d"), Heard::Answer { attempts: 2, body: None }];
        change(&mut visits, &mut heard, &mut plan);
        let (stories, mut verdict) = (vec![Story { plan, visits, heard: Some(heard) }], Verdict::default());
        Calls { stories, freezes: Vec::new(), second: 1_000_000 }.check("a", &mut verdict);
        verdict.violations.into_keys().collect()
    }

    #[test]
    fn each_broken_promise_is_found() {
        use Violation::*;
        let error = |attempts, may_have_arrived| {
            vec![Heard::Error { attempts, code: "undeliverable".into(), may_have_arrived }]
        };
        assert_eq!(violations_after(|_, _, _| {}), []);
        assert_eq!(violations_after(|_, heard, _| heard.swap(1, 2)), [WrongPart]);
        assert_eq!(violations_after(|_, heard, _| heard.swap(0, 1)), [WrongPart]);
        assert_eq!(violations_after(|_, heard, _| _ = heard.remove(2)), [WrongPart]);
        assert_eq!(violations_after(|_, heard, _| heard.swap(2, 3)), [WrongReply]);
        assert_eq!(violations_after(|_, heard, _| heard.push(heard[3].clone())), [WrongReply]);
        assert_eq!(violations_after(|_, _, plan| plan.attempts = Some(1)), [TooManyAttempts]);
        assert_eq!(violations_after(|_, heard, _| *heard = error(9, true)), []);
        assert_eq!(violations_after(|_, heard, _| *heard = error(9, false)), [WrongReply]);
        assert_eq!(violations_after(|_, heard, _| *heard = error(8, true)), [RequestLost]);
        for (gap, more) in [(1_000, 4), (1, 3)] {
            let crowd = |visits: &mut Vec<Visit>, heard: &mut Vec<Heard>, _: &mut Plan| {
                visits.extend((1..=more).map(|at| visit(1_000 + at * gap, "")));
                *heard = error(9, true);
            };
            assert_eq!(violations_after(crowd), [LimitPassed]);
        }
    }
}
