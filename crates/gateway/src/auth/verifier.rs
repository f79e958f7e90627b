//! Checks the tokens of requests. A signature is checked once and remembered; times always are.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use hyper::header::HeaderValue;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::cluster::ClusterId;
use tidewell_model::{ApiError, Now};

use super::issuers::{Issuers, Refusal, is_a_providers};
use super::token::unauthorized;
use super::{Claims, TokenKey};

/// Room for about 70,000 tokens of usual size.
const CACHE_BYTES: u64 = 32 << 20;
const EXPECTED_TOKENS: usize = 4096;
const SCHEME: &[u8] = b"Bearer ";
/// For the control group to tell of an issuer, and for that to tell of a key.
const WAIT_FOR_NEWS: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct ByMemory;

impl Weighter<Box<[u8]>, Arc<Claims>> for ByMemory {
    fn weight(&self, token: &Box<[u8]>, _: &Arc<Claims>) -> u64 {
        (size_of::<Claims>() + 2 * token.len()) as u64
    }
}

pub struct Verifier {
    key: TokenKey,
    pub(crate) issuers: Issuers,
    signed: Cache<Box<[u8]>, Arc<Claims>, ByMemory>,
}

impl Verifier {
    pub fn new(key: TokenKey) -> Self {
        Self {
            key,
            issuers: Issuers::default(),
            signed: Cache::with_weighter(EXPECTED_TOKENS, CACHE_BYTES, ByMemory),
        }
    }

    /// Takes the value of an `Authorization` header, and the id of the cluster, if that has a key of its own.
    pub fn authenticate(
        &self,
        header: Option<&HeaderValue>,
        now: Now,
        cluster: impl FnOnce() -> Option<ClusterId>,
    ) -> Result<Arc<Claims>, ApiError> {
        let missing = || unauthorized("send a token, as in `Authorization: Bearer TOKEN`");
        self.verify(token_in(header).ok_or_else(missing)?, now, cluster)
    }

    /// Waits for what would settle a provider's token whose issuer or key is not known yet, if the header has one.
    pub fn news_for<'a>(
        &'a self,
        header: Option<&HeaderValue>,
        cluster: impl Fn() -> Option<ClusterId> + Send + Sync + 'a,
    ) -> Option<BoxFuture<'a, ()>> {
        let token = token_in(header).filter(|token| is_a_providers(token))?;
        let (first, token) = (self.open(token, &cluster).err()?.doubt?, token.to_vec());
        let doubt = move || self.open(&token, &cluster).err()?.doubt;
        Some(Box::pin(async move {
            let settle = async {
                first.look_ends().await;
                if let Some(second) = doubt().filter(|it| !it.has_subject_of(&first)) {
                    second.look_ends().await;
                }
            };
            _ = tokio::time::timeout(WAIT_FOR_NEWS, settle).await;
        }))
    }

    fn verify(
        &self,
        token: &[u8],
        now: Now,
        cluster: impl FnOnce() -> Option<ClusterId>,
    ) -> Result<Arc<Claims>, ApiError> {
        let claims = self.open(token, cluster).map_err(|refusal| refusal.error)?;
        claims.check_time(now)?;
        Ok(claims)
    }

    fn open(
        &self,
        token: &[u8],
        cluster: impl FnOnce() -> Option<ClusterId>,
    ) -> Result<Arc<Claims>, Refusal> {
        if let Some(claims) = self.signed.get(token).filter(|claims| !claims.is_outdated()) {
            return Ok(claims);
        }
        let claims = Arc::new(match is_a_providers(token) {
            true => self.issuers.open(token, cluster())?,
            false => self.key.open(token, cluster())?,
        });
        self.signed.insert(token.into(), claims.clone());
        Ok(claims)
    }
}

fn token_in(header: Option<&HeaderValue>) -> Option<&[u8]> {
    let (scheme, token) = header?.as_bytes().split_at_checked(SCHEME.len())?;
    scheme.eq_ignore_ascii_case(SCHEME).then(|| token.trim_ascii())
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
    use jsonwebtoken::{Algorithm, EncodingKey, Header};
    use serde_json::{Value, json};
    use tidewell_model::message::Issued;
    use tidewell_model::{Doubt, ErrorCode, Proven, UnixMs};

    use super::*;

    fn key() -> TokenKey {
        TokenKey::from_cluster_secret(b"a secret for tests")
    }

    fn at(wall: UnixMs) -> Now {
        Now { wall, ..Now::default() }
    }

    fn accepts(algorithm: Algorithm, claims: &Value) -> bool {
        let secret = EncodingKey::from_secret(key().reveal().as_bytes()).unwrap();
        let token = jsonwebtoken::encode(&Header::new(algorithm), claims, &secret).unwrap();
        Verifier::new(key()).verify(token.as_bytes(), at(50_000), || None).is_ok()
    }

    #[test]
    fn a_remembered_token_still_expires() {
        let (verifier, token) = (Verifier::new(key()), key().sign(&Claims::admin(100)));
        assert!(verifier.verify(token.as_bytes(), at(99_999), || None).is_ok());
        assert!(verifier.verify(token.as_bytes(), at(100_000), || None).is_err());
    }

    #[test]
    fn in_a_doubt_a_refusal_is_final_only_if_it_holds_at_every_possible_time() {
        let claims: Claims = serde_json::from_str(r#"{"sub":"a","nbf":100,"exp":200}"#).unwrap();
        let (is_final, is_open) = (Some(ErrorCode::Unauthorized), Some(ErrorCode::Unavailable));
        for (wall, apart, proven, expected) in [
            (150_000, 49_999, Proven::Neither, None),
            (150_000, 50_000, Proven::Neither, is_open),
            (150_000, 50_000, Proven::Both, is_open),
            (200_000, Doubt::SLACK, Proven::Both, is_final),
            (210_000, 10_000, Proven::Both, is_final),
            (210_000, 10_001, Proven::Both, is_open),
            (210_000, 0, Proven::Earliest, is_final),
            (210_000, 0, Proven::Neither, is_open),
            (90_000, 9_999, Proven::Both, is_final),
            (90_000, 10_000, Proven::Both, is_open),
            (90_000, 0, Proven::Earliest, is_open),
        ] {
            let now =
                Now { doubt: Doubt { earlier: apart, later: apart, proven, ..Doubt::NONE }, ..at(wall) };
            assert_eq!(claims.check_time(now).err().map(|error| error.code), expected, "{now:?}");
        }
    }

    #[test]
    fn a_token_whose_issue_is_not_in_seconds_counts_as_old() {
        let user = Claims::user("s".parse().unwrap(), "ada", Default::default(), 0).unwrap();
        let issued = [1_800_000_000, 1_800_000_000_000].map(|iat| user.clone().issued_at(iat).issued());
        assert_eq!(issued, [1_800_000_000_000, 0].map(|at| Some(Issued::Token(0, at))));
    }

    #[test]
    fn refuses_another_clusters_token() {
        let token = TokenKey::from_cluster_secret(b"another").sign(&Claims::admin(100));
        assert!(Verifier::new(key()).verify(token.as_bytes(), at(0), || None).is_err());
    }

    #[test]
    fn an_unsigned_header_is_not_parsed() {
        // With this key, a `Value` parses the string after it, and counts its depth anew.
        let nest = |inner: String, _| {
            let inner = inner.replace('\\', r"\u005c").replace('"', r"\u0022");
            format!(r#"{}{{"$serde_json::private::RawValue":"{inner}"}}{}"#, "[".repeat(120), "]".repeat(120))
        };
        let header = format!(r#"{{"alg":"HS256","x":{}}}"#, (0..200).fold("1".into(), nest));
        let token = format!("{}.e30.AAAA", BASE64_URL_SAFE_NO_PAD.encode(header));
        let refusal = Verifier::new(key()).verify(token.as_bytes(), at(0), || None).unwrap_err();
        assert!(refusal.message.contains("not signed for this cluster"), "{refusal:?}");
    }

    #[test]
    fn takes_what_an_application_signs_if_it_is_well_formed() {
        let good = json!({ "sub": "ada", "space": "s", "can": "read,post:a/", "exp": 100.5, "iat": 1 });
        assert!(accepts(Algorithm::HS256, &good));
        assert!(!accepts(Algorithm::HS384, &good));
        let flaws = [
            ("exp", Value::Null),
            ("nbf", json!(60)),
            ("sub", json!("")),
            ("sub", json!("@admin")),
            ("space", Value::Null),
            ("can", json!("read:")),
            ("admin", json!(true)),
            ("tidewell_tenant", json!("7")),
            ("tidewell_tenant", json!(-1)),
        ];
        for (claim, value) in flaws {
            let mut claims = good.clone();
            claims[claim] = value;
            assert!(!accepts(Algorithm::HS256, &claims), "{claims}");
        }
    }
}
