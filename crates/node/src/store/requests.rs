//! Makes the HTTP requests that programs have committed, to allowed hosts only.
//!
//! A URL or a header may hold a secret, so no message made here quotes either.

use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_LENGTH, HeaderMap, HeaderValue};
use reqwest::{Client, Method, Url, redirect};
use tidewell_model::Millis;
use tidewell_store::{HttpJob, HttpResult, Places};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;

use super::inbox::{Input, StoreInbox};
use super::resolver::Resolver;
use super::{codings, responses};

const SILENCE: Duration = Duration::from_secs(30);
const LONGEST_ATTEMPT: Duration = Duration::from_secs(10 * 60);
/// For all shards, beside their reserves. One host, or one space, gets half of them at most.
const PLACES: usize = 2_048;
const RESPONSE_HEADERS: usize = 1_000;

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
    secure: OnceCell<Client>,
    /// Needs no certificates, which a machine may lack.
    plain: OnceCell<Client>,
    places: Mutex<Places>,
    runtime: Handle,
    born: Instant,
}

impl Requester {
    pub fn new(allowed: Vec<AllowedHost>) -> Arc<Self> {
        let places = Mutex::new(Places::new(PLACES));
        Arc::new(Self {
            allowed,
            secure: OnceCell::new(),
            plain: OnceCell::new(),
            places,
            runtime: Handle::current(),
            born: Instant::now(),
        })
    }

    pub fn start(self: &Arc<Self>, job: HttpJob, inbox: &Arc<StoreInbox>) {
        let (space, host, mut places) = (&job.ticket.space, job.ticket.host, self.places.lock());
        let Some(place) = places.take(space, host, self.now()) else {
            let result = HttpResult::Failed(
                "the node has too many requests in flight to that host or for that space".into(),
            );
            return inbox.mailbox.put(Input::HttpDone(Box::new((job.ticket, result))));
        };
        let (requester, inbox) = (self.clone(), inbox.clone());
        self.runtime.spawn(async move {
            let result = requester.attempt(&job).await.unwrap_or_else(responses::missing);
            requester.places.lock().give_back(&job.ticket.space, host, place, &result, requester.now());
            inbox.mailbox.put(Input::HttpDone(Box::new((job.ticket, result))));
        });
    }

    fn now(&self) -> Millis {
        self.born.elapsed().as_millis() as Millis
    }

    async fn attempt(&self, job: &HttpJob) -> reqwest::Result<HttpResult> {
        let (Ok(url), Ok(method)) = (Url::parse(&job.url.0), Method::from_str(&job.method)) else {
            return Ok(HttpResult::Refused("the request's URL or method is not valid".into()));
        };
        if !self.allowed.iter().any(|host| host.allows(&url)) {
            return Ok(HttpResult::Refused("the URL's host is not among the nodes' --allow-host".into()));
        }
        let expects_body = [Method::POST, Method::PUT, Method::PATCH].contains(&method);
        let is_secure = url.scheme() == "https";
        let client = if is_secure { &self.secure } else { &self.plain };
        let mut request = match client.get_or_try_init(async || new_client(is_secure)).await {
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
            // As bytes, since a string may hold only ASCII.
            request = request.header(name.as_str(), value.0.as_bytes());
        }
        match job.body.as_ref().filter(|body| !body.is_empty()) {
            Some(body) => request = request.body(body.clone()),
            // hyper would give no length at all, which some servers refuse with 411.
            None if expects_body => request = request.header(CONTENT_LENGTH, 0),
            None => {}
        }
        Ok(responses::read(request.send().await?).await)
    }
}

fn new_client(is_secure: bool) -> reqwest::Result<Client> {
    crate::install_cryptography();
    let builder = if is_secure { Client::builder() } else { Client::builder().tls_certs_only([]) };
    builder
        .redirect(redirect::Policy::none())
        .no_proxy()
        .http1_only()
        .read_timeout(SILENCE)
        .timeout(LONGEST_ATTEMPT)
        .default_headers(HeaderMap::from_iter([(
            ACCEPT_ENCODING,
            HeaderValue::from_static(codings::ACCEPTED),
        )]))
        .dns_resolver(Resolver::of_the_system())
        // A head that cannot be read is final, so take all that browsers do.
        .http1_max_headers(RESPONSE_HEADERS)
        .http1_allow_obsolete_multiline_headers_in_responses(true)
        .http1_allow_spaces_after_header_name_in_responses(true)
        .http1_ignore_invalid_headers_in_responses(true)
        .build()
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
