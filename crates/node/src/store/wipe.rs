//! The thread that wipes a data folder of an earlier release.

use std::time::{Duration, Instant};

use tidewell_replica::WriteError;
use tidewell_replica::disk::{Copies, Wipe, Wiper};

use super::Reserve;
use super::inbox::{Input, StoreInbox};

const FIRST_WAIT: Duration = Duration::from_secs(1);
/// Each flush shortens the log that is kept for a copy that is away, so they soon come no more often than usual.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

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
