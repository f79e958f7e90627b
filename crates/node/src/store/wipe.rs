//! The thread that wipes a data folder of an earlier release.

use std::time::Duration;

use tidewell_replica::WriteError;
use tidewell_replica::disk::Wiper;

use super::inbox::{Input, StoreInbox};

const FIRST_WAIT: Duration = Duration::from_secs(1);
/// Each flush shortens the log that is kept for a copy that is away, so they soon come no more often than usual.
const LONGEST_WAIT: Duration = Duration::from_secs(300);

pub fn wipe(mut wiper: Wiper, inbox: &StoreInbox) -> Result<(), WriteError> {
    let mut wait = FIRST_WAIT;
    loop {
        std::thread::sleep(wait);
        if wiper.try_to_wipe()? {
            tracing::info!("the files of the earlier release have been written anew");
            return Ok(());
        }
        inbox.mailbox.put(Input::FlushEngine);
        wait = LONGEST_WAIT.min(wait + wait / 2);
    }
}
