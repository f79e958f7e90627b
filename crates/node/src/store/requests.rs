//! Makes the HTTP requests that programs have committed, to allowed hosts only.
//!
//! A URL or a header may hold a secret, so no message made here quotes either.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use encoding_rs::{Encoding, UTF_8};
use reqwest::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderMap};
use reqwest::{Client, Method, Response, StatusCode, Url, redirect};
use tidewell_model::limits;
use tidewell_store::{HttpJob, HttpResult};
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore};

use super::inbox::{Input, StoreInbox};

const TIMEOUT: Duration = Duration::from_secs(30);
const MAX_IN_FLIGHT: usize = 1_024;

/// A host, on one port or on any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AllowedHost {
    /// As URLs spell it once parsed: lower case, and addresses in their usual form.
    host: String,
    port: Option<u16>,
}

impl FromStr for AllowedHost {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str = "expected HOST or HOST:PORT, such as api.example.com or [::1]:8080";
        let authority: http::uri::Authority = text.parse().map_err(|_| EXPECTED)?;
        let port = authority.port_u16();
        let spelled =
            port.map_or_else(|| authority.host().to_owned(), |port| format!("{}:{port}", authority.host()));
        let host = url::Host::parse(authority.host()).ok().filter(|_| spelled == text && !text.contains('*'));
        Ok(Self { host: host.ok_or(EXPECTED)?.to_string(), port })
    }
}

impl AllowedHost {
    fn allows(&self, url: &Url) -> bool {
        matches!(url.scheme(), "http" | "https")
            && url.host_str() == Some(&self.host)
            && self.port.is_none_or(|port| url.port_or_known_default() == Some(port))
    }
}

pub(super) struct Requester {
    allowed: Vec<AllowedHost>,
    /// Made at the first request, because loading the system's certificates is slow.
    client: OnceCell<Client>,
    room: Semaphore,
    runtime: Handle,
}

impl Requester {
    pub fn new(allowed: Vec<AllowedHost>) -> Arc<Self> {
        let room = Semaphore::new(MAX_IN_FLIGHT);
        Arc::new(Self { allowed, client: OnceCell::new(), room, runtime: Handle::current() })
    }

    pub fn start(self: &Arc<Self>, job: HttpJob, inbox: &Arc<StoreInbox>) {
        let (requester, inbox) = (self.clone(), inbox.clone());
        self.runtime.spawn(async move {
            let result = requester.attempt(&job).await.unwrap_or_else(|error| {
                let is_final = error.is_builder();
                let cause = format!("{:#}", anyhow::Error::new(error.without_url()));
                if is_final { HttpResult::Refused(cause) } else { HttpResult::Failed(cause) }
            });
            inbox.mailbox.put(Input::HttpDone(Box::new((job.ticket, result))));
        });
    }

    async fn attempt(&self, job: &HttpJob) -> reqwest::Result<HttpResult> {
        let (Ok(url), Ok(method)) = (Url::parse(&job.url.0), Method::from_str(&job.method)) else {
            return Ok(HttpResult::Refused("the request's URL or method is not valid".into()));
        };
        if !self.allowed.iter().any(|host| host.allows(&url)) {
            return Ok(HttpResult::Refused("the URL's host is not among the nodes' --allow-host".into()));
        }
        let Ok(_place) = self.room.try_acquire() else {
            return Ok(HttpResult::Failed("the node has too many requests in flight".into()));
        };
        let expects_body = [Method::POST, Method::PUT, Method::PATCH].contains(&method);
        let mut request = match self.client.get_or_try_init(async || new_client()).await {
            Ok(client) => client.request(method, url),
            Err(error) => {
                let cause = format!("the node cannot make requests: {:#}", anyhow::Error::new(error));
                tracing::warn!("{cause}");
                return Ok(HttpResult::Failed(cause));
            }
        };
        for (name, value) in &job.headers {
            // These would let a program reach another site at the same address, or smuggle a request.
            if ["host", "content-length", "transfer-encoding"]
                .iter()
                .any(|own| name.eq_ignore_ascii_case(own))
            {
                return Ok(HttpResult::Refused(format!("a program cannot set the header {name}")));
            }
            request = request.header(name.as_str(), &value.0);
        }
        match job.body.as_ref().filter(|body| !body.is_empty()) {
            Some(body) => request = request.body(body.clone()),
            // hyper would give no length at all, which some servers refuse with 411.
            None if expects_body => request = request.header(CONTENT_LENGTH, 0),
            None => {}
        }
        read(request.send().await?).await
    }
}

fn new_client() -> reqwest::Result<Client> {
    crate::install_cryptography();
    Client::builder().redirect(redirect::Policy::none()).no_proxy().timeout(TIMEOUT).build()
}

async fn read(mut response: Response) -> reqwest::Result<HttpResult> {
    let (status, mut body) = (response.status(), Vec::new());
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > limits::PAYLOAD_BYTES {
            return Ok(too_large(status));
        }
        body.extend_from_slice(&chunk);
    }
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let headers = response.headers().iter().map(|(name, value)| (name.to_string(), text(value.as_bytes())));
    Ok(HttpResult::Response {
        status: status.as_u16(),
        headers: headers.collect(),
        body: charset(response.headers()).unwrap_or(UTF_8).decode(&body).0.into_owned(),
    })
}

fn charset(headers: &HeaderMap) -> Option<&'static Encoding> {
    let media_type: mime::Mime = headers.get(CONTENT_TYPE)?.to_str().ok()?.parse().ok()?;
    Encoding::for_label_no_replacement(media_type.get_param(mime::CHARSET)?.as_str().as_bytes())
}

/// A large error page is no reason to stop trying.
fn too_large(status: StatusCode) -> HttpResult {
    let (code, limit) = (status.as_u16(), limits::PAYLOAD_BYTES);
    let cause = format!("the server answered {code}, with a body over the limit of {limit} bytes");
    let may_pass = status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS;
    if may_pass { HttpResult::Failed(cause) } else { HttpResult::Refused(cause) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allows(host: &str, url: &str) -> bool {
        host.parse::<AllowedHost>().unwrap().allows(&url.parse().unwrap())
    }

    #[test]
    fn a_host_allows_itself_and_nothing_that_only_looks_like_it() {
        assert!(allows("API.example.com", "https://api.example.com:8443/a"));
        assert!(allows("api.example.com:443", "https://api.example.com/a"));
        assert!(allows("[::1]:80", "http://[0::1]/"));
        assert!(!allows("api.example.com:443", "http://api.example.com/"));
        assert!(!allows("api.example.com", "https://api.example.com@other.example/"));
        assert!(!allows("example.com", "https://api.example.com/"));
        assert!(!allows("example.com", "ftp://example.com/"));
    }

    #[test]
    fn anything_but_a_host_and_port_is_refused() {
        for text in [
            "",
            "https://example.com",
            "example.com/a",
            "me@example.com",
            "example.com:99999",
            "*.example.com",
        ] {
            assert!(text.parse::<AllowedHost>().is_err(), "{text}");
        }
    }
}
