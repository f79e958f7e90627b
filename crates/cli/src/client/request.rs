//! A request, and what makes it safe to send again.

use std::fmt::Display;
use std::sync::mpsc::Sender;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tidewell_model::change_feed::Opening;
use ureq::http::{HeaderMap, Method};

use super::{Client, Key, fresh_key};

pub struct Request {
    pub(super) method: Method,
    pub(super) path: String,
    pub(super) body: Vec<u8>,
    pub(super) key: Option<Key>,
    pub(super) if_match: Option<u64>,
    pub traceparent: Option<String>,
    pub headers: HeaderMap,
    pub(super) is_endless: bool,
    pub(super) may_be_held: bool,
    pub(super) is_impatient: bool,
    pub(super) is_binary: bool,
    /// Hears how a feed's page begins, before the rest has come.
    pub on_opening: Option<Sender<(Opening, Client)>>,
    is_repeatable: bool,
    space: Option<String>,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>) -> Self {
        Self {
            method,
            path: path.into(),
            body: Vec::new(),
            key: None,
            if_match: None,
            traceparent: None,
            headers: HeaderMap::new(),
            is_endless: false,
            may_be_held: false,
            is_impatient: false,
            is_binary: false,
            on_opening: None,
            is_repeatable: false,
            space: None,
        }
    }

    pub fn body(self, body: impl Into<Vec<u8>>) -> Self {
        Self { body: body.into(), ..self }
    }

    /// With a key, a write takes effect once however often it is sent.
    pub fn key(self, key: Key) -> Self {
        Self { key: Some(key), ..self }
    }

    pub fn if_match(self, version: Option<u64>) -> Self {
        Self { if_match: version, ..self }
    }

    /// The body of its answer is to be read as it arrives.
    pub fn endless(self) -> Self {
        Self { is_endless: true, ..self }
    }

    /// A proxy may wait for the end of its answer. If that does not begin, it fails with [`super::Held`].
    pub fn may_be_held(self) -> Self {
        Self { may_be_held: true, ..self }
    }

    /// Its answer is not text, unless it is an error.
    pub fn binary(self) -> Self {
        Self { is_binary: true, ..self }
    }

    /// Sending it again does no harm.
    pub fn repeatable(self) -> Self {
        Self { is_repeatable: true, ..self }
    }

    /// It is given up early, since the reason for a 503 is what the user wants to know.
    pub fn impatient(self) -> Self {
        Self { is_impatient: true, ..self }
    }

    /// A dry run needs no key, and is to tell at once why the write would have to wait.
    pub fn write_unless(self, is_dry_run: bool) -> Self {
        if is_dry_run { self.repeatable().impatient() } else { self.key(fresh_key()) }
    }

    /// It keeps to one tenant of this space, as every write does whose path names one.
    pub fn for_one_tenant_of(self, space: &str) -> Self {
        Self { space: Some(space.into()), ..self }
    }

    pub(super) fn tenants_space(&self) -> Option<&str> {
        let is_write = self.method != Method::GET && !self.is_repeatable;
        let in_path = || self.path.strip_prefix("/v1/spaces/")?.split(['/', '?']).next().filter(|_| is_write);
        self.space.as_deref().or_else(in_path)
    }

    /// Whether an answer with this status also holds for an earlier attempt that arrives late.
    pub(super) fn is_settled_by(&self, status: u16) -> bool {
        // `/v1/spaces/SPACE/KIND/…`
        let kind = self.path.split(['/', '?']).nth(4);
        let keeps_404 = self.method == Method::DELETE && matches!(kind, Some("doc" | "docs" | "programs"));
        self.key.is_none() || matches!(status, ..300 | 412 | 422) || (status == 404 && keeps_404)
    }

    /// A field that a node's answer has if this succeeds.
    pub(super) fn field_of_success(&self) -> Option<&'static str> {
        let parts: Vec<_> = self.path.split('?').next()?.strip_prefix("/v1/")?.split('/').collect();
        Some(match (self.method.as_str(), &parts[..]) {
            (_, ["spaces", _]) => "tenant",
            (_, ["spaces", _, "events"]) => "events",
            (_, ["spaces", _, "triggers"]) => "ids",
            (_, ["spaces", _, "hooks", ..]) => "challenge",
            (_, ["spaces", _, "events", _, "trace"]) => "hops",
            (_, ["spaces", _, "queue"]) => "programs",
            ("PUT", ["spaces", _, "programs"]) => "codes",
            ("GET", ["releases"]) => "releases",
            ("GET", ["spaces", _, "programs", _]) => "code",
            ("GET", ["spaces" | "usage"] | ["spaces", _, _]) => "next",
            (_, ["spaces", ..]) => "seq",
            (_, ["feeds"]) => "feeds",
            ("PUT", ["feeds", _]) => "keepMs",
            (_, ["feeds", _]) => "removed",
            (_, ["feeds", _, _]) => "next",
            (_, ["cluster"]) => "nodes",
            (_, ["cluster", "init"]) => "status",
            (_, ["cluster", "finalize"]) => "version",
            (_, ["cluster", "nodes", _]) => "name",
            (_, ["cluster", "recover" | "resume" | "give-up"]) => "groups",
            _ => return None,
        })
    }

    pub(super) fn may_repeat(&self) -> bool {
        self.method == Method::GET || self.key.is_some() || self.is_repeatable
    }
}

/// The id of an event, a timer or a request, as one part of a path. Escapes would not do there: a proxy may decode
/// them, and then resolve `..`.
pub fn plain_id(text: &str) -> anyhow::Result<String> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "_.~-".contains(it);
    anyhow::ensure!(
        text.starts_with(|it| it != '.') && text.chars().all(is_plain),
        "it is not an id as listed"
    );
    Ok(text.into())
}

/// Text as a value in a query.
pub fn encode(text: &str) -> impl Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}
