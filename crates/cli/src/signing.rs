//! What the commands need to sign a token.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use tidewell_gateway::TokenKey;

pub fn read_key(secret_file: &Path) -> Result<TokenKey> {
    Ok(TokenKey::from_cluster_secret(&tidewell_node::read_secret(secret_file)?))
}

/// The first whole second since 1970 by which `lifetime` has passed.
pub fn expiry(lifetime: Duration) -> Result<u64> {
    Ok(UNIX_EPOCH.elapsed()?.saturating_add(lifetime).as_secs_f64().ceil() as u64)
}

/// Rounded down, so that no token seems younger than a deletion that follows it.
pub fn this_second() -> Result<u64> {
    Ok(UNIX_EPOCH.elapsed()?.as_secs())
}
