//! The end of the log: what was synced is never cut off, and what was not may be torn in any way.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewell_replica::disk::{DataFolder, Disk, DiskLog, OpenError, Wiper};
use tidewell_replica::{Entry, Log, LogBatch, LogWrite};

use crate::{kernel, open};

const FIRST: &str = "log/0000000000000001.raftlog";
const SECOND: &str = "log/0000000000000002.raftlog";
const SYNCED: &str = "log/SYNCED";
const PAGE: usize = 4096;
const UNUSED_IN_HEADER: std::ops::Range<usize> = 61..69;

type Image = Vec<(PathBuf, Vec<u8>)>;

fn append(log: &DiskLog, index: u64, term: u64, bytes: usize) {
    let entries = vec![Entry { index, term, data: vec![7; bytes].into() }];
    let writes = vec![(1, LogWrite::State("vote".into())), (1, LogWrite::Append(entries))];
    log.write(&[LogBatch { token: index, writes }]).unwrap();
}

fn logged(sizes: &[usize]) -> (TempDir, Arc<DiskLog>) {
    let folder = tempfile::tempdir().unwrap();
    let log = open(folder.path()).log;
    (1..).zip(sizes).for_each(|(index, &bytes)| append(&log, index, 1, bytes));
    (folder, log)
}

/// The log's files, as a kill would leave them now.
fn image(folder: &Path) -> Image {
    let files = fs::read_dir(folder.join("log")).unwrap().map(|it| it.unwrap().path());
    let mut image = Vec::from_iter(files.map(|file| (file.clone(), fs::read(file).unwrap())));
    image.sort();
    image
}

fn put_back(image: &Image) {
    image.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
}

fn edit(file: PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

fn lock(folder: &Path) -> Arc<DataFolder> {
    Arc::new(DataFolder::lock(folder, "store").unwrap())
}

/// As a store with an only copy starts.
fn last_index(folder: &Path) -> Result<Option<u64>, OpenError> {
    Ok(Disk::open(&lock(folder), 0)?.log.groups().unwrap().first().and_then(|group| group.last_index))
}

#[track_caller]
fn assert_corrupt_and_kept(folder: &Path, named: &str) {
    let (before, result) = (image(folder), last_index(folder));
    assert!(matches!(&result, Err(OpenError::Corrupt(cause)) if cause.contains(named)), "{result:?}");
    assert!(image(folder) == before);
}

#[test]
fn a_wrong_byte_anywhere_in_the_last_write_before_a_kill_is_corruption() {
    let (folder, log) = logged(&[10]);
    let (folder, mut killed) = (folder.path(), image(folder.path()));
    drop(log);
    killed.iter_mut().for_each(|(_, bytes)| bytes.truncate(PAGE));
    for offset in 0..fs::read(folder.join(FIRST)).unwrap().len() {
        put_back(&killed);
        edit(folder.join(FIRST), |bytes| bytes[offset] ^= 0x10);
        if UNUSED_IN_HEADER.contains(&offset) {
            assert_eq!(last_index(folder).unwrap(), Some(1));
        } else {
            assert_corrupt_and_kept(folder, FIRST);
        }
    }
}

#[test]
fn a_newest_file_that_is_zeroed_short_or_gone_is_corrupt_and_set_aside_whole() {
    let harms: [fn(PathBuf); 4] = [
        |file| edit(file, |bytes| bytes[PAGE..2 * PAGE].fill(0)),
        |file| edit(file, |bytes| bytes[PAGE..].fill(0)),
        |file| edit(file, |bytes| bytes.truncate(UNUSED_IN_HEADER.end)),
        |file| fs::remove_file(file).unwrap(),
    ];
    for harm in harms {
        let folder = logged(&[1_000; 20]).0;
        harm(folder.path().join(FIRST));
        assert_corrupt_and_kept(folder.path(), FIRST);

        let bytes = fs::read(folder.path().join(FIRST)).ok();
        assert_eq!(Disk::open_or_reset(&lock(folder.path()), 0).unwrap().log.groups().unwrap(), []);
        assert!(fs::read(folder.path().join("corrupt-1").join(FIRST)).ok() == bytes);
    }
}

#[test]
fn a_wrong_byte_in_an_entry_that_replaced_another_is_corruption() {
    let (folder, log) = logged(&[1, 1]);
    append(&log, 2, 2, 2 * PAGE);
    append(&log, 3, 2, 1);
    drop(log);
    let flip = || edit(folder.path().join(FIRST), |bytes| bytes[PAGE] ^= 1);
    flip();
    assert_corrupt_and_kept(folder.path(), "entry 2 of group 1");
    flip();
    assert_eq!(last_index(folder.path()).unwrap(), Some(3));
}

#[test]
fn a_loss_of_power_may_leave_any_pages_of_the_unsynced_write() {
    let folder = logged(&[100, 100]).0;
    let (folder, before) = (folder.path(), image(folder.path()));
    let synced = fs::read(folder.join(FIRST)).unwrap().len();
    append(&open(folder).log, 3, 1, 3 * PAGE);
    let whole = fs::read(folder.join(FIRST)).unwrap();
    // A file that is used again has other bytes than zeros.
    for (pages, earlier) in (0..16).flat_map(|pages| [(pages, 0), (pages, 0x5a)]) {
        let has_arrived = |at: usize| at < synced || pages >> (at / PAGE) & 1 == 1;
        let torn = whole.iter().enumerate().map(|(at, &byte)| if has_arrived(at) { byte } else { earlier });
        put_back(&before);
        fs::write(folder.join(FIRST), Vec::from_iter(torn)).unwrap();
        assert_eq!(last_index(folder).unwrap(), Some(if pages == 15 { 3 } else { 2 }), "pages {pages:04b}");
    }
    // That start has found it whole, and may have told others.
    edit(folder.join(FIRST), |bytes| bytes[PAGE] ^= 1);
    assert_corrupt_and_kept(folder, FIRST);
}

#[test]
fn a_log_opens_whole_when_the_file_of_its_last_write_has_been_purged() {
    let folder = logged(&[1, 1]).0;
    fs::write(folder.path().join("UNWIPED"), "").unwrap();
    let disk = open(folder.path());
    let mut wiper = Wiper::of(&disk, |_, _, _| false).unwrap().unwrap();
    (0..2).for_each(|_| _ = wiper.step(|| u64::MAX).unwrap());
    drop((wiper, disk));
    assert!(!folder.path().join(FIRST).exists());
    assert_eq!(last_index(folder.path()).unwrap(), Some(2));
}

#[test]
fn a_log_opens_whole_without_a_sound_note_of_its_syncs_and_is_then_guarded_again() {
    let harms: [fn(PathBuf); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| edit(file, |bytes| bytes[10] ^= 1),
        |file| edit(file, |bytes| bytes.push(0)),
    ];
    for harm in harms {
        let folder = logged(&[100, 2 * PAGE]).0;
        harm(folder.path().join(SYNCED));
        assert_eq!(last_index(folder.path()).unwrap(), Some(2));
        edit(folder.path().join(FIRST), |bytes| bytes[PAGE] ^= 1);
        assert_corrupt_and_kept(folder.path(), FIRST);
    }
}

#[test]
fn a_log_without_a_note_that_has_lost_its_newest_file_is_just_as_it_once_was() {
    let folder = logged(&[32 << 20]).0;
    let folder = folder.path();
    fs::remove_file(folder.join(SYNCED)).unwrap();
    let earlier = image(folder);
    append(&open(folder).log, 2, 1, 1);
    [SYNCED, SECOND].into_iter().for_each(|file| fs::remove_file(folder.join(file)).unwrap());
    assert!(image(folder) == earlier);
    assert_eq!(last_index(folder).unwrap(), Some(1));
}

#[test]
fn the_note_of_a_sync_reaches_the_disk_without_another_write() {
    let (folder, log) = logged(&[]);
    let syncs = || kernel::syncs_of(&folder.path().join(SYNCED));
    let (before, deadline) = (syncs(), Instant::now() + Duration::from_secs(20));
    append(&log, 1, 1, 1);
    while syncs() == before {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_file_whose_stat_fails_stops_the_start_and_loses_nothing() {
    for (sizes, name) in [(&[1, 1], FIRST), (&[32 << 20, 1], FIRST), (&[32 << 20, 1], SECOND)] {
        let folder = logged(sizes).0;
        // As an earlier release has left it.
        fs::remove_file(folder.path().join(SYNCED)).ok();
        let result = kernel::without_stat(&folder.path().join(name), || last_index(folder.path()));
        assert!(matches!(&result, Err(OpenError::Io(it)) if it.to_string().contains(name)), "{result:?}");
        let read = move || open(folder.path()).log.entries(1, 1, 3, usize::MAX).unwrap().len();
        assert_eq!(std::thread::spawn(read).join().unwrap(), 2);
    }
}

#[test]
fn a_file_whose_stat_fails_is_still_synced_before_its_replay() {
    let folder = logged(&[1]).0;
    let file = folder.path().join(FIRST);
    let before = kernel::syncs_of(&file);
    kernel::without_stat(&file, || lock(folder.path()));
    assert!(kernel::syncs_of(&file) > before);
}

#[test]
fn a_log_that_lacks_any_of_its_older_files_is_corrupt() {
    let folder = logged(&[32 << 20, 32 << 20, 1]).0;
    assert_each_is_missed(folder.path(), "raftlog", 3);

    fs::write(folder.path().join("UNWIPED"), "").unwrap();
    let disk = open(folder.path());
    let mut wiper = Wiper::of(&disk, |_, _, _| false).unwrap().unwrap();
    while folder.path().join("UNWIPED").exists() {
        wiper.step(|| u64::MAX).unwrap();
    }
    drop((wiper, disk));
    assert_each_is_missed(folder.path(), "rewrite", 2);
}

fn assert_each_is_missed(folder: &Path, extension: &str, least: usize) {
    let files = fs::read_dir(folder.join("log")).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == extension)));
    files.sort();
    assert!(files.len() >= least, "{files:?}");
    for file in &files[..files.len() - 1] {
        fs::rename(file, folder.join("aside")).unwrap();
        assert_corrupt_and_kept(folder, file.to_str().unwrap());
        fs::rename(folder.join("aside"), file).unwrap();
    }
    assert_eq!(last_index(folder).unwrap(), Some(3));
}
