//! What the clients ask programs to do, and the receipts that runs leave. `program.ts` is the other side.
//!
//! A space has several rooms. A room has its own programs and cells, which are documents that hold a
//! number. Its runs count themselves, so their order is known even within one wave. Rooms share
//! nothing, so a conflict can withdraw one room's runs and keep another's.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_model::{CodeHash, Seq, Text, UnixMs};

pub const PROGRAMS_PER_ROOM: usize = 2;
pub const COLD_CELLS: u32 = 200;
/// How many watched cells a flood sets.
pub const FLOOD_CELLS: usize = 6;
/// Successive releases differ in their source as well as their config.
pub const EDITIONS: u32 = 3;
/// A program that is never installed.
pub const NOBODY: &str = "nobody";
pub const RUN_RECEIPTS: &str = "receipt/run/";
pub const COMMIT_RECEIPTS: &str = "receipt/commit/";
/// The name of each space's secret, and of the header that carries it.
pub const SECRET: &str = "password";
/// The name of the secret that holds the outside server's URL.
pub const SECRET_URL: &str = "address";
/// How the value of every secret begins.
pub const SECRET_PREFIX: &str = "hush-hush-";

/// Names a script, a call, a commit or a secret's value. No two in a history share one.
pub type Tag = u32;
/// `None` is absence.
pub type Cell = Option<u32>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Script {
    pub tag: Tag,
    pub steps: Vec<Step>,
    pub end: End,
}

impl Script {
    /// Whether it fires more triggers than the simulator's smallest limit allows in one commit.
    pub fn floods(&self) -> bool {
        let is_flooded = |step: &&Step| matches!(step, Step::Set(id) if id.contains("/cell/watched/flood/"));
        self.steps.iter().filter(is_flooded).count() >= FLOOD_CELLS
    }
}

/// Each read goes into the run's digest, which is what it writes, stamps its sends with and returns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Step {
    Get(Text),
    GetMany(Vec<Text>),
    List(Range),
    Set(Text),
    Delete(Text),
    Send(Box<Send>),
    Cancel(Text),
    Request(Call),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub prefix: Text,
    pub after: Option<Text>,
    pub limit: usize,
    pub reverse: bool,
}

impl Range {
    pub fn first(limit: usize, prefix: impl Into<Text>) -> Self {
        Self { prefix: prefix.into(), after: None, limit, reverse: false }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Send {
    pub space: Text,
    pub program: Text,
    pub delay_ms: u64,
    /// Only a delayed send has one.
    pub key: Option<Text>,
    pub wants_reply: bool,
    pub script: Script,
}

impl Send {
    pub fn at_once(space: &str, program: &str, script: Script) -> Self {
        let (space, program) = (space.into(), program.into());
        Self { space, program, delay_ms: 0, key: None, wants_reply: false, script }
    }
}

/// An HTTP request to the outside server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Call {
    pub tag: Tag,
    /// Without one, it goes to the space's [`SECRET_URL`].
    pub url: Option<Text>,
    /// How many attempts the server is to fail.
    pub mishaps: u32,
    pub wants_reply: bool,
    /// It has the space's secret in a header, and the server's answer repeats those of all attempts.
    pub with_secret: bool,
}

/// The body of such a request.
#[derive(Debug, Deserialize)]
pub struct CallBody {
    pub space: Text,
    pub tag: Tag,
    pub stamp: u32,
    pub mishaps: u32,
}

/// How a run ends, after all its writes and sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum End {
    Return,
    Reject,
    /// Throws in the first attempt, and returns in a retry.
    ThrowOnce,
}

/// A document that a run writes about itself, so it exists only if the run committed. A run that throws or rejects
/// has it in its error.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Receipt {
    pub program: Text,
    /// See [`installation`].
    pub release: u32,
    /// Its place among the runs of its room, from 1.
    pub number: u32,
    pub cause: Cause,
    /// The answer to each read.
    pub saw: Vec<Cell>,
    pub id: Text,
    pub seq: Seq,
    pub attempt: u32,
    pub accepted_at: UnixMs,
    /// `space/program` for an effect, otherwise the kind of the event's source.
    pub sender: Text,
    /// That of the failed run whose error this one got as a reply.
    pub failed: Option<Box<Receipt>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Cause {
    Script {
        tag: Tag,
        stamp: Option<u32>,
    },
    /// `result` is `None` for an error.
    Reply {
        tag: Tag,
        result: Option<u32>,
    },
    Change {
        id: Text,
        before: Cell,
        after: Cell,
        #[serde(default)]
        merged: bool,
    },
}

pub fn mix(digest: u32, cell: Cell) -> u32 {
    let product = (digest ^ cell.unwrap_or(u32::MAX)).wrapping_mul(0x9e37_79b1);
    product ^ (product >> 15)
}

/// A run's digest once it has seen these cells.
pub fn run_digest(tag: Tag, saw: &[Cell]) -> u32 {
    saw.iter().copied().fold(mix(1, Some(tag)), mix)
}

pub fn secret_value(tag: Tag) -> Text {
    format!("{SECRET_PREFIX}{tag}.").into()
}

/// What follows the outside server's address in a space's [`SECRET_URL`].
pub fn secret_path(space: &str) -> String {
    format!("{SECRET_PREFIX}{space}")
}

/// Whether its programs' later editions have the index of marks. Every other space is at times without any index.
pub fn is_marked(space: &str, room: &str) -> bool {
    space.ends_with(['1', '3', '5', '7', '9']) && room != "c"
}

pub fn program_name(room: &str, index: usize) -> Text {
    format!("{room}.{index}").into()
}

/// The room of a program or of a document.
pub fn room_of(name: &str) -> &str {
    name.split(['.', '/']).next().unwrap_or(name)
}

/// The derived value that a room's triggers follow. It reads cells that runs and clients race for, and cold ones.
pub fn followed_value(room: &str) -> Text {
    format!("@{}/followed", program_name(room, 0)).into()
}

pub fn cold_cell(room: &str, pointer: Cell) -> Text {
    format!("{room}/cell/cold/{:03}", pointer.unwrap_or(0) % COLD_CELLS).into()
}

/// One number for a program's config and the edition of its code. An upgrade changes only the latter.
pub fn installation(release: u32, edition: u32) -> u32 {
    release * EDITIONS + edition % EDITIONS
}

/// Whether the programs have a trigger on a derived value, which changes how a space commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Following {
    OneValue,
    /// The same, and some commits skip triggers.
    ThroughImports,
    Nothing,
}

fn source(space: &str, room: &str, edition: u32, following: Following) -> String {
    let is_kept =
        |line: &&str| following != Following::Nothing || !line.contains(r#"/followed": signChange"#);
    String::from_iter(include_str!("program.ts").split_inclusive('\n').filter(is_kept))
        .replace("$ROOM", room)
        .replace("$MARKED", if is_marked(space, room) { "marked" } else { "" })
        .replace("$EDITION", &(edition % EDITIONS).to_string())
}

/// The body of the request that installs a release of a program.
pub fn deployment(space: &str, program: &str, release: u32, following: Following) -> Value {
    json!({ "source": source(space, room_of(program), release, following), "config": { "release": release }, "acceptFrom": ["*"] })
}

/// Moves those of a room's programs that have one edition to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    pub room: Text,
    pub from: u32,
    pub to: u32,
}

impl Upgrade {
    pub fn body(&self, space: &str, following: Following) -> Value {
        let from = CodeHash::of(&source(space, &self.room, self.from, following));
        json!({ "from": from.to_string(), "source": source(space, &self.room, self.to, following) })
    }

    pub fn programs(&self) -> impl Iterator<Item = Text> {
        (0..PROGRAMS_PER_ROOM).map(|index| program_name(&self.room, index))
    }

    /// What it makes of an [`installation`].
    pub fn apply(&self, installed: u32) -> u32 {
        if installed % EDITIONS == self.from {
            installation(installed / EDITIONS, self.to)
        } else {
            installed
        }
    }
}
