//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;

/// The first cases of a kind show its cause. Later ones mostly follow from them.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// An accepted event neither committed nor failed visibly.
    EventLost,
    EventDoubled,
    /// Its events were not accepted in a row, or only some were.
    BatchBroken,
    /// A run committed that nobody asked for, or that threw or was rejected.
    PhantomRun,
    /// A run saw something other than the state that its commit follows.
    WrongRunRead,
    /// A run threw or rejected on something other than a state in which it was its turn.
    WrongFailedRead,
    /// A run used code or a config that was not installed when it committed.
    WrongRelease,
    /// A run saw programs of two releases.
    HalfARelease,
    /// A run was shown another time than that of its event's acceptance.
    WrongTime,
    /// An upgrade was taken or refused wrongly.
    WrongUpgrade,
    /// A client was told an outcome that is not the event's.
    WrongOutcome,
    /// A program's events were not handled in acceptance order.
    EventOrder,
    /// An event failed with no cause.
    NeedlessFailure,
    EffectLost,
    EffectDoubled,
    /// An effect arrived that no committed run sent.
    PhantomEffect,
    EffectOrder,
    EffectEarly,
    /// A delayed effect arrived, though an event accepted before it was due cancelled or replaced it.
    CancelIgnored,
    /// A committed run's HTTP request never reached the server, or was given up before it had an answer.
    RequestLost,
    /// The server got a request that no committed run made.
    PhantomRequest,
    /// A request had another secret than its space's, or one that was replaced before its run committed.
    WrongSecret,
    /// A request had more or later attempts than its `retry` allows, or than its reply says.
    TooManyAttempts,
    /// More attempts came in a second, or at once, than their `limit` allows.
    LimitPassed,
    /// The parts of an answer were not what one attempt after another had got, or lacked some of the last.
    WrongPart,
    /// A post or commit took effect though its only attempt was refused.
    RefusalIgnored,
    /// An event had two ids, or two events had one. Likewise for requests and their keys.
    UnstableId,
    /// A reply was missing, doubled or wrong.
    WrongReply,
    /// An `onChange` run was missing, doubled or wrong.
    WrongTrigger,
    CommitLost,
    CommitDoubled,
    /// A conditional commit was taken or refused wrongly.
    WrongCondition,
    /// A client's read is not the state at its seq.
    WrongRead,
    /// An update left a watcher with something other than the state at its seq.
    WrongUpdate,
    /// A query's answer, to a call or in a watch, is not its result on the committed state at its seq.
    WrongQueryAnswer,
    /// A query's answer was worked out for another user.
    OtherUsersAnswer,
    /// The seq of a watched query's update was not above that of the one before.
    WatchWentBack,
    /// A watched query never came to its result on the last state.
    WatchLeftBehind,
    /// A change feed left out a commit or a part of one, or said too early that its consumer was up to date.
    ChangeSkipped,
    /// It told of a space's changes out of their order, or twice.
    ChangeOrder,
    /// It told of a write that no commit made.
    PhantomChange,
    /// It told of another space, part or tenant than its own.
    ForeignChange,
    /// It left its consumer with something other than the state at its seq.
    WrongFeedState,
    /// A request was ordered before one that had been answered when it began.
    RealTimeOrder,
    UnexpectedAnswer,
    /// The record has no read-out, as when the cluster never drained.
    Incomplete,
}

#[derive(Debug, Default)]
pub struct Verdict {
    /// How many of each thing were checked, so that an idle run cannot pass for a sound one.
    pub checked: BTreeMap<&'static str, u64>,
    /// How often each was found, and the first cases.
    pub violations: BTreeMap<Violation, (u64, Vec<String>)>,
}

impl Verdict {
    pub(super) fn count(&mut self, what: &'static str) {
        *self.checked.entry(what).or_default() += 1;
    }

    pub(super) fn flag(&mut self, violation: Violation, space: &str, detail: fmt::Arguments) {
        let (count, examples) = self.violations.entry(violation).or_default();
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(format!("{space}: {detail}"));
        }
    }

    pub fn into_result(self) -> anyhow::Result<Self> {
        anyhow::ensure!(self.violations.is_empty(), "{self}");
        Ok(self)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let checked: Vec<_> = self.checked.iter().map(|(what, count)| format!("{count} {what}")).collect();
        writeln!(f, "checked {}", checked.join(", "))?;
        for (violation, (count, examples)) in &self.violations {
            writeln!(f, "{violation:?}, {count} times:")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        f.write_str(if self.violations.is_empty() { "no promise was broken" } else { "PROMISES WERE BROKEN" })
    }
}
