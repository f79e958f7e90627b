//! Reading and changing the cluster's settings. [`crate::Backend::settings`] has this node's copy, which may be a second old.

use std::sync::Arc;

use futures_util::TryStreamExt;
use serde::Serialize;
use tidewell_model::caller::Call;
use tidewell_model::cluster::{Answer, Question};
use tidewell_model::request::Response;
use tidewell_model::settings::{Setting, Settings};
use tidewell_model::{ApiError, ErrorCode};

use super::all_shards::ask_all_shards;
use super::change_feeds::digest;
use super::cluster::ask;
use super::scope::idempotency_key;
use crate::Gateway;
use crate::calls::{unavailable, wrong_response};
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

/// Of the request's idempotency key, if it has one, with what it asks for.
pub fn digest_of(headers: &Headers<'_>, wish: impl Serialize) -> Result<Option<u64>, ApiError> {
    Ok(idempotency_key(headers)?.map(|key| digest(&(key, wish))))
}

/// [`change_all`] for a client, whose request may come again after later changes. A repeat changes nothing, and gets the
/// number that `edit` first gave.
pub async fn change_once(
    gateway: &Gateway,
    digest: Option<u64>,
    mut edit: impl FnMut(&mut Settings) -> Result<u64, ApiError>,
) -> Result<(Arc<Settings>, u64), ApiError> {
    let mut answer = 0;
    let stored = change_all(gateway, |all| {
        if let Some(first) = digest.and_then(|it| all.first_answer(it)) {
            answer = first;
            return Ok(());
        }
        answer = edit(all)?;
        digest.into_iter().for_each(|it| all.keep_answer(it, answer));
        Ok(())
    });
    Ok((stored.await?, answer))
}

/// `edit` runs again if another change comes first. Returns once every shard has committed the result.
/// After `Unavailable` the change may have been stored, and then reaches them all the same.
pub async fn change_all(
    gateway: &Gateway,
    mut edit: impl FnMut(&mut Settings) -> Result<(), ApiError>,
) -> Result<Arc<Settings>, ApiError> {
    let mut base = current(gateway).await?;
    for _ in 0..ATTEMPTS {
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
