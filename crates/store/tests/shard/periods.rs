//! Keys and outcomes by period, and those of format 1 beside them.

use bytes::Bytes;
use tidewell_model::event::EventId;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::{Table, Txn};
use tidewell_model::{ErrorCode, EventErrorCode, Leadership};

use crate::expect;
use crate::shorthand::*;
use crate::world::*;

fn posted(world: &mut World, key: &str) -> EventId {
    expect!(Response::Event, world.ok("a", post("1", Some(key), 0))).id
}

fn handled_post(world: &mut World, key: &str) -> EventId {
    let id = posted(world, key);
    world.handle_next("a", Ok(json("7")), vec![]);
    id
}

#[test]
fn a_key_and_its_outcome_last_for_the_retention_whenever_in_a_period_they_were_written() {
    const STEPS: usize = 13;
    in_every_mode(|world| {
        world.install("a");
        let mut ids = Vec::new();
        for step in 0..3 * STEPS {
            ids.push(handled_post(world, &step.to_string()));
            for (earlier, id) in ids.iter().enumerate().skip(step.saturating_sub(STEPS)) {
                assert_eq!(posted(world, &earlier.to_string()), *id);
                assert_eq!(world.outcome("a", id), Some(Ok(json("7"))));
            }
            world.pass(RETENTION / STEPS as u64);
        }
        assert!(world.keys(Table::History, "a", 'p').len() <= 6);
        assert_ne!(posted(world, "0"), ids[0]);
    });
}

#[test]
fn expiry_takes_as_many_writes_for_a_thousand_keys_as_for_one() {
    let writes = [1, 1_000].map(|keys| {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        (0..keys).for_each(|key| drop(handled_post(world, &key.to_string())));
        let before = world.disk.writes;
        world.pass(2 * RETENTION);
        assert_eq!((world.disk.tables.periods(), world.keys(Table::History, "a", 'p')), (vec![], vec![]));
        world.disk.writes - before
    });
    assert_eq!(writes[0], writes[1]);
}

#[test]
fn a_retry_is_pending_for_as_long_as_it_takes_and_its_outcome_lasts_from_then() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let id = posted(world, "k");
    world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]);
    world.pass(RETENTION / 2);
    world.ok("a", Request::RetryFailure(id.clone()));
    assert_eq!(world.outcome("a", &id), None);
    world.pass(2 * RETENTION);
    assert_eq!(world.outcome("a", &id), None);
    world.handle_next("a", Ok(json("2")), vec![]);
    world.pass(RETENTION - 10);
    assert_eq!(world.outcome("a", &id), Some(Ok(json("2"))));
    assert_eq!(world.keys(Table::History, "a", 'r'), []);
}

/// Space `a` gets a header, a key `old` for the event at seq 1, and its outcome, all stamped 0 and as format 1 has them.
fn with_rows_of_format_1() -> (World, EventId) {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    posted(&mut world, "old");
    let fingerprint = world.disk.tables.0[&world.aging_keys("a", 'k')[0]].slice(1..9);
    let (_, prefix): &(Table, Bytes) = world.disk.tables.0.keys().next().unwrap();
    let (prefix, mut world) = (prefix.clone(), World::new(Mode::Warm));
    let mut put = |table, key: &[&[u8]], row: &[&[u8]]| {
        world.disk.put(table, &[&prefix[..], &key.concat()].concat(), &[&[1], &row.concat()[..]].concat());
    };
    put(Table::Spaces, &[], &[&[2], &[0; 20], &[1, 0, 0]]);
    put(Table::History, &[b"k\0\x03ann", b"old"], &[&[0], &fingerprint, &[0, 1]]);
    put(Table::History, &[b"r\0", &1u64.to_be_bytes()], &[b"\0\x01\x01\x03ann\x01\0\x017\x02"]);
    world.reopen();
    world.install("a");
    (world, EventId::Local { space: name("a"), seq: 1, leadership: Leadership::NONE })
}

#[test]
fn keys_and_outcomes_of_format_1_count_beside_new_ones_until_they_expire() {
    let (mut world, old) = with_rows_of_format_1();
    let world = &mut world;
    world.pass(RETENTION - 10);
    let new = handled_post(world, "new");
    assert_eq!((posted(world, "old"), world.outcome("a", &old)), (old, Some(Ok(json("7")))));
    assert_eq!(code_of(world.call("a", post("2", Some("old"), 0))), ErrorCode::KeyReused);
    world.pass(RETENTION / 2);
    assert_eq!(
        (world.keys(Table::History, "a", 'k'), world.keys(Table::History, "a", 'r')),
        (vec![], vec![])
    );
    assert_eq!(posted(world, "new"), new);
}

#[test]
fn an_outcome_of_format_3_is_found_until_its_event_is_retried() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let id = posted(world, "k");
    let seq = world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![]).seq;
    let (table, key) = world.aging_keys("a", 'o').remove(0);
    let row = world.disk.tables.0.remove(&(table, key.clone())).unwrap();
    let old_key = [&key[..10], b"r\0", &seq.to_be_bytes(), leadership(1).bytes()].concat();
    // The last byte is the cause, which format 3 lacks.
    world.disk.put(table, &old_key, &[&[3], &row[1..row.len() - 1]].concat());
    assert_eq!(world.outcome("a", &id), Some(failed(EventErrorCode::HandlerThrew)));
    world.ok("a", Request::RetryFailure(id.clone()));
    assert_eq!(world.outcome("a", &id), None);
}

#[test]
fn an_invented_past_leaves_real_rows_that_expire_as_the_shard_is_aged() {
    use tidewell_model::request::{InjectedFault, Past};

    in_every_mode(|world| {
        world.install("a");
        let mut age = |age, events, partners| {
            let past = Past { age, events, partners, prefix: "b-".into() };
            world.ok("a", Request::InjectFault(InjectedFault::Age(past.into())));
            world.pass(100);
            let pairs = ['m', 's'].map(|tag| world.keys(Table::Data, "a", tag).len());
            (world.aging_keys("a", 'k').len(), pairs)
        };
        assert_eq!(age(0, 30, 5), (30, [5, 5]));
        assert_eq!(age(RETENTION, 20, 7), (50, [7, 7]));
        assert_eq!(age(RETENTION * 3 / 2, 0, 0), (20, [7, 7]));
        let id = handled_post(world, "real");
        assert_eq!((posted(world, "real"), world.outcome("a", &id)), (id, Some(Ok(json("7")))));
    });
}
