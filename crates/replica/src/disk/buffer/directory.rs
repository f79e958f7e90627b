//! A hash table of blocks that lies in a pool's chunks, and whose slots can be fetched ahead of their use.

use tidewell_model::prefetch::prefetch;

use super::arena::Block;
use super::pool::{CHUNK_BYTES, Chunk, Pool};

/// A hash and its block, or zeros.
type Slot = [u8; 8];
const SLOTS_PER_CHUNK: usize = CHUNK_BYTES / size_of::<Slot>();

pub struct Directory {
    pool: Pool,
    chunks: Vec<Chunk>,
    len: usize,
}

fn decode(slot: &Slot) -> Option<(u32, Block)> {
    let slot = u64::from_ne_bytes(*slot);
    Some(((slot >> 32) as u32, Block::new(slot as u32)?))
}

impl Directory {
    pub fn new(pool: Pool) -> Self {
        Self { pool, chunks: Vec::new(), len: 0 }
    }

    /// Beyond the first chunk, which a tiny buffer could not afford.
    pub fn bytes(&self) -> usize {
        self.chunks.len().saturating_sub(1) * CHUNK_BYTES
    }

    #[inline]
    pub fn prefetch(&self, hash: u32) {
        if !self.chunks.is_empty() {
            prefetch(&self.slot(self.home_of(hash))[0]);
        }
    }

    /// The first that was inserted with this hash, and passes the test.
    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(Block) -> bool) -> Option<Block> {
        if self.chunks.is_empty() {
            return None;
        }
        let mut at = self.home_of(hash);
        loop {
            match decode(self.slot(at))? {
                (other, block) if other == hash && is_it(block) => return Some(block),
                _ => at = self.after(at),
            }
        }
    }

    pub fn insert(&mut self, hash: u32, block: Block) {
        if self.len >= self.slots() / 8 * 5 {
            self.grow();
        }
        let mut at = self.home_of(hash);
        while decode(self.slot(at)).is_some() {
            at = self.after(at);
        }
        self.chunks[at / SLOTS_PER_CHUNK].as_chunks_mut().0[at % SLOTS_PER_CHUNK] =
            (u64::from(hash) << 32 | u64::from(block.get())).to_ne_bytes();
        self.len += 1;
    }

    /// Slots are nearly in the order of their hashes, so this reads and writes straight through.
    fn grow(&mut self) {
        let mut grown = Self::new(self.pool.clone());
        grown.chunks.resize_with((2 * self.chunks.len()).max(1), || self.pool.lend(CHUNK_BYTES));
        grown.chunks.iter_mut().for_each(|chunk| chunk.fill(0));
        let taken = self.chunks.iter().flat_map(|chunk| chunk.as_chunks().0).filter_map(decode);
        taken.for_each(|(hash, block)| grown.insert(hash, block));
        *self = grown;
    }

    fn home_of(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots() as u64) >> 32) as usize
    }

    /// Their number is a power of two, and some are always empty.
    fn after(&self, at: usize) -> usize {
        (at + 1) & (self.slots() - 1)
    }

    fn slots(&self) -> usize {
        self.chunks.len() * SLOTS_PER_CHUNK
    }

    fn slot(&self, at: usize) -> &Slot {
        &self.chunks[at / SLOTS_PER_CHUNK].as_chunks().0[at % SLOTS_PER_CHUNK]
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        self.chunks.drain(..).for_each(|chunk| self.pool.take_back(chunk));
    }
}
