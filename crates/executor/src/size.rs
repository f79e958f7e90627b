//! Estimates of what things take in memory or in a message. They bound growth and need not be exact.

use tidewell_model::Json;
use tidewell_model::event::{Event, LogLine, ReplyTo};
use tidewell_model::feed::{Change, FeedItem};
use tidewell_model::load::{Loaded, Versioned};
use tidewell_model::outbox::{Effect, Letter, MaybeSecret};
use tidewell_model::program::{Code, Program};
use tidewell_model::request::Docs;
use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Handled, IdRange, Input};
use tidewell_model::{DocId, EventError, Text};

pub const KIB: usize = 1024;
pub const MIB: usize = 1024 * KIB;
/// For the names and numbers of a record.
const RECORD: usize = 256;

/// The capacity that a table of `len` items keeps when it shrinks, so that steady work need not grow it again.
pub fn capacity_for(len: usize) -> usize {
    2 * len + 4
}

pub trait Size {
    fn size(&self) -> usize;
}

impl<T: Size> Size for Option<T> {
    fn size(&self) -> usize {
        self.as_ref().map_or(0, T::size)
    }
}

impl<T: Size> Size for [T] {
    fn size(&self) -> usize {
        self.iter().map(T::size).sum()
    }
}

impl<A: Size, B: Size> Size for (A, B) {
    fn size(&self) -> usize {
        self.0.size() + self.1.size()
    }
}

impl Size for Json {
    fn size(&self) -> usize {
        self.byte_len()
    }
}

impl Size for Text {
    fn size(&self) -> usize {
        self.len()
    }
}

impl Size for tidewell_model::User {
    fn size(&self) -> usize {
        self.len() + self.bytes_of_claims()
    }
}

impl Size for String {
    fn size(&self) -> usize {
        self.len()
    }
}

impl Size for DocId {
    fn size(&self) -> usize {
        self.len() + 2
    }
}

impl Size for IdRange {
    fn size(&self) -> usize {
        self.prefix.size() + self.above.size() + self.below.size() + 8
    }
}

/// Of what may wait for the feed.
impl Size for Loaded {
    fn size(&self) -> usize {
        match self {
            Self::Doc(Some(found)) => found.value.size(),
            Self::Range(page) => page.items.iter().map(|(.., value)| value.size()).sum(),
            Self::Events(page) => page.items.size(),
            Self::Programs(page) => page.items.iter().map(|(_, program)| program.size()).sum(),
            _ => 0,
        }
    }
}

impl Size for Input {
    fn size(&self) -> usize {
        match self {
            Self::Doc(id) => id.size(),
            Self::Range(range) => range.size(),
        }
    }
}

impl Size for Result<Json, Box<EventError>> {
    fn size(&self) -> usize {
        match self {
            Ok(value) => value.size(),
            Err(error) => RECORD + error.message.size() + error.stack.size() + error.data.size(),
        }
    }
}

impl Size for LogLine {
    fn size(&self) -> usize {
        self.text.len() + 32
    }
}

impl Size for ReplyTo {
    fn size(&self) -> usize {
        self.context.size()
    }
}

impl Size for Letter {
    fn size(&self) -> usize {
        RECORD + self.payload.size() + self.reply_to.size()
    }
}

impl Size for MaybeSecret {
    fn size(&self) -> usize {
        match self {
            Self::Plain(text) => text.len(),
            Self::Secret(name) => name.len(),
        }
    }
}

impl Size for Effect {
    fn size(&self) -> usize {
        match self {
            Self::KeepSeed(seed) => seed.len(),
            Self::Send { letter, .. } => letter.size(),
            Self::Cancel { .. } => RECORD,
            Self::Request(request) => {
                let body = request.body.as_ref().map_or(0, |body| body.len());
                let content = request.url.size() + request.headers.size() + body;
                RECORD + content + request.reply_to.size()
            }
        }
    }
}

impl Size for Handled {
    fn size(&self) -> usize {
        RECORD + self.outcome.size() + self.effects.size() + self.logs.size()
    }
}

impl Size for RunOutput {
    fn size(&self) -> usize {
        self.outcome.size() + self.effects.size() + self.logs.size()
    }
}

impl Size for Docs {
    fn size(&self) -> usize {
        let value = |found: &Versioned| found.value.size();
        RECORD
            + self.docs.iter().map(|(id, found)| id.size() + found.as_ref().map_or(0, value)).sum::<usize>()
    }
}

impl Size for Event {
    fn size(&self) -> usize {
        RECORD + self.payload.size() + self.reply_to.size() + self.source.bytes_of_claims()
    }
}

impl Size for Program {
    fn size(&self) -> usize {
        RECORD + self.heap_bytes()
    }
}

impl Size for Code {
    fn size(&self) -> usize {
        RECORD + self.source.len() + self.javascript.len() + self.source_map.len()
    }
}

impl Size for Change {
    fn size(&self) -> usize {
        RECORD + self.docs.size() + self.programs.iter().map(|(_, program)| program.size()).sum::<usize>()
    }
}

impl Size for FeedItem {
    fn size(&self) -> usize {
        match self {
            Self::Event(event) => event.size(),
            Self::Change(change) => change.size(),
            Self::Wave(_) => RECORD,
        }
    }
}
