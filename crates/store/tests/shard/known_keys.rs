//! A new idempotency key costs no read, and a used one is never taken for new.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::request::{Commit, Request};
use tidewell_model::{ErrorCode, Seq};

use crate::backups::{rows_of, steps_for};
use crate::events::uuid_v7;
use crate::shorthand::*;
use crate::world::*;

fn keyed(key: &str) -> Request {
    Request::Commit(Commit { key: Some(key.into()), ..commit(&[("doc", Some("1"))]) })
}

/// How many of them were taken for new, and how many were read.
fn use_keys(world: &mut World, keys: &[String]) -> (Seq, u64) {
    let counts = |world: &mut World| (world.status("a").seq, world.shard.stats().counters.key_reads);
    let before = counts(world);
    keys.iter().for_each(|key| drop(world.ok("a", keyed(key))));
    let after = counts(world);
    world.shard.check_invariants(&world.disk);
    (after.0 - before.0, after.1 - before.1)
}

fn named(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}-{number}")).collect()
}

/// Uses new keys for a second, which is what gets filters filled.
fn keep_busy(world: &mut World, prefix: &str) {
    for keys in named(prefix, 200).chunks(2) {
        assert_eq!(use_keys(world, keys).0, 2);
        world.pass(10);
    }
}

#[test]
fn a_new_leader_reads_keys_until_its_filters_are_whole() {
    let world = &mut World::new(Mode::Warm);
    for prefix in ["first", "second"] {
        let reads = world.disk.reads.get();
        named(prefix, 2_000).iter().for_each(|key| drop(world.ok("a", keyed(key))));
        assert!(world.disk.reads.get() - reads < 100);
        world.pass(RETENTION / 3);
    }
    world.change_leader();
    assert_eq!(use_keys(world, &named("early", 100)), (100, 100));
    keep_busy(world, "meanwhile");
    assert!(matches!(use_keys(world, &named("late", 1_000)), (1_000, ..50)));
    for (prefix, count) in [("first", 2_000), ("second", 2_000), ("early", 100), ("meanwhile", 200)] {
        assert_eq!(use_keys(world, &named(prefix, count)).0, 0);
    }
}

#[test]
fn uuids_from_clocks_that_differ_are_not_read_and_take_no_lasting_memory() {
    let world = &mut World::new(Mode::Warm);
    world.retention = 100 * RETENTION;
    world.reopen();
    world.put("a", "doc", "1");
    let (bytes, now) = (world.shard.stats().cache_bytes, world.now.wall);
    let around = |now: u64| Vec::from_iter((0..1_000).map(|n| uuid_v7(now - 10_000 + n * 7_919 % 20_000)));
    assert!(matches!(use_keys(world, &around(now)), (1_000, ..20)));
    world.pass(2 * RETENTION);
    assert_eq!(world.shard.stats().cache_bytes, bytes);
    world.change_leader();
    assert!(matches!(use_keys(world, &around(world.now.wall)), (1_000, ..20)));
    assert_eq!(use_keys(world, &around(now)).0, 0);
}

#[test]
fn keys_beyond_the_budget_are_read() {
    let world = &mut World::new(Mode::Warm);
    world.shard.set_cache_bytes(8 << 10);
    assert!(matches!(use_keys(world, &named("key", 10_000)), (10_000, 8_000..9_500)));
    assert!(world.shard.stats().cache_bytes <= 8 << 10);
    assert_eq!(use_keys(world, &named("key", 10_000)).0, 0);
}

#[test]
fn a_read_error_never_completes_a_filter() {
    let world = &mut World::new(Mode::Warm);
    use_keys(world, &named("old", 1_000));
    world.change_leader();
    use_keys(world, &named("new", 16));
    world.disk.unreadable = Some("a\0k");
    world.pass(10);
    assert_eq!((world.read_errors, world.disk.unreadable.take().is_some()), (1, true));
    keep_busy(world, "later");
    assert_eq!(use_keys(world, &named("old", 1_000)).0, 0);
}

#[test]
fn restored_keys_are_known() {
    let old = &mut World::new(Mode::Warm);
    // The second is beyond the saved mark, which holds only for periods that the new cluster has long passed.
    let keys = [uuid_v7(old.now.wall), uuid_v7(old.now.wall + 100 * RETENTION), "plain".into()];
    use_keys(old, &keys);
    let steps = steps_for(rows_of(old));
    in_every_mode(|new| {
        new.now.mono += 3 * RETENTION;
        steps.iter().for_each(|step| drop(new.ok("a", Request::Restore(7, step.clone()))));
        keep_busy(new, "new");
        assert_eq!(use_keys(new, &keys).0, 0);
    });
}

#[test]
fn a_former_tenants_uuids_are_known() {
    in_every_mode(|world| {
        let keys = [uuid_v7(world.now.wall + 5_000), "6f1c2b7e-3a4d-4c5e-8f60-123456789abc".into()];
        use_keys(world, &keys);
        let seen = world.status("a").seq;
        world.ok("a", Request::Delete { tenant: None, seen, key: None });
        world.pass(1_000);
        keep_busy(world, "new");
        use_keys(world, &[uuid_v7(world.now.wall)]);
        keys.iter().for_each(|key| assert_eq!(code_of(world.call("a", keyed(key))), ErrorCode::NotFound));
    });
}

#[test]
fn no_mix_of_clocks_leaders_and_budgets_makes_a_used_key_new() {
    for seed in 0..30 {
        let (world, mut rng) = (&mut World::new(Mode::Warm), ChaCha8Rng::seed_from_u64(seed));
        world.retention = 20 * RETENTION;
        world.reopen();
        let mut used = vec!["first".to_owned()];
        use_keys(world, &used);
        for step in 0..600 {
            world.jump(rng.random_range(0..2_000));
            world.pass(10);
            let key = match rng.random_range(0..200) {
                0..4 => {
                    world.change_leader();
                    continue;
                }
                4..8 => {
                    world.shard.set_cache_bytes(1 << rng.random_range(9..16));
                    continue;
                }
                8 => uuid_v7(world.now.wall + 2 * world.retention),
                9..60 => uuid_v7(world.now.wall - 100_000 + rng.random_range(0..130_000)),
                60..100 => step.to_string(),
                _ => used[rng.random_range(0..used.len())].clone(),
            };
            let is_new = !used.contains(&key);
            used.push(key.clone());
            assert_eq!(use_keys(world, &[key]).0, Seq::from(is_new), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn the_half_of_a_split_keeps_its_filters_and_a_next_leader_gets_none() {
    let world = &mut World::new(Mode::Warm);
    use_keys(world, &named("old", 1_000));
    world.split_down_to(tidewell_model::storage::HashRange { first: 0, last: name("a").space_hash() });
    assert!(matches!(use_keys(world, &named("new", 1_000)), (1_000, ..50)));
    assert_eq!(use_keys(world, &named("old", 1_000)).0, 0);
    world.route.term += 1;
    world.split_down_to(world.route.range);
    assert_eq!(use_keys(world, &named("later", 10)), (10, 10));
}
