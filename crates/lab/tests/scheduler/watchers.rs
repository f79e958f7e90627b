//! Clients that watch queries as a gateway does, by one held call after another.
//!
//! The oracle judges each answer, also one that says what the watcher has: it is the result for that user at its seq, which
//! is no lower than the store's was at the call.

use tidewell_model::request::{QueryCall, Response, Selection};
use tidewell_model::run::Entry;
use tidewell_model::{Json, Millis, Seq};

use crate::language::name;
use crate::user::SPACE;
use crate::world::World;

const PATIENCE: Millis = 8_000;
const AFTER_AN_ANSWER: Millis = 20;
const AFTER_AN_ERROR: Millis = 100;

struct Watcher {
    call: QueryCall,
    /// The number of the call under way, and when it was made.
    asking: Option<(u64, Millis)>,
    next_call_at: Millis,
    /// When the last call that has been answered was made.
    confirmed_at: Millis,
    seq: Seq,
    updates: usize,
}

#[derive(Default)]
pub struct Watchers {
    all: Vec<Watcher>,
    /// How many answers have had no news.
    pub unchanged: usize,
}

fn ask(world: &mut World, call: QueryCall) -> u64 {
    world.start_read_within(SPACE, Selection::Query(Box::new(call)), PATIENCE)
}

impl Watchers {
    pub fn add(&mut self, program: &str, args: &Json, user: &str) {
        let (program, args, user) = (name(program), args.clone(), user.into());
        let call = QueryCall { program, name: name("ask"), args, user, unless: None };
        self.all.push(Watcher { call, asking: None, next_call_at: 0, confirmed_at: 0, seq: 0, updates: 0 });
    }

    pub fn updates(&self) -> impl Iterator<Item = usize> {
        self.all.iter().map(|watcher| watcher.updates)
    }

    /// A call that is not held, beside the one that is.
    pub fn reach(&self, world: &mut World, nth: usize) {
        ask(world, QueryCall { unless: None, ..self.all[nth].call.clone() });
    }

    pub fn run_for(&mut self, world: &mut World, time: Millis) {
        for _ in 0..time {
            self.attend(world);
            world.step();
        }
    }

    /// Until each has the answer to a call that it makes from now on, unless its program is gone.
    pub fn run_until_current(&mut self, world: &mut World) {
        let (since, expected) = (world.now, self.expected(world));
        world.run_until("all watchers have an answer", |world| {
            self.attend(world);
            self.all.iter().zip(&expected).all(|(it, expected)| it.confirmed_at > since || expected.is_none())
        });
        assert!(self.are_current(world), "seed {}: a watch has not reached the last state", world.setup.seed);
    }

    pub fn are_current(&self, world: &mut World) -> bool {
        let expected = self.expected(world);
        self.all.iter().zip(expected).all(|(it, expected)| expected.is_none() || it.call.unless == expected)
    }

    /// The watchers take no answer meanwhile.
    fn expected(&self, world: &mut World) -> Vec<Option<[u8; 32]>> {
        world.settle();
        let mut state = world.history.state(&name(SPACE), &world.library, world.setup.seed);
        let outputs = self.all.iter().map(|it| state.run(&it.call.program, Entry::Query(&it.call)));
        outputs.map(|output| Some(QueryCall::digest(&output?.outcome))).collect()
    }

    fn attend(&mut self, world: &mut World) {
        for watcher in &mut self.all {
            if let Some((call, made_at)) = watcher.asking
                && let Some(answer) = world.answers.remove(&call)
            {
                (watcher.asking, watcher.next_call_at) = (None, world.now + AFTER_AN_ERROR);
                let Ok(Response::Docs(docs)) = answer else { continue };
                assert!(docs.seq >= watcher.seq, "seed {}: a watch went back", world.setup.seed);
                let digest = docs.docs[0].1.as_ref().map(|found| QueryCall::digest(&found.value));
                *(if digest == watcher.call.unless { &mut self.unchanged } else { &mut watcher.updates }) +=
                    1;
                (watcher.seq, watcher.call.unless, watcher.confirmed_at) = (docs.seq, digest, made_at);
                watcher.next_call_at = world.now + AFTER_AN_ANSWER;
            } else if world.now >= watcher.next_call_at {
                watcher.asking = Some((ask(world, watcher.call.clone()), world.now));
                watcher.next_call_at = world.now + PATIENCE;
            }
        }
    }
}
