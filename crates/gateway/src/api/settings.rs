//! Reading and changing the cluster's settings. [`crate::Backend::settings`] has this node's copy, which may be a second old.

use std::sync::Arc;

use futures_util::TryStreamExt;
use serde::Serialize;
use tidewell_model::caller::Call;
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::request::Response;
use tidewell_model::settings::{Setting, Settings};
use tidewell_model::used_keys::{Claim, date_of};
use tidewell_model::{ApiError, ErrorCode};

use super::all_shards::ask_all_shards;
use super::change_feeds::digest;
use super::cluster::ask;
use super::scope::idempotency_key;
use crate::Gateway;
use crate::calls::{unavailable, wrong_response};
use crate::half_close::check_client_waits;
use crate::http::Headers;

/// How often a change is made anew because another came first.
const ATTEMPTS: usize = 16;

async fn propose(gateway: &Gateway, proposal: Option<Settings>) -> Result<Arc<Settings>, ApiError> {
    match ask(gateway, Question::Settings(proposal)).await {
        Ok(Answer::Settings(settings)) => Ok(settings),
        Ok(_) => Err(wrong_response()),
        // The control group waits for a store, which mostly returns.
        Err(error) if error.code == ErrorCode::NodeNeeded => Err(unavailable(error.message)),
        Err(error) => Err(error),
    }
}

/// With every change that has been confirmed.
pub async fn current(gateway: &Gateway) -> Result<Arc<Settings>, ApiError> {
    propose(gateway, None).await
}

/// Replaces one value, or removes it for `None`. See [`change_all`].
pub async fn change<T: Setting>(
    gateway: &Gateway,
    name: &str,
    mut new: impl FnMut(Option<T>) -> Result<Option<T>, ApiError>,
) -> Result<Arc<Settings>, ApiError> {
    change_all(gateway, |all| new(all.get(name)).map(|value| all.set(name, value.as_ref()))).await
}

/// The request's idempotency key, if it has one. `wish` is what the client sent, and nothing that a node has made of it.
pub fn claim_of(headers: &Headers<'_>, wish: impl Serialize) -> Result<Option<Claim>, ApiError> {
    Ok(idempotency_key(headers)?.map(|key| Claim {
        key: digest(&key),
        request: digest(&(&key, wish)),
        former_requests: Vec::new(),
        made_at: date_of(&key),
    }))
}

/// For a request that looks at something else before its change, which may be gone by the time of a repeat.
pub async fn first_answer(
    gateway: &Gateway,
    settings: &Arc<Settings>,
    claim: Option<&Claim>,
) -> Result<Option<u64>, ApiError> {
    let Some(answer) = claim.map_or(Ok(None), |it| it.first_answer(settings))? else { return Ok(None) };
    // The first copy of the request may not have got as far as this.
    tell_shards(gateway, settings).await.map(|()| Some(answer))
}

/// [`change_all`] for a client, whose request may come again after later changes. A repeat changes nothing, and gets the
/// number that `edit` first gave.
pub async fn change_once(
    gateway: &Gateway,
    claim: Option<&Claim>,
    mut edit: impl FnMut(&mut Settings) -> Result<u64, ApiError>,
) -> Result<(Arc<Settings>, u64), ApiError> {
    let (mut answer, backend) = (0, &gateway.backend);
    let stored = store(gateway, claim.is_none(), |all| {
        if let Some(first) = claim.map_or(Ok(None), |it| it.first_answer(all))? {
            answer = first;
            return Ok(());
        }
        answer = edit(all)?;
        claim.inspect(|it| it.keep_answer(all, answer, backend.version(), backend.now().wall));
        Ok(())
    });
    Ok((stored.await?, answer))
}

/// `edit` runs again if another change comes first. Returns once every shard has committed the result.
/// After `Unavailable` the change may have been stored, and then reaches them all the same.
pub async fn change_all(
    gateway: &Gateway,
    edit: impl FnMut(&mut Settings) -> Result<(), ApiError>,
) -> Result<Arc<Settings>, ApiError> {
    store(gateway, false, edit).await
}

/// A proposal counts only at the revision that it was made from. So one whose client still waited after that was read
/// undoes nothing that the client has done since.
async fn store(
    gateway: &Gateway,
    needs_its_client: bool,
    mut edit: impl FnMut(&mut Settings) -> Result<(), ApiError>,
) -> Result<Arc<Settings>, ApiError> {
    let mut base = current(gateway).await?;
    for _ in 0..ATTEMPTS {
        if needs_its_client {
            check_client_waits().await?;
        }
        let mut proposal = Settings::clone(&base);
        edit(&mut proposal)?;
        proposal.check_size()?;
        let stored = match proposal == *base {
            true => base.clone(),
            false => propose(gateway, Some(proposal.clone())).await?,
        };
        if stored.include_changes(&base, &proposal) {
            return tell_shards(gateway, &stored).await.map(|()| stored);
        }
        base = stored;
    }
    Err(unavailable("the cluster's settings keep being changed by others"))
}

async fn tell_shards(gateway: &Gateway, settings: &Arc<Settings>) -> Result<(), ApiError> {
    let calls = &gateway.calls;
    let tell = |hash| async move {
        match calls.call(Call::Settle(hash, settings.clone()), calls.deadline()).await? {
            Response::Settled(last) if last >= hash => Ok(((), last)),
            _ => Err(wrong_response()),
        }
    };
    ask_all_shards(calls, tell).try_concat().await.map(drop)
}
