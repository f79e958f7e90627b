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

    pub fn prefetch(&self, hash: u32) {
        self.search(hash).take(1).for_each(|at| prefetch(self.slot(at)));
    }

    /// All that were inserted with this hash.
    pub fn find(&self, hash: u32) -> impl Iterator<Item = Block> {
        let run = self.search(hash).map_while(|at| decode(self.slot(at)));
        run.filter_map(move |(other, block)| (other == hash).then_some(block))
    }

    pub fn insert(&mut self, hash: u32, block: Block) {
        if self.len >= self.slots() / 8 * 5 {
            self.grow();
        }
        let at = self.search(hash).find(|&at| decode(self.slot(at)).is_none()).expect("it is never full");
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

    fn search(&self, hash: u32) -> impl Iterator<Item = usize> + use<> {
        let first = ((u64::from(hash) * self.slots() as u64) >> 32) as usize;
        (first..self.slots()).chain(0..first)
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
