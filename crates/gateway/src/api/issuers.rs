//! The identity providers whose tokens the cluster takes.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_model::ids::excerpt;
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, Tenant};

use super::{Answer, ok, settings};
use crate::Gateway;
use crate::auth::issuers::discovery::Published;
use crate::auth::issuers::{Adoption, Issuer, Terms, canonical, discovery, keys};
use crate::auth::{Claims, Rights};
use crate::http::{Headers, Upload, bad_request, parse_object, query_params};

const BODY_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Addition {
    url: String,
    audience: String,
    space: String,
    user: Option<String>,
    can: Rights,
    #[serde(default)]
    claims: Vec<String>,
    tenant: Option<Tenant>,
}

pub async fn list(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    // All are on the first page.
    query_params(query, ["after"])?;
    let mut all = Vec::new();
    for (url, issuer) in settings::current(gateway).await?.all::<Issuer>() {
        all.extend(
            issuer
                .audiences
                .iter()
                .map(|(audience, terms)| show(gateway, (&url, audience), terms, &issuer.keys)),
        );
    }
    Ok(ok(&json!({ "issuers": all, "next": null })))
}

fn show(gateway: &Gateway, (url, audience): (&str, &str), terms: &Terms, keys: &[keys::Key]) -> Value {
    let Terms { space, user, can, claims, tenant, .. } = terms;
    let keys = keys.iter().map(|key| json!({ "id": key.id, "algorithm": key.algorithm() }));
    json!({
        "url": url, "audience": audience, "space": space, "user": user, "can": can, "claims": claims,
        "tenant": tenant, "keys": Vec::from_iter(keys), "trouble": gateway.tokens.issuers.trouble_with(url),
    })
}

pub async fn add(gateway: &Gateway, claims: &Claims, headers: &Headers<'_>, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let Addition { url, audience, space, user, can, claims, tenant } =
        parse_object(&body.read("the issuer", BODY_BYTES).await?)?;
    let (url, audience, user) = (canonical(&url), audience.trim(), user.unwrap_or("{sub}".into()));
    let claims = claims.iter().map(|name| name.trim().to_owned()).collect();
    let terms = Terms { space, user, can: can.texts(), claims, tenant: tenant.unwrap_or(0), tenant_since: 0 };
    discovery::safe_url(url).and_then(|_| terms.check()).map_err(bad_request)?;
    if audience.is_empty() {
        return Err(bad_request(
            "`audience` is empty, but only that tells your application's tokens from others'",
        ));
    }
    let (once, present) =
        (settings::claim_of(headers, ("issuer", url, audience, &terms))?, settings::current(gateway).await?);
    let answer = |stored: &Arc<Settings>| {
        gateway.tokens.issuers.learn(stored);
        let keys = stored.get::<Issuer>(url).map(|it| it.keys).unwrap_or_default();
        Ok(ok(&show(gateway, (url, audience), &terms, &keys)))
    };
    if settings::first_answer(gateway, &present, once.as_ref()).await?.is_some() {
        return answer(&present);
    }
    let before = present.get::<Issuer>(url);
    // The terms of a known provider can be changed while it is down.
    let (fetched, clock) = match discovery::fetch(&*gateway.backend, url).await {
        Err(cause) if before.is_none() => return Err(bad_request(cause)),
        Err(_) => (None, gateway.tokens.issuers.clock_of(url)),
        Ok(Published { keys, flaw: Some(cause), .. }) if before.is_none() && keys.is_empty() => {
            return Err(bad_request(cause));
        }
        Ok(Published { keys, clock, .. }) => (Some(keys), clock),
    };
    let adoption = Adoption::now(&*gateway.backend, clock)?;
    let (stored, _) = settings::change_once(gateway, once.as_ref(), |all| {
        keep_users_apart(all, url, &terms)?;
        let new = || Issuer { audiences: Default::default(), keys: Vec::new(), adoption };
        let mut issuer = all.get(url).unwrap_or_else(new);
        let keys_before = before.as_ref().map(|it| &it.keys);
        if issuer.audiences.is_empty() || keys_before == Some(&issuer.keys) {
            issuer.keys = fetched.as_ref().or(keys_before).cloned().unwrap_or_default();
        }
        let tenant_since = match issuer.audiences.get(audience) {
            Some(old) if old.tenant == terms.tenant => old.tenant_since,
            None if terms.tenant == 0 => 0,
            _ => adoption.second,
        };
        issuer.audiences.insert(audience.into(), Terms { tenant_since, ..terms.clone() });
        all.set(url, Some(&issuer));
        Ok(0)
    })
    .await?;
    answer(&stored)
}

/// Each provider chooses its users' names by itself.
fn keep_users_apart(all: &Settings, url: &str, terms: &Terms) -> Result<(), ApiError> {
    let mut others = all.all::<Issuer>().filter(|(other, _)| other != url);
    match others.find(|(_, issuer)| issuer.audiences.values().any(|it| it.may_meet(terms))) {
        None => Ok(()),
        Some((other, _)) => Err(bad_request(format!(
            "a user of this provider could pass for one of {:?} in the same space: start each one's `user` with a word \
             of its own, as in \"staff:{{sub}}\", and use that in prefixes too",
            excerpt(&other)
        ))),
    }
}

pub async fn remove(gateway: &Gateway, claims: &Claims, headers: &Headers<'_>, query: &str) -> Answer {
    claims.require_admin()?;
    let [url, audience] = query_params(query, ["url", "audience"])?;
    let url = url.ok_or_else(|| bad_request("give the issuer's `url`"))?;
    let url = canonical(&url);
    let once = settings::claim_of(headers, ("no issuer", url, &audience))?;
    let (stored, removed) = settings::change_once(gateway, once.as_ref(), |all| {
        let Some(mut issuer) = all.get::<Issuer>(url) else { return Ok(0) };
        let count = issuer.audiences.len();
        issuer.audiences.retain(|it, _| audience.as_ref().is_some_and(|only| only != it));
        all.set(url, Some(&issuer).filter(|it| !it.audiences.is_empty()));
        Ok((count - issuer.audiences.len()) as u64)
    })
    .await?;
    gateway.tokens.issuers.learn(&stored);
    Ok(ok(&json!({ "removed": removed })))
}
