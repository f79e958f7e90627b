use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_model::NodeId;
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Scan, Table, View};
use tidewell_replica::disk::{Copies, DataFolder, Disk, OpenError, Rechecker, ScrubCounts, Scrubber};
use tidewell_replica::{Engine, EngineWrite, Entry, GroupStatus, Log, LogBatch, LogWrite, Others, Role};

use crate::{file_in, file_of_rows, kernel, open, write_rows};

/// What Linux's block layer and file systems make of a bad medium, a failed checksum and a device's refusal.
const OF_THE_DISK: [i32; 6] =
    [libc::EIO, libc::ENODATA, libc::EILSEQ, libc::EBADMSG, libc::EUCLEAN, libc::EREMOTEIO];

struct OneCopy;

impl Copies for OneCopy {
    fn list(&self) -> Vec<GroupStatus> {
        let (range, replicas) = (HashRange::ALL, Vec::from_iter((0..3).map(NodeId)));
        vec![GroupStatus {
            group: 1,
            role: Role::Follower,
            voters: replicas.clone(),
            route: Some(Route { shard: 1, range, generation: 1, replicas, term: 1, leader: None }),
            applied_index: 1,
            has_state: true,
            damaged: false,
            seems_sound: true,
            sound_sources: 0,
            others: Others::Whole,
            awaited: Vec::new(),
            size_bytes: 0,
            copies: Vec::new(),
        }]
    }

    fn replace(&self, _: u64) {}

    fn room(&self) -> Option<u64> {
        None
    }
}

fn filled(errno: Option<i32>) -> (TempDir, Disk, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path());
    write_rows(&mut disk, 100, 30_000).unwrap();
    let file = file_of_rows(folder.path().join("state"));
    kernel::set_bad_sector(&file, errno);
    (folder, disk, file)
}

/// Each call makes a pass, and returns the counts of passes and findings.
pub fn scrub_of(disk: &Disk) -> impl FnMut() -> (u64, u64) + use<> {
    let counts = Arc::<ScrubCounts>::default();
    let mut scrubber = Scrubber::new(disk, counts.clone());
    move || {
        scrubber.pass(&OneCopy, Duration::from_millis(1)).unwrap();
        (counts.passes.load(Relaxed), counts.findings.load(Relaxed))
    }
}

#[test]
fn every_pass_finds_a_bad_sector_whatever_the_disk_calls_it() {
    for errno in OF_THE_DISK.into_iter().rev() {
        let (_folder, disk, _) = filled(Some(errno));
        let mut scrub = scrub_of(&disk);
        assert_eq!([scrub(), scrub()], [(1, 1), (2, 2)], "error {errno}");
        assert!(disk.engine.has_bad_file(), "error {errno}");
    }
}

#[test]
fn a_read_judges_errors_as_the_scrub_does() {
    for errno in OF_THE_DISK {
        let (_folder, disk, _) = filled(Some(errno));
        let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
        disk.engine.scan(all, &mut |_, _| true).unwrap_err();
        assert!(disk.engine.has_bad_file(), "error {errno}");
    }
}

#[test]
fn a_scan_outlasts_a_lack_of_memory_and_visits_each_row_once() {
    for reverse in [false, true] {
        let ((_folder, disk, file), mut rows) = (filled(None), Vec::new());
        kernel::starve_reads(&file, 5);
        let mut visit = |key: &[u8], _: &[u8]| {
            rows.push(if reverse { 99 - key[15] } else { key[15] });
            true
        };
        disk.engine.scan(Scan { table: Table::Data, start: &[], end: None, reverse }, &mut visit).unwrap();
        assert_eq!(rows, Vec::from_iter(0..100));
        assert_eq!((kernel::starve_reads(&file, 0), disk.engine.has_bad_file()), (0, false));
    }
}

#[test]
fn a_read_of_one_row_outlasts_a_lack_of_memory() {
    let (_folder, disk, file) = filled(None);
    kernel::starve_reads(&file, 5);
    for row in 0..100 {
        disk.engine.get(Table::Data, &[7, row].map(u64::to_be_bytes).concat()).unwrap().unwrap();
    }
    assert_eq!((kernel::starve_reads(&file, 0), disk.engine.has_bad_file()), (0, false));
}

fn logged() -> (TempDir, Disk, PathBuf) {
    let (folder, disk, _) = filled(None);
    for index in 1..=200 {
        let entries = vec![Entry { index, term: 1, data: vec![7; 10_000].into() }];
        let writes = vec![(1, LogWrite::State("vote".into())), (1, LogWrite::Append(entries))];
        disk.log.write(&[LogBatch { token: index, writes }]).unwrap();
    }
    let file = file_in(folder.path().join("log"), ".raftlog");
    (folder, disk, file)
}

#[test]
fn a_start_that_lacks_memory_cuts_nothing_off_the_log() {
    let (folder, disk, file) = logged();
    drop(disk);
    kernel::starve_reads(&file, 1);
    assert_eq!(open(folder.path()).log.groups().unwrap()[0].last_index, Some(200));
    assert_eq!(kernel::starve_reads(&file, 0), 0);
}

#[test]
fn a_passing_error_of_the_disk_costs_the_log_nothing() {
    let (folder, disk, file) = logged();
    drop(disk);
    for errno in OF_THE_DISK {
        kernel::fail_reads(&file, errno, 2);
        let log = open(folder.path()).log;
        assert_eq!(log.groups().unwrap()[0].last_index, Some(200), "error {errno}");
        assert_eq!(kernel::fail_reads(&file, errno, 1), 0);
        assert_eq!(log.entries(1, 1, 201, usize::MAX).unwrap().len(), 200);
        assert_eq!(kernel::fail_reads(&file, errno, 0), 0);
    }
}

#[test]
fn a_log_that_a_start_cannot_read_is_corrupt_and_keeps_its_bytes() {
    let (folder, disk, file) = logged();
    drop(disk);
    let bytes = fs::read(&file).unwrap();
    kernel::set_bad_sector(&file, Some(libc::EIO));
    let locked = Arc::new(DataFolder::lock(folder.path(), "store").unwrap());

    // As a store with an only copy starts.
    let error = Disk::open(&locked, 64 << 20).err().expect("it must not open");
    let name = file.file_name().unwrap().to_str().unwrap();
    assert!(matches!(&error, OpenError::Corrupt(cause) if cause.contains(name)), "{error}");
    assert!(fs::read(&file).unwrap() == bytes);

    // As any other does.
    assert!(Disk::open_or_reset(&locked, 64 << 20).unwrap().log.groups().unwrap().is_empty());
    assert!(fs::read(folder.path().join("corrupt-1/log").join(name)).unwrap() == bytes);
}

/// After the replay, a start reads the entries that have replaced others.
#[test]
fn a_bad_sector_that_the_replay_skips_costs_no_entries() {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path()).log;
    for (index, term, bytes) in [(1, 1, 1), (2, 1, 1), (2, 2, 2 << 20), (3, 2, 1)] {
        let entries = vec![Entry { index, term, data: vec![7; bytes].into() }];
        let writes = vec![(1, LogWrite::State("vote".into())), (1, LogWrite::Append(entries))];
        log.write(&[LogBatch { token: index, writes }]).unwrap();
    }
    let (locked, file) = (log.folder(), file_in(folder.path().join("log"), ".raftlog"));
    drop(log);
    kernel::set_bad_sector(&file, Some(libc::EIO));
    assert!(matches!(Disk::open(&locked, 64 << 20), Err(OpenError::Corrupt(_))));
    kernel::set_bad_sector(&file, None);
    assert_eq!(Disk::open(&locked, 64 << 20).unwrap().log.groups().unwrap()[0].last_index, Some(3));
}

#[test]
fn a_scrub_that_lacks_memory_finds_no_damage_in_the_log() {
    let (_folder, disk, file) = logged();
    kernel::starve_reads(&file, 5);
    assert_eq!((scrub_of(&disk)(), kernel::starve_reads(&file, 0)), ((1, 0), 0));
}

#[test]
fn a_compaction_that_meets_a_bad_sector_lists_the_file_and_writes_go_on() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path());
    // With a record, as every real file has, it stays in the first level.
    disk.engine.write(&[EngineWrite::Record { group: 1, record: b"record" }]).unwrap();
    write_rows(&mut disk, 100, 30_000).unwrap();
    kernel::set_bad_sector(&file_of_rows(folder.path().join("state")), Some(libc::ENODATA));
    // The first level cannot hold this many files, so the writes wait for its compaction.
    (0..64).for_each(|_| write_rows(&mut disk, 1, 500_000).unwrap());
    assert!(disk.engine.has_bad_file());
}

#[test]
fn a_pass_that_could_not_read_all_rows_does_not_count() {
    let (_folder, disk, file) = filled(Some(libc::ENOMEM));
    let mut scrub = scrub_of(&disk);
    assert_eq!((scrub(), disk.engine.has_bad_file()), ((0, 0), false));
    kernel::set_bad_sector(&file, None);
    assert_eq!(scrub(), (1, 0));
}

#[test]
fn a_pass_that_could_not_list_the_log_does_not_count() {
    let (folder, disk, _) = filled(None);
    let (log, elsewhere, mut scrub) =
        (folder.path().join("log"), folder.path().join("away"), scrub_of(&disk));
    fs::rename(&log, &elsewhere).unwrap();
    assert_eq!(scrub(), (0, 0));
    fs::rename(&elsewhere, &log).unwrap();
    assert_eq!(scrub(), (1, 0));
}

#[test]
fn a_file_of_rows_that_is_gone_or_cut_short_is_a_finding() {
    for harm in [fs::remove_file, |file| fs::write(file, "")] as [fn(PathBuf) -> _; 2] {
        let (_folder, disk, file) = filled(None);
        harm(file).unwrap();
        assert_eq!((scrub_of(&disk)(), disk.engine.has_bad_file()), ((1, 1), true));
    }
}

#[test]
fn a_copy_and_its_file_are_acquitted_once_the_disk_reads_them_again_and_no_sooner() {
    let (folder, disk, file) = filled(Some(libc::EIO));
    assert_eq!(scrub_of(&disk)(), (1, 1));
    drop(disk);
    let disk = open(folder.path());
    let (mut rechecker, copies) =
        (Rechecker::of(&disk), [GroupStatus { damaged: true, ..OneCopy.list().remove(0) }]);
    for _ in 0..2 {
        assert!(rechecker.look(&copies).unwrap().is_empty() && disk.engine.has_bad_file());
    }
    kernel::set_bad_sector(&file, None);
    assert!(rechecker.look(&copies).unwrap() == [1] && !disk.engine.has_bad_file());
    drop((rechecker, disk));
    assert!(!open(folder.path()).engine.has_bad_file());
}

#[test]
fn a_state_that_a_start_cannot_read_is_set_aside_and_comes_back_if_nobody_else_has_its_rows() {
    let (folder, disk, _) = logged();
    let (locked, file) = (disk.log.folder(), file_of_rows(folder.path().join("state")));
    drop(disk);
    kernel::set_unreadable(&file, true);
    let disk = Disk::open_or_reset(&locked, 64 << 20).unwrap();
    let row = |disk: &Disk| disk.engine.get(Table::Data, &[7, 0].map(u64::to_be_bytes).concat()).unwrap();
    assert_eq!((disk.log.groups().unwrap()[0].last_index, row(&disk)), (Some(200), None));

    let stops = |sound_sources| {
        let copies = [GroupStatus { has_state: false, sound_sources, ..OneCopy.list().remove(0) }];
        let mut rechecker = Rechecker::of(&disk);
        (0..10).any(|_| rechecker.look(&copies).is_err())
    };
    assert!(!stops(0));
    kernel::set_unreadable(&file_of_rows(folder.path().join("corrupt-1/state")), false);
    assert!(!stops(1) && stops(0) && DataFolder::is_noted_as_damaged(folder.path()));
    drop(disk);
    for _ in 0..2 {
        assert!(row(&Disk::open_or_reset(&locked, 64 << 20).unwrap()).is_some());
    }
}

#[test]
fn only_the_oldest_of_several_states_is_moved_back() {
    let (folder, disk, _) = logged();
    let (locked, file) = (disk.log.folder(), file_of_rows(folder.path().join("state")));
    drop(disk);
    kernel::set_unreadable(&file, true);
    drop(Disk::open_or_reset(&locked, 64 << 20).unwrap());
    std::fs::write(folder.path().join("DAMAGED"), "state: the empty one cannot be read either").unwrap();
    let disk = Disk::open_or_reset(&locked, 64 << 20).unwrap();

    let stops = || {
        let copies = [GroupStatus { has_state: false, sound_sources: 0, ..OneCopy.list().remove(0) }];
        let mut rechecker = Rechecker::of(&disk);
        (0..10).any(|_| rechecker.look(&copies).is_err())
    };
    assert!(!stops());
    kernel::set_unreadable(&file_of_rows(folder.path().join("corrupt-1/state")), false);
    assert!(stops());
    drop(disk);
    let disk = Disk::open_or_reset(&locked, 64 << 20).unwrap();
    assert!(disk.engine.get(Table::Data, &[7, 0].map(u64::to_be_bytes).concat()).unwrap().is_some());
}

#[test]
fn a_write_of_rows_and_a_scrub_outlast_a_disk_that_reads_nothing_for_a_while() {
    let (folder, mut disk, _) = filled(None);
    let (mut scrub, mut rechecker) = (scrub_of(&disk), Rechecker::of(&disk));
    std::thread::scope(|scope| {
        kernel::without_reads(&folder.path().join("state"), || {
            scope.spawn(|| write_rows(&mut disk, 200, 100).unwrap());
            scope.spawn(&mut scrub);
            std::thread::sleep(Duration::from_secs(5));
        });
    });
    write_rows(&mut disk, 1, 100).unwrap();
    rechecker.look(&[]).unwrap();
    assert!(!disk.engine.has_bad_file());
    drop((scrub, rechecker, disk));
    let row = open(folder.path()).engine.get(Table::Data, &[7, 199].map(u64::to_be_bytes).concat());
    assert_eq!(row, Ok(Some(vec![7; 100].into())));
}

#[test]
fn a_purge_that_cannot_read_the_log_loses_nothing_and_stops_no_write() {
    let (folder, disk, file) = logged();
    let write = |group, index: u64, bytes| {
        let entries = vec![Entry { index, term: 1, data: vec![7; bytes].into() }];
        let writes = [LogWrite::State("vote".into()), LogWrite::Append(entries), LogWrite::CutBefore(index)];
        disk.log.write(&[LogBatch { token: 0, writes: writes.map(|it| (group, it)).into() }]).unwrap();
    };
    (1..=70).for_each(|index| write(2, index, 1 << 20));
    // The entries are weighed, and then read again for their copy.
    kernel::fail_reads(&file, libc::EIO, 3);
    kernel::spare_next_read(&file);
    disk.log.shrink();
    let deadline = std::time::Instant::now() + Duration::from_secs(60);
    while kernel::has_failures_left(&file) {
        assert!(std::time::Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
    write(2, 71, 1);
    disk.log.shrink();
    // That waits for the purge.
    drop(disk);
    let log = open(folder.path()).log;
    assert_eq!(log.entries(1, 1, 201, usize::MAX).unwrap().len(), 200);
    assert!(log.size_bytes() <= 64 << 20);
}

#[test]
fn a_log_that_a_start_could_not_read_comes_back_unless_the_store_has_fetched_something() {
    // Before the store looks, or while it stops.
    for fetches_at in [None, Some(0), Some(1)] {
        let (folder, disk, file) = logged();
        let locked = disk.log.folder();
        drop(disk);
        kernel::set_unreadable(&file, true);
        let disk = Disk::open_or_reset(&locked, 64 << 20).unwrap();
        let stops = || Rechecker::of(&disk).look(&[]).is_err();
        assert!(disk.log.groups().unwrap().is_empty() && !stops());
        kernel::set_unreadable(&file_in(folder.path().join("corrupt-1/log"), ".raftlog"), false);
        for step in 0..2 {
            if fetches_at == Some(step) {
                let entries = vec![Entry { index: 500, term: 2, data: "new".into() }];
                let writes = vec![(1, LogWrite::State("vote".into())), (1, LogWrite::Append(entries))];
                disk.log.write(&[LogBatch { token: 1, writes }]).unwrap();
            }
            assert!(step > 0 || stops() == (fetches_at != Some(0)));
        }
        drop(disk);
        for _ in 0..2 {
            let disk = Disk::open_or_reset(&locked, 64 << 20).unwrap();
            let row = disk.engine.get(Table::Data, &[7, 0].map(u64::to_be_bytes).concat()).unwrap();
            let expected = if fetches_at.is_none() { (Some(200), true) } else { (Some(500), false) };
            assert_eq!((disk.log.groups().unwrap()[0].last_index, row.is_some()), expected);
        }
    }
}
