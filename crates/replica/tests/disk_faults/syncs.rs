use std::fs;

use tidewell_model::storage::{Table, View};
use tidewell_replica::disk::Disk;
use tidewell_replica::{Entry, Log, LogBatch, LogWrite, WriteError};

use crate::{file_in, kernel, open, write_rows};

fn append(disk: &Disk, index: u64) -> Result<(), WriteError> {
    let entries = vec![Entry { index, term: 1, data: "entry".into() }];
    let writes = vec![(1, LogWrite::State(format!("vote {index}").into())), (1, LogWrite::Append(entries))];
    disk.log.write(&[LogBatch { token: index, writes }])
}

#[test]
fn a_record_whose_sync_failed_is_not_replayed_from_the_cache() {
    let [before, after] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let disk = open(before.path());
    append(&disk, 1).unwrap();
    kernel::fail_next_sync(&file_in(before.path().join("log"), ".raftlog"));
    append(&disk, 2).unwrap_err();
    drop(disk);
    // A log that has failed keeps its locks until the process ends.
    fs::remove_file(before.path().join("log/LOCK")).unwrap();
    for part in ["LABEL", "log", "state"] {
        fs::rename(before.path().join(part), after.path().join(part)).unwrap();
    }

    let disk = open(after.path());
    let stored = disk.log.groups().unwrap().remove(0);
    assert_eq!((stored.last_index, stored.state), (Some(1), "vote 1".into()));
    append(&disk, 2).unwrap();
}

#[test]
fn a_state_whose_list_of_files_failed_to_sync_opens_as_the_disk_has_it() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path());
    write_rows(&mut disk, 1, 1).unwrap();
    let manifest = fs::read_to_string(folder.path().join("state/CURRENT")).unwrap();
    kernel::fail_next_sync(&folder.path().join("state").join(manifest.trim()));
    write_rows(&mut disk, 1, 2).unwrap_err();
    drop(disk);

    let row = open(folder.path()).engine.get(Table::Data, &[7, 0].map(u64::to_be_bytes).concat());
    assert_eq!(row, Ok(Some(vec![7].into())));
}

/// A process may have ended between renaming the label, the map or a file of the log, and syncing its folder.
#[test]
fn a_start_makes_the_names_that_it_finds_durable() {
    let folder = tempfile::tempdir().unwrap();
    drop(open(folder.path()));
    let syncs = || ["", "log", "state"].map(|part| kernel::syncs_of(&folder.path().join(part)));
    let before = syncs();
    let _disk = open(folder.path());
    assert!(syncs().iter().zip(before).all(|(now, before)| *now > before), "{before:?}, {:?}", syncs());
}

#[test]
fn a_state_opens_after_a_sync_of_its_list_of_files_that_reported_an_error_and_took_effect() {
    for after in [0, 1] {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = open(folder.path());
        write_rows(&mut disk, 2, 1).unwrap();
        kernel::misreport_sync(&file_in(folder.path().join("state"), "MANIFEST"), after);
        write_rows(&mut disk, 1, 2).unwrap_err();
        disk.engine.retire_buffers().unwrap_err();
        drop(disk);
        for _ in 0..2 {
            let row = open(folder.path()).engine.get(Table::Data, &[7, 1].map(u64::to_be_bytes).concat());
            assert_eq!(row, Ok(Some(vec![7].into())));
        }
    }
}

#[test]
fn an_only_copy_confirms_no_write_before_the_note_of_it_is_synced() {
    let folder = tempfile::tempdir().unwrap();
    let disk = open(folder.path());
    disk.log.set_only_copy(true);
    let syncs = || kernel::syncs_of(&folder.path().join("log/SYNCED"));
    for index in 1..=20 {
        let before = syncs();
        append(&disk, index).unwrap();
        assert!(syncs() > before);
    }
}

/// It went into the file that had just been closed, which a start then refused.
#[test]
fn no_write_follows_a_new_file_that_failed_while_the_log_shrank() {
    for _ in 0..10 {
        let [before, after] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let disk = open(before.path());
        for index in 1..=2 {
            let entries = vec![Entry { index, term: 1, data: vec![7; 32 << 20].into() }];
            let writes = vec![(1, LogWrite::Append(entries)), (1, LogWrite::CutBefore(index + 1))];
            disk.log.write(&[LogBatch { token: index, writes }]).unwrap();
        }
        append(&disk, 3).unwrap();
        kernel::misreport_sync(&before.path().join("log"), 0);
        disk.log.shrink();
        let failed = (4..100_000).find(|&index| append(&disk, index).is_err()).unwrap();
        drop(disk);
        fs::remove_file(before.path().join("log/LOCK")).unwrap();
        for part in ["LABEL", "log", "state"] {
            fs::rename(before.path().join(part), after.path().join(part)).unwrap();
        }
        assert_eq!(open(after.path()).log.groups().unwrap()[0].last_index, Some(failed - 1));
    }
}

#[test]
fn a_write_of_the_log_waits_for_a_disk_that_is_full_for_a_moment() {
    let folder = tempfile::tempdir().unwrap();
    let disk = open(folder.path());
    let file = file_in(folder.path().join("log"), ".raftlog");
    kernel::refuse_writes(&file, 5);
    append(&disk, 1).unwrap();
    assert_eq!(kernel::refuse_writes(&file, 0), 0);
    drop(disk);
    assert_eq!(open(folder.path()).log.groups().unwrap()[0].last_index, Some(1));
}
