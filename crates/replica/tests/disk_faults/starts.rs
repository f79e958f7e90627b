//! A start and the scrub agree on what is damage, and a start deletes nothing for it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewell_model::NodeId;
use tidewell_model::storage::{HashRange, Table, View};
use tidewell_replica::disk::{DataFolder, Disk, OpenError};
use tidewell_replica::{Config, Engine, Entry, Log, LogBatch, LogWrite, Marker, Replicas};

use crate::reads::scrub_of;
use crate::{file_in, file_of_rows, kernel, open, write_rows};

const OLDEST: &str = "log/0000000000000001.raftlog";

fn flip(file: &Path, at: usize, bit: u8) {
    let byte = fs::read(file).unwrap()[at] ^ bit;
    fs::File::options().write(true).open(file).unwrap().write_all_at(&[byte], at as u64).unwrap();
}

fn cut(file: &Path, bytes: u64) {
    fs::File::options().write(true).open(file).unwrap().set_len(bytes).unwrap();
}

fn manifest(folder: &Path) -> PathBuf {
    file_in(folder.join("state"), "MANIFEST")
}

/// Each begins with a checksum of four bytes, a length of two and a type of one.
fn record_starts(manifest: &Path) -> Vec<usize> {
    let bytes = fs::read(manifest).unwrap();
    let next =
        |&at: &usize| Some(at + 7 + usize::from(u16::from_le_bytes(*bytes.get(at + 4..)?.first_chunk()?)));
    std::iter::successors(Some(0), next).take_while(|&at| at < bytes.len()).collect()
}

fn lock(folder: &Path) -> Arc<DataFolder> {
    Arc::new(DataFolder::lock(folder, "store").unwrap())
}

/// With three files of rows, and a log whose older file has only an entry that was cut.
fn filled(folder: &Path) -> Disk {
    let mut disk = open(folder);
    (1..=3).for_each(|bytes| write_rows(&mut disk, 10, bytes).unwrap());
    for (index, bytes) in [(1, 32 << 20), (2, 1)] {
        let entries = vec![Entry { index, term: 1, data: vec![7; bytes].into() }];
        let writes = vec![(1, LogWrite::Append(entries)), (1, LogWrite::CutBefore(index))];
        disk.log.write(&[LogBatch { token: index, writes }]).unwrap();
    }
    disk
}

fn assert_whole(disk: Disk) {
    assert_eq!(
        disk.engine.get(Table::Data, &[7, 0].map(u64::to_be_bytes).concat()),
        Ok(Some(vec![7; 3].into()))
    );
    let log = disk.log.clone();
    assert_eq!(
        std::thread::spawn(move || log.entries(1, 2, 3, usize::MAX)).join().unwrap().unwrap().len(),
        1
    );
}

#[test]
fn the_scrub_finds_and_mends_what_would_fail_a_start() {
    let harms: [fn(&Path); 14] = [
        |it| flip(&it.join(OLDEST), 20 << 20, 1),
        |it| fs::remove_file(it.join(OLDEST)).unwrap(),
        |it| cut(&it.join(OLDEST), 69),
        |it| fs::remove_file(it.join("log/SYNCED")).unwrap(),
        |it| flip(&it.join("LABEL"), 30, 1),
        |it| fs::remove_file(it.join("LABEL")).unwrap(),
        |it| kernel::set_unreadable(&it.join("LABEL"), true),
        |it| flip(&it.join("state/CURRENT"), 12, 1),
        |it| fs::remove_file(it.join("state/CURRENT")).unwrap(),
        |it| flip(&manifest(it), 200, 1),
        |it| flip(&manifest(it), record_starts(&manifest(it)).last().unwrap() + 5, 0x40),
        |it| flip(&manifest(it), record_starts(&manifest(it)).last().unwrap() + 6, 4),
        |it| fs::remove_file(manifest(it)).unwrap(),
        |it| kernel::set_unreadable(&manifest(it), true),
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let folder = tempfile::tempdir().unwrap();
        let disk = filled(folder.path());
        harm(folder.path());
        let mut scrub = scrub_of(&disk);
        let passes = std::thread::spawn(move || [scrub(), scrub()]).join().unwrap();
        assert_eq!((passes, disk.engine.has_bad_file()), ([(1, 1), (2, 1)], false), "harm {number}");
        drop(disk);
        assert_whole(Disk::open_only_copy(&lock(folder.path()), 0, &Marker::default()).unwrap());
    }
}

#[test]
fn no_wrong_length_in_the_manifest_passes_for_its_end() {
    let folder = tempfile::tempdir().unwrap();
    drop(filled(folder.path()));
    let manifest = manifest(folder.path());
    for at in record_starts(&manifest) {
        flip(&manifest, at + 5, 0x40);
        let error = Disk::open(&lock(folder.path()), 0).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "at {at}: {error:?}");
        flip(&manifest, at + 5, 0x40);
    }
    assert_whole(open(folder.path()));
}

#[test]
fn each_wrong_type_in_the_manifest_is_corrupt() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = open(folder.path());
    (1..=3).for_each(|bytes| write_rows(&mut disk, 10, bytes).unwrap());
    drop(disk);
    let manifest = manifest(folder.path());
    let starts = record_starts(&manifest);
    for (at, bits) in itertools::iproduct!(&starts, [1, 2, 4, 6, 7, 8, 9, 10, 128, 130]) {
        flip(&manifest, at + 6, bits);
        let error = Disk::open(&lock(folder.path()), 0).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "{bits} at {at}: {error:?}");
        flip(&manifest, at + 6, bits);
    }
    flip(&manifest, starts[2] + 6, 4);
    Disk::open_or_reset(&lock(folder.path()), 0).unwrap();
}

#[test]
fn no_lost_file_passes_for_an_unfinished_change() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, away) = (folder.path(), folder.path().join("away"));
    drop(filled(folder));
    let files = fs::read_dir(folder.join("state")).unwrap().map(|it| it.unwrap().path());
    let files = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "sst")));
    assert_eq!(files.len(), 4);
    for file in files {
        fs::rename(&file, &away).unwrap();
        let error = Disk::open(&lock(folder), 0).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "{file:?}: {error:?}");
        fs::rename(&away, &file).unwrap();
    }
    assert_whole(open(folder));
}

#[test]
fn a_file_that_the_disk_cannot_read_is_corrupt() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    drop(filled(folder));
    for file in [folder.join("LABEL"), file_of_rows(folder.join("state"))] {
        kernel::set_unreadable(&file, true);
        let error = Disk::open(&lock(folder), 0).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "{file:?}: {error:?}");
        kernel::set_unreadable(&file, false);
    }
    assert_whole(open(folder));
}

#[test]
fn an_only_copy_starts_with_an_incomplete_log_just_when_the_loss_is_accepted() {
    let harms: [fn(&Path); 6] = [
        |it| fs::remove_file(it.join("log/SYNCED")).unwrap(),
        |it| flip(&it.join("log/SYNCED"), 10, 1),
        |it| cut(&it.join(OLDEST), 20 << 20),
        |it| cut(&it.join(OLDEST), 0),
        |it| flip(&it.join(OLDEST), 20 << 20, 1),
        |it| fs::remove_dir_all(it.join("log")).unwrap(),
    ];
    for (number, harm) in harms.into_iter().enumerate() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, start) =
            (folder.path(), || Disk::open_only_copy(&lock(folder.path()), 0, &Marker::default()));
        drop(filled(folder));
        harm(folder);
        let has_log = folder.join("log").exists();
        (0..2).for_each(|_| assert!(matches!(start(), Err(OpenError::Corrupt(_))), "harm {number}"));
        fs::write(folder.join("ACCEPT_LOSS"), "").unwrap();
        for _ in 0..2 {
            let disk = start().unwrap_or_else(|error| panic!("harm {number}: {error}"));
            if has_log {
                assert_whole(disk);
            }
        }
    }
}

#[test]
fn the_marker_shows_that_an_only_copy_of_an_early_format_has_lost_the_end_of_its_log() {
    let (folder, marker) = (tempfile::tempdir().unwrap(), Marker::default());
    let (folder, start) = (folder.path(), || Disk::open_only_copy(&lock(folder.path()), 0, &marker));
    let Disk { log, engine } = start().unwrap();
    let config = Config { marker: marker.clone(), ..Config::new(NodeId(1), 1, 0) };
    let mut replicas = Replicas::<_, ()>::open(config, log.clone(), engine, 0).unwrap();
    let images = [1, 2].map(|shard| {
        replicas.found(shard, HashRange { first: shard, last: shard }, &[NodeId(1)]);
        for step in 0..30 {
            replicas.tick(shard * 3_000 + step * 100);
            let output = replicas.flush().unwrap();
            if output.flush_engine {
                let (done, flushed) = std::sync::mpsc::channel();
                replicas.engine_mut().flush(move |result| done.send(result).unwrap());
                flushed.recv().unwrap().unwrap();
                replicas.engine_flushed();
            }
            if let Some(batch) = output.log {
                log.write(std::slice::from_ref(&batch)).unwrap();
                replicas.log_synced(batch.token);
            }
        }
        fs::read(folder.join(OLDEST)).unwrap()
    });
    drop((replicas, log));
    let label = fs::read_to_string(folder.join("LABEL")).unwrap();
    fs::write(folder.join("LABEL"), label.replace("format 4", "format 1")).unwrap();
    fs::remove_file(folder.join("log/SYNCED")).unwrap();
    fs::write(folder.join(OLDEST), &images[0]).unwrap();
    (0..2).for_each(|_| assert!(start().is_err_and(|it| it.to_string().contains("lacks records"))));
    fs::write(folder.join(OLDEST), &images[1]).unwrap();
    start().unwrap();
}
