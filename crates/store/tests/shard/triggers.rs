use tidewell_model::request::Request;
use tidewell_model::wave::{Verdict, Write};
use tidewell_model::{ErrorCode, EventErrorCode, limits};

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
        assert_eq!(fired(world), [r#"q @ {"id":"@p/d","after":1}"#]);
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
