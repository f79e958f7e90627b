//! The callers' server on a loopback port, for a cluster of real processes.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Request, Response};
use tokio::time::sleep;

use super::api::{Api, Performance};

pub type Body = StreamBody<BoxStream<'static, Result<Frame<Bytes>>>>;

pub async fn answer(api: Arc<Api>, request: Request<Incoming>) -> Result<Response<Body>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let performance = api.treat(|name| head.headers.get(name)?.to_str().ok(), &body)?;
    sleep(performance.delay).await;
    let response = Response::builder().status(performance.status);
    let pieces =
        stream::try_unfold(performance, async |mut rest: Performance| match rest.pieces.pop_front() {
            Some((pause, piece)) => {
                sleep(pause).await;
                Ok(Some((Frame::data(piece.into()), rest)))
            }
            None if rest.is_cut_off => Err(anyhow!("it hangs up")),
            None => Ok(None),
        });
    Ok(response.body(StreamBody::new(pieces.boxed()))?)
}
