//! Counts the rows of spaces, a step in each tick. Spaces take turns, and what the limit needs goes before what listings do.

use std::collections::VecDeque;

use tidewell_model::request::Request;
use tidewell_model::{HashMap, Millis, Name};

use crate::Context;
use crate::context::Asker;
use crate::rules::{Count, CountFor};
use crate::shard::Shard;
use crate::shard::agenda::Agenda;

const BYTES_PER_TICK: usize = 2 << 20;
/// After its count a space rests for as long as that took, and at least this.
const LEAST_REST: Millis = 1_000;
/// Listings get one step in this while.
const LISTINGS_PACE: Millis = 30;
/// How long a listing waits for a count. It then shows what has been counted.
const LISTINGS_PATIENCE: Millis = 3_000;
const MOST_WAITING_LISTINGS: usize = 1_000;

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
    next_listing_at: Millis,
    /// The requests for figures that wait for a count, each with its deadline, oldest first.
    listings: VecDeque<(Millis, Name, Asker)>,
    /// Those are being answered, and wait no longer.
    is_releasing: bool,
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

    /// Says whether a request for the space's figures now waits for its count.
    pub fn keep_waiting(&mut self, space: &Name, asker: Asker, now: Millis) -> bool {
        let is_coming = self.spaces.get(space).is_some_and(|it| it.purpose().is_some() && !it.has_failed);
        let waits = is_coming && !self.is_releasing && self.listings.len() < MOST_WAITING_LISTINGS;
        self.listings.extend(waits.then(|| (now + LISTINGS_PATIENCE, space.clone(), asker)));
        waits
    }

    /// The bytes that the space's count has come across, if one is under way.
    pub fn found_in(&self, space: &Name) -> u64 {
        self.spaces
            .get(space)
            .and_then(|it| it.under_way.as_ref())
            .map_or(0, |(count, ..)| count.found.counted)
    }

    /// Whether a count that may find the space full is going to end.
    pub fn is_checking(&self, space: &Name) -> bool {
        self.spaces.get(space).is_some_and(|it| it.purpose() == Some(CountFor::Limit) && !it.has_failed)
    }

    pub fn has_failed(&self, space: &Name) -> bool {
        self.spaces.get(space).is_some_and(|it| it.has_failed)
    }

    pub fn any_is_due_by(&self, time: Millis) -> bool {
        self.for_limits.first_due(time).is_some() || !self.listings.is_empty()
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
            self.count_on(context, &space);
        }
        if now >= self.quota.counts.next_listing_at
            && let Some(space) = self.quota.counts.for_listings.first_due(now)
        {
            self.quota.counts.next_listing_at = now + LISTINGS_PACE;
            self.count_on(context, &space);
        }
        self.answer_listings(context, |deadline, _| deadline <= now);
    }

    fn answer_listings(&mut self, context: &mut Context<'_>, is_due: impl Fn(Millis, &Name) -> bool) {
        let waiting = std::mem::take(&mut self.quota.counts.listings);
        let (due, rest): (VecDeque<_>, _) = waiting.into_iter().partition(|it| is_due(it.0, &it.1));
        (self.quota.counts.listings, self.quota.counts.is_releasing) = (rest, true);
        for (_, space, asker) in due {
            self.call(context, asker, &space, Request::Figures, None);
        }
        self.quota.counts.is_releasing = false;
    }

    fn count_on(&mut self, context: &mut Context<'_>, space: &Name) {
        let (now, tally) = (context.now.mono, self.quota.counts.spaces.entry(space.clone()).or_default());
        let (count, purpose, began) = (tally.under_way.take())
            .unwrap_or_else(|| (Count::default(), tally.next.take().unwrap_or(CountFor::Listing), now));
        let stepped = self.chore(context, space, |edit| edit.quota().count(count, BYTES_PER_TICK));
        let has_ended = !matches!(stepped, Some(Some(_)));
        let tally = self.quota.counts.spaces.entry(space.clone()).or_default();
        match stepped {
            Some(Some(unfinished)) => tally.under_way = Some((unfinished, purpose, began)),
            ended => {
                (tally.rests_until, tally.has_failed) = (now + LEAST_REST.max(now - began), ended.is_none())
            }
        }
        self.quota.counts.line_up(space, now + 1);
        self.end_overdraft_if_room(context, space);
        if has_ended {
            self.answer_listings(context, |_, listed| listed == space);
        }
    }
}
