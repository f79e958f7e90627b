//! Where an import has stopped: the value of `--resume`.

use std::fmt::{self, Display};
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, bail};
use tidewell_model::{Seq, Tenant};
use uuid::Uuid;

use super::records::Record;
use crate::client::{Key, fresh_key};

/// The records of one commit, by their places in the file. Under its key it takes effect once.
#[derive(Clone)]
pub(super) struct Batch {
    pub records: Range<usize>,
    pub key: Key,
}

impl Batch {
    /// After a stop its key follows from that, so that the same `--resume` can be given twice.
    pub fn new(records: Range<usize>, after: Option<&Stop>) -> Self {
        let key = after.map_or_else(fresh_key, |stop| {
            let first: Uuid = stop.batch.key.to_string().parse().expect("an import's keys are UUIDs");
            // The date and 26 random bits stay, also through further stops.
            let place = (records.start as u128) << 16 | records.len() as u128;
            Uuid::from_u128(first.as_u128() >> 48 << 48 | place).to_string().into()
        });
        Self { records, key }
    }
}

#[derive(Clone)]
pub(super) struct Stop {
    /// It may have been committed. If so, its key refuses other records.
    pub batch: Batch,
    /// Of the space's name and the records before that.
    digest: u64,
    /// The last seq at which those records are known not to have been undone.
    pub seq: Seq,
    /// Whose they are, unless the token says that.
    pub tenant: Option<Tenant>,
}

impl Stop {
    pub fn at(batch: Batch, space: &str, records: &[Record], seq: Seq, tenant: Option<Tenant>) -> Self {
        Self { digest: digest(space, &records[..batch.records.start]), batch, seq, tenant }
    }

    pub fn fits(&self, space: &str, records: &[Record]) -> bool {
        records.get(self.batch.records.clone()).is_some_and(|it| !it.is_empty())
            && digest(space, &records[..self.batch.records.start]) == self.digest
    }
}

fn digest(space: &str, records: &[Record]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for part in
        records.iter().flat_map(|it| [it.id.as_bytes(), it.value.as_bytes()]).chain([space.as_bytes()])
    {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32"))
}

impl Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batch: Batch { records, key }, digest, seq, tenant } = self;
        write!(f, "{}:{}:{key}:{digest:x}:{seq}", records.start, records.end)?;
        tenant.iter().try_for_each(|tenant| write!(f, ":{tenant}"))
    }
}

impl FromStr for Stop {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [start, end, key, digest, seq, ref tenant @ ..] = Vec::from_iter(text.splitn(6, ':'))[..] else {
            bail!("copy it from the error of the import that stopped")
        };
        let batch =
            Batch { records: start.parse()?..end.parse()?, key: key.parse::<Uuid>()?.to_string().into() };
        let tenant = tenant.first().map(|it| it.parse()).transpose()?;
        Ok(Self { batch, digest: u64::from_str_radix(digest, 16)?, seq: seq.parse()?, tenant })
    }
}
