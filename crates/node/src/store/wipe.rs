//! The thread that wipes a data folder of an earlier release.

use std::time::{Duration, Instant};

use tidewell_replica::WriteError;
use tidewell_replica::disk::{Copies, DataFolder, Wipe, Wiper};

use super::Reserve;
use super::inbox::{Input, StoreInbox};

const FIRST_WAIT: Duration = Duration::from_secs(1);
/// Each flush shortens the log that is kept for a copy that is away, so they soon come no more often than usual.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

/// Comes before the folder is opened, while the earlier release can still run on it.
pub fn check_room_to_wipe(folder: &DataFolder, room: Option<u64>) -> anyhow::Result<()> {
    match Wiper::room_for_upgrade(folder).zip(room) {
        Some((needed, room)) if needed > room => anyhow::bail!(
            "its files may hold plain secrets, and writing them anew takes {} more free disk; \
             it is unchanged, so make room or start the earlier release",
            bytesize::ByteSize(needed - room)
        ),
        _ => Ok(()),
    }
}

pub fn wipe(mut wiper: Wiper, inbox: &StoreInbox, reserve: &Reserve) -> Result<(), WriteError> {
    // A store tells of its room only once it has a map, and the wipe waits for that too.
    let known_room = || inbox.room().and_then(|_| reserve.room_to_rewrite());
    let room = || known_room().unwrap_or(0);
    let (mut wait, mut awaited_room) = (FIRST_WAIT, None);
    loop {
        let until = Instant::now() + wait;
        std::thread::sleep(FIRST_WAIT);
        while Instant::now() < until && awaited_room.is_none_or(|bytes| room() < bytes) {
            std::thread::sleep(FIRST_WAIT / 4);
        }
        awaited_room = None;
        match wiper.step(room)? {
            Wipe::Done => {
                tracing::info!("the files of the earlier release have been written anew");
                return Ok(());
            }
            Wipe::AwaitsRoom(needed) => {
                if let Some(room) = known_room() {
                    tracing::warn!(
                        needed,
                        room,
                        "writing the earlier release's files anew waits for room on the disk"
                    );
                }
                awaited_room = Some(needed);
            }
            Wipe::AwaitsFlush => inbox.mailbox.put(Input::FlushEngine),
            Wipe::GoesOn => {}
        }
        wait = LONGEST_WAIT.min(wait + wait / 2);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewell_model::storage::Table;
    use tidewell_replica::disk::Disk;
    use tidewell_replica::{Engine, EngineWrite};

    use super::*;

    #[test]
    fn a_folder_that_may_hold_plain_secrets_is_upgraded_only_with_room_to_wipe_it() {
        let dir = tempfile::tempdir().unwrap();
        let (lock, label) = (|| DataFolder::lock(dir.path(), "store").unwrap(), dir.path().join("LABEL"));
        let mut engine = Disk::open(&lock().into(), 256 << 20).unwrap().engine;
        for key in (0..40).map(u64::to_be_bytes) {
            engine
                .write(&[EngineWrite::Put { table: Table::Data, key: &key, value: &[7; 500_000] }])
                .unwrap();
        }
        engine.flush(Result::unwrap);
        drop(engine);
        let fits = |megabytes: u64| check_room_to_wipe(&lock(), Some(megabytes * 1_000_000)).is_ok();
        assert!(fits(0));
        let earlier = fs::read_to_string(&label).unwrap().replace("format 4", "format 1");
        fs::write(&label, &earlier).unwrap();
        assert_eq!([20, 40].map(fits), [false, true]);
        assert_eq!(fs::read_to_string(&label).unwrap(), earlier);
    }
}
