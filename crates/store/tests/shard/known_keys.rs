//! A new idempotency key costs no read, and a used one is never taken for new.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::backup::RestoreStep;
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
    use_keys_in(world, "a", keys)
}

fn use_keys_in(world: &mut World, space: &str, keys: &[String]) -> (Seq, u64) {
    let counts = |world: &mut World| (world.status(space).seq, world.shard.stats().counters.key_reads);
    let before = counts(world);
    keys.iter().for_each(|key| drop(world.ok(space, keyed(key))));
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
    assert!(matches!(use_keys(world, &named("key", 10_000)), (10_000, 4_000..8_000)));
    assert!(world.shard.stats().cache_bytes <= 8 << 10);
    assert_eq!(use_keys(world, &named("key", 10_000)).0, 0);
}

/// Each space gets so many new keys, with time for steps between them. Gives how many were read.
fn grow(world: &mut World, spaces: &[String], prefix: &str, count: usize) -> u64 {
    let mut reads = 0;
    let keys = named(prefix, count);
    for (keys, space) in keys.chunks(25).flat_map(|keys| spaces.iter().map(move |space| (keys, space))) {
        let (new, read) = use_keys_in(world, space, keys);
        assert_eq!(new, keys.len() as Seq);
        reads += read;
        world.pass(10);
    }
    reads
}

#[test]
fn over_many_periods_few_keys_are_read_and_expired_ones_take_no_memory() {
    let (world, spaces) = (&mut World::new(Mode::Warm), ["a".to_owned()]);
    world.put("a", "doc", "1");
    let bytes = world.shard.stats().cache_bytes;
    for round in 0..24 {
        let reads = grow(world, &spaces, &format!("round {round}"), 1_000);
        assert!(reads < 30, "{reads} in round {round}");
        // Six rounds' keys are stored. Their filter may have just been replaced, or be about to be.
        assert!(world.shard.stats().cache_bytes < bytes + 5 * 6_000, "in round {round}");
        assert_eq!(use_keys(world, &named(&format!("round {}", round.max(3) - 3), 1_000)).0, 0);
        world.jump(RETENTION / 4);
    }
    world.pass(2 * RETENTION);
    assert_eq!(world.shard.stats().cache_bytes, bytes);
}

#[test]
fn spaces_share_a_tight_budget_and_none_goes_without_a_filter() {
    let (world, spaces) = (&mut World::new(Mode::Warm), named("space", 12));
    world.retention = 100 * RETENTION;
    world.reopen();
    // In the end, about a byte for each key.
    world.shard.set_cache_bytes(64 << 10);
    spaces.chunks(3).for_each(|some| _ = grow(world, some, "old", 1_750));
    for space in spaces.chunks(1) {
        let reads = grow(world, space, "new", 250);
        assert!(reads < 75, "{reads} in {space:?}");
        assert_eq!(use_keys_in(world, &space[0], &named("old", 1_750)).0, 0);
    }
    assert!(world.shard.stats().cache_bytes <= 64 << 10);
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
        assert_eq!(use_keys(new, &keys).0, 0);
        keep_busy(new, "new");
        assert_eq!(use_keys(new, &keys).0, 0);
    });
    let [begin, _, seal, open] = steps;
    let writes = rows_of(old).into_iter().map(|row| RestoreStep::Write(vec![row]));
    let steps = Vec::from_iter([begin].into_iter().chain(writes).chain([seal, open]));
    for change_at in 0..steps.len() {
        let new = &mut World::new(Mode::Warm);
        for (at, step) in steps.iter().enumerate() {
            if at == change_at {
                new.change_leader();
            }
            new.ok("a", Request::Restore(7, step.clone()));
        }
        assert_eq!(use_keys(new, &keys).0, 0, "with a new leader at step {change_at}");
    }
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
fn a_used_key_is_known_at_every_stage_of_its_filter() {
    for seed in 0..12 {
        let (world, mut rng) = (&mut World::new(Mode::Warm), ChaCha8Rng::seed_from_u64(seed));
        let mut used = Vec::new();
        for step in 0..400 {
            match rng.random_range(0..100) {
                0..3 => world.change_leader(),
                3..5 => world.split_down_to(world.route.range),
                5..10 => world.shard.set_cache_bytes(rng.random_range(4 << 10..32 << 10)),
                10..14 => world.jump(rng.random_range(0..RETENTION / 3)),
                14..20 => world.disk.unreadable_later = Some((world.disk.scans.get() + step % 8, "a\0k")),
                _ => {}
            }
            world.pass(10);
            world.disk.unreadable_later = None;
            used.retain(|(at, _)| at + RETENTION > world.now.mono);
            let new = named(&step.to_string(), rng.random_range(1..20));
            assert_eq!(use_keys(world, &new).0, new.len() as Seq, "seed {seed}, step {step}");
            used.extend(new.into_iter().map(|key| (world.now.mono, key)));
            let old = Vec::from_iter((0..8).map(|_| used[rng.random_range(0..used.len())].1.clone()));
            assert_eq!(use_keys(world, &old).0, 0, "seed {seed}, step {step}");
        }
        assert_eq!(use_keys(world, &Vec::from_iter(used.into_iter().map(|it| it.1))).0, 0, "seed {seed}");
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
