use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_model::NodeId;
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Scan, Table, View};
use tidewell_replica::disk::{Copies, Disk, ScrubCounts, Scrubber};
use tidewell_replica::{Engine, GroupStatus, Others, Role};

use crate::{file_in, kernel, open, write_rows};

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
    let file = file_in(folder.path().join("state"), ".sst");
    kernel::set_bad_sector(&file, errno);
    (folder, disk, file)
}

/// Each call makes a pass, and returns the counts of passes and findings.
fn scrub_of(disk: &Disk) -> impl FnMut() -> (u64, u64) + use<> {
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
    for errno in OF_THE_DISK.into_iter().chain([libc::ENOMEM]) {
        let (_folder, disk, _) = filled(Some(errno));
        let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
        disk.engine.scan(all, &mut |_, _| true).unwrap_err();
        assert_eq!(disk.engine.has_bad_file(), errno != libc::ENOMEM, "error {errno}");
    }
}

#[test]
fn a_compaction_that_meets_a_bad_sector_lists_the_file_and_writes_go_on() {
    let (_folder, mut disk, _) = filled(Some(libc::ENODATA));
    // The first level cannot hold this many files, so the writes wait for its compaction.
    (0..51).for_each(|_| write_rows(&mut disk, 1, 500_000).unwrap());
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
