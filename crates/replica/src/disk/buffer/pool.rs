//! The memory of the write buffers, which is used again and again.
//!
//! The kernel takes up to 10 ms to hand over a huge page, so a buffer in fresh memory would hold its writers up
//! a hundred times.

use std::sync::Arc;

use parking_lot::Mutex;

pub const CHUNK_BYTES: usize = 64 << 10;

pub type Chunk = Box<[u8]>;

#[derive(Clone, Default)]
pub struct Pool(Arc<Mutex<Stock>>);

#[derive(Default)]
struct Stock {
    /// No spare is kept beyond this, with what is lent.
    budget: usize,
    lent_bytes: usize,
    /// Of [`CHUNK_BYTES`] each.
    spares: Vec<Chunk>,
}

impl Pool {
    pub fn within(budget: usize) -> Self {
        Self(Arc::new(Mutex::new(Stock { budget, ..Stock::default() })))
    }

    /// It may hold anything.
    pub fn lend(&self, bytes: usize) -> Chunk {
        let mut stock = self.0.lock();
        stock.lent_bytes += bytes;
        let spare = stock.spares.pop_if(|spare| spare.len() == bytes);
        let kept = stock.room_for_spares().min(stock.spares.len());
        let surplus = stock.spares.split_off(kept);
        drop((stock, surplus));
        spare.unwrap_or_else(|| vec![0; bytes].into())
    }

    pub fn take_back(&self, chunk: Chunk) {
        let mut stock = self.0.lock();
        stock.lent_bytes -= chunk.len();
        if chunk.len() == CHUNK_BYTES && stock.spares.len() < stock.room_for_spares() {
            stock.spares.push(chunk);
        }
    }

    pub fn drop_spares(&self) {
        let spares = std::mem::take(&mut self.0.lock().spares);
        drop(spares);
    }
}

impl Stock {
    fn room_for_spares(&self) -> usize {
        self.budget.saturating_sub(self.lent_bytes) / CHUNK_BYTES
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const BUDGET: usize = 5 * CHUNK_BYTES;

    #[test]
    fn a_chunk_is_used_again_unless_the_spares_were_dropped() {
        let pool = Pool::within(BUDGET);
        let count_use = || {
            let mut chunk = pool.lend(CHUNK_BYTES);
            chunk[0] += 1;
            let uses = chunk[0];
            pool.take_back(chunk);
            uses
        };
        assert_eq!([count_use(), count_use()], [1, 2]);
        pool.drop_spares();
        assert_eq!(count_use(), 1);
    }

    proptest! {
        #[test]
        fn spares_never_take_the_pool_beyond_its_budget(halves in vec(0..4usize, 0..100)) {
            let (pool, mut lent) = (Pool::within(BUDGET), Vec::new());
            for halves in halves {
                match halves {
                    0 => lent.drain(lent.len() / 3..).for_each(|chunk| pool.take_back(chunk)),
                    _ => lent.push(pool.lend(halves * CHUNK_BYTES / 2)),
                }
                let spares = &pool.0.lock().spares;
                prop_assert!(spares.is_empty() || lent.iter().chain(spares).map(|it| it.len()).sum::<usize>() <= BUDGET);
            }
        }
    }
}
