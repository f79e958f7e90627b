//! One request to a collector, and what its answer means by OTLP/HTTP.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use bytes::Bytes;
use http::header::{CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, StatusCode};
use http_body_util::{BodyExt, Limited};
use reqwest::redirect::{Attempt, Policy};
use url::Url;

const PATIENCE: Duration = Duration::from_secs(10);
/// A host's addresses share it, so a silent one leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MOST_REDIRECTS: usize = 5;
const ANSWER_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Collector {
    url: Url,
    client: reqwest::Client,
}

pub(super) enum Failure {
    /// With the wait that the collector has asked for.
    ForNow(String, Duration),
    ForGood(String),
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.to_canonical().is_loopback())
}

/// The other statuses would lose the body, and another origin must not get the collector's key.
fn may_follow(redirect: &Attempt<'_>) -> bool {
    matches!(redirect.status(), StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT)
        && redirect.previous().len() <= MOST_REDIRECTS
        && redirect.previous().iter().all(|url| url.origin() == redirect.url().origin())
}

/// In seconds, or until a date.
fn asked_wait(retry_after: &str, now: SystemTime) -> Option<Duration> {
    let until_date = || httpdate::parse_http_date(retry_after).ok()?.duration_since(now).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until_date)
}

impl Collector {
    pub fn new(url: &Url, headers: HeaderMap) -> anyhow::Result<Self> {
        crate::install_cryptography();
        let mut builder = reqwest::Client::builder()
            .default_headers(headers)
            .timeout(PATIENCE)
            .connect_timeout(CONNECT_TIMEOUT)
            .redirect(Policy::custom(|it| if may_follow(&it) { it.follow() } else { it.stop() }));
        if url.scheme() == "http" {
            // A machine may lack certificates, which plain HTTP does not need.
            builder = builder.tls_certs_only([]);
            if url.host_str().is_some_and(is_loopback) {
                builder = builder.no_proxy();
            }
        }
        Ok(Self { url: url.clone(), client: builder.build().context("cannot use --otlp")? })
    }

    /// The body of its answer, if it has taken the batch.
    pub async fn post(&self, signal: &str, body: Bytes) -> Result<Bytes, Failure> {
        let mut url = self.url.clone();
        url.set_path(&format!("{}/v1/{signal}", self.url.path().trim_end_matches('/')));
        let request = self.client.post(url).header(CONTENT_TYPE, "application/x-protobuf").body(body);
        // The URL may hold a password.
        let cause = |error: reqwest::Error| format!("{:#}", anyhow::Error::from(error.without_url()));
        let response = request.send().await.map_err(|error| Failure::ForNow(cause(error), Duration::ZERO))?;
        let answered = format!("it has answered {}", response.status());
        let header = |name| response.headers().get(name).and_then(|it| it.to_str().ok());
        match response.status().as_u16() {
            200..300 if header(CONTENT_TYPE).is_some_and(|it| it.starts_with("text/html")) => {
                Err(Failure::ForGood(format!("{answered} with a web page, which no collector does")))
            }
            200..300 => {
                let body = Limited::new(reqwest::Body::from(response), ANSWER_BYTES).collect().await;
                Ok(body.map(|it| it.to_bytes()).unwrap_or_default())
            }
            429 | 502..=504 => {
                let asked = header(RETRY_AFTER).and_then(|it| asked_wait(it, SystemTime::now()));
                Err(Failure::ForNow(answered, asked.unwrap_or_default()))
            }
            _ => Err(Failure::ForGood(answered)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_asked_for_in_seconds_or_until_a_date() {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(60);
        let waits = ["7", "Thu, 01 Jan 1970 00:01:30 GMT", "Thu, 01 Jan 1970 00:00:30 GMT", "soon"];
        assert_eq!(waits.map(|it| Some(asked_wait(it, now)?.as_secs())), [Some(7), Some(30), None, None]);
    }
}
