//! The beginning and the end of a step that retries or dismisses many failures. Each of those is an edit of its own in
//! between, so that one which is refused changes nothing.

use tidewell_model::ApiError;
use tidewell_model::bulk::{Cleared, Clearing, Remedy, Rest};
use tidewell_model::event::EventId;
use tidewell_model::request::{Guard, Request, Response};

use super::guarded::response_of;
use crate::format::rows::{FAILURES, FailureRow, FirstAnswer};
use crate::format::{Span, decode, number_in};
use crate::part;
use crate::problem::Result;
use crate::rules::{Edit, Growth, KeyClaim};

/// A step holds up its lane for a few milliseconds.
const MOST_READ: usize = 250;
const MOST_BYTES: usize = 512 << 10;

pub enum Step {
    /// Its key has been used for it.
    Answered(std::result::Result<Response, ApiError>),
    New {
        claim: Option<KeyClaim>,
        /// By their numbers. One that cannot be read has no id.
        failures: Vec<(u64, Option<EventId>)>,
        rest: Rest,
    },
}

impl Edit<'_, part::Commits> {
    pub fn begin_clearing(&mut self, step: &Clearing, Guard { user, key, .. }: &Guard) -> Result<Step> {
        let write = Request::ClearFailures(step.clone().into());
        let claim = key.as_ref().map(|key| self.keys().claim_of((user, key), &write, None)).transpose()?;
        if let Some(answer) = self.keys().first_answer(claim.as_ref())? {
            return Ok(Step::Answered(response_of(answer)));
        }
        let Rest { after, through } =
            step.rest.unwrap_or(Rest { after: 0, through: self.header.cold.trouble.last_failure });
        let (mut failures, mut programs, mut rest) =
            (Vec::new(), Vec::new(), Rest { after: through, through });
        let (mut rows, mut bytes) = (0, 0);
        self.stored.scan(&FAILURES, &Span::all().after(Some(&after)), |key, row| {
            let Some(number) = number_in(key) else { return Ok(true) };
            if number > through || rows == MOST_READ || bytes >= MOST_BYTES {
                rest.after = through.min(number - 1);
                return Ok(false);
            }
            (rows, bytes) = (rows + 1, bytes + row.len());
            match decode(row) {
                None => failures.push((number, None)),
                Some(FailureRow { failure, .. }) => {
                    if step.program.as_ref().is_none_or(|it| *it == failure.program)
                        && step.code.is_none_or(|it| it == failure.error.code)
                    {
                        failures.push((number, Some(failure.id)));
                        programs.push(failure.program);
                    }
                }
            }
            Ok(true)
        })?;
        if step.remedy == Remedy::Retry && !programs.is_empty() {
            programs.dedup();
            self.queue().check_backlog(&programs, user, key.as_ref())?;
        }
        Ok(Step::New { claim, failures, rest })
    }

    pub fn clear_failure(&mut self, id: &EventId, remedy: Remedy) -> Result<()> {
        self.quota().waive();
        match remedy {
            Remedy::Retry => self.failures().retry_failure(id, false).map(drop),
            Remedy::Dismiss => self.failures().dismiss_failure(id, false).map(drop),
        }
    }

    /// The key keeps a late copy of a first step from later failures. In a full space only a step that has done something uses it.
    pub fn end_clearing(&mut self, claim: Option<KeyClaim>, cleared: Cleared) -> Response {
        let cleared = Cleared { seq: self.header.seq, ..cleared };
        if cleared.done > 0 || self.quota().check_room_for(Growth::New).is_ok() {
            self.quota().waive();
            self.keys().keep_first_answer(claim, FirstAnswer::Cleared(cleared));
        }
        Response::Cleared(cleared)
    }
}
