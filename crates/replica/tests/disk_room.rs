//! Files are written anew only when the disk has room for that.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::storage::Table;
use tidewell_replica::disk::{Copies, DataFolder, Disk, Scrubber, Wipe, Wiper};
use tidewell_replica::{Engine, EngineWrite, Entry, GroupStatus, Log, LogBatch, LogWrite, Others, Role};

const MIB: u64 = 1 << 20;
const LOG_MIB: u64 = 34;
const STATE_MIB: u64 = 20;

fn filled_disk(path: &Path) -> Disk {
    let mut disk = Disk::open(&Arc::new(DataFolder::lock(path, "store-1").unwrap()), 256 << 20).unwrap();
    let data = vec![7; MIB as usize];
    for index in 1..=LOG_MIB {
        let entry = Entry { index, term: 1, data: data.clone().into() };
        let writes = vec![(1, LogWrite::State("state".into())), (1, LogWrite::Append(vec![entry]))];
        disk.log.write(&[LogBatch { token: index, writes }]).unwrap();
    }
    for key in (0..STATE_MIB).map(u64::to_be_bytes) {
        disk.engine.write(&[EngineWrite::Put { table: Table::Data, key: &key, value: &data }]).unwrap();
    }
    let (done, flushed) = std::sync::mpsc::channel();
    disk.engine.flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().and_then(|()| disk.engine.retire_buffers()).unwrap();
    disk
}

fn files(folder: PathBuf, extension: &str) -> BTreeSet<PathBuf> {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|found| found == extension)).collect()
}

#[test]
fn each_step_of_a_wipe_waits_for_its_room() {
    let folder = tempfile::tempdir().unwrap();
    let (path, disk) = (folder.path(), filled_disk(folder.path()));
    let both = || (files(path.join("log"), "raftlog"), files(path.join("state"), "sst"));
    fs::write(path.join("UNWIPED"), "").unwrap();
    let (mut wiper, before) = (Wiper::of(&disk, |_, _, _| false).unwrap().unwrap(), both());
    let mut step = |mib| wiper.step(|| mib * MIB).unwrap();

    // The log does not fit twice. A flush shortens it, but needs room itself.
    assert!(matches!(step(LOG_MIB - 1), Wipe::AwaitsRoom(_)));
    assert_eq!(step(2 * LOG_MIB), Wipe::AwaitsFlush);
    disk.log
        .write(&[LogBatch { token: LOG_MIB + 1, writes: vec![(1, LogWrite::CutBefore(LOG_MIB))] }])
        .unwrap();
    assert!(matches!(step(1), Wipe::AwaitsRoom(_)));
    assert_eq!(both(), before);

    // The log does not wait for the state's room.
    assert_eq!([step(STATE_MIB), step(STATE_MIB)], [Wipe::GoesOn, Wipe::GoesOn]);
    assert!(matches!(step(STATE_MIB), Wipe::AwaitsRoom(bytes) if bytes / MIB == STATE_MIB));
    assert!(both().0.is_disjoint(&before.0) && both().1 == before.1 && path.join("UNWIPED").exists());

    assert_eq!(step(STATE_MIB + 1), Wipe::Done);
    assert!(both().1.is_disjoint(&before.1) && !path.join("UNWIPED").exists());
}

#[test]
fn the_wipe_of_an_upgraded_folder_waits_for_room() {
    let folder = tempfile::tempdir().unwrap();
    let (path, disk) = (folder.path(), filled_disk(folder.path()));
    fs::write(path.join("UNWIPED"), "").unwrap();
    let mut wiper = Wiper::of(&disk, |_, _, _| false).unwrap().unwrap();
    let before = files(path.join("state"), "sst");
    assert!((0..3).all(|_| matches!(wiper.step(|| 0), Ok(Wipe::AwaitsRoom(_)))));
    assert!(!before.is_empty() && files(path.join("state"), "sst") == before);
}

/// A store with one copy, and so much room.
struct Store(u64);

impl Copies for Store {
    fn list(&self) -> Vec<GroupStatus> {
        vec![GroupStatus {
            group: 1,
            role: Role::Follower,
            route: None,
            applied_index: 0,
            has_state: true,
            damaged: false,
            seems_sound: true,
            sound_sources: 0,
            voters: Vec::new(),
            others: Others::Whole,
            awaited: Vec::new(),
            size_bytes: 0,
            copies: Vec::new(),
        }]
    }

    fn replace(&self, _: u64) {}

    fn room(&self) -> Option<u64> {
        Some(self.0)
    }
}

#[test]
fn the_scrub_writes_a_damaged_log_anew_only_if_it_fits() {
    let folder = tempfile::tempdir().unwrap();
    let disk = filled_disk(folder.path());
    let oldest = files(folder.path().join("log"), "raftlog").pop_first().unwrap();
    // A file ends with the checksum that only a start checks.
    let mut bytes = fs::read(&oldest).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&oldest, bytes).unwrap();
    let mut scrubber = Scrubber::new(&disk, Arc::default());
    for (mib, is_left) in [(2 * LOG_MIB, true), (3 * LOG_MIB, false)] {
        scrubber.pass(&Store(mib * MIB), Duration::from_millis(1)).unwrap();
        assert_eq!(oldest.exists(), is_left, "with {mib} MiB");
    }
}

#[test]
fn a_long_log_is_not_copied_to_make_room_even_if_most_of_its_entries_are_tiny() {
    let folder = tempfile::tempdir().unwrap();
    let log = Disk::open(&Arc::new(DataFolder::lock(folder.path(), "store-1").unwrap()), 0).unwrap().log;
    let append = |indexes: std::ops::RangeInclusive<u64>, bytes| {
        let entries = indexes.map(|index| Entry { index, term: 1, data: vec![7; bytes].into() }).collect();
        log.write(&[LogBatch { token: 0, writes: vec![(1, LogWrite::Append(entries))] }]).unwrap();
    };
    append(1..=2_500, 10);
    (2_501..=2_570).for_each(|index| append(index..=index, MIB as usize));
    let before = files(folder.path().join("log"), "raftlog");
    log.shrink();
    // That waits for the purge.
    drop(log);
    assert_eq!(files(folder.path().join("log"), "raftlog"), before);
}

#[test]
fn a_log_that_is_too_long_to_copy_still_gives_back_the_files_that_hold_only_cut_entries() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Disk::open(&Arc::new(DataFolder::lock(folder.path(), "store-1").unwrap()), 0).unwrap().log;
    let log = open();
    let write = |group, write| log.write(&[LogBatch { token: 0, writes: vec![(group, write)] }]).unwrap();
    [1, 2].into_iter().for_each(|group| write(group, LogWrite::State(format!("of {group}").into())));
    for index in 1..=60 {
        write(1, LogWrite::Append(vec![Entry { index, term: 1, data: vec![7; MIB as usize].into() }]));
    }
    write(1, LogWrite::CutBefore(40));
    let (before, groups) = (files(folder.path().join("log"), "raftlog"), log.groups().unwrap());
    log.shrink();
    // That waits for the purge.
    drop(log);
    let log = open();
    assert!(files(folder.path().join("log"), "raftlog").iter().eq(before.iter().skip(1)));
    assert_eq!((log.groups().unwrap(), log.entries(1, 40, 61, usize::MAX).unwrap().len()), (groups, 21));
}
