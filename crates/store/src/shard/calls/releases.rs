//! Requests to the library, and rehearsals.

use tidewell_model::release::{ReleaseAnswer, ReleaseRequest};
use tidewell_model::request::{Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{ErrorCode, limits};

use super::{Answer, Call};
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::shard::Shard;

impl Shard {
    pub(super) fn answer_about_releases(
        &mut self,
        call: &mut Call<'_, '_>,
        request: ReleaseRequest,
    ) -> Answer {
        if self.version < SIXTH {
            return Err(Problem::refused(ErrorCode::Unavailable, limits::SHARD_IS_NOT_FINALIZED));
        }
        let answer = match request {
            ReleaseRequest::Shelve(code) => {
                self.edit(call.context, call.space, |edit| edit.programs().shelve(&code))?;
                self.rollout.lost_code.remove(&code.hash);
                ReleaseAnswer::Done
            }
            ReleaseRequest::Add { prefix, programs, after, in_use } => {
                let add =
                    |edit: &mut Edit<'_>| edit.programs().add_release(prefix, programs, after, in_use, None);
                ReleaseAnswer::Release(self.edit(call.context, call.space, add)?)
            }
            ReleaseRequest::AddNext { prefix, programs, after, in_use, last } => {
                let add = |edit: &mut Edit<'_>| {
                    edit.programs().add_release(prefix, programs, after, in_use, Some(last))
                };
                ReleaseAnswer::Release(self.edit(call.context, call.space, add)?)
            }
            ReleaseRequest::RehearseLeavingOut(release, left_out) => {
                self.rehearse(call, |edit| edit.programs().rehearse_adoption(release, Some(&left_out)))?;
                ReleaseAnswer::Done
            }
            ReleaseRequest::Encrypt(secret) => {
                ReleaseAnswer::Encrypted(self.config.keyring.encrypt_for_prefix(&secret))
            }
            ReleaseRequest::EncryptAndHash(secret) => {
                let (hash, former) = self.edit(call.context, call.space, |edit| {
                    edit.quota().waive();
                    edit.keys().keyed_hashes(&secret)
                })?;
                ReleaseAnswer::EncryptedAndHashed(
                    self.config.keyring.encrypt_for_prefix(&secret),
                    hash,
                    former,
                )
            }
            ReleaseRequest::Code(hash)
                if self.rollout.lost_code.get(&hash).is_some_and(|&until| call.context.now.mono < until) =>
            {
                let message = "the release has been lost, and its spaces are going back to the one before";
                return Err(Problem::refused(ErrorCode::Unavailable, message));
            }
            ReleaseRequest::Rehearse(release) => {
                self.rehearse(call, |edit| edit.programs().rehearse_adoption(release, None))?;
                ReleaseAnswer::Done
            }
            read => return self.pass_to_reader(call, Request::Releases(Box::new(read))),
        };
        Ok(Some(Response::Releases(Box::new(answer))))
    }

    /// Runs a rule, and gives its edit up.
    pub(super) fn rehearse(
        &mut self,
        call: &mut Call<'_, '_>,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut has_passed = false;
        let verdict = self.edit(call.context, call.space, |edit| {
            rule(edit)?;
            has_passed = true;
            Err(Problem::not_found("it is only a rehearsal"))
        });
        if has_passed { Ok(()) } else { verdict }
    }
}
