//! Tokens of identity providers. See `journal/identity-providers.md`.
//!
//! A provider's terms and keys are among the cluster's settings, so a node has them without the provider.
//! `upkeep` keeps both fresh.

mod jwt;
pub mod keys;
mod lookout;
mod template;
mod terms;
mod upkeep;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tidewell_model::cluster::ClusterId;
use tidewell_model::ids::excerpt;
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, Text};

use self::jwt::Jwt;
pub use self::jwt::is_a_providers;
use self::keys::Key;
use self::lookout::Lookout;
pub use self::terms::{Adoption, Issuer, Terms};
pub use self::upkeep::keep_up;
use super::{Claims, unauthorized};
use crate::calls::unavailable;

const DOUBTED_TOKENS: usize = 10_000;

/// Providers differ in whether their URL ends with a slash, and people in whether they copy it.
pub fn canonical(url: &str) -> &str {
    url.trim().trim_end_matches('/')
}

/// One key's word for one audience. What was verified with it holds only for as long as [`Issuers`] keeps it.
#[derive(Debug, PartialEq)]
pub struct Voucher {
    audience: String,
    terms: Terms,
    key: Key,
    adoption: Adoption,
}

#[derive(Default)]
struct Trusted {
    stored: Option<Issuer>,
    vouchers: Vec<Arc<Voucher>>,
    /// The provider's keys, if they have differed from the stored ones since those last changed.
    newer_keys: Option<Vec<Key>>,
    lookout: Arc<Lookout>,
}

impl Trusted {
    /// Equal vouchers stay, so that a further key or audience ends no connection.
    fn renew_vouchers(&mut self) {
        let (Some(stored), old) = (&self.stored, std::mem::take(&mut self.vouchers)) else { return };
        for (audience, terms) in &stored.audiences {
            for key in self.newer_keys.as_ref().unwrap_or(&stored.keys) {
                let (audience, terms, key) = (audience.clone(), terms.clone(), key.clone());
                let new = Arc::new(Voucher { audience, terms, key, adoption: stored.adoption });
                self.vouchers.push(old.iter().find(|it| **it == new).cloned().unwrap_or(new));
            }
        }
    }
}

#[derive(Default)]
struct Known {
    revision: u64,
    /// That of the node's cached map, which may be behind.
    cached_revision: u64,
    by_url: BTreeMap<Text, Trusted>,
}

impl Known {
    fn take(&mut self, settings: &Settings) {
        let mut old = std::mem::take(&mut self.by_url);
        for (url, issuer) in settings.all::<Issuer>() {
            let mut trusted = old.remove(&url).unwrap_or_default();
            trusted.newer_keys.take_if(|_| trusted.stored.as_ref().is_some_and(|it| it.keys != issuer.keys));
            trusted.stored = Some(issuer);
            trusted.renew_vouchers();
            self.by_url.insert(url, trusted);
        }
        self.revision = settings.revision;
    }
}

/// A look that may yet show a token to be good.
#[derive(Clone)]
pub struct Doubt {
    lookout: Arc<Lookout>,
    look: u64,
}

impl Doubt {
    pub async fn look_ends(&self) {
        self.lookout.end_of(self.look).await;
    }

    pub fn has_subject_of(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.lookout, &other.lookout)
    }
}

pub struct Refusal {
    pub error: ApiError,
    pub doubt: Option<Doubt>,
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self { error, doubt: None }
    }
}

pub struct Issuers {
    known: RwLock<Known>,
    of_settings: Arc<Lookout>,
    doubts: Cache<blake3::Hash, Doubt>,
}

impl Default for Issuers {
    fn default() -> Self {
        Self { known: RwLock::default(), of_settings: Arc::default(), doubts: Cache::new(DOUBTED_TOKENS) }
    }
}

impl Issuers {
    /// From the control group.
    pub fn learn(&self, settings: &Settings) {
        let mut known = self.known.write();
        if settings.revision > known.revision {
            known.take(settings);
        }
    }

    /// From the node's map, whose revision goes back only if the cluster is rolled back.
    fn learn_cached(&self, settings: &Settings) {
        let mut known = self.known.write();
        let before = std::mem::replace(&mut known.cached_revision, settings.revision);
        if settings.revision > known.revision || settings.revision < before {
            known.take(settings);
        }
    }

    /// Why this node's last request for the provider's keys failed, if it did.
    pub fn trouble_with(&self, url: &str) -> Option<String> {
        self.known.read().by_url.get(url)?.lookout.error()
    }

    /// The claims of a provider's token, whatever their times say. `cluster` is `None` before version 6.
    pub(super) fn open(&self, token: &[u8], cluster: Option<ClusterId>) -> Result<Claims, Refusal> {
        let invalid = |cause: String| unauthorized(format!("the token is not valid: {cause}"));
        let jwt = Jwt::parse(token).map_err(invalid)?;
        let (url, audiences) = (jwt.text("iss").map_err(invalid)?, jwt.audiences());
        let (url, shown) = (canonical(&url), excerpt(&url));
        let found = self.known.read().by_url.get(url).map(|it| (it.vouchers.clone(), it.lookout.clone()));
        let Some((vouchers, lookout)) = found else {
            let flaw = format!("the token's issuer {shown:?} is not among `tidewell issuers list`");
            return Err(
                cluster.map_or(unauthorized(&flaw).into(), |_| self.doubt(token, &self.of_settings, &flaw))
            );
        };
        let Some(audience) = audiences.iter().find(|&it| vouchers.iter().any(|own| own.audience == *it))
        else {
            let flaw = format!(
                "no audience of the token ({}) is added for its issuer",
                excerpt(&audiences.join(", "))
            );
            return Err(self.doubt(token, &self.of_settings, &flaw));
        };
        let named =
            Vec::from_iter(vouchers.iter().filter(|it| it.audience == *audience && jwt.names(&it.key)));
        match named.iter().find(|it| jwt.is_signed_with(&it.key)) {
            Some(voucher) => {
                let Adoption { cluster: adopter, second } = voucher.adoption;
                let claims = voucher.terms.apply(&jwt).map_err(invalid)?;
                let follows_restore = adopter == cluster && claims.is_issued_since(second);
                Ok(claims.vouched_by(voucher, follows_restore))
            }
            None if named.is_empty() || jwt.key_id.is_none() => {
                Err(self.doubt(token, &lookout, "the token's key is not among its issuer's"))
            }
            None => {
                // The provider may have given a new key the old one's id.
                lookout.want();
                Err(invalid("its signature is wrong".into()).into())
            }
        }
    }

    /// Clients take a 401 as final, so the flaw must have outlasted a look that began after the token first came.
    fn doubt(&self, token: &[u8], lookout: &Arc<Lookout>, flaw: &str) -> Refusal {
        let (id, next) = (blake3::hash(token), Doubt { lookout: lookout.clone(), look: lookout.want() });
        let first = self.doubts.get(&id).filter(|first| first.has_subject_of(&next)).unwrap_or_else(|| {
            self.doubts.insert(id, next.clone());
            next.clone()
        });
        let error = match lookout.has_succeeded_since(first.look) {
            true => unauthorized(flaw),
            // The npm package gets another token if a message starts with "the token", which would not help.
            false => unavailable(format!("as far as this node could find out so far, {flaw}")),
        };
        Refusal { error, doubt: Some(next) }
    }
}
