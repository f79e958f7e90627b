//! What a token says, and the cluster's own tokens: JWTs signed with HMAC-SHA256.

use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_model::caller::ISSUER_HAS_CHANGED;
use tidewell_model::cluster::ClusterId;
use tidewell_model::ids::excerpt;
use tidewell_model::message::Issued;
use tidewell_model::{ApiError, ErrorCode, Json, Name, Now, Proven, Tenant, Text, UnixMs, User, limits};

use super::issuers::Voucher;
use super::{Right, Rights};

/// The user of admin tokens. No other token may bear it, or it would share their keys and events.
const ADMIN_USER: &str = "@admin";
/// In seconds this is after the year 5000, and in milliseconds it is in 1973.
pub(super) const LAST_SECOND: f64 = 1e11;
/// Of the claims that programs see, as JSON. Each event carries them until it has run.
const SHOWN_BYTES: usize = 4 << 10;

/// Signs and checks tokens. The cluster's secret cannot be found from it, so an application's server
/// may hold it without being able to pose as a node.
#[derive(Clone)]
pub struct TokenKey {
    own: String,
    /// That of a second secret, whose tokens hold too.
    accepted: Option<String>,
}

impl TokenKey {
    /// White space around the secret is no part of it.
    pub fn from_cluster_secret(secret: &[u8]) -> Self {
        let key = blake3::derive_key("tidewell token key, version 1", secret.trim_ascii());
        Self { own: blake3::Hash::from_bytes(key).to_string(), accepted: None }
    }

    pub fn accepting(self, secret: Option<&[u8]>) -> Self {
        Self { accepted: secret.map(|secret| Self::from_cluster_secret(secret).own), ..self }
    }

    /// The key of the one cluster with this id. That is drawn at its founding, so no older token is signed with it.
    pub fn of_cluster(&self, id: &str) -> Self {
        let derive = |key: &String| {
            let key = blake3::derive_key(
                "tidewell token key of one cluster, version 1",
                format!("{key}{id}").as_bytes(),
            );
            blake3::Hash::from_bytes(key).to_string()
        };
        Self { own: derive(&self.own), accepted: self.accepted.as_ref().map(derive) }
    }

    /// The HMAC key is this text itself, so that any JWT library takes it as it is.
    pub fn reveal(&self) -> &str {
        &self.own
    }

    pub fn sign(&self, claims: &Claims) -> String {
        let key = EncodingKey::from_secret(self.own.as_bytes()).expect("the key is long enough");
        jsonwebtoken::encode(&Header::new(Algorithm::HS256), claims, &key).expect("claims are plain JSON")
    }

    /// The claims of a token that this key signed, whatever their times say.
    pub(super) fn open(&self, token: &[u8], cluster: Option<ClusterId>) -> Result<Claims, ApiError> {
        let (key, has_own_key) = match (self.signer_of(token), cluster) {
            (Err(_), Some(id)) => (self.of_cluster(&id.to_string()).signer_of(token)?, true),
            (key, _) => (key?, false),
        };
        let mut validation = Validation::new(Algorithm::HS256);
        validation.validate_exp = false;
        let opened = jsonwebtoken::decode::<Claims>(token, &key, &validation);
        let claims = opened.map(|data| data.claims).map_err(|error| {
            unauthorized(format!("the token is not valid: {}", excerpt(&error.to_string())))
        })?;
        if claims.shown.is_some() && cluster.is_none() {
            let message = "`tidewell_claims` needs the cluster's version 6: run `tidewell cluster finalize`";
            return Err(unauthorized(message));
        }
        Claims { has_own_key, ..claims }
            .checked()
            .map_err(|cause| unauthorized(format!("the token is not valid: {cause}")))
    }

    fn signer_of(&self, token: &[u8]) -> Result<DecodingKey, ApiError> {
        check_signature(token, &self.own)
            .or_else(|refusal| check_signature(token, self.accepted.as_ref().ok_or(refusal)?))
    }
}

/// The library would parse the header first, and a stranger's could nest until the stack ends.
fn check_signature(token: &[u8], key: &str) -> Result<DecodingKey, ApiError> {
    let key = DecodingKey::from_secret(key.as_bytes()).expect("the key is long enough");
    let is_signed = str::from_utf8(token).ok().and_then(|token| {
        let (message, signature) = token.rsplit_once('.')?;
        jsonwebtoken::crypto::verify(signature, message.as_bytes(), &key, Algorithm::HS256).ok()
    });
    match is_signed {
        Some(true) => Ok(key),
        Some(false) => Err(unauthorized("the token was not signed for this cluster with HS256")),
        None => Err(unauthorized("the token is not valid: it is not a signed JWT")),
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TokenKey(hidden)")
    }
}

/// What a token says. Times are seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Claims {
    sub: Text,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    admin: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    space: Option<Name>,
    #[serde(rename = "tidewell_tenant", skip_serializing_if = "Option::is_none")]
    tenant: Option<Tenant>,
    #[serde(default)]
    can: Rights,
    /// Signers may give a fraction.
    exp: serde_json::Number,
    #[serde(skip_serializing_if = "Option::is_none")]
    nbf: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    iat: Option<serde_json::Number>,
    #[serde(rename = "tidewell_claims", skip_serializing_if = "Option::is_none")]
    shown: Option<Box<RawValue>>,
    /// `sub` with `shown`, once those are checked.
    #[serde(skip)]
    caller: Option<User>,
    /// It is signed with [`TokenKey::of_cluster`], or otherwise known to be younger than the cluster.
    #[serde(skip)]
    has_own_key: bool,
    /// For an identity provider's token.
    #[serde(skip)]
    voucher: Option<Weak<Voucher>>,
}

impl Claims {
    pub fn admin(expires_at_s: u64) -> Self {
        Self {
            sub: ADMIN_USER.into(),
            admin: true,
            space: None,
            tenant: None,
            can: Rights::default(),
            exp: expires_at_s.into(),
            nbf: None,
            iat: None,
            shown: None,
            caller: None,
            has_own_key: false,
            voucher: None,
        }
    }

    pub fn user(space: Name, user: &str, can: Rights, expires_at_s: u64) -> Result<Self, String> {
        let claims =
            Self { sub: user.into(), admin: false, space: Some(space), can, ..Self::admin(expires_at_s) };
        claims.check_form().map(|()| claims)
    }

    /// With a JSON object that handlers and queries see.
    pub fn showing(self, shown: Option<Box<RawValue>>) -> Result<Self, String> {
        Self { shown, ..self }.checked()
    }

    fn checked(self) -> Result<Self, String> {
        self.check_form()?;
        let Some(shown) = &self.shown else { return Ok(self) };
        let shown = Json::parse(shown.get().as_bytes(), "the object of claims for programs", SHOWN_BYTES)
            .map_err(|error| error.message)?;
        if !shown.as_bytes().starts_with(b"{") {
            return Err("the claims for programs must be an object".into());
        }
        Ok(Self { caller: Some(User::with_claims(self.sub.clone(), &shown)), ..self })
    }

    /// For one who only reads change feeds.
    pub fn consumer(user: &str, can: Rights, expires_at_s: u64) -> Result<Self, String> {
        let claims = Self { sub: user.into(), admin: false, can, ..Self::admin(expires_at_s) };
        claims.check_form().map(|()| claims)
    }

    /// What a token says of itself, for a client that has no key to check it with.
    pub fn calls_itself_admin(token: &str) -> bool {
        jsonwebtoken::dangerous::insecure_decode::<Self>(token)
            .is_ok_and(|data| data.header.alg == Algorithm::HS256 && data.claims.admin)
    }

    /// The same of its end.
    pub fn stated_expiry(token: &str) -> Option<UnixMs> {
        let claims = jsonwebtoken::dangerous::insecure_decode::<Self>(token).ok()?.claims;
        Some((claims.exp.as_f64()? * 1000.0) as UnixMs)
    }

    pub fn issued_at(self, seconds: u64) -> Self {
        Self { iat: Some(seconds.into()), ..self }
    }

    pub(super) fn timed(self, exp: serde_json::Number, nbf: Option<f64>) -> Self {
        Self { exp, nbf, ..self }
    }

    pub(super) fn vouched_by(self, voucher: &Arc<Voucher>, is_younger_than_cluster: bool) -> Self {
        Self { voucher: Some(Arc::downgrade(voucher)), has_own_key: is_younger_than_cluster, ..self }
    }

    pub(crate) fn is_a_providers(&self) -> bool {
        self.voucher.is_some()
    }

    /// `None` unless it is an identity provider's.
    pub(super) fn voucher(&self) -> Option<&Weak<Voucher>> {
        self.voucher.as_ref()
    }

    /// Its provider's key or terms have changed since it was verified.
    pub(crate) fn is_outdated(&self) -> bool {
        self.voucher.as_ref().is_some_and(|voucher| voucher.strong_count() == 0)
    }

    /// A token that does not say in seconds counts as old.
    fn second_of_issue(&self) -> f64 {
        self.iat.as_ref().and_then(|iat| iat.as_f64()).filter(|&iat| iat < LAST_SECOND).unwrap_or_default()
    }

    pub fn for_tenant(self, tenant: Tenant) -> Self {
        Self { tenant: (tenant != 0).then_some(tenant), ..self }
    }

    /// `None` for the admin, whose token serves every tenant.
    pub(crate) fn issued(&self) -> Option<Issued> {
        let at = || match self.has_own_key {
            true => Issued::WITH_OWN_KEY,
            false => (self.second_of_issue() * 1000.0) as UnixMs,
        };
        let tenant = self.tenant()?;
        Some(match &self.voucher {
            Some(voucher) => Voucher::issued(voucher, tenant, at()),
            None => Issued::Token(tenant, at()),
        })
    }

    /// `None` for the admin.
    pub(crate) fn tenant(&self) -> Option<Tenant> {
        (!self.admin).then(|| self.tenant.unwrap_or(0))
    }

    fn check_form(&self) -> Result<(), String> {
        if self.sub.is_empty() || self.sub.len() > limits::KEY_BYTES {
            return Err(format!("the user (`sub`) must be 1 to {} bytes long", limits::KEY_BYTES));
        }
        match (self.admin, &self.space) {
            (true, Some(_)) => Err("an admin token cannot be limited to a `space`".into()),
            (true, _) if self.tenant.is_some_and(|tenant| tenant != 0) => {
                Err("an admin token names no tenant; send the header `Tidewell-Tenant`".into())
            }
            (false, None) if !self.can.are_only_change_feeds() => Err("it names no `space`".into()),
            // A signer that lets each space choose its users' rights must not give one of them all spaces' data.
            (false, Some(_)) if self.can.has_any(Right::ChangeFeed) => {
                Err("a feed spans spaces, so a token with `feed:NAME` has no `space` and no other rights"
                    .into())
            }
            (false, _) if self.sub == ADMIN_USER => Err(format!("the user {ADMIN_USER} is reserved")),
            _ => Ok(()),
        }
    }

    /// Clients take a 401 as final, so in a doubt it needs a flaw that holds at every possible time.
    pub(crate) fn check_time(&self, now: Now) -> Result<(), ApiError> {
        if self.is_outdated() {
            return Err(ApiError::new(ErrorCode::Unavailable, ISSUER_HAS_CHANGED));
        }
        let Some(flaw) = self.flaw_between(now.wall, now.wall) else { return self.check_late_end(now) };
        if now.doubt.is_wide() && self.flaw_between(now.floor(), now.doubt.ceiling(now.wall)).is_none() {
            // The npm package renews its token on these first words.
            let message = format!("{flaw} by this node's time, but too few machines have confirmed that");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Err(unauthorized(flaw))
    }

    fn check_late_end(&self, now: Now) -> Result<(), ApiError> {
        // While clocks are asked again, as after a jump, the time on which they last agreed holds.
        let latest = if now.doubt.proven == Proven::Earliest { now.wall } else { now.latest() };
        let message = if now.is_unwitnessed {
            "the token may have expired: this node has yet to hear another machine's time"
        } else if now.doubt.is_wide() && self.time_left(latest).is_zero() {
            "the token has expired by some machines' time, but too few have confirmed that"
        } else {
            return Ok(());
        };
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    fn flaw_between(&self, earliest: UnixMs, latest: UnixMs) -> Option<&'static str> {
        let seconds = |time: UnixMs| time as f64 / 1000.0;
        if self.exp.as_f64().is_none_or(|exp| seconds(earliest) >= exp) {
            return Some("the token has expired");
        }
        self.nbf.is_some_and(|nbf| seconds(latest) < nbf).then_some("the token is not valid yet")
    }

    pub(crate) fn time_left(&self, now: UnixMs) -> Duration {
        let expires_at = (self.exp.as_f64().unwrap_or_default() * 1000.0).ceil() as UnixMs;
        Duration::from_millis(expires_at.saturating_sub(now))
    }

    /// `None` for the admin.
    pub(crate) fn space(&self) -> Option<&Name> {
        self.space.as_ref()
    }

    pub(crate) fn user_name(&self) -> &Text {
        &self.sub
    }

    /// The user as programs see it.
    pub(crate) fn caller(&self) -> User {
        self.caller.clone().unwrap_or_else(|| self.sub.clone().into())
    }

    pub(crate) fn require_admin(&self) -> Result<(), ApiError> {
        if self.admin { Ok(()) } else { Err(forbidden("this needs the admin token".into())) }
    }

    pub(crate) fn require_change_feed(&self, name: &Name) -> Result<(), ApiError> {
        if self.admin || self.can.has_change_feed(name) {
            return Ok(());
        }
        Err(forbidden(format!("this needs the admin token, or one with the right `feed:{name}`")))
    }

    /// The checks below take for granted that this one has passed.
    pub(crate) fn require_space(&self, space: &Name) -> Result<(), ApiError> {
        if self.admin || self.space.as_ref() == Some(space) {
            return Ok(());
        }
        Err(forbidden(format!("the token is not for the space {space:?}")))
    }

    pub(crate) fn has_any(&self, right: Right) -> bool {
        self.admin || self.can.has_any(right)
    }

    pub(crate) fn covers(&self, right: Right, subject: &str) -> bool {
        self.admin || self.can.covers(right, subject)
    }

    pub(crate) fn require_any(&self, right: Right) -> Result<(), ApiError> {
        if self.has_any(right) {
            return Ok(());
        }
        Err(forbidden(format!("the token lacks the right `{}`", right.name())))
    }

    pub(crate) fn require(&self, right: Right, subject: &str) -> Result<(), ApiError> {
        if self.covers(right, subject) {
            return Ok(());
        }
        Err(forbidden(format!("the token lacks the right `{}` for {:?}", right.name(), excerpt(subject))))
    }
}

pub(crate) fn unauthorized(message: impl Into<String>) -> ApiError {
    ApiError::new(ErrorCode::Unauthorized, message)
}

fn forbidden(message: String) -> ApiError {
    ApiError::new(ErrorCode::Forbidden, message)
}
