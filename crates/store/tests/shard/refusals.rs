//! Refusals that are kept under their keys.

use tidewell_model::bounds::BoundsChange;
use tidewell_model::request::{CodeRef, Guard, Request};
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
