//! The engine on disk behaves like tables in memory, across snapshots, flushes, restarts and crashes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tidewell_model::storage::{MemoryTables, Period, Scan, Table, Txn, View};
use tidewell_replica::disk::{DataFolder, Disk, DiskEngine};
use tidewell_replica::{Engine, EngineWrite};

const TABLES: [Table; 8] = [
    Table::Spaces,
    Table::Data,
    Table::Queues,
    Table::History,
    Table::Control,
    Table::Period(Period([0, 0, 0, 255])),
    Table::Period(Period([0, 0, 1, 0])),
    Table::Period(Period([255; 4])),
];
/// The write buffers overflow with nearly every batch, now and then, and never.
const MEMORY_BYTES: [usize; 3] = [16 << 10, 256 << 10, 1 << 30];
const MOST_LANES: usize = 4;

type Key = Vec<u8>;

#[derive(Clone, Debug)]
enum Write {
    Put(Table, Key, Vec<u8>),
    Delete(Table, Key),
    DeleteRange(Table, Key, Option<Key>),
    Record(u64, Vec<u8>),
}

#[derive(Clone, Debug)]
struct Probe {
    table: Table,
    start: Key,
    end: Option<Key>,
    reverse: bool,
    limit: usize,
}

#[derive(Clone, Debug)]
enum Step {
    Write(Vec<Write>),
    Read(Probe),
    Snapshot,
    DropSnapshot(usize),
    Flush,
    Index { lane: usize },
    Restart { lanes: usize },
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Model {
    tables: MemoryTables,
    records: BTreeMap<u64, Bytes>,
}

impl Model {
    fn apply(&mut self, write: &Write) {
        match write.clone() {
            Write::Put(table, key, value) => self.tables.put(table, &key, &value),
            Write::Delete(table, key) => self.tables.delete(table, &key),
            Write::DeleteRange(table, start, end) => {
                let is_kept = |((of, key), _): &((Table, Bytes), Bytes)| {
                    *of != table || *key < start || end.as_ref().is_some_and(|end| key >= end)
                };
                self.tables.0 = self.tables.0.clone().into_iter().filter(is_kept).collect();
            }
            Write::Record(group, record) => drop(self.records.insert(group, record.into())),
        }
    }

    fn of(engine: &DiskEngine) -> Model {
        let tables = contents(engine);
        assert!(tables.periods().iter().all(|period| engine.periods().contains(period)));
        Model { tables, records: engine.records().unwrap().into_iter().collect() }
    }
}

impl Write {
    fn borrow(&self) -> EngineWrite<'_> {
        match self {
            Write::Put(table, key, value) => EngineWrite::Put { table: *table, key, value },
            Write::Delete(table, key) => EngineWrite::Delete { table: *table, key },
            Write::DeleteRange(table, start, end) => {
                // No file lies wholly in a period here, so an expiry must be as exact as any deletion.
                match (table.period().filter(|_| start.len() % 2 == 0), end.as_deref()) {
                    (Some(period), end) => EngineWrite::Expire { period, start, end },
                    (None, end) => EngineWrite::DeleteRange { table: *table, start, end },
                }
            }
            Write::Record(group, record) => EngineWrite::Record { group: *group, record },
        }
    }
}

impl Probe {
    fn ask(&self, view: &dyn View) -> (Option<Bytes>, Vec<(Key, Vec<u8>)>) {
        let scan =
            Scan { table: self.table, start: &self.start, end: self.end.as_deref(), reverse: self.reverse };
        let mut rows = Vec::new();
        view.scan(scan, &mut |key, value| {
            rows.push((key.to_vec(), value.to_vec()));
            rows.len() < self.limit
        })
        .unwrap();
        (view.get(self.table, &self.start).unwrap(), rows)
    }
}

fn contents(view: &dyn View) -> MemoryTables {
    let mut tables = MemoryTables::default();
    for table in TABLES {
        let mut keep = |key: &[u8], value: &[u8]| {
            tables.put(table, key, value);
            true
        };
        view.scan(Scan { table, start: &[], end: None, reverse: false }, &mut keep).unwrap();
    }
    tables
}

fn open(path: &Path, memory_bytes: usize, lanes: usize) -> DiskEngine {
    let mut engine =
        Disk::open(&Arc::new(DataFolder::lock(path, "store").unwrap()), memory_bytes).unwrap().engine;
    engine.divide_among(lanes);
    engine
}

fn flush(engine: &mut DiskEngine) {
    let (done, flushed) = std::sync::mpsc::channel();
    engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().unwrap();
}

/// Few keys, so that they collide: short and long ones, and ones that are prefixes of others.
fn key() -> impl Strategy<Value = Key> {
    let shared = prop::sample::select(&[0usize, 0, 7, 8, 60][..]);
    let byte = || prop::sample::select(&[0u8, 1, 255][..]);
    (byte(), shared, vec(byte(), 0..3)).prop_map(|(byte, shared, tail)| [vec![byte; shared], tail].concat())
}

fn table() -> impl Strategy<Value = Table> {
    prop_oneof![Just(Table::Queues), prop::sample::select(&TABLES[..])]
}

fn step() -> impl Strategy<Value = Step> {
    let value = || (any::<u8>(), 0..80usize).prop_map(|(byte, length)| vec![byte; length]);
    let end = || prop::option::of(key());
    let write = prop_oneof![
        40 => (table(), key(), value()).prop_map(|(table, key, value)| Write::Put(table, key, value)),
        25 => (table(), key()).prop_map(|(table, key)| Write::Delete(table, key)),
        1 => (table(), key(), end()).prop_map(|(table, start, end)| Write::DeleteRange(table, start, end)),
        4 => (0..3u64, value()).prop_map(|(group, record)| Write::Record(group, record)),
    ];
    let probe = (table(), key(), end(), any::<bool>(), 1..40usize)
        .prop_map(|(table, start, end, reverse, limit)| Probe { table, start, end, reverse, limit });
    prop_oneof![
        40 => vec(write, 0..12).prop_map(Step::Write),
        40 => probe.prop_map(Step::Read),
        12 => Just(Step::Snapshot),
        10 => any::<usize>().prop_map(Step::DropSnapshot),
        1 => Just(Step::Flush),
        10 => (0..MOST_LANES).prop_map(|lane| Step::Index { lane }),
        1 => (1..=MOST_LANES).prop_map(|lanes| Step::Restart { lanes }),
    ]
}

fn run(steps: Vec<Step>, memory_bytes: usize) {
    let folder = tempfile::tempdir().unwrap();
    let mut engine = open(folder.path(), memory_bytes, MOST_LANES);
    let mut model = Model::default();
    let mut since_flush = vec![model.clone()];
    let mut snapshots = Vec::new();
    for step in steps {
        match step {
            Step::Write(writes) => {
                engine.write(&writes.iter().map(Write::borrow).collect::<Vec<_>>()).unwrap();
                writes.iter().for_each(|write| model.apply(write));
                since_flush.push(model.clone());
            }
            Step::Read(probe) => {
                assert_eq!(probe.ask(&engine), probe.ask(&model.tables));
                snapshots.iter().for_each(|(real, then)| assert_eq!(probe.ask(real), probe.ask(then)));
            }
            Step::Snapshot => snapshots.push((engine.snapshot(), model.tables.clone())),
            Step::DropSnapshot(_) if snapshots.is_empty() => {}
            Step::DropSnapshot(which) => {
                let (real, then) = snapshots.remove(which % snapshots.len());
                assert_eq!(contents(&real), then);
            }
            Step::Flush => {
                flush(&mut engine);
                since_flush = vec![model.clone()];
            }
            Step::Index { lane } => engine.snapshot().index_rows_of(lane),
            Step::Restart { lanes } => {
                assert_eq!(Model::of(&engine), model);
                snapshots.clear();
                drop(engine);
                engine = open(folder.path(), memory_bytes, lanes);
                model = Model::of(&engine);
                assert!(since_flush.contains(&model), "a restart must leave a prefix of whole batches");
                since_flush = vec![model.clone()];
            }
        }
    }
    assert_eq!(Model::of(&engine), model);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn the_engine_matches_tables_in_memory(
        steps in vec(step(), 0..300),
        memory_bytes in prop::sample::select(&MEMORY_BYTES[..]),
    ) {
        run(steps, memory_bytes);
    }
}
