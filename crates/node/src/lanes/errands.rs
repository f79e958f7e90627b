//! The threads that do the executors' errands, so that indexes are built, and watched queries and cold handlers run, on all cores, and hold up no lane.
//! Each of the three kinds has a pool of its own.
//!
//! The next errand is of the space that has the fewest running. No space gets the last thread, so slow functions
//! do not keep other spaces' builds waiting. Scouts may take all, since they give up a slow run.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use tidewell_executor::Errand;
use tidewell_model::Name;
use tidewell_sandbox::Sandbox;

use super::inbox::{Input, Lanes};
use crate::cores::lane::LaneInput;
use crate::store::if_quick;

/// About a third of another thread's share of a core.
const SCOUTS_NICENESS: i32 = 5;

#[derive(Default)]
struct Queue {
    /// Each with its lane.
    waiting: VecDeque<(usize, Errand)>,
    /// The space of each that is running.
    running: Vec<Name>,
}

pub(super) struct Errands {
    long: Arc<Pool>,
    short: Arc<Pool>,
    scouts: Arc<Pool>,
}

struct Pool {
    queue: Mutex<Queue>,
    wanted: Condvar,
    most_for_a_space: usize,
}

impl Errands {
    pub fn start(lanes: &Arc<Lanes>, sandbox: &Sandbox) -> std::io::Result<Arc<Self>> {
        let count = lanes.count().max(2);
        let pool = |name, most_for_a_space, niceness| {
            Pool::start(name, (count, most_for_a_space), niceness, lanes, sandbox)
        };
        Ok(Arc::new(Self {
            long: pool("errands", count - 1, 0)?,
            short: pool("queries", count - 1, 0)?,
            scouts: pool("scouts", count, SCOUTS_NICENESS)?,
        }))
    }

    pub fn add(&self, lane: usize, errand: Errand) {
        let pool = match (errand.is_of_scouts(), errand.is_short()) {
            (true, _) => &self.scouts,
            (false, true) => &self.short,
            (false, false) => &self.long,
        };
        pool.queue.lock().waiting.push_back((lane, errand));
        pool.wanted.notify_one();
    }
}

impl Pool {
    fn start(
        name: &str,
        (count, most_for_a_space): (usize, usize),
        niceness: i32,
        lanes: &Arc<Lanes>,
        sandbox: &Sandbox,
    ) -> std::io::Result<Arc<Self>> {
        let errands = Arc::new(Self { queue: Mutex::default(), wanted: Condvar::new(), most_for_a_space });
        for _ in 0..count {
            let (errands, lanes, sandbox) = (errands.clone(), lanes.clone(), sandbox.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                rustix::process::nice(niceness).ok();
                let (mut runner, if_quick, mut last) = (sandbox.runner(), if_quick(), None);
                loop {
                    let (lane, errand) = errands.next(last);
                    last = Some(errand.space().clone());
                    let done = LaneInput::Errand(errand.run(&mut runner, &if_quick).into());
                    lanes.threads[lane].inbox.put(Input::Other(done.into()));
                }
            })?;
        }
        Ok(errands)
    }

    /// `last` is the space of the errand that the thread has just done.
    fn next(&self, last: Option<Name>) -> (usize, Errand) {
        let mut queue = self.queue.lock();
        if let Some(at) = queue.running.iter().position(|space| Some(space) == last.as_ref()) {
            queue.running.swap_remove(at);
        }
        loop {
            let running =
                |(_, errand): &(_, Errand)| queue.running.iter().filter(|it| *it == errand.space()).count();
            let first = queue.waiting.iter().map(running).zip(0..).min();
            if let Some(next) =
                first.filter(|it| it.0 < self.most_for_a_space).and_then(|it| queue.waiting.remove(it.1))
            {
                queue.running.push(next.1.space().clone());
                return next;
            }
            self.wanted.wait(&mut queue);
        }
    }
}
