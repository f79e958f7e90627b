//! Finding the effects that a restore has lost.
//!
//! A target whose snapshot is older than its source's lacks effects that the source has deleted. The next row between
//! the two shows that, but there may never be one. So in each era, every space that has sent effects sends one more row.
//! A plain reboot of all stores begins an era too, and there may be millions of pairs, so these rows only trickle.

use tidewell_model::Name;
use tidewell_model::era::Era;

use crate::Context;
use crate::shard::Shard;

/// In microseconds. A step may wake a space and its targets, and each inquiry reads and writes rows at both ends.
const STEP_COST: u64 = 800;

#[derive(Debug)]
pub(in crate::shard) struct Inquiry {
    pub space: Name,
    /// The last in which the space has asked all its targets.
    pub era: Era,
    /// The last target that this leader has looked at.
    pub after: Option<Name>,
}

impl Shard {
    /// The next leader repeats what fails.
    pub(in crate::shard) fn inquire(&mut self, context: &mut Context<'_>) {
        let era = Era::of(context.route.generation);
        while context.admission.may_trickle(context.now.mono) {
            let Some(inquiry) = std::iter::from_fn(|| self.chores.inquiries.pop()).find(|it| it.era != era)
            else {
                return self.chores.inquiries.shrink_to_fit();
            };
            self.trim(context, &inquiry.space);
            let after = self.chore(context, &inquiry.space, |edit| {
                edit.quota().waive();
                edit.life().inquire(inquiry.after.as_ref())
            });
            context.admission.on_trickle(context.now.mono, STEP_COST);
            self.chores
                .inquiries
                .extend(after.flatten().map(|after| Inquiry { after: Some(after), ..inquiry }));
        }
    }
}
