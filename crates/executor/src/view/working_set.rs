//! Names what a space uses, for the node that is to run it next.

use tidewell_model::CodeHash;
use tidewell_model::succession::WorkingSet;

use super::View;

impl View {
    /// The cells that were needed first are most likely the ones that are needed often.
    pub fn describe(&self, set: &mut WorkingSet, most_docs: usize, mut wants: impl FnMut(&CodeHash) -> bool) {
        set.codes = self.programs.values().map(|program| program.code).filter(|it| wants(it)).collect();
        set.codes.sort_unstable();
        let used = self.cache.cells().take(8 * most_docs).filter(|it| it.recent && it.visible().is_some());
        set.docs = used.take(most_docs).map(|cell| cell.id.clone()).collect();
    }
}
