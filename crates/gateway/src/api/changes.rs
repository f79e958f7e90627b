//! A page of a change feed.

use std::io::Write;
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use hyper::StatusCode;
use serde::Deserialize;
use tidewell_model::caller::Call;
use tidewell_model::change_feed::records::{Kind, Record, Subject};
use tidewell_model::change_feed::{ChangeFeed, Cursor, Opening, Page, Portion, Reading, Source};
use tidewell_model::request::Response;
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, ErrorCode, Millis, Name};
use tokio::time::{Instant, MissedTickBehavior};

use super::change_feeds::{digest, no_such_feed};
use super::events::parse_wait;
use super::{Answer, name, off_thread, settings};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::wrong_response;
use crate::http::{
    Account, JSON, Reply, Tab, Upload, bad_request, parse_object, parse_param, query_pairs, query_params,
    reply_of,
};

const PARAMETERS: [&str; 4] = ["after", "wait", "part", "bytes"];
const PAGE_WEIGHT: usize = 8 << 20;
/// A heavier page is rendered off the threads that serve connections.
const LIGHT_PAGE: usize = 256 << 10;
/// A consumer that is up to date asks each shard in vain, so it waits this long for each, within these bounds.
const PAUSE_PER_SHARD: Millis = 5;
const SHORTEST_PAUSE: Millis = 25;
const LONGEST_PAUSE: Millis = 300;

/// A cursor that is too long for a URL.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Body {
    after: String,
}

/// What a request asks of its page.
struct Wish<'a> {
    name: Name,
    until: Millis,
    weight: usize,
    /// The change feed's own.
    account: Account<'a>,
}

pub async fn page(
    gateway: &Gateway,
    claims: &Claims,
    encoded: &str,
    query: &str,
    body: &mut Upload<'_>,
) -> Answer {
    let name = name(encoded)?;
    claims.require_change_feed(&name)?;
    let [after, wait, part, bytes] = query_params(query, PARAMETERS)?;
    let after = match (after, &body.read("the cursor", Opening::LONGEST).await?[..]) {
        (after, []) => after,
        (None, text) => Some(parse_object::<Body>(text)?.after.into()),
        (Some(_), _) => return Err(bad_request("give `after` in the query or in the body, not in both")),
    };
    body.release();
    // A consumer that has lost its cursor would get the state with no reset, and keep what was deleted.
    if query_pairs(query, &PARAMETERS).flatten().any(|(at, value)| at == 0 && value.is_empty()) {
        return Err(bad_request(
            "`after` is empty: give a cursor, or leave it out to begin with the present state",
        ));
    }
    let bytes: Option<NonZeroUsize> = parse_param("bytes", bytes, "a whole number above 0")?;
    let wait = parse_wait(wait)?.unwrap_or_default().min(claims.time_left(gateway.backend.now().wall));
    let until = gateway.backend.mono() + wait.as_millis() as Millis;
    let weight = bytes.map_or(PAGE_WEIGHT, |bytes| bytes.get().min(PAGE_WEIGHT));
    let wish = Wish { name, until, weight, account: body.account() };
    let portion: Option<Portion> = part
        .map(|it| it.parse().map_err(|how| bad_request(format!("`part` is wrong: {how}"))))
        .transpose()?;
    let Some(after) = after.as_deref().filter(|&it| it != "now") else {
        let (source, portion) = (settle(gateway, &wish.name).await?, portion.unwrap_or(Portion::WHOLE));
        let origin = origin(gateway, &source.feed);
        return match after {
            Some(_) => begin_now(gateway, &wish, source, portion).await,
            None => read_on(gateway, &wish, Cursor::new(origin, portion, false)).await,
        };
    };
    let cursor = Cursor::from_text(&wish.name, after)?;
    if let Some(asked) = portion.filter(|&it| it != cursor.portion) {
        let own = cursor.portion;
        return Err(bad_request(format!(
            "the cursor is of the part {own}, not {asked}; begin a new part without one"
        )));
    }
    read_on(gateway, &wish, cursor).await
}

/// A whole restore brings the feeds of its backup, with their ids, into another cluster.
fn origin(gateway: &Gateway, feed: &ChangeFeed) -> u64 {
    digest(&(feed.id, gateway.backend.id_for_tokens()))
}

fn source_in(gateway: &Gateway, settings: &Settings, name: &Name) -> Option<Source> {
    let (revision, version) = (settings.revision, gateway.backend.version());
    Some(Source { name: name.as_str().into(), feed: settings.get(name)?, revision, version })
}

/// A cursor is made only once every lane is known to log all later changes.
async fn settle(gateway: &Gateway, name: &Name) -> Result<Source, ApiError> {
    let settled = settings::change(gateway, name, |it: Option<ChangeFeed>| {
        it.ok_or_else(|| no_such_feed(name)).map(Some)
    });
    source_in(gateway, &*settled.await?, name).ok_or_else(|| no_such_feed(name))
}

/// It never waits for a change: if its answer were lost meanwhile, so would be the commits until its repeat.
async fn begin_now(gateway: &Gateway, wish: &Wish<'_>, source: Source, portion: Portion) -> Answer {
    let (origin, shards) = (origin(gateway, &source.feed), gateway.calls.known_ranges());
    match read(gateway, Reading::from_now(source, origin, portion, &shards), wish.account).await? {
        (Page::Records { next, .. }, _) => Ok(reply(opening(gateway, &wish.name, &next))),
        (Page::Astray, _) => begin_again(gateway, &wish.name, portion).await,
    }
}

async fn begin_again(gateway: &Gateway, name: &Name, portion: Portion) -> Answer {
    let cursor = Cursor::new(origin(gateway, &settle(gateway, name).await?.feed), portion, true);
    Ok(reply([&opening(gateway, name, &cursor)[..], br#"{"reset":true}"#].concat()))
}

/// This node's settings may be too old to have the cursor's change feed. If they are too old to have lost it, the shards say so.
async fn source_of(gateway: &Gateway, name: &Name, cursor: &Cursor) -> Result<Option<Source>, ApiError> {
    let find = |all: &Settings| {
        source_in(gateway, all, name).filter(|it| origin(gateway, &it.feed) == cursor.origin)
    };
    match find(&gateway.backend.settings()) {
        None => Ok(find(&*settings::current(gateway).await?)),
        known => Ok(known),
    }
}

async fn read_on(gateway: &Gateway, wish: &Wish<'_>, mut cursor: Cursor) -> Answer {
    let Wish { ref name, until, weight: full, account } = *wish;
    let mut pause = (PAUSE_PER_SHARD * cursor.tracks() as Millis).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    loop {
        let left = until.saturating_sub(gateway.backend.mono());
        if cursor.is_current() && left > 0 {
            tokio::time::sleep(Duration::from_millis(pause.min(left))).await;
            pause = LONGEST_PAUSE.min(pause + pause / 4);
        }
        let Some(source) = source_of(gateway, name, &cursor).await? else { break };
        let reading = Reading::new(source, &cursor, &gateway.calls.known_ranges(), full.min(account.spare()));
        let (Page::Records { records, weight, next }, _charge) = read(gateway, reading, account).await?
        else {
            break;
        };
        if !records.is_empty() || !next.is_current() || gateway.backend.mono() >= until {
            let opening = opening(gateway, name, &next);
            let text = match weight {
                ..LIGHT_PAGE => render(opening, &records, weight),
                _ => off_thread(gateway, move || render(opening, &records, weight)).await?,
            };
            let malformed = || ApiError::new(ErrorCode::LoadFailed, "a stored change is malformed");
            return text.map(reply).ok_or_else(malformed);
        }
        cursor = next;
    }
    begin_again(gateway, name, cursor.portion).await
}

/// Each fetch is charged before it is sent. The page comes with its charge.
async fn read(
    gateway: &Gateway,
    mut reading: Reading,
    account: Account<'_>,
) -> Result<(Page, Tab), ApiError> {
    let (calls, pause) = (&gateway.calls, Duration::from_millis(Reading::PAUSE));
    let (mut answers, mut tab) = (FuturesUnordered::new(), Tab::default());
    let mut pauses = tokio::time::interval_at(Instant::now() + pause, pause);
    pauses.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let taken = reading.taken_weight();
        tab.keep(taken);
        if let Some((ticket, ask)) = reading.next_ask(account.spare()) {
            match tab.add(account, reading.taken_weight() - taken) {
                Ok(()) => {
                    answers.push(calls.call(Call::Changes(ask), calls.deadline()).map(move |it| (ticket, it)))
                }
                Err(error) => reading.on_answer(ticket, Err(error)),
            }
            continue;
        }
        if reading.is_done() {
            return Ok((reading.finish()?, tab));
        }
        let stride =
            |answer| if let Response::Changes(it) = answer { Ok(*it) } else { Err(wrong_response()) };
        tokio::select! {
            biased;
            Some((ticket, answer)) = answers.next() => reading.on_answer(ticket, answer.and_then(stride)),
            _ = pauses.tick() => reading.on_pause(),
        }
    }
}

fn opening(gateway: &Gateway, name: &Name, next: &Cursor) -> Vec<u8> {
    Opening { next: next.to_text(name, gateway.backend.version()), more: !next.is_current() }.to_bytes()
}

/// Appends the changes, each followed by a comma. `None` if a record is malformed.
fn render(mut out: Vec<u8>, records: &[Bytes], weight: usize) -> Option<Vec<u8>> {
    let mut start = Vec::new();
    out.reserve(weight + 1024);
    for record in records.iter().flat_map(|bytes| Record::all_in(bytes)) {
        let record = record?;
        let Subject { kind, space, tenant, seq } = record.subject;
        start.clear();
        // No name has a character that JSON escapes.
        write!(start, r#"{{"space":"{space}","tenant":{tenant},"seq":{seq},"#).ok()?;
        if kind == Kind::Reset {
            out.extend_from_slice(&start);
            out.extend_from_slice(br#""reset":true},"#);
        }
        for doc in record.docs() {
            let doc = doc?;
            out.extend_from_slice(&start);
            out.extend_from_slice(br#""id":"#);
            serde_json::to_writer(&mut out, doc.id).ok()?;
            out.extend_from_slice(br#","value":"#);
            doc.write_value(&mut out)?;
            out.extend_from_slice(if doc.is_deleted() {
                br#"null,"deleted":true"#
            } else {
                br#","deleted":false"#
            });
            out.extend_from_slice(br#","user":"#);
            serde_json::to_writer(&mut out, &doc.user).ok()?;
            out.extend_from_slice(if kind == Kind::State { br#","state":true},"# } else { b"}," });
        }
    }
    Some(out)
}

fn reply(mut text: Vec<u8>) -> Reply {
    text.pop_if(|last| *last == b',');
    text.extend_from_slice(b"]}");
    reply_of(StatusCode::OK, JSON, text)
}
