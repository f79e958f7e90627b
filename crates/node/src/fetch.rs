//! Getting a small document for the node itself, such as an identity provider's keys.
//!
//! The admin has named its host, so `--allow-host`, which is for programs, does not apply.

use std::io::Read;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use flate2::bufread::GzDecoder;
use http::header::{ACCEPT, ACCEPT_ENCODING, CONTENT_ENCODING, DATE, LOCATION, USER_AGENT};
use http::{Request, StatusCode, Uri};
use http_body_util::{BodyExt, Empty, Limited};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tidewell_gateway::Fetched;
use url::Url;

use crate::clock::Clock;
use crate::https::client_config;

const BODY_BYTES: usize = 1 << 20;
/// A host's addresses share it, so a silent one leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn json(url: Uri, clock: Clock) -> anyhow::Result<Fetched> {
    let is_secure = url.scheme_str() == Some("https");
    // It reads the system's certificates from disk.
    let tls = tokio::task::spawn_blocking(move || client_config(is_secure, clock)).await??;
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let connector =
        HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().wrap_connector(tcp);
    let request = Request::get(&url)
        .header(ACCEPT, "application/json, application/jwk-set+json, */*;q=0.1")
        .header(ACCEPT_ENCODING, "gzip")
        .header(USER_AGENT, "tidewell");
    let client = Client::builder(TokioExecutor::new()).build(connector);
    let (head, body) = client.request(request.body(Empty::<bytes::Bytes>::new())?).await?.into_parts();
    let header = |name| head.headers.get(name).and_then(|it| it.to_str().ok());
    if let Some(location) = header(LOCATION).filter(|_| head.status.is_redirection()) {
        return Ok(Fetched::Moved(Url::parse(&url.to_string())?.join(location)?.into()));
    }
    ensure!(head.status == StatusCode::OK, "it answered {}", head.status);
    let mut body = Limited::new(body, BODY_BYTES).collect().await.map_err(|error| anyhow!(error))?.to_bytes();
    if header(CONTENT_ENCODING).is_some_and(|it| it.eq_ignore_ascii_case("gzip")) {
        let mut plain = Vec::new();
        GzDecoder::new(&body[..])
            .take(BODY_BYTES as u64)
            .read_to_end(&mut plain)
            .context("its gzip is broken")?;
        body = plain.into();
    }
    let date =
        header(DATE).and_then(|it| httpdate::parse_http_date(it).ok()?.duration_since(UNIX_EPOCH).ok());
    Ok(Fetched::Document { body, date: date.map(|it| it.as_secs()) })
}
