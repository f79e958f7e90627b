//! Clients' writes of programs, secrets and failures, each under its idempotency key and its condition.

use tidewell_model::bounds::Deployer;
use tidewell_model::event::EventStatus;
use tidewell_model::request::{Expect, Guard, Request, Response};
use tidewell_model::{ApiError, ErrorCode, Seq};

use crate::format::rows::{FirstAnswer, SECRETS};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::events::refusals::kept_refusal;
use crate::rules::{Edit, KeyClaim};

/// Of what exists but has no version: a secret, or a program whose row is malformed.
const UNKNOWN_VERSION: Seq = Seq::MAX;

impl Edit<'_, part::Commits> {
    /// The inner error is kept under the key, so that an earlier attempt cannot take effect after it.
    pub fn write_guarded(
        &mut self,
        write: Request,
        Guard { user, key, expect }: Guard,
        new_claim: &mut Option<KeyClaim>,
    ) -> Result<std::result::Result<Response, ApiError>> {
        let claim = key.map(|key| self.keys().claim_of((&user, &key), &write, expect)).transpose()?;
        if let Some(answer) = self.keys().first_answer(claim.as_ref())? {
            return Ok(response_of(answer));
        }
        new_claim.clone_from(&claim);
        let answer = self.answer_to(write, expect)?;
        self.keys().keep_first_answer(claim, answer.clone());
        Ok(response_of(answer))
    }

    fn answer_to(&mut self, write: Request, expect: Option<Expect>) -> Result<FirstAnswer> {
        if let Request::Deploy { program, code, bounds, .. } = &write
            && bounds.by == Deployer::Customer
        {
            self.programs().check_customer(program, code.as_ref())?;
        }
        match self.unmet(&write, expect)? {
            Some(message) => Ok(FirstAnswer::Mismatch(message)),
            None => self.carry_out(write),
        }
    }

    fn carry_out(&mut self, write: Request) -> Result<FirstAnswer> {
        let frees_or_moves = match &write {
            Request::Deploy { .. } | Request::DeployAll { .. } | Request::Upgrade { .. } => false,
            Request::SetSecret { name, value } => {
                value.is_none() && !matches!(self.stored.get(&SECRETS, name), Ok(None))
            }
            _ => true,
        };
        if frees_or_moves {
            self.quota().waive();
        }
        Ok(match write {
            deploy @ Request::Deploy { .. } => {
                let (codes, seq) = self.programs().deploy(vec![deploy])?;
                FirstAnswer::Deployed(codes[0], seq)
            }
            Request::DeployAll { deploys, .. } => {
                for (deploy, expect) in &deploys {
                    if let Some(message) = self.unmet(deploy, *expect)? {
                        return Ok(FirstAnswer::Mismatch(message));
                    }
                }
                FirstAnswer::Seq(self.programs().deploy(deploys.into_iter().map(|it| it.0).collect())?.1)
            }
            Request::Upgrade { from, to } => {
                FirstAnswer::Deployed(to.hash, self.programs().upgrade(from, &to)?)
            }
            Request::RemoveProgram(name) => FirstAnswer::Seq(self.programs().remove_program(name)?),
            Request::SetSecret { name, value } => {
                FirstAnswer::Seq(self.secrets().set_secret(&name, value.as_ref())?)
            }
            ref retry @ (Request::RetryFailure(ref id) | Request::ForceRetry(ref id)) => {
                let is_forced = matches!(retry, Request::ForceRetry(_));
                let EventStatus { id, seq, .. } = self.failures().retry_failure(id, is_forced)?;
                FirstAnswer::Retried(id, seq)
            }
            Request::CancelTimer(due, number) => {
                FirstAnswer::Seq(self.timers().cancel_timer_at((due, number))?)
            }
            Request::CancelRequest(id) => FirstAnswer::Seq(self.requests().cancel_request(&id)?),
            Request::DismissFailure(id) => FirstAnswer::Seq(self.failures().dismiss_failure(&id, false)?),
            Request::ForceDismissal(id) => FirstAnswer::Seq(self.failures().dismiss_failure(&id, true)?),
            _ => return Err(Problem::refused(ErrorCode::BadRequest, "this request takes no guard")),
        })
    }

    /// Why the write's condition does not hold, if it does not.
    fn unmet(&mut self, write: &Request, expect: Option<Expect>) -> Result<Option<String>> {
        let Some(expect) = expect else { return Ok(None) };
        let (what, version) = match write {
            Request::Deploy { program: name, .. } | Request::RemoveProgram(name) => {
                (format!("the program {name:?}"), self.program(name).map(|row| row.map(|row| row.version)))
            }
            Request::SetSecret { name, .. } => {
                let row = self.stored.get(&SECRETS, name);
                (format!("the secret {name:?}"), row.map(|row| row.map(|_| UNKNOWN_VERSION)))
            }
            _ => return Err(Problem::refused(ErrorCode::BadRequest, "this request takes no condition")),
        };
        let version = match version {
            Err(Problem::Malformed(_)) => UNKNOWN_VERSION,
            version => version?.unwrap_or(0),
        };
        Ok(miss(expect, version).map(|miss| format!("{what} {miss}")))
    }
}

/// How a thing at this version misses an expectation, as the rest of a sentence. Version 0 is absence.
pub(super) fn miss(expect: Expect, version: Seq) -> Option<String> {
    Some(match (expect, version) {
        (Expect::Present, 1..) | (Expect::NoTrigger, _) => return None,
        (_, UNKNOWN_VERSION) => "exists".into(),
        (Expect::Version(wanted), _) if wanted == version => return None,
        (_, 0) => "does not exist".into(),
        (Expect::Version(0), _) => format!("exists, at version {version}"),
        (Expect::Version(wanted), _) => format!("is at version {version}, not {wanted}"),
    })
}

pub(super) fn response_of(answer: FirstAnswer) -> std::result::Result<Response, ApiError> {
    match answer {
        FirstAnswer::Seq(seq) | FirstAnswer::Posted(seq, _) => Ok(Response::Committed(seq)),
        FirstAnswer::Mismatch(text) => Err(kept_refusal(&text)),
        FirstAnswer::NotFound => Err(ApiError::new(ErrorCode::NotFound, "there was no such stream")),
        FirstAnswer::Cleared(cleared) => Ok(Response::Cleared(cleared)),
        FirstAnswer::Deployed(code, seq) => Ok(Response::Deployed { code, seq }),
        FirstAnswer::Retried(id, seq) => {
            Ok(Response::Event(EventStatus { id, seq, finished: None, cause: Default::default() }))
        }
    }
}
