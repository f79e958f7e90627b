//! What `tidewell backup` and `tidewell restore` ask of a cluster. Rows and cursors travel in postcard's encoding.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use hyper::StatusCode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_model::backup::{
    Cursor, Cut, CutStep, GivenUp, LONGEST_HOLD, Occupancy, Part, PinnedRead, PutBack, RestoreBatch,
    RestoreStep, Restoring, being_restored,
};
use tidewell_model::caller::Call;
use tidewell_model::era::Era;
use tidewell_model::following::{BackupNotice, LogCursor, MarkedCut, MarkedShard, Saved};
use tidewell_model::message::{Issued, Room};
use tidewell_model::request::{Request, Response};
use tidewell_model::settings::{SETTINGS_BYTES, Settings};
use tidewell_model::storage::HashRange;
use tidewell_model::version::{SEVENTH, SIXTH, Version, Versions};
use tidewell_model::{ApiError, ErrorCode, SpaceHash, limits, used_keys};

use super::all_shards::ask_all_shards;
use super::snapshots::read_on;
use super::{Answer, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{unavailable, wrong_response};
use crate::http::{Headers, Upload, bad_request, reply_of};

const CURSOR_BYTES: usize = 64 << 10;
/// Any row has once been part of an edit.
const BATCH_BYTES: usize = limits::EDIT_BYTES;
const STEPS_AT_ONCE: usize = 64;
/// So often that a step which waits for disk misses no ration.
const ROOM_CHECKS: Duration = Duration::from_millis(Room::EVERY / 2);

/// All have one length in a message, so that a simulated run repeats itself.
fn new_pin() -> u64 {
    RandomState::new().hash_one(()) | 1 << 63
}

/// Pins one state of all shards, and answers with the first cursor of each.
pub async fn cut(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let pinned = pin_all(gateway, CutStep::Pin(new_pin()), |_| true).await?;
    let cursor = |(Part { range, era, .. }, response)| match response {
        Response::Pinned(pin) => Ok(Cursor { pin, range, era, after: None }),
        _ => Err(wrong_response()),
    };
    let (cursors, now) = (pinned.into_iter().map(cursor).collect::<Result<_, _>>()?, gateway.backend.now());
    encoded(&Cut { cursors, ended_at: now.wall, doubt: now.doubt })
}

/// The same, with the place of that state in each shard's log. It does not wait for the restore of a single space.
pub async fn marked_cut(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let request = body.read_bytes("the request", CURSOR_BYTES).await?;
    // Release 0.6.0 names no version.
    let (follower, newest) = postcard::from_bytes(&request)
        .or_else(|_| postcard::from_bytes(&request).map(|follower| (follower, SIXTH)))
        .map_err(|_| of_another_version("the request"))?;
    check_follower_knows(gateway.backend.version(), newest)?;
    let pin = CutStep::PinAndMark(new_pin(), follower);
    let pinned = pin_all(gateway, pin, |restoring| !matches!(restoring, Restoring::PutBack(_))).await?;
    if newest < Versions::OF_THIS_RELEASE.newest {
        // Shards may have heard of `finalize` before this node.
        check_follower_knows(super::cluster::ask_status(gateway).await?.version, newest)?;
    }
    let marked = |(Part { range, era, .. }, response)| match response {
        Response::Marked(marked) => {
            let (pin, bookmark, copies) = *marked;
            Ok(MarkedShard { cursor: Cursor { pin, range, era, after: None }, bookmark, copies })
        }
        _ => Err(wrong_response()),
    };
    let (shards, now) = (pinned.into_iter().map(marked).collect::<Result<_, _>>()?, gateway.backend.now());
    encoded(&MarkedCut { shards, ended_at: now.wall, doubt: now.doubt })
}

/// A follower picks rows out of logs, and would leave out those of a version that it does not know. This refusal ends it.
fn check_follower_knows(version: Version, newest: Version) -> Result<(), ApiError> {
    if version <= newest {
        return Ok(());
    }
    let message = format!(
        "the cluster has version {version}, which this `backup --follow` does not know; start it again with the cluster's release"
    );
    Err(ApiError::new(ErrorCode::Forbidden, message))
}

/// Takes the step `pin` in every shard while all are held.
async fn pin_all(
    gateway: &Gateway,
    pin: CutStep,
    is_in_the_way: fn(Restoring) -> bool,
) -> Result<Vec<(Part, Response)>, ApiError> {
    let check_restores = |parts: &[Part]| {
        let found = parts.iter().filter_map(|part| part.restoring.as_ref()).find(|it| is_in_the_way(it.0));
        found.map_or(Ok(()), |(_, space)| Err(being_restored(space)))
    };
    let shards = survey(gateway).await?;
    let began = gateway.backend.now().mono;
    let parts = on_all_lanes(gateway, &shards, CutStep::Survey).await?;
    // Each hold would lapse, after it had held up the writes of all shards for nothing.
    if gateway.backend.now().mono - began > LONGEST_HOLD / 2 {
        return Err(too_slow());
    }
    check_restores(&parts)?;
    let held = on_all_lanes(gateway, &shards, CutStep::Hold).await;
    let pins = match &held {
        Ok(_) => {
            try_join_all(Vec::from_iter(shards.iter().map(|it| step(gateway, it.range.first, pin)))).await
        }
        Err(error) => Err(error.clone()),
    };
    let released = on_all_lanes(gateway, &shards, CutStep::Release).await;
    let (held, released) = (held?, released?);
    if !held.iter().map(|part| part.hold).eq(released.iter().map(|part| part.hold)) {
        return Err(too_slow());
    }
    check_restores(&held)?;
    Ok(shards.into_iter().zip(pins?).collect())
}

fn too_slow() -> ApiError {
    unavailable("the shards could not be cut at one moment, since some were too slow")
}

/// A page of one copy's log.
pub async fn entries(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let cursor: LogCursor = decoded(body, "the cursor", CURSOR_BYTES).await?;
    let call = Call::Pinned(cursor.node, None, PinnedRead::Entries(cursor));
    match read_on(gateway, cursor.node, || gateway.calls.call(call, gateway.calls.deadline())).await? {
        Response::Entries(entries) => encoded(&entries),
        _ => Err(wrong_response()),
    }
}

/// Frees a cut's snapshots and the logs before it. A store that does not hear of it does so later.
pub async fn saved(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let Saved { age, shards } = decoded(body, "the request", BATCH_BYTES).await?;
    let known = shards.into_iter().filter(|(cursor, _)| gateway.backend.name_of(cursor.pin.node).is_some());
    let calls = known.map(|(Cursor { pin, range, .. }, claim)| {
        let read = PinnedRead::Saved(pin, BackupNotice { shard: range.first, claim, saved: Some(age) });
        gateway.calls.call(Call::Pinned(pin.node, None, read), gateway.backend.now().mono + LONGEST_HOLD)
    });
    join_all(Vec::from_iter(calls)).await;
    encoded(&())
}

pub async fn at_cursor(
    gateway: &Gateway,
    claims: &Claims,
    body: &mut Upload<'_>,
    read: fn(Cursor) -> PinnedRead,
) -> Answer {
    claims.require_admin()?;
    let cursor: Cursor = decoded(body, "the cursor", CURSOR_BYTES).await?;
    let pin = cursor.pin;
    let call = Call::Pinned(pin.node, None, read(cursor));
    match read_on(gateway, pin.node, || gateway.calls.call(call, gateway.calls.deadline())).await? {
        Response::Rows(page) => encoded(&page),
        Response::Pinned(_) => encoded(&()),
        _ => Err(wrong_response()),
    }
}

/// What stands in the way of a restore.
pub async fn occupancy(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let parts = on_all_lanes(gateway, &survey(gateway).await?, CutStep::Survey).await?;
    Ok(ok(&occupancy_of(gateway, &parts)))
}

/// The same, once no new space can have a seq or a tenant of the backup's cluster.
pub async fn begin_restore(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    let given_up: Vec<GivenUp> = match &body.read_bytes("the request", BATCH_BYTES).await?[..] {
        [] => Vec::new(),
        json => serde_json::from_slice(json).map_err(|error| bad_request(error.to_string()))?,
    };
    if !given_up.iter().all(|it| it.era.is_valid()) {
        return Err(bad_request("no shard can have got to such an era"));
    }
    let era_of = |range: HashRange| {
        let within =
            given_up.iter().filter(|it| range.overlaps(HashRange { first: it.first, last: it.last }));
        within.map(|it| it.era).fold(Era::SECOND, Era::max)
    };
    let shards = survey(gateway).await?;
    let steps = shards.chunks(1).map(|it| on_all_lanes(gateway, it, CutStep::ReachEra(era_of(it[0].range))));
    let steps = Vec::from_iter(steps);
    Ok(ok(&occupancy_of(gateway, &try_join_all(steps).await?.concat())))
}

/// Takes the settings of a backup's cluster. A later run or a late copy must not undo what has been changed since.
pub async fn restore_settings(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    claims.require_admin()?;
    // They may hold each secret twice, and keys.
    let saved: Settings = decoded(body, "the settings", 3 * SETTINGS_BYTES).await?;
    let take = |settings: &mut Settings| {
        used_keys::restore_once(settings, &saved, super::change_feeds::digest(&saved));
        Ok(())
    };
    super::settings::change_all(gateway, take).await?;
    encoded(&())
}

fn occupancy_of(gateway: &Gateway, parts: &[Part]) -> Occupancy {
    let restoring = parts.iter().filter_map(|part| Some(part.restoring.as_ref()?.0)).max();
    let keyed = gateway.backend.id_for_tokens().map(|id| id.to_string());
    Occupancy { keyed, spaces: parts.iter().map(|part| part.spaces).sum(), restoring }
}

pub async fn restore(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    body: &mut Upload<'_>,
) -> Answer {
    claims.require_admin()?;
    let tenant = Issued::For(headers.tenant()?.unwrap_or(0));
    let RestoreBatch { backup, steps } = decoded(body, "the batch", BATCH_BYTES).await?;
    let mut calls = FuturesUnordered::new();
    for (space, step) in steps {
        if calls.len() == STEPS_AT_ONCE {
            calls.try_next().await?;
        }
        // The later steps act only on a space that their run has closed, which a deletion ends.
        let issued = (step.put_back() == Some(&PutBack::Close)).then_some(tenant);
        let is_new = matches!(step, RestoreStep::Planned(..) | RestoreStep::PutBack(PutBack::Layered(..)));
        if is_new && gateway.backend.version() < SEVENTH {
            return Err(unavailable("this node has yet to hear that the upgrade has been finalized"));
        }
        // If the whole batch were sent again, its other steps would use up the room that this one waits for.
        let attempt = move || gateway.calls.ask_as(&space, Request::Restore(backup, step.clone()), issued);
        calls.push(gateway.calls.repeat_while(
            |error| error.code == ErrorCode::Overloaded,
            ROOM_CHECKS,
            attempt,
        ));
    }
    // A step that can stop early comes alone.
    match calls.try_collect::<Vec<_>>().await?.pop() {
        Some(Response::Restored(stopped_at)) => Ok(ok(&stopped_at)),
        _ => Ok(ok(&())),
    }
}

/// Every shard once, in the order of their hashes.
async fn survey(gateway: &Gateway) -> Result<Vec<Part>, ApiError> {
    let survey = |hash| async move {
        match step(gateway, hash, CutStep::Survey).await? {
            Response::Part(part @ Part { range, .. }) if range.contains(hash) => Ok((part, range.last)),
            _ => Err(wrong_response()),
        }
    };
    let mut shards = ask_all_shards(&gateway.calls, survey).try_concat().await?;
    shards.dedup_by_key(|part| part.range);
    if !shards.is_sorted_by(|low, high| low.range.last.checked_add(1) == Some(high.range.first)) {
        return Err(unavailable("a shard has been split meanwhile"));
    }
    Ok(shards)
}

/// Fails unless the leaderships that were surveyed answer. Even then, every lane is asked.
async fn on_all_lanes(gateway: &Gateway, shards: &[Part], what: CutStep) -> Result<Vec<Part>, ApiError> {
    let mut calls = Vec::new();
    for shard in shards {
        calls.extend(shard.lanes.iter().map(|&hash| step(gateway, hash, what)));
    }
    let answers = join_all(calls).await;
    let surveyed = shards.iter().flat_map(|shard| shard.lanes.iter().map(move |_| shard));
    let check = |(answer, shard): (Result<_, _>, &Part)| match answer? {
        Response::Part(part) if (part.range, part.leadership) == (shard.range, shard.leadership) => Ok(part),
        _ => Err(unavailable("a shard's leader has changed meanwhile")),
    };
    answers.into_iter().zip(surveyed).map(check).collect()
}

fn step(
    gateway: &Gateway,
    hash: SpaceHash,
    step: CutStep,
) -> impl Future<Output = Result<Response, ApiError>> + use<> {
    gateway.calls.call(Call::Cut(hash, step), gateway.calls.deadline())
}

fn encoded(value: &impl Serialize) -> Answer {
    let body = postcard::to_stdvec(value).expect("rows encode into memory");
    Ok(reply_of(StatusCode::OK, "application/octet-stream", body))
}

async fn decoded<T: DeserializeOwned>(
    body: &mut Upload<'_>,
    what: &str,
    limit: usize,
) -> Result<T, ApiError> {
    postcard::from_bytes(&body.read_bytes(what, limit).await?).map_err(|_| of_another_version(what))
}

fn of_another_version(what: &str) -> ApiError {
    bad_request(format!("{what} is not as this version of `tidewell` sends it"))
}
