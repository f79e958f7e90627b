//! Bounds the number of pieces of machine code in a process. However small, each takes some of its memory mappings.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_model::CodeHash;

use super::Compiled;
use crate::Shared;

/// With their modules, oldest first.
#[derive(Default)]
pub struct Pieces(Mutex<Vec<(CodeHash, Weak<Compiled>)>>);

impl Pieces {
    /// Returns whether there is room for another. If need be, the modules of the oldest quarter leave the cache. Those
    /// that are still in use come back, and are compiled anew.
    pub fn make_room(&self, shared: &Shared) -> bool {
        let most = shared.config.pieces_of_code;
        if self.count() >= most {
            self.0.lock().iter().take(most.div_ceil(4)).for_each(|(hash, _)| shared.modules.forget(hash));
            shared.drop_spare_machines();
        }
        self.count() < most
    }

    pub fn add(&self, module: CodeHash, piece: &Arc<Compiled>) {
        self.0.lock().push((module, Arc::downgrade(piece)));
    }

    /// Of those that an image or a machine still holds.
    fn count(&self) -> usize {
        let mut pieces = self.0.lock();
        pieces.retain(|(_, piece)| piece.strong_count() > 0);
        pieces.len()
    }
}
