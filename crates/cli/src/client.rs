//! The commands' client of the HTTP API. It never turns a user's JSON into numbers, so none is rounded.

use std::cell::Cell;
use std::fmt::{self, Display};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidewell_model::Name;
use ureq::Agent;
use ureq::http::Method;
use ureq::tls::{RootCerts, TlsConfig};

use crate::local::{self, Folder};

/// How long a request that is safe to repeat is tried.
const PATIENCE: Duration = Duration::from_secs(30);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a node holds any request that the commands make.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Which cluster to talk to, and how to print.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Nodes' URLs, separated by commas [default: those of the local cluster in --dir]
    #[arg(long, env = "TIDEWELL_URL", value_delimiter = ',', global = true)]
    url: Vec<String>,
    /// The token to send [default: the admin token of the local cluster]
    #[arg(long, env = "TIDEWELL_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// The folder of a local cluster
    #[arg(long, default_value = local::DEFAULT_DIR, global = true)]
    dir: PathBuf,
    /// Print JSON, one value a line
    #[arg(long, global = true)]
    pub json: bool,
}

impl Connection {
    /// The folder, if the cluster is a local one.
    pub fn local_dir(&self) -> Option<&std::path::Path> {
        self.url.iter().all(|url| url.trim().is_empty()).then_some(&self.dir)
    }

    pub fn open(&self) -> Result<Client> {
        let token = self.token.as_deref().map(str::trim).filter(|token| !token.is_empty());
        let urls = self.url.iter().map(|url| url.trim().trim_end_matches('/').to_owned());
        let urls: Vec<_> = urls.filter(|url| !url.is_empty()).collect();
        if urls.is_empty() {
            let cluster = Folder::new(&self.dir)?.read_cluster_file()?;
            return Client::new(cluster.urls(), token.unwrap_or(&cluster.token));
        }
        // The local admin token is not sent to a URL that may be another cluster's.
        Client::new(
            urls,
            token.context("a URL needs a token: set TIDEWELL_TOKEN to one from `tidewell token`")?,
        )
    }
}

/// A connection, and the space that a command works in.
#[derive(clap::Args)]
pub struct InSpace {
    /// The space to work in. In a project's folder, the project's by default
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    pub space: Name,
    #[command(flatten)]
    pub connection: Connection,
}

impl InSpace {
    pub fn request(&self, method: Method, path: impl Display) -> Request {
        Request::new(method, format!("/v1/spaces/{}/{path}", self.space))
    }
}

pub struct Request {
    method: Method,
    path: String,
    body: Vec<u8>,
    key: Option<String>,
    if_match: Option<u64>,
    is_endless: bool,
    is_repeatable: bool,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            body: Vec::new(),
            key: None,
            if_match: None,
            is_endless: false,
            is_repeatable: false,
        }
    }

    pub fn body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: body.into(), ..self }
    }

    /// With a key, a write takes effect once however often it is sent.
    pub fn key(self, key: String) -> Self {
        Self { key: Some(key), ..self }
    }

    pub fn if_match(self, version: Option<u64>) -> Self {
        Self { if_match: version, ..self }
    }

    /// The body of its answer is to be read as it arrives.
    pub fn endless(self) -> Self {
        Self { is_endless: true, ..self }
    }

    /// Sending it again does no harm.
    pub fn repeatable(self) -> Self {
        Self { is_repeatable: true, ..self }
    }

    fn may_repeat(&self) -> bool {
        self.method == Method::GET || self.key.is_some() || self.is_repeatable
    }
}

pub fn fresh_key() -> String {
    uuid::Uuid::now_v7().to_string()
}

/// Text as one part of a path or query.
pub fn encode(text: &str) -> impl Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

/// A node's answer that is not to be retried.
pub struct Reply {
    pub status: u16,
    pub text: String,
    /// In place of the text, if an endless request succeeds.
    pub stream: Option<ureq::BodyReader<'static>>,
}

impl Reply {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_str(&self.text)
            .with_context(|| format!("the answer (HTTP {}) does not look like tidewell's", self.status))
    }

    /// Fails with the [`Refusal`] that it holds, if any.
    pub fn success(self) -> Result<Self> {
        #[derive(Deserialize)]
        struct Body {
            error: Refusal,
        }
        if self.status < 300 { Ok(self) } else { Err(self.parse::<Body>()?.error.into()) }
    }
}

/// The error of a request or an event, as the API gives it.
#[derive(Debug, Deserialize)]
pub struct Refusal {
    pub code: String,
    pub message: String,
    pub stack: Option<String>,
    pub file: Option<String>,
    pub line: Option<u32>,
    pub column: Option<u32>,
}

impl Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)?;
        match (self.code.as_str(), &self.stack) {
            ("unauthorized" | "forbidden", _) => f.write_str("; `tidewell token` signs tokens"),
            (_, Some(stack)) => write!(f, "\n{}", stack.trim_end()),
            _ => Ok(()),
        }
    }
}

impl std::error::Error for Refusal {}

/// No answer came, so a write may or may not have taken effect.
#[derive(Debug)]
pub struct NoAnswer;

impl Display for NoAnswer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the cluster gave no final answer, so a write may or may not have taken effect")
    }
}

pub struct Client {
    agent: Agent,
    urls: Vec<String>,
    authorization: String,
    /// The node that last answered, or the next to try.
    current: Cell<usize>,
}

impl Client {
    pub fn new(urls: Vec<String>, token: &str) -> Result<Self> {
        anyhow::ensure!(!urls.is_empty(), "the cluster has no nodes");
        if let Some(url) = urls.iter().find(|url| !url.starts_with("http://") && !url.starts_with("https://"))
        {
            bail!("{url:?} is not a node's URL, such as http://127.0.0.1:7400");
        }
        tidewell_node::install_cryptography();
        let config = Agent::config_builder()
            .tls_config(TlsConfig::builder().root_certs(RootCerts::PlatformVerifier).build())
            .http_status_as_error(false)
            .proxy(None)
            .max_redirects(0)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(ATTEMPT_TIMEOUT));
        let authorization = format!("Bearer {token}");
        Ok(Self { agent: config.build().into(), urls, authorization, current: Cell::new(0) })
    }

    /// Sends a request, and fails unless it succeeds.
    pub fn call(&self, request: &Request) -> Result<Reply> {
        self.send(request)?.success()
    }

    /// Tries node after node until one gives a final answer, but only while that is safe.
    pub fn send(&self, request: &Request) -> Result<Reply> {
        let deadline = Instant::now() + PATIENCE;
        let (mut refusals, mut may_have_arrived) = (0, false);
        loop {
            let url = &self.urls[self.current.get()];
            let failure = match self.attempt(url, request) {
                Ok(reply) if !matches!(reply.status, 429 | 502..=504) => return Ok(reply),
                Ok(reply) => reply.success().err().map(|error| error.context(url.clone())),
                Err(ureq::Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => None,
                Err(error @ (ureq::Error::Http(_) | ureq::Error::BadUri(_) | ureq::Error::HostNotFound)) => {
                    return Err(anyhow!(error).context(format!("cannot send a request to {url}")));
                }
                Err(ureq::Error::Io(error))
                    if error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>()) =>
                {
                    let hint = "SSL_CERT_FILE can name the certificates to trust";
                    return Err(anyhow!(error).context(format!("no secure connection to {url}; {hint}")));
                }
                Err(error) => Some(anyhow!(error).context(url.clone())),
            };
            self.try_another_node();
            may_have_arrived |= failure.is_some();
            if !may_have_arrived {
                refusals += 1;
                if refusals == self.urls.len() {
                    bail!("nothing listens at {}; is the cluster running?", self.urls.join(", "));
                }
            } else if request.may_repeat() && Instant::now() < deadline {
                std::thread::sleep(RETRY_PAUSE);
            } else {
                return Err(failure.unwrap_or_else(|| anyhow!("nothing listens at {url}")).context(NoAnswer));
            }
        }
    }

    pub fn fall_back_on(&mut self, urls: impl IntoIterator<Item = String>) {
        self.urls.extend(urls);
    }

    pub fn try_another_node(&self) {
        self.current.set((self.current.get() + 1) % self.urls.len());
    }

    /// Asks one node, once.
    pub fn attempt(&self, url: &str, request: &Request) -> Result<Reply, ureq::Error> {
        let mut head = ureq::http::Request::builder()
            .method(&request.method)
            .uri(format!("{url}{}", request.path))
            .header("authorization", &self.authorization);
        if let Some(key) = &request.key {
            head = head.header("idempotency-key", key);
        }
        if let Some(version) = request.if_match {
            head = head.header("if-match", format!("\"{version}\""));
        }
        let mut sent = head.body(&request.body)?;
        if request.is_endless {
            let config = self.agent.configure_request(sent).timeout_global(None);
            sent = config.timeout_recv_response(Some(ATTEMPT_TIMEOUT)).build();
        }
        let (head, mut body) = self.agent.run(sent)?.into_parts();
        let status = head.status.as_u16();
        Ok(if request.is_endless && status == 200 {
            Reply { status, text: String::new(), stream: Some(body.into_reader()) }
        } else {
            Reply { status, text: body.with_config().read_to_string()?, stream: None }
        })
    }
}
