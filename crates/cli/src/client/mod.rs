//! The commands' client of the HTTP API. It never turns a user's JSON into numbers, so none is rounded.

pub mod cluster;
mod handshake;
mod key;
mod lookout;
mod proxy;
mod reply;
mod request;
mod tenants;
mod uploads;

use std::cell::Cell;
use std::io::{ErrorKind, Read};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use jiff::Timestamp;
use jiff::fmt::rfc2822::DateTimeParser;
use tidewell_gateway::{Claims, HEARTBEAT};
use tidewell_model::UnixMs;
use tidewell_model::change_feed::Opening;
use ureq::Agent;
use ureq::http::{Method, Uri};
use ureq::tls::{RootCerts, TlsConfig};
use ureq::unversioned::resolver::DefaultResolver;

pub use self::key::{Key, fresh_key};
use self::lookout::{Lookout, Silent};
pub use self::reply::{NoAnswer, Refusal, Reply, is_refusal};
pub use self::request::{Request, encode, plain_id};
use self::tenants::Tenants;
use crate::output;

/// How long a request that is safe to repeat is tried.
const PATIENCE: Duration = Duration::from_secs(30);
const SHORT_PATIENCE: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a node holds any request that the commands make. What is so late was lost on its way.
const LOST_AFTER: Duration = Duration::from_secs(20);
/// A stream that is silent for so long is held back on its way, or dead.
const HELD_AFTER: Duration = HEARTBEAT.saturating_mul(2);
/// A request that is moved more often may itself be what keeps its node from being heard.
const MOST_MOVES: usize = 2;
/// A body that has been written may still wait in buffers on its way. It is allowed for at this many bytes a second...
const SLOWEST_LINK: u64 = 20_000;
/// ...up to the time that a node gives it.
const LONGEST_UPLOAD_SECONDS: u64 = 60;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const OUTAGE_PAUSE: Duration = Duration::from_millis(500);

#[derive(Debug, thiserror::Error)]
#[error("the stream is silent")]
pub struct Held;

#[derive(Clone)]
pub struct Client {
    agent: Agent,
    urls: Vec<String>,
    authorization: String,
    token_expires_at: Option<UnixMs>,
    /// The node that last answered, or the next to try.
    current: Cell<usize>,
    /// Lowered by each that a proxy refuses.
    largest_body: Cell<usize>,
    pub tenants: Tenants,
}

/// How a token travels.
#[derive(PartialEq)]
enum Way {
    Encrypted,
    PlainOnLoopback,
    Plain,
}

impl Way {
    fn to(url: &str) -> Self {
        let uri: Uri = url.parse().unwrap_or_default();
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        if uri.scheme_str() == Some("https") {
            Self::Encrypted
        } else if host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()) {
            Self::PlainOnLoopback
        } else {
            Self::Plain
        }
    }
}

impl Client {
    pub fn new(urls: Vec<String>, token: &str) -> Result<Self> {
        anyhow::ensure!(!urls.is_empty(), "the cluster has no nodes");
        if let Some(url) = urls.iter().find(|url| !url.starts_with("http://") && !url.starts_with("https://"))
        {
            bail!("{url:?} is not a node's URL, such as http://127.0.0.1:7400");
        }
        urls.iter().try_for_each(|url| proxy::for_node(url).map(drop))?;
        tidewell_node::install_cryptography();
        let config = Agent::config_builder()
            .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
            .http_status_as_error(false)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_resolve(Some(LOST_AFTER));
        let authorization = format!("Bearer {token}");
        Ok(Self {
            agent: Agent::with_parts(
                config.build(),
                handshake::Marking::default(),
                DefaultResolver::default(),
            ),
            urls,
            authorization,
            token_expires_at: Claims::stated_expiry(token),
            current: Cell::new(0),
            largest_body: Cell::new(usize::MAX),
            tenants: Tenants::new(token),
        })
    }

    /// Sends a request, and fails unless it succeeds.
    pub fn call(&self, request: &Request) -> Result<Reply> {
        self.send(request)?.success()
    }

    /// For a command that has begun to follow the cluster. Only a final refusal ends it.
    pub fn call_through_outages(&self, request: &Request) -> Result<Reply> {
        let mut told = String::new();
        loop {
            match self.call(request) {
                Err(error) if error.is::<Held>() => return Err(error),
                Err(error) if !error.is::<Refusal>() || error.is::<NoAnswer>() => {
                    let cause = output::one_line(&error.root_cause().to_string());
                    if cause != told {
                        eprintln!("{cause}; still trying");
                        told = cause;
                    }
                }
                reply => return reply,
            }
            output::check_reader()?;
            std::thread::sleep(OUTAGE_PAUSE);
        }
    }

    /// Tries node after node until one gives a final answer, but only while that is safe.
    pub fn send(&self, request: &Request) -> Result<Reply> {
        let reply = self.send_under_one_key(request);
        let Some(key) = &request.key else { return reply };
        // This machine's clock is behind by the retention.
        if reply.as_ref().ok().and_then(Reply::date_for_a_new_key).is_some_and(|date| key.redate(date)) {
            return self.send_under_one_key(request);
        }
        key.settle();
        reply
    }

    fn send_under_one_key(&self, request: &Request) -> Result<Reply> {
        self.learn_tenant(request)?;
        if !request.may_repeat() && self.urls.len() > 1 {
            // It cannot be moved once it is sent.
            drop(self.send(&Request::new(Method::GET, "/healthz").impatient()));
        }
        let patience = if request.is_impatient { SHORT_PATIENCE } else { PATIENCE };
        let (mut unasked, mut deadline) = (self.urls.len(), None);
        // The last two are of nodes that never got the request, and of those that may have.
        let (mut refusals, mut obstacle, mut last_failure) = (0, None, None);
        let (mut first_to_refuse_token, mut moves) = (None, 0);
        let mut may_have_been_repeated = false;
        let is_read = request.method == Method::GET || request.on_opening.is_some();
        let no_answer = if is_read { NoAnswer::ToRead } else { NoAnswer::ToWrite };
        loop {
            // One attempt can outlast all patience, so that starts only with the last node's turn.
            unasked = unasked.saturating_sub(1);
            if unasked == 0 {
                deadline.get_or_insert(Instant::now() + patience);
            }
            let (url, began) = (&self.urls[self.current.get()], Instant::now());
            let outcome = self.carry(url, request, request.may_repeat() && moves < MOST_MOVES);
            // The time that a large body is allowed must not cost it its second attempt.
            deadline = deadline.map(|at| at + began.elapsed().saturating_sub(LOST_AFTER));
            let witness = outcome.as_ref().err().and_then(Silent::in_error).map(|silent| silent.witness);
            may_have_been_repeated |= outcome.as_ref().is_ok_and(|reply| reply.is_open);
            let failure = match outcome {
                // A node whose clock is wrong refuses good tokens, so it takes another to agree.
                Ok(reply @ Reply { status: 401, is_from_node: true, .. })
                    if self.urls.iter().any(|other| other != url)
                        && *first_to_refuse_token.get_or_insert(url) == url =>
                {
                    let cause = reply.success().err();
                    obstacle = cause.map(|cause| {
                        anyhow!("{url} refuses the token, and no other node has judged it: {cause}")
                    });
                    None
                }
                Ok(reply) if reply.is_final() => {
                    let is_open = last_failure.is_some() || may_have_been_repeated || reply.status >= 500;
                    let is_settled = request.is_settled_by(reply.status) || reply.is_kept();
                    return Ok(Reply { is_open: is_open && !is_settled, ..reply });
                }
                Ok(reply) => reply.success().err().map(|error| error.context(url.clone())),
                Err(ureq::Error::Timeout(why)) if request.may_be_held && why != ureq::Timeout::Connect => {
                    bail!(Held)
                }
                Err(error)
                    if is_unsent(&error)
                        && let Ok(Some(proxy)) = proxy::for_node(url) =>
                {
                    let proxy = format!("{}:{}", proxy.host(), proxy.port());
                    obstacle =
                        Some(anyhow!(error).context(format!("cannot reach {url} through the proxy {proxy}")));
                    None
                }
                Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => None,
                Err(error @ (ureq::Error::Http(_) | ureq::Error::BadUri(_) | ureq::Error::HostNotFound)) => {
                    obstacle = Some(anyhow!(error).context(format!("cannot send a request to {url}")));
                    None
                }
                Err(ureq::Error::Io(error)) if handshake::is_refused(&error) => {
                    let hint = "SSL_CERT_FILE can name the certificates to trust";
                    obstacle = Some(anyhow!(error).context(format!("no secure connection to {url}; {hint}")));
                    None
                }
                Err(error) => Some(anyhow!(error).context(url.clone())),
            };
            self.try_another_node();
            if let Some(witness) = witness {
                self.current.set(witness);
                moves += 1;
            }
            // One node's silence must not hide another's reason.
            let has_reason =
                request.is_impatient && last_failure.as_ref().is_some_and(anyhow::Error::is::<Refusal>);
            last_failure = failure.filter(|it| !has_reason || it.is::<Refusal>()).or(last_failure);
            let is_over = !request.may_repeat() || deadline.is_some_and(|at| Instant::now() >= at);
            if let Some(mut failure) = last_failure.take_if(|_| is_over) {
                if let Some(obstacle) = obstacle {
                    failure = failure.context(format!("{obstacle:#}"));
                }
                return Err(if request.is_impatient { failure } else { failure.context(no_answer) });
            } else if last_failure.is_some() {
                std::thread::sleep(if witness.is_some() { Duration::ZERO } else { RETRY_PAUSE });
            } else {
                refusals += 1;
                if refusals == self.urls.len() {
                    let urls = self.urls.join(", ");
                    let error = obstacle
                        .unwrap_or_else(|| anyhow!("nothing listens at {urls}; is the cluster running?"));
                    return Err(if may_have_been_repeated { error.context(no_answer) } else { error });
                }
            }
        }
    }

    /// A user who came through TLS or a tunnel must not find the token sent around it.
    pub fn fall_back_on(&mut self, urls: impl IntoIterator<Item = String>) {
        let accepted: Vec<_> = self.urls.iter().map(|url| Way::to(url)).chain([Way::Encrypted]).collect();
        self.urls.extend(urls.into_iter().filter(|url| accepted.contains(&Way::to(url))));
    }

    pub fn try_another_node(&self) {
        self.current.set((self.current.get() + 1) % self.urls.len());
    }

    /// `upload` stands for the request's body.
    fn exchange(
        &self,
        url: &str,
        request: &Request,
        upload: Option<blake3::Hash>,
        may_move: bool,
    ) -> Result<Reply, ureq::Error> {
        let mut head = ureq::http::Request::builder()
            .method(&request.method)
            .uri(format!("{url}{}", request.path))
            .header("authorization", &self.authorization);
        if let Some(key) = &request.key {
            head = head.header("idempotency-key", key.to_string());
        }
        if let Some(tenant) = self.tenants.of(request) {
            head = head.header("tidewell-tenant", tenant);
        }
        if let Some(version) = request.if_match {
            head = head.header("if-match", format!("\"{version}\""));
        }
        if let Some(traceparent) = &request.traceparent {
            head = head.header("traceparent", traceparent);
        }
        for (name, value) in &request.headers {
            head = head.header(name, value);
        }
        let mut body = &request.body[..];
        if let Some(hash) = upload {
            (head, body) = (head.header("tidewell-upload", hash.to_string()), &[]);
        }
        let upload = (request.body.len() as u64 / SLOWEST_LINK).min(LONGEST_UPLOAD_SECONDS);
        let limit =
            Some(if request.may_be_held { HELD_AFTER } else { LOST_AFTER } + Duration::from_secs(upload));
        let config = self
            .agent
            .configure_request(head.body(body.to_vec())?)
            .proxy(proxy::for_node(url).map_err(|_| ureq::Error::InvalidProxyUrl)?);
        let sent =
            config.timeout_per_write(limit).timeout_recv_response(limit).timeout_per_read(limit).build();
        let (agent, suspect) = (self.agent.clone(), may_move.then(|| self.current.get()));
        let lookout = Lookout { agent: agent.clone(), urls: self.urls.clone(), suspect };
        let sent_at = Instant::now();
        let (head, mut body) = lookout.run(move || agent.run(sent))?;
        let status = head.status.as_u16();
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let version = header("etag").and_then(|tag| tag.trim_matches(['W', '/', '"']).parse().ok());
        let event = header("tidewell-event").map(String::from);
        let mut reply = Reply {
            status,
            version,
            event,
            text: String::new(),
            bytes: Vec::new(),
            stream: None,
            is_open: false,
            is_for_one_copy: false,
            is_from_node: false,
            date: header("date").and_then(|date| DateTimeParser::new().parse_timestamp(date).ok()),
        };
        match status {
            200 if request.is_endless => reply.stream.insert(body).rest = HEARTBEAT,
            200 if request.is_binary => _ = body.read_to_end(&mut reply.bytes)?,
            _ => {
                let mut text = Vec::new();
                if let Some(listener) = &request.on_opening {
                    Opening::read(&mut body, &mut text)?
                        .into_iter()
                        .for_each(|it| _ = listener.send((it, self.clone())));
                }
                body.read_to_end(&mut text)?;
                reply.text = String::from_utf8(text)
                    .unwrap_or_else(|it| String::from_utf8_lossy(it.as_bytes()).into_owned());
            }
        }
        reply.is_from_node = reply.fits(request, header("content-type").unwrap_or_default());
        // Proxies send a request again unasked when a connection breaks, so this may be the refusal of a second copy.
        reply.is_for_one_copy = request.key.is_some() && reply.may_differ_between_copies();
        reply.is_open = request.key.is_some()
            && (reply.is_of_a_full_space()
                || status == 401
                    && reply.text.contains("has expired")
                    && self.was_token_young(sent_at, reply.date));
        Ok(reply)
    }

    /// By this machine's clock, or by the answer's `date`.
    fn was_token_young(&self, at: Instant, date: Option<Timestamp>) -> bool {
        let now = date.into_iter().fold(Timestamp::now(), Timestamp::min);
        let then = (now.as_millisecond() as u64).saturating_sub(at.elapsed().as_millis() as u64);
        self.token_expires_at.is_some_and(|end| then < end)
    }
}

fn is_unsent(error: &ureq::Error) -> bool {
    match error {
        ureq::Error::Io(error) => error.kind() == ErrorKind::ConnectionRefused,
        error => matches!(error, ureq::Error::HostNotFound | ureq::Error::ConnectProxyFailed(_)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_falls_back_only_on_ways_that_are_encrypted_or_like_its_own() {
        let [tls, near, far] = ["https://b.test", "http://127.0.0.1:2", "http://192.0.2.2:1"];
        for (given, expected) in [
            ("https://a.test", &[tls][..]),
            ("http://localhost:1", &[tls, near]),
            ("http://[::1]:1", &[tls, near]),
            ("http://a.test", &[tls, far]),
        ] {
            let mut client = Client::new(vec![given.into()], "token").unwrap();
            client.fall_back_on([tls, near, far].map(String::from));
            assert_eq!(client.urls[1..], *expected, "{given}");
        }
    }
}
