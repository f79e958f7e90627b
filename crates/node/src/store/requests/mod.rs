//! Makes the HTTP requests that programs have committed, to allowed hosts only.
//!
//! A URL or a header may hold a secret, so no message made here quotes either.

mod connections;
mod patience;
mod reach;
mod stand_in;

use std::str::FromStr;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use http::header::{ACCEPT, ACCEPT_ENCODING, AUTHORIZATION, CONTENT_LENGTH, HeaderValue};
use http::{Method, Request};
use http_body_util::Full;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use tidewell_model::Millis;
use tidewell_store::{HttpJob, HttpResult, HttpSlots};
use tokio::runtime::Handle;
use tokio::sync::OnceCell;
use url::{Position, Url};

use self::connections::{Client, new_client};
pub(super) use self::patience::Patience;
pub use self::reach::AllowedHost;
pub(super) use self::reach::{NotPublic, Reach};
use super::inbox::{Input, StoreInbox};
use super::{codings, responses};
use crate::test_engine::Fakes;

/// For all shards, beside their reserves. One host, or one space, gets half of them at most.
const PLACES: usize = 2_048;

pub(super) struct Requester {
    allowed: Vec<AllowedHost>,
    /// Made at the first request, because loading the system's certificates is slow. One for each [`Reach`], so that
    /// no request gets a connection that it could not have made.
    secure: [OnceCell<Client>; 2],
    /// These need no certificates, which a machine may lack.
    plain: [OnceCell<Client>; 2],
    places: Mutex<HttpSlots>,
    runtime: Handle,
    born: Instant,
    fakes: Option<Fakes>,
}

impl Requester {
    pub fn new(allowed: Vec<AllowedHost>, fakes: Option<Fakes>) -> Arc<Self> {
        let places = Mutex::new(HttpSlots::new(PLACES));
        Arc::new(Self {
            allowed,
            secure: Default::default(),
            plain: Default::default(),
            places,
            runtime: Handle::current(),
            born: Instant::now(),
            fakes,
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
            let result = match &requester.fakes {
                Some(fakes) => stand_in::attempt(fakes, &job).await,
                None => requester.attempt(&job).await,
            };
            requester.places.lock().give_back(&job.ticket.space, host, place, &result, requester.now());
            inbox.mailbox.put(Input::HttpDone(Box::new((job.ticket, result))));
        });
    }

    fn now(&self) -> Millis {
        self.born.elapsed().as_millis() as Millis
    }

    async fn attempt(&self, job: &HttpJob) -> HttpResult {
        let (Ok(url), Ok(method)) = (Url::parse(&job.url.0), Method::from_str(&job.method)) else {
            return HttpResult::Refused("the request's URL or method is not valid".into());
        };
        let Some(reach) = Reach::of(&self.allowed, &url, job.is_granted) else {
            return HttpResult::Forbidden(url[Position::BeforeHost..Position::AfterPort].into());
        };
        if !reach.admits_host_of(&url) {
            return HttpResult::Refused(NotPublic.to_string());
        }
        let is_secure = url.scheme() == "https";
        let mut request = match request_for(job, method, url) {
            Ok(request) => request,
            Err(error) => return HttpResult::Refused(format!("{error:#}")),
        };
        let client = if is_secure { &self.secure } else { &self.plain };
        let client = match client[reach as usize].get_or_try_init(async || new_client(is_secure, reach)).await
        {
            Ok(client) => client,
            Err(error) => {
                let cause = format!("the node cannot make requests: {error}");
                tracing::warn!("{cause}");
                return HttpResult::Failed(cause);
            }
        };
        let patience = Patience::with(&mut request, job.timeout);
        match patience.wait_for(client.request(request)).await {
            Ok(Ok(response)) => responses::read(response, &patience).await,
            Ok(Err(error)) => responses::missing(error.into()),
            Err(cause) => HttpResult::Failed(cause),
        }
    }
}

fn request_for(job: &HttpJob, method: Method, mut url: Url) -> anyhow::Result<Request<Full<Bytes>>> {
    let body = job.body.clone().unwrap_or_default();
    let mut request = Request::builder();
    if !url.username().is_empty() || url.password().is_some() {
        let pair = format!("{}:{}", url.username(), url.password().unwrap_or_default());
        let encoded = BASE64_STANDARD.encode(&*percent_decode_str(&pair).decode_utf8_lossy());
        if !job.headers.iter().any(|(name, _)| AUTHORIZATION == name.as_str()) {
            request = request.header(AUTHORIZATION, format!("Basic {encoded}"));
        }
        url.set_username("").and(url.set_password(None)).expect("an allowed URL has a host");
    }
    for (name, value) in &job.headers {
        // These would let a program reach another site at the same address, or smuggle a request.
        if ["host", "content-length", "transfer-encoding"].iter().any(|own| name.eq_ignore_ascii_case(own)) {
            bail!("a program cannot set the header {name}");
        }
        // As bytes, since a string may hold only ASCII.
        request = request.header(name.as_str(), value.0.as_bytes());
    }
    // hyper would give no length at all, which some servers refuse with 411.
    if body.is_empty() && [Method::POST, Method::PUT, Method::PATCH].contains(&method) {
        request = request.header(CONTENT_LENGTH, 0);
    }
    let request = request.method(method).uri(url.as_str()).body(Full::from(body));
    let mut request = request.context("the request is not valid")?;
    for (name, value) in [(ACCEPT, "*/*"), (ACCEPT_ENCODING, codings::ACCEPTED)] {
        request.headers_mut().try_entry(name)?.or_try_insert(HeaderValue::from_static(value))?;
    }
    Ok(request)
}
