//! A Bloom filter of keys' digests that grows. It may take a new key for a known one, but never the other way round.

/// It is evenly spread, so its bytes serve as hashes.
pub type Digest = [u8; 16];

/// A key sets one bit in each word of one block, and so touches one line of the processor's cache.
type Block = [u32; 8];

/// A full part is wrong about one new key in 750.
const KEYS_PER_BLOCK: usize = 16;
const FIRST_BLOCKS: usize = 4;
/// 2 MiB, which takes no time to clear.
const MOST_BLOCKS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Filter {
    /// Each is twice as large as the one before. Only the last takes keys.
    parts: Vec<Box<[Block]>>,
    /// How many more it takes.
    free: usize,
}

fn place(digest: &Digest, blocks: usize) -> (usize, Block) {
    let block = (u128::from_le_bytes(*digest) >> 64) as usize & (blocks - 1);
    // Not the first bytes, which keys that come in order have in common.
    let bits = u128::from_le_bytes(*digest) >> 24;
    (block, std::array::from_fn(|word| 1 << ((bits >> (5 * word)) & 31)))
}

fn weight(blocks: usize) -> usize {
    (blocks + 1) * size_of::<Block>()
}

impl Filter {
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(|part| weight(part.len())).sum()
    }

    pub fn may_hold(&self, digest: &Digest) -> bool {
        self.parts.iter().any(|part| {
            let (block, bits) = place(digest, part.len());
            part[block].iter().zip(bits).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
        })
    }

    /// `None` if it would grow by more than `spare` bytes. So no filter is left that lacks a key.
    pub fn with(mut self, digest: &Digest, spare: &mut usize) -> Option<Self> {
        if self.free == 0 {
            let blocks = self.parts.last().map_or(FIRST_BLOCKS, |last| MOST_BLOCKS.min(2 * last.len()));
            *spare = spare.checked_sub(weight(blocks))?;
            self.parts.push(vec![Block::default(); blocks].into());
            self.free = blocks * KEYS_PER_BLOCK;
        }
        let part = self.parts.last_mut()?;
        let (block, bits) = place(digest, part.len());
        part[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        self.free -= 1;
        Some(self)
    }
}
