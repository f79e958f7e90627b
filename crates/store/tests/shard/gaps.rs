//! The changes of followed values that were stuck beside a commit that skipped triggers, or beside an upgrade.

use tidewell_model::request::Request;
use tidewell_model::storage::Table;
use tidewell_model::wave::{ALL_STALE, DerivedUpdate};
use tidewell_model::{ErrorCode, EventErrorCode};

use crate::alternation::{change, compute, following};
use crate::shorthand::*;
use crate::world::*;

pub fn get_stuck(world: &mut World) {
    world.commit_wave("a", |wave| {
        wave.derived.push(DerivedUpdate::Stuck { id: id("@p/d") });
        (wave.stale_count, wave.followed_are_current) = (1, true);
    });
}

/// Its value has gone from 0 to `count`, over as many gaps.
fn with_gaps(count: u32) -> World {
    let mut world = following();
    compute(&mut world, &[("@p/d", "0")]);
    for value in 1..=count {
        get_stuck(&mut world);
        world.ok("a", change(true));
        compute(&mut world, &[("@p/d", &value.to_string())]);
    }
    world
}

fn has_gap_rows(world: &World) -> bool {
    world.disk.tables.0.keys().any(|(table, key)| *table == Table::Data && key.get(10) == Some(&b'o'))
}

#[test]
fn a_gap_is_listed_with_before_and_after_and_a_retry_delivers_it() {
    let world = &mut with_gaps(1);
    let failure = world.failures("a").remove(0);
    assert_eq!(failure.payload, json(r#"{"id":"@p/d","before":0,"after":1,"merged":true}"#));
    assert_eq!((failure.error.code, world.pending("a").len()), (EventErrorCode::LoadFailed, 0));
    // Nobody is told of this change.
    world.ok("a", change(true));
    compute(world, &[("@p/d", "7")]);
    world.change_leader();
    world.ok("a", Request::RetryFailure(failure.id.clone()));
    let [event] = &world.pending("a")[..] else { panic!("one event") };
    assert_eq!((&event.id, &event.payload, event.attempt), (&failure.id, &failure.payload, 2));
    world.handle_next("a", Ok(json("1")), vec![]);
    assert!(world.failures("a").is_empty() && !has_gap_rows(world));
}

#[test]
fn a_gap_can_only_be_dismissed_once_a_later_change_has_been_told() {
    let world = &mut with_gaps(1);
    world.ok("a", change(false));
    compute(world, &[("@p/d", "2")]);
    let gap = world.failures("a").remove(0).id;
    for retry in [Request::RetryFailure, Request::ForceRetry] {
        assert_eq!(code_of(world.call("a", retry(gap.clone()))), ErrorCode::Outdated);
    }
    assert_eq!((world.pending("a").len(), has_gap_rows(world)), (1, false));
    world.ok("a", Request::DismissFailure(gap));
}

#[test]
fn a_gap_whose_retry_fails_is_still_refused_after_a_later_change() {
    for changes_at in [None, Some(0), Some(1)] {
        let world = &mut with_gaps(1);
        let gap = world.failures("a").remove(0).id;
        world.ok("a", Request::RetryFailure(gap.clone()));
        for step in 0..2 {
            if changes_at == Some(step) {
                world.ok("a", change(false));
                compute(world, &[("@p/d", "2")]);
            }
            if step == 0 {
                world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]);
            }
        }
        world.change_leader();
        let retry = world.call("a", Request::RetryFailure(gap));
        match changes_at {
            Some(_) => assert_eq!(code_of(retry), ErrorCode::Outdated),
            None => assert_eq!(world.pending("a")[0].attempt, 3),
        }
    }
}

#[test]
fn gaps_are_delivered_only_in_their_order() {
    let world = &mut with_gaps(5);
    let gaps = Vec::from_iter(world.failures("a").into_iter().map(|failure| failure.id));
    let taken = [0, 2, 1, 3].map(|at| world.call("a", Request::RetryFailure(gaps[at].clone())).is_ok());
    assert_eq!(taken, [true, true, false, true]);
    (0..3).for_each(|_| _ = world.handle_next("a", Ok(json("1")), vec![]));
    assert!(has_gap_rows(world));
    world.ok("a", Request::DismissFailure(gaps[4].clone()));
    assert!(!has_gap_rows(world));
}

#[test]
fn each_trigger_has_a_gap_of_its_own() {
    let world = &mut with_gaps(0);
    world.ok("a", deploy("q", code("ear", &[], &["@p/", "@p/d"])));
    get_stuck(world);
    world.ok("a", change(true));
    compute(world, &[("@p/d", "1")]);
    for failure in world.failures("a").into_iter().rev() {
        world.ok("a", Request::RetryFailure(failure.id));
    }
    assert_eq!(world.pending("a").len(), 3);
}

/// A space as 0.2.0 has left it, with one stale value and one program that derives and follows.
fn upgraded(was_importing: bool) -> World {
    let mut world = with_gaps(0);
    let status = world.status("a");
    let fields = (2u8, status.seq, status.epoch, [0u8; 7], [1u8; 3], [0u8; 12], was_importing);
    let header = postcard::to_stdvec(&(fields, [0u8; 3], true, [0u8; 4])).unwrap();
    let mut rows = world.disk.tables.0.iter_mut();
    *rows.find(|((table, _), _)| *table == Table::Spaces).unwrap().1 = header.into();
    world.change_leader();
    world.pass(100);
    world
}

#[test]
fn corrections_are_told_or_beside_an_import_that_was_still_being_derived_listed() {
    for (was_importing, heard) in [(false, (1, 0)), (true, (0, 1))] {
        for [lacks_marks, is_stuck] in [[false, false], [true, false], [false, true], [true, true]] {
            let world = &mut upgraded(was_importing);
            if lacks_marks {
                world.commit_wave("a", |wave| wave.stale_count = ALL_STALE);
                world.change_leader();
                world.pass(100);
            }
            let write = world.send("a", change(false));
            assert_eq!(world.replies.contains_key(&write), !was_importing);
            if is_stuck {
                get_stuck(world);
                assert!(world.replies[&write].is_ok());
            }
            compute(world, &[("@p/d", "8")]);
            assert_eq!((world.pending("a").len(), world.failures("a").len()), heard);
        }
    }
}

#[test]
fn the_notes_of_format_3_are_swept_from_an_idle_space() {
    let mut world = World::new(Mode::Warm);
    let seq = world.put("a", "doc", "1");
    let fields = (3u8, seq, world.status("a").epoch, [0u8; 23], [0u8; 5], true);
    // The last field but one says that it has notes.
    let header = postcard::to_stdvec(&(fields, [0u8; 13], true, 0u8)).unwrap();
    let rows = &mut world.disk.tables.0;
    let (count, (_, prefix)) =
        (rows.len(), rows.keys().find(|(table, _)| *table == Table::Spaces).unwrap().clone());
    rows.insert((Table::Spaces, prefix.clone()), header.into());
    for key in (0..5_000).map(|n| format!("adoc/{n}")).chain(["b12345678".into(), "j".into()]) {
        rows.insert((Table::Data, [&prefix[..], key.as_bytes()].concat().into()), vec![3, 0].into());
    }
    world.change_leader();
    (0..5).for_each(|_| world.pass(100));
    assert_eq!((world.disk.tables.0.len(), world.status("a").seq), (count, seq));
}
