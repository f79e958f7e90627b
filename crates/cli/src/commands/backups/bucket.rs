//! A client for S3 that outlasts an outage.

use std::pin::Pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{BackoffConfig, ClientConfigKey, ClientOptions, RetryConfig};
use parking_lot::Mutex;

use super::old_versions::Versioned;

const TIMEOUT_KEY: AmazonS3ConfigKey = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
/// For a whole file. One that ends in the largest program fits at 1 Mbit/s.
const TIMEOUT: &str = "400s";
/// Longer than that, so that an upload which hangs is sent again.
const RETRY_FOR: &str = "500s";
const RETRY_VARIABLE: &str = "TIDEWELL_S3_RETRY_FOR";
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// An address that has never answered is more likely wrong than down.
const FIRST_ANSWER_WITHIN: Duration = Duration::from_secs(10);
const WARN_EVERY: Duration = Duration::from_secs(30);

pub fn open(name: &str, versioned: Versioned) -> Result<AmazonS3> {
    let builder = configure(AmazonS3Builder::from_env(), |variable| std::env::var(variable).ok())?;
    Ok(builder.with_bucket_name(name).with_http_connector(Connector(versioned)).build()?)
}

fn configure(builder: AmazonS3Builder, setting: impl Fn(&str) -> Option<String>) -> Result<AmazonS3Builder> {
    let retry_timeout = humantime::parse_duration(&setting(RETRY_VARIABLE).unwrap_or(RETRY_FOR.into()))
        .with_context(|| format!("{RETRY_VARIABLE} must be a duration such as 10min"))?;
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, base: 3.0, ..BackoffConfig::default() };
    Ok(builder
        .with_config(TIMEOUT_KEY, setting("AWS_TIMEOUT").unwrap_or(TIMEOUT.into()))
        // A bucket with Object Lock takes no upload without one.
        .with_config(
            AmazonS3ConfigKey::Checksum,
            setting("AWS_CHECKSUM_ALGORITHM").unwrap_or("sha256".into()),
        )
        .with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout })
        // Files are deleted one at a time, and not every provider has `DeleteObjects`.
        .with_config(AmazonS3ConfigKey::DisableBulkDelete, "true"))
}

/// The library repeats a request with its first signature, which an outage can outlast.
pub fn is_signature_too_old(error: &object_store::Error) -> bool {
    ["ExpiredToken", "RequestTimeTooSkewed"].iter().any(|code| has_code(&error.to_string(), code))
}

fn has_code(answer: &str, code: &str) -> bool {
    answer.contains(&format!("<Code>{code}</Code>"))
}

#[derive(Debug)]
struct Connector(Versioned);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Link { client, history: Mutex::default(), versioned: self.0.clone() }))
    }
}

/// Sees each attempt. It tells the user of failures, and the library which of them to repeat.
#[derive(Debug)]
struct Link {
    client: HttpClient,
    history: Mutex<History>,
    versioned: Versioned,
}

#[derive(Debug, Default)]
struct History {
    has_answered: bool,
    first_failed_at: Option<Instant>,
    warned_at: Option<Instant>,
}

impl Link {
    /// Reads the whole answer, so that one which is cut short is a failed attempt too.
    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.client.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        if head.headers.contains_key("x-amz-version-id") {
            self.versioned.get_or_init(|| self.client.clone());
        }
        // The library repeats no 400.
        if head.status == 400 && has_code(&String::from_utf8_lossy(&body), "RequestTimeout") {
            return Err(HttpError::new_boxed(HttpErrorKind::Timeout, "an upload stood still".into()));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl HttpService for Link {
    fn call<'link: 'call, 'call>(
        &'link self,
        request: HttpRequest,
    ) -> Pin<Box<dyn Future<Output = Result<HttpResponse, HttpError>> + Send + 'call>> {
        Box::pin(async move {
            let host = request.uri().host().unwrap_or_default().to_owned();
            match self.exchange(request).await {
                Ok(response) => Ok(self.history.lock().on_answer(&host, response)),
                Err(error) => Err(self.history.lock().on_error(&host, error)),
            }
        })
    }
}

impl History {
    fn on_answer(&mut self, host: &str, response: HttpResponse) -> HttpResponse {
        self.has_answered = true;
        if response.status().is_server_error() || response.status() == 429 {
            self.warn(&format!("{host} answers {}", response.status()));
        }
        response
    }

    /// Each request of an archive is safe to repeat, even if it may have arrived.
    fn on_error(&mut self, host: &str, error: HttpError) -> HttpError {
        let is_early = self.first_failed_at.get_or_insert_with(Instant::now).elapsed() < FIRST_ANSWER_WITHIN;
        let repeats = (self.has_answered || is_early) && error.kind() != HttpErrorKind::InvalidRequest;
        let trouble = format!("{host} does not answer: {}", anyhow::Error::new(error).root_cause());
        if repeats {
            self.warn(&trouble);
        }
        // The library repeats all errors of the first kind, and none of the second.
        HttpError::new_boxed(
            if repeats { HttpErrorKind::Request } else { HttpErrorKind::Unknown },
            trouble.into(),
        )
    }

    fn warn(&mut self, trouble: &str) {
        if self.warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            self.warned_at = Some(Instant::now());
            eprintln!("Waiting for S3: {trouble}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn by_default_an_upload_has_minutes_and_is_repeated_after_those() {
        let timeout =
            configure(AmazonS3Builder::new(), |_| None).unwrap().get_config_value(&TIMEOUT_KEY).unwrap();
        let [timeout, retry_for] = [&timeout, RETRY_FOR].map(|it| humantime::parse_duration(it).unwrap());
        assert!(timeout.as_secs() >= 400 && retry_for > timeout);
    }
}
