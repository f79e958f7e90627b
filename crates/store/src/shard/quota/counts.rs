//! Counts the rows of spaces, a step in each tick. Spaces take turns, and the counts that listings ask for only trickle.

use tidewell_model::{HashMap, Millis, Name};

use crate::Context;
use crate::rules::{Count, CountFor};
use crate::shard::Shard;
use crate::shard::agenda::Agenda;

const BYTES_PER_TICK: usize = 2 << 20;
/// After its count a space rests for as long as that took, and at least this.
const LEAST_REST: Millis = 1_000;
/// A step of a count that a listing has asked for, and its cost in microseconds.
const BYTES_FOR_LISTINGS: usize = 256 << 10;
const COST_FOR_LISTINGS: u64 = 250;

#[derive(Debug, Default)]
struct Counting {
    /// With its purpose, and the time at which it began.
    under_way: Option<(Count, CountFor, Millis)>,
    /// A count that has begun may have passed the rows that have changed since, so this asks for another.
    next: Option<CountFor>,
    rests_until: Millis,
    has_failed: bool,
}

impl Counting {
    fn purpose(&self) -> Option<CountFor> {
        self.next.max(self.under_way.as_ref().map(|(_, purpose, _)| *purpose))
    }
}

#[derive(Debug, Default)]
pub struct Counts {
    /// Each is on one of the three agendas.
    spaces: HashMap<Name, Counting>,
    for_limits: Agenda,
    for_listings: Agenda,
    resting: Agenda,
}

impl Counts {
    pub fn ask_for(&mut self, space: &Name, mut purpose: CountFor, now: Millis) {
        let tally = self.spaces.entry(space.clone()).or_default();
        let before = tally.purpose();
        if let Some((_, present, _)) = &mut tally.under_way {
            // Whether it is still urgent shows only when this one has ended.
            (*present, purpose) = (purpose.max(*present), purpose.min(CountFor::Room));
        }
        tally.next = tally.next.max(Some(purpose));
        if tally.purpose() != before {
            self.line_up(space, now);
        }
    }

    /// Whether a count that may find the space full is going to end.
    pub fn is_checking(&self, space: &Name) -> bool {
        self.spaces.get(space).is_some_and(|it| it.purpose() == Some(CountFor::Limit) && !it.has_failed)
    }

    pub fn has_failed(&self, space: &Name) -> bool {
        self.spaces.get(space).is_some_and(|it| it.has_failed)
    }

    pub fn any_is_due_by(&self, time: Millis) -> bool {
        self.for_limits.first_due(time).is_some() || self.for_listings.first_due(time).is_some()
    }

    fn line_up(&mut self, space: &Name, now: Millis) {
        let tally = &self.spaces[space];
        let goes_on = tally.under_way.is_some() || self.is_checking(space);
        let (due, purpose) = (if goes_on { now } else { tally.rests_until.max(now) }, tally.purpose());
        self.for_limits.set(space, (purpose > Some(CountFor::Listing)).then_some(due));
        self.for_listings.set(space, (purpose == Some(CountFor::Listing)).then_some(due));
        self.resting.set(space, purpose.is_none().then_some(due));
    }
}

impl Shard {
    pub(in crate::shard) fn count_rows(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        while let Some(space) = self.quota.counts.resting.first_due(now) {
            self.quota.counts.resting.set(&space, None);
            self.quota.counts.spaces.remove(&space);
        }
        if let Some(space) = self.quota.counts.for_limits.first_due(now) {
            self.count_on(context, &space, BYTES_PER_TICK);
        }
        while let Some(space) = self.quota.counts.for_listings.first_due(now)
            && context.admission.may_trickle(now)
        {
            context.admission.on_trickle(now, COST_FOR_LISTINGS);
            self.count_on(context, &space, BYTES_FOR_LISTINGS);
        }
    }

    fn count_on(&mut self, context: &mut Context<'_>, space: &Name, budget: usize) {
        let (now, tally) = (context.now.mono, self.quota.counts.spaces.entry(space.clone()).or_default());
        let (count, purpose, began) = (tally.under_way.take())
            .unwrap_or_else(|| (Count::default(), tally.next.take().unwrap_or(CountFor::Listing), now));
        let stepped = self.chore(context, space, |edit| edit.quota().count(count, budget));
        let tally = self.quota.counts.spaces.entry(space.clone()).or_default();
        match stepped {
            Some(Some(unfinished)) => tally.under_way = Some((unfinished, purpose, began)),
            ended => {
                (tally.rests_until, tally.has_failed) = (now + LEAST_REST.max(now - began), ended.is_none())
            }
        }
        self.quota.counts.line_up(space, now + 1);
        self.end_overdraft_if_room(context, space);
    }
}
