//! Following the cluster's list of providers, and each provider's keys.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewell_model::Text;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::lookout::Lookout;
use super::{Adoption, Issuer, Known, discovery};
use crate::Gateway;
use crate::api::settings;

/// For news of the list of providers, and of their keys.
const LOCAL_PERIOD: Duration = Duration::from_millis(500);
/// So long may a key that its provider has withdrawn still hold.
const KEYS_PERIOD: Duration = Duration::from_secs(300);
const PERIOD_AFTER_A_FAILURE: Duration = Duration::from_secs(30);

pub async fn keep_up(gateway: &Gateway) {
    tokio::join!(follow_providers(gateway), ask_for_settings(gateway));
}

async fn ask_for_settings(gateway: &Gateway) {
    let issuers = &gateway.tokens.issuers;
    loop {
        let ask =
            async { settings::current(gateway).await.map(|it| issuers.learn(&it)).map_err(|it| it.message) };
        issuers.of_settings.look(Duration::MAX, ask).await;
    }
}

async fn follow_providers(gateway: &Gateway) {
    let (issuers, mut ticks) = (&gateway.tokens.issuers, interval(LOCAL_PERIOD));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut followers, mut followed) = (FuturesUnordered::new(), Vec::<Weak<Lookout>>::new());
    loop {
        tokio::select! {
            _ = ticks.tick() => {}
            Some(()) = followers.next() => followed.retain(|it| it.strong_count() > 0),
        }
        for (url, trusted) in &issuers.known.read().by_url {
            if !followed.iter().any(|it| it.as_ptr() == Arc::as_ptr(&trusted.lookout)) {
                followed.push(Arc::downgrade(&trusted.lookout));
                followers.push(follow_provider(gateway, url.clone(), trusted.lookout.clone()));
            }
        }
    }
}

/// Until it is removed.
async fn follow_provider(gateway: &Gateway, url: Text, lookout: Arc<Lookout>) {
    let issuers = &gateway.tokens.issuers;
    let stored = || {
        let known = issuers.known.read();
        known.by_url.get(&url).filter(|it| Arc::ptr_eq(&it.lookout, &lookout))?.stored.clone()
    };
    let fetch = || async {
        let Some(before) = stored() else { return Ok(()) };
        let mut answer = discovery::fetch(&*gateway.backend, &url).await.inspect_err(|cause| {
            if lookout.error().is_none() {
                tracing::warn!(%cause, "an identity provider gives no keys, so those that are stored stay in use");
            }
        })?;
        let (keys, Known { revision, by_url, .. }) =
            (std::mem::take(&mut answer.keys), &mut *issuers.known.write());
        let Some(trusted) = by_url.get_mut(&url) else { return Ok(()) };
        // Else another node has stored keys meanwhile, which may be newer.
        if trusted.stored.as_ref().is_some_and(|now| now.keys == before.keys) {
            trusted.newer_keys = (keys != before.keys).then_some(keys);
            trusted.renew_vouchers(*revision);
        }
        if let Some(cause) =
            answer.flaw.as_ref().filter(|_| trusted.answer.as_ref().is_none_or(|it| it.flaw.is_none()))
        {
            tracing::warn!(%cause, "an identity provider's tokens may be refused");
        }
        trusted.answer = Some(answer);
        Ok(())
    };
    let look = async {
        let mut period = Duration::ZERO;
        loop {
            lookout.look(period, fetch()).await;
            period = match lookout.error() {
                // Tokens that it issues before it is adopted count as older than the restore.
                Some(_) if stored().is_some_and(|it| is_foreign(gateway, &it)) => Duration::ZERO,
                Some(_) => PERIOD_AFTER_A_FAILURE,
                None => KEYS_PERIOD,
            };
        }
    };
    let share = async {
        while let Some(issuer) = stored() {
            share_news(gateway, &url, issuer).await;
            sleep(LOCAL_PERIOD).await;
        }
    };
    tokio::select! { () = look => {}, () = share => {} }
}

/// It has come from a backup.
fn is_foreign(gateway: &Gateway, issuer: &Issuer) -> bool {
    gateway.backend.id_for_tokens().is_some_and(|id| issuer.adoption.cluster != Some(id))
}

/// Stores newer keys for the nodes that may not reach the provider, and adopts a foreign one that has told its time.
async fn share_news(gateway: &Gateway, url: &str, seen: Issuer) {
    let issuers = &gateway.tokens.issuers;
    let newer_keys = issuers
        .known
        .read()
        .by_url
        .get(url)
        .and_then(|it| it.newer_keys.clone().filter(|_| it.stored.as_ref() == Some(&seen)));
    let clock = issuers.known.read().by_url.get(url).and_then(|it| Some(it.answer.as_ref()?.clock));
    let adoption =
        clock.filter(|_| is_foreign(gateway, &seen)).and_then(|it| Adoption::now(&*gateway.backend, it).ok());
    if newer_keys.is_none() && adoption.is_none() {
        return;
    }
    let keys = newer_keys.unwrap_or_else(|| seen.keys.clone());
    let new = Issuer { keys, adoption: adoption.unwrap_or(seen.adoption), ..seen.clone() };
    let edit = |old: Option<Issuer>| Ok(old.map(|old| if old == seen { new.clone() } else { old }));
    if let Ok(settings) = settings::change(gateway, url, edit).await {
        issuers.learn(&settings);
    }
}
