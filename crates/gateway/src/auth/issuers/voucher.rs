//! One key's word for one audience. What was verified with it holds only for as long as [`super::Issuers`] keeps it.

use std::sync::Weak;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use tidewell_model::caller::ISSUER_HAS_CHANGED;
use tidewell_model::message::Issued;
use tidewell_model::{ApiError, Tenant, UnixMs};

use super::keys::Key;
use super::said::Said;
use super::{Adoption, Terms};
use crate::auth::{Claims, unauthorized};
use crate::calls::unavailable;
use crate::http::bad_request;

#[derive(Debug, PartialEq)]
pub(super) struct Word {
    pub audience: String,
    pub terms: Terms,
    pub key: Key,
    pub adoption: Adoption,
}

#[derive(Debug)]
pub struct Voucher {
    pub(super) word: Word,
    /// From 1.
    pub(super) number: [u8; 3],
    /// The latest of the settings that are known to have it.
    pub(super) revision: AtomicU64,
}

impl Voucher {
    pub(super) fn new(word: Word) -> Self {
        static NEXT: AtomicU32 = AtomicU32::new(1);
        let [_, number @ ..] = NEXT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        Self { word, number, revision: AtomicU64::new(0) }
    }

    /// For a call with a token that it has vouched for. Once it is gone, no shard takes that.
    pub fn issued(this: &Weak<Self>, tenant: Tenant, at: UnixMs) -> Issued {
        let (revision, voucher) =
            this.upgrade().map_or((0, [0; 3]), |it| (it.revision.load(Ordering::Relaxed), it.number));
        Issued::vouched(tenant, at, revision, voucher)
    }
}

/// A call keeps the user and tenant of its first token, but only the terms say whose a provider's token is. The first
/// token's claims need no signature, since they can only get the call refused.
pub fn check_holder(claims: &Claims, first_claims: Option<&str>) -> Result<(), ApiError> {
    let Some((first, voucher)) = first_claims.zip(claims.voucher()) else { return Ok(()) };
    let first = Said::parse(first)
        .ok_or_else(|| bad_request("Tidewell-First-Claims takes the part of a token between its dots"))?;
    let voucher = voucher.upgrade().ok_or_else(|| unavailable(ISSUER_HAS_CHANGED))?;
    let terms = &voucher.word.terms;
    // A token that names no user has made nothing in anybody's name.
    let is_other_user = terms.user_of(&first).is_ok_and(|user| user != claims.user_name().as_str());
    match is_other_user || terms.tenant_of(&first).ok() != claims.tenant() {
        true => Err(unauthorized("the call began with a token of another user, or of an earlier tenant")),
        false => Ok(()),
    }
}
