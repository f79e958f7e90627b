//! Blocks of bytes in a pool's chunks, which all go back at once.

use std::num::NonZeroU32;

use super::pool::{CHUNK_BYTES, Chunk, Pool};

const WORD: usize = 8;
const WORDS_PER_CHUNK: usize = CHUNK_BYTES / WORD;
/// A larger block has a chunk of its own.
const MOST_SHARED_BYTES: usize = CHUNK_BYTES / 8;

/// Where a block starts, in words counted from 1.
pub type Block = NonZeroU32;

pub struct Arena {
    pool: Pool,
    chunks: Vec<Chunk>,
    /// The numbers of large blocks' chunks that have gone back.
    vacant: Vec<usize>,
    /// The words that are left of the newest shared chunk.
    unused: std::ops::Range<usize>,
    /// By their number of words.
    freed: Vec<Vec<Block>>,
    bytes: usize,
}

/// Rounded up by at most an eighth, so that a freed block soon finds a taker.
fn words_for(bytes: usize) -> usize {
    let words = bytes.div_ceil(WORD).max(1);
    let slack = (1 << words.ilog2().saturating_sub(3)) - 1;
    (words + slack) & !slack
}

fn block_at(word: usize) -> Block {
    u32::try_from(word + 1).ok().and_then(Block::new).expect("a buffer ends long before 4 GiB")
}

/// Its chunk, and where it starts in that.
fn locate(block: Block) -> (usize, usize) {
    let word = block.get() as usize - 1;
    (word / WORDS_PER_CHUNK, word % WORDS_PER_CHUNK * WORD)
}

impl Arena {
    pub fn new(pool: Pool) -> Self {
        Self { pool, chunks: Vec::new(), vacant: Vec::new(), unused: 0..0, freed: Vec::new(), bytes: 0 }
    }

    /// With the freed blocks that it keeps.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn allocate(&mut self, bytes: usize) -> Block {
        if bytes > MOST_SHARED_BYTES {
            self.bytes += bytes;
            return block_at(self.add_chunk(bytes));
        }
        let words = words_for(bytes);
        self.freed.get_mut(words).and_then(Vec::pop).unwrap_or_else(|| {
            if self.unused.len() < words {
                self.bytes += self.unused.len() * WORD;
                let start = self.add_chunk(CHUNK_BYTES);
                self.unused = start..start + WORDS_PER_CHUNK;
            }
            self.bytes += words * WORD;
            self.unused.start += words;
            block_at(self.unused.start - words)
        })
    }

    /// Returns its first word.
    fn add_chunk(&mut self, bytes: usize) -> usize {
        let number = self.vacant.pop().unwrap_or_else(|| {
            self.chunks.push(Chunk::default());
            self.chunks.len() - 1
        });
        self.chunks[number] = self.pool.lend(bytes);
        number * WORDS_PER_CHUNK
    }

    /// `bytes` is what it was allocated for.
    pub fn free(&mut self, block: Block, bytes: usize) {
        if bytes > MOST_SHARED_BYTES {
            let (chunk, _) = locate(block);
            self.bytes -= bytes;
            self.vacant.push(chunk);
            return self.pool.take_back(std::mem::take(&mut self.chunks[chunk]));
        }
        let words = words_for(bytes);
        if self.freed.len() <= words {
            self.freed.resize_with(words + 1, Vec::new);
        }
        self.freed[words].push(block);
    }

    /// The block, and whatever follows it.
    pub fn at(&self, block: Block) -> &[u8] {
        let (chunk, start) = locate(block);
        &self.chunks[chunk][start..]
    }

    pub fn at_mut(&mut self, block: Block) -> &mut [u8] {
        let (chunk, start) = locate(block);
        &mut self.chunks[chunk][start..]
    }
}

impl Drop for Arena {
    fn drop(&mut self) {
        self.chunks.drain(..).for_each(|chunk| self.pool.take_back(chunk));
    }
}
