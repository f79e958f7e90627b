//! A page of a change feed.

use std::io::Write;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::StatusCode;
use tidewell_model::caller::Call;
use tidewell_model::change_feed::records::{Kind, Record, Subject};
use tidewell_model::change_feed::{ChangeFeed, Cursor, Opening, Page, Portion, Reading, Start};
use tidewell_model::request::Response;
use tidewell_model::{ApiError, ErrorCode, Millis, Name};
use tokio::sync::Semaphore;

use super::change_feeds::{digest, no_such_feed};
use super::events::parse_wait;
use super::{Answer, name, off_thread, settings};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{Calls, wrong_response};
use crate::http::{JSON, Reply, Upload, bad_request, parse_param, query_pairs, query_params, reply_of};
use crate::turns::wait_for_turn;

const PARAMETERS: [&str; 4] = ["after", "wait", "part", "bytes"];
const PAGE_WEIGHT: usize = 8 << 20;
const PAGES_AT_ONCE: usize = 8;
/// A heavier page is rendered off the threads that serve connections.
const LIGHT_PAGE: usize = 256 << 10;
/// After this, a page that is not full asks no further shard.
const LONGEST_READING: Millis = 1_000;
/// A consumer that is up to date asks each shard in vain, so it waits this long for each, within these bounds.
const PAUSE_PER_SHARD: Millis = 5;
const SHORTEST_PAUSE: Millis = 25;
const LONGEST_PAUSE: Millis = 300;

/// A page is charged to the node's memory only once it is made, so only a few are made at a time.
pub struct PageTurns(Arc<Semaphore>);

impl Default for PageTurns {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(PAGES_AT_ONCE)))
    }
}

/// What a request asks of its page.
struct Wish {
    until: Millis,
    weight: usize,
}

pub async fn page(
    gateway: &Gateway,
    claims: &Claims,
    encoded: &str,
    query: &str,
    body: &Upload<'_>,
) -> Answer {
    let name = name(encoded)?;
    claims.require_change_feed(&name)?;
    let [after, wait, part, bytes] = query_params(query, PARAMETERS)?;
    // A consumer that has lost its cursor would get the state with no reset, and keep what was deleted.
    if query_pairs(query, &PARAMETERS).flatten().any(|(at, value)| at == 0 && value.is_empty()) {
        return Err(bad_request(
            "`after` is empty: give a cursor, or leave it out to begin with the present state",
        ));
    }
    let bytes: Option<NonZeroUsize> = parse_param("bytes", bytes, "a whole number above 0")?;
    let wait = parse_wait(wait)?.unwrap_or_default().min(claims.time_left(gateway.backend.now().wall));
    let until = gateway.backend.mono() + wait.as_millis() as Millis;
    let wish = Wish { until, weight: bytes.map_or(PAGE_WEIGHT, |bytes| bytes.get().min(PAGE_WEIGHT)) };
    let portion = part
        .map(|it| it.parse().map_err(|how| bad_request(format!("`part` is wrong: {how}"))))
        .transpose()?;
    let Some(after) = after.as_deref().filter(|&it| it != "now") else {
        let start = if after.is_some() { Start::Now } else { Start::State };
        let (feed, cursor) = begin(gateway, &name, portion.unwrap_or(Portion::WHOLE), start).await?;
        return read_on(gateway, &name, feed, cursor, wish).await;
    };
    let cursor = Cursor::from_text(&name, after)?;
    if let Some(asked) = portion.filter(|&it| it != cursor.portion) {
        let own = cursor.portion;
        return Err(bad_request(format!(
            "the cursor is of the part {own}, not {asked}; begin a new part without one"
        )));
    }
    body.account().check_room(wish.weight)?;
    let is_its = |feed: &ChangeFeed| origin(gateway, feed) == cursor.origin;
    let feed = match gateway.backend.settings().get(&name).filter(is_its) {
        None => settings::current(gateway).await?.get(&name).filter(is_its),
        known => known,
    };
    match feed {
        Some(feed) => read_on(gateway, &name, feed, cursor, wish).await,
        None => begin_again(gateway, &name, cursor.portion).await,
    }
}

/// A whole restore brings the feeds of its backup, with their ids, into another cluster.
fn origin(gateway: &Gateway, feed: &ChangeFeed) -> u64 {
    digest(&(feed.id, gateway.backend.id_for_tokens()))
}

/// State is read only once every lane is known to log all later changes.
async fn begin(
    gateway: &Gateway,
    name: &Name,
    portion: Portion,
    start: Start,
) -> Result<(ChangeFeed, Cursor), ApiError> {
    let settled = settings::change(gateway, name, |it: Option<ChangeFeed>| {
        it.ok_or_else(|| no_such_feed(name)).map(Some)
    });
    let feed = settled.await?.get(name).ok_or_else(|| no_such_feed(name))?;
    let cursor = Cursor::new(origin(gateway, &feed), portion, start);
    Ok((feed, cursor))
}

async fn begin_again(gateway: &Gateway, name: &Name, portion: Portion) -> Answer {
    let (_, cursor) = begin(gateway, name, portion, Start::Again).await?;
    Ok(reply([&opening(name, &cursor)[..], br#"{"reset":true}"#].concat()))
}

async fn read_on(
    gateway: &Gateway,
    name: &Name,
    feed: ChangeFeed,
    mut cursor: Cursor,
    Wish { until, weight: full }: Wish,
) -> Answer {
    let mut pause = (PAUSE_PER_SHARD * cursor.tracks() as Millis).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    loop {
        let left = until.saturating_sub(gateway.backend.mono());
        if cursor.is_current && left > 0 {
            tokio::time::sleep(Duration::from_millis(pause.min(left))).await;
            pause = LONGEST_PAUSE.min(pause + pause / 4);
        }
        let _turn =
            wait_for_turn(&gateway.page_turns.0, "the node is making too many pages of feeds").await?;
        let Page::Records { records, weight, next } = read(gateway, &feed, &cursor, full).await? else {
            return begin_again(gateway, name, cursor.portion).await;
        };
        let is_gone = || gateway.backend.settings().get(name).is_none_or(|it: ChangeFeed| it.id != feed.id);
        if !records.is_empty() || !next.is_current || gateway.backend.mono() >= until || is_gone() {
            let opening = opening(name, &next);
            let text = match weight {
                ..LIGHT_PAGE => render(opening, &records, weight),
                _ => off_thread(gateway, move || render(opening, &records, weight)).await?,
            };
            let malformed = || ApiError::new(ErrorCode::LoadFailed, "a stored change is malformed");
            return text.map(reply).ok_or_else(malformed);
        }
        cursor = next;
    }
}

async fn read(gateway: &Gateway, feed: &ChangeFeed, cursor: &Cursor, full: usize) -> Result<Page, ApiError> {
    let calls: &Calls = &gateway.calls;
    let mut reading = Reading::new(cursor.clone(), feed.prefix.clone(), full);
    let (mut answers, ends_at) = (FuturesUnordered::new(), gateway.backend.mono() + LONGEST_READING);
    loop {
        while gateway.backend.mono() < ends_at
            && let Some(ask) = reading.next_ask()
        {
            let (first, answer) = (ask.track.range.first, calls.call(Call::Changes(ask), calls.deadline()));
            answers.push(async move { (first, answer.await) });
        }
        let Some((first, answer)) = answers.next().await else { return reading.finish() };
        let stride =
            |answer| if let Response::Changes(it) = answer { Ok(*it) } else { Err(wrong_response()) };
        reading.on_answer(first, answer.and_then(stride));
    }
}

fn opening(name: &Name, next: &Cursor) -> Vec<u8> {
    Opening { next: next.to_text(name), more: !next.is_current }.to_bytes()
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
