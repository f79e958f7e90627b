//! Under which releases a space has got the failures that it lists, so that a rollback changes no release's count.

use tidewell_model::release::KEPT_RELEASES;

use crate::format::releases::{Adoption, EARLIER_FAILURES, Stint};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

impl Edit<'_, part::Programs> {
    /// The space leaves this release.
    pub(super) fn end_stint(&mut self, Adoption { prefix, number, .. }: &Adoption) -> Result<()> {
        let trouble = self.header.cold.trouble;
        if trouble.listed_failures == 0 {
            return Ok(());
        }
        let mut stints = absent_if_malformed(self.get(&EARLIER_FAILURES, &()))?.unwrap_or_default();
        let listed @ 1.. = stints.later_among(trouble.listed_failures) else { return Ok(()) };
        let all = &mut stints.0;
        all.push(Stint {
            prefix: prefix.clone(),
            number: *number,
            last_failure: trouble.last_failure,
            listed,
        });
        if all.len() as u64 > KEPT_RELEASES {
            let oldest = all.remove(0);
            (all[0].number, all[0].listed) = (0, all[0].listed + oldest.listed);
        }
        self.put(&EARLIER_FAILURES, &(), &stints);
        Ok(())
    }

    /// The failure with this number is no longer listed. A count that cannot be read must not keep it there.
    pub(in crate::rules) fn uncount_failure(&mut self, number: u64) {
        let Ok(Some(mut stints)) = self.get(&EARLIER_FAILURES, &()) else { return };
        let Some(stint) = stints.0.iter_mut().find(|it| number <= it.last_failure) else { return };
        stint.listed = stint.listed.saturating_sub(1);
        stints.0.retain(|it| it.listed > 0);
        self.write(&EARLIER_FAILURES, &(), Some(&stints).filter(|it| !it.0.is_empty()));
    }
}
