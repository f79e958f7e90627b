//! Many watches in one HTTP response, for clients that no WebSocket reaches.
//!
//! The request names them all. Nothing can be added later, since a proxy may take the next request to another node.

use std::future::{poll_fn, ready};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use tidewell_model::ApiError;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::session::{MAX_WATCHES, Session};
use super::wire::{self, Parsed, Wish};
use crate::Gateway;
use crate::auth::Claims;
use crate::http::bad_request;
use crate::live::HEARTBEAT;

/// Of the messages that concern the whole response.
const OWN_ID: u64 = 0;

/// The text of server-sent events, each with one message as a WebSocket would carry it.
/// With `once` each watch ends after its first message, so the response passes a proxy that gathers it.
/// With `patience` it ends when a watch's message has been the last for that long.
pub fn events(
    gateway: Arc<Gateway>,
    claims: Arc<Claims>,
    body: &[u8],
    once: bool,
    patience: Option<Duration>,
) -> Result<impl Stream<Item = Bytes> + use<>, ApiError> {
    let watches = wire::parse_array(body, MAX_WATCHES)?;
    let mut ids = std::collections::BTreeSet::from([OWN_ID]);
    for (id, wish) in &watches {
        if !ids.insert(*id) || !matches!(wish, Ok(Wish::Watch(..) | Wish::WatchQuery(..)) | Err(_)) {
            return Err(bad_request("each message must be { id, watch }, with an id of its own above 0"));
        }
    }
    let (sender, mut messages) = mpsc::channel(1);
    let work = async move {
        let relayed = relay(&gateway, claims, watches, once, patience, &sender);
        if let Err(error) = gateway.departure.unless_ending(relayed).await.flatten() {
            let _ = sender.send(wire::refusal(OWN_ID, &error)).await;
        }
    };
    let messages = stream::poll_fn(move |context| messages.poll_recv(context));
    let frame = |text| stream::iter([Bytes::from_static(b"data: "), text, Bytes::from_static(b"\n\n")]);
    Ok(stream::select(messages, work.into_stream().filter_map(|()| ready(None))).flat_map(frame))
}

async fn relay(
    gateway: &Arc<Gateway>,
    claims: Arc<Claims>,
    watches: Vec<Parsed>,
    once: bool,
    patience: Option<Duration>,
    sender: &mpsc::Sender<Bytes>,
) -> Result<(), ApiError> {
    let mut session = Session::new(gateway);
    session.ends_watches_at_once = once;
    session.admit(OWN_ID, claims.clone());
    for watch in watches {
        session.on_message(watch)?;
        session.check_debts()?;
    }
    // The first message is no watch's.
    let (mut is_first, mut ends_at) = (true, None::<Instant>);
    while !session.is_idle()
        && let Ok(room) = sender.reserve().await
    {
        let wait = session.check_token()?.unwrap_or_default().min(HEARTBEAT);
        let next = poll_fn(|context| session.next_message(context).map_or(Poll::Pending, Poll::Ready));
        let message = timeout(ends_at.map_or(wait, |at| wait.min(at - Instant::now())), next).await.ok();
        session.check_token()?;
        if message.is_none() && ends_at.is_some_and(|at| at <= Instant::now()) {
            break;
        }
        if message.is_some() && !std::mem::take(&mut is_first) {
            ends_at = patience.map(|it| Instant::now() + it);
        }
        room.send(message.unwrap_or(Bytes::from_static(b"{}")));
    }
    Ok(())
}
