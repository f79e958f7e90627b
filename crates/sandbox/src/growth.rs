//! Lets one of a runner's runs at a time grow large, in the order in which they asked.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crate::mailbox::{Mailbox, Size};

/// A run loses its turn, or its place in line, if the executor leaves it paused for this long.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Turns {
    /// Its memory is not counted with the paused runs', so that it keeps no small run from starting.
    /// It gives up its turn when it blocks.
    large: Option<Place>,
    line: VecDeque<Place>,
}

struct Place {
    run: Weak<Mailbox>,
    last_seen: Instant,
}

impl Place {
    fn is_of(&self, run: &Arc<Mailbox>) -> bool {
        self.run.as_ptr() == Arc::as_ptr(run)
    }

    fn is_kept(&self, size: Size, now: Instant) -> bool {
        now - self.last_seen < PATIENCE && self.run.upgrade().is_some_and(|run| run.lock().size == size)
    }
}

impl Turns {
    /// Returns false while the run has to wait.
    pub fn may_go_on(&mut self, run: &Arc<Mailbox>, now: Instant) -> bool {
        let size = run.lock().size;
        if size == Size::Small || size == Size::MayGrow && self.large.as_ref().is_some_and(|it| it.is_of(run))
        {
            return true;
        }
        run.lock().size = Size::WaitingToGrow;
        match self.line.iter_mut().find(|place| place.is_of(run)) {
            Some(place) => place.last_seen = now,
            None => self.line.push_back(Place { run: Arc::downgrade(run), last_seen: now }),
        }
        while self.line.pop_front_if(|first| !first.is_kept(Size::WaitingToGrow, now)).is_some() {}
        if self.large.as_ref().is_some_and(|it| it.is_kept(Size::MayGrow, now)) {
            return false;
        }
        let Some(place) = self.line.pop_front_if(|first| first.is_of(run)) else { return false };
        self.large = Some(place);
        run.lock().size = Size::MayGrow;
        true
    }

    /// Its own slice is no pause, however long the thread was off its core.
    pub fn note_slice(&mut self, run: &Arc<Mailbox>, end: Instant) {
        self.large.iter_mut().filter(|it| it.is_of(run)).for_each(|it| it.last_seen = end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asking() -> Arc<Mailbox> {
        let run = Arc::new(Mailbox::default());
        run.lock().size = Size::WaitingToGrow;
        run
    }

    #[test]
    fn a_run_that_waits_to_grow_goes_before_those_that_ask_later() {
        let (mut turns, now) = (Turns::default(), Instant::now());
        let [first, second, third, fourth] = [(); 4].map(|()| asking());
        assert_eq!([&first, &second].map(|run| turns.may_go_on(run, now)), [true, false]);
        drop(first);
        assert_eq!([&third, &second, &third].map(|run| turns.may_go_on(run, now)), [false, true, false]);
        drop(second);
        // The third is no longer resumed, and must not hold the line up for good.
        assert_eq!([now, now + PATIENCE].map(|at| turns.may_go_on(&fourth, at)), [false, true]);
    }
}
