//! Keeps the bytecode of the texts that a program's runs keep making code from. `guest/made.h` asks for it.
//!
//! Such a text may hold a tenant's data. So it is kept for one program under one lease of one space, since a deletion
//! ends the lease, and its bytecode goes only to a run that shows the whole text. No run can put bytecode here: each
//! text is compiled anew in a clean machine. It never enters an image that other spaces use.

mod own_images;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::{CodeHash, Epoch, HashMap, Name};

use self::own_images::OwnImages;
use crate::abi::MADE_TEXT_BYTES;
use crate::calls::{Job, Task};
use crate::machine::{Export, Pool};
use crate::mailbox::{self, Mailbox, Stage};

/// Of one owner's texts and their bytecode.
const MOST_TEXTS: usize = 64;
const MOST_BYTES: usize = 256 << 10;
/// Texts that have filled an owner's room give way to new ones after this long.
const CROWDED_FOR: Duration = Duration::from_secs(60);
/// An owner gets a module of its own once its runs' calls and loops in kept code have reached the second count.
/// Only runs with the first count.
const LEAST_HEAT_OF_A_RUN: u32 = 200;
const ENOUGH_HEAT: u64 = 50_000;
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
    heat: Arc<AtomicU64>,
}

impl Texts {
    fn new() -> Self {
        Self { by_key: HashMap::default(), bytes: ENTRY_BYTES, since: Instant::now(), heat: Arc::default() }
    }

    /// Keys with their bytecode.
    fn compiled(&self) -> Vec<(Bytes, Bytes)> {
        Vec::from_iter(self.by_key.iter().filter_map(|(key, known)| match known {
            Known::Bytecode(bytecode) if !bytecode.is_empty() => Some((key.clone(), bytecode.clone())),
            _ => None,
        }))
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
pub struct Kept {
    texts: Cache<Owner, Arc<Texts>, ByBytes>,
    pub own_images: OwnImages,
}

impl Kept {
    pub fn new(bytes: usize) -> Self {
        Self { texts: Cache::with_weighter(256, bytes as u64, ByBytes), own_images: OwnImages::default() }
    }
}

/// One run's part, from its first text on.
pub struct Made {
    owner: Owner,
    texts: Arc<Texts>,
    /// The keys that it has had to parse, and that are worth noting.
    missed: Vec<Bytes>,
    missed_bytes: usize,
    is_hot: bool,
}

impl Made {
    pub fn new(kept: &Kept, job: &Job, lease: Epoch) -> Self {
        let owner =
            Owner { space: job.space.clone(), lease, program: job.program.clone(), code: job.code.hash };
        let texts = kept.texts.get(&owner).unwrap_or_else(|| Arc::new(Texts::new()));
        Self { owner, texts, missed: Vec::new(), missed_bytes: 0, is_hot: false }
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

    pub fn add_heat(&mut self, count: u32) {
        if count >= LEAST_HEAT_OF_A_RUN && self.texts.heat.fetch_add(count.into(), Relaxed) >= ENOUGH_HEAT {
            self.texts.heat.store(0, Relaxed);
            self.is_hot = true;
        }
    }

    pub fn has_news(&self) -> bool {
        self.is_hot || !self.missed.is_empty()
    }

    /// After the run of `job`: notes its new texts, and compiles those that an earlier run has made too.
    pub async fn keep(self, pool: &Pool, job: Job, mailbox: Arc<Mailbox>) {
        let (kept, mut texts) = (&pool.shared().blueprint.kept, Arc::unwrap_or_clone(self.texts));
        for key in self.missed {
            if texts.by_key.contains_key(&key) {
                begin_compiling(&mailbox).await;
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
        let texts = Arc::new(texts);
        kept.texts.insert(self.owner.clone(), texts.clone());
        if self.is_hot && kept.own_images.has_room_for(&self.owner, &pool.shared().modules) {
            begin_compiling(&mailbox).await;
            kept.own_images.add(pool, (&job, &mailbox), &self.owner, texts.compiled()).await;
        }
    }
}

/// The run is charged for its own slices, and not for those that follow.
async fn begin_compiling(mailbox: &Mailbox) {
    if mailbox.lock().stage != Stage::Compiling {
        mailbox::end_slice().await;
        mailbox.lock().stage = Stage::Compiling;
    }
}

async fn compile(pool: &Pool, job: &Job, key: &Bytes, mailbox: &Arc<Mailbox>) -> Option<Bytes> {
    let mut machine = pool.lend();
    machine.begin(job.with(Task::Prepare), mailbox.clone());
    machine.run().input = key.clone();
    machine.call(Export::CompileMade).await.ok()?;
    Some(machine.run().input.clone())
}
