//! Starting a watch, and serving one as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use hyper::StatusCode;
use hyper::body::Frame;
use hyper::header::{CACHE_CONTROL, HeaderValue};
use tidewell_model::watch::Target;
use tidewell_model::wave::is_under;
use tidewell_model::{ApiError, DocId, ErrorCode, Name, Text, limits};
use tokio::time::timeout;

use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::http::{bad_request, error_reply, query_pairs, reply_of};
use crate::live::{Framing, Watcher};

/// How long a stream or a WebSocket stays silent at most, so that both ends and any proxy know that it lives.
pub const HEARTBEAT: Duration = Duration::from_secs(15);

pub type Events = BoxStream<'static, Result<Frame<Bytes>, Infallible>>;

/// Checks what a client wants to watch, and puts it in the one form that equal wishes share.
pub fn targets(ids: Vec<Text>, mut prefixes: Vec<Text>) -> Result<Arc<[Target]>, ApiError> {
    let count = ids.len() + prefixes.len();
    if count == 0 {
        return Err(bad_request("a watch needs at least one id or prefix"));
    }
    if count > limits::WATCH_TARGETS {
        let message =
            format!("the watch has {count} ids and prefixes; the limit is {}", limits::WATCH_TARGETS);
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    if prefixes.iter().any(|prefix| prefix.len() > limits::DOC_ID_BYTES) {
        let message = format!("a prefix may be at most {} bytes long", limits::DOC_ID_BYTES);
        return Err(ApiError::new(ErrorCode::InvalidId, message));
    }
    // Those under another prefix come right after it, the derived ones apart.
    prefixes.sort_by(|a, b| (a.starts_with('@'), a).cmp(&(b.starts_with('@'), b)));
    prefixes.dedup_by(|later, earlier| is_under(later, earlier));
    let ids = ids.iter().map(|id| DocId::new(id).map(Target::Id));
    let mut targets = ids
        .chain(prefixes.into_iter().map(|prefix| Ok(Target::Prefix(prefix))))
        .collect::<Result<Vec<_>, _>>()?;
    targets.sort();
    targets.dedup();
    Ok(targets.into())
}

pub fn require_rights(claims: &Claims, space: &Name, targets: &[Target]) -> Result<(), ApiError> {
    claims.require_space(space)?;
    targets.iter().try_for_each(|target| claims.require(Right::Read, target.as_str()))
}

/// Waits for the first update, so that a watch that cannot start gets a plain error.
pub async fn serve(
    gateway: &Arc<Gateway>,
    claims: Arc<Claims>,
    space: Name,
    query: &str,
) -> Result<hyper::Response<Events>, ApiError> {
    let mut named = [Vec::new(), Vec::new()];
    for pair in query_pairs(query, &["id", "prefix"]) {
        let (index, value) = pair?;
        named[index].push(Text::from(value));
    }
    let [mut ids, prefixes] = named;
    ids.retain(|id| !id.is_empty());
    let targets = targets(ids, prefixes)?;
    require_rights(&claims, &space, &targets)?;
    let watch = Watch { watcher: Watcher::new(gateway, space, targets)?, gateway: gateway.clone(), claims };
    let first = watch.next().await?;
    let rest = stream::unfold(Some(watch), |watch| async {
        let watch = watch?;
        Some(match watch.next().await {
            Ok(text) => (text, Some(watch)),
            Err(error) => {
                let event = [&b"event: error\ndata: "[..], error_reply(&error).body(), b"\n\n"].concat();
                (event.into(), None)
            }
        })
    });
    let events = stream::iter([first]).chain(rest).map(|text| Ok(Frame::data(text))).boxed();
    let mut reply = reply_of(StatusCode::OK, "text/event-stream", Vec::new()).map(|_| events);
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // Tells nginx not to gather the events.
    reply.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    Ok(reply)
}

struct Watch {
    gateway: Arc<Gateway>,
    claims: Arc<Claims>,
    watcher: Watcher,
}

impl Watch {
    /// The next update or heartbeat.
    async fn next(&self) -> Result<Bytes, ApiError> {
        let wait = self.claims.time_left(self.gateway.backend.now().wall).min(HEARTBEAT);
        let update = timeout(wait, self.watcher.next(Framing::Event)).await;
        self.claims.check_time(self.gateway.backend.now().wall)?;
        update.unwrap_or(Ok(Bytes::from_static(b":\n\n")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_wishes_have_one_form() {
        let form = |ids: &[&str], prefixes: &[&str]| {
            let texts = |items: &[&str]| items.iter().map(Text::new).collect();
            targets(texts(ids), texts(prefixes)).unwrap()
        };
        assert_eq!(form(&["b", "a", "b"], &["t/1", "t/", "t/"]), form(&["a", "b"], &["t/"]));
        assert_eq!(form(&[], &["z", "@p/x", "", "@p/", "0"]), form(&[], &["", "@p/"]));
        assert_eq!(form(&[], &["", "@"]).len(), 2);
    }
}
