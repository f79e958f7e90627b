//! Data folders that are in use, foreign, incomplete or damaged.

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewell_model::NodeId;
use tidewell_model::storage::{HashRange, Scan, Table, Txn, View};
use tidewell_replica::disk::{
    BadFiles, Copies, DataFolder, Disk, DiskEngine, DiskLog, OpenError, Rechecker, Scrubber, Wipe, Wiper,
};
use tidewell_replica::{
    Config, Engine, EngineWrite, Entry, GroupStatus, Log, LogBatch, LogWrite, Others, Replicas, Role,
    WriteError,
};

const ROWS: u64 = 2_000;
const ENTRIES: u64 = 20;
const LOG_FILE_BYTES: usize = 32 << 20;

fn lock(path: &Path) -> Arc<DataFolder> {
    Arc::new(DataFolder::lock(path, "store-1").unwrap())
}

fn open(path: &Path) -> Result<Disk, OpenError> {
    Disk::open(&lock(path), 64 << 20)
}

fn entry(index: u64) -> Entry {
    Entry { index, term: 1, data: vec![index as u8; 1_000].into() }
}

fn filled_folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let Disk { log, mut engine } = open(folder.path()).unwrap();
    for index in 1..=ENTRIES {
        let writes = vec![(1, LogWrite::State("state".into())), (1, LogWrite::Append(vec![entry(index)]))];
        log.write(&[LogBatch { token: index, writes }]).unwrap();
    }
    for key in (0..ROWS).map(u64::to_be_bytes) {
        engine.write(&[EngineWrite::Put { table: Table::Data, key: &key, value: &key.repeat(20) }]).unwrap();
    }
    engine.write(&[EngineWrite::Record { group: 1, record: b"record" }]).unwrap();
    engine.flush(Result::unwrap);
    folder
}

fn largest_file(folder: PathBuf, extension: &str) -> PathBuf {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let files = files.filter(|file| file.extension().is_some_and(|found| found == extension));
    files.max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

fn edit(file: PathBuf, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(&file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_folder_serves_one_process_of_one_node_in_one_format() {
    let folder = filled_folder();
    let path = folder.path();
    let disk = open(path).unwrap();
    assert!(matches!(DataFolder::lock(path, "store-1"), Err(OpenError::Locked)));
    drop(disk);

    let other = Arc::new(DataFolder::lock(path, "store-2").unwrap());
    assert!(matches!(Disk::open_or_reset(&other, 0), Err(OpenError::OtherNode { .. })));
    drop(other);

    fs::write(path.join("LABEL"), "tidewell data format 2\n").unwrap();
    assert!(matches!(Disk::open_or_reset(&lock(path), 0), Err(OpenError::UnknownFormat(2))));
    assert!(!path.join("corrupt-1").exists());
}

/// Releases 0.1.0 and 0.2.0 open a folder only if the first line names format 1.
#[test]
fn an_earlier_releases_folder_opens_whole_and_is_then_closed_to_that_release() {
    let folder = filled_folder();
    let label = folder.path().join("LABEL");
    let checksum = xxhash_rust::xxh3::xxh3_64(b"store-1");
    fs::write(&label, format!("tidewell data format 1\nnode store-1\nchecksum {checksum:016x}\n")).unwrap();
    for _ in 0..2 {
        let disk = open(folder.path()).unwrap();
        assert_eq!(disk.log.groups().unwrap()[0].last_index, Some(ENTRIES));
        assert_eq!(disk.engine.get(Table::Data, &[0; 8]), Ok(Some(vec![0; 160].into())));
        assert!(fs::read_to_string(&label).unwrap().starts_with("tidewell data format 4\n"));
    }
}

#[test]
fn a_folder_of_format_3_is_closed_to_its_release_and_not_rewritten() {
    let folder = filled_folder();
    let label = folder.path().join("LABEL");
    fs::write(&label, fs::read_to_string(&label).unwrap().replace("format 4", "format 3")).unwrap();
    let _disk = open(folder.path()).unwrap();
    assert!(fs::read_to_string(&label).unwrap().starts_with("tidewell data format 4\n"));
    assert!(!folder.path().join("UNWIPED").exists());
}

/// A fenced store writes its label without opening the folder.
#[test]
fn an_earlier_releases_folder_is_still_wiped_if_its_label_is_written_first() {
    let checksum = xxhash_rust::xxh3::xxh3_64(b"store-1");
    for label in [format!("tidewell data format 1\nnode store-1\nchecksum {checksum:016x}\n"), "noise".into()]
    {
        let folder = filled_folder();
        fs::write(folder.path().join("LABEL"), label).unwrap();
        lock(folder.path()).mend_label().unwrap();
        lock(folder.path()).set_allegiance("fenced").unwrap();
        assert!(folder.path().join("UNWIPED").exists());
        assert_eq!(open(folder.path()).unwrap().log.groups().unwrap()[0].last_index, Some(ENTRIES));
    }
}

#[test]
fn no_flipped_bit_makes_a_label_pass_for_one_of_another_format() {
    let folder = filled_folder();
    let (path, label) = (folder.path(), folder.path().join("LABEL"));
    for version in 4..=7 {
        lock(path).raise_format_to(version).unwrap();
        for bit in 0..8 {
            let flip = || edit(label.clone(), |bytes| bytes["tidewell data format ".len()] ^= 1 << bit);
            flip();
            assert!(lock(path).has_lost_our_label().unwrap(), "{version} {bit}");
            flip();
        }
    }
    lock(path).raise_format_to(8).unwrap();
    assert!(matches!(open(path), Err(OpenError::UnknownFormat(8))));
}

#[test]
fn a_lost_label_is_written_anew_only_by_the_folders_own_node() {
    for harm in [fs::remove_file, |file| fs::write(file, "noise")] as [fn(PathBuf) -> _; 2] {
        let folder = filled_folder();
        let path = folder.path();
        harm(path.join("LABEL")).unwrap();
        let other = DataFolder::lock(path, "store-2").unwrap();
        assert!(matches!(other.has_lost_our_label(), Err(OpenError::OtherNode { .. })));
        assert!(matches!(other.mend_label(), Err(OpenError::OtherNode { .. })));
        drop(other);
        assert!(lock(path).has_lost_our_label().unwrap());
        fs::remove_file(path.join("OWNER")).unwrap();
        assert!(!lock(path).has_lost_our_label().unwrap());
    }
}

#[test]
fn a_part_that_cannot_be_reached_is_not_taken_for_a_missing_one() {
    for part in ["LABEL", "log", "state"] {
        let folder = filled_folder();
        let (here, volume) = (folder.path().join(part), folder.path().join("volume"));
        fs::rename(&here, folder.path().join("unmounted")).unwrap();
        std::os::unix::fs::symlink(&volume, &here).unwrap();
        assert!(matches!(Disk::open_or_reset(&lock(folder.path()), 0), Err(OpenError::Io(_))), "{part}");
        fs::rename(folder.path().join("unmounted"), volume).unwrap();
        assert_eq!(open(folder.path()).unwrap().log.groups().unwrap().len(), 1);
    }
}

/// Returns the volume, to which the part is now a link.
fn move_to_a_volume(folder: &Path, part: &str) -> TempDir {
    let volume = tempfile::tempdir().unwrap();
    fs::rename(folder.join(part), volume.path()).unwrap();
    std::os::unix::fs::symlink(volume.path(), folder.join(part)).unwrap();
    drop(open(folder).unwrap());
    volume
}

#[test]
fn a_bare_mount_point_is_not_taken_for_a_new_log_or_state() {
    for (part, has_a_file) in [("log", false), ("log", true), ("state", false)] {
        let folder = filled_folder();
        let (volume, unmounted) = (move_to_a_volume(folder.path(), part), tempfile::tempdir().unwrap());
        fs::rename(volume.path(), unmounted.path()).unwrap();
        fs::create_dir(volume.path()).unwrap();
        if has_a_file {
            fs::write(volume.path().join("NOT_MOUNTED"), "").unwrap();
        }
        let refusal = DataFolder::lock(folder.path(), "store-1").err().unwrap().to_string();
        assert!(refusal.contains("on a volume of its own"), "{refusal}");
        fs::remove_dir_all(volume.path()).unwrap();
        fs::rename(unmounted.path(), volume.path()).unwrap();
        assert_eq!(open(folder.path()).unwrap().log.groups().unwrap()[0].last_index, Some(ENTRIES));
    }
}

#[test]
fn a_corrupt_part_on_a_volume_of_its_own_is_kept_aside_and_begins_anew_there() {
    for (part, damaged) in [("state", "state/CURRENT"), ("state", "LABEL"), ("log", "LABEL")] {
        let folder = filled_folder();
        let volume = move_to_a_volume(folder.path(), part);
        fs::write(folder.path().join(damaged), "nonsense\n").unwrap();
        drop(Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap());
        let kept = folder.path().join("corrupt-1").join(part);
        assert!(!kept.is_symlink() && fs::read_dir(kept).unwrap().count() > 0, "{part}, {damaged}");
        assert!(folder.path().join(part).is_symlink() && fs::read_dir(volume.path()).unwrap().count() > 0);
        drop(open(folder.path()).unwrap());
    }
}

#[test]
fn a_corrupt_folder_is_kept_aside_and_the_node_starts_empty() {
    let damages: [fn(&Path); 3] = [
        |path| fs::remove_file(path.join("LABEL")).unwrap(),
        |path| edit(path.join("LABEL"), |bytes| bytes[30] ^= 1),
        |path| fs::remove_dir_all(path.join("log")).unwrap(),
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        let folder = filled_folder();
        damage(folder.path());
        let error = open(folder.path()).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "damage {number} gave {error:?}");
        let disk = Disk::open_or_reset(&lock(folder.path()), 0).unwrap();
        assert_eq!(disk.log.groups().unwrap(), []);
        assert_eq!(disk.engine.get(Table::Data, &[0; 8]), Ok(None));
        assert!(fs::read_dir(folder.path().join("corrupt-1")).unwrap().count() >= 2);
    }
}

#[test]
fn a_corrupt_state_is_kept_aside_and_the_node_starts_with_its_log() {
    let damages: [fn(&Path); 5] = [
        |path| fs::remove_dir_all(path.join("state")).unwrap(),
        |path| fs::remove_file(path.join("state/CURRENT")).unwrap(),
        |path| fs::write(path.join("state/CURRENT"), "noise").unwrap(),
        |path| fs::remove_file(largest_file(path.join("state"), "sst")).unwrap(),
        |path| edit(largest_file(path.join("state"), "sst"), |bytes| bytes.truncate(100)),
    ];
    for (number, damage) in damages.into_iter().enumerate() {
        let folder = filled_folder();
        damage(folder.path());
        let error = open(folder.path()).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "damage {number} gave {error:?}");
        let disk = Disk::open_or_reset(&lock(folder.path()), 0).unwrap();
        assert_eq!(disk.log.groups().unwrap()[0].last_index, Some(ENTRIES));
        assert_eq!(disk.engine.get(Table::Data, &[0; 8]), Ok(None));
        assert_eq!(folder.path().join("corrupt-1/state").exists(), number > 0);
    }
}

#[test]
fn only_three_corrupt_folders_are_kept_and_the_largest_is_among_them() {
    let folder = filled_folder();
    fs::create_dir(folder.path().join("corrupt-mine")).unwrap();
    for _ in 0..6 {
        fs::remove_file(folder.path().join("LABEL")).unwrap();
        Disk::open_or_reset(&lock(folder.path()), 0).unwrap();
    }
    let kept: Vec<_> =
        (1..=6).filter(|number| folder.path().join(format!("corrupt-{number}")).exists()).collect();
    assert!(matches!(kept[..], [1, _, 6]), "{kept:?}");
    assert!(folder.path().join("corrupt-mine").exists());
}

fn append(log: &DiskLog, index: u64, bytes: usize) -> Result<(), WriteError> {
    let entry = Entry { data: vec![1; bytes].into(), ..entry(index) };
    log.write(&[LogBatch { token: index, writes: vec![(1, LogWrite::Append(vec![entry]))] }])
}

fn log_file(path: &Path, number: u64) -> PathBuf {
    path.join(format!("log/{number:016}.raftlog"))
}

/// raft-engine meets the first with an I/O error at every start, and the second with a panic.
#[test]
fn an_older_log_file_whose_last_record_is_damaged_or_gone_is_corruption() {
    let damages: [fn(&mut Vec<u8>); 2] = [
        |bytes| bytes[1 << 20] ^= 1,
        |bytes| {
            // A record begins with 16 bytes of header. Its entry has 9 before the data.
            let data = bytes.windows(2_000).position(|run| run.iter().all(|&byte| byte == 1)).unwrap();
            bytes.truncate(data - 25);
        },
    ];
    for damage in damages {
        let folder = filled_folder();
        let log = open(folder.path()).unwrap().log;
        append(&log, ENTRIES + 1, LOG_FILE_BYTES).unwrap();
        append(&log, ENTRIES + 2, 10).unwrap();
        drop(log);
        edit(log_file(folder.path(), 1), damage);
        let error = open(folder.path()).err();
        assert!(matches!(error, Some(OpenError::Corrupt(_))), "{error:?}");
    }
}

/// The first device takes no writes, and the second cannot be synced.
#[test]
fn a_full_disk_and_a_failed_sync_are_errors_that_name_their_cause() {
    for (device, cause) in [("/dev/full", "no storage space"), ("/dev/null", "fdatasync")] {
        let folder = filled_folder();
        let log = open(folder.path()).unwrap().log;
        append(&log, ENTRIES + 1, LOG_FILE_BYTES).unwrap();
        std::os::unix::fs::symlink(device, log_file(folder.path(), 2)).unwrap();
        let error = append(&log, ENTRIES + 2, 10).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
        fs::remove_file(log_file(folder.path(), 2)).unwrap();
        assert_eq!(append(&log, ENTRIES + 2, 10), Err(error));
    }
}

#[test]
fn a_damaged_block_is_an_error_and_never_an_absence() {
    let folder = filled_folder();
    edit(largest_file(folder.path().join("state"), "sst"), |bytes| bytes[5_000] ^= 1);
    let engine = open(folder.path()).unwrap().engine;
    let reads: Vec<_> = (0..ROWS).map(|key| engine.get(Table::Data, &key.to_be_bytes())).collect();
    assert!(reads.iter().any(Result::is_err) && reads.iter().any(Result::is_ok));
    assert!(!reads.contains(&Ok(None)));
    for reverse in [false, true] {
        let scan = Scan { table: Table::Data, start: &[], end: None, reverse };
        assert!(engine.snapshot().scan(scan, &mut |_, _| true).is_err());
    }
}

#[test]
fn a_damaged_log_is_an_error_and_never_a_shorter_one_or_a_wrong_entry() {
    let (mut corrupt, mut unreadable) = (0, 0);
    for offset in (0..1_100).step_by(37) {
        let folder = filled_folder();
        edit(largest_file(folder.path().join("log"), "raftlog"), |bytes| bytes[5_000 + offset] ^= 0x10);
        let read_back = move || {
            let log = open(folder.path())?.log;
            assert_eq!(log.groups().unwrap()[0].last_index, Some(ENTRIES));
            Ok(log.entries(1, 1, ENTRIES + 1, usize::MAX))
        };
        match std::thread::spawn(read_back).join().unwrap() {
            Err(OpenError::Corrupt(_)) => corrupt += 1,
            Ok(Err(_)) => unreadable += 1,
            other => panic!("at {offset}: {other:?}"),
        }
    }
    assert!(corrupt > 0 && unreadable > 0);
}

/// Damage may cost the folder's contents or make rows unreadable. It must not stop the node from starting.
#[test]
fn no_flipped_bit_in_any_file_prevents_a_start_or_changes_a_row() {
    let original = filled_folder();
    let files = ["log", "state"].map(|part| fs::read_dir(original.path().join(part)).unwrap());
    let files: Vec<_> = files.into_iter().flatten().map(|file| file.unwrap().path()).collect();
    for damaged in &files {
        let length =
            fs::read(damaged).unwrap().iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        for offset in (0..length).step_by(length / 12 + 1).chain(length.checked_sub(1)) {
            let copy = tempfile::tempdir().unwrap();
            let copy_of = |file: &Path| copy.path().join(file.strip_prefix(original.path()).unwrap());
            for file in files.iter().chain([&original.path().join("LABEL")]) {
                fs::create_dir_all(copy_of(file).parent().unwrap()).unwrap();
                fs::copy(file, copy_of(file)).unwrap();
            }
            edit(copy_of(damaged), |bytes| bytes[offset] ^= 1 << (offset % 8));

            let disk = Disk::open_or_reset(&lock(copy.path()), 0);
            let engine = disk.unwrap_or_else(|error| panic!("{damaged:?} at {offset}: {error}")).engine;
            let has_rows = !engine.records().unwrap().is_empty();
            for key in (0..ROWS).step_by(10).map(u64::to_be_bytes) {
                let expected = has_rows.then(|| key.repeat(20).into());
                let read = engine.get(Table::Data, &key);
                assert!(read.ok().is_none_or(|value| value == expected), "{damaged:?} at {offset}");
            }
        }
    }
}

/// Rewrites rows and flushes until the engine fails.
fn write_until_refused(mut engine: DiskEngine) -> WriteError {
    let (done, flushed) = std::sync::mpsc::channel();
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        assert!(Instant::now() < deadline, "no write was refused");
        let keys = [0, ROWS].map(u64::to_be_bytes);
        let batch =
            keys.each_ref().map(|key| EngineWrite::Put { table: Table::Data, key, value: &[1; 5_000] });
        if let Err(error) = engine.write(&batch) {
            return error;
        }
        let done = done.clone();
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().ok();
    }
}

#[test]
fn writes_go_on_right_at_a_bad_block() {
    let folder = filled_folder();
    edit(largest_file(folder.path().join("state"), "sst"), |bytes| bytes[5_000] ^= 1);
    let (mut disk, (done, flushed)) = (open(folder.path()).unwrap(), std::sync::mpsc::channel());
    // RocksDB reads the block of a new file's first row.
    let keys = [5, 3, 1].map(u64::to_be_bytes);
    for key in &keys {
        disk.engine.write(&[EngineWrite::Put { table: Table::Data, key, value: b"new" }]).unwrap();
        let done = done.clone();
        disk.engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
    }
    drop(disk);
    let disk = open(folder.path()).unwrap();
    assert!(BadFiles::of(&disk).await_removal(Vec::new) && disk.engine.has_bad_file());
    assert!(keys.iter().all(|key| disk.engine.get(Table::Data, key) == Ok(Some("new".into()))));
    assert!(disk.engine.get(Table::Data, &2u64.to_be_bytes()).is_err());
    assert_eq!(disk.engine.records().unwrap(), [(1, "record".into())]);
}

#[test]
fn a_state_that_is_given_up_costs_the_next_start_its_rows_but_not_its_log() {
    let folder = filled_folder();
    fs::write(folder.path().join("DAMAGED"), "state: a block is bad").unwrap();
    assert!(matches!(open(folder.path()), Err(OpenError::Corrupt(_))));
    for _ in 0..2 {
        let disk = Disk::open_or_reset(&lock(folder.path()), 0).unwrap();
        assert_eq!(disk.log.groups().unwrap()[0].last_index, Some(ENTRIES));
        assert_eq!(disk.engine.records().unwrap(), []);
    }
    assert!(folder.path().join("corrupt-1/state").exists() && !folder.path().join("corrupt-2").exists());
}

#[test]
fn a_disk_that_takes_no_more_files_stops_the_engine_and_loses_nothing_flushed() {
    let folder = filled_folder();
    let (state, elsewhere) = (folder.path().join("state"), folder.path().join("elsewhere"));
    let engine = open(folder.path()).unwrap().engine;
    fs::rename(&state, &elsewhere).unwrap();
    write_until_refused(engine);
    fs::rename(&elsewhere, &state).unwrap();
    let engine = open(folder.path()).unwrap().engine;
    assert_eq!(engine.get(Table::Data, &[0; 8]), Ok(Some(vec![0; 160].into())));
}

#[test]
fn a_wipe_waits_for_unwanted_rows_to_go_and_then_leaves_no_trace_of_them() {
    let folder = filled_folder();
    let is_readable = || {
        let files =
            ["log", "state"].into_iter().flat_map(|part| fs::read_dir(folder.path().join(part)).unwrap());
        let mut files = files.filter_map(|file| fs::read(file.unwrap().path()).ok());
        files.any(|bytes| bytes.windows(7).any(|part| part == b"hunter2"))
    };
    fs::write(folder.path().join("UNWIPED"), "").unwrap();
    let mut disk = open(folder.path()).unwrap();
    let mut wiper = Wiper::of(&disk, |_, _, value| value == b"hunter2").unwrap().unwrap();
    let mut write = |write| {
        let (done, is_done) = std::sync::mpsc::channel();
        disk.engine.write(&[write]).unwrap();
        disk.engine.flush(move |result| done.send(result).unwrap());
        is_done.recv().unwrap().and_then(|()| disk.engine.retire_buffers()).unwrap();
    };
    write(EngineWrite::Put { table: Table::Data, key: b"secret", value: b"hunter2" });
    let old = Entry { index: 1, term: 1, data: "hunter2".into() };
    let writes = vec![(2, LogWrite::Append(vec![old])), (2, LogWrite::CutBefore(2))];
    disk.log.write(&[LogBatch { token: ENTRIES + 1, writes }]).unwrap();
    assert_eq!((wiper.step(|| u64::MAX).unwrap(), is_readable()), (Wipe::AwaitsFlush, true));

    write(EngineWrite::Put { table: Table::Data, key: b"secret", value: b"other" });
    let deadline = Instant::now() + Duration::from_secs(90);
    while wiper.step(|| u64::MAX).unwrap() != Wipe::Done {
        assert!(Instant::now() < deadline, "the wipe does not end");
    }
    assert!(!is_readable());
    drop((wiper, disk));

    let disk = open(folder.path()).unwrap();
    assert!(Wiper::of(&disk, |_, _, _| true).unwrap().is_none());
    assert_eq!(
        disk.log.entries(1, 1, ENTRIES + 1, usize::MAX).unwrap(),
        Vec::from_iter((1..=ENTRIES).map(entry))
    );
    assert_eq!(disk.engine.get(Table::Data, b"secret").unwrap().unwrap(), "other");
}

/// Shard 1 has split, and both halves have a row, all since the state was last flushed.
fn folder_after_a_split(keys: [&[u8]; 2]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let Disk { log, engine } = open(folder.path()).unwrap();
    let mut core = Replicas::open(Config::new(NodeId(1), 1, 1), log.clone(), engine, 0).unwrap();
    let mut now = 0;
    let mut run = |core: &mut Replicas<DiskEngine, ()>| {
        for _ in 0..500 {
            now += 10;
            core.tick(now);
            let output = core.flush().unwrap();
            if let Some(batch) = output.log {
                log.write(std::slice::from_ref(&batch)).unwrap();
                core.log_synced(batch.token);
            }
            if output.flush_engine {
                let (done, flushed) = std::sync::mpsc::channel();
                core.engine_mut().flush(move |result| done.send(result).unwrap());
                flushed.recv().unwrap().unwrap();
                core.engine_flushed();
            }
        }
    };
    core.found(1, HashRange::ALL, &[NodeId(1)]);
    run(&mut core);
    core.split(1, 1 << 63, 2).unwrap();
    run(&mut core);
    // The second write tells the log that the first has committed.
    for _ in 0..2 {
        (1..).zip(keys).for_each(|(shard, key)| core.leader(shard).unwrap().put(Table::Data, key, b"value"));
        run(&mut core);
    }
    folder
}

#[test]
fn either_half_of_a_split_that_only_the_log_has_is_salvaged_whole_and_alone() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    for shards in [&[1][..], &[2], &[1, 2]] {
        let folder = folder_after_a_split(keys);
        for _ in 0..2 {
            assert!(open(folder.path()).unwrap().keep_only(NodeId(1), shards).unwrap().is_empty());
        }
        let Disk { log, engine } = open(folder.path()).unwrap();
        let (id, LogWrite::State(note)) = tidewell_replica::note_of_salvage(shards) else {
            panic!("no state")
        };
        assert!(log.groups().unwrap().iter().any(|stored| stored.group == id && stored.state == note));
        let mut core = Replicas::<_, ()>::open(Config::new(NodeId(1), 2, 2), log, engine, 0).unwrap();
        core.flush().unwrap();
        let whole = core.status().into_iter().filter(|copy| copy.has_state);
        assert_eq!(Vec::from_iter(whole.map(|copy| copy.group)), shards);
        for (shard, key) in (1..).zip(keys) {
            assert_eq!(core.snapshot().get(Table::Data, key).unwrap().is_some(), shards.contains(&shard));
        }
    }
}

fn apply_the_log(path: &Path) {
    let Disk { log, engine } = open(path).unwrap();
    let mut core = Replicas::<_, ()>::open(Config::new(NodeId(1), 2, 2), log, engine, 0).unwrap();
    (0..10).for_each(|_| drop(core.flush().unwrap()));
    let (done, flushed) = std::sync::mpsc::channel();
    core.engine_mut().flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().unwrap();
}

fn lose_the_log_and_fetch(path: &Path, fetched: &[u64]) -> Disk {
    fs::write(path.join("DAMAGED"), "log: the disk cannot read it").unwrap();
    let disk = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
    for &group in fetched {
        let writes =
            vec![(group, LogWrite::State("vote".into())), (group, LogWrite::Append(vec![entry(500)]))];
        disk.log.write(&[LogBatch { token: 1, writes }]).unwrap();
    }
    disk
}

#[test]
fn a_log_that_reads_again_gives_back_the_copies_that_the_store_has_not_fetched() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    for fetched in [&[1][..], &[2], &[1, 2]] {
        let folder = folder_after_a_split(keys);
        let (path, aside) = (folder.path(), folder.path().join("corrupt-1"));
        let before = open(path).unwrap().log.groups().unwrap();
        apply_the_log(path);
        let disk = lose_the_log_and_fetch(path, fetched);
        let mut rechecker = Rechecker::of(&disk);
        assert_eq!((0..100).any(|_| rechecker.look(&[]).is_err()), fetched.len() == 1);
        drop((disk, rechecker));
        for _ in 0..2 {
            let Disk { log, engine } = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
            for (group, key) in (1..).zip(keys) {
                let stored = log.groups().unwrap().into_iter().find(|it| it.group == group).unwrap();
                let row = engine.get(Table::Data, key).unwrap();
                if fetched.contains(&group) {
                    assert_eq!((stored.state, stored.last_index, row), ("vote".into(), Some(500), None));
                } else {
                    assert_eq!((before.contains(&stored), row), (true, Some("value".into())));
                }
            }
            assert!(!aside.join("UNREAD").exists());
        }
    }
}

#[test]
fn a_part_on_a_volume_of_its_own_comes_back_onto_that_volume() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    let (unread, bad) = ("log: the disk cannot read it", "state: a block is bad");
    for (part, damage) in [("log", unread), ("state", unread), ("state", bad)] {
        let folder = folder_after_a_split(keys);
        let path = folder.path();
        apply_the_log(path);
        let _volume = move_to_a_volume(path, part);
        let before = open(path).unwrap().log.groups().unwrap();
        fs::write(path.join("DAMAGED"), damage).unwrap();
        let start = || Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
        assert!(asks_for_a_start(start()));
        for _ in 0..2 {
            let disk = start();
            assert!(path.join(part).is_symlink(), "{part}, {damage}");
            assert!(path.join(part).with_extension("VOLUME").exists());
            let now = disk.log.groups().unwrap();
            assert_eq!(before.iter().filter(|it| it.group <= 2 && now.contains(it)).count(), 2);
            assert_eq!(keys.map(|key| disk.engine.get(Table::Data, key).unwrap().unwrap()), ["value"; 2]);
            assert!(!asks_for_a_start(disk));
        }
    }
}

#[test]
fn a_store_that_has_become_an_only_copy_as_its_old_log_read_again_starts_and_takes_that_back_later() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    let folder = folder_after_a_split(keys);
    let path = folder.path();
    apply_the_log(path);
    let disk = lose_the_log_and_fetch(path, &[]);
    assert!(Rechecker::of(&disk).look(&[]).is_err());
    drop(disk);
    let disk = Disk::open_only_copy(&lock(path), 64 << 20, &Default::default()).unwrap();
    assert_eq!(disk.engine.get(Table::Data, keys[1]), Ok(None));
    let mut rechecker = Rechecker::of(&disk);
    assert!(rechecker.look(&[]).is_ok(), "it would restart again and again");
    assert!((0..100).any(|_| rechecker.look(&[]).is_err()));
    drop((disk, rechecker));
    let disk = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
    assert_eq!(disk.engine.get(Table::Data, keys[1]), Ok(Some("value".into())));
}

#[test]
fn so_does_one_that_wanted_its_old_state_back() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    let folder = folder_after_a_split(keys);
    let path = folder.path();
    apply_the_log(path);
    fs::write(path.join("DAMAGED"), "state: a block is bad").unwrap();
    let stop_for_the_rows = |disk: Disk| {
        let mut rechecker = Rechecker::of(&disk);
        assert!((0..100).any(|_| rechecker.look(&[]).is_err()));
    };
    stop_for_the_rows(Disk::open_or_reset(&lock(path), 64 << 20).unwrap());
    stop_for_the_rows(Disk::open_only_copy(&lock(path), 64 << 20, &Default::default()).unwrap());
    let disk = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
    assert_eq!(disk.engine.get(Table::Data, keys[1]), Ok(Some("value".into())));
}

/// Group 2 has got its log back, at a start that could not read its rows. Returns the file that was garbled, as it was.
fn with_rows_left_aside(keys: [&[u8]; 2]) -> (TempDir, PathBuf, Vec<u8>) {
    let folder = folder_after_a_split(keys);
    let (path, current) = (folder.path(), folder.path().join("corrupt-1/state/CURRENT"));
    apply_the_log(path);
    let disk = lose_the_log_and_fetch(path, &[1]);
    assert!(asks_for_a_start(disk));
    let sound = fs::read(&current).unwrap();
    fs::write(&current, "garbled").unwrap();
    let disk = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
    assert!(disk.log.groups().unwrap().iter().any(|it| it.group == 2 && it.last_index.is_some()));
    assert_eq!(disk.engine.get(Table::Data, keys[1]), Ok(None));
    assert!(!asks_for_a_start(disk));
    (folder, current, sound)
}

fn asks_for_a_start(disk: Disk) -> bool {
    let mut rechecker = Rechecker::of(&disk);
    (0..20).any(|_| rechecker.look(&[]).is_err())
}

/// If that befalls all copies of a shard, none has rows for the others to fetch.
#[test]
fn rows_that_read_again_later_than_their_log_come_back_too() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    let (folder, current, sound) = with_rows_left_aside(keys);
    let start = || Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap();
    fs::write(current, sound).unwrap();
    assert!(asks_for_a_start(start()));
    let disk = start();
    assert_eq!(keys.map(|key| disk.engine.get(Table::Data, key).unwrap()), [None, Some("value".into())]);
    assert!(!asks_for_a_start(disk));
}

#[test]
fn such_rows_stay_aside_if_their_copy_has_lost_its_log_since() {
    let (folder, current, sound) = with_rows_left_aside([&[0x11; 9], &[0xee; 9]]);
    fs::write(current, sound).unwrap();
    fs::write(folder.path().join("DAMAGED"), "log: a wrong checksum").unwrap();
    let disk = Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap();
    assert!(disk.engine.get(Table::Data, &[0xee; 9]) == Ok(None) && !asks_for_a_start(disk));
}

#[test]
fn a_log_stays_aside_once_a_later_one_with_fetched_copies_is_lost_too() {
    let folder = filled_folder();
    for cause in ["log: the disk cannot read it", "log: a wrong checksum"] {
        fs::write(folder.path().join("DAMAGED"), cause).unwrap();
        let disk = Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap();
        let is_first = !folder.path().join("corrupt-2").exists();
        if is_first {
            let writes = vec![(1, LogWrite::State("vote".into())), (1, LogWrite::Append(vec![entry(500)]))];
            disk.log.write(&[LogBatch { token: 1, writes }]).unwrap();
        }
        let mut rechecker = Rechecker::of(&disk);
        assert!((0..if is_first { 1 } else { 100 }).all(|_| rechecker.look(&[]).is_ok()));
        assert_eq!(folder.path().join("corrupt-1/UNREAD").exists(), is_first);
    }
}

#[test]
fn a_salvage_keeps_a_damaged_copy_and_names_it() {
    let keys: [&[u8]; 2] = [&[0x11; 9], &[0xee; 9]];
    let folder = folder_after_a_split(keys);
    let Disk { log, engine } = open(folder.path()).unwrap();
    let mut core = Replicas::<_, ()>::open(Config::new(NodeId(1), 2, 2), log, engine, 0).unwrap();
    core.flush().unwrap();
    core.report_corrupt(2);
    core.flush().unwrap();
    let (done, flushed) = std::sync::mpsc::channel();
    core.engine_mut().flush(move |result| done.send(result).unwrap());
    flushed.recv().unwrap().unwrap();
    drop(core);
    assert_eq!(open(folder.path()).unwrap().keep_only(NodeId(1), &[1, 2]).unwrap(), [2]);
    assert_eq!(open(folder.path()).unwrap().engine.get(Table::Data, keys[1]), Ok(Some("value".into())));
}

#[test]
#[should_panic(expected = "known issue: no copy or backup gets past the block")]
fn known_issue_a_bad_block_stops_scans_although_its_rows_are_written_anew() {
    let folder = filled_folder();
    edit(largest_file(folder.path().join("state"), "sst"), |bytes| {
        let at = bytes.len() / 3;
        bytes[at] ^= 1;
    });
    let Disk { mut engine, .. } = open(folder.path()).unwrap();
    for key in (0..ROWS).map(u64::to_be_bytes) {
        engine.write(&[EngineWrite::Put { table: Table::Data, key: &key, value: b"anew" }]).unwrap();
    }
    assert!((0..ROWS).all(|key| engine.get(Table::Data, &key.to_be_bytes()) == Ok(Some("anew".into()))));
    let all = Scan { table: Table::Data, start: &[], end: None, reverse: false };
    assert!(engine.scan(all, &mut |_, _| true).is_ok(), "known issue: no copy or backup gets past the block");
}

/// One copy, which has its rows again from the second look on.
struct Refetched {
    room: u64,
    sound_sources: usize,
    has_state: Cell<bool>,
}

impl Copies for Refetched {
    fn list(&self) -> Vec<GroupStatus> {
        vec![GroupStatus {
            group: 1,
            role: Role::Recovering,
            route: None,
            applied_index: 0,
            has_state: self.has_state.replace(true),
            damaged: false,
            seems_sound: false,
            sound_sources: self.sound_sources,
            voters: Vec::new(),
            others: Others::Whole,
            awaited: Vec::new(),
            size_bytes: 0,
            copies: Vec::new(),
        }]
    }

    fn replace(&self, _: u64) {}

    fn room(&self) -> Option<u64> {
        Some(self.room)
    }
}

#[test]
fn a_state_that_was_given_up_is_deleted_only_for_lack_of_room_and_with_two_sound_copies_elsewhere() {
    for (room, sound_sources, is_kept) in [(1 << 30, 2, true), (0, 1, true), (1_000, 2, false)] {
        let folder = filled_folder();
        fs::write(folder.path().join("DAMAGED"), "state: a block is bad").unwrap();
        let disk = Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap();
        let copies = Refetched { room, sound_sources, has_state: Cell::new(false) };
        Scrubber::new(&disk, Arc::default()).make_room_for_repair(&copies);
        assert_eq!(folder.path().join("corrupt-1/state").exists(), is_kept, "{room} {sound_sources}");
    }
}

#[test]
fn a_state_that_was_given_up_may_be_deleted_after_a_restart_but_not_after_its_repair_or_the_logs_loss() {
    let repair = |path: &Path, room| {
        let disk = Disk::open_or_reset(&lock(path), 64 << 20).unwrap();
        let copies = Refetched { room, sound_sources: 2, has_state: Cell::new(false) };
        Scrubber::new(&disk, Arc::default()).make_room_for_repair(&copies);
    };
    for meanwhile in ["a restart", "the repair", "the loss of the log"] {
        let folder = filled_folder();
        fs::write(folder.path().join("DAMAGED"), "state: a block is bad").unwrap();
        drop(Disk::open_or_reset(&lock(folder.path()), 64 << 20).unwrap());
        match meanwhile {
            "the repair" => repair(folder.path(), 1 << 30),
            "the loss of the log" => fs::remove_dir_all(folder.path().join("log")).unwrap(),
            _ => {}
        }
        repair(folder.path(), 0);
        assert_eq!(folder.path().join("corrupt-1/state").exists(), meanwhile != "a restart", "{meanwhile}");
    }
}

#[test]
fn an_emptied_space_frees_its_disk_once_the_last_older_snapshot_has_gone() {
    frees_its_disk(|keys| keys.iter().map(|key| EngineWrite::Delete { table: Table::Data, key }).collect());
}

#[test]
fn a_copy_that_drops_its_rows_frees_their_disk() {
    frees_its_disk(|_| vec![EngineWrite::DeleteRange { table: Table::Data, start: &[], end: None }]);
}

fn frees_its_disk(deletion: fn(&[Vec<u8>]) -> Vec<EngineWrite<'_>>) {
    let folder = tempfile::tempdir().unwrap();
    let Disk { mut engine, .. } = open(folder.path()).unwrap();
    let keys = Vec::from_iter((0..100u64).map(|row| [7u64.to_be_bytes(), row.to_be_bytes()].concat()));
    let flush = |engine: &mut DiskEngine| {
        let (done, flushed) = std::sync::mpsc::channel();
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
        engine.retire_buffers().unwrap();
    };
    for key in &keys {
        let value = Vec::from_iter(rand::random_iter::<u8>().take(60_000));
        engine.write(&[EngineWrite::Put { table: Table::Data, key, value: &value }]).unwrap();
    }
    flush(&mut engine);
    let older = engine.snapshot();
    engine.write(&deletion(&keys)).unwrap();
    flush(&mut engine);
    // Time for a compaction that comes too early. The right outcome does not depend on it.
    std::thread::sleep(Duration::from_secs(1));
    drop(older);
    let began = Instant::now();
    while engine.size(HashRange::ALL) > 1 << 20 {
        assert!(began.elapsed() < Duration::from_secs(60), "the rows still take their disk");
        engine.retire_buffers().unwrap();
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn small_spaces_that_are_emptied_one_by_one_free_their_disk_together() {
    let folder = tempfile::tempdir().unwrap();
    let Disk { mut engine, .. } = open(folder.path()).unwrap();
    let (table, value) = (Table::Data, &Vec::from_iter(rand::random_iter::<u8>().take(1_000_000)));
    let keys = Vec::from_iter((0..5u64).map(|space| [space.to_be_bytes(); 2].concat()));
    let puts = Vec::from_iter(keys.iter().map(|key| EngineWrite::Put { table, key, value }));
    for batch in [puts].into_iter().chain(keys.iter().map(|key| vec![EngineWrite::Delete { table, key }])) {
        let (done, flushed) = std::sync::mpsc::channel();
        engine.write(&batch).unwrap();
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
    }
    wait_until(|| engine.retire_buffers().is_ok() && engine.size(HashRange::ALL) < 1 << 20);
}

#[track_caller]
fn wait_until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60));
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_short_log_gives_its_disk_back_when_asked_and_goes_on() {
    let folder = filled_folder();
    let log = open(folder.path()).unwrap().log;
    (1..=3).for_each(|more| append(&log, ENTRIES + more, LOG_FILE_BYTES).unwrap());
    append(&log, ENTRIES + 4, 1).unwrap();
    log.write(&[LogBatch { token: 0, writes: vec![(1, LogWrite::CutBefore(ENTRIES + 4))] }]).unwrap();
    let held = [1, 2, 3].map(|number| fs::File::open(log_file(folder.path(), number)).unwrap());
    log.shrink();
    wait_until(|| held.iter().all(|file| file.metadata().unwrap().len() == 0));
    (5..=6).for_each(|more| append(&log, ENTRIES + more, LOG_FILE_BYTES).unwrap());
    drop(log);

    // A purged file that a process has left, before a gap.
    fs::write(log_file(folder.path(), 1), "old").unwrap();
    assert_eq!(open(folder.path()).unwrap().log.groups().unwrap()[0].last_index, Some(ENTRIES + 6));
    assert!(!log_file(folder.path(), 1).exists());
}
