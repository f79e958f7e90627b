//! Work that takes a lane from spaces which have no part in it.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_model::cluster::MapChange;
use tidewell_model::outbox::Delivery;
use tidewell_model::request::{Request, Response};
use tidewell_model::version::{SEVENTH, SIXTH, Version};
use tidewell_model::{Message, Millis, Name};
use tidewell_store::{Config, Courier};

use crate::draining::carry;
use crate::expect;
use crate::schedules::ticking;
use crate::shorthand::*;
use crate::world::*;

fn text(bytes: usize) -> String {
    format!("\"{}\"", "x".repeat(bytes))
}

const ROUND_TRIP: Millis = 100;
const SOURCES: usize = 100;
const LARGE: usize = 200_000;

/// Many spaces each have a large send for one of some full ones.
struct Jam {
    world: World,
    courier: Courier,
    targets: Vec<String>,
    /// The weight of all deliveries so far, and their number.
    carried: (usize, usize),
}

impl Jam {
    fn new(version: Version, full_spaces: usize) -> Self {
        let mut world = World::new(Mode::Warm);
        world.space_bytes = 1 << 20;
        world.reopen();
        world.drive(|shard, context| shard.raise_version(context, version));
        let mut courier = Courier::new(7, &Config::new(STORE, RETENTION, 4 << 20, world.keyring));
        courier.on_map(&MapChange { routes: vec![world.route.clone()], ..MapChange::default() });
        let targets = Vec::from_iter((0..full_spaces).map(|number| format!("full{number}")));
        for target in &targets {
            let mut open_to_all = deploy("p", code("plain", &[], &[]));
            if let Request::Deploy { accept_from, .. } = &mut open_to_all {
                *accept_from = Some(vec!["*".into()]);
            }
            world.ok(target, open_to_all);
            ["big/0", "big/1"].iter().for_each(|doc| _ = world.put(target, doc, &text(600_000)));
        }
        world.pass(3_000);
        ["a", "b"].iter().for_each(|space| world.install(space));
        for (number, target) in (0..SOURCES).zip(targets.iter().cycle()) {
            world.install(&format!("s{number}"));
            world.emit(&format!("s{number}"), vec![send(target, letter("p", &text(LARGE)))]);
        }
        Self { world, courier, targets, carried: (0, 0) }
    }

    /// With `sends`, "a" sends "b" a number once the others have taken what room they can.
    fn round_trip(&mut self, sends: bool) {
        let Self { world, courier, carried, .. } = self;
        let mut calls = Vec::from_iter((0..4).flat_map(|_| world.dispatch(courier)));
        if sends {
            world.emit("a", vec![send("b", letter("p", "1"))]);
            calls.extend(world.dispatch(courier));
        }
        world.pass(ROUND_TRIP);
        for call in calls {
            let Message::Call { request: Request::Deliver(all), .. } = &call else { unreachable!() };
            *carried = (carried.0 + all.iter().map(Delivery::weight).sum::<usize>(), carried.1 + all.len());
            carry(world, courier, call);
        }
    }

    /// What has been carried meanwhile.
    fn pass(&mut self, length: Millis) -> (usize, usize) {
        self.carried = (0, 0);
        (0..length / ROUND_TRIP).for_each(|_| self.round_trip(false));
        self.carried
    }

    fn arrived(&mut self) -> u64 {
        self.targets.iter().map(|target| self.world.status(target).pending_events).sum()
    }
}

#[test]
fn large_sends_for_a_full_space_hold_up_no_other_spaces_send() {
    for (version, full_spaces) in [(SIXTH, 1), (SEVENTH, 1), (SIXTH, 20), (SEVENTH, 20)] {
        let mut jam = Jam::new(version, full_spaces);
        for sent in 1..=120 {
            jam.round_trip(true);
            assert_eq!(jam.world.status("b").pending_events, sent, "{version}, {full_spaces}");
        }
        assert_eq!((jam.arrived(), jam.world.status("s0").pending_effects), (0, 1));
    }
}

#[test]
fn sends_that_wait_for_room_ask_seldom_and_without_their_payloads_and_all_arrive_once_there_is_some() {
    for (full_spaces, most_asks) in [(1, 100), (SOURCES, 1_000)] {
        let mut jam = Jam::new(SEVENTH, full_spaces);
        jam.pass(45_000);
        let (weight, asks) = jam.pass(10_000);
        assert!((most_asks / 2..=most_asks).contains(&asks) && weight < asks * 1_000, "{weight}, {asks}");
        assert!((0..SOURCES).all(|number| jam.world.status(&format!("s{number}")).stuck));

        jam.world.shard.set_space_bytes(u64::MAX);
        // The courier carries two in a round trip.
        let (weight, _) = jam.pass(7_000);
        assert_eq!((jam.arrived(), weight / LARGE), (SOURCES as u64, SOURCES));
        assert!((0..SOURCES).all(|number| !jam.world.status(&format!("s{number}")).stuck));
    }
}

/// A lane runs one handler at a time, and tells admission what that took. 1,500 spaces share a tick, and one ticks each second.
/// A client posts to another. Gives the most work that waits at once, and how late the lone space's ticks are at most.
fn beside_a_shared_tick(handler: Millis) -> (Millis, Millis) {
    const SPACES: usize = 1_500;
    let world = &mut World::with_executors(Mode::Warm, 1);
    world.now.wall = world.now.wall.next_multiple_of(3_600_000) + 500;
    (0..SPACES).for_each(|number| _ = world.ok(&format!("s{number}"), deploy("p", ticking("5 0 * * * *"))));
    world.ok("lone", deploy("p", ticking("* * * * * *")));
    world.install("steady");
    let (mut line, mut time_left, mut ran) = (VecDeque::<Name>::new(), 0, 0);
    let (mut longest, mut latest, mut lone_ran_at) = (0, 0, world.now.mono);
    while ran < SPACES {
        assert!(world.now.mono < 10_000 + 2 * handler * SPACES as Millis, "only {ran} have run");
        world.pass(10);
        if world.now.mono.is_multiple_of(200) {
            world.emit("steady", Vec::new());
        }
        for (_, feed) in std::mem::take(&mut world.feeds) {
            if !line.contains(&feed.space) && !world.pending(&feed.space).is_empty() {
                line.push_back(feed.space);
            }
        }
        // At first nothing shows what they cost.
        longest = longest.max(if ran > 200 { line.len() as Millis * handler } else { 0 });
        let took = Duration::from_millis((handler * line.len() as Millis).min(10));
        world.admission.time_round(took, took);
        time_left = if line.is_empty() { 0 } else { time_left + 10 };
        while let Some(space) = line.pop_front_if(|_| time_left >= handler) {
            let (tick, cost) =
                (world.pending(&space).remove(0), if space == name("lone") { 0 } else { handler });
            world.commit_wave(&space, |wave| {
                wave.handled.push(handled(tick.seq, vec![]));
                wave.effort.micros = 1_000 * cost as u32;
            });
            (time_left, ran) = (time_left - cost, ran + usize::from(cost > 0));
            lone_ran_at = if cost == 0 { world.now.mono } else { lone_ran_at };
        }
        latest = latest.max(if ran > 200 { world.now.mono - lone_ran_at } else { 0 });
    }
    (longest, latest.saturating_sub(1_000))
}

#[test]
fn a_tick_that_many_spaces_share_fires_as_fast_as_it_runs_and_lets_other_timers_by() {
    for handler in [2, 10] {
        let (work, lateness) = beside_a_shared_tick(handler);
        assert!(work <= 250 && lateness <= 500, "{handler}: {work}, {lateness}");
    }
}

#[test]
fn a_first_listing_waits_for_no_count_and_those_follow_at_a_trickle() {
    const SPACES: usize = 40;
    let (world, bytes) = (&mut World::new(Mode::Warm), 200 * 10_000);
    let spaces = Vec::from_iter((0..SPACES).map(|number| format!("s{number}")));
    for space in &spaces {
        (0..300).for_each(|number| _ = world.put(space, &format!("doc/{}", number % 200), &text(10_000)));
    }
    let list = |world: &mut World| {
        let before = world.disk.read_bytes.get();
        for space in &spaces {
            let shown = expect!(Response::Figures, world.ok(space, Request::Figures)).bytes;
            assert!(shown.abs_diff(bytes) < bytes / 50, "{shown}");
        }
        assert!(world.disk.read_bytes.get() - before < SPACES * 100_000);
    };
    list(world);
    let start = world.disk.read_bytes.get();
    for _ in 0..300 {
        let before = world.disk.read_bytes.get();
        world.pass(10);
        assert!(world.disk.read_bytes.get() - before < 2 << 20);
    }
    assert!(world.disk.read_bytes.get() - start >= SPACES * bytes as usize, "all have been counted");
    list(world);
}
