//! A process that writes, flushes and reads snapshots on another thread is killed, again and again.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use tidewell_model::storage::{Scan, Table, View};
use tidewell_replica::disk::{DataFolder, Disk, DiskEngine};
use tidewell_replica::{Engine, EngineWrite};

const FOLDER_VARIABLE: &str = "TIDEWELL_CRASH_FOLDER";
const QUEUE_LENGTH: u64 = 100;

fn open(path: &Path) -> DiskEngine {
    Disk::open(&Arc::new(DataFolder::lock(path, "store").unwrap()), 4 << 20).unwrap().engine
}

/// Batch `number` leaves its number in two tables, and the last hundred numbers in a queue.
fn write(engine: &mut DiskEngine, number: u64) {
    let (key, expired) = (number.to_be_bytes(), number.wrapping_sub(QUEUE_LENGTH).to_be_bytes());
    let batch = [
        EngineWrite::Put { table: Table::Spaces, key: b"last", value: &key },
        EngineWrite::Put { table: Table::Queues, key: &key, value: b"" },
        EngineWrite::Delete { table: Table::Queues, key: &expired },
        EngineWrite::Put { table: Table::History, key: &key, value: &[7; 2_000] },
        EngineWrite::Record { group: 1, record: &key },
    ];
    engine.write(&batch).unwrap();
}

/// The number of the last batch, after checking that all tables agree on it.
fn last_batch(view: &impl View) -> u64 {
    let number = |bytes: &[u8]| u64::from_be_bytes(bytes.try_into().unwrap());
    let last = view.get(Table::Spaces, b"last").unwrap().map_or(0, |bytes| number(&bytes));
    let mut queue = Vec::new();
    let mut collect = |key: &[u8], _: &[u8]| {
        queue.push(number(key));
        true
    };
    view.scan(Scan { table: Table::Queues, start: &[], end: None, reverse: false }, &mut collect).unwrap();
    assert_eq!(queue, (last.saturating_sub(QUEUE_LENGTH) + 1..=last).collect::<Vec<_>>());
    assert_eq!(view.get(Table::History, &last.to_be_bytes()).unwrap().is_some(), last > 0);
    assert_eq!(view.get(Table::History, &(last + 1).to_be_bytes()), Ok(None));
    last
}

fn write_until_killed(path: &Path) {
    let mut engine = open(path);
    let (snapshots, to_check) = crossbeam_channel::bounded(4);
    std::thread::spawn(move || {
        to_check.into_iter().for_each(|(number, snapshot)| assert_eq!(last_batch(&snapshot), number));
    });
    let first = last_batch(&engine) + 1;
    for number in first..first + 100_000 {
        write(&mut engine, number);
        if number % 20 == 0 {
            snapshots.send((number, engine.snapshot())).unwrap();
        }
        if number % 3_000 == 0 {
            engine.flush(move |result| println!("\nflushed {}", result.map(|()| number).unwrap()));
        }
    }
}

#[test]
fn a_killed_process_leaves_whole_batches_and_all_that_was_flushed() {
    if let Some(path) = std::env::var_os(FOLDER_VARIABLE) {
        return write_until_killed(path.as_ref());
    }
    let folder = tempfile::tempdir().unwrap();
    for round in 0..10 {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("--nocapture").env(FOLDER_VARIABLE, folder.path()).stdout(Stdio::piped());
        let mut child = child.spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let flushed = lines.find_map(|line| line.unwrap().strip_prefix("flushed ")?.parse::<u64>().ok());
        // Only varies where the kill lands.
        std::thread::sleep(std::time::Duration::from_millis(7 * round));
        child.kill().unwrap();
        child.wait().unwrap();

        let engine = open(folder.path());
        let last = last_batch(&engine);
        assert!(last >= flushed.expect("the writer failed"));
        assert_eq!(engine.records().unwrap(), [(1, last.to_be_bytes().to_vec().into())]);
    }
}
