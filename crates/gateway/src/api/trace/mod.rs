//! All that an event has led to, with each hop's times. The nodes' notes give the chain, and outcomes fill their gaps.

mod chain;
mod search;
mod turns;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::request::Request;
use tidewell_model::trace::{Detail, Fact, Step};
use tidewell_model::version::SIXTH;
use tidewell_model::{Millis, Name};
use tokio::time::{Instant, timeout};

use self::chain::Chain;
pub use self::turns::Turns;
use super::events::event_status;
use super::traffic::names;
use super::{Answer, Scope, name, ok};
use crate::Gateway;
use crate::auth::Right;
use crate::http::{bad_request, decode};

/// A quicker post is noted only for export, since it would explain no delay.
const SLOW_POST: Duration = Duration::from_millis(50);
const MOST_HOPS: usize = 1_000;
/// Each round can close one more link of a gap.
const ROUNDS_OF_LOOKUPS: usize = 8;
const MOST_LOOKUPS: usize = 128;
const WAIT_FOR_LOOKUPS: Duration = Duration::from_secs(2);

/// For a post that was taken at `began`, and is accepted. `address` is its program and stream, as in a path.
pub fn note_post(scope: &Scope<'_>, began: Instant, id: &EventId, address: (&str, &str)) {
    let (backend, took) = (&scope.gateway.backend, began.elapsed());
    if (took >= SLOW_POST || backend.trace_detail() == Detail::ForExport)
        && let (Ok(program), Ok(stream)) = (name(address.0), name(address.1))
    {
        let tenant = scope.claims.tenant().or(scope.headers.tenant().ok().flatten()).unwrap_or(0);
        let at = backend.now().wall.saturating_sub(took.as_micros().div_ceil(1_000) as Millis);
        backend.note(Step::new(
            (id.clone(), &scope.cause()),
            tenant,
            (program, stream.as_str().into()),
            at,
            Fact::Posted,
        ));
    }
}

pub async fn get(scope: &Scope<'_>, id: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let (gateway, id) = (scope.gateway, decode(id)?.parse::<EventId>()?);
    if gateway.backend.version() < SIXTH {
        return Err(bad_request(
            "a trace needs the upgrade to be finalized: run `tidewell cluster finalize`",
        ));
    }
    // This also judges the token's tenant. All that follows from the event is that tenant's, or another space's.
    let first = event_status(scope.ask(look_up(&id)).await?)?;
    let only = scope.claims.require_admin().is_err().then_some(&scope.space);
    let _turn = if let Some(space) = only { Some(gateway.trace_turns.wait(space).await?) } else { None };

    let root = first.cause.root(&id).clone();
    let found = search::following(gateway, &root, &id).await?;
    let (mut is_cut_short, mut missed) = (found.is_cut_short, BTreeSet::from_iter(found.missed));
    let mut chain = Chain::of(first, found.steps);
    _ = timeout(WAIT_FOR_LOOKUPS, fill_gaps(gateway, only, &mut chain)).await;
    // It may have finished between the search and its lookup. If so, its notes are there by now.
    if !is_cut_short && chain.lacks_a_finished_run() {
        let found = search::following(gateway, &root, &id).await?;
        is_cut_short = found.is_cut_short;
        missed.extend(found.missed);
        chain.add_steps(found.steps);
    }

    let mut hops = chain.hops(only, |node| gateway.backend.name_of(node));
    let is_truncated = is_cut_short || hops.len() > MOST_HOPS;
    hops.truncate(MOST_HOPS);
    let unreachable = names(gateway, &Vec::from_iter(missed));
    Ok(ok(&json!({ "hops": hops, "truncated": is_truncated, "unreachable": unreachable })))
}

fn look_up(id: &EventId) -> Request {
    Request::Event { id: id.clone(), only_for: None, wait: 0 }
}

async fn fill_gaps(gateway: &Gateway, only: Option<&Name>, chain: &mut Chain) {
    let mut left = MOST_LOOKUPS;
    for _ in 0..ROUNDS_OF_LOOKUPS {
        let ids = chain.gaps(only, left);
        left -= ids.len();
        let answers =
            join_all(ids.iter().map(|id| gateway.calls.ask_as(id.space(), look_up(id), None))).await;
        for (id, answer) in ids.into_iter().zip(answers) {
            chain.add_lookup(id, answer.and_then(event_status).map_err(|error| error.code));
        }
    }
}

type Lookup = Result<EventStatus, tidewell_model::ErrorCode>;
