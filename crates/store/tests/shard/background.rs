//! Each kind of work that a leader does unasked, in bulk, on a lane that steady clients nearly fill.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::outbox::{Effect, HttpRequest};
use tidewell_model::request::{Request, Secret};
use tidewell_model::version::SEVENTH;
use tidewell_store::Keyring;

use crate::expect;
use crate::http::{answer, request_without_reply};
use crate::shorthand::*;
use crate::world::*;

const TICK: Duration = Duration::from_millis(10);
/// Its share of the lane is taken over so many ticks.
const SPAN: usize = 30;
const TIMERS: usize = 20_000;

#[derive(Clone, Copy, Debug)]
enum Work {
    Deletions,
    Requests,
    Reencryption,
    Timers,
}

fn plain_request() -> Effect {
    let request = expect!(Effect::Request, request_without_reply());
    Effect::Request(Box::new(HttpRequest { headers: Vec::new(), ..*request }))
}

impl Work {
    /// Nothing of it is done before the next tick.
    fn pile_up(self, world: &mut World, spaces: &[String]) {
        for space in spaces {
            world.install(space);
            match self {
                Self::Deletions => {
                    let ids = Vec::from_iter(
                        (0..120_000 / spaces.len()).map(|number| format!("documents/{number}")),
                    );
                    for ids in ids.chunks(10_000) {
                        let writes = Vec::from_iter(ids.iter().map(|id| (id.as_str(), Some("1"))));
                        world.ok(space, Request::Commit(commit(&writes)));
                    }
                    let seen = world.status(space).seq;
                    world.ok(space, Request::Delete { tenant: None, seen, key: None });
                }
                Self::Requests => world.emit(space, vec![plain_request(); 12_000 / spaces.len()]),
                Self::Reencryption => (0..3_000 / spaces.len()).for_each(|number| {
                    let value = Some(Secret("x".repeat(8_000)));
                    world.ok(space, Request::SetSecret { name: name(&format!("s{number}")), value });
                }),
                Self::Timers => world.emit(space, vec![send_later("1", 500, None); TIMERS / spaces.len()]),
            }
        }
        if let Self::Reencryption = self {
            world.keyring = Keyring::new(b"second", None).accepting(Some(b"first"));
            world.reopen();
        }
    }

    fn is_done(self, world: &mut World, spaces: &[String]) -> bool {
        spaces.iter().all(|space| {
            let status = world.status(space);
            match self {
                Self::Deletions => !status.is_being_deleted,
                Self::Requests => status.pending_effects == 0,
                Self::Reencryption => world.shard.stats().spaces_to_reencrypt == 0,
                Self::Timers => status.pending_effects as usize == TIMERS / spaces.len(),
            }
        })
    }
}

/// A tick, with the answers of a host that takes no time. Gives what that has cost the lane, by what it has read and written.
fn tick(world: &mut World) -> Duration {
    let spent = |disk: &Disk| 4 * disk.reads.get() + 2 * disk.writes + disk.written_bytes / 100;
    let before = spent(&world.disk);
    world.pass(10);
    while let Some(job) = world.http.pop() {
        answer(world, job, 200);
    }
    Duration::from_micros((spent(&world.disk) - before) as u64)
}

/// The greatest share of the lane that the work takes, while clients take `load`. Its leader fails once on the way.
fn greatest_share(work: Work, load: f32, random: &mut impl Rng) -> f32 {
    let world = &mut World::new(Mode::Warm);
    world.drive(|shard, context| shard.raise_version(context, SEVENTH));
    let spaces = Vec::from_iter((0..random.random_range(30..100)).map(|number| format!("s{number}")));
    world.install("steady");
    work.pile_up(world, &spaces);
    let (mut shares, fails_in) = (Vec::new(), random.random_range(1..3));
    for _ in 0..SPAN {
        world.emit("steady", Vec::new());
        world.admission.time_round(TICK.mul_f32(load), TICK.mul_f32(load));
        world.jump(10);
    }
    while !work.is_done(world, &spaces) {
        assert!(shares.len() < 100, "{work:?} starves at {load}");
        if shares.len() == fails_in {
            world.change_leader();
        }
        let mut spent = Duration::ZERO;
        for _ in 0..SPAN {
            world.emit("steady", Vec::new());
            let took = tick(world);
            world.admission.time_round(took + TICK.mul_f32(load), took + TICK.mul_f32(load));
            spent += took;
        }
        shares.push(spent.div_duration_f32(TICK * SPAN as u32));
    }
    shares.into_iter().fold(0.0, f32::max)
}

#[test]
fn background_work_takes_what_clients_leave_and_ends_however_little_that_is() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    for work in [Work::Deletions, Work::Requests, Work::Reencryption, Work::Timers] {
        for load in [0.7, 1.0] {
            let share = greatest_share(work, load, random);
            assert!(share < 0.2, "{work:?} has taken {share} beside {load}");
        }
    }
}
