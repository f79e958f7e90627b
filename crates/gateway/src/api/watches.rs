//! Serving watches as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use hyper::StatusCode;
use hyper::body::{Frame, Incoming};
use hyper::header::HeaderValue;
use tidewell_model::message::Issued;
use tidewell_model::{ApiError, Name, Text};
use tokio::time::timeout;

use crate::Gateway;
use crate::auth::Claims;
use crate::auth::issuers::freshness;
use crate::http::{Head, Source, Upload, error_reply, parse_param, query_pairs, query_params, reply_of};
use crate::live::{Framing, HEARTBEAT, Watcher, require_rights, targets};
use crate::shown_doc::LatestDisclosure;
use crate::socket::{MESSAGE_BYTES, one_way};

/// Enough for as many of the longest ids as a watch may have, with every byte escaped.
pub const FORM_BYTES: usize = 2 << 20;

pub type Events = BoxStream<'static, Result<Frame<Bytes>, Infallible>>;

/// Waits for the first update, so that a watch that cannot start gets a plain error.
pub async fn serve(
    gateway: &Arc<Gateway>,
    claims: Arc<Claims>,
    issued: Option<Issued>,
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
    let watch = Watch {
        watcher: Watcher::new(gateway, space.clone(), targets, issued, LatestDisclosure::to(&claims))?,
        space: space.clone(),
        gateway: gateway.clone(),
        claims,
    };
    let first = watch.next().await?;
    gateway.calls.check_issued(&space, issued).await?;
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
    Ok(reply_with(stream::iter([first]).chain(rest)))
}

pub async fn serve_many(
    gateway: &Arc<Gateway>,
    head: &Head<'_>,
    body: Incoming,
) -> Result<hyper::Response<Events>, ApiError> {
    let claims = super::authenticate(gateway, head)?;
    let [once, wait] = query_params(head.query, ["once", "wait"])?;
    let wait = super::events::parse_wait(wait)?;
    let once = parse_param("once", once, "true or false")?.unwrap_or(false);
    let mut upload = Upload::new(
        gateway.memory.account(claims.space().map_or("/", |space| space)).of(claims.tenant()),
        Source::Arriving(body),
    );
    let watches = upload.read("the watches", MESSAGE_BYTES).await?;
    one_way::events(gateway.clone(), claims.clone(), &watches, once, wait).map(reply_with)
}

fn reply_with(events: impl Stream<Item = Bytes> + Send + 'static) -> hyper::Response<Events> {
    let events = events.map(|text| Ok(Frame::data(text))).boxed();
    let mut reply = reply_of(StatusCode::OK, "text/event-stream", Vec::new()).map(|_| events);
    // Tells nginx not to gather the events.
    reply.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    reply
}

struct Watch {
    gateway: Arc<Gateway>,
    claims: Arc<Claims>,
    space: Name,
    watcher: Watcher,
}

impl Watch {
    /// The next update or heartbeat.
    async fn next(&self) -> Result<Bytes, ApiError> {
        let wait = self.claims.time_left(self.gateway.backend.now().wall).min(HEARTBEAT);
        let update =
            self.gateway.departure.unless_ending(timeout(wait, self.watcher.next(Framing::Event))).await?;
        if matches!(update, Ok(Ok(_))) && freshness::is_in_doubt(&self.gateway, &self.claims) {
            Box::pin(freshness::confirm(&self.gateway, &self.space, &self.claims)).await?;
        }
        self.claims.check_time(self.gateway.backend.now())?;
        update.unwrap_or(Ok(Bytes::from_static(b":\n\n")))
    }
}
