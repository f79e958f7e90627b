//! Whether this store's own link is choked.
//!
//! Its queues and its cores are then idle, and only the round trips show it: those to several stores are long, and none of
//! these is busy, or has the same trouble. See `journal/choked-links.md`.

use std::collections::BTreeMap;

use tidewell_model::succession::LeadCapacity;
use tidewell_model::{Millis, NodeId};

/// Longer than an answer waits for company.
pub const LATE: Millis = 400;
/// A thread that is so late, at either end, may be the cause.
const BUSY: Millis = 100;
const CHOKED_AFTER: Millis = 1_000;
/// One reading stands for no more.
const LONGEST_READING: Millis = 250;
/// A link that leads nothing may seem sound. So it is spared for this long, and twice as long after each relapse.
const FIRST_RESPITE: Millis = 60_000;
const MOST_DOUBLINGS: u32 = 4;
const RELAPSE_WITHIN: Millis = 600_000;

/// What a store knows at one moment.
pub struct Reading<'a> {
    /// The stores that answer it [`LATE`].
    pub late: &'a [NodeId],
    /// How late its own threads are.
    pub delay: Millis,
    /// An import fills any link, so only events and small calls count as harmed.
    pub serves: bool,
    pub leads: bool,
}

#[derive(Default)]
pub struct Link {
    now: Millis,
    late_for: Millis,
    spared_until: Option<Millis>,
    relapses: u32,
    led: bool,
}

impl Link {
    /// Says whether it is choked. `rooms` has what other stores have lately said of themselves.
    pub fn observe(&mut self, now: Millis, it: &Reading, rooms: &BTreeMap<NodeId, LeadCapacity>) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.now, now)).min(LONGEST_READING);
        self.late_for = match it.late.len() >= 2 && it.delay < BUSY {
            true => CHOKED_AFTER.min(self.late_for + elapsed),
            false => self.late_for.saturating_sub(2 * elapsed.max(1)),
        };
        let is_well = |node| rooms.get(node).is_some_and(|room| room.delay < BUSY && !room.is_wary);
        // Their answers may still be on the way when they give up on it.
        let is_deposed = std::mem::replace(&mut self.led, it.leads) && !it.leads;
        let is_choked = self.late_for == CHOKED_AFTER
            && (is_deposed || (it.serves || self.is_spared()) && it.late.iter().all(is_well));
        if is_choked {
            self.relapses = match self.spared_until {
                Some(until) if now < until => self.relapses,
                Some(until) if now < until + RELAPSE_WITHIN => MOST_DOUBLINGS.min(self.relapses + 1),
                _ => 0,
            };
            self.spared_until = Some(now + (FIRST_RESPITE << self.relapses));
        }
        is_choked
    }

    /// It may be choked, as the others' rooms would tell.
    pub fn is_suspect(&self) -> bool {
        self.late_for > 0
    }

    /// It has lately been choked, and is to lead nothing.
    pub fn is_spared(&self) -> bool {
        self.spared_until.is_some_and(|until| self.now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH: [NodeId; 2] = [NodeId(1), NodeId(2)];
    const CHOKED: Reading = Reading { late: &BOTH, delay: 0, serves: true, leads: true };

    /// The first of the others is well. Returns when the link first counted as choked.
    fn run(
        link: &mut Link,
        length: Millis,
        reading: &Reading,
        second: Option<LeadCapacity>,
    ) -> Option<Millis> {
        let rooms = BOTH.into_iter().zip([LeadCapacity::default()].into_iter().chain(second)).collect();
        let start = link.now;
        (100..=length).step_by(100).filter(|time| link.observe(start + time, reading, &rooms)).min()
    }

    #[test]
    fn a_link_is_blamed_only_if_events_wait_and_nothing_else_explains_that() {
        let (well, blamed) =
            (LeadCapacity::default(), |it, second| run(&mut Link::default(), 9_000, it, second));
        assert_eq!(blamed(&CHOKED, Some(well)), Some(1_000));
        for second in
            [None, Some(LeadCapacity { delay: 300, ..well }), Some(LeadCapacity { is_wary: true, ..well })]
        {
            assert_eq!(blamed(&CHOKED, second), None);
        }
        let others = [
            Reading { late: &BOTH[..1], ..CHOKED },
            Reading { delay: 300, ..CHOKED },
            Reading { serves: false, ..CHOKED },
        ];
        assert!(others.iter().all(|it| run(&mut Link::default(), 9_000, it, Some(well)).is_none()));
    }

    #[test]
    fn a_store_that_loses_all_its_shards_meanwhile_needs_no_answer() {
        let link = &mut Link::default();
        assert_eq!(run(link, 3_000, &CHOKED, None), None);
        assert_eq!(run(link, 3_000, &Reading { leads: false, ..CHOKED }, None), Some(100));
    }

    #[test]
    fn a_link_that_chokes_again_is_spared_for_longer() {
        let (link, well) = (&mut Link::default(), Some(LeadCapacity::default()));
        for respite in [60_000, 120_000, 240_000] {
            run(link, 5_000, &CHOKED, well);
            run(link, respite - 100, &Reading { late: &[], ..CHOKED }, well);
            assert!(link.is_spared());
            run(link, 100, &Reading { late: &[], ..CHOKED }, well);
            assert!(!link.is_spared());
        }
    }
}
