//! What a run was told, what it left behind, and the means to hold one against the other.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use tidewell_model::Seq;
use tidewell_model::ids::excerpt;

use super::{Document, Kind, Op};
use crate::client::Doc;

/// What every handler keeps and returns. The digest depends on each input and on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    pub count: u32,
    pub digest: u32,
}

impl Chain {
    /// Adds the sum of `inputs`, as the programs do.
    pub fn push(&mut self, inputs: &[u32]) {
        self.count += 1;
        self.digest = inputs.iter().fold(self.digest.wrapping_mul(16_777_619), |sum, n| sum.wrapping_add(*n));
    }

    /// Adds an event's token and `inputs`, and checks that the event returned the same.
    pub fn replay(&mut self, record: &Record, inputs: &[u32]) -> Result<()> {
        self.push(&[inputs.iter().fold(record.op.token, |sum, n| sum.wrapping_add(*n))]);
        ensure!(record.result == *self, "expected the result {self:?} in {record:?}");
        Ok(())
    }

    pub fn fields(&self) -> String {
        format!(r#""count":{},"digest":{}"#, self.count, self.digest)
    }
}

/// An operation and its answer.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub op: Op,
    /// For a direct write, the same as `commit_seq`.
    pub seq: Seq,
    pub commit_seq: Seq,
    pub result: Chain,
    pub timing: Timing,
}

/// What a handler that replaces a timer returns beside its chain, since no model can foresee it.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Timing {
    /// The low bits of the event's time.
    pub accepted_ms: u32,
    /// How often the timer had fired.
    pub fired: u32,
}

/// All that happened to one space.
#[derive(Debug, Default)]
pub struct History {
    pub space: u32,
    /// In acceptance order.
    pub records: Vec<Record>,
    /// The events that sent effects here, each with the effect's index among its `targets`.
    pub arrivals: Vec<(Record, usize)>,
}

impl History {
    /// Takes each space's records, in any order.
    pub fn of_all(records: Vec<Vec<Record>>) -> Vec<Self> {
        let mut all: Vec<_> = (0..)
            .zip(records)
            .map(|(space, records)| Self { space, records, arrivals: Vec::new() })
            .collect();
        for source in 0..all.len() {
            all[source].records.sort_unstable_by_key(|record| record.seq);
            for record in all[source].records.clone() {
                for (index, target) in record.op.targets.into_iter().flatten().enumerate() {
                    all[target as usize].arrivals.push((record, index));
                }
            }
        }
        all
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &Record> {
        self.records.iter().filter(move |record| record.op.kind == kind)
    }

    /// Each event commits after its acceptance, and no earlier than its program's earlier ones.
    pub fn check_seqs(&self) -> Result<()> {
        let mut latest = HashMap::new();
        for record in self.of_kind(Kind::Event) {
            ensure!(record.seq < record.commit_seq, "committed before its acceptance: {record:?}");
            if let Some(earlier) = latest.insert(record.op.program, record) {
                let in_order = earlier.seq < record.seq && earlier.commit_seq <= record.commit_seq;
                ensure!(in_order, "out of acceptance order: {earlier:?} and {record:?}");
            }
        }
        Ok(())
    }
}

/// A space's documents and derived values that have not been accounted for yet.
#[derive(Default)]
pub struct Found(BTreeMap<String, Doc<Box<RawValue>>>);

impl Found {
    pub fn extend(&mut self, docs: Vec<Doc<Box<RawValue>>>) {
        self.0.extend(docs.into_iter().map(|doc| (doc.id.clone(), doc)));
    }

    pub fn has(&self, id: &str) -> bool {
        self.0.contains_key(id)
    }

    /// A document's chain and version.
    pub fn peek(&self, id: &str) -> Result<(Chain, Seq)> {
        let doc = self.0.get(id).with_context(|| format!("{id} is missing"))?;
        Ok((serde_json::from_str(doc.value.get()).with_context(|| format!("{id} is damaged"))?, doc.version))
    }

    pub fn take(&mut self, Document { id, text }: Document) -> Result<()> {
        let doc = self.0.remove(&id).with_context(|| format!("{id} is missing"))?;
        if let Some(error) = doc.error {
            bail!("{id} holds the error {error}");
        }
        let found = doc.value.get();
        let same =
            found == text || serde_json::from_str::<Value>(found)? == serde_json::from_str::<Value>(&text)?;
        ensure!(same, "{id} is {}, but should be {}", excerpt(found), excerpt(&text));
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self.0.first_key_value() {
            Some((id, _)) => bail!("{} documents should not exist, the first being {id}", self.0.len()),
            None => Ok(()),
        }
    }
}
