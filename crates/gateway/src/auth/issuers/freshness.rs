//! Keeping watches from outlasting a withdrawal that this node has missed.
//!
//! A call names the revision of the settings that allowed it, but updates come unasked, and many watchers share them.
//! A withdrawal is confirmed only once every shard has it. So if any shard takes this node's revision, the node knows
//! of all that were confirmed when it asked. An update for a provider's token goes out only shortly after such a moment.

use std::sync::atomic::{AtomicU64, Ordering};

use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, Millis, Name};

use crate::Gateway;
use crate::auth::Claims;
use crate::turns::Turns;

const HOLDS_FOR: Millis = 3_000;

pub(super) struct Freshness {
    /// By the monotonic clock.
    until: AtomicU64,
    /// A space's watchers share one question, and wait for no other space's shard.
    askers: Turns,
}

impl Default for Freshness {
    fn default() -> Self {
        Self { until: AtomicU64::new(0), askers: Turns::new(1) }
    }
}

/// Whether an update that is at hand must wait for [`confirm`].
pub fn is_in_doubt(gateway: &Gateway, claims: &Claims) -> bool {
    let (backend, until) = (&gateway.backend, &gateway.tokens.issuers.freshness.until);
    claims.is_a_providers()
        && backend.version() >= SEVENTH
        // In this order, since an answer withdraws tokens before it makes the node fresh.
        && (backend.mono() >= until.load(Ordering::Acquire) || claims.is_outdated())
}

pub async fn confirm(gateway: &Gateway, space: &Name, claims: &Claims) -> Result<(), ApiError> {
    let Freshness { until, askers } = &gateway.tokens.issuers.freshness;
    let _turn = askers.take(space, "the space is slow to confirm the token's issuer").await?;
    if is_in_doubt(gateway, claims) {
        claims.check_time(gateway.backend.now())?;
        let asked_at = gateway.backend.mono();
        gateway.calls.tenancy(space, claims.issued()).await?;
        until.fetch_max(asked_at + HOLDS_FOR, Ordering::Release);
    }
    Ok(())
}
