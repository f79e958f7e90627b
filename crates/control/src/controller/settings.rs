//! The cluster's settings, which the controller stores and spreads but does not read.

use std::sync::Arc;

use tidewell_model::ApiError;
use tidewell_model::cluster::Answer;
use tidewell_model::settings::Settings;
use tidewell_model::storage::Txn;

use super::Controller;
use crate::atlas::Entry;

impl Controller {
    /// A proposal counts only if it was made from the present revision, so a repeat of it changes nothing.
    pub(super) fn settle(
        &mut self,
        txn: &mut dyn Txn,
        proposal: Option<Settings>,
    ) -> Result<Answer, ApiError> {
        if let Some(proposal) = proposal.filter(|it| it.revision == self.atlas.settings().revision) {
            proposal.check_size()?;
            self.store_settings(txn, proposal);
        }
        Ok(Answer::Settings(self.atlas.settings()))
    }

    /// For the driver, which alone can tell what the settings hold. `amend` sees each revision once.
    pub fn amend_settings(&mut self, txn: &mut dyn Txn, amend: impl FnOnce(&mut Settings)) {
        let present = self.atlas.settings();
        if std::mem::replace(&mut self.amended_revision, present.revision) != present.revision {
            let mut amended = Settings::clone(&present);
            amend(&mut amended);
            if amended != *present {
                self.store_settings(txn, amended);
            }
        }
    }

    /// A shard may have logged a revision that the control group has lost since, and that may have been the first.
    pub(super) fn renew_settings(&mut self, txn: &mut dyn Txn) {
        self.store_settings(txn, Arc::unwrap_or_clone(self.atlas.settings()));
    }

    fn store_settings(&mut self, txn: &mut dyn Txn, settings: Settings) {
        self.store(txn, Entry::Settings(Arc::new(settings.at_revision(self.next_version))));
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::NodeId;
    use tidewell_model::cluster::MapChange;
    use tidewell_model::era::Era;
    use tidewell_model::storage::MemoryTables;

    use super::*;
    use crate::{Census, Policy};

    #[test]
    fn a_new_era_outdoes_the_first_settings_of_a_lost_history() {
        let open = |tables: &mut MemoryTables, term, census| {
            Controller::open(0, tables, term, &MapChange::default(), census, Policy::default())
                .unwrap()
                .unwrap()
        };
        let mut tables = MemoryTables::default();
        let mut controller = open(&mut tables, 3, None);
        controller.store(&mut tables, Entry::Control(vec![NodeId(1)]));
        let (copies, fences, control) = Default::default();
        let census = Census { map: controller.atlas.news_for(0).unwrap(), copies, fences, control };

        controller.settle(&mut tables.clone(), Some(Settings::default())).unwrap();
        let lost = controller.atlas.settings().revision;
        let later = open(&mut tables, Era::after(3).start(), Some(&census)).atlas.settings().revision;
        assert!(0 < lost && lost < later);
    }
}
