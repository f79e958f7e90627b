//! How many attempts a request has had, and whether and when it gets another.
//!
//! An attempt is counted in the write that starts it, and leaves only once that has committed. So no crash brings more
//! attempts than were counted, or one that has arrived although its request's reply says that none has.

use tidewell_model::outbox::Retry;
use tidewell_model::{Millis, Seq};

use crate::format::rows::{ATTEMPTS, Attempts, PendingRequest, REQUESTS, RequestKey};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

const FIRST_BACKOFF: Millis = 250;
const MAX_DOUBLINGS: u32 = 8;
const LONGEST_BACKOFF: Millis = FIRST_BACKOFF << MAX_DOUBLINGS;
/// A wait is longer than this only as a part of the time for which its request has been failing.
pub const SHORT_BACKOFF: Millis = 8_000;
const AGE_PER_BACKOFF: Millis = 8;
const GIVE_UP_AFTER: Millis = 60 * 60 * 1_000;
/// With `attempts`. It is the longest `forMs`.
const LONGEST_ASKED_WAIT: Millis = 7 * 24 * GIVE_UP_AFTER;

impl Edit<'_, part::Requests> {
    /// The worst is assumed of one that was stored before version 6, or whose record is lost.
    pub(super) fn attempts_of(&mut self, seq: Seq, pending: &PendingRequest) -> Result<Attempts> {
        let unknown = |begun| Attempts {
            begun,
            may_have_arrived: begun.max(1),
            is_open: true,
            first_at: pending.since,
            last_fault: String::new(),
        };
        let Some(policy) = &pending.request.policy else { return Ok(unknown(pending.tries)) };
        match self.get(&ATTEMPTS, &seq) {
            Err(Problem::Malformed(_)) => {
                Ok(unknown(policy.retry.and_then(|it| it.attempts).unwrap_or(pending.tries + 1)))
            }
            record => Ok(record?.unwrap_or_default()),
        }
    }

    pub(super) fn record_attempts(&mut self, seq: Seq, pending: &PendingRequest, attempts: &Attempts) {
        if pending.request.policy.is_some() {
            self.quota().waive();
            self.put(&ATTEMPTS, &seq, attempts);
        }
    }

    /// Returns its number.
    pub(super) fn begin_attempt(&mut self, seq: Seq, pending: &PendingRequest, before: Attempts) -> u32 {
        let attempts = Attempts {
            begun: before.begun.saturating_add(1),
            may_have_arrived: before.may_have_arrived.saturating_add(1),
            is_open: true,
            first_at: if before.begun == 0 { self.setting.now.latest() } else { before.first_at },
            // It is the last again if this attempt is never sent.
            last_fault: last_fault(&before).into(),
        };
        self.record_attempts(seq, pending, &attempts);
        attempts.begun
    }

    /// Why its `retry` allows no further attempt, if it does not.
    pub(super) fn end_of_retries(&self, pending: &PendingRequest, attempts: &Attempts) -> Option<String> {
        let retry = pending.request.policy().retry.filter(|_| attempts.begun > 0)?;
        let fault = last_fault(attempts);
        if retry.attempts.is_some_and(|most| attempts.begun >= most) {
            return Some(format!(
                "no attempt succeeded, of the {} that `retry` allows: {fault}",
                attempts.begun
            ));
        }
        (self.time_left(retry, attempts)? == 0).then(|| out_of_time(retry, fault))
    }

    /// By the monotonic clock. A request's first attempt has none.
    pub(super) fn deadline_of_attempt(&self, pending: &PendingRequest, before: &Attempts) -> Option<Millis> {
        let retry = pending.request.policy().retry.filter(|_| before.begun > 0)?;
        Some(self.setting.now.mono + self.time_left(retry, before)?)
    }

    fn time_left(&self, retry: Retry, attempts: &Attempts) -> Option<Millis> {
        Some((attempts.first_at + retry.span?).saturating_sub(self.setting.now.floor()))
    }

    /// `asked` is how long the server wants to be left alone, if it has said that it gets too many.
    pub(super) fn retry_request(
        &mut self,
        key: RequestKey,
        mut pending: PendingRequest,
        fault: &str,
        asked: Option<Millis>,
    ) -> Result<()> {
        let (may_wake, asked, now) = (asked.is_none(), asked.unwrap_or(0), self.setting.now);
        let mut attempts = self.attempts_of(key.1, &pending)?;
        // These may be from a doubt, in which some clock was far ahead.
        attempts.first_at = attempts.first_at.min(now.latest());
        pending.since = pending.since.max(attempts.first_at).min(now.latest());
        attempts.last_fault = fault.into();
        match self.next_wait(&pending, &attempts, asked) {
            Ok(wait) => pending.wait = wait,
            Err(cause) => return self.give_up_request(key, pending, cause),
        }
        // The wait that a server has asked for must not end early, if this clock proves slow.
        let due = pending.wait + if asked > 0 && now.doubt.is_disputed() { now.latest() } else { now.wall };
        *self.gathered.dozing_request_mut() =
            (may_wake && pending.wait > SHORT_BACKOFF).then_some((due, key.1));
        pending.tries += 1;
        self.record_attempts(key.1, &pending, &attempts);
        self.move_request(key, due, &pending)
    }

    /// Or why the request is given up.
    fn next_wait(
        &self,
        pending: &PendingRequest,
        attempts: &Attempts,
        asked: Millis,
    ) -> std::result::Result<Millis, String> {
        self.end_of_retries(pending, attempts).map_or(Ok(()), Err)?;
        let (now, fault, retry) = (self.setting.now, &attempts.last_fault, pending.request.policy().retry);
        let age = now.wall.saturating_sub(pending.since);
        let usual = backoff(pending).min(SHORT_BACKOFF.max(age / AGE_PER_BACKOFF));
        let with_wait = || format!("{fault}, and asked for a wait of {} s", asked.div_ceil(1_000));
        if let Some((retry, left)) = retry.and_then(|it| Some((it, self.time_left(it, attempts)?))) {
            // The last attempt comes shortly before the end.
            let wait = asked.max(usual.min(left.saturating_sub(FIRST_BACKOFF)).max(FIRST_BACKOFF));
            return match wait < left {
                true => Ok(wait),
                false if asked > FIRST_BACKOFF => Err(out_of_time(retry, &with_wait())),
                false => Err(out_of_time(retry, fault)),
            };
        }
        if retry.is_some() && asked <= LONGEST_ASKED_WAIT {
            return Ok(asked.max(usual));
        }
        if asked > GIVE_UP_AFTER {
            return Err(format!("{}, which is over {}", with_wait(), retry.map_or("an hour", |_| "a week")));
        }
        match (pending.since + GIVE_UP_AFTER).saturating_sub(now.floor()) {
            // The count of tries keeps a jump of the wall clock from ending them early.
            0 if pending.tries > MAX_DOUBLINGS => {
                Err(format!("no attempt succeeded within an hour: {fault}"))
            }
            0 => Ok(asked.max(usual)),
            // Its last attempt comes once the hour has surely passed.
            left => Ok(asked.max(usual.min(left))),
        }
    }

    pub(super) fn move_request(&mut self, key: RequestKey, due: u64, pending: &PendingRequest) -> Result<()> {
        self.delete(&REQUESTS, &key);
        let moved = self.without_large_body(key.1, pending)?;
        self.schedule_request((due, key.1), &moved);
        self.move_key(key, Some((due, key.1)), pending)
    }
}

fn last_fault(attempts: &Attempts) -> &str {
    match attempts.is_open {
        true => "the space's leader changed before the last one was answered",
        false => &attempts.last_fault,
    }
}

/// No right clock finds more left of its wait.
pub(super) fn longest_wait(pending: Option<&PendingRequest>) -> Millis {
    pending.map_or(0, |pending| pending.wait).max(LONGEST_BACKOFF)
}

fn out_of_time(retry: Retry, fault: &str) -> String {
    format!("no attempt succeeded within the {} ms that `retry` allows: {fault}", retry.span.unwrap_or(0))
}

/// Whether its server has asked for more than the last backoff.
pub(super) fn was_asked_to_wait(pending: &PendingRequest) -> bool {
    pending.wait > FIRST_BACKOFF << pending.tries.saturating_sub(1).min(MAX_DOUBLINGS)
}

pub(super) fn backoff(pending: &PendingRequest) -> Millis {
    FIRST_BACKOFF << pending.tries.min(MAX_DOUBLINGS)
}
