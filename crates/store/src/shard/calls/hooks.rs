//! A webhook's delivery, which anyone may have sent.

use tidewell_model::hook::Delivery;
use tidewell_model::request::Response;

use super::{Answer, Call};
use crate::format::{Reader, SpacePrefix};
use crate::shard::Shard;

impl Shard {
    pub(super) fn take_webhook(&mut self, call: &mut Call<'_, '_>, delivery: &Delivery) -> Answer {
        let release = self.release_for_webhook(call.context, call.space, delivery)?;
        let stored =
            Reader { view: call.context.txn, space: call.space, prefix: &SpacePrefix::of(call.space) };
        let genuine = stored.verify(
            delivery,
            release.as_deref(),
            &self.config.keyring,
            &self.rollout.rollouts,
            call.context.now,
        )?;
        let scheme = genuine.scheme;
        if let Some(challenge) = scheme.challenge_in(&delivery.body) {
            return Ok(Some(Response::Challenge(challenge)));
        }
        if release.is_some() {
            self.begin_with_release(call.context, call.space, |_, _| true)?;
        }
        let status = self.edit_and_stay_open(call.context, call.space, |edit| {
            edit.posts().take_webhook(delivery, genuine)
        })?;
        Ok(Some(Response::Hooked(scheme, Box::new(status))))
    }
}
