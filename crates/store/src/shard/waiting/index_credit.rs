//! Back-pressure on the direct writes under an index that is more than a wave behind.
//!
//! Each wave allows fewer documents than the index has taken in, so it catches up while writes go on.

use tidewell_model::request::{Commit, Request};
use tidewell_model::wave::IndexLag;
use tidewell_model::{Millis, Text, limits};

/// A holder that sends no wave for this long holds up no write.
const LASTS: Millis = 2_000;

#[derive(Debug, Default)]
pub struct IndexCredit {
    prefixes: Vec<Text>,
    documents: usize,
    pub lapses_at: Millis,
}

impl IndexCredit {
    pub fn renew(&mut self, lag: &IndexLag, now: Millis) {
        let documents = self.documents.saturating_add(lag.allowance).min(limits::COMMIT_DOCS);
        *self = Self { prefixes: lag.prefixes.clone(), documents, lapses_at: now + LASTS };
    }

    pub fn is_exceeded_by(&self, request: &Request) -> bool {
        matches!(request, Request::Commit(commit) if self.cost_of(commit) > self.documents)
    }

    pub fn charge(&mut self, commit: &Commit) {
        self.documents = self.documents.saturating_sub(self.cost_of(commit));
    }

    fn cost_of(&self, commit: &Commit) -> usize {
        let is_indexed = |id: &str| self.prefixes.iter().any(|prefix| id.starts_with(prefix.as_str()));
        commit.writes.iter().filter(|(id, _)| is_indexed(id)).count()
    }
}
