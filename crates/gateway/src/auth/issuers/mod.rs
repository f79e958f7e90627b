//! Tokens of identity providers. See `journal/identity-providers.md`.
//!
//! A provider's terms and keys are among the cluster's settings, so a node has them without the provider.
//! `upkeep` keeps both fresh. A node's copy may still be old, so each call names its revision, and a shard with a later
//! one sends that instead of an answer. `freshness` does the same for watches.

pub mod discovery;
pub mod freshness;
mod jwt;
pub mod keys;
mod lookout;
mod said;
mod template;
mod terms;
mod upkeep;
mod voucher;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use tidewell_model::cluster::{ClusterId, MapChange};
use tidewell_model::ids::excerpt;
use tidewell_model::message::Issued;
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, Text};

use self::discovery::{Published, Reading};
use self::freshness::Freshness;
use self::jwt::Jwt;
pub use self::jwt::is_a_providers;
use self::keys::Key;
use self::lookout::Lookout;
pub use self::terms::{Adoption, Issuer, Terms};
pub use self::upkeep::keep_up;
use self::voucher::Word;
pub use self::voucher::{Voucher, check_holder};
use super::{Claims, unauthorized};
use crate::calls::unavailable;

const DOUBTED_TOKENS: usize = 10_000;

/// Providers differ in whether their URL ends with a slash, and people in whether they copy it.
pub fn canonical(url: &str) -> &str {
    url.trim().trim_end_matches('/')
}

#[derive(Default)]
struct Trusted {
    stored: Option<Issuer>,
    vouchers: Vec<Arc<Voucher>>,
    /// The provider's keys, if they have differed from the stored ones since those last changed.
    newer_keys: Option<Vec<Key>>,
    /// What it last answered, but for the keys.
    answer: Option<Published>,
    lookout: Arc<Lookout>,
}

impl Trusted {
    /// Equal vouchers stay, so that a further key or audience ends no connection.
    fn renew_vouchers(&mut self, revision: u64) {
        let (Some(stored), old) = (&self.stored, std::mem::take(&mut self.vouchers)) else { return };
        for (audience, terms) in &stored.audiences {
            for key in self.newer_keys.as_ref().unwrap_or(&stored.keys) {
                let (audience, terms, key) = (audience.clone(), terms.clone(), key.clone());
                let word = Word { audience, terms, key, adoption: stored.adoption };
                let same = old.iter().find(|it| it.word == word).cloned();
                let voucher = same.unwrap_or_else(|| Arc::new(Voucher::new(word)));
                voucher.revision.store(revision, Ordering::Relaxed);
                self.vouchers.push(voucher);
            }
        }
    }

    /// Those of the first of a token's audiences that is added, or why the token stands for none.
    fn vouchers_for(&self, audiences: &[String]) -> Result<Vec<Arc<Voucher>>, String> {
        let mut added = audiences.iter().filter_map(|it| self.stored.as_ref()?.audiences.get_key_value(it));
        let shown = || excerpt(&audiences.join(", ")).to_string();
        let Some((audience, terms)) = added.next() else {
            return Err(format!("no audience of the token ({}) is added for its issuer", shown()));
        };
        if added.any(|(_, other)| Terms { tenant_since: terms.tenant_since, ..other.clone() } != *terms) {
            return Err(format!(
                "the token's audiences ({}) have different options, and no `azp` picks one",
                shown()
            ));
        }
        Ok(self.vouchers.iter().filter(|it| it.word.audience == *audience).cloned().collect())
    }
}

#[derive(Default)]
struct Known {
    revision: u64,
    by_url: BTreeMap<Text, Trusted>,
}

impl Known {
    fn take(&mut self, settings: &Settings) {
        let mut old = std::mem::take(&mut self.by_url);
        for (url, issuer) in settings.all::<Issuer>() {
            let mut trusted = old.remove(&url).unwrap_or_default();
            trusted.newer_keys.take_if(|_| trusted.stored.as_ref().is_some_and(|it| it.keys != issuer.keys));
            trusted.stored = Some(issuer);
            trusted.renew_vouchers(settings.revision);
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
    freshness: Freshness,
}

impl Default for Issuers {
    fn default() -> Self {
        let (known, of_settings, freshness) = Default::default();
        Self { known, of_settings, doubts: Cache::new(DOUBTED_TOKENS), freshness }
    }
}

impl Issuers {
    /// From the control group, or from a shard.
    pub fn learn(&self, settings: &Settings) {
        let mut known = self.known.write();
        if settings.revision > known.revision {
            known.take(settings);
        }
    }

    /// A map that replaces the last one counts whatever its revision, since a restore may have lost the later ones.
    pub fn on_map(&self, change: &MapChange) {
        match &change.settings {
            Some(settings) if change.replaces_routes => self.known.write().take(settings),
            Some(settings) => self.learn(settings),
            None => {}
        }
    }

    /// With the latest revision, if that still has the same voucher.
    pub fn renewed(&self, issued: Issued) -> Issued {
        let Issued::Vouched { tenant, second, voucher, .. } = issued else { return issued };
        let known = self.known.read();
        let kept = known.by_url.values().flat_map(|it| &it.vouchers).find(|it| it.number == voucher);
        kept.map_or(issued, |_| Issued::Vouched { tenant, second, revision: known.revision, voucher })
    }

    /// From the provider's last answer to this node.
    pub fn clock_of(&self, url: &str) -> Option<Reading> {
        self.known.read().by_url.get(url)?.answer.as_ref()?.clock
    }

    /// What was wrong with this node's last request for the provider's keys, if anything.
    pub fn trouble_with(&self, url: &str) -> Option<String> {
        let known = self.known.read();
        let trusted = known.by_url.get(url)?;
        trusted.lookout.error().or_else(|| trusted.answer.as_ref()?.flaw.clone())
    }

    /// The claims of a provider's token, whatever their times say. `cluster` is `None` before version 6.
    pub(super) fn open(&self, token: &[u8], cluster: Option<ClusterId>) -> Result<Claims, Refusal> {
        let invalid = |cause: String| unauthorized(format!("the token is not valid: {cause}"));
        let jwt = Jwt::parse(token).map_err(invalid)?;
        let (named, audiences) = (jwt.said.text("iss").map_err(invalid)?, jwt.said.audiences());
        // Google leaves the scheme out of some tokens.
        let url = format!("{}{}", if named.contains("://") { "" } else { "https://" }, canonical(&named));
        let found =
            self.known.read().by_url.get(&*url).map(|it| (it.vouchers_for(&audiences), it.lookout.clone()));
        let Some((vouchers, lookout)) = found else {
            let flaw =
                format!("the token's issuer {:?} is not among `tidewell issuers list`", excerpt(&named));
            return Err(
                cluster.map_or(unauthorized(&flaw).into(), |_| self.doubt(token, &self.of_settings, &flaw))
            );
        };
        let mut vouchers = vouchers.map_err(|flaw| self.doubt(token, &self.of_settings, &flaw))?;
        vouchers.retain(|it| jwt.names(&it.word.key));
        let Some(voucher) = vouchers.iter().find(|it| jwt.is_signed_with(&it.word.key)) else {
            // The provider may also have given a new key the old one's id.
            let flaw = match vouchers.is_empty() || jwt.key_id.is_none() {
                true => "the token's key is not among its issuer's",
                false => "the token is not valid: its signature is wrong",
            };
            return Err(self.doubt(token, &lookout, flaw));
        };
        let Word { terms, adoption, .. } = &voucher.word;
        let follows_restore = adoption.cluster == cluster && jwt.said.second_of_issue() >= adoption.second;
        Ok(terms.apply(&jwt.said).map_err(invalid)?.vouched_by(voucher, follows_restore))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_provider_that_a_restore_has_lost_goes_with_the_map_that_had_it() {
        let (issuers, mut lost) = (Issuers::default(), Settings::default());
        let adoption = Adoption { cluster: None, second: 0 };
        lost.set(
            "https://a.example",
            Some(&Issuer { audiences: BTreeMap::new(), keys: Vec::new(), adoption }),
        );
        issuers.learn(&lost.at_revision(9));
        let known_after = |replaces_routes| {
            let settings = Some(Settings::default().at_revision(5).into());
            issuers.on_map(&MapChange { settings, replaces_routes, ..MapChange::default() });
            issuers.known.read().by_url.len()
        };
        assert_eq!([known_after(false), known_after(true)], [1, 0]);
    }
}
