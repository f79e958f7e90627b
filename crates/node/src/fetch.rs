//! Getting a small document for the node itself, such as an identity provider's keys.
//!
//! The admin has named its host, so `--allow-host`, which is for programs, does not apply.

use anyhow::{anyhow, ensure};
use bytes::Bytes;
use http::header::{ACCEPT, USER_AGENT};
use http::{Request, StatusCode, Uri};
use http_body_util::{BodyExt, Empty, Limited};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use crate::clock::Clock;
use crate::https::client_config;

const BODY_BYTES: usize = 1 << 20;

/// It follows no redirect.
pub(crate) async fn json(url: Uri, clock: Clock) -> anyhow::Result<Bytes> {
    let is_secure = url.scheme_str() == Some("https");
    // It reads the system's certificates from disk.
    let tls = tokio::task::spawn_blocking(move || client_config(is_secure, clock)).await??;
    let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().build();
    let request = Request::get(url).header(ACCEPT, "application/json").header(USER_AGENT, "tidewell");
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let response = client.request(request.body(Empty::<Bytes>::new())?).await?;
    ensure!(response.status() == StatusCode::OK, "it answered {}", response.status());
    let body = Limited::new(response.into_body(), BODY_BYTES).collect().await;
    Ok(body.map_err(|error| anyhow!(error))?.to_bytes())
}
