//! Stored secrets, when the key changes or is missing.

use tidewell_model::request::{Request, Secret};
use tidewell_model::storage::Table;
use tidewell_store::Keyring;

use crate::http::{answer, only_reply, replace_secret, request_without_reply, requesting};
use crate::shorthand::*;
use crate::world::*;

pub fn restart_with(world: &mut World, secret: &str, old: Option<&str>) {
    world.keyring = Keyring::new(secret.as_bytes(), old.map(str::as_bytes));
    world.http.clear();
    world.reopen();
}

fn assert_carries_and_hides_its_secret(world: &mut World) {
    let job = world.http.pop().unwrap();
    assert_eq!(job.headers[1].1.0, "hunter2");
    answer(world, job, 200);
    assert!(only_reply(world).ends_with(r#""body":"got [secret]"}"#));
    assert_eq!((world.failures("a").len(), world.shard.stats().spaces_to_reencrypt), (0, 0));
}

#[test]
fn under_a_wrong_key_a_request_waits_however_long_and_nothing_is_lost() {
    let world = &mut requesting(1);
    restart_with(world, "wrong", None);
    for _ in 0..200 {
        world.jump(60_000);
        world.pass(20);
    }
    assert_eq!((world.http.len(), world.shard.stats().spaces_to_reencrypt), (0, 1));
    restart_with(world, "first", None);
    world.pass(10_000);
    assert_carries_and_hides_its_secret(world);
}

#[test]
fn with_the_old_key_all_is_reencrypted_so_that_it_is_not_needed_again() {
    let world = &mut requesting(1);
    // Several steps' worth, ahead of the one that the request carries.
    for number in 0..100 {
        let value = Some(Secret("x".repeat(8_000)));
        world.ok("a", Request::SetSecret { name: name(&format!("s{number}")), value });
    }
    restart_with(world, "second", Some("first"));
    world.pass(10);
    assert_eq!(world.shard.stats().spaces_to_reencrypt, 1);
    world.pass(100);
    restart_with(world, "second", None);
    assert_eq!(world.shard.stats().spaces_to_reencrypt, 0);
    world.pass(10);
    assert_carries_and_hides_its_secret(world);
}

fn lead_with_both(world: &mut World) {
    world.keyring = Keyring::new(b"second", None).accepting(Some(b"first"));
    world.reopen();
    world.pass(100);
    assert_eq!(world.shard.stats().spaces_to_reencrypt, 0);
}

#[test]
fn after_a_leader_with_two_secrets_either_opens_all_and_then_the_other_nothing() {
    for (kept, withdrawn) in [("first", "second"), ("second", "first")] {
        let world = &mut requesting(1);
        lead_with_both(world);
        let write = crate::keys::secret("set meanwhile");
        let answer = world.ok("a", write.clone());

        restart_with(world, kept, None);
        assert_eq!(world.ok("a", write), answer);
        world.pass(10_000);
        assert_carries_and_hides_its_secret(world);

        restart_with(world, withdrawn, None);
        world.emit("a", vec![request_without_reply()]);
        world.pass(10_000);
        assert_eq!((world.http.len(), world.shard.stats().spaces_to_reencrypt), (0, 1));
    }
}

#[test]
fn when_the_key_is_lost_a_secret_can_be_set_again_and_its_requests_retried() {
    let world = &mut requesting(0);
    world.emit("a", vec![request_without_reply()]);
    world.pass(10);
    restart_with(world, "second", None);
    world.pass(10);
    replace_secret(world, "hunter2");
    world.pass(60_000);
    // What its first attempt carried is not known, so no answer to that could be redacted.
    let [failure] = world.failures("a").try_into().unwrap();
    assert!(failure.error.message.contains("another secret of the cluster"), "{failure:?}");
    assert_eq!((world.http.len(), world.shard.stats().spaces_to_reencrypt), (0, 0));
    world.ok("a", Request::RetryFailure(failure.id));
    world.pass(10);
    assert_eq!(world.http[0].headers[1].1.0, "hunter2");
}

#[test]
fn secrets_and_records_of_format_1_work_and_are_encrypted_unasked() {
    let world = &mut requesting(1);
    // Under another key the header is not trusted, as one of format 1 is not.
    for (table, row) in [(Table::Data, &b"\x01\x07hunter2"[..]), (Table::Queues, b"\x01\x01\x07hunter2")] {
        let [key] = world.keys(table, "a", 'w').try_into().unwrap();
        world.disk.tables.0.insert(key, row.into());
    }
    restart_with(world, "second", None);
    world.pass(10);
    assert!(world.disk.tables.0.values().all(|row| !holds(row, b"hunter2")));
    assert_carries_and_hides_its_secret(world);
}
