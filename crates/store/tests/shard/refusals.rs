//! Refusals that are kept under their keys.

use tidewell_model::backup::RestoreStep;
use tidewell_model::bounds::BoundsChange;
use tidewell_model::request::{CodeRef, Commit, Guard, Request};
use tidewell_model::{CodeHash, ErrorCode};

use crate::shorthand::*;
use crate::world::*;

fn change(program: &str, code: Option<CodeRef>, is_paused: Option<bool>) -> Request {
    let (bounds, (config, accept_from, annotation)) =
        (BoundsChange { is_paused, ..Default::default() }, Default::default());
    Request::Deploy { program: name(program), code, config, accept_from, annotation, bounds }
}

#[test]
fn a_deploy_or_upgrade_that_was_refused_for_the_spaces_state_never_commits_under_its_key() {
    in_every_mode(|world| {
        world.install("a");
        let attempts = |world: &mut World| {
            [
                ("back", change("p", Some(CodeRef::Previous), None)),
                ("upgrade", Request::Upgrade { from: CodeHash::of("second"), to: code("third", &[], &[]) }),
                ("pause", change("q", None, Some(true))),
            ]
            .map(|(key, write)| {
                let guard = Guard { user: "ann".into(), key: Some(key.into()), expect: None };
                world.call("a", Request::Guarded(write.into(), guard))
            })
        };
        let first = attempts(world);
        ["p", "q"].iter().for_each(|program| _ = world.ok("a", deploy(program, code("second", &[], &[]))));
        assert_eq!(attempts(world), first);
        assert_eq!(first.map(code_of), [ErrorCode::NotFound, ErrorCode::NotFound, ErrorCode::BadRequest]);
    });
}

#[test]
fn a_write_that_found_no_space_never_commits_under_its_key() {
    in_every_mode(|world| {
        let guard = Guard { user: "ann".into(), key: Some("pause".into()), expect: None };
        let writes = [post("1", Some("k"), 0), Request::Guarded(change("p", None, Some(true)).into(), guard)];
        let first = writes.clone().map(|write| code_of(world.call("a", write)));
        world.install("a");
        assert_eq!(writes.map(|write| code_of(world.call("a", write))), first);
    });
}

#[test]
fn a_space_that_has_only_refused_can_be_restored() {
    in_every_mode(|world| {
        assert_eq!(code_of(world.call("a", post("1", Some("k"), 0))), ErrorCode::NotFound);
        world.ok("a", Request::Restore(1, RestoreStep::Begin));
    });
}

#[test]
fn a_commit_that_had_too_many_triggers_never_commits_under_its_key() {
    in_every_mode(|world| {
        world.trigger_bytes = 1 << 10;
        world.reopen();
        world.ok("a", deploy("p", code("p", &[], &["x"])));
        let write =
            Request::Commit(Commit { key: Some("k".into()), ..commit(&[("x", Some(&"1".repeat(2_000)))]) });
        assert_eq!(code_of(world.call("a", write.clone())), ErrorCode::LimitExceeded);
        world.install("a");
        assert_eq!(code_of(world.call("a", write)), ErrorCode::LimitExceeded);
    });
}
