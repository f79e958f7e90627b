//! Reading the shards of a cut side by side, while their snapshots are kept.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use tidewell_model::backup::{Cursor, GivenUp, Piece, RowPage};
use tidewell_model::following::{LogClaim, Saved};
use tidewell_model::version::Versions;
use tidewell_model::{Doubt, Proven, UnixMs};
use ureq::http::Method;

use super::{fetch, post};
use crate::client::{Client, Request};

const READERS: usize = 6;
const UNNAMED: &str = "a version before 0.4.0";
const OWN_VERSION: &str = env!("CARGO_PKG_VERSION");

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster runs {0}, and this command is {OWN_VERSION}; use the `tidewell` command of the cluster's own version"
)]
pub struct OtherVersion(String);

/// A backup names this command's format, which must be that of the cluster's rows.
pub fn check_version(client: &Client) -> Result<()> {
    let health: serde_json::Value = client.call(&Request::new(Method::GET, "/healthz"))?.parse()?;
    let version = health["version"].as_str().unwrap_or(UNNAMED);
    ensure!(version == OWN_VERSION, OtherVersion(version.into()));
    Ok(())
}

/// A follower's calls and points go by the cluster's version, so it takes any node of a cluster that is being upgraded.
pub fn check_can_follow(client: &Client) -> Result<()> {
    let Err(refusal) = check_version(client) else { return Ok(()) };
    if refusal.downcast_ref().is_some_and(|OtherVersion(release)| release != UNNAMED) {
        let status: serde_json::Value =
            client.call(&Request::new(Method::GET, "/v1/cluster").impatient())?.parse()?;
        let version = status["version"].as_u64().and_then(|it| it.try_into().ok());
        if version.is_some_and(|it| Versions::OF_THIS_RELEASE.contains(it)) {
            return Ok(());
        }
    }
    Err(refusal)
}

/// It stays exact in any reader of JSON.
pub fn new_id() -> u64 {
    rand::random::<u64>() >> 12
}

/// A cut has nothing that happened later. The command's own reading counts only if the cluster's agrees with it.
pub fn latest_time(ended_at: UnixMs, doubt: Doubt) -> UnixMs {
    let (latest, own) = (doubt.latest(ended_at), Timestamp::now().as_millisecond().cast_unsigned());
    if own.abs_diff(latest) <= Doubt::SLACK { own.max(latest) } else { latest }
}

/// Whether that time is the cut's, but for the delay of the clocks' answers.
pub fn is_time_known(doubt: Doubt) -> bool {
    doubt.proven == Proven::Both && !doubt.is_disputed()
}

pub fn timestamp(time: UnixMs) -> Result<Timestamp> {
    Ok(Timestamp::from_millisecond(time.try_into()?)?)
}

pub fn given_up<'a>(cursors: impl Iterator<Item = &'a Cursor>) -> Vec<GivenUp> {
    let given_up = cursors.filter(|it| it.era.first_tenant() > 0);
    given_up.map(|it| GivenUp { first: it.range.first, last: it.range.last, era: it.era }).collect()
}

/// The backup is whole whether or not the cluster hears of it.
pub fn report_saved(client: &Client, cut_at: Instant, shards: Vec<(Cursor, Option<LogClaim>)>) {
    let saved = Saved { age: cut_at.elapsed().as_millis() as u64, shards };
    post("/v1/backup/saved", &saved).and_then(|request| fetch::<()>(client, request.impatient())).ok();
}

/// One thread's share of the work.
pub struct Reader<'a> {
    client: Client,
    has_failed: &'a AtomicBool,
}

impl Reader<'_> {
    pub fn fetch<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        ensure!(!self.has_failed.load(Relaxed), "another shard could not be read");
        fetch(&self.client, request)
    }

    /// All rows of a shard's snapshot, in order.
    pub fn read_rows(&self, first: &Cursor, mut visit: impl FnMut(Vec<Piece>) -> Result<()>) -> Result<()> {
        let mut next = Some(first.clone());
        while let Some(cursor) = next {
            let page: RowPage = self.fetch(post("/v1/backup/rows", &cursor)?)?;
            next = page.next;
            visit(page.pieces)?;
        }
        Ok(())
    }
}

/// Gives each reader a stretch of `shards`, and returns their results in order, or the first error.
pub fn side_by_side<Shard: Sync, T: Send>(
    client: &Client,
    shards: &[Shard],
    cursors_of: impl Fn(&Shard) -> Vec<&Cursor>,
    renew_every: Duration,
    read: impl Fn(&Reader<'_>, &[Shard]) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let mut unread = BTreeMap::from_iter(shards.chunks(shards.len().div_ceil(READERS).max(1)).enumerate());
    let (has_failed, read, (done, outcomes)) = (&AtomicBool::new(false), &read, mpsc::channel());
    std::thread::scope(|scope| {
        for (&at, &stretch) in &unread {
            let (reader, done) = (Reader { client: client.clone(), has_failed }, done.clone());
            scope.spawn(move || done.send((at, read(&reader, stretch))));
        }
        drop(done);
        let (mut results, mut renews_at) = (BTreeMap::new(), Instant::now() + renew_every);
        while !unread.is_empty() {
            match outcomes.recv_timeout(renews_at.saturating_duration_since(Instant::now())) {
                Err(RecvTimeoutError::Timeout) => {
                    renew(client, unread.values().copied().flatten().flat_map(&cursors_of));
                    renews_at = Instant::now() + renew_every;
                }
                outcome => {
                    let (at, result) = outcome?;
                    unread.remove(&at);
                    results.insert(at, result.inspect_err(|_| has_failed.store(true, Relaxed))?);
                }
            }
        }
        Ok(results.into_values().collect())
    })
}

/// Keeps the snapshots, however long an upload takes. If one that is still needed has ended, its reader finds that out.
fn renew<'a>(client: &Client, cursors: impl Iterator<Item = &'a Cursor>) {
    for cursor in BTreeMap::from_iter(cursors.map(|it| (it.pin.node, it))).into_values() {
        post("/v1/backup/renew", cursor).and_then(|request| fetch::<()>(client, request.impatient())).ok();
    }
}
