//! Scans that ask the files' filters for their family.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rocksdb::SstFileWriter;
use rocksdb::perf::{PerfContext, PerfMetric, PerfStatsLevel, set_perf_stats};
use tidewell_model::storage::{MemoryTables, Txn};

use super::*;

const TABLES: [Table; 2] = [Table::Data, Table::Period(Period([0, 0, 0, 9]))];
const TAGS: [u8; 4] = [0, 1, 2, 255];

fn open(dir: &std::path::Path) -> Arc<Rocks> {
    let folder = Arc::new(DataFolder::lock(dir, "store").unwrap());
    let rocks = Rocks::open(&folder, true, &Budget::of(64 << 20)).unwrap();
    rocks
        .db
        .set_options(&[("disable_auto_compactions", "true"), ("target_file_size_base", "20000")])
        .unwrap();
    Arc::new(rocks)
}

fn key(space: u8, rest: &[u8]) -> Vec<u8> {
    [&[0, 0, space, 0, 0, 0, 0, 0, b'a' + space, 0], rest].concat()
}

fn rows(view: &dyn View, scan: Scan<'_>) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut rows = Vec::new();
    let mut keep = |key: &[u8], value: &[u8]| {
        rows.push((key.to_vec(), value.to_vec()));
        true
    };
    view.scan(scan, &mut keep).unwrap();
    rows
}

/// As releases up to 0.5.0 wrote them: the filter has only whole keys.
fn add_file_without_families(rocks: &Rocks, table: Table, rows: &BTreeMap<Vec<u8>, Vec<u8>>) {
    let (mut options, mut blocks) = (Options::default(), rocksdb::BlockBasedOptions::default());
    blocks.set_bloom_filter(10.0, false);
    options.set_block_based_table_factory(&blocks);
    let (mut file, path) = (SstFileWriter::create(&options), rocks.folder.state_path().join("earlier"));
    file.open(&path).unwrap();
    rows.iter().for_each(|(key, value)| file.put(row_key(table, key), value).unwrap());
    file.finish().unwrap();
    rocks.db.ingest_external_file(vec![path]).unwrap();
}

#[test]
fn scans_find_every_row_among_files_with_and_without_families_and_ranges_that_were_deleted() {
    for (seed, table) in (0..).zip(TABLES.into_iter().cycle().take(4)) {
        let dir = tempfile::tempdir().unwrap();
        let (rocks, mut model, rng) =
            (open(dir.path()), MemoryTables::default(), &mut StdRng::seed_from_u64(seed));
        let any_key = |rng: &mut StdRng| {
            let rest = [TAGS[rng.random_range(0..4)], rng.random_range(0..4), rng.random()];
            key(rng.random_range(0..6), &rest[..rng.random_range(0..=3)])
        };
        for round in 0..30u8 {
            let new = BTreeMap::from_iter((0..25).map(|_| (any_key(rng), vec![round; 900])));
            let (start, end) = (any_key(rng), any_key(rng));
            match rng.random_range(0..8) {
                0 | 1 => add_file_without_families(&rocks, table, &new),
                2 if start < end => {
                    rocks
                        .write(
                            [EngineWrite::DeleteRange { table, start: &start, end: Some(&end) }].into_iter(),
                        )
                        .unwrap();
                    let gone = rows(&model, Scan { table, start: &start, end: Some(&end), reverse: false });
                    gone.iter().for_each(|(key, _)| model.delete(table, key));
                    continue;
                }
                3 => {
                    rocks.db.compact_range(None::<&[u8]>, None::<&[u8]>);
                    continue;
                }
                _ => rocks
                    .write(new.iter().map(|(key, value)| EngineWrite::Put { table, key, value }))
                    .unwrap(),
            }
            new.iter().for_each(|(key, value)| model.put(table, key, value));
            let whole =
                (0..6).flat_map(|space| [0, 1, 2].map(|tag| (key(space, &[tag]), key(space, &[tag + 1]))));
            let any = Vec::from_iter((0..200).map(|_| (any_key(rng), any_key(rng))));
            for ((start, end), reverse) in whole.chain(any).flat_map(|it| [(it.clone(), false), (it, true)]) {
                let scan = Scan { table, start: &start, end: Some(&end), reverse };
                assert!(rows(&rocks.snapshot(), scan) == rows(&model, scan), "{seed}, {round}: {scan:?}");
            }
        }
    }
}

#[test]
fn a_scan_leaves_out_the_files_that_lack_its_family() {
    for table in TABLES {
        let dir = tempfile::tempdir().unwrap();
        let rocks = open(dir.path());
        for tag in 0..10 {
            let keys = [key(0, b"first"), key(1, &[tag, 7]), key(2, b"last")];
            rocks.write(keys.iter().map(|key| EngineWrite::Put { table, key, value: b"row" })).unwrap();
        }
        let (mut counts, start, end) = (PerfContext::default(), key(1, &[4]), key(1, &[5]));
        set_perf_stats(PerfStatsLevel::EnableCount);
        counts.reset();
        assert_eq!(
            rows(&rocks.snapshot(), Scan { table, start: &start, end: Some(&end), reverse: false }).len(),
            1
        );
        assert_eq!(counts.metric(PerfMetric::BloomSstMissCount), rocks.files().all().count() as u64 - 1);
    }
}

#[test]
fn blocks_that_are_read_once_leave_those_in_the_cache_that_are_read_again() {
    let dir = tempfile::tempdir().unwrap();
    let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
    let rocks = Arc::new(Rocks::open(&folder, true, &Budget::of(0)).unwrap());
    // A block each, and six times what the cache holds.
    let (table, keys) = (Table::Data, Vec::from_iter((0..3_000u16).map(|it| key(0, &it.to_be_bytes()))));
    rocks.write(keys.iter().map(|key| EngineWrite::Put { table, key, value: &[7; 8 << 10] })).unwrap();
    set_perf_stats(PerfStatsLevel::EnableCount);
    let blocks_read_for = |keys: &[Vec<u8>]| {
        let mut counts = PerfContext::default();
        counts.reset();
        keys.iter().for_each(|key| assert_eq!(rocks.snapshot().get(table, key).unwrap().unwrap()[9], 7));
        counts.metric(PerfMetric::BlockReadCount)
    };
    // RocksDB has read both ends of the file as it took it.
    let (often, once) = keys[1..keys.len() - 1].split_at(20);
    assert_eq!(blocks_read_for(&once[..600]), 600);
    for key in often.chunks(1) {
        assert_eq!([(); 3].map(|()| blocks_read_for(key)), [1, 1, 0]);
    }
    assert_eq!(blocks_read_for(&once[600..]), once.len() as u64 - 600);
    assert_eq!(blocks_read_for(often), 0);
}
