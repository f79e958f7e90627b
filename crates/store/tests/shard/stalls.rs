//! Work that takes a lane from spaces which have no part in it.

use std::collections::VecDeque;
use std::time::Duration;

use tidewell_model::cluster::MapChange;
use tidewell_model::request::{Request, Response};
use tidewell_model::{Millis, Name};
use tidewell_store::{Config, Courier};

use crate::draining::carry;
use crate::expect;
use crate::schedules::ticking;
use crate::shorthand::*;
use crate::world::*;

fn text(bytes: usize) -> String {
    format!("\"{}\"", "x".repeat(bytes))
}

/// How long a send from "a" to "b" takes, while 100 spaces each have one of so many bytes for a full space.
fn send_beside_a_full_space(bytes: usize) -> Millis {
    const ROUND_TRIP: Millis = 100;
    let world = &mut World::new(Mode::Warm);
    world.space_bytes = 1 << 20;
    world.reopen();
    let mut courier = Courier::new(7, &Config::new(STORE, RETENTION, 4 << 20, world.keyring));
    courier.on_map(&MapChange { routes: vec![world.route.clone()], ..MapChange::default() });
    let mut open_to_all = deploy("p", code("plain", &[], &[]));
    if let Request::Deploy { accept_from, .. } = &mut open_to_all {
        *accept_from = Some(vec!["*".into()]);
    }
    world.ok("full", open_to_all);
    ["big/0", "big/1"].iter().for_each(|doc| _ = world.put("full", doc, &text(600_000)));
    world.pass(3_000);
    ["a", "b"].iter().for_each(|space| world.install(space));
    for source in (0..100).map(|number| format!("s{number}")) {
        world.install(&source);
        world.emit(&source, vec![send("full", letter("p", &text(bytes)))]);
    }
    let mut round = |world: &mut World, sends: bool| {
        let mut calls = world.dispatch(&mut courier);
        if sends {
            world.emit("a", vec![send("b", letter("p", "1"))]);
            calls.extend(world.dispatch(&mut courier));
        }
        world.pass(ROUND_TRIP);
        calls.into_iter().for_each(|call| carry(world, &mut courier, call));
    };
    // By then each has been refused, and only asks whether there is room.
    (0..120).for_each(|_| round(world, false));
    let arrives = |count: &u64| {
        round(world, *count == 1);
        !world.pending("b").is_empty()
    };
    let rounds = (1..600).find(arrives).expect("the send arrives");
    assert_eq!((world.pending("full").len(), world.status("s0").pending_effects), (0, 1));
    rounds * ROUND_TRIP
}

#[test]
#[should_panic(expected = "known issue: another space's send took")]
fn known_issue_large_sends_for_a_full_space_hold_up_other_spaces_sends() {
    assert_eq!(send_beside_a_full_space(10), 100);
    let took = send_beside_a_full_space(200_000);
    assert!(took < 1_000, "known issue: another space's send took {took} ms");
}

/// The most work that waits on a lane at once, as 500 spaces tick at the given seconds of a minute. The lane runs one
/// handler at a time, and tells admission what that took.
fn longest_line_of_ticks(second_of: impl Fn(usize) -> usize) -> Millis {
    const HANDLER: Millis = 10;
    const SPACES: usize = 500;
    let world = &mut World::with_executors(Mode::Warm, 1);
    world.now.wall = world.now.wall.next_multiple_of(60_000) + 500;
    for number in 0..SPACES {
        world.ok(&format!("s{number}"), deploy("p", ticking(&format!("{} * * * * *", second_of(number)))));
    }
    let (mut line, mut longest, mut ran) = (VecDeque::<Name>::new(), 0, 0);
    for _ in 0..59_000 / HANDLER {
        world.pass(HANDLER);
        for (_, feed) in std::mem::take(&mut world.feeds) {
            if !line.contains(&feed.space) && !world.pending(&feed.space).is_empty() {
                line.push_back(feed.space);
            }
        }
        longest = longest.max(line.len() as Millis * HANDLER);
        let Some(space) = line.pop_front() else { continue };
        let (tick, took) = (world.pending(&space).remove(0), Duration::from_millis(HANDLER));
        world.commit_wave(&space, |wave| {
            wave.handled.push(handled(tick.seq, vec![]));
            wave.effort.micros = took.as_micros() as u32;
        });
        world.admission.time_round(took, took);
        ran += 1;
    }
    assert_eq!(ran, SPACES);
    longest
}

/// A client's event joins the back of that line, since the executor takes a space that it has just opened for quick.
#[test]
#[should_panic(expected = "known issue: ticks have filled the lane")]
fn known_issue_a_tick_that_many_spaces_share_fills_their_lane_for_seconds() {
    assert!(longest_line_of_ticks(|number| 1 + number % 50) <= 250);
    let work = longest_line_of_ticks(|_| 1);
    assert!(work < 1_000, "known issue: ticks have filled the lane for {work} ms");
}

/// How long the answer to a listing waits, and how many scans the lane makes meanwhile.
fn list(world: &mut World, bytes: u64) -> (Millis, usize) {
    let (began, scans) = (world.now.mono, world.disk.scans.get());
    let call = world.send("a", Request::Figures);
    while !world.replies.contains_key(&call) {
        assert!(world.now.mono < began + 10_000);
        world.pass(10);
    }
    let figures = expect!(Response::Figures, world.replies.remove(&call).unwrap().unwrap());
    assert!(figures.bytes.abs_diff(bytes) < bytes / 10, "{}", figures.bytes);
    (world.now.mono - began, world.disk.scans.get() - scans)
}

#[test]
#[should_panic(expected = "known issue: a first listing")]
fn known_issue_a_first_listing_waits_while_the_lane_reads_the_whole_space() {
    let [small, large] = [10, 80].map(|docs| {
        let world = &mut World::new(Mode::Warm);
        (0..docs).for_each(|number| _ = world.put("a", &format!("doc/{number}"), &text(500_000)));
        world.pass(10_000);
        let first = list(world, docs * 500_000);
        assert_eq!(list(world, docs * 500_000).0, 0);
        first
    });
    assert!(
        large.0 <= 2 * small.0 || large.1 <= small.1,
        "known issue: a first listing takes {small:?} ms and scans for 5 MB, and {large:?} for 40"
    );
}
