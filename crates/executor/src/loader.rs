//! A space's loads, from the first wish to the answer: each asked once, the most pressing first.
//!
//! Where that order leaves a program out, it has a few places of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::wave::IdRange;
use tidewell_model::{CodeHash, DocId, HashMap, Millis, Name, Seq, backoff};

use crate::cache::{CellIx, JobId};
use crate::party::Party;
use crate::rare::has_a_blank;
use crate::size::capacity_for;

const FIRST_RETRY: Millis = 10;
const MAX_RETRY: Millis = 500;
/// The pauses between as many add up to about 12 s, which outlasts a change of leader.
const RETRIES_OF_A_LONG_OUTAGE: u32 = 30;

/// Something to load, and what for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Want {
    Doc(CellIx),
    Range {
        range: Arc<IdRange>,
        reverse: bool,
        limit: u32,
    },
    Code(CodeHash),
    /// It comes with the page of programs after the one before.
    Config {
        program: Name,
        after: Option<Name>,
    },
    Programs {
        after: Option<Name>,
    },
    Graph {
        after: Option<DocId>,
    },
    Changes {
        after: Seq,
    },
    /// Pending events that the space has not heard of.
    Backlog {
        after: Seq,
    },
    /// A program's next events, of which the space kept only the seqs.
    Events {
        program: Name,
        first: Seq,
        limit: u32,
    },
    OutboxCount,
    Senders,
    LikelyReads,
    Seed(Box<tidewell_model::event::EventId>),
}

/// Older jobs go first, so that a few finish and let go of their documents before all have half.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The whole space waits for it, so no cap holds it back.
    Space,
    /// An event waits for it.
    Blocking(JobId),
    /// A client's read does. These take turns with the events', since either may come in any number.
    Reading(JobId),
    Background(JobId),
}

impl Priority {
    pub const FIRST_BLOCKING: Self = Self::Blocking(JobId(0));
    pub const LAST: Self = Self::Background(JobId(u64::MAX));
}

/// A job's claim on one wake-up. It lapses once the job has been woken by anything else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waiter {
    pub job: JobId,
    pub ticket: u32,
}

pub type Waiters = SmallVec<[Waiter; 1]>;

/// Where a space stood when it sent a load.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    /// The feed's.
    pub seq: Seq,
    pub last_job: JobId,
}

/// The loads of one call.
#[derive(Debug)]
pub struct Batch {
    pub wants: Vec<Want>,
    pub asked: Asked,
    /// How many effects the space had committed by then.
    pub effects_committed: u64,
    pub _under_way: Arc<()>,
    pub large_place: Option<Arc<()>>,
}

/// When an unsent load is due, and its number.
type Place = (Millis, u64);

struct Pending {
    waiters: Waiters,
    priority: Priority,
    party: Party,
    /// `None` while it is in flight.
    place: Option<Place>,
    is_beyond_caps: bool,
    failures: u32,
}

#[derive(Default)]
pub struct Loader {
    pending: HashMap<Want, Pending>,
    /// May hold a load twice, after a rise in its priority.
    queue: BinaryHeap<Reverse<(Priority, u64, Want)>>,
    /// The same for those that are for reads.
    reads: BinaryHeap<Reverse<(Priority, u64, Want)>>,
    last_was_read: bool,
    /// By when they are due: those that the whole space waits for, and the rest.
    retries: [BTreeMap<Place, Want>; 2],
    /// All of the above, once each.
    unsent: BTreeMap<(Party, Place), Want>,
    /// What each has in flight.
    parties: BTreeMap<Party, usize>,
    /// Those that have nothing in flight, and may have something to send.
    unserved: BTreeSet<Party>,
    /// How many of the loads in flight are in their own places.
    beyond_caps: usize,
    next_number: u64,
    /// Sent, and not yet applied.
    pub in_flight: usize,
    /// Those of them that have failed before.
    pub retries_in_flight: usize,
}

has_a_blank!(Loader);

impl Loader {
    /// True if the load is new.
    pub fn request(&mut self, want: Want, priority: Priority, party: Party, waiter: Option<Waiter>) -> bool {
        let Some(pending) = self.pending.get_mut(&want) else {
            let waiters = waiter.into_iter().collect();
            let new = Pending { waiters, priority, party, place: None, is_beyond_caps: false, failures: 0 };
            self.pending.insert(want.clone(), new);
            self.requeue(want);
            return true;
        };
        pending.waiters.extend(waiter);
        if let Some(place) = pending.place
            && self.parties.get(&party) < self.parties.get(&pending.party)
        {
            self.unsent.remove(&(std::mem::replace(&mut pending.party, party), place));
            self.add_unsent(party, place, &want);
        }
        self.promote(want, priority);
        false
    }

    pub fn promote(&mut self, want: Want, priority: Priority) {
        if let Some(pending) = self.pending.get_mut(&want).filter(|pending| priority < pending.priority) {
            pending.priority = priority;
            if pending.place.is_some_and(|(due, _)| due == 0) {
                self.enqueue(want, priority);
            }
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty() || !self.reads.is_empty() || self.next_retry_at().is_some()
    }

    pub fn table_bytes(&self) -> usize {
        (self.queue.capacity() + self.reads.capacity()).max(self.pending.len())
            * size_of::<(Want, Want, Want, Pending)>()
    }

    pub fn shrink(&mut self) {
        self.pending.shrink_to(capacity_for(self.pending.len()));
        self.queue.shrink_to(capacity_for(self.queue.len()));
        self.reads.shrink_to(capacity_for(self.reads.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn is_pending(&self, want: &Want) -> bool {
        self.pending.contains_key(want)
    }

    pub fn has_long_failed(&self, want: &Want) -> bool {
        self.pending[want].failures >= RETRIES_OF_A_LONG_OUTAGE
    }

    pub fn had_waiters(&self, want: &Want) -> bool {
        !self.waiters(want).is_empty()
    }

    pub fn waiters(&self, want: &Want) -> &[Waiter] {
        self.pending.get(want).map_or(&[], |pending| &pending.waiters)
    }

    /// The next load to send. At the cap, only one that the whole space waits for.
    pub fn next(&mut self, is_below_cap: bool) -> Option<Want> {
        loop {
            let is_read = match self.queue.peek().map(|Reverse((priority, ..))| priority) {
                Some(Priority::Space) => false,
                _ if !is_below_cap => return None,
                Some(Priority::Blocking(_)) if self.last_was_read => false,
                _ => !self.reads.is_empty(),
            };
            let Reverse((.., want)) = if is_read { &mut self.reads } else { &mut self.queue }.pop()?;
            if self.pending.get(&want).is_some_and(|pending| matches!(pending.place, Some((0, _)))) {
                self.leave_line(&want);
                self.last_was_read = is_read;
                return Some(want);
            }
        }
    }

    pub fn next_retry_at(&self) -> Option<Millis> {
        self.retries.iter().filter_map(BTreeMap::first_key_value).map(|((at, _), _)| *at).min()
    }

    /// Those that are waiting to be tried again.
    pub fn failing(&self) -> impl Iterator<Item = &Want> {
        self.retries.iter().flat_map(BTreeMap::values)
    }

    /// As [`Self::next`], of the loads whose wait after an outage is over.
    pub fn next_retry(&mut self, now: Millis, is_below_cap: bool) -> Option<Want> {
        let queues = &mut self.retries[..1 + usize::from(is_below_cap)];
        let due = queues.iter_mut().filter_map(BTreeMap::first_entry).find(|entry| entry.key().0 <= now)?;
        let want = due.remove();
        self.leave_line(&want);
        Some(want)
    }

    /// The next load of a program that has fewer than `each` in flight, unless `most` are in such places already.
    pub fn next_beyond_caps(&mut self, now: Millis, each: usize, most: usize) -> Option<Want> {
        let mut from = Unbounded;
        while self.beyond_caps < most {
            let (&(party, (due, _)), want) = self.unsent.range((from, Unbounded)).next()?;
            if due <= now && self.parties.get(&party) < Some(&each) {
                let want = want.clone();
                self.leave_line(&want).is_beyond_caps = true;
                return Some(want);
            }
            from = Excluded((party, (Millis::MAX, u64::MAX)));
        }
        None
    }

    /// The next load of a program that has none in flight.
    pub fn next_of_an_unserved(&mut self, now: Millis) -> Option<Want> {
        let mut from = Unbounded;
        loop {
            let party = *self.unserved.range((from, Unbounded)).next()?;
            match self.unsent.range((party, (0, 0))..).next().filter(|((owner, _), _)| *owner == party) {
                Some((&(_, (due, _)), want)) if due <= now => {
                    let want = want.clone();
                    self.leave_line(&want).is_beyond_caps = true;
                    return Some(want);
                }
                Some(_) => from = Excluded(party),
                None => _ = self.unserved.remove(&party),
            }
        }
    }

    pub fn on_sent(&mut self, want: &Want) {
        let pending = &self.pending[want];
        self.in_flight += 1;
        self.retries_in_flight += usize::from(pending.failures > 0);
        self.beyond_caps += usize::from(pending.is_beyond_caps);
        *self.parties.entry(pending.party).or_default() += 1;
        self.unserved.remove(&pending.party);
    }

    pub fn on_landed(&mut self, want: &Want) {
        let pending = self.pending.get_mut(want).expect("a load that was sent is pending");
        self.in_flight -= 1;
        self.retries_in_flight -= usize::from(pending.failures > 0);
        self.beyond_caps -= usize::from(std::mem::take(&mut pending.is_beyond_caps));
        match self.parties.get_mut(&pending.party) {
            Some(in_flight @ 2..) => *in_flight -= 1,
            _ => {
                self.parties.remove(&pending.party);
                self.unserved.extend((!self.unsent.is_empty()).then_some(pending.party));
            }
        }
    }

    /// Puts back a load that did not fit its batch's reply.
    pub fn requeue(&mut self, want: Want) {
        let (priority, _) = self.join_line(&want, 0);
        self.enqueue(want, priority);
    }

    /// Tries again after an outage, for as long as it lasts.
    pub fn retry(&mut self, want: Want, now: Millis) {
        let pending = self.pending.get_mut(&want).expect("a load that was sent is pending");
        let at = now + backoff(FIRST_RETRY, MAX_RETRY, pending.failures);
        pending.failures += 1;
        let (priority, place) = self.join_line(&want, at);
        self.retries[usize::from(priority != Priority::Space)].insert(place, want);
    }

    pub fn finish(&mut self, want: &Want) -> Waiters {
        self.pending.remove(want).expect("a load ends once").waiters
    }

    fn join_line(&mut self, want: &Want, due: Millis) -> (Priority, Place) {
        self.next_number += 1;
        let (pending, place) = (self.pending.get_mut(want).expect("it is pending"), (due, self.next_number));
        pending.place = Some(place);
        let (party, priority) = (pending.party, pending.priority);
        self.add_unsent(party, place, want);
        (priority, place)
    }

    fn add_unsent(&mut self, party: Party, place: Place, want: &Want) {
        self.unsent.insert((party, place), want.clone());
        if !self.parties.contains_key(&party) {
            self.unserved.insert(party);
        }
    }

    fn leave_line(&mut self, want: &Want) -> &mut Pending {
        let pending = self.pending.get_mut(want).expect("it is pending");
        let place = pending.place.take().expect("it is unsent");
        self.unsent.remove(&(pending.party, place));
        self.retries.iter_mut().for_each(|retries| _ = retries.remove(&place));
        pending
    }

    fn enqueue(&mut self, want: Want, priority: Priority) {
        self.next_number += 1;
        let queue = if matches!(priority, Priority::Reading(_)) { &mut self.reads } else { &mut self.queue };
        queue.push(Reverse((priority, self.next_number, want)));
    }
}
