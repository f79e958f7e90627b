//! A disk that something else has filled. A file of rows that does not fit takes the last room, until it fails and is deleted.

use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use super::folder::{LOG, bytes_in};
use super::tuning::LARGEST_BUFFER_BYTES;

/// How often a write is repeated, and after what pause.
type Patience = (usize, Duration);

const FOR_A_FILE: Patience = (60, Duration::from_millis(500));
const FOR_THE_LOG: Patience = (100, Duration::from_millis(20));
/// What a start writes besides rows.
pub(super) const START_BYTES: u64 = 16 << 20;

/// A disk that cannot be measured is left to fail a write.
pub(super) fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map_or(u64::MAX, |about| about.f_bavail * about.f_frsize)
}

/// How much more free disk the store in the folder `data` may need, to move the rows in its log into its state.
pub fn room_lacking_to_start(data: &Path) -> u64 {
    let rows = bytes_in(&data.join(LOG)).min(2 * LARGEST_BUFFER_BYTES as u64);
    (rows + START_BYTES).saturating_sub(free_bytes(data))
}

/// It goes by the text: the system's, or the kind that raft-engine keeps in its errors and its panics.
pub fn is_lack_of_room(error: &str) -> bool {
    let of_a_disk = ["No space left on device", "no storage space", "StorageFull", "nospace"];
    of_a_disk.iter().chain(&["uota exceeded", "QuotaExceeded"]).any(|it| error.contains(it))
}

/// `write` must begin a new file each time, since a failed sync leaves the old one in doubt.
pub(super) fn outlasting_a_full_disk<T, E: Display>(write: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    repeating(FOR_A_FILE, write)
}

/// Long enough for another file to fail. A write that is refused leaves nothing in doubt, unlike a sync.
pub(super) fn outlasting_a_failing_file<T, E: Display>(write: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    repeating(FOR_THE_LOG, write)
}

fn repeating<T, E: Display>(
    (times, pause): Patience,
    mut write: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    for time in 0..times {
        match write() {
            Err(error) if is_lack_of_room(&error.to_string()) => {
                if time == 0 {
                    tracing::warn!(%error, "waiting for room on the disk");
                }
                std::thread::sleep(pause);
            }
            result => return result,
        }
    }
    write()
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;
    use crate::WriteError;

    #[test]
    fn a_full_disk_and_a_spent_quota_are_known_in_each_of_their_texts() {
        for error in [rustix::io::Errno::NOSPC, rustix::io::Errno::DQUOT].map(io::Error::from) {
            for text in [error.to_string(), error.kind().to_string(), format!("{:?}", error.kind())] {
                assert!(is_lack_of_room(&text), "{text}");
            }
        }
        // As raft-engine says it once a new file has not helped an append.
        let append = raft_engine::Error::Io(io::Error::new(io::ErrorKind::StorageFull, "nospace"));
        assert!(is_lack_of_room(&raft_engine::Error::TryAgain(format!("err: {append}")).to_string()));
    }

    #[test]
    fn only_a_lack_of_room_is_waited_out() {
        let error = |errno| Err(WriteError(format!("state: {}", io::Error::from(errno))));
        let (full, broken) = (error(rustix::io::Errno::NOSPC), error(rustix::io::Errno::IO));
        let mut results = [full, Ok(1), broken.clone(), Ok(2)].into_iter();
        assert_eq!(outlasting_a_full_disk(|| results.next().unwrap()), Ok(1));
        assert_eq!(outlasting_a_full_disk(|| results.next().unwrap()), broken);
    }
}
