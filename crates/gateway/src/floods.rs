//! Refuses most of a flood where it arrives, at a fraction of what the leader's refusal costs.
//!
//! The leader alone decides how much a space gets. While it refuses most of a space's posts, this node passes on twice as many
//! as it has lately taken, and a few more. So the leader never runs short, and what it takes grows by half with each round trip.
//! Like the leader, it keeps a space's repeats apart from its new posts, and gives each more room the longer it has been refused.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tidewell_model::seniority::{RequestTag, Seniority};
use tidewell_model::{HashMap, Millis, Name};

/// Counts fade over this time.
const SPAN: Millis = 1_000;
/// Fewer refusals in it cost little, and are all left to the leaders.
const FEW_REFUSALS: f32 = 300.0;
const SPARE_POSTS: f32 = 2.0;
const MOST_SPACES: usize = 50_000;

#[derive(Clone, Copy, Default)]
struct Counts {
    at: Millis,
    /// A leaky bucket, so that what is passed on is spread evenly.
    passed_on: f32,
    taken: f32,
    refused: f32,
}

impl Counts {
    /// For those that are under way.
    fn depth(&self) -> f32 {
        1.0 + self.taken / 10.0
    }

    fn at(&mut self, now: Millis) -> &mut Self {
        if now > self.at {
            let kept = (-((now - self.at) as f32) / SPAN as f32).exp();
            let [taken, refused] = [self.taken, self.refused].map(|it| kept * it);
            let passed_on = (self.passed_on - (1.0 - kept) * (self.taken / 2.0 + SPARE_POSTS)).max(0.0);
            *self = Self { at: now, passed_on, taken, refused };
        }
        self
    }
}

#[derive(Default)]
struct Tally {
    all: Counts,
    /// Of new posts and of repeats, from each space's first refusal.
    spaces: HashMap<Name, [Counts; 2]>,
    sweep_at: Millis,
    seniority: Seniority,
}

impl Tally {
    fn counts(&mut self, now: Millis, space: &Name, ticket: RequestTag) -> Option<&mut Counts> {
        let is_repeat = self.seniority.age_of_repeat(ticket, now).is_some();
        Some(self.spaces.get_mut(space)?[usize::from(is_repeat)].at(now))
    }
}

#[derive(Default)]
pub struct Floods {
    /// After this, posts take no lock.
    last_until: AtomicU64,
    tally: Mutex<Tally>,
}

impl Floods {
    /// Reads no clock on a node that has never had one.
    pub fn now_if_any(&self, clock: impl FnOnce() -> Millis) -> Option<Millis> {
        let until = self.last_until.load(Relaxed);
        (until > 0).then(clock).filter(|&now| now < until)
    }

    /// If so, the post must be refused.
    pub fn bars(&self, now: Millis, space: &Name, ticket: RequestTag) -> bool {
        let tally = &mut *self.tally.lock();
        let (refused, advantage) = (tally.all.at(now).refused, tally.seniority.advantage(ticket, now));
        let Some(own) = tally.counts(now, space, ticket) else { return false };
        let is_barred = refused > FEW_REFUSALS
            && own.refused > own.taken + SPARE_POSTS
            && own.passed_on > own.depth() * advantage;
        if is_barred {
            own.refused += 1.0;
            tally.all.refused += 1.0;
            tally.seniority.on_refusal(ticket, now);
        }
        is_barred
    }

    /// Gives the age of a repeat, which the leader may never have seen.
    pub fn on_passed_on(&self, now: Millis, space: &Name, ticket: RequestTag) -> Option<Millis> {
        let tally = &mut *self.tally.lock();
        let advantage = tally.seniority.advantage(ticket, now);
        if let Some(own) = tally.counts(now, space, ticket) {
            // What went before the flood was known is no debt.
            own.passed_on = own.passed_on.min(own.depth() * advantage) + 1.0;
        }
        tally.seniority.age_of_repeat(ticket, now)
    }

    pub fn on_taken(&self, now: Millis, space: &Name, ticket: RequestTag) {
        if let Some(own) = self.tally.lock().counts(now, space, ticket) {
            (own.taken, own.passed_on) = (own.taken + 1.0, own.passed_on - 1.5);
        }
    }

    /// After any answer of the leader's. A post that its lane has taken may yet find no room in its space.
    pub fn on_verdict(&self, now: Millis, ticket: RequestTag, will_be_repeated: bool) {
        let seniority = &mut self.tally.lock().seniority;
        if will_be_repeated { seniority.on_refusal(ticket, now) } else { seniority.on_success(ticket) }
    }

    pub fn on_refused(&self, now: Millis, space: &Name, ticket: RequestTag) {
        self.last_until.store(now + SPAN, Relaxed);
        let tally = &mut *self.tally.lock();
        let Tally { all, spaces, sweep_at, .. } = tally;
        if now >= *sweep_at {
            *sweep_at = now + SPAN;
            spaces.retain(|_, own| own.iter_mut().any(|it| it.at(now).refused > 0.1));
            spaces.shrink_to(2 * spaces.len());
        }
        all.at(now).refused += 1.0;
        if spaces.len() < MOST_SPACES {
            spaces.entry(space.clone()).or_default();
        }
        tally.counts(now, space, ticket).into_iter().for_each(|own| own.refused += 1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ticket(number: u64) -> RequestTag {
        RequestTag::new(number, "user", None)
    }

    #[test]
    fn the_oldest_repeat_is_passed_on_however_often_others_ask_and_they_are_still_thinned_out() {
        // The others never repeat, or repeat ten times a second for 10 s.
        let others: [fn(u64, u64) -> u64; 2] =
            [|now, n| 10 * now + n, |now, n| (now + 100 * (now % 100)) / 10_000 * 1_000 + now % 100 * 10 + n];
        for key_of in others {
            let (floods, space) = (Floods::default(), Name::new("a").unwrap());
            let reaches_leader = |now, ticket| {
                let is_barred = floods.bars(now, &space, ticket);
                if !is_barred {
                    floods.on_passed_on(now, &space, ticket);
                    floods.on_refused(now, &space, ticket);
                    floods.on_verdict(now, ticket, true);
                }
                !is_barred
            };
            let (mut of_others, mut tries) = (0, Vec::new());
            for now in 0..60_000 {
                of_others += (0..10).filter(|&n| reaches_leader(now, ticket(key_of(now, n)))).count();
                if now >= 10_000 && now % 5_000 == 0 {
                    tries.push(reaches_leader(now, ticket(u64::MAX)));
                }
            }
            assert!(!tries[0] && tries[5..] == [true; 5] && of_others < 600, "{tries:?}, {of_others}");
        }
    }

    /// For each second, how many posts reach a leader that takes one in each `gap(now)`, and how many it takes.
    fn play(every: usize, gap: impl Fn(Millis) -> Millis) -> [(usize, usize); 8] {
        let (floods, space) = (Floods::default(), Name::new("a").unwrap());
        let (mut seconds, mut free_at) = ([(0, 0); 8], 0);
        for now in (0..8_000).step_by(every).filter(|&now| !floods.bars(now, &space, ticket(now))) {
            assert!(!floods.bars(now, &Name::new("b").unwrap(), ticket(now)));
            floods.on_passed_on(now, &space, ticket(now));
            let second = &mut seconds[now as usize / 1_000];
            second.0 += 1;
            // A post may wait there for 50 ms.
            if free_at > now + 50 {
                floods.on_refused(now, &space, ticket(now));
            } else {
                (free_at, second.1) = (free_at.max(now) + gap(now), second.1 + 1);
                floods.on_taken(now, &space, ticket(now));
            }
        }
        seconds
    }

    #[test]
    fn a_flood_is_thinned_out_but_gets_all_that_its_leader_takes_and_soon_all_again() {
        let seconds = play(1, |now| if now < 6_000 { 20 } else { 0 });
        assert!(seconds[3..6].iter().all(|&(reached, taken)| reached < 120 && taken >= 49), "{seconds:?}");
        assert!(seconds[6].1 > 900 && seconds[7].1 == 1_000, "{seconds:?}");
    }

    #[test]
    fn a_flood_of_repeats_bars_no_new_post_and_the_leader_is_told_their_ages() {
        let (floods, space) = (Floods::default(), Name::new("a").unwrap());
        let keyed = |number: u64| RequestTag::new(0, "user", Some(&number.to_string()));
        (0..1_000).for_each(|number| floods.on_verdict(0, keyed(number), true));
        let mut passed_on = 0;
        for now in 1..5_000 {
            let (repeat, new) = (keyed(now % 1_000), keyed(1_000 + now));
            if !floods.bars(now, &space, repeat) {
                assert_eq!(floods.on_passed_on(now, &space, repeat), Some(now));
                floods.on_refused(now, &space, repeat);
                passed_on += 1;
            }
            if now % 10 == 0 {
                assert!(!floods.bars(now, &space, new) && floods.on_passed_on(now, &space, new).is_none());
                floods.on_taken(now, &space, new);
            }
        }
        assert!(passed_on < 500, "{passed_on}");
    }

    #[test]
    fn a_few_refusals_are_all_left_to_the_leader() {
        assert!(play(5, |_| 100).iter().all(|&(reached, _)| reached == 200));
    }
}
