//! `tidewell get`, `put`, `delete` and `list`.

use std::num::NonZeroUsize;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_model::{DocId, Json, Seq, limits};
use ureq::http::Method;

use super::connection::InSpace;
use crate::client::{Request, encode, fresh_key};
use crate::{input, output};

const PAGE_DOCS: usize = 5_000;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell get --space demo tasks/42")]
pub struct Get {
    /// A document's id, or @PROGRAM/NAME for a derived value
    id: DocId,
    #[command(flatten)]
    place: InSpace,
}

impl Get {
    pub fn run(self) -> Result<()> {
        let request = self.place.request(Method::GET, doc_path(&self.id));
        output::line(self.place.connection.open()?.call(&request)?.text)
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell put --space demo tasks/42 '{\"done\": false}'")]
pub struct Put {
    /// The document's id
    id: DocId,
    /// JSON, @FILE, or - for standard input
    #[arg(allow_negative_numbers = true)]
    value: String,
    #[command(flatten)]
    write: Write,
}

impl Put {
    pub fn run(self) -> Result<()> {
        let value = input::json(&self.value, "the value", limits::DOC_BYTES)?;
        let request = self.write.place.request(Method::PUT, doc_path(&self.id)).body(value.as_bytes());
        self.write.send(request, "Wrote", &self.id)
    }
}

#[derive(clap::Args)]
pub struct Delete {
    /// The document's id
    id: DocId,
    #[command(flatten)]
    write: Write,
}

impl Delete {
    pub fn run(self) -> Result<()> {
        self.write.send(self.write.place.request(Method::DELETE, doc_path(&self.id)), "Deleted", &self.id)
    }
}

#[derive(clap::Args)]
struct Write {
    /// Only if the document is at this version; 0 means that it does not exist
    #[arg(long, value_name = "VERSION")]
    if_version: Option<Seq>,
    #[command(flatten)]
    place: InSpace,
}

impl Write {
    fn send(&self, request: Request, verb: &str, id: &DocId) -> Result<()> {
        let reply =
            self.place.connection.open()?.call(&request.key(fresh_key()).if_match(self.if_version))?;
        if self.place.connection.json {
            return output::line(reply.text);
        }
        let Committed { seq } = reply.parse()?;
        output::line(format!("{verb} {} at seq {seq}", output::one_line(id)))
    }
}

#[derive(Deserialize)]
struct Committed {
    seq: Seq,
}

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell list --space demo tasks/")]
pub struct List {
    /// Only ids that start with this; @ lists derived values
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Start after this id
    #[arg(long, value_name = "ID")]
    after: Option<String>,
    /// Stop after this many [default: all]
    #[arg(long)]
    limit: Option<NonZeroUsize>,
    #[command(flatten)]
    place: InSpace,
}

impl List {
    pub fn run(self) -> Result<()> {
        let limit = self.limit.map_or(usize::MAX, NonZeroUsize::get);
        each_page(&self.place, &self.prefix, self.after, limit, None, |page| {
            match self.place.connection.json {
                true => page.docs.iter().try_for_each(|doc| output::line(Json::of(doc))),
                false => output::table(page.docs.iter().map(Doc::row)),
            }
        })
    }
}

#[derive(Deserialize)]
pub struct Page {
    pub docs: Vec<Doc>,
    next: Option<String>,
    snapshot: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Doc {
    pub id: String,
    version: Seq,
    #[serde(default, deserialize_with = "even_null", skip_serializing_if = "Option::is_none")]
    pub value: Option<Box<RawValue>>,
    /// What a derived value holds in place of a value.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Box<RawValue>>,
}

fn even_null<'de, D: serde::Deserializer<'de>>(value: D) -> Result<Option<Box<RawValue>>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

impl Doc {
    pub fn row(&self) -> [String; 3] {
        let error = self.error.iter().map(|error| format!("error: {error}"));
        let content = self.value.iter().map(ToString::to_string).chain(error).collect();
        let version = if self.version == 0 { "absent".into() } else { format!("v{}", self.version) };
        [self.id.clone(), version, content]
    }
}

/// Walks the first `limit` documents under a prefix. With the `snapshot` "new", all pages are of one state.
pub fn each_page(
    place: &InSpace,
    prefix: &str,
    mut after: Option<String>,
    mut limit: usize,
    mut snapshot: Option<String>,
    mut visit: impl FnMut(&Page) -> Result<()>,
) -> Result<()> {
    let client = place.connection.open()?;
    loop {
        let (start, size) = (after.unwrap_or_default(), limit.min(PAGE_DOCS));
        let mut path = format!("docs?prefix={}&after={}&limit={size}", encode(prefix), encode(&start));
        path.extend(snapshot.iter().flat_map(|snapshot| ["&snapshot=", snapshot]));
        let page: Page = client.call(&place.request(Method::GET, path))?.parse()?;
        visit(&page)?;
        (after, snapshot, limit) = (page.next, page.snapshot, limit.saturating_sub(page.docs.len()));
        if after.is_none() || limit == 0 {
            return Ok(());
        }
    }
}

/// In the query, where no proxy takes a part of the id for `..`.
fn doc_path(id: &DocId) -> String {
    format!("doc?id={}", encode(id))
}
