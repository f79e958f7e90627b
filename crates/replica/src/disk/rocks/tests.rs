use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use tidewell_model::storage::HashRange;

use super::*;
use crate::disk::tuning::BATCH_FILES;

fn open(dir: &Path) -> Arc<Rocks> {
    Rocks::open(&Arc::new(DataFolder::lock(dir, "store").unwrap()), true, &Budget::of(64 << 20))
        .unwrap()
        .into()
}

#[test]
fn a_size_that_was_asked_for_before_follows_each_write() {
    let dir = tempfile::tempdir().unwrap();
    let (rocks, value) = (open(dir.path()), vec![7; 100_000]);
    for written in 0..3 {
        assert_eq!(rocks.size(HashRange::ALL) / 100_000, written);
        let key = &[written as u8; 9];
        rocks.write([EngineWrite::Put { table: Table::Data, key, value: &value }].into_iter()).unwrap();
    }
}

/// Every real batch has one.
const RECORD: EngineWrite<'_> = EngineWrite::Record { group: 1, record: b"record" };
const MOST_FILES: usize = (tuning::MOST_FILL * BATCH_FILES as f64) as usize;

fn write_files(rocks: &Rocks, count: usize) {
    for _ in 0..count {
        let put = EngineWrite::Put { table: Table::Data, key: b"key", value: b"value" };
        rocks.write([put, RECORD].into_iter()).unwrap();
    }
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(COMPACTION_POLL);
    }
}

#[test]
fn a_probe_finds_just_the_stored_keys_however_far_apart_it_asks() {
    let dir = tempfile::tempdir().unwrap();
    let (rocks, table) = (open(dir.path()), Table::Queues);
    let keys: Vec<_> = (0..3_000u32).map(u32::to_be_bytes).collect();
    rocks.write(keys.iter().step_by(2).map(|key| EngineWrite::Put { table, key, value: b"row" })).unwrap();
    rocks.write(keys.iter().step_by(6).map(|key| EngineWrite::Delete { table, key })).unwrap();
    for stride in [1, 7, 3 * STEPS_BEFORE_A_SEEK + 1, 9 * STEPS_BEFORE_A_SEEK + 1] {
        let mut is_stored = rocks.probe(table);
        for (at, key) in keys.iter().enumerate().step_by(stride) {
            assert_eq!(is_stored(key), at % 2 == 0 && at % 6 != 0, "key {at}, {stride} apart");
        }
    }
}

/// It works, but its jobs wait for as long as the second part lives.
fn held_compactor(rocks: &Arc<Rocks>) -> (Compactor, impl Drop) {
    let turn = rocks.compaction.take_turn();
    (Compactor::start(rocks).unwrap(), turn)
}

#[test]
fn large_files_crowd_the_first_level_of_a_small_disk_sooner() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    let (_compactor, _turn) = held_compactor(&rocks);
    let row = EngineWrite::Put { table: Table::Data, key: b"key", value: &[7; 100_000] };
    (0..BATCH_FILES).for_each(|_| rocks.write([row, RECORD].into_iter()).unwrap());
    assert!(!rocks.is_crowded());
    rocks.note_free_disk(4_000_000);
    rocks.measure_headroom();
    assert!(rocks.is_crowded());
}

#[test]
fn writes_go_on_while_it_is_crowded_and_compaction_alone_ends_that() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    let (_compactor, turn) = held_compactor(&rocks);
    assert!(!rocks.is_crowded());
    write_files(&rocks, MOST_FILES - 1);
    assert!(rocks.is_crowded());
    drop(turn);
    wait_until("the first level is compacted", || !rocks.is_crowded());
    assert!(rocks.files().new.len() < MOST_FILES - BATCH_FILES / 2);
}

#[test]
fn it_can_be_crowded_again_after_a_compaction_has_failed_and_recovered() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let mut options = tuning::database(&Budget::of(64 << 20), true);
    // Lets RocksDB go on after any error, as it does after a passing lack of space.
    options.set_paranoid_checks(false);
    let rocks = Arc::new(Rocks::open_with(&folder, options).unwrap());
    write_files(&rocks, BATCH_FILES + 1);

    let numbers = rocks.db.live_files().unwrap().into_iter().map(|file| file.name[1..7].parse::<u64>());
    let next = numbers.map(Result::unwrap).max().unwrap() + 1;
    let obstacle = |number| folder.state_path().join(format!("{number:06}.sst"));
    (next..next + 20).for_each(|number| fs::create_dir(obstacle(number)).unwrap());
    let _compactor = Compactor::start(&rocks).unwrap();
    wait_until("a compaction fails", || !rocks.compaction.is_working());
    // RocksDB may have removed some itself.
    (next..next + 20).for_each(|number| drop(fs::remove_dir(obstacle(number))));
    wait_until("one succeeds", || rocks.files().new.is_empty() && rocks.compaction.is_working());

    let _turn = rocks.compaction.take_turn();
    write_files(&rocks, (tuning::CROWDED_FILL * BATCH_FILES as f64) as usize + 1);
    assert!(rocks.is_crowded());
}

#[test]
fn an_expired_period_loses_its_files_without_a_compaction_and_later_rows_stay() {
    let dir = tempfile::tempdir().unwrap();
    let (rocks, [old, new]) = (open(dir.path()), [1, 2].map(Period::from));
    let write = |period, writes: &[EngineWrite<'_>]| {
        rocks.admit([period].into_iter());
        rocks.write(writes.iter().copied()).unwrap();
    };
    let keys: Vec<_> = (0..400u64).map(|number| [number.to_be_bytes(), [1; 8]].concat()).collect();
    let value = &Vec::from_iter(rand::random_iter::<u8>().take(9_000));
    let put = |period, key| EngineWrite::Put { table: Table::Period(period), key, value };
    for period in [old, new] {
        write(period, &keys.iter().map(|key| put(period, key)).collect::<Vec<_>>());
    }
    rocks.note_free_disk(0);
    rocks.measure_headroom();
    assert!(rocks.rewrite());
    let whole = rocks.size(HashRange::ALL);

    let middle = 200u64.to_be_bytes();
    write(
        old,
        &[EngineWrite::Expire { period: old, start: &[0; 8], end: Some(&middle) }, put(old, &keys[9])],
    );
    assert!((70..80).contains(&(100 * rocks.size(HashRange::ALL) / whole)));
    let has = |period, at: usize| rocks.snapshot().get(Table::Period(period), &keys[at]).unwrap().is_some();
    assert!((0..keys.len()).all(|at| has(new, at) && has(old, at) == (at == 9 || at >= 200)));

    write(new, &[EngineWrite::Expire { period: old, start: &[0; 8], end: None }]);
    write(new, &[put(new, &keys[0])]);
    assert_eq!(periods::read_list(&rocks.db).unwrap(), [new].into());
}

/// Returns the size of the file.
fn write_noise(rocks: &Rocks, rows: impl Iterator<Item = u64>) -> u64 {
    let keys = Vec::from_iter(rows.map(|row| [7, row].map(u64::to_be_bytes).concat()));
    let (value, before) = (&Vec::from_iter(rand::random_iter::<u8>().take(60_000)), bytes_in_files(rocks));
    rocks
        .write(keys.iter().map(|key| EngineWrite::Put { table: Table::Data, key, value }).chain([RECORD]))
        .unwrap();
    bytes_in_files(rocks) - before
}

fn write_a_bad_block(rocks: &Rocks) {
    let middle = write_noise(rocks, 0..100) / 2;
    let path = rocks.folder.state_path().join(&rocks.db.live_files().unwrap()[0].name[1..]);
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", middle).unwrap();
}

fn bytes_in_files(rocks: &Rocks) -> u64 {
    rocks.db.live_files().unwrap().iter().map(|file| file.size as u64).sum()
}

#[test]
fn dropping_a_damaged_copys_rows_does_not_cost_the_whole_state() {
    for restarts in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut rocks = open(dir.path());
        write_a_bad_block(&rocks);
        let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
        assert!(rocks.snapshot().scan(all, &mut |_, _| true).is_err());
        if restarts {
            drop(rocks);
            rocks = open(dir.path());
        }

        let drop_rows = EngineWrite::DeleteRange { table: Table::Data, start: &[], end: None };
        let mut shrinkage = Shrinkage::default();
        shrinkage.count(&drop_rows);
        assert!(!shrinkage.is_empty());
        rocks.write([drop_rows, EngineWrite::Record { group: 1, record: b"partial" }].into_iter()).unwrap();
        rocks.note_shrinkage(shrinkage.written(&rocks));
        write_files(&rocks, 1);
    }
}

#[test]
fn a_file_in_which_a_read_has_failed_is_known_as_bad_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_a_bad_block(&rocks);
    assert_eq!(rocks.bad_file(), None);
    let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
    let ReadError(error) = rocks.snapshot().scan(all, &mut |_, _| true).unwrap_err();
    drop(rocks);
    assert!(error.contains(&open(dir.path()).bad_file().unwrap()));
}

#[test]
fn a_compaction_that_meets_a_bad_block_lists_the_file_and_writes_go_on() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_a_bad_block(&rocks);
    let (table, key, value) = (Table::Data, &[7, 1].map(u64::to_be_bytes).concat(), &vec![7; 500_000]);
    let _compactor = Compactor::start(&rocks).unwrap();
    // The first level cannot hold this many files, so the writes wait for its compaction.
    for _ in 0..MOST_FILES + 3 {
        rocks.write([EngineWrite::Put { table, key, value }, RECORD].into_iter()).unwrap();
    }
    assert!(rocks.bad_file().is_some() && !DataFolder::is_noted_as_damaged(dir.path()));
    assert!(rocks.snapshot().get(table, key).unwrap().unwrap() == value[..]);
}

#[test]
fn a_write_gets_round_a_bad_block_however_many_files_await_compaction() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_a_bad_block(&rocks);
    let (table, key, value) = (Table::Data, &[7, 1].map(u64::to_be_bytes).concat(), &vec![7; 500_000]);
    let put = [EngineWrite::Put { table, key, value }, RECORD];
    (0..MOST_FILES - 1).for_each(|_| rocks.write(put.into_iter()).unwrap());
    let _compactor = Compactor::start(&rocks).unwrap();
    // Each adds a file, up to more than the 36 at which RocksDB stops writes by default.
    let shielding = rocks.clone();
    let thread = std::thread::spawn(move || (0..40).for_each(|_| shielding.shield_from_search().unwrap()));
    wait_until("the shields are written", || thread.is_finished());
    thread.join().unwrap();
    rocks.write(put.into_iter()).unwrap();
    assert!(rocks.files().new.len() > 40 && rocks.bad_file().is_some());
}

/// As after a sync of the manifest that reported an error: it has the record, and the folder has only the inputs.
#[test]
fn a_state_opens_without_the_output_of_a_compaction_whose_inputs_are_left() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    let folder = rocks.folder.clone();
    write_files(&rocks, 3);
    rocks.write([EngineWrite::Put { table: Table::Data, key: b"key", value: b"last" }].into_iter()).unwrap();
    rocks.db.disable_file_deletions().unwrap();
    rocks.db.compact_range::<&[u8], &[u8]>(None, None);
    let outputs = rocks.db.live_files().unwrap();
    drop(rocks);
    outputs.iter().for_each(|it| fs::remove_file(folder.state_path().join(&it.name[1..])).unwrap());
    for _ in 0..2 {
        let rocks = Arc::new(Rocks::open(&folder, false, &Budget::of(0)).unwrap());
        assert_eq!(rocks.snapshot().get(Table::Data, b"key"), Ok(Some("last".into())));
    }
}

#[test]
fn a_compaction_that_cannot_write_still_stops_all_writes() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_files(&rocks, BATCH_FILES + 1);
    let (state, elsewhere) = (rocks.folder.state_path(), dir.path().join("elsewhere"));
    fs::rename(&state, &elsewhere).unwrap();
    assert!(!rocks.rewrite());
    fs::rename(&elsewhere, &state).unwrap();
    assert!(rocks.write([EngineWrite::Record { group: 1, record: b"record" }].into_iter()).is_err());
    assert!(rocks.bad_file().is_none() && !DataFolder::is_noted_as_damaged(dir.path()));
}

/// A compaction deletes its files only when it has written all the new ones, so the disk holds both.
#[test]
fn the_room_that_a_compaction_takes_is_claimed_beforehand_and_given_up_with_the_rows() {
    let dir = tempfile::tempdir().unwrap();
    let (rocks, files) = (open(dir.path()), BATCH_FILES as u64 + 1);
    let old: u64 = (0..files).map(|file| write_noise(&rocks, (0..5).map(|row| row * files + file))).sum();
    let claimed = rocks.room_to_compact();
    let compactor = Compactor::start(&rocks).unwrap();
    wait_until("the first level is compacted", || rocks.files().new.is_empty());
    drop(compactor);
    assert!((bytes_in_files(&rocks)..=old).contains(&claimed));

    rocks
        .write([EngineWrite::DeleteRange { table: Table::Data, start: &[], end: None }].into_iter())
        .unwrap();
    assert!(rocks.rewrite());
    rocks.measure_headroom();
    assert!(rocks.room_to_compact() < old / 100);
}

#[test]
fn a_copy_is_vouched_for_once_it_reads_whole_and_until_new_damage_is_met() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let disk = crate::disk::Disk::open(&folder, 64 << 20).unwrap();
    let (rocks, voucher) = (&disk.engine.rocks, crate::disk::Voucher::of(&disk));
    let vouched = || {
        voucher.read_unproved(&Stalling(2.into()));
        Vec::from_iter(rocks.readable_copies())
    };
    write_a_bad_block(rocks);
    let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
    let ReadError(error) = rocks.snapshot().scan(all, &mut |_, _| true).unwrap_err();
    assert!(vouched().is_empty() && vouched().is_empty());

    rocks
        .write([EngineWrite::DeleteRange { table: Table::Data, start: &[], end: None }].into_iter())
        .unwrap();
    write_noise(rocks, 0..100);
    assert!(vouched() == [1] && rocks.bad_file().is_some());
    rocks.bad_files.note(&error);
    assert_eq!(rocks.readable_copies().len(), 1);
    let meet_more_damage = || rocks.bad_files.note(&error.replace("offset ", "offset 1"));
    assert!(!rocks.prove_readable(2, meet_more_damage) && rocks.readable_copies().is_empty());
}

#[test]
fn a_bad_file_keeps_a_store_unready_while_its_copy_is_demoted_but_not_with_two_copies() {
    use crate::disk::Copies;

    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let disk = crate::disk::Disk::open(&folder, 64 << 20).unwrap();
    let is_unready =
        |copy: &crate::GroupStatus| crate::disk::BadFiles::of(&disk).await_removal(|| vec![copy.clone()]);
    let mut copy = Stalling(2.into()).list().remove(0);
    copy.role = crate::Role::Learner;
    copy.voters.remove(0);
    write_a_bad_block(&disk.engine.rocks);
    assert!(!is_unready(&copy));
    let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
    disk.engine.rocks.snapshot().scan(all, &mut |_, _| true).unwrap_err();
    assert!(is_unready(&copy));
    copy.route.as_mut().unwrap().replicas.remove(0);
    assert!(!is_unready(&copy));
}

/// A store that stalls at its second look at its sound group.
struct Stalling(std::cell::Cell<u32>);

impl crate::disk::Copies for Stalling {
    fn list(&self) -> Vec<crate::GroupStatus> {
        if self.0.replace(self.0.get() + 1) == 1 {
            std::thread::sleep(Duration::from_secs(9));
        }
        let voters = Vec::from_iter((0..3).map(tidewell_model::NodeId));
        let (range, replicas, leader) = (HashRange::ALL, voters.clone(), Some(voters[1]));
        vec![crate::GroupStatus {
            group: 1,
            role: crate::Role::Follower,
            route: Some(tidewell_model::routing::Route {
                shard: 1,
                range,
                generation: 1,
                replicas,
                term: 1,
                leader,
            }),
            applied_index: 1,
            has_state: true,
            damaged: false,
            seems_sound: true,
            sound_sources: 0,
            voters,
            others: crate::Others::Whole,
            awaited: Vec::new(),
            size_bytes: 0,
            copies: Vec::new(),
        }]
    }

    fn replace(&self, _: tidewell_model::ShardId) {}

    fn room(&self) -> Option<u64> {
        None
    }
}

#[test]
fn a_store_that_has_stalled_waits_anew_before_it_gives_up_its_state() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let disk = crate::disk::Disk::open(&folder, 64 << 20).unwrap();
    write_a_bad_block(&disk.engine.rocks);
    let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
    disk.engine.rocks.snapshot().scan(all, &mut |_, _| true).unwrap_err();
    let (store, last_asked_at) = (Stalling(0.into()), std::cell::Cell::new(0));
    let announce = |intent| {
        if intent == crate::Intent::AskForTurn {
            last_asked_at.set(store.0.get());
        }
    };
    crate::disk::BadFiles::of(&disk).watch(&store, announce).unwrap_err();
    assert!(last_asked_at.get() > 2 && store.0.get() >= last_asked_at.get() + 12);
    assert!(DataFolder::is_noted_as_damaged(dir.path()));
}

#[test]
fn a_state_that_is_set_aside_leaves_its_records_behind() {
    use crate::disk::Disk;
    use crate::layout::{Contents, Position, Record, encode_stored};

    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let record = |contents| encode_stored(&Record { contents, applied: Position::BIRTH, ..Record::BLANK });
    let disk = Disk::open(&folder, 64 << 20).unwrap();
    write_a_bad_block(&disk.engine.rocks);
    for (group, contents) in [(1, Contents::Whole), (2, Contents::Damaged), (3, Contents::Absent)] {
        disk.engine
            .rocks
            .write([EngineWrite::Record { group, record: &record(contents) }].into_iter())
            .unwrap();
    }
    disk.engine.rocks.give_up("a file");
    drop(disk);

    let rocks = Disk::open_or_reset(&folder, 64 << 20).unwrap().engine.rocks;
    let kept = [(1, Contents::Partial), (2, Contents::Partial), (3, Contents::Absent)];
    assert_eq!(rocks.records().unwrap(), kept.map(|(group, contents)| (group, record(contents))));
    assert_eq!(rocks.size(HashRange::ALL), 0);
}

#[test]
fn the_records_outlast_damage_at_the_end_of_a_file_unless_they_are_outdated() {
    use crate::disk::Disk;
    use crate::layout::{Contents, Position, Record, encode_stored};

    for is_outdated in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
        let record =
            |contents| encode_stored(&Record { contents, applied: Position::BIRTH, ..Record::BLANK });
        let disk = Disk::open(&folder, 64 << 20).unwrap();
        let rocks = &disk.engine.rocks;
        let write = |contents| {
            rocks.write([EngineWrite::Record { group: 1, record: &record(contents) }].into_iter()).unwrap()
        };
        write(Contents::Whole);
        let file = folder.state_path().join(&rocks.db.live_files().unwrap()[0].name[1..]);
        let file = fs::File::options().write(true).open(file).unwrap();
        file.write_all_at(&[0; 20], file.metadata().unwrap().len() - 20).unwrap();
        rocks.give_up("a file");
        if is_outdated {
            write(Contents::Absent);
        }
        drop(disk);
        let kept = Disk::open_or_reset(&folder, 64 << 20).unwrap().engine.rocks.records().unwrap();
        assert_eq!(kept, Vec::from_iter((!is_outdated).then(|| (1, record(Contents::Partial)))));
    }
}

#[test]
fn the_scrub_takes_no_file_for_damaged_that_is_deleted_and_shortened_under_it() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_noise(&rocks, 0..100);
    let shortenings = std::cell::Cell::new(0);
    // As a compaction and then the reclaimer do, in three readings running.
    let shorten = |_| {
        if shortenings.get() < 3 {
            let path = rocks.folder.state_path().join(&rocks.db.live_files().unwrap()[0].name[1..]);
            let held = fs::File::options().write(true).open(&path).unwrap();
            write_noise(&rocks, 0..100);
            rocks.db.compact_range::<&[u8], &[u8]>(None, None);
            wait_until("the file was deleted", || !path.exists());
            held.set_len(100_000).unwrap();
            shortenings.set(shortenings.get() + 1);
        }
    };
    let territory = crate::command::Territory::of(1, HashRange::ALL);
    assert!(Rereader::new(rocks.clone()).reread(territory, &shorten).is_ok());
    assert_eq!((shortenings.get(), rocks.bad_file()), (3, None));
}

/// It spans all keys.
fn write_small_rows(rocks: &Rocks, count: usize, value: &[u8]) {
    let keys = BTreeSet::<[u8; 16]>::from_iter(rand::random_iter().take(count));
    rocks
        .write(keys.iter().map(|key| EngineWrite::Put { table: Table::Data, key, value }).chain([RECORD]))
        .unwrap();
}

#[test]
fn compactions_that_lag_claim_at_most_half_of_the_free_disk() {
    const FREE: u64 = 42 << 20;
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    rocks.note_free_disk(FREE);
    let _compactor = Compactor::start(&rocks).unwrap();
    for file in 0..60 {
        write_small_rows(&rocks, 20_000, &[7; 20]);
        assert!(rocks.room_to_compact() <= FREE / 2, "{} at file {file}", rocks.room_to_compact());
    }
}

/// Its rows shrink to a fraction in the lower levels, so a claim that mistook either size for the other would show.
#[test]
fn the_room_for_compactions_covers_each_job_of_a_compressed_rewrite_whatever_the_limits_were_before() {
    for [free_before, free] in [[10 << 20, 20 << 20], [20 << 20, 2 << 20], [1 << 30, 4 << 20]] {
        let dir = tempfile::tempdir().unwrap();
        let rocks = open(dir.path());
        write_small_rows(&rocks, 40_000, &[7; 200]);
        rocks.note_free_disk(free_before);
        rocks.measure_headroom();
        assert!(rocks.rewrite());
        (0..3).for_each(|_| write_small_rows(&rocks, 20_000, &[7; 200]));
        drop(rocks);
        let rocks = open(dir.path());
        let claimed_at_start = rocks.room_to_compact();
        rocks.note_free_disk(free);

        let mut written_in_all = 0;
        rocks.measure_headroom();
        let mut run = |jobs: Vec<plan::Job>| {
            for job in &jobs {
                rocks.measure_headroom();
                let (before, claimed) = (rocks.files(), rocks.room_to_compact());
                rocks.run_in_turn(job, 0).unwrap();
                let after = rocks.files();
                let written =
                    files::bytes_of(after.all().filter(|it| before.all().all(|old| old.name != it.name)));
                assert!(
                    written <= claimed.min(claimed_at_start),
                    "{written} of {claimed}, with {free} free: {job:?}"
                );
                written_in_all += written;
            }
            !jobs.is_empty()
        };
        while run(rocks.plan(|it| it.settling(true).0)) || run(Vec::from_iter(rocks.plan(|it| it.batch()))) {}
        let unmerged =
            |it: &plan::Planner<'_>| Some(it.whole(it.files.stacks.iter().find(|it| !it.is_merged())?));
        while run(rocks.plan(unmerged).unwrap_or_default()) {}
        assert!(
            written_in_all > bytes_in_files(&rocks) && bytes_in_files(&rocks) < 100_000 * 50,
            "all was compressed"
        );
    }
}

#[test]
fn a_dropped_copy_loses_its_own_files_unread_and_no_other_is_rewritten() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    rocks.note_free_disk(24 << 20);
    write_noise(&rocks, 0..400);
    assert!(rocks.rewrite());
    let (before, [start, end]) =
        (rocks.files(), [100, 300].map(|row| [7, row].map(u64::to_be_bytes).concat()));
    let (deletion, mut shrinkage) = (
        EngineWrite::DeleteRange { table: Table::Data, start: &start, end: Some(&end) },
        Shrinkage::default(),
    );
    shrinkage.count(&deletion);
    rocks.write([deletion, RECORD].into_iter()).unwrap();
    rocks.note_shrinkage(shrinkage.written(&rocks));

    let after = rocks.files();
    assert!(
        after.stacks.iter().flat_map(|it| &it.files).all(|it| before.all().any(|old| old.name == it.name))
    );
    assert!((50..60).contains(&(100 * files::bytes_of(after.all()) / files::bytes_of(before.all()))));
    let has = |row: u64| rocks.snapshot().get(Table::Data, &[7, row].map(u64::to_be_bytes).concat()).unwrap();
    assert!((0..400).all(|row| has(row).is_none() == (100..300).contains(&row)));
}

/// As a leveled compaction leaves them, where each file overlaps two of the level below.
#[test]
fn files_that_all_overlap_are_parted_into_small_stacks_and_keep_their_rows() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    rocks.note_free_disk(6 << 20);
    let key = |row: u64| [7, row].map(u64::to_be_bytes).concat();
    let value =
        |edition: u64| [vec![edition as u8], Vec::from_iter(rand::random_iter().take(10_000))].concat();
    for (edition, first) in itertools::iproduct!(0..6, (0..400).step_by(20)) {
        let path = dir.path().join(format!("{edition}-{first}"));
        let mut file = file_writer::FileWriter::create(&path, &tuning::imported_file()).unwrap();
        let rows = (first..first + 20).map(|row| row + 3 * edition);
        rows.for_each(|row| file.put(&row_key(Table::Data, &key(row)), &value(edition)).unwrap());
        file.finish().unwrap();
        rocks.db.ingest_external_file(vec![path]).unwrap();
    }
    rocks.measure_headroom();
    assert!(rocks.files().stacks.len() == 1 && rocks.room_to_compact() < 2 << 20);

    let _compactor = Compactor::start(&rocks).unwrap();
    let is_settled = |stack: &files::Stack| stack.files[0].level > 1 && stack.bytes < 2 << 20;
    wait_until("the stacks are small", || rocks.files().stacks.iter().all(is_settled));
    for row in 0..415 {
        let stored = rocks.snapshot().get(Table::Data, &key(row)).unwrap().unwrap();
        assert_eq!(u64::from(stored[0]), (row / 3).min(5));
    }
}

#[test]
fn a_hurried_read_gives_up_on_a_row_that_is_only_on_the_disk_and_blames_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_noise(&rocks, 0..100);
    let read = |row: u64| rocks.snapshot().get(Table::Data, &[7, row].map(u64::to_be_bytes).concat());
    assert!(from_memory(|| read(10)).unwrap().unwrap().is_some());

    let file = fs::File::open(rocks.folder.state_path().join(&rocks.files().new.last().unwrap().name[1..]));
    let file = file.unwrap();
    crate::disk::page_cache::forget(&file).unwrap();
    // A file system that is itself in memory forgets nothing.
    let is_in_memory = rustix::fs::fstatfs(&file).unwrap().f_type == libc::TMPFS_MAGIC;
    assert_eq!((20..100).step_by(10).all(|row| from_memory(|| read(row)).is_some()), is_in_memory);
    wait_until("the kernel has fetched a row that was missed", || from_memory(|| read(95)).is_some());
    assert_eq!(rocks.bad_file(), None);
    assert!((0..100).all(|row| read(row).unwrap().is_some()));
}

#[test]
fn a_tight_disk_has_overwritten_rows_merged_away_and_added_ones_left_alone() {
    for overwrites in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let rocks = open(dir.path());
        rocks.note_free_disk(64 << 20);
        write_noise(&rocks, (0..500).map(|row| 2 * row));
        assert!(rocks.rewrite());
        let before = rocks.files();
        write_noise(&rocks, (0..500).map(|row| 2 * row + u64::from(!overwrites)));
        let _compactor = Compactor::start(&rocks).unwrap();
        let is_done = |it: &plan::Planner<'_>| it.files.new.is_empty() && it.settling(true).0.is_empty();
        let is_lean = || rocks.plan(|it| it.bloated(if overwrites { 1.0 } else { 0.0 }).is_none());
        wait_until("the batch has settled", || rocks.plan(is_done) && is_lean());
        // Time for needless merges. The right outcome does not depend on it.
        std::thread::sleep(Duration::from_millis(500));
        let after = rocks.files();
        let kept = before.all().filter(|old| after.all().any(|it| it.name == old.name));
        let kept_percent = 100 * files::bytes_of(kept) / files::bytes_of(before.all());
        assert_eq!(kept_percent > 70, !overwrites, "{kept_percent}%");
    }
}

fn key_of(space: u64, row: u64) -> Vec<u8> {
    [space, row].map(u64::to_be_bytes).concat()
}

#[test]
fn a_store_that_is_short_of_room_frees_large_rows_that_few_small_ones_hide() {
    for (is_replaced, is_read) in itertools::iproduct!([false, true], [false, true]) {
        let dir = tempfile::tempdir().unwrap();
        let (rocks, table) = (open(dir.path()), Table::Data);
        let (keys, large) =
            (Vec::from_iter((0..1_000).map(|row| key_of(7, row))), rand::random::<[u8; 50_000]>());
        let value = |at: usize| &large[..if at.is_multiple_of(10) { large.len() } else { 10 }];
        let rows = keys.iter().enumerate().map(|(at, key)| EngineWrite::Put { table, key, value: value(at) });
        rocks.write(rows.chain([RECORD])).unwrap();
        assert!(rocks.rewrite());
        let (whole, reader) = (bytes_in_files(&rocks), is_read.then(|| rocks.snapshot()));
        let hiding = keys.iter().step_by(10).map(|key| match is_replaced {
            true => EngineWrite::Put { table, key, value: b"archived" },
            false => EngineWrite::Delete { table, key },
        });
        rocks.write(hiding.chain([RECORD])).unwrap();
        if is_read {
            // This leaves one run, which still has the rows.
            assert!(rocks.rewrite() && bytes_in_files(&rocks) >= whole);
        }
        rocks.set_short_of_room(true);
        let compactor = Compactor::start(&rocks).unwrap();
        drop(reader);
        compactor.wake();
        wait_until("the rows are freed", || bytes_in_files(&rocks) < whole / 10);
        drop(compactor);
        while rocks.sweep() {}
        let names = || Vec::from_iter(rocks.files().all().map(|file| file.name.clone()));
        let swept = names();
        assert!(!rocks.sweep() && names() == swept, "nothing is merged twice");
    }
}

/// Each space gets so many rows of 1,000 bytes, and then loses its first few.
fn shrink_spaces(rocks: &Rocks, spaces: u64, rows: u64, lost: u64) {
    let keys = |rows| Vec::from_iter(itertools::iproduct!(0..spaces, 0..rows).map(|it| key_of(it.0, it.1)));
    let (table, value, all, first) = (Table::Data, &rand::random::<[u8; 1_000]>(), keys(rows), keys(lost));
    rocks.write(all.iter().map(|key| EngineWrite::Put { table, key, value }).chain([RECORD])).unwrap();
    let mut shrinkage = Shrinkage::default();
    let deletions = first.iter().map(|key| EngineWrite::Delete { table, key });
    rocks.write(deletions.inspect(|write| shrinkage.count(write)).chain([RECORD])).unwrap();
    rocks.note_shrinkage(shrinkage.written(rocks));
}

#[test]
fn a_look_at_a_space_that_has_lost_a_few_rows_reads_only_a_few() {
    use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    set_perf_stats(PerfStatsLevel::EnableCount);
    let mut context = PerfContext::default();
    shrink_spaces(&rocks, 4, 2_000, 2);
    context.reset();
    assert!(!rocks.compact_emptied());
    let read = context.metric(PerfMetric::BlockReadByte);
    assert!((1..1_000_000).contains(&read), "{read}");
}

#[test]
fn looks_at_shrunk_spaces_give_way_to_a_batch_and_go_on_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    shrink_spaces(&rocks, 8, 1_000, 1_000);
    write_files(&rocks, BATCH_FILES);
    let before = bytes_in_files(&rocks);
    assert!(rocks.compact_emptied() && bytes_in_files(&rocks) == before);
    let _compactor = Compactor::start(&rocks).unwrap();
    wait_until("the rows are freed", || bytes_in_files(&rocks) < 100_000);
}

#[test]
fn a_space_that_has_gained_more_rows_than_it_has_lost_has_not_shrunk() {
    let (keys, table) = ([0, 1, 2].map(|row| key_of(7, row)), Table::Data);
    for deleted in 0..keys.len() {
        let mut shrinkage = Shrinkage::default();
        for (at, key) in keys.iter().enumerate() {
            let put = EngineWrite::Put { table, key, value: b"row" };
            shrinkage.count(&if at == deleted { EngineWrite::Delete { table, key } } else { put });
        }
        assert!(shrinkage.is_empty(), "{deleted}");
    }
}

#[test]
fn a_compaction_or_flush_that_finds_no_room_stops_no_write() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_files(&rocks, 2);
    let next = rocks.files().all().map(|file| file.name[1..7].parse::<u64>().unwrap()).max().unwrap() + 1;
    let outputs = (next..next + 10).map(|number| rocks.folder.state_path().join(format!("{number:06}.sst")));
    // RocksDB removes some itself.
    let fill = || outputs.clone().for_each(|file| drop(std::os::unix::fs::symlink("/dev/full", file)));
    fill();
    let job = rocks.plan(|it| it.batch()).unwrap();
    assert!(crate::disk::is_lack_of_room(&rocks.run_in_turn(&job, 0).unwrap_err()));
    fill();
    rocks.shield_from_search().unwrap();
    outputs.filter(|file| file.is_symlink()).for_each(|file| drop(fs::remove_file(file)));
    rocks.run_in_turn(&job, 0).unwrap();
    write_files(&rocks, 1);
}

#[test]
fn leftovers_go_without_any_row() {
    let dir = tempfile::tempdir().unwrap();
    let rocks = open(dir.path());
    write_files(&rocks, 2);
    let folder = rocks.folder.clone();
    drop(rocks);
    let leftovers = [NEW_FILE, "LOG.old.1"].map(|name| folder.state_path().join(name));
    leftovers.iter().for_each(|file| fs::write(file, "part").unwrap());
    remove_leftovers(&folder).unwrap();
    assert!(!leftovers.iter().any(|file| file.exists()));
    let rocks = Arc::new(Rocks::open(&folder, false, &Budget::of(0)).unwrap());
    assert_eq!(rocks.snapshot().get(Table::Data, b"key"), Ok(Some("value".into())));
}
