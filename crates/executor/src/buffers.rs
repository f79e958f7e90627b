//! The memory of a space's queues, which it has only while it works.
//!
//! Between its events they are mostly empty. Kept with the space, their memory would have left the processor's caches by its next.
//! So one set goes from space to space.

use std::collections::VecDeque;

use tidewell_model::HashMap;

/// A larger one is freed.
const MOST_ITEMS: usize = 1_024;

pub trait Buffer: Default {
    fn is_empty(&self) -> bool;
    fn capacity(&self) -> usize;
}

macro_rules! is_a_buffer {
    ($buffer:ident<$($item:ident),+>) => {
        impl<$($item),+> Buffer for $buffer<$($item),+> {
            fn is_empty(&self) -> bool {
                self.is_empty()
            }

            fn capacity(&self) -> usize {
                self.capacity()
            }
        }
    };
}
is_a_buffer!(Vec<T>);
is_a_buffer!(VecDeque<T>);
is_a_buffer!(HashMap<K, V>);

#[derive(Clone, Copy)]
pub enum Trade {
    Borrow,
    GiveBack,
}

impl Trade {
    /// A buffer that holds anything stays with its space.
    #[inline]
    pub fn make<B: Buffer>(self, own: &mut B, spare: &mut B) {
        match self {
            Self::Borrow if own.capacity() == 0 => std::mem::swap(own, spare),
            Self::GiveBack if own.is_empty() && own.capacity() > 0 => {
                let own = std::mem::take(own);
                if own.capacity() <= MOST_ITEMS {
                    *spare = own;
                }
            }
            Self::Borrow | Self::GiveBack => {}
        }
    }
}
