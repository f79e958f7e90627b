//! The idempotency keys of deletions and guarded writes, through later deletions and changes of the cluster's secret.

use tidewell_model::backup::Piece;
use tidewell_model::request::{CodeRef, Expect, Guard, Request, Response, Secret};
use tidewell_model::{CodeHash, ErrorCode};

use crate::secrets::restart_with;
use crate::shorthand::*;
use crate::world::*;

/// Returns whether it has completed.
pub fn delete(world: &mut World, space: &str, key: &str) -> bool {
    let seen = world.status(space).seq;
    let answer = world.ok(space, Request::Delete { tenant: None, seen, key: Some(key.into()) });
    matches!(answer, Response::Deleted { is_complete: true, .. })
}

fn guarded(key: &str, write: Request, expect: Option<Expect>) -> Request {
    Request::Guarded(Box::new(write), Guard { user: "@admin".into(), key: Some(key.into()), expect })
}

pub fn secret(value: &str) -> Request {
    guarded("secret", Request::SetSecret { name: name("s"), value: Some(Secret(value.into())) }, None)
}

/// As the manual has it: the old secret goes once nothing is left to reencrypt.
fn change_secret(world: &mut World, old: &str, new: &str) {
    restart_with(world, new, Some(old));
    world.pass(100);
    assert_eq!(world.shard.stats().spaces_to_reencrypt, 0);
    restart_with(world, new, None);
}

#[test]
fn each_key_that_began_or_joined_a_deletion_spares_all_later_tenants() {
    in_every_mode(|world| {
        world.put("a", "doc", "1");
        assert_eq!([delete(world, "a", "began"), delete(world, "a", "joined")], [false; 2]);
        world.pass(2_000);
        world.put("a", "doc", "2");
        assert!(!delete(world, "a", "later"));
        assert!(delete(world, "a", "joined"), "its own deletion is complete");
        world.pass(2_000);
        world.put("a", "doc", "3");
        restart_with(world, "second", None);
        for key in ["began", "joined", "later"] {
            assert!(delete(world, "a", key));
        }
        let (seen, ancient) = (world.status("a").seq, "01000000-0000-7000-8000-000000000000");
        let unknown = world.call("a", Request::Delete { tenant: None, seen, key: Some(ancient.into()) });
        assert_eq!(code_of(unknown), ErrorCode::KeyExpired);
        assert_eq!(world.get("a", "doc").as_deref(), Some("3"));
    });
}

#[test]
fn a_guarded_write_keeps_its_key_through_changes_of_the_secret() {
    in_every_mode(|world| {
        let deploy = |source| guarded("deploy", deploy("p", code(source, &[], &[])), None);
        let writes = [deploy("one"), secret("hunter2")];
        let answers = writes.clone().map(|write| world.ok("a", write));
        for (old, new) in [("first", "second"), ("second", "third")] {
            change_secret(world, old, new);
            assert_eq!(writes.clone().map(|write| world.ok("a", write)), answers);
            for other in [deploy("two"), secret("hunter3")] {
                assert_eq!(code_of(world.call("a", other)), ErrorCode::KeyReused);
            }
        }
    });
}

#[test]
fn the_hash_of_a_secrets_value_depends_on_the_clusters_secret() {
    let stored = ["first", "second"].map(|of_cluster| {
        let world = &mut World::new(Mode::Warm);
        restart_with(world, of_cluster, None);
        world.ok("a", secret("hunter2"));
        world.disk.tables.0[&world.aging_keys("a", 'k')[0]].clone()
    });
    assert_ne!(stored[0], stored[1]);
}

#[test]
fn the_keys_of_format_2_hold_through_a_later_deletion_and_a_change_of_the_secret() {
    const SECRET: &str = "the secret of a cluster in format 2";
    const SOURCE: &str =
        "import { program } from 'tidewell'; export default program({ on: { go() { throw 1 } } })";
    let world = &mut World::new(Mode::Warm);
    for Piece { space, rows } in postcard::from_bytes::<Vec<_>>(include_bytes!("keys-2.rows")).unwrap() {
        for row in rows {
            let key = [&space.space_hash().to_be_bytes(), space.as_bytes(), &[0], &row.key].concat();
            world.disk.tables.0.insert((row.table, key.into()), row.value);
        }
    }
    restart_with(world, SECRET, None);
    world.pass(100);
    delete(world, "b", "a later deletion");
    world.pass(2_000);
    world.put("b", "doc", "3");
    change_secret(world, SECRET, "second");

    assert!(delete(world, "b", "deletion"));
    assert_eq!(world.get("b", "doc").as_deref(), Some("3"));
    let deploy = Request::Deploy {
        program: name("p"),
        code: Some(CodeRef::New(code(SOURCE, &[], &[]))),
        config: Some(json(r#"{"n":1}"#)),
        accept_from: Some(vec!["b".into()]),
        annotation: None,
        bounds: Default::default(),
    };
    let upgrade = Request::Upgrade { from: CodeHash::of(SOURCE), to: code(&format!("{SOURCE};"), &[], &[]) };
    let seq = world.status("a").seq;
    for repeat in [
        guarded("deploy", deploy, None),
        guarded("dismiss", Request::DismissFailure("a~2-09ada18e83".parse().unwrap()), None),
        guarded("upgrade", upgrade, None),
        guarded("remove", Request::RemoveProgram(name("p")), Some(Expect::Present)),
        secret("hunter2"),
    ] {
        world.ok("a", repeat);
    }
    assert_eq!(world.status("a").seq, seq, "none was carried out again");
    assert_eq!(code_of(world.call("a", secret("hunter3"))), ErrorCode::KeyReused);
}

#[test]
fn a_write_that_is_repeated_under_a_random_key_does_not_run_again_for_the_next_tenant() {
    in_every_mode(|world| {
        let [random, chosen] =
            ["9b2c6f1e-3d4a-4b5c-8d6e-7f8091a2b3c4", "order-17"].map(|key| post("1", Some(key), 0));
        world.install("a");
        world.ok("a", random.clone());
        world.ok("a", chosen.clone());
        for deletion in ["first", "second"] {
            delete(world, "a", deletion);
            world.pass(2_000);
            world.install("a");
            assert_eq!(code_of(world.call("a", random.clone())), ErrorCode::NotFound);
            assert_eq!(world.ok("a", chosen.clone()), world.ok("a", chosen.clone()));
            assert_eq!(world.pending("a").len(), 1);
        }
    });
}
