//! What the cluster stores of an identity provider, and what its tokens then allow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::ClusterId;
use tidewell_model::settings::{Setting, Topic};
use tidewell_model::{ApiError, Name, Tenant};

use super::discovery::Reading;
use super::keys::Key;
use super::said::Said;
use super::template::Template;
use crate::Backend;
use crate::auth::{Claims, Rights};
use crate::calls::unavailable;

const TENANT_CLAIM: &str = "tidewell_tenant";
/// No other right is within one space and harmless to its programs.
const GRANTABLE: [&str; 5] = ["read", "write", "post", "query", "operate"];

/// Its name among the settings is its URL.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuer {
    pub audiences: BTreeMap<String, Terms>,
    pub keys: Vec<Key>,
    pub adoption: Adoption,
}

impl Setting for Issuer {
    const TOPIC: Topic = Topic::Issuers;
}

/// Since which second a cluster has known the provider. A later token is younger than that cluster's restore.
/// Tokens are dated by their provider, so its clock counts if that is ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub cluster: Option<ClusterId>,
    pub second: u64,
}

impl Adoption {
    pub fn now(backend: &dyn Backend, providers_clock: Option<Reading>) -> Result<Self, ApiError> {
        let now = backend.now();
        if now.is_unwitnessed || now.doubt.is_wide() {
            return Err(unavailable("this node is not sure of the time"));
        }
        let second = providers_clock.map_or(0, |it| it.second_at(now.mono)).max(now.wall / 1000);
        Ok(Self { cluster: backend.id_for_tokens(), second })
    }
}

/// What the tokens for one audience allow. `space`, `user` and each right are [`Template`]s.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub space: String,
    pub user: String,
    pub can: Vec<String>,
    /// Those that programs see.
    pub claims: Vec<String>,
    /// For tokens that name none.
    pub tenant: Tenant,
    /// The second in which `tenant` was chosen. An older token was meant for another.
    pub tenant_since: u64,
}

impl Terms {
    pub fn check(&self) -> Result<(), String> {
        let sample = |_: &str| Ok("x".to_owned());
        let space = Name::new(&Template::parse(&self.space)?.name(sample)?);
        let space = space.map_err(|error| format!("`space`: {}", error.message))?;
        let user = Template::parse(&self.user)?;
        if !self.user.contains('{') {
            return Err("`user` needs a claim, as in \"{sub}\", or all would be one user".into());
        }
        Claims::user(space, &user.name(sample)?, Rights::default(), 0)?;
        for right in &self.can {
            let name = right.split(':').next().unwrap_or_default();
            if !GRANTABLE.contains(&name) {
                return Err(format!("a provider's token cannot have the right `{name}`"));
            }
            if Template::parse(right)?.ends_with_a_claim() {
                return Err(format!(
                    "{right:?} would also cover longer values: end it with a separator, such as '/'"
                ));
            }
        }
        match self.can.is_empty() || self.claims.iter().any(String::is_empty) {
            true => Err("`can` needs a right, and each of `claims` a name".into()),
            false => Ok(()),
        }
    }

    /// Whether a token under these terms and one under the others could be of one user in one space.
    pub fn may_meet(&self, other: &Self) -> bool {
        [(&self.space, &other.space), (&self.user, &other.user)].into_iter().all(|(own, others)| {
            Template::parse(own).and_then(|own| Ok(own.may_meet(&Template::parse(others)?))).unwrap_or(true)
        })
    }

    /// For a token whose signature holds.
    pub fn apply(&self, said: &Said) -> Result<Claims, String> {
        let claim = |name: &str| said.text(name);
        let space = Name::new(&Template::parse(&self.space)?.name(claim)?).map_err(|error| error.message)?;
        let can = self.can.iter().map(|right| Template::parse(right)?.prefix(claim));
        let user = self.user_of(said)?;
        let can = Rights::from_items(can.collect::<Result<Vec<_>, _>>()?.iter().map(String::as_str))?;
        let expiry = said.get("exp")?.ok_or("it has no claim `exp`")?;
        let claims = Claims::user(space, &user, can, 0)?.timed(expiry, said.get("nbf")?);
        let shown = BTreeMap::from_iter(self.claims.iter().filter_map(|name| Some((name, said.raw(name)?))));
        let shown = (!shown.is_empty()).then(|| serde_json::value::to_raw_value(&shown).expect("it is JSON"));
        claims.issued_at(said.second_of_issue()).for_tenant(self.tenant_of(said)?).showing(shown)
    }

    pub fn user_of(&self, said: &Said) -> Result<String, String> {
        Template::parse(&self.user)?.name(|name| said.text(name))
    }

    pub fn tenant_of(&self, said: &Said) -> Result<Tenant, String> {
        // Providers write an attribute that is not set as one of these.
        match said.raw(TENANT_CLAIM).filter(|it| !matches!(it.get(), "null" | r#""""#)) {
            Some(_) => said.text(TENANT_CLAIM)?.parse().map_err(|_| format!("`{TENANT_CLAIM}` is no number")),
            None if said.second_of_issue() >= self.tenant_since => Ok(self.tenant),
            None => Err("it is from before its issuer was given this tenant, so sign in again".into()),
        }
    }
}
