//! How much memory a node's watches may take. Those of queries have as much again.

const LEAST_BYTES: usize = 512 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub of_all: usize,
    pub of_space: usize,
}

impl Bounds {
    /// For a node with this `--memory`.
    pub fn beside(memory_bytes: usize) -> Self {
        let of_all = LEAST_BYTES.max(memory_bytes / 2);
        Self { of_all, of_space: of_all / 4 }
    }

    /// New watchers are refused from the bounds on, so that those who are there can still grow by this much.
    pub fn bytes_left(self, of_space: usize, of_all: usize) -> usize {
        let left = |used: usize, bound: usize| (bound + bound / 4).saturating_sub(used);
        left(of_space, self.of_space).min(left(of_all, self.of_all))
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self::beside(0)
    }
}
