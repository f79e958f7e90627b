//! What a workload is: data to set up, operations to draw, and a model to hold the answers against.
//!
//! Workloads do no I/O. Their data depends on their shape alone, so that it can be loaded once and
//! used by many runs; a run's seed decides its operations.

mod cold;
mod content;
mod counter;
mod draw;
mod history;
mod hot;
mod packages;
mod projects;
mod tidewell;

use std::time::Duration;

use serde::Serialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

pub use self::tidewell::Tidewell;
use crate::client::{Method, Request};
pub use cold::Cold;
pub use counter::Counter;
pub use draw::{Draw, Skew};
pub use history::{Chain, Found, History, Record, Timing};
pub use hot::Hot;
pub use packages::Packages;
pub use projects::Projects;

/// Handlers create documents only under this prefix, so that a later run can remove them.
pub const LOG_PREFIX: &str = "log/";

pub trait Workload: Send + Sync {
    fn spaces(&self) -> &Spaces;
    fn size(&self) -> Size;
    fn programs(&self, space: u32) -> Vec<Program>;
    /// The documents that a run changes, as they are before it.
    fn state(&self, space: u32) -> Vec<Document>;
    /// The documents that nothing changes.
    fn library(&self, _space: u32) -> Box<dyn Iterator<Item = Document> + Send + '_> {
        Box::new(std::iter::empty())
    }

    fn skew(&self) -> Skew;
    /// Direct writes a second, at that many events a second.
    fn write_rate(&self, _event_rate: f64) -> f64 {
        0.0
    }
    fn next(&self, kind: Kind, draw: &mut Draw) -> Op;
    /// Without its idempotency key. A direct write is a commit, which answers with its seq.
    fn request(&self, op: &Op) -> Request;
    /// The idempotency key. The tag tells this run from others.
    fn key(&self, op: &Op, tag: u32, _due_unix_ms: u64) -> String {
        format!("{tag:08x}-{}", op.number)
    }
    /// The space and id of a document that appears when one of the event's effects has been handled.
    fn receipt(&self, _op: &Op) -> Option<(u32, String)> {
        None
    }

    /// What the space's `nth` watcher watches.
    fn view(&self, _space: u32, _nth: u32) -> Option<View> {
        None
    }

    fn timers(&self) -> Option<Timers> {
        None
    }
    /// The path, within a space, of a query whose result the check finds under that id.
    fn audit(&self) -> Option<&'static str> {
        None
    }
    /// Replays a space's history, checking each result, and takes out of `found` every document and
    /// derived value that should be there, except for the library.
    fn check(&self, history: &History, found: &mut Found) -> anyhow::Result<()>;
}

/// How large a workload is, and how it is cut down for a fleet.
#[derive(Clone, Debug, Serialize, clap::Args)]
pub struct Shape {
    /// Multiplies the spaces (in `hot` and the cold space, the programs) and the default rate
    #[arg(long, default_value_t = 1.0, value_parser = positive, global = true)]
    pub scale: f64,
    /// Multiplies the documents in each space of `tidewell`, and in the other spaces of `cold`
    #[arg(long, default_value_t = 1.0, value_parser = positive, global = true)]
    pub doc_scale: f64,
    /// Gives this generator spaces of its own, apart from those with another share
    #[arg(long, default_value_t = 0, global = true)]
    pub share: u32,
    /// How many shares there are. They deal out one ranking of popularity, and --rate is their sum
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..), global = true)]
    pub shares: u32,
    /// Sends each space's effects to only this many others [default: all]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), global = true)]
    pub partners: Option<u32>,
    /// The most events a second for one space; the excess goes to the others
    #[arg(long, value_parser = positive, global = true)]
    pub space_rate: Option<f64>,
}

impl Shape {
    pub fn scaled(scale: f64) -> Self {
        Self { scale, doc_scale: 1.0, share: 0, shares: 1, partners: None, space_rate: None }
    }

    /// At least two, so that there is always another.
    fn count(&self, full: u32) -> u32 {
        ((f64::from(full) * self.scale).round() as u32).max(2)
    }
}

pub(crate) fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("expected a number above 0")
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    pub spaces: u32,
    pub programs: u64,
    pub documents: u64,
}

/// A workload's spaces, numbered from 0.
#[derive(Clone, Debug)]
pub struct Spaces {
    prefix: String,
    pub count: u32,
    share: u32,
    shares: u32,
    partners: u32,
    rate_cap: Option<f64>,
}

impl Spaces {
    /// The names depend on `contents`, so that data of another shape is never taken for this one's.
    fn new(workload: &str, count: u32, shape: &Shape, contents: impl Serialize) -> Self {
        let fingerprint = xxh3_64(json!([count, shape.share, contents]).to_string().as_bytes());
        Self {
            prefix: format!("{workload}-{:08x}", fingerprint as u32),
            count,
            share: shape.share % shape.shares,
            shares: shape.shares,
            partners: shape.partners.unwrap_or(u32::MAX).min(count - 1),
            rate_cap: shape.space_rate,
        }
    }

    pub fn name(&self, space: u32) -> String {
        format!("{}-{space}", self.prefix)
    }

    /// What comes before the number in each name.
    pub fn prefix(&self) -> String {
        format!("{}-", self.prefix)
    }

    fn commit(&self, space: u32, Document { id, text }: &Document) -> Request {
        Request::in_space(Method::POST, &self.name(space), "commit")
            .body(format!(r#"{{"set":{{"{id}":{text}}}}}"#))
    }
}

pub struct Program {
    pub name: String,
    pub source: String,
    pub config: Value,
    /// The name of its derived value.
    pub derived: Option<&'static str>,
}

/// How to wait for a workload's timers, which a space's status does not count.
#[derive(Clone, Copy)]
pub struct Timers {
    pub longest: Duration,
    /// The derived value that counts those of a space that have yet to fire.
    pub waiting: &'static str,
}

pub struct View {
    pub programs: Vec<WatchedProgram>,
    /// A document that clients write directly.
    pub shared: String,
}

pub struct WatchedProgram {
    pub number: u32,
    /// The document that holds its [`Chain`].
    pub doc: String,
    /// The derived value that equals the chain's count.
    pub total: Option<String>,
}

impl View {
    pub fn ids(&self) -> impl Iterator<Item = &String> {
        let of_programs = self.programs.iter().flat_map(|program| program.total.iter().chain([&program.doc]));
        of_programs.chain([&self.shared])
    }
}

/// Its id needs no escaping in JSON.
pub struct Document {
    pub id: String,
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Event,
    Write,
}

/// One operation, in a form small enough to keep tens of millions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Op {
    pub kind: Kind,
    /// Its place in the run.
    pub number: u32,
    /// When it is due, counted from the run's start.
    pub due_ms: u32,
    pub space: u32,
    pub program: u32,
    /// A random number that goes into the result.
    pub token: u32,
    /// The document that it names.
    pub subject: u32,
    /// The spaces that its effects go to.
    pub targets: [Option<u32>; 2],
    /// The driver times one of its effects.
    pub probed: bool,
}
