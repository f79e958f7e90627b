//! A snapshot's rows, taken in as files.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use tidewell_model::storage::{HashRange, Period, Scan, Table, View};
use tidewell_replica::disk::{DataFolder, Disk, DiskEngine};
use tidewell_replica::{Engine, EngineWrite, Import, ImportState};

const RANGE: HashRange = HashRange { first: 10, last: 19 };
const PERIOD: Period = Period([0, 0, 1, 0]);
const TABLES: [Table; 2] = [Table::Data, Table::Period(PERIOD)];
const ROWS: u64 = 4_000;

fn open(folder: &Path) -> DiskEngine {
    let engine = Disk::open(&DataFolder::lock(folder, "store").unwrap().into(), 64 << 20).unwrap().engine;
    // So that files have 256 KiB.
    engine.note_free_disk(6 << 20);
    engine
}

fn flush(engine: &mut DiskEngine) {
    let (done, flushed) = mpsc::channel();
    engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().and_then(|()| engine.retire_buffers()).unwrap();
}

fn key(hash: u64, row: u64) -> Vec<u8> {
    [hash, row].map(u64::to_be_bytes).concat()
}

/// Half of it can be compressed.
fn value(row: u64, edition: u8) -> Vec<u8> {
    let noise = (0..32).flat_map(|word| xxhash_rust::xxh3::xxh3_64(&key(row, word)).to_le_bytes());
    noise.chain([edition; 256]).collect()
}

fn chunk(table: Table, rows: impl Iterator<Item = u64>, edition: u8) -> Bytes {
    let mut chunk = vec![1];
    for (key, value) in rows.map(|row| (key(15, row), value(row, edition))) {
        chunk.put_u8(if table == Table::Data { 1 } else { 7 });
        [key.len(), value.len()].into_iter().for_each(|length| chunk.put_u32_le(length as u32));
        chunk.extend(table.period().into_iter().flat_map(|period| period.0).chain(key).chain(value));
    }
    chunk.into()
}

fn put(engine: &mut DiskEngine, hash: u64, rows: u64, edition: u8) {
    for row in 0..rows {
        engine
            .write(&[EngineWrite::Put {
                table: Table::Data,
                key: &key(hash, row),
                value: &value(row, edition),
            }])
            .unwrap();
    }
}

fn clear(engine: &mut DiskEngine) {
    let (start, end) = (&RANGE.first.to_be_bytes(), &(RANGE.last + 1).to_be_bytes());
    let tables = [Table::Data].into_iter().chain(engine.periods().into_iter().map(Table::Period));
    let mut batch =
        Vec::from_iter(tables.map(|table| EngineWrite::DeleteRange { table, start, end: Some(end) }));
    batch.push(EngineWrite::Record { group: 1, record: b"partial" });
    engine.write(&batch).unwrap();
}

fn begin(engine: &mut DiskEngine, number: u64, edition: u8) {
    clear(engine);
    engine.import(number, Import::Begin(RANGE));
    flush(engine);
    for (table, first) in itertools::iproduct!(TABLES, (0..ROWS).step_by(500)) {
        engine.import(number, Import::Rows(chunk(table, first..first + 500, edition)));
    }
}

fn end(engine: &mut DiskEngine, number: u64) -> ImportState {
    engine.import(number, Import::End);
    flush(engine);
    await_that(|| engine.import_state(number) != ImportState::Busy);
    let state = engine.import_state(number);
    engine.import(number, Import::Forget);
    engine.write(&[EngineWrite::Record { group: 1, record: b"whole" }]).unwrap();
    flush(engine);
    state
}

fn await_that(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(200), "waited in vain");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// How many rows each table has in the range. All must be of this edition.
fn count(view: &impl View, edition: u8) -> [u64; 2] {
    TABLES.map(|table| {
        let (start, end, mut rows) = (&key(RANGE.first, 0), &key(RANGE.last + 1, 0), 0);
        let mut check = |_: &[u8], stored: &[u8]| {
            assert_eq!(stored, value(rows, edition));
            rows += 1;
            true
        };
        view.scan(Scan { table, start, end: Some(end), reverse: false }, &mut check).unwrap();
        rows
    })
}

/// The files that hold the range's rows, and no others.
fn imported_files(folder: &Path) -> Vec<rocksdb::LiveFile> {
    let db =
        rocksdb::DB::open_for_read_only(&rocksdb::Options::default(), folder.join("state"), false).unwrap();
    let is_inside =
        |key: &Option<Vec<u8>>| key.as_ref().is_some_and(|it| it.len() > 16 && it[it.len() - 9] == 15);
    db.live_files()
        .unwrap()
        .into_iter()
        .filter(|it| is_inside(&it.start_key) && is_inside(&it.end_key))
        .collect()
}

fn temporaries(folder: &Path) -> usize {
    let names = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter(|name| name.to_string_lossy().starts_with("scrub-links-")).count()
}

#[test]
fn files_go_compressed_to_the_last_level_between_other_shards_or_over_a_former_copy() {
    for has_former_copy in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut engine = open(folder.path());
        [5, 25].into_iter().for_each(|hash| put(&mut engine, hash, 100, 0));
        put(&mut engine, 15, if has_former_copy { 100 } else { 0 }, 0);
        flush(&mut engine);
        begin(&mut engine, 1, 1);
        [5, 25].into_iter().for_each(|hash| put(&mut engine, hash, 100, 2));
        assert_eq!(end(&mut engine, 1), ImportState::Done);
        assert_eq!(count(&engine, 1), [ROWS; 2]);
        drop(engine);

        let files = imported_files(folder.path());
        assert!(files.len() > 4 && files.iter().all(|file| file.level == 6), "{files:?}");
        assert_eq!(files.iter().map(|file| file.num_entries).sum::<u64>(), 2 * ROWS);
        assert!(files.iter().map(|file| file.size as u64).sum::<u64>() < 2 * ROWS * 400);
        let engine = open(folder.path());
        assert_eq!((count(&engine, 1), engine.periods()), ([ROWS; 2], BTreeSet::from([PERIOD])));
        assert_eq!(engine.get(Table::Data, &key(25, 7)), Ok(Some(value(7, 2).into())));
    }
}

#[test]
fn a_snapshot_of_the_former_copy_sees_no_imported_row() {
    for is_on_the_disk in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut engine = open(folder.path());
        put(&mut engine, 15, 100, 0);
        if is_on_the_disk {
            flush(&mut engine);
        }
        let snapshot = engine.snapshot();
        begin(&mut engine, 1, 1);
        assert_eq!(end(&mut engine, 1), ImportState::Done);
        assert_eq!((count(&snapshot, 0), count(&engine, 1)), ([100, 0], [ROWS; 2]));
    }
}

#[test]
fn no_row_outlasts_the_deletion_that_follows_an_import_at_any_moment() {
    let folder = tempfile::tempdir().unwrap();
    let mut engine = open(folder.path());
    for number in 0..12 {
        begin(&mut engine, number, 1);
        engine.import(number, Import::End);
        flush(&mut engine);
        std::thread::sleep(Duration::from_millis(number * number));
        engine.import(number, Import::Forget);
        if number % 3 == 2 {
            drop(engine);
            engine = open(folder.path());
        }
        clear(&mut engine);
        flush(&mut engine);
        await_that(|| temporaries(folder.path()) == 0);
        engine.write(&[EngineWrite::Record { group: 1, record: b"removed" }]).unwrap();
        flush(&mut engine);
        assert_eq!(count(&engine, 1), [0; 2], "{number}");
    }
}

#[test]
fn rows_out_of_order_or_a_file_that_is_lost_fail_the_import_and_not_the_engine() {
    for is_lost in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut engine = open(folder.path());
        begin(&mut engine, 1, 1);
        if is_lost {
            await_that(|| engine.size(RANGE) > 1 << 20);
            let entries = walkdir::WalkDir::new(folder.path()).into_iter().flatten();
            std::fs::remove_file(entries.into_iter().find(|it| it.file_name() == "1-0").unwrap().path())
                .unwrap();
        } else {
            engine.import(1, Import::Rows(chunk(TABLES[1], [ROWS + 1, ROWS].into_iter(), 1)));
        }
        assert_eq!(end(&mut engine, 1), ImportState::Failed);
        begin(&mut engine, 2, 2);
        assert_eq!((end(&mut engine, 2), count(&engine, 2)), (ImportState::Done, [ROWS; 2]));
    }
}

#[test]
fn a_range_may_keep_its_rows_until_the_last_of_an_import_has_come() {
    let folder = tempfile::tempdir().unwrap();
    let mut engine = open(folder.path());
    put(&mut engine, 15, ROWS + 100, 1);
    engine.import(1, Import::Begin(RANGE));
    flush(&mut engine);
    for (table, first) in itertools::iproduct!(TABLES, (0..ROWS).step_by(500)) {
        engine.import(1, Import::Rows(chunk(table, first..first + 500, 2)));
    }
    flush(&mut engine);
    let earlier = engine.snapshot();
    assert_eq!(count(&engine, 1), [ROWS + 100, 0]);
    clear(&mut engine);
    engine.import(1, Import::Cleared);
    assert_eq!(end(&mut engine, 1), ImportState::Done);
    assert_eq!((count(&earlier, 1), count(&engine, 2)), ([ROWS + 100, 0], [ROWS; 2]));
    drop((earlier, engine));
    assert_eq!(count(&open(folder.path()), 2), [ROWS; 2]);
}
