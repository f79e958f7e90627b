//! A Bloom filter of digests that can grow and shrink. It may take a new key for a known one, but never the other way round.

use smallvec::{SmallVec, smallvec};

/// It is evenly spread, so its bytes serve as hashes.
pub type Digest = [u8; 16];

/// A key sets one bit in each word of one block, and so touches one line of the processor's cache.
type Block = [u64; 4];
const BLOCK_BITS: usize = 8 * size_of::<Block>();

/// With so many, it is wrong about one new key in 300. With half as many it is one in 37, and then one in 6.
pub const BEST_BITS_PER_KEY: usize = 16;
/// With fewer, it would be wrong more often than right.
const LEAST_BITS_PER_KEY: usize = 2;
/// A part has a multiple of this many, so that it can be halved twice.
const FIRST_BLOCKS: usize = 4;
/// 16 MiB, which a lane clears or halves in a few milliseconds.
const MOST_BLOCKS: usize = 1 << 19;

#[derive(Debug, Default)]
pub struct Filter {
    /// Only the last takes keys.
    parts: SmallVec<[Box<[Block]>; 1]>,
    keys: usize,
    /// How many of them the other parts have.
    earlier_keys: usize,
    /// With so many it needs another part.
    capacity: usize,
}

/// Among half as many blocks, a key's has half the number.
fn place(digest: &Digest, blocks: usize) -> (usize, Block) {
    // Not the first bytes, which keys that come in order have in common.
    let bits = u128::from_le_bytes(*digest) >> 40;
    let block = (u128::from((bits >> 24) as u64) * blocks as u128) >> 64;
    (block as usize, std::array::from_fn(|word| 1 << ((bits >> (6 * word)) & 63)))
}

fn weight(blocks: usize) -> usize {
    (blocks + 1) * size_of::<Block>()
}

fn blocks_for(bits: usize) -> usize {
    (bits / BLOCK_BITS).next_multiple_of(FIRST_BLOCKS).clamp(FIRST_BLOCKS, MOST_BLOCKS)
}

pub fn bytes_for(keys: usize, bits_per_key: f64) -> usize {
    (keys as f64 * bits_per_key / 8.0) as usize
}

impl Filter {
    /// It takes twice as many keys before it needs a second part. `None` if it would take more than `spare` bytes.
    pub fn fitting(keys: usize, bits_per_key: f64, spare: usize) -> Option<Self> {
        let blocks = blocks_for(8 * bytes_for(keys, bits_per_key));
        (bytes_for(keys, bits_per_key) <= spare && weight(blocks) <= spare).then(|| Self {
            parts: smallvec![vec![Block::default(); blocks].into()],
            capacity: ((2 * blocks * BLOCK_BITS) as f64 / bits_per_key) as usize,
            ..Self::default()
        })
    }

    pub fn bytes(&self) -> usize {
        self.parts.iter().map(|part| weight(part.len())).sum()
    }

    pub fn keys(&self) -> usize {
        self.keys
    }

    pub fn may_hold(&self, digest: &Digest) -> bool {
        self.parts.iter().any(|part| {
            let (block, bits) = place(digest, part.len());
            part[block].iter().zip(bits).fold(0, |missing, (word, bit)| missing | (bit & !word)) == 0
        })
    }

    /// It grows by no more than `spare` bytes. `None` if it is then too full to be of use, so none is left that lacks a key.
    pub fn with(mut self, digest: &Digest, spare: &mut usize) -> Option<Self> {
        if self.keys >= self.capacity {
            self.double(spare);
        }
        let part = self.parts.last_mut()?;
        let (block, bits) = place(digest, part.len());
        part[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        self.keys += 1;
        ((self.keys - self.earlier_keys) * LEAST_BITS_PER_KEY <= part.len() * BLOCK_BITS).then_some(self)
    }

    fn double(&mut self, spare: &mut usize) {
        let bits = self.parts.iter().map(|part| part.len() * BLOCK_BITS).sum::<usize>();
        let bits_per_key = bits.checked_div(self.keys).unwrap_or(BEST_BITS_PER_KEY).max(LEAST_BITS_PER_KEY);
        let blocks = blocks_for(bits);
        let Some(left) = spare.checked_sub(weight(blocks)) else { return };
        self.parts.push(vec![Block::default(); blocks].into());
        (*spare, self.earlier_keys) = (left, self.keys);
        self.capacity = self.keys + blocks * BLOCK_BITS / bits_per_key;
    }

    /// Gives up half of its memory, and is then wrong more often.
    pub fn halve(&mut self) {
        for part in self.parts.iter_mut().filter(|part| part.len() % 2 == 0) {
            let pairs = part.as_chunks().0.iter();
            *part = pairs.map(|[one, other]| std::array::from_fn(|word| one[word] | other[word])).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_holds_every_key_however_it_grows_and_shrinks() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..100 {
            let mut filter = Filter::fitting(random.random_range(..3_000usize), 16.0, usize::MAX);
            let mut keys = Vec::new();
            while let Some(mut full) = filter.take().filter(|_| keys.len() < 5_000) {
                if random.random_ratio(1, 1_000) {
                    full.halve();
                    assert!(keys.iter().all(|key| full.may_hold(key)));
                }
                let (key, mut spare) = (random.random(), random.random_range(..2_000usize));
                let most = full.bytes() + spare;
                keys.push(key);
                filter = full.with(&key, &mut spare);
                assert!(filter.iter().all(|it| it.may_hold(&key) && it.bytes() + spare == most));
            }
        }
    }

    #[test]
    fn it_is_wrong_as_often_as_its_size_lets_it() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut keys = Vec::<Digest>::from_iter((0..10_240).map(|_| random.random()));
        keys.sort();
        let empty = Filter::fitting(keys.len(), 16.0, usize::MAX).unwrap();
        let mut filter = keys.iter().try_fold(empty, |filter, key| filter.with(key, &mut 0)).unwrap();
        for most in [45, 320, 1_800] {
            let wrong = (0..10_000).filter(|_| filter.may_hold(&random.random())).count();
            assert!(wrong <= most, "{wrong} with {} bytes", filter.bytes());
            filter.halve();
        }
    }
}
