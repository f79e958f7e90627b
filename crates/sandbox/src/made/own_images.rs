//! Gives an owner whose runs spend much time in code from text a module of its own.
//!
//! That is a copy of its program's image which holds the code too, under a hash that no source has. From then on `hot`
//! compiles it like any other module, and only the owner's runs are led to it. It needs a machine of its own, so it
//! pays only for long runs, and few are kept.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_model::CodeHash;
use tidewell_model::program::Code;

use super::Owner;
use crate::calls::{Job, Task};
use crate::course::{Modules, Prepared};
use crate::machine::{Export, Image, Pool};
use crate::mailbox::Mailbox;

const MOST_IMAGES: usize = 8;
/// One gives way to another owner's if no run has used it for this long.
const IDLE: Duration = Duration::from_secs(10);

pub(super) const HASH_CONTEXT: &str = "tidewell: an owner's own module";

#[derive(Default)]
pub struct OwnImages {
    places: Mutex<Vec<Place>>,
    /// Spares most processes the lock.
    has_any: AtomicBool,
    /// How many there have been.
    made: AtomicU64,
}

struct Place {
    owner: Owner,
    hash: CodeHash,
    used_at: Instant,
}

impl OwnImages {
    /// The hash of the module that is to stand in for the job's.
    pub fn find(&self, job: &Job, mailbox: &Mailbox) -> Option<CodeHash> {
        if !self.has_any.load(Relaxed) {
            return None;
        }
        let mut places = self.places.lock();
        let place = places.iter_mut().find(|Place { owner, .. }| {
            (owner.code, &owner.space, &owner.program) == (job.code.hash, &job.space, &job.program)
                && mailbox.lock().host().lease() == Some(owner.lease)
        })?;
        place.used_at = Instant::now();
        Some(place.hash)
    }

    /// For a module that has left the cache.
    pub fn forget(&self, hash: &CodeHash) {
        self.places.lock().retain(|it| it.hash != *hash);
    }

    /// Frees the places of idle modules.
    pub(super) fn has_room_for(&self, owner: &Owner, modules: &Modules) -> bool {
        let mut places = self.places.lock();
        places.extract_if(.., |it| it.used_at.elapsed() > IDLE).for_each(|it| modules.forget(&it.hash));
        self.has_any.store(!places.is_empty(), Relaxed);
        Self::fits(&places, owner)
    }

    fn fits(places: &[Place], owner: &Owner) -> bool {
        places.len() < MOST_IMAGES && !places.iter().any(|it| it.owner == *owner || it.hash == owner.code)
    }

    /// `texts` are keys with their bytecode.
    pub(super) async fn add(
        &self,
        pool: &Pool,
        (job, mailbox): (&Job, &Arc<Mailbox>),
        owner: &Owner,
        texts: Vec<(Bytes, Bytes)>,
    ) -> Option<()> {
        let modules = &pool.shared().modules;
        let mut machine = pool.lend();
        let shared = match modules.prepared(&owner.code)? {
            Prepared::Evaluated(snapshot) => Arc::new(Image::of(&snapshot, machine.base())),
            Prepared::Resident(image) if image.unevaluated.is_none() && modules.can_spare_a_copy(&image) => {
                image
            }
            _ => return None,
        };
        machine.begin(job.with(Task::Prepare), mailbox.clone());
        shared.write(machine.memory_for_module(shared.memory_bytes).await.ok()?);
        for (key, bytecode) in texts {
            machine.run().input = [&(key.len() as u32).to_le_bytes()[..], &key, &bytecode].concat().into();
            machine.call(Export::HoldMade).await.ok()?;
        }
        let mut image = Image::of(&machine.snapshot()?, machine.base());
        image.compiled = shared.compiled.clone();

        // It is new each time, so that nothing that was compiled for an earlier image can take this one's place.
        let number = self.made.fetch_add(1, Relaxed);
        let hash = CodeHash(blake3::derive_key(HASH_CONTEXT, &number.to_le_bytes()));
        let mut places = self.places.lock();
        Self::fits(&places, owner).then(|| {
            modules.replace_image(&Code { hash, ..Code::clone(&job.code) }, image);
            places.push(Place { owner: owner.clone(), hash, used_at: Instant::now() });
            self.has_any.store(true, Relaxed);
        })
    }
}
