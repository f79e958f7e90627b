//! The log on disk behaves like one in memory, across restarts and the reuse of its files.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::prelude::*;
use tidewell_replica::disk::{DataFolder, Disk, DiskLog, OpenError};
use tidewell_replica::{Entry, Log, LogBatch, LogWrite, StoredGroup};

fn open(path: &Path) -> Arc<DiskLog> {
    Disk::open(&Arc::new(DataFolder::lock(path, "store").unwrap()), 0).unwrap().log
}

fn write(log: &DiskLog, writes: Vec<(u64, LogWrite)>) {
    log.write(&[LogBatch { token: 0, writes }]).unwrap();
}

fn entries(indexes: std::ops::Range<u64>, term: u64, bytes: usize) -> Vec<Entry> {
    indexes.map(|index| Entry { index, term, data: vec![index as u8; bytes].into() }).collect()
}

#[derive(Default)]
struct Group {
    state: Option<Bytes>,
    entries: Vec<Entry>,
}

impl Group {
    /// Turns random numbers into a write that is valid here, and applies it.
    fn write(&mut self, kind: u8, place: u64, term: u64) -> LogWrite {
        let first = self.entries.first().map_or(1 + place, |entry| entry.index);
        let index = first + place % (self.entries.len() as u64 + 1);
        match kind {
            0..5 => {
                let added = entries(index..index + 1 + u64::from(kind), term, 20);
                self.entries.retain(|entry| entry.index < index);
                self.entries.extend(added.clone());
                LogWrite::Append(added)
            }
            5..7 => LogWrite::State(self.state.insert(term.to_string().into()).clone()),
            7..9 if !self.entries.is_empty() => {
                self.entries.retain(|entry| entry.index >= index);
                LogWrite::CutBefore(index)
            }
            _ => {
                *self = Group::default();
                LogWrite::Clear
            }
        }
    }
}

fn check(log: &DiskLog, model: &BTreeMap<u64, Group>) {
    let stored = model.iter().filter_map(|(id, group)| {
        let last_index = group.entries.last().map(|entry| entry.index);
        Some(StoredGroup { group: *id, state: group.state.clone()?, last_index })
    });
    assert_eq!(log.groups().unwrap(), stored.collect::<Vec<_>>());
    for (&id, Group { entries, .. }) in model {
        let start = entries.first().map_or(1, |entry| entry.index);
        let end = start + entries.len() as u64;
        assert_eq!(log.entries(id, start, end, usize::MAX).unwrap(), *entries);
        assert_eq!(log.entries(id, start, end, 0).unwrap(), entries[..entries.len().min(1)]);
        assert!(log.entries(id, start - 1, end, usize::MAX).is_err());
        assert!(log.entries(id, start, end + 1, usize::MAX).is_err());
    }
}

/// A group, and the numbers from which its next write is made.
type Draw = (u64, u8, u64);

fn run(batches: Vec<(Vec<Draw>, bool)>) {
    let folder = tempfile::tempdir().unwrap();
    let mut log = open(folder.path());
    let mut model = BTreeMap::<u64, Group>::new();
    for (term, (batch, restart)) in (1..).zip(batches) {
        let valid = |(id, kind, place)| (id, model.entry(id).or_default().write(kind, place, term));
        write(&log, batch.into_iter().map(valid).collect());
        if restart {
            drop(log);
            log = open(folder.path());
        }
        check(&log, &model);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_log_matches_one_in_memory(
        batches in prop::collection::vec(
            (prop::collection::vec((0..3u64, 0..10u8, 0..50u64), 0..5), prop::bool::weighted(0.1)),
            0..40,
        )
    ) {
        // Each log gets a thread of its own to be read from.
        std::thread::spawn(|| run(batches)).join().unwrap();
    }
}

/// Makes the log move the idle groups' entries, and delete the files that it has written so far.
fn outgrow_the_files(log: &DiskLog, first: u64) {
    for index in first..first + 69 {
        write(log, vec![(3, LogWrite::Append(entries(index..index + 1, 1, 8 << 20)))]);
    }
    write(log, vec![(3, LogWrite::CutBefore(first + 69))]);
    wait_until_purged(log);
}

fn wait_until_purged(log: &DiskLog) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while log.size_bytes() > 256 << 20 {
        assert!(Instant::now() < deadline, "the log did not shrink");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The log had been too small to purge at its last cut, and then grew until the next.
#[test]
fn files_that_an_earlier_cut_has_freed_are_used_again_when_the_log_grows_large() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    for index in 1..70 {
        write(&log, vec![(3, LogWrite::Append(entries(index..index + 1, 1, 8 << 20)))]);
        if index == 56 {
            write(&log, vec![(3, LogWrite::CutBefore(index))]);
        }
    }
    wait_until_purged(&log);
    assert_eq!(log.entries(3, 56, 57, usize::MAX).unwrap(), entries(56..57, 1, 8 << 20));
}

#[test]
fn a_start_frees_the_files_that_were_waiting_at_a_crash() {
    let (folder, crashed) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let log = open(folder.path());
    outgrow_the_files(&log, 1);
    // Only an orderly end marks them as free.
    drop(open(crashed.path()));
    std::fs::remove_dir_all(crashed.path().join("log")).unwrap();
    std::fs::create_dir(crashed.path().join("log")).unwrap();
    for file in std::fs::read_dir(folder.path().join("log")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), crashed.path().join("log").join(file.file_name())).unwrap();
    }
    wait_until_purged(&open(crashed.path()));
}

/// They came back once the file with the cut was deleted, and the next append then left a gap, which panicked.
#[test]
fn entries_that_were_moved_and_then_cut_stay_dead() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    write(&log, vec![(1, LogWrite::State("idle".into())), (1, LogWrite::Append(entries(1..11, 1, 9)))]);
    outgrow_the_files(&log, 1);
    write(&log, vec![(1, LogWrite::Append(entries(11..13, 1, 9))), (1, LogWrite::CutBefore(13))]);
    outgrow_the_files(&log, 70);
    drop(log);

    let log = open(folder.path());
    write(&log, vec![(1, LogWrite::Append(entries(13..14, 1, 9)))]);
    assert_eq!(log.entries(1, 13, 14, usize::MAX).unwrap(), entries(13..14, 1, 9));
}

#[test]
fn files_are_freed_past_idle_groups_and_replaced_entries_stay_dead() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    for idle in [1, 2] {
        write(
            &log,
            vec![(idle, LogWrite::State("idle".into())), (idle, LogWrite::Append(entries(1..11, 1, 9)))],
        );
    }
    outgrow_the_files(&log, 1);
    write(&log, vec![(2, LogWrite::Append(entries(5..7, 2, 9))), (2, LogWrite::CutBefore(7))]);
    drop(log);

    let log = open(folder.path());
    let last_indexes: Vec<_> = log.groups().unwrap().iter().map(|group| group.last_index).collect();
    assert_eq!(last_indexes, [Some(10), None]);
    assert_eq!(log.entries(1, 1, 11, usize::MAX).unwrap(), entries(1..11, 1, 9));
    write(&log, vec![(2, LogWrite::Append(entries(7..9, 2, 9)))]);
    drop(log);
    assert_eq!(open(folder.path()).entries(2, 7, 9, usize::MAX).unwrap(), entries(7..9, 2, 9));
}

#[test]
fn replaced_entries_do_not_return_when_the_record_that_replaced_them_is_lost() {
    let folder = tempfile::tempdir().unwrap();
    let state = || (1, LogWrite::State("state".into()));
    write(&open(folder.path()), vec![state(), (1, LogWrite::Append(entries(1..7, 1, 9)))]);
    let first_file =
        File::options().write(true).open(folder.path().join("log/0000000000000001.raftlog")).unwrap();
    let length = first_file.metadata().unwrap().len();

    let log = open(folder.path());
    write(&log, vec![(1, LogWrite::Append(entries(5..7, 2, 16 << 20)))]);
    write(&log, vec![state(), (1, LogWrite::Append(entries(7..8, 2, 9)))]);
    drop(log);
    first_file.set_len(length).unwrap();
    let result = Disk::open(&Arc::new(DataFolder::lock(folder.path(), "store").unwrap()), 0);
    assert!(matches!(result, Err(OpenError::Corrupt(_))));
}

#[test]
fn a_backlog_of_more_than_one_record_is_written_whole() {
    let folder = tempfile::tempdir().unwrap();
    let batch = |index| LogBatch {
        token: index,
        writes: vec![
            (1, LogWrite::State("state".into())),
            (1, LogWrite::Append(entries(index..index + 1, 1, 24 << 20))),
        ],
    };
    open(folder.path()).write(&Vec::from_iter((1..5).map(batch))).unwrap();
    let log = open(folder.path());
    assert_eq!(log.groups().unwrap()[0].last_index, Some(4));
    assert!(log.entries(1, 1, 5, usize::MAX).unwrap() == entries(1..5, 1, 24 << 20));
}

/// raft-engine panics at a short read.
#[test]
fn entries_whose_file_was_shortened_meanwhile_are_unreadable() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    write(&log, vec![(1, LogWrite::Append(entries(1..7, 1, 9_000)))]);
    let file = File::options().write(true).open(folder.path().join("log/0000000000000001.raftlog"));
    file.unwrap().set_len(10_000).unwrap();
    assert!(log.entries(1, 1, 7, usize::MAX).is_err());
}

fn file_sizes(folder: &Path) -> Vec<u64> {
    let files = std::fs::read_dir(folder.join("log")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).collect()
}

#[test]
fn a_backlog_makes_no_file_longer_than_its_last_batch_does() {
    let folder = tempfile::tempdir().unwrap();
    let batch = |index| LogBatch {
        token: index,
        writes: vec![(1, LogWrite::Append(entries(index..index + 1, 1, 1 << 20)))],
    };
    let log = open(folder.path());
    [1..31, 31..101].into_iter().for_each(|backlog| log.write(&Vec::from_iter(backlog.map(batch))).unwrap());
    let sizes = file_sizes(folder.path());
    assert!(sizes.iter().all(|&bytes| bytes < 34 << 20), "{sizes:?}");
}

#[test]
fn a_log_of_large_batches_shrinks_to_its_limit_and_opens_again() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    let append = |index| write(&log, vec![(3, LogWrite::Append(entries(index..index + 1, 1, 50 << 20)))]);
    (1..21).for_each(append);
    write(&log, vec![(3, LogWrite::CutBefore(20))]);
    let deadline = Instant::now() + Duration::from_secs(120);
    while file_sizes(folder.path()).iter().sum::<u64>() > 768 << 20 {
        assert!(Instant::now() < deadline, "{:?}", file_sizes(folder.path()));
        std::thread::sleep(Duration::from_millis(10));
    }
    append(21);
    drop(log);
    assert!(open(folder.path()).entries(3, 20, 22, usize::MAX).unwrap() == entries(20..22, 1, 50 << 20));
}

/// Ten groups keep 320 MiB for a copy that lags, while another's entries are cut at once.
#[test]
#[should_panic(expected = "known issue: the log takes")]
fn known_issue_large_entries_that_a_purge_copies_take_the_log_past_its_limit() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path());
    let append = |index| LogWrite::Append(entries(index..index + 1, 1, 1 << 20));
    (1..=32).for_each(|index| write(&log, (1..=10).map(|group| (group, append(index))).collect()));
    for index in 1..=1_000 {
        write(&log, vec![(11, append(index)), (11, LogWrite::CutBefore(index))]);
        let mib = file_sizes(folder.path()).iter().sum::<u64>() >> 20;
        assert!(mib <= 768 + 32, "known issue: the log takes {mib} MiB");
    }
}
