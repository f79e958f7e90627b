//! Keeps the bytecode of the texts that a program's runs keep making code from. `guest/made.h` asks for it.
//!
//! Such a text may hold a tenant's data. So it is kept for one program under one lease of one space, since a deletion
//! ends the lease, and its bytecode goes only to a run that shows the whole text. No run can put bytecode here: each
//! text is compiled anew in a clean machine. The result is never turned into machine code, which spaces share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::{CodeHash, Epoch, HashMap, Name};

use crate::abi::MADE_TEXT_BYTES;
use crate::calls::{Job, Task};
use crate::machine::{Export, Pool};
use crate::mailbox::{self, Mailbox, Stage};

/// Of one owner's texts and their bytecode.
const MOST_TEXTS: usize = 64;
const MOST_BYTES: usize = 256 << 10;
/// Texts that have filled an owner's room give way to new ones after this long.
const CROWDED_FOR: Duration = Duration::from_secs(60);
/// What an owner or a text takes beside its bytes.
const ENTRY_BYTES: usize = 192;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Owner {
    space: Name,
    lease: Epoch,
    program: Name,
    code: CodeHash,
}

#[derive(Clone)]
enum Known {
    SeenOnce,
    /// It is empty if the text cannot be kept, and each run must parse it.
    Bytecode(Bytes),
}

#[derive(Clone)]
struct Texts {
    by_key: HashMap<Bytes, Known>,
    bytes: usize,
    since: Instant,
}

impl Texts {
    fn new() -> Self {
        Self { by_key: HashMap::default(), bytes: ENTRY_BYTES, since: Instant::now() }
    }

    fn has_room_for(&self, key: &[u8]) -> bool {
        self.by_key.len() < MOST_TEXTS && self.bytes + key.len() + ENTRY_BYTES <= MOST_BYTES
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Owner, Arc<Texts>> for ByBytes {
    fn weight(&self, _: &Owner, texts: &Arc<Texts>) -> u64 {
        texts.bytes as u64
    }
}

/// What the process keeps, of all owners.
pub struct Kept(Cache<Owner, Arc<Texts>, ByBytes>);

impl Kept {
    pub fn new(bytes: usize) -> Self {
        Self(Cache::with_weighter(256, bytes as u64, ByBytes))
    }
}

/// One run's part, from its first text on.
pub struct Made {
    owner: Owner,
    texts: Arc<Texts>,
    /// The keys that it has had to parse, and that are worth noting.
    missed: Vec<Bytes>,
    missed_bytes: usize,
}

impl Made {
    pub fn new(kept: &Kept, job: &Job, lease: Epoch) -> Self {
        let owner =
            Owner { space: job.space.clone(), lease, program: job.program.clone(), code: job.code.hash };
        let texts = kept.0.get(&owner).unwrap_or_else(|| Arc::new(Texts::new()));
        Self { owner, texts, missed: Vec::new(), missed_bytes: 0 }
    }

    /// It is empty if the run must parse the text.
    pub fn bytecode(&mut self, key: &[u8]) -> &[u8] {
        let is_worth_noting = match self.texts.by_key.get(key) {
            Some(Known::Bytecode(bytecode)) => return bytecode,
            Some(Known::SeenOnce) => true,
            None => self.texts.has_room_for(key) || self.texts.since.elapsed() > CROWDED_FOR,
        };
        let fits =
            key.len() <= MADE_TEXT_BYTES && self.missed.len() < MOST_TEXTS && self.missed_bytes < MOST_BYTES;
        if is_worth_noting && fits && !self.missed.iter().any(|it| it == key) {
            self.missed_bytes += key.len();
            self.missed.push(Bytes::copy_from_slice(key));
        }
        &[]
    }

    pub fn has_news(&self) -> bool {
        !self.missed.is_empty()
    }

    /// After the run of `job`: notes its new texts, and compiles those that an earlier run has made too.
    pub async fn keep(self, pool: &Pool, job: Job, mailbox: Arc<Mailbox>) {
        let (mut texts, mut has_begun) = (Arc::unwrap_or_clone(self.texts), false);
        for key in self.missed {
            if texts.by_key.contains_key(&key) {
                if !std::mem::replace(&mut has_begun, true) {
                    mailbox::end_slice().await;
                    mailbox.lock().stage = Stage::Compiling;
                }
                let bytecode = compile(pool, &job, &key, &mailbox).await;
                let bytecode = bytecode.filter(|it| texts.bytes + it.len() <= MOST_BYTES).unwrap_or_default();
                texts.bytes += bytecode.len();
                texts.by_key.insert(key, Known::Bytecode(bytecode));
                continue;
            }
            if !texts.has_room_for(&key) && texts.since.elapsed() > CROWDED_FOR {
                texts = Texts::new();
            }
            if texts.has_room_for(&key) {
                texts.bytes += key.len() + ENTRY_BYTES;
                texts.by_key.insert(key, Known::SeenOnce);
            }
        }
        pool.shared().blueprint.kept.0.insert(self.owner, Arc::new(texts));
    }
}

async fn compile(pool: &Pool, job: &Job, key: &Bytes, mailbox: &Arc<Mailbox>) -> Option<Bytes> {
    let mut machine = pool.lend();
    machine.begin(job.with(Task::Prepare), mailbox.clone());
    machine.run().input = key.clone();
    machine.call(Export::CompileMade).await.ok()?;
    Some(machine.run().input.clone())
}

#[cfg(test)]
mod tests;
