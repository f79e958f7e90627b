use tidewell_model::bounds::{Bounds, BoundsChange, Can, Deployer};
use tidewell_model::outbox::Effect;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::wave::{DerivedUpdate, GraphNode, Input, Verdict, Write};
use tidewell_model::{ErrorCode, EventErrorCode, limits};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

/// Handles all pending events, and describes each.
fn fired(world: &mut World) -> Vec<String> {
    let events = (0..world.pending("a").len()).map(|_| world.handle_next("a", Ok(json("1")), vec![]));
    events.map(|event| format!("{} {} {}", event.program, event.stream, event.payload)).collect()
}

#[test]
fn a_trigger_fires_once_for_each_commit_that_changes_a_document() {
    in_every_mode(|world| {
        world.put("a", "t/1", "0");
        world.ok("a", deploy("p", code("p", &[], &["t/", "té"])));
        world.put("a", "t/1", "0");
        world.put("a", "tt", "0");
        assert!(fired(world).is_empty());
        world.put("a", "t/1", "1");
        world.commit_wave("a", |wave| wave.writes = vec![write("t/1", "1"), write("t/2", "2")]);
        world.ok("a", Request::Commit(commit(&[("t/2", None), ("t/3", None)])));
        let expected = [
            r#"{"id":"t/1","before":0,"after":1}"#,
            r#"{"id":"t/2","after":2}"#,
            r#"{"id":"t/2","before":2}"#,
        ];
        assert_eq!(fired(world), expected.map(|payload| format!("p t/ {payload}")));
        world.ok("a", deploy("p", code("none", &[], &[])));
        world.put("a", "t/1", "9");
        assert!(fired(world).is_empty());
    });
}

#[test]
fn a_derived_value_fires_triggers_but_its_first_value_not_its_own_programs() {
    in_every_mode(|world| {
        world.ok("a", deploy("p", code("p", &["d"], &["@p/"])));
        world.ok("a", deploy("q", code("q", &[], &["", "@"])));
        world.commit_wave("a", |wave| wave.derived.push(derived("@p/d", "1")));
        assert_eq!(fired(world), [r#"q @ {"id":"@p/d","after":1,"merged":true}"#]);
        world.commit_wave("a", |wave| wave.derived.push(derived("@p/d", "2")));
        assert_eq!(fired(world).len(), 2);
    });
}

#[test]
fn a_trigger_that_writes_its_own_document_ends_visibly() {
    in_every_mode(|world| {
        world.ok("a", deploy("p", code("p", &[], &["x"])));
        world.put("a", "x", "0");
        let mut runs = 0;
        while let Some(event) = world.pending("a").pop() {
            runs += 1;
            world.commit_wave("a", |wave| {
                wave.handled.push(handled(event.seq, vec![]));
                wave.writes.push(Write { hops: event.hops, ..write("x", &runs.to_string()) });
            });
        }
        assert_eq!(runs, limits::CHANGE_HOPS + 1);
        assert_eq!(world.failures("a")[0].error.code, EventErrorCode::LimitExceeded);
    });
}

#[test]
fn too_many_triggers_refuse_a_client_and_a_run_whole() {
    let world = &mut World::new(Mode::Warm);
    for program in 0..40 {
        world.ok("a", deploy(&format!("p{program}"), code("p", &[], &["x"])));
    }
    let large = "1".repeat(1_000_000);
    assert_eq!(
        code_of(world.call("a", Request::Commit(commit(&[("x", Some(&large))])))),
        ErrorCode::LimitExceeded
    );
    assert_eq!(world.get("a", "x"), None);
    world.put("a", "x", "0");
    let mut wave = world.wave("a");
    wave.handled.push(handled(world.pending("a")[0].seq, vec![]));
    wave.writes.push(write("x", &large));
    assert_eq!(world.judge("a", wave), Verdict::TooLarge);
    assert_eq!((world.status("a").pending_events, world.failures("a").len()), (40, 0));
    assert_eq!(world.get("a", "x").as_deref(), Some("0"));
}

#[test]
fn runs_whose_triggers_are_too_many_together_commit_apart_and_lose_none() {
    in_every_mode(|world| {
        world.install("a");
        for program in 0..20 {
            world.ok("a", deploy(&format!("p{program}"), code("p", &[], &["x"])));
        }
        let large = "1".repeat(1_000_000);
        let runs = ["x1", "x2"].map(|doc| (handled(world.post("a").seq, vec![]), write(doc, &large)));
        let mut together = world.wave("a");
        (together.handled, together.writes) = runs.clone().into_iter().unzip();
        assert_eq!(world.judge("a", together), Verdict::TooLarge);
        assert_eq!((world.get("a", "x1"), world.status("a").pending_events), (None, 2));
        for (run, write) in runs {
            world.commit_wave("a", |wave| (wave.handled, wave.writes) = (vec![run], vec![write]));
        }
        assert_eq!((world.status("a").pending_events, world.failures("a").len()), (40, 0));
    });
}

const LONG_ID: &str = "a-document-that-forty-triggers-follow-it";

fn confine(world: &mut World, space: &str, program: &str, values: &[&str], prefixes: &[&str]) {
    confine_to(world, space, deploy(program, code(program, values, prefixes)), &["read"]);
}

fn confine_to(world: &mut World, space: &str, mut request: Request, rights: &[&str]) {
    let Request::Deploy { bounds, .. } = &mut request else { panic!() };
    let can = Can::parse(rights).ok();
    *bounds = BoundsChange::to(Bounds { can, ..Bounds::default() }, Deployer::Admin);
    world.ok(space, request);
}

/// Leaves the program `heavy` owed 40 large events. `modest` gets its one at once.
pub fn defer_a_change(world: &mut World, space: &str) {
    world.trigger_bytes = 16 << 10;
    world.reopen();
    let prefixes = Vec::from_iter((1..=LONG_ID.len()).map(|end| &LONG_ID[..end]));
    confine(world, space, "heavy", &[], &prefixes);
    confine(world, space, "modest", &[], &prefixes[..1]);
    world.put(space, LONG_ID, &"1".repeat(world.trigger_bytes / 36));
}

fn deferred_rows(world: &World) -> usize {
    ['d', 'g', 'n', 'T'].into_iter().map(|tag| world.keys(Table::Queues, "a", tag).len()).sum()
}

#[test]
fn a_commit_that_owes_millions_of_events_takes_no_memory_for_each() {
    let world = &mut World::new(Mode::Warm);
    world.trigger_bytes = 1 << 20;
    world.reopen();
    let prefixes = Vec::from_iter((1..=LONG_ID.len()).map(|end| &LONG_ID[..end]));
    (0..200).for_each(|number| confine(world, "a", &format!("p{number}"), &[], &prefixes));
    let ids = Vec::from_iter((0..2_000).map(|number| format!("{LONG_ID}{number}")));
    let writes = commit(&Vec::from_iter(ids.iter().map(|id| (id.as_str(), Some("1")))));
    let taken = allocation_counter::measure(|| _ = world.ok("a", Request::Commit(writes)));
    assert!(taken.bytes_max < 64 << 20, "{taken:?}");
    assert_eq!(world.status("a").pending_events, 40 * 200 * 2_000);
}

#[test]
fn events_that_do_not_fit_anothers_commit_come_later_once_and_in_order_through_changes_of_leader() {
    in_every_mode(|world| {
        defer_a_change(world, "a");
        world.put("a", "a2", "2");
        world.commit_wave("a", |wave| wave.writes = vec![write("a3", "3")]);
        assert_eq!((world.pending("a").len(), world.status("a").pending_events), (3, 45));
        world.pass(10);
        assert!((4..45).contains(&world.pending("a").len()));
        world.change_leader();
        world.put("a", "a4", "4");
        world.pass(100);
        assert_eq!((world.status("a").pending_events, deferred_rows(world)), (47, 0));
        world.put("a", "a5", "5");

        let (heavy, modest): (Vec<_>, _) = fired(world).into_iter().partition(|it| it.starts_with("heavy"));
        let large = format!(r#"{{"id":"{LONG_ID}","after":{}}}"#, world.get("a", LONG_ID).unwrap());
        let first = (1..=40).map(|end| format!("heavy {} {large}", &LONG_ID[..end]));
        let later = (2..=5).map(|it| format!(r#"heavy a {{"id":"a{it}","after":{it}}}"#));
        assert_eq!(heavy, Vec::from_iter(first.chain(later)));
        assert_eq!((modest.len(), world.failures("a").len()), (5, 0));
    });
}

#[test]
fn a_deferred_change_goes_to_the_triggers_of_its_commit_and_to_no_later_one() {
    let world = &mut World::new(Mode::Warm);
    defer_a_change(world, "a");
    world.ok("a", deploy("heavy", code("other", &[], &[""])));
    world.pass(100);
    let events = fired(world);
    assert!(events.len() == 41 && !events.iter().any(|it| it.starts_with("heavy  ")));
}

#[test]
fn a_deferred_change_for_a_removed_program_does_not_reach_its_successor() {
    in_every_mode(|world| {
        defer_a_change(world, "a");
        world.ok("a", Request::RemoveProgram(name("heavy")));
        confine(world, "a", "heavy", &[], &["a"]);
        world.put("a", "a2", "2");
        world.pass(100);
        let heavy = Vec::from_iter(fired(world).into_iter().filter(|it| it.starts_with("heavy")));
        assert_eq!(heavy, [r#"heavy a {"id":"a2","after":2}"#]);
        assert_eq!((world.failures("a").len(), deferred_rows(world)), (40, 0));
    });
}

#[test]
fn a_deletion_leaves_no_deferred_change_for_the_next_tenant() {
    let world = &mut World::new(Mode::Warm);
    defer_a_change(world, "a");
    world.ok("a", Request::Delete { tenant: None, seen: u64::MAX, key: None });
    world.pass(1_000);
    assert_eq!((world.status("a").pending_events, deferred_rows(world)), (0, 0));
}

#[test]
fn a_malformed_deferred_row_is_listed_if_it_loses_events_and_holds_up_no_other() {
    for (tag, events, failures) in [('d', 1, 1), ('g', 1, 1), ('n', 41, 0)] {
        let world = &mut World::new(Mode::Warm);
        defer_a_change(world, "a");
        let key = world.keys(Table::Queues, "a", tag).remove(0);
        let row = world.disk.tables.0.get_mut(&key).unwrap();
        *row = row.slice(..2);
        world.pass(100);
        assert_eq!((world.status("a").pending_events, world.failures("a").len()), (events, failures));
        assert_eq!(deferred_rows(world), 0);
    }
}

#[test]
fn a_first_value_that_is_deferred_for_another_program_does_not_fire_its_own() {
    let world = &mut World::new(Mode::Warm);
    world.trigger_bytes = 16 << 10;
    world.reopen();
    let prefixes = Vec::from_iter((1..=LONG_ID.len()).map(|end| &LONG_ID[..end]).chain(["@own/"]));
    confine(world, "a", "own", &["new", "old"], &prefixes);
    confine(world, "a", "other", &[], &prefixes);
    world.commit_wave("a", |wave| wave.derived = vec![derived("@own/old", "1")]);
    fired(world);
    world.put("a", LONG_ID, &"1".repeat(world.trigger_bytes / 36));
    world.commit_wave("a", |wave| wave.derived = vec![derived("@own/new", "1"), derived("@own/old", "2")]);
    world.pass(200);
    let own = Vec::from_iter(fired(world).into_iter().filter(|it| it.starts_with("own @")));
    assert_eq!(own, [r#"own @own/ {"id":"@own/old","before":1,"after":2}"#]);
}

#[test]
fn a_deferred_event_cancels_a_send_only_if_its_commit_was_in_time() {
    for (written_after, is_in_time) in [(1_000, true), (4_000, false)] {
        in_every_mode(|world| {
            world.ok("a", deploy("heavy", code("first", &[], &["arm"])));
            world.put("a", "arm", "1");
            world.handle_next("a", Ok(json("1")), vec![send_later("1", 3_000, Some("k"))]);
            defer_a_change(world, "a");
            world.jump(written_after);
            let (written_at, _) = (world.now.wall, world.put("a", "a2", "2"));
            confine_to(world, "a", deploy("heavy", code("last", &[], &[])), &["read", "send:b/p/add"]);
            world.jump(5_000 - written_after);
            world.pass(10);
            world.change_leader();
            world.pass(100);
            for event in world.pending("a") {
                let cancels = event.program == name("heavy") && event.payload.to_string().contains("a2");
                assert!(!cancels || event.accepted_at == written_at);
                world.handle_next(
                    "a",
                    Ok(json("1")),
                    Vec::from_iter(cancels.then(|| Effect::Cancel { key: "k".into() })),
                );
            }
            let letters = world.outbox("a", "b").iter().filter(|row| row.parcel.letter().is_some()).count();
            assert_eq!(letters, usize::from(!is_in_time));
            assert_eq!((world.status("a").pending_events, deferred_rows(world)), (0, 0));
            assert_eq!(world.keys(Table::Queues, "a", 'u'), []);
        });
    }
}

#[test]
fn a_deferred_marker_that_is_malformed_still_fires_its_timers() {
    for is_queued in [false, true] {
        in_every_mode(|world| {
            world.ok("a", deploy("heavy", code("first", &[], &["arm"])));
            world.put("a", "arm", "1");
            world.handle_next("a", Ok(json("1")), vec![send_later("1", 3_000, Some("k"))]);
            defer_a_change(world, "a");
            confine_to(world, "a", deploy("heavy", code("last", &[], &[])), &["read", "send:b/p/add"]);
            world.jump(5_000);
            assert!((0..1_000).any(|_| {
                world.pass(10);
                !world.keys(Table::Queues, "a", 'u').is_empty()
            }));
            assert_eq!(world.keys(Table::Queues, "a", 'T').len(), 2);
            world.pass(if is_queued { 200 } else { 0 });
            let key = world.keys(Table::Queues, "a", if is_queued { 'e' } else { 'T' }).pop().unwrap();
            world.disk.tables.0.insert(key, bytes::Bytes::from_static(b"\x01\xff"));
            world.reopen();
            world.pass(200);
            while !world.pending("a").is_empty() {
                world.handle_next("a", Ok(json("1")), vec![]);
            }
            assert_eq!(world.outbox("a", "b").iter().filter(|row| row.parcel.letter().is_some()).count(), 1);
            assert_eq!(world.keys(Table::Queues, "a", 'u'), []);
        });
    }
}

#[test]
fn the_timers_of_two_malformed_markers_each_wait_for_the_events_before_their_own() {
    for are_queued in [[true, true], [true, false], [false, false]] {
        let world = &mut World::new(Mode::Warm);
        world.ok("a", deploy("heavy", code("first", &[], &["arm"])));
        world.put("a", "arm", "1");
        let sends = vec![send_later("1", 3_000, Some("early")), send_later("2", 60_000, Some("late"))];
        world.handle_next("a", Ok(json("1")), sends);
        defer_a_change(world, "a");
        // So many are owed that both markers wait among them.
        let owe_more = |world: &mut World, round: usize| {
            let prefixes = Vec::from_iter((1..=LONG_ID.len()).map(|end| &LONG_ID[..end]));
            let request = deploy("heavy", code("again", &[], &prefixes));
            confine_to(world, "a", request, &["read", "send:b/p/add"]);
            for turn in 0..20 {
                world.put("a", LONG_ID, &"2".repeat(world.trigger_bytes / 36 + 20 * round + turn));
            }
        };
        let await_due = |world: &mut World, count: usize| {
            assert!((0..1_000).any(|_| {
                world.pass(10);
                world.keys(Table::Queues, "a", 'u').len() == count
            }));
        };
        owe_more(world, 0);
        world.jump(5_000);
        await_due(world, 1);
        let first = world.keys(Table::Queues, "a", 'T').pop().unwrap();
        world.put("a", "a2", "1");
        world.jump(60_000);
        await_due(world, 2);
        let turns = [first, world.keys(Table::Queues, "a", 'T').pop().unwrap()];
        let malformed = || bytes::Bytes::from_static(b"\x01\xff");
        for (turn, _) in turns.into_iter().zip(are_queued).filter(|(_, is_queued)| !is_queued) {
            assert!(world.disk.tables.0.insert(turn, malformed()).is_some());
        }
        world.reopen();
        world.pass(5_000);
        assert_eq!(deferred_rows(world), 0);
        let rows = world.keys(Table::Queues, "a", 'e');
        let markers = rows.into_iter().filter(|key| {
            let row = &world.disk.tables.0[key][1..];
            postcard::from_bytes::<tidewell_model::event::Event>(row).unwrap().source
                == tidewell_model::event::Source::Timers
        });
        for (marker, _) in Vec::from_iter(markers).into_iter().zip(are_queued).filter(|it| it.1) {
            world.disk.tables.0.insert(marker, malformed());
        }
        world.reopen();
        while let Some(event) = world.pending("a").into_iter().next() {
            let cancels = event.program == name("heavy") && event.payload.to_string().contains("a2");
            let effects = ["early", "late"].map(|key| Effect::Cancel { key: key.into() });
            world.handle_next("a", Ok(json("1")), if cancels { effects.into() } else { vec![] });
        }
        let sent = world.outbox("a", "b");
        let sent =
            Vec::from_iter(sent.iter().filter_map(|row| Some(row.parcel.letter()?.1.payload.to_string())));
        assert_eq!(sent, ["1"], "{are_queued:?}");
        assert_eq!(world.keys(Table::Queues, "a", 'u'), []);
    }
}

#[test]
fn a_value_is_merged_with_a_commit_that_its_holder_has_not_seen_only_if_that_touches_it() {
    for (doc, is_merged) in [("old", true), ("other", false)] {
        let world = &mut World::new(Mode::Warm);
        let reading = |ids: &[&str], value| {
            let mut update = derived("@p/d", value);
            if let DerivedUpdate::Set { node, .. } = &mut update {
                let inputs = ids.iter().map(|it| Input::Doc(id(it))).collect();
                *node = Some(GraphNode { inputs, ..GraphNode::default() });
            }
            update
        };
        world.ok("a", deploy("p", code("p", &["d"], &["@p/"])));
        world.commit_wave("a", |wave| wave.derived.push(reading(&["which", "old"], "1")));
        world.post("a");
        let (seq, mut wave) = (world.pending("a").pop().unwrap().seq, world.wave("a"));
        world.put("a", doc, "2");
        wave.handled.push(handled(seq, vec![]));
        wave.writes.push(write("which", "1"));
        wave.derived.push(reading(&["which"], "3"));
        assert_eq!(world.judge("a", wave), Verdict::Committed);
        assert_eq!(world.pending("a").pop().unwrap().payload.to_string().contains("merged"), is_merged);
    }
}

#[test]
fn a_change_names_a_user_only_if_all_its_runs_were_theirs() {
    for (second, flags, is_merged, has_user) in [
        ("ada", 0, true, true),
        ("bob", 0, true, false),
        ("bob", Write::ONE_USER, true, true),
        ("bob", Write::ONE_USER | Write::ONE_RUN, false, true),
    ] {
        in_every_mode(|world| {
            world.install("a");
            world.ok("a", deploy("ear", code("ear", &[], &["doc"])));
            for name in ["ada", second] {
                let mut post = post("1", None, 0);
                if let Request::Post { user, .. } = &mut post {
                    *user = name.into();
                }
                world.ok("a", post);
            }
            let runs = Vec::from_iter(world.pending("a").iter().map(|event| handled(event.seq, vec![])));
            let writes = vec![Write { run: 1 | flags, ..write("doc", "1") }];
            world.commit_wave("a", |wave| (wave.handled, wave.writes) = (runs, writes));
            let event = world.pending("a").remove(0);
            assert_eq!(event.payload.to_string().ends_with(r#""merged":true}"#), is_merged);
            assert_eq!(event.user().map(|user| user.as_str()), has_user.then_some(second));
        });
    }
}

#[test]
fn the_list_of_spaces_counts_deferred_events() {
    let world = &mut World::new(Mode::Warm);
    defer_a_change(world, "a");
    let listed = expect!(Response::Figures, world.ok("a", Request::Figures)).pending_events;
    assert!(listed >= 40 && listed == world.status("a").pending_events, "{listed}");
}

#[test]
fn the_queue_counts_deferred_events() {
    let world = &mut World::new(Mode::Warm);
    defer_a_change(world, "a");
    for is_only_deferred in [true, false] {
        let heavy = expect!(Response::Backlog, world.ok("a", Request::Backlog)).programs.remove(1);
        assert_eq!((heavy.pending, heavy.is_only_deferred()), (40, is_only_deferred));
        world.pass(10);
    }
}
